"""From an upload to a confirmed job. Whatever a researcher sends, only their own submissions wait for it."""

import asyncio
import errno
import math
import secrets
import time
from collections import Counter, defaultdict
from collections.abc import AsyncIterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import asynccontextmanager, suppress
from functools import partial
from pathlib import Path

import msgspec
from blake3 import blake3
from msgspec.structs import replace
from starlette.requests import Request

from bondchain.circuit import options
from bondchain.circuit.sandbox.parent import warm_up
from bondchain.errors import BadInput, CompilerLost
from bondchain.protocol.drafts import draft_job
from bondchain.protocol.files import size_of
from bondchain.protocol.leader.commands import Submit, Ticket
from bondchain.protocol.leader.kept_limits import KeptLimits
from bondchain.protocol.leader.store_quota import STORED_BYTES_PER_USER, stored_bytes, why_over_quota
from bondchain.protocol.leader.upkeep import copying_s
from bondchain.protocol.ledger import Spec
from bondchain.protocol.names import job_number
from bondchain.readout.request import MAX_TEXT
from bondchain.reference.state import StateSurvey
from bondchain.runtime.coordinator import CoordinatorProcess
from bondchain.runtime.disk import PROBE_BYTES
from bondchain.runtime.disk_room import NO_ROOM
from bondchain.schemas.answers import Caller
from bondchain.schemas.refusals import Busy, DiskTrouble, NotLeader, Refused
from bondchain.schemas.submission import Submission
from bondchain.service.compiling import followers
from bondchain.service.compiling.slots import CompileSlots
from bondchain.service.disk_probe import DiskProbe
from bondchain.service.http.routing import check_token_again, decode, ticket_of
from bondchain.service.kept_states import KeptStates
from bondchain.service.mending import Mending
from bondchain.service.phases import Phases
from bondchain.service.preparing import Preparation
from bondchain.service.same_job import as_job_with_its_key
from bondchain.service.tokens import OPERATOR
from bondchain.service.upload import COPIES_OF_UPLOAD, BeyondShare, DiskShare, Upload, check_size, receive
from bondchain.system.shortage import packed

FORM = {
    "submission": Submission,
    "circuit": bytes,
    "state": list[bytes],
    "bra": list[bytes],
    "members": bytes | None,
    "series": bytes | None,
}
UNDER_WAY_PER_USER = 16
MOST_VALUES = 2**20  # In the settings. A request's own limits allow fewer, and decoding holds up the leader.
CONFIRM_WITHIN_S = 30.0  # And the time to copy the inputs.
LOOK_FOR_STATES_EVERY_S = 2.0  # Meanwhile. Each look goes through all files of the runs that kept them.
# When a write is refused, the trash gives way by as much as the upload should need, and at least by this. For
# each further refusal before a submission is confirmed, it gives four times as much.
ROOM_FOR_ANOTHER_TRY_BYTES = 2**20
REMEMBERED_UPLOADS = 256
REMEMBERED_IDENTITIES = 4096

Sent = tuple[str, bytes]  # A user, and the digest of what they uploaded.


class Repeats:
    """A client that got no answer sends the same upload again.

    If each try were compiled, a client that is less patient than the compiler would never hear of its run.
    """

    def __init__(self, process: CoordinatorProcess) -> None:
        self._process = process
        self._ended: dict[Sent, asyncio.Event] = {}  # For each upload that is being worked on.
        self._specs: dict[Sent, Spec] = {}  # What each was compiled to, the oldest first.

    @asynccontextmanager
    async def after_earlier_try(self, sent: Sent) -> AsyncIterator[None]:
        """It waits for one try at most, so that those which fail do not queue up behind each other."""
        if earlier := self._ended.get(sent):
            await earlier.wait()
        ended = self._ended[sent] = asyncio.Event()
        try:
            yield
        finally:
            ended.set()
            if self._ended.get(sent) is ended:
                del self._ended[sent]

    def remember(self, sent: Sent, spec: Spec) -> Spec:
        """Returns the spec with a seal, by which any later leader knows that it came from this upload."""
        self._specs[sent] = spec
        if len(self._specs) > REMEMBERED_UPLOADS:
            del self._specs[next(iter(self._specs))]
        return replace(spec, upload_seal=_seal(sent, spec))

    def confirmed_job(self, sent: Sent) -> str | None:
        """The job of this upload, unless submitting it again could revive, retune or otherwise change it."""
        ledger, spec = self._process.term().ledger, self._specs.get(sent)
        with suppress(KeyError):  # The job may be deleted at any moment.
            with_key = ledger.find(sent[0], spec.key) if spec else None
            names = {*ledger.jobs_that_may_have(sent[0], upload_digest=sent[1]), *filter(None, [with_key])}
            for job in map(ledger.job, sorted(names, key=job_number)):
                is_sealed = job.spec.upload_seal.startswith(sent[1])
                if is_sealed or (spec and spec.key == job.spec.key):
                    expected = _seal(sent, spec) if spec else job.spec.upload_seal
                    is_the_same = _seal(sent, job.spec) == expected
                    is_sound = job.phase in ("active", "done") and not ledger.runs[job.id].is_outdated
                    is_sound &= not (job.phase == "done" and draft_job(ledger, job.id, 0.0).lacks_state)
                    is_set_aside = any(run.failure_history.is_set_aside for run in ledger.runs_in(job.id))
                    return job.id if is_the_same and is_sound and not is_set_aside else None
        return None


class Identities:
    """A job's seeds follow from its *identity*. A new job gets a new one, and a repeat keeps its own.

    Tries that overlap, before there is a job, must have the same. So it is kept until that is deleted.
    """

    def __init__(self, process: CoordinatorProcess) -> None:
        self._process = process
        self._drawn: dict[tuple[str, str, str], str] = {}  # By term, user and key. The oldest first.

    def of(self, user: str, key: str) -> str:
        with self._process.leading() as term:
            if job := term.ledger.find(user, key):
                return term.ledger.job(job).spec.identity or key
            if len(self._drawn) >= REMEMBERED_IDENTITIES:
                del self._drawn[next(iter(self._drawn))]
            return self._drawn.setdefault((term.name, user, key), secrets.token_hex(8))

    def forget(self, job: str) -> None:
        """Call it before the job is deleted."""
        with self._process.leading() as term, suppress(KeyError):
            spec = term.ledger.job(job).spec
            self._drawn.pop((term.name, spec.owner, spec.key), None)


def _seal(sent: Sent, spec: Spec) -> bytes:
    """The upload's digest and that of its spec, so that a job which has been changed since does not match."""
    essence = packed(replace(spec, compile_s=0.0, upload_seal=b"", repeat_of=msgspec.UNSET))
    return sent[1] + blake3(essence).digest(16)


class Submissions:
    def __init__(self, process: CoordinatorProcess, phases: Phases) -> None:
        self._process, self._phases, self._limits = process, phases, process.config.limits
        self._slots = CompileSlots(self._limits.compile_count)
        self._repeats, self.identities = Repeats(process), Identities(process)
        self._kept_states, self._mending = KeptStates(process), Mending(process)
        # Submissions have threads of their own, so that no other call waits for one.
        self._threads = ThreadPoolExecutor(1024, "submissions")
        self._under_way: Counter[str] = Counter()
        self._held_bytes: dict[str, dict[Path, int]] = defaultdict(dict)  # By user, then by upload.
        self._folder = process.scratch_folder
        self._given_way_bytes = 0  # By the trash, at the last refusal since a submission was confirmed.
        self.disk_probe = DiskProbe(
            process.disk_root / self._folder, self._threads, process.file_system.changes
        )
        with suppress(OSError):
            process.file_system.check_root()  # So that it will notice if the folder vanishes.
            process.disk.delete(self._folder)
        may_take_over = len(process.config.coordinators) > 1  # It would then have a backlog waiting for it.
        self._threads.submit(warm_up, with_qiskit=may_take_over)
        self._compilers = followers.Compilers(process)
        if may_take_over:
            self._threads.submit(
                followers.compiler_identity
            )  # Now, as an upgrade may replace our files later.
            process.services[followers.SERVICE] = followers.CompileService(process).serve

    async def submit(self, caller: Caller, request: Request) -> str:
        """Return the job's id, once its inputs are durable."""
        may_be_queued, given_way_bytes = asyncio.Event(), self._given_way_bytes
        try:
            job = await self.disk_probe.guard(partial(self._submit, caller, request, may_be_queued))
        except CompilerLost as error:
            raise NotLeader(str(error)) from None  # The client sends it again.
        except OSError as error:
            upload_bytes = COPIES_OF_UPLOAD * int(request.headers.get("content-length", 0))
            wanted_bytes = max(ROOM_FOR_ANOTHER_TRY_BYTES, upload_bytes, 4 * given_way_bytes)
            erase = partial(self._process.disk.trash.erase_oldest, wanted_bytes)
            was_refused_by_the_disk = error.errno in NO_ROOM and not isinstance(error, BeyondShare)
            if was_refused_by_the_disk and await asyncio.wrap_future(self._threads.submit(erase)):
                self._given_way_bytes = wanted_bytes
                raise NotLeader("the leader's disk was full, and its trash has made room") from None
            self._process.note_unwritten_submission()
            if reason := self._process.better_candidate:
                raise NotLeader(f"this coordinator is handing over: {reason}") from None
            if may_be_queued.is_set():
                raise NotLeader(
                    f"the leader's disk has failed, so the run is not confirmed: {error}"
                ) from None
            # The store may meet a full disk first. It then names the cause in the same words.
            cause = "the disk or quota is full, or nearly so: " if error.errno in NO_ROOM else ""
            raise DiskTrouble(
                f"{self._process.settings.machine} cannot write the submission to its disk: "
                f"{cause}{error.strerror or error}. Nothing was queued; tell the operator, and try again"
            ) from None
        self._given_way_bytes = 0
        return job

    async def survey(self, caller: Caller, run: str) -> StateSurvey:
        """Of the state that this run has kept. It waits for its turn as a submission does."""

        def in_turn() -> StateSurvey:
            with self._slots.take(caller.user):
                return self._kept_states.take(caller.user, run).note.survey

        self._count_in(caller.user)
        try:
            return await asyncio.get_running_loop().run_in_executor(self._threads, in_turn)
        finally:
            self._under_way[caller.user] -= 1

    def _count_in(self, user: str) -> None:
        if self._under_way[user] >= UNDER_WAY_PER_USER:
            raise Busy(f"you have {UNDER_WAY_PER_USER} submissions under way already")
        self._under_way[user] += 1

    async def _submit(
        self, caller: Caller, request: Request, may_be_queued: asyncio.Event, is_given_up: asyncio.Event
    ) -> str:
        most_bytes = math.inf if caller.operator else self._limits.upload_bytes
        ticket = ticket_of(request, self._process.term().name)  # Only the leader takes an upload.
        check_size(size := int(request.headers.get("content-length", 0)), most_bytes)
        self._count_in(caller.user)
        folder = f"{self._folder}/{secrets.token_hex(8)}"
        share = DiskShare(
            self._process.disk_root / folder, self._held_bytes[caller.user], self._process.disk.trash
        )
        on_thread = partial(asyncio.get_running_loop().run_in_executor, self._threads)
        try:
            await on_thread(self._make_room, folder, share, size)
            upload = await receive(request, share, most_bytes)
            await check_token_again(request)
            sent = caller.user, upload.digest()
            async with self._repeats.after_earlier_try(sent):
                job = self._repeats.confirmed_job(sent)
                if job and not await on_thread(self._mending.is_needed, job):
                    await on_thread(self._note_repeat, job, ticket)
                    return job
                spec = await on_thread(self._prepare_with_room, caller, upload, folder)
                spec = self._repeats.remember(sent, spec)
                await check_token_again(request)
                if is_given_up.is_set():
                    raise Refused("its sender has been told that nothing was queued")
                may_be_queued.set()
                command = Submit(spec, folder, None if caller.operator else self._most_kept)
                missing = await on_thread(self._mending.missing_inputs, spec)
                job = await on_thread(self._process.ask, command, ticket)
                await self._wait_until_confirmed(job, spec)
                await on_thread(self._mending.finish, job, missing, ticket, CONFIRM_WITHIN_S)
            return job
        except OSError as error:
            if error.errno in NO_ROOM and not isinstance(error, BeyondShare):
                await on_thread(self._clean_up, folder, share)
                await on_thread(self._check_could_start_over, size)
            raise
        finally:
            self._under_way[caller.user] -= 1
            self._threads.submit(self._clean_up, folder, share)

    async def _wait_until_confirmed(self, job: str, spec: Spec) -> None:
        """That the files of a kept state are gone may show only now, when a machine tries to copy them."""
        deadline_s = time.monotonic() + CONFIRM_WITHIN_S + copying_s(spec.inputs.contents())
        on_thread = partial(asyncio.get_running_loop().run_in_executor, self._threads)
        next_phase = partial(self._phases.outlast, job, ["staging"], LOOK_FOR_STATES_EVERY_S)
        while (phase := await next_phase()) == "staging" and time.monotonic() < deadline_s:
            for source in spec.kept_from.values():
                await on_thread(self._kept_states.check_is_in_reach, source)
        if phase in ("staging", None):
            inputs = "circuit and its states" if spec.inputs.start or spec.inputs.bra else "circuit"
            raise NotLeader(
                f"the {inputs} could not be saved on enough machines, so the run is not confirmed"
            )

    def _note_repeat(self, job: str, ticket: Ticket) -> None:
        """It needs no command, but overtakes earlier calls about the job as one would."""
        with self._process.leading() as term, suppress(KeyError):  # The job may have been deleted.
            term.call_order.note(Submit(term.ledger.job(job).spec, ""), ticket, term.ledger)

    def _make_room(self, folder: str, share: DiskShare, declared_bytes: int) -> None:
        self._process.file_system.make_folder(folder)
        share.check_room(declared_bytes)

    def _clean_up(self, folder: str, share: DiskShare) -> None:
        try:
            self._process.disk.delete(folder)
        finally:
            share.release()

    def _prepare_with_room(self, caller: Caller, upload: Upload, folder: str) -> Spec:
        """The trash must not give way for one file or copy after another, if the last cannot fit."""
        states = [*upload.parts.get("state", ()), *upload.parts.get("bra", ())]
        self._check_has_room_for_copies(state_bytes := sum(path.stat().st_size for path in states))
        spec = self._prepare_in_turn(caller, upload, folder)
        size_bytes = sum(map(size_of, set(spec.inputs.contents()).difference(spec.kept_contents())))
        if not spec.repeat_of and size_bytes > state_bytes + PROBE_BYTES:
            self._check_has_room_for_copies(size_bytes)
        return spec

    def _check_has_room_for_copies(self, size_bytes: int) -> None:
        if self._process.disk.trash.shared_size_bytes():
            self._check_could_take(self._process.file_system.missing_copy_count() * size_bytes)

    def _check_could_start_over(self, upload_bytes: int) -> None:
        """An upload stays in its own folder until its copies are saved."""
        self._check_could_take((1 + self._process.file_system.missing_copy_count()) * upload_bytes)

    def _check_could_take(self, size_bytes: int) -> None:
        if not self._process.file_system.could_take(lambda: size_bytes):
            raise BeyondShare(errno.EDQUOT, "not even an empty trash would leave room for it and its copies")

    def _prepare_in_turn(self, caller: Caller, upload: Upload, folder: str) -> Spec:
        """Even decoding the settings waits for the turn: they can take ten times their size in memory."""
        with self._slots.take(caller.user), upload.checked():
            return self._prepare(caller, upload, folder)

    def _prepare(self, caller: Caller, upload: Upload, folder: str) -> Spec:
        if unknown := upload.parts.keys() - FORM.keys():
            raise BadInput(f"the form has a part named {min(unknown)[:60]!r}.", f"send {', '.join(FORM)}.")
        check_size(upload.only("submission").stat().st_size, 4 * MAX_TEXT)
        submission = _decode_submission(upload.read(upload.only("submission")))
        if submission.request.start_bits and (submission.start_from or "state" in upload.parts):
            raise BadInput("a run cannot start from both a bit string and a saved state.", "give only one.")
        if not caller.operator:
            self._check_quota(caller.user, submission.key)
        identity = self.identities.of(caller.user, submission.key)
        limits = options.CompileLimits(
            time_s=self._limits.compile_s,
            memory_bytes=self._limits.compile_bytes,
            # A small circuit can unfold into gigabytes, which are copied once.
            file_bytes=self._process.disk.free_bytes() // 2,
            folder=bytes(upload.folder.absolute()),
            keys_dir=bytes(self._process.config.keys_dir.absolute()),
            is_trusted=caller is OPERATOR,
        )
        services = self._process.disk, self._compilers, self._kept_states
        with self._process.leading() as term:
            name = term.ledger.find(caller.user, submission.key)
            stored = term.ledger.job(name).spec if name else None
            of_key = stored, term.ledger.first_cap(caller.user, submission.key)
        spec = Preparation(*services, caller, upload, folder, submission, identity, limits, *of_key).spec()
        return as_job_with_its_key(self._process, spec, submission, upload.folder, upload.digest())

    def _check_quota(self, user: str, key: str) -> None:
        with self._process.leading() as term:
            if term.ledger.find(user, key):
                return
            size_bytes = stored_bytes(term.ledger, user)
            if why := why_over_quota(size_bytes, STORED_BYTES_PER_USER, self._process.roster.store_room):
                raise Refused(why)
            self._most_kept.check_allows_another(user, term.ledger)

    @property
    def _most_kept(self) -> KeptLimits:
        return KeptLimits(self._limits.kept_runs, self._limits.kept_bytes)


class _NoiseAlone(msgspec.Struct):
    noise: msgspec.Raw = msgspec.Raw()


def _decode_submission(raw: bytes) -> Submission:
    """Its values are first counted by their commas. The noise model is one text, whatever it has of those."""
    noise = bytes(decode(raw, _NoiseAlone, "the submission", msgspec.json.decode).noise)
    if raw.count(b",") - noise.count(b",") > MOST_VALUES:
        raise BadInput(f"the submission has more than {MOST_VALUES:,} values.", "ask for fewer quantities.")
    submission: Submission = decode(raw, Submission, "the submission")
    return submission
