"""What to run. Everything that can be wrong with a job is found here, before any gate is applied."""

import tempfile
import time
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import ExitStack
from dataclasses import dataclass, field, replace
from functools import cache, lru_cache
from itertools import groupby
from pathlib import Path
from typing import TYPE_CHECKING, Any, Self, cast

import numpy as np
from msgspec import UNSET, UnsetType, msgpack, structs

from bondchain.circuit.models.model import SpinModel, check_suits_settings
from bondchain.circuit.options import CompileLimits, CompileOptions, Written
from bondchain.circuit.sandbox.parent import compile_file, compile_list, read_parameter_names
from bondchain.client import Client
from bondchain.errors import BadInput
from bondchain.frontend.operators import other_width
from bondchain.frontend.state import KeptState, State
from bondchain.frontend.text_files import columns_by_name
from bondchain.mps.gate import Truncation
from bondchain.mps.program import Program, UnusedNoise
from bondchain.mps.tensor import Array
from bondchain.readout.reading import Reader
from bondchain.readout.request import Request, check_has_one_state, is_averaged, settled
from bondchain.readout.run_together import any_seems_several
from bondchain.reference.fingerprint import own_arithmetic
from bondchain.reference.start import starting_from
from bondchain.reference.state import StateSurvey, check_destination, check_needs_no_state
from bondchain.results.following import End, check_may_follow
from bondchain.results.joining import continued
from bondchain.results.ladder import Ladder
from bondchain.results.members import (
    MOST_MEMBERS,
    ListedCircuit,
    MemberList,
    decode_list,
    list_shots,
    write_list,
)
from bondchain.results.past import Past, going_on_with_series
from bondchain.results.result import Result, Series
from bondchain.results.unused_noise import model_misses_all_gates
from bondchain.schemas.submission import Submission, Tuning

if TYPE_CHECKING:
    from qiskit import QuantumCircuit

LARGE_FILE_BYTES = 200_000  # Each is about 10,000 two-site gates.
LARGE_INSTRUCTION_COUNT = 30_000
ON_ONE_HOST = "the density method runs in one process, with no cluster, no checkpoints and no plan."


def storable(name: str) -> str:
    """With "?" for each byte of a path or an argument that is no UTF-8, as no result could hold that."""
    return name.encode(errors="replace").decode()


@dataclass(frozen=True, eq=False)
class JobDescription:
    circuit: "Path | QuantumCircuit | SpinModel"
    truncation: Truncation
    request: Request = field(default_factory=Request)
    start_state: State | None = None
    save_state: Path | None = None
    warn_of_layout: bool = True  # Qiskit's primitives expect operators on a transpiled circuit's own qubits.
    ladder: Ladder | None = None  # Its largest cap is the truncation's.
    noise: str = ""  # A noise model, as JSON.
    members: "tuple[JobDescription, ...]" = ()  # If it is a list. Its own circuit is then the first's.
    values: Array | None = None  # Of the circuit's parameters, if it has any, in Qiskit's order.
    names_a_shot: bool = False  # A trajectory was asked for by its number, which may be 0.
    keep_state: bool | None = False  # The result is to hold the final state. None: if there is just one.
    earlier: Result | None = None  # Of the run that this one gives more steps.
    earlier_name: str = ""  # Its file, or a name such as "run:r12", if it was given so.
    past: Past | UnsetType = UNSET  # As in `Submission`.
    may_be_stored: bool = False  # In a folder. Its cluster then decides whether it may follow `earlier`.
    is_kept: bool = False  # In a folder or on a shared cluster, where it may be given more caps.
    first_cap: int | None = None  # Of the folder's job, if this ladder extends one that had a single cap.
    bra: State | None = None  # Its qubits are in the order that the run is read in: see overlap.py.
    lend: bool = True  # As in `Tuning`. Unlike the rest of that, it does not call for a cluster.
    operator_width: int | None = None  # Of the narrowest of Qiskit's operators among its observables.
    method: str = "trajectories"  # Or "density": see density.py.

    @classmethod
    def of_list(cls, members: "Sequence[JobDescription]") -> "JobDescription":
        """They must all have one truncation, noise model, start state and bra."""
        if not 0 < len(members) <= MOST_MEMBERS:
            raise BadInput(f"a list cannot have {len(members):,} circuits.", f"give 1 to {MOST_MEMBERS:,}.")
        shared: dict[str, Any] = {"noise": members[0].noise, "names_a_shot": members[0].names_a_shot}
        return cls(
            members[0].circuit,
            members[0].truncation,
            start_state=members[0].start_state,
            bra=members[0].bra,
            members=tuple(members),
            lend=members[0].lend,
            method=members[0].method,
            **shared,
        )

    def for_each(self, circuits: "Iterable[Path | QuantumCircuit]") -> "JobDescription":
        """The list that does this for each of these circuits."""
        return self.of_list([replace(self, circuit=circuit) for circuit in circuits])

    def for_points(self, values: Any) -> "JobDescription":
        """The sweep that does this for each row of values."""
        return self.of_list(self.at_points(values))

    def at_points(self, values: Any) -> "list[JobDescription]":
        """A job for each row of values. The table, or each of its rows, may name the parameters."""
        values = as_rows(values, self.circuit)[0]
        fix = "give a table of real numbers, with a row for each point and a column for each parameter."
        try:
            table = np.asarray(values).astype(float, casting="same_kind")
        except (TypeError, ValueError):
            raise BadInput("the parameters' values are not a table of real numbers.", fix) from None
        if table.ndim != 2 or not table.shape[1]:
            raise BadInput(f"the parameters' values have the shape {table.shape}.", fix)
        if np.ma.is_masked(values):
            raise BadInput("some of the parameters' values are masked.", "fill them in, or drop their rows.")
        is_list = isinstance(values, Sequence) and not isinstance(values, memoryview)
        headings = list(map(_heading, values)) if is_list else [_heading(values)]
        if any(headings):
            names = parameter_names(self.circuit)
            orders = {each: _column_order(list(each), names) or range(table.shape[1]) for each in {*headings}}
            table = np.take_along_axis(table, np.array([orders[each] for each in headings]), axis=1)
        return [replace(self, values=row) for row in table]

    def __post_init__(self) -> None:
        if any(member.earlier for member in self.members):
            raise BadInput(
                "a list or a sweep cannot go on as one series.", "branch with start_state instead."
            )
        if self.members and self.wants_state:
            raise BadInput(
                f"a {'list of circuits' if self.members[0].values is None else 'sweep'} has no one state to "
                "save or keep.",
                "run the member whose state you want by itself.",
            )
        self.submission("", Tuning())  # Making one checks the settings, wherever the job will run.
        if self.request.start_bits and self.start_state:
            raise BadInput("a run cannot start from both a bit string and a saved state.", "give only one.")
        if self.save_state and not any(self.save_state.glob("*.npz")):  # `compile_job` judges a state.
            check_destination(self.save_state)

    @property
    def name(self) -> str:
        others = f" and {len(self.members) - 1:,} more" if len(self.members) > 1 else ""
        return storable(str(self.circuit.name) or "circuit") + others

    @property
    def wants_state(self) -> bool:
        return bool(self.keep_state or self.save_state)

    def keeping_state(self, wish: bool | None) -> Self:
        """Without a wish, a job that follows another keeps its state too, if it can."""
        can_keep = self.request.stop_below_fidelity is None and not self.request.light_cone
        return replace(self, keep_state=wish if self.earlier and can_keep else bool(wish))

    def as_compiled(self, compiled: "Compiled") -> Self:
        """With what only the compiler could settle."""
        keep_state = not compiled.listed if self.keep_state is None else self.keep_state
        return replace(self, request=compiled.request, keep_state=keep_state)

    @property
    def start_survey(self) -> StateSurvey | None:
        return self.start_state.survey if self.start_state else None

    @property
    def bra_survey(self) -> StateSurvey | None:
        return self.bra.survey if self.bra else None

    @property
    def earlier_series(self) -> Series | None:
        return self.earlier.plain_series if self.earlier else None

    def after_earlier(self, own: Result) -> Result:
        """Its result, with what that takes over from the earlier run."""
        whole = continued(self.earlier_series, own, bool(self.past and self.past.ends_in_kick))
        return self.past.passed_on(whole) if self.past else whole

    @property
    def is_large(self) -> bool:
        """So large that it is not worth a try without a cluster."""
        if isinstance(self.circuit, Path):
            return self.circuit.is_file() and self.circuit.stat().st_size > LARGE_FILE_BYTES
        return not isinstance(self.circuit, SpinModel) and len(self.circuit.data) > LARGE_INSTRUCTION_COUNT

    def check_has_program(self) -> None:
        if self.method == "density":
            fix = "use `bondchain run` or `bondchain.run` with no server, or else trajectories, with --shots."
            raise BadInput(ON_ONE_HOST, fix)

    def seeded(self, identity: str) -> Self:
        """If it wants samples and names no seed, it gets one that follows from the identity."""
        members = tuple(member.seeded(f"{identity} {at}") for at, member in enumerate(self.members))
        return replace(self, request=self.request.seeded(identity), members=members)

    def submission(self, key: str, tuning: Tuning, **overrides: Any) -> Submission:
        keep_state = self.wants_state or self.keep_state
        fields = {"name": self.name, "keep_state": keep_state, "ladder": self.ladder, **overrides}
        fields |= {"past": self.past}
        if self.names_a_shot:
            fields["names_a_shot"] = True
        if any_seems_several(each.request for each in (self, *self.members)):  # As given, they did not.
            fields["has_separate_names"] = True
        tuning = structs.replace(tuning, lend=tuning.lend and self.lend)
        return Submission(key, truncation=self.truncation, request=self.request, tuning=tuning, **fields)

    def send(self, client: Client, path: Path, submission: Submission, members: MemberList | None) -> str:
        """Submit the circuit in this file. A state that the same cluster keeps is only named."""
        self.check_has_program()
        with ExitStack() as stack:
            # A cluster does not take the program of a model, whose matrices need not be unitary.
            if isinstance(self.circuit, SpinModel) and not submission.freshly_compiled:
                path = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="bondchain-")), "model")
                path.write_bytes(self.circuit.encoded())
            folders, folder_of = {}, cache(lambda state: stack.enter_context(state.as_folder()))
            for part, state in ("start", self.start_state), ("bra", self.bra):
                if isinstance(state, KeptState) and state.client.is_same_as(client):
                    named = {f"{part}_from": state.run, f"{part}_end": state.end_digest or UNSET}
                    submission = structs.replace(submission, **named)
                elif state:
                    folders[part] = folder_of(state)
            start, bra = folders.get("start"), folders.get("bra")
            return client.submit(path, submission, start, members, series=self.earlier_series, bra=bra)


@dataclass(frozen=True)
class Compiled:
    path: Path
    gate_count: int
    compile_s: float
    request: Request  # The job's, with its seed and the digest of its start state.
    depends_on_host: bool
    listed: MemberList | None = None  # If the job is a list, or the shots of a dynamic circuit.

    @property
    def compiled_with(self) -> str | UnsetType:
        """For a submission to a cluster whose machines may round otherwise."""
        return own_arithmetic() if self.depends_on_host else UNSET


def compile_job(job: JobDescription, path: Path, identity: str = "") -> Compiled:
    """Write the job's program to `path`, or else those of its members. Seeds follow from the `identity`."""
    job.check_has_program()
    began_s, request = time.monotonic(), job.request
    if job.save_state and not job.may_be_stored:  # A repeated command may find the state that it saved.
        check_destination(job.save_state)
    if job.members:
        listed, depends_on_host = _compile_members(job, path, identity), True
        if listed.is_noise_mistaken and not job.may_be_stored:
            raise model_misses_all_gates()
    else:
        header, depends_on_host = _compile_circuit(job, path)
        if header.unused_noise is UnusedNoise.MISTAKEN and not (job.past or job.may_be_stored):
            raise model_misses_all_gates()
        digests = (each.digest if each else "" for each in (job.start_survey, job.bra_survey))
        request = settled(request, identity, header, *digests)
        request = going_on_with_series(request, job.past) if job.earlier_series else request
        if not is_averaged(request, header):
            return Compiled(path, header.gate_count, time.monotonic() - began_s, request, depends_on_host)
        listed = list_shots(path, request, job.truncation, has_start=bool(job.start_state))
    gate_count = sum(member.gate_count for member in listed.members)
    return Compiled(path, gate_count, time.monotonic() - began_s, request, depends_on_host, listed)


def parameter_names(circuit: "Path | QuantumCircuit") -> list[str]:
    """In the order of a point's values."""
    if isinstance(circuit, Path):
        return read_parameter_names(circuit, CompileLimits())
    return [parameter.name for parameter in circuit.parameters]


def as_rows(values: Any, circuit: "Path | QuantumCircuit") -> tuple[Any, bool]:
    """The parameters' values with a row for each point, and whether they were given as a single point.

    A dictionary has a value or a list of them for each parameter, or for each vector of parameters. A flat
    list is one point, unless the circuit has only one parameter.
    """
    if isinstance(values, Mapping):
        return _rows_by_name(values, parameter_names(circuit))
    if hasattr(values, "_asdict") and not all(map(np.isscalar, values)):  # A named tuple of columns.
        return _rows_by_name(values._asdict(), parameter_names(circuit))
    is_flat = (
        isinstance(values, list | tuple | np.ndarray)
        and np.iterable(values)
        and all(map(np.isscalar, values))
    )
    if not (is_flat and len(values)):
        return values, False
    is_one_point = len(parameter_names(circuit)) != 1
    if is_one_point and _heading(values):
        return [values], True
    return np.asanyarray(values).reshape((1, -1) if is_one_point else (-1, 1)), is_one_point


def _rows_by_name(values: Mapping[Any, Any], names: list[str]) -> tuple[Array, bool]:
    fix, columns = "give each parameter one number, or one for each point.", dict[str, Any]()
    try:
        for key, own in values.items():
            if np.iterable(key) and not isinstance(key, str):
                columns |= zip(map(str, key), np.moveaxis(np.asarray(own), -1, 0), strict=True)
            else:
                columns[str(key)] = own
        by_name = dict(zip(columns, np.broadcast_arrays(*columns.values()), strict=True))
    except ValueError:
        raise BadInput("the parameters have different numbers of values.", fix) from None
    if unknown := by_name.keys() - names:
        raise BadInput(f"the circuit has no parameter {min(unknown)[:40]!r}.", fix)
    if missing := [name for name in names if name not in by_name or np.ma.is_masked(columns[name])]:
        raise BadInput(f"the parameter {missing[0][:40]!r} lacks a value.", fix)
    table = np.array([by_name[name] for name in names]).T
    return np.atleast_2d(table), table.ndim == 1


def _heading(values: Any) -> tuple[str, ...]:
    """The names that a table or a row has for its values: as in Arrow, a frame, a named tuple or a series."""
    for attribute in "_fields", "column_names", "columns", "keys":
        if (names := getattr(values, attribute, None)) is not None:
            return tuple(map(str, names() if callable(names) else names))
    return ()


def _column_order(columns: list[str], names: list[str]) -> list[int]:
    """Of a data frame: by their names if those are the parameters', or else as they stand."""
    found = columns_by_name(columns, names)
    if len(columns) == len(names) and all(len(each) == 1 for each in found):
        return [column for (column,) in found]
    if misplaced := [columns[at] for place, own in enumerate(found) for at in own if at != place]:
        raise BadInput(
            f"the column {misplaced[0][:40]!r} is not in that parameter's place, and the columns cannot be "
            "read by their names, as those are not all the parameters'.",
            f"name each parameter once: {', '.join(names[:8])}{', ...' * (len(names) > 8)}.",
        )
    return list(range(len(columns)))


def is_dynamic(job: JobDescription) -> bool:
    """Only the compiler can tell, since a final measurement or a leading reset needs no draw."""
    with tempfile.TemporaryDirectory(prefix="bondchain-") as scratch:
        return _compile_circuit(replace(job, ladder=None), Path(scratch, "program")).header.is_dynamic


def _options_for(job: JobDescription) -> CompileOptions:
    return CompileOptions.to_read(
        job.request,
        job.names_a_shot,
        start=job.start_survey.outline if job.start_survey else None,
        bra=job.bra_survey.outline if job.bra_survey else None,
        max_bond=job.truncation.max_bond,
        keep_layout=job.warn_of_layout,
        noise=job.noise,
    ).for_ladder(job.ladder, job.first_cap, job.is_kept)


def _compile_file(job: JobDescription, source: Path, path: Path) -> Written:
    """An operator may be wider than a file, as one that names a device's qubits ends at the last in use."""
    written = compile_file(source, path, _options_for(job), CompileLimits(), None, job.values)
    if job.operator_width is not None and job.operator_width < written.header.qubit_count:
        raise other_width(job.operator_width, written.header.qubit_count)
    return written


def _compile_circuit(job: JobDescription, path: Path) -> Written:
    """It also checks the rest of the job against the program."""
    if isinstance(circuit := job.circuit, Path):
        written = _compile_file(job, circuit, path)
    else:
        from bondchain.circuit.compiler import refusals_named, write_compiled
        from bondchain.circuit.readers.sweep import bound

        with refusals_named(job.name):
            circuit = circuit if job.values is None else bound(circuit, job.values)
        written = write_compiled(circuit, path, _options_for(job))

    header = written.header
    check_suits_settings(header, job.truncation, job.ladder)
    with path.open("rb") as file:  # Making a reader checks the request against the program.
        request = structs.replace(job.request, bra_digest=job.bra.survey.digest if job.bra else UNSET)
        request = structs.replace(request, probes=True) if job.ladder else request
        Reader(Program(file), request)
    if job.bra:
        job.bra.survey.check_suits_as_bra(header)
    if job.ladder:
        job.ladder.check_size(job.request, header)
    if job.start_state:
        job.start_state.check_suits(header)
    else:
        check_needs_no_state(header)
    if job.past and not job.may_be_stored:
        job.past.check_may_begin(request, header)
    if job.earlier:
        end = None if job.may_be_stored else End.of(job.earlier)
        check_may_follow(end, job.earlier_series, request, header)
    if job.wants_state:
        check_has_one_state(job.request, header)
    return written


def _compile_members(job: JobDescription, path: Path, identity: str) -> MemberList:
    """Files are compiled as a cluster does it, in one child. A child for each took nearly twice as long."""
    scratch, list_path = path.with_suffix(".circuits"), path.with_suffix(".list")
    start, bra = job.start_survey, job.bra_survey

    if all(isinstance(member.circuit, Path) for member in job.members):
        list_path.write_bytes(msgpack.encode(write_sources(job, scratch)))
        limits = CompileLimits()
        compile_list(
            scratch,
            list_path,
            path,
            job.truncation,
            identity,
            job.noise,
            limits,
            job.names_a_shot,
            start,
            bra,
        )
        with_operators = {each.circuit: each for each in job.members if each.operator_width is not None}
        for source, member in with_operators.items():  # A list does not say how many qubits each file has.
            _compile_file(member, cast(Path, source), scratch)
        return decode_list(list_path.read_bytes())

    def compiled() -> Iterator[ListedCircuit]:
        from bondchain.circuit.sweep import compile_points

        for (_, options), alike in groupby(job.members, lambda each: (id(each.circuit), _options_for(each))):
            members = list(alike)
            if members[0].values is not None:
                points = [_listed(member, _packed_values(member)) for member in members]
                yield from compile_points(members[0].circuit, points, options, job.truncation)
                continue
            for member in members:
                _compile_circuit(member, scratch)
                yield _listed(member, scratch.read_bytes())

    with path.open("wb") as file:
        return write_list(file, starting_from(start, compiled(), bra), job.truncation, bool(start), identity)


def write_sources(job: JobDescription, path: Path) -> MemberList:
    """As `write_list`, for members whose circuits are files."""

    @lru_cache(maxsize=1)
    def content_of(source: Path) -> bytes:
        try:
            return source.read_bytes()
        except OSError as error:
            raise BadInput(f"{source}: cannot read it: {error.strerror}.") from None

    def listed(member: JobDescription) -> ListedCircuit:
        if member.values is None:
            return _listed(member, content_of(member.circuit))
        return _listed(member, _packed_values(member))._replace(shape=content_of(member.circuit))

    with path.open("wb") as file:
        return write_list(file, map(listed, job.members), None)


def _listed(member: JobDescription, data: bytes) -> ListedCircuit:
    return ListedCircuit(member.name, member.request, member.ladder, data)


def _packed_values(member: JobDescription) -> bytes:
    return np.asarray(member.values, "<f8").tobytes()
