"""Run a range of seeds on several cores, or replay one and tell its story.

python -m tests.simulation 0 100000 --cores 32
python -m tests.simulation 1000000 20000        circuits with a symmetry
python -m tests.simulation 100000000 20000      readings of many kinds, in many steps
python -m tests.simulation 1000000000000000 2000    tolerances and other ladders
python -m tests.simulation 100000000000000000 2000    lists of circuits, in batches
python -m tests.simulation 1000000000000000000 2000    all but lists, with small limits
python -m tests.simulation 4000000000000000000 2000    machines are killed, or only seem to be
python -m tests.simulation 5000000000000000000 2000    files that are judged lost, and come back
python -m tests.simulation 6000000000000000000 2000    machines are drained or given notice, and wiped
python -m tests.simulation 7000000000000000000 2000    runs that fill the nodes' memory
python -m tests.simulation 9000000000000000000 2000    backups are put back, and stores are swapped
python -m tests.simulation 9100000000000000000 2000    stores are swapped, and drained disks are wiped
python -m tests.simulation 9200000000000000000 200     gates of minutes, and sites of gigabytes
python -m tests.simulation 9300000000000000000 2000    gates are spread, and members come to harm
python -m tests.simulation 9550000000000000000 2000    disks hang or fill at one call, and memory is tight
python -m tests.simulation 9700000000000000000 2000    jobs start from the states that others have kept
python -m tests.simulation 10000000000001000000 2000   10**19 more than any of these: the same, with groups
python -m tests.simulation 100000000000000000000 2000  10**20 more: the same, with bras
python -m tests.simulation 10000000000000000000000 2000  10**22 more: the same, with two pending checkpoints
python -m tests.simulation 4711
"""

import argparse
import hashlib
import os
import sys
import time
from collections import Counter
from multiprocessing import Pool
from pathlib import Path

from tests.simulation.harness.simulation import node_count_of, play, simulate
from tests.simulation.harness.world import World


def try_seed(seed):
    began_s, world, failure = time.process_time(), World(seed), None
    try:
        play(world)
    except Exception as error:
        failure = f"{type(error).__name__}: {error}"
    return seed, world.tally, world.story_hash, failure, time.process_time() - began_s


def run_seeds(seeds, cores, stories_path):
    began_s, total, failed, cpu_s, story_hashes = time.monotonic(), Counter(), [], [], {}
    with Pool(cores) as pool:
        largest_first = sorted(seeds, key=lambda seed: -(node_count_of(seed) or 0))
        for seed, tally, story_hash, failure, took_s in pool.imap_unordered(try_seed, largest_first):
            total += tally
            cpu_s.append(took_s)
            story_hashes[seed] = story_hash
            if failure:
                failed.append(seed)
                print(f"seed {seed}: {failure[:200]}", flush=True)
    stories = "".join(f"{seed} {story_hashes[seed]}\n" for seed in seeds)
    if stories_path:
        stories_path.write_text(stories)
    print(*(f"{count:>12,}  {name}" for name, count in sorted(total.items())), sep="\n")
    print(
        f"seeds {seeds.start} to {seeds.stop - 1}: {len(failed)} failed {sorted(failed)[:30]}, in "
        f"{time.monotonic() - began_s:.0f} s on {cores} cores. CPU-s a seed: median "
        f"{sorted(cpu_s)[len(cpu_s) // 2]:.3f}, mean {sum(cpu_s) / len(cpu_s):.3f}, most {max(cpu_s):.0f}"
    )
    print(f"The hash of their stories is {hashlib.sha256(stories.encode()).hexdigest()[:16]}.")
    return not failed


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("first", type=int, help="the first seed")
    parser.add_argument("count", type=int, nargs="?", help="how many seeds; without it, replay the first")
    parser.add_argument("--cores", type=int, default=os.cpu_count())
    parser.add_argument("--as-first-release", action="store_true", help="replay it with the faults of 0.1")
    parser.add_argument("--stories", type=Path, help="write the hash of each seed's story to this file")
    options = parser.parse_args()
    if options.count is None:
        simulate(options.first, print, options.as_first_release)
    elif not run_seeds(range(options.first, options.first + options.count), options.cores, options.stories):
        sys.exit(1)


if __name__ == "__main__":
    main()
