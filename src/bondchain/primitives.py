"""Qiskit's V2 primitives, so that code written for Aer or for hardware runs here unchanged.

    Estimator(max_bond=64).run([(circuit, observables, parameter_values)]).result()[0].data.evs
    Sampler(max_bond=64).run([circuit], shots=1000).result()[0].data.meas.get_counts()

One call is one job, with a member for each set of parameter values. Bits are in Qiskit's order throughout.
"""

import secrets
import threading
import uuid
import warnings
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import replace
from itertools import islice
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from msgspec import structs
from qiskit.primitives import BaseEstimatorV2, BasePrimitiveJob, BaseSamplerV2
from qiskit.primitives.containers import BitArray, DataBin, PrimitiveResult, PubResult, SamplerPubResult
from qiskit.primitives.containers.estimator_pub import EstimatorPub
from qiskit.primitives.containers.sampler_pub import SamplerPub
from qiskit.providers import JobStatus, JobV1

from bondchain.errors import BadInput, RunFailed
from bondchain.frontend.display import Display
from bondchain.frontend.execution import Execution
from bondchain.frontend.job import JobDescription
from bondchain.frontend.operators import observable_texts
from bondchain.frontend.options import ACCURACY, check_names, make_job
from bondchain.frontend.run import choose_runner
from bondchain.launch.one_host import HostOptions
from bondchain.mps.tensor import Array
from bondchain.mps.wiring import classical_bits
from bondchain.readout.request import SEED_BYTES
from bondchain.results.ladder import Ladder
from bondchain.results.members import LargeLadder
from bondchain.results.result import Result

__all__ = ["Estimator", "Sampler"]


class _PubWork(NamedTuple):
    """A *pub* is Qiskit's unit of work: a circuit, sets of parameter values, and what to read."""

    jobs: list[JobDescription]  # One for each set of values.
    finish: Callable[[list[Result]], PubResult]


class _Primitive:
    def __init__(
        self,
        max_bond: int | Iterable[int],
        *,
        nodes: int | None = None,
        threads: int | None = None,
        server: str | None = None,
        token: str | None = None,
        progress: bool = False,
        **options: Any,
    ) -> None:
        """The arguments are those of `bondchain.run`.

        The options are `cutoff`, `precision`, `update`, `error_bars`, `tolerance` and `exact_readout`.
        """
        check_names(options, ACCURACY)
        # Each job is a copy of this one, with a circuit and what to read. A pub's observables already follow
        # a transpiler's layout, so there is no need to warn of one.
        self._template = replace(make_job(Path(), max_bond, (), **options), warn_of_layout=False)
        # Runs are not kept on a server, or an optimiser would soon fill the user's quota.
        self._runner = choose_runner(HostOptions(nodes, threads), server, token, keep=False)
        self._progress = progress

    def _job(self, circuit: Any, tolerance: float | None = None, **to_read: Any) -> JobDescription:
        job = self._template
        ladder = Ladder((job.truncation.max_bond,), float(tolerance)) if tolerance else job.ladder
        return replace(job, circuit=circuit, request=structs.replace(job.request, **to_read), ladder=ladder)

    def _start(self, pubs: Sequence[_PubWork]) -> "PrimitiveJob":
        display = Display(quiet=not self._progress)
        jobs, cancelled = [job for pub in pubs for job in pub.jobs], threading.Event()

        def run(job: JobDescription) -> Result:
            return self._runner(Execution(job, display, cancelled=cancelled))

        def work() -> PrimitiveResult:
            results: Sequence[Result] = ()
            with display:
                if len(jobs) > 1:
                    with suppress(LargeLadder):  # Then each must be a job of its own.
                        results = run(JobDescription.of_list(jobs)).members
                results = results or [run(job) for job in jobs]
            if doubtful := [result for result in results if result.warnings]:
                worst = min(doubtful, key=lambda result: (not result.wiped_out, result.fidelity_pessimistic))
                warnings.warn(" ".join(worst.warnings), stacklevel=1)
            in_order = iter(results)
            pub_results = [pub.finish(list(islice(in_order, len(pub.jobs)))) for pub in pubs]
            return PrimitiveResult(pub_results, metadata={"version": 2})

        return PrimitiveJob(work, cancelled.set)


class Estimator(_Primitive, BaseEstimatorV2):  # type: ignore[misc]
    """Expectation values of the truncated state. They have no shot noise.

    The `precision` of `run` or of a pub is a tolerance: the cap is raised, up to `max_bond`, until every
    error bar is below it. The metadata then has `tolerance_met` and the `max_bond` that each run ended with.

    With a tolerance, `error_bars=True` or several bond caps, `stds` are the error bars of truncation, and NaN
    where a value has not converged. A bar is meant to hold the exact value 95 times in 100. Else they are 0.

    A result's metadata has `truncation_error`, `fidelity_estimate` and `fidelity_pessimistic`, each shaped
    like the parameter values.
    """

    def run(self, pubs: Iterable[Any], *, precision: float | None = None) -> "PrimitiveJob":
        return self._start([self._work_for(EstimatorPub.coerce(pub, precision or 0.0)) for pub in pubs])

    def _work_for(self, pub: EstimatorPub) -> _PubWork:
        circuits = pub.parameter_values.bind_all(pub.circuit)
        operators = pub.observables.sparse_observables_array()
        texts = observable_texts(dict(enumerate(operators.flat)), pub.circuit.num_qubits)
        # Circuits and operators are broadcast against each other. Each run reads only the operators it meets.
        pairs = list(np.broadcast(_numbered(circuits), _numbered(operators)))
        wanted: list[dict[str, None]] = [{} for _ in range(circuits.size)]  # Sets that keep their order.
        for run, operator in pairs:
            wanted[run][texts[operator]] = None

        def finish(results: list[Result]) -> PubResult:
            values = [results[run].observables[str(operator)] for run, operator in pairs]
            bars = np.array([results[run].error_bars.get(str(operator), 0) for run, operator in pairs], float)
            data = DataBin(evs=np.reshape(values, pub.shape), stds=bars.reshape(pub.shape), shape=pub.shape)
            of_a_tolerance = ("tolerance_met", "max_bond") if any(each.tolerance for each in results) else ()
            metadata = _metadata(pub, results, *of_a_tolerance) | {"target_precision": pub.precision}
            return PubResult(data, metadata)

        jobs = [
            self._job(circuit, pub.precision, observables=tuple(own))
            for circuit, own in zip(circuits.flat, wanted, strict=True)
        ]
        return _PubWork(jobs, finish)


class Sampler(_Primitive, BaseSamplerV2):  # type: ignore[misc]
    """Samples of the truncated state, for circuits that measure only at the end.

    With a `seed`, the same pubs always give the same samples. With none, each call draws a new seed, which
    is in each result's metadata. The samples of a sweep are independent either way.
    """

    def __init__(
        self, max_bond: int, *, default_shots: int = 1024, seed: int | None = None, **settings: Any
    ) -> None:
        super().__init__(max_bond, **settings)
        if self._template.ladder:
            raise BadInput("samples have no error bars.", "give one bond cap, or use the Estimator.")
        self.default_shots, self.seed = default_shots, seed

    def run(self, pubs: Iterable[Any], *, shots: int | None = None) -> "PrimitiveJob":
        seed = secrets.randbits(8 * SEED_BYTES) if self.seed is None else self.seed
        shots, rng = self.default_shots if shots is None else shots, np.random.default_rng(seed)
        return self._start([self._work_for(SamplerPub.coerce(pub, shots), seed, rng) for pub in pubs])

    def _work_for(self, pub: SamplerPub, seed: int, rng: np.random.Generator) -> _PubWork:
        circuit = pub.circuit
        registers = {each.name: [circuit.find_bit(bit).index for bit in each] for each in circuit.cregs}
        if not (any(registers.values()) and any(item.clbits for item in circuit.data)):
            raise BadInput(
                f"{pub.circuit.name} measures nothing into a classical register, so it has no samples.",
                "end it with circuit.measure_all().",
            )

        def finish(results: list[Result]) -> PubResult:
            runs = [classical_bits(r.plain_samples, r.qubit_count, r.measured_qubits) for r in results]
            bits = np.reshape(runs, (*pub.shape, pub.shots, circuit.num_clbits))
            arrays = {name: _packed(bits[..., columns]) for name, columns in registers.items()}
            data = DataBin(**arrays, shape=pub.shape)
            return SamplerPubResult(data, _metadata(pub, results) | {"shots": pub.shots, "seed": seed})

        # The identity is the cheapest observable. With none, Z would be read on every qubit.
        jobs = [
            self._job(each, observables=("I",), shots=int(pub.shots), seed=int(rng.integers(2**63)))
            for each in pub.parameter_values.bind_all(pub.circuit).flat
        ]
        return _PubWork(jobs, finish)


class PrimitiveJob(JobV1, BasePrimitiveJob):  # type: ignore[misc]
    """Unlike Qiskit's own, it can be cancelled while it runs. Interrupting `result` cancels it too.

    JobV1 answers `done`, `running` and the like from `status`.
    """

    def __init__(self, work: Callable[[], PrimitiveResult], stop: Callable[[], None]) -> None:
        super().__init__(backend=None, job_id=str(uuid.uuid4()))
        self._work, self._stop, self._stopped = work, stop, False
        self.submit()

    def submit(self) -> None:
        executor = ThreadPoolExecutor(1)
        self._future = executor.submit(self._work)
        executor.shutdown(wait=False)

    def result(self) -> PrimitiveResult:
        try:
            return self._future.result()
        except KeyboardInterrupt:
            self.cancel()
            raise

    def cancel(self) -> None:
        self._stopped = True
        self._stop()

    def status(self) -> JobStatus:
        if not self._future.done():
            return JobStatus.RUNNING
        if (error := self._future.exception()) is None:
            return JobStatus.DONE
        return JobStatus.CANCELLED if self._stopped and isinstance(error, RunFailed) else JobStatus.ERROR


def _packed(bits: Array) -> BitArray:
    """From uint8[..., bit]."""
    return BitArray(np.packbits(bits, axis=-1, bitorder="little")[..., ::-1].copy(), bits.shape[-1])


def _numbered(array: Array) -> Array:
    return np.arange(array.size).reshape(array.shape)


def _metadata(pub: EstimatorPub | SamplerPub, results: list[Result], *more_names: str) -> dict[str, Any]:
    """Attributes of the runs' results, each shaped like the parameter values."""
    metadata = {"circuit_metadata": pub.circuit.metadata}
    for name in ("truncation_error", "fidelity_estimate", "fidelity_pessimistic", *more_names):
        metadata[name] = np.reshape([getattr(result, name) for result in results], pub.parameter_values.shape)
    return metadata
