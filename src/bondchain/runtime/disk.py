"""A machine's folder, as protocol/files.py describes it. A file appears whole and durable, or not at all."""

import ctypes
import errno
import fcntl
import io
import os
import re
import secrets
import shutil
import threading
import time
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import cache, partial
from pathlib import Path
from typing import IO, Any, TypeVar, cast

from bondchain.errors import Corrupt
from bondchain.mps.watch import Watch
from bondchain.protocol.cluster.slowness import SLOW_SYNC_S
from bondchain.protocol.files import (
    DAMAGED,
    DRAINED,
    FOLDER,
    MARKS,
    NAME,
    PARTIAL,
    TRASH,
    UNREADABLE,
    WHOLE_NAME,
    CheckpointName,
    FetchError,
    Transfer,
    folder_of,
    run_of,
    size_of,
    unsynced_name,
)
from bondchain.protocol.names import job_number
from bondchain.runtime.checked_file import CheckedFile
from bondchain.runtime.disk_room import NO_ROOM, UNCOUNTED_BYTES, room_of
from bondchain.runtime.hang_timer import HangTimer, ReadHangs, ReadTimer, TimedFile, TimedReads
from bondchain.runtime.meant_file import MeantFile, changed_by_the_disk
from bondchain.runtime.trash import Trash
from bondchain.runtime.watched_file import watched
from bondchain.schemas.shards import content_name, fits_name, suffix_of
from bondchain.system.files import make_folder, sync

CHUNK_BYTES = 2**20
# From so many new folders on, one sync of everything is quicker. A file keeper that starts may find a hundred
# thousand, and each would take four fsyncs.
SYNC_ALL_FROM_FOLDERS = 256
SYNCFS_REPORTS_ERRORS = [int(part) for part in re.findall(r"\d+", os.uname().release)[:2]] >= [5, 8]
SYNC_BYTES = 2**22  # A sync of so many bytes may take twice as long as an empty one, and so on.
WRITE_OUT_CHUNKS, SYNC_FILE_RANGE_WRITE = 32, 2  # A copy is handed to the disk after so many, with this flag.
ABANDONED_AFTER_S = 10.0  # A file is made a moment before it is locked.
CREATE_RETRIES = 8
PROBE_BYTES = 2**16  # A full disk may still take a file that fits in its inode.
LOOK_AT_ROOM_EVERY_BYTES = 2**22  # Of a file that is being written.
SLOW_SPELL_S = 2.0  # Every disk has shorter hiccups.
PROCESS_ERRORS = errno.EMFILE, errno.ENFILE, errno.ENOMEM  # These say nothing about the file.
DRAINED_TEXT = """\
Every saved file in this folder has been read on two other disks, so the folder may be wiped.
Its trash, which has only what was deleted or pruned, has not been copied.
No copy here counts until `bondchain machine serve` removes this file.
drain: {}
"""

Fetch = Callable[[str, str, str], Iterable[bytes]]  # A file's bytes, given an address, a name and a permit.
T = TypeVar("T")


class SyncTimer:
    """Notices a *slow spell*: a time in which every sync was slow. Any thread may use it."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._under_way: dict[object, tuple[float, float]] = {}  # When each began, and its weight.
        self._spell: tuple[float, float, float] | None = None  # Its start and end, and the last sync's time.

    @contextmanager
    def timing(self, size_bytes: int = 0) -> Iterator[None]:
        began_s, weight = time.monotonic(), 1 + size_bytes / SYNC_BYTES
        with self._lock:
            self._under_way[key := object()] = began_s, weight
        try:
            yield
        finally:
            with self._lock:
                del self._under_way[key]
                now_s = time.monotonic()
                took_s, since_s = (now_s - began_s) / weight, self._spell[0] if self._spell else began_s
                self._spell = (since_s, now_s, took_s) if took_s >= SLOW_SYNC_S else None

    def slow_sync_s(self) -> float:
        """How long a sync takes, if a slow spell has lasted and is recent, or one sync is that long. Or 0."""
        with self._lock:
            now_s = time.monotonic()
            waits_s = [(now_s - began_s) / weight for began_s, weight in self._under_way.values()]
            since_s, until_s, took_s = self._spell or (now_s, now_s, 0.0)
        if (longest_s := max(waits_s, default=0.0)) >= SLOW_SPELL_S:
            return longest_s
        has_lasted, is_recent = until_s - since_s >= SLOW_SPELL_S, now_s - until_s < SLOW_SPELL_S
        return took_s if has_lasted and is_recent else 0.0


class NewFile(TimedFile):
    """The trash gives way before it takes the last of the room, which a store on that disk may need."""

    def __init__(self, raw: io.RawIOBase, timer: HangTimer, trash: Trash) -> None:
        super().__init__(raw, timer)
        self._trash, self._unchecked_bytes = trash, 0
        self.whole_bytes: Callable[[], int] = int  # With its copies on this disk. Asking may take long.

    def write(self, data: Any, /) -> int:
        self._unchecked_bytes += (size_bytes := memoryview(data).nbytes)
        if self._unchecked_bytes >= LOOK_AT_ROOM_EVERY_BYTES:
            self._unchecked_bytes = 0
            self._make_room(size_bytes)
        return super().write(data)

    def _make_room(self, size_bytes: int) -> None:
        if (spare_bytes := self._trash.spare_bytes()) is not None and spare_bytes < size_bytes:
            self._trash.check_could_make_room(self.whole_bytes() - self.tell())
        self._trash.make_room(size_bytes)


class _SizeOnly(io.RawIOBase):
    """A file that keeps nothing but its size."""

    def __init__(self) -> None:
        self.size_bytes = self._place = 0

    def write(self, data: Any, /) -> int:
        self._place += (size_bytes := memoryview(data).nbytes)
        self.size_bytes = max(self.size_bytes, self._place)
        return size_bytes

    def seek(self, offset: int, whence: int = os.SEEK_SET, /) -> int:
        self._place = offset + (0, self._place, self.size_bytes)[whence]
        return self._place


def _size_after(fill: Callable[[IO[bytes]], object]) -> int:
    sink = _SizeOnly()
    with suppress(OSError):  # Then it is at least so large.
        fill(cast(IO[bytes], sink))
    return sink.size_bytes


class FileSystem:
    """The few calls that `Disk` makes, on names relative to a root. The simulator has its own."""

    def __init__(self, root: Path) -> None:
        self.root = root
        self.trash = Trash(root)
        self.folders_of_copies: Callable[[], list[Path]] = list  # All data folders, if they share our room.
        self.syncs = SyncTimer()
        self.changes = HangTimer()  # But for `sync_all` and `remove_folder`, whose work has no bound.
        self.reads = ReadTimer(self.changes)
        self._has_seen_root = os.path.exists(root)  # noqa: PTH110 - unlike Path's, it raises no disk's error

    def free_bytes(self) -> int:
        """The trash counts as free."""
        return min(room_of(self._nearest_folder()).free_bytes + self.trash.size_bytes(), UNCOUNTED_BYTES)

    def is_nearly_full(self) -> bool:
        return self.free_bytes() < room_of(self._nearest_folder()).ample_bytes

    def missing_copy_count(self, name: str = "") -> int:
        """How many more copies of a saved file take room here. One that has no name yet has none so far."""
        if not (folders := self.folders_of_copies()):
            return 1
        return max(1, 2 - sum(os.path.lexists(each / name) for each in folders if name))

    def could_take(self, measure: Callable[[], int]) -> bool:
        """False if not even an empty trash would leave room for so many bytes, and would go in vain.

        No count shows a quota. So whatever the trash does not cover is written on trial.
        """
        trash_bytes = self.trash.shared_size_bytes()
        if not trash_bytes or (size_bytes := measure()) <= trash_bytes + PROBE_BYTES:
            return True
        if self._takes_now(size_bytes - trash_bytes):
            return True
        room_bytes = self.trash.shared_room_bytes(size_bytes)
        return room_bytes > trash_bytes and self._takes_now(size_bytes - room_bytes)

    def _takes_now(self, size_bytes: int) -> bool:
        if size_bytes <= 0 or size_bytes > room_of(self.root).free_bytes:
            return size_bytes <= 0
        partial = f"incoming_trial/{secrets.token_hex(8)}{PARTIAL}"
        chunk = memoryview(os.urandom(min(size_bytes, CHUNK_BYTES)))  # Zeros might take no room.
        try:
            with cast(NewFile, self.create(partial)) as file:  # NFS may refuse only when it is closed.
                while size_bytes > 0:
                    with self.changes.timing(CHUNK_BYTES):
                        size_bytes -= file.raw.write(chunk[:size_bytes]) or 0  # The trash stays as it is.
        except OSError as error:
            if error.errno not in NO_ROOM:
                raise
            return False
        finally:
            with suppress(OSError):
                self.remove(partial)
        return True

    def _nearest_folder(self) -> Path:
        return next(path for path in (self.root, *self.root.parents) if path.exists())

    def open(self, name: str) -> IO[bytes]:
        self.reads.check(name)  # Or each try would leave another thread hanging.
        with self.reads.timing(name):
            raw, self._has_seen_root = (self.root / name).open("rb", buffering=0), True
        return io.BufferedReader(TimedReads(raw, name, self.reads))

    def make_folder(self, folder: str) -> None:
        self.check_root()
        if not self._has_seen_root:
            with self.changes.timing():
                make_folder(self.root.parent)  # From there on down, `sync_folder` makes the way durable.
                self.root.mkdir(exist_ok=True)
            self._has_seen_root = True
        path = self.root
        for part in folder.split("/"):  # One by one, as the root may have been moved since the check.
            with self.changes.timing():
                (path := path / part).mkdir(exist_ok=True)

    def create(self, name: str) -> IO[bytes]:
        """The file is locked for as long as it is open, which shows that its writer is alive."""
        file = self._create_with_its_folder(name)
        with suppress(OSError):  # Where there are no locks, none is taken for abandoned either.
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        return file

    def _create_with_its_folder(self, name: str) -> IO[bytes]:
        """The file keeper may remove a folder for being empty, between any two of these steps."""
        retries_left = CREATE_RETRIES
        while True:
            try:
                self.make_folder(folder_of(name))
                with self.changes.timing():
                    return NewFile((self.root / name).open("x+b", buffering=0), self.changes, self.trash)
            except (FileNotFoundError, FileExistsError):
                if not (retries_left and self.root.exists()):
                    raise
                retries_left -= 1

    def _remove_if_abandoned(self, name: str) -> None:
        """Of a half-written file. Its writer may be any process of this machine, and may be very slow."""
        with suppress(OSError), (self.root / name).open("r+b") as file:
            if time.time() - os.fstat(file.fileno()).st_mtime > ABANDONED_AFTER_S:
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                self.remove(name)

    def is_short(self, name: str) -> bool:
        with suppress(OSError):  # Reading it will show what is wrong.
            return (self.root / name).stat().st_size < size_of(name)
        return False

    def sync(self, file: IO[bytes]) -> None:
        file.flush()
        size_bytes = os.fstat(file.fileno()).st_size
        with self.syncs.timing(size_bytes), self.changes.timing(size_bytes):
            os.fsync(file.fileno())
        self.changes.see_synced_file()

    def begin_sync(self, file: IO[bytes]) -> None:
        """Have the disk begin on what the file has so far. That makes nothing durable. It shortens `sync`."""
        file.flush()
        with self.changes.timing(WRITE_OUT_CHUNKS * CHUNK_BYTES):
            whole = ctypes.c_int64(0), ctypes.c_int64(0)  # An offset and a length. `sync` reports any error.
            ctypes.CDLL(None).sync_file_range(file.fileno(), *whole, SYNC_FILE_RANGE_WRITE)

    def sync_folder(self, folder: str) -> None:
        """Make the folder's entries durable, and the way to it."""
        path = self.root / folder
        for each in [path, *path.parents[: len(Path(folder).parts) + 1]]:  # Up to the root's own parent.
            with self.syncs.timing(), self.changes.timing():
                sync(each)

    def sync_all(self) -> None:
        """As `sync_folder` for every folder."""
        libc, handle = ctypes.CDLL(None, use_errno=True), os.open(self.root, os.O_RDONLY)
        try:
            if libc.syncfs(handle):
                raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
        finally:
            os.close(handle)

    def rename(self, old: str, new: str) -> None:
        with self.changes.timing():
            (self.root / old).replace(self.root / new)

    def remove(self, name: str) -> None:
        with self.changes.timing():
            (self.root / name).unlink(missing_ok=True)
            self._remove_empty_parents(name)

    def remove_folder(self, folder: str) -> None:
        try:
            shutil.rmtree(self.root / folder)
        except OSError as error:
            if error.errno not in (errno.ENOENT, errno.ENOTEMPTY):  # A late write: a later deletion gets it.
                raise
        self._remove_empty_parents(folder)

    def sync_removal(self, folder: str) -> None:
        """Make it durable that the folder is gone. Its parent may have gone with it."""
        with suppress(FileNotFoundError), self.changes.timing():
            parent = (self.root / folder).parent
            sync(parent if parent.exists() else self.root)

    def _remove_empty_parents(self, name: str) -> None:
        """No list shows a run's folder once it has no files, so nobody would ever order it deleted."""
        with suppress(OSError):
            while job_number(run_of(name)) and (name := folder_of(name)):
                (self.root / name).rmdir()

    def walk(self) -> Iterator[str]:
        """Any error but a missing folder is raised: one that cannot be read must not pass for empty.

        Only other people's folders may be closed to us, such as the `lost+found` at the top of a disk.
        On its way it removes what dead processes have left half written.
        """
        self.check_root()
        folders = [""]
        while folders:
            folder = folders.pop()
            top = folder.partition("/")[0]
            is_ours = top in ("", MARKS) or job_number(top)
            harmless = [FileNotFoundError] if is_ours else [FileNotFoundError, PermissionError]
            with suppress(*harmless), os.scandir(f"{self.root}/{folder}") as entries:
                for entry in entries:
                    if entry.is_dir(follow_symlinks=False):
                        if folder or entry.name != TRASH:
                            folders.append(f"{folder}{entry.name}/")
                    elif entry.is_file():  # A link that leads nowhere is no copy.
                        if entry.name.endswith(PARTIAL) and NAME.fullmatch(folder + entry.name):
                            self._remove_if_abandoned(folder + entry.name)
                        yield folder + entry.name

    def check_root(self) -> None:
        """A root that was moved or unmounted may return, and would then hide what we saved in its place."""
        had_seen_it = self._has_seen_root  # Before we look, as another thread may be making it just now.
        if self.root.exists():
            self._has_seen_root = True
        elif had_seen_it:
            raise OSError(errno.ENODEV, f"{self.root} has vanished. Put it back, or make it anew")


class Disk:
    """Calls block, raise OSError, and return only when their effect is durable."""

    def __init__(self, system: FileSystem, fetch: Fetch | None = None) -> None:
        self._system, self._fetch = system, fetch
        self._unmovable: set[str] = set()  # Bad files that the disk would neither set aside nor remove.

    @property
    def trash(self) -> Trash:
        return self._system.trash

    def with_room(self, change: Callable[[], T], size_bytes: Callable[[], int] = int) -> T:
        """Make the change. While the disk refuses it for want of room, the trash gives way, ever further.

        But not if the change needs so many bytes that the whole trash would not do.
        """
        wanted_bytes = CHUNK_BYTES
        while True:
            try:
                return change()
            except OSError as error:
                if error.errno not in NO_ROOM or not self._system.could_take(size_bytes):
                    raise
                if not self.trash.erase_oldest(wanted_bytes):
                    raise
                wanted_bytes *= 4

    def open(self, name: str, watch: Watch | None = None) -> IO[bytes]:
        """Open a file, which then gives only the bytes that its name stands for, or raises Corrupt.

        A file with other bytes is renamed as damaged, and one that cannot be read as unreadable. Either way
        the file keeper's next scan unlists it, whichever process has found it out. Neither name is final:
        the error may pass, or somebody may still be copying the file here. See `try_again`.
        """
        if not WHOLE_NAME.fullmatch(name):
            raise FileNotFoundError(errno.ENOENT, "Not the name of a file of ours", name)
        try:
            file = self._checked(name, stored_as=name, watch=watch)
        except Corrupt:
            with self._unlisting(name):
                self._system.rename(name, name + DAMAGED)
            raise Corrupt(f"{name} was damaged, and has been set aside") from None
        except OSError as error:
            if isinstance(error, FileNotFoundError | ReadHangs) or error.errno in PROCESS_ERRORS:
                raise
            with self._unlisting(name):
                self._system.rename(name, name + UNREADABLE)
            raise Corrupt(f"{name} cannot be read, and has been set aside: {error}") from error
        self._unmovable.discard(name)
        return file

    def try_again(self, listed: str) -> None:
        """Of a damaged or unreadable file. It gets its name back if it is intact, however late that shows.

        Raises OSError while the file cannot be read. No number of errors shows that they will last.
        """
        name = listed.removesuffix(UNREADABLE).removesuffix(DAMAGED)
        try:
            self.open(name).close()  # It may have been copied afresh.
        except FileNotFoundError:
            self._take_back(name, listed)
        else:
            self._system.remove(listed)

    def _take_back(self, name: str, listed: str) -> None:
        try:
            self._checked(name, stored_as=listed).close()
        except Corrupt:
            if listed.endswith(UNREADABLE):
                self._system.rename(listed, name + DAMAGED)
        else:
            self._system.rename(listed, name)
            self._system.remove(name + DAMAGED)

    def _checked(self, name: str, stored_as: str, watch: Watch | None = None) -> IO[bytes]:
        def check_afresh() -> None:
            """By now the name may be that of a sound copy, which must stay."""
            with suppress(OSError):
                self.open(name).close()

        file = watched(self._system.open(stored_as), watch) if watch else self._system.open(stored_as)
        return cast(IO[bytes], CheckedFile(file, name, on_damage=check_afresh))

    @contextmanager
    def _unlisting(self, name: str) -> Iterator[None]:
        """A failing disk may refuse every change. Our own scans then list the file as set aside."""
        try:
            yield
        except FileNotFoundError:
            pass  # Another process was quicker.
        except OSError:
            self._unmovable.add(name)

    def write(
        self,
        folder: str,
        suffix: str,
        fill: Callable[[IO[bytes]], object],
        expected: str = "",
        early_names: list[str] | None = None,
    ) -> str:
        """Make a file, and return its name. It is kept only if the disk gives back what `fill` has written.

        `fill` may be called again when room is short, even while it runs, and must write all of it each time.
        `early_names` gets the name before the wait for the disk. Until then the file has its `unsynced_name`.
        """
        assert FOLDER.fullmatch(folder), f"not a folder of ours: {folder!r}"
        size = cache(lambda: size_of(expected) if expected else _size_after(fill))
        is_saved = job_number(run_of(folder)) and folder != f"{run_of(folder)}/work"

        def with_copies() -> int:
            return size() * (self._system.missing_copy_count(expected) if is_saved else 1)

        write = partial(self._write, folder, suffix, fill, expected, early_names, with_copies)
        return self.with_room(write, with_copies)

    def _write(
        self,
        folder: str,
        suffix: str,
        fill: Callable[[IO[bytes]], object],
        expected: str,
        early_names: list[str] | None,
        size_bytes: Callable[[], int],
    ) -> str:
        partial = f"{folder}/{secrets.token_hex(8)}{PARTIAL}"
        try:
            with self._system.create(partial) as file:
                if isinstance(file, NewFile):
                    file.whole_bytes = size_bytes
                if expected:
                    fill(file)
                    if (name := f"{folder}/{content_name(file, suffix, like=expected)}") != expected:
                        raise FetchError(f"the copy of {expected} arrived damaged")
                else:
                    fill(cast(IO[bytes], meant := MeantFile(file)))
                    name = f"{folder}/{meant.checked_name(suffix)}"
                if early_names is not None:
                    self._system.rename(partial, unsynced_name(name))
                    partial = unsynced_name(name)
                    early_names.append(name)
                self._system.sync(file)
                self._system.rename(partial, name)
        except BaseException:
            with suppress(OSError):
                self._system.remove(partial)
            raise
        self._unmovable.discard(name)
        try:
            self._system.sync_folder(folder)
        except OSError:
            with self._unlisting(name):  # A scan's sync might report success for what this one has lost.
                self._system.rename(name, name + UNREADABLE)
            raise
        return name

    def keep_copy(self, path: Path, folder: str, content: str) -> str:
        """As `write`, of the file at this path, whose bytes must be those that `content` names."""

        def fill(file: IO[bytes]) -> None:
            with path.open("rb") as source:
                shutil.copyfileobj(source, file, CHUNK_BYTES)

        try:
            return self.write(folder, suffix_of(content), fill, f"{folder}/{content}")
        except FetchError:
            raise changed_by_the_disk() from None

    def mark(self, folder: str, beside: str = "", text: bytes = b"") -> str:
        """Returns the mark's name. It writes none if the file `beside` is named, and is not here."""
        if WHOLE_NAME.fullmatch(beside):
            try:
                self.open(beside).close()
            except (FileNotFoundError, Corrupt):
                return ""
        return self.write(folder, ".mark", lambda file: file.write(text or secrets.token_hex(16).encode()))

    def drain_id(self) -> str:
        """Empty if there is no file DRAINED. One that is damaged, or was made by hand, holds all the same."""
        try:
            file = self._system.open(DRAINED)
        except FileNotFoundError:
            return ""
        with file, suppress(OSError):
            if found := re.search(rb"^drain: (\w{1,64})$", file.read(len(DRAINED_TEXT) + 64), re.MULTILINE):
                return found[1].decode()
        return "unknown"

    def record_drain(self, drain_id: str) -> None:
        self._system.sync_all()  # Or a power cut could bring back erased files, which no drain has moved.
        with self._scratch_file(f"{MARKS}/drain", DRAINED_TEXT.format(drain_id).encode()) as partial:
            self._system.rename(partial, DRAINED)
            self._system.sync_folder("")

    def probe(self) -> None:
        """Raises OSError unless the disk takes a write."""
        with self._scratch_file("incoming_probe/file", bytes(PROBE_BYTES)):
            pass

    @contextmanager
    def _scratch_file(self, folder: str, data: bytes) -> Iterator[str]:
        """The name of a synced file, whose folder is removed afterwards."""
        partial = f"{folder}/{secrets.token_hex(8)}{PARTIAL}"
        try:
            with self._system.create(partial) as file:
                file.write(data)
                self._system.sync(file)
                yield partial
        finally:
            with suppress(OSError):
                self._system.remove_folder(folder_of(partial))

    def end_drain(self) -> None:
        self._system.remove(DRAINED)
        self._system.sync_folder("")

    def obtain(self, transfer: Transfer, is_listed: bool = False) -> None:
        """Make sure that the file is here, intact and durable. One that is listed has been synced before."""
        name, folder = transfer.name, folder_of(transfer.name)
        if not WHOLE_NAME.fullmatch(name):
            raise FetchError(f"not the name of a file of ours: {name!r}")
        try:
            self.open(name).close()
        except (FileNotFoundError, Corrupt):
            self.write(folder, suffix_of(name), lambda file: self._copy_into(file, transfer), name)
        else:
            if not is_listed:
                self._system.sync_folder(folder)  # Its writer may have died before it did.

    def _copy_into(self, file: IO[bytes], transfer: Transfer) -> None:
        """The disk works while the link does."""
        for count, chunk in enumerate(self.read(transfer), start=1):
            file.write(chunk)
            if count % WRITE_OUT_CHUNKS == 0:
                self._system.begin_sync(file)

    def load(self, sources: Sequence[Transfer]) -> bytes:
        """A file's bytes, from the first source that has them intact. It needs no room on this disk."""
        for transfer in sources:
            with suppress(FetchError):
                data = b"".join(self.read(transfer))
                if fits_name(io.BytesIO(data), transfer.name):
                    return data
        raise FetchError(f"no machine that holds {sources[0].name} can be reached")

    def scan(self, known: Collection[str]) -> set[str]:
        """List every file, and make sure that those not yet `known` are durable."""
        found = {name for name in self._system.walk() if NAME.fullmatch(name)}
        unmovable = found.intersection(self._unmovable.copy())
        found = found - unmovable | {name + UNREADABLE for name in unmovable}
        for name in [name for name in found if name not in known and WHOLE_NAME.fullmatch(name)]:
            if self._system.is_short(name):  # It must not pass for a copy until it is scrubbed.
                found.remove(name)
                with suppress(OSError):
                    self.open(name).close()  # The next scan lists it as what that has shown it to be.
        folders = sorted({folder_of(name) for name in found if name not in known})
        if len(folders) >= SYNC_ALL_FROM_FOLDERS and SYNCFS_REPORTS_ERRORS:
            self._system.sync_all()
            return found
        for folder in folders:
            with suppress(FileNotFoundError):
                self._system.sync_folder(folder)
        return found

    def is_nearly_full(self) -> bool:
        return self._system.is_nearly_full()

    def free_bytes(self) -> int:
        return self._system.free_bytes()

    def delete(self, path: str) -> None:
        """Remove a file, or a whole folder."""
        if NAME.fullmatch(path):
            self._system.remove(path)
        else:
            assert re.fullmatch(r"\w[\w-]*(/[\w-]+)?", path, re.ASCII), f"not a folder of ours: {path!r}"
            self._system.remove_folder(path)
            if CheckpointName.parse(path):  # If a power cut brought it back, a later leader might keep it.
                self._system.sync_removal(path)

    def read(self, transfer: Transfer) -> Iterator[bytes]:
        """The bytes of the transfer's origin, from this disk or another machine's. Raises FetchError."""
        try:
            if transfer.address is None:
                with self.open(transfer.origin) as file:
                    yield from iter(lambda: file.read(CHUNK_BYTES), b"")
            else:
                assert self._fetch is not None
                yield from self._fetch(transfer.address, transfer.origin, transfer.permit)
        except OSError as error:
            raise FetchError(f"cannot get {transfer.origin}: {error}") from error
