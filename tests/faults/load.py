"""Researchers who submit, watch, cancel and delete runs on any cluster, and record all of it.

    python -m tests.faults.load RECORD_FOLDER --servers URL,URL --token-file FILE [--ca FILE] [--seconds N]

On SIGTERM, or when the time is up, they see their runs to the end and read every result once more.
"""

import argparse
import random
import secrets
import signal
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from itertools import count
from pathlib import Path
from zlib import crc32

from tests.faults.caller import UNSETTLED, Caller
from tests.faults.jobs import Job
from tests.faults.profiles import PROFILES, Habits
from tests.faults.promises.trial import ENDED
from tests.faults.record import Line, Record

POLL_S = 0.2
HISTORY_EVERY_POLLS = 10
GIVE_UP_AFTER_S = 300.0  # Counted from when the load is told to stop.


RESEARCHERS = {
    "ada": Habits((Job("lab", qubits=64, layers=2400, max_bond=40),), cancel_share=0.0, longest_rest_s=0.0),
    "bo": Habits((Job("heisenberg", 40, 2000, 32, every_layers=100), Job("idle", 64, 4000, 32)), 0.1, 2.0),
    "cy": Habits((Job("staircase", 32, 1000, 32), Job("ising", 32, 2400, 24, every_layers=40)), 0.2, 4.0),
    "dee": Habits((Job("distinct", 32, 300, 32), Job("distinct", 8, 10, 4)), 0.8, 1.0),
    # Short runs on long chains, whose traversals cross many nodes.
    "eve": Habits(
        (
            Job("parity", 96, 120, 48, exact_readout=True),
            Job("fsim", 96, 120, 64, every_layers=30, exact_readout=True),
            Job("lab", 96, 60, 48, exact_readout=True),
        ),
        0.0,
        2.0,
    ),
    # Ladders, and a bound on unsaved work so short that it is often passed.
    "fay": Habits(
        (Job("ising", 16, 30, 200, every_layers=10, tolerance=1e-4), Job("lab", 32, 800, 32, tolerance=1e-3)),
        0.0,
        4.0,
        max_unsaved_s=1.0,
    ),
    # Measurements, feed-forward and noise. Nearly all of such a run's time is spent in staircases.
    "gus": Habits((Job("trajectory", qubits=32, layers=150, max_bond=16),), 0.1, 4.0),
    # Shots of such a circuit, which go out in batches.
    "hal": Habits((Job("trajectory", qubits=12, layers=20, max_bond=8, shots=150),), 0.1, 4.0),
    # A long chain and a shallow circuit, so that many faults meet a reading.
    "ivy": Habits((Job("lab", qubits=192, layers=24, max_bond=48),), 0.0, 8.0),
}
EVERYBODY = RESEARCHERS | {
    who: habits for each in PROFILES.values() for who, habits in each.newcomers.items()
}
WITH_MEMBERS = {who for who, habits in EVERYBODY.items() if any(job.has_members for job in habits.jobs)}
SEEDS_APART = 10**9  # For the runs that one researcher has under way at once.


def cast_of(profile_name: str) -> dict[str, Habits]:
    profile = PROFILES[profile_name]
    return {who: RESEARCHERS[who] for who in RESEARCHERS if who not in profile.absent} | profile.newcomers


class Researcher:
    """Has one run under way at a time. `everyones` is a list of all researchers' runs, which they share."""

    def __init__(self, caller: Caller, seed: int, stop: threading.Event, everyones: list[str]) -> None:
        self._caller, self._seed, self._stop, self._everyones = caller, seed, stop, everyones
        self._habits, self._random = EVERYBODY[caller.who], random.Random(f"{seed} {caller.who}")
        self._stopped_s: float | None = None

    def work(self) -> None:
        caller, chance, kept = self._caller, self._random.random, []
        for number in count():
            if self._stop.wait(chance() * self._habits.longest_rest_s):
                break
            kept.append(self._see_through(f"{caller.who}-{self._seed}-{number}"))
            caller.status(self._random.choice(self._everyones))  # Most likely none of their business.
            if len(kept) > 4 and chance() < 0.7:
                self._reread(run := kept.pop(self._random.randrange(len(kept) - 4)))
                self._insist(lambda run=run: caller.delete(run))
        for run in kept:
            self._reread(run)
        self._insist(caller.runs)

    def _see_through(self, key: str) -> str:
        caller, draw = self._caller, self._random
        job = draw.choice(self._habits.jobs)._replace(seed=self._seed)
        if job.is_trajectory:
            job = job._replace(seed=crc32(key.encode()))
        tuning = {"checkpoint_every_s": draw.choice([0.2, 1.0, None]), "balance": draw.random() < 0.8}
        if self._habits.max_unsaved_s:
            tuning["max_unsaved_s"] = self._habits.max_unsaved_s
        if self._habits.priority:
            tuning["priority"] = self._habits.priority
        for _ in range(1 + (draw.random() < 0.2)):  # Again, as if the first answer had been lost.
            call = self._insist(lambda: caller.submit(key, job, **tuning))
        assert call["code"] < 300, call
        self._everyones.append(run := call["body"]["run"])
        cancel_at = draw.randrange(10) if draw.random() < self._habits.cancel_share else None
        for poll in count():
            if poll == cancel_at:
                self._insist(lambda: caller.cancel(run))
            status = caller.status(run)
            if status["code"] in UNSETTLED:
                caller.status(run, stale=True)
            elif status["code"] == 200 and status["body"]["state"] in ENDED:
                break
            elif poll % HISTORY_EVERY_POLLS == 0:
                caller.history(run)
            self._rest()
        self._reread(run)
        return run

    def _reread(self, run: str) -> None:
        status = self._insist(lambda: self._caller.status(run))
        self._insist(lambda: self._caller.history(run))
        if status["code"] == 200 and status["body"]["state"] == "done":
            self._insist(lambda: self._caller.result(run))

    def _insist(self, call: Callable[[], Line]) -> Line:
        """Repeat a call until a leader answers it."""
        while (line := call())["code"] in UNSETTLED:
            self._rest()
        return line

    def _rest(self) -> None:
        time.sleep(POLL_S)
        if self._stop.is_set():
            self._stopped_s = self._stopped_s or time.monotonic()
            if time.monotonic() - self._stopped_s > GIVE_UP_AFTER_S:
                raise TimeoutError(f"{self._caller.who} is still waiting")


def parse_arguments(description: str) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--servers", type=lambda text: text.split(","), required=True)
    parser.add_argument("--token-file", type=Path, required=True, help="the operator's")
    parser.add_argument("--ca", type=Path)
    parser.add_argument("--seed", type=int, default=0, help="use a new one for each load on the same cluster")
    parser.add_argument("--seconds", type=int, default=0)
    parser.add_argument("--profile", choices=PROFILES, default="plain", help="which may add researchers")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments(__doc__)
    record, stop, everyones = Record(arguments.folder, "load"), threading.Event(), []
    for number in (signal.SIGTERM, signal.SIGINT, signal.SIGALRM):
        signal.signal(number, lambda *_: stop.set())
    signal.alarm(arguments.seconds)

    def caller(who: str, token: str) -> Caller:
        return Caller(who, arguments.servers, token, arguments.ca, record)

    def play_researcher(who: str, seed: int) -> None:
        try:
            operator = caller("operator", arguments.token_file.read_text().strip())
            token = secrets.token_urlsafe()
            while operator.add_token(who, token)["code"] in UNSETTLED:
                time.sleep(POLL_S)
            Researcher(caller(who, token), seed, stop, everyones).work()
        except Exception as error:
            record.add("trouble", what=f"{who} gave up: {error!r}")
            raise

    cast = cast_of(arguments.profile)
    record.add("cast", researchers=list(cast))
    parts = [(who, arguments.seed + k * SEEDS_APART) for who in cast for k in range(cast[who].at_once)]
    with ThreadPoolExecutor(len(parts)) as pool:
        list(pool.map(lambda part: play_researcher(*part), parts))


if __name__ == "__main__":
    main()
