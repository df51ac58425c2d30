import pytest

from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.effects import Clock, Tick
from bondchain.protocol.leader.coordinator import Coordinator
from bondchain.protocol.messages import Identity, Inventory, Report
from bondchain.protocol.timings import NO_TIMINGS

POINT = f"r1/points/{'0' * 64}-1.1.point"


def test_a_coordinator_reads_no_saved_file_from_a_guest():
    roster = Roster(Clock(), 10.0, 2)
    for machine in "a.guests", "m1":
        who = Identity(f"{machine}-0", 1, machine, machine, machine, 1, 1, "", guest=machine != "m1")
        roster.hear(Report(who, 1, (0, 0), (), None, NO_TIMINGS, 0.0, False, 0, ""))
        roster.appoint_keepers()
        inventory = Inventory(roster.machines[machine].keeper_epoch, 1, (POINT,), (), True, True)
        roster.hear(Report(who, 2, (0, 0), (), inventory, NO_TIMINGS, 0.0, False, 0, ""))
    assert len(roster.machines.places(POINT)) == 2
    assert [each.address for each in roster.sources(POINT, ["m1"])] == [None, "m1"]


def test_a_late_report_of_a_life_that_the_leader_never_knew_does_not_displace_the_present_one():
    def hear(incarnation, echo):
        who = Identity("n", incarnation, "m", "n", "n", 1, 1, "")
        roster.hear(Report(who, 1, echo, (), None, NO_TIMINGS, 0.0, False, 0, ""))
        return roster.nodes["n"].identity.incarnation

    (roster := Roster(Clock(), 10.0, 2)).begin_term(2)
    assert hear(20, (0, 0)) == hear(10, (1, 61)) == 20
    assert hear(30, (0, 0)) == 30, "a real restart is seen at once"
    roster.clock.now_s += 3
    assert hear(40, (1, 5)) == 40, "so is any life, once the last has fallen silent"


@pytest.mark.parametrize("step_s", [0.25, 1.5, 3.0, 4.0])
def test_slow_ticks_neither_stretch_the_grace_period_nor_silence_a_node_that_answers(step_s):
    def hear(name, serial):
        who = Identity(name, 1, name, name, name, 1, 1, "")
        core.handle(Report(who, serial, (2, serial), (), None, NO_TIMINGS, 0.0, False, 0, ""))

    core = Coordinator("c0", "c0", grace_s=10.0, copy_count=2)
    core.roster.begin_term(2)
    core.handle(Tick(0.0))
    hear("frozen", 1)
    for tick in range(1, int(20 / step_s)):
        hear("sound", tick)
        core.handle(Tick(tick * step_s, awake_s=step_s))
        assert core.roster.responsive("sound") and not core.roster.is_lost("sound")
        assert core.roster.is_lost("frozen") == (tick * step_s > 10.0)
