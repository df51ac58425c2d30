"""Reading the state at one layer, as small steps that each live at one site (steps.py).

The last step of a reading makes its *point*, and depends on all the others.

    left     o--->o--->o    o--->o--->o      The two environments, on all stretches at once (sweep.py).
    right    o<---o<---o    o<---o<---o
    lane     o--->o    o--->o--->o--->o      Pauli strings, amplitudes and samples (lanes.py).
    cut      o    o    o    o    o           Schmidt values.
    digest   o    o    o    o    o    o
    gather   o<------------------o           Findings climb a binomial tree to site 0.

A run that may stop early must learn the fidelity before it knows what to read. So each site is first held
while the summaries climb the tree; the verdict comes back down and names the reading that is to follow.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Sequence
from enum import IntEnum
from operator import attrgetter
from typing import Any

from msgspec import msgpack
from msgspec.structs import replace

from bondchain.mps import environment, sweep
from bondchain.mps.environment import SiteBlocks, crossing_bytes, product_cost_s
from bondchain.mps.fidelity import LOG_OF_NOTHING, pessimistic_log, pessimistic_log_of
from bondchain.mps.lanes import Setting
from bondchain.mps.point import Plan, Point, Summary, site_digest, state_digest, tally_columns, total
from bondchain.mps.probes import pack
from bondchain.mps.program import Header, Program
from bondchain.mps.request import (
    FIDELITY_CHECK_LAYERS,
    FIDELITY_CHECKS,
    Quantities,
    Request,
    parse_request,
    series_layers,
)
from bondchain.mps.site import Site, same_from_cap
from bondchain.mps.steps import (
    Cargo,
    Crossed,
    Findings,
    Held,
    Kind,
    Piece,
    Purpose,
    Seam,
    Step,
    Verdict,
    Wave,
)
from bondchain.mps.sweep import Shortcuts, Sweep

__all__ = ["Piece", "Point", "Reader", "Request", "Step", "read"]

SHORT_LANE_SITES = 32  # Lanes no longer than this cannot pile up, and so need not wait their turn.
LONG_LANES_BYTES = 2**30  # The most that the others carry between them, unless one alone carries more.
QUICK_DIGEST_BYTES = 2**16  # A smaller site is hashed in less time than a step of its own would take.
SMALL_STEP_BOND = 32
FEW_SITES = 64  # The one last reading of a shorter chain has too few steps for their overhead to matter.
PROBE_CHECKS = 16  # In a run with probes, to say from which layer on it has not converged.
# Guessing shortens the wait but adds arithmetic. Below these bonds the exact sweep is the better bargain:
# it takes a fraction of a second, and the sweeps of a series follow one another behind the gates.
LEAST_GUESSED_BOND = {Purpose.FINAL: 48, Purpose.SERIES: 256}

_slot = attrgetter("slot")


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


class Reader:
    """The steps of every reading of one run. Immutable, so threads may share it.

    Raises BadInput if the request does not suit the program.
    """

    def __init__(self, program: Program, request: Request) -> None:
        self.request = request
        quantities = parse_request(request, program.header)
        self._depth, self._threshold = program.depth, request.stop_below_fidelity
        self._site_count, self._series_layers = program.site_count, series_layers(request, program.header)
        self._tree = _Tree(Purpose.VERDICT, program.site_count, range(program.site_count))
        wanted = {Purpose.FINAL: quantities}
        if self._series_layers:
            wanted[Purpose.SERIES] = replace(quantities, shots=0)
        if self._threshold is not None or request.probes:
            wanted[Purpose.WATCH] = Quantities()
        self._readings = {
            purpose: _Reading(purpose, program, each, request.exact_readout)
            for purpose, each in wanted.items()
        }
        self._input_counts = self._tree.input_counts()  # Of all steps that do not have two.
        for reading in self._readings.values():
            self._input_counts |= reading.input_counts()
        self.layers = reading_layers(request, program.header)
        self.memory_factor = self._readings[
            Purpose.FINAL
        ].memory_factor  # A reading's size, over the state's.

    def begin(self, layer: int, site: Site) -> list[Piece]:
        """The first pieces, from a site that has had exactly its gates below `layer`. Takes little time."""
        if layer == self._depth or self._threshold is None:
            return self._readings[self._planned_purpose(layer)].begin(layer, site)
        finding = {site.index: msgpack.encode(pessimistic_log_of(site))}
        return [self._tree.report(layer, site.index, finding), Piece(layer, site.index, _HOLD, 0, Held(site))]

    def input_count(self, layer: int, site: int, step: Step) -> int:
        return self._input_counts.get((site, step), 2)

    def is_small(self, pieces: Sequence[Piece]) -> bool:
        """Has the step so little arithmetic, and so many like it, that it is not worth a task of its own?"""
        step = pieces[0].step
        if step.purpose == Purpose.VERDICT:
            return False
        may_sample = step.kind == Kind.LANE and self.request.shots > 0
        if step.purpose == Purpose.FINAL and (may_sample or self._site_count < FEW_SITES):
            return False
        if step.kind == Kind.GATHER:
            return pieces[0].site > 0  # The root makes the point.
        for piece in pieces:
            if isinstance(piece.payload, Crossed):
                return max(piece.payload.tensor.shape) <= SMALL_STEP_BOND
            if isinstance(piece.payload, Seam):
                return len(piece.payload.schmidt) <= SMALL_STEP_BOND
        return False

    def cost_s(self, pieces: Sequence[Piece]) -> float:
        """A model of the step's time on a typical core."""
        reading = self._readings.get(pieces[0].step.purpose)
        return 3e-5 + (reading.cost_s(sorted(pieces, key=_slot)) if reading else 0)

    def workspace_bytes(self, pieces: Sequence[Piece]) -> int:
        """The most memory that the step needs beyond its pieces."""
        reading = self._readings.get(pieces[0].step.purpose)
        return reading.workspace_bytes(sorted(pieces, key=_slot)) if reading else 0

    def progress(self, pieces: Sequence[Piece]) -> float:
        """The step's share of the last reading. All steps' shares add up to 1."""
        is_final = pieces[0].step.purpose == Purpose.FINAL
        return self._readings[Purpose.FINAL].progress(pieces) if is_final else 0.0

    def run(self, pieces: Sequence[Piece], threads: int = 1) -> list[Piece] | Point:
        """Run one step. Its bits depend neither on the order of the pieces nor on `threads`."""
        pieces = sorted(pieces, key=_slot)
        layer, index, step = pieces[0].layer, pieces[0].site, pieces[0].step
        assert len({piece.slot for piece in pieces}) == len(pieces) == self.input_count(layer, index, step)
        if reading := self._readings.get(step.purpose):
            return reading.run(pieces, threads)
        if step.kind == Kind.GATHER:
            return self._tree.gather(pieces) if index else self._decide(layer, _merge(pieces))
        held, verdict = _payloads(pieces)
        onward = [Piece(layer, child, _HOLD, 1, verdict) for child in self._tree.children(index)]
        return onward + self._readings[verdict.purpose].begin(layer, held.site)

    def _planned_purpose(self, layer: int) -> Purpose:
        if layer == self._depth:
            return Purpose.FINAL
        return Purpose.SERIES if layer in self._series_layers else Purpose.WATCH

    def _decide(self, layer: int, findings: dict[int, bytes]) -> list[Piece]:
        assert self._threshold is not None
        log_fidelity = total(msgpack.decode(findings[index]) for index in sorted(findings))
        purpose = Purpose.FINAL if log_fidelity < math.log(self._threshold) else self._planned_purpose(layer)
        return [Piece(layer, 0, _HOLD, 1, Verdict(purpose))]


_HOLD = Step(Purpose.VERDICT, Kind.HOLD)


def read(reader: Reader, layer: int, sites: Iterable[Site], threads: int = 1) -> Point:
    """Run a whole reading in this thread."""
    waiting: dict[tuple[int, Step], list[Piece]] = defaultdict(list)
    arriving = [piece for site in sites for piece in reader.begin(layer, site)]
    while True:
        piece = arriving.pop()
        inputs = waiting[piece.site, piece.step]
        inputs.append(piece)
        if len(inputs) == reader.input_count(layer, piece.site, piece.step):
            made = reader.run(waiting.pop((piece.site, piece.step)), threads)
            if isinstance(made, Point):
                assert not waiting and not arriving, "a step was left out of the point"
                return made
            arriving += made


class _Finding(IntEnum):
    SUMMARY = 0
    DIGEST = 1
    ENTROPY = 2
    SPECTRUM = 3
    LANE = 4
    MISMATCH = 5

    def key(self, number: int) -> int:
        return number * _FINDING_KINDS + self


_FINDING_KINDS = len(_Finding)


class _Reading:
    """The steps that read one set of quantities, at any layer."""

    def __init__(self, purpose: Purpose, program: Program, quantities: Quantities, is_exact: bool) -> None:
        self._purpose, self._final, self._program = purpose, purpose == Purpose.FINAL, program
        self._plan = plan = Plan(program.header, quantities)
        site_count = program.site_count
        self._lanes_at: dict[int, list[Step]] = defaultdict(list)
        for number, lane in enumerate(plan.lanes):
            step = Step(purpose, Kind.LANE, number)
            for index in lane.sites:
                self._lanes_at[index].append(step)
        self._long_lanes = [
            number
            for number, lane in enumerate(plan.lanes)
            if len(lane.sites) > SHORT_LANE_SITES or len(lane.sites) == site_count
        ]
        self._turns = {number: turn for turn, number in enumerate(self._long_lanes)}

        may_guess = not is_exact and site_count >= sweep.FEWEST_STRETCHES * sweep.STRETCH_SITES
        least_bond = LEAST_GUESSED_BOND.get(purpose, math.inf) if may_guess else math.inf
        # Single precision would bury small Schmidt values and small correlations.
        single_precision = not (is_exact or plan.cut_bonds or plan.correlated_sites)
        shortcuts = Shortcuts(least_bond, single_precision, exact_seams=plan.correlated_sites)
        needed = {*self._lanes_at, *plan.cut_bonds}  # An environment goes no further than it is needed.
        rightwards = range(max(needed, default=-1) + 1)
        leftwards = range(site_count - 1, min(needed, default=site_count) - 1, -1)
        self._left = Sweep(purpose, rightwards, shortcuts, plan.cut_bonds, self._hand_over, self._end_left)
        self._right = Sweep(purpose, leftwards, shortcuts, plan.cut_bonds, self._hand_over, self._end_right)

        # Halves wait for the other environment. Both wait if they may yet be replaced, or for a lane's turn.
        both_wait = may_guess or bool(self._long_lanes)
        self.memory_factor = 1 + both_wait + len(plan.cut_bonds) / site_count / (1 if may_guess else 2)
        lane_steps = sum(len(lane.sites) for lane in plan.lanes)
        self._work = len(rightwards) + len(leftwards) + lane_steps + len(plan.cut_bonds)

        reporters = [*range(site_count), *plan.cut_bonds, *(lane.sites[-1] for lane in plan.lanes)]
        self._tree = _Tree(purpose, site_count, [*reporters, *rightwards[-1:], *leftwards[-1:]])

    def begin(self, layer: int, site: Site) -> list[Piece]:
        if self._final and site.tensor.nbytes > QUICK_DIGEST_BYTES:
            first = Piece(layer, site.index, Step(self._purpose, Kind.DIGEST), 0, Held(site))
        else:
            first = self._describe(layer, site)
        basis = self._program.frame(site.index, site.clock)  # The lanes turn the site back.
        return [first, *self._left.begin(layer, site, basis), *self._right.begin(layer, site, basis)]

    def _describe(self, layer: int, site: Site) -> Piece:
        findings = {_Finding.SUMMARY.key(site.index): msgpack.encode(Summary.of(site))}
        if self._final:
            findings[_Finding.DIGEST.key(site.index)] = site_digest(site)
        return self._tree.report(layer, site.index, findings)

    def input_counts(self) -> dict[tuple[int, Step], int]:
        """By site and step. A lane has its cargo beside two halves, unless it can start unasked."""
        counts, digest = self._tree.input_counts(), Step(self._purpose, Kind.DIGEST)
        counts |= {(index, digest): 1 for index in range(self._program.site_count)}
        for number, lane in enumerate(self._plan.lanes):
            step = Step(self._purpose, Kind.LANE, number)
            counts |= {(index, step): 3 for index in lane.sites[0 if number in self._turns else 1 :]}
        return counts

    def cost_s(self, pieces: Sequence[Piece]) -> float:
        at, first, last = pieces[0], pieces[0].payload, pieces[-1].payload
        if isinstance(first, Findings):
            return 0 if at.site else 1e-5 * self._program.site_count
        if not isinstance(first, Crossed):  # A digest or a seam, which only run through their arrays.
            return 1e-9 * last.nbytes
        if isinstance(last, Wave):
            return 2 * product_cost_s(first.tensor.shape[0], first.tensor) if last.environment else 0
        if at.step.kind == Kind.CUT:
            return 5e-5 + 2.5e-9 * sum(len(block) ** 3 for block in first.on_right_bond.values())
        return self._plan.lanes[at.step.number].cost_s(at.site, first.tensor)

    def workspace_bytes(self, pieces: Sequence[Piece]) -> int:
        """An environment is as large as its bond squared, however small the site next to it is."""
        at, first, last = pieces[0], pieces[0].payload, pieces[-1].payload
        if isinstance(first, Findings):
            return 0 if at.site else sum(piece.nbytes for piece in pieces)
        if isinstance(first, Seam):
            return 6 * 16 * len(first.schmidt) ** 2 if last.nbytes else 0
        if not isinstance(first, Crossed):
            return first.nbytes
        if isinstance(last, Wave):
            return crossing_bytes(first.tensor) if last.environment else 0
        if at.step.kind == Kind.CUT:  # Two factors, their product, and LAPACK's scratch.
            return 10 * 16 * first.tensor.shape[2] ** 2
        return self._plan.lanes[at.step.number].workspace_bytes(at.site, first.tensor)

    def progress(self, pieces: Sequence[Piece]) -> float:
        """How many passes a site will need is not known, so each is taken to do half of what is left."""
        step = pieces[0].step
        if step.kind in (Kind.LEFT, Kind.RIGHT):
            _, wave = _payloads(sorted(pieces, key=_slot))
            return 0.5 ** int(step.number + (not wave.is_settled)) / self._work
        return 1 / self._work if step.kind in (Kind.LANE, Kind.CUT) else 0.0

    def run(self, pieces: Sequence[Piece], threads: int) -> list[Piece] | Point:
        at, inputs = pieces[0], _payloads(pieces)
        match at.step.kind:
            case Kind.LEFT:
                return self._left.cross(at, inputs[0], inputs[1], threads)
            case Kind.RIGHT:
                return self._right.cross(at, inputs[0], inputs[1], threads)
            case Kind.GATHER:
                return self._tree.gather(pieces) if at.site else self._point(at.layer, _merge(pieces))
            case Kind.LANE:
                return self._walk(at, inputs[0], inputs[1], inputs[2] if inputs[2:] else Cargo(), threads)
            case Kind.DIGEST:
                return [self._describe(at.layer, inputs[0].site)]
            case Kind.CUT:
                return [self._cut(at, *inputs)]
            case _:
                return (self._left if at.step.kind == Kind.LEFT_SEAM else self._right).join(at, *inputs)

    def _hand_over(self, layer: int, index: int, slot: int, site: Crossed) -> list[Piece]:
        pieces = [Piece(layer, index, step, slot, site) for step in self._lanes_at.get(index, ())]
        if index in self._plan.cut_bonds:
            pieces.append(Piece(layer, index, Step(self._purpose, Kind.CUT), slot, site))
        return pieces

    def _end_left(self, layer: int, index: int, wave: Wave) -> list[Piece]:
        """Start as many long lanes as fit in memory, should they meet on one node. Each starts another."""
        sizes = (self._plan.lanes[number].cargo_bytes(wave.widest_bond) for number in self._long_lanes)
        stride = max(1, LONG_LANES_BYTES // max(sizes, default=1))
        starts = [self._start_lane(layer, number, stride) for number in self._long_lanes[:stride]]
        return [*starts, self._report(layer, index, _Finding.MISMATCH, 0, wave.worst_mismatch)]

    def _end_right(self, layer: int, index: int, wave: Wave) -> list[Piece]:
        return [self._report(layer, index, _Finding.MISMATCH, 1, wave.worst_mismatch)]

    def _start_lane(self, layer: int, number: int, stride: int) -> Piece:
        first = self._plan.lanes[number].sites[0]
        return Piece(layer, first, Step(self._purpose, Kind.LANE, number), 2, Cargo(stride=stride))

    def _walk(self, at: Piece, left: Crossed, right: Crossed, cargo: Cargo, threads: int) -> list[Piece]:
        layer, index, number, stride = at.layer, at.site, at.step.number, cargo.stride
        lane = self._plan.lanes[number]
        here = Setting(
            index, SiteBlocks.of(left.tensor), left.schmidt, left.half, right.half, left.factor, left.basis
        )
        cargo = lane.cross(here, cargo, threads)
        if index + 1 in lane.sites:
            return [Piece(layer, index + 1, at.step, 2, replace(cargo, stride=stride))]
        made = [self._tree.report(layer, index, {_Finding.LANE.key(number): lane.finish(cargo)})]
        if stride and (turn := self._turns[number] + stride) < len(self._long_lanes):
            made.append(self._start_lane(layer, self._long_lanes[turn], stride))
        return made

    def _cut(self, at: Piece, left: Crossed, right: Crossed) -> Piece:
        bond, sizes = at.site, environment.sectors(left.tensor.pattern.right_sizes)
        values = environment.schmidt_values(left.on_right_bond, right.on_right_bond, sizes)
        findings = {_Finding.ENTROPY.key(bond): msgpack.encode(environment.entropy_bits(values))}
        if bond in self._plan.spectrum_bonds:
            findings[_Finding.SPECTRUM.key(bond)] = msgpack.encode(values.tolist())
        return self._tree.report(at.layer, bond, findings)

    def _report(self, layer: int, index: int, kind: _Finding, number: int, value: object) -> Piece:
        return self._tree.report(layer, index, {kind.key(number): msgpack.encode(value)})

    def _point(self, layer: int, findings: dict[int, bytes]) -> Point:
        def each(kind: _Finding, numbers: Iterable[int]) -> list[bytes]:
            return [findings[kind.key(number)] for number in numbers]

        plan, indices = self._plan, range(self._program.site_count)
        summaries = list(map(_decode_summary, each(_Finding.SUMMARY, indices)))
        lane_findings = each(_Finding.LANE, range(len(plan.lanes)))
        observables, correlations, amplitudes, samples, probed = plan.answers(lane_findings)
        tallies, inner_bonds = tally_columns(summaries), slice(1, self._program.header.qubit_count)
        # If no gate has met the loss yet, only this reading has seen it.
        wiped_out = any(tallies["wipeouts"]) or plan.found_no_state(lane_findings)
        ceiling = LOG_OF_NOTHING if wiped_out else 0.0
        pessimistic_logs = map(pessimistic_log, tallies["discarded_amplitude"], tallies["log_fidelity"])
        bonds, ends = sorted(plan.spectrum_bonds), range(2 if self._left.sites else 0)
        return Point(
            layer,
            self._final,
            gate_index=int(self._program.layer_starts[layer]),
            truncation_error=total(tallies["discarded"]),
            log_fidelity_estimate=min(ceiling, total(tallies["log_fidelity"])),
            log_fidelity_pessimistic=min(ceiling, total(pessimistic_logs)),
            wiped_out=wiped_out,
            bond_dimensions=[site.left_bond for site in summaries[inner_bonds]],
            discarded_weights=tallies["discarded"][inner_bonds],
            discarded_amplitudes=tallies["discarded_amplitude"][inner_bonds],
            block_gates=[int(count) for count in tallies["block_gates"][inner_bonds]],
            single_precision_gates=int(total(tallies["single_precision_gates"])),
            same_from_cap=same_from_cap(tallies["same_from_cap"]),
            last_block_layers=[int(layer) - 1 for layer in tallies["last_block_layer"][inner_bonds]],
            readout_mismatch=max(map(msgpack.decode, each(_Finding.MISMATCH, ends)), default=0.0),
            observables=observables,
            correlations=correlations,
            entropies=list(map(msgpack.decode, each(_Finding.ENTROPY, plan.entropy_bonds))),
            spectra=dict(zip(bonds, map(msgpack.decode, each(_Finding.SPECTRUM, bonds)), strict=True)),
            amplitudes=amplitudes,
            probed=probed,
            least_weights=pack([site.least_weight for site in summaries[inner_bonds]] if probed else []),
            samples=samples,
            state_digest=state_digest(each(_Finding.DIGEST, indices)) if self._final else "",
            kernel_cpu_s=total(tallies["cpu_s"]) if self._final else 0.0,
            critical_path_s=max(tallies["path_s"]) if self._final else 0.0,
        )


class _Tree:
    """A binomial tree along the chain with its root at site 0, so that few pieces cross any one cut.

    A piece's slot is the lowest key of its findings.
    """

    def __init__(self, purpose: Purpose, site_count: int, reporters: Iterable[int]) -> None:
        """`reporters` names a site once for each piece that it will report."""
        self._step = Step(purpose, Kind.GATHER)
        self._children: dict[int, list[int]] = defaultdict(list)
        for index in range(1, site_count):
            self._children[_parent(index)].append(index)
        self._input_counts = Counter([*reporters, *map(_parent, range(1, site_count))])

    def children(self, index: int) -> list[int]:
        return self._children.get(index, [])

    def input_counts(self) -> dict[tuple[int, Step], int]:
        return {(index, self._step): count for index, count in self._input_counts.items()}

    def report(self, layer: int, index: int, findings: dict[int, bytes]) -> Piece:
        if self._input_counts[index] == 1:  # There is nothing to gather here.
            index = _parent(index)
        return Piece(layer, index, self._step, min(findings), Findings(findings))

    def gather(self, pieces: Sequence[Piece]) -> list[Piece]:
        return [self.report(pieces[0].layer, _parent(pieces[0].site), _merge(pieces))]


def _parent(index: int) -> int:
    return index & (index - 1)


_decode_summary: Callable[[bytes], Summary] = msgpack.Decoder(Summary).decode


def _payloads(pieces: Sequence[Piece]) -> list[Any]:
    """The kind of step says which types they have."""
    return [piece.payload for piece in pieces]


def _merge(pieces: Sequence[Piece]) -> dict[int, bytes]:
    return {key: found for findings in _payloads(pieces) for key, found in findings.found.items()}
