"""Matrix elements <bra|O|psi> between a second state, the *bra*, and the state that is read.

    +--[psi ]--[psi ]--[psi ]--+       The two chains have one order of qubits, and may differ in all else:
    L    |       Z       X     R       in their bonds, their sectors and their bases. An environment between
    +--[bra*]--[bra*]--[bra*]--+       them gets the blocks in which two sectors meet, and no others.

Such an environment has no canonical form to be guessed from, so these are walks (walks.py), of three kinds:

    `_FromTheRight` leaves its half at each site where a Pauli string ends.
    `_FromTheLeft`  has a branch (branches.py) for each beginning of a string, which those halves close.
    `_Norms`        finds the norm of both states, which truncation lets drift.

So one letter on every qubit costs two traversals, and nothing is divided by the overlap, which may be 0.
An overlap falls exponentially along the chain. So each environment is carried in tiers (tiers.py).

A node holds the bra's sites only for its own range. They move with the cuts, as pieces do (step_queue.py).
"""

import heapq
from collections import defaultdict
from collections.abc import Iterable, Sequence
from functools import lru_cache
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from bondchain.mps.basis import ROUNDING, USERS_AXIS, Axis, axis_of, basis_matrices, in_basis
from bondchain.mps.contraction import Contractions, weights_of
from bondchain.mps.site import Site
from bondchain.mps.tensor import Array, BlockTensor
from bondchain.readout.branches import BranchMove, Crossing, cross_site
from bondchain.readout.environment import OUTERMOST, Environment, product_cost_s
from bondchain.readout.ladders import MATRICES, plain_products
from bondchain.readout.point import Amplitude
from bondchain.readout.request import Operator, PauliString
from bondchain.readout.steps import LEFT, RIGHT, BraHalf, BraSite, Extent, Resting, Step, WalkState
from bondchain.readout.tiers import Tier, amplitude_of, in_tiers, log_of
from bondchain.readout.walks import Walk
from bondchain.system.claims import claim

BRANCHES_PER_WALK = 32  # Each walk starts at site 0, so fewer would repeat that part too often.

Scaled = list[tuple[Environment, int]]  # A sum of environments, each times 2 to the power of its exponent.


def as_bra(site: Site) -> BraSite:
    """A saved site, which is in the user's basis, in the one where it has the fewest blocks."""
    places = site.tensor.pattern.places
    is_sparse = len({(left, right) for left, _, right in places}) == len(places)
    if is_sparse or (axis := axis_of(site)) is None:
        return BraSite(site.tensor, USERS_AXIS)
    claim(8 * site.tensor.nbytes)  # Turning it takes several copies, in double precision.
    return BraSite(in_basis(site, axis).tensor, axis)


def overlap_of(bra: Iterable[BraSite], ket: Iterable[BraSite], threads: int) -> Amplitude:
    """Of two whole chains, in this thread."""
    between, own, log_scale = [(OUTERMOST, 0)], [OUTERMOST, OUTERMOST], 0.0
    for pair in zip(bra, ket, strict=True):
        of_bra, of_ket = pair
        moves = {0: [BranchMove(0, _weights("I", of_bra.axis, of_ket.axis, LEFT))]}
        crossing, terms = Crossing(LEFT, of_ket.tensor, of_bra.tensor), Scaled()
        for tier, exponent in between:
            beyond, _ = cross_site(crossing, {0: tier}, moves, threads)
            terms.append((beyond[0], exponent))
        between = _in_tiers(terms)
        for at, site in enumerate(pair):
            own[at], factor = _own_environment(own[at], site.tensor, threads)
            log_scale += log_of(factor) / 2
    return amplitude_of([(complex(tier.data[0]), exponent) for tier, exponent in between], log_scale)


class MatrixElements:
    """The walks for some operators, and how their findings add up."""

    def __init__(self, operators: dict[str, Operator], site_count: int) -> None:
        self._operators = operators = {
            name: [each for term in terms for each in plain_products(*term)]
            for name, terms in operators.items()
        }
        strings = {string for terms in operators.values() for _, string in terms if string}
        # The two directions run side by side until they meet. So the overlap is closed near the middle.
        ends = sorted({string[-1][0] for string in strings}) or [site_count // 2]
        self._identity = ((min(ends, key=lambda end: abs(end - site_count // 2)), "I"),)
        self._from_the_left = list(map(_FromTheLeft, _in_groups({*strings, self._identity})))
        # Walks take turns in this order, so none waits for a later one.
        self.walks: list[Walk] = [_FromTheRight(ends, site_count), _Norms(site_count), *self._from_the_left]

    def values(self, found: Sequence[bytes]) -> tuple[Amplitude, dict[str, Amplitude]]:
        """The overlap and the matrix elements, from what each walk has found."""
        _, of_norms, *of_strings = found
        log_scale, by_string = np.frombuffer(of_norms).item(), defaultdict(list)
        for walk, data in zip(self._from_the_left, of_strings, strict=True):
            for number, real, imag, exponent in np.frombuffer(data).reshape(-1, 4).tolist():
                by_string[walk.strings[int(number)]].append((complex(real, imag), exponent))
        by_string[()] = by_string[self._identity]

        def element(terms: Operator) -> Amplitude:
            parts = ((weight, *part) for weight, string in terms for part in by_string[string])
            return amplitude_of([(weight * value, exponent) for weight, value, exponent in parts], log_scale)

        return element([(1, ())]), {name: element(terms) for name, terms in self._operators.items()}


class _BraWalk(Walk):
    needs_bra, _branch_count = True, 1

    def finish(self, state: WalkState) -> bytes:
        return np.ascontiguousarray(state.arrays[0]).tobytes()

    def cost_s(self, tensor: BlockTensor) -> float:
        return self._branch_count * (1e-4 + 3 * product_cost_s(tensor.shape[0], tensor))

    def state_bytes(self, widest: Extent) -> int:
        return 16 * self._branch_count * min(widest.bond**2, widest.entries)

    def workspace_bytes(self, step: Step) -> int:
        """A half at each site; the branches on two bonds, with their halves; and the kernel's scratch."""
        return 16 * (2 * step.bond_squares + (6 + 4 * self._branch_count) * step.widest_bond**2)


class _Norms(_BraWalk):
    """Carries the logarithm of 1 / (|bra| |psi|) so far, and the bra's own environment."""

    def __init__(self, site_count: int) -> None:
        self.sites = range(site_count)

    def cross(self, step: Step, state: WalkState, threads: int) -> WalkState:
        log_scale, own = _number_and_environment(state)
        for resting, bra in zip(step.sites, step.bra, strict=True):
            own, factor = _own_environment(own, bra.tensor, threads)
            log_scale += log_of(factor * resting.crossed[LEFT].factor) / 2
        return replace(state, arrays=(np.array([log_scale]),), environments=(own,))


class _FromTheRight(_BraWalk):
    """Carries the adjoint of the right environment, in tiers: a join takes the adjoint of its half."""

    def __init__(self, ends: Sequence[int], site_count: int) -> None:
        self.sites, self._ends = range(site_count - 1, ends[0] - 1, -1), set(ends)

    def cross(self, step: Step, state: WalkState, threads: int) -> WalkState:
        between, halves = _carried(state)[0], []
        for resting, bra in zip(step.sites, step.bra, strict=True):
            operator, own, terms = _weights("I", bra.axis, resting.axis, RIGHT), [], Scaled()
            for tier, exponent in between:
                half = (work := Contractions()).right_half(bra.tensor, tier)
                closed = work.close_right(half, resting.site.tensor, operator, is_hermitian=False)
                results = work.run(threads)
                own.append(BraHalf(results.tensor(half), exponent))
                terms.append((results.tensor(closed), exponent))
            halves.append(tuple(own) if resting.site.index in self._ends else ())
            between = _in_tiers(terms)
        return replace(_carrying(state, np.empty(0), {0: between}), left_behind=tuple(halves))


class _Closing(NamedTuple):
    label: int
    letter: str
    number: int  # Of the string, among those of its walk.


class _FromTheLeft(_BraWalk):
    """Carries what its strings have come to so far, as a term for each two tiers, and its branches.

    The beginnings of the strings form a tree, whose root is the plain left environment and has the label 0.
    """

    def __init__(self, strings: Sequence[PauliString]) -> None:
        # By site: the branch and the letter that each new branch is made from, and the strings that end.
        self._forks: dict[int, dict[tuple[int, str], int]] = {}
        self._closings: dict[int, list[_Closing]] = {}
        self._last_sites = [0]  # By label: the last at which the branch is needed.
        for number, string in enumerate(strings):
            label = 0
            for site, letter in string:
                self._last_sites[label] = max(self._last_sites[label], site)
                if site == string[-1][0]:
                    self._closings.setdefault(site, []).append(_Closing(label, letter, number))
                    continue
                label = self._forks.setdefault(site, {}).setdefault((label, letter), len(self._last_sites))
                self._last_sites += [site] * (label == len(self._last_sites))
        self.sites = range(max(self._closings) + 1)
        self.strings = strings
        self._branch_count = min(len(self._last_sites), BRANCHES_PER_WALK + 1)

    def is_ready(self, resting: Resting) -> bool:
        return bool(resting.bra_halves) or resting.site.index not in self._closings

    def cross(self, step: Step, state: WalkState, threads: int) -> WalkState:
        branches, found = _carried(state), list[float]()
        for resting, bra in zip(step.sites, step.bra, strict=True):
            index, axes = resting.site.index, (bra.axis, resting.axis)
            onward = {(label, "I"): label for label in branches if self._last_sites[label] > index}
            onward |= self._forks.get(index, {})
            moves = defaultdict(list)
            for (label, letter), target in onward.items():
                moves[label].append(BranchMove(target, _weights(letter, *axes, LEFT)))
            terms = {target: Scaled() for target in onward.values()}
            far_halves: Sequence[BraHalf | None] = resting.bra_halves if index in self._closings else [None]
            for rank in range(max(map(len, branches.values()))):
                tiers = {label: own[rank][0] for label, own in branches.items() if rank < len(own)}
                for far in far_halves:
                    crossing = Crossing(
                        LEFT, resting.site.tensor, bra.tensor, 1.0, far.tensor if far else None
                    )
                    beyond, densities = cross_site(crossing, tiers, moves, threads)
                    for label, letter, number in self._closings.get(index, ()):
                        if far and label in tiers:
                            (a, b), (c, d) = _operator(letter, *axes)
                            (w, x), (y, z) = densities[label].tolist()
                            value = a * w + b * y + c * x + d * z
                            found += number, value.real, value.imag, branches[label][rank][1] + far.exponent
                for (label, _), target in onward.items():
                    if label in tiers:
                        terms[target].append((beyond.pop(target), branches[label][rank][1]))
            branches = {target: _in_tiers(terms.pop(target)) for target in onward.values()}
        return _carrying(state, np.append(state.arrays[:1], found), branches)


def _in_groups(strings: Iterable[PauliString]) -> list[list[PauliString]]:
    """In each group, at most BRANCHES_PER_WALK different beginnings cross any one bond."""
    by_beginning = defaultdict(list)
    for string in sorted(strings):
        by_beginning[string[:-1]].append(string)
    groups, open_until = [by_beginning.pop(())], list[int]()
    for beginning, alike in sorted(by_beginning.items()):
        while open_until and open_until[0] <= beginning[0][0]:
            heapq.heappop(open_until)
        if len(open_until) == BRANCHES_PER_WALK:
            groups, open_until = [*groups, []], []
        groups[-1] += alike
        heapq.heappush(open_until, alike[-1][-1][0])
    return groups


def _number_and_environment(state: WalkState) -> tuple[float, Environment]:
    environment = state.environments[0] if state.environments else None
    return (state.arrays[0].item(), environment) if environment else (0.0, OUTERMOST)


def _carrying(state: WalkState, found: Array, branches: dict[int, Scaled]) -> WalkState:
    names = np.array([(label, exponent) for label, own in branches.items() for _, exponent in own], np.int64)
    tiers = tuple(tier for own in branches.values() for tier, _ in own)
    return replace(state, arrays=(found, names), environments=tiers)


def _carried(state: WalkState) -> dict[int, Scaled]:
    """The branches that `_carrying` was given, or the first one."""
    if not state.arrays:
        return {0: [(OUTERMOST, 0)]}
    branches = dict[int, Scaled]()
    for (label, exponent), tier in zip(state.arrays[1].tolist(), state.environments, strict=True):
        assert tier
        branches.setdefault(label, []).append((tier, exponent))
    return branches


def _own_environment(arrived: Environment, tensor: BlockTensor, threads: int) -> tuple[Environment, float]:
    """That of a state with itself beyond this site, and the factor that gave it trace 1."""
    work = Contractions()
    closed = work.close_left(work.left_half(arrived, tensor), tensor, rescale=True)
    results = work.run(threads)
    return results.tensor(closed), results.numbers[closed, 0, 0].real.item()


def _in_tiers(terms: Scaled) -> Scaled:
    """The terms have crossed the same sites, and so have the same blocks."""
    tiers = in_tiers([Tier(each.data[None], np.array([exponent])) for each, exponent in terms])
    return [(replace(terms[0][0], data=rows[0]), exponents.item()) for rows, exponents in tiers]


@lru_cache(maxsize=4096)
def _operator(letter: str, bra_axis: Axis, ket_axis: Axis) -> list[list[complex]]:
    """The user's Pauli matrix between the two stored bases, [bra, ket]. Rounding must not fill its zeros."""
    (of_bra, of_ket), pauli = basis_matrices(np.array([bra_axis, ket_axis])).tolist(), MATRICES[letter]

    def entry(bra: int, ket: int) -> complex:
        a, b, c, d = (
            of_bra[s][bra].conjugate() * pauli[s][t] * of_ket[t][ket] for s in (0, 1) for t in (0, 1)
        )
        total: complex = a + b + c + d
        return total if abs(total.real) + abs(total.imag) > ROUNDING else 0j

    return [[entry(bra, ket) for ket in (0, 1)] for bra in (0, 1)]


@lru_cache(maxsize=4096)
def _weights(letter: str, bra_axis: Axis, ket_axis: Axis, side: int) -> bytes:
    matrix = np.array(_operator(letter, bra_axis, ket_axis))
    return weights_of(matrix if side == LEFT else matrix.conj())
