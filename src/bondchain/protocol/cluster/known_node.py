"""What the roster keeps of one node."""

import math

from msgspec import Struct

from bondchain.protocol.messages import Identity, Report, RunReport
from bondchain.protocol.placement.speeds import Worker


class KnownNode(Struct):
    report: Report
    runs: dict[str, RunReport]
    answered_s: float  # When it last showed that it hears us, as well as we hear it.
    earlier_lives: tuple[int, ...] = ()  # The last incarnations that this one has replaced.
    core_share: float | None = None  # The last that it has reported, however long ago.
    shut_out_s: float = -math.inf  # When we learned that it was revoked, if it answered until then.
    is_dead: bool = False  # See roster.py.
    excused_s: float = 0.0  # `answered_s` is so much later than the truth: see `Roster.excuse_long_step`.

    @property
    def identity(self) -> Identity:
        return self.report.identity

    @property
    def memory_bytes(self) -> int:
        measured = self.report.memory_bytes
        return self.identity.memory_bytes if measured is None else measured

    def as_worker(self) -> Worker:
        who, report = self.identity, self.report
        return Worker(
            who.name,
            who.machine,
            who.threads,
            self.memory_bytes,
            report.timings,
            report.link,
            who.arithmetic,
            who.guest,
            report.speed,
        )
