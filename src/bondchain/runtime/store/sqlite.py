"""The store of a cluster on one host: a SQLite file that any number of that host's processes may open.

The database says which term may commit. Whether that term's holder is still there is told by a file
beside it: the holder keeps it locked, so its death frees the lease at once, and touches it to renew, so a
pause frees the lease after `lease_s`. A wrong guess about either costs a change of leader and nothing else.
"""

import errno
import fcntl
import os
import sqlite3
import threading
import time
from collections.abc import Callable, Collection, Iterator, Mapping, Set
from contextlib import closing, contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import BinaryIO, Literal, NamedTuple, TypeVar

from bondchain.errors import BadInput
from bondchain.protocol.effects import StoreRoom
from bondchain.protocol.ledger import Ledger
from bondchain.runtime.store.confirmed import confirmed_by_log, is_log_void, last_confirmed, note_confirmed
from bondchain.runtime.store.reserve import Reserve
from bondchain.runtime.store.store import (
    CENSUS_KEY,
    DamagedValue,
    StoreError,
    StoreSnapshot,
    check_census,
    seal,
    unseal,
    without_stale_census,
)
from bondchain.runtime.store.tokens import TOKENS_PREFIX, revoking_all
from bondchain.runtime.store.writers import announce_writer, has_writer, has_writer_elsewhere
from bondchain.system.files import make_folder, try_lock

_BUSY_TIMEOUT_S, _BUSY_RETRY_S = 5.0, 0.002
_USER_VERSIONS = 2**31
# SQLite takes an exceeded quota for a failed write.
_SQLITE_NO_ROOM = sqlite3.SQLITE_FULL, sqlite3.SQLITE_IOERR_WRITE, sqlite3.SQLITE_IOERR_SHMSIZE
_SQLITE_DAMAGED = sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB
_RUNS_STOP_BELOW = 0.5  # Of the reserve.
_SCHEMA = """
    PRAGMA journal_mode = WAL;
    BEGIN IMMEDIATE;
    CREATE TABLE IF NOT EXISTS entries (key BLOB PRIMARY KEY, value BLOB NOT NULL);
    CREATE TABLE IF NOT EXISTS head (revision INTEGER NOT NULL, term INTEGER NOT NULL, leader TEXT);
    INSERT INTO head SELECT 0, 0, NULL WHERE NOT EXISTS (SELECT * FROM head);
    COMMIT;
"""


T = TypeVar("T")


class _NoRoom(StoreError):
    """A write to the disk has failed, and may succeed with more room."""


class StoreInUse(StoreError):
    """The store cannot be read from here while its coordinator has it open. Ask the coordinator instead."""


def peek(path: Path, prefix: str) -> dict[str, bytes]:
    """Read as `Store.read` does, but make or change no file. A store that is not there yet is empty."""
    return _peek(path, lambda db: _select_whole(db, prefix), _confirmed(path)) or {}


def peek_snapshot(path: Path, use: Callable[[StoreSnapshot], None]) -> None:
    """As `Store.snapshot`, but make or change no file. What `use` has done counts only if this returns."""
    _peek(path, lambda db: use(_snapshot(db)), _confirmed(path))


def accept_loss(path: Path, *, is_meant: bool) -> str:
    """The operator's word to go on with a store that has lost commits. Returns what that costs.

    Unless it `is_meant`, nothing is changed.
    """
    try:
        if has_writer(path):
            raise BadInput(f"{path} is in use, so no loss can be accepted now.", "stop the cluster first.")
        confirmed = _confirmed(path)
        revision = _peek(path, _revision, confirmed=0) or 0
        if revision >= confirmed:
            raise BadInput(f"{path} has all that it has confirmed, so there is no loss to accept.")
        if is_meant:
            with closing(SqliteStore(path, lease_s=0)) as store:
                store.skip_to(confirmed)
    except (StoreError, OSError) as error:
        raise BadInput(str(error)) from None
    return (
        f"The store goes on from revision {revision}, and has lost its last {confirmed - revision} commits: "
        "any submissions, results, checkpoints and deletions among them.\n"
        "All researchers' tokens are revoked, since nobody can tell which of them were.\n"
        "Afterwards start the cluster, and create new tokens."
    )


def _confirmed(path: Path) -> int:
    """The last confirmed revision, as far as the records or else the log can tell. Changes nothing."""
    return last_confirmed(path) or confirmed_by_log(path, lambda: _peek(path, _revision, confirmed=0) or 0)


def _peek(path: Path, read: Callable[[sqlite3.Connection], T], confirmed: int) -> T | None:
    if not path.exists():
        _check_is_not_behind(path, 0, confirmed)
        return None
    # Coordinators are only ever killed, so they leave SQLite's write-ahead log behind, and we must read that
    # too. Where there is none, the database file is all there is.
    has_log, has_index = (path.with_name(f"{path.name}-{suffix}").exists() for suffix in ("wal", "shm"))
    try:
        reads_log = has_log and not is_log_void(path)
        mode = f"mode=ro&readonly_shm={has_index:d}" if reads_log else "immutable=1"
        with (
            _unless_in_use(path, has_writer_elsewhere if reads_log else has_writer),
            closing(
                sqlite3.connect(f"{path.absolute().as_uri()}?{mode}", timeout=_BUSY_TIMEOUT_S, uri=True)
            ) as db,
        ):
            db.execute("BEGIN")
            is_set_up = db.execute("SELECT * FROM sqlite_master WHERE name = 'head'").fetchall()
            _check_is_not_behind(path, _revision(db) if is_set_up else 0, confirmed)
            return read(db) if is_set_up else None
    except (sqlite3.Error, OSError, TypeError) as error:
        raise _store_error(path, error) from error


@contextmanager
def _unless_in_use(path: Path, is_in_use: Callable[[Path], bool]) -> Iterator[None]:
    """If a writer has come meanwhile, neither what was read nor an error about it can be believed."""
    in_use = StoreInUse(f"{path}: a coordinator has it open, so it cannot be read from here")
    if is_in_use(path):
        raise in_use
    try:
        yield
    finally:
        if is_in_use(path):
            raise in_use


def _revision(db: sqlite3.Connection) -> int:
    return int(db.execute("SELECT revision FROM head").fetchone()[0])


def _check_is_not_behind(path: Path, revision: int, confirmed: int) -> None:
    if revision < confirmed:
        raise StoreError(
            f"{path}: the store is damaged: it ends at revision {revision}, but had confirmed {confirmed}. "
            "Restore a backup, or see what `bondchain store accept-loss` would give up"
        )


def _store_error(path: Path, error: Exception) -> StoreError:
    code = getattr(error, "sqlite_errorcode", 0)
    if code in _SQLITE_NO_ROOM or getattr(error, "errno", None) in (errno.ENOSPC, errno.EDQUOT):
        return _NoRoom(f"{path}: its disk or quota is full, or failing ({error}). Make room there")
    if code in _SQLITE_DAMAGED or isinstance(error, TypeError):  # A value has turned into another type.
        return StoreError(
            f"{path}: the store is damaged ({error}). Restore a backup, or start in a new folder"
        )
    return StoreError(f"{path}: {error}")


def _select(db: sqlite3.Connection, prefix: str, limit: int = 0) -> dict[str, bytes]:
    query = "SELECT key, value FROM entries WHERE key >= ? AND key < ? ORDER BY key LIMIT ?"
    rows = db.execute(query, [prefix.encode(), prefix.encode() + b"\xff", limit or -1])
    return dict(unseal(key, value) for key, value in rows)


def _select_whole(db: sqlite3.Connection, prefix: str) -> dict[str, bytes]:
    """A damaged key in SQLite's index can hide others, so the ledger is held against its census."""
    found = _select(db, prefix)
    if prefix != Ledger.PREFIX:
        return found
    if CENSUS_KEY in found and _census_is_kept(db):
        check_census(found[CENSUS_KEY], len(found))
    elif (flaw := db.execute("PRAGMA integrity_check(1)").fetchone()[0]) != "ok":
        raise DamagedValue(f"the store is damaged: {flaw}")
    return found


def _snapshot(db: sqlite3.Connection) -> StoreSnapshot:
    """The table is read without its index, in which damage can hide keys. It must have no fewer."""
    (count,) = db.execute("SELECT count(DISTINCT key) FROM entries NOT INDEXED").fetchone()
    with suppress(sqlite3.DatabaseError):
        if count < db.execute("SELECT count(key) FROM entries WHERE key >= x''").fetchone()[0]:
            raise DamagedValue("the store is damaged: its table has fewer keys than its index")
    stale_key = None if _census_is_kept(db) else CENSUS_KEY
    rows = (unseal(key, value) for key, value in db.execute("SELECT key, value FROM entries NOT INDEXED"))
    return StoreSnapshot(_revision(db), (row for row in rows if row[0] != stale_key))


def _write(db: sqlite3.Connection, changes: Mapping[str, bytes | None]) -> None:
    puts = [(key.encode(), seal(key, value)) for key, value in changes.items() if value is not None]
    db.executemany("INSERT OR REPLACE INTO entries VALUES (?, ?)", puts)
    deletes = [(key.encode(),) for key, value in changes.items() if value is None]
    db.executemany("DELETE FROM entries WHERE key = ?", deletes)


def _census_is_kept(db: sqlite3.Connection) -> bool:
    """A leader that keeps the census puts its term into `user_version`. Earlier releases do not."""
    (term,), (noted,) = (
        db.execute("SELECT term FROM head").fetchone(),
        db.execute("PRAGMA user_version").fetchone(),
    )
    return bool(noted == term % _USER_VERSIONS)


class _HeldLease(NamedTuple):
    term: int
    file: BinaryIO  # We keep it locked.


class SqliteStore:
    """A `Store`: store.py says what each method promises."""

    def __init__(self, path: Path, lease_s: float) -> None:
        self._path = path
        self._lease_s = lease_s
        self._idle: list[sqlite3.Connection] = []  # One per concurrent read, so that none delays a renewal.
        self._writer: sqlite3.Connection | None = None
        self._write_lock, self._connect_lock = threading.Lock(), threading.Lock()
        self._announcement: BinaryIO | None = None  # See writers.py.
        self._lease_lock = threading.Lock()
        self._held: _HeldLease | None = None
        self._has_connected = self._has_reindexed = False
        self._reserve, self._reserve_lock = Reserve(path), threading.Lock()

    def lead(self, name: str) -> int | None:
        return self._with_room(partial(self._lead, name))

    def _lead(self, name: str) -> int | None:
        with self._lease_lock:
            with self._transaction("DEFERRED") as db:
                term, leader = db.execute("SELECT term, leader FROM head").fetchone()
                if self._held and self._held.term == term:
                    os.utime(self._held.file.fileno())
                    return self._held.term
                self._release()
                if leader is not None and self._is_held(term):
                    return None
            try:
                return self._take_over(term, name)
            except StoreError:
                self._release()
                raise

    def resign(self) -> None:
        with self._lease_lock:
            if self._held:
                with suppress(StoreError), self._transaction("IMMEDIATE") as db:
                    db.execute("UPDATE head SET leader = NULL WHERE term = ?", [self._held.term])
                self._release()

    def exchange(self, name: str, note: bytes) -> dict[str, bytes]:
        """Coordinators that share this store share a host, so they have nothing to compare."""
        return {}

    def read(self, prefix: str, *, stale: bool = False, limit: int = 0) -> dict[str, bytes]:
        with self._transaction("DEFERRED") as db:
            return _select(db, prefix, limit)

    def read_keys(self, keys: Collection[str]) -> dict[str, bytes]:
        with self._transaction("DEFERRED") as db:
            return {key: value for key in keys if (value := _select(db, key, 1).get(key)) is not None}

    def read_changes(self, prefix: str, since: int, keys: Set[str]) -> tuple[int, dict[str, bytes | None]]:
        """SQLite cannot tell which keys have changed, only whether any has. If so, we return them all."""
        try:
            return self._read_changes(prefix, since, keys)
        except DamagedValue:
            if self._has_reindexed:
                raise
        self._has_reindexed = True
        with self._transaction("IMMEDIATE") as db:
            db.execute("REINDEX")  # If only the index is damaged, the table has all that it takes.
        return self._read_changes(prefix, since, keys)

    def _read_changes(self, prefix: str, since: int, keys: Set[str]) -> tuple[int, dict[str, bytes | None]]:
        with self._transaction("DEFERRED") as db:
            revision = _revision(db)
            return revision, {} if revision == since else dict.fromkeys(keys) | _select_whole(db, prefix)

    @contextmanager
    def snapshot(self) -> Iterator[StoreSnapshot]:
        with self._transaction("DEFERRED") as db:
            yield _snapshot(db)

    def commit(self, term: int, changes: Mapping[str, bytes | None]) -> int:
        return self._with_room(partial(self._commit, term, without_stale_census(changes)))

    def _commit(self, term: int, changes: Mapping[str, bytes | None]) -> int:
        with self._transaction("IMMEDIATE") as db:
            revision, current_term, leader = db.execute("SELECT revision, term, leader FROM head").fetchone()
            if term != current_term or leader is None:
                raise StoreError(f"term {term} no longer leads")
            _write(db, changes)
            db.execute("UPDATE head SET revision = revision + 1")
            return int(revision) + 1

    def room(self) -> StoreRoom:
        try:
            with self._reserve_lock:
                share = self._reserve.refill()
        except OSError as error:
            raise _store_error(self._path, error) from error
        if share >= 1:
            return StoreRoom()
        shortage = (
            "the store's disk or quota is full. Fetch the results that you need, and `bondchain delete` some "
            "runs, or make room there"
        )
        return StoreRoom(shortage, stops_runs=share < _RUNS_STOP_BELOW)

    def skip_to(self, revision: int) -> None:
        """Take the commits up to this one as lost. No term is given out twice, and no token is kept."""
        with self._writing() as db, db:
            db.execute("BEGIN IMMEDIATE")
            _write(db, without_stale_census(revoking_all(_select(db, TOKENS_PREFIX))))
            db.execute("UPDATE head SET revision = max(revision, ?) + 1, leader = NULL", [revision])

    def close(self) -> None:
        self.resign()
        while self._idle:
            self._idle.pop().close()
        with self._write_lock:
            for opened in filter(None, [self._writer, self._announcement]):
                opened.close()
            self._writer = self._announcement = None

    def _with_room(self, write: Callable[[], T]) -> T:
        """On a full disk, first reuse the room of SQLite's log, and then draw on the reserve."""
        with suppress(_NoRoom):
            return write()
        with self._reserve_lock:
            while True:
                with suppress(StoreError), self._writing() as db:
                    db.execute("PRAGMA wal_checkpoint(RESTART)")
                try:
                    return write()
                except _NoRoom:
                    if not self._reserve.give_a_piece():
                        raise

    def _take_over(self, lapsed_term: int, name: str) -> int | None:
        with self._transaction("IMMEDIATE") as db:
            revision, term = db.execute("SELECT revision, term FROM head").fetchone()
            if term != lapsed_term:
                return None
            term = int(revision) + 1
            if not _census_is_kept(db):
                db.execute("DELETE FROM entries WHERE key = ?", [CENSUS_KEY.encode()])
            db.execute(f"PRAGMA user_version = {term % _USER_VERSIONS}")
            self._held = _HeldLease(term, self._lease_path(term).open("wb"))
            fcntl.flock(self._held.file, fcntl.LOCK_EX)
            db.execute("UPDATE head SET revision = ?, term = ?, leader = ?", [term, term, name])
            self._lease_path(lapsed_term).unlink(missing_ok=True)
            return term

    def _release(self) -> None:
        if self._held:
            self._held.file.close()
            self._held = None

    def _is_held(self, term: int) -> bool:
        with suppress(FileNotFoundError), self._lease_path(term).open("rb") as file:
            is_fresh = abs(time.time() - os.fstat(file.fileno()).st_mtime) < self._lease_s
            return is_fresh and not try_lock(file, fcntl.LOCK_SH)
        return False

    def _lease_path(self, term: int) -> Path:
        return self._path.with_name(f"{self._path.name}-lease-{term}")

    @contextmanager
    def _transaction(self, mode: Literal["DEFERRED", "IMMEDIATE"]) -> Iterator[sqlite3.Connection]:
        """Nothing is read from a store that has lost commits, as it may hold a token that was revoked."""
        with self._writing() if mode == "IMMEDIATE" else self._reading() as db:
            confirmed = last_confirmed(self._path)
            with db:
                db.execute(f"BEGIN {mode}")
                _check_is_not_behind(self._path, _revision(db), confirmed)
                yield db
                revision = _revision(db)
            if mode == "IMMEDIATE":
                note_confirmed(self._path, revision)

    @contextmanager
    def _reading(self) -> Iterator[sqlite3.Connection]:
        try:
            try:
                db = self._idle.pop()
            except IndexError:
                db = self._connect()
            try:
                yield db
            finally:
                self._idle.append(db)
        except (sqlite3.Error, OSError, TypeError) as error:
            raise _store_error(self._path, error) from error

    @contextmanager
    def _writing(self) -> Iterator[sqlite3.Connection]:
        """Our one connection that writes, while no other process writes either.

        Before 3.51.3, SQLite can lose commits if one connection writes while another makes a checkpoint of
        the log. Its own lock does not cover the checkpoint that follows a commit, so we take one that does.
        """
        try:
            with self._write_lock:
                self._writer = self._writer or self._connect()
                with self._open_turn_file() as turn:
                    deadline_s = time.monotonic() + _BUSY_TIMEOUT_S
                    while not try_lock(turn):
                        if time.monotonic() > deadline_s:
                            raise StoreError(f"{self._path}: another process has begun to write, and hangs")
                        time.sleep(_BUSY_RETRY_S)
                    yield self._writer
        except (sqlite3.Error, OSError, TypeError) as error:
            raise _store_error(self._path, error) from error

    def _open_turn_file(self) -> BinaryIO:
        """Whoever sets the store up, or writes to it, holds this file's lock."""
        return self._path.with_name(f"{self._path.name}-setup").open("ab")

    def _connect(self) -> sqlite3.Connection:
        if self._has_connected and not self._path.exists():
            raise OSError("the file has vanished")  # If it was moved, a blank one must not stand in.
        make_folder(self._path.parent)
        with self._open_turn_file() as setup_lock:
            db = sqlite3.connect(
                self._path, timeout=_BUSY_TIMEOUT_S, isolation_level=None, check_same_thread=False
            )
            db.execute("PRAGMA synchronous = FULL")
            db.execute("PRAGMA secure_delete = FAST")  # Or deleting would need as much room as it frees.
            is_set_up = db.execute("SELECT * FROM sqlite_master WHERE name = 'head'").fetchall()
            if by_log := confirmed_by_log(self._path, lambda: _revision(db) if is_set_up else 0):
                note_confirmed(self._path, by_log)  # Now, since SQLite will write over what it skips.
            if not is_set_up:
                fcntl.flock(setup_lock, fcntl.LOCK_EX)  # SQLite does not wait its turn to switch to WAL.
                self._path.chmod(0o600)
                db.executescript(_SCHEMA)
        with self._connect_lock:
            self._announcement = self._announcement or announce_writer(self._path)
        self._has_connected = True
        return db
