"""P33: status does not guess.

A job of 300 shots is suspended once it has saved a batch. After `cluster down` and `up`, its status counts
far more gates as done, though none has run. The control does not restart the cluster.

Found by a model, in an independent test of the operator's tools. The cause: without a controller,
`run_status` in protocol/leader/status.py takes all members to be alike, but groups of shots differ in size.
"""

from tests.open_bugs.circuit_files import brickwork, qasm
from tests.open_bugs.clusters import OneHost
from tests.open_bugs.scenes import CONTROL, FOLDER, verdict, wait_for

lines = ["creg c[1];"]
for k in range(12):
    lines += brickwork(14, 50, 0.4 + 0.01 * k, "u3({},0.4,0.9)")
    lines += [f"measure q[{k}] -> c[0];", f"if(c==1) x q[{k + 1}];"]
circuit = qasm(FOLDER / "circuit.qasm", 14, lines)
with OneHost(FOLDER, "--machines", 2, "--nodes", 2) as cluster:
    run = cluster.must("submit", circuit, "--max-bond", 64, "--shots", 300, "--seed", 1)
    wait_for("a batch", lambda: any(each["event"] == "batch" for each in cluster.history(run)), every=1)
    cluster.suspend(run)
    before = cluster.status(run)["gates_done"]
    if not CONTROL:
        cluster.down()
        cluster.up()
    after = cluster.status(run)["gates_done"]
verdict(before != after, f"the suspended job had done {before:,} gates, and now has done {after:,}")
