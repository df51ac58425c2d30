"""P30: equal fingerprints mean equal bits.

A copy of the project gets other random numbers in its annealer, the native code that orders and routes
qubits, as a later release might. That module is compiled again. Both installations run the same sweep, whose
points are compiled where they run. The control run compiles the annealer unchanged.

Found by a model, in an independent test of inputs and dependencies.
"""

import json
import os
import re
import sys
import sysconfig

from tests.open_bugs.scenes import CONTROL, conclude, copy_of_source, must, no_scene

USER = """
import bondchain, json, warnings
from qiskit import QuantumCircuit
from qiskit.circuit import Parameter
warnings.simplefilter("ignore")
angle, circuit = Parameter("angle"), QuantumCircuit(36)
pairs = [(at, at + 1) for at in range(36) if at % 6 < 5] + [(at, at + 6) for at in range(30)]
for layer in range(6):
    circuit.rx(angle, range(36))
    for pair in pairs:
        circuit.rzz(0.3, *pair)
result = bondchain.run(circuit, 4, parameters=[[0.4], [0.9]], progress=False)
print(json.dumps([result.arithmetic, result.values.ravel().tolist(), bondchain.__file__]))
"""
source = copy_of_source("later")
[annealer] = source.rglob("_annealing.c")
text, count = re.subn(r"\b1442695040888963407u\b", "1442695040888963409u", annealer.read_text())
if not count:
    no_scene("the annealer's generator of random numbers was not found")
if not CONTROL:
    annealer.write_text(text)
library = annealer.with_name("_annealing" + sysconfig.get_config_var("EXT_SUFFIX"))
must(
    "-shared",
    "-fPIC",
    "-O2",
    "-ffp-contract=off",
    f"-I{sysconfig.get_path('include')}",
    annealer,
    "-o",
    library,
    program="cc",
)

arithmetic, values, _ = json.loads(must("-c", USER, program=sys.executable))
other_arithmetic, other_values, used = json.loads(
    must("-c", USER, program=sys.executable, env=os.environ | {"PYTHONPATH": str(source)})
)
if not used.startswith(str(source)):
    no_scene("the copy was not imported")
gap = max(abs(one - other) for one, other in zip(values, other_values, strict=False))
problem = (
    gap
    and arithmetic == other_arithmetic
    and f"both have arithmetic {arithmetic}, and values differ by {gap:.3g}"
)
conclude([problem], "the fingerprints differ" if gap else "the values are equal")
