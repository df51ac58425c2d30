"""Which stored files count as those of a submission: equal programs and requests, and no others."""

import io

import pytest
from msgspec import msgpack
from msgspec.structs import replace
from qiskit import qasm2

from bondchain.circuit.compiler import program_of
from bondchain.circuit.options import CompileOptions
from bondchain.errors import Corrupt
from bondchain.mps.program import Program
from bondchain.readout.request import Request
from bondchain.reference.same_program import is_same_program
from bondchain.results.members import ListedCircuit, write_list
from bondchain.schemas.shards import name_of_chunks
from bondchain.service.same_job import compare_files
from bondchain.service.saved_copy import SavedCopy

CIRCUIT = """OPENQASM 2.0; include "qelib1.inc"; qreg q[4]; creg c[1]; creg d[2];
ry(0.4) q[1]; cx q[1],q[2]; measure q[2] -> c[0]; if(c==1) x q[3]; cx q[0],q[1];
measure q[0] -> d[0]; measure q[1] -> d[1];"""
REQUEST = Request(seed=5)


def saved(folder, data, suffix):
    (folder / (name := name_of_chunks([data], suffix))).write_bytes(data)
    return SavedCopy(folder / name, name)


@pytest.fixture
def files(tmp_path):
    def files(*texts, request=REQUEST):
        """Of one circuit, or of a list if there are several."""
        (folder := tmp_path / str(len(list(tmp_path.iterdir())))).mkdir()
        programs = [program_of(qasm2.loads(text), CompileOptions()) for text in texts]
        if len(programs) > 1:
            circuits = [ListedCircuit(folder.name, request, None, each) for each in programs]
            request, programs = write_list(file := io.BytesIO(), circuits, None), [file.getvalue()]
        return [saved(folder, programs[0], ".program"), saved(folder, msgpack.encode(request), ".request")]

    return files


def test_the_name_of_a_register_is_only_a_note(files):
    renamed = CIRCUIT.replace("d[", "e[")
    assert compare_files(files(CIRCUIT), files(renamed), False, False) == (True, True)


@pytest.mark.parametrize(
    ("old", "new"),
    [
        ("measure q[2]", "measure q[3]"),
        ("x q[3]", "y q[3]"),
        ("if(c==1) ", ""),
        ("ry(0.4)", "ry(0.4000000001)"),
        ("creg d[2]", "creg d[3]"),
        ("q[0] -> d[0]; measure q[1] -> d[1]", "q[0] -> d[1]; measure q[1] -> d[0]"),
        ("if(c==1)", "reset q[2]; if(c==1)"),
    ],
)
def test_an_edited_circuit_has_another_program(files, old, new):
    edited = CIRCUIT.replace(old, new, 1)
    assert compare_files(files(CIRCUIT), files(edited), False, False) == (True, False)
    assert compare_files(files(CIRCUIT, CIRCUIT), files(CIRCUIT, edited), True, False) == (True, False)


def test_a_list_may_have_other_names_but_no_further_circuit(files):
    stored = files(CIRCUIT, CIRCUIT)
    assert compare_files(stored, files(CIRCUIT, CIRCUIT), True, False) == (True, True)
    assert compare_files(stored, files(CIRCUIT, CIRCUIT, CIRCUIT), True, False) == (False, False)


@pytest.mark.parametrize("has_drawn_seeds", [False, True])
def test_only_a_seed_that_the_user_has_not_named_may_differ(files, has_drawn_seeds):
    stored, other_seed = files(CIRCUIT), files(CIRCUIT, request=Request(seed=6))
    assert compare_files(stored, other_seed, False, has_drawn_seeds) == (has_drawn_seeds, has_drawn_seeds)
    other_readings = files(CIRCUIT, request=Request(("X0",), seed=5))
    assert compare_files(stored, other_readings, False, has_drawn_seeds) == (False, False)


@pytest.mark.parametrize("is_traversed", [False, True])
def test_a_job_that_reads_exactly_anyway_may_be_asked_to(files, is_traversed):
    stored, exact = files(CIRCUIT), files(CIRCUIT, request=replace(REQUEST, exact_readout=True))
    assert compare_files(stored, exact, False, False, is_traversed=is_traversed)[0] == is_traversed


def test_whole_headers_are_compared_less_their_notes(files):
    header = Program(files(CIRCUIT)[0].open()).header
    pair, noted = replace(header, longer=header), replace(header, swap_count=7)
    assert is_same_program(pair, replace(noted, longer=noted))
    for other in header, replace(pair, step=0.5), replace(pair, longer=replace(header, digest="0")):
        assert not is_same_program(pair, other)


@pytest.mark.parametrize("texts", [[CIRCUIT], [CIRCUIT] * 2], ids=["circuit", "list"])
@pytest.mark.parametrize("suffix", [".program", ".request"])
def test_no_flipped_bit_of_a_stored_file_is_read(files, tmp_path, texts, suffix):
    stored, sent = files(*texts), files(*texts)
    data = (path := next(tmp_path.glob(f"0/*{suffix}"))).read_bytes()
    for at in range(0, len(data), 7):
        path.write_bytes(data[:at] + bytes([data[at] ^ 1]) + data[at + 1 :])
        with pytest.raises(Corrupt):
            compare_files(stored, sent, len(texts) > 1, False)
