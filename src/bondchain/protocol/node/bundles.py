"""The bundles that a node holds (mps/spread/header.py). It serves them to any reader, and then frees them.

A bundle is needed while a header names it, and by each `Gather` that has set out from that header. The first
ends with a `Release`, which says how many of the second there were. Their fetches may come before it or
after. Parts and moves need no count, since whoever has the header releases nothing before they have ended.
"""

from collections.abc import Iterator

from msgspec import Struct

from bondchain.mps.spread.bundles import Excerpt, cut
from bondchain.mps.spread.header import Bundle, BundleName
from bondchain.mps.tensor import Array
from bondchain.protocol.groups import Blocks, Cargo, FetchBlocks, Release, TryName
from bondchain.protocol.node.group_links import GroupLinks

# Smaller excerpts share a cargo. A larger cargo would cost no less, and its first ones would wait for the
# rest.
CARGO_BYTES = 2**20


class _Held(Struct):
    entries: Array
    written_in: TryName | None
    header_count: int = 0  # It is two if a bundle has moved back here before its first `Release` has come.
    awaited_gathers: int = 0  # Negative while fetches are ahead of the `Release`.


class Bundles:
    def __init__(self, links: GroupLinks) -> None:
        self._links = links
        self.held: dict[BundleName, _Held] = {}
        self.size_bytes = 0
        # The entries of whole sites, while this node's gates read them. They are counted as sites.
        self.of_whole_sites: dict[BundleName, Array] = {}

    def hold(
        self, name: BundleName, entries: Array, written_in: TryName | None, gather_count: int = 0
    ) -> None:
        """`gather_count` is for a bundle that has moved here. So many gathers have gone to other holders."""
        if name not in self.held:
            self.held[name] = _Held(entries, written_in)
            self.size_bytes += entries.nbytes
        self.held[name].header_count += 1
        self.held[name].awaited_gathers -= gather_count

    def send_release(self, bundles: tuple[Bundle, ...], gather_count: int) -> None:
        for holder, names in names_by_holder(bundles).items():
            self._links.send(holder, Release(names, gather_count))

    def release(self, release: Release) -> None:
        for name in release.names:
            self.held[name].header_count -= 1
            self._count_gathers(name, release.gather_count)

    def drop(self, dropped: TryName) -> None:
        for name in [name for name, held in self.held.items() if held.written_in == dropped]:
            self._free(name)

    def serve(self, reader: str, fetch: FetchBlocks) -> None:
        """Bundles that are gone were wanted by a part that has been dropped."""
        if all(each.bundle in self.held or each.bundle in self.of_whole_sites for each in fetch.excerpts):
            for excerpts in _in_cargoes(fetch.excerpts):
                cuts = [cut(self._entries(each.bundle), each) for each in excerpts]
                counts = tuple((each.number, len(own)) for each, own in zip(excerpts, cuts, strict=True))
                cargo = Cargo([piece for own in cuts for piece in own], fetch.urgency)
                self._links.send(reader, Blocks(fetch.token, counts, cargo), fetch.lane)
        for name in fetch.gathered:
            self._count_gathers(name, -1)

    def _entries(self, name: BundleName) -> Array:
        return self.held[name].entries if name in self.held else self.of_whole_sites[name]

    def _count_gathers(self, name: BundleName, count: int) -> None:
        held = self.held[name]
        held.awaited_gathers += count
        if not (held.header_count or held.awaited_gathers):
            self._free(name)

    def _free(self, name: BundleName) -> None:
        self.size_bytes -= self.held.pop(name).entries.nbytes


def names_by_holder(bundles: tuple[Bundle, ...]) -> dict[str, tuple[BundleName, ...]]:
    holders = dict.fromkeys(bundle.holder for bundle in bundles)
    return {holder: tuple(each.name for each in bundles if each.holder == holder) for holder in holders}


def _in_cargoes(excerpts: tuple[Excerpt, ...]) -> Iterator[list[Excerpt]]:
    together: list[Excerpt] = []
    for excerpt in excerpts:
        together.append(excerpt)
        if sum(each.size_bytes for each in together) >= CARGO_BYTES:
            yield together
            together = []
    if together:
        yield together
