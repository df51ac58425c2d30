"""Reading the state at one layer, as steps that each take one moving piece over a few sites (steps.py).

    left     o--->o--->o--->o--->o--->o      The two environments (traversal.py).
    right    o<---o<---o<---o<---o<---o
    short    o----o----o    o----o----o      What one site or two can tell (short_strings.py).
    walks    o--->o    o--->o--->o--->o      All that spans more than two sites (walks.py).
    point    o<-----------------------'      Partial results go to site 0, whose last step makes the point.

A local reading has no traversals (local.py). It takes views of the sites, which rest only for its walks.

This module says what each step does, and step_queue.py when it runs.

A run that may stop early must learn the fidelity before it knows what to read. So it first has an *undecided*
reading, of the fidelity alone. Its sites are kept until a `ReadingChoice` says which reading is to follow.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from bondchain.mps.native import kernel
from bondchain.mps.program import Program
from bondchain.mps.site import Site
from bondchain.mps.tensor import Array, BlockTensor
from bondchain.mps.views import ENTRIES, INDEX, SCHMIDT, Found, SiteView, view_of
from bondchain.readout import steps
from bondchain.readout.by_sectors import environment_of
from bondchain.readout.environment import OUTERMOST, product_cost_s
from bondchain.readout.local import LocalReader, own_halves, results_of
from bondchain.readout.memory import Keeping, allows_large_sites, is_large
from bondchain.readout.numbering import bits_on_sites
from bondchain.readout.pauli_strings import PauliWalk
from bondchain.readout.plan import ReadoutPlan, reads_locally
from bondchain.readout.point import Point
from bondchain.readout.request import Quantities, Request, parse_request, reading_layers, series_layers
from bondchain.readout.steps import (
    LEFT,
    RIGHT,
    Extent,
    Pass,
    Piece,
    Purpose,
    Resting,
    Sectors,
    Step,
    StepDone,
    Views,
    WalkState,
)
from bondchain.readout.traversal import Traversal
from bondchain.readout.walks import Walk

WINDOW_SITES = 64  # No step takes more sites. Short strings are read anew from each such *window* of sites.
SHORT_WALK_SITES = 32  # Walks no longer than this take turns only with those that begin as near to them.
FEW_OPEN_STRINGS = 16  # Where no more cross one bond, short walks over large sites need not take turns.
EARLY_WALK_SITES = 12  # Large sites keep their halves for walks up to this length. See memory.py.
LONG_WALKS_BYTES = 2**30  # The most that the others carry between them, unless one alone carries more.
SMALL_STEP_BYTES = 2**25  # Claiming less than this piece by piece would show in a step's time.

_NOT_YET_CROSSED, _NEVER_CROSSED = steps.Crossed(), steps.Crossed(is_settled=True)


class WalkRoom(NamedTuple):
    """On a cluster, walks pile up wherever one node sends them faster than the next can take them on."""

    size_bytes: int  # What those that take turns may carry between them, unless one alone carries more.
    max_bond: int  # Short walks begin before the widest bond is known, so they go by the cap.


class Reader:
    """The steps of every reading of one run. Immutable, so threads may share it.

    Raises BadInput if the request does not suit the program.
    """

    def __init__(
        self,
        program: Program,
        request: Request,
        room: WalkRoom | None = None,
        last_layer: int | None = None,
        bra: Sequence[steps.BraSite] = (),
    ) -> None:
        """With `last_layer`, the reading of the program's end will get the sites of that layer instead.

        `bra` is for a reading in one process. A node gives its own part of the bra to its step queue.
        """
        self.request, self.site_count, self.bra = request, program.site_count, bra
        quantities = parse_request(request, program.header)
        self.start_bits = bits_on_sites(request.start_bits, program.header.start_order)
        self._depth, self._least_fidelity = program.depth, request.stop_below_fidelity
        self._series_layers = series_layers(request, program.header)
        wanted = {Purpose.FINAL: (request, quantities)}
        if self._series_layers:
            wanted[Purpose.SERIES] = (
                request if request.sample_series else replace(request, shots=0),
                quantities,
            )
        if self._least_fidelity is not None or request.probes:
            wanted[Purpose.FIDELITY] = Request(probes=request.probes), Quantities()
        if self._least_fidelity is not None:
            wanted[Purpose.UNDECIDED] = wanted[Purpose.FIDELITY]
        self._axis_of = program.axis
        self._header = header = program.header
        self._last_layer = self._depth if last_layer is None else last_layer
        orders = {header.order_read_at(layer) for layer in (self._depth, *header.other_order_layers[:1])}
        self.is_local = reads_locally(request, quantities, header)
        self._readings = {
            (purpose, order == header.qubit_order): Reading(
                purpose, program, *each, order, self.is_local and purpose != Purpose.UNDECIDED, room
            )
            for purpose, each in wanted.items()
            for order in sorted(orders)
        }
        self._finals = [each for each in self._readings.values() if each.purpose == Purpose.FINAL]
        self.layers = reading_layers(request, header)
        # Before the last layer, a view is all that readings need of any other site.
        earlier = [each for each in self._readings.values() if each.purpose != Purpose.FINAL]
        self.resting_sites = frozenset[int]().union(*(each.resting_sites for each in earlier))
        self._nothing_wanted = np.zeros(self.site_count, np.uint8)
        self.memory_factor = max(each.memory_factor for each in self._finals)

    def reading(self, purpose: Purpose, layer: int) -> "Reading":
        """The one for the order that the qubits have at this layer."""
        order = self._header.order_read_at(self._last_layer if layer == self._depth else layer)
        return self._readings[purpose, order == self._header.qubit_order]

    def begin(self, layer: int, site: Site) -> list[Piece]:
        """The first pieces, from a site that has had exactly its gates below `layer`. Takes little time."""
        return self.reading(self.purpose_at(layer), layer).begin(layer, site)

    def purpose_at(self, layer: int) -> Purpose:
        may_stop = self._least_fidelity is not None and layer < self._depth
        return Purpose.UNDECIDED if may_stop else self._planned_purpose(layer)

    def begin_all(self, layer: int, sites: Iterable[Site]) -> list[Piece]:
        """The same for many sites, in fewer pieces."""
        if self.resting_sites or layer == self._depth:
            return [piece for site in sites for piece in self.begin(layer, site)]
        return [self.begin_with_views(layer, list(map(self.view_of, sites)))]

    def view_of(self, site: Site) -> SiteView:
        return view_of(site, self._axis_of(site.index, site.clock))

    def begin_with_views(self, layer: int, views: list[SiteView]) -> Piece:
        """The same for any number of sites that are not among the `resting_sites`, before the last layer."""
        return Piece(layer, self._planned_purpose(layer), views[0][INDEX], Views(views))

    def wanted_at(self, layer: int) -> Array:
        """What the native loop is to read of each such site."""
        plan = self.reading(self._planned_purpose(layer), layer).plan
        if not isinstance(short := plan.short, LocalReader):
            return self._nothing_wanted
        return short.wanted_at_checks if plan.reads_cuts_at(layer) else short.wanted_of_each

    def pieces_of(self, layer: int, found: Found) -> Iterator[Piece]:
        """What the native loop has read, and what it has left to the steps."""
        purpose = self._planned_purpose(layer)
        if results := results_of(found):
            yield Piece(
                layer, purpose, 0, steps.PartialResults(results, sum(memoryview(found.pair_times).cast("d")))
            )
        if found.new or found.lefts or found.rights:
            yield Piece(layer, purpose, 0, Views([*found.new], [], [*found.lefts], [*found.rights]))

    def kept_bytes(self, tensor: BlockTensor) -> int:
        """About the most that a reading keeps for this site, beside the site itself."""
        final = self._finals[0]
        if self.is_local or not is_large(tensor):
            return int(self.memory_factor * tensor.nbytes)
        # It keeps one half, or two environments of half that size, perhaps in double precision. Samples need
        # the right half, and then only Schmidt values need the right environment.
        on_right = 2 + bool(final.plan.short.schmidt_bonds) if final.plan.draws_samples else 1
        for_bra = 2 * bool(self.request.bra_digest)
        return 8 * tensor.entry_count * (1 + on_right + for_bra)

    def carried_bytes(self, widest: Extent) -> int:
        """About the most that the walks of one reading carry at once."""
        return max(each.carried_bytes(widest) for each in self._finals)

    def largest_walk_bytes(self, widest: Extent) -> int:
        """What one walk alone may carry, however little room the walks are given."""
        return max((walk.state_bytes(widest) for each in self._finals for walk in each.plan.walks), default=0)

    def run(self, step: Step, threads: int = 1) -> StepDone:
        """Run one step. It changes nothing, so it may be tried again. Its bits do not depend on `threads`."""
        began_s, layer = kernel.cpu_s(), step.piece.layer
        reading = self.reading(step.piece.purpose, layer)
        match step.piece.body:
            case steps.ReadingChoice(chosen):
                done = StepDone(visits=[1] * len(step.sites))
                for resting in step.sites:
                    done.begun += self.reading(chosen, layer).begin(layer, resting.site)
            case steps.PartialResults(found) if reading.purpose == Purpose.UNDECIDED:
                done = self._decide(reading.plan.point(layer, found))
            case steps.PartialResults(found, earlier_s):
                point = reading.plan.point(layer, found)
                done = StepDone(point=replace(point, reading_cpu_s=earlier_s + kernel.cpu_s() - began_s))
            case _:
                done = reading.move(step, threads)
        done.cpu_s = kernel.cpu_s() - began_s
        return done

    def _planned_purpose(self, layer: int) -> Purpose:
        if layer == self._depth:
            return Purpose.FINAL
        return Purpose.SERIES if layer in self._series_layers else Purpose.FIDELITY

    def _decide(self, point: Point) -> StepDone:
        assert self._least_fidelity is not None and point.log_fidelity_pessimistic is not None
        stops = point.log_fidelity_pessimistic < math.log(self._least_fidelity)
        choice = steps.ReadingChoice(Purpose.FINAL if stops else self._planned_purpose(point.layer))
        return StepDone([(index, choice) for index in range(0, self.site_count, WINDOW_SITES)])


class Reading:
    """The steps that carry out one plan, at any layer."""

    def __init__(
        self,
        purpose: Purpose,
        program: Program,
        request: Request,
        quantities: Quantities,
        order: tuple[int, ...],
        is_local: bool,
        room: WalkRoom | None = None,
    ) -> None:
        self.purpose, self._program, site_count = purpose, program, program.site_count
        self.plan = plan = ReadoutPlan(
            program, request, quantities, order, purpose == Purpose.FINAL, is_local
        )
        self.traversals = [Traversal(side, plan) for side in (LEFT, RIGHT)]

        # Walks take turns, because each may carry much memory. All long ones wait in one line, and short
        # ones in a line for each part of the chain.
        self._long_walks: list[int] = []
        short_lines: dict[int, list[int]] = defaultdict(list)
        # A site is kept until it has had all its *visits*: for its short strings, and from each walk.
        visits = np.array([plan.short.visits(index) for index in range(site_count)])
        for number, walk in enumerate(plan.walks):
            is_long = len(walk.sites) > SHORT_WALK_SITES or len(walk.sites) == site_count
            is_long |= not isinstance(walk, PauliWalk)  # It may carry much, even over few sites.
            is_long &= not is_local  # Then no traversal tells the widest bond, for which long walks wait.
            part = walk.sites[0] // max(SHORT_WALK_SITES, 1)  # The simulator also sets that limit to 0.
            (self._long_walks if is_long else short_lines[part]).append(number)
            lowest, highest = sorted((walk.sites[0], walk.sites[-1]))
            visits[lowest : highest + 1] += 1
        self._short_walks_from: dict[int, list[WalkState]] = defaultdict(list)  # The first of each line.
        free_walks = self._dissolve(short_lines) if room and allows_large_sites(room.max_bond) else []
        if not room:  # In a single process, each walk ends before the next begins.
            free_walks, short_lines = [number for line in short_lines.values() for number in line], {}
        for number in free_walks:
            self._short_walks_from[plan.walks[number].sites[0]].append(WalkState(number))
        lines = [self._long_walks, *short_lines.values()]
        self._turns = {number: (line, turn) for line in lines for turn, number in enumerate(line)}
        self._room = room
        for line in short_lines.values():
            assert room
            at_once = self._at_once(line, Extent.of_dense(room.max_bond))
            for number in line[:at_once]:
                self._short_walks_from[plan.walks[number].sites[0]].append(WalkState(number, at_once))
        # Walks of one kind and width carry the same, so one of them can stand for all.
        self._alike_walks = [(each[0], len(each)) for each in _grouped_by_width(plan.walks)]
        self._visits = (visits + (purpose == Purpose.UNDECIDED)).tolist()  # The choice is one more visit.
        self.resting_sites = {index for index, count in enumerate(self._visits) if count}

        # Who reads the halves of a large site, beside its own reading. See memory.py.
        self.keeping = Keeping(plan.draws_samples)
        self._late_sites, self._walk_counts = set[int](), Counter[int]()
        for number, walk in enumerate(plan.walks):
            if walk.reads_halves:
                is_late = number in self._turns or len(walk.sites) > EARLY_WALK_SITES
                (self._late_sites if is_late else self._walk_counts).update(walk.sites)

        self.item_count = plan.short.item_count + len(plan.walks)  # With so many, the point can be made.
        self.site_steps = sum(len(traversal.sites) for traversal in self.traversals) + sum(self._visits)
        self.site_steps += is_local * plan.short.item_count
        # What the reading keeps for a site that is not large, as a multiple of the site. Each traversal
        # leaves a half there, as large as the site (environment.py). Usually only the first is kept, until
        # the other comes. Both are kept for a long walk. Schmidt values need an environment kept too.
        for_schmidt_values = len(plan.short.schmidt_bonds) / site_count / 2
        self.memory_factor = 0.0 if is_local else (2 if self._long_walks else 1) + for_schmidt_values
        if request.bra_digest:  # Its walks keep the sites, and the one from the right leaves a third half.
            self.memory_factor = 3 * len(plan.half_sites) / site_count + for_schmidt_values

    def _dissolve(self, short_lines: dict[int, list[int]]) -> list[int]:
        """Empty these lines, and return the walks that need no turns.

        A wide cap says little about what a walk will carry, as most blocks may be missing. So where many
        strings cross one bond, their walks join the long ones, which begin once the true sizes are known.
        """
        free_walks = []
        for part, line in list(short_lines.items()):
            walks = [self.plan.walks[number] for number in line]
            of_strings = [walk for walk in walks if isinstance(walk, PauliWalk)]
            strings = (each for walk in of_strings for each in walk.open_strings)
            crossings = Counter(bond for each in strings for bond in range(each.first, each.last))
            if of_strings == walks and max(crossings.values()) <= FEW_OPEN_STRINGS:
                free_walks += short_lines.pop(part)
            elif not self.plan.is_local:
                self._long_walks += short_lines.pop(part)
        return free_walks

    def begin(self, layer: int, site: Site) -> list[Piece]:
        """The site at rest, and the moving pieces that start from it."""
        index, axis = site.index, self._program.axis(site.index, site.clock)
        bodies: list[steps.PieceBody] = []
        if index in self.resting_sites:
            crossed = [_NOT_YET_CROSSED if index in t.sites else _NEVER_CROSSED for t in self.traversals]
            bodies.append(resting := Resting(site, axis, self._visits[index], crossed))
        if self.plan.is_local:
            bodies += (Views([view_of(site, axis)]), *self._short_walks_from.get(index, ()))
            return [Piece(layer, self.purpose, index, body) for body in bodies]
        if is_large(site.tensor):
            resting.visits, resting.is_open = resting.visits + 1, False
            resting.has_late_readers = index in self._late_sites
            early_walk_count = 0 if resting.has_late_readers else self._walk_counts[index]
            resting.early_readers = self.plan.short.visits(index) + early_walk_count
            bodies.append(steps.LargeSiteReading())
        bodies += (Pass(side, OUTERMOST) for side, t in enumerate(self.traversals) if index in t.sites[:1])
        bodies += self._short_walks_from.get(index, ())
        if index % WINDOW_SITES == 0:
            bodies.append(steps.WindowReading())
        return [Piece(layer, self.purpose, index, body) for body in bodies]

    def needs_bra(self, piece: Piece) -> bool:
        return isinstance(piece.body, WalkState) and self.plan.walks[piece.body.walk].needs_bra

    def is_ready(self, piece: Piece, resting: Resting, has_bra: bool) -> bool:
        """Can the moving piece's next step take in this site, which is its own or a later one?"""
        if isinstance(moving := piece.body, Pass | Sectors):
            return True
        if isinstance(moving, WalkState):
            walk = self.plan.walks[moving.walk]
            if walk.needs_bra and not (has_bra and walk.is_ready(resting)):
                return False
        return resting.is_settled and (resting.is_open or isinstance(moving, steps.LargeSiteReading))

    def is_early_reader(self, body: steps.PieceBody, resting: Resting) -> bool:
        """Does this large site keep its halves until the piece has come?"""
        if isinstance(body, WalkState):
            return self.plan.walks[body.walk].reads_halves and not resting.has_late_readers
        return isinstance(body, steps.LargeSiteReading | steps.OpenPair)

    def reach(self, piece: Piece) -> range:
        """The most sites that the moving piece could cover in one step, in order."""
        index = piece.site
        match piece.body:
            case Pass(side):
                sites = self.traversals[side].sites
                return range(index, sites.stop, sites.step)[:WINDOW_SITES]
            case WalkState(walk):
                sites = self.plan.walks[walk].sites
                return range(index, sites.stop, sites.step)[:WINDOW_SITES]
            case steps.WindowReading() | steps.ReadingChoice():
                return range(index, self._program.site_count)[: WINDOW_SITES - index % WINDOW_SITES]
            case _:
                return range(index, index + 1)

    def move(self, step: Step, threads: int) -> StepDone:
        """Take the step's piece over its sites."""
        match step.piece.body:
            case Views() as views:
                assert isinstance(self.plan.short, LocalReader)
                return self.plan.short.read_views(views, threads)
            case Pass() as moving:
                return self._cross(moving, step, threads)
            case Sectors(side, widest, lost, near, is_by_sectors=False):
                whole = environment_of(near, step.sites[0].site.tensor.pattern, side)
                return self._cross(Pass(side, whole, widest, lost), step, threads)
            case Sectors(side) as sectors:
                return self.traversals[side].cross_sectors(sectors, step, threads)
            case WalkState() as state:
                return self._walk(state, step, threads)
            case steps.OpenPair() as pair:
                return self.plan.short.close_pair(pair, step.sites[0], threads)
            case steps.LargeSiteReading():
                return self._open(step.sites[0], threads)
            case _:
                short, sites = self.plan.short, [resting.site for resting in step.sites]
                done = StepDone(visits=[1]) if is_large(sites[0].tensor) else short.read(step.sites, threads)
                done.found += short.describe(sites)
                return done

    def _open(self, resting: Resting, threads: int) -> StepDone:
        if resting.site.index in self.plan.short.qubits or resting.early_readers > 1:
            resting = self._with_halves(resting, threads)
        return replace(self.plan.short.read([resting], threads), opened=resting.crossed)

    def _with_halves(self, resting: Resting, threads: int) -> Resting:
        """A copy that has both, if they were not kept."""
        return replace(resting, crossed=[each.with_half(resting, threads) for each in self.traversals])

    def _cross(self, moving: Pass, step: Step, threads: int) -> StepDone:
        traversal = self.traversals[moving.side]
        done, moving = traversal.cross(moving, step, threads)
        leads_walks = moving.side == LEFT or self.plan.reads_only_samples
        if leads_walks and not done.onward:  # Only now is the widest bond known.
            done.onward += self._start_long_walks(moving.widest)
        return done

    def _start_long_walks(self, widest: Extent) -> list[tuple[int, steps.PieceBody]]:
        """Start as many as would fit in one node's memory. Each that ends starts the one `at_once` later."""
        at_once = self._at_once(self._long_walks, widest)
        return [self._start_walk(number, at_once) for number in self._long_walks[:at_once]]

    @property
    def _room_bytes(self) -> int:
        return min(LONG_WALKS_BYTES, self._room.size_bytes) if self._room else LONG_WALKS_BYTES

    def _at_once(self, line: list[int], widest: Extent) -> int:
        sizes = (self.plan.walks[number].state_bytes(widest) for number in line)
        return max(1, self._room_bytes // max(sizes, default=1))

    def carried_bytes(self, widest: Extent) -> int:
        sizes = [(walk.state_bytes(widest), count) for walk, count in self._alike_walks]
        total_bytes = sum(size * count for size, count in sizes)
        return max([min(total_bytes, self._room_bytes), *(size for size, _ in sizes)])

    def _start_walk(self, number: int, stride: int) -> tuple[int, steps.PieceBody]:
        return self.plan.walks[number].sites[0], WalkState(number, stride)

    def _walk(self, state: WalkState, step: Step, threads: int) -> StepDone:
        walk, first = self.plan.walks[state.walk], step.sites[0]
        if self.plan.is_local:
            own = (
                replace(each, crossed=own_halves(each.site)) if walk.needs_halves(each.site.index) else each
                for each in step.sites
            )
            step = replace(step, sites=list(own))
        elif first.has_late_readers and walk.needs_halves(first.site.index):
            step = replace(step, sites=[self._with_halves(first, threads)])
        state = walk.cross(step, state, threads)
        done = StepDone(visits=[1] * len(step.sites), bra_halves=state.left_behind)
        if (following := step.sites[-1].site.index + walk.sites.step) in walk.sites:
            done.onward.append((following, replace(state, left_behind=())))
            return done
        done.found.append(steps.PartialResult(steps.Topic.WALK, state.walk, 1, walk.finish(state)))
        line, turn = self._turns.get(state.walk, ([], 0))
        if turn + state.stride < len(line):
            done.onward.append(self._start_walk(line[turn + state.stride], state.stride))
        return done

    def cost_s(self, step: Step) -> float:
        """A rough model of the step's time on a typical core. It errs on the long side."""
        if isinstance(views := step.piece.body, Views):
            of_pairs = (len(view[SCHMIDT]) // 8 * view[ENTRIES].size for view in views.lefts)
            return 5e-5 + 4e-10 * sum(of_pairs) + 1e-9 * views.nbytes
        if not step.sites:
            return 1e-5 * self.item_count
        tensors = [resting.site.tensor for resting in step.sites] + [each.tensor for each in step.bra]
        largest = max(tensors, key=lambda tensor: tensor.nbytes)
        body, site_s = step.piece.body, 2 * product_cost_s(step.widest_bond, largest)
        if isinstance(body, WalkState):
            site_s = self.plan.walks[body.walk].cost_s(largest)
        elif isinstance(body, Sectors) and body.unclosed:
            site_s *= min(1.0, (1 + body.nbytes) / largest.nbytes)
        return len(step.sites) * site_s + self.uncounted_s(step)

    def uncounted_s(self, step: Step) -> float:
        """The part of that which may be in LAPACK, for Schmidt values. All else counts its work."""
        if not isinstance(step.piece.body, steps.WindowReading | steps.LargeSiteReading):
            return 0.0
        bond_count = sum(each.site.index in self.plan.short.schmidt_bonds for each in step.sites)
        return 2.5e-9 * bond_count * step.widest_bond**3

    def workspace_bytes(self, step: Step) -> int:
        """The memory that the step begins with. A small step gets all that it could need if it were dense.

        A large one claims more as it goes, by the blocks that its products really have (system/claims.py).
        """
        match step.piece.body:
            case steps.PartialResults():
                return 4 * step.piece.nbytes
            case Views(lefts=lefts):  # One pair at a time is merged, beside the kernel's scratch.
                dense_bytes = 2**12 * bool(lefts) + 256 * max(
                    (view[ENTRIES].size for view in lefts), default=0
                )
            case Pass() | Sectors():  # A half and an environment for each site, and the kernel's scratch.
                dense_bytes = 16 * (3 * step.bond_squares + 7 * step.widest_bond**2)
            case WalkState(walk):
                dense_bytes = self.plan.walks[walk].workspace_bytes(step)
            case _:
                dense_bytes = self.plan.short.workspace_bytes(step)
        return min(dense_bytes, SMALL_STEP_BYTES)

    def progress(self, step: Step, done: StepDone) -> float:
        """The step's share of the reading. All steps' shares add up to 1."""
        if isinstance(moving := step.piece.body, Views):
            return (len(moving.alone) + len(moving.lefts)) / self.site_steps
        if isinstance(moving, steps.LargeSiteReading):  # Which sites are large was not known beforehand.
            return 0.0
        return (len(done.crossed) + sum(done.visits)) / self.site_steps


def _grouped_by_width(walks: Iterable[Walk]) -> Iterable[list[Walk]]:
    groups: dict[tuple[type, int], list[Walk]] = defaultdict(list)
    for walk in walks:
        groups[type(walk), walk.state_bytes(Extent.of_dense(1))].append(walk)
    return groups.values()
