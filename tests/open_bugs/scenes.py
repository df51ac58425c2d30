"""The frame of a script that shows an open bug: its folder, its commands and its verdict.

Importing this takes over the process, so only those scripts do it. test_scripts.py says how they are run.
"""

import atexit
import os
import shutil
import subprocess
import sys
import tarfile
import tempfile
import time
import traceback
import warnings
from contextlib import contextmanager
from pathlib import Path

import numpy as np

import bondchain

CONTROL = "--control" in sys.argv
ROOT = Path(__file__).resolve().parents[2]
BONDCHAIN = str(Path(sys.executable).with_name("bondchain"))
FOLDER = Path(tempfile.mkdtemp(prefix="scene-"))


def no_scene(why):
    print(f"could not set the scene: {why}")
    sys.exit(2)


def _no_verdict(kind, error, trace):
    traceback.print_exception(kind, error, trace)
    no_scene(short(error))


sys.excepthook = _no_verdict
atexit.register(shutil.rmtree, FOLDER, ignore_errors=True)
warnings.simplefilter("ignore")  # A result has them too.
os.environ["PATH"] = f"{Path(BONDCHAIN).parent}:{os.environ['PATH']}"
for _name in "BONDCHAIN_SERVER", "BONDCHAIN_TOKEN", "BONDCHAIN_CA":
    os.environ.pop(_name, None)


def short(error):
    text = error if isinstance(error, str) else f"{type(error).__name__}: {error}"
    return " ".join(text.replace(f"{FOLDER}/", "").split("To fix:")[0].split())[:220]


def verdict(has_bug, words):
    print(("BUG: " if has_bug else "ok: ") + " ".join(words.split()), flush=True)
    sys.exit(1 if has_bug else 0)


def conclude(problems, all_well):
    problems = "; ".join(filter(None, problems))
    verdict(problems, problems or all_well)


def main(scene):
    """The scene runs in `FOLDER`. It returns whether the bug is there, and what it has seen."""
    os.chdir(FOLDER)
    verdict(*scene())


def judge(scene, all_well, may_refuse=False):
    """The scene returns what is wrong, or nothing. A refusal is wrong too, unless `may_refuse`."""
    try:
        conclude([scene()], all_well)
    except bondchain.BadInput as refusal:
        verdict(CONTROL or not may_refuse, short(refusal))


def refused(error):
    """A refusal is a sound answer to the trigger, but not to the control."""
    if CONTROL:
        raise error
    return False, short(error)


def gap(found, wanted):
    found, wanted = np.asarray(found), np.asarray(wanted)
    is_comparable = found.shape == wanted.shape and np.isfinite(found).all()
    return float(abs(found - wanted).max(initial=0)) if is_comparable else np.inf


def differs(what, found, wanted, tolerance=1e-9):
    """A sentence if the two differ, and otherwise an empty one."""
    if gap(found, wanted) <= tolerance:
        return ""
    return f"{what}: {np.round(found, 3).tolist()}, not {np.round(wanted, 3).tolist()}"


def compare(what, compute, wanted):
    """Likewise, and a refusal is wrong too."""
    try:
        return differs(what, compute(), wanted, 1e-7)
    except bondchain.BadInput as refusal:
        return f"{what}: {short(refusal)}"


def run(*arguments, **options):
    return bondchain.run(*arguments, progress=False, **options)


def run_small(circuit, observables=None, **options):
    """At a cap that cuts nothing. The circuit may be the text of an OpenQASM file."""
    return run(file_of(circuit) if isinstance(circuit, str) else circuit, 64, observables, **options)


def call(*arguments, program=BONDCHAIN, timeout=100, **options):
    """A command that times out has the return code None."""
    command = [program, *map(str, arguments)]
    try:
        return subprocess.run(command, capture_output=True, text=True, timeout=timeout, **options)
    except subprocess.TimeoutExpired as late:
        return subprocess.CompletedProcess(command, None, "", (late.stderr or b"").decode())


def said(done):
    return " ".join(done.stderr.rpartition("bondchain: ")[2].split())[:260] or "no answer"


def must(*arguments, **options):
    """A command that only sets the scene."""
    if (done := call(*arguments, **options)).returncode != 0:
        no_scene(f"{arguments[0]}: {said(done)}")
    return done.stdout.strip()


def report(result, folder, *more):
    """Write the page of this result, and return its text."""
    result.save(folder / "result.json")
    must("report", "result.json", "--out", "report.html", *more, cwd=folder)
    return (folder / "report.html").read_text()


def within(seconds, attempt, every=0.1):
    """The first true result, or None."""
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        if result := attempt():
            return result
        time.sleep(every)
    return None


def wait_for(what, attempt, seconds=90, every=0.1):
    return within(seconds, attempt, every) or no_scene(f"waited in vain: {what}")


@contextmanager
def scratch():
    with tempfile.TemporaryDirectory(dir=FOLDER, ignore_cleanup_errors=True) as name:
        yield Path(name)


def file_of(text, name="circuit.qasm"):
    (FOLDER / name).write_text(text)
    return FOLDER / name


def unpack(name, folder):
    """What earlier releases have stored."""
    with tarfile.open(ROOT / f"tests/release/data/{name}.tar.xz") as archive:
        archive.extractall(folder)


def copy_of_source(name):
    """With its compiled modules, and with nothing that an earlier use has left."""
    return shutil.copytree(ROOT / "src", FOLDER / name / "src", ignore=shutil.ignore_patterns("__pycache__"))
