"""A point: all that was read at one layer. And the plan that says which steps find it."""

import math
from collections.abc import Iterable
from itertools import accumulate, pairwise, starmap

import numpy as np
import xxhash
from msgspec import Struct, msgpack

from bondchain.errors import BadInput
from bondchain.mps.fidelity import LOG_OF_NOTHING, pessimistic_log
from bondchain.mps.program import Program
from bondchain.mps.site import Array, same_from_cap
from bondchain.readout import probes, walks
from bondchain.readout.request import PauliString, Quantities, Request
from bondchain.readout.steps import PartialResults, Topic
from bondchain.readout.survey import SUMMARY_COLUMNS, LocalReader, is_local
from bondchain.readout.walks import Amplitude

MAX_WALK_STEPS = 2**20  # The sites of all walks together. A full table of 1,500 qubits takes 142,000.
NEAR_SITES = 8  # Letters that are further apart make a string a long-range correlation.


class Correlations(Struct, frozen=True):
    qubits: tuple[int, ...]
    values: list[list[float]]  # values[i][j] is <P Q> on qubits[i] and qubits[j], with no means taken away.


class Point(Struct, frozen=True):
    """All that was read at one layer. It is saved as msgpack."""

    layer: int
    final: bool  # The run ends here: this is the last layer, or the fidelity has fallen too far.
    gate_index: int = 0
    truncation_error: float = 0.0
    log_fidelity_estimate: float = 0.0
    log_fidelity_pessimistic: float | None = None  # None if release 0.1 read the point.
    wiped_out: bool = False  # Truncation has left nothing of the state, so the values below mean nothing.
    bond_dimensions: list[int] = []  # Bond i joins qubits i and i+1.
    discarded_weights: list[float] = []  # For each bond, the sum of its gates' discarded shares,
    discarded_amplitudes: list[float] = []  # and the sum of their square roots.
    block_gates: list[int] = []  # For each bond, how many of its gates went by blocks,
    last_block_layers: list[int] = []  # and the layer of the last that did, or -1.
    single_precision_gates: int = 0
    warm_gates: int = 0
    same_from_cap: int | None = None  # See Site. None if the cap has mattered.
    readout_mismatch: float = 0.0  # The worst that any boundary between two stretches kept: see stretches.py.
    observables: dict[str, float] = {}  # Empty if the point was read only to watch the fidelity.
    correlations: dict[str, Correlations] = {}
    entropies: list[float] = []
    spectra: dict[int, list[float]] = {}
    amplitudes: dict[str, Amplitude] = {}
    probed: bytes = b""  # For this and the next, see Probes in probes.py.
    least_weights: bytes = b""
    samples: list[str] = []  # This and the next are filled in only at a final point.
    state_digest: str = ""
    kernel_cpu_s: float = 0.0
    critical_path_s: float = 0.0
    reading_cpu_s: float = 0.0  # Of this reading alone.


def state_digest(site_digests: Iterable[bytes]) -> str:
    return xxhash.xxh3_128_hexdigest(b"".join(site_digests))


def total(numbers: Iterable[float]) -> float:
    """Add in order. The built-in `sum` rounds differently from one version of Python to the next."""
    result = 0.0
    for number in numbers:
        result += number
    return result


def _covered(spans: Iterable[range], site_count: int) -> frozenset[int]:
    """The sites that lie in any of the spans."""
    is_covered = np.zeros(site_count, bool)
    for span in spans:
        is_covered[span.start : span.stop] = True
    return frozenset(np.flatnonzero(is_covered).tolist())


class ReadoutPlan:
    """The local reading and the walks that read some quantities, and how their partial results make a
    point.
    """

    def __init__(self, program: Program, request: Request, quantities: Quantities, is_final: bool) -> None:
        self._program, self._quantities, self._is_final = program, quantities, is_final
        header = program.header
        self._entropy_bonds = range(header.qubit_count - 1 if request.entropies else 0)
        self._spectrum_bonds = sorted(set(request.spectra))
        self.cut_bonds = {*request.spectra, *self._entropy_bonds}  # Their Schmidt values are needed.
        terms = [term for observable in quantities.observables.values() for term in observable]
        strings = {string for _, string in terms if string}
        local = set(filter(is_local, strings))
        probed_bonds = probes.probed_bonds(quantities, header.qubit_count) if request.probes else []
        self.local_reader = LocalReader(
            local, probed_bonds, self.cut_bonds, set(request.spectra), bool(header.final_axes), is_final
        )

        string_groups = walks.open_strings_for(strings - local)
        self._tables = {
            key: walks.open_strings_for_table(table) for key, table in quantities.correlations.items()
        }
        open_strings = [open_string for open_string, _ in string_groups]
        open_strings += [open_string for rows in self._tables.values() for open_string in rows]
        pauli_walks = walks.pauli_walks(open_strings)
        self._vector_walks = walks.vector_walks(request, header)
        self.walks: list[walks.Walk] = [*pauli_walks, *self._vector_walks]
        if sum(len(walk.sites) for walk in self.walks) > MAX_WALK_STEPS:
            raise BadInput(
                "the request has too many Pauli strings that span many qubits.",
                "ask for fewer or shorter ones, or save the state and read it in several runs.",
            )
        self.read_sites = _covered((walk.sites for walk in self.walks), header.site_count)
        self.read_sites |= frozenset(self.local_reader.qubits)
        # A connected correlation is a small difference of large numbers. It would drown in the mismatch of a
        # boundary between its ends, so sweeps must not guess at the left bond of these sites.
        spans = {
            range(each.first + 1, each.last + 1) for each in open_strings if each.widest_gap > NEAR_SITES
        }
        self.correlated_sites = _covered(spans, header.site_count)

        # All means stand in one row: those of the local reading, those of the open strings, and a 1 for the
        # identity.
        in_order = [open_string for walk in pauli_walks for open_string in walk.open_strings]
        edges = list(
            accumulate((len(each.closing_sites) for each in in_order), initial=self.local_reader.mean_count)
        )
        self._span_of = dict(zip(in_order, starmap(slice, pairwise(edges)), strict=True))
        positions: dict[PauliString, int] = {(): edges[-1]}
        for open_string, group in string_groups:
            positions |= {string: at for at, string in enumerate(group, self._span_of[open_string].start)}
        positions |= {string: self.local_reader.position_of(string) for string in local}
        self._term_positions = np.array([positions[string] for _, string in terms], int)
        self._term_weights = np.array([weight for weight, _ in terms], float)
        self._term_edges = list(accumulate(map(len, quantities.observables.values()), initial=0))

    def point(self, layer: int, partial_results: PartialResults) -> Point:
        found: dict[Topic, list[bytes]] = {topic: [] for topic in Topic}
        for partial_result in sorted(partial_results.found, key=lambda partial_result: partial_result.first):
            found[partial_result.topic].append(partial_result.data)
        summaries = np.frombuffer(b"".join(found[Topic.SUMMARIES])).reshape(-1, len(SUMMARY_COLUMNS))
        columns = dict(zip(SUMMARY_COLUMNS, summaries.T.tolist(), strict=True))
        local_means, probed = self.local_reader.means(
            b"".join(found[Topic.QUBITS]), b"".join(found[Topic.PAIRS])
        )
        pauli_count = len(self.walks) - len(self._vector_walks)
        means = np.concatenate([local_means, *map(np.frombuffer, found[Topic.WALK][:pauli_count]), [1.0]])
        cuts = dict(zip(sorted(self.cut_bonds), map(msgpack.decode, found[Topic.CUT]), strict=True))

        # If no gate has met the loss yet, only this reading has seen it.
        wiped_out = any(columns["wipeouts"]) or bool(np.isnan(means).any())
        means = np.nan_to_num(means)
        ceiling = LOG_OF_NOTHING if wiped_out else 0.0
        pessimistic_logs = map(pessimistic_log, columns["discarded_amplitude"], columns["log_fidelity"])
        inner_bonds, is_final = slice(1, self._program.header.qubit_count), self._is_final
        least_weights = np.square(columns["least_schmidt"][inner_bonds] if len(probed) else [])
        point = Point(
            layer,
            is_final,
            gate_index=int(self._program.layer_starts[layer]),
            truncation_error=total(columns["discarded"]),
            log_fidelity_estimate=min(ceiling, total(columns["log_fidelity"])),
            log_fidelity_pessimistic=min(ceiling, total(pessimistic_logs)),
            wiped_out=wiped_out,
            bond_dimensions=list(map(int, columns["left_bond"][inner_bonds])),
            discarded_weights=columns["discarded"][inner_bonds],
            discarded_amplitudes=columns["discarded_amplitude"][inner_bonds],
            block_gates=list(map(int, columns["block_gates"][inner_bonds])),
            single_precision_gates=int(total(columns["single_precision_gates"])),
            warm_gates=int(total(columns["warm_gates"])),
            same_from_cap=same_from_cap(columns["same_from_cap"]),
            last_block_layers=[int(layer) - 1 for layer in columns["last_block_layer"][inner_bonds]],
            readout_mismatch=max(map(msgpack.decode, found[Topic.MISMATCH]), default=0.0),
            observables=self._observables(means),
            correlations=self._correlations(means),
            entropies=[cuts[bond][0] for bond in self._entropy_bonds],
            spectra={bond: cuts[bond][1] for bond in self._spectrum_bonds},
            probed=probes.pack(probed),
            least_weights=probes.pack(least_weights),
            state_digest=state_digest(found[Topic.DIGESTS]) if is_final else "",
            kernel_cpu_s=total(columns["cpu_s"]) if is_final else 0.0,
            critical_path_s=max(columns["path_s"]) if is_final else 0.0,
        )
        for walk, data in zip(self._vector_walks, found[Topic.WALK][pauli_count:], strict=True):
            walk.record(data, point)
        return point

    def _observables(self, means: Array) -> dict[str, float]:
        terms = (self._term_weights * means[self._term_positions]).tolist()
        sums = [math.fsum(terms[start:stop]) for start, stop in pairwise(self._term_edges)]
        return dict(zip(self._quantities.observables, sums, strict=True))

    def _correlations(self, means: Array) -> dict[str, Correlations]:
        correlations = {}
        for key, table in self._quantities.correlations.items():
            filled = walks.fill_table(
                table, [means[self._span_of[open_string]] for open_string in self._tables[key]]
            )
            correlations[key] = Correlations(table.qubits, filled.tolist())
        return correlations
