"""The plan of a reading: which sites and walks find the values that are wanted, and how those make a point.

It follows from the request and the program alone, so every node makes the same plan for itself.
"""

import math
from collections.abc import Iterable, Sequence
from functools import reduce
from itertools import starmap
from operator import add

import numpy as np
import xxhash
from msgspec import msgpack
from msgspec.structs import replace

from bondchain.errors import BadInput
from bondchain.mps.fidelity import LOG_OF_NOTHING, magnification_of, pessimistic_log
from bondchain.mps.program import Program
from bondchain.readout.bra import MatrixElements
from bondchain.readout.densities import ChargeWalk, DensityWalk
from bondchain.readout.idle_sites import with_idle_sites, without_idle_sites
from bondchain.readout.local import LocalReader, summary_columns
from bondchain.readout.numbering import point_on_qubits, quantities_on_sites, request_on_sites
from bondchain.readout.pauli_strings import PauliMeans
from bondchain.readout.point import SITE_TOTALS, Point, pack
from bondchain.readout.request import Quantities, Request
from bondchain.readout.samples import sample_walks
from bondchain.readout.steps import PartialResult, Topic
from bondchain.readout.walks import RecordingWalk, Walk, amplitude_walks

MAX_WALK_STEPS = 2**20  # The sites of all walks together. A full table of 1,500 qubits takes 142,000.
LOCAL_SPAN = 8  # A quantity is local if its ends are no further apart, both as qubits and as sites.


class ReadoutPlan:
    def __init__(
        self, program: Program, request: Request, quantities: Quantities, order: Sequence[int], is_final: bool
    ) -> None:
        self._program, self._order, self._is_final = program, order, is_final
        self._probed_totals = SITE_TOTALS if request.probes else ()
        request, span_in_qubits = request_on_sites(request, order), _widest_span(request, quantities)
        quantities = quantities_on_sites(quantities, order, program.header.cones, program.header.qubit_count)
        quantities = without_idle_sites(quantities, program.header.places)
        self.site_count = program.site_count
        # A guessed environment is good only for local values. It would bury a small correlation, spoil the
        # norm, and give samples a branch that truncation has cut off further on.
        widest_span = max(span_in_qubits, _widest_span(request, quantities))
        self.is_exact = request.exact_readout or widest_span > LOCAL_SPAN
        self.local = LocalReader(program.header, request, quantities, takes_digests=is_final)
        self._paulis = PauliMeans(quantities, self.local)
        self._recording_walks: list[RecordingWalk] = [
            *starmap(DensityWalk, quantities.density_matrices.items()),
            *starmap(ChargeWalk, quantities.charges.items()),
            *amplitude_walks(request, program.header),
            *sample_walks(request, program),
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
        self.read_sites = set(self.local.qubits).union(*(walk.sites for walk in self.walks))

    def point(self, layer: int, partial_results: list[PartialResult]) -> Point:
        found: dict[Topic, list[bytes]] = {topic: [] for topic in Topic}
        for each in sorted(partial_results, key=lambda each: each.first):
            found[each.topic].append(each.data)
        of_sites, pauli_count = summary_columns(found[Topic.SUMMARIES]), len(self._paulis.walks)
        held_count = self._program.header.held_count
        of_bonds = {name: column[1:held_count] for name, column in of_sites.items()}
        local_means, probed = self.local.means(found[Topic.QUBITS], found[Topic.PAIRS])
        means = np.concatenate([local_means, *map(np.frombuffer, found[Topic.WALK][:pauli_count])])
        entropies, spectra = self.local.entropies_and_spectra(found[Topic.SCHMIDT_VALUES])

        # Truncation may leave nothing of the state. A later gate counts that, or else a mean is NaN here.
        wiped_out = any(of_sites["wipeouts"]) or bool(np.isnan(means).any())
        highest_log = LOG_OF_NOTHING if wiped_out else 0.0
        means, is_final = np.nan_to_num(means), self._is_final
        losses = (of_sites[name] for name in ("discarded_amplitude", "interference", "log_fidelity"))
        pessimistic_logs = map(pessimistic_log, *losses)
        magnification = magnification_of(_total(of_sites["surprise"]))
        point = Point(
            layer,
            is_final,
            gate_index=int(self._program.layer_starts[layer]),
            truncation_error=_total(of_sites["discarded"]),
            log_fidelity_estimate=min(highest_log, _total(of_sites["log_fidelity"])),
            log_fidelity_pessimistic=min(highest_log, magnification * _total(pessimistic_logs)),
            magnification=magnification,
            wiped_out=wiped_out,
            bond_dimensions=list(map(int, of_bonds["left_bond"])),
            discarded_weights=of_bonds["discarded"],
            discarded_amplitudes=of_bonds["discarded_amplitude"],
            block_gates=list(map(int, of_bonds["block_gates"])),
            last_block_layers=[int(after) - 1 for after in of_bonds["last_block_layer"]],
            single_precision_gates=int(_total(of_sites["single_precision_gates"])),
            warm_gates=int(_total(of_sites["warm_gates"])),
            readout_mismatch=_total(map(msgpack.decode, found[Topic.MISMATCH])),
            observables=self._paulis.observables(means),
            correlations=self._paulis.correlations(means),
            entropies=entropies,
            spectra=spectra,
            bits=self.local.bits(found[Topic.BITS], layer),
            probed=pack(probed),
            site_totals=pack([of_sites[name][:held_count] for name in self._probed_totals]),
            state_digest=xxhash.xxh3_128_hexdigest(b"".join(found[Topic.DIGESTS])) if is_final else "",
            kernel_cpu_s=_total(of_sites["cpu_s"]) if is_final else 0.0,
            critical_path_s=max(of_sites["path_s"]) if is_final else 0.0,
        )
        of_walks = iter(found[Topic.WALK][pauli_count:])
        for walk in self._recording_walks:
            walk.record(next(of_walks), point)
        if self._elements:
            overlap, elements = self._elements.values(list(of_walks))
            point = replace(point, overlap=overlap, matrix_elements=elements)
        point = with_idle_sites(point, self._program.header.places, held_count)
        return point_on_qubits(point, self._order, self._program.header.qubit_count)


def _widest_span(request: Request, quantities: Quantities) -> float:
    """The furthest that the ends of any quantity are apart. A probability or an amplitude has no ends."""
    if request.shots or request.amplitudes or request.bra_digest or quantities.charges:
        return math.inf
    groups = [
        *((string[0][0], string[-1][0]) for string in quantities.pauli_strings()),
        *(table.all_qubits for table in quantities.correlations.values()),
        *quantities.density_matrices.values(),
    ]
    return max((max(group) - min(group) for group in groups), default=0)


def _total(numbers: Iterable[float]) -> float:
    """Add in order. The built-in `sum` rounds differently from one version of Python to the next."""
    return reduce(add, numbers, 0.0)
