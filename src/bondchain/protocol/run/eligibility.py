"""Which nodes a run may use just now.

The scheduler deals out the sound nodes, and three things amend its grant. A quarantined run and the others
must have left a node before the other side joins it. While workers cannot reach each other, a run keeps to
one machine. And a run keeps a slow node that it already has, although the scheduler grants none.
"""

from collections import Counter

from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.ledger import Run
from bondchain.protocol.placement.speeds import Worker, room_for_state_bytes


def usable_workers(run: Run, granted: list[Worker], state_bytes: int, roster: Roster) -> list[Worker]:
    workers = granted = [each for each in granted if roster.responsive(each.name)]  # A grant may be older.
    if roster.parties:
        joined = run.plan.participants if run.plan else ()
        workers = [each for each in granted if each.name in joined or roster.may_join(run.id, each.name)]
    if not workers:
        # An attempt that has ended is gone from its nodes in a moment, which is not worth a suspension.
        is_one_being_left = any(
            roster.is_party_of(run.id, roster.planned.get(each.name, ())) for each in granted
        )
        return _present_owners(run, roster) if is_one_being_left else []
    if roster.links.are_workers_apart:
        # Sites stay where they are, since they might not arrive anywhere else.
        return _present_owners(run, roster) or _of_one_machine(workers, state_bytes)
    return workers + _slow_owners(run, workers, roster)


def can_begin_quarantined(run: Run, workers: list[Worker], state_bytes: int) -> bool:
    """Is their memory enough? The rest of the nodes that it was granted can join as they become free."""
    has_threads = sum(worker.threads for worker in workers) >= run.failure_history.least_threads
    return has_threads and room_for_state_bytes(workers) >= state_bytes


def _slow_owners(run: Run, workers: list[Worker], roster: Roster) -> list[Worker]:
    """A run on several nodes keeps its slow ones, and its balancer gives them as much as they can do."""
    owners = run.plan.layout.by_node.keys() if run.plan and run.spec.tuning.balance else set()
    dropped = owners - {worker.name for worker in workers}
    if len(owners) < 2 or not dropped:
        return []
    present = _present_owners(run, roster)
    return [each for each in present if each.name in dropped and roster.is_slow(each.machine)]


def _present_owners(run: Run, roster: Roster) -> list[Worker]:
    """The workers that have the run's sites now, whatever was granted."""
    owners = run.plan.layout.by_node if run.plan else {}
    return [worker for worker in roster.workers(or_slow=True) if worker.name in owners]


def _of_one_machine(workers: list[Worker], state_bytes: int) -> list[Worker]:
    """Those of the machine with most threads. All of them, if the state needs them."""
    threads = Counter[str]()
    for worker in workers:
        threads[worker.machine] += worker.threads
    [(machine, _)] = threads.most_common(1)
    own = [worker for worker in workers if worker.machine == machine]
    return own if room_for_state_bytes(own) >= state_bytes else workers
