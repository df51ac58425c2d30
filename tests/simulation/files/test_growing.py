"""A cluster whose file has one machine keeps two copies, once a second machine has joined."""

from tests.simulation.harness.scripted import scene


def copy_counts(cluster):
    return {len(machines) for machines in cluster.saved.copies.values()}


def test_what_was_saved_alone_gets_its_second_copy():
    with scene(machine_count=1) as cluster:
        cluster.submit()
        cluster.finish()
        cluster.add_machine("usual", guest=True)
        cluster.world.run_for(10)
        assert copy_counts(cluster) == {1}
        cluster.add_machine("usual")
        cluster.until(lambda: copy_counts(cluster) == {2})


def test_a_new_leader_that_hears_no_other_machine_confirms_nothing():
    with scene(machine_count=1) as cluster:
        cluster.add_machine("usual")
        cluster.world.run_for(10)
        cluster.power_off(second := cluster.machines["m1"])
        cluster.crash(cluster.leader(), 1.0)
        cluster.submit()
        cluster.world.run_for(20)
        assert cluster.run.phase == "staging"
        cluster.power_on(second)
        cluster.finish()
        assert copy_counts(cluster) == {2}


def test_a_run_that_is_not_confirmed_names_the_way_out():
    """Its upload may be gone, and then no wait would help."""
    with scene(machine_count=2) as cluster:
        cluster.power_off(cluster.machines["m1"])
        cluster.submit()
        cluster.until(lambda: cluster.run)
        assert cluster.status().reason.endswith("send it again or cancel it")
