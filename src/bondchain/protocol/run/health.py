"""Is an attempt healthy, should it wait, or must it be given up?

Three things are checked, in this order:

    nodes       Has a participant restarted, reported a failure, hung in a task, or fallen silent?
    links       Do participants that answer the leader fail to answer each other, with nothing on its way?
    idleness    All answer, but has none of them got anything done for a long time?

Giving up is always safe, since attempts are fenced off from each other. A wrong suspicion only costs time.

A wait for certain nodes is charged to them, and cluster/outages.py says what follows. If a task is overdue,
or all wait for nobody, the run itself may be far slower than we think, so its *patience* doubles. Only a task
that outlasts the longest patience is held against its run, as no attempt would give it more.
"""

from collections import Counter, defaultdict
from collections.abc import Container
from typing import NamedTuple

from msgspec.structs import replace

from bondchain.protocol.cluster.backoff import Why
from bondchain.protocol.cluster.replication import SLOWEST_COPY_BYTES_PER_S
from bondchain.protocol.cluster.roster import SILENT_AFTER_S, Roster
from bondchain.protocol.failures import Failure
from bondchain.protocol.files import size_of
from bondchain.protocol.ledger import AttemptPlan
from bondchain.protocol.placement.speeds import Worker
from bondchain.protocol.run.participants import Reports, still_loading
from bondchain.protocol.run.progress import Progress
from bondchain.protocol.run.quarantine import Loss
from bondchain.protocol.run.slow_links import LinkWaits
from bondchain.protocol.run.stalls import (
    Stall,
    name_some,
    sick_machines_of,
    why_disks_are_awaited,
    why_silent,
)
from bondchain.protocol.run.standstill import Standstill

SLOWEST_LOAD_BYTES_PER_S = 5e6
SLOWEST_LOAD_SITES_PER_S = 1000  # However small they are.
TELL_OF_IDLENESS_S = SILENT_AFTER_S + 0.5  # By then a silent node or link has shown, if that is the cause.
GRACE_PERIODS_TO_LEAVE = 6  # Of waiting for a node that is put aside, until its sites are given up.
COPY_PATIENCES = 4  # A finished reading is given so many more, to try one machine after another.
MOST_DOUBLINGS = 8  # Of the patience. It is then 43 minutes by default, and 7 hours for a task that computes.

_AILMENTS = {
    Why.DISK_FAILED: "failing",
    Why.HUNG_DISK: "not answering",
    Why.READ_HANGS: "not answering",
    Why.SLOW_DISK: "slow",
}


class _Unanswered(NamedTuple):
    """A link on which the sender has waited too long."""

    sender: str
    receiver: str


class HealthCheck:
    def __init__(self, run: str, roster: Roster) -> None:
        self._run, self._roster = run, roster
        self.link_waits = LinkWaits(roster)
        self.standstill = Standstill(roster)
        self.usable: set[str] = set()  # The nodes that the run may use just now.
        self._timeout_count = 0
        self._began_aside: list[str] = []  # The nodes that were put aside when the attempt began.
        self._leaving_s = 0.0  # Spent waiting for the participants that are put aside, and are to leave.
        self._attempt, self._began_apart = 0, False  # The last one seen, and if workers were apart by then.
        self._unanswered_since_s: dict[_Unanswered, float] = {}
        self._cut: list[_Unanswered] = []  # Those of them that carry nothing. The others are only slow.
        self._loaded_s: dict[tuple[str, int], float] = {}  # By name, and the plan version that added it.
        self._steps_done: dict[str, tuple[int, int]] = {}  # By name: that version, and a count of its steps.
        self._signs_of_life: object = None  # Anything that changes when the attempt gets on.
        self._alive_s = self._checked_s = 0.0  # When they last changed, and when they were last looked at.
        self._busy_s = 0.0  # How much of the time since the last sign of life some node was busy.
        self._awaited_s: defaultdict[str, float] = defaultdict(float)  # And how much on each kind of wait.
        self._sent_bytes = 0  # The most that one node has had on its links in that time.

    @property
    def patience_s(self) -> float:
        return self._roster.grace_s * 2.0**self._timeout_count

    def shorten_patience(self) -> None:
        """A checkpoint was saved, so the run does get through."""
        self._timeout_count = max(0, self._timeout_count - 1)

    def check(
        self, plan: AttemptPlan, reports: Reports, progress: Progress, excused: bool, load_wait: Stall | None
    ) -> Stall | None:
        """`excused` says that the attempt is known to wait for something that a restart would not bring.

        `load_wait` is given if that holds for a load.
        """
        if plan.attempt != self._attempt:
            self._attempt, self._began_apart = plan.attempt, self._roster.links.are_workers_apart
            self._began_aside = self._roster.outages.aside()
        self.link_waits.observe(plan, reports)
        unanswered = _unanswered_links(reports)
        just_loaded = self._just_loaded(plan, reports)
        overdue = [link for link in unanswered if link.receiver not in just_loaded]
        stall = self._check_nodes(plan, reports) or self._check_links(overdue, reports)

        loading = tuple(still_loading(plan, reports))
        are_answers_coming = len(overdue) < len(unanswered)  # A load has held them up.
        # Nothing excuses a participant that cannot load: sites that were sent to it would wait for ever.
        may_be_idle = (excused or are_answers_coming) and not loading
        has_got_on = self._has_got_on(plan, reports, progress)
        self.standstill.observe(reports, has_got_on)
        now_s = self._roster.clock.now_s
        step_s, self._checked_s = now_s - self._checked_s, now_s
        stall = self._check_leavers(plan, stall, progress, step_s)
        if stall or may_be_idle or has_got_on:
            self._alive_s, self._busy_s, self._sent_bytes = now_s, 0.0, 0
            self._awaited_s.clear()
            return stall
        if any(report.busy for report in reports.values()) and not self._waits_for_bad_disk(reports):
            # This is not idle time, but nor does it undo any: a node is also busy when it merely moves sites.
            self._busy_s += step_s
            return None
        return self._check_idleness(plan, reports, progress, load_wait, step_s)

    def check_loading(
        self, plan: AttemptPlan, reports: Reports, progress: Progress, workers: list[Worker]
    ) -> Stall | None:
        """A load through a slow or failing disk is done sooner elsewhere, if it is small or stands still."""
        roster, is_small = self._roster, progress.held_bytes <= SLOWEST_LOAD_BYTES_PER_S
        if not (workers and (is_small or self.standstill.has_lasted)):
            return None
        granted = {worker.name for worker in workers}
        for name, participant in still_loading(plan, reports).items():
            if participant.brings_sites and name in reports and name not in granted:
                machine = roster.machine_of(name)
                for why, ailment in _AILMENTS.items():
                    if roster.backoff.holds(machine, why) and (is_small or why is not Why.SLOW_DISK):
                        return Stall(f"the disk of {machine} is {ailment}", give_up=True)
        return None

    def check_slow_leavers(self, plan: AttemptPlan, progress: Progress, unsaved_s: float) -> Stall | None:
        """Checkpoints have all that such a node holds, on other machines too."""
        restart_s = unsaved_s + GRACE_PERIODS_TO_LEAVE * self._roster.grace_s
        slow = self.link_waits.too_slow_to_leave(progress.held_bytes / len(plan.participants), restart_s)
        if not slow:
            return None
        self._roster.outages.charge(slow, min(slow.values()))  # So that the restart does without them.
        return Stall(f"the link of {name_some(sorted(slow))} is very slow", tuple(slow), give_up=True)

    def check_silence(self, plan: AttemptPlan) -> Stall | None:
        """Changes nothing, so a status can ask while the leader waits for a slow store."""
        roster = self._roster
        if dead := tuple(filter(roster.is_dead, plan.participants)):
            reason = f"no answer from {name_some(dead)}: the process has ended"
            return Stall(reason, dead, give_up=True, loss=Loss(dead[0]))
        silent = tuple(name for name in plan.participants if roster.silence_s(name) >= SILENT_AFTER_S)
        if not silent:
            return None
        stall = why_silent(roster, silent)
        if not stall.give_up and any(map(roster.is_lost, silent)):
            return replace(stall, give_up=True, loss=Loss(silent[0]))
        return stall

    def _time_out(self, reason: str) -> Stall:
        """Give the attempt up with nobody to blame, and be more patient next time."""
        self._timeout_count = min(self._timeout_count + 1, MOST_DOUBLINGS)
        return Stall(reason, give_up=True)

    # What nodes cost.

    def charge_for_loss(self, stall: Stall, redone_s: float) -> None:
        """What a run's own task may have caused is not held against its node: see escalation.py."""
        nodes, loss = stall.unreachable, stall.loss
        if loss and loss.failure and loss.failure.kind != "killed":
            return
        if nodes := nodes or ((loss.node,) if loss else ()):
            self._charge(nodes, self._roster.clock.now_s - SILENT_AFTER_S, redone_s)  # A restart takes that.

    def awaits_flapping_nodes(self, stall: Stall) -> bool:
        """Their next return may be brief, so the orders to hand on their sites must be ready by then."""
        outages = self._roster.outages
        return bool(self.usable) and all(
            outages.is_aside(name) and outages.owed_before_s(name) > 0 and name not in self.usable
            for name in stall.unreachable
        )

    def _charge(self, nodes: tuple[str, ...], since_s: float, redone_s: float = 0.0) -> None:
        known = self._roster.identities(nodes)
        share = 1 / max(1, len({who.machine for who in known}))
        self._roster.outages.charge((who.name for who in known), since_s, share, redone_s)

    def _extra_wait_s(self, suspects: tuple[str, ...]) -> float:
        """Nodes that were put aside, and chosen all the same, would be chosen again after a restart."""
        outages = self._roster.outages
        are_needed = self.usable.intersection(self._began_aside, outages.aside()).issuperset(suspects)
        return min(map(outages.owed_before_s, suspects)) if suspects and are_needed else 0.0

    def _check_leavers(
        self, plan: AttemptPlan, stall: Stall | None, progress: Progress, step_s: float
    ) -> Stall | None:
        """A link that flaps may never be up for long enough to carry a large site."""
        leavers = {name for name in self._roster.outages.aside() if name in plan.participants} - self.usable
        if not (leavers and self.usable):
            self._leaving_s = 0.0
        elif stall and not stall.give_up and leavers.intersection(stall.unreachable):
            self._leaving_s += min(step_s, SILENT_AFTER_S)
            if self._leaving_s > GRACE_PERIODS_TO_LEAVE * self._roster.grace_s:
                return replace(stall, give_up=True)
        return stall

    # Nodes.

    def _check_nodes(self, plan: AttemptPlan, reports: Reports) -> Stall | None:
        roster = self._roster
        for name, participant in plan.participants.items():
            node = roster.nodes.get(name)
            if node and node.identity.incarnation != participant.incarnation and roster.responsive(name):
                loss = self._loss_by_death(name, participant.incarnation)
                return Stall(f"{name} was restarted", give_up=True, loss=loss)
            if name in reports and reports[name].version > plan.version:
                return Stall(f"{name} follows a plan that this store has never made", give_up=True)
            if name in reports and (failure := reports[name].failure):
                loss = None if failure.kind == "disk" else Loss(name, failure)
                return Stall(f"{name}: {failure.text}", give_up=True, loss=loss)
            if name in reports and node and node.report.stuck:
                loss = self._loss_by_hang(name)
                return replace(self._time_out(f"{name} answers, but makes no progress"), loss=loss)
        if (stall := self.check_silence(plan)) and not roster.is_term_young:
            silence_s = min(map(roster.silence_s, stall.unreachable))
            machines = {who.machine for who in roster.identities(stall.unreachable)}
            # Their idle neighbours are charged too, or they would be tried next.
            alike = (name for name in roster.nodes if roster.machine_of(name) in machines)
            silent = tuple(name for name in alike if not roster.responsive(name))
            self._charge(silent, roster.clock.now_s - silence_s)
        return stall

    def _loss_by_hang(self, name: str) -> Loss:
        places = tuple(each for each in self._roster.nodes[name].report.stuck_places if each.run == self._run)
        if not places or self._timeout_count < MOST_DOUBLINGS:
            return Loss(name)
        return Loss(name, Failure("hang", f"a task was overdue by {self.patience_s:,.0f} s or more", places))

    def _loss_by_death(self, name: str, incarnation: int) -> Loss | None:
        """None if the node died in another run's task and in none of ours: this run is then a bystander."""
        death = self._roster.nodes[name].report.last_death
        if death is None or death.incarnation != incarnation or not death.places:
            return Loss(name)
        failure = death.failure_of(self._run)
        return Loss(name, failure) if failure else None

    # Links.

    def _just_loaded(self, plan: AttemptPlan, reports: Reports) -> set[str]:
        """A node answers no peer while it loads, so its time to answer begins when we see it loaded."""
        now_s = self._roster.clock.now_s
        loaded = ((name, plan.participants[name].joined) for name in reports if reports[name].loaded)
        self._loaded_s = {each: self._loaded_s.get(each, now_s) for each in loaded}
        return {name for (name, _), at_s in self._loaded_s.items() if now_s - at_s < SILENT_AFTER_S}

    def _check_links(self, overdue: list[_Unanswered], reports: Reports) -> Stall | None:
        """A link is timed from when we first see it: with no leader, a peer may only have lacked the plan.

        One that is only slow is timed too, or it could be slow and cut by turns for ever.
        """
        roster, known, were_cut = self._roster, self._unanswered_since_s, set(self._cut)
        since_s = {link: known.get(link, roster.clock.now_s - SILENT_AFTER_S) for link in overdue}
        cut = [link for link in overdue if not self.link_waits.is_only_slow(*link, reports)]
        self._unanswered_since_s, self._cut = since_s, cut
        if not cut:
            return None
        if new := [link for link in cut if link not in were_cut]:
            self._tell_the_roster(new)

        suspect, others = _commonest_end(cut, reports)
        reason = f"{suspect} is cut off from {name_some(others)}"
        # A link is known to be broken only up to its sender's last word. Since then we may have been cut off.
        broken_s = max(roster.clock.waited_s(since_s[link]) - roster.silence_s(link.sender) for link in cut)
        blamed = self._whom_to_blame(suspect, others)
        self._charge(blamed, min(since_s[link] for link in cut))
        return Stall(reason, (suspect,), give_up=broken_s > roster.grace_s + self._extra_wait_s(blamed))

    def _tell_the_roster(self, broken: list[_Unanswered], found_after_s: float = 0.0) -> None:
        """It pools the broken links of all runs: see cluster/broken_links.py."""
        roster = self._roster
        busy_machines = {node.identity.machine for node in roster.nodes.values() if node.runs}
        for link in broken:
            one, other = map(roster.machine_of, link)
            if one != other:
                roster.links.see_broken(one, other, busy_machines, found_after_s)

    def _whom_to_blame(self, suspect: str, others: list[str]) -> tuple[str, ...]:
        """Networks fail between machines, so the suspect's neighbours would only be found cut off next."""
        roster, machine = self._roster, self._roster.machine_of(suspect)
        if machine in map(roster.machine_of, others):  # Its own neighbours miss it, so it is not the network.
            return (suspect,)
        # The next attempt keeps to one machine, so nobody need be blamed. But if this one has needed several
        # all the same, so will the next, and the suspect may be the only one that is cut off.
        if roster.links.are_workers_apart and not self._began_apart:
            return ()
        return tuple(name for name in roster.nodes if roster.machine_of(name) == machine)

    # Idleness.

    def _has_got_on(self, plan: AttemptPlan, reports: Reports, progress: Progress) -> bool:
        """Has a gate been applied, a task finished or a share of the sites loaded, since the last check?

        Participants that come and go with nothing done are no sign of life, since cuts move in a stall too.
        """
        for name, report in reports.items():
            participant = plan.participants[name]
            if step_count := report.finished_tasks + (report.loaded and participant.brings_sites):
                self._steps_done[name] = participant.joined, step_count
        before = self._signs_of_life
        self._signs_of_life = plan.attempt, progress.gates_done, dict(self._steps_done)
        return self._signs_of_life != before

    def _waits_for_bad_disk(self, reports: Reports) -> bool:
        """Then nothing that other nodes are busy with can get the run past that reading."""
        holders = (name for name, report in reports.items() if report.is_writing_point or report.points)
        return any(self._roster.is_excluded(self._roster.machine_of(name)) for name in holders)

    def _check_idleness(
        self, plan: AttemptPlan, reports: Reports, progress: Progress, load_wait: Stall | None, step_s: float
    ) -> Stall | None:
        """No node computes. People soon hear what is awaited, however long it is then waited for."""
        idle_s = self._roster.clock.waited_s(self._alive_s) - self._busy_s
        if idle_s <= TELL_OF_IDLENESS_S:
            return None
        if load_wait:
            self._await("last copies", step_s)
            return load_wait
        node_count, loading = len(plan.participants), tuple(still_loading(plan, reports))
        broken: list[_Unanswered] = []  # If the attempt has to be given up.
        # For one node's sites. Those on a link may have grown since they were last reported.
        self._sent_bytes = max([self._sent_bytes, *(each.undelivered_bytes for each in reports.values())])
        moving_s = max(progress.held_bytes / node_count, self._sent_bytes) / SLOWEST_LOAD_BYTES_PER_S
        if suspects := loading:
            idle_s -= self._await("a load", step_s)
            tell_after_s = max(TELL_OF_IDLENESS_S, self._roster.grace_s / 2)
            failing = self._failing_to_fetch(loading) if idle_s > tell_after_s else ()
            idle_s -= moving_s + len(progress.clocks) / SLOWEST_LOAD_SITES_PER_S / node_count
            if idle_s <= tell_after_s:  # A large load may take long, but people hear if it is failing.
                return Stall(f"{name_some(failing)} cannot load the run's files") if failing else None
            reason, extra_s = f"{name_some(loading)} cannot load the run's files", 0.0
        elif suspects := tuple(name for name, report in reports.items() if report.is_writing_point):
            idle_s -= self._await("a disk", step_s)
            reason, extra_s = f"a reading waits for the disk of {self._name_machines(suspects)}", moving_s
        elif suspects := tuple(name for name, report in reports.items() if report.unsaved_files):
            idle_s -= self._await("a copy", step_s)
            reason = f"a reading on {self._name_machines(suspects)} waits for another machine to fetch a copy"
            size_bytes = max(size_of(file) for name in suspects for file in reports[name].unsaved_files)
            extra_s = COPY_PATIENCES * (self._roster.grace_s + size_bytes / SLOWEST_COPY_BYTES_PER_S)
        else:
            idle_s -= self._await("anything else", step_s)
            reason, extra_s = _why_all_wait(plan, reports), moving_s
            if slow := list(self._unanswered_since_s) or self._crawling_links(reports):
                suspect, others = _commonest_end(slow, reports, self.link_waits.slow)
                reason = f"the link between {suspect} and {name_some(others)} is very slow"
                suspects = self._whom_to_blame(suspect, others)
            else:  # A sender excuses the silence of large sites for longer than we wait here.
                broken = _undelivered_links(reports)
                if not broken and (sick := sick_machines_of(plan, self._roster)):
                    reason = why_disks_are_awaited(sick)
        patience_s = self._roster.grace_s + self._extra_wait_s(suspects) if suspects else self.patience_s
        if idle_s <= 2 * patience_s + extra_s:
            return Stall(reason, loading)
        self._tell_the_roster(broken, found_after_s=idle_s)
        if not suspects:
            return self._time_out(reason)
        self._roster.outages.charge(suspects, self._alive_s)  # Each in full, so that none is chosen again.
        return Stall(reason, suspects, give_up=True)

    def _crawling_links(self, reports: Reports) -> list[_Unanswered]:
        """Those with payloads to deliver, if bytes still cross all of them."""
        links = _undelivered_links(reports)
        return links if all(self.link_waits.quiet_s(*link) < SILENT_AFTER_S for link in links) else []

    def _failing_to_fetch(self, loading: tuple[str, ...]) -> tuple[str, ...]:
        roster = self._roster
        return tuple(
            who.name
            for who in roster.identities(loading)
            if (keeper := roster.machines[who.machine].keeper)
            and self._run in roster.nodes[keeper.name].report.runs_that_lack_files
        )

    def _await(self, kind: str, step_s: float) -> float:
        """Count this time for one kind of wait, and return the time that has gone on the others.

        Each kind has its own limit. A node that has just joined must not pay for a long wait for a copy.
        """
        self._awaited_s[kind] += step_s
        return sum(spent_s for other, spent_s in self._awaited_s.items() if other != kind)

    def _name_machines(self, nodes: tuple[str, ...]) -> str:
        return name_some(sorted(set(map(self._roster.machine_of, nodes))))


def _unanswered_links(reports: Reports) -> list[_Unanswered]:
    """Those whose receiver has loaded, and so could answer."""
    return [
        _Unanswered(name, peer)
        for name, report in reports.items()
        for peer, waited_s in report.unanswered_s.items()
        if waited_s >= SILENT_AFTER_S and peer in reports and reports[peer].loaded
    ]


def _commonest_end(
    links: list[_Unanswered], reports: Reports, slow: Container[str] = ()
) -> tuple[str, list[str]]:
    """The node that most of these links have in common, and those at their other ends.

    Of two that tie, the likelier is one whose link is known to be `slow`, or that has no working link either.
    """
    ends = Counter([link.receiver for link in links] + [link.sender for link in links])

    def other_ends(node: str) -> set[str]:
        return {name for link in links if node in link for name in link} - {node}

    suspect = max(
        ends, key=lambda node: (ends[node], node in slow, reports[node].traffic.keys() <= other_ends(node))
    )
    return suspect, sorted(other_ends(suspect))


def _undelivered_links(reports: Reports) -> list[_Unanswered]:
    return [
        _Unanswered(name, peer)
        for name, report in reports.items()
        for peer in report.traffic
        if peer in reports and reports[peer].received_from(name) < report.sent_to(peer)
    ]


def _why_all_wait(plan: AttemptPlan, reports: Reports) -> str:
    if links := _undelivered_links(reports):
        return f"what {links[0].sender} has sent to {links[0].receiver} has not arrived"
    if plan.pending_checkpoint:
        return "the run waits for a checkpoint to be saved"
    return "no node has anything to do"
