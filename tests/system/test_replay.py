import weakref

import pytest

from bondchain.system.replay import backwards


class Numbered:
    def __init__(self, time):
        self.time = time


@pytest.mark.parametrize("room", [0, 3, 20, 100, 2000])
@pytest.mark.parametrize("count", [0, 1, 2, 3, 7, 64, 65, 1000])
def test_all_states_come_in_reverse_within_the_room(count, room):
    alive, peaks = weakref.WeakSet(), []

    def step(state, time):
        assert state.time == time
        alive.add(new := Numbered(time + 1))
        peaks.append(len(alive))
        return new

    found = [state.time for state in backwards(Numbered(0), step, count, lambda _: 1, room)]
    assert found == list(range(count, -1, -1))
    assert max(peaks, default=0) <= room + count.bit_length() + 3
    assert len(peaks) <= count * (1 if room >= count else 2 if room >= 100 else count.bit_length())
