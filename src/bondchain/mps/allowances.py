"""How far a program's gates may be from the circuit's.

Several passes of the compiler take tiny entries for rounding. Each keeps within its allowance here, and the
error of every value counts them (results/evidence.py). All are norms, which move a value by twice as much.
"""

from msgspec import UNSET

from bondchain.mps.basis import MOST_DISTANCE
from bondchain.mps.program import Header

OWN_ROUNDING = 1e-15  # Our own fusing of gates leaves as much in any entry.
# A transpiler's rounding cannot be told from a weak field. So what is cleared to show a symmetry adds up to
# at most this, and so does what the windows of Pauli strings are off by.
DROPPED_IN_ALL = 2e-9
# Gates that commute but for entries of this size may change places, or become part of a fan.
MOST_IGNORED = 1e-12
IGNORED_IN_ALL = 1e-9  # All gates that change places share this,
DEVIATION_IN_ALL = 1e-10  # and all that become fans this.
MOST_IN_ONE_RUN = 2 * DROPPED_IN_ALL + IGNORED_IN_ALL + DEVIATION_IN_ALL
UNKNOWN_RUN_COUNT = 20  # A state from before 0.3 does not say how many runs have made it.
# An earlier release's `evolve` did not note how far its steps had moved the state. One of the default length
# does so by less than this, and gives each site at least so many gates.
EARLIER_STEP, GATES_OF_STEP = 1e-6, 6


def compiler_error(header: Header) -> float:
    """How far the compiler may have moved the state, in this program and those that made its start state."""
    on_one_qubit = header.symmetry.cleared
    cleared = on_one_qubit * header.site_count / 2  # Each gate has counted for both its qubits.
    if on_one_qubit <= DROPPED_IN_ALL:  # A program that owns up to more has not kept to the allowance.
        cleared = min(cleared, DROPPED_IN_ALL)
    by_routing = min(MOST_IGNORED * header.gate_count, IGNORED_IN_ALL) if header.swap_count else 0.0
    if (by_strings := header.symmetry.rewritten) is UNSET:
        by_strings = DROPPED_IN_ALL * header.symmetry.has_strings
    rewritten = by_strings + DEVIATION_IN_ALL * header.has_fans
    own = OWN_ROUNDING * header.gate_count + cleared + by_routing + rewritten + header.synthesis_error
    return min(header.start_compiler_error + own, MOST_DISTANCE)


def of_earlier_steps(gate_count: float) -> float:
    """For a state that may come from that `evolve`, if a site has had so many gates."""
    return EARLIER_STEP * (gate_count // GATES_OF_STEP)


def passed_on(of_compiler: float, of_steps: float) -> float:
    """What a state carries. Its run counts a Hamiltonian's steps apart, but a later one does not."""
    return min(of_compiler + of_steps, MOST_DISTANCE)
