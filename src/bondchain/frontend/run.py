"""`bondchain.run` and `bondchain.load`."""

import dataclasses
import os
import warnings
from collections.abc import Callable, Hashable, Iterable, Iterator, Sequence
from functools import cache, partial
from inspect import Parameter, signature
from operator import methodcaller
from pathlib import Path
from typing import TYPE_CHECKING, Any

import numpy as np
from msgspec.structs import replace

from bondchain.circuit.models.model import SpinModel
from bondchain.client import Client
from bondchain.errors import BadInput
from bondchain.frontend.circuit_files import one_by_one
from bondchain.frontend.display import Display
from bondchain.frontend.execution import Execution
from bondchain.frontend.job import JobDescription, as_rows
from bondchain.frontend.keywords import keywords_in_errors, with_keywords
from bondchain.frontend.operators import narrowest_width, observable_texts
from bondchain.frontend.options import JOB_OPTIONS, make_job, with_states_in_order
from bondchain.frontend.state import Connect, KeptState, State
from bondchain.launch.one_host import HostOptions
from bondchain.results.error_bars import ladder_with_error_bars
from bondchain.results.result import Result, Series, load
from bondchain.results.weighted_sums import WeightedSum, weighted_sum
from bondchain.system.memory import parse_size

if TYPE_CHECKING:
    from qiskit import QuantumCircuit

__all__ = [
    "Result",
    "Series",
    "State",
    "WeightedSum",
    "as_ladder",
    "choose_runner",
    "describe_job",
    "load",
    "run",
    "weighted_sum",
]

PathLike = str | os.PathLike[str]


@keywords_in_errors()
def run(
    circuit: "QuantumCircuit | PathLike | Sequence[QuantumCircuit | PathLike]",
    max_bond: int | Iterable[int] | None = None,
    observables: Any = None,
    *,
    parameters: Any = None,
    on_series: Callable[[Series], object] | None = None,
    # Off by default. `Submission.keep_state` in schemas/submission.py says why, and when to turn it on.
    keep_state: bool | None = None,
    save_state: PathLike | None = None,
    nodes: int | None = None,
    threads: int | None = None,
    memory: str | int | None = None,
    # Off by default. `HostOptions.folder` in launch/one_host.py says why, and when to give one.
    dir: PathLike | None = None,
    # Off by default. `NewArithmetic` in cli/options.py says why, and when to turn it on.
    new_arithmetic: bool = False,
    keep_program: bool = False,  # Likewise, see `KeepProgram`.
    server: str | None = None,
    token: str | None = None,
    progress: bool = True,
    **options: Any,
) -> Result:
    """Run a circuit and wait for its result. Bad input raises `BadInput` before any gate is applied.

    A run that fails, or is set aside because it keeps harming its nodes, raises `RunFailed`.

    Character i of a bit string is qubit i, which is the reverse of Qiskit's order. Bond i joins sites i
    and i+1: see `Result.qubit_order`. Where an option takes a list, one item will do.

    Args:
        circuit: A Qiskit circuit, or the path of an OpenQASM 2, OpenQASM 3 or QPY file. A list of them
            is one job, whose result has one for each: see `Result.members`.
        max_bond: The bond cap. Several make a ladder, which gives error bars: see `Result.ladder`.
            With a `tolerance` it is only a limit, and 1,024 by default. A `threshold` needs none.
        observables: A string such as "X10 Y11" or "0.5 Z0 Z1 - X3", a `Pauli` or a `SparsePauliOp`; a list
            of them; or a dictionary that names them. By default, Z on every qubit.
        parameters: Values for a parametrised circuit: a row for each point, in the order of
            `circuit.parameters`. Such a *sweep* is one job too, and reads its circuit only once.
            A dictionary may name the parameters. A single point, which is not in a list, is an ordinary run.
        on_series: Called with the series so far whenever it has grown. In a ladder, the largest cap's.
            If it returns True, the run ends, and the result is that of the last point it has seen.
        keep_state: Have the final state in `Result.state`. By default, only a run `after` another does.
        save_state: Write the final state to this new folder.
        nodes: Node processes on this host. By default one, or none if the run is short.
        threads: Worker threads in each of them, or else here. By default one a core, or one with `nodes`.
        memory: The most that those nodes may hold together, in bytes or as in "32G".
        dir: Keep the run in this folder on this host. The same call then resumes it.
        new_arithmetic: Let the run in `dir` go on from a checkpoint that another release computed.
        keep_program: Let the run in `dir` go on with its stored program, unchecked. The result will warn.
        server: A shared cluster's URLs, comma-separated. By default BONDCHAIN_SERVER, if that is set and
            none of `nodes`, `threads`, `memory` and `dir` is.
        token: For the server. By default BONDCHAIN_TOKEN.
        progress: Show progress, on stderr or in the notebook.
    """
    connect = cache(partial(Client.from_environment, server=server, token=token))
    job = describe_job(circuit, max_bond, observables, connect, parameters, keep_state, save_state, **options)
    host = describe_host(nodes, threads, memory, dir, new_arithmetic, keep_program)
    result = execute(job, host, server, token, progress, on_series)
    for warning in result.warnings:
        warnings.warn(with_keywords(warning), stacklevel=3)  # One frame is the decorator's.
    return result


# For `help` and for a notebook's completion, each option of a job stands in place of `**options`.
_own = list(signature(run).parameters.values())[:-1]
_shown = [option for option in JOB_OPTIONS if option.help]
_added = [Parameter(option.name, Parameter.KEYWORD_ONLY, default=option.default) for option in _shown]
vars(run)["__signature__"] = signature(run).replace(parameters=_own + _added)
run.__doc__ = f"{run.__doc__}\n    Options:" + "".join(f"\n        {o.name}: {o.help}" for o in _shown)


def execute(
    job: JobDescription,
    host: HostOptions,
    server: str | None,
    token: str | None,
    progress: bool,
    on_series: Callable[[Series], object] | None,
) -> Result:
    """From the arguments of `run`."""
    if on_series and not job.request.wants_series:
        raise BadInput(
            "on_series would never be called.", "give one circuit, and every_layers or at_barriers."
        )
    if isinstance(job.start_state, KeptState) and host == HostOptions() and not (server or token):
        runner: Callable[[Execution], Result] = partial(Execution.on_server, client=job.start_state.client)
    else:
        runner = choose_runner(host, server, token)

    def on_points(so_far: Result) -> bool:
        """Only True ends the run, since a callback may well return what it has drawn or written."""
        answer = on_series(so_far.series) if on_series and so_far.series else None
        return answer is True or answer is np.True_

    with Display(quiet=not progress) as display:
        return Execution(job, display, on_points=on_points if on_series else None).by(runner)


def describe_job(
    circuit: Any,
    max_bond: int | Iterable[int] | None,
    observables: Any,
    connect: Connect,
    parameters: Any = None,
    keep_state: bool | None = None,
    save_state: PathLike | None = None,
    **options: Any,
) -> JobDescription:
    """From the arguments of `run`."""
    is_list = isinstance(circuit, list | tuple | np.ndarray)
    given: Any = circuit if is_list else [circuit]
    sources = one_by_one(map(_circuit_or_path, given))
    is_list |= len(sources) > 1
    widths = {getattr(source, "num_qubits", None) for source in sources} or {None}
    observables = list(observables) if isinstance(observables, Iterator) else observables
    texts, *_ = (observable_texts(observables, width) for width in widths)  # Operators must fit them all.
    starts = _several_bit_strings(options.get("start_bits"))
    if starts:  # Each of their jobs goes through the options again.
        options = {name: list(each) if isinstance(each, Iterator) else each for name, each in options.items()}

    def job_from(**own: Any) -> JobDescription:
        job = make_job(next(iter(sources), Path()), max_bond, texts, connect, **own)
        return dataclasses.replace(job, operator_width=narrowest_width(observables))

    job = job_from(**options | {"start_bits": starts[0]} if starts else options)
    if not isinstance(keep_state, bool | np.bool_ | None):
        raise BadInput(
            f"keep_state cannot be {keep_state!r}.", "give True or False. save_state takes a folder."
        )
    asked = job.request
    reads_more = asked.shots or asked.texts or asked.entropies or asked.spectra or job.bra
    keep_state = job.keeping_state(None if keep_state is None else bool(keep_state)).keep_state
    if observables is not None and keep_state is False and not (texts or reads_more or save_state):
        raise BadInput(
            "the list of observables is empty, and nothing else is asked for.",
            "give an observable, or None for Z on every qubit.",
        )
    if is_list and parameters is not None:
        raise BadInput("a sweep has one circuit.", "run one for each, or give the Estimator several pubs.")
    if starts and (is_list or parameters is not None):
        raise BadInput("a list of bit strings to start from goes with one circuit.", "run one job for each.")
    if starts:
        job = JobDescription.of_list([job_from(**options | {"start_bits": bits}) for bits in starts])
    elif is_list:
        job = job.for_each(sources)
    elif parameters is not None:
        rows, is_one_point = as_rows(parameters, job.circuit)
        job = job.at_points(rows)[0] if is_one_point else job.for_points(rows)
    job = with_states_in_order(job)
    return dataclasses.replace(job, save_state=_optional_path(save_state), keep_state=keep_state)


def describe_host(
    nodes: int | None,
    threads: int | None,
    memory: str | int | None,
    folder: PathLike | None = None,
    new_arithmetic: bool = False,
    keep_program: bool = False,
) -> HostOptions:
    """From the arguments of `run`."""
    is_in_bytes = isinstance(memory, int | np.integer) and memory > 0
    memory_bytes = None if memory is None else int(memory) if is_in_bytes else parse_size(str(memory))
    return HostOptions(
        nodes,
        threads,
        folder=_optional_path(folder),
        new_arithmetic=new_arithmetic,
        keep_program=keep_program,
        memory_bytes=memory_bytes,
    )


def as_ladder(rungs: Sequence[Result]) -> Result:
    """Separate runs side by side: the largest cap's result, with all of them in its ladder."""
    if len(rungs) == 1:
        return replace(rungs[0], probes=[])
    if len(set(map(_computation_of, rungs))) > 1 or any(rung.members for rung in rungs):
        raise BadInput(
            "these runs are not the rungs of one ladder: their circuits, start states or observables differ, "
            "or they are lists.",
            "name one run at a time.",
        )
    if len({rung.max_bond for rung in rungs}) < len(rungs):
        raise BadInput(
            "these runs are not the rungs of one ladder: two of them have the same bond cap.",
            "name only one of those.",
        )
    if not all(rung.observables for rung in rungs):
        raise BadInput("a rung of this ladder has read nothing yet.", "wait, or name one run at a time.")
    rungs = ladder_with_error_bars(rungs)
    return replace(rungs[-1], ladder=tuple(replace(rung, timeline=()) for rung in rungs))


def _computation_of(result: Result) -> Hashable:
    """A result that has no digest of its start state may still have the name of that folder."""
    start_state = result.start_digest or result.origin.start_state
    request = replace(result.settings.request, probes=False, exact_readout=result.reading != "local")
    return result.program_digest, request, start_state


def choose_runner(
    host: HostOptions, server: str | None, token: str | None, keep: bool = True
) -> Callable[[Execution], Result]:
    """Jobs run on a shared cluster if one is named and nothing is asked of this host."""
    if server and host != HostOptions():
        raise BadInput(
            "memory, nodes, threads and dir are for this host, but a server is named.", "drop either."
        )
    if host == HostOptions() and (server or os.environ.get("BONDCHAIN_SERVER")):
        return _OnServer(Client.from_environment(server=server, token=token), keep)
    return methodcaller("on_this_host", host)


class _OnServer:
    """Runs jobs on a shared cluster. Its pickle connects anew when it is used."""

    def __init__(self, client: Client, keep: bool) -> None:
        self._client: Client | None = client
        self._address, self._keep = client.address, keep

    def __call__(self, execution: Execution) -> Result:
        self._client = self._client or self._address()
        return execution.on_server(self._client, self._keep)

    def __getstate__(self) -> dict[str, Any]:
        return vars(self) | {"_client": None}


def _several_bit_strings(given: Any) -> list[Any]:
    """Empty if it is only one, which may itself be a list of bits."""
    is_a_list = isinstance(given, list | tuple | np.ndarray) and np.iterable(given)
    return list(given) if is_a_list and all(map(np.iterable, given)) else []


def _optional_path(path: PathLike | None) -> Path | None:
    return None if path is None else Path(path)


def _circuit_or_path(circuit: "QuantumCircuit | PathLike") -> "QuantumCircuit | Path":
    if isinstance(circuit, str) and circuit.rstrip().endswith(";"):
        raise BadInput("the circuit is text, not a path.", "save it to a file, or pass qasm2.loads(text).")
    if isinstance(circuit, str | os.PathLike):
        return Path(circuit)
    if not (hasattr(circuit, "qubits") or isinstance(circuit, SpinModel)):
        raise BadInput(f"a {type(circuit).__name__} is not a circuit.", "give a QuantumCircuit or a path.")
    return circuit
