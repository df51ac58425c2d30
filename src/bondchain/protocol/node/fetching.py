"""Fetching excerpts of bundles from their holders, of which this node may be one.

The memory for them is found first, and stays promised until they have come, as for sites (intake.py). Holders
need neither a thread nor memory in order to answer, so no promise waits for another.
"""

import math
from collections import defaultdict
from collections.abc import Callable, Sequence
from itertools import count, islice

from msgspec import Struct

from bondchain.mps.spread.bundles import Excerpt
from bondchain.mps.spread.header import Bundle
from bondchain.mps.tensor import Array
from bondchain.protocol.groups import Blocks, FetchBlocks, Lane
from bondchain.protocol.node.bundles import names_by_holder
from bondchain.protocol.node.context import NodeContext
from bondchain.protocol.node.group_links import GroupLinks
from bondchain.protocol.node.intake import REFUSED_FOR_S
from bondchain.protocol.node.link import UNASKED_PAYLOAD_BYTES
from bondchain.protocol.tasks import FindRoomForBlocks

LEAST_TIMED_S = 0.5  # The clock moves by ticks.
FADING = 0.95
UNMEASURED_BYTES_PER_S = 1.25e9  # Links are measured within seconds of a node's start, unless it is busy.

TakeBlocks = Callable[[int, list[Array]], None]  # Of the excerpt with this number.


class _Awaited(Struct):
    fetches: dict[str, FetchBlocks]  # By holder. Empty once they are sent.
    take: TakeBlocks
    lacking_count: int  # Of excerpts.
    lacking_bytes: int  # Of those that other nodes hold.
    urgency: float  # If somebody waits for it.
    refused_since_s: float | None = None
    sent_s: float = 0.0
    size_bytes: int = 0  # What was lacking then.


class BlockFetcher:
    def __init__(self, node: NodeContext, run: str, links: GroupLinks) -> None:
        self._node, self._run, self._links = node, run, links
        self._wanted: dict[int, _Awaited] = {}  # By token.
        self._tokens = count()
        self._refused: list[FindRoomForBlocks] = []  # They are tried again at the next tick.
        # The best that long fetches have lately shown. A busy machine's own measurement is often half of
        # that.
        self.bytes_per_s = 0.0

    def fetch(
        self,
        excerpts: Sequence[Excerpt],
        urgency: float,
        take: TakeBlocks,
        gathered: tuple[Bundle, ...] = (),
        lane: Lane = "blocks",
    ) -> int:
        """Gives a token. For a `Gather`, each holder of `gathered` is told, even if it is to send nothing."""
        token, names, by_holder = next(self._tokens), names_by_holder(gathered), defaultdict(list)
        for excerpt in excerpts:
            by_holder[excerpt.holder].append(excerpt)
        fetches = {
            holder: FetchBlocks(token, tuple(by_holder[holder]), urgency, names.get(holder, ()), lane)
            for holder in (*by_holder, *names)
        }
        size_bytes = sum(each.size_bytes for each in excerpts if each.holder != self._node.name)
        wanted = _Awaited(
            fetches, take, len(excerpts), size_bytes, urgency if lane == "blocks" else -math.inf
        )
        if excerpts:
            self._wanted[token] = wanted
        if size_bytes > UNASKED_PAYLOAD_BYTES:
            self._node.effects.append(FindRoomForBlocks(token, run=self._run, memory_bytes=size_bytes))
        else:
            self._send(wanted)
        return token

    def call_off(self, token: int) -> None:
        self._wanted.pop(token, None)

    def call_off_all(self) -> None:
        self._wanted.clear()

    def take(self, holder: str, blocks: Blocks) -> None:
        if (wanted := self._wanted.get(blocks.token)) is None:
            return
        wanted.lacking_count -= len(blocks.piece_counts)
        wanted.lacking_bytes -= blocks.cargo.size_bytes * (holder != self._node.name)
        if not wanted.lacking_count:
            del self._wanted[blocks.token]
            if (took_s := self._node.clock.now_s - wanted.sent_s) >= LEAST_TIMED_S:
                self.bytes_per_s = max(wanted.size_bytes / took_s, FADING * self.bytes_per_s)
        pieces = iter(blocks.cargo.pieces)
        for number, piece_count in blocks.piece_counts:
            wanted.take(number, list(islice(pieces, piece_count)))

    def can_bear_refusal(self, task: FindRoomForBlocks) -> bool:
        wanted = self._wanted.get(task.token)
        since_s = wanted.refused_since_s if wanted else None
        return since_s is None or self._node.clock.waited_s(since_s) < REFUSED_FOR_S

    def finish(self, task: FindRoomForBlocks, is_found: bool) -> None:
        if (wanted := self._wanted.get(task.token)) is None:
            return
        if is_found:
            self._send(wanted)
            return
        if wanted.refused_since_s is None:
            wanted.refused_since_s = self._node.clock.now_s
        self._refused.append(task)

    def tick(self) -> None:
        refused, self._refused = self._refused, []
        self._node.effects += refused

    @property
    def link_bytes_per_s(self) -> float:
        link = self._node.link
        return max(link.bytes_per_s, self.bytes_per_s) if link else UNMEASURED_BYTES_PER_S

    @property
    def is_waiting_for_room(self) -> bool:
        return any(wanted.fetches for wanted in self._wanted.values())

    @property
    def most_urgency(self) -> float:
        """Of the blocks that are on their way here."""
        coming = (each for each in self._wanted.values() if each.lacking_bytes and not each.fetches)
        return max((each.urgency for each in coming), default=-math.inf)

    @property
    def promised_bytes(self) -> int:
        return sum(max(0, wanted.lacking_bytes) for wanted in self._wanted.values() if not wanted.fetches)

    def _send(self, wanted: _Awaited) -> None:
        fetches, wanted.fetches = wanted.fetches, {}
        wanted.sent_s, wanted.size_bytes = self._node.clock.now_s, wanted.lacking_bytes
        for holder, fetch in fetches.items():
            self._links.send(holder, fetch)
