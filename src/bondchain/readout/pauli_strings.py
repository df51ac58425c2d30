"""Pauli strings that span more than two sites, and the observables and tables that are made of strings.

An *open string* is a left environment with Pauli letters inside it. It serves every string that begins with
those letters, because the last letter of a string, its *closing*, costs a trace and no product:

    X0 Z1 X2  and  X0 Z1 Z2 Y3           +--[ ]--[ ]--[ ]--[ ]
                                         L   X    Z    Z   :          the open string
                                         +--[ ]--[ ]--[ ]--[ ]
                                                       X    Y         its closings

Strings that end alike are read as their mirror images, by a walk from right to left. For that walk, site i
has the *place* -i, so that places always ascend. A row of a correlation table is then two open strings, one
in each direction, with a closing on every qubit.

The means of Hermitian operators are real, so one complex environment can serve two strings. With X + iY as
its first letter, a closing's real part belongs to X and its imaginary part to Y. Where a charge is conserved,
that operator moves it only one way, so the environment has half the blocks that X or Y alone would give it.
A string that has no such *twin* gains from that too.

Far beyond its last letter, an open string is mostly a multiple of the bare environment: it has *faded*. Each
later closing is then that multiple of its own qubit's mean, and needs no product.
"""

import math
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from functools import lru_cache
from itertools import accumulate, pairwise
from typing import NamedTuple

import numpy as np
from msgspec import UNSET, Struct

from bondchain.mps.basis import USERS_AXIS, Axis, basis_rotations
from bondchain.mps.contraction import IDENTITY, Contractions, Operand, weights_of
from bondchain.mps.tensor import Array, BlockTensor
from bondchain.readout import environment, ladders
from bondchain.readout.environment import Environment
from bondchain.readout.point import Correlations
from bondchain.readout.request import PauliString, Quantities, Table
from bondchain.readout.short_strings import LETTERS, ShortStrings, in_users_bases, is_short, one_qubit_paulis
from bondchain.readout.steps import LEFT, RIGHT, Extent, Resting, Step, WalkState
from bondchain.readout.walks import Walk
from bondchain.system.claims import claim

OPEN_STRINGS_PER_WALK = 8  # Enough to hide a step's overhead, and few enough to spread over many cores.
WORTH_MIRRORING = 0.75  # Some strings are read from the right if that leaves this share of the work, or less.
LEAST_ONE_WAY_BOND = 128  # On a narrower bond, looking at a site's blocks costs more than it saves.
FADED = 1e-13  # What a faded string may have beside its multiple of the bare half, relative to that half.
CLOSINGS_PER_CHECK = 16  # The checks for that go by the string alone, so no bit depends on the steps.
ROUNDING = 1e-15  # A smaller term in a turned Pauli matrix would only fill blocks that should be absent.


class OpenString(Struct, frozen=True, eq=False):
    letters: dict[int, str]  # By place, ascending. All of them lie before the last closing.
    closing_sites: Sequence[int]  # Their places, ascending.
    closing_letters: str
    # If the first letter stands for X + iY: which of the two each closing belongs to.
    first_letters: str = ""
    direction: int = 1  # A site's place is its index times this.
    is_whole: bool = False  # It is a product of ladder operators, and has one closing: see ladders.py.

    @property
    def first(self) -> int:
        return next(iter(self.letters))

    @property
    def last(self) -> int:
        return self.closing_sites[-1]

    def closings_in(self, sites: range) -> slice:
        closings = self.closing_sites
        return slice(bisect_left(closings, sites.start), bisect_left(closings, sites.stop))

    def next_check(self, place: int) -> int:
        """The first place from here on at which to see if it has faded. If there is none, its last."""
        number = bisect_left(self.closing_sites, max(place, next(reversed(self.letters)) + 1))
        number += -(number + 1) % CLOSINGS_PER_CHECK
        is_worth_it = number + CLOSINGS_PER_CHECK < len(self.closing_sites)
        return self.closing_sites[number] if is_worth_it else self.last


class PauliMeans:
    """Says where each string's mean is in one row of them all: the short ones first, then each walk's."""

    def __init__(self, quantities: Quantities, short: ShortStrings, is_local: bool) -> None:
        self._quantities, strings = quantities, quantities.pauli_strings()
        positions = {string: short.position_of(string) for string in strings if is_short(string)}
        whole = sorted(filter(ladders.is_whole, strings))
        served = _in_either_direction(strings.difference(positions, whole))
        served |= {
            OpenString(dict(each[:-1]), each[-1][:1], each[-1][1], is_whole=True): [each] for each in whole
        }
        self._table_rows = {key: _open_strings_for_table(t) for key, t in quantities.correlations.items()}
        self.walks = _share_walks(
            [*served, *(row.string for rows in self._table_rows.values() for row in rows)], is_local
        )

        self._spans, stop = dict[OpenString, slice](), short.mean_count
        for each in (each for walk in self.walks for each in walk.open_strings):
            start, stop = stop, stop + len(each.closing_sites)
            self._spans[each] = slice(start, stop)
        for each, group in served.items():
            positions |= {string: at for at, string in enumerate(group, self._spans[each].start)}
        positions[()] = stop  # `observables` puts a 1 there, for the identity.

        terms = [term for observable in quantities.observables.values() for term in observable]
        self._term_positions = np.array([positions[string] for _, string in terms], int)
        self._term_weights = np.array([weight for weight, _ in terms], float)
        edges = list(accumulate(map(len, quantities.observables.values()), initial=0))
        self._first_terms = np.array(edges[:-1], int)
        self._sums = [(at, slice(*ends)) for at, ends in enumerate(pairwise(edges)) if ends[1] != ends[0] + 1]

    def observables(self, means: Array) -> dict[str, float]:
        terms = self._term_weights * np.concatenate([means, [1.0]])[self._term_positions] + 0.0
        values = np.concatenate([terms, [0.0]])[self._first_terms].tolist()  # Most have only that one.
        for at, own_terms in self._sums:
            values[at] = math.fsum(terms[own_terms].tolist())
        return dict(zip(self._quantities.observables, values, strict=True))

    def correlations(self, means: Array) -> dict[str, Correlations]:
        """The diagonal of a table is the real part of <P_i Q_i>, which is 1 or 0."""
        correlations = {}
        for key, table in self._quantities.correlations.items():
            filled = np.equal.outer(table.qubits, table.columns) * float(table.paulis[0] == table.paulis[1])
            for string, rows, columns in self._table_rows[key]:
                filled[rows, columns] = means[self._spans[string]]
                if _is_symmetric(table):
                    filled[columns, rows] = filled[rows, columns]
            correlations[key] = Correlations(table.qubits, filled.tolist(), table.own_columns or UNSET)
        return correlations


def _in_either_direction(strings: set[PauliString]) -> dict[OpenString, list[PauliString]]:
    """As `open_strings_for`. One may be read from the right if more share its last site than its first."""
    rightwards = open_strings_for(strings)
    beginnings, endings = (Counter(each[end][0] for each in strings) for end in (0, -1))
    turned = {each for each in strings if endings[each[-1][0]] > beginnings[each[0][0]]}
    if not turned:
        return rightwards
    mixed = open_strings_for(strings - turned) | open_strings_for(turned, direction=-1)
    before, after = (sum(each.last - each.first for each in served) for served in (rightwards, mixed))
    return mixed if after <= WORTH_MIRRORING * before else rightwards


def _on_places(string: PauliString, direction: int) -> PauliString:
    """It also leads back from places to sites."""
    return string if direction == 1 else tuple((-site, letter) for site, letter in reversed(string))


def open_strings_for(
    strings: Iterable[PauliString], direction: int = 1
) -> dict[OpenString, list[PauliString]]:
    """Open strings that serve these strings, each with the strings that its closings read."""
    strings = [_on_places(string, direction) for string in strings]
    groups: list[list[PauliString]] = []
    # In this order, the string that can serve a group comes first, and the rest of the group follows it.
    for string in sorted(strings, key=lambda string: (string[:-1], string[-1]), reverse=True):
        if groups and _can_serve(groups[-1][0], string):
            groups[-1].append(string)
        else:
            groups.append([string])
    served = {}
    for group in _with_twins_joined(groups):
        letters = dict(group[0][:-1])
        group.sort(key=lambda string: string[-1])
        closing_sites, closing_letters = zip(*(string[-1] for string in group), strict=True)
        first_letters = "".join(string[0][1] for string in group)
        has_twins = len(set(first_letters)) > 1
        made = OpenString(
            letters, closing_sites, "".join(closing_letters), first_letters * has_twins, direction
        )
        served[made] = [_on_places(string, direction) for string in group]
    return served


def _with_twins_joined(groups: list[list[PauliString]]) -> Iterable[list[PauliString]]:
    """Two open strings are *twins* if they differ only in that one begins with X and the other with Y."""
    joined: dict[object, list[PauliString]] = defaultdict(list)
    for group in groups:
        (first_site, first_letter), *middle, (last_site, _) = group[0]
        joined[first_site, first_letter == "Z", tuple(middle), last_site] += group
    return joined.values()


def _can_serve(longest: PauliString, string: PauliString) -> bool:
    """Do the two begin alike, and has `longest` no further letter before the other's closing?"""
    count, (closing_site, _) = len(string) - 1, string[-1]
    return len(longest) > count and longest[:count] == string[:count] and longest[count][0] >= closing_site


class _TableLine(NamedTuple):
    """Some entries of one row or one column of a table, and the open string whose closings they are."""

    string: OpenString
    rows: Array | int
    columns: Array | int


def _is_symmetric(table: Table) -> bool:
    return table.paulis[0] == table.paulis[1] and table.qubits == table.columns


def _open_strings_for_table(table: Table) -> list[_TableLine]:
    """Each entry is read from its row or from its column: from whichever there are fewer of.

    A square is read to the right only, from its rows and, unless it is symmetric, from its columns.
    """
    sides, lines = (table.qubits, table.columns), []
    if len(table.qubits) == len(table.columns):
        ways = [(0, 1)] if _is_symmetric(table) else [(0, 1), (1, 1)]
    else:
        ways = [(int(len(table.columns) < len(table.qubits)), direction) for direction in (1, -1)]
    for own, direction in ways:
        places = direction * np.array(sides[1 - own])
        ranks = np.argsort(places)
        ascending = places[ranks].data  # Slices of a memoryview share their memory.
        for number, qubit in enumerate(sides[own]):
            beyond = slice(bisect_right(ascending, direction * qubit), None)
            if closings := ascending[beyond]:
                first, letters = {direction * qubit: table.paulis[own]}, table.paulis[1 - own] * len(closings)
                string = OpenString(first, closings, letters, direction=direction)
                lines.append(
                    _TableLine(string, ranks[beyond], number)
                    if own
                    else _TableLine(string, number, ranks[beyond])
                )
    return lines


def _share_walks(open_strings: Iterable[OpenString], is_local: bool) -> list["PauliWalk"]:
    """A few open strings that begin close together, and go the same way, share each walk."""
    groups: list[list[OpenString]] = []
    for each in sorted(open_strings, key=lambda each: (-each.direction, each.first)):
        group = groups[-1] if groups and groups[-1][0].direction == each.direction else []
        if 0 < len(group) < OPEN_STRINGS_PER_WALK and each.first - group[0].first < OPEN_STRINGS_PER_WALK:
            group.append(each)
        else:
            groups.append([each])
    return [(LocalPauliWalk if is_local else PauliWalk)(group) for group in groups]


class PauliWalk(Walk):
    """Carries, for each open string, the means found so far and its environment.

    The last array has the multiple of each string that has faded, and NaN for the others.
    """

    reads_halves = may_fade = True

    def __init__(self, open_strings: Sequence[OpenString]) -> None:
        self.open_strings, self._direction = open_strings, open_strings[0].direction
        self._carried = open_strings
        start, stop = open_strings[0].first, max(each.last for each in open_strings) + 1
        self.sites = range(self._direction * start, self._direction * stop, self._direction)

    def _places(self, sites: Sequence[Resting]) -> range:
        return range(self._direction * sites[0].site.index, self._direction * sites[-1].site.index + 1)

    def needs_halves(self, index: int) -> bool:
        """Does a string begin at this site, or have a closing there?"""
        here = range(place := self._direction * index, place + 1)
        return any(
            each.first == place or each.closing_sites[each.closings_in(here)] for each in self.open_strings
        )

    def cross(self, step: Step, state: WalkState, threads: int) -> WalkState:
        sites, here = step.sites, self._places(step.sites)
        count, start, stop = len(self._carried), here.start, here.stop
        *found, multiples = state.arrays or [*[np.empty(0)] * count, np.full(count, math.nan, complex)]
        environments, multiples = list(state.environments or [None] * count), multiples.copy()
        are_hermitian = list(state.are_hermitian or [True] * count)
        bare, norms = self._bare(sites, threads)
        for at, each in enumerate(self._carried):
            first, end = max(start, each.first), min(stop, each.last + 1)
            if first == each.first < end:
                are_hermitian[at] = not (
                    each.is_whole or each.first_letters or _moves_charge_one_way(each, sites[first - start])
                )
            # Each open string has calls of its own, so that the halves of only one are in memory.
            while first < end:
                has_faded, check = not np.isnan(multiples[at]), each.next_check(first)
                covered = range(first, end if has_faded or not self.may_fade else min(end, check + 1))
                own, closings = sites[first - start : covered.stop - start], each.closings_in(covered)
                closed_at = np.array(each.closing_sites[closings], int) - start
                if has_faded:
                    densities = _times(multiples[at], bare[closed_at])
                    values = _closed(each, _hermitian_parts(densities, each.first_letters[closings]), own)
                else:
                    values, onward, half = _follow(each, are_hermitian[at], environments[at], own, threads)
                    if self.may_fade and half and check in covered:
                        multiples[at] = _multiple(half, own[-1].halves[:: self._direction][0])
                    environments[at] = onward if np.isnan(multiples[at]) else None
                found[at], first = np.concatenate([found[at], values / norms[closed_at]]), covered.stop
        arrays = *found, multiples
        return WalkState(state.walk, state.stride, arrays, tuple(environments), tuple(are_hermitian))

    def _bare(self, sites: Sequence[Resting], threads: int) -> tuple[Array, Array]:
        """At each site with a closing: the join of its halves; and <psi|psi>, or NaN if that is gone."""
        here, work = self._places(sites), Contractions()
        closed = {site for each in self.open_strings for site in each.closing_sites[each.closings_in(here)]}
        closed_at = [site - here.start for site in sorted(closed)]
        for at in closed_at:
            work.join(*sites[at].halves)
        densities = np.zeros((len(sites), 2, 2), complex)
        densities[closed_at] = work.run(threads).numbers
        norms = one_qubit_paulis(densities)[:, 0]
        return densities, np.where(norms > environment.LEAST_WEIGHT, norms, math.nan)

    def finish(self, state: WalkState) -> bytes:
        return bytes(np.clip(np.concatenate(state.arrays[:-1]), -1, 1))

    def cost_s(self, tensor: BlockTensor) -> float:
        return 2 * len(self._carried) * environment.product_cost_s(tensor.shape[0], tensor)

    def state_bytes(self, widest: Extent) -> int:
        """By blocks an environment has half as many entries as a site, and with an X inside about as many."""
        return 16 * min(widest.bond**2, widest.entries) * len(self._carried)

    def workspace_bytes(self, step: Step) -> int:
        """One open string's half and environment at each site, the kernel's scratch, and what goes on."""
        return 16 * (3 * step.bond_squares + (6 + len(self._carried)) * step.widest_bond**2)


class LocalPauliWalk(PauliWalk):
    """A local reading divides a string by the norm of its own sites, which a string of identities finds."""

    may_fade = False

    def __init__(self, open_strings: Sequence[OpenString]) -> None:
        super().__init__(open_strings)
        closings: dict[int, set[int]] = defaultdict(set)
        for each in open_strings:
            closings[each.first].update(each.closing_sites)
        identities = [
            OpenString({first: "I"}, sorted(own), "I" * len(own), direction=self._direction)
            for first, own in closings.items()
        ]
        self._carried = [*open_strings, *identities]
        own_ends, all_ends = (
            [(each.first, last) for each in strings for last in each.closing_sites]
            for strings in (open_strings, identities)
        )
        position_of = {ends: at for at, ends in enumerate(all_ends)}
        self._norm_at = [position_of[ends] for ends in own_ends]

    def _bare(self, sites: Sequence[Resting], threads: int) -> tuple[Array, Array]:
        return np.empty(0), np.ones(len(sites))

    def finish(self, state: WalkState) -> bytes:
        values, norms = np.split(np.concatenate(state.arrays[:-1]), [len(self._norm_at)])
        norms = np.where(norms > environment.LEAST_WEIGHT, norms, math.nan)
        return bytes(np.clip(values / norms[self._norm_at], -1, 1))


def _moves_charge_one_way(string: OpenString, first: Resting) -> bool:
    """Does its first letter flip the qubit, and would flips up and flips down give different blocks?"""
    tensor, direction = first.site.tensor, string.direction
    is_narrow = tensor.shape[::direction][2] < LEAST_ONE_WAY_BOND
    letter = string.letters[string.first]
    if is_narrow or letter == "I" or stored_pauli(letter, first.axis)[0, 0]:
        return False
    beyond = defaultdict(list)
    for near, qubit, far in (place[::direction] for place in tensor.pattern.places):
        beyond[near, qubit].append(far)
    sectors = {near for near, _ in beyond}
    blocks = {(zero, one) for near in sectors for zero in beyond[near, 0] for one in beyond[near, 1]}
    return not any((one, zero) in blocks for zero, one in blocks)


def _follow(
    string: OpenString, is_hermitian: bool, carried: Operand | None, sites: Sequence[Resting], threads: int
) -> tuple[Array, Environment | None, BlockTensor | None]:
    """The closings on these sites, not yet divided by the norm. If the string goes on, also its environment
    and, unless it has only just begun, its half at the last site.

    `carried` is the environment that the string arrives with, or None if it begins at the first site.
    """
    start, last = string.direction * sites[0].site.index, string.last
    stop, (near, far) = start + len(sites), (LEFT, RIGHT)[:: string.direction]
    closings = string.closings_in(range(start, stop))
    closing_sites, letters = string.closing_sites[closings], string.closing_letters[closings]
    # A half serves any letters. But for just one, closing the last site from beyond takes half the time.
    ends_in_one_letter = last < stop and last not in closing_sites[-2:-1]
    work, closed, joins = Contractions(), set(closing_sites), {}
    close = {LEFT: work.close_left, RIGHT: work.close_right}
    for place, resting in enumerate(sites, start):
        tensor, far_half = resting.site.tensor, resting.crossed[far].half
        if place == last and ends_in_one_letter:
            assert far_half and carried is not None
            ending = close[far](
                far_half, tensor, _operator(letters[-1], resting.axis, far), is_hermitian=not string.is_whole
            )
            joins[place] = work.join(carried, ending, is_adjoint=not string.is_whole)
            break
        half: Operand
        if carried is None:
            half = resting.halves[near]
        else:
            half = work.left_half(carried, tensor) if near == LEFT else work.right_half(tensor, carried)
        if place in closed:
            joins[place] = work.join(half, resting.halves[far])
        if place < last:
            letter = string.letters.get(place)
            operator = _operator(letter, resting.axis, near) if letter else IDENTITY
            if carried is None and not is_hermitian and not string.is_whole:
                first_letters = "XY" if string.first_letters else string.letters[place]
                operator = _first_operator(first_letters, resting.axis, near)
            # It is rescaled as the traversal was here, so that the same norms serve.
            factor = resting.crossed[near].factor
            carried = close[near](half, tensor, operator, factor, is_hermitian=is_hermitian)

    results = work.run(threads)
    densities = results.numbers[[joins[index] for index in closing_sites]]
    if not (is_hermitian or string.is_whole):
        densities = _hermitian_parts(densities, string.first_letters[closings])
    values = densities[:, 0, 0].real + 0.0 if string.is_whole else _closed(string, densities, sites)
    if ends_in_one_letter:
        values[-1] = densities[-1, 0, 0].real + 0.0
    if stop > last:
        return values, None, None
    return values, results.tensor(-1), results.tensor(half) if isinstance(half, int) else None


def _closed(string: OpenString, densities: Array, sites: Sequence[Resting]) -> Array:
    """The closings on these sites, from the joins of the string's halves with the far ones."""
    start = string.direction * sites[0].site.index
    closings = string.closings_in(range(start, start + len(sites)))
    letters = string.closing_letters[closings]
    paulis = one_qubit_paulis(densities)
    if letters and any(resting.axis != USERS_AXIS for resting in sites):
        axes = [sites[place - start].axis for place in string.closing_sites[closings]]
        paulis = in_users_bases(paulis, np.array(axes))
    return np.asarray(paulis[np.arange(len(letters)), np.array(list(map(LETTERS.index, letters)), int)])


def _multiple(half: BlockTensor, bare: BlockTensor) -> complex:
    """Of the bare half, if a string's half is one. Otherwise NaN. With other blocks, it can only be 0."""
    claim(2 * half.data.nbytes)
    rest, multiple, size = half.data, 0j, _overlap(bare.data, bare.data).real
    if half.table == bare.table and size:
        multiple = _overlap(bare.data, half.data) / size
        rest = half.data - _times(multiple, bare.data)
    return multiple if _overlap(rest, rest).real <= FADED**2 * size else complex(math.nan)


def _overlap(bra: Array, ket: Array) -> complex:
    """`einsum` rounds alike on all processors."""
    return complex(np.einsum("k,k->", bra.conj(), ket))


def _times(number: complex, array: Array) -> Array:
    return np.asarray(np.einsum(",...->...", number, array))


def _hermitian_parts(densities: Array, first_letters: str) -> Array:
    """Of each matrix; or of the matrix over i, where it belongs to the Y of X + iY."""
    if first_letters:
        densities = densities * np.array([-1j if each == "Y" else 1 for each in first_letters])[:, None, None]
    return np.asarray((densities + densities.conj().swapaxes(1, 2)) * 0.5)


@lru_cache(maxsize=1024)
def _operator(letter: str, axis: Axis, side: int) -> bytes:
    """For closing a half of this side."""
    matrix = stored_pauli(letter, axis) if letter in "XYZ" else _stored_ladder(letter, axis)
    return weights_of(matrix if side == LEFT else matrix.T)


@lru_cache(maxsize=1024)
def _first_operator(letters: str, axis: Axis, side: int) -> bytes:
    """X + iY for both letters. For one, it flips the qubit one way, and its Hermitian part is that letter."""
    if letters == "XY":
        matrix = stored_pauli("X", axis) + 1j * stored_pauli("Y", axis)
    else:
        matrix = 2 * np.triu(stored_pauli(letters, axis))
    return weights_of(matrix if side == LEFT else matrix.T)


@lru_cache(maxsize=1024)
def stored_pauli(letter: str, axis: Axis) -> Array:
    """The user's Pauli matrix, on a qubit that is stored in the basis with this axis."""
    terms = basis_rotations(np.array([axis]))[0, LETTERS.index(letter), 1:].tolist()
    x, y, z = (term if abs(term) > ROUNDING else 0.0 for term in terms)
    return np.array([[z, complex(x, -y)], [complex(x, y), -z]])


def _stored_ladder(letter: str, axis: Axis) -> Array:
    """It is half the sum of two Pauli matrices, or of one and the identity, each times a power of i."""
    stored = {"I": np.eye(2)} | {each: stored_pauli(each, axis) for each in "XYZ"}
    shares = {each: np.vdot(ladders.MATRICES[each], ladders.MATRICES[letter]) / 2 for each in stored}
    return np.asarray(sum(shares[each] * matrix for each, matrix in stored.items()))
