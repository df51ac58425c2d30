"""What people are told about jobs, their runs, and machines."""

from bisect import bisect_left
from collections import Counter
from collections.abc import Container, Iterable, Mapping, Sequence
from itertools import chain
from typing import NamedTuple

from msgspec.structs import replace

from bondchain.protocol.cluster.backoff import Why
from bondchain.protocol.cluster.discards import with_cost_of_gone
from bondchain.protocol.cluster.disks import (
    count_apart,
    unformatted_machines,
    warning_of_unformatted,
    why_counted_as_one,
    why_foreign,
    why_standing_in,
    why_unformatted,
)
from bondchain.protocol.cluster.losses import is_believed_to_have, missing_warnings
from bondchain.protocol.cluster.racks import rack_warnings
from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.leader.binding import arithmetic_of, need_of
from bondchain.protocol.leader.drains import Drains
from bondchain.protocol.leader.queue import estimate_claim
from bondchain.protocol.ledger import Job, Ledger, Run, Saved, Spec, files_of
from bondchain.protocol.messages import profile
from bondchain.protocol.names import job_of, short_id
from bondchain.protocol.run.checkpoints import adopted_computed_s, restart_point
from bondchain.protocol.run.controller import Controller
from bondchain.protocol.run.participants import reports_on
from bondchain.protocol.run.progress import Progress, Stage
from bondchain.protocol.run.quarantine import why_quarantined, why_set_aside
from bondchain.protocol.run.stalls import (
    Stall,
    name_some,
    why_no_node_can_run,
    why_nothing_is_decided,
    why_silent,
)
from bondchain.protocol.run.timeline import cuts_of
from bondchain.protocol.timings import pace_of
from bondchain.results.arithmetic import within
from bondchain.results.members import ListOutline
from bondchain.results.result import Frame
from bondchain.schemas.status import MachineStatus, NodeStatus, Process, State, Status

# Times the work that has a pace. Beyond this, a job's time left would be a wild guess.
MOST_UNTIMED_WORK = 10
MOST_LONG_TASKS = 32  # In one status.

_WARNINGS_OF_MACHINES = {
    Why.DISK_FAILED: "the disk of {machine} is failing, so nothing is saved there: {detail}",
    Why.HUNG_DISK: "the disk of {machine} does not answer, so nothing is saved there: {detail}",
    Why.READ_HANGS: "the disk of {machine} does not answer, so work and copies go elsewhere: {detail}",
    Why.SLOW_DISK: "the disk of {machine} is slow, so new work and copies go elsewhere: {detail}",
    Why.FALSE_NAME: "{machine} names files that cannot be its own, so it is not listened to. Revoke it",
    Why.STARVED: "{machine} is starved of CPU time, so new work goes elsewhere: {detail}",
}


class Hearsay(NamedTuple):
    """What a coordinator that does not lead knows about who does."""

    why: str  # For people: why this is not the leader's word.
    is_led: bool = False  # Another coordinator leads or is about to, so runs go on.


def job_status(
    ledger: Ledger,
    name: str,
    roster: Roster,
    controllers: Mapping[str, Controller],
    stale: Hearsay | None = None,
    detail: bool = True,
) -> Status:
    """That of its main member's run, with the state, the nodes and the time left of the job as a whole."""
    job, runs = ledger.job(name), ledger.runs_in(name)
    # A list may have a thousand large members. Those that are done add only to its counts.
    done_members = [run for run in runs[1:] if job.spec.outline and run.phase == "done"]
    statuses = {
        run.id: run_status(run, ledger.saved[run.id], roster, controllers.get(run.id), stale, detail)
        for run in runs
        if run.id == name or not (job.spec.outline and run.phase == "done")
    }
    main = statuses[ledger.main_run(name).id]
    if arithmetic := arithmetic_of(job, runs[0]):
        main = replace(main, arithmetic=within(job.policy.scope_of_work, arithmetic))
    if not stale:
        main = replace(main, needs=need_of(job, runs[0], (ledger.saved[run.id] for run in runs), roster))
    if isinstance(job, Run):
        return with_cost_of_gone(main, ledger, name, roster)
    if job.spec.outline:
        furthest = Counter[tuple[int | None, int | None]]()  # The rungs of a circuit count only once.
        for run in runs:
            own = statuses[run.id].gates_done if run.id in statuses else run.final_gate_count
            furthest[_shot_of(run)] = max(furthest[_shot_of(run)], own)
        gates_done = furthest.total()
        # A group counts all its gates, also those of the shots that it leaves out.
        gates_done = max(0, gates_done - sum(each.gate_count for each in job.spec.outline.shots_apart))
        gates_done = min(gates_done, job.spec.gate_count)  # A point may have more than a typical one.
        members_done = main.members_done + sum(run.spec.inputs.shot is None for run in done_members)
        members_done -= _count_groups_that_wait(job.spec.outline, ledger.saved[name], runs)
        if (
            job.phase == "done" and job.spec.outline.wanted
        ):  # It was stopped, and the other runs do not count.
            members_done, gates_done = main.member_count, job.spec.gate_count
        main = replace(main, gates_done=gates_done, gate_count=job.spec.gate_count, members_done=members_done)
        main = replace(main, shots_done=_count_shots(members_done, ledger.saved[name], job.spec))
    unfinished = [each for each in statuses.values() if each.ended_at is None]
    at_work = unfinished[0] if unfinished and main.ended_at is not None else main
    state, reason = _job_state(job, unfinished, stale)
    if state == "running" and not unfinished and (stall := why_nothing_is_decided(roster)):
        state, reason = "paused", stall.reason
    if main.needs and not unfinished:  # A climb chooses its next cap only under its own arithmetic.
        stall = why_no_node_can_run(replace(runs[0], arithmetic=arithmetic), roster)
        state, reason = "paused", stall.reason if stall else reason
    if main.needs and job.is_being_extended:
        reason += f". `bondchain cancel {name}` ends only its extension, and brings back its finished result"
    ladder = job.spec.ladder
    may_go_higher = bool(ladder and ladder.tolerance)
    warnings = [each.warnings for each in unfinished]
    if detail and job.phase != "cancelled":  # The job still needs what its finished runs have saved.
        warnings += [_warnings_of_files(run, ledger.saved[run.id], roster) for run in runs]
    whole = replace(
        main,
        run=short_id(name),
        id=name,
        state=state,
        reason=reason,
        set_aside=next((each.set_aside for each in unfinished if each.set_aside), ""),
        phase=at_work.phase,
        phase_done=at_work.phase_done,
        long_tasks=at_work.long_tasks,
        time_left_s=_time_left_s(ledger, unfinished) if state == "running" else None,
        is_slowing=bool(unfinished and may_go_higher),
        unsaved_s=max(each.unsaved_s for each in statuses.values()),
        unreachable=_union(each.unreachable for each in unfinished),
        warnings=_union(warnings),
        nodes=_union(each.nodes for each in (main, *unfinished)),
        lenders=_union(each.lenders for each in unfinished),
        checkpoint_count=sum(run.checkpoint_count for run in runs),
        restart_count=sum(run.restart_count for run in runs),
        started_at=first_start(runs),
        ended_at=job.ended_at,
        ladder=ladder,
        climb=job.decision.climb,
    )
    return with_cost_of_gone(whole, ledger, name, roster)


def first_start(runs: Iterable[Run]) -> float | None:
    """When a job began. If all members of a list are large, its first run has nothing to begin."""
    return min((run.started_at for run in runs if run.started_at is not None), default=None)


def _job_state(job: Job, unfinished: Sequence[Status], stale: Hearsay | None) -> tuple[State, str]:
    """A job is paused if any of its runs is, and otherwise running if any is."""
    if job.phase != "staging" and job.phase != "active":
        return job.phase, job.reason
    if unfinished:
        told = min(unfinished, key=lambda each: ("paused", "running", "queued").index(each.state))
        return told.state, told.reason
    if stale and not stale.is_led:
        return "paused", stale.why
    return "paused" if job.reason else "running", job.reason  # It waits for its policy.


def _time_left_s(ledger: Ledger, unfinished: Sequence[Status]) -> float | None:
    """That of the slowest run that has a pace, stretched by the work of the runs that have none yet."""

    def work_left_s(status: Status) -> float:
        whole_s = estimate_claim(ledger.runs[status.id], ledger.saved[status.id]).work_left_s
        return whole_s * (1 - status.gates_done / max(1, status.gate_count))

    times_s = {each.id: each.time_left_s for each in unfinished if each.time_left_s is not None}
    timed_work_s = sum(work_left_s(each) for each in unfinished if each.id in times_s)
    other_work_s = sum(work_left_s(each) for each in unfinished if each.id not in times_s)
    if not times_s or other_work_s > MOST_UNTIMED_WORK * timed_work_s:
        return None
    return max(times_s.values()) * (1 + other_work_s / timed_work_s if other_work_s else 1)


def _union(groups: Iterable[tuple[str, ...]]) -> tuple[str, ...]:
    return tuple(dict.fromkeys(chain.from_iterable(groups)))


def run_status(
    run: Run,
    saved: Saved,
    roster: Roster,
    controller: Controller | None,
    stale: Hearsay | None = None,
    detail: bool = True,
) -> Status:
    """`stale` is given if this is not the leader's word. Without `detail`, the long fields stay empty."""
    plan, newest = run.plan, next(iter(saved.manifests), None)
    silent = tuple(name for name in (plan.participants if plan else ()) if not roster.responsive(name))
    if stale and stale.is_led and roster.is_outreached:
        silent = ()  # The silence may be our own. If the leader hears it too, the ledger has the reason.
    if controller:
        progress, stage = controller.progress, controller.stage(run, saved)
        stall = controller.stall or (controller.health.check_silence(plan) if plan else None)
    else:
        progress, stall = _progress_from_reports(run, roster), None
        stage = Stage("compiling" if run.phase == "staging" else None)
        if run.phase == "active" and not stale:
            stall = _why_not_begun(run, roster, silent)
            if not plan:  # It waits, and the reason in the ledger is from when it last had a controller.
                run = replace(run, reason="")
                stall = why_no_node_can_run(run, roster) or stall
        elif stale and silent:
            stall = Stall(f"no answer from {name_some(silent)}; {stale.why}", silent)
    if silent and not stall and run.phase == "active":  # A new leader has yet to judge their silence.
        stall = why_silent(roster, silent)
    if plan and not stall and (undecided := why_nothing_is_decided(roster)):
        stall = None if any(each.busy for each in reports_on(run, roster).values()) else undecided
    state, reason = _state(run, roster, stall, stale)
    if roster.store_room.stops_runs and run.phase == "active" and not stale:
        state, reason = "paused", roster.store_room.shortage
    warnings: tuple[str, ...] = ()
    if detail and run.phase == "active":
        warnings = _warnings(run, saved, roster, controller)
    elif detail and run.phase != "cancelled":
        warnings = _warnings_of_files(run, saved, roster)
    gates_done = max(progress.gates_done, newest.gate_index if newest else 0)
    outline = run.spec.outline
    if not plan and not outline:  # What a lost attempt had done beyond its checkpoint is gone.
        gates_done = newest.gate_index if newest else 0
    members_done = _count_small_members(saved, outline) if outline else 0
    if outline and (members_done or saved.begun) and not controller:  # Only that knows each member's gates.
        whole_count = members_done - sum(each.member_count for each in saved.begun)
        gates_done = run.spec.gate_count * whole_count // max(1, _wanted_count(outline) - len(outline.large))
        gates_done = min(run.spec.gate_count, gates_done + sum(each.gates_done for each in saved.begun))
    if run.phase in ("cancelled", "failed"):
        gates_done = max(gates_done, run.gates_when_ended)
    is_untouched = not (
        gates_done or run.spec.inputs.start or (run.ended_at and run.attempt) or saved.is_read
    )
    knows_state = not outline and (is_untouched or bool(plan and progress.is_measured))
    layout = plan.layout if plan and detail and not outline else None  # That of batches is only a stand-in.
    holders = {_holders_in_sight(roster, name, saved.copies[name]) for name in files_of(saved.manifests[:1])}
    status = Status(
        run=short_id(run.id),
        id=run.id,
        stray_count=len(roster.strays.holders),
        name=run.spec.name,
        owner=run.spec.owner,
        state=state,
        reason=reason,
        set_aside=why_set_aside(run.failure_history) if run.phase == "active" else "",
        phase=stage.phase,
        phase_done=stage.done,
        time_left_s=stage.left_s if state == "running" else None,
        gates_done=run.final_gate_count if run.phase == "done" else gates_done,
        gate_count=run.spec.gate_count,
        saved_gate_index=newest.gate_index if newest else None,
        saved_on_machines=min((count_apart(roster, each) for each in holders), default=0),
        unsaved_s=_unsaved_s(run, saved, controller),
        unreachable=stall.unreachable if stall else (),
        processes=node_processes(roster) if detail else (),
        warnings=warnings,
        stale=bool(stale),
        priority=run.spec.tuning.priority,
        site_count=run.spec.site_count,
        max_bond=run.spec.inputs.truncation.max_bond,
        largest_bond=int(progress.bonds.max()) if knows_state else 0,
        truncation_error=float(progress.discarded.sum()),
        log_fidelity_pessimistic=progress.log_fidelity_pessimistic if knows_state else None,
        bonds=profile(progress.bonds) if layout and knows_state else (),
        cuts=cuts_of(layout) if layout else (),
        nodes=tuple(plan.layout.by_node) if plan else (),
        point_count=len(saved.points),
        attempt=run.attempt,
        checkpoint_count=run.checkpoint_count,
        arithmetic=run.arithmetic,
        submitted_at=run.submitted_at,
        started_at=run.started_at,
        ended_at=run.ended_at,
        restart_count=run.restart_count,
        nodes_reason=controller.nodes_reason if controller and plan else "",
        swings=tuple(cut.swing for cut in layout.cuts) if layout else (),
        member_count=_wanted_count(outline) if outline else 0,
        members_done=members_done,
        shot_count=_shot_count(run.spec),
        shots_done=_count_shots(members_done, saved, run.spec),
        long_tasks=tuple(progress.long_tasks[:MOST_LONG_TASKS]) if layout else (),
        lenders=plan.layout.members if plan else (),
    )
    return with_last_frame(status, controller.timeline.frames) if controller and not knows_state else status


def _holders_in_sight(roster: Roster, name: str, named: tuple[str, ...]) -> tuple[str, ...]:
    """Those that the ledger names, while they can be believed to have the file, or else others that list it.

    A coordinator that does not lead sees no disk, and has only the ledger to go by.
    """
    believed = tuple(each for each in named if not roster.term or is_believed_to_have(roster, each, name))
    if believed == named:
        return named
    listers = (copy.machine for copy in roster.machines.places(name) if roster.machines.counts(copy.machine))
    return tuple(dict.fromkeys([*believed, *listers]))[: len(named)]


def _count_small_members(saved: Saved, outline: ListOutline) -> int:
    """Of those that are saved. A batch's range may include large ones."""
    large, batches = sorted(outline.large), [each.batch for each in saved.batches]
    if outline.wanted:
        return sum(outline.wants(at) and at not in outline.large for each in batches for at in range(*each))
    return sum(each.member_count for each in saved.begun) + sum(
        stop - first - (bisect_left(large, stop) - bisect_left(large, first)) for first, stop in batches
    )


def _wanted_count(outline: ListOutline) -> int:
    return len(outline.wanted_members) if outline.wanted else outline.member_count


def _shot_count(spec: Spec) -> int:
    if not (spec.outline and spec.outline.shot_counts):
        return 0
    return spec.shot_count if spec.outline.wanted else spec.outline.shot_counts[0]


def _count_shots(members_done: int, saved: Saved, spec: Spec) -> int | None:
    """Of one circuit. Until shots are added, its groups are all of one size but for the last."""
    if not ((outline := spec.outline) and outline.is_one_circuit and outline.shot_counts):
        return None
    if outline.wanted:
        shots, numbers = outline.shots_by_member(spec.inputs.added_shots), outline.wanted_members
        ended = {at for each in saved.batches for at in range(*each.batch)}
        return sum(len(shots[at]) for at in numbers if at in ended or members_done == len(numbers))
    (shot_count, group_size), group_count = outline.shot_counts, outline.member_count
    is_last_saved = any(each.batch.stop == group_count for each in saved.batches)
    return max(0, members_done * group_size - is_last_saved * (group_count * group_size - shot_count))


def _shot_of(run: Run) -> tuple[int | None, int | None]:
    return run.spec.inputs.member, run.spec.inputs.shot


def _count_groups_that_wait(outline: ListOutline, saved: Saved, runs: Sequence[Run]) -> int:
    """Those that are saved, but for a shot that was set apart."""
    done_shots = {_shot_of(run) for run in runs if run.phase == "done"}
    done_shots -= {_shot_of(run) for run in runs if run.phase in ("active", "failed")}
    groups = {each.member for each in outline.shots_apart if (each.member, each.shot) not in done_shots}
    return sum(any(group in range(*each.batch) for each in saved.batches) for group in groups)


def _progress_from_reports(run: Run, roster: Roster) -> Progress:
    """For a run with no controller. With no attempt it has no reports, and the shortest chain will do."""
    progress = Progress(run.spec.site_count if run.plan else 2, 0, (), 0.0)
    progress.absorb(reports_on(run, roster))
    return progress


def _state(run: Run, roster: Roster, stall: Stall | None, stale: Hearsay | None) -> tuple[State, str]:
    """And the reason for it."""
    if run.phase == "staging":
        way_out = "If the submission has ended with an error, send it again or cancel it"
        return (
            "queued",
            f"not confirmed until its circuit is on {roster.machines.copy_count} machines. {way_out}",
        )
    if run.phase != "active":
        return run.phase, run.reason
    if stale and not stale.is_led:
        return "paused", stale.why
    if stall or run.reason:
        return "paused", stall.reason if stall else run.reason
    if run.plan:
        return "running", ""
    if run.held:
        return "paused", "suspended on request; `bondchain resume` lets it go on"
    if run.failure_history.is_set_aside:
        return "paused", why_set_aside(run.failure_history)
    if run.failure_history.is_quarantined:
        return "queued", "waiting for nodes of its own"
    return "queued", "suspended to make room" if run.attempt else "waiting for nodes"


def with_last_frame(status: Status, frames: Sequence[Frame] | None) -> Status:
    """For a run that no node reports on: as it was last known. With no frame, its state stays unknown.

    `frames` is None if the run is done, and the frame of its end cannot be had.
    """
    if frames is None:
        warning = "its largest bond and truncation error are unknown while its last reading is out of reach"
        return replace(status, warnings=(*status.warnings, warning))
    if not frames:
        return status
    last = frames[-1]
    largest = max(last.bonds, default=1)
    return replace(
        status,
        # Earlier releases have kept only the frames of a cancelled run.
        gates_done=status.gates_done or (last.gates_done if status.state == "cancelled" else 0),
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
    machines: Iterable[MachineStatus],
    runs: Iterable[Run],
    copies: Counter[str],
    expected: Iterable[str],
    drains: Drains,
) -> list[MachineStatus]:
    """Add what the ledger still expects of each machine.

    One that this coordinator has never heard from is added too, if it holds copies or is `expected`.
    """
    participants = {name for run in runs if run.plan for name in run.plan.participants}
    known = {each.name: each for each in machines}
    unheard = {*copies, *expected} - known.keys()
    known |= {name: MachineStatus(name, "serving", False, "", ()) for name in sorted(unheard)}

    def completed(machine: MachineStatus) -> MachineStatus:
        is_idle = participants.isdisjoint(node.name for node in machine.nodes)
        return drains.describe(replace(machine, copy_count=copies[machine.name]), is_idle)

    return list(map(completed, known.values()))


def node_processes(roster: Roster) -> tuple[Process, ...]:
    """Only those that answer: the pid of one that does not may be somebody else's by now."""
    nodes = sorted(
        (node.identity for name, node in roster.nodes.items() if roster.responsive(name)),
        key=lambda who: _in_natural_order(who.name),
    )
    return tuple(Process(who.name, "node", who.pid, who.machine, who.data_dir) for who in nodes)


def machine_statuses(roster: Roster, visible: Container[str] | None = None) -> list[MachineStatus]:
    """If `visible` is given, no other jobs are named."""
    nodes: dict[str, list[NodeStatus]] = {name: [] for name in [*roster.machines, *roster.declared.states]}
    for name, node in sorted(roster.nodes.items(), key=lambda item: _in_natural_order(item[0])):
        who, responsive = node.identity, roster.responsive(name)
        jobs = dict.fromkeys(map(job_of, node.runs if responsive else ()))
        nodes[who.machine].append(
            NodeStatus(
                name,
                who.threads,
                node.memory_bytes,
                who.arithmetic,
                responsive,
                tuple(short_id(job) for job in jobs if visible is None or job in visible),
                node.report.busy_s,
                node.report.link,
                node.report.lent_s,
                pace_of(node.report.timings),
            )
        )
    disk_errors = {name: why_unformatted(roster.machines[name]) for name in unformatted_machines(roster)}
    disk_errors |= roster.backoff.details(Why.READ_HANGS)
    disk_errors |= roster.backoff.details(Why.HUNG_DISK) | roster.backoff.details(Why.DISK_FAILED)
    foreign = (name for name, machine in roster.machines.items() if machine.is_foreign)
    disk_errors |= dict.fromkeys(foreign, "its data folder belongs to another store")
    return [
        MachineStatus(
            name,
            roster.declared.states.get(name, "serving"),
            any(node.responsive for node in own),
            disk_errors.get(name, ""),
            tuple(own),
            roster.machines.is_guest(name),
            rack=roster.machines.rack(name),
        )
        for name, own in sorted(nodes.items(), key=lambda item: _in_natural_order(item[0]))
        if own or not roster.machines.is_guest(name)
    ]


def _in_natural_order(name: str) -> tuple[int, str]:
    """n9 comes before n10."""
    return len(name), name


def _why_not_begun(run: Run, roster: Roster, silent: tuple[str, ...]) -> Stall | None:
    """The leader manages a run only once it has the program. Usually that takes no time worth telling of."""
    is_at_hand = all(roster.machines.places(name) for name in run.program_and_request)
    own = roster.own_machine
    is_here = all(roster.machines.has(own, name) for name in run.program_and_request)
    wants_nodes = run.plan or not (run.held or run.failure_history.is_set_aside)
    if wants_nodes and is_at_hand and not is_here and roster.takes_no_writes(own):
        return Stall(f"the leader needs the run's circuit on {own}, whose disk is full or failing", silent)
    may_be_at_hand = is_at_hand or any(map(roster.machines.is_listing, roster.machines))
    if may_be_at_hand or roster.is_term_young:
        return None
    return Stall(
        "the leader cannot get at the run's circuit. Bring back the machines that are down, or declare "
        "those that are lost for good with `bondchain machine gone NAME`",
        silent,
    )


def _warnings_of_files(run: Run, saved: Saved, roster: Roster) -> tuple[str, ...]:
    """These hold for as long as the run is kept."""
    of_disks = filter(
        None,
        [
            roster.strays.warning(),
            why_foreign(roster),
            why_standing_in(roster),
            warning_of_unformatted(roster),
            why_counted_as_one(roster),
        ],
    )
    return *rack_warnings(saved, roster), *missing_warnings(saved, roster), *of_disks


def _unsaved_s(run: Run, saved: Saved, controller: Controller | None) -> float:
    if controller:
        return controller.unsaved_s(run, saved)
    has_work_clock = run.plan is not None and not run.spec.inputs.is_in_batches
    return max(0.0, adopted_computed_s(run) - restart_point(saved).computed_s) if has_work_clock else 0.0


def _warnings(run: Run, saved: Saved, roster: Roster, controller: Controller | None) -> tuple[str, ...]:
    warnings = [
        warning.format(machine=name, detail=detail)
        for why, warning in _WARNINGS_OF_MACHINES.items()
        for name, detail in roster.backoff.details(why).items()
    ]
    aside = {who.machine: who.name for who in roster.identities(roster.outages.aside())}
    warnings += [roster.outages.warning(node, machine) for machine, node in aside.items()]
    if roster.links.are_workers_apart:
        warnings.append("the workers cannot reach each other, so each run keeps to one machine if it fits")
    if controller and run.plan and (slow := controller.health.link_waits.warning(run.attempt)):
        warnings.append(slow)
    if controller and run.plan:
        warnings += controller.room_warnings(run, saved)
    if run.failure_history.is_quarantined:
        why = why_quarantined(run.failure_history)
        warnings.append(f"the run is kept apart from other runs until it has got past this: {why}")
    if low_on_memory := [name for name, node in roster.nodes.items() if node.report.is_low_on_memory]:
        warnings.append(
            f"other programs have taken the memory of {name_some(low_on_memory)}, so work goes elsewhere"
        )
    identities = [node.identity for node in roster.nodes.values() if node.identity.threads]
    if unlike := sorted({who.machine for who in identities if run.arithmetic not in (None, who.arithmetic)}):
        warnings.append(
            f"kept out, because their arithmetic gives other bits: {', '.join(unlike)}. "
            "Give all machines the same bondchain and NumPy, and the same OPENBLAS_CORETYPE "
            "(Haswell suits any recent Intel or AMD)"
        )
    if (
        roster.term
        and len(roster.machines.storage_machines()) < roster.machines.copy_count
        and roster.machines
    ):
        warnings.append(
            f"no checkpoint can be saved until {roster.machines.copy_count} machines are reachable"
        )
    warnings += _warnings_of_files(run, saved, roster)
    bound_s = run.spec.tuning.max_unsaved_s
    if _unsaved_s(run, saved, controller) > bound_s:
        why = controller.why_unsaved(run, saved) if controller else "a new leader is taking the run over"
        warnings.append(f"more than {bound_s:g} s of work is not saved: {why}")
    return tuple(warnings)
