"""The leader reads files on another thread, so that a slow disk cannot hold up its ticks."""

from bondchain.protocol.effects import Clock, Emit
from bondchain.protocol.tasks import Task

RETRY_READ_S = 0.5
FIRST_PATIENCE_S = 30.0


class BackgroundRead:
    """One read at a time. One that fails may be tried again soon.

    A read may also never return. Another then takes its place, and is given twice as long, so that they do
    not pile up.
    """

    def __init__(self, clock: Clock, emit: Emit) -> None:
        self._clock, self._emit = clock, emit
        self._task: Task | None = None
        self._next_try_s, self._patience_s = 0.0, FIRST_PATIENCE_S

    @property
    def may_begin(self) -> bool:
        return self._clock.now_s >= self._next_try_s

    def begin(self, task: Task) -> None:
        self._task, self._next_try_s = task, self._clock.now_s + self._patience_s
        self._patience_s *= 2
        self._emit(task)

    def finish(self, task: Task, result: object) -> bool:
        """Say whether the result can be used. An error that is not the disk's or the memory's is raised."""
        if task is not self._task:
            return False
        has_failed = isinstance(result, Exception)
        self._task, self._patience_s = None, FIRST_PATIENCE_S
        self._next_try_s = self._clock.now_s + (RETRY_READ_S if has_failed else 0.0)
        if isinstance(result, Exception) and not isinstance(result, OSError | MemoryError):
            raise result
        return not has_failed
