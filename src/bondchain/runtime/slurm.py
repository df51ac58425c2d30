"""Slurm's commands, and what it tells a job about itself. sbatch and srun do all the launching."""

import os
import shlex
import subprocess
from collections.abc import Sequence
from contextlib import suppress
from typing import NamedTuple

from bondchain.errors import BadInput, Unreachable
from bondchain.runtime import private

# Slurm signals only this shell. USR1 is its warning of the time limit, and TERM is an operator's wish.
_SCRIPT = """#!/bin/sh
{command} &
finish() {{ trap '' USR1 TERM; kill -USR1 $!; wait $!; }}
trap 'finish; scontrol requeue "$SLURM_JOB_ID"' USR1
trap 'finish; exit 0' TERM
wait $!
"""
_WARNING_EARLY_S = 60  # Slurm may send its warning this much before it is due.


class Job(NamedTuple):
    id: str
    state: str
    time_limit: str  # [days-][hours:]minutes:seconds, or a word.
    reason: str  # Why it is pending.

    @property
    def limit_s(self) -> float:
        days, _, rest = self.time_limit.rpartition("-")
        try:
            return 86400 * int(days or 0) + sum(int(n) * 60.0**k for k, n in enumerate(rest.split(":")[::-1]))
        except ValueError:
            return float("inf")


def submit(name: str, command: Sequence[str], options: Sequence[str], notice_s: int) -> str:
    """Run `command` as a job that sends it SIGUSR1 before the time limit, and then requeues itself."""
    defaults = ["--requeue", "--no-kill", "--open-mode=append"]  # `options` may overrule these,
    fixed = ["--parsable", f"--job-name={name}", f"--signal=B:USR1@{notice_s}"]  # but not these.
    script = _SCRIPT.format(command=shlex.join(command))
    job_id = _call("sbatch", *defaults, *options, *fixed, script=script, error=BadInput).strip().split(";")[0]
    for job in jobs(name):
        if job.id == job_id and job.limit_s <= notice_s + _WARNING_EARLY_S:
            _call("scancel", job_id)
            raise BadInput(
                f"with a time limit of {job.time_limit}, the job would be told to leave as it starts.",
                "give sbatch a longer --time, or lower --notice.",
            )
    return job_id


def jobs(name: str) -> list[Job]:
    """Ours of this name that have not ended."""
    lines = _call("squeue", "--noheader", "--me", f"--name={name}", "--format=%i|%T|%l|%r").splitlines()
    return [Job(*line.split("|", 3)) for line in lines]


def end(job: Job) -> None:
    """Let a running job hand over first. It may be repeated."""
    with suppress(Unreachable):  # It may have ended just now.
        _call("scancel", *(["--batch", "--signal=TERM"] if job.state == "RUNNING" else []), job.id)


def on_every_host(command: Sequence[str], cores: int | None) -> list[str]:
    """One task for each host of the job. The rest go on when one of them fails."""
    options = ["--ntasks-per-node=1", "--cpu-bind=none", "--no-kill", "--kill-on-bad-exit=0", "--wait=0"]
    return ["srun", *options, f"--cpus-per-task={cores}" if cores else "--whole", *command]


def own_address() -> str:
    """As Slurm itself reaches this host, which is not always by its name."""
    return _call("sinfo", "--all", "--noheader", "--Node", f"--nodes={own_name()}", "--format=%o").split()[0]


def own_name() -> str:
    return os.environ["SLURMD_NODENAME"]


def own_cores() -> int:
    return int(os.environ["SLURM_CPUS_ON_NODE"])


def own_bytes() -> int | None:
    """The job's share of this host's memory. None if it has all of it."""
    per_core = int(os.environ.get("SLURM_MEM_PER_CPU", 0))
    return 2**20 * (int(os.environ.get("SLURM_MEM_PER_NODE", 0)) or per_core * own_cores()) or None


def _call(*command: str, script: str = "", error: type[Exception] = Unreachable) -> str:
    try:
        # A job inherits the mask, and Slurm creates the job's log with it.
        done = subprocess.run(
            command, input=script, capture_output=True, text=True, check=False, umask=private.MASK
        )
    except FileNotFoundError:
        raise BadInput(
            f"there is no {command[0]} on the PATH.", "run this on a login host of Slurm."
        ) from None
    if done.returncode:
        raise error(done.stderr.strip() or f"{command[0]} ended with code {done.returncode}")
    return done.stdout
