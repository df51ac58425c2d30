"""Is an attempt healthy, should it wait, or must it be given up?

Giving up is always safe, since attempts are fenced off from each other; a wrong suspicion only costs time.
Patience doubles after each stall, so that a run which is merely far slower than we think still gets through.
"""

from collections import Counter
from dataclasses import dataclass, replace

from bondchain.protocol.cluster.backoff import Why
from bondchain.protocol.cluster.replication import SLOWEST_COPY_BYTES_PER_S
from bondchain.protocol.cluster.roster import SILENT_AFTER_S, Roster
from bondchain.protocol.files import size_of
from bondchain.protocol.ledger import AttemptPlan, Run
from bondchain.protocol.messages import RunReport
from bondchain.protocol.placement.speeds import Worker
from bondchain.protocol.run.fallback import Fallback
from bondchain.protocol.run.progress import Progress
from bondchain.protocol.run.quarantine import Loss

SLOWEST_LOAD_BYTES_PER_S = 5e6
SLOWEST_LOAD_SITES_PER_S = 1000  # However small they are.
TELL_OF_IDLENESS_S = SILENT_AFTER_S + 0.5  # By then a silent node or link has shown, if that is the cause.
AVOID_FOR_PATIENCES = 6  # Whoever an attempt was given up for.
COPY_PATIENCES = 4  # A finished reading is given so many more, to try one machine after another.


@dataclass(frozen=True)
class Stall:
    reason: str
    unreachable: tuple[str, ...] = ()
    give_up: bool = False
    loss: Loss | None = None  # Set if the attempt is given up for something that the run may have caused.


class HealthCheck:
    def __init__(self, run: str, roster: Roster) -> None:
        self._run, self._roster = run, roster
        self._timeout_count = 0
        self._signs_of_life: object = None
        # The last life of each participant that got anything done.
        self._steps: dict[str, tuple[int, int]] = {}
        self._alive_s = self._checked_s = 0.0
        self._busy_s = 0.0  # How much of the time since the last sign of life some node was busy.
        self._cut_since_s: dict[tuple[str, str], float] = {}
        self._loaded_s: dict[tuple[str, int, int], float] = {}  # By name, attempt and when it joined.

    @property
    def patience_s(self) -> float:
        return self._roster.grace_s * 2.0**self._timeout_count

    def shorten_patience(self) -> None:
        """A checkpoint was saved, so the run does get through."""
        self._timeout_count = max(0, self._timeout_count - 1)

    def check(
        self, plan: AttemptPlan, reports: dict[str, RunReport], progress: Progress, excused: bool
    ) -> Stall | None:
        """`excused`: the attempt is known to be waiting for something that a restart would not bring."""
        unanswered = _unanswered_links(reports)
        just_loaded = self._just_loaded(plan, reports)
        cut = [(name, peer) for name, peer in unanswered if peer not in just_loaded]
        stall = self._check_nodes(plan, reports) or self._check_links(cut)
        excused |= len(cut) < len(unanswered)  # The answers that a load has held up are on their way.
        # Participants that come and go with nothing done are no sign of life: cuts move during a stall too.
        for name, report in reports.items():
            participant = plan.participants[name]
            if steps := report.finished_tasks + (report.loaded and participant.loads[1] > 0):
                self._steps[name] = participant.joined, steps
        signs = plan.attempt, progress.gates_done, dict(self._steps)
        now_s = self._roster.clock.now_s
        late = tuple(name for name in plan.participants if name not in reports or not reports[name].loaded)
        excused &= not late  # Sites that were sent to a participant that cannot load wait for it for ever.
        step_s, self._checked_s = now_s - self._checked_s, now_s
        if stall or excused or signs != self._signs_of_life:
            self._signs_of_life, self._alive_s, self._busy_s = signs, now_s, 0.0
            return stall
        if any(report.busy for report in reports.values()):
            # This is not idle time, but nor does it undo any: a node is also busy when it merely moves sites.
            self._busy_s += step_s
            return None

        return self._check_idleness(plan, reports, progress, late)

    def _just_loaded(self, plan: AttemptPlan, reports: dict[str, RunReport]) -> set[str]:
        """A participant answers no peer while it loads, so its time to answer begins when we see it
        loaded.
        """
        clock = self._roster.clock
        lives = (
            (name, plan.attempt, plan.participants[name].joined) for name in reports if reports[name].loaded
        )
        self._loaded_s = {life: self._loaded_s.get(life, clock.now_s) for life in lives}
        return {life[0] for life, at_s in self._loaded_s.items() if clock.now_s - at_s < SILENT_AFTER_S}

    def _check_idleness(
        self, plan: AttemptPlan, reports: dict[str, RunReport], progress: Progress, late: tuple[str, ...]
    ) -> Stall | None:
        """No node computes. People soon hear what is awaited, however long it is then waited for."""
        idle_s = self._roster.clock.waited_s(self._alive_s) - self._busy_s
        if idle_s <= TELL_OF_IDLENESS_S:
            return None
        moving_s = progress.state_bytes / SLOWEST_LOAD_BYTES_PER_S / len(plan.participants)
        suspects = late
        if late:
            idle_s -= moving_s + len(progress.clocks) / SLOWEST_LOAD_SITES_PER_S / len(plan.participants)
            if idle_s <= max(TELL_OF_IDLENESS_S, self._roster.grace_s / 2):
                return None
            reason, more_s = f"{_listed(late)} cannot load the run's files", 0.0
        elif suspects := tuple(name for name, report in reports.items() if report.is_writing_point):
            reason, more_s = f"a reading waits for the disk of {self._machines_of(suspects)}", moving_s
        elif suspects := tuple(name for name, report in reports.items() if report.points):
            reason = f"a reading on {self._machines_of(suspects)} waits for another machine to fetch a copy"
            size_bytes = max(size_of(point.file) for name in suspects for point in reports[name].points)
            more_s = COPY_PATIENCES * (self.patience_s + size_bytes / SLOWEST_COPY_BYTES_PER_S)
        else:
            reason, more_s = _why_all_wait(plan, reports), moving_s
        if idle_s > 2 * self.patience_s + more_s:
            return self._time_out(reason, suspects)
        return Stall(reason, late)

    def check_loading(
        self, plan: AttemptPlan, reports: dict[str, RunReport], progress: Progress, workers: list[Worker]
    ) -> Stall | None:
        """A small state that is still loading through a slow or failing disk is loaded sooner elsewhere."""
        roster = self._roster
        if progress.state_bytes > SLOWEST_LOAD_BYTES_PER_S or not workers:
            return None
        for name, participant in plan.participants.items():
            if participant.loads[1] and name in reports and not reports[name].loaded:
                machine = roster.nodes[name].identity.machine
                for why, ailment in (Why.DISK_FAILED, "failing"), (Why.SLOW_DISK, "slow"):
                    if roster.backoff.holds(machine, why) and all(each.name != name for each in workers):
                        return Stall(f"the disk of {machine} is {ailment}", give_up=True)
        return None

    def _machines_of(self, names: tuple[str, ...]) -> str:
        return _listed(tuple(sorted({self._roster.nodes[name].identity.machine for name in names})))

    def _check_nodes(self, plan: AttemptPlan, reports: dict[str, RunReport]) -> Stall | None:
        roster = self._roster
        for name, participant in plan.participants.items():
            node = roster.nodes.get(name)
            if node and node.identity.incarnation != participant.incarnation and roster.responsive(name):
                return self._restarted(name, participant.incarnation)
            if name in reports and (failure := reports[name].failure):
                loss = None if failure.kind == "disk" else Loss(name, failure)
                return Stall(f"{name}: {failure.text}", give_up=True, loss=loss)
            if name in reports and node and node.report.stuck:
                return replace(self._time_out(f"{name} answers, but makes no progress", ()), loss=Loss(name))
        return self.check_silence(plan)

    def _restarted(self, name: str, incarnation: int) -> Stall:
        """If the node died in another run's task and in none of ours, this run is only a bystander."""
        death = self._roster.nodes[name].report.last_death
        if death is None or death.incarnation != incarnation or not death.places:
            loss: Loss | None = Loss(name)
        else:
            failure = death.failure_of(self._run)
            loss = Loss(name, failure) if failure else None
        return Stall(f"{name} was restarted", give_up=True, loss=loss)

    def check_silence(self, plan: AttemptPlan) -> Stall | None:
        """Changes nothing, so a status can ask while the leader waits for a slow store."""
        roster = self._roster
        silent = tuple(name for name in plan.participants if roster.silence_s(name) >= SILENT_AFTER_S)
        if not silent:
            return None
        machines = (roster.nodes[name].identity.machine for name in silent if name in roster.nodes)
        if revoked := next(filter(roster.is_revoked, machines), None):
            return Stall(f"{revoked} was revoked", silent, give_up=True)  # The run is not to blame.
        give_up = any(map(roster.is_lost, silent))
        return Stall(
            f"no answer from {_listed(silent)}", silent, give_up, Loss(silent[0]) if give_up else None
        )

    def _check_links(self, links: list[tuple[str, str]]) -> Stall | None:
        """A cut is timed from when we first see it: with no leader, a peer may only have lacked the plan."""
        now_s, known = self._roster.clock.now_s, self._cut_since_s
        self._cut_since_s = cut = {link: known.get(link, now_s - SILENT_AFTER_S) for link in links}
        self._note_broken([link for link in cut if link not in known])
        if not cut:
            return None
        failure_tracker = Counter([peer for _, peer in cut] + [name for name, _ in cut])
        [(suspect, _)] = failure_tracker.most_common(1)
        others = sorted({name for link in cut if suspect in link for name in link} - {suspect})
        reason = f"{suspect} is cut off from {_listed(tuple(others))}"
        cut_s = self._roster.clock.waited_s(min(cut.values()))
        if cut_s > self._roster.grace_s + SILENT_AFTER_S * (2**self._timeout_count - 1):
            avoided = self._whom_to_avoid(suspect, others)
            return replace(self._time_out(reason, avoided), unreachable=(suspect,))
        return Stall(reason, (suspect,))

    def _note_broken(self, links: list[tuple[str, str]]) -> None:
        nodes = self._roster.nodes
        busy = {node.identity.machine for node in nodes.values() if node.runs} if links else set()
        for name, peer in links:
            if (one := nodes[name].identity.machine) != (other := nodes[peer].identity.machine):
                self._roster.links.see_broken(one, other, busy)

    def _whom_to_avoid(self, suspect: str, others: list[str]) -> tuple[str, ...]:
        """Networks fail between machines, so the suspect's neighbours would only be found cut off next."""
        machines = {name: node.identity.machine for name, node in self._roster.nodes.items()}
        if any(machines[name] == machines[suspect] for name in others):
            return (suspect,)
        if self._roster.links.are_workers_apart:
            return ()
        return tuple(name for name in machines if machines[name] == machines[suspect])

    def _time_out(self, reason: str, suspects: tuple[str, ...]) -> Stall:
        for name in suspects:
            self._roster.backoff.add(name, Why.STALLED, AVOID_FOR_PATIENCES * self.patience_s)
        self._timeout_count = min(self._timeout_count + 1, 8)
        return Stall(reason, suspects, give_up=True)


def _unanswered_links(reports: dict[str, RunReport]) -> list[tuple[str, str]]:
    """Each sender that has waited too long for a peer that has loaded, and that peer."""
    return [
        (name, peer)
        for name, report in reports.items()
        for peer, waited_s in report.unanswered_s.items()
        if waited_s >= SILENT_AFTER_S and peer in reports and reports[peer].loaded
    ]


def _why_all_wait(plan: AttemptPlan, reports: dict[str, RunReport]) -> str:
    for name, report in reports.items():
        for peer, (sent_count, _) in report.traffic.items():
            _, received_count = (
                reports[peer].traffic.get(name, (0, 0)) if peer in reports else (0, sent_count)
            )
            if received_count < sent_count:
                return f"what {name} has sent to {peer} has not arrived"
    return (
        "the run waits for a checkpoint to be saved"
        if plan.pending_checkpoint
        else "no node has anything to do"
    )


def why_no_node_can_run(run: Run, roster: Roster) -> Stall | None:
    """None if the run merely waits its turn."""
    kinds = roster.arithmetics()
    if kinds and run.arithmetic is not None and run.arithmetic not in kinds:
        return Stall(
            f"the run is bound to arithmetic {run.arithmetic}, and no node computes the same bits. "
            "Start nodes with the same bondchain, NumPy, SciPy and OPENBLAS_CORETYPE "
            "as those that began it"
        )
    if kinds:
        return None
    expected = (name for name, node in roster.nodes.items() if not roster.is_revoked(node.identity.machine))
    if silent := tuple(name for name in expected if not roster.responsive(name)):
        return Stall(
            f"no node is available: there is no answer from {_listed(silent)}. "
            "If they are running, the network cuts them off from the coordinators; if not, start them",
            silent,
        )
    return Stall("no node is available. Start one, or end a drain")


def why_nothing_is_saved(roster: Roster) -> str:
    enough = "a machine has" if roster.copy_count == 1 else f"{roster.copy_count} machines have"
    return _still_listing(roster, sorted(roster.machines)) or (
        f"the result cannot be saved until {enough} a working disk. "
        "Bring a machine back, add one, or free some space"
    )


def why_sites_are_missing(
    roster: Roster, sites: str, holders: list[str], fallback: Fallback | None = None
) -> str:
    outlook = (
        f"Once they have been out of reach for {fallback.wait_s:.0f} s, the run computes them again "
        f"from gate {fallback.gate_index}. "
        if fallback
        else "Nor can all be reached that the run would need to compute them again. "
    )
    return _still_listing(roster, holders) or (
        f"sites {sites} are saved only on {', '.join(holders)}, which cannot be reached. {outlook}"
        "Bring one of them back; or, if they are lost for good, "
        "end the wait with `bondchain machine gone NAME`"
    )


def _still_listing(roster: Roster, names: list[str]) -> str:
    """A machine whose file keeper has just been replaced is not lost, and nobody should be told to give it
    up.
    """
    kept = [name for name in names if name in roster.machines and roster.machines[name].keeper]
    listing = tuple(name for name in kept if not roster.is_listed(name) or roster.is_listing(name))
    return f"waiting for {_listed(listing)} to list the files on disk" if listing else ""


def _listed(names: tuple[str, ...]) -> str:
    return ", ".join(names[:8]) + (f" and {len(names) - 8} more" if len(names) > 8 else "")
