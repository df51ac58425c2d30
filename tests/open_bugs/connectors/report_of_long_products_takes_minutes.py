"""Promised: `report` makes a page of any result, and a product of ladder operators may have any length.

The scene: a run of under a second reads the chance that 16 neighbours are all 1, at 184 places of a chain.
`bondchain report` then takes seconds for each of them. The control has products of 18.

The cause: `group_observables` in report/figures.py parses each observable by itself. Together they were kept
whole, but alone each fits the limit on terms, and is written out as 65,536 Pauli strings.

Found by a model, in an independent test of the clients.
"""

from qiskit import QuantumCircuit

from tests.open_bugs.scenes import CONTROL, FOLDER, call, judge, no_scene, run, said

LENGTH, QUBITS, LIMIT_S = 18 if CONTROL else 16, 200, 45


def scene():
    circuit = QuantumCircuit(QUBITS)
    circuit.ry(2.9, range(QUBITS))
    products = [" ".join(f"n{first + at}" for at in range(LENGTH)) for first in range(QUBITS - LENGTH)]
    run(circuit, 8, products).save(FOLDER / "result.json")
    done = call("report", "result.json", "--out", "report.html", cwd=FOLDER, timeout=LIMIT_S)
    if done.returncode:
        no_scene(said(done))
    return "" if done.returncode == 0 else f"there is no report after {LIMIT_S} s"


judge(scene, "the report is written")
