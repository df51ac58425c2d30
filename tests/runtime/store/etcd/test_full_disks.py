"""Real etcd members on a disk that fills: a tmpfs, in a mount namespace of their own."""

import errno
import random
import subprocess
import sys
import threading
from collections.abc import Callable
from contextlib import closing, suppress
from pathlib import Path

import pytest
from msgspec.structs import replace

from bondchain.protocol.ledger import Changes
from bondchain.runtime.disk import Disk
from bondchain.runtime.etcd_headroom import file_system_of
from bondchain.runtime.store.etcd import process
from tests.etcd_cluster import EtcdCluster, eventually, running_cluster

CANNOT_DELETE = 77  # The exit code of the child, once all else has gone as planned.


class CannotDelete(Exception):
    pass


def on_a_small_disk(folder: Path, size_mib: int, scene: Callable[[Path], None]) -> None:
    script = f'mount -t tmpfs -o size={size_mib}m,mode=700 none "$1" && "$0" -m "$2" "$1" {scene.__name__}'
    in_namespace = "unshare", "--map-root-user", "--mount", "sh", "-c"
    root = Path(__file__).parents[4]
    done = subprocess.run([*in_namespace, script, sys.executable, folder, __name__], cwd=root, check=False)
    if done.returncode == CANNOT_DELETE:
        raise CannotDelete
    done.check_returncode()


def test_the_files_of_runs_leave_etcd_room_to_go_on(tmp_path: Path) -> None:
    on_a_small_disk(tmp_path, 750, _fill_with_files_of_runs)


def test_something_can_be_deleted_when_another_program_has_filled_the_disks(tmp_path: Path) -> None:
    on_a_small_disk(tmp_path, 450, _fill_as_another_program)


def test_members_that_cannot_write_a_snapshot_go_on_and_recover_with_room(tmp_path: Path) -> None:
    on_a_small_disk(tmp_path, 600, _fill_beyond_a_snapshot)


@pytest.mark.xfail(reason="a snapshot cannot be put off for ever", raises=CannotDelete, strict=True)
def test_something_can_be_deleted_when_the_disks_have_been_full_for_hours(tmp_path: Path) -> None:
    on_a_small_disk(tmp_path, 450, _fill_for_hours)


def _commit(cluster: EtcdCluster, changes: Changes, within_s: float = 10) -> None:
    with closing(cluster.store()) as store:
        eventually(lambda: (term := store.lead("writer")) and store.commit(term, changes), within_s)


def _fill_with_files_of_runs(folder: Path) -> None:
    with running_cluster(folder) as cluster:
        cluster.write(old=b"run")
        pids = [member.pid for member in cluster.members.values()]
        machine = replace(cluster.config.machine("m0"), data_dir=folder / "m0")
        disk, draw = Disk(file_system_of(cluster.config, machine)), random.Random(0)

        def fill(size_bytes: int) -> int:
            written_count = 0
            with pytest.raises(OSError) as full:
                while True:
                    disk.write("r1/points", ".point", lambda file: file.write(draw.randbytes(size_bytes)))
                    written_count += 1
            assert full.value.errno == errno.ENOSPC
            return written_count

        assert fill(2**22)
        for number in range(100):
            fill(2**12 if number else 2**16)
            _commit(cluster, {f"new{number}": draw.randbytes(50_000)}, within_s=90)
        _commit(cluster, {"old": None}, within_s=90)
        assert [member.pid for member in cluster.members.values()] == pids
        assert disk.mark("identity/machine-0")


def _fill(ballast: Path) -> None:
    with suppress(OSError), ballast.open("ab", buffering=0) as file:
        while True:
            file.write(bytes(2**16))


def _keep_full(ballast: Path, stop: threading.Event) -> None:
    while not stop.wait(0.1):
        _fill(ballast)


def _fill_as_another_program(folder: Path) -> None:
    with running_cluster(folder) as cluster:
        cluster.write(old=b"run")
        _fill(folder / "ballast")
        stop = threading.Event()
        threading.Thread(target=_keep_full, args=(folder / "ballast", stop), daemon=True).start()
        with suppress(AssertionError):
            for number in range(100):
                _commit(cluster, {f"new{number}": bytes(500_000)})
        try:
            _commit(cluster, {"old": None})
        except AssertionError:
            eventually(lambda: any("Make room there" in each.state for each in cluster.members.values()))
            sys.exit(CANNOT_DELETE)
        finally:
            stop.set()


def _fill_beyond_a_snapshot(folder: Path) -> None:
    process._SNAPSHOT_EVERY = 100
    with running_cluster(folder) as cluster, closing(cluster.store()) as store:
        cluster.write(old=b"run")
        pids = {member.pid for member in cluster.members.values()}
        # A guard's trial file may hold some room just as the disk fills, so once may not be enough.
        eventually(lambda: _fill(folder / "ballast") or store.room().stops_runs)
        for number in range(40):  # Each takes three entries.
            cluster.write(**{f"new{number}": b"run"})
        _commit(cluster, {"old": None}, within_s=90)
        assert len(pids & {member.pid for member in cluster.members.values()}) <= 1
        (folder / "ballast").unlink()
        members = cluster.members.values()
        eventually(lambda: all(each.serving and not each._etcd.puts_off_snapshots for each in members))
        eventually(lambda: not store.room().shortage)
        assert cluster.contents().keys() == {f"new{number}" for number in range(40)}


def _fill_for_hours(folder: Path) -> None:
    process._SNAPSHOT_EVERY = process._RARE_SNAPSHOT_EVERY = 100
    _fill_as_another_program(folder)


if __name__ == "__main__":
    globals()[sys.argv[2]](Path(sys.argv[1]))
