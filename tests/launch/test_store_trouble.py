"""The store of one host, when it is damaged or its disk is full: commands say so, and there is a way out."""

import os
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

from tests.command import bondchain
from tests.etcd_cluster import eventually
from tests.service.clusters import bell


def must(*arguments: object) -> str:
    done = bondchain(*arguments, timeout=120)
    assert done.returncode == 0, done.stderr
    return done.stdout.strip()


def test_a_flipped_bit_in_the_log_does_not_bring_a_revoked_token_back(tmp_path: Path) -> None:
    where, log = ("--dir", tmp_path / "cluster"), tmp_path / "cluster/coordinator/store.sqlite-wal"
    try:
        must("cluster", "up", *where, "--nodes", 1)
        must("result", run := must("submit", bell(tmp_path), "--max-bond", 4, *where), "--wait", *where)
        token = must("token", "create", "mallory", *where)
        assert "is running" in bondchain("store", "accept-loss", *where).stderr
        in_the_next_commit = log.stat().st_size + 100
        must("token", "revoke", "mallory", *where)
        must("cluster", "down", *where)
        assert "no loss to accept" in bondchain("store", "accept-loss", *where).stderr
        data = bytearray(log.read_bytes())
        data[in_the_next_commit] ^= 1
        log.write_bytes(data)

        assert "has lost its last" in must("store", "accept-loss", *where)
        refused = bondchain("cluster", "up", *where, "--nodes", 1)
        assert refused.returncode != 0 and "accept-loss" in refused.stderr

        must("store", "accept-loss", *where, "--yes")
        url = must("cluster", "up", *where, "--nodes", 1)
        must("result", run, *where)
        as_mallory = os.environ | {"BONDCHAIN_SERVER": url, "BONDCHAIN_TOKEN": token}
        assert "revoked" in bondchain("queue", env=as_mallory).stderr
    finally:
        bondchain("cluster", "down", *where)


def test_a_run_in_a_folder_whose_store_cannot_be_opened_says_so(tmp_path: Path) -> None:
    command = "run", bell(tmp_path), "--max-bond", 4, "--dir", tmp_path / "run"
    must(*command)
    for path in (tmp_path / "run/coordinator").glob("store.sqlite*"):
        path.write_bytes(b"\xff" * 4096)
    again = bondchain(*command, timeout=120)
    assert again.returncode != 0 and "the store is damaged" in again.stderr
    assert "Traceback" not in again.stderr


def test_on_a_full_disk_results_can_be_fetched_and_deleted_even_after_a_restart(tmp_path: Path) -> None:
    (tmp_path / "disk").mkdir()
    script = 'mount -t tmpfs -o size=16m,mode=700 none "$1/disk" && "$0" -m "$2" "$1"'
    command = [
        "unshare",
        "--map-root-user",
        "--mount",
        "sh",
        "-c",
        script,
        sys.executable,
        tmp_path,
        __name__,
    ]
    subprocess.run(command, cwd=Path(__file__).parents[2], check=True)


def _live_on_a_full_disk(folder: Path) -> None:
    """It runs in a mount namespace of its own."""
    where, ballast = ("--dir", folder / "disk/cluster"), folder / "disk/ballast"
    submit = "submit", bell(folder), "--max-bond", 4, *where

    def fill() -> None:
        with suppress(OSError), ballast.open("ab", buffering=0) as file:
            while True:
                file.write(bytes(4096))

    try:
        must("cluster", "up", *where, "--nodes", 1)
        runs = [must(*submit) for _ in range(2)]
        (steps := folder / "steps.qasm").write_text(bell(folder).read_text() + "h q[0]; barrier q;" * 40)
        runs.append(must("submit", steps, "--max-bond", "2,4", "--at-barriers", *where))  # A child builds it.
        for run in runs:
            must("result", run, "--wait", *where)
        must("cluster", "down", *where)
        fill()
        must("cluster", "up", *where, "--nodes", 1)
        eventually(lambda: "disk or quota is full" in bondchain(*submit).stderr, within_s=20)
        fill()
        must("result", runs[0], *where)
        fill()
        must("result", runs[2], *where)
        fill()
        must("delete", runs[1], *where)
        ballast.unlink()
        eventually(lambda: bondchain(*submit).returncode == 0)
    finally:
        bondchain("cluster", "down", *where)


if __name__ == "__main__":
    _live_on_a_full_disk(Path(sys.argv[1]))
