"""From the parts of an upload to the spec of a job, and the checked files that it names."""

import time
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from bondchain.circuit import options
from bondchain.circuit.models.model import check_suits_settings
from bondchain.circuit.sandbox.parent import check_state, rewrite_series, survey_state
from bondchain.errors import BadInput, Corrupt
from bondchain.mps.program import Header, Program, UnusedNoise
from bondchain.protocol.ledger import Inputs, Spec, StatePart
from bondchain.protocol.placement.forecast import expected_fill
from bondchain.readout.request import Request, check_has_one_state, is_averaged, settled
from bondchain.readout.run_together import check_each_is_one
from bondchain.reference.fingerprint import own_arithmetic
from bondchain.reference.start import NOTE_SUFFIX, StateNote
from bondchain.reference.state import StateSurvey, check_needs_no_state
from bondchain.results.following import not_its_state
from bondchain.results.ladder import MOST_RESULTS
from bondchain.results.members import SMALL_MEMBERS, ListOutline, decode_list
from bondchain.results.past import going_on_with_series
from bondchain.results.unused_noise import model_misses_all_gates
from bondchain.runtime.disk import Disk
from bondchain.schemas.answers import Caller
from bondchain.schemas.refusals import Refused
from bondchain.schemas.shards import Shard, content_name, content_of
from bondchain.schemas.submission import Submission
from bondchain.service.compiling.followers import Compilers
from bondchain.service.compiling.tasks import CompileCircuit, CompileList, ListShots
from bondchain.service.kept_states import KeptStates, TakenState
from bondchain.service.upload import Upload, check_size
from bondchain.system.shortage import packed

MOST_LIST_BYTES = 2**26  # Of the description of its members, which the leader holds in memory.


class GivenState(NamedTuple):
    """One that came as shards in the upload, or else that a run has kept."""

    survey: StateSurvey
    paths: list[Path]
    kept: TakenState | None = None


@dataclass
class Preparation:
    """The work on one upload. It blocks, and raises BadInput and the refusals of schemas/refusals.py."""

    disk: Disk
    compilers: Compilers
    kept_states: KeptStates
    caller: Caller
    upload: Upload
    folder: str  # The upload's, as the disk names it. The job's input files are left there.
    submission: Submission
    identity: str  # The job's seeds follow from it.
    limits: options.CompileLimits
    stored: Spec | None  # Of the job that has the submission's key. No new job can then come of it.
    first_cap: int | None = None  # Of the same job: see `Ledger.first_cap`.
    _taken_as_sent: dict[Path, Path] = field(default_factory=dict)  # The part that each such file came as.

    def spec(self) -> Spec:
        began_s, parts = time.monotonic(), self.upload.parts
        if self._checks_observables:
            check_each_is_one(self.submission.request.observables)
        start = self._given_state("start", parts.get("state", []))
        bra = self._given_state("bra", parts.get("bra", []))
        if "series" in parts and ("members" in parts or not (start and self.submission.request.wants_series)):
            raise BadInput("only the series of one circuit from a start state can follow an earlier one.")
        spec = (self._of_list if "members" in parts else self._of_circuit)(start, bra)
        states: dict[StatePart, GivenState | None] = {"start": start, "bra": bra}
        kept = {part: each.kept for part, each in states.items() if each and each.kept}
        ends = {part: each.end_digest for part, each in kept.items() if each.end_digest}
        compilers = dict.fromkeys((self.submission.compiled_with, spec.compiled_with))
        return replace(
            spec,
            inputs=replace(
                spec.inputs, bra=self._shards_of(bra, None), may_read_locally=self._may_read_locally
            ),
            identity=self.identity,
            compiled_with="+".join(each for each in compilers if each),
            compile_s=time.monotonic() - began_s,
            kept_from={part: each.source for part, each in kept.items()},
            kept_ends=ends or msgspec.UNSET,
            command_digest=self.submission.command_digest,
            past=self.submission.past,
        )

    @property
    def _may_read_locally(self) -> bool | msgspec.UnsetType:
        return self.stored.inputs.may_read_locally if self.stored else True

    @property
    def _checks_observables(self) -> bool:
        """A job that an earlier release has stored must open, whatever it reads."""
        return not (self.stored or self.submission.has_separate_names)

    @property
    def _is_trusted(self) -> bool:
        return self.submission.freshly_compiled and self.caller.operator

    def _of_circuit(self, given: GivenState | None, bra: GivenState | None) -> Spec:
        submission, path = self.submission, self.upload.folder / "program"
        header = _take_as_it_is(self.upload.only("circuit"), path) if self._is_trusted else None
        self._taken_as_sent = {path: self.upload.only("circuit")} if header else {}
        header, depends_on_host = (header, False) if header else self._compile(path, given, bra)
        compiled_with = own_arithmetic() if depends_on_host else ""
        digests = (each.survey.digest if each else "" for each in (given, bra))
        request = settled(submission.request, self.identity, header, *digests)
        check_suits_settings(header, submission.truncation, submission.ladder)
        if bra:
            bra.survey.check_suits_as_bra(header)
        if not given:
            check_needs_no_state(header)
        series = self._earlier_series(given, request, header) if given else ""
        request = going_on_with_series(request, self.submission.past) if series else request
        if self.submission.past and not self.stored:
            self.submission.past.check_may_begin(request, header)
        if header.unused_noise is UnusedNoise.MISTAKEN and not (self.submission.past or self.stored):
            raise model_misses_all_gates()
        start = self._shards_of(given, header)
        if submission.keep_state:
            check_has_one_state(request, header)
        if is_averaged(request, header):
            members = self.upload.folder / "shots"
            task = ListShots(request, submission.truncation, bool(start))
            outline = self.compilers.do(task, (path, members), self.limits, ListOutline)
            spec = self._of_members(path, members, outline, start, series)
            return replace(spec, compiled_with=compiled_with)
        files = self._keep(path, ".program"), self._write(packed(request), ".request")
        if submission.ladder:
            submission.ladder.check_size(request, header)
        return Spec(
            owner=self.caller.user,
            key=submission.key,
            name=submission.name,
            inputs=Inputs(*files, submission.truncation, start, earlier_series=series),
            site_count=header.site_count,
            gate_count=header.gate_count,
            tuning=submission.tuning,
            keep_state=submission.keep_state is not False,
            ladder=submission.ladder,
            compiled_with=compiled_with,
            fill=expected_fill(header),
        )

    def _earlier_series(self, start: GivenState, request: Request, header: Header) -> str:
        """The name of its content, if there is one. Raises BadInput unless the job may follow it.

        A submission that has a series but no past gets that of its start state.
        """
        if "series" not in self.upload.parts:
            return ""
        start.survey.check_suits(header)
        self.upload.check([path := self.upload.only("series"), *start.paths[:1]])
        end = start.kept.end if start.kept else start.paths[0].absolute()
        request = replace(request, probes=True) if self.submission.ladder else request
        in_shards = rewrite_series(path, None if self.stored else end, request, header, self.limits)
        if not self.submission.past:
            past = self.stored.past if self.stored else start.kept.past if start.kept else in_shards
            self.submission = replace(self.submission, past=past or msgspec.UNSET)
        return self._keep(path, ".series")

    def _of_list(self, given: GivenState | None, bra: GivenState | None) -> Spec:
        submission = self.submission
        if submission.ladder or submission.keep_state:
            raise BadInput(
                "a list has no ladder or final state of its own.", "submit such a circuit by itself."
            )
        programs, members = self.upload.only("circuit"), self.upload.only("members")
        if self._is_trusted:
            outline = ListOutline.of(decode_list(self.upload.read(members)))
            self._taken_as_sent = {programs: programs, members: members}
        else:
            check_size(members.stat().st_size, MOST_LIST_BYTES)
            sources, programs = programs, self.upload.folder / "program"
            task = CompileList(
                submission.truncation,
                self.identity,
                submission.noise,
                bool(submission.names_a_shot),
                given.survey if given else None,
                bra.survey if bra else None,
            )
            outline = self.compilers.do(task, (sources, members, programs), self.limits, ListOutline)
            check_size(members.stat().st_size, MOST_LIST_BYTES)  # It now has the shapes of its sweeps.
            for request in decode_list(members.read_bytes()).requests if self._checks_observables else ():
                check_each_is_one(request.observables)
        if outline.is_noise_mistaken and not self.stored:
            raise model_misses_all_gates()
        spec = self._of_members(programs, members, outline, self._shards_of(given, None))
        return replace(spec, compiled_with="" if self._is_trusted else own_arithmetic())

    def _of_members(
        self, programs: Path, members: Path, outline: ListOutline, start: tuple[Shard, ...], series: str = ""
    ) -> Spec:
        caller, submission = self.caller, self.submission
        if outline.result_share > MOST_RESULTS and not caller.operator:  # The leader puts them together.
            raise BadInput(
                "the results of the circuits or shots would be too large together.",
                f"submit about {MOST_RESULTS / outline.result_share:.0%} of them at a time, or ask for less.",
            )
        files = self._keep(programs, ".program"), self._keep(members, ".request")
        inputs = Inputs(*files, submission.truncation, start, member=SMALL_MEMBERS, earlier_series=series)
        sizes = outline.site_count, outline.gate_count
        return Spec(
            caller.user, submission.key, submission.name, inputs, *sizes, submission.tuning, outline=outline
        )

    def _compile(self, out: Path, start: GivenState | None, bra: GivenState | None) -> options.Written:
        """A program too is checked and written afresh, even an operator's: its file may be from anywhere."""
        submission, circuit = self.submission, self.upload.only("circuit")
        chosen = options.CompileOptions.to_read(
            submission.request,
            bool(submission.names_a_shot),
            start=start.survey.outline if start else None,
            bra=bra.survey.outline if bra else None,
            max_bond=submission.truncation.max_bond,
            name=submission.name,
            allow_includes=False,
            noise=submission.noise,
        ).for_ladder(submission.ladder, self.first_cap, is_kept=True)
        request = replace(submission.request, probes=True) if submission.ladder else submission.request
        request = replace(request, bra_digest=bra.survey.digest if bra else msgspec.UNSET)
        task = CompileCircuit(chosen, request)
        return self.compilers.do(task, (circuit, out), self.limits, options.Written)

    def _given_state(self, part: StatePart, paths: list[Path]) -> GivenState | None:
        if not (run := getattr(self.submission, f"{part}_from")):
            return GivenState(survey_state(paths, self.limits), paths) if paths else None
        if paths:
            raise BadInput(
                f"the form has shards of a state, and {part}_from names one too.", "give only one."
            )
        meant = getattr(self.submission, f"{part}_end")
        kept = self.kept_states.taken_before(self.caller.user, self.submission.key, part, run)
        if not kept or (meant and kept.end_digest not in ("", meant)):
            kept = self.kept_states.take(self.caller.user, run)
            if meant and kept.end_digest != meant:
                raise not_its_state(run)
        compiled_for = getattr(self.submission.request, f"{part}_digest")
        if compiled_for and compiled_for != kept.note.survey.digest:
            raise Refused(f"run {run} no longer keeps the state that the circuit was compiled for")
        return GivenState(kept.note.survey, [], kept)

    def _shards_of(self, given: GivenState | None, header: Header | None) -> tuple[Shard, ...]:
        """Nodes only ever see what we wrote ourselves, from sites that passed the checks.

        A list has no one header. Its state, like a kept one, gets a note: see reference/start.py.
        """
        if given is None:
            return ()
        if given.kept:
            if header:
                given.survey.check_suits(header, f"the state of run {given.kept.source}")
            return self._note_as_shard(given.kept.encoded_note), *given.kept.shards
        self.upload.check(given.paths)  # Compiling may have taken minutes.
        checked = check_state(given.paths, header, self.limits)
        shards = [
            Shard(self._keep(path, ".npz"), sites)
            for path, sites in zip(given.paths, checked, strict=True)
            if sites
        ]
        shards += [] if header else [self._note_as_shard(StateNote(given.survey).encoded())]
        return tuple(sorted(shards, key=lambda shard: shard.sites))

    def _note_as_shard(self, note: bytes) -> Shard:
        return Shard(self._write(note, NOTE_SUFFIX), ())

    def _write(self, content: bytes | bytearray, suffix: str) -> str:
        """Make these bytes durable, and return the name of their content."""
        return content_of(self.disk.write(self.folder, suffix, lambda file: file.write(content)))

    def _keep(self, path: Path, suffix: str) -> str:
        """Likewise for a checked file, which is then removed from its old place."""
        sent_as = self._taken_as_sent.get(path)
        if sent_as:
            content = f"{self.upload.hashers[sent_as].hexdigest()}-{path.stat().st_size}{suffix}"
        else:
            with path.open("rb") as file:
                content = content_name(file, suffix)
        self.disk.keep_copy(path, self.folder, content)
        path.unlink()
        return content


def _take_as_it_is(program: Path, out: Path) -> Header | None:
    """None if it is no program after all."""
    with suppress(Corrupt), program.open("rb") as file:
        header = Program(file).header
        program.rename(out)
        return header
    return None
