"""Make the archives in data/: clusters that release 0.1 has used and stopped, and its answers.

    git worktree add ../bondchain-0.1 5b088a6 && make -C ../bondchain-0.1 setup etcd
    .venv/bin/python -m tests.release.make_old_clusters ../bondchain-0.1/.venv/bin/bondchain

The keys and tokens in the archives open nothing but these clusters.
"""

import json
import sys
import tarfile
import tempfile
from collections.abc import Iterable
from pathlib import Path

from tests.etcd_cluster import eventually
from tests.open_bugs.circuit_files import brickwork, qasm
from tests.release.clusters import CLUSTERS, AnyCluster, OneHostCluster

DATA = Path(__file__).with_name("data")
READINGS = ["--observe", "Z0", "--observe", "energy = 0.5 Z0 Z1 - X3", "--correlations", "ZZ", "--entropies"]
READINGS += ["--spectrum", "3", "--amplitude", "01100101", "--shots", "20", "--seed", "5"]
# The options of each run. Eight qubits at bond 16 are not truncated, so all releases must agree on them.
FINISHED = ["short.qasm", "--max-bond", "16", "--every-layers", "4", *READINGS]
UNDER_WAY = ["long.qasm", "--max-bond", "24", "--cutoff", "0", "--observe", "Z0", "--every-layers", "5000"]
WAITING = {
    "series": FINISHED,
    "barriers": ["routed.qasm", "--max-bond", "16", "--at-barriers", "--start-bits", "10010000", *READINGS],
    "from_state": ["short.qasm", "--max-bond", "16", "--start-state", "state", *READINGS],
}


def write_circuit(path: Path, qubit_count: int, step_count: int, end_of_step: str = "") -> None:
    step = "".join(f"rx({0.3 + 0.1 * qubit:.1f}) q[{qubit}];\n" for qubit in range(qubit_count))
    for first in (0, 1):
        step += "".join(f"rzz(0.7) q[{left}],q[{left + 1}];\n" for left in range(first, qubit_count - 1, 2))
    head = f'OPENQASM 2.0;\ninclude "qelib1.inc";\nqreg q[{qubit_count}];\n'
    path.write_text(head + (step + end_of_step) * step_count)


def use(cluster: AnyCluster) -> dict[str, object]:
    """Leave a run in each state, and return the tokens and the runs' ids."""
    ada, bob = (cluster.operate("token", "create", user) for user in ("ada", "bob"))
    cluster.operate("token", "revoke", "bob")
    runs = {}

    def submit(key: str, *options: str) -> None:
        runs[key] = cluster.say("submit", *options, "--key", key, token=ada)

    def status(key: str) -> dict:
        return json.loads(cluster.say("status", runs[key], "--json", token=ada))

    submit("finished", *FINISHED, "--keep-state")
    cluster.say(
        "result", runs["finished"], "--wait", "--out", "finished.json", "--save-state", "state", token=ada
    )
    (cluster.folder / "finished.history").write_text(cluster.say("history", runs["finished"], token=ada))
    for key, options in WAITING.items():
        cluster.say("reference", *options, "--out", f"{key}.json")

    submit("suspended", *UNDER_WAY)
    eventually(lambda: status("suspended")["point_count"] > 1)
    cluster.say("suspend", runs["suspended"], token=ada)
    eventually(lambda: status("suspended")["state"] == "paused")

    for number in range(3):  # Two threads take four runs, so those that come later must wait.
        submit(f"busy{number}", *UNDER_WAY, "--checkpoint-every", "1000")
    submit("under_way", *UNDER_WAY, "--checkpoint-every", "1")
    eventually(lambda: '"checkpoint"' in cluster.say("history", runs["under_way"], token=ada))
    for key, options in WAITING.items():
        submit(key, *options)
    assert [status(key)["state"] for key in WAITING] == ["queued"] * len(WAITING)
    assert status("under_way")["state"] == "running"
    return {"ada": ada, "revoked": bob, "runs": runs, "arithmetic": cluster.say("arithmetic")}


def is_wanted(path: Path) -> bool:
    """Leave out logs, the long circuit, and the empty file that etcd keeps ready for its next log."""
    return path.name not in ("log", "long.qasm") and path.suffix not in (".log", ".tmp")


def without_owner(entry: tarfile.TarInfo) -> tarfile.TarInfo:
    return entry.replace(uid=0, gid=0, uname="", gname="", deep=False)


def make(command: str, store: str, folder: Path) -> None:
    write_circuit(folder / "short.qasm", 8, 6)
    write_circuit(folder / "routed.qasm", 8, 4, "cx q[1],q[6];\nbarrier q;\n")
    write_circuit(folder / "long.qasm", 12, 100_000)
    cluster = CLUSTERS[store](command, folder)
    cluster.set_up()
    with cluster:
        (folder / "facts.json").write_text(json.dumps(use(cluster)))


def unpack(name: str, folder: Path) -> None:
    with tarfile.open(DATA / f"{name}.tar.xz") as archive:
        archive.extraction_filter = getattr(tarfile, "data_filter", None)  # Python 3.11.3 has none.
        archive.extractall(folder)


def pack(folder: Path, destination: Path) -> None:
    """Folders go first. Copies of a file have one name, and take hardly any room if they are neighbours."""
    paths = sorted(folder.rglob("*"), key=lambda path: (path.name if path.is_file() else "", path))
    with tarfile.open(destination, "w:xz") as archive:
        for path in filter(is_wanted, paths):
            archive.add(path, path.relative_to(folder), recursive=False, filter=without_owner)


def pack_finished_jobs(command: str, jobs: Iterable[str], depth: int, name: str) -> None:
    """A one-host cluster of an old release, which has run these jobs on six qubits, one after another."""
    with tempfile.TemporaryDirectory() as scratch:
        cluster = OneHostCluster(str(Path(command).absolute()), Path(scratch))
        qasm(cluster.folder / "circuit.qasm", 6, list(brickwork(6, depth, 0.7)))
        with cluster:
            for job in jobs:
                cluster.operate("result", cluster.operate("submit", *job.split()), "--wait")
        pack(cluster.folder, DATA / name)


if __name__ == "__main__":
    for store in CLUSTERS:
        with tempfile.TemporaryDirectory() as folder:
            make(str(Path(sys.argv[1]).absolute()), store, Path(folder))
            pack(Path(folder), DATA / f"0.1-{store}.tar.xz")
