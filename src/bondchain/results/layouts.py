"""Whether a state has its qubits where a circuit expects them. Stages and the primitives both ask here.

A transpiler's *layout* gives the place of each original qubit. An empty one has each in its own place.
"""

from collections.abc import Sequence

from bondchain.errors import BadInput
from bondchain.mps.wiring import has_moved, shown_places


def check_layout_suits(left_on: Sequence[int], expected_on: Sequence[int], fix: str) -> None:
    """Raises BadInput unless the one circuit's final layout is the other's initial one."""
    unmoved = range(max(len(left_on), len(expected_on)))
    for qubit, (left, expected) in enumerate(zip(left_on or unmoved, expected_on or unmoved, strict=False)):
        if left != expected:
            raise BadInput(
                f"the earlier circuit left its qubit {qubit} on qubit {left}, and this one expects it "
                f"on qubit {expected}.",
                fix,
            )


def with_other_qubits(
    own: tuple[int, ...], before: Sequence[int], moved_spares: Sequence[tuple[int, int]]
) -> tuple[int, ...]:
    """A stage's final layout, followed by the further qubits of the layout before it, which were spare."""
    ends = dict(moved_spares)
    whole = *own, *(ends.get(place, place) for place in before[len(own) :])
    # Places can collide only in a program of an earlier release, which was not checked and noted no moves.
    return whole if len(set(whole)) == len(whole) else own


def laid_out_warnings(left_on: Sequence[int] | None) -> list[str]:
    """For a state with this layout that is taken as it is."""
    if not (left_on and has_moved(left_on)):
        return []
    return [
        "The state's circuit was transpiled, and left its original qubits, from 0 on, on qubits "
        f"{shown_places(left_on)}. Gates, measurements and all readings use the transpiled circuit's numbers."
    ]
