"""Kills, pauses and limits on memory, of machines and of single processes."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext, suppress

import psutil

from tests.audit.caller import about_to
from tests.audit.cluster import COORDINATORS, GRACE_S, is_alive, wait_for
from tests.audit.faults import ABSENT, DISK, FAULTS, GENTLE, OVERLAPS, SINGLE, STUBBORN_S, fault
from tests.audit.faults.nemesis import Nemesis


@fault("no fault", SINGLE, GENTLE)
def calm(nemesis: Nemesis) -> None:
    nemesis.last(True)


@fault("kill a node", SINGLE, OVERLAPS, who="worker", role="node")
@fault("kill the leader", SINGLE, GENTLE, OVERLAPS, who="leader", role="coordinator")
@fault("kill the leader's file keeper", SINGLE, GENTLE, OVERLAPS, who="leader", role="file keeper")
@fault("kill a store member", SINGLE, GENTLE, OVERLAPS, who="coordinator", role="etcd")
def kill_one(nemesis: Nemesis, who: str, role: str) -> None:
    for process in nemesis.cluster.with_role(role, nemesis.pick(who))[:1]:
        nemesis.kill_process(process)
    nemesis.last(False)


@fault("pause a node briefly", SINGLE, GENTLE, OVERLAPS, who="worker", role="node", is_long=False)
@fault("pause a node for long", SINGLE, OVERLAPS, who="worker", role="node", is_long=True)
@fault("pause the leader", SINGLE, GENTLE, OVERLAPS, who="leader", role="coordinator")
@fault("pause the leader's store member", SINGLE, GENTLE, OVERLAPS, who="leader", role="etcd")
@fault("pause the leader's file keeper", SINGLE, OVERLAPS, who="leader", role="file keeper")
def pause_one(nemesis: Nemesis, who: str, role: str, is_long: bool | None = None) -> None:
    with nemesis.frozen(nemesis.cluster.with_role(role, nemesis.pick(who))[:1]):
        nemesis.last(is_long)


@fault("kill a machine", SINGLE, ABSENT, OVERLAPS, who="worker")
@fault("kill the leader's machine", SINGLE, GENTLE, OVERLAPS, who="leader")
def kill_machine(nemesis: Nemesis, who: str) -> None:
    with nemesis.off(nemesis.pick(who)):
        nemesis.last()


@fault("pause a machine", SINGLE, ABSENT, OVERLAPS, who="worker")
@fault("pause the leader's machine", SINGLE, GENTLE, OVERLAPS, who="leader")
def pause_machine(nemesis: Nemesis, who: str) -> None:
    with nemesis.frozen(nemesis.cluster.processes(nemesis.pick(who))):
        nemesis.last()


@fault("the leader stutters", OVERLAPS)
def stutter(nemesis: Nemesis) -> None:
    processes = nemesis.cluster.processes(nemesis.pick("leader"))
    for _ in range(5):
        with nemesis.frozen(processes):
            time.sleep(nemesis.rng.uniform(0.8, 2.6))
        time.sleep(nemesis.rng.uniform(0.02, 0.4))


@fault("keep killing nodes", role="node", every_s=0.5)
@fault("keep killing workers", role="worker", every_s=0.15)
@fault("keep killing coordinators", role="coordinator", every_s=1.5)
@fault("keep killing store members", role="etcd", every_s=1.5)
def keep_killing(nemesis: Nemesis, role: str, every_s: float) -> None:
    machines = nemesis.take(*(nemesis.cluster.workers if role in ("node", "worker") else COORDINATORS))
    for _ in range(round(20 / every_s)):
        time.sleep(nemesis.rng.uniform(0, 2 * every_s))
        for process in nemesis.cluster.with_role(role, nemesis.rng.choice(machines))[:1]:
            nemesis.kill_process(process)


@fault("keep killing machines")
def keep_killing_machines(nemesis: Nemesis) -> None:
    """With their supervisors, one or two at a time. Some are back at once, and some after a grace period."""
    machines = nemesis.take(*nemesis.cluster.workers)
    for _ in range(6):
        with nemesis.off(*nemesis.rng.sample(machines, nemesis.rng.choice([1, 1, 2]))):
            time.sleep(nemesis.rng.choice([0, 1, 1.5 * GRACE_S]))
        time.sleep(nemesis.rng.uniform(0, GRACE_S))


@fault("kill two coordinators")
def kill_quorum(nemesis: Nemesis) -> None:
    with nemesis.off(*nemesis.take(*nemesis.rng.sample(COORDINATORS, 2))):
        nemesis.last()


@fault("kill everything")
def kill_all(nemesis: Nemesis) -> None:
    nemesis.cluster.kill(*(machines := nemesis.take(*nemesis.everybody())))
    for machine in nemesis.rng.sample(machines, len(machines)):
        time.sleep(nemesis.rng.random())
        nemesis.cluster.start(machine)


@fault("pause everything")
def pause_all(nemesis: Nemesis) -> None:
    with nemesis.frozen(nemesis.cluster.processes(*nemesis.take(*nemesis.everybody()))):
        nemesis.last()


@fault("kill most machines for long")
def kill_most(nemesis: Nemesis) -> None:
    """Both copies of some checkpoints are then out of reach."""
    with nemesis.off(
        *nemesis.take(*nemesis.rng.sample(nemesis.cluster.workers, 3), nemesis.rng.choice(COORDINATORS))
    ):
        time.sleep(7 * GRACE_S)


@fault("kill the leader in a submission", SINGLE, GENTLE, op="submit", within_s=0.15)
@fault("kill the leader in a cancellation", SINGLE, GENTLE, op="cancel", within_s=0.02)
@fault("kill the leader in a deletion", SINGLE, GENTLE, op="delete", within_s=0.02)
@fault("kill the leader in a revocation", SINGLE, GENTLE, op="revoke", within_s=0.02)
@fault("pause the leader in a submission", SINGLE, GENTLE, op="submit", within_s=0.15, pauses=True)
@fault("pause the leader in a deletion", SINGLE, GENTLE, op="delete", within_s=0.01, pauses=True)
def ambush(nemesis: Nemesis, op: str, within_s: float, pauses: bool = False) -> None:
    processes = nemesis.cluster.processes(leader := nemesis.pick("leader"))
    about_to[op].clear()
    nemesis.line["missed"] = not about_to[op].wait(20)
    time.sleep(nemesis.rng.uniform(0, within_s))
    nemesis.line["began"] = time.time()
    with nemesis.frozen(processes), nullcontext() if pauses else nemesis.off(leader):
        nemesis.last(pauses)


# Child processes.


@fault("kill a worker", SINGLE, OVERLAPS)
def kill_worker(nemesis: Nemesis) -> None:
    if found := nemesis.hunt("worker", sorted(set(nemesis.cluster.workers) - nemesis.taken)):
        with suppress(psutil.Error):
            limits = [found[1].rlimit(kind)[0] for kind in (psutil.RLIMIT_AS, psutil.RLIMIT_DATA)]
            nemesis.record.add("worker", machine=found[0], is_limited=limits != [psutil.RLIM_INFINITY] * 2)
        nemesis.kill_process(found[1])
        nemesis.last(False)


@fault("freeze a worker", SINGLE, OVERLAPS)
def freeze_worker(nemesis: Nemesis) -> None:
    if found := nemesis.hunt("worker", sorted(set(nemesis.cluster.workers) - nemesis.taken)):
        with nemesis.frozen([found[1]]):
            time.sleep(nemesis.rng.choice([2, 18]))


@fault("freeze a worker and kill its node", SINGLE)
def orphan_worker(nemesis: Nemesis) -> None:
    if found := nemesis.hunt("worker", nemesis.cluster.workers):
        with nemesis.frozen([worker := found[1]]):
            nemesis.kill_process(worker.parent())
            wait_for(lambda: not is_alive(worker), 10)
            nemesis.record.add("orphan", machine=found[0], has_survived=is_alive(worker))


@fault("kill the compiler's child", SINGLE, GENTLE, role="compiler's child")
@fault("kill the compiler", SINGLE, GENTLE, role="compiler")
def kill_compiler(nemesis: Nemesis, role: str) -> None:
    if found := nemesis.hunt("compiler's child", COORDINATORS):
        nemesis.kill_process(found[1] if role != "compiler" else found[1].parent())
        nemesis.last(False)


@fault("freeze the compiler", SINGLE, GENTLE)
def freeze_compilers(nemesis: Nemesis) -> None:
    """That of every coordinator. The leader uses its own only when a follower's has failed it."""
    with nemesis.frozen(nemesis.cluster.with_role("compiler", *nemesis.take(*COORDINATORS))):
        nemesis.last(True)


@fault("kill a machine while it compiles", SINGLE, GENTLE)
@fault("pause a machine while it compiles", SINGLE, GENTLE, pauses=True)
def stop_compiling_machine(nemesis: Nemesis, pauses: bool = False) -> None:
    if found := nemesis.hunt("compiler's child", COORDINATORS):
        processes = nemesis.cluster.processes(found[0])
        with nemesis.frozen(processes), nullcontext() if pauses else nemesis.off(found[0]):
            nemesis.last(True)


@fault("freeze the compiler's child", SINGLE, GENTLE)
def freeze_compiler(nemesis: Nemesis) -> None:
    if found := nemesis.hunt("compiler's child", COORDINATORS):
        with nemesis.frozen([found[1]]):
            time.sleep(STUBBORN_S)


@fault("submit again to a new leader", SINGLE, GENTLE)
def submit_again(nemesis: Nemesis) -> None:
    """With every coordinator's compiler frozen, a leader can confirm only what it need not compile."""
    run = (submit := nemesis.visitor.plan(job := nemesis.load.catalogue["sweep"], {}))(intent="new")
    with nemesis.off(nemesis.pick("leader")):
        time.sleep(GRACE_S)
        nemesis.load.operator().leader()
        time.sleep(GRACE_S)
        nemesis.visitor.caller.leader()
        with (
            ThreadPoolExecutor(1) as pool,
            nemesis.frozen(nemesis.cluster.with_role("compiler", *COORDINATORS)),
        ):
            again = pool.submit(submit)
            nemesis.record.add("submitted again", run=run, was_compiled=not wait_for(again.done, 5))
    nemesis.visitor.see_through(run, job)


# Memory.


@fault("a node runs short of memory", who="worker", role="node")
@fault("a file keeper runs short of memory", who="coordinator", role="file keeper")
@fault("the leader runs short of memory", who="leader", role="coordinator")
def squeeze(nemesis: Nemesis, who: str, role: str) -> None:
    """For a while the process can have hardly more address space than it has."""
    processes = nemesis.cluster.with_role(role, nemesis.pick(who))[:1]
    for process in processes:
        with suppress(psutil.Error):
            limit_bytes = process.memory_info().vms + nemesis.rng.choice([0, 2**22, 2**25])
            process.rlimit(psutil.RLIMIT_AS, (limit_bytes, psutil.RLIM_INFINITY))
    nemesis.last(True)
    for process in processes:
        with suppress(psutil.Error):
            process.rlimit(psutil.RLIMIT_AS, (psutil.RLIM_INFINITY, psutil.RLIM_INFINITY))


@fault("a machine starts under ulimit -v")
def start_with_little_memory(nemesis: Nemesis) -> None:
    """The limit is that of an idle node, and a little more."""
    cluster, victim = nemesis.cluster, nemesis.pick("worker")
    cluster.kill(victim)
    cluster.start(victim)
    time.sleep(2 * GRACE_S)
    size_bytes = max((each.memory_info().vms for each in cluster.with_role("node", victim)), default=2**30)
    cluster.kill(victim)
    nemesis.line["limit_bytes"] = size_bytes + nemesis.rng.choice([2**26, 2**28, 2**29])
    cluster.start(victim, address_bytes=nemesis.line["limit_bytes"])
    time.sleep(7 * GRACE_S)
    cluster.kill(victim)
    cluster.start(victim)


# All together.


@fault("several at once")
@fault(
    "several at once, and a lost disk",
    DISK,
    extra=["empty disk", "old disk", "damaged files", "leader's empty disk"],
)
def several(nemesis: Nemesis, extra: list[str] | None = None) -> None:
    names = nemesis.rng.sample(
        [name for name, (_, traits) in FAULTS.items() if OVERLAPS in traits], 3 - bool(extra)
    )
    names = [nemesis.rng.choice(extra), *names] if extra else names
    while sum("link" in name for name in names) and len(names) > 2:  # There are only four workers.
        names.pop()
    with ThreadPoolExecutor(len(names)) as pool:
        for future in [
            (time.sleep(nemesis.rng.random()), pool.submit(nemesis.cause, name, False))[1] for name in names
        ]:
            future.result()
