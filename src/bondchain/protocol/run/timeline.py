"""A run's bond dimensions and cuts over time, for drawing. It is thinned out as it grows."""

import numpy as np
from msgspec import msgpack

from bondchain.mps.tensor import Array
from bondchain.protocol.layout import Layout
from bondchain.protocol.run.progress import Progress
from bondchain.results.result import Frame
from bondchain.system.shortage import packed

COLUMNS = 300
FRAMES = 120
SHORTEST_STEP_S = 0.1


def profile(bonds: Array) -> tuple[int, ...]:
    """The inner bonds. Of a long chain, only the largest in each of COLUMNS equal parts."""
    inner = bonds[1:-1]
    starts = np.unique(np.arange(COLUMNS) * len(inner) // COLUMNS)
    return tuple(np.maximum.reduceat(inner, starts).tolist())


def cuts_of(layout: Layout) -> tuple[int, ...]:
    return tuple(each.start for each in layout.ranges[1:])


def decode_frames(raw: bytes | None) -> list[Frame]:
    return msgpack.decode(raw, type=list[Frame]) if raw else []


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
        frame = Frame(
            wall_s,
            progress.gates_done,
            float(progress.discarded.sum()),
            profile(progress.bonds),
            cuts_of(layout),
            progress.log_fidelity_pessimistic,
        )
        self.frames.append(frame)
        if len(self.frames) > FRAMES:  # Drop the frame whose neighbours are closest in time.
            times = np.array([frame.time for frame in self.frames])
            del self.frames[1 + int(np.argmin(times[2:] - times[:-2]))]
