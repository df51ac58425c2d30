"""`bondchain.plan`: what a job will take. planning/ works it out."""

import math
import secrets
import shutil
import tempfile
from functools import partial
from pathlib import Path

from bondchain.client import Client
from bondchain.frontend.job import JobDescription, compile_job
from bondchain.launch.one_host import HostOptions
from bondchain.mps.program import Program
from bondchain.planning.hardware import Hardware
from bondchain.planning.jobs import Circumstances, cost_of_circuit, plan_of
from bondchain.planning.lists import ListPlanner
from bondchain.planning.plan import Plan
from bondchain.planning.study import Study
from bondchain.reference.state import load_state
from bondchain.schemas.submission import Tuning
from bondchain.system.children import usable_cores


def plan_job(
    job: JobDescription, tuning: Tuning, host: HostOptions, cores: int | None, cluster: Client | None
) -> Plan:
    """For the cluster if one is given, which is only asked about its nodes. The trials run on this host."""
    hardware = Hardware.of_cluster(cluster.machines()) if cluster else Hardware.of_host(host, cores)
    hardware = hardware._replace(lends=tuning.lend)
    start_of = partial(load_state, job.start_state) if job.start_state else None
    identity = secrets.token_hex()
    job = job.seeded(identity)
    with tempfile.TemporaryDirectory(prefix="bondchain-") as scratch:
        compiled = compile_job(job, Path(scratch, "program"), identity)
        with compiled.path.open("rb") as file:
            if compiled.listed:
                cost = ListPlanner(compiled.listed, file, job.truncation, start_of).cost(hardware)
            else:
                program = Program(file)
                start = start_of(program.header) if start_of else None
                cost = cost_of_circuit(
                    Study(program, job.truncation, compiled.request, start), job.ladder, hardware
                )
            folder = (host.folder or Path(scratch)).absolute()
            disk = next(each for each in (folder, *folder.parents) if each.exists())
            given = Circumstances(
                gate_count=compiled.gate_count,
                compile_s=compiled.compile_s,
                program_bytes=compiled.path.stat().st_size,
                checkpoint_every_s=tuning.checkpoint_every_s,
                saves_state=bool(job.save_state),
                free_disk_bytes=math.inf
                if cluster or hardware.cores > usable_cores()
                else shutil.disk_usage(disk).free,
            )
            return plan_of(cost, hardware, given)
