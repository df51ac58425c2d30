"""Circuits and shots as the members of one job, and which of them are small enough to go out in batches.

The job has two input files. One holds the members' programs, one after another. The other is a `MemberList`,
which says how long each is and what to read of it. A client sends a cluster the same two, with circuits in
any format in place of the programs.

A *small* member runs on one core. A *large* one is an ordinary run. Which is which is decided from a guess of
the cost, on which only the speed depends: see protocol/node/batches.py.

The points of a sweep share a *shape* (circuit/shape.py), and each has only its angles in place of a program.

A dynamic circuit with many shots becomes several consecutive members, which share one program. Each is one
shot if those are large, and else a group of them. The result does not depend on the groups: see mixture.py.

A shot of a group may turn out to need more memory than a node has. It is then *set apart*: it becomes an
ordinary run, which can be spread over nodes, and its group goes on without it. A small member that is a whole
circuit is set apart in the same way, as if it were a group of one shot. Each rung of its ladder is a run.
A point of a sweep first gets a program of its own: see protocol/leader/point_programs.py.

The shots of one circuit may be stopped early, or added to. A member's number always means the same shots, so
further groups only join the end of the list, and the outline says which members are still *wanted*.
"""

import io
import math
import sys
from collections.abc import Iterable, Iterator
from functools import cached_property
from itertools import accumulate
from pathlib import Path
from typing import IO, Annotated, NamedTuple

import numpy as np
from msgspec import UNSET, DecodeError, Meta, Struct, UnsetType, msgpack
from msgspec.structs import replace

from bondchain.errors import BadInput
from bondchain.mps.cost import gate_cost_s, site_bytes
from bondchain.mps.expected_bonds import FIRST_GUESS, expected_bond
from bondchain.mps.gate import Truncation
from bondchain.mps.memory import any_gate_bytes
from bondchain.mps.program import Program, UnusedNoise, gates_by_bond
from bondchain.readout.request import (
    Request,
    is_averaged,
    needs_sorted_copy,
    one_shot,
    reading_layers,
    share_of_sample_limit,
    share_of_size_limit,
)
from bondchain.results.fields import MOST_SWEPT, Origin
from bondchain.results.ladder import Ladder
from bondchain.results.shot_trial import try_first_shot

SMALL_MEMBERS = -1  # In place of a member's number: all those that go out in batches.
MOST_MEMBERS = 2**16
MOST_LARGE_MEMBERS = 2**10  # Each has an entry in the ledger, and the leader goes through them at every tick.
RUNG_STRIDE = 10**5  # Above the number of any other member of the job: see `rung_number`.
# These times are the cost model's, for bonds that are as large as the cap and the gates allow.
LARGE_FROM_S = 30.0  # A longer member had better have several cores.
LARGE_SHOT_FROM_S = 300.0  # The same limit for a shot, whose staircases keep only one core busy.
# A member is also large if it takes so long and has such a share of the whole list's work, since one core for
# each member would then leave most of a machine idle.
WORTH_A_RUN_FROM_S, WORTH_A_RUN_FROM_SHARE = 1.0, 1 / 32
OVERHEAD_S = 2e-3  # Of any member or shot.
DYNAMIC_GATE_S = 2e-5  # The overhead of a dynamic program's average gate.
COMPILED_GATE_S = 2e-5  # To compile one gate of a sweep's point.
MOST_MEMORY_BYTES = 2**60  # A cap that is never reached can give any figure, and files hold 64 bits.
GROUPS_WANTED, MOST_GROUPS = 2**10, 2**15  # Enough to share out, and few enough to combine in a moment.
SHORTEST_GROUP_S, LONGEST_GROUP_S = 0.02, 2.0
SHARED_SHOT_S = 5e-6  # Of a shot that has another's trajectory.
COMMON_TIME_SHARE = (
    1 / 8
)  # The most of a group's time that should go to the trajectories that all groups run.
WALK_STEP_S = 2e-9  # For each entry of a site's tensor, in one sample or one character of the request.

Count = Annotated[int, Meta(ge=0, lt=2**62)]
Name = Annotated[str, Meta(max_length=255)]
Ranges = tuple[tuple[int, int], ...]  # Of members: the first of each, and the one after its last.
Number = Annotated[float, Meta(ge=-sys.float_info.max, le=sys.float_info.max)]


class LargeLadder(BadInput):
    """A member with several bond caps begins in a batch, and this one is too large for that."""


class Member(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    name: Name
    size_bytes: Count  # Of its program.
    request: Count  # Its place among the list's requests.
    seed: int | None = None
    ladder: Ladder | None = None
    shape: Count | None = None  # Its place among the list's shapes, if it is a point of a sweep.
    swept: Annotated[dict[Name, Number], Meta(max_length=MOST_SWEPT)] = {}  # As in `Origin`.
    # The rest is found from its program, whatever a client says.
    site_count: int = 0
    gate_count: int = 0
    cost_s: float = 0.0
    memory_bytes: int = 0
    result_share: float = 0.0  # The size of its values, where 1 is the largest that one point may have,
    sample_share: float = 0.0  # and that of its samples.
    is_large: bool = False
    needs_one_process: bool = False  # It is never large: see reference/sorted_copy.py.
    shot_count: int = 0  # If it is only some shots of its circuit: so many,
    first_shot: int = 0  # from this one on. The program lies in the file only once, for shot 0.
    common_count: float = 0.0  # See shot_trial.py, for this and the next.
    rare_share: float = 1.0

    @property
    def origin(self) -> Origin:
        return Origin(self.name, swept=self.swept)

    @property
    def shots(self) -> range:
        """A whole circuit counts as its own shot 0."""
        return range(self.first_shot, self.first_shot + max(1, self.shot_count))

    @property
    def can_be_spread(self) -> bool:
        """Could it, or each of its shots or rungs, be an ordinary run?"""
        return not self.needs_one_process


class ListedCircuit(NamedTuple):
    name: str
    request: Request
    ladder: Ladder | None
    data: bytes  # Its program, or else its source.
    is_of_shots: bool = False  # It is dynamic, and the request names some of its shots.
    # For a point of a sweep: its shape, or the parametrised source. `data` then has its values, as float64.
    shape: bytes = b""
    typical_program: bytes = b""  # Of the shape. It is measured in place of this point's.
    shots_apart: tuple[int, ...] = ()  # Those of its shots that are to be left out.
    swept: tuple[tuple[str, float], ...] = ()  # The items of `Member.swept`.


class PointProgram(Struct, frozen=True, array_like=True):
    """That of a sweep's point which has been set apart."""

    content: str  # Of its file, which lies among the job's inputs.
    site_count: int
    gate_count: int
    compiled_with: str  # The arithmetic, unless it is the job's.


class ShotApart(Struct, frozen=True, array_like=True):
    member: int  # Its group.
    shot: int  # Among all those of its circuit.
    site_count: int
    gate_count: int
    ladder: Ladder | None = None
    is_point: bool = False
    program: PointProgram | None = None

    @property
    def awaits_program(self) -> bool:
        return self.is_point and self.program is None

    @classmethod
    def of(cls, number: int, member: Member, shot: int) -> "ShotApart":
        gate_count, is_point = member.gate_count // len(member.shots), member.shape is not None
        return cls(number, shot, member.site_count, gate_count, member.ladder, is_point)


def are_too_many(apart: Iterable[ShotApart]) -> bool:
    """Could they come to more runs than one job may have?"""
    run_counts = (each.ladder.most_rungs(each.site_count) if each.ladder else 1 for each in apart)
    return sum(run_counts) > MOST_LARGE_MEMBERS


def rung_number(circuit: int, cap: int) -> int:
    """As a member of the job. `cap_and_circuit` is the inverse, and gives cap 0 for any other member."""
    return cap * RUNG_STRIDE + circuit


def cap_and_circuit(member: int) -> tuple[int, int]:
    return divmod(member, RUNG_STRIDE) if member >= RUNG_STRIDE else (0, member)


class AddedShots(NamedTuple):
    """Further groups at the end of the list of one circuit's shots."""

    first: int
    stop: int
    group_size: int  # A power of two.

    def groups(self) -> Iterator[range]:
        """The first may be smaller, so that each is a branch of the tree in mixture.py."""
        first = self.first
        while first < self.stop:
            size = min(first & -first or self.group_size, self.group_size)
            yield range(first, min(first + size, self.stop))
            first += size


class Paused(Struct, frozen=True):
    """A small member between two of its turns (reference/members.py)."""

    data: bytes  # What the next turn begins from.
    gates_done: int
    gate_s: float  # What a gate on its widest bond should take.
    shot: int = 0  # The one that is under way, if it is a group of shots.


class MemberList(Struct, frozen=True, dict=True, forbid_unknown_fields=True):
    members: Annotated[tuple[Member, ...], Meta(min_length=1, max_length=MOST_MEMBERS)]
    requests: tuple[Request, ...]  # Without seeds, and each only once: a sweep repeats one Hamiltonian.
    is_one_circuit: bool = False  # The job is no list, and has members only for its shots.
    shapes: tuple[bytes, ...] = ()
    is_noise_mistaken: bool | UnsetType = UNSET  # For every circuit: see unused_noise.py.

    @cached_property
    def _ends(self) -> list[int]:
        return list(accumulate(0 if member.first_shot else member.size_bytes for member in self.members))

    def with_added(self, added: Iterable[AddedShots] | UnsetType) -> "MemberList":
        one, groups = self.members[0], [shots for each in added or () for shots in each.groups()]
        more = (
            replace(
                one,
                first_shot=shots.start,
                shot_count=len(shots),
                gate_count=one.gate_count // one.shot_count * len(shots),
                cost_s=one.cost_s / one.shot_count * len(shots),
                sample_share=one.sample_share / one.shot_count * len(shots),
            )
            for shots in groups
        )
        return replace(self, members=(*self.members, *more)) if groups else self

    def circuit(self, number: int, file: IO[bytes], shot: int | None = None) -> ListedCircuit:
        """What this member runs, or this shot of it. It moves the file's position, so threads take turns."""
        member, whole = self.members[number], self._whole_circuit(number, file)
        if not member.shot_count:
            return whole
        first, count = (member.first_shot, member.shot_count) if shot is None else (shot, 1)
        request = replace(whole.request, shots=count, trajectory=first)
        return whole._replace(request=request, is_of_shots=True)

    def circuit_of_run(self, number: int, file: IO[bytes], shot: int | None = None) -> ListedCircuit:
        """The same for a member's own run, whose program this file is. That of a point has nothing else."""
        if self.members[number].shape is None:
            return self.circuit(number, file, shot)
        return self.circuit(number, io.BytesIO())._replace(data=file.read(), shape=b"")

    def circuits(self, file: IO[bytes]) -> Iterator[ListedCircuit]:
        """As they were given to `write_list`."""
        has_requests = all(member.request < len(self.requests) for member in self.members)
        has_shapes = all(each.shape is None or each.shape < len(self.shapes) for each in self.members)
        fills_file = not self.members[0].first_shot and self._ends[-1] == file.seek(0, io.SEEK_END)
        if not (has_requests and has_shapes and fills_file):
            raise BadInput("the list of members does not match the circuits that were sent with it.")
        return (self._whole_circuit(at, file) for at, each in enumerate(self.members) if not each.first_shot)

    def _whole_circuit(self, number: int, file: IO[bytes]) -> ListedCircuit:
        member = self.members[number]
        file.seek(0 if self.is_one_circuit else self._ends[number] - member.size_bytes)
        request = replace(self.requests[member.request], seed=member.seed)
        shape = b"" if member.shape is None else self.shapes[member.shape]
        data, swept = file.read(member.size_bytes), tuple(member.swept.items())
        return ListedCircuit(member.name, request, member.ladder, data, shape=shape, swept=swept)


def decode_list(data: bytes) -> MemberList:
    try:
        return msgpack.decode(data, type=MemberList)
    except DecodeError as error:
        raise BadInput(f"the list of members is malformed: {error}.") from None


def shown_name(name: str) -> str:
    return "".join(letter if letter.isprintable() else "?" for letter in name[:255])


def write_list(
    file: IO[bytes],
    circuits: Iterable[ListedCircuit],
    truncation: Truncation | None,
    has_start: bool = False,
    identity: str | None = None,
) -> MemberList:
    """Write the circuits one after another. With a truncation they must be programs, and are measured.

    With `has_start` they begin from a saved state, whose bonds are taken to be at the cap. With the job's
    `identity`, each dynamic program that has no seed gets its own.
    """
    members, places = list[Member](), dict[Request, int]()
    shapes, typical_members = dict[bytes, int](), dict[object, Member]()
    mistaken_count = 0
    for name, request, ladder, data, _, shape, typical_program, _, swept in circuits:
        if request.trajectory:
            raise BadInput("--trajectory is for one shot of one circuit.", "leave it out, or give --shots 1.")
        place = places.setdefault(replace(request, seed=None), len(places))
        member = Member(shown_name(name), file.write(data), place, request.seed, ladder)
        if shape:
            member = replace(member, shape=shapes.setdefault(shape, len(shapes)))
        if truncation and shape:
            if (kind := (member.shape, place, ladder)) not in typical_members:
                typical_members[kind] = _as_point(member, typical_program, request, truncation, has_start)
            member = replace(typical_members[kind], name=member.name, seed=request.seed)
        elif truncation:
            program = Program(io.BytesIO(data))
            mistaken_count += program.header.unused_noise is UnusedNoise.MISTAKEN
            if identity is not None:
                request = request.seeded(f"{identity} {len(members)}", program.is_dynamic)
            member = _measured(replace(member, seed=request.seed), program, request, truncation, has_start)
        members.append(replace(member, swept={shown_name(key): value for key, value in swept}))
    is_mistaken = mistaken_count == len(members) or UNSET
    has_climbs = any(each.ladder and each.ladder.tolerance for each in members)
    are_costs_guessed = bool(truncation and truncation.threshold) or has_climbs
    members = _with_shots_in_groups(_with_large_ones_marked(members, are_costs_guessed))
    return MemberList(tuple(members), tuple(places), shapes=tuple(shapes), is_noise_mistaken=is_mistaken)


def are_all_small(
    kinds: Iterable[ListedCircuit], count: int, truncation: Truncation, has_start: bool
) -> bool:
    """Should so many points all go out in batches, if each is like one of these, which have programs?"""
    limit_s = LARGE_FROM_S if count * WORTH_A_RUN_FROM_SHARE >= 1 else WORTH_A_RUN_FROM_S
    members = (
        _as_point(Member("", 0, 0, None, each.ladder), each.data, each.request, truncation, has_start)
        for each in kinds
    )
    return all(member.cost_s <= limit_s for member in members)


def _as_point(
    member: Member, program: bytes, request: Request, truncation: Truncation, has_start: bool
) -> Member:
    member = _modelled(member, Program(io.BytesIO(program)), request, truncation, has_start)
    return replace(member, cost_s=member.cost_s + OVERHEAD_S + COMPILED_GATE_S * member.gate_count)


def list_shots(program: Path, request: Request, truncation: Truncation, has_start: bool) -> MemberList:
    """The members of a job that is one dynamic circuit. Its program is their file of programs."""
    circuit = ListedCircuit("", request, None, program.read_bytes())
    return replace(write_list(io.BytesIO(), [circuit], truncation, has_start), is_one_circuit=True)


def _measured(
    member: Member, program: Program, request: Request, truncation: Truncation, has_start: bool
) -> Member:
    """Of a circuit whose shots are trajectories, the figures are those of one shot."""
    if not is_averaged(request, program.header):
        return _modelled(member, program, request, truncation, has_start)
    member = replace(member, shot_count=request.shots)
    member = replace(member, needs_one_process=needs_sorted_copy(request, program.header))
    at_most = _modelled(member, program, one_shot(request, 0), truncation, has_start)
    needs_bond = at_most.cost_s >= LONGEST_GROUP_S / 16 and not has_start
    trial = try_first_shot(program, request, truncation, needs_bond, has_start)
    likely = replace(truncation, max_bond=trial.likely_bond)
    member = _modelled(member, program, one_shot(request, 0), likely, has_start)
    return replace(member, common_count=trial.common_count, rare_share=trial.rare_share)


def _modelled(
    member: Member, program: Program, request: Request, truncation: Truncation, has_start: bool
) -> Member:
    """A bond can at most double with each site from the nearer end, and grow fourfold with each gate."""
    header, gates = program.header, np.pad(gates_by_bond(program.step_counts), 1)
    places = np.arange(len(gates))
    doublings = np.minimum(np.minimum(places, places[::-1]), 31 if has_start else np.minimum(2 * gates, 31))
    bonds = np.minimum(2.0**doublings, expected_bond(truncation))
    if member.ladder and member.ladder.tolerance:  # Its cap is a mere limit too.
        bonds = np.minimum(bonds, FIRST_GUESS)

    gates_s = gates[1:-1] @ (gate_cost_s(bonds[:-2], bonds[2:]) + DYNAMIC_GATE_S * program.is_dynamic)
    state_bytes, widest = site_bytes(bonds[:-1], bonds[1:]).sum(), int(bonds.max())
    walk_count = request.shots + request.text_length * len(reading_layers(request, header))
    rung_count = member.ladder.most_rungs(header.held_count) if member.ladder else 1
    cost_s = OVERHEAD_S + gates_s + walk_count * WALK_STEP_S * state_bytes / 16
    memory_bytes = int(4 * state_bytes) + any_gate_bytes(widest, widest)
    return replace(
        member,
        site_count=header.site_count,
        gate_count=header.gate_count,
        cost_s=float(cost_s * min(rung_count, 2)),  # The smaller rungs together cost less than the largest.
        memory_bytes=min(memory_bytes, MOST_MEMORY_BYTES),
        result_share=rung_count * share_of_size_limit(replace(request, shots=0), header),
        sample_share=rung_count * share_of_sample_limit(request, header),
    )


def _total_cost_s(members: Iterable[Member]) -> float:
    return sum(member.cost_s * (member.shot_count or 1) for member in members)


def _with_large_ones_marked(members: list[Member], are_costs_guessed: bool) -> list[Member]:
    """Under a threshold or a tolerance the bonds are not known, and no list is refused for a guess."""
    worth_a_run_s = max(WORTH_A_RUN_FROM_S, WORTH_A_RUN_FROM_SHARE * _total_cost_s(members))
    for member in members:
        if member.ladder and member.cost_s > LARGE_FROM_S and not are_costs_guessed:
            raise LargeLadder(
                f"{member.name} may be too large to get error bars as one of a list.",
                "run it by itself, or lower the bond cap.",
            )

    def is_large(member: Member) -> bool:
        limit_s = min(worth_a_run_s, LARGE_SHOT_FROM_S if member.shot_count else LARGE_FROM_S)
        is_ready_to_run = member.can_be_spread and not member.ladder and member.shape is None
        return member.cost_s > limit_s and is_ready_to_run

    marked = [replace(each, is_large=is_large(each)) for each in members]
    if sum(member.shot_count or 1 for member in marked if member.is_large) > MOST_LARGE_MEMBERS:
        # So many shots keep all cores busy in batches too.
        marked = [replace(each, is_large=each.is_large and not each.shot_count) for each in marked]
    if sum(member.is_large for member in marked) > MOST_LARGE_MEMBERS:
        if are_costs_guessed:
            return members
        raise BadInput(
            f"more than {MOST_LARGE_MEMBERS:,} of the circuits may each take over {LARGE_FROM_S:g} s.",
            "split the list, or lower the bond cap if the bonds stay far below it.",
        )
    return marked


def _with_shots_in_groups(members: list[Member]) -> list[Member]:
    """Groups are made larger while they would be too many, or their results too large together."""
    of_shots = [member for member in members if member.shot_count]
    group_s = min(max(_total_cost_s(members) / GROUPS_WANTED, SHORTEST_GROUP_S), LONGEST_GROUP_S)
    room = min(MOST_MEMBERS - len(members), MOST_GROUPS) + len(of_shots)
    while True:
        counts = [math.ceil(each.shot_count / _group_size(each, group_s)) for each in of_shots]
        shares = (2 * each.result_share * count for each, count in zip(of_shots, counts, strict=True))
        if (sum(counts) <= room and sum(shares) <= 1) or group_s > 2 * _total_cost_s(of_shots):
            break
        group_s *= 2
    if sum(counts) > room:
        raise BadInput("the list has too many circuits and large shots together.", "split it.")
    return [group for member in members for group in _groups(member, group_s)]


def _group_size(member: Member, group_s: float) -> int:
    """A power of two, so that each group is a branch of the tree in mixture.py."""
    time_s = max(group_s, member.common_count * member.cost_s / COMMON_TIME_SHARE)
    return 1 if member.is_large else 1 << (max(1, int(time_s / _further_shot_s(member))).bit_length() - 1)


def _further_shot_s(member: Member) -> float:
    """In a group that has run the common trajectories."""
    return max(member.rare_share * member.cost_s, SHARED_SHOT_S)


def _groups(member: Member, group_s: float) -> Iterator[Member]:
    if not member.shot_count:
        yield member
        return
    size = _group_size(member, group_s)
    for first in range(0, member.shot_count, size):
        count = min(size, member.shot_count - first)
        yield replace(
            member,
            first_shot=first,
            shot_count=count,
            gate_count=count * member.gate_count,
            cost_s=min(
                count * member.cost_s, member.common_count * member.cost_s + count * _further_shot_s(member)
            ),
            result_share=min(count, 2) * member.result_share,  # Each mean has a standard error.
            sample_share=count * member.sample_share,
        )


class ListOutline(Struct, frozen=True):
    """What the ledger keeps of a list."""

    member_count: int
    site_count: int  # Of the widest member.
    gate_count: int  # Of all together.
    large: dict[int, tuple[int, int]]  # The site count and the gate count of each large member.
    result_share: float
    is_one_circuit: bool = False
    shots_apart: tuple[ShotApart, ...] = ()  # It only ever grows. One that has a run keeps its place.
    has_shapes: bool = False
    is_noise_mistaken: bool | UnsetType = UNSET  # As in `MemberList`.
    # If members are groups of shots: how many shots all have, and how many the first member has.
    shot_counts: tuple[int, int] | UnsetType = UNSET  # Those that were added later do not count.
    wanted: Ranges | UnsetType = UNSET  # The members of its result, unless all are.
    wanted_before: Ranges | UnsetType = UNSET  # While shots are being added: those of its finished result.

    @property
    def wanted_members(self) -> list[int]:
        return [number for ends in self.wanted or [(0, self.member_count)] for number in range(*ends)]

    def wants(self, member: int) -> bool:
        return not self.wanted or any(first <= member < stop for first, stop in self.wanted)

    def shots_by_member(self, added: Iterable[AddedShots] | UnsetType) -> list[range]:
        """Of one circuit. Release 0.3 did not note its counts, and then each group counts as one shot."""
        count, size = self.shot_counts or (self.member_count, 1)
        stored = (range(first, min(first + size, count)) for first in range(0, count, size))
        return [*stored, *(shots for each in added or () for shots in each.groups())]

    def wanted_shot_count(self, added: Iterable[AddedShots] | UnsetType) -> int:
        return self.shots_by_member(added)[self.wanted_members[-1]].stop

    @property
    def numbered_shots_apart(self) -> dict[int, ShotApart]:
        """Those that are one run each. As members of the job, they have numbers after those of the list."""
        numbered = enumerate(self.shots_apart, self.member_count)
        return {at: each for at, each in numbered if not (each.ladder or each.awaits_program)}

    @property
    def ladders_apart(self) -> dict[int, ShotApart]:
        """Those whose rungs are runs, by their places in the list."""
        return {each.member: each for each in self.shots_apart if each.ladder and not each.awaits_program}

    def set_apart_as(self, member: int) -> ShotApart | None:
        """What this member of the job computes, unless it was a run from the start."""
        cap, circuit = cap_and_circuit(member)
        return self.ladders_apart[circuit] if cap else self.numbered_shots_apart.get(member)

    @classmethod
    def of(cls, listed: MemberList) -> "ListOutline":
        members = listed.members
        shot_count = sum(member.shot_count for member in members)
        return cls(
            len(members),
            max(member.site_count for member in members),
            sum(member.gate_count for member in members),
            {at: (each.site_count, each.gate_count) for at, each in enumerate(members) if each.is_large},
            sum(member.result_share + member.sample_share for member in members),
            listed.is_one_circuit,
            has_shapes=bool(listed.shapes),
            is_noise_mistaken=listed.is_noise_mistaken,
            shot_counts=(shot_count, members[0].shot_count) if shot_count else UNSET,
        )
