"""A coordinator's folder, and how the store in it is replaced without ever being erased.

    store.sqlite*, etcd   the store, of either kind
    lock                  the coordinator holds it while it runs, and a command while it changes the store
    restore-draft/        a new store that is being built. Nothing depends on it
    restoring/            is there while stores change places, and keeps the coordinator from starting
    restored-jobs         the ids of a restored store's jobs, until the coordinator has read that store
    aside-TIME-TAG/       a store that a restore has replaced
    etcd.aside-TIME-TAG/  a member's disk that may have had a commit which the others lack: see etcd/member.py

The store moves within the folder, as the folder itself may be a mount point. A SQLite store is several files,
which cannot move in one step. So they gather in `restoring/old`, where a repeated restore adds the rest.
"""

import fcntl
import secrets
import shutil
import time
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from typing import IO

from bondchain.errors import BadInput
from bondchain.runtime.store.backup import SALT_FILE
from bondchain.system import files

_STORE_PATTERNS = "store.sqlite*", "etcd", "etcd.old", SALT_FILE
_ASIDE_PATTERNS = "aside-*", "etcd.aside*"
_RESTORED_JOBS = "restored-jobs"
_LOCK_WITHIN_S = 3.0  # Processes that were just killed need a moment to go.


def hold_for_coordinator(folder: Path) -> IO[bytes] | None:
    """Keep repairs out for as long as the returned file is open. Raises BadInput if one is under way."""
    file = None
    with suppress(OSError):  # A failing disk is reported by the store, and the coordinator still answers.
        files.make_folder(folder)
        file = _open_lock(folder)
        if not files.try_lock(file, fcntl.LOCK_SH):
            raise BadInput(
                f"the store in {folder} is being restored or mended.", "start again when that has ended."
            )
        check_is_whole(folder)
    return file


def check_is_whole(folder: Path) -> None:
    if (folder / "restoring").exists():
        raise BadInput(
            f"a restore of the store in {folder} has not ended. Nothing is lost.",
            "if it was interrupted, run the same `bondchain store restore` again.",
        )


def lock_for_repair(folder: Path) -> IO[bytes]:
    """Keep the coordinator from starting for as long as the returned file is open."""
    files.make_folder(folder, 0o700)
    file, deadline_s = _open_lock(folder), time.monotonic() + _LOCK_WITHIN_S
    while not files.try_lock(file):
        if time.monotonic() > deadline_s:
            file.close()
            raise BadInput(
                f"a coordinator or another command is running in {folder}. Nothing was changed.",
                "stop the nodes and then all coordinators first.",
            )
        time.sleep(0.05)
    return file


def _open_lock(folder: Path) -> IO[bytes]:
    return open(folder / "lock", "a+b", opener=files.private_opener)


def new_draft(folder: Path) -> Path:
    """An empty folder in which to build the new store."""
    drop_draft(folder)
    files.make_folder(draft := folder / "restore-draft", 0o700)
    return draft


def drop_draft(folder: Path) -> None:
    shutil.rmtree(folder / "restore-draft", ignore_errors=True)


def note_restored_jobs(folder: Path, jobs: Iterable[str]) -> None:
    """A store needs room before it can be read, and the trash must not make that room with its jobs."""
    files.write_whole(folder / _RESTORED_JOBS, "".join(f"{job}\n" for job in jobs).encode())


def restored_jobs(folder: Path) -> set[str]:
    with suppress(FileNotFoundError):
        return set((folder / _RESTORED_JOBS).read_text(errors="replace").split())
    return set()


def forget_restored_jobs(folder: Path) -> None:
    (folder / _RESTORED_JOBS).unlink(missing_ok=True)


def begin_swap(folder: Path) -> None:
    files.make_folder(folder / "restoring", 0o700)


def swap(folder: Path, draft: Path | None) -> Path | None:
    """Move the store aside, and any that was built in `draft` into its place. Returns where it went."""
    old, aside = folder / "restoring" / "old", None
    if any((old / path.name).exists() for path in _store_in(folder)):  # Somebody has put files back.
        move_aside(old, folder / "aside")
    for path in _store_in(folder):
        files.make_folder(old, 0o700)
        path.rename(old / path.name)
    if old.exists():
        files.sync(old)
        files.sync(folder)
        aside = move_aside(old, folder / "aside")
    for path in _store_in(draft) if draft else ():
        path.rename(folder / path.name)
    files.sync(folder)
    return aside


def end_swap(folder: Path) -> None:
    (folder / "restoring").rmdir()
    files.sync(folder)


def _store_in(folder: Path) -> list[Path]:
    return [path for pattern in _STORE_PATTERNS for path in sorted(folder.glob(pattern))]


def move_aside(path: Path, stem: Path) -> Path:
    """Rename a folder to the stem, the time in UTC and a random tag. It cannot replace one with files."""
    now = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
    aside = path.rename(stem.with_name(f"{stem.name}-{now}-{secrets.token_hex(3)}"))
    for parent in {path.parent, aside.parent}:
        files.sync(parent)
    return aside


def stores_set_aside(folder: Path) -> tuple[str, ...]:
    with suppress(OSError):
        return tuple(str(path) for pattern in _ASIDE_PATTERNS for path in sorted(folder.glob(pattern)))
    return ()
