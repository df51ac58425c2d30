"""Researchers and operators. They do what the client and the service do, and retry through any failover.

Each is a generator that yields the seconds it waits.
"""

from msgspec.structs import replace

from bondchain.protocol.files import DAMAGED, UNREADABLE, is_input
from bondchain.protocol.leader.commands import Cancel, Declare, Delete, Prune, Retune, Submit
from bondchain.protocol.leader.coordinator import Ask
from bondchain.protocol.leader.handover import SubmissionUnwritten
from bondchain.protocol.ledger import Inputs, Spec, points_in
from bondchain.readout.point import decode_points
from bondchain.results.members import SMALL_MEMBERS
from bondchain.results.policies import Decision
from bondchain.runtime.coordinator import ANSWER_WITHIN_S
from bondchain.schemas.refusals import NotLeader, Refused
from bondchain.schemas.shards import Shard, content_of
from bondchain.schemas.submission import Tuning
from tests.simulation.harness.volume import Hangs
from tests.simulation.harness.workloads import results_in, untimed, untimed_result
from tests.simulation.harness.world import Killed, require

POLL_S = 0.1
CONFIRM_WITHIN_S = 30.0


def find_leader(cluster):
    """Any coordinator that believes that it leads, rightly or not."""
    while True:
        process = cluster.processes.get(cluster.world.pick(*cluster.coordinator_names))
        if process and process.leads and not process.pauses:
            return process
        yield POLL_S


def ask(process, command):
    answers, began_s = [], process.world.now_s
    process.act(process.feed, Ask(command, answers.append))
    while not answers and process.alive and process.world.now_s - began_s < ANSWER_WITHIN_S:
        yield POLL_S
    return answers[0] if answers and process.alive else NotLeader()


def insist(cluster, command):
    """Returns the answer, which may be a refusal."""
    while isinstance(answer := (yield from ask((yield from find_leader(cluster)), command)), NotLeader):
        cluster.world.tally[f"retries of {type(command).__name__.lower()} through a failover"] += 1
    return answer


def prune(cluster, strays=False, spares_work=False):
    """An operator says `store prune`, and does not wait for the answer.

    The real command `spares_work` that a job may adopt. It is harder on the runs if that goes too.
    """
    if (leader := cluster.leader()) and not leader.pauses:
        tidier = leader.core.term.tidier
        chosen = {name: own + tidier.strays()[name] * strays for name, own in tidier.leftovers().items()}
        chosen = tidier.prunable(chosen) if spares_work else chosen
        if any(chosen.values()):
            cluster.world.tally["prunes"] += 1
            pruned = [path for paths in chosen.values() for path in paths]
            cluster.observer.trash.pruned.update(pruned)
            if other_stores := cluster.observer.other_stores:
                other_stores.pruned |= dict.fromkeys(pruned, leader.core.roster.tag)
            leader.act(leader.feed, Ask(Prune(chosen), lambda _: None))


def write_off_lost_disks(cluster):
    """An operator says `machine gone`, but only where faults have really taken every copy of a saved file."""
    while True:
        yield 5.0
        lost = {
            machine: None
            for saved in cluster.observer.ledger.saved.values()
            for file, holders in saved.copies.items()
            if all(cluster.machines[each].volume.has_lost(file) for each in holders)
            for machine in holders
            if _needs_an_operator(cluster.machines[machine].volume, file)
        }
        for machine in lost:
            cluster.world.tally["disks written off by the operator"] += 1
            yield from insist(cluster, Declare(machine, "gone"))


def _needs_an_operator(volume, file):
    """Of a copy that is lost. An input cannot be computed again, so its read errors are waited out."""
    if file + UNREADABLE in volume.entries:
        return not is_input(file)
    return volume.entries.keys().isdisjoint((file, file + DAMAGED))


class Researcher:
    """Submits one run, and sees it through to its result or cancels it."""

    def __init__(self, cluster, workload, owner="ada", tuning=None, keep_state=False):
        self._cluster, self._world, self._workload = cluster, cluster.world, workload
        self._owner, self._tuning, self._keep_state = (
            owner,
            tuning or Tuning(),
            keep_state and not workload.outline,
        )
        self._key = f"key{len(cluster.observer.workloads)}"
        cluster.observer.workloads[self._key] = workload
        self._ladder = workload.first_ladder or workload.ladder
        self.run = None
        self.is_content = False
        self._must_resume = False  # That was refused, as the job had failed. It comes back suspended.
        self.patience_s = 0.0  # Before a job that has failed is submitted again.

    def story(self, begin_s=0.0, cancel_after_s=None, suspend_after_s=None, deletes=False):
        yield begin_s
        yield from self._submit()
        if self._ladder != self._workload.ladder:
            yield self._world.between(0.1, 20)
            self._ladder = self._workload.ladder
            yield from self._submit()
        if suspend_after_s is not None:
            yield suspend_after_s
            yield from insist(self._cluster, Retune(self.run, held=True))
            yield self._world.between(0.1, 8)
            resume = Retune(self.run, self._world.pick(-1, 0, 1), held=False)
            self._must_resume = isinstance((yield from insist(self._cluster, resume)), Refused)
        if cancel_after_s is not None:
            yield cancel_after_s
            answer = yield from insist(self._cluster, Cancel(self.run))
            job = self._cluster.observer.ledger.job(self.run)
            was_cancelled = job.phase == "cancelled"
            if self._workload.first_ladder and not (was_cancelled or isinstance(answer, Refused)):
                # Only the extension was cancelled, so the job is back at the ladder that it had finished.
                require(job.spec.ladder == self._workload.first_ladder, "cancelled for good", answer)
                yield from self._submit()
            else:
                require(was_cancelled != isinstance(answer, Refused), "cancelled for good", answer)
        if cancel_after_s is None or not was_cancelled:
            yield from self._await_result()
        if deletes:
            yield from insist(self._cluster, Delete(self.run))
            if self.run not in self._cluster.observer.ledger.runs:
                self._cluster.observer.deleted_by_owners.add(self.run)
        self.is_content = True

    def walk_away(self, begin_s):
        """Hang up in the middle of submitting. The run must either go ahead or be forgotten."""
        yield begin_s
        process = yield from find_leader(self._cluster)
        folder = f"{process.uploads}/{self._key}"
        if spec := self._on_disk(process, lambda disk: self._upload(disk, folder)):
            process.act(process.feed, Ask(Submit(spec, folder), lambda _: None))
            yield self._world.between(0.01, 2)
            self._on_disk(process, lambda disk: disk.delete(folder))

    def _submit(self):
        while True:
            process = yield from find_leader(self._cluster)
            folder = f"{process.uploads}/{self._world.random.getrandbits(32):x}"
            run = yield from self._try_to_submit(process, folder)
            self._on_disk(process, lambda disk, folder=folder: disk.delete(folder))
            if run and not self._world.chance(self._cluster.network.loss):  # The answer, too, may be lost.
                require(self.run in (None, run), "one run for each key", f"{self.run}, then {run}")
                self._world.say(self._owner, f"has {run} confirmed")
                self.run = run
                return
            self._world.tally["retries of submit through a failover"] += 1
            yield 3 * POLL_S

    def _try_to_submit(self, process, folder):
        spec = self._on_disk(process, lambda disk: self._upload(disk, folder))
        if not spec and process.leads:
            process.act(process.feed, SubmissionUnwritten())
        process.machine.has_refused_an_upload |= process.machine.volume.lasting == "full"
        run = spec and (yield from ask(process, Submit(spec, folder)))
        if isinstance(run, Refused) and "blank data folder" in str(run):  # It is for an operator to look at.
            machines = [each for each in self._cluster.machines.values() if each.volume.destroyed]
            require(machines, "only speed may degrade", run)
            self._world.tally["submissions refused while the disks were away"] += 1
            return None
        require(not isinstance(run, Refused), "only speed may degrade", run)
        give_up_s = self._world.now_s + CONFIRM_WITHIN_S
        while process.leads and self._world.now_s < give_up_s and run in process.core.term.ledger.runs:
            if process.core.term.ledger.job(run).phase != "staging":
                return run
            yield POLL_S
        return None

    def _upload(self, disk, folder):
        def write(suffix, data):
            return content_of(disk.write(folder, suffix, lambda file: file.write(data)))

        work = self._workload
        start = tuple(Shard(write(".npz", data), sites) for sites, data in work.start_shards)
        program, request = write(".program", work.program_bytes), write(".request", work.request_bytes)
        truncation = (
            replace(work.truncation, max_bond=self._ladder.max_bond) if self._ladder else work.truncation
        )
        inputs = Inputs(
            program,
            request,
            truncation,
            start,
            member=SMALL_MEMBERS if work.outline else None,
            may_read_locally=True,
        )
        of_bra = getattr(work, "bra_shards", ())
        bra = tuple(Shard(write(".npz" if sites else ".note", data), sites) for sites, data in of_bra)
        inputs = replace(inputs, bra=bra)
        sizes = work.site_count, work.gate_count
        return Spec(
            self._owner,
            self._key,
            self._key,
            inputs,
            *sizes,
            self._tuning,
            self._keep_state,
            ladder=self._ladder,
            outline=work.outline,
        )

    def _await_result(self):
        while True:
            yield 3 * POLL_S
            process = yield from find_leader(self._cluster)
            ledger = process.core.term.ledger
            if self.run not in ledger.runs:
                require(self.run in self._cluster.observer.ledger.runs, "nothing saved is lost", self.run)
            elif (
                job := ledger.job(self.run)
            ).phase == "failed":  # The observer has made sure that faults took all copies of an input.
                if self.patience_s:
                    yield self.patience_s
                yield from self._submit()
            elif job.held and self._must_resume:
                answer = yield from insist(self._cluster, Retune(self.run, held=False))
                self._must_resume = isinstance(answer, Refused)
            elif job.phase == "done" and job.spec.outline:
                if self._has_read_list(process, job, ledger):
                    return
            elif job.phase == "done" and (points := self._read_result(process, job, ledger)):
                require(points == self._workload.points, "right answer", self.run)
                self._world.say(self._owner, f"has the right answer to {self.run}")
                return

    def _read_result(self, process, job, ledger):
        saved = ledger.saved[ledger.main_run(job.id).id]
        copies = ledger.saved[job.id].copies | saved.copies

        def read(disk):
            names = [*job.program_and_request, *saved.point_files]
            files = [disk.load(process.core.roster.sources(name, copies[name])) for name in names]
            return list(
                points_in(saved.points, dict(zip(names[2:], map(decode_points, files[2:]), strict=True)).get)
            )

        return [untimed(point) for point in self._on_disk(process, read) or ()]

    def _has_read_list(self, process, job, ledger):
        def read(disk):
            return {
                run.spec.inputs.member: [
                    disk.load(process.core.roster.sources(name, ledger.saved[run.id].copies[name]))
                    for name in ledger.saved[run.id].point_files
                ]
                for run in ledger.runs_in(job.id)
            }

        if files := self._on_disk(process, read):
            batches = (results_in(data, self._workload, job.spec.outline) for data in files[SMALL_MEMBERS])
            results = [item for batch in batches for item in batch.items()]
            require(results == list(self._workload.results.items()), "right answer", self.run)
            for number in job.spec.outline.large:
                points = [untimed(point) for data in files[number] for point in decode_points(data)]
                require(points == self._workload.members[number].points, "right answer", self.run)
            if self._workload.whole:
                self._check_means(job, dict(results))
            self._world.say(self._owner, f"has the right answer to {self.run}")
        return bool(files)

    def _check_means(self, job, results):
        """A large member's points were the reference's, so its result is too."""
        results |= {at: untimed_result(self._workload.members[at].result) for at in job.spec.outline.large}
        combined = job.policy.combine(Decision(()), results)
        require(list(combined.members or [combined]) == self._workload.whole, "each shot once", self.run)

    def _on_disk(self, process, work):
        try:
            return work(process.disk) if process.alive else None
        except Hangs:
            return process.note_hang()
        except (OSError, Killed):
            return None
