"""Who lends to whom in one run, as its nodes are told. placement/lenders.py makes the choice.

None of this is in the store. A lender holds nothing that the run needs, so it is no participant: nothing
waits for it, and its loss is nobody's fault. It is named in orders for as long as the run is granted it, and
a new leader chooses afresh.
"""

import math
from collections import defaultdict
from collections.abc import Iterable
from functools import cache

from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.drafts import Draft
from bondchain.protocol.ledger import Run
from bondchain.protocol.messages import Lending, Partner
from bondchain.protocol.placement.balancer import Balancer
from bondchain.protocol.placement.speeds import Worker
from bondchain.protocol.run.participants import Reports, reports_on
from bondchain.protocol.run.stalls import name_some

RECONSIDER_S = 0.25  # Unless the layout or the workers change.
TELL_EVERY_S = 10.0  # The history gets no more events than this, as each costs a commit.


def may_borrow(run: Run, roster: Roster) -> bool:
    """A run that may harm its nodes keeps its work on those that answer for it."""
    history = run.failure_history
    is_suspect = history.is_quarantined or history.has_done_harm or run.id in roster.parties
    return run.spec.tuning.lend and not is_suspect


def count_loans_of(names: Iterable[str], draft: Draft, roster: Roster) -> None:
    """Call it as these participants leave the plan. Both are then in one commit, so none counts twice."""
    reports = reports_on(draft.run, roster)
    if count := sum(reports[name].lent_tasks for name in names if name in reports):
        draft.update(lent_tasks=draft.run.lent_tasks + count)


class Lenders:
    def __init__(self, balancer: Balancer, roster: Roster) -> None:
        self._balancer, self._roster = balancer, roster
        self.by_borrower: dict[str, tuple[Partner, ...]] = {}
        self.lendings: dict[str, Lending] = {}  # By lender.
        self._until_s: dict[tuple[str, str], float] = {}  # For each borrower and lender of its, best first.
        self._chosen_for: tuple[int, list[str]] | None = None  # An epoch, and the names of workers.
        self._chosen_s = self._told_s = -math.inf
        self._told: set[str] = set()  # The lenders that the history last named.

    def revise(self, draft: Draft, workers: list[Worker], reports: Reports) -> None:
        """Choose among the workers that the run may use just now."""
        now_s = self._roster.clock.now_s
        if (self._balancer.lender_threads or self._until_s) and may_borrow(draft.run, self._roster):
            choice_for = draft.plan.epoch, [worker.name for worker in workers]
            if choice_for != self._chosen_for or now_s - self._chosen_s >= RECONSIDER_S:
                self._chosen_for, self._chosen_s = choice_for, now_s
                self._choose(draft, workers, reports)
        else:
            self.dismiss()
        if self.lendings.keys() != self._told and now_s - self._told_s >= TELL_EVERY_S:
            self._told, self._told_s = set(self.lendings), now_s
            lenders, borrowers = list(self.lendings), list(self.by_borrower)
            reason = f"borrowing from {name_some(lenders) or 'no node'}"
            draft.record("lenders", lenders=lenders, borrowers=borrowers, reason=reason)

    def dismiss(self) -> None:
        self.by_borrower, self.lendings, self._until_s, self._chosen_for = {}, {}, {}, None

    def _choose(self, draft: Draft, workers: list[Worker], reports: Reports) -> None:
        """A lender that is no longer chosen may finish its parts, unless the run has lost that node."""
        roster, now_s = self._roster, self._roster.clock.now_s
        able = {
            worker.name: worker
            for worker in sorted(workers, key=Worker.place_in_line)
            if worker.link and not (worker.is_guest or roster.is_slow(worker.machine))
        }
        chosen = self._balancer.lenders(list(able.values()), draft.plan.layout)
        pairs = ((borrower, lender) for borrower, lenders in chosen.items() for lender in lenders)
        until_s = dict.fromkeys(pairs, now_s + self._balancer.longest_loan_s)
        for pair, end_s in self._until_s.items():
            if pair not in until_s and end_s > now_s and able.keys() >= set(pair):
                until_s[pair] = end_s
        self._until_s = until_s

        partner = cache(lambda name: self._partner(able[name]))
        lenders_of, borrowers_of = defaultdict(list), defaultdict(list)
        for borrower, lender in until_s:
            if borrower not in reports or lender not in reports[borrower].failed_lenders:
                lenders_of[borrower].append(partner(lender))
                borrowers_of[lender].append(partner(borrower))
        self.by_borrower = {name: tuple(own) for name, own in lenders_of.items()}
        self.lendings = {
            name: Lending(draft.run.id, tuple(borrowers_of[name])) for name in able if name in borrowers_of
        }

    def _partner(self, worker: Worker) -> Partner:
        who = self._roster.nodes[worker.name].identity
        assert worker.link is not None, "only nodes that have measured their links are chosen"
        speed = min(max(round(self._balancer.speed_of(worker.name), 1), 0.1), 10.0)  # So it seldom changes.
        return Partner(
            who.name,
            who.incarnation,
            who.files_address,
            who.machine,
            who.threads,
            who.memory_bytes,
            speed,
            worker.link,
        )
