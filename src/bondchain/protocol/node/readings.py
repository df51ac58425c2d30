"""The readings of one attempt on one node. Their steps become tasks, and their pieces cross the links.

A piece goes to the owner of its site, or in a local reading perhaps to a member of its group. The step queue
decides all the rest, as it does for the reference.

A reading keeps its own copy of each site, and more beside. Where gates are quicker than readings, those would
pile up. So once the readings behind the oldest have taken their share of the node's memory, the node begins
no further one, and its gates wait. The oldest is never held up, so all go on in the end.

A reading's copy of a site takes no memory until a gate replaces that site. So where large sites take much
memory, the gates wait for the oldest reading too. The node then holds at most twice its sites.
"""

import math
from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterable
from operator import attrgetter

from bondchain.mps.program import Program
from bondchain.mps.site import Site
from bondchain.mps.views import Found, SiteView
from bondchain.protocol.failures import ProgramPlace
from bondchain.protocol.layout import NEVER, Layout
from bondchain.protocol.messages import PieceMessage, TrackedSite
from bondchain.protocol.node.context import AttemptContext
from bondchain.protocol.node.link import Links, in_batches
from bondchain.protocol.tasks import RunReadingSteps
from bondchain.readout.memory import is_large
from bondchain.readout.point import Point
from bondchain.readout.reading import Reader
from bondchain.readout.step_queue import StepQueue
from bondchain.readout.steps import BraSite, Extent, PartialResults, Piece, Purpose, Step, StepDone

# Of the threads, while gates are ready too. More would mostly queue for the interpreter. If readings fall
# behind, the horizon stops the gates, and then readings get all threads. A local reading always goes first.
READINGS_SHARE = 0.25
LEAST_LOCAL_TASK_S = 0.004  # The tiny steps of a local series share a task until they are worth this much.
POINT_SHARE = (
    1 / 100
)  # Of a point's cost counts towards that. It is all Python's, so threads would only queue.
LOCAL_CALL_BACKS = (
    2  # So many threads leave their gates at once for a local reading. Others soon come anyway.
)
# A series may send hundreds of pieces in a tick. Each message would wait for the peer's interpreter and lock,
# and the sites behind them for all of those.
PIECE_BATCH_BYTES = 2**20
LATER_READINGS_MEMORY_SHARE = 0.1  # Of the node's memory, for the readings behind the oldest.
TWO_STATES_MEMORY_SHARE = 0.5  # If a reading and a second state would take more, the gates wait for it.
TWO_STATES_BYTES = 3 * 2**30  # So they do beyond this, where the wait is short beside the reading itself.
SHORT_OF_MEMORY_SHARE = 0.8  # Beyond this, a reading also keeps less, and takes up to a third longer.


class Readings:
    def __init__(self, attempt: AttemptContext, links: Links, program: Program, reader: Reader) -> None:
        self._attempt, self._links, self._program, self.reader = attempt, links, program, reader
        self.layers = [layer for layer in reader.layers if layer > attempt.plan.read_after]  # To be read.
        self.are_local = reader.is_local
        self._suspect_layers = range(*attempt.plan.suspect_layers)
        self.queue = StepQueue(reader, range(0))
        self._offered_views: dict[int, list[SiteView]] = defaultdict(list)  # By the number of the reading.
        self._wishes: list[int] = []
        self._read_sites = range(0)
        self._running_tasks = 0
        self._saved_count = 0  # How many of `layers` are saved.
        self._has_held_back = False  # Since then, for lack of room.
        # By layer, for the readings behind the oldest that is not saved: the memory that each may come to
        # take here, and how large the sites are that it has been given.
        self._later_bytes, self._widest = Counter[int](), dict[int, Extent]()
        self._later_total_bytes = 0
        # By index, for each large site that is ours: what it takes with a reading, and with its next value.
        self._large_bytes: dict[int, int] = {}
        self.done_share = 0.0  # Of each reading that `_shows_progress`, how much was done here, added up.

    @property
    def layout(self) -> Layout:
        """Which node reads each site."""
        return self._attempt.plan.layout.shared_out if self.are_local else self._attempt.plan.layout

    @property
    def threads_owed(self) -> int:
        """How many more threads readings could use now, within their share."""
        share = math.ceil((1 if self.are_local else READINGS_SHARE) * self._attempt.node.threads)
        return min(self.queue.ready_count, max(0, share - self._running_tasks))

    @property
    def threads_to_call_back(self) -> int:
        return min(self.threads_owed, LOCAL_CALL_BACKS) if self.are_local else self.threads_owed

    @property
    def last_layer_with_room(self) -> int:
        """No site should go beyond this for now. It is never below the oldest reading that is not saved."""
        memory_bytes = self._attempt.node.memory_bytes
        room_bytes = TWO_STATES_MEMORY_SHARE * memory_bytes
        if not (self.are_local and self._attempt.members):  # A group would wait for its gathers too.
            room_bytes = min(room_bytes, TWO_STATES_BYTES)
        if self._large_bytes and sum(self._large_bytes.values()) > room_bytes:
            return self.layers[self._saved_count] if self._saved_count < len(self.layers) else NEVER
        is_full = self._later_total_bytes > LATER_READINGS_MEMORY_SHARE * memory_bytes
        return self.layers[self._saved_count + 1] - 1 if is_full else NEVER

    def see_saved(self, read_through: int) -> bool:
        """Returns whether sites may now go further."""
        saved_count = bisect_right(self.layers, read_through)
        if saved_count <= self._saved_count:
            return False
        for layer in self.layers[self._saved_count : saved_count + 1]:
            self._later_total_bytes -= self._later_bytes[layer]
            del self._later_bytes[layer]
            self._widest.pop(layer, None)
        self._saved_count, had_no_room, self._has_held_back = saved_count, self._has_held_back, False
        return had_no_room

    def adopt_plan(self) -> None:
        owned = self._read_sites = self.layout.by_node.get(self._attempt.node.name, range(0))
        self._large_bytes = {index: size for index, size in self._large_bytes.items() if index in owned}
        self.queue.adopt(owned)
        self._send_off()

    def offer(self, tracked: TrackedSite, horizon: int) -> int:
        """Give the site's present value to each reading that it stands at, whichever node owns the site.

        Returns the horizon, or a lower one if there is no room for the readings up to that.
        Call `end_offers` after the last site.
        """
        site = tracked.site
        is_small = not (tracked.spread or is_large(site.tensor))
        needs_only_view = is_small and site.index not in self.reader.resting_sites
        if not is_small and site.index in self._read_sites:
            self._large_bytes[site.index] = 2 * site.tensor.nbytes + self.reader.kept_bytes(site.tensor)
        elif self._large_bytes:
            self._large_bytes.pop(site.index, None)
        if (last_layer := self.last_layer_with_room) < horizon:
            horizon, self._has_held_back = last_layer, True
        while tracked.read_count < len(self.layers):
            layer = self.layers[tracked.read_count]
            if layer > tracked.layer or layer > horizon:
                break
            if needs_only_view and layer < self._program.depth:  # As those that the native loop keeps.
                self._offered_views[tracked.read_count].append(self.reader.view_of(site))
                tracked.read_count += 1
                continue
            if tracked.read_count > self._saved_count:
                self._count_memory(layer, site)
            tracked.read_count += 1
            assert self._program.is_at(site, layer), f"site {site.index} is not at layer {layer}"
            if tracked.spread:
                self._wishes.append(layer)
            else:
                self.begin(layer, site)
        return horizon

    def take_wishes(self) -> tuple[int, ...]:
        """The layers of the readings that want the spread site just offered: see spread_readings.py."""
        wishes, self._wishes = self._wishes, []
        return tuple(wishes)

    def begin(self, layer: int, site: Site) -> None:
        self.add(self.reader.begin(layer, site))

    def end_offers(self) -> None:
        if self._offered_views:
            offered, self._offered_views = self._offered_views, defaultdict(list)
            self.add(self.reader.begin_with_views(self.layers[at], views) for at, views in offered.items())

    def _count_memory(self, layer: int, site: Site) -> None:
        reader, before = self.reader, self._widest.get(layer, Extent())
        size_bytes = site.tensor.nbytes + reader.kept_bytes(site.tensor)
        if bra := self.queue.bra.get(site.index):  # A half between two sites is no larger than their sum.
            size_bytes += bra.nbytes
        if (widest := before | Extent.of(site.tensor)) != before:
            self._widest[layer] = widest
            size_bytes += reader.carried_bytes(widest) - reader.carried_bytes(before)
        self._later_bytes[layer] += size_bytes
        self._later_total_bytes += size_bytes

    def add(self, pieces: Iterable[Piece]) -> None:
        self.queue.add(pieces)
        self._send_off()

    def add_found(self, by_layer: dict[int, Found]) -> None:
        """From the native loop. Its views are read at once, so they are not counted as memory."""
        self.add(piece for layer, found in by_layer.items() for piece in self.reader.pieces_of(layer, found))

    def add_read(self, layer: int, purpose: Purpose, results: PartialResults) -> None:
        """Of one spread site, or one pair of them."""
        self.done_share += (purpose == Purpose.FINAL) / self.reader.reading(purpose, layer).site_steps
        self.add([Piece(layer, purpose, 0, results)])

    def add_bra(self, sites: Iterable[tuple[int, BraSite]]) -> None:
        self.queue.add_bra(sites)
        self._send_off()

    def next_task(self) -> RunReadingSteps:
        """In a suspect layer, a task is one step on a single site, so that another failure names it."""
        node, queue, run = self._attempt.node, self.queue, self._attempt.run
        is_memory_short = sum(self._large_bytes.values()) > SHORT_OF_MEMORY_SHARE * node.memory_bytes
        is_suspect = queue.next_layer in self._suspect_layers
        task = RunReadingSteps(self.reader, [], node.threads, run=run)
        worth_s = 0.0
        while True:
            task.steps.append(step := queue.take(is_suspect, is_memory_short))
            reading = self.reader.reading(step.piece.purpose, step.piece.layer)
            task.memory_bytes += reading.workspace_bytes(step)
            task.cost_s += (cost_s := reading.cost_s(step))
            task.uncounted_s += reading.uncounted_s(step)
            worth_s += cost_s * (POINT_SHARE if isinstance(step.piece.body, PartialResults) else 1)
            wants_more = self.are_local and worth_s < LEAST_LOCAL_TASK_S and not is_suspect
            if not (wants_more and queue.ready_count and queue.next_layer not in self._suspect_layers):
                break
        self._send_off()
        self._running_tasks += 1
        sites = [index for step in task.steps for index in step.site_indices]
        layers = [step.piece.layer for step in task.steps]
        task.place = ProgramPlace(run, "reading", min(sites), max(sites), min(layers), max(layers))
        return task

    def finish(self, steps: list[Step], results: list[StepDone]) -> list[Point]:
        """Returns the points that these steps have made."""
        self._running_tasks -= 1
        for step, done in zip(steps, results, strict=True):
            self.queue.finish(step, done)
            if self._shows_progress(purpose := step.piece.purpose):
                self.done_share += self.reader.reading(purpose, step.piece.layer).progress(step, done)
        self._send_off()
        return [done.point for done in results if done.point]

    def _shows_progress(self, purpose: Purpose) -> bool:
        """Of local readings only the last does, since the others are mostly made along with the gates."""
        return purpose == Purpose.FINAL or not (self.are_local or purpose == Purpose.UNDECIDED)

    def take_back(self, steps: list[Step]) -> None:
        self._running_tasks -= 1
        for step in steps:
            self.queue.put_back(step)
        self._send_off()

    def _send_off(self) -> None:
        """Send the pieces whose sites belong to other nodes."""
        leaving, self.queue.leaving = self.queue.leaving, []
        together: dict[str, list[Piece]] = defaultdict(list)  # By owner.
        for piece in leaving:
            owner, has_headers = self.layout.owner(piece.site), getattr(piece.body, "headers", None)
            if has_headers and self._attempt.plan.participants[owner].guest:
                self.queue.with_headers.append(piece)
            elif self.are_local and piece.purpose != Purpose.FINAL:
                together[owner].append(piece)
            else:
                self._links.send(owner, PieceMessage(piece))
        for owner, pieces in together.items():
            for first, *others in in_batches(pieces, attrgetter("nbytes"), PIECE_BATCH_BYTES):
                self._links.send(owner, PieceMessage(first, tuple(others)))
