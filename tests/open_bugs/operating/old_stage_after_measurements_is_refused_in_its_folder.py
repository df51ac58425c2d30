"""P71, D179: `run --dir` opens every earlier release's folder with the command that made it.

A first stage ends by measuring a qubit that the second stage never touches. Commit 7a6028b3 runs the second
in a folder, and its values are right. Today that command is refused: `End.check_may_be_followed` refuses any
final measurement, before the folder is looked at. The control leaves the measurement out.
"""

from common import IS_CONTROL, bondchain, brickwork, must, qasm, release, said, scratch, verdict

with scratch() as folder:
    old, result = release("7a6028b3"), folder / "first.json"
    measurement = [] if IS_CONTROL else ["creg c[1];", "measure q[5] -> c[0];"]
    first = qasm(folder / "first.qasm", 6, [*brickwork(6, 3, 0.7), *measurement])
    must("run", first, "--max-bond", 8, "--save-state", folder / "state", "--out", result, program=old)
    second = qasm(folder / "second.qasm", 6, brickwork(5, 3, 0.4))
    command = "run", second, "--after", result, "--nodes", 1, "--dir", folder / "run"
    must(*command, program=old)
    if (done := bondchain(*command)).returncode:
        verdict(True, f"the same command is refused: {said(done)}")
    verdict(False, "the same command gives the result")
