"""The `bondchain` command. Progress goes to stderr, results to stdout, and bad input ends with exit 2.

    app.py       the list of commands
    options.py   the options that several commands share
    groups.py    options that several commands take together
    connect.py   how a command finds its cluster
    run.py       `run`, `reference` and `example`
    hamiltonians.py  `evolve` and `ground-state`
    plan.py      `plan`
    queue.py     what researchers do on a shared cluster
    inspect.py   `status`, `history`, `verify` and `trace`
    report.py    `report`
    operate.py   what operators do
    store.py     what they do with the store
    prune.py     `store prune`
    machines.py  a cluster of separate machines
    slurm.py     a cluster as a Slurm job

It may import every other folder, and none may import it.
"""

import codecs
import errno
import gc
import io
import os
import signal
import sys

from bondchain.errors import BadInput, RunFailed, Unreachable
from bondchain.system import children

_LIKELY_CHILDREN = {
    "run": [children.SUPERVISOR, children.COMPILER],
    "reference": [children.COMPILER],
    "plan": [children.COMPILER],
}


def _escape(error: UnicodeError) -> tuple[str | bytes, int]:
    """For a character that stdout lacks. The escape is JSON's, as Python's own would spoil `--json`."""
    assert isinstance(error, UnicodeEncodeError)
    character, end = error.object[error.start], error.start + 1
    if "\udc80" <= character <= "\udcff":  # It stands for a byte of a file's name.
        return character.encode(errors="surrogateescape"), end
    import json

    return json.dumps(character)[1:-1], end


def main() -> None:
    os.environ["OPENBLAS_NUM_THREADS"] = "1"  # Before NumPy loads: gates never use BLAS's threads.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
    if isinstance(sys.stdout, io.TextIOWrapper) and sys.stdout.errors in ("strict", "surrogateescape"):
        codecs.register_error("bondchain", _escape)
        sys.stdout.reconfigure(errors="bondchain")  # A name must not cost a result.
    word = sys.argv[1] if len(sys.argv) > 1 else ""
    if children.usable_cores() > 2:
        for module in _LIKELY_CHILDREN.get(word, ()):
            children.start_ahead(module)
    gc.disable()  # Modules are never garbage. Looking through them would slow the start, and the exit too.
    # httpx does without its own command if that cannot be imported. It takes 50 ms, for click and rich.
    sys.modules.setdefault("httpx._main", None)  # type: ignore[arg-type]
    from bondchain.cli.app import app_for

    app = app_for(word)
    gc.freeze()
    gc.enable()
    try:
        app(prog_name="bondchain")
    except (BadInput, RunFailed, Unreachable) as error:
        print(f"bondchain: {error}", file=sys.stderr)
        sys.exit(1 if isinstance(error, Unreachable) else 2)
    except OSError as error:
        if error.errno != errno.ENAMETOOLONG:  # Even asking whether such a path exists raises it.
            raise
        print(f"bondchain: {error.filename}: {error.strerror}.", file=sys.stderr)
        sys.exit(2)
    finally:
        gc.freeze()  # What was imported later would slow the exit too.
