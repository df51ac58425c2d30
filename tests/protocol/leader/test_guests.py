"""A guest that lies can neither fill a coordinator's memory nor keep the leadership moving."""

from msgspec.structs import replace

from bondchain.protocol.cluster import guests
from bondchain.protocol.leader.coordinator import Coordinator
from bondchain.protocol.messages import Identity, Inventory, Report
from bondchain.protocol.timings import NO_TIMINGS
from tests.simulation.harness.scripted import scene


def report_of(machine, **fields):
    who = Identity(f"{machine}-0", 1, machine, "", "", 0, 0, "", guest=True)
    return replace(Report(who, 1, (0, 0), (), None, NO_TIMINGS, 0.0, False, 0, ""), **fields)


def list_files(coordinator, machine, pages, page_files):
    coordinator.handle(report_of(machine))
    coordinator.roster.appoint_keepers()
    epoch = coordinator.roster.machines[machine].keeper_epoch
    for serial in range(2, 2 + pages):
        names = tuple(f"r1/work/{number:064x}-{serial}.program" for number in range(page_files))
        inventory = Inventory(epoch, serial, names, (), True, True)
        coordinator.handle(report_of(machine, serial=serial, inventory=inventory))


def test_a_guest_cannot_list_files_without_end():
    coordinator = Coordinator("c", "m", 10.0, 2)
    list_files(coordinator, "g", pages=6, page_files=50_000)
    assert len(coordinator.roster.machines["g"].files.of_run("r1")) <= 2**18


def test_guests_share_one_allowance_and_the_modest_ones_stay(monkeypatch):
    monkeypatch.setattr(guests, "ALLOWANCE_BYTES", 2**22)
    coordinator = Coordinator("c", "m", 10.0, 2)
    roster, pings = coordinator.roster, {f"c:{port}": 1 for port in range(10_000)}
    list_files(coordinator, "honest", pages=1, page_files=100)
    for number in range(30):
        list_files(coordinator, f"lists{number}", pages=2, page_files=1000)
        coordinator.handle(report_of(f"talks{number}", pings=pings))
    assert len(roster.nodes) < 10 and sum(each.files.count for each in roster.machines.values()) < 10_000
    assert roster.machines.is_listed("honest")


def test_a_guest_that_boasts_of_its_cores_takes_no_nodes_from_the_runs_of_others():
    coordinator = Coordinator("c", "m", 10.0, 2)
    for machine, arithmetic, core_share in ("g", "own", 1e18), ("a", "usual", 0.2), ("b", "usual", 0.2):
        who = Identity(f"{machine}-0", 1, machine, "", "", 1, 2**30, arithmetic, guest=machine == "g")
        for serial in 1, 2:
            coordinator.handle(report_of(machine, identity=who, serial=serial, core_share=core_share))
    assert {worker.machine for worker in coordinator.roster.workers()} >= {"a", "b"}


def test_a_guest_that_answers_only_followers_unseats_each_coordinator_at_most_once():
    with scene(coordinator_count=3) as cluster:
        guest = {cluster.add_machine(guest=True).name}
        cluster.world.run_for(5)
        terms = set()
        for _ in range(8):
            leaders = {cluster.until(cluster.leader).machine.name}
            terms.add(cluster.store.term)
            cluster.network.cut(guest, leaders)
            cluster.world.run_for(12)
            cluster.network.mend(guest, leaders)
        assert 1 < len(terms) <= 3
