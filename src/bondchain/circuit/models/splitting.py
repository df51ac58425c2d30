"""From a model (model.py) to gates.

Terms on the same pair of qubits make one *bond term*, whose exponential is one gate. So XX and YY stay
together, and a charge that the Hamiltonian conserves shows in each gate. Bond terms that commute make a
*group*. A chain has two, the even and the odd bonds, and each also takes half of the fields. Ramps go through
the groups forwards and backwards in turn, and where two meet, their exponentials of one group are one:

    ramp 0   A B C
    ramp 1       C B A
    ramp 2           A B C

A wider string is its *core* on two qubits, between gates that hang each further letter on to the first.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Sequence
from itertools import product
from typing import NamedTuple

import numpy as np

from bondchain.circuit.models.model import Ramps, SpinModel
from bondchain.circuit.operations import BLANK, NONE, Operations, Parsed, adjoint, distinct
from bondchain.circuit.refusals import check_gate_count
from bondchain.mps.tensor import Array
from bondchain.mps.wiring import Wiring
from bondchain.readout.ladders import MATRICES
from bondchain.readout.request import PauliString

ROUNDING = 1e-15  # An entry that is so much smaller than the largest has cancelled.
SAME_DRIVE = 1e-7  # A drive that differs by more on the two sides of a moment has a jump there.
MOST_SPARSE_PARTNERS = 6  # If a qubit has more, the router does best with its gates one after another.
_BARRIER = np.array([[NONE, NONE, 0]], np.int32)


class _BondTerm(NamedTuple):
    core: tuple[int, ...]  # One qubit or two.
    rest: PauliString  # The letters that all its strings have on other qubits.
    flip: str  # This anticommutes with their letters on the core's first qubit.

    @classmethod
    def of(cls, string: PauliString) -> "_BondTerm":
        """Z stays out of the core, so that the hop of a fermion needs only CZ, which conserves the count."""
        if len(string) <= 2:
            return cls(tuple(qubit for qubit, _ in string) or (0,), (), "")
        (first, letter), (second, _), *rest = sorted(string, key=lambda factor: factor[1] == "Z")
        return cls((first, second), tuple(sorted(rest)), "X" if letter == "Z" else "Z")

    @property
    def qubits(self) -> list[int]:
        return sorted([*self.core, *(qubit for qubit, _ in self.rest)])


_Strings = dict[PauliString, Array]  # With the weight that each has in every part.
_Terms = dict[_BondTerm, _Strings]


def as_circuit(model: SpinModel, ramps: Ramps) -> Parsed:
    """It has a barrier at each time but the last."""
    groups = _groups(_bond_terms(model))
    order, areas = _exponentials(ramps, len(groups))
    sizes = (sum(1 + 2 * len(term.rest) for term in group) for group in groups)
    check_gate_count(sum(size * len(own) for size, own in zip(sizes, areas, strict=True)))
    matrices, rows = [BLANK], list[Iterator[Array]]()
    for group, own in zip(groups, areas, strict=True):
        gates = _gates(group, np.reshape(own, (-1, len(model.parts))), model.cools)
        gates.rows[:, :, 2] += sum(map(len, matrices))
        matrices.append(gates.matrices)
        rows.append(iter(gates.rows))
    in_order = [_BARRIER[:0], *(_BARRIER if group is None else next(rows[group]) for group in order)]
    operations = Operations(np.concatenate(in_order), np.concatenate(matrices))
    return Parsed(model.qubit_count, [operations], Wiring(), {"unitary"})


def _bond_terms(model: SpinModel) -> _Terms:
    terms: _Terms = defaultdict(lambda: defaultdict(lambda: np.zeros(len(model.parts))))
    for number, part in enumerate(model.parts):
        for weight, string in part:
            terms[_BondTerm.of(string)][string][number] += weight
    return terms or {_BondTerm.of(()): {(): np.zeros(len(model.parts))}}


def _groups(terms: _Terms) -> list[_Terms]:
    """The two largest come first and last, as those are applied half as often."""

    def commute(one: _BondTerm, other: _BondTerm) -> bool:
        pairs = product(map(dict, terms[one]), terms[other])
        return not any(sum(a.get(qubit, letter) != letter for qubit, letter in b) % 2 for a, b in pairs)

    fields = {term: own for term, own in terms.items() if len(term.core) == 1}
    wider = [term for term in terms if term not in fields]
    bonds = _by_qubit(wider)
    is_chain = all(len(each) <= 2 for each in bonds.values()) and not any(term.rest for term in wider)
    coloured = _coloured(wider, lambda one, other: not is_chain and commute(one, other))
    groups = [{term: terms[term] for term in _in_layers(each)} for each in coloured]
    groups.sort(key=len, reverse=True)
    if (
        is_chain and groups
    ):  # Fields in a group of their own would cost no gate, but leave ten times the error.
        for field in [each for each in fields if bonds[each.core[0]]]:
            around = bonds[field.core[0]]
            for bond, (string, weights) in product(around, fields.pop(field).items()):
                terms[bond][string] += weights / len(around)
        groups[0], fields = groups[0] | fields, {}
    return [each for each in (*groups[:1], fields, *groups[:0:-1]) if each]


def _by_qubit(terms: Sequence[_BondTerm]) -> dict[int, list[_BondTerm]]:
    found = defaultdict(list)
    for term in terms:
        for qubit in term.qubits:
            found[qubit].append(term)
    return found


def _coloured(
    terms: Sequence[_BondTerm], may_share: Callable[[_BondTerm, _BondTerm], bool]
) -> list[list[_BondTerm]]:
    """Each term, the shortest first, joins the first set in which it may share qubits with the others."""
    colours, around = dict[_BondTerm, int](), _by_qubit(terms)
    for term in sorted(terms, key=lambda each: (each.qubits[-1] - each.qubits[0], each.qubits, each)):
        met = (other for qubit in term.qubits for other in around[qubit] if other in colours)
        taken = {colours[other] for other in met if not may_share(term, other)}
        colours[term] = min(set(range(len(taken) + 1)) - taken)
    return [[term for term in colours if colours[term] == each] for each in sorted(set(colours.values()))]


def _in_layers(group: list[_BondTerm]) -> list[_BondTerm]:
    if max(Counter(qubit for term in group for qubit in term.qubits).values()) > MOST_SPARSE_PARTNERS:
        return sorted(group)
    return [term for layer in _coloured(group, lambda *_: False) for term in layer]


def _exponentials(ramps: Ramps, group_count: int) -> tuple[list[int | None], list[list[Array]]]:
    """The groups in order of time, with None for a reading; and for each group, its drives times lengths."""
    order, areas = list[int | None](), [list[Array]() for _ in range(group_count)]
    readings, last = set(ramps.readings), np.empty(0)
    both = np.array(ramps.outer_drives), np.array(ramps.inner_drives)
    for at, (length, outer, inner) in enumerate(zip(ramps.lengths, *both, strict=True)):
        order += [None] * (at in readings)
        for group in range(group_count)[:: -1 if at % 2 else 1]:
            drives = inner if group else outer
            if order[-1:] == [group] and abs(drives - last).max() <= SAME_DRIVE * abs(drives).max():
                areas[group][-1] += length * drives
            else:
                order.append(group)
                areas[group].append(length * drives)
            last = drives
    return order, areas


def _gates(group: _Terms, areas: Array, cools: bool) -> Operations:
    """Its rows are [exponential, gate, 3]. Equal terms and equal areas share their matrices."""
    generators = np.array([_generator(term, strings) for term, strings in group.items()])
    (kinds, kind_of), (kept, area_of) = distinct(generators), distinct(areas)
    exponents = np.einsum("ap,kpij->akij", areas[kept], generators[kinds]).reshape(-1, 4, 4)
    matrices = list(_exponential(exponents, cools))
    exponential_count, rows = len(matrices), list[tuple[int, int, int]]()
    for term, kind in zip(group, kind_of.tolist(), strict=True):
        hung = [(qubit, term.core[0], len(matrices) + at) for at, (qubit, _) in enumerate(term.rest)]
        matrices += [_controlled(letter, term.flip) for _, letter in term.rest]
        rows += [*hung, (term.core[0], (*term.core, NONE)[1], kind), *reversed(hung)]
    repeated = np.tile(np.array(rows, np.int32), (len(areas), 1, 1))
    is_core = repeated[:, :, 2] < exponential_count
    repeated[:, :, 2] += is_core * (len(kinds) * area_of[:, None]).astype(np.int32)
    return Operations(repeated, np.array(matrices, complex).reshape(-1, 4, 4))


def _generator(term: _BondTerm, strings: _Strings) -> Array:
    """[part, 4, 4]. As in `Operations`, that of one qubit is in the top left corner."""

    def on_core(letters: dict[int, str]) -> Array:
        first, *second = (MATRICES[letters.get(qubit, "I")] for qubit in term.core)
        return np.kron(first, *second) if second else np.kron(np.diag([1, 0]), first)

    return np.asarray(sum(weights[:, None, None] * on_core(dict(each)) for each, weights in strings.items()))


def _controlled(letter: str, flip: str) -> Array:
    """It applies `flip` to the second qubit where the first has the value -1 of `letter`."""
    minus = (np.eye(2) - MATRICES[letter]) / 2
    return np.asarray(np.eye(4) + np.kron(minus, MATRICES[flip] - np.eye(2)))


def _exponential(exponents: Array, cools: bool) -> Array:
    """exp(-ih), or exp(-h) scaled to the norm 1. It is exactly 0 between states that h does not connect."""
    values, vectors = np.linalg.eigh(exponents)
    changes = np.expm1(values[:, :1] - values) if cools else np.expm1(-1j * values)
    sizes = abs(exponents)
    is_linked = (sizes > ROUNDING * sizes.max(axis=(1, 2), keepdims=True)) | np.eye(4, dtype=bool)
    whole = np.eye(4) + (vectors * changes[:, None]) @ adjoint(vectors)
    return np.where(np.linalg.matrix_power(is_linked, 3), whole, 0)
