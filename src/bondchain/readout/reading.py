"""Reading the state at one layer, as steps that each take one moving piece over a few sites (steps.py).

    left     o--->o--->o    o--->o--->o      The two environments, on all stretches at once (stretches.py).
    right    o<---o<---o    o<---o<---o
    local    o----o----o    o----o----o      What one site or two can tell (survey.py).
    walk     o--->o    o--->o--->o--->o      Longer Pauli strings, amplitudes and samples (walks.py).
    point    o<-----------------------'      Partial results go to site 0, whose last step makes the point.

This module says what each step does, and board.py when it runs.

A run that may stop early must learn the fidelity before it knows what to read. So it first has a reading of
the fidelity alone, whose sites stay until its choice comes and names the reading that is to follow.
"""

import math
from collections import defaultdict
from typing import NamedTuple

import numpy as np
from msgspec import msgpack
from msgspec.structs import replace

from bondchain.mps.native import kernel
from bondchain.mps.program import Header, Program
from bondchain.mps.site import Site
from bondchain.readout import stretches
from bondchain.readout.environment import product_cost_s
from bondchain.readout.point import Point, ReadoutPlan
from bondchain.readout.request import (
    FIDELITY_CHECK_LAYERS,
    FIDELITY_CHECKS,
    Quantities,
    Request,
    parse_request,
    series_layers,
)
from bondchain.readout.steps import (
    LEFT,
    RIGHT,
    Crossed,
    LocalReading,
    OpenPair,
    Outcome,
    PartialResult,
    PartialResults,
    Piece,
    PieceBody,
    Purpose,
    ReadingChoice,
    Resting,
    Step,
    SweepPass,
    Topic,
    WalkState,
)
from bondchain.readout.stretches import Shortcuts, Sweep

__all__ = ["Piece", "Point", "Reader", "Request"]

WINDOW_SITES = 64  # No step takes more sites. The local reading begins at every so-manyth.
SHORT_WALK_SITES = 32  # Walks no longer than this cannot pile up, and so need not wait their turn.
LONG_WALKS_BYTES = 2**30  # The most that the others carry between them, unless one alone carries more.
PROBE_CHECKS = 16  # In a run with probes, to say from which layer on it has not converged.
# Guessing shortens the wait but adds arithmetic. Below these bonds the exact sweep is the better bargain:
# it takes a fraction of a second, and the sweeps of a series follow one another behind the gates.
LEAST_GUESSED_BOND = {Purpose.FINAL: 48, Purpose.SERIES: 256}

_NOT_YET_CROSSED, _NEVER_CROSSED = Crossed(), Crossed(is_settled=True)


def reading_layers(request: Request, header: Header) -> tuple[int, ...]:
    """Where to read, ascending. The last is the depth. It is quick however much the request asks for."""
    layers = {*series_layers(request, header), header.depth}
    if request.stop_below_fidelity is not None and header.is_compiled:  # Any reading may become the last.
        stride = math.ceil(len(header.barrier_layers) / FIDELITY_CHECKS) or 1
        layers.update(header.barrier_layers[stride - 1 :: stride])
    elif request.stop_below_fidelity is not None or request.probes:
        check_count = PROBE_CHECKS if request.stop_below_fidelity is None else FIDELITY_CHECKS
        gap = max(FIDELITY_CHECK_LAYERS, math.ceil(header.depth / check_count))
        layers.update(range(gap, header.depth, gap))
    return tuple(sorted(layers))


class StepDone(NamedTuple):
    """The end of a step."""

    outcome: Outcome
    pieces: list[Piece]  # The outcome's moving pieces, and the first pieces of any reading that it begins.
    cpu_s: float
    point: Point | None = None


class Reader:
    """The steps of every reading of one run. Immutable, so threads may share it.

    Raises BadInput if the request does not suit the program.
    """

    def __init__(self, program: Program, request: Request) -> None:
        self.request, self.site_count = request, program.site_count
        quantities = parse_request(request, program.header)
        self._depth, self._threshold = program.depth, request.stop_below_fidelity
        self._series_layers = series_layers(request, program.header)
        wanted = {Purpose.FINAL: (request, quantities)}
        if self._series_layers:
            wanted[Purpose.SERIES] = replace(request, shots=0), quantities
        if self._threshold is not None or request.probes:
            wanted[Purpose.FIDELITY] = wanted[Purpose.UNDECIDED] = Request(), Quantities()
        self.readings = {purpose: Reading(purpose, program, *each) for purpose, each in wanted.items()}
        self.layers = reading_layers(request, program.header)
        self.memory_factor = self.readings[Purpose.FINAL].memory_factor

    def begin(self, layer: int, site: Site) -> list[Piece]:
        """The first pieces, from a site that has had exactly its gates below `layer`. Takes little time."""
        may_stop = self._threshold is not None and layer < self._depth
        return self.readings[Purpose.UNDECIDED if may_stop else self._planned_purpose(layer)].begin(
            layer, site
        )

    def run(self, step: Step, threads: int = 1) -> StepDone:
        """Run one step. It changes nothing, so it may be tried again. Its bits do not depend on `threads`."""
        began_s, layer, purpose = kernel.cpu_s(), step.piece.layer, step.piece.purpose
        reading, body, point, pieces = self.readings[purpose], step.piece.body, None, []
        if isinstance(body, ReadingChoice):
            outcome, chosen = Outcome(visits=[1] * len(step.sites)), self.readings[body.purpose]
            pieces = [piece for resting in step.sites for piece in chosen.begin(layer, resting.site)]
        elif not isinstance(body, PartialResults):
            outcome = reading.walk(step, threads)
        elif purpose == Purpose.UNDECIDED:
            outcome = self._decide(reading.plan.point(layer, body))
        else:
            outcome, point = Outcome(), reading.plan.point(layer, body)
            point = replace(point, reading_cpu_s=body.cpu_s + kernel.cpu_s() - began_s)
        pieces += [
            Piece(layer, purpose, index, moving_piece) for index, moving_piece in outcome.moving_pieces
        ]
        return StepDone(outcome, pieces, kernel.cpu_s() - began_s, point)

    def _planned_purpose(self, layer: int) -> Purpose:
        if layer == self._depth:
            return Purpose.FINAL
        return Purpose.SERIES if layer in self._series_layers else Purpose.FIDELITY

    def _decide(self, point: Point) -> Outcome:
        assert self._threshold is not None and point.log_fidelity_pessimistic is not None
        stops = point.log_fidelity_pessimistic < math.log(self._threshold)
        choice = ReadingChoice(Purpose.FINAL if stops else self._planned_purpose(point.layer))
        return Outcome([(index, choice) for index in range(0, self.site_count, WINDOW_SITES)])


class Reading:
    """The steps that read one set of quantities, at any layer."""

    def __init__(self, purpose: Purpose, program: Program, request: Request, quantities: Quantities) -> None:
        self.purpose, self._program = purpose, program
        self.plan = plan = ReadoutPlan(program, request, quantities, is_final=purpose == Purpose.FINAL)
        site_count, is_exact = program.site_count, request.exact_readout

        self._long_walks: list[int] = []
        self._short_walks_from: dict[int, list[int]] = defaultdict(list)
        visits = np.array([plan.local_reader.visits(index) for index in range(site_count)])
        for number, walk in enumerate(plan.walks):
            is_long = len(walk.sites) > SHORT_WALK_SITES or len(walk.sites) == site_count
            (self._long_walks if is_long else self._short_walks_from[walk.sites[0]]).append(number)
            visits[walk.sites.start : walk.sites.stop] += 1
        self._visits = (visits + (purpose == Purpose.UNDECIDED)).tolist()
        self._turns = {number: turn for turn, number in enumerate(self._long_walks)}

        may_guess = not is_exact and site_count >= stretches.FEWEST_STRETCHES * stretches.STRETCH_SITES
        least_bond = LEAST_GUESSED_BOND.get(purpose, math.inf) if may_guess else math.inf
        # Single precision would bury small Schmidt values and small correlations.
        single_precision = not (is_exact or plan.cut_bonds or plan.correlated_sites)
        shortcuts = Shortcuts(least_bond, single_precision, exact_boundaries=plan.correlated_sites)
        needed = plan.read_sites | plan.cut_bonds  # An environment goes no further than it is needed.
        rightwards = range(max(needed, default=-1) + 1)
        leftwards = range(site_count - 1, min(needed, default=site_count) - 1, -1)
        self._sweeps = [
            Sweep(side, sites, shortcuts, plan.read_sites, plan.cut_bonds)
            for side, sites in ((LEFT, rightwards), (RIGHT, leftwards))
        ]

        self.item_count = plan.local_reader.item_count(site_count) + len(plan.walks) + 2 * bool(needed)
        self._work = len(rightwards) + len(leftwards) + sum(self._visits)
        # A reading's size, over the state's. Halves wait for the other environment. Both wait if they may yet
        # be replaced, or for a walk's turn.
        both_wait = may_guess or bool(self._long_walks)
        self.memory_factor = 1 + both_wait + len(plan.cut_bonds) / site_count / (1 if may_guess else 2)

    def begin(self, layer: int, site: Site) -> list[Piece]:
        index = site.index
        crossed = [_NOT_YET_CROSSED if index in each.sites else _NEVER_CROSSED for each in self._sweeps]
        axis = self._program.axis(index, site.clock)
        bodies: list[PieceBody] = [Resting(site, axis, self._visits[index], crossed, [None, None])]
        bodies += [sweep_pass for each in self._sweeps if (sweep_pass := each.first_pass(site))]
        bodies += map(WalkState, self._short_walks_from.get(index, ()))
        if index % WINDOW_SITES == 0:
            bodies.append(LocalReading())
        return [Piece(layer, self.purpose, index, body) for body in bodies]

    def may_begin(self, piece: Piece, resting: Resting) -> bool:
        """Is the site ready for a moving piece that has come to it?"""
        sweep_pass = piece.body
        return (
            self._sweeps[sweep_pass.side].is_next(sweep_pass, resting)
            if isinstance(sweep_pass, SweepPass)
            else resting.is_settled
        )

    def may_go_on(self, piece: Piece, resting: Resting) -> bool:
        """Can the moving piece's step, which began at an earlier site, take in this one too?"""
        sweep_pass = piece.body
        return (
            self._sweeps[sweep_pass.side].may_go_on(sweep_pass, resting)
            if isinstance(sweep_pass, SweepPass)
            else resting.is_settled
        )

    def reach(self, piece: Piece, resting: Resting) -> range:
        """The most sites that the moving piece could cover in one step, in order."""
        index = piece.site
        match piece.body:
            case SweepPass(side) as sweep_pass if not self._sweeps[side].is_for_boundary(sweep_pass, resting):
                sites = self._sweeps[side].sites
                return range(index, sites.stop, sites.step)[:WINDOW_SITES]
            case WalkState(walk):
                return range(index, self.plan.walks[walk].sites.stop)[:WINDOW_SITES]
            case LocalReading() | ReadingChoice():
                return range(index, self._program.site_count)[: WINDOW_SITES - index % WINDOW_SITES]
            case _:
                return range(index, index + 1)

    def walk(self, step: Step, threads: int) -> Outcome:
        match step.piece.body:
            case SweepPass(side) as sweep_pass if self._sweeps[side].is_for_boundary(
                sweep_pass, step.sites[0]
            ):
                return self._sweeps[side].join(sweep_pass, step.sites[0])
            case SweepPass() as sweep_pass:
                return self._sweep(sweep_pass, step, threads)
            case WalkState() as walk_state:
                return self._follow_walk(walk_state, step, threads)
            case OpenPair() as pair:
                return self.plan.local_reader.close_pair(pair, step.sites[0], threads)
            case _:
                return self.plan.local_reader.read(step.sites, threads)

    def _sweep(self, sweep_pass: SweepPass, step: Step, threads: int) -> Outcome:
        outcome, sweep_pass = self._sweeps[sweep_pass.side].cross(sweep_pass, step.sites, threads)
        if sweep_pass.is_settled and step.sites[-1].site.index == self._sweeps[sweep_pass.side].sites[-1]:
            outcome.partial_results.append(
                PartialResult(Topic.MISMATCH, sweep_pass.side, 1, msgpack.encode(sweep_pass.worst_mismatch))
            )
            outcome.moving_pieces += (
                self._start_long_walks(sweep_pass.widest_bond) if sweep_pass.side == LEFT else ()
            )
        return outcome

    def _start_long_walks(self, widest_bond: int) -> list[tuple[int, PieceBody]]:
        """As many as fit in memory, should they meet on one node. Each starts another when it ends."""
        sizes = (self.plan.walks[number].state_bytes(widest_bond) for number in self._long_walks)
        stride = max(1, LONG_WALKS_BYTES // max(sizes, default=1))
        return [self._start_walk(number, stride) for number in self._long_walks[:stride]]

    def _start_walk(self, number: int, stride: int) -> tuple[int, PieceBody]:
        return self.plan.walks[number].sites[0], WalkState(number, stride)

    def _follow_walk(self, walk_state: WalkState, step: Step, threads: int) -> Outcome:
        walk, following = self.plan.walks[walk_state.walk], step.sites[-1].site.index + 1
        walk_state, outcome = (
            walk.cross(step.sites, walk_state, threads),
            Outcome(visits=[1] * len(step.sites)),
        )
        if following in walk.sites:
            outcome.moving_pieces.append((following, walk_state))
            return outcome
        outcome.partial_results.append(PartialResult(Topic.WALK, walk_state.walk, 1, walk.finish(walk_state)))
        if walk_state.stride and (turn := self._turns[walk_state.walk] + walk_state.stride) < len(
            self._long_walks
        ):
            outcome.moving_pieces.append(self._start_walk(self._long_walks[turn], walk_state.stride))
        return outcome

    def cost_s(self, step: Step) -> float:
        """A rough model of the step's time on a typical core. It errs on the long side."""
        if not step.sites:
            return 1e-5 * self.item_count
        largest = max((resting.site.tensor for resting in step.sites), key=lambda tensor: tensor.nbytes)
        body, site_s = step.piece.body, 2 * product_cost_s(step.widest_bond, largest)
        if isinstance(body, WalkState):
            site_s = self.plan.walks[body.walk].cost_s(largest)
        elif isinstance(body, LocalReading) and self.plan.cut_bonds:
            site_s += 2.5e-9 * step.widest_bond**3
        return len(step.sites) * site_s

    def workspace_bytes(self, step: Step) -> int:
        """The most memory that the step needs. An environment is as large as its bond squared."""
        match step.piece.body:
            case SweepPass():  # A half and an environment for each site; the guess, and the kernel's scratch.
                return 16 * (3 * step.bond_squares + 7 * step.widest_bond**2)
            case WalkState(walk):
                return self.plan.walks[walk].workspace_bytes(step)
            case PartialResults() as partial_results:
                return 4 * partial_results.nbytes
            case _:
                return self.plan.local_reader.workspace_bytes(step)

    def progress(self, step: Step, outcome: Outcome) -> float:
        """The step's share of the reading. All steps' shares add up to 1.

        How many passes a site will need is not known, so each is taken to do half of what is left.
        """
        sweep_pass = step.piece.body
        if isinstance(sweep_pass, SweepPass):
            return float(
                len(outcome.crossed) * 0.5 ** (sweep_pass.number + (not sweep_pass.is_settled)) / self._work
            )
        return sum(outcome.visits) / self._work
