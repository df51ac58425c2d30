import io
import random
import zipfile
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

import bondchain
from bondchain.errors import BadInput
from bondchain.mps.gate import Truncation
from bondchain.mps.site import read_sites, write_sites, zero_site
from bondchain.mps.tensor import BlockTensor
from bondchain.readout.request import Request
from bondchain.reference import state
from bondchain.reference.loop import run_reference
from bondchain.reference.state import (
    check_destination,
    load_state,
    read_start_shard,
    save_state,
    stream_state,
)
from tests.mps.oracles import brickwork, dense, program_of

GATES = brickwork(8, 12)
SITES = run_reference(program_of(8, [gate for gate in GATES if gate[0] < 6]), Truncation(4))[1]
REST = program_of(8, [(layer - 6, bond, matrix) for layer, bond, matrix in GATES if layer >= 6])


def shard_bytes(sites):
    write_sites(file := io.BytesIO(), sites)
    return file.getvalue()


def test_a_continued_run_is_the_unbroken_run(tmp_path, monkeypatch):
    monkeypatch.setattr(state, "SHARD_BYTES", 1200)
    save_state(tmp_path / "new" / "state", SITES)
    assert [path.name for path in (tmp_path / "new").iterdir()] == ["state"]
    assert len(list(stream_state(tmp_path / "new" / "state"))) > 2

    start = load_state(tmp_path / "new" / "state", REST.header)
    assert {(site.clock, site.layer, site.history, site.cpu_s, site.path_s) for site in start} == {(0,) * 5}
    continued, _ = run_reference(REST, Truncation(4), start=start)
    unbroken, _ = run_reference(program_of(8, GATES), Truncation(4))
    assert continued.observables == unbroken.observables
    assert continued.truncation_error == unbroken.truncation_error > 0
    assert continued.log_fidelity_estimate == unbroken.log_fidelity_estimate
    assert continued.log_fidelity_pessimistic == unbroken.log_fidelity_pessimistic


def test_states_and_results_of_the_first_release_still_load():
    folder = Path(__file__).parent / "data/release_0.1"
    with next((folder / "state").iterdir()).open("rb") as file:
        as_checkpoint = read_sites(file)
    true_amplitudes = np.array([0, np.sin(0.1) + np.sin(0.2), np.sin(0.15)])
    for sites in (load_state(folder / "state"), as_checkpoint):
        amplitudes = np.array([site.discarded_amplitude for site in sites])
        assert np.all(true_amplitudes - 1e-12 <= amplitudes) and np.all(amplitudes <= 2 * true_amplitudes)
    result = bondchain.load(folder / "result.json")
    assert np.isnan([result.fidelity_pessimistic, *result.series.fidelity_pessimistic]).all()
    assert result.fidelity_estimate > 0.9 and "unknown" in repr(result)


def test_saving_overwrites_nothing_and_leaves_no_half(tmp_path):
    def failing():
        yield SITES[0]
        raise OSError("the source went away")

    with pytest.raises(BadInput, match="went away"):
        save_state(tmp_path / "state", failing())
    assert not list(tmp_path.iterdir())
    (tmp_path / "state").mkdir()
    save_state(tmp_path / "state", SITES)
    with pytest.raises(BadInput, match="already exists"):
        save_state(tmp_path / "state", SITES)
    with pytest.raises(BadInput, match="cannot be made"):
        check_destination(next((tmp_path / "state").iterdir()) / "below" / "a file")


def changed(**changes):
    if "array" in changes:
        changes["tensor"] = BlockTensor.from_dense(changes.pop("array"))
    return [*SITES[:3], replace(SITES[3], **changes), *SITES[4:]]


@pytest.mark.parametrize(
    ("shards", "message"),
    [
        ([], "no .npz files"),
        ([SITES[:3], SITES[4:]], "lacks site 3"),
        ([SITES[:7]], "lacks site 7"),
        ([SITES, SITES[2:3]], "site 2 twice"),
        ([[*SITES, SITES[2]]], "lists a site twice"),
        ([[*SITES, zero_site(8)]], "9 qubits, but the circuit has 8"),
        ([[*SITES, zero_site(2**63)]], "lacks site 8"),
        ([[*SITES[:3], zero_site(3), *SITES[4:]]], "site 3 does not fit"),
        ([changed(array=SITES[3].tensor.dense() * np.nan)], "not finite"),
        ([changed(schmidt=-SITES[3].schmidt)], "out of range"),
        ([changed(discarded=np.inf)], "not finite"),
        ([changed(log_fidelity=1.0)], "out of range"),
        ([changed(array=SITES[3].tensor.dense() * 2)], "not normalised"),
        ([changed(schmidt=np.ones(1))], "1 Schmidt values"),
        ([changed(tensor=replace(SITES[3].tensor, data=SITES[3].tensor.data.real))], "wrong type or shape"),
    ],
)
def test_an_unsound_state_is_refused(tmp_path, shards, message):
    for number, sites in enumerate(shards):
        (tmp_path / f"{number}.npz").write_bytes(shard_bytes(sites))
    with pytest.raises(BadInput, match=message):
        load_state(tmp_path, REST.header)


def test_two_qubits_do_not_pass_for_one_and_its_spare(tmp_path):
    one_qubit = program_of(1, []).header
    save_state(tmp_path / "one", [zero_site(0), zero_site(1)])
    save_state(tmp_path / "two", run_reference(program_of(2, brickwork(2, 1)), Truncation(2))[1])
    assert len(load_state(tmp_path / "one", one_qubit)) == 2
    with pytest.raises(BadInput, match="more qubits"):
        load_state(tmp_path / "two", one_qubit)


def with_member(name, content, compression=zipfile.ZIP_STORED):
    with (
        zipfile.ZipFile(io.BytesIO(shard_bytes(SITES))) as old,
        zipfile.ZipFile(file := io.BytesIO(), "w") as new,
    ):
        for member in old.namelist():
            new.writestr(member, content if member == name else old.read(member), compression)
    return file


def npy_header(descr, shape):
    np.lib.format.write_array_header_1_0(
        file := io.BytesIO(), {"descr": descr, "fortran_order": False, "shape": shape}
    )
    return file.getvalue()


@pytest.mark.parametrize(
    "arguments",
    [
        ("tensor_3.npy", npy_header("<c16", (4, 2, 2**17)) + bytes(2**24), zipfile.ZIP_DEFLATED),
        ("tensor_3.npy", npy_header("<c16", (2**20, 2, 2**20))),
        ("tensor_3.npy", npy_header("<c16", (2**80, 2, 1))),
        ("sites.npy", npy_header("|V0", (2**60,))),
        ("sites.npy", npy_header("|O", (1,)) + b"cos\nabort\n(tR."),
        ("tensor_3.npy", npy_header("<c16", (2, 4)) + bytes(128)),
        ("tensor_3.npy", npy_header("<c16", (4, 1, 4)) + bytes(256)),
    ],
    ids=["zip bomb", "huge", "overflowing", "empty items", "pickle", "two legs", "no qubit"],
)
def test_bombs_are_refused(arguments):
    with pytest.raises(BadInput, match="upload is not a sound shard"):
        read_start_shard(with_member(*arguments), "upload")


def test_damage_is_refused_or_harmless():
    whole, rng, refused = shard_bytes(SITES), random.Random(0), 0
    for trial in range(1500):
        data = bytearray(whole if trial % 10 else whole[: rng.randrange(1, len(whole))])
        data[rng.randrange(len(data))] ^= 1 << rng.randrange(8)
        try:
            sites, _ = read_start_shard(io.BytesIO(data), "shard")
        except BadInput:
            refused += 1
        else:
            assert [site.tensor.data.tobytes() for site in sites] == [
                site.tensor.data.tobytes() for site in SITES
            ]
    assert refused > 1000


def test_a_run_that_is_continued_makes_the_choices_of_an_unbroken_one(tmp_path):
    truncation, gates = Truncation(32), brickwork(12, 24, 0)
    unbroken = run_reference(program_of(12, gates), truncation, Request())[1]
    assert any(site.single_precision_gates for site in unbroken)
    sites = None
    for first, stop in (0, 10), (10, 16), (16, 24):
        part = [(layer - first, *rest) for layer, *rest in gates if first <= layer < stop]
        sites = run_reference(program_of(12, part), truncation, Request(), start=sites)[1]
        save_state(tmp_path / str(stop), sites)
        sites = load_state(tmp_path / str(stop))
    assert abs(dense(sites) - dense(unbroken)).max() < 1e-12
