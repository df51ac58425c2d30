"""Giving up forgets nothing: a wrong verdict of loss costs only time."""

from msgspec.structs import replace

from bondchain.protocol.files import DAMAGED, UNREADABLE, run_of
from bondchain.protocol.ledger import Job, files_of
from tests.simulation.harness.world import require

PROMISE = "giving up forgets nothing"
MOST_MANIFESTS = 4


def check_given_up(job, run, before, saved, events):
    """`before` and `saved` are what the run had saved, and has now."""
    was, now = before.given_up, saved.given_up
    # Only a fork may share files with the saved work: those from before the two parted.
    saved_work = {*files_of(saved.manifests), *(point.file for point in saved.points)}
    unshared = replace(now, forks=()).files | (now.files - saved_work)
    require(unshared.isdisjoint(saved.copies), PROMISE, "a file is both saved and given up")
    require(len(now.manifests) <= MOST_MANIFESTS, "the store does not fill up", now.manifests)

    # What can be made again must be saved, given up, or saved anew.
    layers = [point.layer for point in saved.points + now.points]
    old_layers = [point.layer for point in before.points + was.points]
    if is_spare(job, run.id):  # The observer still checks that only a lost reading ends the saved ones.
        old_layers = old_layers[: len(saved.points)]
    require(layers[: len(old_layers)] == old_layers, PROMISE, f"points at {old_layers} became {layers}")
    ranges = {each.batch for each in saved.batches + now.batches}
    for each in before.batches + was.batches:
        is_unwanted = each in was.batches and _is_spare_batch(run, each.batch)
        require(each.batch in ranges or is_unwanted, PROMISE, f"the batch {each.batch} is forgotten")
    for name in set(run.input_names).intersection([*before.copies, *was.inputs]):
        require(name in saved.copies or name in now.inputs, PROMISE, f"{name} is forgotten")
    if {run.phase, job.phase}.isdisjoint(("done", "cancelled")) and not _has_left_an_extension(events):
        furthest, old_furthest = furthest_layer(saved), furthest_layer(before)
        require(furthest >= old_furthest, PROMISE, f"the checkpoint at layer {old_furthest} is forgotten")
        for each in before.begun + was.begun:
            own = [other.progress for other in saved.begun + now.begun if other.batch == each.batch]
            is_kept = each.batch in ranges or each in before.begun or max(own, default=()) >= each.progress
            require(is_kept and (own or each.batch in ranges), PROMISE, f"{each.file} is forgotten")

    if taken_back := was.files.intersection(saved.copies).difference(run.input_names, before.copies):
        # A batch that one attempt saves twice gets the same name twice.
        made_again = {event["file"] for event in events if event["event"] in ("batch", "batch_begun")}
        is_told = taken_back <= made_again or any("taken_back" in (each["event"], *each) for each in events)
        require(is_told, PROMISE, f"{min(taken_back)} was taken back in silence")


def is_spare(job, run_id):
    """Is it a member of a finished job, whose result does not need it?"""
    is_finished = isinstance(job, Job) and job.phase == "done"
    return is_finished and run_id not in map(job.runs.get, job.decision.members)


def _is_spare_batch(run, batch):
    """Is it of a finished run, whose result has none of its shots?"""
    return run.phase == "done" and set(range(*batch)).isdisjoint(run.spec.outline.wanted_members)


def check_removal(ledger, machine, listed):
    """A bad copy counts too, since it may read rightly again."""
    name = listed.removesuffix(DAMAGED).removesuffix(UNREADABLE)
    saved = ledger.saved.get(run_of(name))
    if saved and name in saved.given_up.files and not (listed != name and name in machine.volume.entries):
        # An order to remove the bad copy of a machine that was no holder may be older than the verdict.
        is_sound = machine.volume.holds(listed)
        require(not is_sound, PROMISE, f"{machine.name} removes {listed}")


def left_lying(saved, is_in_reach):
    """Files that should have been taken back by now."""
    given_up = saved.given_up
    firsts = [*given_up.inputs, *(each.file for each in (*given_up.points[:1], *given_up.batches))]
    yield from filter(is_in_reach, firsts)
    for manifest in given_up.manifests:
        is_of_use = manifest.layer > saved.newest_layer and not given_up.points
        if is_of_use and all(map(is_in_reach, files_of([manifest]))):
            yield manifest.shards[0].file


def furthest_layer(saved):
    of_forks = [each for fork in saved.given_up.forks for each in fork.manifests]
    return max((each.layer for each in (*saved.manifests, *saved.given_up.manifests, *of_forks)), default=-1)


def _has_left_an_extension(events):
    """A member that only the extension needed is cancelled, and may be started again in the same commit."""
    return any(event["event"] == "member_cancelled" for event in events)
