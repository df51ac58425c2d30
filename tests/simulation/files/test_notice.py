"""Machines that are given notice use it to move their files, and a reboot is not held up for that."""

import pytest

from bondchain.protocol.cluster.evacuation import Evacuation
from bondchain.protocol.files import DRAINED
from bondchain.protocol.leader.commands import Retune
from bondchain.protocol.leader.departures import Departure
from bondchain.protocol.leader.drains import Drain
from bondchain.readout.request import Request
from tests.simulation.files.test_absent_disks import command, save
from tests.simulation.files.test_renamed_machines import declare
from tests.simulation.harm.leavers import let_leave
from tests.simulation.harness.people import Researcher
from tests.simulation.harness.scripted import scene
from tests.simulation.harness.simulation import LEAVERS_FROM, simulate
from tests.simulation.harness.workloads import Workload, brickwork
from tests.simulation.harness.world import Breach
from tests.simulation.promises.wiping import check_no_file_is_lost, confirmed_files
from tests.simulation.test_planted_bugs import plant
from tests.simulation.test_saving import switch_off

NOTICE_S = 600.0


def give_notice(cluster, names, notice_s=NOTICE_S):
    """Returns a dictionary that says of each machine, once it is off, whether the leader had let it go."""
    were_let_go = {}

    def story(name):
        were_let_go[name] = yield from let_leave(cluster, cluster.machines[name], notice_s)
        cluster.crippled.add(cluster.machines[name])

    for name in names:
        cluster.world.spawn(story(name))
    return were_let_go


def leave_for_good(cluster, names):
    were_let_go = give_notice(cluster, names)
    cluster.until(lambda: len(were_let_go) == len(names))
    assert all(were_let_go.values())
    for name in names:
        cluster.machines[name].volume.restore({})


def save_on(cluster, names, result_count=4):
    """A suspended run, r1, and some finished ones. Only these machines have any of their files."""
    cluster.world.run_for(5)
    others = [name for name in cluster.machines if name not in names]
    declare(cluster, "draining", *others)
    save(cluster, "suspended")
    for depth in range(2, 2 + result_count):
        cluster.world.spawn(Researcher(cluster, Workload(4, brickwork(4, depth), Request())).story())
    runs = cluster.observer.ledger.runs
    cluster.until(lambda: sum(run.phase == "done" for run in runs.values()) == result_count)
    for volume in (cluster.machines[name].volume for name in others):
        volume.restore({name: each for name, each in volume.image().items() if not name.startswith("r")})
    declare(cluster, "serving", *others)
    cluster.world.run_for(0.05)


def holders_of(cluster, file):
    return {name for name, each in cluster.machines.items() if each.volume.holds(file)}


@pytest.mark.parametrize("meanwhile", ["nothing happens", "the leader dies", "a receiver dies"])
def test_all_holders_can_leave_at_once_with_their_disks(meanwhile):
    leavers = ["m1", "m2", "m3"]
    with scene(machine_count=6) as cluster:
        save_on(cluster, leavers)
        if meanwhile == "the leader dies":
            cluster.world.after(0.2, cluster.crash, cluster.leader(), 1.0)
        elif meanwhile == "a receiver dies":
            cluster.world.after(0.1, switch_off, cluster, ["m5"])
        leave_for_good(cluster, leavers)
        assert all(len(holders_of(cluster, file)) >= 2 for file in confirmed_files(cluster))
        command(cluster, Retune("r1", held=False))
        cluster.finish()
        assert not cluster.world.tally["history: retired"] + cluster.world.tally["history: lost"]


def test_files_that_were_just_handed_over_are_handed_on():
    """No repair has been made yet, so the ledger still names the first holders, which have gone."""
    with scene(machine_count=7, grace_s=60.0) as cluster:
        save_on(cluster, ["m1", "m2"])
        for leavers in ["m1", "m2"], ["m3", "m4"], ["m5", "m6"]:
            leave_for_good(cluster, leavers)
        assert all(holders_of(cluster, file) == {"m0"} for file in confirmed_files(cluster))


def test_a_run_goes_on_without_a_rollback_while_half_of_its_machines_leave():
    with scene(machine_count=6) as cluster:
        cluster.observer.allows_rollback = False
        cluster.submit(qubit_count=12, depth=400)
        cluster.until(lambda: cluster.run and cluster.run.checkpoint_count >= 2)
        leave_for_good(cluster, ["m1", "m3", "m5"])
        check_no_file_is_lost(cluster, forfeited=())
        cluster.finish()


def test_the_least_replaceable_files_go_first():
    with scene(machine_count=4) as cluster:
        save_on(cluster, ["m1", "m2"])
        m0, m1, m3 = (cluster.machines[name].volume for name in ("m0", "m1", "m3"))
        files = sorted(confirmed_files(cluster), key=lambda name: "/checkpoint-" in name)
        safe_elsewhere = files[::2]
        m0.full = m3.full = True  # So that the leader goes on asking for all of them.
        marks = {name: each for name, each in m3.image().items() if name[0] != "r"}
        m3.restore(marks | {name: m1.image()[name] for name in safe_elsewhere})
        m0.restore({name: each for name, each in m0.image().items() if name[0] != "r"})
        cluster.world.run_for(3)
        give_notice(cluster, ["m1", "m2"])
        cluster.world.run_for(1.5)
        term = cluster.leader().core.term
        last_copies, further_copies = term.departures.transfers()
        order = [transfer.name for _, transfer in last_copies + further_copies if transfer.name in files]
        kinds = [(name in safe_elsewhere, "/checkpoint-" in name) for name in order]
        assert kinds == sorted(kinds) and len(set(kinds)) == 4 and set(order) == set(files)
        for target, transfers in term._transfers().items():  # Not even repairs come before last copies.
            own = [transfer for receiver, transfer in last_copies if receiver == target]
            assert transfers[: len(own)] == own


def test_a_reboot_waits_for_no_copy_of_what_another_machine_has_and_leaves_the_disk_in_service():
    with scene(machine_count=3) as cluster:
        save_on(cluster, ["m0", "m1"])
        m1, m2 = cluster.machines["m1"], cluster.machines["m2"]
        m2.volume.full = True  # So no further copy is ever made.
        m2.volume.restore({name: each for name, each in m2.volume.image().items() if name[0] != "r"})
        files, were_let_go = (
            list(filter(m1.volume.holds, confirmed_files(cluster))),
            give_notice(cluster, ["m1"]),
        )
        assert cluster.until(lambda: were_let_go) == {"m1": True}
        cluster.power_on(m1)
        cluster.until(lambda: "m1" in cluster.leader().core.roster.machines.storage_machines())
        assert files and all(map(m1.volume.holds, files)) and DRAINED not in m1.volume.entries


def test_a_reboot_waits_for_last_copies_as_long_as_it_takes():
    with scene(machine_count=3) as cluster:
        save_on(cluster, ["m1", "m2"])
        volume = cluster.machines["m0"].volume
        volume.full = True
        volume.restore({name: each for name, each in volume.image().items() if name[0] != "r"})
        were_let_go = give_notice(cluster, ["m1", "m2"])
        cluster.world.run_for(NOTICE_S / 2)
        assert not were_let_go
        volume.full = False
        cluster.until(lambda: len(were_let_go) == 2)
        assert all(map(volume.holds, confirmed_files(cluster)))


@pytest.mark.parametrize("how", ["every machine is given notice", "the coordinator is gone", "it closes"])
def test_stopping_the_whole_cluster_waits_for_no_files(how):
    with scene(machine_count=3) as cluster:
        save_on(cluster, ["m1", "m2"])
        cluster.machines["m0"].volume.full = True
        if how == "the coordinator is gone":
            switch_off(cluster, ["m0"])
        elif how == "it closes":
            cluster.leader().core.close()
        elif how == "every machine is given notice":
            cluster.processes["n0"].core.leave()
        were_let_go = give_notice(cluster, ["m1", "m2"])
        cluster.until(lambda: len(were_let_go) == 2, within_s=NOTICE_S / 2)


@pytest.mark.parametrize("seed", [LEAVERS_FROM + number for number in (*range(60), 10_153, 11_577)])
def test_machines_that_leave_with_their_disks_change_only_the_speed(seed):
    simulate(seed)


# The promise that must be found broken, the function, and the text in it that is replaced.
BUGS = {
    "a machine leaves as soon as it has no work": (
        "wiping loses nothing",
        Departure.tick,
        "    roster, evacuation, machines = ",
        "    return True\n    roster, evacuation, machines = ",
    ),
    "a disk says DRAINED as soon as it is asked to drain": (
        "drained disks are not needed",
        Drain._advance,
        "    if evacuation.unreadable:",
        "    self.is_ready = True\n    if evacuation.unreadable:",
    ),
}


@pytest.mark.parametrize("bug", BUGS)
def test_a_planted_bug_is_caught(bug, monkeypatch):
    promise, *change = BUGS[bug]
    plant(monkeypatch, *change)
    with pytest.raises(Breach, match=promise):
        for seed in range(LEAVERS_FROM, LEAVERS_FROM + 400, 2):
            simulate(seed)


def test_the_planted_bug_that_machines_which_leave_together_count_on_each_other_is_caught(monkeypatch):
    """All three holders of a result must go for that, which chance alone seldom brings about."""
    plant(monkeypatch, Evacuation.find_targets, " and not machines[each].is_leaving", "")
    with scene(machine_count=6) as cluster:
        save_on(cluster, leavers := ["m1", "m2", "m3"])
        leave_for_good(cluster, leavers)
        with pytest.raises(Breach, match="wiping loses nothing"):
            check_no_file_is_lost(cluster, forfeited=())


def test_files_that_were_handed_over_are_not_given_up_while_their_new_holders_are_off():
    leavers = ["m1", "m2", "m3"]
    with scene(machine_count=7, grace_s=60.0) as cluster:
        save_on(cluster, leavers)
        leave_for_good(cluster, leavers)
        assert all(len(holders_of(cluster, file)) >= 2 for file in confirmed_files(cluster))
        switch_off(cluster, ["m4", "m5", "m6"])
        cluster.world.run_for(5)
        declare(cluster, "gone", *leavers)
        cluster.world.run_for(10)
        assert not cluster.world.tally["history: retired"] + cluster.world.tally["history: lost"]
