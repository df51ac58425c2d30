"""The final state that a run has kept, as an input of another job.

Its shards stay as they are. The new job names them among its own inputs, and the machines that hold them copy
them under those names before it is confirmed (protocol/leader/upkeep.py). From then on the two jobs share no
file, so nothing that happens to the first can harm the second.

To compile for a state, one must know it as reference/state.py's survey does. So the first job that starts
from it has this coordinator read it once, a portion at a time.
"""

import io
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import lru_cache, partial
from typing import Any, NamedTuple, TypeVar

from msgspec import UNSET, msgpack
from msgspec.structs import replace

from bondchain.mps.basis import Axis, in_users_basis
from bondchain.mps.gate import Truncation
from bondchain.mps.program import Program
from bondchain.mps.site import read_sites
from bondchain.protocol.cluster.losses import is_deleted_since_backup
from bondchain.protocol.cluster.reach import out_of_reach
from bondchain.protocol.files import FetchError, input_name, size_of
from bondchain.protocol.ledger import Ledger, StatePart
from bondchain.protocol.names import job_of, short_id
from bondchain.protocol.run.stalls import name_some
from bondchain.readout.point import Point
from bondchain.readout.request import Request
from bondchain.reference.start import StateNote, read_note
from bondchain.reference.state import SiteFacts, StateLabel, StateSurvey
from bondchain.results.assembly import assemble
from bondchain.results.following import End
from bondchain.results.past import Past
from bondchain.runtime.coordinator import CoordinatorProcess
from bondchain.schemas.refusals import Forbidden, NotFound, NotLeader, Refused
from bondchain.schemas.shards import Shard, content_of, fits_name
from bondchain.service.assembling import NOT_DONE, Results, sources_of
from bondchain.service.saved_copy import SavedCopy

PORTION_BYTES, PORTIONS_AT_ONCE = 2**28, 4  # So the survey takes about 1 GiB of this machine's disk.
REMEMBERED_NOTES = 32

T = TypeVar("T")


class TakenState(NamedTuple):
    source: str  # The full id of the job that has kept it.
    note: StateNote
    encoded_note: bytes  # A job that has taken it before is known by these, and a release may encode others.
    shards: tuple[Shard, ...]  # Named by their content alone.
    end_digest: str  # Empty if a job of an earlier release has taken it.
    end: End | None = None  # None if a job has taken it before, and has had all checks then.
    past: Past | None = None  # Likewise.


def kept_shards(ledger: Ledger, name: str) -> tuple[Shard, ...]:
    job, saved = ledger.job(name), ledger.saved[ledger.main_run(name).id]
    if not job.spec.keep_state:
        raise Refused(f"run {name} was not asked to keep its final state")
    if job.phase != "done":
        raise Refused(f"run {name} has no final state: {NOT_DONE[job.phase]}")
    if saved.given_up.manifests:
        raise Refused(
            f"run {name} has its result, but every copy of its final state is gone.\n"
            "  To fix: put its files back, or submit the run again to compute the state again."
        )
    if not saved.manifests or saved.manifests[0].layer != saved.read_through:
        raise Refused(f"run {name} stopped before the end of its circuit, so it kept no state")
    return saved.manifests[0].shards


class KeptStates:
    """Its calls block, and raise the refusals of schemas/refusals.py."""

    def __init__(self, process: CoordinatorProcess) -> None:
        self._process, self._files = process, Results(process, partial(sources_of, process))
        self._note_of = lru_cache(REMEMBERED_NOTES)(self._survey)

    def take(self, user: str, given: str) -> TakenState:
        """The state of the user's own run with this id."""
        with self._process.leading() as term:
            name = term.ledger.full_id(given, self._process.roster.strays.jobs_called(given))
            if name != job_of(name) or name not in term.ledger.runs:
                raise NotFound(f"there is no run {given} to take a state from")
            if (job := term.ledger.job(name)).spec.owner != user:
                raise Forbidden(f"run {given} belongs to somebody else, and only its owner may use its state")
            shards = kept_shards(term.ledger, name)
            last_point = term.ledger.saved[term.ledger.main_run(name).id].point_files[-1]
        self.check_is_in_reach(name)
        of_result = *job.program_and_request, last_point
        note, end, past = self._note_of(
            of_result, tuple(shard.file for shard in shards), job.spec.past or Past(has_gates=False)
        )
        by_content = (Shard(content_of(shard.file), shard.sites) for shard in shards)
        in_order = tuple(sorted(by_content, key=lambda shard: shard.sites))
        return TakenState(name, note, note.encoded(), in_order, end.digest, end, past)

    def check_is_in_reach(self, name: str) -> None:
        """The refusal is one to ask again after, since the files may come back at any moment."""
        with self._process.leading() as term:
            found = out_of_reach(self._process.roster, term.ledger, name) if name in term.ledger.runs else []
        for each in found:
            if each.part == "kept state":
                raise NotLeader(
                    f"the state of run {name} cannot be fetched: no machine that answers has "
                    f"{each.file_count:,} of its files, which were saved on {name_some(each.machines)}.\n"
                    "  To fix: have the operator bring those machines or disks back. After "
                    f"`bondchain machine gone NAME` for each, run {name} gives the state up, and computes it "
                    "again from gate 0."
                )

    def taken_before(self, user: str, key: str, part: StatePart, given: str) -> TakenState | None:
        """What the job with this key has of that run. A repeat may come after the run is deleted."""
        with self._process.leading() as term:
            if not (name := term.ledger.find(user, key)):
                return None
            job, copies = term.ledger.job(name), term.ledger.saved[name].copies
        source = job.spec.kept_from.get(part, "")
        if given not in (source, short_id(source)) or not copies.keys() >= set(job.input_names):
            return None
        first, *shards = getattr(job.spec.inputs, part)
        try:
            note, encoded = self._read(_note_in, [input_name(name, first.file)])
        except NotLeader:  # The job may have been deleted since a backup: see mending.py.
            if not (again := self._take_again(user, source, first.file, tuple(shards))):
                self._check_is_not_deleted(name, source)
                raise
            note, encoded = again.note, again.encoded_note
        assert note is not None
        return TakenState(source, note, encoded, tuple(shards), (job.spec.kept_ends or {}).get(part, ""))

    def _take_again(self, user: str, source: str, note: str, shards: tuple[Shard, ...]) -> TakenState | None:
        """None unless that run still gives these very files."""
        try:
            taken = self.take(user, source)
        except (NotFound, Refused):
            return None
        return taken if taken.shards == shards and fits_name(io.BytesIO(taken.encoded_note), note) else None

    def _check_is_not_deleted(self, name: str, source: str) -> None:
        with self._process.leading() as term:
            if name in term.ledger.runs and is_deleted_since_backup(self._process.roster, term.ledger, name):
                raise Refused(
                    f"no disk has the files of run {name}, which may have been deleted since the backup, and "
                    f"run {source} cannot give the very files that it took.\n"
                    "  To fix: give this job a new key or, if that one was deleted, say "
                    f"`bondchain delete {name}`. Then submit it again, from a run that keeps its state."
                )

    def _survey(
        self, of_result: tuple[str, ...], shards: tuple[str, ...], earlier: Past
    ) -> tuple[StateNote, End, Past]:
        label, axes, past, was_cooled = self._read(_how_it_ended, of_result, earlier)
        assert label.end is not None
        with ThreadPoolExecutor(PORTIONS_AT_ONCE, "survey") as threads:
            found = threads.map(lambda portion: self._read(_facts_in, portion, axes), _portions(shards))
            survey = StateSurvey.of((facts for each in found for facts in each), label)
        return StateNote(survey, axes, was_cooled or UNSET), label.end, past

    def _read(self, function: Callable[..., T], names: Sequence[str], *arguments: Any) -> T:
        try:
            return self._files.read(function, names, *arguments)
        except FetchError as error:
            raise NotLeader(f"the kept state cannot be read now: {error}") from None


def _portions(names: Sequence[str]) -> Iterator[list[str]]:
    portion, size_bytes = list[str](), 0
    for name in names:
        if portion and size_bytes + size_of(name) > PORTION_BYTES:
            yield portion
            portion, size_bytes = [], 0
        portion.append(name)
        size_bytes += size_of(name)
    yield portion


def _note_in(copies: list[SavedCopy]) -> tuple[StateNote | None, bytes]:
    encoded = copies[0].read()
    return read_note(io.BytesIO(encoded)), encoded


def _how_it_ended(copies: list[SavedCopy], earlier: Past) -> tuple[StateLabel, tuple[Axis, ...], Past, bool]:
    """From a run's program, its request and its last point."""
    with copies[0].open() as file:
        header = Program(file).header
    request = msgpack.decode(copies[1].read(), type=Request)
    point = msgpack.decode(copies[2].read(), type=Point)
    result = assemble(header, Truncation(1), request, [point], "")  # A label says nothing of the truncation.
    result = earlier.passed_on(result)
    past = replace(Past.of(result), warnings=earlier.warnings)  # Its own need all points.
    return StateLabel.of(result), header.final_axes, past, header.is_cooling


def _facts_in(copies: list[SavedCopy], axes: tuple[Axis, ...]) -> list[SiteFacts]:
    facts = list[SiteFacts]()
    for copy in copies:
        with copy.open() as file:
            sites = (in_users_basis(site, axes[site.index]) if axes else site for site in read_sites(file))
            facts += map(SiteFacts.of, sites)
    return facts
