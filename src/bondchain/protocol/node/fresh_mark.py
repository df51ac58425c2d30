"""The mark by which the leader tells one shared folder from two alike. cluster/disks.py says how.

The file keeper writes a new mark, scans the disk, and only then names that mark to the leader. It removes
its earlier ones once the leader has heard of the new one, so the mark that a leader goes by is on the disk.
"""

from collections.abc import Collection

from bondchain.protocol.files import folder_of, is_sound

RENEW_EVERY_S = 2.0  # While the leader goes on asking, as it does if the folder really is shared.


class FreshMark:
    def __init__(self) -> None:
        self.name = ""  # Of the newest mark that was written before a scan began.
        self._serial = 0  # Of the first inventory that named it.
        self._written = ""  # The newest of all.
        self._written_before_scan = ""  # The newest when the last scan began.

    def note_write(self, name: str) -> None:
        self._written = name

    def note_scan_start(self) -> None:
        self._written_before_scan = self._written

    def note_scan_end(self, next_serial: int) -> bool:
        """Returns whether there is a new mark to tell of."""
        if self.name == self._written_before_scan:
            return False
        self.name, self._serial = self._written_before_scan, next_serial
        return True

    def is_settled(self, inventory_seen: int) -> bool:
        """Has the leader heard of the newest mark?"""
        return self.name == self._written and inventory_seen >= self._serial

    def earlier_ones(self, marks: Collection[str]) -> list[str]:
        folder = folder_of(self.name)
        return sorted(
            each for each in marks if folder_of(each) == folder and each != self.name and is_sound(each)
        )
