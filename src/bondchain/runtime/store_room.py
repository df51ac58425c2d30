"""A coordinator's trash, which knows the ledger, and gives way when the store is refused room."""

from contextlib import suppress
from functools import cache, partial
from typing import TYPE_CHECKING

from bondchain.protocol.effects import StoreRoom
from bondchain.protocol.ledger import run_key
from bondchain.runtime.disk_room import share_their_room
from bondchain.runtime.store import reserve
from bondchain.runtime.store.etcd.full_disk import is_full
from bondchain.runtime.store.folder import forget_restored_jobs, restored_jobs
from bondchain.runtime.store.raw_keys import jobs_in_files
from bondchain.runtime.store.store import StoreError
from bondchain.runtime.trash import IsWanted
from bondchain.schemas.refusals import NotLeader

if TYPE_CHECKING:
    from bondchain.runtime.coordinator import CoordinatorProcess

STEP_BYTES = 2**20


class RoomForStore:
    def __init__(self, process: "CoordinatorProcess") -> None:
        self._process, self._trash = process, process.disk.trash
        self._trash.ask_the_store = self._as_leader
        self._has_read_store = False
        self._jobs_in_files: set[str] | None = None  # Until then.

    def of_leader(self) -> StoreRoom:
        """A SQLite store is short only of room on its disk. Under a quota, only that tells the trash."""
        store, is_sqlite = self._process.store, self._process.config.store == "sqlite"
        while (room := store.room()).shortage and is_sqlite and self._give_way(STEP_BYTES):
            pass
        return room

    def tend(self) -> None:
        """Call it once a second. While the store lacks room to elect a leader, no node erases anything."""
        process = self._process
        with suppress(OSError):
            self._trash.make_room(0)
            if (process.member or process.store_trouble) and self._trash.shared_size_bytes():
                if process.member:
                    lacking_bytes = process.member.lacking_bytes()
                else:
                    lacking_bytes = 4 * STEP_BYTES * is_full(process.settings.data_dir, reserve.MOST_BYTES)
                if lacking_bytes:
                    self._give_way(lacking_bytes, self._as_leader() or self._as_the_store_tells())
            if process.known_ledger.store_id and not self._has_read_store:
                self._has_read_store = True
                forget_restored_jobs(process.settings.data_dir)

    def _give_way(self, wanted_bytes: int, is_wanted: IsWanted | None = None) -> bool:
        with suppress(OSError):
            shares_a_disk = share_their_room(self._process.disk_root, self._process.settings.data_dir)
            return shares_a_disk and self._trash.erase_oldest(wanted_bytes, is_wanted)
        return False

    def _as_leader(self) -> IsWanted | None:
        with suppress(NotLeader):
            return self._process.term().ledger.wants_from_trash
        return None

    def _as_the_store_tells(self) -> IsWanted:
        return cache(partial(self._is_in_own_store, restored_jobs(self._process.settings.data_dir)))

    def _is_in_own_store(self, restored: set[str], label: str) -> bool:
        """As far as a store that does not serve can tell, or the restore that has made it, or its files."""
        if (job := label.partition(".")[0]) in restored:
            return True
        with suppress(StoreError):
            return bool(self._process.store.read_keys([run_key(job)]))
        if (ledger := self._process.known_ledger).store_id:
            return ledger.wants_from_trash(label)
        if self._jobs_in_files is None:
            self._jobs_in_files = jobs_in_files(self._process.settings.data_dir)
        return job in self._jobs_in_files
