"""Promised: bondchain needs only Python 3.11 or later.

In Python 3.15, `sqlite3.connect` takes only the database by position. Here it is made to do so in this
Python, for `run --dir` in a new folder. The control leaves it as it is.

Found by a model, in an independent test of inputs and dependencies.
"""

import os

from tests.open_bugs.circuit_files import brick_file
from tests.open_bugs.scenes import CONTROL, FOLDER, call, file_of, said, verdict

AS_IN_3_15 = """
import sqlite3
connect = sqlite3.connect
sqlite3.connect = lambda database, **options: connect(database, **options)
"""
file_of("" if CONTROL else AS_IN_3_15, "sitecustomize.py")
command = "run", brick_file(FOLDER / "circuit.qasm"), "--max-bond", 4, "--nodes", 1, "--dir", FOLDER / "run"
done = call(*command, env=os.environ | {"PYTHONPATH": str(FOLDER)})
verdict(done.returncode != 0, f"`run --dir` exits with {done.returncode}: {said(done)}")
