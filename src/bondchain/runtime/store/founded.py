"""The flag that a cluster has been *founded*: it has had a job.

While the store and all data folders are away, only this shows that the cluster is not new. So its file is
neither with the store nor in a data folder. It lies beside the keys, without which no coordinator starts, or
in the folder `BONDCHAIN_NOTES`. Any number in it but 0 means yes. It is the last job that the coordinator has
seen. So it shows that a store has been put back, and where that store's new jobs must begin.
"""

import logging
import os
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor, wait
from pathlib import Path
from typing import Any, TypeVar

from bondchain.config.cluster import Config
from bondchain.runtime.store.counter import Counter

log = logging.getLogger(__name__)

FILE_NAME = "last-job"
HUNG_AFTER_S = 10.0
SYNCS_PER_START = 2  # The second shows that the store has gone on. No later job waits for a disk.

T = TypeVar("T")


def flag_path(config: Config) -> Path:
    # Clusters in folders of their own come and go, and the variable would make them all share one file.
    is_in_one_folder = config.coordinators[0].data_dir == config.keys_dir.parent / "coordinator"
    notes = None if is_in_one_folder else os.environ.get("BONDCHAIN_NOTES")
    return Path(notes or config.keys_dir) / FILE_NAME


class NotesDisk:
    """The disk with the flag is used from a thread of its own, so that nobody hangs with it."""

    def __init__(self, path: Path) -> None:
        self._path, self._has_warned = path, False
        self.thread = ThreadPoolExecutor(1, "note")
        self.thread.submit(int)  # It starts now, as there may be no room for a thread later.
        self._overdue: Future[Any] | None = None

    def in_time(self, step: Callable[[], T]) -> T:
        """Raises TimeoutError, and does so at once for as long as an earlier step hangs."""
        if self._overdue is None or self._overdue.done():
            if wait([result := self.thread.submit(step)], HUNG_AFTER_S).done:
                return result.result()
            self._overdue = result
        raise TimeoutError("its disk does not answer")

    def warn(self, error: OSError) -> None:
        if not self._has_warned:
            log.warning("cannot keep a note in %s (%s). Set BONDCHAIN_NOTES to a folder", self._path, error)
        self._has_warned = True


class FoundedFlag:
    """A cluster that cannot keep the file still works, so an error or a hung disk is only logged."""

    def __init__(self, config: Config) -> None:
        self.path = flag_path(config)
        self._counter, self._disk = Counter(self.path), NotesDisk(self.path)
        self._noted_job = self._write_count = 0

    def is_set(self) -> bool:
        return self.last_job() > 0

    def last_job(self) -> int:
        try:
            return self._disk.in_time(self._counter.read)
        except OSError as error:
            self._disk.warn(error)
            return 0

    def note(self, last_job: int) -> None:
        """Set the flag if the store has had a job. Call it before anybody is told of that job."""
        if last_job > self._noted_job:
            is_synced = self._write_count < SYNCS_PER_START
            try:
                self._disk.in_time(lambda: self._counter.raise_to(last_job, is_synced=is_synced))
                self._noted_job, self._write_count = last_job, self._write_count + 1
            except OSError as error:
                self._disk.warn(error)
