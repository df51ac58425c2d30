"""Make data/RELEASE-folders.tar.xz: what `run --dir` of that commit leaves, finished and interrupted.

    git worktree add ../bondchain-old 24e3b521 && make -C ../bondchain-old setup
    .venv/bin/python -m tests.release.make_run_folders 24e3b521 ../bondchain-old/.venv/bin/bondchain

The keys in the archives open nothing but these folders.
"""

import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from functools import partial
from pathlib import Path

from bondchain.errors import BadInput, Unreachable
from bondchain.launch.one_host import is_running, read_store
from bondchain.protocol.ledger import Ledger
from bondchain.runtime.store.store import read_ledger
from tests.etcd_cluster import eventually
from tests.release.make_jobs_of_every_kind import BRANCHING, DYNAMIC, SWEEP
from tests.release.make_old_clusters import DATA, pack, write_circuit

RELEASES = "5b088a6", "b0c0a14", "24e3b521", "1ff255f4"
OFTEN = "--checkpoint-every 0.05 --run-ahead 600"
# The options of each command, by the name of its folder.
FINISHED = {
    "plain": "short.qasm --max-bond 16 --shots 5 --amplitude 01100101 --save-state state",
    "series": "short.qasm --max-bond 16 --every-layers 4",
    "ladder": "short.qasm --max-bond 4,8",
    "from-state": "short.qasm --max-bond 16 --start-state start",
    "routed": "routed.qasm --max-bond 16",
    "tolerance": "short.qasm --max-bond 32 --tolerance 0.01",
    "list": "short.qasm routed.qasm --max-bond 16 --shots 3",
    "sweep": "sweep.qasm --max-bond 4 --parameters few.csv",
    "shots": "dynamic.qasm --max-bond 4 --shots 50",
}
HALF_DONE = {
    "half-plain": f"chain.qasm --max-bond 8 {OFTEN}",
    "half-series": f"chain.qasm --max-bond 8 --observe Z3 --every-layers 1000 {OFTEN}",
    "half-routed": f"far.qasm --max-bond 8 {OFTEN}",
    "half-ladder": f"chain.qasm --max-bond 4,8 --observe Z3 {OFTEN}",
    "half-tolerance": f"chain.qasm --max-bond 8 --tolerance 1e-9 --observe Z3 {OFTEN}",
    "half-sweep": "sweep.qasm --max-bond 4 --parameters many.csv",
    "half-shots": "dynamic.qasm --max-bond 4 --shots 3000 --seed 1",
    "half-slow-shots": "branching.qasm --max-bond 4 --shots 3000 --seed 1",
}
WAITING = {
    "waiting": "chain.qasm --max-bond 8 --checkpoint-every 1000"
}  # It is confirmed, and has saved nothing.
COMMANDS = FINISHED | HALF_DONE | WAITING


def folders_of(release: str, commands: dict[str, str]) -> list[str]:
    """Release 0.3 finishes the usual shots before it can be interrupted, so it alone has slower ones."""
    later_kinds = ("tolerance", "list", "sweep", "shots") if release == "5b088a6" else ()
    left_out = "half-shots" if release == "1ff255f4" else "half-slow-shots"
    return [name for name in commands if not name.endswith(later_kinds) and name != left_out]


def words_for(name: str) -> list[str]:
    return ["run", *COMMANDS[name].split(), "--nodes", "1", "--dir", name]


def write_inputs(folder: Path) -> None:
    write_circuit(folder / "short.qasm", 8, 6)
    write_circuit(folder / "routed.qasm", 8, 4, "cx q[1],q[6];\nbarrier q;\n")
    write_circuit(folder / "chain.qasm", 10, 4000)
    write_circuit(folder / "far.qasm", 10, 2000, "cx q[1],q[8];\ncx q[4],q[0];\n")
    (folder / "branching.qasm").write_text(BRANCHING)
    (folder / "sweep.qasm").write_text(SWEEP)
    (folder / "dynamic.qasm").write_text(DYNAMIC)
    (folder / "few.csv").write_text("0.1\n0.2\n0.3\n")
    (folder / "many.csv").write_text("".join(f"{0.001 * row:.3f}\n" for row in range(1000)))


def ledger_in(folder: Path) -> Ledger:
    return read_ledger(partial(read_store, folder))


def has_got_far_enough(folder: Path) -> bool:
    with suppress(BadInput, Unreachable):
        ledger = ledger_in(folder)
        if folder.name in WAITING:
            return any(run.phase == "active" for run in ledger.runs.values())
        return any(each.newest_layer > 1000 or each.batches for each in ledger.saved.values())
    return False


def interrupt(words: list[str], folder: Path) -> bool:
    """As a power cut would, so that an attempt is under way in the store. False if that came too late."""
    shutil.rmtree(folder, ignore_errors=True)
    with subprocess.Popen(words, cwd=folder.parent, stderr=subprocess.DEVNULL) as process:
        while not has_got_far_enough(folder):
            if process.poll() is not None:
                assert process.returncode == 0
                return False
            time.sleep(0.005)
        os.killpg(int((folder / "lock").read_text()), signal.SIGKILL)
        process.kill()
    eventually(lambda: not is_running(folder))
    ledger = ledger_in(folder)
    has_work = any(each.manifests or each.batches for each in ledger.saved.values())
    return any(run.phase == "active" for run in ledger.runs.values()) and has_work != (folder.name in WAITING)


def remove_unconfirmed_work(folder: Path) -> None:
    """From release 0.3 on a run would adopt it, and might then have nothing left to compute."""
    confirmed = {name for saved in ledger_in(folder).saved.values() for name in saved.copies}
    for path in [*folder.glob("machines/*/r*/points/*"), *folder.glob("machines/*/r*/checkpoint-*/*")]:
        if "/".join(path.parts[-3:]) not in confirmed:
            path.unlink()


def make(release: str, command: str, folder: Path) -> None:
    run = partial(subprocess.run, cwd=folder, check=True, stdout=subprocess.DEVNULL)
    write_inputs(folder)
    inputs = list(folder.iterdir())
    run([command, "reference", "short.qasm", "--max-bond", "16", "--save-state", "start"])
    for name in folders_of(release, FINISHED):
        run([command, *words_for(name), "--out", f"{name}.json"])
    (folder / "state").rename(folder / "old-state")
    for name in folders_of(release, HALF_DONE | WAITING):
        assert any(interrupt([command, *words_for(name)], folder / name) for _ in range(20)), name
        remove_unconfirmed_work(folder / name)
    for path in inputs:
        path.unlink()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        make(sys.argv[1], str(Path(sys.argv[2]).absolute()), Path(scratch))
        pack(Path(scratch), DATA / f"{sys.argv[1]}-folders.tar.xz")
