"""Making the status of a finished run agree with its result.

If its timeline lacks the last numbers, they come from the reading that its result has too. A leader makes
frames from the nodes' reports. There are none if the run finds its final point on the disks.
"""

from collections.abc import Callable, Sequence
from typing import NamedTuple, Self

import numpy as np
from msgspec import Struct, msgpack
from msgspec.structs import replace

from bondchain.protocol.ledger import Ledger
from bondchain.protocol.messages import profile
from bondchain.reference.fingerprint import own_arithmetic
from bondchain.results.arithmetic import Scope, part_for
from bondchain.results.ladder import Climb
from bondchain.results.result import Frame
from bondchain.schemas.status import Status
from bondchain.service.saved_copy import SavedCopy


class PointTotals(Struct):
    """The fields of a `Point` that a frame has too."""

    gate_index: int = 0
    truncation_error: float = 0.0
    log_fidelity_pessimistic: float | None = None
    bond_dimensions: tuple[int, ...] = ()


def read_totals(copies: Sequence[SavedCopy]) -> PointTotals:
    """Of the point in the only one of these, with the profile of its bonds."""
    totals = msgpack.decode(copies[0].read(), type=PointTotals)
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


def without_unsure_verdict(status: Status, ledger: Ledger) -> Status:
    """Status calls a tolerance met only if the result surely does.

    A result gets this installation's bars, and may have lost one in an earlier series (results/joining.py).
    """
    if not (status.climb and status.climb.tolerance_met):
        return status
    used, own = status.arithmetic or "", own_arithmetic(Scope.RESULTS)
    has_same_rules = part_for(Scope.RESULTS, used) == part_for(Scope.RESULTS, own)
    has_step = status.ladder and status.ladder.has_longer_step  # Only its result counts that error too.
    is_sure = has_same_rules and not (has_step or ledger.job(status.id).series_files)
    if has_step and has_same_rules:  # `accept` still tells at which rung the estimates have ended it.
        return replace(status, climb=replace(status.climb, tolerance_met=None))
    return status if is_sure else replace(status, climb=Climb(status.climb.rungs))
