"""The file of a backup: every key of a store at one revision. docs/formats.md describes it.

A backup holds keys and not a database's files, so it can be restored into either kind of store, with any
number of members. Both directions go a page at a time, and only the ledger is ever in memory as a whole.
"""

import hashlib
import io
import os
import re
import tempfile
import time
import zlib
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from importlib.metadata import version
from pathlib import Path
from typing import IO, TypeVar

import msgspec

from bondchain.errors import BadInput
from bondchain.protocol.ledger import Ledger
from bondchain.runtime.store.store import CENSUS_KEY, DamagedValue, StoreSnapshot, check_census
from bondchain.system import files

FORMAT = 1
SALT_FILE = "seed-salt"  # Beside a SQLite store: see `HostCluster.identity_of`.
STORE_IS_BLANK = (
    "the store is blank, though this cluster has had jobs. No backup was made.\n"
    "  To fix: stop the cluster, and mount the store's disk or restore the last backup."
)
_OPENING = b"bondchain store backup "
_LENGTH_BYTES, _CHECKSUM_BYTES = 8, 32
_PAGE_KEYS, _PAGE_BYTES = 2000, 2**21  # A page is restored in one commit, which etcd must take quickly.
_PIECE_BYTES = 2**20

T = TypeVar("T")


class BackupHead(msgspec.Struct, frozen=True):
    made_at: float
    release: str  # Of the program that wrote the file.
    revision: int  # The store's.
    seed_salt: bytes = b""


def write_backup(file: IO[bytes], snapshot: StoreSnapshot, store_folder: Path) -> None:
    checksum = hashlib.sha256()

    def write(data: bytes) -> None:
        checksum.update(data)
        try:
            file.write(data)
        except OSError as error:  # The store that we are reading must not take this for its own failure.
            raise BadInput(f"cannot write the backup: {error.strerror}.", "make room for it.") from None

    def write_record(value: object) -> None:
        packed = zlib.compress(msgspec.msgpack.encode(value), 1)
        write(len(packed).to_bytes(_LENGTH_BYTES) + packed)

    salt = b""
    with suppress(FileNotFoundError):
        salt = (store_folder / SALT_FILE).read_bytes()
    write(_OPENING + b"%d\n" % FORMAT)
    write_record(BackupHead(time.time(), version("bondchain"), snapshot.revision, salt))
    for page in in_pages(snapshot.entries):
        write_record(page)
    file.write(checksum.digest())


def in_pages(entries: Iterable[tuple[str, bytes]]) -> Iterator[dict[str, bytes]]:
    page, size_bytes = dict[str, bytes](), 0
    for key, value in entries:
        if page and (len(page) >= _PAGE_KEYS or size_bytes + len(value) > _PAGE_BYTES):
            yield page
            page, size_bytes = {}, 0
        page[key] = value
        size_bytes += len(value)
    if page:
        yield page


class Backup:
    """A file that has been checked from end to end. Raises BadInput for any other."""

    def __init__(self, file: IO[bytes], name: object) -> None:
        """`name` is what messages call it."""
        self._file, self._name = file, name
        self._start, self._end = self._check_frame()
        self.head = self._decode(next(self._records(), b""), BackupHead)
        self.ledger_keys: dict[str, bytes] = {}
        self.key_count = 0
        for key, value in self.entries():
            self.key_count += 1
            if key.startswith(Ledger.PREFIX):
                self.ledger_keys[key] = value
        try:
            check_census(self.ledger_keys.get(CENSUS_KEY), len(self.ledger_keys))
        except DamagedValue as error:
            raise BadInput(f"{name}: {error}.") from None

    def entries(self) -> Iterator[tuple[str, bytes]]:
        """Go through one such iterator at a time."""
        records = self._records()
        next(records)  # The head.
        for record in records:
            yield from self._decode(record, dict[str, bytes]).items()

    def read(self, prefix: str) -> dict[str, bytes]:
        """As `Store.read`. It goes through the whole file."""
        return dict(sorted(each for each in self.entries() if each[0].startswith(prefix)))

    def _check_frame(self) -> tuple[int, int]:
        """Returns where the records begin and end. Every format has this first line and checksum."""
        file = self._file
        end = file.seek(0, io.SEEK_END) - _CHECKSUM_BYTES
        file.seek(0)
        if not (line := re.match(re.escape(_OPENING) + rb"(\d{1,6})\n", file.read(2 * len(_OPENING)))):
            raise BadInput(
                f"{self._name} is not a backup of a store, or its beginning is damaged.",
                "name a file that `bondchain store backup` has written.",
            )
        file.seek(0)
        checksum = hashlib.sha256()
        for at in range(0, end, _PIECE_BYTES):
            checksum.update(file.read(min(_PIECE_BYTES, end - at)))
        if checksum.digest() != file.read():
            raise self._damaged()
        if int(line[1]) != FORMAT:
            raise BadInput(
                f"{self._name} is a backup of format {int(line[1])}, and this release reads format {FORMAT}.",
                "restore it with the release that made it, or a later one.",
            )
        return line.end(), end

    def _records(self) -> Iterator[bytes]:
        at = self._start
        while at < self._end:
            self._file.seek(at)
            length = int.from_bytes(self._file.read(_LENGTH_BYTES))
            if (at := at + _LENGTH_BYTES + length) > self._end:
                raise self._damaged()
            yield self._file.read(length)

    def _decode(self, record: bytes, kind: type[T]) -> T:
        try:
            return msgspec.msgpack.decode(zlib.decompress(record), type=kind)
        except (zlib.error, msgspec.DecodeError):
            raise self._damaged() from None

    def _damaged(self) -> BadInput:
        return BadInput(f"{self._name} is damaged or cut short.", "copy it again, or use another backup.")


@contextmanager
def open_backup(path: Path) -> Iterator[Backup]:
    try:
        if path.exists() and not path.is_file():
            raise BadInput(
                f"{path} is not a regular file.", "name one that `bondchain store backup` has written."
            )
        file = path.open("rb")
    except OSError as error:
        raise BadInput(f"{path}: cannot read it: {error.strerror}.") from None
    with file:
        yield Backup(file, path)


@contextmanager
def new_backup_file(path: Path) -> Iterator[IO[bytes]]:
    """A private file, which gets this name only once the block has ended well and the bytes are durable.

    It may replace an earlier backup, and nothing else: a slip of the hand must not cost the store or a key.
    """
    try:
        path = path.resolve()
        if path.exists() and not _may_be_replaced(path):
            raise BadInput(f"{path} exists, and is not a backup.", "name a new file.")
        handle, draft = tempfile.mkstemp(prefix=f".{path.name[:100]}.", dir=path.parent)
        try:
            with os.fdopen(handle, "w+b") as file:
                yield file
                file.flush()
                os.fsync(handle)
            Path(draft).replace(path)
        finally:
            Path(draft).unlink(missing_ok=True)
        files.sync(path.parent)
    except OSError as error:
        raise BadInput(
            f"{path}: cannot write it: {error.strerror}.", "make room, or name another file."
        ) from None


def _may_be_replaced(path: Path) -> bool:
    """An empty file may, as `mktemp` leaves one."""
    if not path.is_file():
        return False
    with path.open("rb") as file:
        return file.read(len(_OPENING)) in (_OPENING, b"")
