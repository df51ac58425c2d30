"""A list of circuits as one job: its members, and which of them are small enough to go out in batches.

The job has two input files. One holds the members' programs, one after another. The other is a `MemberList`,
which says how long each is and what to read of it. A client sends a cluster the same two, with circuits in
any format in place of the programs.

A *small* member runs whole on one core, and needs no checkpoint. A *large* one is an ordinary run.
"""

import io
from collections.abc import Iterable, Iterator
from functools import cached_property
from itertools import accumulate
from typing import IO, Annotated, NamedTuple

import numpy as np
from msgspec import DecodeError, Meta, Struct, msgpack
from msgspec.structs import replace

from bondchain.errors import BadInput
from bondchain.mps.cost import gate_cost_s, site_bytes, workspace_bytes
from bondchain.mps.gate import Truncation
from bondchain.mps.program import Program
from bondchain.readout.request import Request, reading_layers, share_of_size_limit
from bondchain.results.ladder import Ladder

SMALL_MEMBERS = -1  # In place of a member's number: all those that go out in batches.
MOST_MEMBERS = 2**16
MOST_LARGE_MEMBERS = 2**10  # Each has an entry in the ledger, and the leader goes through them at every tick.
# These times are the cost model's, for bonds that are as large as the cap and the gates allow.
LARGE_FROM_S = 30.0  # A node that dies takes the members under way with it.
WORTH_A_RUN_FROM_S = 1.0  # Such a member is also large if it is over this share of the whole list's work,
WORTH_A_RUN_FROM_SHARE = 1 / 32  # since one core for each member would then leave most of a machine idle.
OVERHEAD_S = 2e-3  # Of any member.
WALK_STEP_S = 2e-9  # For each entry of a site's tensor, in one sample or one character of the request.

Count = Annotated[int, Meta(ge=0, lt=2**62)]


class LargeLadder(BadInput):
    """A member with several bond caps can only go out in a batch, and this one is too large for that."""


class Member(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    name: Annotated[str, Meta(max_length=255)]
    size_bytes: Count  # Of its program.
    request: Count  # Its place among the list's requests.
    seed: int | None = None
    ladder: Ladder | None = None
    # The rest is found from its program, whatever a client says.
    site_count: int = 0
    gate_count: int = 0
    cost_s: float = 0.0
    memory_bytes: int = 0
    result_share: float = 0.0  # Its result's size, where 1 is the largest that one run may ask for.
    is_large: bool = False


class ListedCircuit(NamedTuple):
    name: str
    request: Request
    ladder: Ladder | None
    data: bytes  # Its program, or else its source.


class MemberList(Struct, frozen=True, dict=True, forbid_unknown_fields=True):
    members: Annotated[tuple[Member, ...], Meta(min_length=1, max_length=MOST_MEMBERS)]
    requests: tuple[Request, ...]  # Without seeds, and each only once: a sweep repeats one Hamiltonian.

    @cached_property
    def _offsets(self) -> list[int]:
        return [0, *accumulate(member.size_bytes for member in self.members)]

    def request_of(self, number: int) -> Request:
        member = self.members[number]
        return replace(self.requests[member.request], seed=member.seed)

    def circuit(self, number: int, file: IO[bytes]) -> ListedCircuit:
        """It moves the file's position, so threads must take turns."""
        member = self.members[number]
        file.seek(self._offsets[number])
        return ListedCircuit(
            member.name, self.request_of(number), member.ladder, file.read(member.size_bytes)
        )

    def circuits(self, file: IO[bytes]) -> Iterator[ListedCircuit]:
        has_requests = all(member.request < len(self.requests) for member in self.members)
        if not has_requests or self._offsets[-1] != file.seek(0, io.SEEK_END):
            raise BadInput("the list of members does not match the circuits that were sent with it.")
        return (self.circuit(number, file) for number in range(len(self.members)))


def decode_list(data: bytes) -> MemberList:
    try:
        return msgpack.decode(data, type=MemberList)
    except DecodeError as error:
        raise BadInput(f"the list of members is malformed: {error}.") from None


def write_list(
    file: IO[bytes], circuits: Iterable[ListedCircuit], truncation: Truncation | None
) -> MemberList:
    """Write the circuits one after another. With a truncation they must be programs, and are measured."""
    members, places = list[Member](), dict[Request, int]()
    for name, request, ladder, data in circuits:
        place = places.setdefault(replace(request, seed=None), len(places))
        shown_name = "".join(letter if letter.isprintable() else "?" for letter in name[:255])
        member = Member(shown_name, file.write(data), place, request.seed, ladder)
        if truncation:
            member = _measured(member, Program(io.BytesIO(data)), request, truncation)
        members.append(member)
    return MemberList(tuple(_with_large_ones_marked(members)), tuple(places))


def _measured(member: Member, program: Program, request: Request, truncation: Truncation) -> Member:
    """A bond can at most double with each site from the nearer end, and grow fourfold with each gate."""
    header, gate_counts = program.header, [0]  # On the left bond of each site, and then past the last site.
    for step_count in program.step_counts.tolist():
        gate_counts.append(step_count - gate_counts[-1])
    gates, places = np.array(gate_counts), np.arange(len(gate_counts))
    doublings = np.minimum(np.minimum(places, places[::-1]), np.minimum(2 * gates, 31))
    bonds = np.minimum(2.0**doublings, truncation.max_bond)

    gates_s = gates[1:-1] @ gate_cost_s(bonds[:-2], bonds[2:])
    state_bytes, widest = site_bytes(bonds[:-1], bonds[1:]).sum(), int(bonds.max())
    walk_count = request.shots + request.text_length * len(reading_layers(request, header))
    rung_count = member.ladder.most_rungs(header.held_count) if member.ladder else 1
    cost_s = OVERHEAD_S + gates_s + walk_count * WALK_STEP_S * state_bytes / 16
    return replace(
        member,
        site_count=header.site_count,
        gate_count=header.gate_count,
        cost_s=float(cost_s * min(rung_count, 2)),  # The smaller rungs together cost less than the largest.
        memory_bytes=int(4 * state_bytes) + workspace_bytes(widest, widest, truncation.cutoff),
        result_share=rung_count * share_of_size_limit(request, header),
    )


def _with_large_ones_marked(members: list[Member]) -> list[Member]:
    total_s = sum(member.cost_s for member in members)
    limit_s = min(LARGE_FROM_S, max(WORTH_A_RUN_FROM_S, WORTH_A_RUN_FROM_SHARE * total_s))
    for member in members:
        if member.ladder and member.cost_s > LARGE_FROM_S:
            raise LargeLadder(
                f"{member.name} may be too large to get error bars as one of a list.",
                "run it by itself, or lower the bond cap.",
            )
    marked = [replace(each, is_large=each.cost_s > limit_s and not each.ladder) for each in members]
    if sum(member.is_large for member in marked) > MOST_LARGE_MEMBERS:
        raise BadInput(
            f"more than {MOST_LARGE_MEMBERS:,} of the circuits may each take over {LARGE_FROM_S:g} s.",
            "split the list, or lower the bond cap if the bonds stay far below it.",
        )
    return marked


class ListOutline(Struct, frozen=True):
    """What the ledger keeps of a list."""

    member_count: int
    site_count: int  # Of the widest member.
    gate_count: int  # Of all together.
    large: dict[int, tuple[int, int]]  # The site count and the gate count of each large member.
    result_share: float

    @classmethod
    def of(cls, listed: MemberList) -> "ListOutline":
        members = listed.members
        return cls(
            len(members),
            max(member.site_count for member in members),
            sum(member.gate_count for member in members),
            {at: (each.site_count, each.gate_count) for at, each in enumerate(members) if each.is_large},
            sum(member.result_share for member in members),
        )
