"""The *local* reading: each value from its own sites and the Schmidt values on their left, with no traversal.

    +--[ B ]--+            +--[ B ]--[ B ]--+
    Λ²   :    |            Λ²   :      :    |        Each is divided by its own trace. A qubit costs χ², and a
    +--[ B*]--+            +--[ B*]--[ B*]--+        pair one product of its two sites.

That is exact if nothing was truncated. Otherwise these values belong to no one state, but they are usually
nearer to the truth than those of the truncated state. A difference of a local value and a traversed one is
far worse than either, so a run reads everything in one way: see `reads_locally` in plan.py.

A cut changes the weights of a bond's sectors, and the bonds beside it do not learn of that. So single qubits
would not add up to a conserved charge, and a charge that has moved would be far off. But each site says how
likely each of its blocks is, given the sector on one side. These chances are chained from either end, and a
qubit's density matrix weighs its blocks by the mean of the two chains:

    p[right sector] = Σ p[left sector] · weight[block] / weight[left sector]

Where one bond has discarded much, as at a weak link, only the sites beside it know what that has done. So a
chain also runs both ways from each site, its *anchor*, and counts by the square of what its bond discarded.

Along any path through the blocks the charges add up, so the means do too. No charge need be named, and a
state without blocks is read as in the picture. How far this *shifts* each qubit is a probe, which error bars
count. The chain is followed where the point is made, and takes a few numbers from each block.
See journal/readout/local-reading.md.
"""

import struct
from collections.abc import Mapping

import numpy as np
from msgspec import msgpack

from bondchain.mps.contraction import raise_if_failed
from bondchain.mps.gate import cuts_in
from bondchain.mps.native import kernel
from bondchain.mps.program import Header
from bondchain.mps.site import RUNNING_TOTALS, Site
from bondchain.mps.tensor import Array, BlockTensor
from bondchain.mps.views import INDEX, RECORD, SCHMIDT, Found, SiteView, Wanted, site_of
from bondchain.readout.request import Quantities, Request
from bondchain.readout.short_strings import (
    SUMMARY_COLUMNS,
    OfSites,
    ShortStrings,
    normalised,
    one_qubit_paulis,
    paulis_of_parts,
    site_digest,
)
from bondchain.readout.steps import Crossed, PartialResult, StepDone, Topic, Views
from bondchain.system.claims import claim, granted_bytes, spend

ANCHOR_FACTOR = 0.3  # The chains from the two ends weigh 1 together. From 0.1 to 1 all do about as well.

_DISCARDED = SUMMARY_COLUMNS.index("discarded")
# As in kernel/local.c.
_SITE_ROW = np.dtype(
    [("index", float), ("entropy", float), ("axis", float, 3), ("summary", float, 1 + len(RUNNING_TOTALS))]
)
BLOCK_ROW = np.dtype([*((name, np.int32) for name in ("index", "left", "right", "qubit")), ("sums", "V24")])
PAIR_ROW = np.dtype([("index", float), ("density", complex, (2, 2, 2, 2))])
_DOUBLE = struct.Struct("d")
_KETS, _BRAS = [0, 1, 1, 0], [0, 1, 0, 1]  # The entries of a density matrix that are the means of the parts.


class LocalReader(ShortStrings):
    """The steps of a local reading, at any layer. They take views of the sites, in any order."""

    def __init__(self, header: Header, request: Request, quantities: Quantities, takes_digests: bool) -> None:
        super().__init__(header, request, quantities, takes_digests)
        self.item_count = header.site_count + len(self.pairs)
        self._qubit_sites, self._pair_sites = np.array([*self.qubits], int), np.array([*self.pairs], int)
        self._all_sites = list(range(header.site_count))
        self._probed_sites = np.array(self._probed_bonds, int)
        self.wanted = (
            Wanted.TOTALS | Wanted.BLOCK_WEIGHTS * bool(self.qubits) | Wanted.ENTROPY * request.entropies
        )
        # For the native loop, by site. It has no rows for a spectrum, and gives a view instead.
        self.wanted_of_each = np.full(header.site_count, self.wanted, np.uint8)
        self.wanted_of_each[self._pair_sites] += int(Wanted.LEFT_OF_PAIR)
        self.wanted_of_each[self._pair_sites + 1] += int(Wanted.RIGHT_OF_PAIR)
        self.wanted_of_each[[bond + 1 for bond in self._spectrum_bonds]] = Wanted.NOTHING
        self.wanted_at_checks = self.wanted_of_each + np.uint8(Wanted.WITH_CUTS) * (self.wanted_of_each > 0)

    def visits(self, index: int) -> int:
        return 0

    def read_views(self, views: Views, threads: int) -> StepDone:
        alone, pairs = views.alone, zip(views.lefts, views.rights, strict=True)
        given = alone + [view for pair in pairs for view in pair]
        found = results_of(rows_of(given, len(alone), self.wanted, threads))
        return StepDone(found=found + self._beside_rows(alone))

    def of_header(self, view: SiteView, block_rows: bytes) -> list[PartialResult]:
        """For a spread site before the last layer, whose blocks were read elsewhere (by_blocks.py)."""
        index, _, _, schmidt, record, axis = view
        blank = BlockTensor.of_matrix(np.zeros((len(schmidt) // 8, 1)))
        rows = rows_of([(index, blank.table, blank.data, schmidt, record, axis)], 1, self.wanted, 1)
        return results_of(rows._replace(of_blocks=block_rows)) + self._beside_rows([view])

    def _beside_rows(self, alone: list[SiteView]) -> list[PartialResult]:
        found = self._cuts_of((view[INDEX], cuts_in(view[RECORD])) for view in alone)
        for view in alone if self._takes_digests else ():
            found.append(PartialResult(Topic.DIGESTS, view[INDEX], 0, site_digest(site_of(view))))
        for view in alone if self._spectrum_bonds else ():
            if view[INDEX] - 1 in self._spectrum_bonds:
                descending = sorted(np.frombuffer(view[SCHMIDT]).tolist(), reverse=True)
                found.append(PartialResult(Topic.SCHMIDT_VALUES, view[INDEX], 0, msgpack.encode(descending)))
        return found

    def gather(self, found: Mapping[Topic, list[bytes]]) -> OfSites:
        sites = _in_order(found[Topic.SUMMARIES], _SITE_ROW)
        assert sites["index"].tolist() == self._all_sites, "a site was read twice"
        spectra = map(msgpack.decode, found[Topic.SCHMIDT_VALUES])
        means, probed = self._means(found, sites) if self.qubits else (np.empty(0), np.empty(0))
        return OfSites(
            dict(zip(SUMMARY_COLUMNS, sites["summary"].T, strict=True)),
            means,
            probed,
            sites["entropy"][1 : 1 + len(self._entropy_bonds)].tolist(),
            dict(zip(sorted(self._spectrum_bonds), spectra, strict=True)),
        )

    def _means(self, found: Mapping[Topic, list[bytes]], sites: Array) -> tuple[Array, Array]:
        blocks, axes = _in_order(found[Topic.QUBITS], BLOCK_ROW), sites["axis"]
        anchors = ANCHOR_FACTOR * np.square(sites["summary"][:, _DISCARDED])
        densities = np.zeros((2, len(axes), 2, 2), complex)
        arrays = anchors.ctypes.data, (address := densities.ctypes.data), address + densities.nbytes // 2
        raise_if_failed(kernel.follow_sectors(blocks.ctypes.data, len(blocks), len(axes), *arrays))
        plain, followed = normalised(one_qubit_paulis(densities.reshape(-1, 2, 2))).reshape(2, -1, 4)
        followed[np.isnan(plain)] = np.nan
        pairs, shifts = np.empty((0, 4, 4)), np.empty(0)
        if self.pairs:
            rows = _in_order(found[Topic.PAIRS], PAIR_ROW)
            assert np.array_equal(rows["index"], self._pair_sites), "a pair was read twice"
            pairs = _pair_paulis(rows["density"])
        if self._probed_bonds:
            _, x, y, z = (followed - plain).T
            by_site = np.sqrt(x * x + y * y + z * z) / 2  # As a weight, which moves a Pauli by twice itself.
            shifts = np.maximum(by_site[self._probed_sites], by_site[self._probed_sites + 1])
        return self._in_one_row(followed[self._qubit_sites], pairs, axes[self._qubit_sites], shifts)


def rows_of(views: list[SiteView], alone_count: int, wanted: Wanted, threads: int) -> Found:
    """The first so many views are read alone, and the rest in pairs."""
    *rows, failure = kernel.on_a_core(
        threads, kernel.read_views, views, alone_count, wanted, threads, granted_bytes()
    )
    raise_if_failed(failure)
    return Found(*rows)


def results_of(rows: Found) -> list[PartialResult]:
    """Each has the name of the site with which its first row begins."""
    results = []
    if rows.of_sites:
        first, count = int(_DOUBLE.unpack_from(rows.of_sites)[0]), len(rows.of_sites) // _SITE_ROW.itemsize
        results.append(PartialResult(Topic.SUMMARIES, first, count, rows.of_sites))
        results.append(PartialResult(Topic.QUBITS, first, 0, rows.of_blocks))
    if rows.of_pairs:
        first, count = int(_DOUBLE.unpack_from(rows.of_pairs)[0]), len(rows.of_pairs) // PAIR_ROW.itemsize
        results.append(PartialResult(Topic.PAIRS, first, count, rows.of_pairs))
    return results


def own_halves(site: Site) -> list[Crossed]:
    """What stands in for both traversals where a walk begins or ends: the environments Λ² and 1."""
    tensor, (left_sizes, right_sizes, places) = site.tensor, site.tensor.pattern
    widths = [0] * len(left_sizes)
    for left, _, right in places:
        widths[left] += 2 * right_sizes[right]
    claim(16 * tensor.data.size)
    # By parts, because NumPy rounds a complex product differently on different processors.
    parts = np.repeat(site.schmidt * site.schmidt, np.repeat(widths, left_sizes))
    parts *= np.ascontiguousarray(tensor.data).view(tensor.data.real.dtype)
    spend(parts.nbytes)
    return [
        Crossed(True, BlockTensor(tensor.shape, tensor.table, parts.view(complex))),
        Crossed(True, tensor),
    ]


def _in_order(found: list[bytes], row: np.dtype[np.void]) -> Array:
    """The rows that all steps have found, by site. Those of one site keep their order."""
    rows = np.frombuffer(b"".join(found), row)
    return rows.take(rows["index"].argsort(kind="stable"))


def _pair_paulis(densities: Array) -> Array:
    """From [pair, left ket, left bra, right ket, right bra], of which the kernel has filled in only half."""
    for right in (0, 1):
        densities[:, 1, 0, right, right] = densities[:, 0, 1, right, right].conj()
    densities[..., 1, 0] = densities[..., 0, 1].swapaxes(1, 2).conj()
    return paulis_of_parts(densities[:, _KETS, _BRAS][:, :, _KETS, _BRAS])
