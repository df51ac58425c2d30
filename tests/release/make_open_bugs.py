"""Make data/open-bugs.tar.xz: folders of earlier releases, for the scripts in tests/open_bugs.

    .venv/bin/python -m tests.release.make_open_bugs COMMAND_OF_5b088a6 COMMAND_OF_b0c0a14 COMMAND_OF_24e3b521

make_run_folders.py says how to get such a command. The keys in the archive open nothing but these folders.
"""

import shutil
import sys
from pathlib import Path
from tempfile import TemporaryDirectory

from tests.open_bugs.circuit_files import brick_file, brickwork, qasm
from tests.release.clusters import OneHostCluster
from tests.release.make_old_clusters import DATA, pack


def grid(path, angle, side=6):
    pairs = [(q, q + 1) for q in range(side**2) if (q + 1) % side]
    pairs += [(q, q + side) for q in range(side**2 - side)]
    step = [f"rzz(0.2) q[{a}],q[{b}];" for a, b in pairs] + [f"rx({angle}) q;"]
    return qasm(path, side**2, ["h q;", *step * 4])


def finish(cluster, *job):
    cluster.operate("result", cluster.operate("submit", *job), "--wait")


def make(first, second, third):
    with first:
        for _ in range(2):
            finish(first, brick_file(first.folder / "circuit.qasm").name, "--max-bond", 8)
    first.folder = shutil.copytree(first.folder, first.folder.with_name("first-deleted"))
    with first:
        first.operate("delete", "r1")

    middle = "creg c[1];", "measure q[2] -> c[0];", "if(c==1) x q[3];"
    for name, lines in ("unitary", ()), ("dynamic", middle):
        qasm(second.folder / f"{name}.qasm", 6, [*brickwork(6, 3, 0.7), *lines, *brickwork(6, 3, 0.4)])
        second.say("run", f"{name}.qasm", "--max-bond", 8, "--seed", 5, "--nodes", 1, "--dir", name)

    grids = [grid(third.folder / f"grid{k}.qasm", 0.3 + k / 10).name for k in range(2)]
    chains = [brick_file(third.folder / f"chain{k}.qasm", 12, 12, 0.3 + k / 10).name for k in range(2)]
    with third:
        for count in 1, 2:
            finish(third, *chains[:count], "--max-bond", "8,16")
        for count in 1, 2:
            finish(third, *grids[:count], "--max-bond", 16, "--key", f"grids-{count}")


if __name__ == "__main__":
    with TemporaryDirectory() as scratch:
        folders = [Path(scratch, name) for name in ("two-runs", "run-folders", "lists")]
        for folder in folders:
            folder.mkdir()
        make(*map(OneHostCluster, sys.argv[1:], folders))
        pack(Path(scratch), DATA / "open-bugs.tar.xz")
