"""From one call of a primitive or the backend to one job, which runs in the background."""

import copy
import threading
import uuid
import warnings
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import Future
from contextlib import suppress
from dataclasses import replace
from functools import partial
from itertools import islice
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from msgspec import structs
from qiskit import QuantumCircuit
from qiskit.circuit import AnnotatedOperation, ControlFlowOp, Instruction
from qiskit.circuit.library import PauliEvolutionGate
from qiskit.primitives import BasePrimitiveJob, PrimitiveResult
from qiskit.providers import JobStatus, JobV1

from bondchain.circuit import qiskit_private as private
from bondchain.circuit.readers.calls import initial_layout
from bondchain.circuit.readers.gates.draws import own_copy
from bondchain.client import Client
from bondchain.errors import BadInput, RunFailed
from bondchain.frontend.display import Display
from bondchain.frontend.execution import Execution, check_cancelled
from bondchain.frontend.job import JobDescription
from bondchain.frontend.keywords import keywords_in_errors, with_keywords
from bondchain.frontend.options import ACCURACY, SPEED, START, check_names, make_job, noise_text
from bondchain.frontend.run import choose_runner, describe_host
from bondchain.frontend.state import State, renumbered
from bondchain.mps.tensor import Array
from bondchain.results.assembly import chief_warnings
from bondchain.results.fields import Trust
from bondchain.results.ladder import Ladder
from bondchain.results.layouts import check_layout_suits, laid_out_warnings
from bondchain.results.members import LargeLadder
from bondchain.results.result import Result
from bondchain.system.forks import in_background
from bondchain.system.threads import OptionalThreads

QUALITY = "truncation_error", "fidelity_estimate", "fidelity_pessimistic"  # In every result's metadata.


class PubWork(NamedTuple):
    """A *pub* is Qiskit's unit of work: a circuit, sets of parameter values, and what to read."""

    jobs: Iterable[JobDescription]  # One for each set of values. The job's thread goes through them, once.
    finish: Callable[[list[Result]], Any]  # From their results to Qiskit's result for the pub.


PubPoint = tuple[Any, Array | None]  # A circuit, and the values of its parameters if it has any.


def points_of(pub: Any) -> list[PubPoint]:
    circuit, given = pub.circuit, pub.parameter_values
    if not circuit.num_parameters:
        return [(circuit, None)] * given.size
    table = np.array(given.as_array(circuit.parameters), float).reshape(-1, circuit.num_parameters)
    return [(circuit, row) for row in table]


def snapshot(circuit: QuantumCircuit) -> QuantumCircuit:
    """A copy that stays as it is, whatever the caller does to the circuit or its parts while the job runs."""
    _copy_shared_parts(own := own_copy(circuit), {}, {})
    return own


def _copy_shared_parts(part: Any, copies: dict[int, Any], seen: dict[int, object]) -> None:
    """Qiskit's copies share an evolution's operator, an empty definition, and the blocks in others."""
    if id(part) in seen:  # A gate that is squared again and again has few parts, in very many places.
        return
    seen[id(part)], inner = part, []
    if isinstance(part, QuantumCircuit):
        inner = [item.operation for item in part.data if not item.is_standard_gate()]
    elif isinstance(part, ControlFlowOp):
        inner = list(part.blocks)
    elif isinstance(part, AnnotatedOperation):
        inner = [part.base_op]
    elif isinstance(part, Instruction) and part.mutable:
        if isinstance(part, PauliEvolutionGate):
            part.operator, part.synthesis = copy.deepcopy(part.operator, copies), copy.copy(part.synthesis)
        if (body := private.kept_definition(part)) is not None and (
            not body.data or body.has_control_flow_op()
        ):
            private.keep_definition(part, own_copy(body))
        inner = [private.kept_definition(part), getattr(part, "base_gate", None)]
    for each in inner:
        _copy_shared_parts(each, copies, seen)


def _primitive_result(pub_results: list[Any], job_id: str) -> PrimitiveResult:
    return PrimitiveResult(pub_results, metadata={"version": 2})


class Launcher:
    """How accurately circuits run, and where. The arguments are those of `bondchain.run`.

    Of its options, only those in the tables `ACCURACY`, `START` and `SPEED` are taken. A start follows a
    transpiled circuit's initial layout.
    """

    @keywords_in_errors()
    def __init__(
        self,
        max_bond: int | Iterable[int] | None,
        *,
        nodes: int | None = None,
        threads: int | None = None,
        memory: str | int | None = None,
        server: str | None = None,
        token: str | None = None,
        progress: bool = False,
        **options: Any,
    ) -> None:
        check_names(options, ACCURACY + START + SPEED)
        connect = partial(Client.from_environment, server=server, token=token)
        # Each job is a copy of this one, with a circuit and what to read. A pub's observables already follow
        # a transpiler's layout, so there is no need to warn of one.
        self.template = replace(make_job(Path(), max_bond, (), connect, **options), warn_of_layout=False)
        # Runs are not kept on a server, or an optimiser would soon fill the user's quota.
        self._runner = choose_runner(describe_host(nodes, threads, memory), server, token, keep=False)
        self._progress, self._noise_model = progress, options.get("noise_model")
        self._starts: dict[tuple[int, ...], State] = {}  # The start state, for the last layout that came.

    def read_noise_again(self) -> None:
        """As in Aer, errors that were added to a model since count too. A file is read only once."""
        if not isinstance(self._noise_model, str | Path):
            self.template = replace(self.template, noise=noise_text(self._noise_model))

    def job(
        self, point: PubPoint, tolerance: float | None = None, trust: Trust = "bars", **to_read: Any
    ) -> JobDescription:
        circuit, values = point
        job = self._with_start_laid_out(circuit)
        ladder = Ladder((job.truncation.max_bond,), float(tolerance)) if tolerance else job.ladder
        if ladder and ladder.tolerance:
            ladder = structs.replace(ladder, trust=trust)
        request = structs.replace(job.request, **to_read)
        return replace(job, circuit=circuit, values=values, request=request, ladder=ladder)

    def _with_start_laid_out(self, circuit: QuantumCircuit) -> JobDescription:
        """A start is that of the qubits before transpiling, unless it also covers a device's spare ones."""
        job, count = self.template, circuit.num_qubits
        if state := job.start_state:
            moves = _moves_of_state(state, initial_layout(circuit), count)
            return replace(job, start_state=self._moved(state, moves)) if moves else job
        bits = job.request.start_bits
        if not bits or len(places := initial_layout(circuit)) != len(bits):
            return job
        placed = zip(_with_spares(places, count), bits.ljust(count, "0"), strict=True)
        moved = "".join(bit for _, bit in sorted(placed))
        return replace(job, request=structs.replace(job.request, start_bits=moved))

    def _moved(self, state: State, moves: tuple[int, ...]) -> State:
        if (start := self._starts.get(moves)) is None:
            start = renumbered(state.add_qubits(len(moves) - state.qubit_count), moves)
            start = start.in_order() if self.template.request.keep_order else start
            self._starts.clear()  # In place, as copies of this launcher share it.
            self._starts[moves] = start
        return start

    def start(
        self,
        pubs: Sequence[PubWork],
        combine: Callable[[list[Any], str], Any] = _primitive_result,
        backend: Any = None,
    ) -> "QiskitJob":
        """`combine` makes the job's result from those of its pubs, and its id."""
        display, job_id = Display(quiet=not self._progress), str(uuid.uuid4())
        cancelled = threading.Event()

        def described(pub: PubWork) -> list[JobDescription]:
            check_cancelled(cancelled)
            return list(pub.jobs)

        def run(job: JobDescription) -> Result:
            return self._runner(Execution(job, display, cancelled=cancelled))

        @keywords_in_errors()
        def work() -> Any:
            by_pub = list(map(described, pubs))
            jobs = [job for own in by_pub for job in own]
            results: Sequence[Result] = ()
            with display:
                if len(jobs) > 1 and all(job.start_state is jobs[0].start_state for job in jobs):
                    with suppress(LargeLadder):  # Then each must be a job of its own.
                        results = run(JobDescription.of_list(jobs)).members
                results = results or [run(job) for job in jobs]
            if results and (found := chief_warnings(results)):
                warnings.warn(" ".join(with_keywords(text) for _, text in found), stacklevel=1)
            in_order = iter(results)
            shares = (list(islice(in_order, len(own))) for own in by_pub)
            return combine([pub.finish(share) for pub, share in zip(pubs, shares, strict=True)], job_id)

        return QiskitJob(backend, job_id, work, cancelled)


class QiskitJob(JobV1, BasePrimitiveJob):  # type: ignore[misc]
    """Unlike Qiskit's own, it can be cancelled while it runs. Interrupting `result` cancels it too.

    If its cluster cannot be told of that, it ends with an error that names the run.
    JobV1 answers `done`, `running` and the like from `status`.
    """

    def __init__(
        self, backend: Any, job_id: str, work: Callable[[], Any], cancelled: threading.Event
    ) -> None:
        super().__init__(backend, job_id)
        self._cancelled, executor = cancelled, OptionalThreads(1)
        self._future = executor.submit(in_background()(work))
        executor.shutdown(wait=False)

    def __getstate__(self) -> dict[str, Any]:
        """As with Qiskit's own, a pickle waits for the job, and holds how it has ended."""
        error = self._future.exception()
        outcome = None if error else self._future.result(), error
        return vars(self) | {"_future": outcome, "_cancelled": self._cancelled.is_set()}

    def __setstate__(self, fields: dict[str, Any]) -> None:
        self.__dict__.update(fields, _future=Future(), _cancelled=threading.Event())
        result, error = fields["_future"]
        if error:
            self._future.set_exception(error)
        else:
            self._future.set_result(result)
        if fields["_cancelled"]:
            self._cancelled.set()

    def submit(self) -> None:
        """There is nothing to do, as a job starts when it is made."""

    def result(self, timeout: float | None = None) -> Any:
        try:
            return self._future.result(timeout)
        except KeyboardInterrupt:
            self.cancel()
            raise

    def cancel(self) -> None:
        self._cancelled.set()

    def status(self) -> JobStatus:
        if not self._future.done():
            return JobStatus.RUNNING
        if (error := self._future.exception()) is None:
            return JobStatus.DONE
        was_cancelled = self._cancelled.is_set() and isinstance(error, RunFailed)
        return JobStatus.CANCELLED if was_cancelled else JobStatus.ERROR


def pub_metadata(pub: Any, results: list[Result], *more_names: str) -> dict[str, Any]:
    """The circuit's own metadata, and attributes of the results, each shaped like the parameter values."""
    metadata = {"circuit_metadata": pub.circuit.metadata}
    for name in (*QUALITY, *more_names):
        metadata[name] = np.reshape([getattr(result, name) for result in results], pub.parameter_values.shape)
    return metadata


def shots_run(asked_for: int, counts: Iterable[int]) -> int:
    """As many as each of a pub's runs has. Those are fewer than were asked for if one was accepted early."""
    if (count := min(counts, default=asked_for)) < asked_for:
        warnings.warn(f"The run was accepted after {count:,} of {asked_for:,} shots.", stacklevel=1)
    return count


def _moves_of_state(state: State, expected_on: tuple[int, ...], count: int) -> tuple[int, ...]:
    """Where each of its qubits goes, for a circuit of `count` qubits with this layout. Empty: it stays."""
    left_on, width = state.label.final_layout, state.qubit_count
    as_it_is = "To take its qubits as they are, use bondchain.run."
    if not expected_on:
        for warning in laid_out_warnings(left_on):
            warnings.warn(warning, stacklevel=1)
        return ()
    # This is also what a circuit in a device's numbers gets when it is transpiled again.
    is_trivial = expected_on == tuple(range(count))
    if not left_on and (is_trivial or len(expected_on) != width):
        return ()
    if left_on is None:
        raise BadInput(
            "the start state does not say whether its qubits are laid out: an earlier release has saved it, "
            "or it stems from a transpiled run, and is not that run's end.",
            f"if its circuit was not transpiled, give State.from_arrays(state.to_arrays()). {as_it_is}",
        )
    left_on = left_on or tuple(range(width))
    if is_trivial or len(left_on) != len(expected_on) or width > count:
        fix = f"transpile this one once, with that final layout as its initial_layout. {as_it_is}"
        check_layout_suits(left_on, expected_on, fix)
        return ()
    if (left_on, width) == (expected_on, count):
        return ()
    moves = zip(_with_spares(left_on, count), _with_spares(expected_on, count), strict=True)
    return tuple(place for _, place in sorted(moves))


def _with_spares(layout: tuple[int, ...], count: int) -> tuple[int, ...]:
    return *layout, *sorted(set(range(count)).difference(layout))
