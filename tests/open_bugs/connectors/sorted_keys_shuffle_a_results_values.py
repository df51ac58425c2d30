"""D97, D126: `load` reads a result's JSON, and by default `values` has Z on each qubit, in their order.

The scene: the file has passed through a tool that sorts keys, such as `jq -S` or `json.tool --sort-keys`.
It is still the same JSON object. The control writes it again without sorting.
"""

import json
from pathlib import Path

import numpy as np
from common import CONTROL, main, refused, run
from qiskit import QuantumCircuit

import bondchain


def scene():
    circuit = QuantumCircuit(12)
    circuit.x(range(6))
    result = run(circuit, 4, at_barriers=True)
    Path("result.json").write_text(json.dumps(json.loads(result.to_json()), sort_keys=not CONTROL))
    try:
        loaded = bondchain.load("result.json")
    except bondchain.BadInput as error:
        return refused(error)
    is_same = np.array_equal(loaded.values, result.values)
    is_same &= np.array_equal(loaded.series.values, result.series.values)
    return not is_same, f"a wall between qubits 5 and 6 loads as {loaded.values.round().astype(int).tolist()}"


main(scene)
