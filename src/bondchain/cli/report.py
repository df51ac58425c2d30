"""`bondchain report`."""

from pathlib import Path
from typing import Annotated, Literal

from typer import Argument, Option

from bondchain.cli.connect import ConfigFile, connect
from bondchain.cli.options import check_writable
from bondchain.client import Client
from bondchain.errors import BadInput
from bondchain.frontend.remote import with_history
from bondchain.frontend.run import as_ladder, load
from bondchain.launch import one_host
from bondchain.launch.inspection import status_in
from bondchain.results.result import Result
from bondchain.system.files import write_output


def report(
    sources: Annotated[
        list[str] | None,
        Argument(help="A file that --out wrote, or a run's id. Several are taken as the rungs of a ladder."),
    ] = None,
    out: Annotated[Path, Option(help="The page to write.")] = Path("report.html"),
    figures: Annotated[Path | None, Option(help="Also write each figure into this folder.")] = None,
    format: Annotated[Literal["png", "svg", "pdf"], Option(help="Of those figures.")] = "png",
    folder: Annotated[Path | None, Option("--dir", help="The folder of a run, finished or not.")] = None,
    config_file: ConfigFile = None,
) -> None:
    """Write one self-contained page about a run: its curves, bonds, cuts and error, and how to repeat it."""
    check_writable(out)
    found = [_find(source, folder, config_file) for source in sources or ()]
    result = as_ladder(found or [_newest_in(folder, config_file)])
    if result.members:
        raise BadInput(
            "a report is about one circuit, and this is a list.", "in Python, save one: result[0].save(path)."
        )
    from bondchain.report.figures import plates  # Matplotlib takes longer to load than a small run does.
    from bondchain.report.page import page

    drawn = plates(result)
    if figures:
        try:
            figures.mkdir(parents=True, exist_ok=True)
            for plate in drawn:
                plate.save(path := figures / f"{plate.name}.{format}", format)
                print(path)
        except OSError as error:
            raise BadInput(f"cannot write to {figures}: {error.strerror}.", "name another folder.") from None
    write_output(out, page(result, drawn).encode())
    print(out)


def _find(source: str, folder: Path | None, config_file: Path | None) -> Result:
    if source.replace("-", "", 1).isalnum() and not Path(source).exists():  # It is a run's id.
        return _fetch(connect(folder, config_file), source)
    return load(source)


def _newest_in(folder: Path | None, config_file: Path | None) -> Result:
    if not folder:
        raise BadInput("which run?", "give a file that --out wrote, a run's id, or its folder with --dir.")
    if not one_host.is_running(folder):
        if not (saved := folder / one_host.RESULT_FILE).exists():
            raise BadInput(f"{folder} holds no finished run, and none is under way.", "run or resume it.")
        kept, newest = load(saved), status_in(folder, None)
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
    return with_history(client, run, client.result(run, partial=True))
