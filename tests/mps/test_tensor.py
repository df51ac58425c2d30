import io
import re
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from bondchain.errors import BadInput
from bondchain.mps.gate import Truncation
from bondchain.mps.site import Site, read_sites, write_sites, zero_site
from bondchain.mps.tensor import Block, BlockTensor, Pattern
from bondchain.reference.loop import run_reference
from bondchain.reference.state import load_state, read_start_shard, save_state
from tests.mps.oracles import dense, program_of
from tests.mps.pairs import bits, noise
from tests.mps.symmetries import evolved, symmetric_brickwork

GATES = symmetric_brickwork("U(1)", 10, 16)
SITES = evolved("U(1)", 10, GATES[:45], Truncation(12))


def test_the_data_are_the_entries_of_the_blocks_in_the_dense_order():
    rng, expected = np.random.default_rng(0), np.zeros((6, 2, 4), complex)
    blocks = [
        Block(2, 1, 0, noise(rng, 3, 1)),
        Block(0, 1, 1, noise(rng, 2, 3)),
        Block(0, 0, 0, noise(rng, 2, 1)),
    ]
    expected[3:, 1, :1], expected[:2, 1, 1:], expected[:2, 0, :1] = (block.matrix for block in blocks)
    tensor = BlockTensor.from_blocks([2, 1, 3], [1, 3], blocks)
    assert np.array_equal(tensor.dense(), expected) and np.array_equal(tensor.data, expected[expected != 0])
    assert (tensor.shape, tensor.nbytes, tensor.fill) == ((6, 2, 4), 16 * 11, 11 / 48)
    assert [block[:3] for block in tensor.blocks()] == [(0, 0, 0), (0, 1, 1), (2, 1, 0)]
    assert all(np.shares_memory(block.matrix, tensor.data) for block in tensor.blocks())


def test_no_symmetry_costs_no_copy():
    array = noise(np.random.default_rng(0), 3, 2, 5)
    assert np.shares_memory(BlockTensor.from_dense(array).dense(), array)


def test_a_shard_gives_back_the_very_pattern():
    """Even a block that happens to be zero must stay, as the bits of the next gate depend on it."""
    by_chance = BlockTensor.from_table(Pattern((1,), (1,), ((0, 0, 0), (0, 1, 0))).table(), np.array([1j, 0]))
    halved = replace(SITES[5].tensor, data=SITES[5].tensor.data.astype(np.complex64))
    sites = [*SITES, zero_site(10), Site(11, by_chance, np.ones(1)), Site(12, halved, SITES[5].schmidt)]
    write_sites(file := io.BytesIO(), sites)
    file.seek(0)
    assert bits(read_sites(file)) == bits(sites)


def test_a_saved_state_goes_on_by_blocks_with_the_same_bits(tmp_path):
    save_state(tmp_path / "state", SITES)
    rest = [(layer - 10, bond, matrix) for layer, bond, matrix in GATES[45:]]
    result, sites = run_reference(program_of(10, rest), Truncation(12), start=load_state(tmp_path / "state"))
    assert result.counts.block_gates == len(rest)
    assert np.array_equal(dense(sites), dense(evolved("U(1)", 10, GATES, Truncation(12))))


def test_the_documented_recipe_reads_blocks_with_numpy_alone(tmp_path, monkeypatch):
    save_state(tmp_path / "state", SITES)
    text = (Path(__file__).parents[2] / "docs/formats.md").read_text()
    (recipe,) = [code for code in re.findall(r"```python\n(.*?)```", text, re.S) if "def read_tensor" in code]
    monkeypatch.chdir(tmp_path)
    exec(recipe, names := {})
    assert all(
        np.array_equal(found, site.tensor) for found, site in zip(names["tensors"], SITES, strict=True)
    )


def shard_with(**members):
    write_sites(file := io.BytesIO(), SITES)
    file.seek(0)
    np.savez(changed := io.BytesIO(), **(dict(np.load(file)) | members))
    return changed


def test_a_strangers_table_is_never_trusted():
    table = np.frombuffer(SITES[5].tensor.table, "<i4")
    tables = [table[:2], table[:-1], np.append(table, table[-3:]), table.astype("<i8"), table[::-1]]
    for at in range(len(table)):
        tables += [np.where(np.arange(len(table)) == at, wrong, table) for wrong in (-1, 2**31 - 1)]
    shards = [shard_with(table_5=each) for each in tables]
    for shard in [*shards, shard_with(blocks_5=SITES[5].tensor.data[:-1])]:
        with pytest.raises(BadInput, match="not a sound shard"):
            read_start_shard(shard, "it")


def test_a_few_small_blocks_cannot_claim_a_huge_shape():
    table = np.frombuffer(Pattern((1,), (1, *[2**31 - 1] * 1000), ((0, 0, 0),)).table(), "<i4")
    with pytest.raises(BadInput, match="a bond of more than"):
        read_start_shard(shard_with(table_0=table, blocks_0=np.ones(1, complex)), "it")


def test_neighbours_must_agree_on_their_sectors(tmp_path):
    whole = replace(SITES[5], tensor=BlockTensor.from_dense(SITES[5].tensor.dense()))
    save_state(tmp_path / "state", [*SITES[:5], whole, *SITES[6:]])
    with pytest.raises(BadInput, match="site 5 does not fit"):
        load_state(tmp_path / "state")
