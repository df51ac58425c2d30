"""Visit the states of a computation from the last to the first, within a limit on memory.

As long as they fit, all are kept. Otherwise only every second one is, or every fourth and so on, and the
stretch between two of those is computed again when its turn comes, in the same way (Griewank 1992).
"""

from collections.abc import Callable, Iterator
from typing import TypeVar

from bondchain.errors import Outgrown
from bondchain.system.memory import ensure_room

ENOUGH_BYTES = 2**30  # To keep more states would save little time.

State = TypeVar("State")


def backwards(
    first: State,
    step: Callable[[State, int], State],
    count: int,
    size_of: Callable[[State], int],
    room_bytes: int,
) -> Iterator[State]:
    """The states after `count` steps, after one less, and so on to `first`. No step may change a state.

    They take about `room_bytes` at most, or one state for each halving of the count if that is more.
    """

    def between(first: State, start: int, stop: int, room_bytes: int) -> Iterator[State]:
        kept, stride, state, held = {start: (first, 0)}, 1, first, 0
        for time in range(start + 1, stop + 1):
            state = step(state, time - 1)
            if (time - start) % stride == 0:
                kept[time] = state, size_of(state)
                held += kept[time][1]
            # Once there are stretches, half of the room is left for them.
            while held > room_bytes // min(stride, 2) and len(kept) > 2 and 2 * stride < stop - start:
                stride *= 2
                kept = {at: each for at, each in kept.items() if (at - start) % stride == 0}
                held = sum(size for _, size in kept.values())
        if stop not in kept:
            yield state
            stop -= 1
        del state
        while kept:
            time, (first, size) = kept.popitem()
            yield from between(first, time, stop, room_bytes - held) if stop > time else [first]
            stop, held = time - 1, held - size

    return between(first, 0, count, room_bytes)


def allowed_bytes(limit_bytes: int | None) -> int:
    """What is free now, within any limit of the caller's."""
    return min(free_bytes := ensure_room(0), limit_bytes or free_bytes)


def check_room(needed_bytes: int, most_bytes: int) -> None:
    if needed_bytes > most_bytes:
        sizes = f"{needed_bytes / 2**20:,.1f} MiB are needed, and {most_bytes / 2**20:,.1f} can be had"
        raise Outgrown(f"{Outgrown.OPENING}: {sizes}.", "lower the bond cap, or allow more memory.")
