"""Noticing that a folder has been put back from a copy of its files.

No copy of a file has that file's inode and time of change. So each start makes an empty file, the *stamp*,
and notes those two beside it. A snapshot of a whole disk keeps them, so a match proves nothing.
"""

from contextlib import suppress
from pathlib import Path


class CopyStamp:
    def __init__(self, path: Path) -> None:
        self._stamp, self._note = path, path.with_name(f"{path.name}.note")

    def shows_a_copy(self) -> bool:
        with suppress(OSError):
            return self._note.read_bytes() not in (b"", self._description())
        return False

    def renew(self) -> None:
        """A crash or a full disk leaves no note, or an empty one."""
        with suppress(OSError):
            self._note.unlink(missing_ok=True)
            self._stamp.unlink(missing_ok=True)
            self._stamp.touch(0o600)
            self._note.touch(0o600)
            self._note.write_bytes(self._description())

    def _description(self) -> bytes:
        found = self._stamp.stat()
        return b"%d %d\n" % (found.st_ino, found.st_ctime_ns)
