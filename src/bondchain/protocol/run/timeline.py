"""A run's bond dimensions and cuts over time, for drawing. It is thinned out as it grows."""

from collections.abc import Iterable

import numpy as np
from msgspec import msgpack

from bondchain.protocol.layout import Layout
from bondchain.protocol.messages import RunReport, profile
from bondchain.protocol.run.progress import Progress
from bondchain.results.result import Frame
from bondchain.system.shortage import packed

FRAMES = 120
SHORTEST_STEP_S = 0.1


def cuts_of(layout: Layout) -> tuple[int, ...]:
    return tuple(each.start for each in layout.ranges[1:])


def decode_frames(raw: bytes | None) -> list[Frame]:
    """Earlier releases stored frames with no gates while the nodes were loading. Those are left out."""
    frames = msgpack.decode(raw, type=list[Frame]) if raw else []
    return frames[:1] + [each for each in frames[1:] if each.gates_done or not frames[-1].gates_done]


class Timeline:
    def __init__(self, stored: bytes | None) -> None:
        self.frames = decode_frames(stored)

    def encode(self) -> bytes:
        return bytes(packed(self.frames))

    def is_due(self, wall_s: float) -> bool:
        if not self.frames:
            return True
        span_s = self.frames[-1].time - self.frames[0].time
        return abs(wall_s - self.frames[-1].time) >= max(SHORTEST_STEP_S, span_s / FRAMES)

    def add(self, wall_s: float, progress: Progress, layout: Layout) -> None:
        if not progress.is_measured:
            return
        frame = Frame(
            wall_s,
            progress.gates_done,
            float(progress.discarded.sum()),
            profile(progress.bonds),
            cuts_of(layout),
            progress.log_fidelity_pessimistic,
        )
        self._append(frame)

    def end_early(self, wall_s: float, gate_index: int, reports: Iterable[RunReport], layout: Layout) -> None:
        """The sites have run ahead of the reading that stopped the run. Those gates are no part of it."""
        self.frames = [frame for frame in self.frames if frame.gates_done < gate_index]
        endings = (each.ending for each in reports if each.ending and each.ending.gate_index == gate_index)
        if ending := next(endings, None):
            error, log_fidelity = ending.truncation_error, ending.log_fidelity_pessimistic
            self._append(Frame(wall_s, gate_index, error, ending.bonds, cuts_of(layout), log_fidelity))

    def _append(self, frame: Frame) -> None:
        self.frames.append(frame)
        if len(self.frames) > FRAMES:  # Drop the frame whose neighbours are closest in time.
            times = np.array([frame.time for frame in self.frames])
            del self.frames[1 + int(np.argmin(times[2:] - times[:-2]))]
