"""Harm a real cluster under load, record what its clients see, and hold the record against the promises.

python -m tests.audit --seed 1 --faults 20       Exits with 1 on any breach.
python -m tests.audit --check FOLDER             Check again the record that `--keep FOLDER` has left.
python -m tests.audit --check FOLDER --doctor    Forge lies into it, and require that each is caught.
"""

import argparse
import json
import multiprocessing
import os
import shutil
import sys
import tempfile
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path
from random import Random

from tests.audit import check, doctor, jobs, record, witness
from tests.audit.caller import GaveUp
from tests.audit.cluster import COORDINATORS, Cluster, go_private, wait_for
from tests.audit.faults import (  # noqa: F401  They register.
    FAULTS,
    disks,
    heirs,
    leaving,
    members,
    network,
    operators,
    processes,
    requests,
    stores,
    verdicts,
)
from tests.audit.faults.nemesis import Nemesis
from tests.audit.load import Load
from tests.audit.promises.remains import dead_files, is_alarming, overdue_files, short_of_a_third_copy
from tests.audit.trial import ENDED, Trial

TIDY_WITHIN_S = 45  # After the last run has ended, for repairs and deletions.


def campaign(folder: Path, seed: int, names: list[str], stubborn_share: float, most_compared: int) -> None:
    log = record.Record(folder / "driver.jsonl")
    cluster = Cluster(folder, log, has_racks=seed % 2 == 1)
    watcher = multiprocessing.Process(
        target=witness.watch, args=(folder / "disks", folder / "witness.jsonl"), daemon=True
    )
    watcher.start()
    members.lay_traps(cluster)
    cluster.start(*COORDINATORS, *cluster.workers)
    load = Load(cluster, jobs.catalogue(folder / "circuits", seed), seed)
    try:
        nemesis = Nemesis(cluster, load, seed, stubborn_share)
        nemesis.settle()
        load.start()
        for number, name in enumerate(names, start=1):
            print(f"{time.strftime('%H:%M:%S')}  fault {number} of {len(names)}: {name}", flush=True)
            nemesis.strike(name)
            for machine in cluster.ended_by_themselves():
                log.add("trouble", what=f"the command of {machine} ended by itself, in the fault {name!r}")
                cluster.kill(machine)
                cluster.start(machine)
        nemesis.settle()
        load.stop()
        take_stock(cluster, load, nemesis)
    except GaveUp as error:
        log.add("trouble", what=f"the campaign was cut short: {error}")
    except Exception:
        log.add("trouble", what=f"the audit itself failed: {traceback.format_exc()}")
    load.enough.set()
    watcher.kill()
    cluster.dismantle()
    for path in folder.glob("*.log"):
        log.add(
            "log",
            machine=path.stem,
            lines=[line for line in path.read_text(errors="replace").splitlines() if is_alarming(line)],
        )
    print(f"{time.strftime('%H:%M:%S')}  computing the references", flush=True)
    add_references(log, Trial(record.read(folder)), load.jobs, Random(seed), most_compared)


def take_stock(cluster: Cluster, load: Load, nemesis: Nemesis) -> None:
    """Read everything once more, as the operator and on the disks."""
    operator = load.operator()

    def ended_runs() -> list[record.Line]:
        """Those that have lost both copies of a file are computed again, or need their circuit once more."""
        runs = operator.insist("runs", "GET", "/runs?limit=100000")["body"]
        failed = [load.revive[each["run"]]() for each in runs if "submit it again" in each["reason"]]
        return runs if all(each["state"] in ENDED for each in runs) and not failed else []

    def needs_only_pruning() -> bool:
        files.update(witness.inventory(cluster.folder / "disks"))
        return not any(overdue_files(files, runs, load.revive, tag))

    def is_tidy() -> bool:
        operator.prune()
        files.update(witness.inventory(cluster.folder / "disks"))
        return not any(dead_files(files, runs)) and not any(short_of_a_third_copy(files, runs))

    def present_tag() -> str:
        """A new job's id has it."""
        run = (last := load.researcher("zed")).plan(job := load.catalogue["tiny"], {})(intent="new")
        last.see_through(run, job)
        return run.partition("-")[2]

    tag, files = present_tag(), dict[str, dict[str, bool]]()
    runs = wait_for(ended_runs, 90, 1) or operator.insist("runs", "GET", "/runs?limit=100000")["body"]
    wait_for(needs_only_pruning, TIDY_WITHIN_S, 1)
    cluster.record.add("inventory before pruning", disks=files, runs=runs, tag=tag)
    nemesis.wait_for_copies(2 * TIDY_WITHIN_S)
    wait_for(is_tidy, TIDY_WITHIN_S, 1)
    cluster.record.add("inventory", disks=files, runs=runs)
    for run in (each["run"] for each in runs):  # Only now, so as to show that pruning has harmed nothing.
        if operator.ask("status", run)["body"]["state"] == "done" and run in load.kept:
            operator.ask("result", run, job=load.kept[run])
            if load.jobs[load.kept[run]].keeps_state:
                load.fetch_state(operator, run, load.kept[run])
        operator.ask("history", run)
    operator.insist("tokens", "GET", "/tokens")
    verified = cluster.bondchain("verify")
    cluster.record.add("verify", code=verified.returncode, said=(verified.stdout + verified.stderr)[-3000:])


def add_references(
    log: record.Record, trial: Trial, used: dict[str, jobs.Job], rng: Random, most: int
) -> None:
    """Of every job, and of some checkpoints and partial means. Those that a restart used come first."""

    def of_job(job: jobs.Job) -> None:
        with tempfile.TemporaryDirectory() as scratch:
            state = Path(scratch, "state")
            result = jobs.reference(job, *[f"--save-state={state}"] * job.keeps_state)
            log.add(
                "reference",
                job=job.name,
                result=result,
                state=job.keeps_state and job.digest_of_state(state),
                exact=job.exact,
            )

    def of_checkpoint(name: str, member: int | None, gate_index: int) -> None:
        digest = jobs.digest_at(used[name], member, gate_index)
        log.add("reference checkpoint", job=name, member=member, gate_index=gate_index, digest=digest)

    def of_first_shots(name: str, count: int) -> None:
        result = jobs.reference(replace(used[name], request=used[name].request | {"shots": count}))
        log.add("reference", job=f"{name} {count}", result=result, state=False)

    loaded = [each for each in trial.checkpoints if each.sites and each.event["gate_index"] < 50_000]
    loaded = [each for each in loaded if not used[each.job].verb]  # `--until` is only for circuits.
    rng.shuffle(loaded)
    loaded.sort(key=lambda each: not each.was_restarted_from)
    states = list(
        dict.fromkeys((each.job, each.event.get("member"), each.event["gate_index"]) for each in loaded)
    )
    partial = sorted({(call["job"], call["body"]["trajectory_count"]) for call in trial.answers("partial")})
    partial = [
        (name, count) for name, count in partial if count and name.endswith("shots") and "list" not in name
    ]
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        futures = [pool.submit(of_job, job) for job in used.values() if job.has_reference]
        futures += [pool.submit(of_checkpoint, *state) for state in states[:most]]
        futures += [pool.submit(of_first_shots, *each) for each in rng.sample(partial, min(len(partial), 10))]
    for error in filter(None, (future.exception() for future in futures)):
        log.add("trouble", what=str(error))


def choose_faults(given: argparse.Namespace) -> list[str]:
    """Every kind comes once before any comes twice."""
    rng, (number, part_count) = Random(given.seed), map(int, given.part.split("/"))
    kinds = [
        name for name in given.kind or FAULTS if not given.only or any(word in name for word in given.only)
    ]
    kinds = [name for name in kinds if not any(word in name for word in given.but)][number - 1 :: part_count]
    count = len(kinds) if given.faults is None else given.faults
    return [name for _ in range(count) for name in rng.sample(kinds, len(kinds))][:count]


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument(
        "--seed", type=int, default=1, help="It draws the circuits and the faults. Odd seeds have racks."
    )
    parser.add_argument("--faults", type=int, help="Default: one of each kind.")
    parser.add_argument(
        "--part",
        default="1/1",
        metavar="K/N",
        help="Only every Nth kind, from the Kth on, for N audits at once.",
    )
    parser.add_argument(
        "--only", action="append", help="Only faults with this in their name. May be repeated."
    )
    parser.add_argument(
        "--kind", action="append", choices=FAULTS, metavar="NAME", help="Only this very kind."
    )
    parser.add_argument("--but", action="append", default=[], help="No faults with this in their name.")
    parser.add_argument(
        "--stubborn", type=float, default=0.15, help="The share of the faults that last for 40 s."
    )
    parser.add_argument(
        "--compare", type=int, default=60, help="How many checkpoints get a `reference --until`."
    )
    parser.add_argument(
        "--keep",
        type=Path,
        help="A new folder for the record and the logs. They are also kept after a breach.",
    )
    parser.add_argument("--check", type=Path, help="Only check the record in this folder.")
    parser.add_argument(
        "--doctor", action="store_true", help="Also forge lies, and exit with 1 only if one is missed."
    )
    parser.add_argument("--list", action="store_true", help="Print the kinds of fault.")
    given = parser.parse_args()
    if given.list:
        print("\n".join(FAULTS))
        return 0
    if not given.check:
        go_private()
    folder = (given.check or given.keep or Path(tempfile.mkdtemp(prefix="audit-"))).absolute()
    if not given.check:
        folder.mkdir(parents=True, exist_ok=not given.keep)
        campaign(folder, given.seed, choose_faults(given), given.stubborn, given.compare)
        for path in folder / "snapshots", folder / "states", *folder.glob("*.code"):
            shutil.rmtree(path, ignore_errors=True)
    lines = record.read(folder)
    breaches, counts = check.check(lines)
    check.report(breaches, counts)
    (folder / "summary.json").write_text(json.dumps({"breaches": breaches, "counts": counts}, indent=1))
    if breaches or given.keep:
        print(f"The record and the logs are in {folder}")
    elif not given.check:
        shutil.rmtree(folder, ignore_errors=True)
    if given.doctor:
        return int(not doctor.catches_all(lines))
    print(
        f"{sum(map(len, breaches.values()))} breaches, found by {len(breaches)} of {len(check.CHECKS)} checks"
    )
    return int(bool(breaches))


if __name__ == "__main__":
    sys.exit(main())
