"""The jobs of a Hamiltonian, and running them.

Most calls take one job. If its result falls short, as when the step misses a tolerance, another follows.
"""

import dataclasses
import warnings
from collections.abc import Callable, Generator
from functools import cache, partial
from itertools import count
from numbers import Real
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from msgspec.structs import replace

from bondchain.circuit.models.model import Ramps, SpinModel
from bondchain.client import Client
from bondchain.errors import BadInput, RunFailed
from bondchain.frontend.job import JobDescription, storable
from bondchain.frontend.keywords import with_keywords
from bondchain.frontend.options import JOB_OPTIONS
from bondchain.frontend.run import describe_host, describe_job, execute
from bondchain.frontend.state import Connect, state_named
from bondchain.hamiltonians.terms import Hamiltonian
from bondchain.reference.state import check_destination, holds_state_of
from bondchain.results.result import Result, Series

Jobs = Generator[JobDescription, Result, Result]  # It is sent the result of each, and returns the call's.


class NoFurtherJob(Exception):
    """Thrown into `Jobs` in place of a result, but never of the first. Its words are a warning."""


NOT_SUPPORTED = {
    "noise_model": "run a circuit, to have noise.",
    "method": "run a circuit, to have noise.",
    "trajectory": "leave it out, since nothing is drawn on the way.",
    "light_cone": "leave it out.",
    "every_layers": "leave it out: the times say when to read.",
    "at_barriers": "leave it out: the times say when to read.",
    "stop_below_fidelity": "end it from on_series instead.",
    "after": "go on with start_state, for which time begins at 0 again.",
    "parameters": "call it once for each point.",
}
NOT_SAVED = "The final state is not saved."
_DEFAULTS = {option.name: option.default for option in JOB_OPTIONS}


class Call(NamedTuple):
    """What a user has asked for, from Python or by a command."""

    hamiltonian: Any
    max_bond: Any
    observables: Any
    options: dict[str, Any]
    connect: Connect = Client.from_environment
    name: str = "Hamiltonian"
    is_only_job: bool = False  # Nobody waits for its result, so no other can follow.


JobsOf = Callable[[Call], Jobs]


def described(call: Call, refused: dict[str, str], **fixed: Any) -> tuple[Hamiltonian, JobDescription]:
    """The job's model has no steps yet. `refused` has a fix for each option that it does not take."""
    options = call.options | fixed
    for option, fix in refused.items():
        value = options.pop(option, None)
        if not (value is None or (np.isscalar(value) and value == _DEFAULTS.get(option))):
            raise BadInput(f"`{option}` is not supported with this use of a Hamiltonian.", fix)
    start, bits = options.get("start_state"), options.get("start_bits")
    if start is not None:
        options["start_state"] = start = state_named(start, call.connect)
    if not isinstance(bits, str) and np.iterable(bits):
        options["start_bits"] = bits = list(bits)
        if any(map(np.iterable, bits)):
            raise BadInput("a Hamiltonian takes one string of bits to start from.", "call it once for each.")
    hamiltonian = Hamiltonian.of(
        call.hamiltonian, start.qubit_count if start else len(bits) if isinstance(bits, str | list) else 0
    )
    model = SpinModel(
        storable(call.name), hamiltonian.qubit_count, hamiltonian.parts, (0.0,), 0.0, Ramps([], [], [], [0])
    )
    return hamiltonian, describe_job(
        model, call.max_bond, call.observables, call.connect, at_barriers=True, **options
    )


def checked_time(name: str, time: Any) -> float | None:
    if time is not None and (
        isinstance(time, bool) or not (isinstance(time, Real) and 0 < float(time) < np.inf)
    ):
        raise BadInput(f"the {name} cannot be {time!r}.", "give a time above 0, or leave it out.")
    return None if time is None else float(time)


def with_model(job: JobDescription, number: int, **fields: Any) -> JobDescription:
    """`number` counts the jobs before it."""
    assert isinstance(job.circuit, SpinModel)
    model = replace(job.circuit, key_suffix=f"-{number + 1}" * bool(number), **fields)
    return dataclasses.replace(job, circuit=model)


def with_fields(result: Result, **fields: Any) -> Result:
    """It keeps its state."""
    other = replace(result, **fields)
    return other.with_state(result.state) if result.has_state else other


def with_warning(result: Result, warning: str) -> Result:
    return with_fields(result, warnings=[*result.warnings, warning])


def last_result(jobs: Jobs, run: Callable[[JobDescription], Result], save_state: Path | None) -> Result:
    """Only a result tells whether its job is the last, so the state is saved afterwards."""
    job = next(jobs)
    if save_state and not any(save_state.glob("*.npz")):  # A repeated call may find the state that it saved.
        check_destination(save_state)
    wall_s = 0.0
    for number in count():
        try:
            own = run(dataclasses.replace(job, keep_state=True) if save_state else job)
            wall_s, go_on = wall_s + own.timing.wall_s, partial(jobs.send, own)
        except NoFurtherJob as reason:
            go_on = partial(jobs.throw, reason)
        except (BadInput, RunFailed, MemoryError) as error:
            if not number:
                raise
            problem = storable(str(error)).partition("\n")[0]
            go_on = partial(jobs.throw, NoFurtherJob(f"A further job could not be run: {problem}"))
        try:
            job = go_on()
        except StopIteration as end:
            result: Result = end.value
            break
    whole = replace(result, timing=replace(result.timing, wall_s=wall_s))
    if save_state and result.has_state:
        try:
            if not holds_state_of(save_state, result):
                result.state.save(save_state)
            origin = replace(whole.origin, final_state=storable(str(save_state.absolute())))
            whole = whole.with_origin(origin, whole.timeline)
        except BadInput as error:
            whole.warnings.append(f"{NOT_SAVED} {storable(str(error)).splitlines()[0]}")
    return whole.with_state(result.state) if result.has_state else whole


def run_for_python(jobs_of: JobsOf, call: Call) -> Result:
    """Its options are the keywords of `bondchain.run`."""
    options = call.options
    names = "server", "token", "on_series", "save_state", "nodes", "threads", "memory", "dir"
    server, token, on_series, save_state, *of_host = (options.pop(name, None) for name in names)
    host = describe_host(*of_host, *(options.pop(name, False) for name in ("new_arithmetic", "keep_program")))
    progress = options.pop("progress", True)
    jobs = jobs_of(call._replace(connect=cache(partial(Client.from_environment, server=server, token=token))))
    answers = list[bool]()

    def on_points(series: Series) -> bool:
        answers.append((answer := on_series(series)) is True or answer is np.True_)
        return answers[-1]

    def run(job: JobDescription) -> Result:
        if any(answers):
            raise NoFurtherJob("No further job was run, as on_series had ended the call.")
        return execute(job, host, server, token, progress, on_series and on_points)

    result = last_result(jobs, run, None if save_state is None else Path(save_state))
    for warning in result.warnings:
        warnings.warn(with_keywords(warning), stacklevel=4)  # Past the public function and its decorator.
    return result
