"""A run on a shared cluster that outlives the command which submits it: submitting it, and following it."""

import dataclasses
import tempfile
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from bondchain.client import Client
from bondchain.client.connection import NotThere
from bondchain.errors import Unreachable
from bondchain.frontend.display import Display
from bondchain.frontend.execution import OnPoints, SeriesFeed
from bondchain.frontend.job import JobDescription, compile_job, write_sources
from bondchain.frontend.state import RUN_PREFIX
from bondchain.frontend.stopping import BY_COMMAND, can_stop_at_estimate
from bondchain.results.result import Origin, Result
from bondchain.schemas.status import Status, why_unfinished
from bondchain.schemas.submission import Submission

COMPILED_HERE_FROM_BYTES = 2**25  # Sending so much takes longer than the cluster's check of a program.


def submit(client: Client, job: JobDescription, submission: Submission) -> str:
    """Return the run's id. A large file is compiled here, as its program is often a hundred times smaller."""
    path, members, noise = job.circuit if isinstance(job.circuit, Path) else Path(), None, job.noise
    with tempfile.TemporaryDirectory(prefix="bondchain-") as scratch:
        if job.members:
            path = Path(scratch, "circuits")
            members = write_sources(job, path)
        elif path.is_file() and path.stat().st_size >= COMPILED_HERE_FROM_BYTES:
            # If the run that kept a state is deleted, only the job with this key still knows that state.
            with suppress(NotThere):
                compiled = compile_job(dataclasses.replace(job, is_kept=True), Path(scratch, "program"))
                path, noise = compiled.path, ""
                submission = replace(submission, compiled_with=compiled.compiled_with)
        try:
            return job.send(client, path, replace(submission, noise=noise), members)
        except Unreachable as error:
            if not error.is_in_doubt:
                raise
            raise Unreachable(
                f"{error}\nThe run is not confirmed, but may yet start. To be sure of exactly one, "
                f"submit again with --key {submission.key}"
            ) from None


def follow(client: Client, run: str, display: Display, on_points: OnPoints) -> Result:
    """Show a run until it ends, through any outage. `on_points` gets its result whenever the series grows."""
    feed = SeriesFeed(on_points)

    def show(status: Status) -> None:
        display.show(status)
        if can_stop_at_estimate(status):
            display.offer(BY_COMMAND.format(run=status.id))
        feed.follow(client, status)

    return client.wait(run, show, lambda error: display.say(f"still waiting: {error}"))


def with_history(client: Client, run: str, result: Result) -> Result:
    """A cluster's result, with the run's name and timeline, which a report needs."""
    status = client.status(run)
    final_state = RUN_PREFIX + status.id if result.state_digest else ""
    unfinished = why_unfinished(status.state, status.reason)
    origin = Origin(status.name, final_state=final_state, unfinished=unfinished)
    return result.with_origin(origin, client.timeline(run))
