"""Real etcd members on a disk that fills: a tmpfs, in a mount namespace of their own."""

import subprocess
import sys
import threading
from contextlib import closing, suppress
from pathlib import Path

import pytest

from bondchain.protocol.ledger import Changes
from tests.etcd_cluster import EtcdCluster, eventually, running_cluster

CANNOT_DELETE = 77  # The exit code of the child, once all else has gone as planned.


class CannotDelete(Exception):
    pass


@pytest.mark.xfail(reason="etcd has no reserve on its disk", raises=CannotDelete, strict=True)
def test_something_can_be_deleted_from_a_store_whose_disks_are_full(tmp_path: Path) -> None:
    script = 'mount -t tmpfs -o size=450m,mode=700 none "$1" && "$0" -m "$2" "$1"'
    in_namespace = "unshare", "--map-root-user", "--mount", "sh", "-c"
    root = Path(__file__).parents[4]
    done = subprocess.run([*in_namespace, script, sys.executable, tmp_path, __name__], cwd=root, check=False)
    if done.returncode == CANNOT_DELETE:
        raise CannotDelete
    done.check_returncode()


def _fill_as_nodes_would(ballast: Path, stop: threading.Event) -> None:
    while not stop.wait(0.1):
        with suppress(OSError), ballast.open("ab", buffering=0) as file:
            while True:
                file.write(bytes(2**16))


def _commit(cluster: EtcdCluster, changes: Changes) -> None:
    with closing(cluster.store()) as store:
        eventually(lambda: (term := store.lead("writer")) and store.commit(term, changes), within_s=10)


def _delete_on_a_full_disk(folder: Path) -> None:
    with running_cluster(folder) as cluster:
        cluster.write(old=b"run")
        stop = threading.Event()
        threading.Thread(target=_fill_as_nodes_would, args=(folder / "ballast", stop), daemon=True).start()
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


if __name__ == "__main__":
    _delete_on_a_full_disk(Path(sys.argv[1]))
