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
_KEPT, _LOST = "kept", "lost"  # The labels of `last-job`.

T = TypeVar("T")


class _Note:
    """A cluster that cannot keep the file still works, so an error or a hung disk is only logged."""

    def __init__(self, config: Config, file_name: str) -> None:
        # Clusters in folders of their own come and go, and the variable would make them all share one file.
        self.is_in_one_folder = config.coordinators[0].data_dir == config.keys_dir.parent / "coordinator"
        notes = None if self.is_in_one_folder else os.environ.get("BONDCHAIN_NOTES")
        self.path = Path(notes or config.keys_dir) / file_name
        self._counter, self._noted, self._has_warned = Counter(self.path), -1, False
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
        if number > self._noted and (number or label):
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
    """While the store and all data folders are away, only this shows that the cluster is not new.

    A note that is begun beside a store in use, as on a new host, cannot tell whether that is a backup. It is
    labelled as lost until this coordinator sees the next id given out, so a restart does not forget that.
    """

    def __init__(self, config: Config) -> None:
        super().__init__(config, "last-job")
        self.unnoted_job = 0  # If the note was lost, the store's last job at first sight, and at least 1.
        self._has_seen_store = False

    def catch_up(self, last_job: int, is_used: bool = False) -> None:
        """With what the store says. It may have been used and yet have had no job."""
        if not self._has_seen_store:
            noted, label = self.read_with_label()
            if label == _LOST or (not noted and (last_job or (is_used and not label))):
                self.unnoted_job = max(last_job, 1)
                self.note(last_job, _LOST)
        self._has_seen_store = True
        self.note(last_job)

    def note(self, number: int, label: str = _KEPT) -> None:
        super().note(number, label)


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
