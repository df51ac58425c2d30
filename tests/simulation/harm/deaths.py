"""Machines whose processes are all killed, and everything that could be mistaken for that.

Each is a kind of fault, as in faults.py.
"""

from tests.simulation.harness.processes import NodeProcess


def machines_are_killed(faults):
    """One or several at a time. Some are back at once, at the same address or another, or with no files."""
    cluster, world = faults._cluster, faults._world
    machines = list(dict.fromkeys(faults._machine() for _ in range(world.pick(1, 1, 2, 3))))
    for machine in machines:
        cluster.kill(machine)
        if world.chance(0.2):
            world.spawn(faults._outage(machine, image={}))
    yield from faults._a_while() if world.chance(0.7) else ()
    for machine in machines:
        cluster.power_on(machine)


def a_living_node_passes_for_dead(faults):
    """It closes its connection while a firewall refuses calls to it. Sometimes it is not heard either."""
    cluster, world = faults._cluster, faults._world
    for node in _a_node(faults):
        cluster.hang_up(node)
        if world.chance(0.5):
            world.spawn(faults._pause(node, faults._a_while()))
        yield from _reject_calls(faults, node)


def a_firewall_rejects(faults):
    for node in _a_node(faults):
        yield from _reject_calls(faults, node)


def a_node_hangs_up(faults):
    for node in _a_node(faults):
        faults._cluster.hang_up(node)


def _a_node(faults):
    return [each for each in faults._victim() if isinstance(each, NodeProcess)]


def _reject_calls(faults, node):
    rejected, address = faults._network.rejected, node.core.identity.address
    rejected[address] += 1
    yield from faults._a_while()
    rejected[address] -= 1


HALF_SIGNS = [a_firewall_rejects, a_node_hangs_up]  # Neither by itself is a reason to roll a run back.
DEATHS = [machines_are_killed, machines_are_killed, a_living_node_passes_for_dead, *HALF_SIGNS]
