"""Running one small member of a job on this thread, with the bits of the reference.

Nobody knows beforehand how long a member takes, since that depends on its angles and its draws. So it runs in
*turns*. A turn may end after any gate, and then gives all that the next one needs as bytes, which any
process can take up. No bit depends on where turns end. Only a reading is always made whole.

Gates go through the native loop, so that other threads can have the interpreter meanwhile.
"""

import io
import math
from collections.abc import Callable, Iterable, Sequence
from functools import lru_cache, partial
from typing import Any, Literal, NamedTuple

from msgspec import Struct, field, msgpack
from msgspec.structs import replace

from bondchain.mps.cost import gate_cost_s
from bondchain.mps.dynamic.trajectory import Company
from bondchain.mps.gate import Truncation
from bondchain.mps.native import single_threaded
from bondchain.mps.program import Program
from bondchain.mps.site import Site, read_sites, write_sites, zero_site
from bondchain.mps.tiles import TilePace, run_to_end
from bondchain.readout.point import Point
from bondchain.readout.reading import Reader
from bondchain.readout.request import Request, one_shot
from bondchain.readout.step_queue import read
from bondchain.reference.fingerprint import own_arithmetic
from bondchain.reference.loop import run_job, run_reference
from bondchain.reference.shot_blocks import Branches, ShotBlock
from bondchain.reference.sorted_copy import SortedCopy
from bondchain.reference.start import read_bra, read_start
from bondchain.results.assembly import assemble
from bondchain.results.members import ListedCircuit, Member, Paused
from bondchain.results.mixture import average
from bondchain.results.policies import policy_for
from bondchain.results.result import Result
from bondchain.results.shot_trial import shots_per_block
from bondchain.system.shortage import packed

PACE = TilePace(0.05, 0.05, 0.05, 1.0, 0)  # The loop returns often enough for a turn to end on time.
BRANCHES_PER_JOIN = 8  # A power of two, as mixture.py asks. Joining each pair at once would cost more.
COPIES_TO_PAUSE = 2  # Of the sites: a shard, and the bookmark that holds it.
BRA_FOLLOWS = b""  # It stands between the shards of two states, as no shard is empty.
NO_MORE_SHARDS = b"."  # It follows the last that a worker process is sent.
NO_MEMORY_EXIT_CODE = 12  # Of a worker process that could not even take in an order, or give its reply.


class TurnOrder(NamedTuple):
    """What a worker process is told along with some members."""

    bookmark: bytes = b""
    time_s: float = math.inf
    memory_bytes: int = 2**62  # Beyond what it has when it is idle.
    start_shards: Iterable[bytes] = ()  # They follow the order one by one, unless the worker has them.
    only_compiles: bool = False  # The result of each point is then its program.


class WorkerReply(Struct):
    """What a worker process (runtime/members.py) says of some members."""

    results: list[bytes | Paused] = []  # A result is encoded.
    failure: tuple[Literal["refusal", "memory", "bug"], str] | None = None
    arithmetic: str = ""
    shot: int = 0  # The one that was under way, if it has failed.


class Bookmark(Struct):
    """How far a member has got. It is the content of `Paused.data`."""

    branches: Branches = []  # Of the blocks of shots that have ended.
    block: ShotBlock = field(default_factory=ShotBlock)
    # The rest is about the shot or the circuit that is under way. A ladder's points are of all its rungs.
    points: list[Point] = []
    shard: bytes = b""  # Its sites.
    is_past_shared_part: bool = False


def with_only_ended_shots(paused: Paused, member: Member, arithmetic: str) -> Paused | None:
    """What another arithmetic can go on from, once this one has paused the member. None if it must begin."""
    if not member.shot_count:
        return None
    before = msgpack.decode(paused.data, type=Bookmark)
    ended = [replace(each, arithmetic=each.arithmetic or arithmetic) for each in before.block.ended]
    shot_count = _count_shots(before.branches) + sum(len(each.shots) for each in ended)
    data = bytes(packed(Bookmark(before.branches, ShotBlock(ended=ended))))
    return replace(paused, data=data, gates_done=shot_count * (member.gate_count // member.shot_count))


def shots_left_out(outcome: bytes | Paused) -> list[int]:
    """Those that were set apart, as a member's encoded result or its bookmark has them."""
    if not isinstance(outcome, Paused):
        parts = msgpack.decode(outcome, type=Result | Branches | None)
        return [each for each in parts if isinstance(each, int)] if isinstance(parts, list) else []
    bookmark = msgpack.decode(outcome.data, type=Bookmark)
    in_block = [each.shots[0] for each in bookmark.block.ended if not each.points]
    return [each for each in bookmark.branches if isinstance(each, int)] + in_block


def _count_shots(branches: Branches) -> int:
    return sum(each.trajectory_count if isinstance(each, Result) else 1 for each in branches)


class MemberRunner:
    """Runs the members of one job."""

    def __init__(self, truncation: Truncation, start_shards: Sequence[bytes] = ()) -> None:
        """The shards are those of the state that all members start from, if any: see start.py.

        With a bra, BRA_FOLLOWS comes after them, and then its shards.
        """
        end = [*start_shards, BRA_FOLLOWS].index(BRA_FOLLOWS)
        start_shards, bra_shards = start_shards[:end], start_shards[end + 1 :]
        self._bra = lru_cache(maxsize=1)(lambda: read_bra(map(io.BytesIO, bra_shards)))
        self._truncation, self._has_start = truncation, bool(start_shards)
        self._start_in = lru_cache(maxsize=1)(lambda axes: read_start(map(io.BytesIO, start_shards), axes))
        # Members come in order, so the shots of one circuit follow one another.
        self._trajectories = lru_cache(maxsize=2)(partial(_Trajectories, truncation))
        self.shot = 0  # The last that it has worked on.
        self.check_room: Callable[[int], None] = lambda more_bytes: None  # It may raise MemoryError.

    def run(self, circuit: ListedCircuit, on_step: Callable[[], None] = lambda: None) -> Result:
        """In a single turn, unless `on_step` raises."""

        def is_time_up() -> bool:
            on_step()
            return False

        result = self._run(circuit, _Turn(b"", is_time_up))
        assert isinstance(result, Result), "only a node sets shots apart"
        return result

    def start_of(self, circuit: ListedCircuit) -> list[Site]:
        """Empty if the job has no start state."""
        return self._start_in(Program(io.BytesIO(circuit.data)).header.start_axes) if self._has_start else []

    def take_turn(
        self, circuit: ListedCircuit, bookmark: bytes, is_time_up: Callable[[], bool]
    ) -> Result | Branches | Paused:
        """Begin, or go on from the `data` of a `Paused`. `is_time_up` is asked after every small step."""
        self.shot = 0
        if circuit.shots_apart and not circuit.is_of_shots:  # The whole circuit is a run of its own.
            return [*circuit.shots_apart]
        turn = _Turn(bookmark, is_time_up)
        try:
            return self._run(circuit, turn)
        except _TimeIsUp:
            pass  # Leaving this block lets go of the older sites that the traceback holds.
        self.check_room(COPIES_TO_PAUSE * sum(site.tensor.data.nbytes for site in turn.sites))
        return turn.paused(Program(io.BytesIO(circuit.data)).header.gate_count, self.shot)

    def _run(self, circuit: ListedCircuit, turn: "_Turn") -> Result | Branches:
        start = self.start_of(circuit)
        if circuit.is_of_shots:
            trajectories = self._trajectories(circuit.data, one_shot(circuit.request, 0))
            with single_threaded():
                while turn.shot_count < circuit.request.shots:
                    self._run_block(circuit, trajectories, turn, start)
            results = [each for each in turn.branches if isinstance(each, Result)]
            return average(results) if len(results) == len(turn.branches) else turn.branches
        program, truncation, request = Program(io.BytesIO(circuit.data)), self._truncation, circuit.request
        replay = _Replay(turn)
        loop: dict[str, Any] = {"start": start, "run_layers": replay.run_layers, "read": replay.read}
        loop["bra"] = self._bra()
        if circuit.ladder:
            return run_job(program, policy_for(circuit.ladder, truncation), request, **loop)[0]
        return run_reference(program, truncation, request, **loop)[0]

    def _run_block(
        self, circuit: ListedCircuit, trajectories: "_Trajectories", turn: "_Turn", start: Sequence[Site]
    ) -> None:
        first, block = circuit.request.trajectory, turn.block
        size = math.gcd(turn.shot_count, trajectories.block_size)  # So it is a branch, as in mixture.py.
        shots = range(first + turn.shot_count, first + circuit.request.shots)[:size]
        block.take_up(shots)
        while block.waiting:
            self.shot, company = block.lead(has_drawn=turn.is_past_shared_part)
            is_apart = self.shot in circuit.shots_apart
            points = [] if is_apart else trajectories.run(self.shot, company, turn, start)
            block.end(self.shot, points, circuit.shots_apart)
            turn.end_shot()
        turn.end_block(block.branches(shots, trajectories.assemble))


class _TimeIsUp(Exception):
    pass


class _Turn:
    """A bookmark in memory, with the ways to move it on."""

    def __init__(self, bookmark: bytes, is_time_up: Callable[[], bool]) -> None:
        before = msgpack.decode(bookmark, type=Bookmark) if bookmark else Bookmark()
        self.branches, self.block, self.points = before.branches, before.block, before.points
        self.sites = read_sites(io.BytesIO(before.shard)) if before.shard else []
        self.is_past_shared_part, self._is_time_up = before.is_past_shared_part, is_time_up
        self._has_got_on = False  # A turn that ended before it had done anything could do so for ever.

    @property
    def shot_count(self) -> int:
        return _count_shots(self.branches)

    def run_gates(self, program: Program, truncation: Truncation, layer: int) -> None:
        """All below this layer, unless it raises _TimeIsUp."""
        must_pause, gates_before = False, self._gate_count

        def should_pause() -> bool:
            nonlocal must_pause
            return (must_pause := must_pause or self._is_time_up())

        sites, self.sites = self.sites, []
        self.sites = run_to_end(program, sites, truncation, PACE, layer, should_pause)
        self._has_got_on |= self._gate_count > gates_before
        if must_pause and self._has_got_on:
            raise _TimeIsUp

    def read(self, reader: Reader, layer: int) -> None:
        self.points.append(read(reader, layer, self.sites, on_step=self.on_step))
        self._has_got_on = True

    def on_step(self, share: float) -> None:
        self._is_time_up()  # The answer must wait, but whoever is asked learns that we get on.

    def end_shot(self) -> None:
        self.points, self.sites, self.is_past_shared_part = [], [], False

    def end_block(self, branches: Branches) -> None:
        self.block = ShotBlock()
        for branch in branches:
            self.branches.append(branch)
            while last := self._branches_to_join():
                self.branches[-len(last) :] = [average(last)]

    def _branches_to_join(self) -> list[Result]:
        """The last few, if they are of one size and together make a branch of the tree."""
        last = [each for each in self.branches[-BRANCHES_PER_JOIN:] if isinstance(each, Result)]
        if len(last) < BRANCHES_PER_JOIN or len({each.trajectory_count for each in last}) > 1:
            return []
        return [] if self.shot_count % (BRANCHES_PER_JOIN * last[0].trajectory_count) else last

    def paused(self, gates_per_shot: int, shot: int) -> Paused:
        """The turn is of no use afterwards."""
        shots_done = self.shot_count + sum(len(each.shots) for each in self.block.ended)
        gates_done = shots_done * gates_per_shot + self._gate_count
        widest = float(max(len(site.schmidt) for site in self.sites))
        with io.BytesIO() as shard:
            write_sites(shard, self.sites)
            self.sites = []
            data = packed(
                Bookmark(self.branches, self.block, self.points, shard.getvalue(), self.is_past_shared_part)
            )
        return Paused(bytes(data), gates_done, gate_cost_s(widest, widest), shot)

    @property
    def _gate_count(self) -> int:
        return sum(site.clock for site in self.sites) // 2


class _Replay:
    """Leads the reference's loop to where the last turn ended, by giving it the points that were read."""

    def __init__(self, turn: _Turn) -> None:
        self._turn, self._given_count = turn, 0

    def run_layers(
        self, program: Program, sites: Sequence[Site], truncation: Truncation, layer: int
    ) -> list[Site]:
        turn = self._turn
        if self._given_count < len(turn.points):
            return list(sites)
        turn.sites = turn.sites or list(sites)
        turn.run_gates(program, truncation, layer)
        return turn.sites

    def read(self, reader: Reader, layer: int, *_: object, **__: object) -> Point:
        turn = self._turn
        if self._given_count == len(turn.points):
            turn.read(reader, layer)
            turn.sites = []  # The loop has them, and may now begin another rung instead.
        self._given_count += 1
        return turn.points[self._given_count - 1]


class _Trajectories:
    """A dynamic program. The sites and the points up to its first draw are shared by all its shots."""

    def __init__(self, truncation: Truncation, data: bytes, request: Request) -> None:
        self._truncation, self._program = truncation, Program(io.BytesIO(data))
        self._sorted_copy = SortedCopy(self._program, request, truncation)
        self._request, self.block_size = request, shots_per_block(request, self._program.header)
        self._shared: tuple[list[Site], list[Point]] | None = None
        # Making a reader can take as long as a small shot, so those of many shots read this one program.
        self._read_program = self._program.for_trajectory(request.seed, 0, request.start_digest)
        self._reader_for = lru_cache(maxsize=4)(self._new_reader)

    def run(self, shot: int, company: Company, turn: _Turn, start: Sequence[Site]) -> list[Point]:
        """The last point has the sample of this shot, and then those of all that are left of its company."""
        if not turn.is_past_shared_part:
            self._shared = self._shared or self._run_shared_part(turn, start)
            sites, points = self._shared
            turn.sites, turn.points, turn.is_past_shared_part = list(sites), list(points), True
        program = self._program.for_trajectory(self._request.seed, shot, self._request.start_digest, company)
        layers, self._read_program.trajectory = self._reader_for(1).layers, program.trajectory
        self._read_at(layers[:-1], program, self._reader_for(1), turn)
        turn.run_gates(program, self._truncation, layers[-1])
        self._read(self._reader_for(1 + len(company.shots)), layers[-1], turn)
        return turn.points

    def assemble(self, shots: list[int], points: list[Point]) -> Result:
        header, request = self._program.header, one_shot(self._request, shots[0])
        return assemble(header, self._truncation, request, points, own_arithmetic(), shots=shots)

    def _new_reader(self, shot_count: int) -> Reader:
        return Reader(self._read_program, replace(self._sorted_copy.own_request, shots=shot_count))

    def _run_shared_part(self, turn: _Turn, start: Sequence[Site]) -> tuple[list[Site], list[Point]]:
        program, reader = self._program, self._reader_for(1)
        first_draw, indices = program.header.dynamic_from or 0, range(program.site_count)
        turn.sites = turn.sites or list(start) or [zero_site(index, reader.start_bits) for index in indices]
        shared_layers = [layer for layer in reader.layers if layer <= first_draw]
        if reader.request.sample_series and shared_layers:  # Then every reading draws too.
            first_draw, shared_layers = shared_layers[0], []
        self._read_at(shared_layers, program, reader, turn)
        turn.run_gates(program, self._truncation, first_draw)
        # No shot is to count the time of this part as its own.
        sites = [replace(site, cpu_s=0.0) for site in turn.sites]
        return sites, [replace(point, reading_cpu_s=0.0) for point in turn.points]

    def _read_at(self, layers: Sequence[int], program: Program, reader: Reader, turn: _Turn) -> None:
        for layer in layers[len(turn.points) :]:
            turn.run_gates(program, self._truncation, layer)
            self._read(reader, layer, turn)

    def _read(self, reader: Reader, layer: int, turn: _Turn) -> None:
        turn.read(reader, layer)
        turn.points[-1] = self._sorted_copy.added_to(
            turn.points[-1], turn.points[-2:-1], turn.sites, turn.on_step
        )
