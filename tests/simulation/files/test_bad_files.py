"""Files that cannot be read, files that change while they are open, and names that a node has made up."""

import pytest

from bondchain.protocol.cluster.replication import Replicator
from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.leader.commands import Retune
from bondchain.protocol.messages import FileOrders
from bondchain.protocol.node.file_keeper import FileKeeper
from bondchain.protocol.node.share import RunShare
from bondchain.readout.request import Request
from bondchain.results.ladder import Ladder
from bondchain.schemas.submission import Tuning
from tests.simulation.files.test_absent_disks import command, save
from tests.simulation.harm.forging import forge_names
from tests.simulation.harness.people import Researcher, insist
from tests.simulation.harness.scripted import needs_its_moment, require_moment, scene
from tests.simulation.harness.volume import Inode
from tests.simulation.harness.workloads import LadderWorkload, Workload, brickwork


def is_done(cluster):
    return cluster.run and cluster.run.phase == "done"


def copies_of(cluster, suffix):
    name = next(name for name in cluster.saved.copies if name.endswith(suffix))
    return name, [cluster.machines[machine] for machine in cluster.saved.copies[name]]


@pytest.mark.parametrize("suffix", [".program", ".request", ".point"])
def test_a_copy_that_cannot_be_read_is_made_again_and_its_disk_is_reported(suffix):
    with scene(machine_count=3) as cluster:
        cluster.submit()
        cluster.until(lambda: is_done(cluster))
        name, (machine, *_) = copies_of(cluster, suffix)
        machine.volume.spoil_sector(name)
        nodes = cluster.leader().core.roster.nodes.values()
        cluster.until(lambda: any("cannot be read" in node.report.disk_error for node in nodes))
        cluster.finish()


@pytest.mark.parametrize("suffix", [".program", ".npz"])
@pytest.mark.parametrize("bad_count", [1, 2])
def test_a_restart_gets_past_files_that_cannot_be_read(suffix, bad_count):
    with scene(machine_count=3) as cluster:
        cluster.submit()
        cluster.until(lambda: cluster.saved and cluster.saved.manifests)
        name, holders = copies_of(cluster, suffix)
        for machine in holders[:bad_count]:
            machine.volume.spoil_sector(name)
        for process in cluster.living():
            cluster.crash(process, 1.0)
        cluster.finish()


def test_nothing_is_given_up_for_read_errors_that_pass():
    with scene(machine_count=2) as cluster:
        cluster.submit()
        cluster.until(lambda: is_done(cluster))
        cluster.world.run_for(5)
        before = cluster.saved
        inodes = [machine.volume.entries[name] for machine, name in cluster.files("r1/")]
        for inode in inodes:
            inode.unreadable = True
        cluster.until(lambda: len(cluster.files(".program.unreadable")) == 2)
        cluster.world.run_for(10)
        for inode in inodes:
            inode.unreadable = False
        cluster.finish()
        assert cluster.saved == before and not cluster.files(".unreadable")


@pytest.mark.parametrize("until", ["done", "suspended"])
@pytest.mark.parametrize("machine_count", [1, 2])
def test_nothing_is_given_up_for_read_errors_that_last_for_minutes_on_disks_that_otherwise_work(
    until, machine_count
):
    with scene(machine_count=machine_count) as cluster:
        save(cluster, until)
        before = cluster.saved
        files = cluster.files("r1/checkpoint") + cluster.files("r1/points")
        inodes = [machine.volume.entries[name] for machine, name in files]
        for inode in inodes:
            inode.unreadable = True
        command(cluster, Retune("r1", held=False))
        cluster.world.run_for(200)
        status = cluster.status()
        assert cluster.saved == before and status.state == ("done" if until == "done" else "paused")
        said = status.warnings if until == "done" else [status.reason]
        assert any("cannot be read there" in each and "machine gone" in each for each in said)
        for inode in inodes:
            inode.unreadable = False
        cluster.finish()
        assert not cluster.world.tally["disks written off by the operator"]
        assert not cluster.files(".unreadable")


def test_no_checkpoint_is_given_up_for_read_errors_that_pass_after_a_minute():
    with scene(machine_count=2) as cluster:
        cluster.submit()
        cluster.until(lambda: cluster.saved and cluster.saved.manifests)
        inodes = [machine.volume.entries[name] for machine, name in cluster.files(".npz")]
        for process in cluster.living():
            cluster.crash(process, 1.0)
        for is_unreadable in True, False:
            for inode in inodes:
                inode.unreadable = is_unreadable
            cluster.world.run_for(60)
        cluster.finish()
        assert not cluster.world.tally["history: retired"]


def test_nothing_is_given_up_for_lasting_read_errors_if_no_node_could_compute_the_file_again(monkeypatch):
    """So it is for every finished run after an upgrade that has changed the arithmetic."""
    with scene(machine_count=2) as cluster:
        cluster.submit(keep_state=True)
        cluster.until(lambda: is_done(cluster))
        cluster.world.run_for(5)
        before = cluster.saved
        inodes = [machine.volume.entries[name] for machine, name in cluster.files("r1/")]
        monkeypatch.setattr(Roster, "arithmetics", lambda _: {"newer"})
        for is_unreadable in True, False:
            for inode in inodes:
                inode.unreadable = is_unreadable
            cluster.world.run_for(150)
        assert is_done(cluster) and cluster.saved == before and not cluster.files(".unreadable")


def test_a_program_that_changes_while_it_is_open_gives_no_wrong_gate(monkeypatch):
    monkeypatch.setattr("bondchain.runtime.checked_file.BLOCK_BYTES", 64)
    with scene(machine_count=2) as cluster:
        monkeypatch.setattr("bondchain.mps.program.CACHED_PAGES", 1)
        cluster.submit()
        cluster.until(lambda: cluster.saved and cluster.saved.manifests)
        for machine, name in cluster.files("r1/work"):
            inode = machine.volume.entries[name]
            inode.data, inode.damaged = inode.data[::-1], True
        cluster.finish()
        assert cluster.run.attempt > 1


MADE_UP = f"{'0' * 64}-14"


@pytest.mark.parametrize("field", ["points", "shards"])
@pytest.mark.parametrize(
    "forge",
    [
        lambda name: f"/usr/lib/python3/{MADE_UP}.pth",
        lambda name: f"../../{name}",
        lambda name: f"{name}/",
        lambda name: name.replace("r1/", "r2/"),
        lambda name: f"r1/input/{name.rpartition('/')[2]}",
        lambda name: f"{name.partition('.')[0]}.pth",
    ],
    ids=["absolute", "above", "with a slash", "of another run", "in another folder", "of another kind"],
)
def test_no_machine_is_told_to_fetch_a_name_that_a_node_has_made_up(monkeypatch, field, forge):
    forged, ordered = set(), set()
    honest_report, honest_follow = RunShare.report, FileKeeper.follow

    def report(share):
        own = honest_report(share)
        forged.update(forge_names(own, field, forge))
        return own

    def follow(keeper, orders: FileOrders):
        ordered.update(transfer.name for transfer in orders.transfers)
        assert ordered.isdisjoint(forged)
        honest_follow(keeper, orders)

    with scene(machine_count=3) as cluster:
        monkeypatch.setattr(FileKeeper, "follow", follow)
        with monkeypatch.context() as lying:
            lying.setattr(RunShare, "report", report)
            cluster.submit(depth=20)
            cluster.until(lambda: forged)
            cluster.world.run_for(2)
            assert any("cannot be its own" in warning for warning in cluster.status().warnings)
        cluster.finish()


def test_a_damaged_mark_is_written_again_and_then_removed():
    with scene(machine_count=2) as cluster:
        cluster.submit()
        cluster.until(lambda: is_done(cluster))
        cluster.world.run_for(5)
        assert len(cluster.files("identity/")) == 6  # Of the format, the store and the machine, on each.
        for machine, name in cluster.files("identity/"):
            machine.volume.rot(name)
        cluster.world.run_for(100)
        assert len(cluster.files("identity/")) == 6 and not cluster.files(".damaged")


def test_a_copy_that_cannot_be_read_goes_once_others_have_taken_its_place():
    with scene(machine_count=3) as cluster:
        cluster.submit()
        cluster.until(lambda: is_done(cluster))
        name, (machine, *_) = copies_of(cluster, ".point")
        machine.volume.spoil_sector(name)
        cluster.until(lambda: machine.name not in cluster.saved.copies[name])
        cluster.world.run_for(100)
        assert not cluster.files(".unreadable") + cluster.files(".damaged")


@needs_its_moment
def test_a_ladder_that_finished_as_it_was_suspended_makes_a_lost_reading_again():
    with scene(machine_count=2) as cluster:
        ledger = cluster.observer.ledger
        cluster.submit_workload(LadderWorkload(Ladder((2, 3)), 8, brickwork(8, 8), Request()), Tuning())
        cluster.until(lambda: cluster.run)
        first, *_ = cluster.until(lambda: [run for run in ledger.runs_in("r1") if run.phase == "done"])
        cluster.world.spawn(insist(cluster, Retune("r1", held=True)))
        cluster.until(lambda: ledger.job("r1").held or ledger.job("r1").phase == "done")
        require_moment(ledger.job("r1").held)
        cluster.until(lambda: not any(run.plan for run in ledger.runs_in("r1")))
        require_moment(all(run.phase == "done" for run in ledger.runs_in("r1")))
        cluster.until(lambda: ledger.job("r1").phase == "done")
        cluster.world.run_for(5)
        for machine, name in cluster.files(f"{first.id}/points/"):
            machine.volume.rot(name)
        cluster.until(lambda: cluster.world.tally["history: lost"], within_s=200)
        cluster.world.run_for(30)
        assert ledger.job("r1").phase == "done"


@pytest.mark.parametrize("fault", ["unreadable", "damaged"])
@pytest.mark.parametrize("has_a_false_twin", [False, True])
def test_a_file_that_is_set_aside_on_another_machine_stays_while_it_is_the_only_one(has_a_false_twin, fault):
    with scene(machine_count=4) as cluster:
        cluster.submit()
        cluster.until(lambda: is_done(cluster))
        cluster.world.run_for(5)
        name, holders = copies_of(cluster, ".point")
        [other] = (each for each in cluster.machines.values() if each not in holders)
        inode = holders[0].volume.image()[name]
        for machine in holders:
            machine.volume.restore({key: each for key, each in machine.volume.image().items() if key != name})
        data, other.volume.entries[name] = inode.data, inode
        inode.data, inode.unreadable = (data, True) if fault == "unreadable" else (data[:5], False)
        cluster.until(lambda: cluster.files(f".{fault}"))
        if has_a_false_twin:  # Listed under another run's name, and not yet read.
            other.volume.entries[name.replace("r1/", "r9/")] = Inode(b"half", True, damaged=True)
        cluster.world.run_for(30)
        inode.data, inode.unreadable = data, False
        cluster.until(lambda: sum(each.volume.holds(name) for each in cluster.machines.values()) >= 2)


@pytest.mark.parametrize("bad_count", [0, 1, 2])
def test_a_failed_run_is_confirmed_again_only_with_two_intact_copies_of_its_circuit(bad_count):
    with scene(machine_count=2) as cluster:
        tuning, workload = Tuning(balance=False), Workload(8, brickwork(8, 2000), Request())
        researcher = Researcher(cluster, workload, tuning=tuning)
        cluster.world.spawn(researcher._submit())
        cluster.until(lambda: cluster.run and cluster.run.plan)
        program, holders = copies_of(cluster, ".program")
        for machine, name in cluster.files(".request"):
            machine.volume.rot(name)
        for process in cluster.living():
            cluster.crash(process, 1.0)
        cluster.until(lambda: cluster.run.phase == "failed")
        for machine in holders[:bad_count]:
            machine.volume.rot(program)
        cluster.world.spawn(researcher._submit())
        cluster.until(lambda: cluster.run.phase == "active", within_s=10)
        assert all(machine.volume.holds(program) for machine in holders)


@pytest.mark.parametrize("suffix", [".program", ".point"])
@pytest.mark.parametrize("are_intact", [False, True])
def test_strangers_that_list_a_file_replace_its_absent_holders_only_once_they_have_read_it(
    suffix, are_intact
):
    with scene(machine_count=6) as cluster:
        cluster.submit()
        cluster.until(lambda: is_done(cluster))
        cluster.world.run_for(10)
        name, holders = copies_of(cluster, suffix)
        before, data = cluster.saved.copies[name], holders[0].volume.entries[name].data
        for machine in holders:
            machine.volume.restore({key: each for key, each in machine.volume.image().items() if key != name})
        cluster.world.run_for(10)
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(FileKeeper, "_scrub", lambda _: None)  # As behind large files.
            for machine in (each for each in cluster.machines.values() if each not in holders):
                inode = Inode(data if are_intact else bytes(len(data)), True, damaged=not are_intact)
                machine.volume.entries[name] = machine.volume.synced_entries[name] = inode
            cluster.world.run_for(10)
        cluster.world.run_for(40)
        assert cluster.run.phase == "done" and not cluster.world.tally["history: lost"]
        if are_intact:
            assert all(cluster.machines[each].volume.holds(name) for each in cluster.saved.copies[name])
        else:
            assert cluster.saved.copies[name] == before


def test_a_holders_own_bad_copy_does_not_vouch_for_a_strangers():
    with scene(machine_count=4) as cluster:
        cluster.submit()
        cluster.until(lambda: is_done(cluster))
        cluster.world.run_for(10)
        name, (holder, *absent) = copies_of(cluster, ".point")
        [stranger] = (each for each in cluster.machines.values() if each not in (holder, *absent))
        before, size = cluster.saved.copies[name], len(holder.volume.entries[name].data)
        for machine in holder, *absent:
            machine.volume.restore({key: each for key, each in machine.volume.image().items() if key != name})
        cluster.world.run_for(10)
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(FileKeeper, "_scrub", lambda _: None)
            patch.setattr(Replicator, "bring", lambda _, *__: False)  # Both turn up at the same moment.
            for machine in holder, stranger:
                inode = Inode(bytes(size), True, damaged=True)
                machine.volume.entries[name] = machine.volume.synced_entries[name] = inode
            cluster.world.run_for(10)
        cluster.world.run_for(40)
        assert cluster.saved.copies[name] == before and not cluster.world.tally["history: lost"]


def test_a_file_that_goes_and_turns_up_again_is_read_again():
    with scene(machine_count=3) as cluster:
        cluster.submit()
        cluster.until(lambda: is_done(cluster))
        cluster.world.run_for(10)
        name, (holder, *_) = copies_of(cluster, ".point")
        roster, copies = cluster.leader().core.roster, {name: (holder.name,)}
        replicator, known = Replicator(roster), roster.machines[holder.name]
        assert not replicator.check(copies)
        known.files.discard(name)  # It was found damaged.
        replicator.begin()
        known.files.add(name)  # A scan has found another.
        known.doubted.discard(name)
        assert not replicator.check(copies)
