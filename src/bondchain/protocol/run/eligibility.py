"""Which nodes a run may use just now.

The scheduler deals out the sound nodes, and three things amend its grant. A quarantined run and the others
must have left a node before the other side joins it. While workers cannot reach each other, a run keeps to
one machine. And a run keeps a slow node that it already has, although the scheduler grants none.

Memory has the last word. A sick disk's work is saved on others, but nodes that cannot hold the state lose it.
So a run computes on machines with sick disks, if it needs their memory. If it needs that of a machine that is
leaving, it gets no nodes, and so is suspended to a checkpoint while that machine is still there. A sick disk
could not load that checkpoint, so then the sites move to the machines that stay, if they fit there at all.
A run also stays on a node that is put aside, if it needs its memory. It begins there only if it has run out.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from functools import partial

from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.cluster.saving_elsewhere import cannot_save, is_sick
from bondchain.protocol.files import working_copy_of
from bondchain.protocol.ledger import Run
from bondchain.protocol.placement.memory import PLANNED_SHARE
from bondchain.protocol.placement.speeds import Worker, room_for_state_bytes, total_threads
from bondchain.protocol.run.escalation import has_failed_twice_at_a_gate
from bondchain.system.memory import RESERVE_BYTES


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
        are_enough = partial(have_enough_memory, run, state_bytes=state_bytes)
        return _present_owners(run, roster) or _of_one_machine(workers, are_enough)
    return workers + _slow_owners(run, workers, roster)


def may_have_members(run: Run) -> bool:
    """A run that has failed twice at the same gate keeps each gate on the one node that answers for it.

    Quarantine alone takes no members away. They are then the run's own, and chance losses bring it about too.
    """
    return run.spec.tuning.lend and not has_failed_twice_at_a_gate(run.failure_history)


def with_enough_memory(
    run: Run, workers: list[Worker], held_bytes: int, needed_bytes: Callable[[], float], roster: Roster
) -> list[Worker]:
    """Amend the usable workers. What the run needs of them all is worked out only if that is in doubt."""
    if not workers:
        return []
    steady = [each for each in workers if not roster.outages.is_aside(each.name)]
    has_asked_for_more = total_threads(steady) < run.failure_history.wanted_threads
    has_asked_for_more &= not roster.links.are_workers_apart  # Then one machine may do what two cannot.
    if 0 < len(steady) < len(workers) and not has_asked_for_more and needed_bytes() <= usable_bytes(steady):
        workers = steady
    owners, names = roster.as_workers(run.plan.layout.range_of if run.plan else ()), _names(workers)
    dropped = [each for each in owners if each.name not in names and roster.responsive(each.name)]
    if dropped and (room_bytes := usable_bytes(workers)) < usable_bytes(owners):
        may_need_more_than_we_think = run.failure_history.has_run_out_of_memory
        if may_need_more_than_we_think or needed_bytes() > PLANNED_SHARE * room_bytes:
            able = _names(roster.workers_with_any_disk())
            kept = [each for each in dropped if each.name in able and _is_withheld(each, roster)]
            workers = workers + kept
            is_one_leaving = any(roster.is_leaving(roster.nodes[each.name]) for each in dropped)
            do_sites_fit = held_bytes <= PLANNED_SHARE * usable_bytes(workers)
            must_move_unsaved = do_sites_fit and _has_sick_disk(owners + workers, roster)
            can_save = not any(cannot_save(roster, each.machine) for each in kept)
            if is_one_leaving and can_save and not must_move_unsaved:
                return []
    spare = _with_sick_disks(run, workers, roster)
    if spare:
        sound = (each for each in roster.workers() if each.arithmetic == workers[0].arithmetic)
        if needed_bytes() > max(usable_bytes(workers), usable_bytes(sound)):
            return workers + spare
    return workers


def needs_largest_machine(workers: list[Worker], needed_bytes: float, at_cap_bytes: float) -> bool:
    """Of several. A cap whose state would not fit at all says nothing of how large the run will be."""
    by_machine = defaultdict[str, float](float)
    for worker in workers:
        by_machine[worker.machine] += usable_bytes([worker])
    all_bytes = sum(by_machine.values())
    likely_bytes = max(needed_bytes, at_cap_bytes) if at_cap_bytes <= all_bytes else needed_bytes
    return len(by_machine) > 1 and likely_bytes > PLANNED_SHARE * (all_bytes - max(by_machine.values()))


def usable_bytes(workers: Iterable[Worker]) -> float:
    return sum(max(each.memory_bytes - RESERVE_BYTES, each.memory_bytes / 4) for each in workers)


def _names(workers: Iterable[Worker]) -> set[str]:
    return {worker.name for worker in workers}


def _has_sick_disk(workers: Iterable[Worker], roster: Roster) -> bool:
    return any(is_sick(roster, worker.machine) for worker in workers)


def _is_withheld(worker: Worker, roster: Roster) -> bool:
    machine = worker.machine
    return roster.is_excluded(machine) or roster.is_slow(machine) or roster.outages.is_aside(worker.name)


def _with_sick_disks(run: Run, workers: list[Worker], roster: Roster) -> list[Worker]:
    """Those that could join these workers. They must have working copies of the program and request."""
    copies = list(map(working_copy_of, run.program_and_request))
    machines = {
        machine
        for machine in roster.excluded_machines()
        if all(roster.machines.has(machine, name) for name in copies)
    } - run.failure_history.sick_machines
    if not machines or roster.links.are_workers_apart:
        return []
    names, arithmetic = _names(workers), workers[0].arithmetic
    return [
        each
        for each in roster.workers_with_any_disk()
        if each.machine in machines and each.arithmetic == arithmetic and each.name not in names
        if roster.may_join(run.id, each.name)
        if run.failure_history.has_run_out_of_memory or not roster.outages.is_aside(each.name)
    ]


def have_enough_memory(run: Run, workers: list[Worker], state_bytes: int) -> bool:
    """To begin with, as far as its state and its failures tell."""
    has_threads = total_threads(workers) >= run.failure_history.wanted_threads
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
    """The workers that have the run's sites now, or their blocks, whatever was granted."""
    owners = run.plan.layout.range_of if run.plan else {}
    return [worker for worker in roster.workers(or_slow=True) if worker.name in owners]


def _of_one_machine(workers: list[Worker], are_enough: Callable[[list[Worker]], bool]) -> list[Worker]:
    """Those of the machine with most threads. All of them, if those are not enough."""
    threads = Counter[str]()
    for worker in workers:
        threads[worker.machine] += worker.threads
    [(machine, _)] = threads.most_common(1)
    own = [worker for worker in workers if worker.machine == machine]
    return own if are_enough(own) else workers
