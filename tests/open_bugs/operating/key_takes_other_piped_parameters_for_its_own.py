"""P52: a key with other settings is refused.

A sweep starts from `run:ID`, and reads its table from a pipe. Under the same key, another table gets the exit
code 0 and the id of the first sweep. The server does refuse it. But `submit` catches every BadInput, and then
looks for a job with the same `JobAsGiven.digest`, which covers only the name of a pipe and not what it held.
The control has the tables in a regular file.
"""

from common import IS_CONTROL, OneHost, circuit, said, scratch, verdict

with scratch() as folder, OneHost(folder, "--machines", 2, "--nodes", 2) as cluster:
    first, _ = cluster.finish(circuit(folder / "first.qasm"), "--max-bond", 8, "--keep-state")
    step = folder / "step.qasm"
    step.write_text('OPENQASM 3.0;\ninclude "stdgates.inc";\ninput float a;\nqubit[6] q;\nrx(a) q[0];\n')

    def sweep(angle):
        (table := folder / "table.csv").write_text(angle)
        options = "--max-bond", 8, "--start-state", f"run:{first}", "--key", "sweep"
        source = table if IS_CONTROL else "/dev/stdin"
        return cluster.call("submit", step, *options, "--parameters", source, input=angle)

    (one := sweep("0.1\n")).check_returncode()
    if (other := sweep("2.9\n")).returncode == 0:
        verdict(True, f"the angle 0.1 is job {one.stdout}, and the angle 2.9 is confirmed as {other.stdout}")
    verdict(False, f"refused: {said(other)}")
