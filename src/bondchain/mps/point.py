"""A point: all that was read at one layer. And the plan that says which lanes find it."""

import math
import struct
from collections.abc import Iterable, Sequence
from itertools import islice
from operator import attrgetter

import numpy as np
import xxhash
from msgspec import Struct

from bondchain.errors import BadInput
from bondchain.mps import lanes, probes
from bondchain.mps.lanes import Amplitude
from bondchain.mps.program import Header
from bondchain.mps.request import Quantities
from bondchain.mps.site import TALLIES, Array, Site, stored_arrays

MAX_LANE_STEPS = 2**20  # Each has two pieces waiting for it. A full table of 1,500 qubits takes 142,000.
NEAR_SITES = 8  # Letters that are further apart make a string a long-range correlation.

_tallies_of = attrgetter(*TALLIES)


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
    same_from_cap: int | None = None  # See Site. None if the cap has mattered.
    readout_mismatch: float = 0.0  # The worst that any seam between two stretches kept: see sweep.py.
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


class Summary(Struct, frozen=True, array_like=True, gc=False):
    """What every point needs to know of one site."""

    left_bond: int
    least_weight: float  # The square of that bond's smallest Schmidt value.
    tallies: tuple[float, ...]  # In the order of site.TALLIES.

    @classmethod
    def of(cls, site: Site) -> "Summary":
        return cls(len(site.schmidt), float(site.schmidt.min()) ** 2, tuple(map(float, _tallies_of(site))))


def tally_columns(summaries: Sequence[Summary]) -> dict[str, list[float]]:
    """Each tally along the chain, by its name."""
    return {name: [site.tallies[at] for site in summaries] for at, name in enumerate(TALLIES)}


def site_digest(site: Site) -> bytes:
    """A hash of the site's arrays, its history and its truncation error, as docs/formats.md lays down."""
    counts = site.index, site.clock, site.layer, site.history, *site.tensor.shape
    digest = xxhash.xxh3_128(struct.pack("<7Q2d", *counts, site.discarded, site.log_fidelity))
    for array in stored_arrays(site.tensor).values():
        digest.update(np.ascontiguousarray(array).data)
    digest.update(np.ascontiguousarray(site.schmidt, "<f8").data)
    return digest.digest()


def state_digest(site_digests: Iterable[bytes]) -> str:
    return xxhash.xxh3_128_hexdigest(b"".join(site_digests))


def total(numbers: Iterable[float]) -> float:
    """Add in order. The built-in `sum` rounds differently from one version of Python to the next."""
    result = 0.0
    for number in numbers:
        result += number
    return result


def _covered(spans: Iterable[tuple[int, int]], site_count: int) -> frozenset[int]:
    """The sites that lie in any span, from just after its first to its last."""
    is_covered = np.zeros(site_count, bool)
    for first, last in spans:
        is_covered[first + 1 : last + 1] = True
    return frozenset(np.flatnonzero(is_covered).tolist())


class Plan:
    """The lanes that read some quantities, and how their findings turn into answers."""

    def __init__(self, header: Header, quantities: Quantities) -> None:
        self._header, self._quantities = header, quantities
        strings = {string for terms in quantities.observables.values() for _, string in terms if string}
        self._probes = probes.probe_strings(quantities, header.qubit_count)
        self._strings = lanes.string_strands(strings.union(self._probes))
        self._tables = {key: lanes.table_strands(table) for key, table in quantities.correlations.items()}
        strands = [strand for strand, _ in self._strings]
        strands += [strand for rows in self._tables.values() for strand in rows]
        self._dealt = lanes.deal_strands(strands)
        self._pauli_lanes = [lanes.PauliLane([strands[at] for at in hand]) for hand in self._dealt]
        self._amplitude_lanes = lanes.amplitude_lanes(header.site_count, quantities.amplitudes)
        self._sample_lanes = lanes.sample_lanes(header.site_count, quantities.shots, quantities.seed)

        self.lanes: list[lanes.Lane] = [*self._pauli_lanes, *self._amplitude_lanes, *self._sample_lanes]
        # A connected correlation is a small difference of large numbers. It would drown in the mismatch of a
        # seam between its ends, so sweeps must not guess at the left bond of these sites.
        spans = {(strand.first, strand.last) for strand in strands if strand.widest_gap > NEAR_SITES}
        self.correlated_sites = _covered(spans, header.site_count)
        self.spectrum_bonds = set(quantities.spectra)  # Those whose Schmidt values are reported,
        self.entropy_bonds = range(header.qubit_count - 1 if quantities.entropies else 0)
        self.cut_bonds = self.spectrum_bonds.union(self.entropy_bonds)  # and those where they are needed.
        if sum(len(lane.sites) for lane in self.lanes) > MAX_LANE_STEPS:
            raise BadInput(
                "the request has too many Pauli strings that span many qubits.",
                "ask for fewer or shorter ones, or save the state and read it in several runs.",
            )

    def found_no_state(self, findings: Sequence[bytes]) -> bool:
        """Did the state's norm vanish where an observable was to be divided by it?"""
        return any(map(lanes.PauliLane.found_no_state, findings[: len(self._pauli_lanes)]))

    def answers(
        self, findings: Sequence[bytes]
    ) -> tuple[dict[str, float], dict[str, Correlations], dict[str, Amplitude], list[str], bytes]:
        """Observables, correlations, amplitudes, samples and probes, from each lane's finding."""
        found = iter(findings)
        by_strand: dict[int, Array] = {}
        for lane, hand in zip(self._pauli_lanes, self._dealt, strict=True):
            by_strand |= dict(zip(hand, lane.values(next(found)), strict=True))
        values = (by_strand[at] for at in range(len(by_strand)))

        means = {
            string: mean
            for _, strings in self._strings
            for string, mean in zip(strings, next(values).tolist(), strict=True)
        }
        observables = {
            key: math.fsum(weight * means[string] if string else weight for weight, string in terms)
            for key, terms in self._quantities.observables.items()
        }
        correlations = {}
        for key, table in self._quantities.correlations.items():
            rows = list(islice(values, len(self._tables[key])))
            correlations[key] = Correlations(table.qubits, lanes.fill_table(table, rows).tolist())
        amplitudes: dict[str, Amplitude] = {}
        for walk in self._amplitude_lanes:
            amplitudes |= walk.amplitudes(next(found))
        qubit_count = self._header.qubit_count
        samples = [bits for batch in self._sample_lanes for bits in batch.samples(next(found), qubit_count)]
        probed = probes.pack([means[string] for string in self._probes])
        return observables, correlations, amplitudes, samples, probed
