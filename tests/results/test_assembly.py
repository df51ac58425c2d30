from bondchain.mps.gate import Truncation
from bondchain.mps.program import Header
from bondchain.readout.point import Point
from bondchain.readout.request import Request
from bondchain.results.assembly import assemble


def test_a_run_of_the_first_release_that_stopped_among_its_swaps_says_so():
    header = Header(4, 4, gate_count=9, depth=9, swap_count=4, barrier_layers=(5,), digest="")

    def warns(layer: int) -> bool:
        last = Point(layer, final=True, gate_index=layer, observables={"Z0": 1.0})
        warnings = assemble(header, Truncation(4), Request(), [last], "").warnings
        return any("another qubit" in warning for warning in warnings)

    assert [warns(layer) for layer in (3, 5, 9)] == [True, False, False]
