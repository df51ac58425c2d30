"""Small runs and sweeps through the Python API: in this process, on a cluster, and as bondchain chooses.

python benchmarks/small_runs.py
"""

import statistics
import tempfile
import time
from pathlib import Path

import workloads
from qiskit import qasm2

from bondchain.api.execution import Execution
from bondchain.api.host import Host
from bondchain.api.job import Job
from bondchain.api.progress import Display
from bondchain.children import usable_cores
from bondchain.mps.gate import Truncation

REPEATS = 3
CASES = [  # Workload, qubits, layers, bond cap, runs.
    ("lab", 10, 10, 32, 1),
    ("front", 100, 30, 1024, 1),
    ("lab", 50, 50, 64, 1),
    ("lab", 100, 80, 64, 1),
    ("lab", 30, 20, 256, 1),
    ("lab", 10, 10, 32, 100),
    ("lab", 30, 30, 32, 30),
    ("lab", 30, 40, 64, 20),
]
WAYS = {
    "in this process": lambda execution: execution.in_this_process(),
    "on a cluster": lambda execution: execution.on_this_host(Host(usable_cores())),
    "as chosen": lambda execution: execution.on_this_host(Host()),
}


def main() -> None:
    print("| Circuit | Cap | Runs |", " | ".join(WAYS), "|")
    for name, qubits, layers, cap, count in CASES:
        with tempfile.TemporaryDirectory() as scratch:
            path = workloads.write(Path(scratch) / "circuit.qasm", name, qubits, layers)
            circuit = qasm2.load(path, custom_instructions=qasm2.LEGACY_CUSTOM_INSTRUCTIONS)
        jobs = [Job(circuit, Truncation(cap)) for _ in range(count)]
        times, digests = {way: [] for way in WAYS}, set()
        for way in [*WAYS] * REPEATS:
            began_s = time.monotonic()
            digests |= {record.state_digest for record in WAYS[way](Execution(jobs, Display(quiet=True)))}
            times[way].append(time.monotonic() - began_s)
        assert len(digests) == 1
        cells = (f"{statistics.median(each):.2f} s |" for each in times.values())
        print(f"| {name}, {qubits} × {layers} | {cap} | {count} |", *cells, flush=True)


if __name__ == "__main__":
    main()
