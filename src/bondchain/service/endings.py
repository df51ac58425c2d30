"""The last numbers of a finished run whose timeline lacks them, from the reading that its result has too.

A leader makes frames from the nodes' reports. There are none if the run finds its final point on the disks.
"""

import mmap
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple, Self

import numpy as np
from msgspec import Struct, msgpack

from bondchain.protocol.ledger import Ledger
from bondchain.protocol.messages import profile
from bondchain.results.result import Frame


class PointTotals(Struct):
    """The fields of a `Point` that a frame has too."""

    gate_index: int = 0
    truncation_error: float = 0.0
    log_fidelity_pessimistic: float | None = None
    bond_dimensions: tuple[int, ...] = ()


def read_totals(path: Path) -> PointTotals:
    """With the profile of its bonds. A point may have hundreds of megabytes, so it is only mapped."""
    with path.open("rb") as file, mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as mapped:
        totals = msgpack.decode(mapped, type=PointTotals)
    totals.bond_dimensions = profile(np.array([1, *(totals.bond_dimensions or [1]), 1]))
    return totals


class FinalPoint(NamedTuple):
    file: str
    gate_index: int
    ended_at: float

    @classmethod
    def of(cls, ledger: Ledger, job: str) -> Self | None:
        """That of the job's main run. None unless that is of one chain, and is done."""
        run = ledger.main_run(job)
        saved = ledger.saved[run.id]
        if run.phase != "done" or not saved.is_read:
            return None
        return cls(saved.points[-1].file, run.final_gate_count, run.ended_at or 0.0)

    def is_last_of(self, frames: list[Frame]) -> bool:
        return bool(frames) and frames[-1].gates_done == self.gate_index

    def complete(self, frames: list[Frame], read: Callable[[str], PointTotals | None]) -> list[Frame] | None:
        """The frames, ending at this point. None if that takes its file, which cannot be read."""
        if self.is_last_of(frames):
            return frames
        if (totals := read(self.file)) is None:
            return None
        gates, error, log_fidelity = (
            totals.gate_index,
            totals.truncation_error,
            totals.log_fidelity_pessimistic,
        )
        before = (each for each in frames if each.gates_done < gates and each.time < self.ended_at)
        return [*before, Frame(self.ended_at, gates, error, totals.bond_dimensions, (), log_fidelity)]
