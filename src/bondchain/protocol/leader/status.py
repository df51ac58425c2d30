"""What people are told about runs and machines."""

from collections import Counter
from collections.abc import Container, Iterable, Sequence

from msgspec.structs import replace

from bondchain.protocol.cluster.backoff import Why
from bondchain.protocol.cluster.racks import rack_warnings
from bondchain.protocol.cluster.roster import SILENT_AFTER_S, Roster
from bondchain.protocol.ledger import Run, Saved
from bondchain.protocol.run.controller import RunController
from bondchain.protocol.run.participants import reports_on
from bondchain.protocol.run.progress import Progress, Stage
from bondchain.protocol.run.quarantine import why_quarantined
from bondchain.protocol.run.stalls import Stall, why_no_node_can_run
from bondchain.protocol.run.timeline import cuts_of, profile
from bondchain.results.result import Frame
from bondchain.schemas.status import (
    MachineStatus,
    NodeStatus,
    Process,
    State,
    Status,
)

_WARNINGS_OF_MACHINES = {
    Why.DISK_FAILED: "the disk of {machine} is failing, so nothing is saved there: {detail}",
    Why.SLOW_DISK: "the disk of {machine} is slow, so new work and copies go elsewhere: {detail}",
    Why.STARVED: "{machine} is starved of CPU time, so new work goes elsewhere: {detail}",
}


def run_status(
    run: Run,
    saved: Saved,
    roster: Roster,
    controller: RunController | None,
    stale: str = "",
    detail: bool = True,
) -> Status:
    """`stale` says why this is not the leader's word. Without `detail`, the long fields stay empty."""
    plan, newest = run.plan, next(iter(saved.manifests), None)
    if controller:
        progress, stall = controller.progress, controller.stall
        stall = stall or (controller.health.check_silence(plan) if plan else None)
    else:
        progress, stall = Progress(run.spec.site_count if plan else 2, 0, (), 0.0), None
        progress.absorb(reports_on(run, roster))
    silent = tuple(name for name in (plan.participants if plan else ()) if not roster.responsive(name))
    if not controller and run.phase == "active" and not stale:
        stall = _why_not_begun(run, roster, silent)
        if not plan:  # It waits, and the reason in the ledger is from when it last had a controller.
            run, stall = replace(run, reason=""), why_no_node_can_run(run, roster) or stall
    state, reason = _state(run, roster, stall, stale)
    stage = (
        controller.stage(run, saved) if controller else Stage("compiling" if run.phase == "staging" else None)
    )
    gates_done = max(progress.gates_done, newest.gate_index if newest else 0)
    return Status(
        run=run.id,
        name=run.spec.name,
        owner=run.spec.owner,
        state=state,
        reason=reason,
        phase=stage.phase,
        phase_done=stage.done,
        time_left_s=stage.left_s if state == "running" else None,
        is_slowing=stage.is_slowing,
        gates_done=run.spec.gate_count if run.phase == "done" else gates_done,
        gate_count=run.spec.gate_count,
        saved_gate_index=newest.gate_index if newest else None,
        saved_on_machines=min(len(saved.copies[shard.file]) for shard in newest.shards) if newest else 0,
        unsaved_s=controller.unsaved_s(run, saved) if controller else 0.0,
        unreachable=stall.unreachable if stall else silent if stale else (),
        processes=node_processes(roster) if detail else (),
        warnings=(*_warnings(run, roster), *_saving_warnings(run, saved, roster, controller))
        if detail and run.phase == "active"
        else (),
        stale=bool(stale),
        priority=run.spec.tuning.priority,
        site_count=run.spec.site_count,
        max_bond=run.spec.inputs.truncation.max_bond,
        largest_bond=int(progress.bonds.max()),
        truncation_error=float(progress.discarded.sum()),
        log_fidelity_pessimistic=progress.log_fidelity_pessimistic,
        bonds=profile(progress.bonds) if plan and detail else (),
        cuts=cuts_of(plan.layout) if plan and detail else (),
        nodes=tuple(plan.layout.by_node) if plan else (),
        point_count=len(saved.points),
        attempt=run.attempt,
        checkpoint_count=run.checkpoint_count,
        arithmetic=run.arithmetic,
        submitted_at=run.submitted_at,
        started_at=run.started_at,
        ended_at=run.ended_at,
        restart_count=run.restart_count,
        ladder=run.spec.ladder,
        climb=run.climb,
        nodes_reason=controller.balancer.nodes_reason if controller and plan else "",
        swings=tuple(cut.swing for cut in plan.layout.cuts) if plan and detail else (),
    )


def _state(run: Run, roster: Roster, stall: Stall | None, stale: str) -> tuple[State, str]:
    """And the reason for it."""
    if run.phase == "staging":
        return "queued", f"not confirmed until its circuit is on {roster.copy_count} machines"
    if run.phase != "active":
        return run.phase, run.reason
    if stale or stall or run.reason:
        return "paused", stale or (stall.reason if stall else run.reason)
    if run.plan:
        return "running", ""
    if run.held:
        return "paused", "suspended on request; `bondchain resume` lets it go on"
    if run.failure_history.is_quarantined:
        return "queued", "waiting for nodes of its own"
    return "queued", "suspended to make room" if run.attempt > run.earlier_attempts else "waiting for nodes"


def with_last_frame(status: Status, frames: Sequence[Frame]) -> Status:
    """For a run that no node reports on: as it was at its last checkpoint, or at its end."""
    if not frames:
        return status
    last = frames[-1]
    largest = max(last.bonds, default=1)
    return replace(
        status,
        largest_bond=largest,
        truncation_error=last.truncation_error,
        log_fidelity_pessimistic=last.log_fidelity_pessimistic,
        bonds=last.bonds,
    )


def on_one_file_system(status: Status) -> Status:
    """Machines whose folders fail together must not pass for two."""
    if status.saved_on_machines < 2:
        return status
    warning = "both copies of what is saved are on one shared file system, and only as safe as it is"
    return replace(status, saved_on_machines=1, warnings=(*status.warnings, warning))


def with_duties(
    machines: Iterable[MachineStatus], runs: Iterable[Run], copies: Counter[str]
) -> list[MachineStatus]:
    """Add what the ledger still expects of each machine. One that is silent but holds copies is added too."""
    participants = {name for run in runs if run.plan for name in run.plan.participants}
    known = {each.name: each for each in machines}
    known |= {name: MachineStatus(name, "serving", False, "", ()) for name in sorted(copies.keys() - known)}

    def is_drained(machine: MachineStatus) -> bool:
        is_idle = participants.isdisjoint(node.name for node in machine.nodes)
        return machine.state == "draining" and is_idle and not copies[machine.name]

    return [replace(each, copy_count=copies[name], drained=is_drained(each)) for name, each in known.items()]


def node_processes(roster: Roster) -> tuple[Process, ...]:
    """Only those that answer: the pid of one that does not may be somebody else's by now."""
    nodes = sorted(
        (node.identity for name, node in roster.nodes.items() if roster.responsive(name)),
        key=lambda who: (len(who.name), who.name),
    )
    return tuple(Process(who.name, "node", who.pid, who.machine, who.data_dir) for who in nodes)


def machine_statuses(roster: Roster, visible: Container[str] | None = None) -> list[MachineStatus]:
    """If `visible` is given, no other runs are named."""
    nodes: dict[str, list[NodeStatus]] = {name: [] for name in [*roster.machines, *roster.declared]}
    for name, node in sorted(roster.nodes.items(), key=lambda item: (len(item[0]), item[0])):
        who, responsive = node.identity, roster.responsive(name)
        nodes[who.machine].append(
            NodeStatus(
                name,
                who.threads,
                node.memory_bytes,
                who.arithmetic,
                responsive,
                tuple(run for run in node.runs if responsive and (visible is None or run in visible)),
                node.report.busy_s,
                node.report.link,
            )
        )
    disk_errors = roster.backoff.details(Why.DISK_FAILED)
    return [
        MachineStatus(
            name,
            roster.declared.get(name, "serving"),
            any(node.responsive for node in own),
            disk_errors.get(name, ""),
            tuple(own),
            roster.is_guest(name),
            rack=roster.rack(name),
        )
        for name, own in sorted(nodes.items(), key=lambda item: (len(item[0]), item[0]))
        if own or not roster.is_guest(name)
    ]


def _why_not_begun(run: Run, roster: Roster, silent: tuple[str, ...]) -> Stall | None:
    """The leader manages a run only once it has the program. Usually that takes no time worth telling of."""
    is_at_hand = all(roster.places(name) for name in run.program_and_request)
    may_be_at_hand = is_at_hand or any(map(roster.is_listing, roster.machines))
    if (may_be_at_hand and not silent) or roster.clock.now_s - roster.led_since_s < SILENT_AFTER_S:
        return None
    return Stall(
        "the leader cannot get at the run's circuit. Bring back the machines that are down, or declare "
        "those that are lost for good with `bondchain machine gone NAME`",
        silent,
    )


def _saving_warnings(run: Run, saved: Saved, roster: Roster, controller: RunController | None) -> list[str]:
    warnings, bound_s = rack_warnings(saved, roster), run.spec.tuning.max_unsaved_s
    if controller and controller.unsaved_s(run, saved) > bound_s:
        warnings.append(f"more than {bound_s:g} s of work is not saved: {controller.why_unsaved(run, saved)}")
    return warnings


def _warnings(run: Run, roster: Roster) -> tuple[str, ...]:
    warnings = [
        warning.format(machine=name, detail=detail)
        for why, warning in _WARNINGS_OF_MACHINES.items()
        for name, detail in roster.backoff.details(why).items()
    ]
    if roster.links.are_workers_apart:
        warnings.append("the workers cannot reach each other, so each run keeps to one machine if it fits")
    if run.failure_history.is_quarantined:
        why = why_quarantined(run.failure_history)
        warnings.append(f"the run is kept apart from other runs until it has got past this: {why}")
    if low_on_memory := [name for name, node in roster.nodes.items() if node.report.is_low_on_memory]:
        warnings.append(
            f"other programs have taken the memory of {', '.join(low_on_memory)}, so work goes elsewhere"
        )
    identities = [node.identity for node in roster.nodes.values() if node.identity.threads]
    if unlike := sorted({who.machine for who in identities if run.arithmetic not in (None, who.arithmetic)}):
        warnings.append(
            f"kept out, because their arithmetic gives other bits: {', '.join(unlike)}. "
            "Give all machines the same bondchain, NumPy and SciPy, and the same OPENBLAS_CORETYPE "
            "(Haswell suits any recent Intel or AMD)"
        )
    if roster.term and len(roster.storage_machines()) < roster.copy_count and roster.machines:
        warnings.append(f"no checkpoint can be saved until {roster.copy_count} machines are reachable")
    return tuple(warnings)
