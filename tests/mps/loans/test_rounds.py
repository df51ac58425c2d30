"""A lent gate has the bits of the whole gate, wherever its steps are taken and however often."""

from functools import partial

import numpy as np
import pytest

from bondchain.mps.gate import Truncation, advance
from bondchain.mps.loans import plan_gate, rounds
from bondchain.mps.site import zero_site
from tests.mps.loans.lent import as_program, finish, lent
from tests.mps.oracles import program_of
from tests.mps.pairs import bits, random_gate
from tests.mps.symmetries import KINDS, charged_gate, start_bits, symmetric_brickwork

U1 = partial(charged_gate, (1, 9, 60, 131, 90, 20, 2))
Z2 = partial(charged_gate, (180, 177), modulus=2)
DENSE = partial(random_gate, 290, 200, 270)
# A gate, its cap and cutoff, and the machines.
GATES = {
    "tiny blocks": (partial(charged_gate, (1, 2, 3, 1)), 7, 1e-14, 3),
    "U(1)": (U1, 300, 1e-14, 4),
    "U(1), at the cutoff": (partial(charged_gate, (4, 30, 41, 9), decay=0.3), 300, 1e-9, 4),
    "U(1), with slices": (partial(charged_gate, (9, 60, 170, 150, 20)), 400, 1e-14, 12),
    "Z2, with slices": (Z2, 357, 1e-14, 6),
    "dense": (DENSE, 277, 1e-14, 3),
    "dense, with slices that keep nothing": (DENSE, 40, 1e-14, 8),
    "dense and graded": (partial(random_gate, 200, 200, 200, decay=12), 200, 1e-14, 4),
    "dense and wide": (partial(random_gate, 100, 150, 200), 150, 1e-14, 4),
}


@pytest.fixture
def without_doubt(monkeypatch):
    """The whole gate would give the right bits in any case, and so hide any fault of the parts."""
    monkeypatch.setattr(rounds, "advance", lambda *_: pytest.fail("the gate was in doubt"))


def whole(gate, truncation, discarded=1.0):
    return bits(advance(*as_program(gate, discarded), truncation))


@pytest.mark.usefixtures("without_doubt")
@pytest.mark.parametrize("rule", ["plain", "compensated"])
@pytest.mark.parametrize("precision", ["double", "auto"])
@pytest.mark.parametrize("name", GATES)
def test_a_lent_gate_has_the_bits_of_the_whole(name, precision, rule, set_knob):
    make, cap, cutoff, machine_count = GATES[name]
    gate, truncation = make(), Truncation(cap, cutoff, precision, rule=rule)
    expected = whole(gate, truncation)
    assert bits(lent(gate, truncation, machine_count)[0]) == expected
    assert bits(lent(gate, truncation, machine_count, np.random.default_rng(1))[0]) == expected
    set_knob("forced_manner", 1)  # In place, as larger parts go.
    assert bits(lent(gate, truncation, machine_count, np.random.default_rng(2))[0]) == expected


@pytest.mark.usefixtures("without_doubt")
@pytest.mark.parametrize("precision", ["double", "auto"])
def test_so_has_one_that_is_reduced_in_two_stages(precision):
    gate, truncation = random_gate(560, 300, 555, decay=9), Truncation(330, precision=precision)
    sites, step_counts = lent(gate, truncation, 3)
    assert step_counts[-3:] == [3, 3, 3]
    assert sites[1].single_precision_gates == (precision == "auto")
    assert bits(sites) == whole(gate, truncation)


@pytest.mark.usefixtures("without_doubt")
@pytest.mark.parametrize("cutoff", [0, 1e-14, 1e-3])
@pytest.mark.parametrize("kind", KINDS)
def test_every_gate_of_a_small_circuit_can_be_lent(kind, cutoff):
    gates, rng = symmetric_brickwork(kind, 8, 8), np.random.default_rng(0)
    program, truncation = program_of(8, gates), Truncation(6, cutoff)
    sites = [zero_site(index, start_bits(kind, 8)) for index in range(8)]
    for _, bond, _ in gates:
        old = sites[bond : bond + 2]
        sites[bond : bond + 2], _ = finish(plan_gate(program, *old, truncation, 1, 3), rng)
        assert bits(sites[bond : bond + 2]) == bits(advance(program, *old, truncation))
