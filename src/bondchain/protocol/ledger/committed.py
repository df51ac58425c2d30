"""The keys of the store, and the `Ledger`: all that is committed under ledger/, as a coordinator holds it."""

from collections import Counter
from collections.abc import Iterable, Mapping
from functools import partial
from itertools import chain

import msgspec
from msgspec import Struct, field
from msgspec.structs import replace

from bondchain.protocol.ledger.blocks import HEAD, SavedParts, joined, split
from bondchain.protocol.ledger.entries import UNFINISHED, Cluster, Job, LedgerEntry, RecentTerms, Run, Saved
from bondchain.protocol.ledger.packing import Entries, digest_of
from bondchain.protocol.names import job_number, job_of, short_id
from bondchain.results.policies import PLAIN_MEMBER
from bondchain.schemas.refusals import Refused
from bondchain.system.shortage import packed

Changes = dict[str, bytes | None]  # Keys to set in the store, or with None to delete.


_decode_run = msgspec.msgpack.Decoder(Run).decode
_decode_job = msgspec.msgpack.Decoder(Job).decode
_decode_saved = msgspec.msgpack.Decoder(Saved).decode


def run_key(run: str) -> str:
    return f"{Ledger.PREFIX}run/{run}"


def job_key(job: str) -> str:
    return f"{Ledger.PREFIX}job/{job}"


def saved_key(run: str, part: int = HEAD) -> str:
    """A block's key begins with the head's, so one read by that prefix gives all parts of one commit."""
    return f"{Ledger.PREFIX}saved/{run}" + ("" if part == HEAD else f"/{part}")


def id_in(key: str) -> str:
    """The id in the key of a run, of a job, or of any part of what a run has saved."""
    return key.split("/")[2]


def gone_key(job: str) -> str:
    return f"{Ledger.PREFIX}gone/{job}"


def runs_changed_by(changes: Changes) -> list[str]:
    """A change to a job counts as one to its first run."""
    prefixes = run_key(""), saved_key(""), job_key("")
    return list(dict.fromkeys(id_in(key) for key in changes if key.startswith(prefixes)))


def history_prefix(job: str) -> str:
    return f"history/{job}/"


def timeline_key(run: str) -> str:
    return f"timeline/{run}/frames"


def note_key(name: str) -> str:
    return f"{Ledger.PREFIX}note/{name}"


def history_key(job: str, serial: int) -> str:
    return f"{history_prefix(job)}{serial:012}"


class OwnersUsage(Struct):
    """What all the jobs of one owner keep."""

    saved_bytes: int = 0  # One copy of each file.
    file_count: int = 0
    history_bytes: int = 0  # An estimate.


class Ledger(Struct):
    """The committed state, as the leader holds it in memory."""

    PREFIX = "ledger/"
    # See migration.py. The key lies among the runs' because releases 0.1 and 0.2 pass over any other.
    VERSION_KEY = "ledger/saved/version"
    CLUSTER_KEY, STORE_KEY, PRUNED_KEY = "ledger/cluster", "ledger/store", "ledger/pruned"
    PRUNERS_KEY, SPARED = "ledger/pruners", b"spared"
    PROGRESS_KEY, RECENT_TERMS_KEY, OLD_TERMS_PREFIX = "ledger/progress", "ledger/lineage", "ledger/terms/"

    cluster: Cluster = Cluster()
    runs: Entries[Run] = field(default_factory=partial(Entries, Run))
    saved: Entries[Saved] = field(default_factory=partial(Entries, Saved))  # Any given-up work is unpacked.
    jobs: Entries[Job] = field(default_factory=partial(Entries, Job))  # Plain ones are not here: ask `job`.
    notes: dict[str, bytes] = {}  # Tokens, revocations, and the record of a restore.
    pruners: tuple[str, ...] = ()  # The tags of the last terms that have pruned into the trash.
    ids: dict[str, dict[str, str]] = {}  # Of the jobs, by owner and then by key.
    copy_counts: Counter[str] = field(default_factory=Counter)  # Of saved files, by machine.
    store_id: str = ""  # Empty until the first leader has given it one.
    full_ids: dict[str, str] = {}  # Of the jobs, by short id.
    gone: dict[str, bytes] = {}  # The tombstones, by job: see cluster/tombstones.py.
    spared: set[str] = set()  # The deleted jobs that have `SPARED` in place of one.
    progress: tuple[str, int] = ("", 0)  # The term that last counted, and its count.
    recent_terms: dict[str, int] = {}  # The count at which each of the last terms ended,
    old_terms: dict[str, int] = {}  # and the same for all terms before those.
    saved_parts: dict[str, SavedParts] = {}  # `saved` as it is stored, for the runs that have blocks.
    usage: dict[str, OwnersUsage] = {}  # By owner.

    @property
    def is_used(self) -> bool:
        """It has had a run, a token or a declaration."""
        return bool(self.cluster.last_run or self.notes or self.cluster.machines)

    def wants_from_trash(self, label: str) -> bool:
        """All files of its jobs and of spared ones, but for those that it has pruned. See `trash_label`."""
        job, _, pruner = label.partition(".")
        return (job in self.runs or job in self.spared) and pruner not in self.pruners

    @property
    def commit_counts(self) -> dict[str, int]:
        """How far each term that has served this store got."""
        return self.old_terms | self.recent_terms | dict([self.progress])

    def job(self, name: str) -> Job | Run:
        return self.jobs.get(name) or self.runs[name]

    def full_id(self, given: str, stray_jobs: Iterable[str] = ()) -> str:
        """For a full id or a short one. An id that no job has comes back as it is.

        Raises Refused if a short id is also that of one of `stray_jobs`, as whoever asks may mean that one.
        """
        full = self.full_ids.get(given, given)
        if full != given and (others := sorted(set(stray_jobs) - {full})):
            raise Refused(
                f"{given} is ambiguous: this store has {full}, and the disks also hold {', '.join(others)}, "
                "which it does not know. The store may have been put back from a backup.\n"
                "  To fix: give the full id, as `submit` printed it."
            )
        return full

    def job_ids(self) -> list[str]:
        """Oldest first."""
        return [name for name in self.runs if name == job_of(name)]

    def jobs_of(self, owner: str) -> list[str]:
        return list(self.ids.get(owner, {}).values())

    def unfinished_jobs(self) -> list[str]:
        """Oldest first."""
        names = dict.fromkeys(map(job_of, [*self.runs.unpacked, *self.jobs.unpacked]))
        unfinished = (name for name in names if name in self.runs and self.job(name).phase in UNFINISHED)
        return sorted(unfinished, key=job_number)

    def ended_at(self, job: str) -> float:
        """0 if it has not, or is gone. This and the next decode no entry."""
        return (self.jobs.header(job) or self.runs.header(job) or (0.0,))[0]

    def packed_job(self, job: str) -> tuple[bytes, bytes] | None:
        """All that is known of a plain job which is at rest, as a key for what is worked out from it."""
        run, saved = self.runs.packed(job), self.saved.packed(job)
        return (run, saved) if run and saved and job not in self.jobs else None

    def jobs_that_may_have(
        self, owner: str, upload_digest: bytes = b"", command_digest: str = ""
    ) -> list[str]:
        """Among them are all of the owner's that have the digest which is given."""
        place, wanted = (
            (1, digest_of(upload_digest)) if upload_digest else (2, digest_of(command_digest.encode()))
        )
        headers = ((job, self.jobs.header(job) or self.runs.header(job)) for job in self.jobs_of(owner))
        return [job for job, header in headers if header and header[place] == wanted]

    def find(self, owner: str, key: str) -> str | None:
        return self.ids.get(owner, {}).get(key)

    def runs_in(self, job: str) -> list[Run]:
        """The first is the one that has the job's id."""
        names = self.jobs[job].runs.values() if job in self.jobs else [job]
        return [self.runs[name] for name in names]

    def main_run(self, job: str) -> Run:
        """That of the member which stands for the job."""
        entry = self.job(job)
        return entry if isinstance(entry, Run) else self.runs[entry.runs.get(entry.decision.main, job)]

    def first_cap(self, owner: str, key: str) -> int | None:
        """That for which the job with this key was compiled, if it began as one circuit with one cap."""
        if not (name := self.find(owner, key)) or (job := self.job(name)).spec.outline:
            return None
        return self.runs[name].max_bond if isinstance(job, Run) or PLAIN_MEMBER in job.runs else None

    def excerpt(self, jobs: Iterable[str]) -> "Ledger":
        """A copy with only these jobs, to try changes on or to read at leisure. It counts nothing."""
        excerpt = Ledger(self.cluster)
        for name in jobs:
            if name in self.jobs:
                excerpt.jobs[name] = self.jobs[name]
            for run in self.runs_in(name):
                excerpt.runs[run.id] = run
                excerpt._index(run)
                excerpt.saved[run.id] = self.saved[run.id]
                if run.id in self.saved_parts:
                    excerpt.saved_parts[run.id] = self.saved_parts[run.id]
        return excerpt

    def block_keys(self, job: str) -> list[str]:
        runs = (run.id for run in self.runs_in(job))
        return [saved_key(run, part) for run in runs for part in self._parts_of(run) if part != HEAD]

    def saved_as(self, run: str, saved: Saved) -> Changes:
        """The changes after which the run has saved this. The head is always among them."""
        stored, parts = self._parts_of(run), split(saved)
        changes: Changes = {saved_key(run, number): None for number in stored if number not in parts}
        for number, part in parts.items():
            if number == HEAD or part != stored.get(number):
                changes[saved_key(run, number)] = bytes(packed(part))
        return changes

    def cluster_with(self, **fields: object) -> Changes:
        return {self.CLUSTER_KEY: msgspec.msgpack.encode(replace(self.cluster, **fields))}

    def apply(self, changes: Mapping[str, bytes | None]) -> None:
        """Take in keys of the store: all of them at first, then those of each commit."""
        changed_parts: dict[str, dict[int, bytes | None]] = {}
        ids: dict[str, str] = {}  # So that a run and what it has saved go by one string.
        for key in sorted(changes, key=len):  # So that `runs` is in order of number: r9 before r10.
            match key.split("/", 2), changes[key]:
                case _ if key == self.VERSION_KEY:
                    pass
                case ["ledger", "run", _], bytes(raw):
                    entry = _decode_run(raw)
                    self._count_history(self.runs.get(entry.id), entry)
                    self.runs.put(entry.id, entry, raw, may_pack=entry.phase not in UNFINISHED)
                    self._index(entry)
                    ids[entry.id] = entry.id
                case ["ledger", "saved", name], value:
                    run, _, number = name.partition("/")
                    changed_parts.setdefault(run, {})[int(number or HEAD)] = value
                case ["ledger", "run", run], None:
                    self._remove(run)
                case ["ledger", "job", job], bytes(raw):
                    self._count_history(self.jobs.get(job), new := _decode_job(raw))
                    self.jobs.put(job, new, raw, may_pack=new.phase not in UNFINISHED)
                case ["ledger", "job", job], None:
                    self._count_history(self.jobs.pop(job, None), None)
                case ["ledger", "cluster"], bytes(raw):
                    self.cluster = msgspec.msgpack.decode(raw, type=Cluster)
                case ["ledger", "store"], value:
                    self.store_id = (value or b"").decode()
                case ["ledger", "pruners"], value:
                    self.pruners = tuple((value or b"").decode().split())
                case ["ledger", "progress"], value:
                    self.progress = msgspec.msgpack.decode(value, type=tuple[str, int]) if value else ("", 0)
                case ["ledger", "lineage"], value:
                    self.recent_terms = msgspec.msgpack.decode(value, type=RecentTerms).terms if value else {}
                case ["ledger", "terms", _], bytes(raw):
                    self.old_terms |= msgspec.msgpack.decode(raw, type=dict[str, int])
                case ["ledger", "gone", job], self.SPARED:
                    self.gone.pop(job, None)
                    self.spared.add(job)
                case ["ledger", "gone", job], bytes(raw):
                    self.gone[job] = raw
                case ["ledger", "gone", job], None:
                    self.gone.pop(job, None)
                case ["ledger", "note", name], bytes(raw):
                    self.notes[name] = raw
                case ["ledger", "note", name], None:
                    self.notes.pop(name, None)
        for run, parts in changed_parts.items():
            if run in self.saved or parts.get(HEAD) is not None:  # Or else the run has just been removed.
                self._put_parts(ids.get(run, run), parts)

    def _count_history(self, before: LedgerEntry | None, after: LedgerEntry | None) -> None:
        """By the mean size of all the events that the job has had."""
        for entry, sign in (before, -1), (after, 1):
            if entry and entry.event:
                size_bytes = entry.history_bytes * (entry.event - entry.forgotten) // entry.event
                self.usage.setdefault(entry.spec.owner, OwnersUsage()).history_bytes += sign * size_bytes

    def _count_files(self, owner: str | None, part: Saved, sign: int) -> None:
        count = self.copy_counts.update if sign > 0 else self.copy_counts.subtract
        count(chain.from_iterable(part.copies.values()))
        if owner is not None and part.copies:
            usage = self.usage.setdefault(owner, OwnersUsage())
            usage.saved_bytes += sign * part.size_bytes
            usage.file_count += sign * len(part.copies)

    def _index(self, run: Run) -> None:
        self.full_ids[short_id(run.id)] = job_of(run.id)
        self.ids.setdefault(run.spec.owner, {})[run.spec.key] = job_of(run.id)

    def _parts_of(self, run: str) -> SavedParts:
        return self.saved_parts.get(run) or ({HEAD: self.saved[run]} if run in self.saved else {})

    def _put_parts(self, run: str, changed: Mapping[int, bytes | None]) -> None:
        """None removes a block. The head goes only with its run."""
        parts = dict(self._parts_of(run))  # An excerpt may share the old ones.
        owner = entry.spec.owner if (entry := self.runs.get(run)) else None
        for number, raw in changed.items():
            if raw is None and number == HEAD:
                continue
            if before := parts.pop(number, None):
                self._count_files(owner, before, -1)
            if raw is not None:
                parts[number] = _decode_saved(raw)
                self._count_files(owner, parts[number], 1)
        saved, head = joined(parts), changed.get(HEAD) or b""
        is_at_rest = run not in self.runs.unpacked and not (saved.given_up.has_work or saved.given_up.inputs)
        self.saved.put(run, saved, head, may_pack=is_at_rest and bool(head) and len(parts) == 1)
        if len(parts) > 1:
            self.saved_parts[run] = parts
        else:
            self.saved_parts.pop(run, None)

    def _remove(self, name: str) -> None:
        self._put_parts(name, {**dict.fromkeys(self._parts_of(name)), HEAD: msgspec.msgpack.encode(Saved())})
        del self.saved[name]
        run = self.runs.pop(name, None)  # It may have been made in the same commit.
        self._count_history(run, None)
        if self.full_ids.get(short_id(name)) == name:
            del self.full_ids[short_id(name)]
        if run and self.find(run.spec.owner, run.spec.key) == name:
            del self.ids[run.spec.owner][run.spec.key]
