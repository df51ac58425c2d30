"""The pieces of readings that wait on a node, and running many small steps as one task.

At small bonds a step takes about as long as handing out its task, and a series has millions of steps. They
cannot simply be collected, because in a sweep each makes the next one ready. So pieces are filed by *window*,
a few neighbouring sites at one layer. A task takes all that waits in a window, follows the steps for as long
as they stay small and inside it, and gives back what is left.
"""

from collections import deque
from collections.abc import Iterator
from typing import NamedTuple

from bondchain.mps.readout import Piece, Reader, Step

WINDOW_SITES = 32
STEPS_IN_A_BATCH = 160  # Enough for a window's sweeps, lanes and findings. They take about 10 ms.
BATCH_BYTES = STEPS_IN_A_BATCH * 2**16  # What small steps may make between them.

Window = tuple[int, int]  # A layer, and the first site.
Inputs = tuple[Piece, ...]  # Of one step.
Waiting = dict[tuple[int, Step], Inputs]  # By site and step: those of a window's steps that lack some.


def window_of(piece: Piece) -> Window:
    return piece.layer, piece.site - piece.site % WINDOW_SITES


class WaitingPieces:
    def __init__(self, reader: Reader) -> None:
        self._reader = reader
        self._windows: dict[Window, Waiting] = {}
        self.ready: deque[Inputs] = deque()

    def __iter__(self) -> Iterator[Piece]:
        for waiting in self._windows.values():
            yield from pieces_in(waiting)
        for inputs in self.ready:
            yield from inputs

    def __bool__(self) -> bool:
        return bool(self._windows or self.ready)

    def add(self, piece: Piece) -> None:
        window = window_of(piece)
        waiting = self._windows.setdefault(window, {})
        if inputs := _complete(self._reader, waiting, piece):
            self.ready.append(inputs)
            if not waiting:
                del self._windows[window]

    def take_window(self, window: Window) -> tuple[list[Inputs], Waiting]:
        """Its steps that are next in line, and all that waits there."""
        ready = []
        while self.ready and window_of(self.ready[0][0]) == window:
            ready.append(self.ready.popleft())
        return ready, self._windows.pop(window, {})

    def put_back(self, window: Window, waiting: Waiting) -> None:
        if waiting:
            meanwhile, self._windows[window] = self._windows.get(window, {}), waiting
            for piece in pieces_in(meanwhile):
                self.add(piece)


class Outcome(NamedTuple):
    waiting: Waiting
    left_over: list[Piece]  # To be placed.
    progress: float  # See Reader.progress.


def run_small_steps(reader: Reader, sites: range, ready: list[Inputs], waiting: Waiting) -> Outcome:
    """The arguments stay as they are, since a task may be tried again."""
    queue, waiting, left_over = deque(ready), dict(waiting), list[Piece]()
    step_count, progress = 0, 0.0
    while queue:
        inputs = queue.popleft()
        if step_count == STEPS_IN_A_BATCH or not reader.is_small(inputs):
            left_over += inputs
            continue
        step_count, progress = step_count + 1, progress + reader.progress(inputs)
        made = reader.run(inputs)
        assert isinstance(made, list), "the step that makes a point is not small"
        for piece in made:
            if piece.site not in sites:
                left_over.append(piece)
            elif following := _complete(reader, waiting, piece):
                queue.append(following)
    return Outcome(waiting, left_over, progress)


def pieces_in(waiting: Waiting) -> list[Piece]:
    return [piece for inputs in waiting.values() for piece in inputs]


def _complete(reader: Reader, waiting: Waiting, piece: Piece) -> Inputs:
    """All the inputs of the piece's step, if it is the last of them. Otherwise it waits."""
    key = piece.site, piece.step
    inputs = (*waiting.pop(key, ()), piece)
    if len(inputs) == reader.input_count(piece.layer, *key):
        return inputs
    waiting[key] = inputs
    return ()
