"""The cost of one circuit with all its caps, and the plan that follows from the cost of a job."""

import math
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from bondchain.mps.gate import Truncation
from bondchain.mps.program import Header
from bondchain.planning.climb import begin_climb, likely_rungs, usual_threshold
from bondchain.planning.costs import RunCost, cost_of_run
from bondchain.planning.hardware import Hardware
from bondchain.planning.plan import Plan, spoken_size
from bondchain.planning.study import Allowance, Study
from bondchain.protocol.ledger import KEPT_MANIFESTS
from bondchain.protocol.placement.crossing import BUSY_ENOUGH
from bondchain.protocol.run.interval import SHORTEST_INTERVAL_S
from bondchain.results.ladder import Climb, Ladder, describe_limits

CLIMB_SHARE = 0.4  # Of the time for the plan of a tolerance. The rest is for the trials.
FAR_BEYOND_TRIALS = 8  # Bonds so many times the cap of the trials were foreseen only within a factor of two.
START_S = 1.5  # To start and to stop the processes of a run on one host.
# What they hold when idle: the command with the coordinator and the supervisor, each node, and each worker.
HOST_BYTES, NODE_BYTES, WORKER_BYTES = 320 * 2**20, 120 * 2**20, 85 * 2**20


class JobCost(NamedTuple):
    cost: RunCost
    study: Study  # Of its circuit, or of the dearest one that was tried.
    rungs: list[Truncation]  # A plain run has one.
    basis: str
    may_miss: bool = False  # Its tolerance.
    worker_count: int = 0  # If it runs in worker processes, as the small members of a list do.


def cost_of_circuit(
    study: Study, ladder: Ladder | None, hardware: Hardware, share: float = 1.0, repeats: float = 1.0
) -> JobCost:
    """With all its caps. The job takes `repeats` times as long. This gets a `share` of its plan's time."""
    has_tolerance = ladder is not None and ladder.tolerance is not None
    own, climb = study.truncation, None
    if ladder and has_tolerance:
        study.truncation = replace(own, threshold=usual_threshold(ladder))

    def truncations() -> list[Truncation]:
        return likely_rungs(own, ladder, climb) if ladder else [own]

    def job_s() -> float:
        return repeats * cost_of_run(study, truncations()[-1], hardware).seconds

    study.run(Allowance(share * (1 - CLIMB_SHARE * has_tolerance), hardware), job_s)
    if ladder and has_tolerance:
        allowance = Allowance(share * CLIMB_SHARE, hardware)
        allowance.revise(job_s())
        climb = begin_climb(study, own, ladder, allowance.left_s)

    *lower, top = rungs = [cost_of_run(study, each, hardware) for each in truncations()]
    seconds, work_s, path_s = np.sum([rung[:3] for rung in rungs], axis=0).tolist()
    # The rung before the largest has not yet given back all its memory when that one needs it.
    peak_bytes = top.peak_bytes + sum(rung.state_bytes for rung in lower[-1:])
    if not has_tolerance:  # Given caps run side by side, and the smaller ones end first.
        seconds, path_s = top.seconds + sum(rung.work_s for rung in lower) / hardware.cores, top.path_s
    cost = top._replace(seconds=seconds, work_s=work_s, path_s=path_s, peak_bytes=peak_bytes)
    may_miss = bool(ladder and has_tolerance and _may_miss(climb, ladder, study, truncations()[-1]))
    return JobCost(cost, study, truncations(), _describe_trials(study), may_miss)


def _may_miss(climb: Climb | None, ladder: Ladder, study: Study, finest: Truncation) -> bool:
    if climb and climb.tolerance_met is not None:
        return not climb.tolerance_met
    return finest.max_bond == ladder.max_bond and study.first_layer_cut_by(finest) is not None


def _describe_trials(study: Study) -> str:
    whole, last = study.whole_trials, study.trials[-1]
    parts = [f"whole runs up to {describe_limits(whole[-1].cap, whole[-1].threshold)}"] if whole else []
    furthest = max(study.trials, key=lambda trial: (trial.band_count, trial.cap, -trial.threshold))
    for trial in [last] if whole or furthest is last else [furthest, last]:
        if 0 < trial.band_count < len(study.bands.gates):
            limits = describe_limits(trial.cap, trial.threshold)
            parts.append(f"the first {study.bands.layers[trial.band_count]:,} layers at {limits}")
    return ", and ".join(parts) or "the program alone"


class Circumstances(NamedTuple):
    """What else a plan must know of its job."""

    gate_count: int
    compile_s: float
    program_bytes: int
    checkpoint_every_s: float | None
    saves_state: bool
    free_disk_bytes: float


def plan_of(job: JobCost, hardware: Hardware, given: Circumstances) -> Plan:
    cost, study, finest = job.cost, job.study, job.rungs[-1]
    seconds = given.compile_s + START_S + cost.seconds
    usable_cores = max(1, round(cost.work_s / max(cost.path_s, 1e-9)))
    node_count = hardware.node_count
    if hardware.machine_count > 1:  # Machines that it does not use hold nothing for it.
        node_count = min(node_count, math.ceil(usable_cores / hardware.threads / BUSY_ENOUGH))
    idle_bytes = HOST_BYTES * (not hardware.is_shared) + NODE_BYTES * node_count
    if job.worker_count:
        idle_bytes = NODE_BYTES * node_count + WORKER_BYTES * job.worker_count

    every_s = SHORTEST_INTERVAL_S if given.checkpoint_every_s is None else given.checkpoint_every_s
    state_count = (
        min(KEPT_MANIFESTS + 1, math.ceil(cost.seconds / max(every_s, 1e-3))) + 2 * given.saves_state
    )
    disk_bytes = min(2, hardware.machine_count) * (given.program_bytes + state_count * cost.state_bytes)

    header, widest = study.program.header, study.outlook(finest).dimensions.max()
    layer = study.first_layer_cut_by(finest)
    points = study.series_layers
    plan = Plan(
        seconds=round(seconds, 1),
        peak_bytes=int(idle_bytes + cost.peak_bytes),
        state_bytes=int(cost.state_bytes),
        usable_cores=usable_cores,
        disk_bytes=int(disk_bytes),
        least_bytes=int(idle_bytes + cost.least_bytes),
        core_seconds=round(cost.work_s, 1),
        cores=hardware.cores,
        where=hardware.name,
        caps=tuple(each.max_bond for each in job.rungs),
        thresholds=tuple(each.threshold for each in job.rungs if each.threshold),
        largest_bond=int(widest),
        cap_binds_at_layer=layer,
        cap_binds_at_point=int(np.searchsorted(points, layer)) if layer and points else None,
        gate_count=given.gate_count,
        depth=header.depth,
        symmetry=header.symmetry.describe(),
        route=_describe_route(header),
        basis=job.basis,
    )
    if plan.least_bytes <= hardware.memory_bytes < plan.peak_bytes:  # Its gates then take turns.
        plan = replace(plan, peak_bytes=int(hardware.memory_bytes))
    return replace(plan, warnings=tuple(_warnings(plan, job, hardware, given)))


def _warnings(plan: Plan, job: JobCost, hardware: Hardware, given: Circumstances) -> Iterator[str]:
    if job.cost.why_too_large:
        yield job.cost.why_too_large
    if job.may_miss:
        yield f"it may miss its tolerance with bonds of at most {plan.caps[-1]:,}"
    if plan.disk_bytes > given.free_disk_bytes:
        yield f"its checkpoints will not fit in the disk's free {spoken_size(given.free_disk_bytes)}"
    if job.study.given_start.is_out_of_reach:
        yield "the start state is too large to be tried here, so its bonds may grow less than planned"
    tried_cap = max((min(trial.cap, trial.dimensions.max()) for trial in job.study.whole_trials), default=0)
    if (
        not job.study.is_exact
        and plan.cap_binds_at_layer is None
        and plan.largest_bond > FAR_BEYOND_TRIALS * tried_cap
    ):
        yield "the time rests on a guess of how far the bonds will grow, and may be off by several times"


def _describe_route(header: Header) -> str:
    is_reordered = any(list(order) != sorted(order) for order in (header.start_order, header.qubit_order))
    parts = ["qubits in the compiler's order" if is_reordered else "qubits in the order given"]
    parts.append(f"{header.swap_count:,} swaps" if header.swap_count else "no swaps")
    if header.has_fans:
        parts.append("far phases as fans")
    if header.cone_letters:
        count = len(header.cones) or 1
        parts.append(f"{count:,} light cone{'s' * (count > 1)} on {header.held_count:,} sites")
    return ", ".join([*parts, f"{header.gate_count / max(1, header.depth):,.1f} gates in a layer"])
