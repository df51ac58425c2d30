"""P73b, P73c, P101: a damaged store says so, and a backup is checked before it replaces the last one.

A nightly backup has the finished job. Then one bit rots in the header of a page of `store.sqlite`, and hides
rows. The census is rewritten with each commit, so it lies beside the newest rows, and goes with them. A
backup with no census is checked against nothing, and not by SQLite's own check either. So the next nightly
backup succeeds, and replaces the sound one. The control has the same damage, and leaves that backup out.

Found by a model, in an independent test of the operator's tools. The cause: `check_census` passes if there is
no census, and `_snapshot` in runtime/store/sqlite.py runs no `integrity_check`.
"""

import sqlite3
from contextlib import closing, suppress
from itertools import product

from tests.open_bugs.circuit_files import brick_file
from tests.open_bugs.clusters import OneHost
from tests.open_bugs.scenes import CONTROL, no_scene, scratch, verdict

PAGE_BYTES = 4096


def with_hidden_rows(sound, trial):
    """The first flip of one bit in a page's header that hides the census and the job."""
    for page, at, bit in product(range(PAGE_BYTES, len(sound), PAGE_BYTES), range(4, 12), range(8)):
        (damaged := bytearray(sound))[page + at] ^= 1 << bit
        trial.write_bytes(damaged)
        with suppress(sqlite3.Error), closing(sqlite3.connect(f"file:{trial}?immutable=1", uri=True)) as db:
            keys = {key for key, _ in db.execute("SELECT key, value FROM entries NOT INDEXED")}
            if b"ledger/store" in keys and keys.isdisjoint([b"ledger/census", f"ledger/run/{run}".encode()]):
                return damaged
    return None


with scratch() as folder:
    cluster, nightly = OneHost(folder, "--machines", 2, "--nodes", 2), folder / "nightly"
    store = cluster.dir / "coordinator" / "store.sqlite"
    for _ in range(6):
        with cluster:
            run, before = cluster.finish(brick_file(folder / "circuit.qasm"), "--max-bond", 8)
        with closing(sqlite3.connect(store)) as db:
            db.execute("PRAGMA wal_checkpoint(TRUNCATE)")  # As SQLite does by itself, from time to time.
        if damaged := with_hidden_rows(store.read_bytes(), folder / "trial"):
            break
    else:
        no_scene("no single bit hides the newest rows")
    whole = cluster.must("store", "backup", nightly)

    store.write_bytes(damaged)
    short = "" if CONTROL else cluster.call("store", "backup", nightly).stdout
    cluster.must("store", "restore", nightly)
    if isinstance(after := cluster.result(run), str):
        verdict(
            True, f"'{short.split(',')[0]}' has replaced '{whole.split(',')[0]}'. Restored, it says: {after}"
        )
    verdict(after["observables"] != before["observables"], "the restored backup has the finished job")
