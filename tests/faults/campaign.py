"""`make faults`: clusters side by side, each under load while a nemesis strikes it, and then the checker.

Each cluster has three coordinators with etcd and four machines of two nodes, in network namespaces.
The load (load.py) records all its calls, and a witness (witness.py) what appears on the disks.
A seed fixes the circuits and the faults, though not the scheduling of processes.
A profile (profiles.py) makes the cluster old, or adds large states, a hostile user or sweeps to the load.
One has faults of its own, which only look like a loss of saved data.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from collections import Counter
from contextlib import nullcontext
from math import inf
from pathlib import Path

from tests.faults import losses, record, soak
from tests.faults.check import audit_the_oracle, breaches
from tests.faults.cluster import Cluster
from tests.faults.harm import namespaces, old_age
from tests.faults.harm.false_losses import FalseLosses
from tests.faults.harm.members import OWNERS, MemberFaults
from tests.faults.harm.nemesis import NODE_PORTS, Nemesis
from tests.faults.lookout import RECOVER_WITHIN_S, Lookout
from tests.faults.profiles import PROFILES
from tests.faults.promises.runs import ROUTES
from tests.faults.promises.trial import Trial
from tests.faults.record import CONTROL
from tests.faults.scene import Traps

MACHINES = ("c0", "c1", "c2", "m0", "m1", "m2", "m3")
RACKS = {"a": ["c0", "m0", "m1"], "b": ["c1", "m2"], "c": ["c2", "m3"]}  # For the clusters of odd seeds.
GRACE_S = 3.0  # Short, so that faults on both sides of it take little time.
FAULTS_TO_SEE_EVERY_ROUTE = 20  # A shorter campaign may end before each kind of circuit has had its turn.


def try_one_cluster(folder: Path, seed: int, fault_count: int, only: list[str], profile_name: str) -> None:
    def launcher(machine: str) -> list[str]:
        """Real machines would not share cores, so the nodes give way to the coordinators."""
        for_nodes = ["nice", *traps.launcher, "FAULT_TRAPS_ONLY=harm,oom,readout,drawn_tiles,groups,large"]
        for_coordinators = [*traps.launcher, "FAULT_TRAPS_ONLY=drawn_swings,groups,large"]
        return [*namespaces.inside(machine), *(for_nodes if machine.startswith("m") else for_coordinators)]

    def tool(name: str, *arguments: object) -> subprocess.Popen[bytes]:
        return subprocess.Popen(
            [sys.executable, "-m", f"tests.faults.{name}", folder / "record", *map(str, arguments)]
        )

    profile = PROFILES[profile_name]
    network, traps = namespaces.Network(MACHINES), Traps(folder / "traps")
    if profile.has_drawn_sizes:
        traps.put("sizes")
    if profile.has_large_sites:
        traps.put("large sites")
    grace_s = soak.GRACE_S if profile.is_soak else GRACE_S
    cluster = Cluster(folder, network.hosts, grace_s, len(NODE_PORTS), launcher, RACKS if seed % 2 else None)
    roots = {machine: cluster.files(machine) for machine in MACHINES}
    for machine in MACHINES:
        namespaces.make_disk(cluster.disk(machine))
    if cluster.config.racks:
        cluster.record.add("racks", racks=RACKS)
    limits = {"resume_within_s": profile.resume_within_s, "running_idle_s": profile.running_idle_s}
    cluster.record.add("limits", **limits)
    if profile.has_groups:
        traps.put("groups", owners=OWNERS)
    cluster.start(*MACHINES)
    if profile.kept_run_count:
        Lookout(cluster).wait_until_well({})
        old_age.age(cluster, profile.kept_run_count)
    watcher = tool("witness", *(f"{machine}={root}" for machine, root in roots.items()))
    access = ["--servers", ",".join(cluster.servers), "--token-file", folder / "keys" / "operator.token"]
    access += ["--ca", cluster.ca, "--seed", seed]
    load = tool("load", *access, "--profile", profile_name)
    users = [load, tool("harm.hostile", *access)] if profile.has_attacker else [load]
    try:
        kind = FalseLosses if profile.has_false_losses else MemberFaults if profile.has_groups else Nemesis
        nemesis = (soak.SoakFaults if profile.is_soak else kind)(cluster, network, traps, seed)
        with nemesis.write_offs.on_duty():
            with (
                old_age.visits(cluster, seed) if profile.kept_run_count else nullcontext(),
                soak.watching(cluster, seed) if profile.is_soak else nullcontext(),
            ):
                nemesis.campaign(fault_count, only, for_s=soak.LASTS_S if profile.is_soak else inf)
                if profile.calm_s:
                    nemesis.keep_calm(profile.calm_s)
            for user in users:
                user.terminate()
            load.wait()
        nemesis.lookout.wait_for_repairs()
        cluster.record.add("saved", files=cluster.saved_files(RECOVER_WITHIN_S))
    except TimeoutError as error:
        cluster.record.add("trouble", what=str(error))
        keep_the_disks = ["cp", "--archive", "--sparse=always", folder / "disks", folder / "remains"]
        subprocess.run(keep_the_disks, check=False)  # They live in memory, and would go with this process.
    for crash in cluster.crashes():
        cluster.record.add("trouble", what=crash)
    for user in users:
        user.kill()
        user.wait()
    watcher.terminate()  # It then records what is left on the disks.
    watcher.wait()
    cluster.kill(*MACHINES)
    subprocess.run(["rm", "-rf", *(folder / "disks").glob("*.old")], check=True)
    write_verdict(folder)


def write_verdict(folder: Path) -> None:
    trial = Trial(record.read(folder / "record"))
    found = breaches(trial) + audit_the_oracle(trial, 3)
    trial.counts["faults"] = sum(line["fault"] != CONTROL for line in trial.lines["fault"])
    trial.counts["write-offs"] = sum(call["state"] == "gone" for call in trial.answers["declare", ""])
    if (tally := folder / "traps" / "second checkpoints").exists():
        trial.counts["second checkpoints"] = tally.stat().st_size
    (folder / "verdict.json").write_text(json.dumps({"breaches": found, "counts": trial.counts}))


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--faults", type=int, default=500)
    parser.add_argument("--clusters", type=int, help="by default as many as the cores allow, up to 10")
    parser.add_argument("--profile", choices=PROFILES, default="plain")
    parser.add_argument("--seed", type=int, default=0, help="of the first cluster; the others count on")
    parser.add_argument("--only", action="append", default=[], metavar="KIND", help="of fault; repeatable")
    parser.add_argument("--dir", type=Path, help="for records and logs; it must be new")
    parser.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    room = len(os.sched_getaffinity(0)) // PROFILES[arguments.profile].cores
    arguments.clusters = arguments.clusters or min(10, max(1, room))
    return arguments


def start_cluster(
    folder: Path, seed: int, fault_count: int, only: list[str], profile: str
) -> subprocess.Popen[bytes]:
    """Run `try_one_cluster` in namespaces of its own."""
    folder.mkdir(parents=True)
    options = [f"--dir={folder}", f"--seed={seed}", f"--faults={fault_count}", f"--profile={profile}"]
    options += [f"--only={kind}" for kind in only]
    command = [sys.executable, "-m", "tests.faults.campaign", "--inside", *options]
    return subprocess.Popen(["setpriv", "--pdeathsig=KILL", *namespaces.PRIVATE, *command])


def main() -> None:
    arguments = parse_arguments()
    if arguments.inside:
        return try_one_cluster(
            arguments.dir, arguments.seed, arguments.faults, arguments.only, arguments.profile
        )

    began_s, top = time.monotonic(), (arguments.dir or Path(tempfile.mkdtemp(prefix="faults-"))).absolute()
    print(f"Records and logs are in {top}", file=sys.stderr)
    children = {}
    for number in range(arguments.clusters):
        seed, fault_count = arguments.seed + number, len(range(number, arguments.faults, arguments.clusters))
        folder = top / f"seed-{seed}"
        children[folder] = start_cluster(folder, seed, fault_count, arguments.only, arguments.profile)

    found, counts = [], Counter()
    for folder, child in children.items():
        if child.wait():
            found.append(f"{folder.name}: the trial itself failed")
            continue
        check_result = json.loads((folder / "verdict.json").read_text())
        found += [f"{folder.name}: {breach}" for breach in check_result["breaches"]]
        counts.update(check_result["counts"])
    if arguments.faults >= FAULTS_TO_SEE_EVERY_ROUTE:
        routes = [route for route in ROUTES if route not in PROFILES[arguments.profile].routes_not_taken]
        found += [f"no result was {route}" for route in routes if not counts[f"results {route}"]]
        found += [
            f"there were no {name}" for name in PROFILES[arguments.profile].must_see if not counts[name]
        ]
    print(losses.tables({folder.name: folder / "record" for folder in children}), end="\n\n")
    for folder in children if PROFILES[arguments.profile].is_soak else ():
        print(soak.tables(record.read(folder / "record")), end="\n\n")
    print(*found, ", ".join(f"{count:,} {name}" for name, count in counts.items()), sep="\n")
    print(f"{len(found)} breaches, in {time.monotonic() - began_s:.0f} s")
    sys.exit(bool(found))


if __name__ == "__main__":
    main()
