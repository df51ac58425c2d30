"""The nodes that a plan is for, and how long gates take on them."""

import math
from collections.abc import Sequence
from statistics import median
from typing import NamedTuple

import numpy as np

from bondchain.errors import BadInput
from bondchain.launch.one_host import HostOptions
from bondchain.mps.cost import speedup
from bondchain.mps.tensor import Array
from bondchain.protocol.placement.crossing import UNMEASURED_LINK, Crossings, typical_link
from bondchain.protocol.placement.groups import GroupPlanner, UpcomingGates
from bondchain.protocol.placement.outlook import Outlook
from bondchain.schemas.link_speed import LinkSpeed
from bondchain.schemas.status import MachineStatus
from bondchain.system.children import usable_cores
from bondchain.system.memory import total_bytes

USUAL_MACHINE_CORES = 32  # More cores than these, and than this host's, are taken to be on several machines,
USUAL_LINK = LinkSpeed(1e-4, 1.25e9)  # with such links.
# Work and the longest chain of gates each set a least time. Where the two are alike, neither hides the other
# wholly, so they are added in this power.
OVERLAP_POWER = 3
BUSY_SHARE = 0.92  # Of the cores' time. The rest goes to checkpoints, reports and the leader.
# A chain of spread gates has their work in it. Gates and machines vary, and each waits for its slowest
# neighbour, which makes it so much longer. It is a fit: see benchmarks/target_model.py.
GROUPS_WAITING = 1.2


class Hardware(NamedTuple):
    node_count: int
    threads: float  # Of each node.
    memory_bytes: float  # Of all nodes together. It is infinite if nobody has said.
    link: LinkSpeed = UNMEASURED_LINK
    machine_count: int = 1
    is_shared: bool = False  # It is a cluster that is up already.
    pace: float | None = None  # The seconds that its cores take for a modelled one, if not this host's.
    name: str = "this host"
    lends: bool = True  # Groups of nodes may share large gates.

    @property
    def cores(self) -> int:
        return round(self.node_count * self.threads)

    @classmethod
    def of_host(cls, host: HostOptions, cores: int | None = None) -> "Hardware":
        """This host, or so many cores like its own."""
        own_cores, link, machine_count = usable_cores(), UNMEASURED_LINK, host.machines
        node_count, threads = host.shape(cores or own_cores)
        used_cores = min(node_count * threads, cores or own_cores)  # Further threads only take turns.
        if used_cores > max(own_cores, USUAL_MACHINE_CORES):
            node_count = max(node_count, math.ceil(used_cores / (host.threads or USUAL_MACHINE_CORES)))
            link, machine_count = USUAL_LINK, node_count
        memory_bytes = host.memory_bytes or (total_bytes() if used_cores <= own_cores else math.inf)
        name = "this host" if used_cores <= own_cores else "cores like this host's"
        return cls(node_count, used_cores / node_count, memory_bytes, link, machine_count, name=name)

    @classmethod
    def of_cluster(cls, machines: Sequence[MachineStatus]) -> "Hardware":
        """All that serves, as if no other job were there."""
        serving = [machine for machine in machines if machine.state == "serving" and machine.reachable]
        if not (nodes := [node for machine in serving for node in machine.nodes if node.responsive]):
            raise BadInput("the cluster has no node that could run a job.", "plan for some --cores instead.")
        paces = [node.pace for node in nodes if node.pace]
        return cls(
            node_count=len(nodes),
            threads=sum(node.threads for node in nodes) / len(nodes),
            memory_bytes=sum(node.memory_bytes for node in nodes),
            link=typical_link(node.link for node in nodes),
            machine_count=len(serving),
            is_shared=True,
            pace=median(paces) if paces else None,
            name="the whole cluster" + ("" if paces else ", if its cores are like this host's"),
        )


class WorkTimes(NamedTuple):
    seconds: float
    work_s: float  # Core time.
    path_s: float  # The time on any number of such nodes.


def overlapped_s(work_s: Array, path_s: Array, hardware: Hardware) -> Array:
    shared_s = work_s / hardware.cores / BUSY_SHARE
    if hardware.cores == 1:
        return np.asarray(shared_s)
    return np.asarray(
        np.minimum(
            (shared_s**OVERLAP_POWER + path_s**OVERLAP_POWER) ** (1 / OVERLAP_POWER), work_s / BUSY_SHARE
        )
    )


def gate_times(outlook: Outlook, costs_s: Array, layers: Array, hardware: Hardware) -> WorkTimes:
    """`costs_s` has the CPU time of a gate by band and bond, and `layers` the edges of the bands."""
    gates, widths = outlook.gates, np.diff(layers)[: len(outlook.gates)]
    work_s, gate_s = (gates * costs_s).sum(axis=1), costs_s / speedup(costs_s, hardware.threads)
    is_spread = np.full(len(gates), False)  # By band.
    for band, sizes_bytes in enumerate(outlook.sizes_bytes[1:] if hardware.node_count > 1 else ()):
        around = slice(max(0, band - 1), band + 1)  # A single layer has gates on only half the bonds.
        per_layer = gates[around].sum(axis=0) / max(1, widths[around].sum())
        upcoming = UpcomingGates(per_layer, costs_s[band], sizes_bytes, outlook.fills[band + 1, 1:])
        planner = GroupPlanner(upcoming, hardware.threads, hardware.link)
        if hardware.lends and (plan := planner.plan(hardware.node_count)):
            gate_s[band], is_spread[band] = planner.gate_times_s(plan), True
        else:
            busy_s = costs_s[band] * (gates[band] > 0)
            crossings = Crossings(busy_s, gate_s[band], sizes_bytes[1:], hardware.link, hardware.threads)
            gate_s[band] = np.maximum(gate_s[band], crossings.fastest_layer_s())

    # A chain of gates may stay at one site, or wander. It is then as long as there are layers.
    on_bonds_s = np.pad(gates * gate_s, ((0, 0), (1, 1)))
    staying_s = (on_bonds_s[:, :-1] + on_bonds_s[:, 1:]).max(axis=1)
    wandering_s = on_bonds_s.sum(axis=1) / np.maximum(gates.sum(axis=1) / widths, 1)
    path_s = np.maximum(staying_s, wandering_s)
    seconds = np.where(is_spread, GROUPS_WAITING * path_s, overlapped_s(work_s, path_s, hardware))
    return WorkTimes(*(float(each.sum()) for each in (seconds, work_s, path_s)))
