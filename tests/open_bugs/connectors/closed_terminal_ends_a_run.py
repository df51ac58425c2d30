"""Promised: progress goes to stderr, and `--out` gets the whole result.

The scene: `bondchain run --out` goes on in the background, as after `disown`, and its terminal is closed. The
next line of progress cannot be written. That ends the run, and no result is saved. So does a log on a full
disk. The control leaves the terminal open.

The cause: `Display` in frontend/display.py lets an error of stderr through, in the middle of the run.

Found by a model, in an independent test of the clients.
"""

import os
import pty
import subprocess
from contextlib import suppress
from pathlib import Path

from tests.open_bugs.scenes import BONDCHAIN, CONTROL, main, must, no_scene


def scene():
    must("example", "ising", "quench.qasm", "--qubits", 60, "--layers", 200)
    options = "--max-bond", "32", "--observe", "Z5", "--every-layers", "2", "--out", "result.json"
    ours, theirs = pty.openpty()
    run = subprocess.Popen(
        [BONDCHAIN, "run", "quench.qasm", *options],
        stdin=subprocess.DEVNULL,
        stdout=subprocess.DEVNULL,
        stderr=theirs,
        start_new_session=True,  # So it gets no SIGHUP.
    )
    os.close(theirs)
    shown = b""
    with suppress(OSError):  # The command has ended.
        while CONTROL or b"largest bond" not in shown:
            shown += os.read(ours, 4096)
    if not CONTROL and Path("result.json").exists():
        no_scene("the run was over before its terminal was closed")
    os.close(ours)
    code, is_saved = run.wait(), Path("result.json").exists()
    return not is_saved, f"the command exits with {code}, and has {'its' if is_saved else 'saved no'} result"


main(scene)
