"""Which machine is asked to fetch an evacuated file, and when another is asked in its place.

Last copies under notice cannot wait, and have rules of their own (rescues.py). These are for all others.

Their fetches are not called off, so one that is asked of a second machine shares the source's link with the
first. If that link is what is slow, every copy is late, and each further receiver makes it later still. So a
receiver is passed over at once only if something is known against it, as when it reports that its fetches
wait for its own disk. That leaves those that wait for a link, which may be theirs or the source's. Of these,
one file at a time is *raced*, ever more seldom, and a receiver that loses a race is passed over for its other
files too. The first race comes soon only if a like file has arrived in time, which clears the source.
"""

import math
from collections.abc import Collection
from typing import NamedTuple

from xxhash import xxh3_64_intdigest

from bondchain.protocol.cluster.racks import share_a_rack
from bondchain.protocol.cluster.room import Reserves, free_bytes, keeper_report
from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.files import CheckpointName, folder_of, run_of, size_of
from bondchain.protocol.messages import Fetching

NEXT_TARGET_AFTER_S = 2.0  # And the time for all the copies that the target has been asked for.
BLIND_RACE_AFTER_S = 15.0  # So much later, if nothing shows who is slow.
LIKE_SIZE_FACTOR = 4
RACE_REST_FACTOR = 8  # The next race waits so many times as long as the raced file had been waited for.


class Try(NamedTuple):
    """To get one file onto one more machine."""

    began_s: float  # Of the first try.
    since_s: float
    target: str = ""  # That is to fetch the file.
    passed_over: tuple[str, ...] = ()  # Those that were late to fetch it or to read it, once for each time.


def is_stalled(roster: Roster, machine: str) -> bool:
    report = keeper_report(roster, machine)
    return report is not None and report.are_fetches_stalled


def fetch_of(roster: Roster, machine: str, file: str) -> Fetching | None:
    """None unless the machine has said that it is copying this file."""
    report = keeper_report(roster, machine)
    return next((each for each in report.fetches if each.name == file), None) if report else None


class Receivers:
    def __init__(self, roster: Roster) -> None:
        self._roster, self._reserves = roster, Reserves(roster)
        self.with_reserve: Collection[str] = ()  # The machines whose disks must not be filled.
        self._outrun: set[str] = set()  # They have lost a race, and have delivered nothing since.
        self._prompt: set[str] = set()  # They have fetched a file in time.
        self._next_race_s = -math.inf
        self._prompt_bytes = 0  # The size of the largest file that has arrived in time.

    def choose(self, file: str, able: list[str], safe: list[str], tried: Try, may_fill: bool = False) -> str:
        """Empty if none is left. The file's name decides, so two machines that have it choose alike.

        With `may_fill`, the file may use up a reserve if there is no other room for it.
        """
        roster = self._roster

        def drawbacks(target: str) -> tuple[int, ...]:
            return (
                tried.passed_over.count(target),
                not fetch_of(roster, target, file),
                free_bytes(roster, target) < size_of(file),
                target in self._outrun or roster.is_backed_off(target) or is_stalled(roster, target),
                bool(tried.passed_over) and target not in self._prompt,  # Races are too few to waste.
                share_a_rack(roster, [*safe, target]),
                xxh3_64_intdigest((target + file).encode()),
            )

        for target in (ranked := sorted(able, key=drawbacks)):
            if target not in self.with_reserve or self._reserves.admit(target, file):
                return target
        for target in ranked if may_fill else ():
            if self._reserves.admit(target, file, may_fill=True):
                return target
        is_worth_a_try = may_fill and not CheckpointName.parse(folder_of(file))  # A circuit or a result.
        return ranked[0] if ranked and is_worth_a_try else ""

    def release(self, target: str, file: str) -> None:
        """It was chosen, and need not fetch the file after all."""
        self._reserves.release(target, file)

    def follow_up(self, file: str, asked: Collection[str], tried: Try) -> Try:
        """The same try, or the next if it is time to pass over the machines that have been asked."""
        now_s, late_s = self._roster.clock.now_s, self._late_s(asked, tried)
        if late_s <= 0:
            return tried
        latest = [tried.target] if tried.target in asked else list(asked)
        if not all(self.is_failing(each, file) for each in latest):
            is_blind = size_of(file) > LIKE_SIZE_FACTOR * self._prompt_bytes
            if now_s < self._next_race_s or (is_blind and late_s < BLIND_RACE_AFTER_S):
                return tried
            self._next_race_s = now_s + RACE_REST_FACTOR * (now_s - tried.began_s)
        return Try(tried.began_s, now_s, passed_over=(*tried.passed_over, *latest))

    def note_success(self, file: str, tried: Try, successful: Collection[str]) -> None:
        """These machines have now fetched the file, or have read it."""
        if tried.target in successful and self._late_s([tried.target], tried) <= 0:
            self._prompt.add(tried.target)
            self._prompt_bytes = max(self._prompt_bytes, size_of(file))
        if losers := set(tried.passed_over).difference(successful, self._outrun):
            self._outrun |= losers
            self._next_race_s = -math.inf  # The source is not to blame, so another race costs little.
        self._outrun.difference_update(successful)

    def _late_s(self, asked: Collection[str], tried: Try) -> float:
        patience_s = NEXT_TARGET_AFTER_S + max(self._roster.machines[each].backlog_s for each in asked)
        return self._roster.clock.now_s - tried.since_s - patience_s

    def is_failing(self, target: str, file: str) -> bool:
        report = keeper_report(self._roster, target)
        has_failed_to_fetch = report is None or run_of(file) in report.runs_that_lack_files
        has_bad_disk = is_stalled(self._roster, target) or self._roster.is_excluded(target)
        return has_failed_to_fetch or has_bad_disk or target in self._outrun
