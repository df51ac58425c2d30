"""Fuzz the front end against Qiskit, and the kernel against an SVD, on fresh seeds and on every core.

`make fuzz` runs this with the C code built under AddressSanitizer and UBSan.
"""

import argparse
import multiprocessing
import os
import random
import sys
import time
import traceback
import warnings
from collections import Counter
from multiprocessing.connection import Connection, wait

from bondchain.circuit import loops
from tests.fuzz.targets import TARGETS

FAILED = "FAILED"
SHOWN_FAILURES = 3  # For each target and process.
STALL_S = 300  # No case takes a tenth of this, even under the sanitisers.


def work(names: list[str], end_s: float, parent: Connection) -> None:
    """Name each case before it runs: a sanitiser ends the process without a word to Python."""
    spent_s, failures = dict.fromkeys(names, 0.0), Counter()
    while (began_s := time.monotonic()) < end_s:
        name, seed = min(names, key=spent_s.get), random.SystemRandom().randrange(2**32)
        parent.send((name, seed, None))
        try:
            outcome = TARGETS[name](seed)
        except Exception:
            outcome = FAILED
            failures[name] += 1
            if failures[name] <= SHOWN_FAILURES:
                print(f"--target {name} --seed {seed}\n{traceback.format_exc(limit=-2)}", flush=True)
        parent.send((name, seed, outcome))
        spent_s[name] += time.monotonic() - began_s


def fuzz(names: list[str], duration_s: float, process_count: int) -> dict[str, Counter]:
    tally, in_hand = {name: Counter() for name in names}, {}
    for _ in range(process_count):
        ours, theirs = multiprocessing.Pipe(duplex=False)
        arguments = names, time.monotonic() + duration_s, theirs
        multiprocessing.get_context("fork").Process(target=work, args=arguments, daemon=True).start()
        theirs.close()
        in_hand[ours] = None
    unfinished = []
    while in_hand and (ready := wait(list(in_hand), STALL_S)):
        for worker in ready:
            try:
                name, seed, outcome = worker.recv()
            except EOFError:
                unfinished.append(in_hand.pop(worker))
                continue
            in_hand[worker] = None if outcome else (name, seed)
            tally[name].update([outcome] if outcome else [])
    for name, seed in filter(None, [*unfinished, *in_hand.values()]):
        print(f"--target {name} --seed {seed} crashed or never ended")
        tally[name][FAILED] += 1
    return tally


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m tests.fuzz", description=__doc__)
    parser.add_argument("--minutes", type=float, default=10)
    parser.add_argument("--processes", type=int, default=os.cpu_count())
    parser.add_argument("--target", choices=TARGETS, help="only this one")
    parser.add_argument("--seed", type=int, help="replay one case")
    args = parser.parse_args()
    warnings.simplefilter("ignore")
    names = [args.target] if args.target else list(TARGETS)
    if args.seed is not None:
        for name in names:
            print(name, TARGETS[name](args.seed))
        return
    print(f"Fuzzing for {args.minutes:g} minutes, with {loops.__file__}", flush=True)
    tally = fuzz(names, 60 * args.minutes, args.processes)
    for name, outcomes in tally.items():
        print(f"{name:17}", ", ".join(f"{count:,} {outcome}" for outcome, count in outcomes.most_common()))
    sys.exit(any(outcomes[FAILED] for outcomes in tally.values()))


if __name__ == "__main__":
    main()
