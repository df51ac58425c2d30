"""A disk as POSIX promises it, and no better: only synced bytes and names are sure to survive a power cut."""

import errno
import io
from dataclasses import dataclass, replace

from bondchain.protocol.files import FORMATTED, MARKS, folder_of, run_of
from bondchain.protocol.names import job_of
from bondchain.schemas.shards import content_of, name_of_chunks


@dataclass(eq=False)
class Inode:
    data: bytes = b""
    synced: bool = False
    damaged: bool = False
    unreadable: bool = False  # Every read of it fails, as at a bad sector.
    hangs: bool = False  # No read of it returns.


CHANGES = "create", "sync", "rename", "sync_folder", "remove"


class Hangs(OSError):
    """A simulated call cannot block. So it raises this, and its task is tried again until it gets through."""


class HangsInRead(BaseException):
    """Likewise. No code may catch it, or it would take the file for unreadable."""

    def __init__(self, inode):
        self.inode = inode


class Image(dict):
    """The inode of each name on a disk. Its trash goes with it."""

    def __init__(self, entries, trash):
        super().__init__(entries)
        self.trash = [dict(each) for each in trash]


class Volume:
    def __init__(self, world, written):
        self._world, self.written = world, written
        self.entries = {}  # The inode of each name.
        self.synced_entries = {}  # The same, as it was when each name's folder was last synced.
        self.trash = []  # For each deleted run, oldest first: the inode of each name.
        self.spare_bytes = 2**40  # As it tells: what fits before the trash must give way.
        self.destroyed = set()  # The contents of which a fault has taken a durable copy from this disk.
        self.spoiled = set()  # Those of them that it has damaged, and not merely taken away.
        self.full = self.nearly_full = self.broken = self.may_lack_marks = False
        self.lasting = None  # "full", "broken" or "hung": an ailment that outlasts the healing.
        self.hanging_calls = ()  # Those of CHANGES that do not return. Reading goes on.
        self.refused_calls = ()  # Those that fail for want of room.
        self.slowness = 1.0
        self.free_bytes = 2**40  # As it tells. Only `full` makes a write fail.

    @property
    def is_short_of_room(self):
        return self.full or self.nearly_full or self.lasting == "full"

    def holds(self, name):
        """Is the file sound, and sure to be there after a power cut?"""
        inode = self.entries.get(name)
        if inode is None or inode.damaged or not inode.synced:
            return False
        before = self.synced_entries.get(name)  # Two writers may each rename an equal file to this name.
        return before is not None and before.synced and not before.damaged

    def has_in_trash(self, name):
        return any(name in each and each[name].synced and not each[name].damaged for each in self.trash)

    def has_lost(self, name):
        return content_of(name) in self.destroyed and not (self.holds(name) or self.has_in_trash(name))

    def lose_power(self):
        """A name that was not synced may or may not survive, and bytes that were not are often cut short."""
        world, survivors = self._world, {}
        for name in self.synced_entries | self.entries:
            inode = world.pick(self.synced_entries, self.synced_entries, self.entries).get(name)
            if inode is not None:
                survivors[name] = inode
                if not inode.synced and world.chance(0.8):
                    inode.data, inode.damaged = inode.data[: len(inode.data) // 2], True
                inode.synced = True
        self.entries, self.synced_entries = survivors, dict(survivors)

    def rot(self, name):
        inode = self.entries[name]
        if inode.data and not inode.damaged:
            self._spoil(name)
            data = bytearray(inode.data)
            data[self._world.random.randrange(len(data))] ^= 1 << self._world.random.randrange(8)
            inode.data, inode.damaged = bytes(data), True

    def spoil_sector(self, name):
        """Nothing shows whether it will last, so only an operator may give the file up."""
        self.may_lack_marks |= name.startswith(MARKS)
        self.excuse([name])
        self.entries[name].damaged = self.entries[name].unreadable = True

    def misread(self, name):
        """The file gives wrong bytes, under whatever name it gets, until the returned function is called."""
        inode, data = self.entries[name], self.entries[name].data
        self.rot(name)

        def mend():
            inode.data, inode.damaged = data, inode.unreadable

        return mend

    def take_away(self, name):
        """Returns the file's bytes."""
        self.excuse([name])
        self.synced_entries.pop(name, None)
        return self.entries.pop(name).data

    def copy_in(self, name, data, is_whole=True):
        """As an operator does, behind the back of the file keeper."""
        if not is_whole:
            self.spoiled.add(content_of(name))
        self.entries[name] = self.synced_entries[name] = Inode(data, synced=True, damaged=not is_whole)

    def format(self):
        """As `bondchain format` does."""
        self.copy_in(f"{FORMATTED}/{name_of_chunks([b'formatted'], '.mark')}", b"formatted")

    def image(self):
        held = {name: Inode(self.entries[name].data, True) for name in self.entries if self.holds(name)}
        return Image(held, self.trash)

    def restore(self, image):
        """Swap in an old disk, or with {} an empty one."""
        self.excuse(name for name in self.entries if name not in image)
        self.trash = [dict(each) for each in getattr(image, "trash", ())]
        self.may_lack_marks = True
        self.entries = {name: Inode(inode.data, True) for name, inode in image.items()}
        self.synced_entries = dict(self.entries)

    def _spoil(self, name):
        self.may_lack_marks |= name.startswith(MARKS)
        if self.holds(name):
            self.spoiled.add(content_of(name))
        self.excuse([name])

    def excuse(self, names):
        """A fault takes these files, or they may rightly go. The observer must not blame the code."""
        self.destroyed.update(content_of(name) for name in names if self.holds(name))


class _OpenFile(io.BytesIO):
    def __init__(self, inode):
        super().__init__()
        self.inode = inode

    def close(self):
        if not self.closed:
            self.inode.data = self.getvalue()
        super().close()


class _ReadFile(io.BytesIO):
    """It gives what is on the disk at the time of each read."""

    def __init__(self, inode):
        super().__init__(inode.data)  # For seeking.
        self._inode = inode

    def read(self, size=-1):
        if self._inode.hangs:
            raise HangsInRead(self._inode)
        if self._inode.unreadable:
            raise OSError(errno.EIO, "Input/output error")
        data = self._inode.data[self.tell() : None if size < 0 else self.tell() + size]
        self.seek(len(data), io.SEEK_CUR)
        return data


class _Trash:
    """It stands in for runtime.trash.Trash. Nothing gets 30 days old. A disk short of room empties it."""

    def __init__(self, volume, change, before_removal):
        self._volume, self._change, self._before_removal = volume, change, before_removal

    def put(self, run):
        """A power cut may bring the files back, until their folders are next synced."""
        self._change("rename")
        volume, entry = self._volume, {}
        for name in [name for name in volume.entries if run_of(name) == run]:
            self._before_removal(name, True)
            entry[name] = volume.entries.pop(name)
        if entry := {name: inode for name, inode in entry.items() if folder_of(name) != f"{run}/work"}:
            volume.trash.append(entry)

    def take_back(self, jobs):
        volume = self._volume
        for entry in list(volume.trash):
            for name in [name for name in entry if job_of(run_of(name)) in jobs]:
                self._change("rename")
                inode = entry.pop(name)
                if name not in volume.entries:
                    volume.entries[name] = volume.synced_entries[name] = replace(inode)
        volume.trash = [each for each in volume.trash if each]

    def jobs(self):
        return frozenset(job_of(run_of(name)) for each in self._volume.trash for name in each)

    def spare_bytes(self):
        return self._volume.spare_bytes if self._volume.trash else None

    def tend(self):
        self.erase_oldest(0)

    def erase_oldest(self, wanted_bytes):
        if has_erased := bool(self._volume.trash and self._volume.is_short_of_room):
            self._change("remove")
            self._volume.trash = []
        return has_erased


class Mount:
    """One process's view of a volume. It stands in for runtime.disk.FileSystem, under the real Disk."""

    def __init__(self, volume, before_change, before_removal):
        self._volume, self._before_change, self._before_removal = volume, before_change, before_removal
        self.trash = _Trash(volume, self._change, before_removal)

    def open(self, name):
        self._check()
        return _ReadFile(self._find(name))

    def create(self, name):
        self._change("create", needs_room=True)
        self._volume.entries[name] = inode = Inode()
        return _OpenFile(inode)

    def is_short(self, name):
        return False  # So the leader has to cope with files that nobody has read.

    def free_bytes(self):
        return self._volume.free_bytes

    def could_take(self, measure):
        return True

    def is_nearly_full(self):
        return self._volume.is_short_of_room

    def sync(self, file):
        self._change("sync", needs_room=True)
        file.inode.data, file.inode.synced = file.getvalue(), True

    def sync_folder(self, folder):
        self._change("sync_folder")
        volume = self._volume
        others = {name: inode for name, inode in volume.synced_entries.items() if folder_of(name) != folder}
        own = {name: inode for name, inode in volume.entries.items() if folder_of(name) == folder}
        volume.synced_entries = others | own

    def sync_all(self):
        self._change("sync_folder")
        self._volume.synced_entries = dict(self._volume.entries)

    def rename(self, old, new):
        self._change("rename")
        self._volume.entries[new] = self._find(old)
        self._volume.written[content_of(new)] = self._volume.entries.pop(old).data

    def remove(self, name):
        self._change("remove")
        if name in self._volume.entries:
            self._before_removal(name)
            del self._volume.entries[name]

    def remove_folder(self, folder):
        for name in [name for name in self._volume.entries if name.startswith(folder + "/")]:
            self.remove(name)

    def sync_removal(self, folder):
        self._change("sync_folder")
        for name in [name for name in self._volume.synced_entries if folder_of(name) == folder]:
            del self._volume.synced_entries[name]

    def walk(self):
        self._check()
        return iter(list(self._volume.entries))

    def _find(self, name):
        if name not in self._volume.entries:
            raise FileNotFoundError(errno.ENOENT, "No such file or directory", name)
        return self._volume.entries[name]

    def _check(self):
        if self._volume.broken or self._volume.lasting in ("broken", "hung"):
            raise OSError(errno.EIO, "Input/output error")

    def _change(self, call, needs_room=False):
        self._before_change()
        self._check()
        volume = self._volume
        if call in volume.hanging_calls:
            raise Hangs(errno.ETIMEDOUT, "The call does not return")
        if call in volume.refused_calls or (needs_room and (volume.full or volume.lasting == "full")):
            raise OSError(errno.ENOSPC, "No space left on device")
