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

from collections.abc import Callable, Iterable
from itertools import count

from msgspec import Struct
from msgspec.structs import replace

from bondchain.mps.loans import BadParcel, Round, plan_gate
from bondchain.mps.watch import Stopped
from bondchain.protocol.loans import Cargo, LoanAnswer, LoanOffer
from bondchain.protocol.node.accounts import Account
from bondchain.protocol.node.context import NodeContext
from bondchain.protocol.node.dealing import Deal, Hand, deal
from bondchain.protocol.node.lent_gate import LentGate, Part
from bondchain.protocol.node.pace import Pace
from bondchain.protocol.node.share import RunShare
from bondchain.protocol.tasks import AcceptAnswer, Advanced, PartTask, Proceed, RunGate, TaskDone
from bondchain.protocol.timings import Stopwatch

SHORTEST_LENT_S = 0.1  # Asking and planning take milliseconds, which a gate that is over sooner would feel.
LEAST_GAIN = 0.15  # Of a gate's time. Less may be an error of the estimate.
# A lender that has failed gets nothing for so long, or for so many times as long as it was waited for.
SHUNNED_S, SHUNNED_PER_WAIT = 10.0, 10
SHUNNED_FOR_WRONG_ANSWER_S = 3600.0


class _Taken(Struct):
    """A gate that the borrower has taken on."""

    share: RunShare
    asked_serial: int  # It uses only offers that reply to later lists.
    asked_s: float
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
        self.gates[task] = _Taken(share, next(self._numbers), self._clock.now_s)
        for account in self._accounts_of(share):
            account.send_list()
        return True

    def hear(self, message: LoanOffer | LoanAnswer) -> None:
        account = self._accounts.get(message.sender)
        if account is None or message.incarnation != self._incarnation:
            return
        if isinstance(message, LoanOffer):
            account.hear(message)
        elif message.number in account.loans:
            gate, part = account.loans[message.number]
            if not message.cargo.size_bytes:
                self._shun(account, SHUNNED_S)
            elif part.is_awaited and message.round == gate.round.number:
                gate.take_answer(part, message.cargo, message.sender)

    def tick(self) -> None:
        crossings_s = sum(account.crossing_s for account in self._accounts.values() if account.loans)
        for account in self._accounts.values():
            if account.fails_to_deliver(self._pace.speed, crossings_s):
                self._shun(account, SHUNNED_S)
        for task, taken in self.gates.items():
            if taken.lent:
                task.watch.show(taken.lent.fraction)
        now_s = self._clock.now_s
        self._shunned_until_s = {key: end_s for key, end_s in self._shunned_until_s.items() if end_s > now_s}

    def work(self) -> None:
        """End the gates that were stopped, and decide on those that have their offers."""
        for task, taken in list(self.gates.items()):
            if task.watch.is_stopped:
                self._end(task, Stopped())
            elif not (taken.lent or taken.is_whole or self._awaits_offers(taken)):
                self._decide(task, taken)
        for account in self._accounts.values():
            account.send_list_if_due(is_in_use=bool(self.gates))

    def next_task(self) -> RunGate | PartTask | None:
        for is_urgent in True, False:
            for whole, taken in self.gates.items():
                if taken.is_whole:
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
        part = gate.finish(task, result, took_s)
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

    @property
    def own_work_s(self) -> float:
        """The cost of what the node itself has yet to do of the gates that are decided."""
        whole_s = sum(task.cost_s for task, taken in self.gates.items() if taken.is_whole)
        return whole_s + sum(taken.lent.own_left_s for taken in self.gates.values() if taken.lent)

    @property
    def own_bytes(self) -> int:
        return sum(taken.lent.own_bytes for taken in self.gates.values() if taken.lent)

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

    def _awaits_offers(self, taken: _Taken) -> bool:
        waited_s, accounts = self._clock.now_s - taken.asked_s, self._accounts_of(taken.share)
        silent = [each for each in accounts if not each.has_offered_since(taken.asked_serial)]
        for account in silent:
            account.is_quiet |= waited_s > account.offer_within_s
        return not all(account.is_quiet for account in silent)

    def _decide(self, task: RunGate, taken: _Taken) -> None:
        accounts = self._offering(taken)
        best = best_plan(task, [self._own_hand(), *(account.hand() for account in accounts)])
        if best is None:
            taken.is_whole = True
            return
        first_round, dealt = best
        gate = taken.lent = LentGate(task, first_round)
        self._hand_out(gate, gate.parts.values(), dealt, accounts)

    def _begin_round(self, gate: LentGate, following: Round) -> None:
        """A part that goes on stays where it is. New ones are dealt as in the first round."""
        self._close_loans(gate.begin_round(following))
        for part in gate.parts.values():
            if part.loan:
                gate.lend(part, part.loan.number)
            elif part.step.continues:
                gate.keep(part)
        if new := [part for part in gate.parts.values() if not part.step.continues]:
            accounts = self._offering(self.gates[gate.whole])
            hands = [self._own_hand(), *(account.hand() for account in accounts)]
            self._hand_out(gate, new, deal([part.step for part in new], hands), accounts)

    def _hand_out(self, gate: LentGate, parts: Iterable[Part], dealt: Deal, accounts: list[Account]) -> None:
        for part, place in zip(parts, dealt.places, strict=True):
            if place:
                gate.lend(part, number := next(self._numbers))
                accounts[place - 1].loans[number] = gate, part
            else:
                gate.keep(part)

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

    def _end(self, task: RunGate, result: Advanced | Stopped) -> None:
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


def best_plan(task: RunGate, hands: list[Hand]) -> tuple[Round, Deal] | None:
    """None if the gate had better run whole. The first hand is the owner.

    Large components can be cut up too, which repeats some of their work. So both ways are compared.
    """
    gate = task.program, task.left, task.right, task.truncation, task.threads
    links = [hand.link for hand in hands if hand.link and hand.room_bytes > 0]
    if not links or (uncut := plan_gate(*gate)) is None:
        return None
    own, rounds = hands[0], [uncut]
    cost_s = sum(step.cost_s + step.later_cost_s for step in uncut.steps)
    cut = plan_gate(*gate, 1 + len(links), min(link.bytes_per_s for link in links))
    if cut and cut.steps != uncut.steps:
        rounds.append(cut)
    best, to_beat_s = None, (own.work_s + (1 - LEAST_GAIN) * cost_s) / own.speed
    for each in rounds:
        dealt = deal(each.steps, [replace(own, room_bytes=own.room_bytes - each.memory_bytes), *hands[1:]])
        if dealt.fits and dealt.duration_s < to_beat_s:
            best, to_beat_s = (each, dealt), dealt.duration_s
    return best
