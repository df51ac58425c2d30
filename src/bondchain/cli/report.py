"""`bondchain report`."""

import sys
from pathlib import Path
from typing import Annotated, Literal

from msgspec.structs import replace
from typer import Argument, Option

from bondchain.cli.connect import ConfigFile, connect
from bondchain.cli.options import check_writable
from bondchain.client import Client
from bondchain.errors import BadInput
from bondchain.frontend.remote import with_history
from bondchain.frontend.run import as_ladder, load
from bondchain.launch import one_host
from bondchain.launch.inspection import status_in
from bondchain.launch.stopped import StoppedFolder
from bondchain.results.result import Result
from bondchain.schemas.status import Status, why_unfinished
from bondchain.system.files import write_output


def report(
    sources: Annotated[
        list[str] | None,
        Argument(help="A file that --out wrote, or a run's id. Several are taken as the rungs of a ladder."),
    ] = None,
    out: Annotated[Path, Option(help="The page to write.")] = Path("report.html"),
    figures: Annotated[Path | None, Option(help="Also write each figure into this folder.")] = None,
    format: Annotated[Literal["png", "svg", "pdf"], Option(help="Of those figures.")] = "png",
    member: Annotated[int | None, Option(min=0, help="Of a list or a sweep: only this one, from 0.")] = None,
    folder: Annotated[Path | None, Option("--dir", help="The folder of a run, finished or not.")] = None,
    config_file: ConfigFile = None,
) -> None:
    """Write one self-contained page about a run or a sweep: its values, its errors, and how to repeat it."""
    check_writable(out)
    found = [_find(source, folder, config_file) for source in sources or ()]
    result = as_ladder(found or [_newest_in(folder, config_file)])
    if member is not None:
        result = _member_of(result, member)
    from bondchain.report.figures import plates  # Matplotlib takes longer to load than a small run does.
    from bondchain.report.page import page

    drawn, boxes = plates(result), set[str]()
    if figures:
        try:
            figures.mkdir(parents=True, exist_ok=True)
            for plate in drawn:
                boxes |= plate.save(path := figures / f"{plate.name}.{format}", format)
                print(path)
        except OSError as error:
            raise BadInput(f"cannot write to {figures}: {error.strerror}.", "name another folder.") from None
    if boxes:
        lacking = ", ".join(sorted(boxes)[:8])
        print(
            f"No installed font has {lacking}, so those files show boxes. Use --format svg.", file=sys.stderr
        )
    write_output(out, page(result, drawn).encode())
    print(out)


def _member_of(result: Result, number: int) -> Result:
    if not result.members:
        raise BadInput("this run is no list or sweep, so it has no members.", "leave out --member.")
    if number >= len(result.members):
        raise BadInput(f"this result has no member {number:,}.", f"give 0 to {len(result.members) - 1:,}.")
    return result[number]


def _find(source: str, folder: Path | None, config_file: Path | None) -> Result:
    if source.replace("-", "", 1).isalnum() and not Path(source).exists():  # It is a run's id.
        return _fetch(connect(folder, config_file), source)
    return load(source)


def _newest_in(folder: Path | None, config_file: Path | None) -> Result:
    if not folder:
        raise BadInput("which run?", "give a file that --out wrote, a run's id, or its folder with --dir.")
    if not one_host.is_running(folder):
        newest = status_in(folder, None)
        if newest.state == "failed":
            return _so_far(StoppedFolder(folder), newest)
        if not (saved := folder / one_host.RESULT_FILE).exists():
            raise BadInput(f"{folder} holds no finished run, and none is under way.", "run or resume it.")
        kept = load(saved)
        if newest.run and not one_host.is_result_of(folder, newest, kept):
            raise BadInput(
                f"{saved} is not the present result of run {newest.run}, the newest in that folder.",
                f"finish that run, or say `bondchain cluster up --dir {folder}` first. "
                f"For the earlier result, say `bondchain report {saved}`.",
            )
        return kept
    client = connect(folder, config_file)
    if not (runs := client.runs()):
        raise BadInput(f"no run has been submitted in {folder} yet.")
    return _fetch(client, max(runs, key=lambda each: each.submitted_at).id)


def _fetch(client: Client, run: str) -> Result:
    """The status comes first. A later one might say "done" of a list that still lacked members."""
    status = client.status(run)
    result = with_history(client, run, _so_far(client, status))
    origin = replace(result.origin, unfinished=why_unfinished(status.state, status.reason))
    return result.with_origin(origin, result.timeline)


def _so_far(source: Client | StoppedFolder, status: Status) -> Result:
    try:
        return source.result(status.id, partial=True)
    except BadInput as refusal:
        if status.state != "failed":
            raise
        raise BadInput(
            f"{why_unfinished(status.state, status.reason)}\n  It has no report: {refusal}"
        ) from None
