"""Nodes whose memory a run can really fill. A run that fits is never failed, and one that cannot is."""

from contextlib import contextmanager
from itertools import pairwise, product

import pytest

from bondchain.errors import OutOfMemory
from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.layout import Layout, Range
from bondchain.protocol.leader.commands import Declare
from bondchain.protocol.placement.balancer import Balancer, Move
from bondchain.protocol.placement.scheduler import Scheduler
from bondchain.protocol.run.escalation import PATIENCE
from bondchain.readout.request import Request
from bondchain.schemas.submission import Tuning
from tests.simulation.harm.poison import KILLS_TO_OUTLAST, Poison, Poisoner
from tests.simulation.harness import processes
from tests.simulation.harness.limits import constants_set_to
from tests.simulation.harness.people import Researcher, insist
from tests.simulation.harness.scripted import scene
from tests.simulation.harness.workloads import Workload, brickwork
from tests.simulation.harness.world import Breach
from tests.simulation.test_blame import begin, record_of

QUBITS, BOND = 24, 8
STATE_BYTES = 32 * BOND**2 * (QUBITS - 5)  # The sites at the ends are smaller.


@contextmanager
def small_nodes(states, **shape):
    """Each node has room for so many copies of the state."""
    memory_bytes = int(states * STATE_BYTES)
    with (
        constants_set_to({"RESERVE_BYTES": 0}),
        scene(memory_bytes=memory_bytes, can_fill_memory=True, **shape) as cluster,
    ):
        yield cluster


def workload(depth=12, **request):
    """With entropies it traverses the chain, which takes about twice the memory."""
    traversed = Request(**{"exact_readout": request.get("entropies", False)} | request)
    return Workload(QUBITS, brickwork(QUBITS, depth), traversed, BOND)


def is_set_aside(cluster):
    return cluster.run and cluster.run.failure_history.is_set_aside


def test_a_run_is_not_failed_for_a_layout_that_overfills_one_node(monkeypatch):
    def overfilling(balancer, elapsed_s, chain, workers, old, forced_by):
        cuts = [0, *range(QUBITS - len(workers) + 1, QUBITS + 1)]
        ranges = tuple(map(Range, (worker.name for worker in workers), cuts, cuts[1:]))
        return Move(Layout(ranges), forced_by) if forced_by else None

    monkeypatch.setattr(Balancer, "_plan", overfilling)
    with small_nodes(1.5, machine_count=4) as cluster:
        cluster.submit_workload(workload(entropies=True), Tuning())
        cluster.finish()
        assert cluster.run.attempt > 1


def test_cuts_that_are_even_in_sites_give_way_to_cuts_that_are_even_in_bytes():
    with small_nodes(1.5, machine_count=4) as cluster:
        cluster.submit_workload(
            Workload(4 * QUBITS, brickwork(QUBITS, 12), Request(entropies=True), BOND), Tuning(balance=False)
        )
        cluster.finish()
        assert cluster.run.attempt > 1


def test_a_run_that_fits_no_layout_is_failed():
    with small_nodes(0.3, machine_count=3) as cluster:
        cluster.observer.poisons["key0"] = Poison("outgrows the memory", site=-1, clock=0)
        cluster.submit_workload(workload(entropies=True), Tuning())
        cluster.until(lambda: cluster.run and cluster.run.phase == "failed")
        assert "every node to itself" in cluster.run.reason


@pytest.mark.parametrize("worker_count", [2, 4])
def test_a_run_gets_the_memory_of_several_workers_though_they_still_count_as_apart(worker_count):
    """Their links were broken a moment ago, and nothing has tried them since."""
    with small_nodes(2.6, machine_count=1 + worker_count, grace_s=60.0) as cluster:
        cluster.world.run_for(3)
        cluster.only_keep_files("n0")
        links, workers = cluster.leader().core.roster.links, sorted(cluster.machines)[1:]
        cluster.world.run_for(3)
        for one, other in pairwise(workers):
            links.see_broken(one, other, workers)
        assert links.are_workers_apart
        cluster.submit_workload(workload(entropies=True), Tuning(checkpoint_every_s=1000))
        cluster.until(lambda: cluster.run and cluster.run.phase == "done", within_s=120)
        assert cluster.run.attempt > 1


def test_nobody_is_told_to_give_up_a_machine_that_is_only_avoided_for_a_broken_link():
    with small_nodes(2.6, machine_count=3) as cluster:
        cluster.world.run_for(3)
        cluster.only_keep_files("n0")
        cluster.network.cut({"m1"}, {"m2"})
        cluster.network.cut({"m2"}, {"m1"})
        cluster.submit_workload(workload(entropies=True), Tuning(checkpoint_every_s=1000))
        cluster.until(lambda: cluster.leader().core.roster.outages.aside())
        reasons = set()
        for _ in range(300):
            cluster.world.run_for(0.2)
            reasons.add(cluster.status().reason)
        assert any("is cut off from" in each for each in reasons)
        assert not any("machine gone" in each for each in reasons)


@pytest.mark.xfail(strict=True, raises=Breach, reason="a run keeps the arithmetic of its first node")
def test_a_run_that_began_on_a_small_machine_of_another_arithmetic_is_not_failed():
    with small_nodes(8.0, machine_count=2, odd_memory_bytes=STATE_BYTES // 2) as cluster:
        cluster.add_machine("odd")
        cluster.world.run_for(3)
        usual = [cluster.processes[name].core for name in ("n0", "n1")]
        identities = [core.identity for core in usual]
        cluster.only_keep_files("n0")
        cluster.only_keep_files("n1")
        cluster.world.run_for(2)
        cluster.submit_workload(workload(depth=30), Tuning())
        cluster.until(lambda: cluster.run and cluster.run.plan)
        for core, identity in zip(usual, identities, strict=True):
            core.identity = identity
        cluster.until(lambda: cluster.run.phase == "done", within_s=400)


BY_THREADS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="the machine is chosen by threads")


@pytest.mark.parametrize("larger", ["m1", pytest.param("m2", marks=BY_THREADS)])
@pytest.mark.parametrize("has_saved", [False, True])
def test_a_run_that_fits_only_the_larger_of_two_workers_ends_there_while_they_are_apart(larger, has_saved):
    with small_nodes(2.0, machine_count=3, grace_s=10.0) as cluster:
        cluster.machines[larger].memory_bytes = 8 * STATE_BYTES
        cluster.world.run_for(3)
        cluster.only_keep_files("n0")
        cluster.world.run_for(2)
        cluster.submit_workload(workload(depth=30, entropies=True), Tuning(checkpoint_every_s=0.2))
        cluster.until(lambda: not has_saved or (cluster.saved and cluster.saved.manifests))
        cluster.network.cut({"m1"}, {"m2"})
        cluster.network.cut({"m2"}, {"m1"})
        cluster.until(lambda: cluster.run and cluster.run.phase == "done", within_s=90)


def test_a_run_that_has_filled_the_smaller_of_two_workers_ends_on_the_larger_while_they_are_apart():
    with small_nodes(2.0, machine_count=3, grace_s=10.0) as cluster:
        cluster.machines["m2"].memory_bytes = 8 * STATE_BYTES
        cluster.world.run_for(3)
        cluster.only_keep_files("n0")
        cluster.world.run_for(2)
        cluster.leader().core.roster.outages.put_aside("n2", 20)
        cluster.network.cut({"m1"}, {"m2"})
        cluster.network.cut({"m2"}, {"m1"})
        cluster.submit_workload(workload(depth=30, entropies=True), Tuning(checkpoint_every_s=1000))
        cluster.until(lambda: cluster.run and cluster.run.phase == "done", within_s=120)


@pytest.mark.parametrize(("worker_count", "states", "cut_s"), [(2, 2.6, 45), (3, 2.0, 600)])
def test_a_run_that_needs_all_workers_goes_on_soon_after_a_link_is_mended(worker_count, states, cut_s):
    with small_nodes(states, machine_count=1 + worker_count, grace_s=10.0) as cluster:
        cluster.world.run_for(3)
        cluster.only_keep_files("n0")
        cuts = ({"m1"}, {"m2"}), ({"m2"}, {"m1"})
        for cut in cuts:
            cluster.network.cut(*cut)
        cluster.submit_workload(workload(entropies=True), Tuning(checkpoint_every_s=1000))
        cluster.world.run_for(cut_s)
        for cut in cuts:
            cluster.network.mend(*cut)
        cluster.until(lambda: cluster.run.phase == "done", within_s=30)


def let_m1_seem_slow(monkeypatch, when):
    monkeypatch.setattr(Roster, "is_slow", lambda _, machine: machine == "m1" and when())


@pytest.mark.parametrize("states", [0.3, 2.6])
def test_a_machine_that_turns_slow_under_a_run_is_one_that_it_has_had(monkeypatch, states):
    with small_nodes(states, machine_count=2, gate_s=0.2) as cluster:
        let_m1_seem_slow(monkeypatch, lambda: bool(cluster.run and cluster.run.plan))
        if is_too_large := states < 1:
            cluster.observer.poisons["key0"] = Poison("outgrows the memory", site=-1, clock=0)
        cluster.submit_workload(workload(entropies=True), Tuning())
        cluster.until(lambda: cluster.run and cluster.run.phase in ("done", "failed"), within_s=300)
        assert ("every node to itself" in cluster.run.reason) == is_too_large
        assert (cluster.run.phase == "failed") == is_too_large


def test_attempts_without_a_slow_machine_neither_hasten_a_verdict_nor_put_it_off_for_ever(monkeypatch):
    """Every other attempt begins without m1. In the others the cuts move, so it takes many for a proof."""

    def see_shortage(balancer, chain, workers, *rest):
        worker_counts.append(len(workers))
        note_shortage(balancer, chain, workers, *rest)
        return len(workers) == 1

    note_shortage, worker_counts = Balancer.see_shortage, []
    monkeypatch.setattr(Balancer, "see_shortage", see_shortage)
    let_m1_seem_slow(monkeypatch, lambda: worker_counts[-1:] == [2])
    grant = Scheduler.grant  # It would give the run the slow node too.
    monkeypatch.setattr(Scheduler, "grant", lambda *arguments: grant(*arguments[:-1]))
    with small_nodes(0.3, machine_count=2) as cluster:
        cluster.observer.poisons["key0"] = Poison("outgrows the memory", site=-1, is_measured=False)
        cluster.submit_workload(workload(entropies=True), Tuning())
        cluster.until(lambda: is_set_aside(cluster), within_s=600)
        assert "every node to itself" in cluster.run.failure_history.verdict
        assert worker_counts[-2:] == [1, 2] and worker_counts.count(2) >= PATIENCE


def test_a_run_that_is_too_large_is_failed_though_a_machine_seems_slow_whenever_it_begins(monkeypatch):
    with small_nodes(0.3, machine_count=2, gate_s=0.2) as cluster:
        let_m1_seem_slow(monkeypatch, lambda: True)
        cluster.world.run_for(3)
        cluster.observer.poisons["key0"] = Poison("outgrows the memory", site=-1, clock=0)
        cluster.submit_workload(workload(entropies=True), Tuning())
        cluster.until(lambda: cluster.run and cluster.run.phase == "failed", within_s=420)


def test_nobody_is_told_to_give_up_a_machine_that_is_only_slow(monkeypatch):
    """The run gets that machine, though it stays slow."""

    def is_done():
        assert not cluster.run or "machine gone" not in cluster.status().reason
        return cluster.run and cluster.run.phase == "done"

    with small_nodes(2.6, machine_count=2) as cluster:
        let_m1_seem_slow(monkeypatch, lambda: True)
        cluster.world.run_for(3)
        cluster.submit_workload(workload(entropies=True), Tuning())
        cluster.until(is_done)
        assert cluster.run.attempt > 1
        cluster.finish()


@pytest.mark.parametrize("absence", ["off", "drained"])
def test_a_run_waits_for_the_machines_whose_memory_it_needs(absence):
    with small_nodes(1.5, machine_count=4) as cluster:
        cluster.world.run_for(3)
        for name in "m2", "m3":
            if absence == "off":
                cluster.power_off(cluster.machines[name])
            else:
                cluster.world.spawn(insist(cluster, Declare(name, "draining")))
        cluster.world.run_for(150)
        cluster.submit_workload(workload(entropies=True), Tuning())
        cluster.world.run_for(100)
        cluster.until(lambda: "It may need the memory of m2, m3" in cluster.status().reason)
        assert "If m2 or m3 will not return, say `bondchain machine gone NAME`" in cluster.status().reason
        for name in "m2", "m3":
            if absence == "off":
                cluster.power_on(cluster.machines[name])
            else:
                cluster.world.spawn(insist(cluster, Declare(name, "serving")))
        cluster.finish()


def test_a_run_that_waits_for_a_machine_leaves_the_others_to_other_runs():
    with small_nodes(1.5, machine_count=4) as cluster, constants_set_to({"TURN_S": 5.0}):
        cluster.world.run_for(3)
        for name in "m2", "m3":
            cluster.power_off(cluster.machines[name])
        cluster.world.run_for(10)
        cluster.submit_workload(workload(entropies=True), Tuning())
        cluster.until(lambda: cluster.run and "It may need the memory of m2, m3" in cluster.status().reason)
        attempt, small = cluster.run.attempt, Workload(4, brickwork(4, 2000), Request())
        other = begin(cluster, Researcher(cluster, small, "bo", Tuning(run_ahead_layers=8)))
        cluster.world.run_for(40)
        assert (cluster.run.attempt, record_of(cluster, other).attempt) == (attempt, 1)
        for name in "m2", "m3":
            cluster.power_on(cluster.machines[name])
        cluster.until(lambda: cluster.run.phase == "done", within_s=300)


@pytest.mark.parametrize("ending", ["they return", "they are gone"])
def test_a_restarted_coordinator_knows_of_the_machines_that_are_off(ending):
    with small_nodes(1.5, machine_count=4) as cluster:
        cluster.world.run_for(3)
        cluster.world.spawn(Researcher(cluster, Workload(4, brickwork(4, 2), Request()), "bo").story())
        cluster.world.run_for(10)
        for name in "m2", "m3":
            cluster.power_off(cluster.machines[name])
        cluster.crash(cluster.leader())
        cluster.world.run_for(10)
        researcher = begin(cluster, Researcher(cluster, workload(entropies=True), "ada"))
        cluster.world.run_for(200)
        assert record_of(cluster, researcher).phase == "active"
        if ending == "they return":
            for name in "m2", "m3":
                cluster.power_on(cluster.machines[name])
            cluster.until(lambda: researcher.is_content)
        else:
            cluster.observer.poisons[researcher._key] = Poison("outgrows the memory", site=-1, clock=0)
            for name in "m2", "m3":
                cluster.world.spawn(insist(cluster, Declare(name, "gone")))
            cluster.until(lambda: record_of(cluster, researcher).phase == "failed")


@pytest.mark.parametrize("absent_bytes", [2**32, 2**34])
def test_a_task_that_fits_no_node_waits_for_an_unheard_machine_only_if_that_may_be_larger(absent_bytes):
    with scene(machine_count=3, memory_bytes=absent_bytes) as cluster:
        cluster.world.run_for(3)
        cluster.world.spawn(Researcher(cluster, Workload(4, brickwork(4, 2), Request()), "bo").story())
        cluster.world.run_for(10)
        cluster.power_off(cluster.machines["m2"])
        cluster.shape.memory_bytes = 2**32  # From now on, the other two measure this much.
        cluster.crash(cluster.leader())
        cluster.world.run_for(10)
        poisoner = begin(cluster, Poisoner(cluster, Poison("outgrows the memory")))
        cluster.world.run_for(200)
        assert record_of(cluster, poisoner).phase == ("failed" if absent_bytes == 2**32 else "active")


@pytest.mark.parametrize(("machine_count", "off"), [(6, []), (5, []), (6, ["m5"])])
def test_a_run_that_the_kernel_keeps_killing_gets_all_nodes_before_it_is_failed(
    monkeypatch, machine_count, off
):
    def killed_unless_spread(node, task, result):
        share = node.core.run_shares.get(task.place.run)
        is_crammed = share and task.place.run == "r2" and len(share.attempt.plan.layout.ranges) < 5
        is_gate = task.place.work == "gates" and task.place.first_site == 0
        return "is killed for its memory" if is_crammed and is_gate else None

    monkeypatch.setattr(processes.NodeProcess, "_harm_from", killed_unless_spread)
    limits = {"REBOOT_S": 32.0} if off else {}
    with scene(machine_count=machine_count) as cluster, constants_set_to(limits):
        cluster.world.run_for(3)
        for name in off:
            cluster.power_off(cluster.machines[name])
            cluster.world.run_for(10)
        long_run = Workload(8, brickwork(8, 4000), Request())
        other = begin(cluster, Researcher(cluster, long_run, "bo", Tuning(run_ahead_layers=8)))
        researcher = begin(cluster, Researcher(cluster, workload(depth=16), "ada"))
        cluster.until(lambda: researcher.is_content)
        assert record_of(cluster, researcher).attempt > 5
        assert record_of(cluster, other).phase == "active" and record_of(cluster, other).attempt <= 3


def kill_while_crammed(monkeypatch, run, node_count, is_at_one_gate):
    """The kernel kills the node of site 8 once the bonds have grown, unless the run has so many nodes."""

    def harm_from(node, task, result):
        share = node.core.run_shares.get(task.place.run)
        if not share or task.place.run != run or task.place.work != "gates" or task.place.is_control:
            return None
        plan = share.attempt.plan
        site = 8 if is_at_one_gate else 6 + plan.attempt % 11
        is_met = Poison("", site, clock=10).is_met_by(task, result)
        return "is killed for its memory" if is_met and len(plan.layout.ranges) < node_count else None

    monkeypatch.setattr(processes.NodeProcess, "_harm_from", harm_from)


@pytest.mark.parametrize("is_at_one_gate", [True, False])
def test_a_run_that_the_kernel_kills_unless_it_has_every_node_gets_the_last_one(monkeypatch, is_at_one_gate):
    kill_while_crammed(monkeypatch, "r2", 5, is_at_one_gate)
    with small_nodes(2, machine_count=5) as cluster:
        cluster.world.run_for(3)
        long_run = Workload(4, brickwork(4, 8000), Request())
        other = begin(cluster, Researcher(cluster, long_run, "bo", Tuning(run_ahead_layers=8)))
        researcher = begin(cluster, Researcher(cluster, workload(depth=16), "ada"))
        cluster.until(lambda: researcher.is_content, within_s=900)
        assert record_of(cluster, researcher).attempt > 5
        assert record_of(cluster, other).phase == "active" and record_of(cluster, other).attempt <= 3


def test_a_run_that_the_kernel_kills_waits_however_long_for_the_machine_that_it_needs(monkeypatch):
    kill_while_crammed(monkeypatch, "r1", 4, is_at_one_gate=True)
    with small_nodes(2, machine_count=4) as cluster, constants_set_to({"REBOOT_S": 16.0}):
        cluster.world.run_for(3)
        cluster.power_off(cluster.machines["m3"])
        cluster.world.run_for(10)
        cluster.submit_workload(workload(depth=16), Tuning())
        cluster.world.run_for(200)
        cluster.until(lambda: "It may need the memory of m3" in cluster.status().reason)
        cluster.power_on(cluster.machines["m3"])
        cluster.finish()


@pytest.mark.parametrize("machine_count", [1, 3])
def test_a_run_that_fills_its_nodes_is_set_aside_though_it_is_killed_at_changing_gates(
    monkeypatch, machine_count
):
    kill_while_crammed(monkeypatch, "r1", 99, is_at_one_gate=False)
    with small_nodes(6 / machine_count, machine_count=machine_count) as cluster:
        cluster.observer.poisons["key0"] = Poison("outgrows the memory", site=-1, is_measured=False)
        cluster.submit_workload(workload(depth=16), Tuning())
        cluster.until(lambda: is_set_aside(cluster), within_s=600)
        assert cluster.run.attempt < PATIENCE  # Each first layout knew the sizes.


@pytest.mark.parametrize("full_count", [1, 2])
def test_a_run_is_not_failed_by_nodes_that_are_full_before_it_comes(monkeypatch, full_count):
    """As if they had leaked. They are neither low on memory nor squeezed."""
    full = {f"m{number}" for number in range(full_count)}

    def refused_if_full(node, task, result):
        is_refused = node.machine.name in full and (task.memory_bytes or not task.place.is_control)
        return "finds itself full" if is_refused else None

    monkeypatch.setattr(processes.NodeProcess, "_harm_from", refused_if_full)
    monkeypatch.setattr(processes, "error_of", lambda _, size: OutOfMemory(1024, 0, size, False))
    with scene(machine_count=2) as cluster:
        cluster.submit()
        if full_count == 2:
            cluster.world.run_for(300)
            full.remove("m1")
        cluster.finish()


@pytest.mark.parametrize("machine_count", [1, 2])
def test_a_run_waits_while_other_programs_hold_the_memory_that_it_lacks(machine_count):
    with small_nodes(6 / machine_count, machine_count=machine_count) as cluster:
        for machine in cluster.machines.values():
            machine.others_bytes = int(0.45 * cluster.shape.memory_bytes)
        cluster.submit_workload(workload(entropies=True), Tuning())
        cluster.world.run_for(200)
        cluster.until(
            lambda: cluster.status().state == "paused" and "other programs" in cluster.status().reason
        )
        for machine in cluster.machines.values():
            machine.others_bytes = 0
        cluster.finish()


@pytest.mark.parametrize("machine_count", [1, 3])
def test_gates_wait_for_readings_that_are_slower_than_they_are(monkeypatch, machine_count):
    monkeypatch.setattr(processes, "READING_S", 0.05)
    with small_nodes(9 / machine_count, machine_count=machine_count, threads=(4,), gate_s=0.002) as cluster:
        cluster.submit_workload(workload(depth=60, every_layers=2, entropies=True), Tuning(balance=False))
        cluster.finish()
        assert cluster.run.attempt == 1


def test_short_strings_do_not_pile_up_behind_a_cut():
    strings = [
        " ".join(f"{letter}{9 + at}" for at, letter in enumerate(each)) for each in product("XYZ", repeat=6)
    ]
    with small_nodes(4, machine_count=2) as cluster:
        cluster.machines["m1"].slowness = 30
        cluster.submit_workload(workload(observables=tuple(strings)), Tuning(balance=False))
        cluster.finish()
        assert cluster.run.attempt == 1


def test_a_run_that_alone_runs_out_of_memory_at_one_gate_on_every_machine_is_set_aside(monkeypatch):
    """No other program holds any memory, but what is counted as the run's is under a tenth of a node's."""

    def refusal(harm, node_bytes):
        return OutOfMemory(1024, 0, node_bytes, is_low_on_memory=False)

    monkeypatch.setattr(processes, "error_of", refusal)
    with scene(machine_count=2) as cluster:
        begin(cluster, Poisoner(cluster, Poison("outgrows the memory", is_measured=False)))
        cluster.until(lambda: is_set_aside(cluster) or cluster.run.attempt > KILLS_TO_OUTLAST, 600)
        assert is_set_aside(cluster)


@pytest.mark.parametrize(("needed_share", "every_layers", "count"), [(1e-6, 40, 14), (0.2, 200, 4)])
@pytest.mark.parametrize("machine_count", [1, 3])
def test_a_run_that_gets_on_between_moments_without_memory_is_not_failed(
    monkeypatch, machine_count, needed_share, every_layers, count
):
    """Each moment is over by the time that the node measures, so nothing seems to explain it."""

    def refused_ever_later(node, task, result):
        share = node.core.run_shares.get(task.place.run)
        if not share or task.place.work != "gates" or task.place.is_control:
            return None
        is_due = task.place.first_layer >= every_layers * share.attempt.plan.attempt
        return "finds itself full" if is_due else None

    monkeypatch.setattr(processes.NodeProcess, "_harm_from", refused_ever_later)
    monkeypatch.setattr(
        processes, "error_of", lambda _, size: OutOfMemory(int(needed_share * size), size, size, False)
    )
    with scene(machine_count=machine_count) as cluster:
        healthy = Workload(6, brickwork(6, every_layers * (count + 1)), Request())
        cluster.submit_workload(healthy, Tuning(run_ahead_layers=8))
        cluster.until(lambda: cluster.run and cluster.run.phase in ("done", "failed"), within_s=900)
        assert cluster.run.phase == "done" and cluster.run.attempt >= count


def test_a_run_that_needs_every_node_waits_and_says_why_while_messages_take_many_seconds():
    with small_nodes(1.5, machine_count=4, grace_s=10.0) as cluster:
        cluster.submit_workload(workload(entropies=True), Tuning())
        cluster.until(lambda: cluster.run and cluster.run.plan)
        usual_s, cluster.network.latency_s = cluster.network.latency_s, 20.0
        cluster.until(lambda: cluster.status().state == "paused" and "no answer" in cluster.status().reason)
        cluster.world.run_for(60)
        for _ in range(40):
            cluster.world.run_for(5)
            assert cluster.status().state == "paused" or cluster.status().warnings
        cluster.network.latency_s = usual_s
        cluster.finish()
