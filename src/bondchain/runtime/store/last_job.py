"""Numbers that a coordinator notes in files that are neither with the store nor in a data folder.

They lie beside the keys, without which no coordinator starts, or in the folder `BONDCHAIN_NOTES`.
"""

import logging
import os
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor, wait
from pathlib import Path
from typing import Any, TypeVar

from bondchain.config.cluster import Config
from bondchain.runtime.store.counter import Counter, Labelled

log = logging.getLogger(__name__)

HUNG_AFTER_S = 10.0

T = TypeVar("T")


class _Note:
    """A cluster that cannot keep the file still works, so an error or a hung disk is only logged."""

    def __init__(self, config: Config, file_name: str) -> None:
        # Clusters in folders of their own come and go, and the variable would make them all share one file.
        is_in_one_folder = config.coordinators[0].data_dir == config.keys_dir.parent / "coordinator"
        notes = None if is_in_one_folder else os.environ.get("BONDCHAIN_NOTES")
        self.path = Path(notes or config.keys_dir) / file_name
        self._counter, self._noted, self._has_warned = Counter(self.path), 0, False
        self._thread = ThreadPoolExecutor(1, "note")
        self._thread.submit(int)  # It starts now, as there may be no room for a thread later.
        self._overdue: Future[Any] | None = None

    def read(self) -> int:
        return self.read_with_label().number

    def read_with_label(self) -> Labelled:
        try:
            return self._in_time(self._counter.read_with_label)
        except OSError as error:
            self._warn(error)
            return Labelled()

    def note(self, number: int, label: str = "") -> None:
        """Call it before anybody is told of that job or commit."""
        if number > self._noted:
            try:
                self._in_time(lambda: self._counter.raise_to(number, label))
                self._noted = number
            except OSError as error:
                self._warn(error)

    def _in_time(self, step: Callable[[], T]) -> T:
        """Raises TimeoutError, and does so at once for as long as an earlier step hangs."""
        if self._overdue is None or self._overdue.done():
            if wait([result := self._thread.submit(step)], HUNG_AFTER_S).done:
                return result.result()
            self._overdue = result
        raise TimeoutError("its disk does not answer")

    def _warn(self, error: OSError) -> None:
        if not self._has_warned:
            log.warning("cannot keep a note in %s (%s). Set BONDCHAIN_NOTES to a folder", self.path, error)
        self._has_warned = True


class LastJob(_Note):
    """While the store and all data folders are away, only this shows that the cluster is not new."""

    def __init__(self, config: Config) -> None:
        super().__init__(config, "last-job")
        self.unnoted_job = 0  # The store's last job at first sight, if there was no note, as on a new host.
        self._has_seen_store = False

    def catch_up(self, last_job: int) -> None:
        """With what the store says."""
        if not self._has_seen_store and last_job and not self.read():
            self.unnoted_job = last_job
        self._has_seen_store = True
        self.note(last_job)


class LastCount(_Note):
    """Of the last commit that this coordinator made, labelled with its term: see protocol/cluster/lineage.py.

    Each has its own file. In a shared one, the leader's newest count would pass for one that the store lacks.
    """

    def __init__(self, config: Config, coordinator: str) -> None:
        super().__init__(config, f"last-count-{coordinator}")
        others = [each.name for each in config.coordinators if each.name != coordinator]
        self._neighbours = [
            _Note(config, f"last-count-{each}") for each in others if config.store == "sqlite"
        ]

    def highest_in_reach(self) -> Labelled:
        """Coordinators that share SQLite post nothing to each other, but they share a host and its notes."""
        return max(each.read_with_label() for each in (self, *self._neighbours))
