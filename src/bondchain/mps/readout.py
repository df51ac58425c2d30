"""Reading the state at one layer, as small steps that each live at one site.

A *piece* is one input of one step. It rests with the owner of its site and moves when the cuts do, as sites
do. A step runs once all of its pieces are there, uses them up, and makes pieces for other steps. The last
step of a reading makes its *point*, and depends on all the others.

    left     o--->o--->o--->o--->o--->o      The two environments: the only steps that must run in turn.
    right    o<---o<---o<---o<---o<---o
    lane     o--->o--->o    o--->o--->o      Pauli strings, amplitudes and samples (lanes.py).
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

import numpy as np
from msgspec import Struct, msgpack
from msgspec.structs import astuple, replace

from bondchain.mps import environment
from bondchain.mps.fidelity import LOG_OF_NOTHING, pessimistic_log, pessimistic_log_of
from bondchain.mps.lanes import Frame
from bondchain.mps.point import Plan, Point, Summary, site_digest, state_digest, tally_columns, total
from bondchain.mps.program import Header, Program
from bondchain.mps.request import Quantities, Request, parse_request, series_layers
from bondchain.mps.site import Array, Site
from bondchain.mps.tensor import BlockTensor

__all__ = ["Piece", "Point", "Reader", "Request", "read"]

SHORT_LANE_SITES = 32  # Lanes no longer than this cannot pile up, and so need not wait their turn.
LONG_LANES_BYTES = 2**30  # The most that the others carry between them, unless one alone carries more.
FIDELITY_CHECKS = 128  # In a run that may stop early, but no closer than:
FIDELITY_CHECK_LAYERS = 8
PROBE_CHECKS = 16  # A run with probes has these instead, to say from which layer on it has not converged.


class Piece(Struct, frozen=True, eq=False, gc=False):
    layer: int
    site: int
    step: str
    slot: int  # Tells the inputs of one step apart.
    arrays: tuple[Array, ...] = ()
    data: bytes = b""

    @property
    def nbytes(self) -> int:
        return len(self.data) + sum(array.nbytes for array in self.arrays)


def reading_layers(request: Request, header: Header) -> tuple[int, ...]:
    """Where to read, ascending. The last is the depth. It is quick however much the request asks for."""
    layers = {*series_layers(request, header), header.depth}
    if request.stop_below_fidelity is not None or request.probes:
        check_count = PROBE_CHECKS if request.stop_below_fidelity is None else FIDELITY_CHECKS
        gap = max(FIDELITY_CHECK_LAYERS, math.ceil(header.depth / check_count))
        layers.update(range(gap, header.depth, gap))
    return tuple(sorted(layers))


class Reader:
    """The steps of every reading of one run. Immutable, so threads may share it.

    Raises BadInput if the request does not suit the program. A step's name is its reading's, then its kind.
    """

    def __init__(self, program: Program, request: Request) -> None:
        self.request = request
        quantities = parse_request(request, program.header)
        self._depth, self._threshold = program.depth, request.stop_below_fidelity
        self._series_layers = series_layers(request, program.header)
        self._tree = _Tree(program.site_count, range(program.site_count))
        self._readings = {"final": _Reading("final", program, quantities)}
        if self._series_layers:
            self._readings["series"] = _Reading("series", program, replace(quantities, shots=0))
        if self._threshold is not None or request.probes:
            self._readings["watch"] = _Reading("watch", program, Quantities())
        self.layers = reading_layers(request, program.header)
        self.memory_factor = self._readings["final"].memory_factor  # A reading's size, over the state's.

    def begin(self, layer: int, site: Site) -> list[Piece]:
        """The first pieces, from a site that has had exactly its gates below `layer`. Takes no time."""
        if layer == self._depth or self._threshold is None:
            return self._readings[self._planned_reading(layer)].begin(layer, site)
        finding = {site.index: msgpack.encode(pessimistic_log_of(site))}
        return [
            self._tree.report(layer, site.index, "verdict gather", finding),
            _site_piece(layer, site, "verdict hold"),
        ]

    def input_count(self, layer: int, site: int, step: str) -> int:
        reading, _, kind = step.partition(" ")
        if reading == "verdict":
            return self._tree.input_count(site) if kind == "gather" else 2
        return self._readings[reading].input_count(site, kind)

    def cost_s(self, pieces: Sequence[Piece]) -> float:
        """A model of the step's time on a typical core."""
        reading, _, kind = pieces[0].step.partition(" ")
        first = min(pieces, key=lambda piece: piece.slot)
        return 3e-5 + (0 if reading == "verdict" else self._readings[reading].cost_s(kind, first))

    def workspace_bytes(self, pieces: Sequence[Piece]) -> int:
        """The most memory that the step needs beyond its pieces."""
        reading, _, kind = pieces[0].step.partition(" ")
        first = min(pieces, key=lambda piece: piece.slot)
        copies = sum(piece.nbytes for piece in pieces)  # Of arrays that are not aligned, and of findings.
        return copies + (0 if reading == "verdict" else self._readings[reading].workspace_bytes(kind, first))

    def run(self, pieces: Sequence[Piece], threads: int = 1) -> list[Piece] | Point:
        """Run one step. Its bits depend neither on the order of the pieces nor on `threads`."""
        pieces = sorted(map(_tidy, pieces), key=lambda piece: piece.slot)
        layer, index, step = pieces[0].layer, pieces[0].site, pieces[0].step
        assert len({piece.slot for piece in pieces}) == len(pieces) == self.input_count(layer, index, step)
        if step == "verdict gather":
            return self._tree.gather(pieces) if index else self._decide(layer, _merge(pieces))
        if step == "verdict hold":
            held, verdict = pieces
            onward = [replace(verdict, site=child) for child in self._tree.children(index)]
            return onward + self._readings[verdict.data.decode()].begin(layer, _site_from(held))
        reading, _, kind = step.partition(" ")
        return self._readings[reading].run(kind, pieces, threads)

    def _planned_reading(self, layer: int) -> str:
        if layer == self._depth:
            return "final"
        return "series" if layer in self._series_layers else "watch"

    def _decide(self, layer: int, findings: dict[int, bytes]) -> list[Piece]:
        assert self._threshold is not None
        log_fidelity = total(msgpack.decode(findings[index]) for index in sorted(findings))
        reading = self._planned_reading(layer)
        if log_fidelity < math.log(self._threshold):
            reading = "final"
        return [Piece(layer, 0, "verdict hold", 1, data=reading.encode())]


def read(reader: Reader, layer: int, sites: Iterable[Site], threads: int = 1) -> Point:
    """Run a whole reading in this thread."""
    waiting: dict[tuple[int, str], list[Piece]] = defaultdict(list)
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

    def key(self, number: int) -> int:
        return number * len(_Finding) + self


class _Reading:
    """The steps that read one set of quantities, at any layer."""

    def __init__(self, name: str, program: Program, quantities: Quantities) -> None:
        self._name, self._final, self._program = name, name == "final", program
        self._plan = plan = Plan(program.header, quantities)
        self._lanes_at: dict[int, list[str]] = defaultdict(list)
        for number, lane in enumerate(plan.lanes):
            step = f"{name} lane {number}"
            for index in lane.sites:
                self._lanes_at[index].append(step)
        self._long_lanes = [
            number
            for number, lane in enumerate(plan.lanes)
            if len(lane.sites) > SHORT_LANE_SITES or len(lane.sites) == program.site_count
        ]
        self._turns = {number: turn for turn, number in enumerate(self._long_lanes)}
        # Halves wait for the other environment; for long lanes both wait, until their turn comes.
        self.memory_factor = 1 + bool(self._long_lanes) + len(plan.cut_bonds) / program.site_count / 2

        needed = {*self._lanes_at, *plan.cut_bonds}  # An environment goes no further than it is needed.
        self._left_sites = range(max(needed, default=-1) + 1)
        self._right_sites = range(min(needed, default=program.site_count), program.site_count)
        reporters = [*range(program.site_count)] * (2 if self._final else 1)
        reporters += [*plan.cut_bonds, *(lane.sites[-1] for lane in plan.lanes)]
        self._tree = _Tree(program.site_count, reporters)

    def begin(self, layer: int, site: Site) -> list[Piece]:
        index, one = site.index, (np.ones((1, 1), complex),)
        pieces = [self._report(layer, index, {_Finding.SUMMARY.key(index): msgpack.encode(Summary.of(site))})]
        if self._final:
            pieces.append(_site_piece(layer, site, f"{self._name} digest"))
        for kind, sites, end in (("left", self._left_sites, 0), ("right", self._right_sites, -1)):
            if index in sites:
                pieces.append(Piece(layer, index, f"{self._name} {kind}", 0, (site.tensor.dense(),)))
                if index == sites[end]:
                    pieces.append(Piece(layer, index, f"{self._name} {kind}", 1, one, msgpack.encode(1)))
        return pieces

    def input_count(self, index: int, kind: str) -> int:
        match kind.split():
            case ["gather"]:
                return self._tree.input_count(index)
            case ["lane", number]:
                return 2 + (index > self._plan.lanes[int(number)].sites[0] or int(number) in self._turns)
            case _:
                return 1 if kind == "digest" else 2

    def cost_s(self, kind: str, first: Piece) -> float:
        match kind.split():
            case ["gather"]:
                return 0 if first.site else 1e-5 * self._program.site_count
            case ["digest"]:
                return 2e-10 * first.arrays[0].nbytes
            case ["cut"]:
                return 5e-5 + 2.5e-9 * len(first.arrays[0]) ** 3
            case ["lane", number]:
                return self._plan.lanes[int(number)].cost_s(first.site, first.arrays[0])
            case _:
                return 2 * environment.product_cost_s(len(first.arrays[0]), first.arrays[0])

    def workspace_bytes(self, kind: str, first: Piece) -> int:
        """An environment is as large as its bond squared, however small the site next to it is."""
        match kind.split():
            case ["gather"] | ["digest"]:
                return 0
            case ["cut"]:
                return 8 * first.arrays[0].nbytes  # Two factors, their product, and LAPACK's scratch.
            case ["lane", number]:
                return self._plan.lanes[int(number)].workspace_bytes(first.site, first.arrays[0])
            case _:
                return environment.crossing_bytes(first.arrays[0], rightwards=kind == "left")

    def run(self, kind: str, pieces: Sequence[Piece], threads: int) -> list[Piece] | Point:
        layer, index = pieces[0].layer, pieces[0].site
        match kind.split():
            case ["left"]:
                return self._cross_from_left(pieces[0], pieces[1], threads)
            case ["right"]:
                return self._cross_from_right(pieces[0], pieces[1], threads)
            case ["lane", number]:
                return self._walk(int(number), pieces, threads)
            case ["cut"]:
                return [self._cut(*pieces)]
            case ["digest"]:
                digest = site_digest(_site_from(pieces[0]))
                return [self._report(layer, index, {_Finding.DIGEST.key(index): digest})]
            case _:
                return self._tree.gather(pieces) if index else self._point(layer, _merge(pieces))

    def _cross_from_left(self, site: Piece, arrived: Piece, threads: int) -> list[Piece]:
        layer, index, (tensor,) = site.layer, site.site, site.arrays
        half = environment.left_half(arrived.arrays[0], tensor, threads)
        left, factor = environment.rescaled(environment.close_left(half, tensor, threads))
        widest_bond = max(msgpack.decode(arrived.data), len(left))
        if index + 1 in self._left_sites:
            pieces = [Piece(layer, index + 1, site.step, 1, (left,), msgpack.encode(widest_bond))]
        else:
            pieces = self._start_long_lanes(layer, widest_bond)
        if index in self._plan.cut_bonds:
            pieces.append(Piece(layer, index, f"{self._name} cut", 0, (left,)))
        steps, data = self._lanes_at.get(index, ()), msgpack.encode(factor)
        return pieces + [Piece(layer, index, step, 0, (tensor, half), data) for step in steps]

    def _cross_from_right(self, site: Piece, arrived: Piece, threads: int) -> list[Piece]:
        layer, index, (tensor,) = site.layer, site.site, site.arrays
        half = environment.right_half(tensor, arrived.arrays[0], threads)
        pieces = []
        if index - 1 in self._right_sites:
            right, _ = environment.rescaled(environment.close_right(half, tensor, threads))
            pieces.append(Piece(layer, index - 1, site.step, 1, (right,)))
        if index in self._plan.cut_bonds:
            pieces.append(Piece(layer, index, f"{self._name} cut", 1, arrived.arrays))
        return pieces + [Piece(layer, index, step, 1, (half,)) for step in self._lanes_at.get(index, ())]

    def _start_long_lanes(self, layer: int, widest_bond: int) -> list[Piece]:
        """Start as many as fit in memory, should they all meet on one node. Each then starts another."""
        sizes = (self._plan.lanes[number].cargo_bytes(widest_bond) for number in self._long_lanes)
        stride = max(1, LONG_LANES_BYTES // max(sizes, default=1))
        return [self._start_lane(layer, number, stride) for number in self._long_lanes[:stride]]

    def _start_lane(self, layer: int, number: int, stride: int) -> Piece:
        first = self._plan.lanes[number].sites[0]
        return Piece(layer, first, f"{self._name} lane {number}", 2, (), msgpack.encode(stride))

    def _walk(self, number: int, pieces: Sequence[Piece], threads: int) -> list[Piece]:
        lane, (left, right, *carried) = self._plan.lanes[number], pieces
        layer, index = left.layer, left.site
        cargo, stride = (carried[0].arrays, carried[0].data) if carried else ((), b"")
        frame = Frame(index, left.arrays[0], left.arrays[1], right.arrays[0], msgpack.decode(left.data))
        cargo = lane.cross(frame, cargo, threads)
        if index + 1 in lane.sites:
            return [Piece(layer, index + 1, left.step, 2, cargo, stride)]
        made = [self._report(layer, index, {_Finding.LANE.key(number): lane.finish(cargo)})]
        if stride and (turn := self._turns[number] + msgpack.decode(stride)) < len(self._long_lanes):
            made.append(self._start_lane(layer, self._long_lanes[turn], msgpack.decode(stride)))
        return made

    def _cut(self, left: Piece, right: Piece) -> Piece:
        bond, values = left.site, environment.schmidt_values(left.arrays[0], right.arrays[0])
        findings = {_Finding.ENTROPY.key(bond): msgpack.encode(environment.entropy_bits(values))}
        if bond in self._plan.spectrum_bonds:
            findings[_Finding.SPECTRUM.key(bond)] = msgpack.encode(values.tolist())
        return self._report(left.layer, bond, findings)

    def _report(self, layer: int, index: int, findings: dict[int, bytes]) -> Piece:
        return self._tree.report(layer, index, f"{self._name} gather", findings)

    def _point(self, layer: int, findings: dict[int, bytes]) -> Point:
        def each(kind: _Finding, numbers: Iterable[int]) -> list[bytes]:
            return [findings[kind.key(number)] for number in numbers]

        plan, indices = self._plan, range(self._program.site_count)
        summaries = list(map(_decode_summary, each(_Finding.SUMMARY, indices)))
        lane_findings = each(_Finding.LANE, range(len(plan.lanes)))
        observables, correlations, amplitudes, samples, pair_paulis = plan.answers(lane_findings)
        tallies, inner_bonds = tally_columns(summaries), slice(1, self._program.header.qubit_count)
        # If no gate has met the loss yet, only this reading has seen it.
        wiped_out = any(tallies["wipeouts"]) or plan.found_no_state(lane_findings)
        ceiling = LOG_OF_NOTHING if wiped_out else 0.0
        pessimistic_logs = map(pessimistic_log, tallies["discarded_amplitude"], tallies["log_fidelity"])
        bonds = sorted(plan.spectrum_bonds)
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
            last_block_layers=[int(layer) - 1 for layer in tallies["last_block_layer"][inner_bonds]],
            observables=observables,
            correlations=correlations,
            entropies=list(map(msgpack.decode, each(_Finding.ENTROPY, plan.entropy_bonds))),
            spectra=dict(zip(bonds, map(msgpack.decode, each(_Finding.SPECTRUM, bonds)), strict=True)),
            amplitudes=amplitudes,
            pair_paulis=pair_paulis,
            samples=samples,
            state_digest=state_digest(each(_Finding.DIGEST, indices)) if self._final else "",
            kernel_cpu_s=total(tallies["cpu_s"]) if self._final else 0.0,
            critical_path_s=max(tallies["path_s"]) if self._final else 0.0,
        )


class _Tree:
    """A binomial tree along the chain with its root at site 0, so that few pieces cross any one cut.

    Findings are dictionaries with no key in common. A piece's slot is the lowest of its keys.
    """

    def __init__(self, site_count: int, reporters: Iterable[int]) -> None:
        """`reporters` names a site once for each piece that it will report."""
        self._children: dict[int, list[int]] = defaultdict(list)
        for index in range(1, site_count):
            self._children[_parent(index)].append(index)
        self._report_counts = Counter(reporters)

    def children(self, index: int) -> list[int]:
        return self._children.get(index, [])

    def input_count(self, index: int) -> int:
        return self._report_counts[index] + len(self.children(index))

    def report(self, layer: int, index: int, step: str, findings: dict[int, bytes]) -> Piece:
        return Piece(layer, index, step, min(findings), data=msgpack.encode(findings))

    def gather(self, pieces: Sequence[Piece]) -> list[Piece]:
        return [self.report(pieces[0].layer, _parent(pieces[0].site), pieces[0].step, _merge(pieces))]


def _parent(index: int) -> int:
    return index & (index - 1)


_decode_summary: Callable[[bytes], Summary] = msgpack.Decoder(Summary).decode
_decode_findings: Callable[[bytes], dict[int, bytes]] = msgpack.Decoder(dict[int, bytes]).decode


def _merge(pieces: Sequence[Piece]) -> dict[int, bytes]:
    return {key: found for piece in pieces for key, found in _decode_findings(piece.data).items()}


def _site_piece(layer: int, site: Site, step: str) -> Piece:
    _, tensor, schmidt, clock, site_layer, history, *numbers = astuple(site)
    data = msgpack.encode(
        [tensor.shape, tensor.table, int(clock), int(site_layer), int(history), *map(float, numbers)]
    )
    return Piece(layer, site.index, step, 0, (tensor.data, schmidt), data)


def _site_from(piece: Piece) -> Site:
    (entries, schmidt), ((left, _, right), table, *scalars) = piece.arrays, msgpack.decode(piece.data)
    return Site(piece.site, BlockTensor((left, 2, right), table, entries), schmidt, *scalars)


def _tidy(piece: Piece) -> Piece:
    """NumPy takes other paths, with other rounding, through arrays that are strided or not aligned."""
    if all(array.flags.c_contiguous and array.flags.aligned for array in piece.arrays):
        return piece
    return replace(piece, arrays=tuple(array.copy() for array in piece.arrays))
