"""The strings of a model, sorted into gates, and those into groups that commute.

Strings on the same pair of qubits make one *bond term*, whose exponential is one gate. A wider string is its
*core* on two qubits, between gates that hang each further letter on to the first. Tied strings (flips.py)
share a gate, or else are a run of gates that commute. So no step links two bit strings that the Hamiltonian
does not. A chain has two groups, the even and the odd bonds, and each also takes half of the fields.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Sequence
from itertools import chain, combinations, product
from typing import NamedTuple

import numpy as np

from bondchain.circuit.models.flips import Linking, are_tied, by_flips, is_imaginary
from bondchain.mps.tensor import Array
from bondchain.readout.request import PauliString, PauliSum

MOST_SPARSE_PARTNERS = 6  # If a qubit has more, the router does best with its gates one after another.


class BondTerm(NamedTuple):
    core: tuple[int, ...]  # One qubit or two.
    rest: PauliString = ()  # The letters that all its strings have on other qubits.
    flip: str = ""  # This anticommutes with their letters on the core's first qubit.
    tie: tuple[int, ...] = ()  # It is the same for all the gates of a run, and empty for any other.

    @classmethod
    def of(cls, string: PauliString, core: tuple[int, ...] = ()) -> "BondTerm":
        """Z stays out of the core, so that the hop of a fermion needs only CZ, which conserves the count."""
        if len(string) <= 2:
            return cls(tuple(qubit for qubit, _ in string))
        (first, letter), (second, _), *rest = sorted(
            string, key=lambda factor: (factor[0] not in core, factor[1] == "Z")
        )
        return cls((first, second), tuple(sorted(rest)), "X" if letter == "Z" else "Z")

    @property
    def qubits(self) -> list[int]:
        return sorted([*self.core, *(qubit for qubit, _ in self.rest)])


Strings = dict[PauliString, Array]  # With the weight that each has in every part.
Group = dict[BondTerm, Strings]


class _TermRun(NamedTuple):
    """Bond terms that follow each other. Most runs have just one."""

    qubits: list[int]
    terms: list[BondTerm]


def groups_of(parts: Sequence[PauliSum]) -> list[Group]:
    """The two largest come first and last, as those are applied half as often. None has a constant."""
    terms = _bond_terms(parts)

    def commute(one: _TermRun, other: _TermRun) -> bool:
        these, those = ([string for term in run.terms for string in terms[term]] for run in (one, other))
        pairs = product(map(dict, these), those)
        return not any(sum(a.get(qubit, letter) != letter for qubit, letter in b) % 2 for a, b in pairs)

    fields = {term: own for term, own in terms.items() if len(term.core) == 1 and not term.tie}
    by_tie = defaultdict[object, list[BondTerm]](list)
    for term in (term for term in terms if term not in fields):
        by_tie[term.tie or term].append(term)
    runs = [
        _TermRun(sorted({*chain(*(term.qubits for term in own))}), sorted(own)) for own in by_tie.values()
    ]
    around = _by_qubit(runs)
    is_chain = all(len(each) <= 2 for each in around.values()) and not any(t.rest or t.tie for t in terms)
    coloured = _coloured(runs, lambda one, other: not is_chain and commute(one, other))
    groups = [{term: terms[term] for run in _in_layers(each) for term in run.terms} for each in coloured]
    groups.sort(key=len, reverse=True)
    if is_chain and groups:  # Fields in a group of their own cost no gate, but leave ten times the error.
        for field in [each for each in fields if around[each.core[0]]]:
            bonds = [runs[at].terms[0] for at in around[field.core[0]]]
            for bond, (string, weights) in product(bonds, fields.pop(field).items()):
                terms[bond][string] += weights / len(bonds)
        groups[0], fields = groups[0] | fields, {}
    return [each for each in (*groups[:1], fields, *groups[:0:-1]) if each]


def _bond_terms(parts: Sequence[PauliSum]) -> Group:
    places = dict(_places_of_tied(parts))
    terms: Group = defaultdict(lambda: defaultdict(lambda: np.zeros(len(parts))))
    for number, part in enumerate(parts):
        for weight, string in part:
            if string:
                terms[places.get(string) or BondTerm.of(string)][string][number] += weight
    return terms or {BondTerm((0,)): {(): np.zeros(len(parts))}}


def _places_of_tied(parts: Sequence[PauliSum]) -> Iterator[tuple[PauliString, BondTerm]]:
    sums = defaultdict[tuple[int, ...], list[PauliSum]](list)  # Of each part that has such strings.
    for part in parts:
        for flipped, own in by_flips(part).items():
            sums[flipped].append(own)
    for flipped, own_sums in sums.items():
        core = _core_of(flipped, own_sums[0], sums)
        places = {string: BondTerm.of(string, core) for _, string in chain(*own_sums)}
        for imaginary in (False, True) if len(set(places.values())) > 1 else ():
            kin = [[term for term in each if is_imaginary(term[1]) == imaginary] for each in own_sums]
            if any(map(are_tied, kin)):
                qubits = tuple(sorted({qubit for _, string in chain(*kin) for qubit, _ in string}))
                for _, string in chain(*kin):
                    in_run = places[string]._replace(tie=(*flipped, -1 - imaginary))
                    places[string] = in_run if len(qubits) > 2 else BondTerm(qubits)
        yield from places.items()


def _core_of(
    flipped: tuple[int, ...], terms: PauliSum, all_flipped: dict[tuple[int, ...], list[PauliSum]]
) -> tuple[int, ...]:
    """Of three or more, the two qubits between which a particle most likely hops. Then no gate loses it."""
    if len(flipped) < 3 or not (links := Linking.of(terms)):
        return ()

    def rank(pair: tuple[int, int]) -> tuple[int, ...]:
        flipped_alone = sum((qubit,) in all_flipped for qubit in pair)
        return flipped_alone, pair not in all_flipped, links.difference(*pair) == 0, pair[0] - pair[1]

    pairs = [pair for pair in combinations(flipped, 2) if links.difference(*pair) is not None]
    return min(pairs, key=rank) if pairs else ()


def _by_qubit(runs: Sequence[_TermRun]) -> dict[int, list[int]]:
    """The numbers of the runs on each."""
    found = defaultdict(list)
    for number, run in enumerate(runs):
        for qubit in run.qubits:
            found[qubit].append(number)
    return found


def _coloured(
    runs: Sequence[_TermRun], may_share: Callable[[_TermRun, _TermRun], bool]
) -> list[list[_TermRun]]:
    """Each run, the shortest first, joins the first set in which it may share qubits with the others."""
    runs = sorted(runs, key=lambda each: (each.qubits[-1] - each.qubits[0], each))
    colours, around = list[int](), _by_qubit(runs)
    for number, run in enumerate(runs):
        met = (other for qubit in run.qubits for other in around[qubit] if other < number)
        taken = {colours[other] for other in met if not may_share(run, runs[other])}
        colours.append(min(set(range(len(taken) + 1)) - taken))
    sets = [list[_TermRun]() for _ in set(colours)]
    for run, colour in zip(runs, colours, strict=True):
        sets[colour].append(run)
    return sets


def _in_layers(group: list[_TermRun]) -> list[_TermRun]:
    if max(Counter(qubit for run in group for qubit in run.qubits).values()) > MOST_SPARSE_PARTNERS:
        return sorted(group, key=lambda run: run.terms)
    return [run for layer in _coloured(group, lambda *_: False) for run in layer]
