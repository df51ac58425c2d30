from bondchain.protocol.cluster.machines import KnownMachine
from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.effects import Clock, Tick
from bondchain.protocol.leader.handover import Handover


def test_a_starved_leader_steps_aside_for_its_disk_although_each_of_its_ticks_is_a_leap():
    roster = Roster(clock := Clock(), grace_s=3.0, copy_count=2, own_machine="m0")
    roster.begin_term(1)
    roster.machines |= {"m0": KnownMachine(""), "m1": KnownMachine("", is_listed=True)}
    handover = Handover("c0", roster)
    for second in range(15):
        clock.advance(Tick(float(second)))
        handover.tick()
        assert second > 6 or not handover.is_unfit
    assert handover.is_unfit
