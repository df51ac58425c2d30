"""The promises, checked after every step against what really is in memory, on the wire and on the disks.

The observer believes no report, inventory or counter. Its yardsticks are the reference's tensors and the
faults that it saw happen. The cluster calls a `see_` method whenever something happens, and each `require`
names the promise that it guards.
"""

import io
from collections import defaultdict
from functools import cache
from itertools import cycle, pairwise

import msgspec

from bondchain.mps.site import read_sites
from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.drafts import REPAIR_WAS_CANCELLED
from bondchain.protocol.effects import Clock, LogBug, Send, Tick
from bondchain.protocol.failures import classify
from bondchain.protocol.leader.status import job_status
from bondchain.protocol.ledger import Ledger, Saved, points_in
from bondchain.protocol.messages import Envelope, Orders, Report
from bondchain.protocol.names import job_number, job_of
from bondchain.readout.point import decode_points
from bondchain.schemas.shards import content_of
from tests.simulation.harm.kept_runs import is_kept_run
from tests.simulation.harness.trace import short
from tests.simulation.harness.workloads import untimed
from tests.simulation.harness.world import Breach, require
from tests.simulation.promises.census import Census
from tests.simulation.promises.given_up import check_given_up, check_removal
from tests.simulation.promises.indexes import check_indexes
from tests.simulation.promises.lists import check_batches, check_list
from tests.simulation.promises.trash import TrashWatch
from tests.simulation.promises.wiping import check_drained_disk

REPORT_PAUSE_WITHIN_S = 3.5
REPORT_PAUSE_WHEN_BUSY_S = 10.0  # While the leader waits for a commit or for the run's program.
KEPT_RUN_TURNS = (
    20  # The 700 kept runs are copies of one, and their statuses would take most of a seed's time.
)


def run_told_of(ledger, key, event):
    """The run that an event is about, given the event's key in the store."""
    job = key.split("/")[1]
    return ledger.jobs[job].runs[event["member"]] if "member" in event and job in ledger.jobs else job


class Observer:
    def __init__(self, cluster):
        self._cluster, self._world = cluster, cluster.world
        self.ledger = Ledger()
        self.workloads = {}  # By the key that they are submitted under.
        self.deleted_by_owners = set()  # The jobs.
        self.other_stores = None  # In seeds with backups: see other_stores.py.
        self.trash = TrashWatch(cluster)
        self.allows_rollback = True
        self.poisons = {}  # Of the runs that harm their nodes, by key.
        self.poisoned_attempts = defaultdict(set)  # By run: those in which its poison has struck.
        self._inflicted = set()  # The texts of the failures that faults have put into tasks.
        self._census = Census(self._world, self.ledger)
        self._ids = {}  # Of the runs, by the key that they were submitted under.
        self._plans, self._layouts = {}, {}  # All that were ever committed.
        self._written_off = set()  # Machines that an operator has declared gone, rightly or not.
        self._forgone_states = set()  # The manifests of kept states that need not be computed again.
        self._sequence_numbers = {}  # The last that each process has given to its orders, or has echoed.
        self._heard_s = defaultdict(dict)  # When each coordinator last heard each node, by its own clock.
        self._turns_of_kept_runs = cycle(range(KEPT_RUN_TURNS))

    def poison_of(self, name):
        run = self.ledger.runs.get(name)
        return self.poisons.get(run.spec.key) if run else None

    def see_inflicted(self, error):
        self._inflicted.add(classify(error).text)

    def see_node_step(self, process, effects):
        self._census.see_step(process, effects)
        for effect in effects:
            if type(effect) is LogBug:
                raise Breach("assertion", f"{process.name}: {effect.error!r}") from effect.error
            message = effect.message if type(effect) is Send else None
            if type(message) is Report:
                self._check_report(process, message)
            elif type(message) is Envelope:
                require((message.run, message.version) in self._plans, "committed first", message)

    def _check_report(self, process, report):
        is_in_order = report.echo >= self._sequence_numbers.get(process, (0, 0))
        require(is_in_order, "deposed leader", "it was obeyed")
        self._sequence_numbers[process] = report.echo
        for own in report.runs:
            if own.failure and own.failure.kind != "disk" and own.failure.text not in self._inflicted:
                raise Breach("assertion", f"{process.name}: {own.failure.text}")

    def see_coordinator_step(self, process, event, effects):
        if type(event) is Report:
            self._heard_s[process][event.identity.name] = process.core.clock.now_s
        elif type(event) is Tick and process.leads and self._world.chance(0.1):
            self._check_pauses_are_told(process)
            check_indexes(process.core)
        for effect in effects:
            if type(effect) is LogBug and classify(effect.error).text not in self._inflicted:
                raise Breach("assertion", f"{process.name}: {effect.error!r}") from effect.error
            if type(effect) is Send and type(effect.message) is Orders:
                self._check_orders(process, effect.message)

    def _check_orders(self, process, orders):
        number = orders.sequence_number
        if number < self._sequence_numbers.get(process, (0, 0)):
            raise Breach("no needless rollback", f"nodes will ignore orders numbered {number}")
        self._sequence_numbers[process] = number
        if self.other_stores and orders.file_orders:
            self.other_stores.see_erasures(orders.file_orders.dead_folders)
        for each in orders.assignments:
            is_committed = each.plan is None or self._plans.get((each.run, each.plan.version)) == each.plan
            require(is_committed, "committed first", each)

    def see_removal(self, machine, name, to_trash=False):
        self.trash.see_removal(self.ledger, machine, name, to_trash)
        if self.other_stores:
            self.other_stores.see_removal(machine, name)
            if self.other_stores.is_late_erasure(name):
                machine.volume.excuse([name])
                return
        check_removal(self.ledger, machine, name)
        saved = self.ledger.saved.get(name.partition("/")[0])
        if saved and machine.name in saved.copies.get(name, ()):
            require(not machine.volume.holds(name), "nothing saved is lost", f"{machine.name} removes {name}")

    def see_another_store(self, ledger):
        """It has been put in the place of the one that served. Its attempts may go on no further."""
        self.ledger, self._census = ledger, Census(self._world, ledger)
        self._ids = {ledger.job(name).spec.key: name for name in ledger.job_ids()}
        self._plans, self._layouts = {}, {}
        self.deleted_by_owners = set(ledger.gone)
        for name, run in ledger.runs.items():
            if run.plan:
                self._plans[name, run.plan.version] = run.plan
                if not run.spec.outline:
                    self._census.begin(run, self._workload_of(run), 0)
            for file, holders in ledger.saved[name].copies.items():  # The other store may have replaced them.
                for volume in (self._cluster.machines[each].volume for each in holders):
                    volume.destroyed.update([] if volume.holds(file) else [content_of(file)])

    def see_drained(self, machine):
        self._world.tally["disks that were given the file DRAINED"] += 1
        check_drained_disk(self._cluster, machine)

    def see_commit(self, term, changes):
        world, ledger = self._world, self.ledger
        require(term == self._cluster.store.term, "deposed leader", f"a write of term {term} was accepted")
        runs, saved = dict(ledger.runs), dict(ledger.saved)
        jobs = {**runs, **ledger.jobs}
        ledger.apply(changes)
        self.trash.see_commit(ledger, saved)
        if self.other_stores:
            self.other_stores.see_ledger(ledger)
        self._written_off |= {name for name, state in ledger.cluster.machines.items() if state == "gone"}
        self._written_off.update(ledger.cluster.written_off)
        events = defaultdict(list)
        for key, value in changes.items():
            if key.startswith("history/") and value:
                line = msgspec.json.decode(value)
                events[run_told_of(ledger, key, line)].append(line)
                world.tally[f"history: {line['event']}"] += 1
                if line["event"] == "checkpoint" and self.other_stores:
                    self.other_stores.see_checkpoint(run_told_of(ledger, key, line), line["layer"])
                if line["event"] == "taken_back":
                    world.tally[f"taken back: {line['reason']}"] += 1
                world.note("store", *sorted(value for value in line.values() if type(value) in (int, float)))
                if line["event"] == "restart" and not self.allows_rollback:
                    require(line["reason"].startswith("resumed"), "no needless rollback", line["reason"])
                if world.trace:
                    brief = {name: v for name, v in line.items() if name not in ("time", "shards", "files")}
                    world.say("history", f"{key.split('/')[1]} {brief}")
        for name, run in ledger.runs.items():
            if run is not runs.get(name) or ledger.saved[name] is not saved.get(name):
                before, saved_before = runs.get(name), saved.get(name, Saved())
                self._check_run(before, run)
                self._check_saved(run, saved_before, ledger.saved[name], events[name])
                if before and before.plan and len(before.plan.pending_checkpoints) == 2:
                    self._tally_trouble_of_two_pending(before, run)
                self._check_pending_checkpoint(run, ledger.saved[name])
                if run.plan and (name, run.plan.version) not in self._plans:
                    self._check_plan(before, run)
                require(
                    not run.plan or self._plans[name, run.plan.version] == run.plan, "one owner", run.plan
                )
        entries = (key.rpartition("/")[2] for key in changes if key.startswith("ledger/"))
        for name in sorted(set(map(job_of, entries)) & ledger.runs.keys()):
            self._check_phase(jobs.get(name), ledger.job(name), saved.get(name, Saved()))
            if ledger.job(name).spec.outline:
                job, roster = ledger.job(name), Roster(Clock(), grace_s=1.0, copy_count=1)
                check_list(ledger, job, roster, self.workloads[job.spec.key])
            elif name in ledger.jobs:
                self._check_rungs(jobs.get(name), ledger.jobs[name])
        for name in runs.keys() - ledger.runs.keys():
            was_active = jobs[job_of(name)].phase == "active"
            require(not was_active, "nothing saved is lost", f"{name} was erased while active")
            require(job_of(name) not in ledger.runs, "nothing saved is lost", f"{name} went before its job")
            self._ids.pop(runs[name].spec.key, None)

    def _workload_of(self, run):
        workload, inputs = self.workloads[run.spec.key], run.spec.inputs
        if inputs.member is None:
            return workload.at(inputs.truncation)
        if inputs.shot is not None and workload.whole:  # Else it is a whole circuit that was set apart.
            return workload.members[inputs.shot]
        return workload if inputs.is_in_batches else workload.members[inputs.member].at(inputs.truncation)

    def _check_run(self, before, run):
        earlier, inputs = (before or run).spec.inputs, run.spec.inputs
        if (inputs.added_shots or ())[:-1] == (earlier.added_shots or ()):  # Further groups may join the end.
            earlier = msgspec.structs.replace(earlier, added_shots=inputs.added_shots)
        is_unchanged = earlier == inputs
        require(is_unchanged, "right answer", f"the inputs of {run.id} were changed")
        history = run.failure_history
        if history.is_set_aside and not (before and before.failure_history.is_set_aside):
            poison = self.poisons.get(run.spec.key)
            serving = self._cluster.machines.keys() - self.ledger.cluster.machines.keys()
            machines = {name for name in serving if self._cluster.machines[name].arithmetic == run.arithmetic}
            is_due = poison and poison.may_be_set_aside(history, machines)
            require(is_due, "only speed may degrade", f"{run.id} was set aside: {history.verdict}")
        if run.phase == "done" and not run.spec.outline:
            saved, workload = self.ledger.saved[run.id], self._workload_of(run)
            require(len(saved.points) == len(workload.points), "right answer", "a point is missing")

    def _check_rungs(self, before, job):
        """Each member's run is checked as any other. This is about which members there are."""
        runs = {member: self.ledger.runs[name] for member, name in job.runs.items()}
        workload = self.workloads[job.spec.key]
        results, expected, climb = workload.results, workload.result_for(job.spec), job.decision.climb
        # Until an extension's policy has been asked, the job may also show just the rungs that it had.
        earlier = filter(None, [before, before.finished_form] if job.has_new_policy else [])
        courses = [expected.rungs, *(each.decision.climb.rungs for each in earlier)]
        is_on_course = any(set(climb.rungs) <= set(course) for course in courses)
        require(is_on_course, "right answer", f"{climb.rungs} are not among the reference's {expected.rungs}")
        needless = runs.keys() - {rung.member for result in results.values() for rung in result.rungs}
        require(not needless, "right answer", f"the reference does not run the rungs {needless}")
        kinds = {run.arithmetic for run in runs.values()}
        require(len(kinds) == 1, "one arithmetic", kinds)
        if job.phase in ("done", "failed", "cancelled"):
            left = [run.id for run in runs.values() if run.phase == "active"]
            require(not left, "cancelled for good", f"{left} go on, though their job is {job.phase}")
        self._world.tally["commits with three rungs of a climb"] += (
            len(climb.rungs) >= 3 and job.policy.reads_values
        )
        self._world.tally["commits with rungs side by side"] += sum(bool(r.plan) for r in runs.values()) > 1
        if job.phase == "done":
            ending = climb.rungs, climb.tolerance_met, self.ledger.main_run(job.id).spec.inputs.truncation
            finest = job.policy.truncation_of(expected.rungs[-1].member)
            wanted = expected.rungs, expected.tolerance_met, finest
            require(ending == wanted, "right answer", f"the ladder ended with {ending}")
            for cap in climb.whole_rungs:
                require(runs[cap].phase == "done", "right answer", f"cap {cap} is {runs[cap].phase}")
        if job.phase == "done" and before.phase != "done":  # Later, faults may take a rung's points.
            for rung in climb.rungs:
                points = self.ledger.saved[runs[rung.member].id].points
                has_points = points and points[-1].layer >= rung.layer
                require(has_points, "right answer", f"a point at cap {rung.max_bond} is missing")

    def _check_phase(self, before, job, saved_before):
        require(self._ids.setdefault(job.spec.key, job.id) == job.id, "one run for each key", job.id)
        was = before.phase if before else "staging"
        require(was != "cancelled" or job.phase == was, "cancelled for good", f"{job.id} is {job.phase}")
        if job.phase == "failed" and was != "failed":
            copies = saved_before.copies
            is_lost = any(name not in copies or self._is_gone(name, copies) for name in job.input_names)
            poison = self.poisons.get(job.spec.key)
            is_harmful = poison and poison.reason and job.reason.startswith(poison.reason)
            is_asked_for = before and before.held and job.reason == REPAIR_WAS_CANCELLED
            require(
                is_lost or is_harmful or is_asked_for,
                "only speed may degrade",
                f"{job.id} failed: {job.reason}",
            )
        if job.phase == "active" and was == "staging":
            unsaved = set(job.input_names) - self.ledger.saved[job.id].copies.keys()
            require(not unsaved, "two copies", f"{job.id} was confirmed without {unsaved}")
        if job.phase == "done":
            main = self.ledger.main_run(job.id)
            require(main.phase == "done", "right answer", f"{main.id} is {main.phase}")
            workload = self._workload_of(main)
            if job.spec.keep_state and workload.points[-1].gate_index == workload.gate_count:
                saved = self.ledger.saved[main.id]
                # A state that is given up is computed again, unless that is impossible or its owner says no.
                is_asked_for = before and (before.held or before.reason == REPAIR_WAS_CANCELLED)
                if self.ledger.saved[job.id].given_up.inputs or is_asked_for:
                    self._forgone_states.update(saved.given_up.manifests)
                forgone = [each for each in saved.given_up.manifests[:1] if each in self._forgone_states]
                kept = [manifest.gate_index for manifest in forgone or saved.manifests]
                require(kept == [workload.gate_count], "right answer", f"the kept state is at {kept}")

    def _check_saved(self, run, before, saved, events):
        workload = self._workload_of(run)
        layers = [manifest.layer for manifest in saved.manifests]
        is_newest_first = layers == sorted(set(layers), reverse=True)
        require(is_newest_first, "never backwards", f"the manifests, latest first, are at layers {layers}")
        for name, machines in saved.copies.items():
            if machines != before.copies.get(name):
                self._check_copies(name, machines)
        for manifest in saved.manifests:
            if manifest not in before.manifests:
                self._check_manifest(manifest, saved, workload)
        for number, point in enumerate(saved.points):
            require(point.file in saved.copies, "two copies", point.file)
            if before.points[number : number + 1] != (point,):
                read = points_in([point], lambda name: decode_points(self._read(name)))
                require(
                    list(map(untimed, read)) == workload.points[number : number + 1],
                    "right answer",
                    f"point {number}",
                )
        self._check_losses(run, before, saved, events)
        check_given_up(self.ledger.job(job_of(run.id)), run, before, saved, events)
        if run.spec.outline:
            check_batches(run, before, saved, workload, self._read, self._is_gone)

    def _check_losses(self, run, before, saved, events):
        """Only what a fault has damaged, or an operator has written off, may be given up."""
        lost_points = [point for point in before.points if point not in saved.points]
        lost_inputs = [name for name in run.input_names if name in before.copies and name not in saved.copies]
        for name in [point.file for point in lost_points[:1]] + lost_inputs:
            require(self._is_gone(name, before.copies), "nothing saved is lost", f"{name} was given up")
        retired = [line["gate_index"] for line in events if line["event"] == "retired"]
        newest = max((manifest.layer for manifest in saved.manifests), default=-1)
        for manifest in before.manifests:
            if manifest.layer > newest and run.phase not in ("done", "cancelled"):
                lacks_a_shard = any(self._is_gone(shard.file, before.copies) for shard in manifest.shards)
                is_past_a_lost_point = any(point.layer <= manifest.layer for point in lost_points)
                is_excused = lacks_a_shard or is_past_a_lost_point
                require(is_excused, "nothing saved is lost", f"gate index {manifest.gate_index} was retired")
                require(manifest.gate_index in retired, "nothing saved is lost", "it was retired in silence")

    def _check_pending_checkpoint(self, run, saved):
        all_pending = run.plan.pending_checkpoints if run.plan else ()
        require(len(all_pending) <= 2, "bounded disks", f"{all_pending} are all pending")
        for first, second in pairwise(all_pending):
            is_in_order = first.serial < second.serial and first.layer < second.layer
            require(is_in_order, "never backwards", f"{second} is not beyond {first}")
        for pending in all_pending:
            is_newer = all(manifest.layer < pending.layer for manifest in saved.manifests)
            require(is_newer, "never backwards", f"{pending} is not beyond the newest manifest")

    def _check_copies(self, name, machines):
        """A copy that a fault has destroyed counts, since that may have happened after the last report."""
        holders = [self._cluster.machines[machine] for machine in set(machines)]
        volumes = [holder.volume for holder in holders if not holder.guest]
        durable = [each for each in volumes if each.holds(name) or content_of(name) in each.destroyed]
        enough = len(durable) >= self._cluster.shape.copy_count
        require(enough, "two copies", f"{short(name)} is durable on {len(durable)} of {machines}")

    def _read(self, name):
        return self._cluster.written[content_of(name)]

    def _check_manifest(self, manifest, saved, workload):
        require(all(shard.file in saved.copies for shard in manifest.shards), "two copies", manifest)
        sites = [s for shard in manifest.shards for s in read_sites(io.BytesIO(self._read(shard.file)))]
        indices = sorted(site.index for site in sites)
        require(indices == list(range(workload.site_count)), "whole checkpoint", f"it holds sites {indices}")
        for site in sites:
            is_there = site.clock == workload.clock_at(site.index, manifest.gate_index)
            require(
                is_there and workload.has_bits_of(site),
                "whole checkpoint",
                f"site {site.index} is not as the reference has it at gate index {manifest.gate_index}",
            )

    def _tally_trouble_of_two_pending(self, before, run):
        tally, (_, second) = self._world.tally, before.plan.pending_checkpoints
        tally["attempts that ended with two checkpoints pending"] += not run.plan
        leader = self._cluster.leader()
        is_inherited = bool(leader and leader.core.roster.tag != second.tag)
        tally["commits of a leader that inherited two pending checkpoints"] += is_inherited

    def _tally_pending(self, before, run, saved):
        tally, all_pending = self._world.tally, run.plan.pending_checkpoints
        for pending in (each for each in all_pending if each.serial > before.checkpoint_serial):
            tally["checkpoints named at a layer of retained values"] += pending.from_retained
            tally["checkpoints named while another was pending"] += pending != all_pending[0]
        if (
            before.plan
            and before.attempt == run.attempt
            and len(earlier := before.plan.pending_checkpoints) == 2
        ):
            kept = [manifest.serial for manifest in saved.manifests]
            is_overtaken = earlier[1].serial in kept and earlier[0].serial not in kept
            tally["pending checkpoints that the next overtook"] += is_overtaken
            tally["moves with two checkpoints pending"] += run.plan.epoch > before.plan.epoch

    def _check_plan(self, before, run):
        plan, workload, saved = run.plan, self._workload_of(run), self.ledger.saved[run.id]
        self._plans[run.id, plan.version] = plan
        self._tally_pending(before, run, saved)
        owned = [site for part in plan.layout.ranges for site in range(part.start, part.stop)]
        require(run.spec.outline or owned == list(range(workload.site_count)), "one owner", plan.layout)
        require(self._layouts.setdefault((run.id, plan.epoch), plan.layout) == plan.layout, "one owner", plan)
        kinds = {self._cluster.machine_of[name].arithmetic for name in plan.participants}
        require(kinds == {run.arithmetic}, "one arithmetic", kinds)
        if run.spec.outline:
            return  # It has no sites to keep track of.
        if plan.attempt > before.attempt:
            layer, gate_index = max(((m.layer, m.gate_index) for m in saved.manifests), default=(0, 0))
            require(plan.start_layer == layer, "newest manifest", f"began at {plan.start_layer}, not {layer}")
            self._census.begin(run, workload, gate_index)
        else:
            self._census.see_leave(run, before.plan.participants.keys() - plan.participants.keys())

    def _is_gone(self, name, copies):
        """Has every copy of this file been damaged, or given up by an operator? Absence is not enough."""
        return all(
            machine in self._written_off or content_of(name) in self._cluster.machines[machine].volume.spoiled
            for machine in copies[name]
        )

    def _check_pauses_are_told(self, process):
        """The status of a job at rest is only made, to see that it can be. Kept copies take turns at that."""
        core, heard_s = process.core, self._heard_s[process]
        status_of = cache(lambda job: job_status(core.term.ledger, job, core.roster, core.term.controllers))
        turn = next(self._turns_of_kept_runs)
        for name, run in core.term.ledger.runs.items():
            if is_kept_run(run) and not run.plan and job_number(name) % KEPT_RUN_TURNS != turn:
                continue
            status = status_of(job_of(name))
            is_busy = core.term.committing is not None or name not in core.term.controllers
            limit_s = REPORT_PAUSE_WHEN_BUSY_S if is_busy else REPORT_PAUSE_WITHIN_S
            for participant in run.plan.participants if run.plan and status.state == "running" else ():
                silent_s = core.clock.now_s - max(heard_s.get(participant, 0), core.roster.led_since_s)
                require(silent_s < limit_s, "pauses are reported", f"{name} without {participant}")
