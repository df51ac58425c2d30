"""Keeping a folder's cluster up until all that it has saved is on two machines.

A run that was finished with fewer machines gives its result at once, long before the copies are made.
"""

import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path

from bondchain.config.cluster import Config
from bondchain.errors import Unreachable
from bondchain.launch import one_host
from bondchain.protocol.cluster.replication import SLOWEST_COPY_BYTES_PER_S
from bondchain.protocol.files import size_of
from bondchain.runtime.store.store import StoreError, read_ledger

LOOK_EVERY_S = 0.2
STALLED_AFTER_GRACE_PERIODS = 3  # A repair may wait for one, and be passed to another machine after the next.


def wait_for_second_copies(folder: Path, say: Callable[[str], None]) -> None:
    """Wait for as long as the copying gets on. If it stalls, say so: the result is there all the same."""
    config = one_host.load_config(folder)
    if config.copy_count < 2 or not (short := _saved_once(folder, config, unless_unknown=[])):
        return
    say(f"Copying {len(short):,} saved files to a second machine.")
    fewest, fewest_since_s = len(short), time.monotonic()
    while short:
        copying_s = max(map(size_of, short)) / SLOWEST_COPY_BYTES_PER_S
        if time.monotonic() - fewest_since_s > STALLED_AFTER_GRACE_PERIODS * config.grace_s + copying_s:
            say(f"{len(short):,} files got no second copy. `bondchain verify --dir {folder}` names them.")
            return
        time.sleep(LOOK_EVERY_S)
        if len(short := _saved_once(folder, config, unless_unknown=short)) < fewest:
            fewest, fewest_since_s = len(short), time.monotonic()


def _saved_once(folder: Path, config: Config, unless_unknown: list[str]) -> list[str]:
    """The files that lack a copy, in the store's record or on a disk. The store may be busy for a moment."""
    with suppress(Unreachable, StoreError, OSError):
        ledger = read_ledger(partial(one_host.read_store, folder))
        folders = {name: config.machine(name).data_dir for name in ledger.copy_counts}
        return [
            name
            for saved in ledger.saved.values()
            for name, holders in saved.copies.items()
            if sum((folders[machine] / name).exists() for machine in holders) < 2
        ]
    return unless_unknown
