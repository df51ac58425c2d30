"""Founding a new etcd store with given keys, while no coordinator runs.

It has one member. The guard later finds that member the only voter and starts it, and the others join it as
learners, as they would after any loss of their disks (start_rules.py).
"""

import secrets
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from pathlib import Path

from msgspec.structs import replace

from bondchain.config.cluster import Config
from bondchain.runtime.store.etcd.client import EtcdClient
from bondchain.runtime.store.etcd.origin import OriginNote
from bondchain.runtime.store.etcd.process import EtcdProcess
from bondchain.runtime.store.etcd.store import EtcdStore
from bondchain.runtime.store.store import Store, StoreError

_START_WITHIN_S = 60.0


@contextmanager
def new_etcd_store(config: Config, folder: Path) -> Iterator[Store]:
    """An empty store to fill. Afterwards `folder` holds it, as the first coordinator's own folder should."""
    founder = replace(config.coordinators[0], data_dir=folder)
    etcd = EtcdProcess(config, founder)
    etcd.start_alone(token=secrets.token_hex(16))
    try:
        with closing(EtcdStore(config, [founder], fewest_voters=1)) as store:
            _wait_until_it_answers(etcd, store)
            yield store
            note = OriginNote(etcd.data_dir)  # Without it, a guard could take an old member for one of ours.
            with closing(EtcdClient(config, [founder])) as client:
                note.update(store, client)
            note.make_durable()
    finally:
        etcd.stop()


def _wait_until_it_answers(etcd: EtcdProcess, store: EtcdStore) -> None:
    deadline_s = time.monotonic() + _START_WITHIN_S
    while etcd.exit_code() is None and time.monotonic() < deadline_s:
        with suppress(StoreError):
            store.founding()
            return
    last_words = etcd.log_path.read_text(errors="replace").strip().rpartition("\n")[2]
    raise StoreError(f"etcd did not start: {last_words[:500]}")
