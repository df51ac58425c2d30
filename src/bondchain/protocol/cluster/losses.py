"""When a saved file counts as lost, and what its run then gives up.

A file that no machine lists is only *missing*: its machines may be off, revoked, or running on a disk that is
not mounted yet or gives read errors. Nothing is given up for that, however long it lasts, and the file serves
again as soon as any machine lists it. It is *lost* only if each of its holders has read wrong bytes from its
copy, or has been written off by the operator with `machine gone`.
"""

from collections.abc import Collection, Iterable
from functools import cache

from msgspec.structs import replace

from bondchain.protocol.cluster.disks import machine_mark_folder
from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.drafts import Draft, JobDraft
from bondchain.protocol.files import DAMAGED, UNREADABLE, folder_of, job_of
from bondchain.protocol.ledger import Ledger, Manifest, Saved

_OR_GIVE_UP = (
    "or, if it is lost for good, say so with `bondchain machine gone NAME` for each of these machines"
)
ARE_MISSING = f"and are missing there. Mount the disk, or put the folder back; {_OR_GIVE_UP}"
CANNOT_BE_READ = f"and cannot be read there. Each file is taken back once its disk gives it; {_OR_GIVE_UP}"


def is_lost(roster: Roster, name: str, holders: Collection[str]) -> bool:
    """Ask only about a file that is in no place."""

    def is_damaged(machine: str) -> bool:
        """A damaged copy may have been made again since, and that one may yet be read."""
        return bool(roster.machines.has(machine, name + DAMAGED)) and not roster.machines.has(
            machine, name + UNREADABLE
        )

    return all(is_damaged(each) or roster.machines.is_written_off(each) for each in holders)


def why_lacking(roster: Roster, names: Iterable[str], holders: Collection[str]) -> str:
    """How a message about these files goes on, after it has named holders that answer."""
    is_unreadable = any(
        roster.machines.has(machine, name + UNREADABLE) for name in names for machine in holders
    )
    return CANNOT_BE_READ if is_unreadable else ARE_MISSING


def lacks_a_missing_file(roster: Roster, ledger: Ledger, machine: str, but_for_noted: bool = False) -> bool:
    """Is there a file that the machine should have, and that can be had nowhere?

    `but_for_noted` leaves out those of which the ledger says that it has been written off.
    """
    return any(
        machine in holders and not roster.machines.has(machine, name) and not roster.machines.places(name)
        for saved in ledger.saved.values()
        for name, holders in saved.copies.items()
        if not (but_for_noted and machine in saved.written_off.get(name, ()))
    )


def why_not_gone(roster: Roster, ledger: Ledger, machine: str) -> str:
    """Empty unless a file of the machine hangs on a holder's folder that is back under another name.

    The ledger learns of the new name only by a repair. Were the old holders written off before that,
    the file would be given up as soon as the new name fell silent.
    """
    marked = {
        name: set(map(folder_of, each.marks)) for name, each in roster.machines.items() if not each.guest
    }

    @cache
    def heirs_of(holder: str) -> list[str]:
        """Of two silent names that have each had the other's folder, neither is known to be the later."""
        return [
            name
            for name, marks in marked.items()
            if name not in (holder, machine) and machine_mark_folder(holder) in marks
            if roster.machines.is_listed(name)
            or not (
                roster.machines.is_written_off(name) or machine_mark_folder(name) in marked.get(holder, ())
            )
        ]

    for saved in ledger.saved.values():
        for file, holders in saved.copies.items():
            if machine not in holders:
                continue
            renamed = [(each, heir) for each in holders for heir in heirs_of(each) if heir not in holders]
            for old, new in renamed:
                may_have_it = roster.machines.has(new, file) is not False or roster.machines.has(
                    new, file + UNREADABLE
                )
                if may_have_it and not any(roster.machines.has(each, file) for each in holders):
                    return (
                        f"the data folder of {old} is now on {new}, and may have the last copies of files "
                        f"that {machine} held. Try again once they are on two machines, which needs no word "
                        f"of yours. If that folder is lost too, first say `bondchain machine gone {new}`"
                    )
    return ""


def last_unnamed_keeper(roster: Roster, ledger: Ledger, machine: str) -> str:
    """A machine whose silence would lose a file, were this holder written off too. Empty if there is none.

    It may have old copies, or those that a newer store had it make. A repair will put it in the ledger.
    """
    for saved in ledger.saved.values():
        for file, holders in saved.copies.items():
            if machine not in holders or any(roster.machines.has(each, file) for each in holders):
                continue
            others = set(holders).difference([machine], written_off_holders(roster, saved, file))
            keepers = [
                each.machine
                for each in roster.machines.places(file)
                if not roster.machines.is_guest(each.machine)
            ]
            if keepers and is_lost(roster, file, others):
                return keepers[0]
    return ""


def written_off_holders(roster: Roster, saved: Saved, name: str) -> tuple[str, ...]:
    """Of a missing file. A machine that answers goes on saving, so the word for it is noted file by file."""
    noted = set(saved.written_off.get(name, ())).difference(roster.declared.taken_back)
    holders = saved.copies[name]
    return tuple(
        each
        for each in holders
        if each in noted or (roster.machines.is_listed(each) and roster.machines.is_written_off(each))
    )


def missing_warnings(saved: Saved, roster: Roster) -> list[str]:
    """Of the files that a holder lacks although it answers. Waiting alone will not bring those back."""
    missing = {
        name: machines
        for name, machines in saved.copies.items()
        if any(
            roster.machines.is_listed(each) and roster.machines.has(each, name) is False for each in machines
        )
        and not any(roster.machines.has(each, name) for each in machines)
        and not roster.machines.places(name)
    }
    if not (holders := sorted({machine for machines in missing.values() for machine in machines})):
        return []
    why = why_lacking(roster, missing, holders)
    return [f"some of the run's files were saved only on {', '.join(holders)}, {why}"]


def give_up(draft: Draft, lost: set[str]) -> None:
    """Points, batches and checkpoints can be computed again, from what is left. Inputs cannot."""
    run, saved = draft.run, draft.saved
    first_lost = next((point.layer for point in saved.points if point.file in lost), None)
    points = tuple(point for point in saved.points if first_lost is None or point.layer < first_lost)

    def fault(manifest: Manifest) -> str:
        """Why no restart can begin from it any more. Empty if one can."""
        sites = sorted(site for shard in manifest.shards if shard.file in lost for site in shard.sites)
        if sites:
            return f"every copy of sites {name_sites(sites)} is gone"
        if first_lost is not None and first_lost < manifest.layer:
            return "every copy of an earlier reading is gone"
        return ""

    for manifest in filter(fault, saved.manifests):
        draft.record("retired", gate_index=manifest.gate_index, reason=fault(manifest))
    draft.save(manifests=tuple(each for each in saved.manifests if not fault(each)), points=points)
    for each in saved.batches:
        if each.file in lost:
            draft.save(batches=tuple(other for other in draft.saved.batches if other != each))
            draft.record(
                "lost", **each.batch._asdict(), reason="every copy of this batch is gone; it will run again"
            )
    for begun in saved.begun:
        if begun.file in lost:
            draft.save(begun=tuple(other for other in draft.saved.begun if other != begun))
            draft.record("lost", reason="every copy of a batch's checkpoint is gone; it will begin again")
    if first_lost is not None:
        reason = "every copy of this reading is gone; it will be made again"
        draft.record("lost", layer=first_lost, reason=reason)
        draft.update(plan=None)
    if run.phase == "done" and draft.saved != saved:
        draft.update(phase="active", ended_at=None)

    if lost_inputs := lost.intersection(run.input_names):
        kept = {name: machines for name, machines in draft.saved.copies.items() if name not in lost_inputs}
        draft.saved = replace(draft.saved, copies=kept)
        draft.record("lost", reason="every copy of the submitted circuit is gone")
    if run.id == job_of(run.id):  # A job's first run keeps the inputs for all.
        fail_without_inputs(draft, draft.saved)


def fail_without_inputs(draft: Draft | JobDraft, saved: Saved) -> None:
    entry = draft.entry
    needed = {"active": entry.input_names, "done": entry.program_and_request}.get(entry.phase, [])
    if not saved.copies.keys() >= set(needed):
        draft.end("failed", "every copy of the submitted circuit is gone; submit it again to resume")


def name_sites(sites: Iterable[int]) -> str:
    """[0, 1, 2, 7] as "0-2, 7"."""
    spans: list[list[int]] = []
    for site in sorted(sites):
        if spans and spans[-1][1] == site - 1:
            spans[-1][1] = site
        else:
            spans.append([site, site])
    return ", ".join(f"{first}-{last}" if last > first else str(first) for first, last in spans)
