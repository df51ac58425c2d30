"""Giving up older checkpoints before a disk has to erase from its trash.

A deleted result may be the only one of a newer store. A run's older checkpoint only saves time, and only if
every copy of its newest is lost. So the older one goes first, on a disk that is *tight*: its trash has
something, and would have to give way to the next checkpoints of the runs under way.
"""

from collections import Counter
from collections.abc import Collection

from bondchain.protocol.cluster.room import keeper_report
from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.drafts import Draft
from bondchain.protocol.files import size_of
from bondchain.protocol.ledger import Ledger, files_of

GROWTH = 2  # The next checkpoint may be larger than the last, and its copies may go to other machines.


class Thinning:
    def __init__(self, roster: Roster, ledger: Ledger) -> None:
        self._roster, self._ledger = roster, ledger
        self._tight: set[str] = set()

    def find_tight_disks(self, under_way: Collection[str]) -> set[str]:
        """Call it every few seconds. Returns their machines."""
        reports = {name: keeper_report(self._roster, name) for name in self._roster.machines}
        spare_bytes = {name: each.spare_disk_bytes for name, each in reports.items() if each}
        has_trash = {name: spare for name, spare in spare_bytes.items() if spare is not None}
        coming_bytes = Counter[str]()
        for saved in filter(None, map(self._ledger.saved.get, under_way if has_trash else ())):
            for file in files_of(saved.manifests[:1]):
                coming_bytes.update(dict.fromkeys(saved.copies[file], GROWTH * size_of(file)))
        self._tight = {name for name, spare in has_trash.items() if spare < coming_bytes[name]}
        return self._tight

    def thin_out(self, draft: Draft) -> None:
        """Only while every copy of the run's newest checkpoint is in reach."""
        saved, machines = draft.saved, self._roster.machines
        if not (self._tight and draft.run.plan):
            return
        newest, older = saved.manifests[:1], saved.manifests[1:]
        is_in_the_way = any(not self._tight.isdisjoint(saved.copies[file]) for file in files_of(older))
        copies = ((machine, file) for file in files_of(newest) for machine in saved.copies[file])
        if is_in_the_way and all(machines.has(*each) for each in copies):
            draft.save(manifests=newest)
            for manifest in older:
                reason = "a disk is short of room, and the run has a newer checkpoint"
                draft.record("thinned", gate_index=manifest.gate_index, reason=reason)
