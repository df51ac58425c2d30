"""The room that the files of runs leave to etcd, where the two share a disk.

etcd ends when it cannot write. If that happens on most coordinators, nothing can be deleted to make room. A
file that holds room for it, as SQLite has, would not do: etcd makes new files as it goes, and a file keeper
would take what was freed before etcd could. So for everything but etcd, such a disk is full a little early.
"""

import errno
import glob
import io
import os
from collections.abc import Iterator
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import IO, Any

from bondchain.config.cluster import Config, MachineConfig
from bondchain.errors import BadInput
from bondchain.protocol.files import MARKS
from bondchain.runtime.disk import FileSystem, NewFile
from bondchain.runtime.disk_room import room_of, share_their_room

# etcd takes 64 MB for each new file of its log, and holds the older ones for half a minute more.
HEADROOM_BYTES = 256 * 2**20
ANY_MACHINE = "any-machine-at-all"


def file_system_of(config: Config, machine: MachineConfig) -> FileSystem:
    folders = [each.data_dir for each in config.coordinators if each.machine == machine.name]
    if config.store == "etcd" and folders:
        system: FileSystem = _FileSystemBesideEtcd(machine.data_dir, folders)
    else:
        system = FileSystem(machine.data_dir)
    system.trash.other_data_folders = partial(_data_folders, config)
    system.folders_of_copies = partial(_folders_that_share_room, config, machine.data_dir)
    return system


def _folders_that_share_room(config: Config, own: Path) -> list[Path]:
    """Empty unless a file's second copy must go to this disk too. Two hosts may have one path."""
    with suppress(OSError):
        folders = [each.resolve() for each in dict.fromkeys(_data_folders(config))]
        if len(set(folders)) == len(folders) > 1 and all(share_their_room(own, each) for each in folders):
            return folders
    return []


def _data_folders(config: Config) -> Iterator[Path]:
    """Those of the machines that the cluster's file lists, and any that its defaults give to others."""
    yield from (each.data_dir for each in config.machines)
    with suppress(BadInput, OSError):
        folder = config.machine(ANY_MACHINE).data_dir.absolute()
        if ANY_MACHINE in (pattern := glob.escape(str(folder.relative_to(folder.anchor)))):
            yield from Path(folder.anchor).glob(pattern.replace(ANY_MACHINE, "*"))


class _FileSystemBesideEtcd(FileSystem):
    def __init__(self, root: Path, etcd_folders: list[Path]) -> None:
        super().__init__(root)
        self._etcd_folders = etcd_folders
        self.trash.least_unused_bytes = 2 * HEADROOM_BYTES

    def create(self, name: str) -> IO[bytes]:
        """Marks are tiny, and a machine that cannot write them could not even be drained."""
        file = super().create(name)
        if name.startswith(f"{MARKS}/") or not self._shares_a_disk(file):
            return file
        with file:  # The duplicate keeps its lock.
            return NewFile(_FileThatLeavesRoom(os.dup(file.fileno()), self.root), self.changes, self.trash)

    def _shares_a_disk(self, file: IO[bytes]) -> bool:
        """It is asked each time, since either folder may be mounted late."""
        for folder in self._etcd_folders:
            with suppress(OSError):
                if folder.stat().st_dev == os.fstat(file.fileno()).st_dev:
                    return True
        return False


class _FileThatLeavesRoom(io.FileIO):
    def __init__(self, handle: int, folder: Path) -> None:
        super().__init__(handle, "r+")
        self._folder = folder

    def write(self, data: Any, /) -> int:
        if room_of(self._folder).free_bytes - memoryview(data).nbytes < HEADROOM_BYTES:
            raise OSError(
                errno.ENOSPC, f"No space left but the {HEADROOM_BYTES >> 20} MiB that are kept for etcd"
            )
        return super().write(data)
