"""P73: after a restore, a job that was under way at the backup adopts what it has saved since.

A sweep has four points that no one node holds. The store is backed up at once, and restored when the sweep
is done. The points become runs in the order in which they outgrow their nodes, so this
shows nothing if that happens to be their own order. The control sends the same circuits as a list.

Found by a model, in an independent test of the fix for heavy points.
"""

from qiskit import QuantumCircuit, qpy
from qiskit.circuit import Parameter

from tests.open_bugs.clusters import Fixed
from tests.open_bugs.scenes import CONTROL, FOLDER, file_of, verdict, wait_for, within

QUBITS, HEAVY = 300, {2: 0.88, 3: 0.9, 6: 1.1, 9: 1.15}
ANGLES = [HEAVY.get(point, 0.0) for point in range(32)]


def chain(angle):
    """At an angle of 0 it entangles nothing."""
    circuit = QuantumCircuit(QUBITS)
    for layer in range(8):
        circuit.u(1.1 + layer / 10, 0.4, 0.9, range(QUBITS))
        for at in range(layer % 2, QUBITS - 1, 2):
            circuit.rxx(angle, at, at + 1)
            circuit.rzz(angle, at, at + 1)
    with (FOLDER / f"{angle}.qpy").open("wb") as file:
        qpy.dump(circuit, file)
    return file.name


points = file_of("\n".join(map(str, ["t", *ANGLES])), "points.csv")
files = {angle: chain(angle) for angle in set(ANGLES)}
job = map(files.get, ANGLES) if CONTROL else (chain(Parameter("t")), "--parameters", points)
with Fixed(FOLDER, ["w1", "w2", "w3", "w4"]) as cluster:

    def start():
        cluster.start(*cluster.workers, options=("--memory", "384M"))
        cluster.start("head1")
        cluster.wait_until_heard(*cluster.hosts)

    def has_settled():
        now = cluster.status(run)
        return now.get("state") == "done" or "missing" in now.get("reason", "")

    start()
    run = cluster.must("submit", *job, "--max-bond", 128, "--observe", "Z0", "--precision", "double")
    cluster.must("store", "backup", FOLDER / "backup")
    wait_for("the result", lambda: cluster.status(run).get("state") == "done", 240, every=2)
    run_count = len({each.name for each in cluster.disks.glob(f"*/{run}_*")})
    cluster.kill(*cluster.hosts)
    cluster.must("store", "restore", FOLDER / "backup")
    start()
    within(60, has_settled, every=2)
    status, history = cluster.status(run), cluster.history(run)
    adopted_count = len({each.get("member", -1) for each in history if each["event"] == "adopted"} - {-1})
    verdict(
        status["state"] != "done" or adopted_count < run_count,
        f"{adopted_count} of {run_count} finished runs are adopted: {status['state']} {status['reason']}",
    )
