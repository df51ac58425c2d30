"""The keys of the store, and the `Ledger`: all that is committed under ledger/, as a coordinator holds it."""

from collections import Counter
from collections.abc import Iterable, Mapping
from itertools import chain

import msgspec
from msgspec import Struct, field
from msgspec.structs import replace

from bondchain.protocol.ledger.blocks import HEAD, SavedParts, joined, split
from bondchain.protocol.ledger.entries import Cluster, Job, RecentTerms, Run, Saved
from bondchain.protocol.names import job_of, short_id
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


class Ledger(Struct):
    """The committed state, as the leader holds it in memory."""

    PREFIX = "ledger/"
    # See migration.py. The key lies among the runs' because releases 0.1 and 0.2 pass over any other.
    VERSION_KEY = "ledger/saved/version"
    CLUSTER_KEY, STORE_KEY, PRUNED_KEY = "ledger/cluster", "ledger/store", "ledger/pruned"
    PROGRESS_KEY, RECENT_TERMS_KEY, OLD_TERMS_PREFIX = "ledger/progress", "ledger/lineage", "ledger/terms/"

    cluster: Cluster = Cluster()
    runs: dict[str, Run] = {}
    saved: dict[str, Saved] = {}
    jobs: dict[str, Job] = {}  # Plain ones are not among them: ask `job`.
    notes: dict[str, bytes] = {}  # Tokens, revocations, and the record of a restore.
    ids: dict[str, dict[str, str]] = {}  # Of the jobs, by owner and then by key.
    copy_counts: Counter[str] = field(default_factory=Counter)  # Of saved files, by machine.
    store_id: str = ""  # Empty until the first leader has given it one.
    full_ids: dict[str, str] = {}  # Of the jobs, by short id.
    gone: dict[str, bytes] = {}  # The tombstones, by job. Only their keys count.
    progress: tuple[str, int] = ("", 0)  # The term that last counted, and its count.
    recent_terms: dict[str, int] = {}  # The count at which each of the last terms ended,
    old_terms: dict[str, int] = {}  # and the same for all terms before those.
    saved_parts: dict[str, SavedParts] = {}  # `saved` as it is stored, for the runs that have blocks.

    @property
    def is_used(self) -> bool:
        """It has had a run, a token or a declaration."""
        return bool(self.cluster.last_run or self.notes or self.cluster.machines)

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

    def excerpt(self, jobs: Iterable[str]) -> "Ledger":
        """A copy with only these jobs, to try changes on or to read at leisure. It counts no copies."""
        excerpt = Ledger(self.cluster)
        for name in jobs:
            if name in self.jobs:
                excerpt.jobs[name] = self.jobs[name]
            for run in self.runs_in(name):
                excerpt._put_run(run)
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
        changed_parts: dict[str, dict[int, Saved | None]] = {}
        for key in sorted(changes, key=len):  # So that `runs` is in order of number: r9 before r10.
            match key.split("/", 2), changes[key]:
                case _ if key == self.VERSION_KEY:
                    pass
                case ["ledger", "run", _], bytes(raw):
                    self._put_run(_decode_run(raw))
                case ["ledger", "saved", name], value:
                    run, _, number = name.partition("/")
                    part = None if value is None else _decode_saved(value)
                    changed_parts.setdefault(run, {})[int(number or HEAD)] = part
                case ["ledger", "run", run], None:
                    self._remove(run)
                case ["ledger", "job", job], bytes(raw):
                    self.jobs[job] = _decode_job(raw)
                case ["ledger", "job", job], None:
                    self.jobs.pop(job, None)
                case ["ledger", "cluster"], bytes(raw):
                    self.cluster = msgspec.msgpack.decode(raw, type=Cluster)
                case ["ledger", "store"], value:
                    self.store_id = (value or b"").decode()
                case ["ledger", "progress"], value:
                    self.progress = msgspec.msgpack.decode(value, type=tuple[str, int]) if value else ("", 0)
                case ["ledger", "lineage"], value:
                    self.recent_terms = msgspec.msgpack.decode(value, type=RecentTerms).terms if value else {}
                case ["ledger", "terms", _], bytes(raw):
                    self.old_terms |= msgspec.msgpack.decode(raw, type=dict[str, int])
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
                self._put_parts(run, parts)

    def _put_run(self, run: Run) -> None:
        self.runs[run.id] = run
        self.full_ids[short_id(run.id)] = job_of(run.id)
        self.ids.setdefault(run.spec.owner, {})[run.spec.key] = job_of(run.id)

    def _parts_of(self, run: str) -> SavedParts:
        return self.saved_parts.get(run) or ({HEAD: self.saved[run]} if run in self.saved else {})

    def _put_parts(self, run: str, changed: Mapping[int, Saved | None]) -> None:
        """None removes a block. The head goes only with its run."""
        parts = dict(self._parts_of(run))  # An excerpt may share the old ones.
        for number, part in changed.items():
            if part is None and number == HEAD:
                continue
            if before := parts.pop(number, None):
                self.copy_counts.subtract(chain.from_iterable(before.copies.values()))
            if part is not None:
                self.copy_counts.update(chain.from_iterable(part.copies.values()))
                parts[number] = part
        self.saved[run] = joined(parts)
        if len(parts) > 1:
            self.saved_parts[run] = parts
        else:
            self.saved_parts.pop(run, None)

    def _remove(self, name: str) -> None:
        self._put_parts(name, {**dict.fromkeys(self._parts_of(name)), HEAD: Saved()})
        del self.saved[name]
        run = self.runs.pop(name, None)  # It may have been made in the same commit.
        if self.full_ids.get(short_id(name)) == name:
            del self.full_ids[short_id(name)]
        if run and self.find(run.spec.owner, run.spec.key) == name:
            del self.ids[run.spec.owner][run.spec.key]
