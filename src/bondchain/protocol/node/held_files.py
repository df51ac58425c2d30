"""Saving through other machines, while this one's disk takes no writes.

When its orders say so, a node does not write the shards, points and batches of its runs. It *holds* each in
memory, under the name that it would have had, and serves it from there. The leader has two other machines
fetch it, and confirms it only once both list it, as it does any file. So a held file never counts as a copy.

To whoever asked for the write, it has simply succeeded. One that already hangs is overtaken in the same way.
"""

from collections.abc import Collection, Iterable
from copy import copy

from msgspec import Struct

from bondchain.mps.watch import Watch
from bondchain.protocol.messages import RunReport
from bondchain.protocol.node.context import NodeContext
from bondchain.protocol.tasks import HeldFile, HoldWork, TaskDone, WriteShard, WriteWork

NAMED_WITHIN_S = 10.0  # The checkpoints of a node's batches are reported only together.


class _Holding(Struct):
    file: HeldFile
    write: WriteWork
    awaited_until_s: float  # Until then it is kept although no report has named it yet.


class HeldFiles:
    def __init__(self, node: NodeContext) -> None:
        self._node = node
        self._by_name: dict[str, _Holding] = {}
        self._under_way: dict[HoldWork, WriteWork] = {}  # With the write that each stands in for.

    @property
    def names(self) -> tuple[str, ...]:
        return tuple(self._by_name)

    def find(self, name: str) -> HeldFile | None:
        """Any thread may ask."""
        return held.file if (held := self._by_name.get(name)) else None

    def stands_in_for(self, write: WriteWork) -> bool:
        return write in self._under_way.values()

    def in_place_of(self, write: WriteWork) -> HoldWork:
        hold = HoldWork(copy(write))
        hold.write.watch, self._under_way[hold] = Watch(), write
        return hold

    def finish(self, hold: HoldWork, result: HeldFile | Exception) -> TaskDone:
        """Returns the end of the write that it stood in for."""
        write = self._under_way.pop(hold)
        if isinstance(result, Exception):
            return TaskDone(write, result)
        self._keep(
            self._by_name
            | {result.name: _Holding(result, hold.write, self._node.clock.now_s + NAMED_WITHIN_S)}
        )
        return TaskDone(write, result.name)

    def let_go(self, reports: Iterable[RunReport], copied: Collection[str]) -> None:
        """Of the files that have their copies, and of those that no run wants saved any more."""
        if not self._by_name:
            return
        named = {
            name for each in reports for name in (*each.unsaved_files, *(shard.file for shard in each.shards))
        }
        kept = {}
        for name, held in self._by_name.items():
            if name in named:
                held.awaited_until_s = 0.0
            if name not in copied and (name in named or self._node.clock.now_s < held.awaited_until_s):
                kept[name] = held
        self._keep(kept)

    def _keep(self, by_name: dict[str, _Holding]) -> None:
        self._by_name = by_name
        self._node.held_shards = [
            each.write for each in by_name.values() if isinstance(each.write, WriteShard)
        ]
