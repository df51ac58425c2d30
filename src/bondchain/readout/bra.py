"""Matrix elements <bra|O|psi> between a second state, the *bra*, and the state that is read.

    +--[psi ]--[psi ]--[psi ]--+       The two chains have one order of qubits, and may differ in all else:
    L    |       Z       X     R       in their bonds, their sectors and their bases. An environment between
    +--[bra*]--[bra*]--[bra*]--+       them gets the blocks in which two sectors meet, and no others.

Such an environment has no canonical form to be guessed from, so these are walks (walks.py), of three kinds:

    `_FromTheRight` leaves its half at each site where a Pauli string ends.
    `_FromTheLeft`  has a branch (branches.py) for each beginning of a string, which those halves close.
    `_Norms`        finds the norm of both states, which truncation lets drift.

So one letter on every qubit costs two traversals, and nothing is divided by the overlap, which may be 0.
An overlap falls exponentially along the chain. So each environment has an *exponent*: it stands for its
entries times 2 to that power.

A node holds the bra's sites only for its own range. They move with the cuts, as pieces do (step_queue.py).
"""

import heapq
import math
from collections import defaultdict
from collections.abc import Iterable, Sequence
from functools import lru_cache
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from bondchain.mps.basis import ROUNDING, USERS_AXIS, Axis, axis_of, basis_matrices, in_basis
from bondchain.mps.contraction import Contractions, weights_of
from bondchain.mps.site import Site
from bondchain.mps.tensor import BlockTensor
from bondchain.readout.branches import BranchMove, Crossing, cross_site, labelled, labels_of
from bondchain.readout.environment import OUTERMOST, Environment, product_cost_s
from bondchain.readout.point import Amplitude
from bondchain.readout.request import Operator, PauliString
from bondchain.readout.steps import LEFT, RIGHT, BraHalf, BraSite, Extent, Resting, Step, WalkState
from bondchain.readout.walks import Walk
from bondchain.system.claims import claim, spend

BRANCHES_PER_WALK = 32  # Each walk starts at site 0, so fewer would repeat that part too often.
LEAST_ENTRY = 2.0**-64  # An environment whose entries are all smaller is scaled up.
_LOG_2 = math.log(2)
_PAULIS: dict[str, list[list[complex]]] = {
    "I": [[1, 0], [0, 1]],
    "X": [[0, 1], [1, 0]],
    "Y": [[0, -1j], [1j, 0]],
    "Z": [[1, 0], [0, -1]],
}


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
    between, exponent, own, log_scale = OUTERMOST, 0.0, [OUTERMOST, OUTERMOST], 0.0
    for pair in zip(bra, ket, strict=True):
        of_bra, of_ket = pair
        moves = {0: [BranchMove(0, _weights("I", of_bra.axis, of_ket.axis, LEFT))]}
        beyond, _ = cross_site(Crossing(LEFT, of_ket.tensor, of_bra.tensor), {0: between}, moves, threads)
        between, exponent = _scaled_up(beyond[0], exponent)
        for at, site in enumerate(pair):
            own[at], factor = _own_environment(own[at], site.tensor, threads)
            log_scale += _log(factor) / 2
    return _total([(complex(between.data[0]), exponent)], log_scale)


class MatrixElements:
    """The walks for some operators, and how their findings add up."""

    def __init__(self, operators: dict[str, Operator], site_count: int) -> None:
        self._operators = operators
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
        log_scale, by_string = np.frombuffer(of_norms).item(), dict[PauliString, tuple[complex, float]]()
        for walk, data in zip(self._from_the_left, of_strings, strict=True):
            rows = np.frombuffer(data).reshape(-1, 3).tolist()
            by_string |= {
                string: (complex(x, y), e) for string, (x, y, e) in zip(walk.strings, rows, strict=True)
            }
        by_string[()] = by_string[self._identity]

        def element(terms: Operator) -> Amplitude:
            parts = ((weight, *by_string[string]) for weight, string in terms)
            return _total([(weight * value, exponent) for weight, value, exponent in parts], log_scale)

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
            log_scale += _log(factor * resting.crossed[LEFT].factor) / 2
        return replace(state, arrays=(np.array([log_scale]),), environments=(own,))


class _FromTheRight(_BraWalk):
    """Carries an exponent, and the adjoint of the right environment: a join takes the adjoint of its half."""

    def __init__(self, ends: Sequence[int], site_count: int) -> None:
        self.sites, self._ends = range(site_count - 1, ends[0] - 1, -1), set(ends)

    def cross(self, step: Step, state: WalkState, threads: int) -> WalkState:
        (exponent, between), halves = _number_and_environment(state), []
        for resting, bra in zip(step.sites, step.bra, strict=True):
            work, operator = Contractions(), _weights("I", bra.axis, resting.axis, RIGHT)
            half = work.right_half(bra.tensor, between)
            closed = work.close_right(half, resting.site.tensor, operator, is_hermitian=False)
            results = work.run(threads)
            is_an_end = resting.site.index in self._ends
            halves.append(BraHalf(results.tensor(half), exponent) if is_an_end else None)
            between, exponent = _scaled_up(results.tensor(closed), exponent)
        return replace(
            state, arrays=(np.array([exponent]),), environments=(between,), left_behind=tuple(halves)
        )


class _Closing(NamedTuple):
    label: int
    letter: str
    string: PauliString


class _FromTheLeft(_BraWalk):
    """Carries what its strings have come to so far, and its branches with their exponents.

    The beginnings of the strings form a tree, whose root is the plain left environment and has the label 0.
    """

    def __init__(self, strings: Sequence[PauliString]) -> None:
        # By site: the branch and the letter that each new branch is made from, and the strings that end.
        self._forks: dict[int, dict[tuple[int, str], int]] = {}
        self._closings: dict[int, list[_Closing]] = {}
        self._last_sites = [0]  # By label: the last at which the branch is needed.
        for string in strings:
            label = 0
            for site, letter in string:
                self._last_sites[label] = max(self._last_sites[label], site)
                if site == string[-1][0]:
                    self._closings.setdefault(site, []).append(_Closing(label, letter, string))
                    continue
                label = self._forks.setdefault(site, {}).setdefault((label, letter), len(self._last_sites))
                self._last_sites += [site] * (label == len(self._last_sites))
        self.sites = range(max(self._closings) + 1)
        self.strings = [each.string for site in sorted(self._closings) for each in self._closings[site]]
        self._branch_count = min(len(self._last_sites), BRANCHES_PER_WALK + 1)

    def is_ready(self, resting: Resting) -> bool:
        return resting.bra_half is not None or resting.site.index not in self._closings

    def cross(self, step: Step, state: WalkState, threads: int) -> WalkState:
        earlier, labels, of_labels = state.arrays or (np.empty(0), np.zeros(1, np.int64), np.zeros(1))
        branches, found = labelled(labels, state.environments or [OUTERMOST]), list[float]()
        exponents = dict(zip(labels.tolist(), of_labels.tolist(), strict=True))
        for resting, bra in zip(step.sites, step.bra, strict=True):
            index, axes = resting.site.index, (bra.axis, resting.axis)
            onward = {(label, "I"): label for label in branches if self._last_sites[label] > index}
            onward |= self._forks.get(index, {})
            moves = defaultdict(list)
            for (label, letter), target in onward.items():
                moves[label].append(BranchMove(target, _weights(letter, *axes, LEFT)))
            far = resting.bra_half if index in self._closings else None
            crossing = Crossing(LEFT, resting.site.tensor, bra.tensor, far_half=far.tensor if far else None)
            beyond, densities = cross_site(crossing, branches, moves, threads)
            for label, letter, _ in self._closings.get(index, ()):
                assert far
                (a, b), (c, d) = _operator(letter, *axes)
                (w, x), (y, z) = densities[label].tolist()
                value = a * w + b * y + c * x + d * z
                found += value.real, value.imag, exponents[label] + far.exponent
            before, branches, exponents = exponents, {}, {}
            for (label, _), target in onward.items():
                branches[target], exponents[target] = _scaled_up(beyond.pop(target), before[label])
        arrays = np.append(earlier, found), labels_of(branches), np.array(list(exponents.values()), float)
        return replace(state, arrays=arrays, environments=tuple(branches.values()))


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


def _own_environment(arrived: Environment, tensor: BlockTensor, threads: int) -> tuple[Environment, float]:
    """That of a state with itself beyond this site, and the factor that gave it trace 1."""
    work = Contractions()
    closed = work.close_left(work.left_half(arrived, tensor), tensor, rescale=True)
    results = work.run(threads)
    return results.tensor(closed), results.numbers[closed, 0, 0].real.item()


def _scaled_up(environment: Environment, exponent: float) -> tuple[Environment, float]:
    """By a power of two, which changes no digit."""
    parts = environment.data.view(float)
    largest = max(parts.max(), -parts.min())
    if not 0 < largest < LEAST_ENTRY:
        return environment, exponent
    claim(environment.nbytes)
    spend(environment.nbytes)
    _, power = math.frexp(largest)
    return replace(environment, data=np.ldexp(parts, -power).view(complex)), exponent + power


def _log(factor: float) -> float:
    return math.log(factor) if factor > 0 else -math.inf


def _total(terms: Sequence[tuple[complex, float]], log_scale: float) -> Amplitude:
    """The sum of these values, each with its exponent, times exp(log_scale)."""
    top = max((exponent for value, exponent in terms if value), default=0.0)
    values = [value * math.ldexp(1, int(exponent - top)) for value, exponent in terms if value]
    real, imag = math.fsum(each.real for each in values), math.fsum(each.imag for each in values)
    log = _log(math.hypot(real, imag)) + top * _LOG_2 + log_scale
    return Amplitude.of_log(log, math.atan2(imag, real))


@lru_cache(maxsize=4096)
def _operator(letter: str, bra_axis: Axis, ket_axis: Axis) -> list[list[complex]]:
    """The user's Pauli matrix between the two stored bases, [bra, ket]. Rounding must not fill its zeros."""
    (of_bra, of_ket), pauli = basis_matrices(np.array([bra_axis, ket_axis])).tolist(), _PAULIS[letter]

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
