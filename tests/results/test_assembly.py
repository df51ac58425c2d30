from msgspec.structs import replace

from bondchain.mps.gate import Truncation
from bondchain.mps.program import Header
from bondchain.readout.point import Point
from bondchain.readout.request import Request
from bondchain.results.assembly import assemble, empty_result, result_of_list
from bondchain.results.result import Settings


def test_a_run_of_the_first_release_that_stopped_among_its_swaps_says_so():
    header = Header(4, 4, gate_count=9, depth=9, swap_count=4, barrier_layers=(5,), digest="")

    def warns(layer: int) -> bool:
        last = Point(layer, final=True, gate_index=layer, observables={"Z0": 1.0})
        warnings = assemble(header, Truncation(4), Request(), [last], "").warnings
        return any("another qubit" in warning for warning in warnings)

    assert [warns(layer) for layer in (3, 5, 9)] == [True, False, False]


def test_a_list_tells_of_a_missed_tolerance_though_another_member_has_lost_more():
    plain = empty_result(Settings(2, 0.0, Request()))
    met = replace(plain, tolerance=0.1, tolerance_met=True, log_fidelity_pessimistic=-5.0, warnings=["Cut."])
    missed = replace(plain, tolerance=0.1, tolerance_met=False, warnings=["Not met."])
    whole = result_of_list([met, missed])
    assert whole.tolerance_met is False and whole.warnings[1].startswith("Member 1: Not met.")
    unfinished = replace(met, tolerance_met=None)
    verdicts = [result_of_list(each).tolerance_met for each in ([met, met], [met, unfinished], [plain])]
    assert verdicts == [True, None, None]
