"""Make data/RELEASE.tar.xz: a cluster of that commit, with finished, waiting and begun jobs of every kind.

git worktree add ../bondchain-old b0c0a14 && make -C ../bondchain-old setup
.venv/bin/python -m tests.release.make_jobs_of_every_kind b0c0a14 ../bondchain-old/.venv/bin/bondchain
"""

import json
import sys
import tempfile
from pathlib import Path

from tests.etcd_cluster import eventually
from tests.release.clusters import OneHostCluster
from tests.release.make_old_clusters import DATA, pack, write_circuit

SWEEP = 'OPENQASM 3;\ninclude "stdgates.inc";\ninput float a;\nqubit[4] q;\nry(a) q[0];\ncx q[0], q[1];\n'
DYNAMIC = 'OPENQASM 2.0;\ninclude "qelib1.inc";\nqreg q[3];\ncreg c[1];\nh q[0];\nmeasure q[0] -> c[0];\n'
DYNAMIC += "if(c==1) x q[1];\ncx q[1],q[2];\n"
# Hardly any two shots share a trajectory, so they take long enough to be interrupted.
BRANCHING = DYNAMIC + "h q[0];\nmeasure q[0] -> c[0];\nif(c==1) rx(0.3) q[1];\ncx q[1],q[2];\n" * 30
SHORT = {
    "plain": ["short.qasm", "--max-bond", "16", "--keep-state"],
    "ladder": ["short.qasm", "--max-bond", "4,8"],
    "tolerance": ["short.qasm", "--max-bond", "32", "--tolerance", "0.01"],
    "list": ["short.qasm", "short.qasm", "--max-bond", "16"],
    "sweep": ["sweep.qasm", "--max-bond", "4", "--parameters", "few.csv"],
    "shots": ["dynamic.qasm", "--max-bond", "4", "--shots", "50", "--seed", "1"],
}
LONG = {
    "plain": ["long.qasm", "--max-bond", "8", "--checkpoint-every", "0.2"],
    "ladder": ["long.qasm", "--max-bond", "4,8", "--checkpoint-every", "0.2"],
    "tolerance": ["long.qasm", "--max-bond", "16", "--tolerance", "1e-9", "--checkpoint-every", "0.2"],
    "list": ["long.qasm", "long.qasm", "--max-bond", "8", "--checkpoint-every", "0.2"],
    "sweep": ["sweep.qasm", "--max-bond", "4", "--parameters", "many.csv"],
    "shots": ["branching.qasm", "--max-bond", "4", "--shots", "100000", "--seed", "1"],
}
# The options of a job that finishes, and those that are added to extend it.
EXTENDED = {
    "plain": (["--max-bond", "2"], ["--max-bond", "2,4,8"]),
    "ladder": (["--max-bond", "2,4"], ["--max-bond", "2,4,8"]),
    "middle": (["--max-bond", "2,8"], ["--max-bond", "2,4,8"]),
    "tolerance": (["--max-bond", "4", "--tolerance", "1e-9"], ["--max-bond", "32", "--tolerance", "1e-9"]),
}


def extensions_of(release: str) -> dict[str, tuple[list[str], list[str]]]:
    """Release 0.2 extends no plain job."""
    return {kind: each for kind, each in EXTENDED.items() if release == "b0c0a14" or kind != "plain"}


def use(release: str, cluster: OneHostCluster) -> dict[str, object]:
    """Every unfinished job is left suspended. Returns the token, and the jobs' ids by their keys."""
    ada, runs = cluster.operate("token", "create", "ada"), {}

    def say(*words: object) -> str:
        return cluster.say(*words, token=ada)

    def submit(key: str, options: list[str]) -> str:
        runs[key] = say("submit", *options, "--key", key)
        return runs[key]

    def status(run: str) -> dict:
        return json.loads(say("status", run, "--json"))

    for kind, options in SHORT.items():
        say("result", submit(f"finished {kind}", options), "--wait", "--out", f"{kind}.json")
    for kind, options in LONG.items():
        run = submit(f"begun {kind}", options)
        eventually(
            lambda run=run: any(f'"{each}"' in say("history", run) for each in ("checkpoint", "batch"))
        )
        say("suspend", run)
        eventually(lambda run=run: not status(run)["nodes"])
    if release == "1ff255f4":  # It runs short jobs at once however busy it is, so none can be left waiting.
        return {"ada": ada, "runs": runs}
    for kind, (options, _) in extensions_of(release).items():
        run = submit(f"extended {kind}", ["short.qasm", "--keep-state", *options])
        say("result", run, "--wait", "--out", f"extended-{kind}.json")
    busy = [say("submit", *LONG["plain"], "--max-bond", 64, "--priority", 1) for _ in range(4)]
    for kind, options in SHORT.items():
        say("suspend", run := submit(f"waiting {kind}", options))
        assert status(run)["arithmetic"] is None
    for kind, (_, options) in extensions_of(release).items():
        say("suspend", submit(f"extended {kind}", ["short.qasm", "--keep-state", *options]))
    say("cancel", *busy)
    say("delete", *busy)
    eventually(lambda: not any(list(cluster.folder.glob(f"cluster/machines/*/{run}")) for run in busy))
    return {"ada": ada, "runs": runs}


def make(release: str, command: str, folder: Path) -> None:
    write_circuit(folder / "short.qasm", 8, 6)
    write_circuit(folder / "long.qasm", 12, 100_000)
    (folder / "branching.qasm").write_text(BRANCHING)
    (folder / "sweep.qasm").write_text(SWEEP)
    (folder / "dynamic.qasm").write_text(DYNAMIC)
    (folder / "few.csv").write_text("0.1\n0.2\n0.3\n")
    (folder / "many.csv").write_text("0.5\n" * 20_000)
    with (cluster := OneHostCluster(command, folder)):
        (folder / "facts.json").write_text(json.dumps(use(release, cluster)))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        make(sys.argv[1], str(Path(sys.argv[2]).absolute()), Path(scratch))
        pack(Path(scratch), DATA / f"{sys.argv[1]}.tar.xz")
