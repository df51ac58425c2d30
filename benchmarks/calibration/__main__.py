"""Hold the error bars and estimates against exact answers.

    python -m benchmarks.calibration collect held-out FOLDER    run the ladders that FOLDER lacks
    python -m benchmarks.calibration score held-out FOLDER --out figures.json [--plot calibration.png]
    python -m benchmarks.calibration fit tuning FOLDER          print the factors that suit those ladders

The bars are scored on the `held-out` families, many of which are hard. Smaller circuits of those and of the
`tuning` families chose the estimates' factors, so the estimates are scored on the `newest`. Factors that are
changed after looking at those need new families.

The circuits are in the four files *families.py, and exact.py solves them.
search.py is a command of its own, which tries to fool the bars with the small circuits of traps.py.
So is readings.py. The ladders here read long strings and are traversed, and it scores local readings.
And sums.py scores the estimates of sums, within a run and over several.
climbs.py looks for a tolerance that is met falsely.
"""

import argparse
import json
import os
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

from benchmarks.calibration import families, hard_families, later_families, newest_families, scoring
from benchmarks.calibration.collect import collect, load
from benchmarks.calibration.families import Family
from benchmarks.calibration.fit import fit
from benchmarks.calibration.plot import plot
from bondchain.mps.gate import RULES

MOST_FITTED_RATIO = 8 / 3  # Of two caps.
EARLIER_TESTS = (
    families.FIRST_TEST | families.SECOND_TEST | hard_families.THIRD_TEST | later_families.FOURTH_TEST
)
SETS = {
    "tuning": families.TUNING | hard_families.TUNING | EARLIER_TESTS,
    "held-out": later_families.HELD_OUT,
    "newest": newest_families.NEWEST,
}


def collect_one(rule: str, threshold: float, job: tuple[str, Family, int, Path]) -> None:
    began_s = time.monotonic()
    collect(*job, rule, threshold)
    print(f"{job[-1].stem}: {time.monotonic() - began_s:.0f} s", flush=True)


def on_file(function: Callable[..., Any], path: Path) -> Any:
    return function(load(path))


def score(by_family: Callable[..., dict[str, list]], options: argparse.Namespace) -> None:
    cases = {name: scoring.Cases.join(parts) for name, parts in by_family(scoring.cases_of).items()}
    cases["all"] = scoring.Cases.join(list(cases.values()))
    figures = {name: scoring.breakdown(own) for name, own in cases.items()}
    for name, parts in by_family(scoring.gate_counts).items():
        figures[name]["gates"] = sum(parts, Counter())
        if SETS[options.set][name].oracle == "published":
            figures[name]["each_cap"] = scoring.each_bar(load(options.folder / f"{name}-0.msgpack"))
    figures["all"]["by_decade"] = scoring.by_decade(cases["all"])
    options.out.write_text(json.dumps(figures, indent=1) + "\n")
    print("| Family | Values | Given a bar | Covered | Median bar / error | Gross misses |")
    print("|---" * 6 + "|")
    for name, own in (figures | figures["all"]["by_decade"]).items():
        cells = [name.replace("_", " "), f"{own['cases']:,}", f"{own['bars'] / max(1, own['cases']):.0%}"]
        if own["bars"]:
            cells += [f"{own['coverage']:.1%}", f"{own['median_width']:.1f}"]
            cells += [f"{own['gross_misses']:,}"]
        print("|", " | ".join(cells), "|")
    print_estimates(figures)
    if options.plot:
        plot({name: own for name, own in cases.items() if name != "all"}, options.plot)


def print_estimates(figures: dict[str, Any]) -> None:
    print(
        "\n| Family | Values | Covered | Median estimate ÷ worst error | ... ÷ own error "
        "| Worst miss, in estimates |"
    )
    print("|---" * 6 + "|")
    for name, own in figures.items():
        found = own["estimates"]
        cells = [name.replace("_", " "), f"{own['cases']:,}", f"{found['coverage']:.1%}"]
        cells += [f"{found[key]:,.1f}" for key in ("median_over_worst", "median_width", "worst_miss")]
        print("|", " | ".join(cells), "|")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("command", choices=["collect", "score", "fit"])
    parser.add_argument("set", choices=SETS)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--only", nargs="+", help="these families of the set")
    parser.add_argument("--truncation", choices=RULES, default="plain", help="give each its own folder")
    parser.add_argument(
        "--threshold", type=float, default=0, help="of the finest rung; give it its own folder"
    )
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--out", type=Path, default=Path("calibration.json"))
    parser.add_argument("--plot", type=Path)
    options = parser.parse_args()
    options.folder.mkdir(parents=True, exist_ok=True)
    chosen = {name: SETS[options.set][name] for name in options.only or SETS[options.set]}
    paths = {
        name: [options.folder / f"{name}-{seed}.msgpack" for seed in range(family.seeds)]
        for name, family in chosen.items()
    }
    with ProcessPoolExecutor(options.jobs) as pool:

        def by_family(function: Callable[..., Any]) -> dict[str, list]:
            begun = {name: pool.map(partial(on_file, function), own) for name, own in paths.items()}
            return {name: list(results) for name, results in begun.items()}

        if options.command == "collect":
            jobs = [(name, chosen[name], *each) for name in paths for each in enumerate(paths[name])]
            list(
                pool.map(
                    partial(collect_one, options.truncation, options.threshold),
                    [j for j in jobs if not j[-1].exists()],
                )
            )
        elif options.command == "score":
            score(by_family, options)
        else:
            cases = by_family(partial(scoring.cases_of, most_ratio=MOST_FITTED_RATIO))
            print(fit({name: scoring.Cases.join(parts) for name, parts in cases.items()}))


if __name__ == "__main__":
    main()
