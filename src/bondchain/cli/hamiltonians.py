"""`evolve` and `ground-state`."""

import secrets
from collections.abc import Callable
from dataclasses import replace
from functools import cache, partial
from pathlib import Path
from typing import Annotated, Any

from msgspec import UNSET, structs
from typer import Argument, Option

from bondchain.cli import options
from bondchain.cli.connect import connect
from bondchain.cli.groups import MadeBy, with_parameters
from bondchain.cli.queue import sent_or_found
from bondchain.errors import BadInput
from bondchain.frontend import remote
from bondchain.frontend.display import QUIET_START_S
from bondchain.frontend.execution import Execution
from bondchain.frontend.job import JobDescription
from bondchain.frontend.state import Connect
from bondchain.frontend.text_files import read_observables
from bondchain.hamiltonians.evolution import evolution_jobs
from bondchain.hamiltonians.files import parse_times, read_hamiltonian
from bondchain.hamiltonians.ground import REFUSED, cooling_jobs
from bondchain.hamiltonians.jobs import NOT_SAVED, NOT_SUPPORTED, Call, Jobs, last_result
from bondchain.launch.one_host import HostOptions
from bondchain.results.result import Result

TermsFile = Annotated[
    Path, Argument(metavar="TERMS", help='A file whose lines, such as "0.5 Z0 Z1", add up.')
]
_Launch = Callable[[partial[Jobs], Path, list[str], dict[str, Any]], None]
_on_cluster = partial(Option, rich_help_panel="On a shared cluster")


def _make_launch(
    tuning: options.GivenTuning,
    host: options.GivenHost,
    max_bond: options.MaxBond = None,
    observe: options.Observe = None,
    observables: options.Observables = None,
    out: options.Out = None,
    save_state: options.SaveState = None,
    folder: Annotated[Path | None, Option("--dir", help="Keep the run here, so that it can resume.")] = None,
    new_arithmetic: options.NewArithmetic = False,
    keep_program: options.KeepProgram = False,
    submit: Annotated[
        bool, _on_cluster("--submit", help="Queue one job as `submit` does, and print its id.")
    ] = False,
    key: Annotated[str | None, _on_cluster(help="As in `submit`.")] = None,
    priority: Annotated[int, _on_cluster(help="As in `submit`.")] = 0,
    keep_state: Annotated[
        bool, _on_cluster("--keep-state", help="As in `submit`. A ground state is kept anyway.")
    ] = False,
) -> _Launch:
    if submit and (out or save_state or host != HostOptions() or new_arithmetic or keep_program):
        raise BadInput(
            "--submit only queues a job.",
            "give --out or --save-state to `result`, and no options of this host.",
        )
    if not submit and (key or priority or keep_state):
        raise BadInput("--key, --priority and --keep-state are for a shared cluster.", "add --submit.")
    host = replace(host, folder=folder, new_arithmetic=new_arithmetic, keep_program=keep_program)

    def launch(jobs_of: partial[Jobs], path: Path, drives: list[str], given: dict[str, Any]) -> None:
        hamiltonian = read_hamiltonian(path, drives)
        client: Connect = cache(partial(connect, folder if submit else None, None))
        texts = [*(observe or ()), *(text for each in observables or () for text in read_observables(each))]
        caps = None if max_bond is None else options.parse_caps(max_bond)
        given = options.with_single_files(given) | {"keep_state": keep_state}
        named = [item for pair in given.items() if pair[1] is not None for item in pair]
        jobs = jobs_of(Call(hamiltonian, caps, texts or None, given, client, path.name, is_only_job=submit))
        if submit:
            own_tuning = structs.replace(tuning, priority=priority)
            words = (
                jobs_of.func.__name__,
                jobs_of.keywords,
                path,
                drives,
                caps,
                texts,
                *named,
                key,
                own_tuning,
            )
            digest = "" if key is None else options.command_digest(words)

            def send() -> str:
                job, own_key = next(jobs), secrets.token_hex(12) if key is None else key
                submission = job.submission(own_key, own_tuning, command_digest=digest or UNSET)
                return remote.submit(client(), job, submission)

            print(sent_or_found(send, client, digest), flush=True)
            return
        terminal = options.Terminal(out)

        def run(job: JobDescription) -> Result:
            nonlocal terminal
            with options.Terminal(out) as terminal:
                execution = Execution(
                    job, terminal, tuning, terminal.print_points, points_after_s=QUIET_START_S
                )
                return execution.on_this_host(host)

        result = last_result(jobs, run, save_state)
        terminal.print_result(result)
        for problem in (each for each in result.warnings if each.startswith(NOT_SAVED)):
            raise BadInput(problem)

    return launch


def _options_but(refused: dict[str, str]) -> MadeBy:
    kept = [each for each in options.JOB_PARAMETERS if each.name not in refused]
    return MadeBy(with_parameters(lambda **given: given, kept))


def evolve(
    terms: TermsFile,
    times: Annotated[str, Option(help="When to read: 0.5,1,2, or 0:4:0.5 from 0 to 4.")],
    launch: Annotated[_Launch, MadeBy(_make_launch)],
    given: Annotated[dict[str, Any], _options_but(NOT_SUPPORTED)],
    drive: Annotated[
        list[str] | None,
        Option(help='"field = sin(3 * t)" multiplies the lines named field. May be repeated.'),
    ] = None,
    step: Annotated[
        float | None, Option(help="The longest step. Default: by the weights or tolerance.")
    ] = None,
) -> None:
    """Evolve a state under a Hamiltonian. Error bars and tolerances include the error of the step."""
    launch(partial(evolution_jobs, times=parse_times(times), step=step), terms, drive or [], given)


def ground_state(
    terms: TermsFile,
    launch: Annotated[_Launch, MadeBy(_make_launch)],
    given: Annotated[dict[str, Any], _options_but(REFUSED)],
    cooling_time: Annotated[float | None, Option(help="Default: for as long as the energy falls.")] = None,
) -> None:
    """Cool in imaginary time, to a Hamiltonian's lowest state in the sector of the start bits."""
    launch(partial(cooling_jobs, time=cooling_time), terms, [], given)
