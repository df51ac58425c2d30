"""P71, D179: `run --dir` opens every earlier release's folder with the command that made it.

Commit b0c0a14 finishes a circuit on neighbours with one measurement and one `if`. Today the same command is
refused, although none of the guide's three exceptions applies. Dynamic programs count as the same only if
their digests are equal. The control leaves the measurement and the `if` out.
"""

from common import IS_CONTROL, bondchain, brickwork, must, qasm, release, said, scratch, verdict

with scratch() as folder:
    dynamic = [] if IS_CONTROL else ["creg c[1];", "measure q[2] -> c[0];", "if(c==1) x q[3];"]
    path = qasm(folder / "circuit.qasm", 6, [*brickwork(6, 3, 0.7), *dynamic, *brickwork(6, 3, 0.4)])
    command = "run", path, "--max-bond", 8, "--seed", 5, "--nodes", 1, "--dir", folder / "run"
    must(*command, program=release("b0c0a14"))
    if (done := bondchain(*command)).returncode:
        verdict(True, f"the same command is refused: {' '.join(done.stderr.split())[:200] or said(done)}")
    verdict(False, "the same command gives the result")
