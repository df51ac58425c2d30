"""Which machines fetch a file whose last copies are on machines under notice.

A slow fetch does not show whether the link of its source or that of its receiver is to blame. So receivers
that have nothing to do take work from the others. A file that still waits for its turn simply changes hands.
One that is on its way is *raced*: the idle receivers fetch it too, as *rivals*. A rival that is not much
quicker is called off within seconds, and one that gets ahead takes over. Races that are lost cost a slow
source some of its time, so they become ever more seldom.

Whoever is no longer named here has its fetch called off: see leader/departures.py.
"""

import math
from collections import Counter

from msgspec import Struct

from bondchain.protocol.cluster.receivers import NEXT_TARGET_AFTER_S, Receivers, Try, fetch_of, is_stalled
from bondchain.protocol.cluster.room import keeper_report
from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.files import PARALLEL_TRANSFERS

RACE_S = 1.5  # A rival is judged once it has fetched for so long.
MOST_RIVALS = 16  # For one file.
FIRST_REST_S = 6.0  # After races that were lost. Each further rest is twice as long.


class _Rescue(Struct):
    tried: Try
    rivals: dict[str, float] = {}  # With the time at which each was asked.

    @property
    def fetchers(self) -> list[str]:
        return [self.tried.target, *self.rivals] if self.tried.target else []


class Rescues:
    """One serves all machines that leave together, since two of them may have the same file."""

    def __init__(self, roster: Roster, receivers: Receivers) -> None:
        self._roster, self._clock, self._receivers = roster, roster.clock, receivers
        self._by_file: dict[str, _Rescue] = {}
        self._asked_for: set[str] = set()  # The files of this tick.
        self._loads = Counter[str]()  # How many files each receiver is to fetch.
        self._defeats = Counter[str]()  # How many races each has lost.
        # Since its last defeat, each of these has delivered a file, and so needs no rest,
        self._proven: set[str] = set()
        self._winners: set[str] = set()  # and each of these has won a race, and so may run several at once.
        self._next_race_s, self._rest_s = -math.inf, FIRST_REST_S

    def begin_tick(self) -> None:
        for file in sorted(self._by_file.keys() - self._asked_for):
            rescue = self._by_file.pop(file)
            for each in rescue.fetchers:
                if not self._roster.machines.has(each, file):
                    self._receivers.release(each, file)
                elif each in rescue.rivals:
                    self._note_win(each, over=rescue.tried.target)
                else:
                    self._proven.add(each)
        self._asked_for = set()
        self._loads = Counter(each for rescue in self._by_file.values() for each in rescue.fetchers)

    def fetchers(self, file: str, able: list[str], may_fill: bool) -> list[str]:
        """Ask at every tick, until a machine that stays lists the file."""
        now_s = self._clock.now_s
        rescue = self._by_file.setdefault(file, _Rescue(Try(now_s, now_s)))
        if file not in self._asked_for:
            self._asked_for.add(file)
            self._loads.subtract(rescue.fetchers)
            self._revise(file, rescue, able, may_fill)
            self._loads.update(rescue.fetchers)
        return [each for each in rescue.fetchers if each in able]

    def _revise(self, file: str, rescue: _Rescue, able: list[str], may_fill: bool) -> None:
        roster, receivers, target = self._roster, self._receivers, rescue.tried.target
        if target not in able:
            self._hand_to(receivers.choose(file, able, [], rescue.tried, may_fill), file, rescue)
        elif rescue.rivals:
            self._judge_race(file, rescue, able)
        elif self._clock.now_s - rescue.tried.since_s >= NEXT_TARGET_AFTER_S:
            fetch = fetch_of(roster, target, file)
            if is_stalled(roster, target) or (not fetch and receivers.is_failing(target, file)):
                rescue.tried = rescue.tried._replace(passed_over=(*rescue.tried.passed_over, target))
                self._hand_to(receivers.choose(file, able, [], rescue.tried, may_fill), file, rescue)
            elif not fetch:
                others = self._with_room(file, target, able)
                if other := next((each for each in others if self._admits(each, file, rescue)), ""):
                    self._hand_to(other, file, rescue)
            elif fetch.left_s > 2 * RACE_S:
                self._begin_race(file, rescue, able)

    def _with_room(self, file: str, target: str, able: list[str]) -> list[str]:
        """The other receivers that could begin one more fetch, the most promising first."""
        promise = {}
        for each in able:
            if each != target and self._loads[each] < PARALLEL_TRANSFERS:
                report = keeper_report(self._roster, each)
                load = max(self._loads[each], len(report.fetches) if report else 0)
                if load < PARALLEL_TRANSFERS and not self._receivers.is_failing(each, file):
                    promise[each] = each not in self._proven, self._defeats[each], load
        return sorted(promise, key=promise.__getitem__)

    def _admits(self, receiver: str, file: str, rescue: _Rescue) -> bool:
        """Set room aside on its disk, if it has any."""
        return bool(self._receivers.choose(file, [receiver], [], rescue.tried))

    def _begin_race(self, file: str, rescue: _Rescue, able: list[str]) -> None:
        is_rested = self._clock.now_s >= self._next_race_s
        ready = [
            each
            for each in able
            if each in self._winners or (not self._loads[each] and (is_rested or each in self._proven))
        ]
        for each in self._with_room(file, rescue.tried.target, ready)[:MOST_RIVALS]:
            if self._admits(each, file, rescue):
                rescue.rivals[each] = self._clock.now_s

    def _judge_race(self, file: str, rescue: _Rescue, able: list[str]) -> None:
        now_s = self._clock.now_s
        for rival, asked_s in list(rescue.rivals.items()):
            own, other = (fetch_of(self._roster, each, file) for each in (rival, rescue.tried.target))
            is_too_early = own.elapsed_s < RACE_S if own else now_s - asked_s < 2 * RACE_S
            if rival in able and is_too_early:
                continue
            if rival not in able or not own or (other and 2 * own.left_s >= other.left_s):
                del rescue.rivals[rival]
                self._receivers.release(rival, file)
                self._note_defeat(rival)
                if now_s >= self._next_race_s:
                    self._next_race_s, self._rest_s = now_s + self._rest_s, 2 * self._rest_s
            elif not other or own.received_bytes > other.received_bytes:
                self._note_win(rival, over=rescue.tried.target)
                self._hand_to(rival, file, rescue)

    def _hand_to(self, target: str, file: str, rescue: _Rescue) -> None:
        if target != rescue.tried.target:
            self._receivers.release(rescue.tried.target, file)
        rescue.rivals.pop(target, None)
        rescue.tried = rescue.tried._replace(since_s=self._clock.now_s, target=target)

    def _note_win(self, winner: str, over: str) -> None:
        self._winners.add(winner)
        self._proven.add(winner)
        self._note_defeat(over)

    def _note_defeat(self, loser: str) -> None:
        self._defeats[loser] += 1
        self._proven.discard(loser)
        self._winners.discard(loser)
