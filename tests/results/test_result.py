import msgspec

from bondchain.mps.gate import Truncation
from bondchain.mps.program import Header
from bondchain.readout.point import Point
from bondchain.readout.request import Request
from bondchain.reference.loop import run_reference
from bondchain.results.assembly import assemble
from bondchain.results.result import Result
from tests.mps.oracles import brickwork, program_of


def test_the_json_has_the_promised_names_and_reads_back():
    request = Request(("X1 Y2",), ("ZZ",), True, (1,), ("0110",), shots=3, every_layers=2)
    result, _ = run_reference(program_of(4, brickwork(4, 5)), Truncation(2), request)
    text = msgspec.json.encode(result)
    assert msgspec.json.decode(text, type=Result) == result
    plain = msgspec.json.decode(text)
    assert plain.keys() >= {"observables", "truncation_error", "log_fidelity_estimate", "gate_count"}
    assert plain.keys() >= {"bond_dimensions", "state_digest", "arithmetic", "program_digest"}
    assert plain["counts"] == {
        "checkpoints": 0,
        "restarts": 0,
        "layout_epochs": 1,
        "block_gates": 0,
        "single_precision_gates": 0,
        "warm_gates": 0,
        "lent_tasks": 0,
    }
    timing = plain["timing"]
    assert timing.keys() == {
        "wall_s",
        "compile_s",
        "readout_s",
        "gates_s",
        "kernel_cpu_s",
        "critical_path_s",
        "reading_cpu_s",
    }
    assert 0 < timing["reading_cpu_s"] <= timing["readout_s"]
    assert 0 < timing["critical_path_s"] < timing["kernel_cpu_s"]


def test_a_series_skips_watches_and_ends_at_the_first_final_point():
    def of(*points):
        header = Header(2, 2, 50, 50, 0, (), "")
        return assemble(header, Truncation(2), Request(every_layers=10), points, "")

    def point(layer, final=False):
        return Point(layer, final, gate_index=layer, observables={"Z0": layer / 100})

    assert of().series.plain_layers == []
    live = of(point(10), Point(16, False), point(0))
    assert (live.series.plain_observables, live.gate_index, live.state_digest) == ({"Z0": [0, 0.1]}, 10, "")
    stopped = of(point(32, True), point(30), point(24, True), point(0))
    assert (stopped.series.plain_layers, stopped.observables) == ([0, 24], {"Z0": 0.24})
