"""The migration, which brings the store of an earlier release to today's form. No other code knows old forms.

Whoever reads keys of the ledger passes them through `upgraded`, which changes nothing in the store. The
first leader makes a backup, and commits those changes a portion at a time, before anything else. The last one
raises the version. A restore makes them as it builds its store.

A leader may die between two portions, and a reader may have only a few keys. So each step must leave an entry
of today's form as it is, and must do without the keys that it is not given.

To change what is stored, raise VERSION and add a step here. A new field with a default needs neither.
"""

from collections.abc import Callable, Iterator, Mapping
from typing import Any

import msgspec
from blake3 import blake3
from msgspec import json, msgpack
from msgspec.structs import replace

from bondchain.errors import BadInput
from bondchain.protocol import restoration
from bondchain.protocol.failures import Level
from bondchain.protocol.ledger import (
    Changes,
    FinishedForm,
    Job,
    Ledger,
    Run,
    Saved,
    history_prefix,
    job_key,
    note_key,
    run_key,
    saved_key,
)
from bondchain.protocol.ledger.committed import id_in
from bondchain.protocol.names import job_of
from bondchain.protocol.run.arithmetic import has_work
from bondchain.readout.point import Point
from bondchain.results.ladder import Ladder

VERSION = 3  # Releases 0.1 and 0.2 stored none, which counts as 0.
PORTION_BYTES, PORTION_KEYS = 2**20, 1000  # Of one commit. Both are far below etcd's limits.
MOST_START_FILES = 1000  # Of a job that is not confirmed yet. The leader looks at each in every tick.
_OLD_DELETIONS_PREFIX = "ledger/deleted/"  # Bits that nothing reads any more.
_NO_SUCH_KEY = "migration"
# When release 0.3 restored a store from before 0.2, it left a note of its id, and *placeholders*: cancelled
# runs of this owner, for the numbers of forgotten jobs.
_CHOSEN_ID_KEY, _NOBODY = note_key("store-id"), "(restore)"

Keys = Mapping[str, bytes | None]
Read = Callable[[str], Mapping[str, bytes]]  # Gives all keys of the store with a prefix, in order.
Fields = dict[str, Any]  # An entry, decoded without its type.


class NewerStore(BadInput):
    """A later release has written the store. Nothing in it may be read or changed."""


def version_of(keys: Keys) -> int:
    """Raises NewerStore."""
    version = int(keys.get(Ledger.VERSION_KEY) or 0)
    if version > VERSION:
        raise NewerStore(
            f"the store has version {version}, and this release of bondchain reads only those up to "
            f"{VERSION}. It is left as it was.",
            "use the release that last ran here, or restore the backup that you made before upgrading.",
        )
    return version


def upgraded(keys: Keys, read: Read) -> Changes:
    """These keys of the ledger, in today's form. Give the version's key too, if the store has one.

    Keys that today's form lacks are given None. Raises NewerStore, and whatever `read` raises.
    """
    return {**keys, **changes_for(keys, read)}


def changes_for(keys: Keys, read: Read, is_known_id: Callable[[str], bool] = bool) -> Changes:
    """What `upgraded` changes. It is empty only if the store has today's version.

    A store that has no id gets the first of its `possible_ids` that is known, or else the very first.
    """
    if (version := version_of(keys)) == VERSION:
        return {}
    changes: Changes = {}
    if version < 1:
        changes |= _without_placeholders(keys)
        for key, raw in {**keys, **changes}.items():
            if raw is not None and (upgrade := _step_for(key)):
                upgrade(fields := msgpack.decode(raw))
                changes[key] = msgpack.encode(fields)
        changes |= _unmarked_jobs({**keys, **changes})  # Before the store's id, which would hide the need.
        changes |= _finished_forms({**keys, **changes}, read) | _store_id(keys, is_known_id)
        changes |= _skipped_numbers({**keys, **changes})
        changes |= {key: None for key in keys if key.startswith(_OLD_DELETIONS_PREFIX)}
    if version < 2:
        changes |= _flagged_ladders({**keys, **changes})
    changes |= _jobs_to_read_locally({**keys, **changes})
    changes[Ledger.VERSION_KEY] = b"%d" % VERSION
    return {key: value for key, value in changes.items() if value != keys.get(key)}


def portions(changes: Changes, old_version: int) -> Iterator[Changes]:
    """The commits that make these changes.

    Each has the version's key, on which releases 0.1 and 0.2 stop, so they never lead a store that is partly
    ours. Each also deletes a key, because a full store takes only such commits, and needs a leader to be
    emptied.
    """
    if not changes:
        return
    always: Changes = {Ledger.VERSION_KEY: b"%d" % old_version, _NO_SUCH_KEY: None}
    portion: Changes = {}
    size_bytes = 0
    # The removals come last, since the other changes may be worked out from those keys.
    for key, value in sorted(changes.items(), key=lambda item: item[1] is None):
        if size_bytes >= PORTION_BYTES or len(portion) >= PORTION_KEYS:
            yield portion | always
            portion, size_bytes = {}, 0
        portion[key] = value
        size_bytes += len(key) + len(value or b"")
    yield portion | always | {Ledger.VERSION_KEY: b"%d" % VERSION}


def _unmarked_jobs(keys: Keys) -> Changes:
    """Before 0.2, a store had no id and a data folder no mark. So only its jobs show that it is a disk."""
    if keys.get(Ledger.STORE_KEY) or not (raw := keys.get(Ledger.CLUSTER_KEY)):
        return {}
    cluster = msgpack.decode(raw)
    return {Ledger.CLUSTER_KEY: msgpack.encode(cluster | {"last_unmarked_job": cluster.get("last_run", 0)})}


def _store_id(keys: Keys, is_known_id: Callable[[str], bool]) -> Changes:
    """A store from before 0.2 has none. Its backups must get the same one, or lose their folders."""
    ids = possible_ids(keys)
    return {Ledger.STORE_KEY: next(filter(is_known_id, ids), ids[0]).encode()} if ids else {}


def possible_ids(keys: Keys) -> list[str]:
    """The id that the store has or will get, and then those that it would after deleting its oldest runs."""
    if given := keys.get(Ledger.STORE_KEY) or keys.get(_CHOSEN_ID_KEY):
        return [given.decode()]
    runs = (run for run in _runs_in(keys) if run["spec"]["owner"] != _NOBODY)
    facts = ((run["submitted_at"], run["id"], run["spec"]["owner"], run["spec"]["key"]) for run in runs)
    return [blake3(repr(each).encode()).hexdigest(16) for each in sorted(facts)]


def _without_placeholders(keys: Keys) -> Changes:
    names = [run["id"] for run in _runs_in(keys) if run["spec"]["owner"] == _NOBODY]
    return {key_of(name): None for name in names for key_of in (saved_key, run_key)}


def _runs_in(keys: Keys) -> Iterator[Fields]:
    return (msgpack.decode(raw) for key, raw in keys.items() if raw and key.startswith(run_key("")))


def _skipped_numbers(keys: Keys) -> Changes:
    """A restore by release 0.3 left that to us if the store is from before 0.2."""
    note, raw = keys.get(note_key(restoration.NOTE)), keys.get(Ledger.CLUSTER_KEY)
    if not (note and raw):
        return {}
    cluster, first_job = msgpack.decode(raw), json.decode(note)["first_job"]
    return {
        Ledger.CLUSTER_KEY: msgpack.encode(cluster | {"last_run": max(cluster["last_run"], first_job - 1)})
    }


# The steps for single entries.


def _step_for(key: str) -> Callable[[Fields], None] | None:
    if key.startswith(run_key("")):
        return _upgrade_run
    if key.startswith(job_key("")):
        return _upgrade_job
    return _upgrade_cluster if key == Ledger.CLUSTER_KEY else None


def _upgrade_run(run: Fields) -> None:
    run.setdefault("compiler_edition", 0)
    _rename(run, mark="checkpoint_serial", suspicion="failure_history")
    _rename(run.get("plan") or {}, members="participants")
    history = run.get("failure_history", {})
    _rename(history, is_isolated="is_quarantined", isolation_count="quarantine_count")
    _rename(history, trouble_layer="failed_layer", strikes="failures")
    for record in history.get("failures", ()):
        _rename(record["failure"], spots="places")
        _upgrade_failure(record["failure"])
    # Flags and counts stood in for the level.
    _rename(history, futile_attempts="count")
    if history.pop("lost_attempts", 0):
        history["level"] = Level.WATCHED
    if history.pop("is_quarantined", False):
        history["level"] = Level.MORE_MEMORY if history.get("least_threads") else Level.ELSEWHERE
    _upgrade_job(run)


def _upgrade_failure(failure: Fields) -> None:
    """Three kinds of shortage were flags on others."""
    was_brief, is_squeezed = failure.pop("was_brief", False), failure.pop("is_squeezed", False)
    if failure.pop("is_unexplained", False):
        failure["kind"] = "unexplained"
    elif failure["kind"] == "too large" and (is_squeezed or was_brief):
        failure["kind"] = "squeezed" if is_squeezed else "brief"


def _upgrade_job(job: Fields) -> None:
    spec = job["spec"]
    # Today's service joins the files of a start state if they are very many.
    if job["phase"] == "staging" and len(spec["inputs"].get("start", ())) > MOST_START_FILES:
        job.update(phase="failed", reason="it was not confirmed before the upgrade; submit it again")
        job["ended_at"] = job["submitted_at"]


def _upgrade_cluster(cluster: Fields) -> None:
    """Of a machine that was declared gone, only the state was noted."""
    gone = [name for name, state in cluster.get("machines", {}).items() if state == "gone"]
    if gone:
        cluster["written_off"] = list(dict.fromkeys([*cluster.get("written_off", ()), *gone]))


def _rename(fields: Fields, **new_names: str) -> None:
    for old, new in new_names.items():
        if old in fields:
            fields[new] = fields.pop(old)


# Up to version 1, how a ladder stood was guessed from its settings, and an extension forgot its decision.


def _flagged_ladders(keys: Keys) -> Changes:
    changes: Changes = {}
    for key, raw in keys.items():
        if raw is None or not key.startswith(job_key("")):
            continue
        job = before = msgpack.decode(raw, type=Job)
        if (ladder := job.spec.ladder) is None:
            continue
        form = job.finished_form
        if form and form.spec.ladder != ladder:
            job = replace(job, is_being_extended=True)
        if any(each and each.decision.is_final and each.spec.trusts_bars for each in (form, job)):
            job = replace(job, bars_have_decided=True)
        if job.phase not in ("done", "cancelled") and job.runs.keys() != set(job.decision.members):
            job = replace(job, has_new_policy=True)
        runs = [keys.get(run_key(job.runs.get(member, ""))) for member in job.decision.members]
        if job.phase == "done" and all(runs):  # A cancelled extension left its arithmetic behind.
            job = job.bound_as_its_result([msgpack.decode(run, type=Run).arithmetic for run in runs if run])
        if job != before:
            changes[key] = msgpack.encode(job)
    return changes


# Up to version 2, every job was traversed. One that has nothing of that time goes on as a new one would.


def _jobs_to_read_locally(keys: Keys) -> Changes:
    """A start state may have had warm gates, or may end a series that was traversed."""
    changes: Changes = {}
    for key, raw in keys.items():
        if raw is None or not key.startswith(run_key("")) or job_of(name := id_in(key)) != name:
            continue
        of_members = keys.get(job_key(name))
        job = msgpack.decode(of_members, type=Job) if of_members else msgpack.decode(raw, type=Run)
        runs = {name, *(job.runs.values() if isinstance(job, Job) else ())}
        if job.phase == "done" or job.spec.inputs.start or any(_may_have_work(keys, run) for run in runs):
            continue
        for own_key in job_key(name), *map(run_key, runs):
            if entry := keys.get(own_key):
                (fields := msgpack.decode(entry))["spec"]["inputs"]["may_read_locally"] = True
                changes[own_key] = msgpack.encode(fields)
    return changes


def _may_have_work(keys: Keys, run: str) -> bool:
    """The store may be a backup. A run that has begun would then adopt the points that it has read since."""
    head, entry = keys.get(saved_key(run)), keys.get(run_key(run))
    if entry and msgpack.decode(entry, type=Run).arithmetic:
        return True
    return not head or saved_key(run, 1) in keys or has_work(msgpack.decode(head, type=Saved))


# A ladder that was done, and has since been extended or has lost a file, had no note of its finished form.


def _finished_forms(keys: Keys, read: Read) -> Changes:
    changes: Changes = {}
    for key, raw in keys.items():
        if raw is None or not key.startswith(job_key("")):
            continue
        job = msgpack.decode(raw, type=Job)
        if job.finished_form or job.spec.ladder is None or job.phase in ("done", "cancelled"):
            continue
        own = {
            key_of(run): keys.get(key_of(run)) for run in job.runs.values() for key_of in (run_key, saved_key)
        }
        if None not in own.values():
            (ledger := Ledger()).apply(own)
            if ledger.runs[job.id].compiler_edition == 0 and (form := _finished_form(ledger, job, read)):
                changes[key] = msgpack.encode(replace(job, finished_form=form))
    return changes


def _finished_form(ledger: Ledger, job: Job, read: Read) -> FinishedForm | None:
    if not any(run.phase == "done" for run in ledger.runs.values()):
        caps, ended_at = set[int](), None
    else:
        events = [msgspec.json.decode(line) for line in read(history_prefix(job.id)).values()]
        caps, ended_at = _caps_before_extension(job, events) or _caps_up_to_kept_state(ledger, job)
    saved = {cap: ledger.saved[job.runs[cap]] for cap in sorted(caps)}
    if points := {cap: [Point(own.read_through, final=True)] for cap, own in saved.items() if own.is_read}:
        # Nothing tells the tolerance that it first had, so it goes back to the caps that it had run.
        was_plain = len(points) == 1 and not ledger.runs[job.id].spec.inputs.probes
        inputs = replace(job.spec.inputs, truncation=job.policy.truncation_of(max(points)))
        spec = replace(job.spec, inputs=inputs, ladder=None if was_plain else Ladder(tuple(points)))
        return FinishedForm(spec, spec.policy.next(points), ended_at)
    has_lost_its_circuit = job.phase == "failed" and job.decision.is_final
    return FinishedForm(job.spec, job.decision, job.ended_at) if has_lost_its_circuit else None


def _caps_before_extension(job: Job, events: list[Fields]) -> tuple[set[int], float | None] | None:
    """With the time at which the job was last done. None unless the history tells of an extension since."""
    ends = [at for at, event in enumerate(events) if event["event"] == "done"]
    before, after = (events[: ends[-1] + 1], events[ends[-1] :]) if ends else ([], [])
    if not any(event["event"] == "extended" for event in after):
        return None

    def started(events: list[Fields]) -> set[int]:
        return {event["member"] for event in events if event["event"] == "member_started"}

    further = started(after) - started(before)
    return {cap for cap, run in job.runs.items() if cap not in further or run == job.id}, before[-1]["time"]


def _caps_up_to_kept_state(ledger: Ledger, job: Job) -> tuple[set[int], float | None]:
    """If the history has been shortened, a smaller rung's final state may be that of a finished job."""
    runs = {cap: ledger.runs[name] for cap, name in job.runs.items() if cap != job.decision.main}
    keeping = [cap for cap, run in runs.items() if run.phase == "done" and ledger.saved[run.id].manifests]
    if not (job.forgotten and keeping):
        return set(), None
    return {cap for cap in job.runs if cap <= max(keeping)}, runs[max(keeping)].ended_at
