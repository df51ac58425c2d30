"""What guests may take of a coordinator's memory: the last report of each node, and the names of their files.

Guests choose their own names, so there is one allowance for all of them. When it is used up, the machines
that take most are forgotten and ignored for a while. That costs no saved work, as no copy counts on a guest.
"""

from collections import Counter

import msgspec

from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.messages import Report
from bondchain.system.shortage import packed

ALLOWANCE_BYTES = 2**29
MOST_FILES = 2**18  # Of one machine.
FILE_BYTES = 512  # For a name in a `Listing`.
DECODED_GROWTH = 8  # A report in memory, against its size on the wire.

_encoder = msgspec.msgpack.Encoder(enc_hook=lambda array: array.tobytes())


class GuestAllowance:
    def __init__(self, roster: Roster) -> None:
        self._roster = roster
        self._report_bytes: dict[str, int] = {}  # By node.
        self._heard_bytes = 0  # Since all was last added up.

    def charge(self, report: Report) -> None:
        """Call it once the roster has heard the report."""
        roster, sender = self._roster, report.identity
        node = roster.nodes.get(sender.name)
        if not (sender.guest and node and node.report is report):
            return
        self._report_bytes[sender.name] = size_bytes = DECODED_GROWTH * len(packed(report, _encoder))
        self._heard_bytes += size_bytes + FILE_BYTES * len(report.inventory.added if report.inventory else ())
        if roster.machines[sender.machine].files.count > MOST_FILES:
            roster.ignore(sender.machine)
        if self._heard_bytes > ALLOWANCE_BYTES // 8:
            self._ignore_the_largest()

    def _ignore_the_largest(self) -> None:
        roster, self._heard_bytes = self._roster, 0
        self._report_bytes = {name: size for name, size in self._report_bytes.items() if name in roster.nodes}
        guests = ((name, each) for name, each in roster.machines.items() if each.guest)
        taken = Counter({name: FILE_BYTES * each.files.count for name, each in guests})
        for name, size_bytes in self._report_bytes.items():
            taken[roster.machine_of(name)] += size_bytes
        total_bytes = taken.total()
        for machine, size_bytes in taken.most_common():
            if total_bytes <= ALLOWANCE_BYTES:
                return
            roster.ignore(machine)
            total_bytes -= size_bytes
