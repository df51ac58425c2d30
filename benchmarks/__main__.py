"""Time whole jobs, from the circuit's file to the answer, and check every answer. From the top folder:

    python -m benchmarks large shapes/front             a group and a case of cases.py, on this host
    python -m benchmarks small --against ../old/.venv/bin/python         in turn with another checkout
    python -m benchmarks machines --cluster 24x8        on $BONDCHAIN_SERVER: 24 machines of 8 cores
    python -m benchmarks balancing -- --nodes 8         with more options for each of our runs

Each round draws a fresh seed, and runs all variants of the case on that one circuit. The figures are printed
and added to out/figures.jsonl. With --publish they also replace those of the same case in
benchmarks/figures.jsonl, and the tables and plots of the docs are made again.

A cluster has only one release. To alternate two, start both, and name the other in the value of --against:
"env BONDCHAIN_SERVER=... BONDCHAIN_TOKEN=... PYTHON".
"""

import argparse
import random
import shlex
import sys
import tempfile
from dataclasses import replace
from pathlib import Path

from benchmarks import figures
from benchmarks.cases import CASES, Case, matching
from benchmarks.figures import Series
from benchmarks.timing import Checkout, Place, Round


def measure(name: str, case: Case, checkouts: list[Checkout], place: Place, seeds: list[int]) -> list[Series]:
    """A series for each variant on each checkout, with a run for each seed."""
    found: dict[tuple[Checkout, str], Series] = {}
    for seed in seeds:
        with tempfile.TemporaryDirectory() as folder:
            for checkout, variant, measures in Round(case, seed, place, Path(folder)).run(checkouts):
                is_older = checkout != checkouts[0]
                empty = Series(name, variant, checkout.commit, place.host, place.machines, is_older)
                series = found.setdefault((checkout, variant), empty)
                series.add(seed, measures)
                shown = ", ".join(f"{key} {value:.3g}" for key, value in measures.items())
                print(f"{name}, seed {seed}, {series.label}: {shown}", flush=True)
    return list(found.values())


def parse_arguments() -> argparse.Namespace:
    groups = " ".join(dict.fromkeys(name.partition("/")[0] for name in CASES))
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("names", nargs="+", metavar="CASE", help=f"a case, or a group: {groups}")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--seed", type=int, default=random.randrange(10**6), help="of the first round")
    parser.add_argument("--against", action="append", default=[], metavar="PYTHON")
    parser.add_argument("--cluster", metavar="MACHINESxCORES")
    parser.add_argument("--host", help="what to call the hardware; by default, this host's processor")
    parser.add_argument("--reference", action="store_true", help="check against the plain loop: slow")
    parser.add_argument("--qubits", type=int, help="instead of the case's")
    parser.add_argument("--layers", type=int, help="instead of the case's")
    parser.add_argument("--out", type=Path, default=Path("out/figures.jsonl"))
    parser.add_argument("--publish", action="store_true")
    split = sys.argv.index("--") if "--" in sys.argv else len(sys.argv)
    arguments = parser.parse_args(sys.argv[1:split])
    arguments.options = shlex.join(sys.argv[split + 1 :])
    if unknown := [name for name in arguments.names if not matching(name)]:
        parser.error(f"no such case or group: {', '.join(unknown)}. See benchmarks/cases.py.")
    if arguments.publish and (arguments.qubits or arguments.layers or arguments.options):
        parser.error("only the cases as they are in the table can be published.")
    return arguments


def main() -> None:
    arguments = parse_arguments()
    checkouts = [Checkout.of([sys.executable]), *(Checkout.of(shlex.split(py)) for py in arguments.against)]
    place = Place.of(arguments.cluster, arguments.host, arguments.reference)
    seeds = list(range(arguments.seed, arguments.seed + arguments.rounds))
    for name in [each for asked in arguments.names for each in matching(asked)]:
        listed = CASES[name]
        case = replace(
            listed,
            qubits=arguments.qubits or listed.qubits,
            layers=arguments.layers or listed.layers,
            options=f"{listed.options} {arguments.options}".strip(),
        )
        found = measure(name, case, checkouts, place, seeds)
        if case != listed:
            for series in found:
                series.note = f"Changed to {case} {case.options}"
        figures.write(arguments.out, figures.read(arguments.out) + found)
        if arguments.publish:
            figures.publish(found)


if __name__ == "__main__":
    main()
