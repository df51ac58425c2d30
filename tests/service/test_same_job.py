"""Which stored files count as those of a submission."""

import io

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from benchmarks.lattices import grid, ising
from bondchain.circuit.compiler import compile_circuit, program_of
from bondchain.circuit.options import CompileOptions
from bondchain.readout.request import Request
from bondchain.results.members import ListedCircuit, write_list
from bondchain.service.same_job import Leeway, Verdict, compare_inputs
from tests.release.make_old_clusters import unpack

FINISHED = Leeway(is_list=False, takes_any_seed=False, has_drawn_seeds=False, is_finished_earlier=True)


def test_each_circuit_of_a_list_may_match_by_another_route(tmp_path):
    def files(name, *members):
        programs = [
            program_of(ising(grid(3, 5), steps), CompileOptions(weaves=each)) for steps, each in members
        ]
        listed = write_list(
            file := io.BytesIO(), [ListedCircuit("", Request(), None, each) for each in programs], None
        )
        paths = [tmp_path / f"{name}.program", tmp_path / f"{name}.request"]
        paths[0].write_bytes(file.getvalue())
        paths[1].write_bytes(msgpack.encode(listed))
        return paths

    routes = [files(weaves, (4, weaves), (6, weaves)) for weaves in (False, True)]
    stored, leeway = files("stored", (4, True), (6, False)), Leeway(True, False, False)
    assert compare_inputs(stored, routes, leeway) == Verdict(True, True)
    assert not any(compare_inputs(stored, [each], leeway).is_same_job for each in routes)
    assert not compare_inputs(files("other", (4, True), (4, False)), routes, leeway).is_same_job


def verdict(inputs, circuit, leeway, **asked):
    """On the stored job that has this folder of inputs."""
    (program,), (stored,) = inputs.glob("*.program"), inputs.glob("*.request")
    request = replace(msgpack.decode(stored.read_bytes(), type=Request), **asked)
    (own := circuit.with_suffix(".request")).write_bytes(msgpack.encode(request))
    compile_circuit(circuit, new := circuit.with_suffix(".program"), CompileOptions.to_read(request))
    return compare_inputs([program, own], [[new, own]], leeway)


@pytest.fixture
def dynamic(tmp_path):
    unpack("open-bugs", tmp_path)
    return tmp_path / "run-folders/dynamic/machines/m0/r1/input", tmp_path / "run-folders/dynamic.qasm"


def test_other_staircases_pass_in_a_program_that_will_not_run_again(dynamic):
    assert verdict(*dynamic, FINISHED) == Verdict(True, True, False)


@pytest.mark.parametrize(
    ("old", "new"),
    [
        ("measure q[2]", "measure q[3]"),
        ("x q[3]", "y q[3]"),
        ("x q[3]", "x q[2]"),
        ("if(c==1) ", ""),
        ("ry(0.4)", "ry(0.4000001)"),
        ("creg c[1]", "creg c[2]"),
        ("if(c==1)", "reset q[2]; if(c==1)"),
    ],
)
def test_another_dynamic_circuit_is_another_job(dynamic, old, new):
    inputs, circuit = dynamic
    circuit.write_text(circuit.read_text().replace(old, new, 1))
    assert not verdict(inputs, circuit, FINISHED).is_same_job


def test_barriers_between_branches_count_only_if_the_run_may_have_read_there(tmp_path):
    unpack("7a6028b3-branches", tmp_path)
    job = *tmp_path.glob("cluster/machines/m0/r2*/input"), tmp_path / "circuit.qasm"
    assert verdict(*job, FINISHED._replace(last_layer=9)) == Verdict(True, True, False)
    assert verdict(*job, FINISHED._replace(last_layer=2)) == Verdict(True, False, False)
    assert verdict(*job, FINISHED._replace(last_layer=9), at_barriers=True) == Verdict(True, False, False)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its checkpoint suits no other program")
def test_an_unfinished_run_that_lacks_staircases_is_found_by_its_command(dynamic):
    assert verdict(*dynamic, FINISHED._replace(is_finished_earlier=False)).is_same_job
