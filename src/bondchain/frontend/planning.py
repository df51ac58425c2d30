"""`bondchain.plan`: what a job will take. planning/ works it out."""

import math
import os
import secrets
import shutil
import tempfile
import warnings
from collections.abc import Iterable
from functools import cache, partial
from numbers import Integral
from pathlib import Path
from random import Random
from typing import Any

from msgspec.structs import replace

from bondchain.client import Client
from bondchain.errors import BadInput
from bondchain.frontend.execution import shards_for_members
from bondchain.frontend.job import JobDescription, compile_job
from bondchain.frontend.keywords import keywords_in_errors
from bondchain.frontend.run import describe_host, describe_job
from bondchain.frontend.state import KeptState, State
from bondchain.launch.one_host import HostOptions
from bondchain.mps.program import Program
from bondchain.planning.hardware import Hardware
from bondchain.planning.jobs import Circumstances, cost_of_circuit, plan_of
from bondchain.planning.lists import ListPlanner
from bondchain.planning.plan import Plan
from bondchain.planning.study import Study, SurveyedState
from bondchain.readout.request import Request
from bondchain.results.ladder import Ladder
from bondchain.schemas.submission import Tuning
from bondchain.system.children import usable_cores
from bondchain.system.memory import room_bytes

MOST_CORES = 10**6
# Of a list's members. In a shorter list each might count as large.
COMPILED_SHARE, LEAST_COMPILED = (1 / 8, 40)
MOST_FETCHED_BYTES, LOADED_SHARE_OF_ROOM = 2**28, 1 / 4  # For a larger state, a plan goes by its survey.
_COSTING_NOTHING = ("on_series", "new_arithmetic", "keep_program", "progress")  # Arguments of `run`.


@keywords_in_errors()
def plan(
    circuit: Any,
    max_bond: int | Iterable[int] | None = None,
    observables: Any = None,
    *,
    cores: int | None = None,
    nodes: int | None = None,
    threads: int | None = None,
    memory: str | int | None = None,
    dir: str | os.PathLike[str] | None = None,
    server: str | None = None,
    token: str | None = None,
    **options: Any,
) -> Plan:
    """Say what `run` would take with the same arguments: time, memory, disk and cores. Print it to see all.

    It tries the circuit at small caps on this host, for 1 to 20 seconds, and writes nothing.
    The plan is for wherever `run` would go, or for so many `cores` like this host's.
    """
    if cores is not None and not (isinstance(cores, Integral) and 1 <= int(cores) <= MOST_CORES):
        raise BadInput(f"cores cannot be {cores!r}.", f"give a whole number from 1 to {MOST_CORES:,}.")
    host = describe_host(nodes, threads, memory, dir)
    is_for_this_host = bool(cores) or host != HostOptions()
    if server and is_for_this_host:
        raise BadInput(
            "cores, memory, nodes, threads and dir are for this host, but a server is named.", "drop either."
        )
    connect = cache(partial(Client.from_environment, server=server, token=token))
    options = {name: value for name, value in options.items() if name not in _COSTING_NOTHING}
    job = describe_job(circuit, max_bond, observables, connect, **options)
    is_for_cluster = not is_for_this_host and (server or os.environ.get("BONDCHAIN_SERVER"))
    found = plan_job(job, Tuning(), host, cores and int(cores), connect() if is_for_cluster else None)
    for warning in found.warnings:
        warnings.warn(warning, stacklevel=2)
    return found


def plan_job(
    job: JobDescription, tuning: Tuning, host: HostOptions, cores: int | None, cluster: Client | None
) -> Plan:
    """For the cluster if one is given, which is only asked about its nodes. The trials run on this host."""
    hardware = Hardware.of_cluster(cluster.machines()) if cluster else Hardware.of_host(host, cores)
    hardware = hardware._replace(lends=tuning.lend)
    identity, member_count = secrets.token_hex(), len(job.members)
    job, start, bra = _thinned(job).seeded(identity), _at_hand(job.start_state), _at_hand(job.bra)
    repeats = member_count / len(job.members) if job.members else 1.0

    def study_of(program: Program, request: Request, ladder: Ladder | None) -> Study:
        request = replace(request, probes=True) if ladder else request
        sites = start.start_sites(program.header) if start else ()
        states = (
            SurveyedState(sites, job.start_survey),
            SurveyedState(bra.sites if bra else (), job.bra_survey),
        )
        return Study(program, job.truncation, request, *states)

    with tempfile.TemporaryDirectory(prefix="bondchain-") as scratch:
        compiled = compile_job(job, Path(scratch, "program"), identity)
        compile_s = compiled.compile_s
        if repeats > 1:  # What a single member takes is mostly the compiler's start.
            start_s = compile_job(job.of_list(job.members[:1]), Path(scratch, "first"), identity).compile_s
            compile_s += (repeats - 1) * max(0.0, compile_s - start_s)
        is_on_own_disk = not cluster and hardware.cores <= usable_cores()
        given = Circumstances(
            gate_count=round(repeats * compiled.gate_count),
            compile_s=compile_s,
            program_bytes=round(repeats * compiled.path.stat().st_size),
            checkpoint_every_s=tuning.checkpoint_every_s,
            saves_state=job.as_compiled(compiled).wants_state,
            free_disk_bytes=_free_bytes(host.folder or Path(scratch)) if is_on_own_disk else math.inf,
        )
        with compiled.path.open("rb") as file:
            if compiled.listed:
                shards = shards_for_members(job) if (start, bra) == (job.start_state, job.bra) else None
                cost = ListPlanner(compiled.listed, file, job.truncation, shards, study_of, repeats).cost(
                    hardware
                )
            else:
                cost = cost_of_circuit(
                    study_of(Program(file), compiled.request, job.ladder), job.ladder, hardware
                )
            return plan_of(cost, hardware, given)


def _thinned(job: JobDescription) -> JobDescription:
    """With only some members of a long list, since compiling them all can be much of the job."""
    count = max(LEAST_COMPILED, math.ceil(COMPILED_SHARE * len(job.members)))
    if len(job.members) < 2 * count:
        return job
    return job.of_list(Random(0).sample(job.members, count))


def _at_hand(state: State | None) -> State | None:
    """None if it would take too long to fetch, or too much memory to load."""
    most_bytes = MOST_FETCHED_BYTES if isinstance(state, KeptState) else LOADED_SHARE_OF_ROOM * room_bytes()
    return state if state and SurveyedState((), state.survey).size_bytes <= most_bytes else None


def _free_bytes(folder: Path) -> int:
    """On the disk where this folder is, or would be."""
    return shutil.disk_usage(next(filter(Path.exists, [folder, *folder.absolute().parents]))).free
