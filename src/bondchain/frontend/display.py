"""The progress display: live on a terminal or in a notebook, and plain lines anywhere else."""

import math
import time
import warnings
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from datetime import timedelta
from importlib import import_module
from itertools import pairwise
from typing import IO, Any, Self

from rich.console import Console, RenderableType
from rich.live import Live
from rich.progress_bar import ProgressBar
from rich.table import Table
from rich.text import Text

from bondchain.mps.fidelity import is_doubtful
from bondchain.results.ladder import Climb, Ladder, describe_limits
from bondchain.results.tables import describe_climb
from bondchain.schemas.long_task import LongTask
from bondchain.schemas.status import Status
from bondchain.system.rate import MovingRate

DRAW_EVERY_S = 0.1
LINE_EVERY_S = 5.0
RATE_WINDOW_S = 30.0
QUIET_START_S = 3.0  # A new run that waits or lasts no longer than this is not worth a line.
BARS = "▁▂▃▄▅▆▇█"


class _LossyStream:
    """Drops what cannot be written. A closed terminal or a full log must not cost a run its result."""

    def __init__(self, stream: IO[str]) -> None:
        self._stream = stream

    def write(self, text: str) -> None:
        with suppress(OSError):
            self._stream.write(text)

    def flush(self) -> None:
        with suppress(OSError):
            self._stream.flush()

    def __getattr__(self, name: str) -> Any:
        return getattr(self._stream, name)


class _LossyConsole(Console):
    @property  # type: ignore[misc]
    def file(self) -> Any:
        return _LossyStream(super().file)


class Display:
    """Draws nothing until it has something to show."""

    def __init__(self, quiet: bool = False) -> None:
        self._console = _LossyConsole(stderr=True, highlight=False, markup=False, soft_wrap=True, quiet=quiet)
        self._live = Live(console=self._console, auto_refresh=False)
        self._cell: Any = None  # The notebook's output that is being redrawn.
        self._gate_rate = MovingRate(RATE_WINDOW_S)
        self._drawn_s, self._printed_s = -math.inf, time.monotonic() + QUIET_START_S - LINE_EVERY_S
        self._news: set[str] = set()  # The warnings, and reasons to wait, of the last statuses.
        self._said_once: set[object] = set()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._live.stop()

    def say(self, line: str, style: str = "") -> None:
        self._console.print(line, style=style)

    def advise(self, line: str) -> None:
        """Tell of a far quicker way, if there is one. A caller that shows no progress gets a warning."""
        if line and self._console.quiet:
            warnings.warn(line, stacklevel=1)
        elif line:
            self.say(line, "yellow")

    @contextmanager
    def compiling(self) -> Iterator[None]:
        """Only a terminal is told: compiling takes seconds at most, and has no progress to show."""
        if self._console.is_terminal and not self._console.quiet:
            self._draw(Text("compiling"))
        yield
        self._live.update("")

    def show(self, status: Status) -> None:
        self._tell_news(status)
        done, total, outlook = status.gates_done, status.gate_count, describe_phase(status)
        note, picture = _describe_placement(status), _draw_bonds(status, self._width)
        self.update(done, total, status.largest_bond, status.truncation_error, note, picture, outlook)
        if done < total and not status.ladder:
            self.warn_of_truncation(status.log_fidelity_pessimistic or 0.0)

    def _tell_news(self, status: Status) -> None:
        """Each restart, and each warning or reason to wait when it first appears."""
        news = {f"warning: {warning}" for warning in status.warnings}
        # Every run waits for a moment at its start, and a job with members does so before each of them.
        was_interrupted = status.attempt and not (status.ladder or status.member_count)
        has_waited = was_interrupted or time.time() - status.submitted_at > QUIET_START_S
        if status.state in ("paused", "queued") and has_waited:
            news.add(f"{status.state}: {status.reason}")
        self.tell_of_climb(status.run, status.ladder, status.climb)
        if status.restart_count:
            members, gate = status.saved_members, f"gate {status.saved_gate_index or 0:,}"
            line = f"resumed from {members if status.member_count else gate}"
            self._say_once((status.run, status.restart_count), line, "yellow")
        for line in sorted(news - self._news):
            self.say(line, "yellow")
        self._news = news

    def tell_of_climb(self, run: str, ladder: Ladder | None, climb: Climb | None) -> None:
        """The answer so far and the likely cost of going on, whenever a rung has ended."""
        if ladder and ladder.tolerance and climb:
            for line in describe_climb(climb):
                self._say_once((run, line), line)

    def offer(self, line: str) -> None:
        """Say once what the user may do now."""
        self._say_once(line, line, "bold")

    def has_offered(self, line: str) -> bool:
        return line in self._said_once and not self._console.quiet

    def warn_of_truncation(self, log_fidelity_pessimistic: float) -> None:
        """Once, and while there is still time to be saved by starting again."""
        if is_doubtful(log_fidelity_pessimistic):
            line = (
                "warning: truncation may have taken most of the state; a larger bond cap may be needed, "
                "or a lower threshold"
            )
            self._say_once(line, line)

    def _say_once(self, key: object, line: str, style: str = "") -> None:
        if key not in self._said_once:
            self._said_once.add(key)
            self.say(line, style)

    def update(
        self,
        done: int,
        total: int,
        bond: int,
        error: float,
        note: str = "",
        picture: str = "",
        outlook: str | None = None,
    ) -> None:
        """Without an `outlook` from a leader, the time left is guessed from the rate of gates."""
        now_s = time.monotonic()
        self._gate_rate.add(now_s, done)
        parts = [f"{done:,}/{total:,} gates"]
        if left_s := self._gate_rate.time_for_s(total - done):
            parts.append(f"{self._gate_rate.per_s:,.0f}/s")
            outlook = f"about {_duration(left_s)} left" if outlook is None else outlook
        parts += [outlook or "", f"bond {bond}, truncation error {error:.2e}" if bond else "", note]
        line = ", ".join(filter(None, parts))
        is_live = (self._console.is_terminal or self._console.is_jupyter) and not self._console.quiet
        if is_live and now_s - self._drawn_s >= DRAW_EVERY_S:
            self._drawn_s = now_s
            self._draw(ProgressBar(total or 1, done), Text(picture, "cyan"), Text(line))
        elif not is_live and now_s - self._printed_s >= LINE_EVERY_S and done:
            self._printed_s = now_s
            self.say(line)

    def finish(self) -> None:
        """Clear the bar away, as the result says it all."""
        self._live.update("")
        if self._cell:
            self._cell.update(Text(""))

    @property
    def _width(self) -> int:
        """With room for a ^C, which would otherwise push the picture down a line."""
        return max(1, self._console.width - 2)

    def _draw(self, *rows: RenderableType) -> None:
        grid = Table.grid()
        grid.width = self._width
        for row in rows:
            grid.add_row(row)
        if not self._console.is_jupyter:
            self._live.start()
            self._live.update(grid, refresh=True)
        elif self._cell:
            self._cell.update(grid)
        else:  # Rich's own live display would need ipywidgets.
            self._cell = import_module("IPython.display").display(grid, display_id=True)


def _describe_placement(status: Status) -> str:
    """Such as "4 nodes, gate 8,000 saved on two machines"."""
    parts = [{0: status.state, 1: "1 node"}.get(len(status.nodes), f"{len(status.nodes)} nodes")]
    if status.ladder:
        parts.append(describe_limits(status.max_bond, (status.climb or Climb()).next_threshold))
    if status.member_count:
        parts.append(f"{status.saved_members} saved")
    elif status.saved_gate_index is not None:
        parts.append(f"gate {status.saved_gate_index:,} saved on {where_saved(status)}")
    return ", ".join(parts)


def where_saved(status: Status) -> str:
    return {0: "no disk in reach", 1: "one disk only"}.get(status.saved_on_machines, "two machines")


def describe_phase(status: Status) -> str:
    """Such as "reading 40%, about 0:00:12 left". Gates are counted elsewhere, so their phase is not named."""
    words = [] if status.phase in (None, "gates") else [f"{status.phase} {status.phase_done:.0%}"]
    if status.long_tasks and status.long_tasks[0].elapsed_s >= LINE_EVERY_S:
        words.append(describe_long_task(status.long_tasks[0]))
    if status.time_left_s is not None:
        words.append(f"{'at least' if status.is_slowing else 'about'} {_duration(status.time_left_s)} left")
    return ", ".join(words)


def describe_long_task(task: LongTask) -> str:
    """Such as "gate at site 17 is 40% done after 0:01:05"."""
    return f"{task.work} at site {task.site} is {task.done:.0%} done after {_duration(task.elapsed_s)}"


def describe_last_checkpoint(status: Status | None, within_s: float) -> str:
    """What an interrupted run waits for, and what it would lose by not waiting."""
    words = [f"Taking a checkpoint, for at most {within_s:.0f} s."]
    if status and status.long_tasks:
        words.append(f"It waits for work under way: the {describe_long_task(status.long_tasks[0])}.")
    loss = f", and lose {_duration(status.unsaved_s)} of work" if status and status.unsaved_s >= 1 else ""
    return " ".join([*words, f"Interrupt again to stop without it{loss}."])


def _duration(seconds: float) -> timedelta:
    return timedelta(seconds=round(min(seconds, 1e9)))


def _draw_bonds(status: Status, width: int) -> str:
    """The bond profile on a logarithmic scale, with a mark under each cut."""
    if not (bonds := status.bonds):
        return "\n"
    columns = min(width, len(bonds))
    edges = [column * len(bonds) // columns for column in range(columns + 1)]
    heights = [max(bonds[start:stop]) for start, stop in pairwise(edges)]
    full_height, top = max(2, min(status.max_bond, 2 * max(heights))), len(BARS) - 1
    bars = [BARS[min(top, round(top * math.log(height, full_height)))] for height in heights]
    marked = {min(columns - 1, (cut - 1) * columns // (status.site_count - 1)) for cut in status.cuts}
    marks = ["╵" if column in marked else " " for column in range(columns)]
    return "".join([*bars, "\n", *marks])
