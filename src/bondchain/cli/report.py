"""`bondchain report`."""

from pathlib import Path
from typing import Annotated, Literal

from typer import Argument, Option

from bondchain.cli.connect import ConfigFile, connect
from bondchain.cli.options import check_writable
from bondchain.errors import BadInput
from bondchain.frontend.remote import with_history
from bondchain.frontend.run import as_ladder, load
from bondchain.launch import one_host
from bondchain.launch.one_host import RESULT_FILE
from bondchain.results.result import Result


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
    result = as_ladder([_find(source, folder, config_file) for source in sources or [""]])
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
            raise BadInput(
                f"{figures}: cannot write there: {error.strerror}.", "name another folder."
            ) from None
    out.write_text(page(result, drawn), "utf-8")
    print(out)


def _find(source: str, folder: Path | None, config_file: Path | None) -> Result:
    if source and (Path(source).exists() or not source.isalnum()):
        return load(source)
    if not source and not folder:
        raise BadInput("which run?", "give a file that --out wrote, a run's id, or its folder with --dir.")
    if not source and folder and not one_host.is_running(folder):
        if not (folder / RESULT_FILE).exists():
            raise BadInput(f"{folder} holds no finished run, and none is under way.", "run or resume it.")
        return load(folder / RESULT_FILE)
    client = connect(folder, config_file)
    if not source and not client.runs():
        raise BadInput(f"no run has been submitted in {folder} yet.")
    run = source or max(client.runs(), key=lambda run: run.submitted_at).run
    return with_history(client, run, client.result(run, partial=True))
