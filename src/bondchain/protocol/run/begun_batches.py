"""Checkpoints of a run in batches. They keep unsaved work short, however long a batch or one member takes.

Batches do not depend on each other, so each participant has checkpoints of its own. The leader names one by a
serial in the plan. The node writes a file for each batch that it has *begun*, with the results so far and the
state of its paused members. Once those files are on two machines, they take the place of the batches' older
ones in the ledger. Whoever is dealt such a batch next goes on from there.
"""

from collections import Counter

from msgspec.structs import replace

from bondchain.protocol.cluster.machines import FileCopy
from bondchain.protocol.cluster.replication import SLOWEST_COPY_BYTES_PER_S, Replicator, describe_copies
from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.drafts import Draft
from bondchain.protocol.files import size_of
from bondchain.protocol.ledger import Participant
from bondchain.protocol.messages import RunReport
from bondchain.schemas.submission import Tuning

INTERVAL_SHARE = 1 / 4  # Of `max_unsaved_s`. The rest is for the turn under way, the write and the copy.
RAREST_CHECKPOINTS_S = 60.0
AFTER_FAILED_WRITE_S = 1.0


class BatchCheckpoints:
    def __init__(self, roster: Roster, replicator: Replicator) -> None:
        self._roster, self._replicator = roster, replicator
        self._written_s: dict[str, tuple[int, float]] = {}  # By node: a serial, and when it was reported.
        self._overdue_counts = Counter[str]()  # By node, since its last one was saved.

    def manage(self, draft: Draft, name: str, own: Participant, report: RunReport) -> Participant:
        """Save this participant's checkpoint if it is safe, or name one if it is due."""
        if not own.checkpoint_serial:
            return self._with_new_serial(draft, own) if _is_due(draft.run.spec.tuning, own, report) else own
        if report.checkpoint_serial != own.checkpoint_serial:
            return own
        if not report.missed and self._save_if_safe(draft, name, own, report):
            del self._overdue_counts[name]
            return replace(own, checkpoint_serial=0)
        return self._with_new_serial(draft, own) if self._is_overdue(name, report) else own

    def _with_new_serial(self, draft: Draft, own: Participant) -> Participant:
        draft.update(checkpoint_serial=draft.run.checkpoint_serial + 1)
        return replace(own, checkpoint_serial=draft.run.checkpoint_serial, checkpoint_tag=self._roster.tag)

    def _save_if_safe(self, draft: Draft, name: str, own: Participant, report: RunReport) -> bool:
        roster = self._roster
        reported = (replace(each, earlier_arithmetic="") for each in report.begun)  # No node has a say in it.
        new = {each.batch: each for each in reported if each.batch in own.batches}
        if not new:
            return True  # They have all been finished meanwhile.
        originals = {each.file: FileCopy(roster.machine_of(name), each.file) for each in new.values()}
        if not (copies := self._replicator.secure_all(originals, own.checkpoint_serial)):
            return False
        begun = {each.batch: each for each in draft.saved.begun} | new
        draft.save(copies, begun=tuple(sorted(begun.values())))
        draft.update(checkpoint_count=draft.run.checkpoint_count + 1)
        for each in new.values():
            where = describe_copies(roster, each.file, copies[each.file])
            draft.record("batch_begun", **each.batch._asdict(), gates=each.gates_done, node=name, **where)
        return True

    def _is_overdue(self, name: str, report: RunReport) -> bool:
        """A write may have failed, and a file may have been lost before it was copied.

        Patience doubles each time, so that a copy which is only slow gets through.
        """
        clock, serial = self._roster.clock, report.checkpoint_serial
        if self._written_s.get(name, (0, 0.0))[0] != serial:
            self._written_s[name] = serial, clock.now_s
        waited_s = clock.waited_s(self._written_s[name][1])
        if report.missed:
            return waited_s > AFTER_FAILED_WRITE_S
        size_bytes = sum(size_of(each.file) for each in report.begun)
        copying_s = self._roster.grace_s + size_bytes / SLOWEST_COPY_BYTES_PER_S
        is_overdue = bool(waited_s > copying_s * 2 ** self._overdue_counts[name])
        self._overdue_counts[name] += is_overdue
        return is_overdue


def interval_s(tuning: Tuning) -> float:
    if tuning.checkpoint_every_s is not None:
        return tuning.checkpoint_every_s
    return min(RAREST_CHECKPOINTS_S, INTERVAL_SHARE * tuning.max_unsaved_s)


def _is_due(tuning: Tuning, own: Participant, report: RunReport) -> bool:
    has_stopped = own.left is not None and report.version >= own.left and not report.busy
    return report.has_news_to_save and (has_stopped or report.unsaved_s >= interval_s(tuning))
