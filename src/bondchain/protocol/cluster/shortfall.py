"""The copies that a machine holds, or may hold, although the ledger names other holders.

A folder may have come back under another name, or have kept copies that were made again while it was away.
While the named holders lack those files, they are served and repaired from there. So a drain waits for them.
"""

from collections import Counter, defaultdict
from functools import cache, cached_property

from bondchain.protocol.cluster import draining
from bondchain.protocol.cluster.disks import machine_mark_folder
from bondchain.protocol.cluster.machines import MARKS_SETTLE_S
from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.files import UNREADABLE, folder_of
from bondchain.protocol.ledger import Ledger
from bondchain.schemas.status import MAY_HOLD_MISSING_FILES


class Shortfall:
    """As it is at one moment. It goes through all saved files at most once, and only for a drain's end."""

    def __init__(self, roster: Roster, ledger: Ledger) -> None:
        self._roster, self._ledger = roster, ledger

    def copies_left(self) -> Counter[str]:
        """By machine: those that the ledger names. Once one that drains has none, those that stand in."""
        roster, counts = self._roster, +self._ledger.copy_counts
        for name, state in roster.declared.states.items():
            machine = roster.machines.get(name)
            if state == "draining" and not counts[name] and machine and not machine.guest:
                if machine.is_listed:
                    counts[name] = sum(map(machine.files.has_content, self._short))
                else:
                    counts[name] = self._count_inherited(name)
        return +counts

    def why_not_wipe(self, name: str) -> str | None:
        """Of a machine with no copies left. It answers as draining.py does, with more reasons."""
        roster = self._roster
        if not roster.machines.is_guest(name):
            if self._may_just_have_been_renamed(name):
                return None
            if self._missing and self._may_hide_missing_files(name):
                is_early = roster.is_term_young or any(map(roster.machines.is_listing, roster.machines))
                return None if is_early else MAY_HOLD_MISSING_FILES
        return draining.why_not_wipe(name, roster, self._ledger)

    def _count_inherited(self, name: str) -> int:
        """A silent machine's list is forgotten, but its marks still tell whose folder it has.

        If no machine lists one of those files, waiting is in vain. Then 0 lets `why_not_wipe` say so.
        """
        roster = self._roster
        marked = set(map(folder_of, roster.machines[name].marks))
        old_names = {each for each in self._ledger.copy_counts if machine_mark_folder(each) in marked}
        files = [
            file
            for file, holders in self._short.items()
            if any(each in old_names and not roster.machines.has(each, file) for each in holders)
        ]
        folders = [each.files for each in roster.machines.values() if each.is_listed and not each.guest]
        can_be_repaired = all(any(each.has_content(file) for each in folders) for file in files)
        return len(files) if can_be_repaired else 0

    def _may_just_have_been_renamed(self, name: str) -> bool:
        """For a moment its old name is still listed, and so seems to have the files."""
        roster = self._roster
        machine = roster.machines.get(name)
        if machine is None or roster.clock.now_s - machine.marked_s >= MARKS_SETTLE_S:
            return False
        return any(
            machine.marks & roster.machines[other].marks for other in roster.machines.storage_machines()
        )

    def _may_hide_missing_files(self, name: str) -> bool:
        """Its disk is out of reach, may not be mounted, or may yet give a file that it has failed to read."""
        if not self._roster.machines.is_listed(name):
            return True
        machine, expected = self._roster.machines[name], self._ledger.cluster.marks.get(name)
        is_its_disk = machine.stores and (expected is None or expected in machine.marks)
        return not is_its_disk or any(file + UNREADABLE in machine.files for file in self._missing)

    @cached_property
    def _short(self) -> dict[str, tuple[str, ...]]:
        """The saved files that too few of their named holders list, with those holders."""
        roster, short = self._roster, dict[str, tuple[str, ...]]()
        listings = {name: roster.machines[name].files for name in roster.machines.storage_machines()}

        @cache
        def are_enough(machines: tuple[str, ...]) -> bool:
            return (
                len(roster.machines.apart(each for each in machines if each in listings))
                >= roster.machines.copy_count
            )

        for run, saved in self._ledger.saved.items():
            by_holders = defaultdict[tuple[str, ...], set[str]](set)
            for file, holders in saved.copies.items():
                by_holders[holders].add(file)
            for holders, files in by_holders.items():
                present = [each for each in holders if each in listings]
                if are_enough(holders):  # The leader waits meanwhile, so the usual case is done in bulk.
                    files = {
                        file for each in present for file in files.difference(listings[each].of_run(run))
                    }
                for file in files:
                    if not are_enough(tuple(each for each in present if file in listings[each])):
                        short[file] = holders
        return short

    @cached_property
    def _missing(self) -> list[str]:
        """Those that neither a named holder lists, nor a machine on which a copy counts.

        Any other may be wiped next. Two such would each be let go for the sake of the other's copy.
        """
        roster = self._roster
        storage = roster.machines.storage_machines()

        def is_kept_by(name: str, file: str) -> bool:
            is_in_reach = roster.machines.is_listed(name) and not roster.machines.is_guest(name)
            return is_in_reach and roster.machines[name].files.has_content(file)

        return [
            file
            for file, holders in self._short.items()
            if not any(is_kept_by(each, file) for each in (*holders, *storage))
        ]
