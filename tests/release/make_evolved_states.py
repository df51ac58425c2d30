"""Make data/37afcbba-evolved.tar.xz: states that were saved before states noted the error of a time step.

    .venv/bin/python -m tests.release.make_evolved_states PYTHON_OF_37afcbba PYTHON_OF_1ff255f4

Each also saves a circuit's state by `State.save`, for data/*-held.tar.xz. The latter had no `evolve`.
make_run_folders.py says how to get such interpreters.
"""

import subprocess
import sys
from pathlib import Path
from tempfile import TemporaryDirectory

from tests.release.make_old_clusters import DATA, pack

ISING, TIME = [*(f"Z{at} Z{at + 1}" for at in range(3)), *(f"X{at}" for at in range(4))], 2
PROGRAM = f"""
import pickle, bondchain, qiskit
options = dict(cutoff=0, progress=False)
bondchain.evolve({ISING}, {TIME}, 4, save_state="evolved", **options)
with open("evolved.pickle", "wb") as file:
    pickle.dump(bondchain.evolve({ISING}, {TIME}, 4, keep_state=True, **options), file)
bondchain.ground_state({ISING}, 4, save_state="ground", progress=False)
circuit = qiskit.QuantumCircuit(4)
for _ in range(30):
    circuit.rx(0.3, range(4)), circuit.rzz(0.3, range(3), range(1, 4))
bondchain.run(circuit, 4, save_state="of-circuit", **options)
"""
HELD = """
import bondchain, qiskit
circuit = qiskit.QuantumCircuit(4)
for _ in range(30):
    circuit.rx(0.3, range(4)), circuit.rzz(0.3, range(3), range(1, 4))
bondchain.run(circuit, 4, cutoff=0, keep_state=True, progress=False).state.save("held")
"""

if __name__ == "__main__":
    later, earlier = sys.argv[1:]
    for python, name, program in (
        (later, "37afcbba-evolved", PROGRAM),
        (later, "37afcbba-held", HELD),
        (earlier, "1ff255f4-held", HELD),
    ):
        with TemporaryDirectory() as scratch:
            subprocess.run([Path(python).absolute(), "-c", program], cwd=scratch, check=True)
            pack(Path(scratch), DATA / f"{name}.tar.xz")
