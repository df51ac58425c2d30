"""Files that are private, that appear whole or not at all, that are locked, or that must not grow for ever.

Circuits, results, logs and the store are nobody else's to read. The supervisor sets the umask of all the
cluster's processes, so whatever they create is private without each place having to say so. The functions
here are for what commands create, and for what was there before.
"""

import errno
import fcntl
import os
import shutil
import stat
import sys
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import IO, Any

from bondchain.errors import BadInput

PRIVATE_UMASK = 0o077
LOG_MAX_BYTES = 8 * 2**20
_DRAFT = ".bondchain-draft-"  # Begins the name of a folder that is being written.
# A file that is mounted into a container, another user's in /tmp, or one whose name is as long as can be.
_CANNOT_REPLACE = errno.EBUSY, errno.EPERM, errno.ENAMETOOLONG


def private_opener(path: str, flags: int) -> int:
    """For `open`: a file that it creates is private from its first moment."""
    return os.open(path, flags, 0o600)


def close_to_others(path: Path) -> None:
    """Make it private, if it exists and is ours. A folder that is shared on purpose, as /tmp is, stays so."""
    with suppress(OSError):  # A failing disk is reported by whoever needs it.
        status = path.stat()
        if status.st_uid == os.geteuid() and not status.st_mode & stat.S_ISVTX:
            path.chmod(stat.S_IMODE(status.st_mode) & ~PRIVATE_UMASK)


def check_others_cannot_write(folder: Path) -> None:
    """Whoever can write to a cluster's folder can put their own keys, or links to our files, in it."""
    status = folder.stat()
    if status.st_uid not in (0, os.geteuid()) or status.st_mode & stat.S_IWOTH:
        raise BadInput(
            f"{folder}: other users can write to this folder, and so could take over a cluster in it.",
            f"use a folder of your own, such as {folder / 'bondchain'}.",
        )


def write_whole(path: Path, content: bytes, mode: int = 0o600, replace: bool = True) -> None:
    """Make the file appear whole and durable, or not at all.

    Without `replace`, this raises FileExistsError if there is one, even if another process made it just now.
    """
    handle, draft = tempfile.mkstemp(prefix=f".{path.name}.", dir=path.parent)
    try:
        with os.fdopen(handle, "wb") as file:
            file.write(content)
            os.fchmod(handle, mode)
        sync(Path(draft))
        (os.replace if replace else os.link)(draft, path)
    finally:
        Path(draft).unlink(missing_ok=True)
    sync(path.parent)


def write_output(path: Path, content: bytes) -> None:
    """Write a file that a user has named. If that fails, raise BadInput, and leave an earlier file as it was.

    A pipe or a device is written to as it is, and so is a file that cannot be replaced by another.
    """
    try:
        if (descriptor := _inherited_descriptor(path)) is not None:
            for stream in filter(None, (sys.__stdout__, sys.__stderr__)):
                if not stream.closed:
                    stream.flush()
            with open(descriptor, "wb", closefd=False) as file:
                file.write(content)
            return
        target = path.resolve()
        is_replaceable = target.is_file() and os.access(target.parent, os.W_OK)
        if path.exists() and not is_replaceable:
            path.write_bytes(content)
            return
        is_new = not target.exists()
        with target.open("ab"):  # This checks the permission, and gives a new file the usual mode.
            mode = stat.S_IMODE(target.stat().st_mode)
        if is_new:
            target.unlink()
        try:
            write_whole(target, content, mode)
        except OSError as error:
            if error.errno not in _CANNOT_REPLACE:
                raise
            target.write_bytes(content)
    except OSError as error:
        raise BadInput(
            f"{path}: cannot write it: {error.strerror}.", "make room, or name another file."
        ) from None


def _inherited_descriptor(path: Path) -> int | None:
    """The descriptor through which our parent lets us write to this file, whatever name leads to it.

    Opening that file anew would empty it. Files that Python opens are not inheritable, and so do not count.
    """
    for descriptor in sorted(int(each.name) for each in Path("/proc/self/fd").iterdir()):
        with suppress(OSError):  # The listing's own descriptor is closed by now.
            is_for_writing = fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_ACCMODE != os.O_RDONLY
            is_same_file = path.is_file() and os.path.samestat(path.stat(), os.fstat(descriptor))
            if is_for_writing and is_same_file and os.get_inheritable(descriptor):
                return descriptor
    return None


def make_folder(path: Path, mode: int = 0o777) -> None:
    """Make a folder and its parents, if they are missing, so that they survive a loss of power."""
    path = path.absolute()
    missing = [each for each in (path, *path.parents) if not each.exists()]
    path.mkdir(mode, parents=True, exist_ok=True)
    for each in missing:
        with suppress(PermissionError):  # A folder that we may write to, but not read, cannot be synced.
            sync(each.parent)


def is_empty_folder(path: Path) -> bool:
    """What a killed writer of `filled_whole` has left there does not count."""
    return path.is_dir() and all(each.name.startswith(_DRAFT) for each in path.iterdir())


@contextmanager
def filled_whole(folder: Path) -> Iterator[Path]:
    """Give a draft to be filled with durable files. They then become all that this new or empty folder holds.

    A folder that exists is never replaced: it may be a mount point, or somebody's working folder. Its entries
    arrive one by one, and the first by name comes last, so whoever finds that one finds them all.
    """
    folder = folder.resolve()
    make_folder(home := folder if folder.exists() else folder.parent)
    with tempfile.TemporaryDirectory(prefix=_DRAFT, dir=home) as scratch:
        (draft := Path(scratch, "whole")).mkdir()  # Unlike the scratch folder, it has the usual permissions.
        yield draft
        sync(draft)
        if home == folder:
            _move_entries(draft, folder)
        else:
            draft.rename(folder)
        sync(home)


def _move_entries(draft: Path, folder: Path) -> None:
    draft = draft.rename(folder / ".bondchain-moving")  # Only one writer at a time can have this name.
    try:
        if any(each != draft and not each.name.startswith(_DRAFT) for each in folder.iterdir()):
            raise OSError(errno.ENOTEMPTY, os.strerror(errno.ENOTEMPTY))
        first, *others = sorted(draft.iterdir())
        for entry in others:
            entry.rename(folder / entry.name)
        sync(folder)
        first.rename(folder / first.name)
    finally:
        shutil.rmtree(draft)


def sync(path: Path) -> None:
    """Make a file's bytes, or a folder's entries, survive a loss of power."""
    handle = os.open(path, os.O_RDONLY)
    try:
        os.fsync(handle)
    finally:
        os.close(handle)


def try_lock(file: IO[Any], kind: int = fcntl.LOCK_EX) -> bool:
    """Lock the file until it is closed, or return False if somebody else holds it."""
    try:
        fcntl.flock(file, kind | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True


def read_if_locked(path: Path) -> bytes | None:
    """The file's bytes if a process holds its lock. A lock ends with its holder, so that process lives."""
    with suppress(FileNotFoundError), path.open("rb") as file:
        if not try_lock(file, fcntl.LOCK_SH):
            return file.read()
    return None


def group_has_open(group: int, path: Path) -> bool:
    """Has a process of this group on this host? Raises PermissionError if the group is another user's."""
    os.killpg(group, 0)
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            if os.getpgid(int(process.name)) == group and _has_open(process, path):
                return True
    return False


def _has_open(process: Path, path: Path) -> bool:
    """Linux hides that even from the same user, in another container or group. Then any of ours counts."""
    try:
        for descriptor in (process / "fd").iterdir():
            with suppress(FileNotFoundError):
                if descriptor.readlink().name == path.name and descriptor.samefile(path):
                    return True
    except PermissionError:
        return b"\0-m\0bondchain." in (process / "cmdline").read_bytes()
    return False


def rotate_log(path: Path) -> None:
    """Move a log that has grown too large to NAME.1, in place of the one before.

    It is copied and emptied rather than renamed, because its writers keep it open. They append, so they go on
    at its new end. A line that is written during the copy may be lost.
    """
    with suppress(OSError):  # There may be no log yet, and a failing disk is reported by whoever needs it.
        if path.stat().st_size > LOG_MAX_BYTES:
            try:
                shutil.copyfile(path, f"{path}.1")
            finally:
                os.truncate(path, 0)  # Also if the disk has no room for the copy.
