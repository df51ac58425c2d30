"""What a result says about symmetry: which charges the gates conserve, and what was lost."""

import re
from collections import Counter
from collections.abc import Sequence
from typing import Literal

from msgspec import UNSET, Struct, UnsetType
from msgspec.structs import replace

from bondchain.mps.basis import Distance
from bondchain.mps.cost import gate_cost_s

LEAST_BOND = 16  # Below this, blocks save no time, so nothing is lost without them.
DENSE_SHARE = 0.1  # Of the gates. The user is told if more went without blocks.
NOTABLE_NOISE = 1e-8  # On one qubit. The user is told if more was cleared.
_FILLS = {"Z2": 0.5, "U(1)": 0.22}  # See cost.py.


class Charge(Struct, frozen=True):
    group: Literal["U(1)", "Z2"]  # A count of the qubits that point along their axes, or only its parity.
    qubits: tuple[int, ...]  # Those that it counts at the start. Swaps may move them.


class Symmetry(Struct, frozen=True):
    """What the compiler found. It describes the gates: a start state without the charge gains nothing."""

    name: str = "none"  # Such as "U(1)xU(1)": see `name_of`.
    gate_count: int = 0  # How many gates conserve it.
    broken_at: tuple[int, int] | None = None  # The layer and the bond of the first gate that does not.
    charges: tuple[Charge, ...] = ()
    cleared: float = 0.0  # The norm of the noise that was cleared from one qubit's gates, at most, in sum.
    has_strings: bool = False  # Much of the circuit was written as Pauli strings that conserve no count.
    rewritten: Distance | UnsetType = UNSET  # How far the gates that replace those are from them, in sum.

    def fits(self, qubit_count: int) -> bool:
        """It changes no gate, but goes into results and messages, so a program may not say just anything."""
        charged = [qubit for charge in self.charges for qubit in charge.qubits]
        return (
            re.fullmatch(r"[\w()^]{1,64}", self.name, re.ASCII) is not None
            and len(self.charges) <= len(charged) <= qubit_count
            and all(0 <= qubit < qubit_count for qubit in charged)
            and all(0 <= count < 2**63 for count in (self.gate_count, *(self.broken_at or ())))
            and 0 <= self.cleared < 1e18
        )

    def on_qubits(self, start_order: Sequence[int]) -> "Symmetry":
        """With charges that name the qubits which start on their sites."""
        if not start_order:
            return self
        moved = (
            Charge(each.group, tuple(sorted(start_order[site] for site in each.qubits)))
            for each in self.charges
        )
        return replace(self, charges=tuple(moved))

    def without_copies(self, qubit_count: int) -> "Symmetry":
        """With the user's qubits in place of their copies in several light cones."""
        own = (
            replace(each, qubits=tuple(sorted({q % qubit_count for q in each.qubits})))
            for each in self.charges
        )
        return replace(self, charges=tuple(own))

    def describe(self) -> str:
        if self.name == "none" or self.broken_at is None:
            return self.name
        layer, bond = self.broken_at
        return f"{self.name}, first broken in layer {layer:,} between sites {bond} and {bond + 1}"


def name_of(charges: Sequence[Charge]) -> str:
    """Such as "U(1)xU(1)" or "Z2^5". With no shared charge, each qubit keeps its own, and so their sum."""
    counts = sorted(Counter(charge.group for charge in charges).items())
    factors = ["x".join([group] * count) if count < 4 else f"{group}^{count}" for group, count in counts]
    return "x".join(factors) or "U(1)"


def symmetry_warnings(
    symmetry: Symmetry, block_gates: int, gate_count: int, bond: int, hides_a_count: bool = False
) -> list[str]:
    """For a run that applied `gate_count` gates, and whose largest bond is `bond`."""
    warnings = []
    if symmetry.cleared > NOTABLE_NOISE:
        warnings.append(
            "Tiny entries of the gates were taken for a transpiler's rounding, and cleared. On one qubit "
            f"they add up to {symmetry.cleared:.0e}. If they are physics, give the circuit untranspiled."
        )
    is_mostly_dense = gate_count - block_gates > DENSE_SHARE * gate_count
    if hides_a_count and is_mostly_dense and bond >= LEAST_BOND:
        warnings.append(
            "A matrix on three or more qubits conserves the number of ones, but the gates that it was split "
            f"into do not. So {gate_count - block_gates:,} of {gate_count:,} gates ran without blocks. If "
            "the whole circuit conserves that number, write the matrix with two-qubit gates that do: at "
            f"bond {bond} each is about {_ratio(bond, 1, _FILLS['U(1)']):.1f} times as fast."
        )
        return warnings
    was_never_there = symmetry.broken_at is not None and not (symmetry.broken_at[0] and symmetry.charges)
    if symmetry.name == "none" or was_never_there or bond < LEAST_BOND:
        return warnings
    fill = min((_FILLS[charge.group] for charge in symmetry.charges), default=_FILLS["U(1)"])
    if is_mostly_dense:
        if symmetry.broken_at:
            layer, left = symmetry.broken_at
            why = f"was lost in layer {layer:,}, at a gate on sites {left} and {left + 1}"
        else:
            why = "of the gates was of little use, because the state does not have it"
        warnings.append(
            f"The {symmetry.name} symmetry {why}. So {gate_count - block_gates:,} of {gate_count:,} gates "
            f"ran without blocks. At bond {bond} each takes about {_ratio(bond, 1, fill):.1f} times as long."
        )
    if symmetry.has_strings and fill == _FILLS["Z2"]:
        warnings.append(
            "Only parity was used, because each of the circuit's Pauli strings changes the number of ones. "
            "If their sum conserves it, write hops with fermionic swaps (swap and cz) and XXPlusYYGate. That "
            f"is about {_ratio(bond, fill, _FILLS['U(1)']):.1f} times as fast. See docs/symmetry.md."
        )
    return warnings


def _ratio(bond: int, fill: float, better_fill: float) -> float:
    """How many times as long a gate takes with the first fill as with the second."""
    return gate_cost_s(float(bond), float(bond), fill) / gate_cost_s(float(bond), float(bond), better_fill)
