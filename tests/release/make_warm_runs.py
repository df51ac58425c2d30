"""Make data/1ff255f4-warm.tar.xz: a finished and a half-done run with warm gates, which later releases lack.

    python -m tests.release.make_warm_runs THE_COMMAND_OF_RELEASE_0.3

The keys in the archive open nothing but these folders.
"""

import subprocess
import sys
from pathlib import Path
from tempfile import TemporaryDirectory

from tests.release.make_old_clusters import DATA, pack
from tests.release.make_run_folders import OFTEN, interrupt

COMMANDS = {
    "finished": "short.qasm --max-bond 16 --nodes 1 --dir finished --save-state state",
    "half-done": f"long.qasm --max-bond 16 --nodes 1 --dir half-done {OFTEN}",
}


def write_small_steps(path: Path, step_count: int) -> None:
    bonds = *range(0, 9, 2), *range(1, 9, 2)
    step = "rx(0.05) q;\n" + "".join(f"rzz(0.04) q[{at}],q[{at + 1}];\nrz(0.03) q[{at}];\n" for at in bonds)
    path.write_text('OPENQASM 2.0;\ninclude "qelib1.inc";\nqreg q[10];\n' + step * step_count)


def write_inputs(folder: Path) -> None:
    for name, step_count in ("short", 150), ("long", 4000):
        write_small_steps(folder / f"{name}.qasm", step_count)


if __name__ == "__main__":
    with TemporaryDirectory() as scratch:
        write_inputs(folder := Path(scratch))
        finished, half_done = (
            [sys.argv[1], "run", *each.split(), "--update=auto"] for each in COMMANDS.values()
        )
        subprocess.run([*finished, "--out=finished.json"], cwd=folder, check=True)
        (folder / "state").rename(folder / "old-state")
        assert any(interrupt(half_done, folder / "half-done") for _ in range(20))
        for path in folder.glob("*.qasm"):
            path.unlink()
        pack(folder, DATA / "1ff255f4-warm.tar.xz")
