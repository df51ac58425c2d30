"""A node as a *borrower*: it has other nodes, its *lenders*, do parts of its large gates.

The leader says who may lend. The rest of the node knows nothing of loans: it makes a `RunGate` as ever, and
the borrower stands in for the thread that would run it. That task's watch shows the progress and stops it.

    asking ──> in parts (lent_gate.py) ──> ended, with the sites that the whole gate would give
       └──────────────┴──> whole: the `RunGate` gets a thread after all

A gate first asks the lenders for their offers, and is cut into parts only if that pays (dealing.py). There
are two cures for all that can go wrong. A lender that does not deliver (accounts.py) or is taken away has its
parts *recalled*, and the owner does them. If any of the owner's own tasks fails, the gate runs whole. So it
does when an answer fails its check, because that lender's earlier answers cannot be trusted either.
"""

import math
from collections.abc import Callable, Iterable
from itertools import count

from msgspec import Struct
from msgspec.structs import replace

from bondchain.mps.loans import BadParcel, Round, plan_gate
from bondchain.mps.watch import Stopped
from bondchain.protocol.loans import Cargo, LoanAnswer, LoanOffer
from bondchain.protocol.node.accounts import STALLED_AFTER_S, Account
from bondchain.protocol.node.context import NodeContext
from bondchain.protocol.node.dealing import Hand, deal
from bondchain.protocol.node.lent_gate import LentGate, Part
from bondchain.protocol.node.pace import Pace
from bondchain.protocol.node.share import RunShare
from bondchain.protocol.tasks import AcceptAnswer, Advanced, PartTask, Proceed, RunGate, TaskDone
from bondchain.protocol.timings import Stopwatch

SHORTEST_LENT_S = 0.1  # Asking and planning take milliseconds, which a gate that is over sooner would feel.
WAITING_SHARE = 0.05  # A gate may wait for a lender's offer for this share of its time.
LEAST_GAIN = 0.15  # Of a gate's time. Less may be an error of the estimate.
MOST_REQUESTS_UNDER_WAY = 3  # One crosses the link while the next are packed.
# A lender that has failed gets nothing for so long, or for so many times as long as it was waited for.
SHUNNED_S, SHUNNED_PER_WAIT = 10.0, 10
SHUNNED_FOR_WRONG_ANSWER_S = 3600.0


class _Taken(Struct):
    """A gate that the borrower has taken on."""

    share: RunShare
    asked_serial: int  # It uses only offers that reply to later lists.
    asked_s: float = math.inf  # The first tick after that. The one before it may be long ago.
    lent: LentGate | None = None
    is_whole: bool = False


class Borrower:
    def __init__(
        self,
        node: NodeContext,
        incarnation: int,
        pace: Pace,
        stopwatch: Stopwatch,
        own_hand: Callable[[], Hand],
    ) -> None:
        self._node, self._clock, self._incarnation = node, node.clock, incarnation
        self._pace, self._stopwatch, self._own_hand = pace, stopwatch, own_hand
        self.gates: dict[RunGate, _Taken] = {}  # Oldest first.
        self.ended: list[TaskDone] = []  # For the node to take.
        self._accounts: dict[str, Account] = {}  # By the lender's name.
        self._shunned_until_s: dict[tuple[str, int], float] = {}  # By its name and incarnation.
        self._numbers = count(1)
        self._has_news = False  # By which the parts that have no place yet should be dealt again.

    # What the node tells and asks it.

    def follow(self, shares: Iterable[RunShare]) -> None:
        """A lender that the orders no longer name for a run gives back that run's parts."""
        named = {
            (share.attempt.run, each.name): each for share in shares for each in share.assignment.lenders
        }
        lenders = {lender.name: lender for lender in named.values()}
        for name, account in list(self._accounts.items()):
            is_gone = name not in lenders or lenders[name].incarnation != account.lender.incarnation
            for number, (gate, _) in list(account.loans.items()):
                if is_gone or (gate.whole.run, name) not in named:
                    self._recall(account, number)
            account.send_list_if_due(is_in_use=False)
            if is_gone:
                del self._accounts[name]
        for name, lender in lenders.items():
            if name not in self._accounts:
                self._accounts[name] = Account(self._node, self._incarnation, lender, self._numbers)
            self._accounts[name].lender = lender

    def takes(self, task: RunGate, share: RunShare) -> bool:
        """A gate in the suspect layers stays at home, so that it can harm no further nodes."""
        if not share.assignment.lenders or task.cost_s < SHORTEST_LENT_S * self._pace.speed:
            return False
        assert task.place is not None
        if task.place.first_layer in range(*share.attempt.plan.suspect_layers):
            return False
        self.gates[task] = _Taken(share, next(self._numbers))
        # The two sites of a gate often make two others ready at once, and their owners then ask together.
        accounts = self._accounts_of(share)
        likely_count = math.ceil(len(accounts) / 2)
        for rank, account in enumerate(accounts):
            account.send_list(likely_s=task.cost_s / (1 + likely_count) if rank < likely_count else 0.0)
        return True

    def hear(self, message: LoanOffer | LoanAnswer) -> None:
        account = self._accounts.get(message.sender)
        if account is None or message.incarnation != self._incarnation:
            return
        if isinstance(message, LoanOffer):
            account.hear(message)
            self._has_news = True
        elif message.number in account.loans:
            gate, part = account.loans[message.number]
            if not message.cargo.size_bytes:
                self._shun(account, SHUNNED_S)
            elif part.is_awaited and message.round == gate.round.number:
                gate.take_answer(part, message.cargo, message.sender)

    def tick(self) -> None:
        self._has_news = True
        crossings_s = sum(account.crossing_s for account in self._accounts.values() if account.loans)
        for account in self._accounts.values():
            if account.fails_to_deliver(self._pace.speed, crossings_s):
                self._shun(account, SHUNNED_S)
        for task, taken in self.gates.items():
            taken.asked_s = min(taken.asked_s, self._clock.now_s)
            if taken.lent:
                task.watch.show(taken.lent.fraction)
        now_s = self._clock.now_s
        self._shunned_until_s = {key: end_s for key, end_s in self._shunned_until_s.items() if end_s > now_s}

    def work(self) -> None:
        """End the gates that were stopped, and decide on those that have their offers."""
        for task, taken in list(self.gates.items()):
            if task.watch.is_stopped:
                self._end(task, Stopped())
            elif taken.lent:
                if self._has_news:
                    self._place_some(taken.lent)
            elif not (taken.is_whole or self._awaits_offers(task, taken)):
                try:
                    self._decide(task, taken)
                except Exception as error:  # As from any gate, it fails only its own run.
                    self._end(task, error)
        for account in self._accounts.values():
            account.send_list_if_due(is_in_use=bool(self.gates))
        self._has_news = False

    def next_task(self, is_urgent: bool) -> RunGate | PartTask | None:
        """An urgent one is short, and a lender or the next round waits for it."""
        for whole, taken in self.gates.items():
            if taken.is_whole and not is_urgent:
                del self.gates[whole]
                return whole
            if taken.lent and (task := taken.lent.next_task(is_urgent)):
                return task
        return None

    def finish(self, task: PartTask, result: object, took_s: float) -> None:
        gates = (taken.lent for taken in self.gates.values())
        gate = next((gate for gate in gates if gate and gate.has_started(task)), None)
        if gate is None:
            return  # It was stopped, or runs whole.
        is_in_doubt = isinstance(task, Proceed) and result is None
        if is_in_doubt or isinstance(result, Exception):
            self._run_whole(self.gates[gate.whole])
            is_wrong = isinstance(result, BadParcel)
            if is_wrong and isinstance(task, AcceptAnswer) and (account := self._accounts.get(task.lender)):
                self._shun(account, SHUNNED_FOR_WRONG_ANSWER_S)
            return
        part, self._has_news = gate.finish(task, result, took_s), True
        if isinstance(result, Cargo) and part:
            self._account_with(part).send_request(part, result)
        elif isinstance(result, Round):
            self._begin_round(gate, result)
        elif isinstance(result, Advanced):
            self._book(gate, result.spent.modelled_s)
            self._end(gate.whole, result)

    def run_all_whole(self) -> bool:
        """Parts hold memory between their steps, and whole gates do not. Say whether there were any."""
        in_parts = [taken for taken in self.gates.values() if taken.lent]
        for taken in in_parts:
            self._run_whole(taken)
        return bool(in_parts)

    def with_own_parts(self, hand: Hand) -> Hand:
        """The same node, with what it has yet to do itself of the gates that are decided."""
        gates = [taken.lent for taken in self.gates.values() if taken.lent]
        whole_s = sum(task.cost_s for task, taken in self.gates.items() if taken.is_whole)
        work_s = hand.work_s + whole_s + sum(gate.own_left_s for gate in gates)
        later_s = hand.later_s + sum(gate.own_later_s for gate in gates)
        return Hand(hand.speed, work_s, later_s, hand.room_bytes - sum(gate.own_bytes for gate in gates))

    @property
    def shunned(self) -> tuple[str, ...]:
        return tuple(dict.fromkeys(name for name, _ in self._shunned_until_s))

    # Deciding.

    def _accounts_of(self, share: RunShare) -> list[Account]:
        lenders = share.assignment.lenders
        usable = (each for each in lenders if (each.name, each.incarnation) not in self._shunned_until_s)
        return [self._accounts[each.name] for each in usable]

    def _offering(self, taken: _Taken) -> list[Account]:
        return [each for each in self._accounts_of(taken.share) if each.has_offered_since(taken.asked_serial)]

    def _awaits_offers(self, task: RunGate, taken: _Taken) -> bool:
        waited_s, accounts = self._clock.now_s - taken.asked_s, self._accounts_of(taken.share)
        silent = [each for each in accounts if not each.has_offered_since(taken.asked_serial)]
        spare_s = min(WAITING_SHARE * task.cost_s / self._pace.speed, STALLED_AFTER_S)
        for account in silent:
            account.is_quiet |= waited_s > account.offer_within_s + spare_s
        return not all(account.is_quiet for account in silent)

    def _hands(self, accounts: list[Account]) -> list[Hand]:
        own = replace(self._own_hand(), threads=self._node.threads)
        return [own, *(account.hand(self._pace.speed) for account in accounts)]

    def _decide(self, task: RunGate, taken: _Taken) -> None:
        if first_round := best_plan(task, self._hands(self._offering(taken))):
            taken.lent = LentGate(task, first_round)
            self._place_some(taken.lent)
        else:
            taken.is_whole = True
        for account in self._accounts_of(taken.share):
            account.send_list()

    def _begin_round(self, gate: LentGate, following: Round) -> None:
        """A part that goes on stays where it is. New ones are placed as in the first round."""
        self._close_loans(gate.begin_round(following))
        for part in gate.parts.values():
            if part.loan:
                gate.lend(part, part.loan.number)
            elif part.step.continues:
                gate.keep(part)

    def _place_some(self, gate: LentGate) -> None:
        """Deal all parts that have no place, but act on that only where somebody would soon be idle.

        Estimates are rough, and other borrowers ask the same lenders, so the rest is dealt again later.
        That cannot be put off for ever: parts wait only while the owner is at a step of its own.
        """
        if not (parts := gate.unplaced()):
            return
        accounts = self._offering(self.gates[gate.whole])
        crossings_s = [each for account in self._accounts.values() for each in account.requests_under_way_s()]
        is_owner_busy = gate.has_own_step and gate.own_left_s > parts[-1].step.cost_s
        if is_owner_busy and len(crossings_s) >= MOST_REQUESTS_UNDER_WAY:
            return
        places = deal([part.step for part in parts], self._hands(accounts), sum(crossings_s)).places

        # The owner begins with the parts that are least likely to be lent after all.
        own = [parts[index] for index in (0, *range(len(parts) - 1, 0, -1)) if not places[index]]
        while own and (not gate.has_own_step or gate.own_left_s < sum(part.step.cost_s for part in own) / 2):
            gate.keep(own.pop(0))

        for part, account in ((part, accounts[at - 1]) for part, at in zip(parts, places, strict=True) if at):
            crossings_s.append(part.step.sent_bytes / account.link.bytes_per_s)
            is_link_busy = len(crossings_s) > MOST_REQUESTS_UNDER_WAY
            is_lender_busy = account.hand(self._pace.speed).would_keep_waiting(part.step, sum(crossings_s))
            if gate.has_own_step and (is_link_busy or is_lender_busy):
                return
            gate.lend(part, number := next(self._numbers))
            account.loans[number] = gate, part

    # Ending loans.

    def _account_with(self, part: Part) -> Account:
        assert part.loan is not None
        return next(account for account in self._accounts.values() if part.loan.number in account.loans)

    def _close_loans(self, parts: Iterable[Part]) -> None:
        for part in parts:
            if part.loan:
                del self._account_with(part).loans[part.loan.number]

    def _recall(self, account: Account, number: int) -> None:
        gate, part = account.loans.pop(number)
        gate.keep(part)

    def _shun(self, account: Account, least_s: float) -> None:
        until_s = self._clock.now_s + max(least_s, SHUNNED_PER_WAIT * account.waited_s)
        self._shunned_until_s[account.lender.name, account.lender.incarnation] = until_s
        for number in list(account.loans):
            self._recall(account, number)

    def _run_whole(self, taken: _Taken) -> None:
        self._drop_parts(taken)
        taken.is_whole = True

    def _end(self, task: RunGate, result: Advanced | Exception) -> None:
        self._drop_parts(self.gates.pop(task))
        self.ended.append(TaskDone(task, result))

    def _drop_parts(self, taken: _Taken) -> None:
        if gate := taken.lent:
            gate.stop()
            self._close_loans(gate.parts.values())
        taken.lent = None

    def _book(self, gate: LentGate, modelled_s: float) -> None:
        """Only the owner's own steps count in its timings, or the balancer would take it for a fast node."""
        self.gates[gate.whole].share.lent_tasks += gate.lent_count
        self._stopwatch.add(modelled_s, modelled_s * gate.own_share, gate.own_wall_s, gate.own_cpu_s)


def best_plan(task: RunGate, hands: list[Hand]) -> Round | None:
    """None if the gate had better run whole. The first hand is the owner.

    Large components can be cut up too, and both ways are compared. That repeats some of their work, so it is
    planned only for this borrower's share of the idle lenders.
    """
    gate = task.program, task.left, task.right, task.truncation, task.threads
    links = [hand.link for hand in hands if hand.link and hand.room_bytes > 0]
    if not links or (uncut := plan_gate(*gate)) is None:
        return None
    own, rounds = hands[0], [uncut]
    cost_s = sum(step.cost_s + step.later_cost_s for step in uncut.steps)
    idle = (hand for hand in hands[1:] if hand.room_bytes > 0 and hand.work_s < LEAST_GAIN * cost_s)
    if own_count := round(sum(1 / hand.borrower_count for hand in idle)):
        cut = plan_gate(*gate, 1 + own_count, min(link.bytes_per_s for link in links))
        rounds += [cut] if cut and cut.steps != uncut.steps else []
    best, to_beat_s = None, (own.work_s + (1 - LEAST_GAIN) * cost_s) / own.speed
    for each in rounds:
        dealt = deal(each.steps, [replace(own, room_bytes=own.room_bytes - each.memory_bytes), *hands[1:]])
        if dealt.fits and dealt.duration_s < to_beat_s:
            best, to_beat_s = each, dealt.duration_s
    return best
