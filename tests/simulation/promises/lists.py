"""The promises about a list of circuits. A large member's run is checked as any other, by the observer."""

from collections import Counter

from bondchain.protocol.leader.status import job_status
from tests.simulation.harness.workloads import results_in
from tests.simulation.harness.world import require


def check_batches(run, before, saved, workload, read, is_gone):
    """`before` and `saved` are what the run had saved, and has now."""
    for each in set(saved.batches) - set(before.batches):
        require(each.file in saved.copies, "two copies", each.file)
        expected = {
            number: workload.results[number] for number in range(*each.batch) if number in workload.results
        }
        found = results_in(read(each.file), workload, run.spec.outline)
        require(found == expected, "right answer", f"members {each.batch}")
    for each in set(before.batches) - set(saved.batches):
        require(is_gone(each.file, before.copies), "nothing saved is lost", f"{each.batch} was given up")
    _check_begun_batches(run, before, saved, is_gone)

    batches = [each.batch for each in saved.batches]
    batches += [
        batch for each in (run.plan.participants.values() if run.plan else ()) for batch in each.batches
    ]
    counts = Counter(number for batch in batches for number in range(*batch))
    require(
        max(counts.values(), default=1) == 1, "each member once", f"{run.id} has saved or dealt {batches}"
    )
    if run.phase == "done":
        missing = set(filter(run.spec.outline.wants, workload.results)) - counts.keys()
        require(not missing, "no member is lost", f"{run.id} is done without {sorted(missing)}")


def _check_begun_batches(run, before, saved, is_gone):
    """A batch's checkpoint goes only for a newer one, or for its results."""
    begun, finished = {each.batch for each in saved.begun}, {each.batch for each in saved.batches}
    require(not begun & finished, "each member once", f"{begun & finished} is both begun and finished")
    for each in saved.begun:
        require(each.file in saved.copies, "two copies", each.file)
    for each in before.begun:
        is_unwanted = run.phase == "cancelled" or (run.phase == "done" and run.spec.outline.wanted)
        if each.batch not in begun | finished and not is_unwanted:
            require(is_gone(each.file, before.copies), "nothing saved is lost", f"{each.file} was given up")


def check_list(ledger, job, roster, workload):
    runs = ledger.runs_in(job.id)
    require(len({run.arithmetic for run in runs}) == 1, "one arithmetic", job.id)
    if job.phase in ("done", "failed", "cancelled"):
        left = [run.id for run in runs if run.phase == "active"]
        require(not left, "cancelled for good", f"{left} go on, though their job is {job.phase}")
    if job.phase == "done":
        outline, ended = job.spec.outline, (run.spec.inputs for run in runs[1:] if run.phase == "done")
        done = {(each.member, each.shot) for each in ended}
        due = {(each, None) for each in outline.large} | {
            (each.member, each.shot) for each in outline.shots_apart
        }
        done, due = ({each for each in own if outline.wants(each[0])} for own in (done, due))
        require(done == due, "no member is lost", f"{job.id} has only {done}")
        status = job_status(ledger, job.id, roster, {})
        counts = status.members_done, status.gates_done
        members = workload.members[: job.spec.shot_count] if outline.is_one_circuit else workload.members
        gates_run = sum(member.result.gate_index for member in members)  # Some may stop early.
        require(counts == (status.member_count, gates_run), "each member once", counts)
