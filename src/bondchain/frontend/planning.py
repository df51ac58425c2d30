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
from typing import Any

from bondchain.client import Client
from bondchain.errors import BadInput
from bondchain.frontend.execution import shards_for_members
from bondchain.frontend.job import JobDescription, compile_job
from bondchain.frontend.run import describe_job
from bondchain.launch.one_host import HostOptions
from bondchain.mps.program import Program
from bondchain.planning.hardware import Hardware
from bondchain.planning.jobs import Circumstances, cost_of_circuit, plan_of
from bondchain.planning.lists import ListPlanner
from bondchain.planning.plan import Plan
from bondchain.planning.study import Study
from bondchain.readout.request import Request
from bondchain.schemas.submission import Tuning
from bondchain.system.children import usable_cores

MOST_CORES = 10**6
_COSTING_NOTHING = ("on_series", "new_arithmetic", "progress")  # Among the arguments of `run`.


def plan(
    circuit: Any,
    max_bond: int | Iterable[int] | None = None,
    observables: Any = None,
    *,
    cores: int | None = None,
    nodes: int | None = None,
    threads: int | None = None,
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
    host = HostOptions(nodes, threads, folder=None if dir is None else Path(dir))
    is_for_this_host = bool(cores) or host != HostOptions()
    if server and is_for_this_host:
        raise BadInput(
            "cores, nodes, threads and dir are for this host, but a server is named.", "drop either."
        )
    connect = cache(partial(Client.from_environment, server=server, token=token))
    options = {name: value for name, value in options.items() if name not in _COSTING_NOTHING}
    job, _ = describe_job(circuit, max_bond, observables, connect, **options)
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
    identity = secrets.token_hex()
    job = job.seeded(identity)

    def study_of(program: Program, request: Request) -> Study:
        start = job.start_state.start_sites(program.header) if job.start_state else ()
        return Study(program, job.truncation, request, start, job.bra.sites if job.bra else ())

    with tempfile.TemporaryDirectory(prefix="bondchain-") as scratch:
        compiled = compile_job(job, Path(scratch, "program"), identity)
        with compiled.path.open("rb") as file:
            if compiled.listed:
                planner = ListPlanner(
                    compiled.listed, file, job.truncation, shards_for_members(job), study_of
                )
                cost = planner.cost(hardware)
            else:
                cost = cost_of_circuit(study_of(Program(file), compiled.request), job.ladder, hardware)
            folder = (host.folder or Path(scratch)).absolute()
            disk = next(each for each in (folder, *folder.parents) if each.exists())
            given = Circumstances(
                gate_count=compiled.gate_count,
                compile_s=compiled.compile_s,
                program_bytes=compiled.path.stat().st_size,
                checkpoint_every_s=tuning.checkpoint_every_s,
                saves_state=job.wants_state,
                free_disk_bytes=math.inf
                if cluster or hardware.cores > usable_cores()
                else shutil.disk_usage(disk).free,
            )
            return plan_of(cost, hardware, given)
