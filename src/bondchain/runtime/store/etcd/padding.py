"""Bounds the memory that large commits take in etcd.

Each member keeps the last 5,000 to 7,000 entries of its log in memory, however large they are, and etcd 3.4
has no setting for that. A long series rewrites a record of 0.4 MB with every point. So large commits are
followed by empty entries, which push the older ones out.
"""

import threading
from contextlib import suppress

from bondchain.runtime.store.etcd.client import EtcdClient
from bondchain.runtime.store.store import StoreError

_MEAN_ENTRY_BYTES = 24_000  # So 7,000 entries hold 170 MB.
_MOST_OWED_ENTRIES = 2000  # Beyond, commits wait for the padding,
_LONGEST_WAIT_S = 1.0  # but not for long.


def append_empty_entry(client: EtcdClient) -> None:
    client.call("kv/deleterange", {"key": b"none"})


class Padding:
    def __init__(self, client: EtcdClient) -> None:
        self._client = client
        self._owed_count = 0
        self._changed = threading.Condition()

    def follow(self, size_bytes: int) -> None:
        """Call it after each commit. The padding is written in the background."""
        with self._changed:
            is_idle = self._owed_count == 0
            self._owed_count += size_bytes // _MEAN_ENTRY_BYTES
            if is_idle and self._owed_count:
                try:
                    threading.Thread(target=self._pay, name="etcd padding", daemon=True).start()
                except RuntimeError:  # There is no room for a thread just now.
                    self._owed_count = 0
            self._changed.wait_for(lambda: self._owed_count <= _MOST_OWED_ENTRIES, _LONGEST_WAIT_S)

    def _pay(self) -> None:
        """What is owed is forgotten if the store does not answer, or has been closed."""
        while True:
            is_written = False
            with suppress(StoreError):
                append_empty_entry(self._client)
                is_written = True
            with self._changed:
                self._owed_count = self._owed_count - 1 if is_written else 0
                self._changed.notify_all()
                if not self._owed_count:
                    return
