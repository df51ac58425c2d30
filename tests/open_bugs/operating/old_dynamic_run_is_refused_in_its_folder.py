"""P71: `run --dir` opens every earlier release's folder with the command that made it.

Commit b0c0a14 finishes a circuit on neighbours with one measurement and one `if`. Today the same command is
refused, although none of the guide's three exceptions applies. Dynamic programs count as the same only if
their digests are equal. The control leaves the measurement and the `if` out.

Found by a model, in an independent test of the operator's tools. The cause: circuit/equivalence.py compares
dynamic programs only by their digests.
"""

from tests.open_bugs.scenes import CONTROL, FOLDER, call, said, unpack, verdict

unpack("open-bugs", FOLDER)
name = "unitary" if CONTROL else "dynamic"
command = "run", f"{name}.qasm", "--max-bond", 8, "--seed", 5, "--nodes", 1, "--dir", name
done = call(*command, cwd=FOLDER / "run-folders")
verdict(done.returncode, f"the same command exits with {done.returncode}: {said(done)}")
