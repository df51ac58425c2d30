"""The plan of a reading: which sites and walks find the values that are wanted, and how those make a point.

It follows from the request and the program alone, so every node makes the same plan for itself.
"""

from collections import defaultdict
from collections.abc import Sequence
from itertools import starmap

import numpy as np
import xxhash
from msgspec.structs import replace

from bondchain.errors import BadInput
from bondchain.mps.fidelity import LOG_OF_NOTHING, magnification_of, pessimistic_logs
from bondchain.mps.program import Header, Program
from bondchain.mps.tensor import Array
from bondchain.readout.bra import MatrixElements
from bondchain.readout.densities import ChargeWalk, DensityWalk
from bondchain.readout.energy import EnergyWalk
from bondchain.readout.idle_sites import with_idle_sites, without_idle_sites
from bondchain.readout.local import LocalReader
from bondchain.readout.numbering import point_on_qubits, quantities_on_sites, request_on_sites
from bondchain.readout.pauli_strings import PauliMeans
from bondchain.readout.point import SITE_TOTALS, Point, pack
from bondchain.readout.ranges import Ranges
from bondchain.readout.request import Quantities, Request, check_gap
from bondchain.readout.samples import SampleWalk, sample_walks
from bondchain.readout.short_strings import ShortStrings
from bondchain.readout.steps import PartialResult, Topic
from bondchain.readout.walks import RecordingWalk, Walk, amplitude_walks

MAX_WALK_STEPS = 2**20  # The sites of all walks together. A full table of 1,500 qubits takes 142,000.
LOCAL_SPAN = 8  # A quantity is local if its ends are no further apart, both as qubits and as sites.


def reads_locally(request: Request, quantities: Quantities, header: Header) -> bool:
    """Whether a run reads all its values from their own sites, at all its points. If not, it traverses.

    Local environments would bury a small correlation between distant qubits, and give samples a branch that
    truncation has cut off further on. They also need true Schmidt values. An outcome of a dynamic circuit
    leaves those of distant bonds out of date, also in a checkpoint that has become a start state. The warm
    gates of releases up to 0.3 left them rough.
    """
    is_of_whole_state = request.shots or request.amplitudes or request.bra_digest or quantities.charges
    is_of_a_trajectory = header.lacks_phase
    is_rough = is_of_a_trajectory or header.start_had_warm_gates or header.is_cooling
    if request.exact_readout or is_of_whole_state or is_rough:
        return False
    orders = {(), header.qubit_order, *map(header.order_read_at, header.other_order_layers[:1])}
    placed = (quantities_on_sites(quantities, order, header.cones, header.qubit_count) for order in orders)
    return max(map(_widest_span, placed)) <= LOCAL_SPAN


class ReadoutPlan:
    def __init__(
        self,
        program: Program,
        request: Request,
        quantities: Quantities,
        order: Sequence[int],
        is_final: bool,
        is_local: bool,
    ) -> None:
        self._program, self._order, self._is_final = program, order, is_final
        self._probed_totals = SITE_TOTALS if request.probes else ()
        self._check_gap = check_gap(program.header.depth)
        self._ranges = Ranges(quantities.observables if is_local or program.header.cones else {})
        request = request_on_sites(request, order)
        quantities = quantities_on_sites(quantities, order, program.header.cones, program.header.qubit_count)
        quantities = without_idle_sites(quantities, program.header.places)
        self.site_count, self.is_local = program.site_count, is_local
        kind = LocalReader if is_local else ShortStrings
        self.short: ShortStrings = kind(program.header, request, quantities, takes_digests=is_final)
        self._paulis = PauliMeans(quantities, self.short, is_local)
        self._recording_walks: list[RecordingWalk] = [
            *starmap(DensityWalk, quantities.density_matrices.items()),
            *starmap(ChargeWalk, quantities.charges.items()),
            *amplitude_walks(request, program.header),
            *sample_walks(request, program),
            *([EnergyWalk(program.header, order, is_final)] if program.header.is_cooling else []),
        ]
        self._elements = MatrixElements(quantities.operators, self.site_count) if request.bra_digest else None
        self.walks: list[Walk] = [*self._paulis.walks, *self._recording_walks]
        self.walks += self._elements.walks if self._elements else ()
        if sum(len(walk.sites) for walk in self.walks) > MAX_WALK_STEPS:
            raise BadInput(
                "the request has too many Pauli strings, density matrices or charges that span many qubits.",
                "ask for fewer or shorter ones, or save the state and read it in several runs."
                + " The qubits were reordered, so --keep-order may shorten them." * bool(order),
            )
        self.draws_samples = request.shots > 0
        self.read_sites = set(self.short.qubits).union(*(walk.sites for walk in self.walks))
        # Only these keep halves. Walks for amplitudes, or with a bra, read none.
        of_walks = (walk.sites for walk in self.walks if walk.reads_halves or isinstance(walk, SampleWalk))
        self.half_sites = set(self.short.qubits).union(*of_walks)
        # Samples need only the right environments.
        is_more_read = self.short.qubits or self.short.schmidt_bonds
        self.reads_only_samples = self.draws_samples and not is_more_read
        self.reads_only_samples &= all(isinstance(walk, SampleWalk) for walk in self.walks)

    def reads_cuts_at(self, layer: int) -> bool:
        return bool(self._probed_totals) and (self._is_final or layer % self._check_gap == 0)

    def point(self, layer: int, partial_results: list[PartialResult]) -> Point:
        found: dict[Topic, list[bytes]] = defaultdict(list)
        for each in sorted(partial_results, key=lambda each: each.first):
            found[each.topic].append(each.data)
        gathered, pauli_count = self.short.gather(found), len(self._paulis.walks)
        of_sites, held_count = gathered.summaries, self._program.header.held_count
        means = np.concatenate([gathered.means, *map(np.frombuffer, found[Topic.WALK][:pauli_count])])

        def of_bonds(name: str) -> Array:
            return of_sites[name][1:held_count]

        # Truncation may leave nothing of the state. A later gate counts that, or else a mean is NaN here.
        has_vanished = np.isnan(means)
        wiped_out = bool(of_sites["wipeouts"].any() or has_vanished.any())
        highest_log = LOG_OF_NOTHING if wiped_out else 0.0
        means[has_vanished], is_final = 0.0, self._is_final
        losses = (of_sites[name] for name in ("discarded_amplitude", "interference", "log_fidelity"))
        magnification = magnification_of(_total(of_sites["surprise"]))
        point = Point(
            layer,
            is_final,
            gate_index=self._program.layer_starts.item(layer),
            truncation_error=_total(of_sites["discarded"]),
            log_fidelity_estimate=min(highest_log, _total(of_sites["log_fidelity"])),
            log_fidelity_pessimistic=min(highest_log, magnification * _total(pessimistic_logs(*losses))),
            magnification=magnification,
            wiped_out=wiped_out,
            bond_dimensions=of_bonds("left_bond").astype(int).tolist(),
            discarded_weights=of_bonds("discarded").tolist(),
            discarded_amplitudes=of_bonds("discarded_amplitude").tolist(),
            block_gates=of_bonds("block_gates").astype(int).tolist(),
            last_block_layers=(of_bonds("last_block_layer").astype(int) - 1).tolist(),
            single_precision_gates=int(_total(of_sites["single_precision_gates"])),
            warm_gates=int(_total(of_sites["warm_gates"])),
            reading="local" if self.is_local else "traversed",
            observables=self._ranges.clipped(self._paulis.observables(means)),
            correlations=self._paulis.correlations(means),
            entropies=gathered.entropies,
            spectra=gathered.spectra,
            bits=self.short.bits(found[Topic.BITS], layer),
            probed=pack(gathered.probed),
            site_totals=b"".join(pack(of_sites[name][:held_count]) for name in self._probed_totals),
            cuts=self.short.cuts(found[Topic.CUTS]) if self.reads_cuts_at(layer) else b"",
            state_digest=xxhash.xxh3_128_hexdigest(b"".join(found[Topic.DIGESTS])) if is_final else "",
            kernel_cpu_s=_total(of_sites["cpu_s"]) if is_final else 0.0,
            critical_path_s=float(of_sites["path_s"].max()) if is_final else 0.0,
        )
        of_walks = iter(found[Topic.WALK][pauli_count:])
        for walk in self._recording_walks:
            walk.record(next(of_walks), point)
        if self._elements:
            overlap, elements = self._elements.values(list(of_walks))
            point = replace(point, overlap=overlap, matrix_elements=elements)
        point = with_idle_sites(point, self._program.header.places, held_count)
        return point_on_qubits(point, self._order, self._program.header.qubit_count)


def _widest_span(quantities: Quantities) -> int:
    """The furthest that the ends of any string, table or density matrix are apart."""
    groups = [
        *((string[0][0], string[-1][0]) for string in quantities.pauli_strings()),
        *(table.all_qubits for table in quantities.correlations.values()),
        *quantities.density_matrices.values(),
    ]
    return max((max(group) - min(group) for group in groups), default=0)


def _total(numbers: Array) -> float:
    """Add in order. A plain sum rounds differently from one version of Python or NumPy to the next."""
    return float(np.add.accumulate(numbers)[-1] + 0.0)
