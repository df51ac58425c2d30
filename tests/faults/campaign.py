"""`make faults`: clusters side by side, each under load while a nemesis strikes it, and then the checker.

Each cluster has three coordinators with etcd and four machines of two nodes, in network namespaces.
The load (load.py) records all its calls, and a witness (witness.py) what appears on the disks.
A seed fixes the circuits and the faults, though not the scheduling of processes.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

from tests.faults import losses, record
from tests.faults.check import audit_the_oracle, breaches
from tests.faults.cluster import Cluster
from tests.faults.harm import namespaces
from tests.faults.harm.nemesis import CONTROL, NODE_PORTS, Nemesis
from tests.faults.lookout import RECOVER_WITHIN_S
from tests.faults.promises.runs import ROUTES
from tests.faults.promises.trial import Trial
from tests.faults.scene import Traps

MACHINES = ("c0", "c1", "c2", "m0", "m1", "m2", "m3")
RACKS = {"a": ["c0", "m0", "m1"], "b": ["c1", "m2"], "c": ["c2", "m3"]}  # For the clusters of odd seeds.
GRACE_S = 3.0  # Short, so that faults on both sides of it take little time.
CORES_PER_CLUSTER = 2
FAULTS_TO_SEE_EVERY_ROUTE = 20  # A shorter campaign may end before each kind of circuit has had its turn.


def try_one_cluster(folder: Path, seed: int, fault_count: int, only: list[str]) -> None:
    def launcher(machine: str) -> list[str]:
        """Real machines would not share cores, so the nodes give way to the coordinators."""
        for_nodes = ["nice", *traps.launcher, "FAULT_TRAPS_ONLY=harm,oom,readout,drawn_tiles"]
        for_coordinators = [*traps.launcher, "FAULT_TRAPS_ONLY=drawn_swings"]
        return [*namespaces.inside(machine), *(for_nodes if machine.startswith("m") else for_coordinators)]

    def tool(name: str, *arguments: object) -> subprocess.Popen[bytes]:
        return subprocess.Popen(
            [sys.executable, "-m", f"tests.faults.{name}", folder / "record", *map(str, arguments)]
        )

    network, traps = namespaces.Network(MACHINES), Traps(folder / "traps")
    traps.put("sizes")
    cluster = Cluster(folder, network.hosts, GRACE_S, len(NODE_PORTS), launcher, RACKS if seed % 2 else None)
    roots = {machine: cluster.files(machine) for machine in MACHINES}
    for machine in MACHINES:
        namespaces.make_disk(cluster.disk(machine))
    if cluster.config.racks:
        cluster.record.add("racks", racks=RACKS)
    cluster.start(*MACHINES)
    watcher = tool("witness", *(f"{machine}={root}" for machine, root in roots.items()))
    access = ["--servers", ",".join(cluster.servers), "--token-file", folder / "keys" / "operator.token"]
    load = tool("load", *access, "--ca", cluster.ca, "--seed", seed)
    try:
        nemesis = Nemesis(cluster, network, traps, seed)
        nemesis.campaign(fault_count, only)
        load.terminate()
        load.wait()
        nemesis.lookout.wait_for_repairs()
        cluster.record.add("saved", files=cluster.saved_files(RECOVER_WITHIN_S))
    except TimeoutError as error:
        cluster.record.add("trouble", what=str(error))
        keep_the_disks = ["cp", "--archive", "--sparse=always", folder / "disks", folder / "remains"]
        subprocess.run(keep_the_disks, check=False)  # They live in memory, and would go with this process.
    for crash in cluster.crashes():
        cluster.record.add("trouble", what=crash)
    load.kill()
    load.wait()
    watcher.terminate()  # It then records what is left on the disks.
    watcher.wait()
    cluster.kill(*MACHINES)
    subprocess.run(["rm", "-rf", *(folder / "disks").glob("*.old")], check=True)
    write_verdict(folder)


def write_verdict(folder: Path) -> None:
    trial = Trial(record.read(folder / "record"))
    found = breaches(trial) + audit_the_oracle(trial, 3)
    trial.counts["faults"] = sum(line["fault"] != CONTROL for line in trial.lines["fault"])
    (folder / "verdict.json").write_text(json.dumps({"breaches": found, "counts": trial.counts}))


def parse_arguments() -> argparse.Namespace:
    cores = sorted(os.sched_getaffinity(0))
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--faults", type=int, default=500)
    parser.add_argument("--clusters", type=int, default=min(10, max(1, len(cores) // CORES_PER_CLUSTER)))
    parser.add_argument("--seed", type=int, default=0, help="of the first cluster; the others count on")
    parser.add_argument("--only", action="append", default=[], metavar="KIND", help="of fault; repeatable")
    parser.add_argument("--dir", type=Path, help="for records and logs; it must be new")
    parser.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
    return parser.parse_args()


def start_cluster(folder: Path, seed: int, fault_count: int, only: list[str]) -> subprocess.Popen[bytes]:
    """Run `try_one_cluster` in namespaces of its own."""
    folder.mkdir(parents=True)
    options = [f"--dir={folder}", f"--seed={seed}", f"--faults={fault_count}"]
    options += [f"--only={kind}" for kind in only]
    command = [sys.executable, "-m", "tests.faults.campaign", "--inside", *options]
    return subprocess.Popen(["setpriv", "--pdeathsig=KILL", *namespaces.PRIVATE, *command])


def main() -> None:
    arguments = parse_arguments()
    if arguments.inside:
        return try_one_cluster(arguments.dir, arguments.seed, arguments.faults, arguments.only)

    began_s, top = time.monotonic(), (arguments.dir or Path(tempfile.mkdtemp(prefix="faults-"))).absolute()
    print(f"Records and logs are in {top}", file=sys.stderr)
    children = {}
    for number in range(arguments.clusters):
        seed, fault_count = arguments.seed + number, len(range(number, arguments.faults, arguments.clusters))
        folder = top / f"seed-{seed}"
        children[folder] = start_cluster(folder, seed, fault_count, arguments.only)

    found, counts = [], Counter()
    for folder, child in children.items():
        if child.wait():
            found.append(f"{folder.name}: the trial itself failed")
            continue
        check_result = json.loads((folder / "verdict.json").read_text())
        found += [f"{folder.name}: {breach}" for breach in check_result["breaches"]]
        counts.update(check_result["counts"])
    if arguments.faults >= FAULTS_TO_SEE_EVERY_ROUTE:
        found += [f"no result was {route}" for route in ROUTES if not counts[f"results {route}"]]
    print(losses.table(Trial(record.read(folder / "record")) for folder in children), end="\n\n")
    print(*found, ", ".join(f"{count:,} {name}" for name, count in counts.items()), sep="\n")
    print(f"{len(found)} breaches, in {time.monotonic() - began_s:.0f} s")
    sys.exit(bool(found))


if __name__ == "__main__":
    main()
