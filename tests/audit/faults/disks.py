"""Disks that are lost, late, damaged, full or sick."""

import os
import re
import shutil
import subprocess
import time
from contextlib import suppress
from functools import partial

from tests.audit.cluster import BONDCHAIN, COORDINATORS, DISK_BYTES, GRACE_S, Cluster, sh, wait_for
from tests.audit.faults import ABSENT, DISK, GENTLE, OVERLAPS, SINGLE, fault
from tests.audit.faults.nemesis import Nemesis
from tests.audit.witness import inventory, job_of


@fault("empty disk", SINGLE, ABSENT, DISK, who="worker")
@fault("leader's empty disk", SINGLE, DISK, who="leader")
def empty_disk(nemesis: Nemesis, who: str) -> None:
    with nemesis.off(victim := nemesis.pick(who)):
        nemesis.cluster.wipe(victim)
        nemesis.last()


@fault("old disk", SINGLE, ABSENT, DISK, who="worker")
@fault("coordinator's old disk", SINGLE, DISK, who="coordinator")
def old_disk(nemesis: Nemesis, who: str) -> None:
    """The old disk has a token that is revoked after the snapshot."""
    guest = (operator := nemesis.load.operator()).create_token(f"guest{next(nemesis.load.numbers)}")
    time.sleep(0.5)
    nemesis.cluster.snapshot(victim := nemesis.pick(who))
    operator.revoke(guest.who)
    nemesis.last(True)
    nemesis.line["began"] = time.time()
    with nemesis.off(victim):
        nemesis.cluster.restore(victim)
        nemesis.last(False)
    for _ in range(20 * (who == "coordinator")):
        guest.once(victim, "peek", "GET", "/machines?stale=true")
        time.sleep(0.2)


@fault("damaged files", SINGLE, ABSENT, DISK, who="worker")
@fault("coordinator's damaged files", SINGLE, DISK, who="coordinator")
def damaged_disk(nemesis: Nemesis, who: str) -> None:
    with nemesis.off(victim := nemesis.pick(who)):
        _damage(nemesis, victim, "**/*")


@fault("files rot on a running machine", SINGLE, DISK, who="worker")
@fault("files rot on the leader", SINGLE, DISK, who="leader")
def rot(nemesis: Nemesis, who: str) -> None:
    _damage(nemesis, nemesis.pick(who), "files/r*/*/*-*")
    nemesis.last(False)


@fault("a disk keeps rotting", DISK, who="worker")
@fault("the leader's disk keeps rotting", DISK, who="leader")
def keep_rotting(nemesis: Nemesis, who: str) -> None:
    victim, deadline_s = nemesis.pick(who), time.monotonic() + 4 * GRACE_S
    while time.monotonic() < deadline_s:
        _damage(nemesis, victim, "files/*/*/*-*", newer_than=time.time() - 0.3)
        time.sleep(0.1)


def _damage(nemesis: Nemesis, machine: str, pattern: str, newer_than: float = 0) -> None:
    with suppress(OSError):
        for path in sorted(nemesis.cluster.disk(machine).glob(pattern)):
            with suppress(OSError):
                is_chosen = (
                    nemesis.rng.random() < 0.5 and path.is_file() and path.stat().st_mtime > newer_than
                )
                if is_chosen and (size := path.stat().st_size):
                    at = nemesis.rng.randrange(min(size, 2**18))
                    with path.open("r+b") as file:
                        file.seek(at)
                        nemesis.rng.choice([file.truncate, partial(file.write, b"rot" * 20), path.unlink])()


@fault("destroy both copies", DISK)
@fault("destroy both copies, of finished runs too", DISK, ended_count=12)
@fault("destroy both copies of circuits", DISK, kinds=("/input/", "work/"))
@fault("damage both copies", DISK, how="damaged")
@fault("damage both copies, of finished runs too", DISK, how="damaged", ended_count=12)
@fault("damage both copies of circuits", DISK, how="damaged", kinds=("/input/", "work/"))
def destroy_both(
    nemesis: Nemesis,
    how: str = "removed",
    ended_count: int = 0,
    kinds: tuple[str, ...] = ("/points/", "/checkpoint-", "/begun-"),
) -> None:
    """Of two files of each recent run, or of its circuit. Then a machine is killed."""
    runs = nemesis.load.operator().insist("runs", "GET", f"/runs?limit={ended_count}")["body"]
    doomed = [each["run"] for each in runs if each["owner"] not in ("gus", "fay")]
    nemesis.line.update(runs=doomed, how=how)
    victim, disks = nemesis.pick("worker"), inventory(nemesis.cluster.folder / "disks")
    for run in doomed:
        names = {
            name for files in disks.values() for name in files if name.split("/")[0].split("_")[0] == run
        }
        names = sorted(name for name in names if any(kind in name for kind in kinds))
        for name in names if "/input/" in kinds else nemesis.rng.sample(names, min(2, len(names))):
            nemesis.destroyed.add(name)
            for path in (nemesis.cluster.files(machine) / name for machine in disks):
                with suppress(OSError):
                    path.unlink() if how == "removed" else os.truncate(path, path.stat().st_size // 2)
    with nemesis.off(victim):
        nemesis.last(False)
    if how == "removed":
        write_off_missing_files(nemesis, doomed)


def write_off_missing_files(nemesis: Nemesis, runs: list[str]) -> None:
    """As the guide says: `machine gone` of the holders that a status names, until none does."""
    operator = nemesis.load.operator()

    def holders() -> set[str]:
        calls = [operator.insist("inspect", "GET", f"/runs/{run}") for run in runs]
        statuses = [call["body"] for call in calls if call["code"] == 200]
        said = " ".join(text for each in statuses for text in (each["reason"], *each["warnings"]))
        named = re.findall(r"saved only on ([\w., ]+), and are missing there", said)
        return {machine for each in named for machine in each.split(", ")}

    for _ in range(5):
        if not (machines := wait_for(holders, 3 * GRACE_S, 1)):
            return
        for machine in sorted(machines):
            nemesis.declare(machine, "gone")
        time.sleep(GRACE_S)
    nemesis.record.add("trouble", what=f"files are missing on {sorted(machines)} even after `machine gone`")


@fault("full disk", OVERLAPS, who="worker")
@fault("leader's full disk", SINGLE, who="leader")
@fault("a follower's full disk", SINGLE, GENTLE, who="follower")
@fault("a follower's nearly full disk", SINGLE, GENTLE, who="follower", spare_bytes=2**19)
def full_disk(nemesis: Nemesis, who: str, spare_bytes: int = 0) -> None:
    """What is spared has room for most circuits, but not for their programs."""
    make_room = nemesis.cluster.fill(nemesis.pick(who), spare_bytes)
    nemesis.last(True)
    make_room()


@fault("every disk is full")
def full_disks(nemesis: Nemesis) -> None:
    ways_back = [nemesis.cluster.fill(machine) for machine in nemesis.take(*nemesis.everybody())]
    nemesis.last(True)
    for make_room in ways_back:
        make_room()


@fault("the trash is in the way")
def tight_disks(nemesis: Nemesis) -> None:
    """Little more than the tenth that must stay unused is left, so runs give up their older checkpoints."""
    disks = [nemesis.cluster.disk(machine) for machine in nemesis.take(*nemesis.cluster.workers)]
    for disk in disks:
        sh(f"mount -o remount,size={shutil.disk_usage(disk).used * 10 // 9 + 2**21} {disk}")
    for _ in range(2):
        nemesis.last(True)
    for disk in disks:
        sh(f"mount -o remount,size={DISK_BYTES} {disk}")


@fault("slow disk", OVERLAPS, who="worker", how="slow")
@fault("leader's slow disk", SINGLE, OVERLAPS, who="leader", how="slow")
@fault("failing disk", OVERLAPS, who="worker", how="failing")
@fault("leader's failing disk", SINGLE, who="leader", how="failing")
@fault("hung disk", OVERLAPS, who="worker", how="hung")
@fault("leader's hung disk", SINGLE, who="leader", how="hung")
def sick_disk(nemesis: Nemesis, who: str, how: str) -> None:
    (sign := nemesis.cluster.sign(nemesis.pick(who), how)).touch()
    nemesis.last(True)
    sign.unlink()


@fault("a disk is mounted late", DISK, count=1)
@fault("two disks are mounted late", DISK, count=2)
def late_disks(nemesis: Nemesis, count: int) -> None:
    """The machines start on blank folders. Their disks appear in turn, and hide what was written there."""
    cluster = nemesis.cluster
    with nemesis.off(*(victims := [nemesis.pick("worker") for _ in range(count)])):
        for victim in victims:
            sh(f"mount -t tmpfs -o mode=700 none {cluster.disk(victim)}")
    for victim in victims:
        nemesis.last(True)
        wait_for(lambda: victim == victims[0] or not nemesis.short_of_copies(), 30, 1)  # noqa: B023
        sh(f"umount --lazy {cluster.disk(victim)}")


@fault("two data folders are moved away, and back", DISK)
def moved_folders(nemesis: Nemesis) -> None:
    folders = [nemesis.cluster.files(nemesis.pick(who)) for who in ("worker", "worker")]
    for folder in folders:
        folder.rename(folder.with_name("elsewhere"))
    nemesis.last(True)
    for folder in folders:
        if folder.exists():  # A write that was under way has made it anew. The old one must not go for that.
            folder.rename(folder.with_name(f"new-{next(nemesis.load.numbers)}"))
        folder.with_name("elsewhere").rename(folder)


@fault("a blank store beside full disks", DISK)
def blank_store(nemesis: Nemesis) -> None:
    """Every coordinator starts without its store. Researchers are kept out, as it knows no run."""
    cluster, everybody = nemesis.cluster, nemesis.take(*nemesis.everybody())
    stores = [cluster.disk(name) / "store" for name in COORDINATORS]
    rule = "type filter hook input priority 0; ip saddr 192.0.2.254 tcp dport 7401 reject with tcp reset;"
    with nemesis.off(*everybody):
        before = _saved_files(cluster)
        for name, store in zip(COORDINATORS, stores, strict=True):
            store.rename(store.with_name("away"))
            sh("nft -f -", name, f"table ip blank {{\nchain input {{ {rule} }}\n}}\n")
    (circuit := cluster.folder / "blank.qasm").write_text("OPENQASM 2.0;\nqreg q[2];\nCX q[0],q[1];\n")

    def is_refused() -> bool:
        inside = "nsenter", f"--net=/run/netns/{COORDINATORS[0]}"
        command = *inside, *BONDCHAIN, "submit", circuit, "--max-bond=2", f"--config={cluster.config}"
        return "belong to another store" in subprocess.run(command, capture_output=True, text=True).stderr

    if not wait_for(is_refused, 90, 1):
        nemesis.record.add("trouble", what="a blank store did not say that the data folders are another's")
    nemesis.last(True)
    with nemesis.off(*everybody):
        if lost := sorted(before - _saved_files(cluster)):
            nemesis.record.add("trouble", what=f"a blank store had {lost[:3]} deleted")
        for name, store in zip(COORDINATORS, stores, strict=True):
            shutil.rmtree(store)
            store.with_name("away").rename(store)
            sh("nft delete table ip blank", name)


def _saved_files(cluster: Cluster) -> set[tuple[str, str]]:
    disks = inventory(cluster.folder / "disks").items()
    return {
        (machine, name)
        for machine, own in disks
        for name in own
        if own[name] and job_of(name) and not name.endswith(".part")
    }


@fault("files cannot be read", SINGLE, DISK, who="worker")
@fault("the leader's files cannot be read", SINGLE, DISK, who="leader")
def bad_sectors(nemesis: Nemesis, who: str) -> None:
    """A link to /proc/self/mem opens, and every read of it fails with EIO."""
    victim = nemesis.pick(who)
    link = nemesis.cluster.disk(victim) / "link"
    with suppress(OSError):
        for path in sorted(nemesis.cluster.files(victim).glob("r*/*/*-*")):
            if nemesis.rng.random() < 0.5:
                link.symlink_to("/proc/self/mem")
                try:
                    link.replace(path)
                finally:
                    link.unlink(missing_ok=True)
    nemesis.last(True)


@fault("a sweep's files change while they are open", DISK)
def change_open_files(nemesis: Nemesis) -> None:
    """Single bits, in the second half, where the angles of the points that are still to come lie."""
    visitor, job = nemesis.visitor, nemesis.load.catalogue["long sweep"]
    run = visitor.plan(job, {})(intent="new")

    def busy_nodes() -> list[str]:
        status = visitor.caller.ask("status", run)["body"]
        return status["nodes"] if status["members_done"] else []

    nodes = wait_for(busy_nodes, 60)
    nemesis.line["missed"] = not nodes
    for victim in nemesis.take(*(node.rpartition("-")[0] for node in nodes[:1])):
        for path in sorted(nemesis.cluster.files(victim).glob(f"{run}/[iw]*/*-*")):
            with suppress(OSError), path.open("r+b") as file:
                data = bytearray(file.read())
                for at in range(len(data) // 2, len(data), 61):
                    data[at] ^= 1
                os.pwrite(file.fileno(), data, 0)
    visitor.see_through(run, job)
