import io
import zlib
from contextlib import suppress
from itertools import pairwise

import msgspec
import numpy as np
import pytest
import xxhash
from blake3 import blake3

from benchmarks import workloads
from bondchain.circuit.operations import are_unitary
from bondchain.errors import BadInput
from bondchain.mps.program import Program
from bondchain.mps.writer import write_program
from tests.circuit.programs import QASM2, compiled_bytes, refusal


def program_of(name, layers):
    return compiled_bytes("\n".join(workloads.statements(name, 5, layers, 0, 7)), keep_barriers=True)


def test_a_program_compiles_to_itself():
    for data in (program_of("lab", 1200), program_of("distinct", 600), compiled_bytes(QASM2)):
        assert compiled_bytes(data) == data


@pytest.mark.parametrize(
    ("layers", "bonds", "matrix", "barriers", "words"),
    [
        ([0], [0], 2 * np.eye(4), (), "not unitary"),
        ([0], [0], np.full((4, 4), np.nan), (), "not unitary"),
        ([0, 0, 1], [0, 1, 2], np.eye(4), (), "two gates on one site"),
        ([5000], [0], np.eye(4), (), "out of range"),
        ([0, 1], [0, 0], np.eye(4), (2, 1), "out of range"),
    ],
)
def test_a_well_formed_file_with_bad_gates_is_refused(layers, bonds, matrix, barriers, words):
    columns = np.array(layers), np.array(bonds), np.zeros(len(bonds), int)
    write_program(file := io.BytesIO(), 4, *columns, matrix[None], 0, barriers)
    assert words in refusal(file.getvalue())


@pytest.mark.parametrize("field", ["qubit_count", "site_count", "gate_count", "depth", "swap_count"])
@pytest.mark.parametrize("value", [-1, 2**40])
def test_a_header_that_lies_is_refused(field, value):
    data = program_of("lab", 10)
    start = int.from_bytes(data[-8:], "little")
    index = msgspec.msgpack.decode(zlib.decompress(data[start:-8]))
    index["header"][field] = value
    refusal(data[:start] + zlib.compress(msgspec.msgpack.encode(index)) + data[-8:])


@pytest.mark.parametrize(
    ("field", "value"),
    [
        ("symmetry", {"charges": [{"group": "Z2", "qubits": [1] * 10**6}]}),
        ("symmetry", {"charges": [{"group": "Z2", "qubits": []}] * 10**4}),
        ("symmetry", {"charges": [{"group": "Z2", "qubits": [0, -1]}]}),
        ("symmetry", {"name": "x" * 10**6}),
        ("symmetry", {"name": "\x1b[2J"}),
        ("symmetry", {"cleared": float("nan")}),
        ("symmetry", {"gate_count": -1}),
        ("symmetry", {"broken_at": [2**64 - 1, 0]}),
        ("every_layers", -1),
        ("every_barriers", 2**64 - 1),
        ("padding", bytes(2**24)),
    ],
    ids=lambda each: each if isinstance(each, str) else "",
)
def test_a_header_with_an_absurd_label_is_refused(field, value):
    test_a_header_that_lies_is_refused(field, value)


def forged(data, change):
    """The program after a change to its index and unpacked pages, with a fitting digest of the old kind."""
    index = msgspec.msgpack.decode(zlib.decompress(data[int.from_bytes(data[-8:], "little") : -8]))
    offsets = np.frombuffer(index["page_offsets"], "<i8")
    pages = [bytearray(zlib.decompress(data[start:stop])) for start, stop in pairwise(offsets)]
    change(index, pages)
    header, packed = index["header"], [zlib.compress(page) for page in pages]
    prefix = f"{header['qubit_count']} {tuple(header['barrier_layers'])}".encode()
    header["digest"] = xxhash.xxh3_128_hexdigest(prefix + b"".join(pages))
    index["page_offsets"] = np.cumsum([offsets[0], *map(len, packed)]).tobytes()
    body = data[: offsets[0]] + b"".join(packed)
    return body + zlib.compress(msgspec.msgpack.encode(index)) + len(body).to_bytes(8, "little")


def test_a_forgery_with_a_right_digest_is_refused():
    data = program_of("lab", 6)
    assert compiled_bytes(forged(data, lambda *_: None)) == data
    sizes = []
    forged(data, lambda _, pages: sizes.extend(map(len, pages)))
    for number, at in [(number, at) for number, size in enumerate(sizes) for at in range(size)]:

        def flip(_, pages, number=number, at=at):
            pages[number][at] ^= 1

        with suppress(BadInput):  # Or the gate has become another of the page's matrices, which is sound.
            accepted = Program(io.BytesIO(compiled_bytes(forged(data, flip))))
            layers, bonds, matrices = map(np.array, zip(*accepted.gates(), strict=True))
            assert [*zip(layers, bonds, strict=True)] == [
                gate[:2] for gate in Program(io.BytesIO(data)).gates()
            ]
            assert at >= 16 and are_unitary(matrices)


def test_the_digest_covers_the_matrices_themselves():
    """The pages hold only a checksum of them, which anybody can match."""
    data = program_of("lab", 6)
    header, pages = Program(io.BytesIO(data)).header, []
    forged(data, lambda _, unpacked: pages.extend(unpacked))
    matrices = [block.tobytes() for block in Program(io.BytesIO(data)).matrix_blocks()]
    start = f"{header.qubit_count} {header.barrier_layers}".encode()
    assert header.digest == blake3(b"".join([start, *matrices, *pages])).hexdigest()


def test_a_table_that_lies_is_made_anew():
    data = program_of("lab", 6)
    lie = forged(data, lambda index, _: index.update(layer_starts=bytes(len(index["layer_starts"]))))
    assert compiled_bytes(lie) == data


def test_damage_is_refused_or_harmless():
    data = program_of("ising", 6)
    for at in range(0, len(data), 3):
        refusal(data[:at])
        try:
            assert compiled_bytes(data[:at] + bytes([data[at] ^ 4]) + data[at + 1 :]) == data
        except BadInput:
            continue


def test_a_header_has_no_more_earlier_values_than_the_compiler_writes():
    def with_values(count):
        data = compiled_bytes(QASM2 + "creg kept[1];\n")
        return forged(data, lambda index, _: index["header"].update(earlier_values=[[0, 0, 0]] * count))

    compiled_bytes(with_values(10))
    assert "larger than any circuit's" in refusal(with_values(2**19 + 1))


SERIES = {
    "none": {},
    "stop": {"may_stop": True},
    "barriers": {"keep_barriers": True},
    "layers": {"every_layers": 2},
    "both": {"keep_barriers": True, "every_layers": 2},
}


@pytest.mark.parametrize("made_for", SERIES)
@pytest.mark.parametrize("asked_for", ["barriers", "layers", "both"])
@pytest.mark.parametrize("barrier", ["barrier q;", ""])
def test_a_program_gives_only_the_series_that_it_was_compiled_for(made_for, asked_for, barrier):
    step = "rx(0.4) q; cx q[0],q[1]; cx q[1],q[2];"
    data = compiled_bytes(QASM2 + (2 * step + barrier) * 3, **SERIES[made_for])
    if made_for == asked_for:
        assert compiled_bytes(data, **SERIES[asked_for]) == data
    else:
        assert "give the circuit itself" in refusal(data, **SERIES[asked_for])
