"""The number of the last job, in a file that is neither with the store nor in a data folder.

While all of those are away, as on a disk that is not mounted, only this file shows that the cluster is not
new. It lies beside the keys, without which no coordinator starts, or in the folder `BONDCHAIN_NOTES`.
"""

import logging
import os
from pathlib import Path

from bondchain.config.cluster import Config
from bondchain.runtime.store.counter import Counter

log = logging.getLogger(__name__)


class LastJob:
    """A cluster that cannot keep the file still works, so an error is only logged."""

    def __init__(self, config: Config) -> None:
        # Clusters in folders of their own come and go, and the variable would make them all share one file.
        is_in_one_folder = config.coordinators[0].data_dir == config.keys_dir.parent / "coordinator"
        notes = None if is_in_one_folder else os.environ.get("BONDCHAIN_NOTES")
        self.path = Path(notes or config.keys_dir) / "last-job"
        self._counter, self._noted, self._has_warned = Counter(self.path), 0, False

    def read(self) -> int:
        try:
            return self._counter.read()
        except OSError as error:
            self._warn(error)
            return 0

    def note(self, number: int) -> None:
        """Call it before anybody is told of that job."""
        if number > self._noted:
            try:
                self._counter.raise_to(number)
                self._noted = number
            except OSError as error:
                self._warn(error)

    def _warn(self, error: OSError) -> None:
        if not self._has_warned:
            log.warning(
                "cannot keep the last id in %s (%s). Set BONDCHAIN_NOTES to a folder", self.path, error
            )
        self._has_warned = True
