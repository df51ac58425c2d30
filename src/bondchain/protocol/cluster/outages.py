"""Judging a node by the time that it costs. See journal/surviving/unsteady-machines.md.

Each node has an account. It is charged with the time that runs wait for it, whether it is silent, cut off or
cannot load, and with the work that they do again because of it. Nodes that are awaited together share the
charge. A machine that is one of N adds 1/N to the cluster's speed, and pays off with half of that.
The other half stands for the moves that take it in and out.

A node that owes a grace period is *put aside*: its sites move to others, and it gets no work or checkpoints,
unless a run cannot do without it. It is tried again once it has answered without a break for long enough to
pay off its earlier outages. The last is not counted in that, since any machine fails once.

The accounts are forgotten when a coordinator restarts.
"""

from collections.abc import Callable, Iterable

from msgspec import Struct

from bondchain.protocol.effects import Clock

LEAST_GRACE_PERIODS_ASIDE = 3  # A machine that keeps crashing is often up for less, and then costs no more.
MOST_ASIDE_S = 1800.0


class _Account(Struct):
    charged_s: float  # Up to when.
    earlier_s: float = 0.0  # What it still owed when its last outage began.
    awaited_s: float = 0.0  # In that outage,
    redone_s: float = 0.0  # and the work that was lost with it.
    aside_for_s: float = 0.0
    aside_until_s: float = 0.0

    @property
    def owed_s(self) -> float:
        return self.earlier_s + self.awaited_s + self.redone_s


class Outages:
    def __init__(self, clock: Clock, grace_s: float, count_machines: Callable[[], int]) -> None:
        self._clock, self._grace_s, self._count_machines = clock, grace_s, count_machines
        self._accounts: dict[str, _Account] = {}

    def charge(self, nodes: Iterable[str], since_s: float, share: float = 1.0, redone_s: float = 0.0) -> None:
        """A run has waited for these nodes since then. Time in which several runs wait is charged once.

        Lost work counts only from the next outage on: a node that is back at once is the best one to load
        its own sites again.
        """
        now_s, payment_per_s = self._clock.now_s, 0.5 / max(1, self._count_machines())
        for node in nodes:
            account = self._accounts.setdefault(node, _Account(since_s))
            if since_s > account.charged_s:
                account.earlier_s = max(0.0, account.owed_s - (since_s - account.charged_s) * payment_per_s)
                account.charged_s, account.awaited_s, account.redone_s = since_s, 0.0, 0.0
            account.awaited_s += share * self._clock.waited_s(account.charged_s)
            account.charged_s, account.redone_s = now_s, max(account.redone_s, share * redone_s)
            if account.earlier_s + account.awaited_s >= self._grace_s:
                least_s = LEAST_GRACE_PERIODS_ASIDE * self._grace_s
                self.put_aside(node, min(least_s + account.earlier_s / payment_per_s, MOST_ASIDE_S))

    def put_aside(self, node: str, for_s: float) -> None:
        account = self._accounts.setdefault(node, _Account(self._clock.now_s))
        account.aside_for_s, account.aside_until_s = for_s, self._clock.now_s + for_s

    def see_return(self, node: str, last_answered_s: float) -> None:
        """After a silence or a restart. If the node was aside before that, its time there begins again."""
        if (account := self._accounts.get(node)) and account.aside_until_s > last_answered_s:
            self.put_aside(node, account.aside_for_s)

    def forget(self, node: str) -> None:
        self._accounts.pop(node, None)

    def is_aside(self, node: str) -> bool:
        return (account := self._accounts.get(node)) is not None and account.aside_until_s > self._clock.now_s

    def aside(self) -> list[str]:
        return sorted(filter(self.is_aside, self._accounts))

    def owed_before_s(self, node: str) -> float:
        """At the beginning of its last outage."""
        return self._accounts[node].earlier_s

    def warning(self, node: str, machine: str) -> str:
        account = self._accounts[node]
        return (
            f"{machine} is put aside, as its outages have cost {account.owed_s:,.0f} s. Until it has "
            f"answered for {account.aside_for_s:,.0f} s, it works only for runs that cannot do without it"
        )
