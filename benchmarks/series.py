"""A series beside the plain run: from Python, from the command line, and on a shared cluster.

    python -m benchmarks.series [CASE ...] [--through python command cluster]

Each time is from the file to the answer. The series' last point must
have the bits of the plain run, and an early one those of a run that ends there. `hop` is one particle on 20
qubits: it is held against its closed form, and timed beside Aer.
"""

import argparse
import os
import tempfile
import warnings
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext
from operator import attrgetter
from pathlib import Path
from typing import NamedTuple

import numpy as np
from qiskit import QuantumCircuit, qasm2
from qiskit.quantum_info import Pauli
from qiskit_aer import AerSimulator

import bondchain
from benchmarks.readings import command, timed

EARLY_LAYER = 12
HOP_QUBITS, HOP_STEPS, HOP_ANGLE, HOP_SITE = 20, 2000, 0.02, 10


class Case(NamedTuple):
    qubits: int
    layers: int
    cap: int
    options: dict


CASES = {
    "cap-2": Case(1500, 200, 2, {"every_layers": 1}),
    "cap-16": Case(1500, 200, 16, {"every_layers": 1}),
    "bars": Case(600, 60, 64, {"every_layers": 2, "error_bars": True}),
    "long-bars": Case(1500, 200, 64, {"every_layers": 2, "error_bars": True}),
    "lab": Case(1500, 4002, 96, {"every_layers": 2}),
}


def run(way, path, cap, server, **options):
    """The result and its seconds."""
    if way != "command":
        return timed(
            bondchain.run, path, cap, progress=False, **options, **(server if way == "cluster" else {})
        )
    flags = {name: "--" + name.replace("observables", "observe").replace("_", "-") for name in options}
    words = [flags[name] if each is True else f"{flags[name]}={each}" for name, each in options.items()]
    _, seconds = timed(command, "run", path, "--max-bond", cap, "--out", path.with_suffix(".json"), *words)
    return bondchain.load(path.with_suffix(".json")), seconds


def show(name, way, plain, series):
    """Each run has its seconds, and in brackets those of compiling, of the gates and of the last reading."""
    phases = attrgetter("timing.compile_s", "timing.gates_s", "timing.readout_s")
    cells = [
        "{:6.2f} ({:.2f} {:.2f} {:.2f})".format(seconds, *phases(each)) for each, seconds in (plain, series)
    ]
    print(f"{name:10}{way:8}", *cells, f"{series[1] / plain[1]:5.2f} times", flush=True)


def time_lab(name, ways, folder, server, seed):
    case, path, early_path = CASES[name], folder / f"{name}.qasm", folder / "early.qasm"
    for each, layers in (path, case.layers), (early_path, EARLY_LAYER):
        command("example", "lab", each, "--qubits", case.qubits, "--layers", layers, "--seed", seed)
    early = bondchain.run(early_path, case.cap, progress=False)
    for way in ways:
        plain, series = (run(way, path, case.cap, server, **options) for options in ({}, case.options))
        values, layers = series[0].series.values, series[0].series.plain_layers
        assert np.array_equal(values[-1], plain[0].values), "WRONG last point"
        assert np.array_equal(values[layers.index(EARLY_LAYER)], early.values), "WRONG early point"
        show(name, way, plain, series)


def time_hop(ways, folder, server):
    ours, theirs, path = QuantumCircuit(HOP_QUBITS), QuantumCircuit(HOP_QUBITS), folder / "hop.qasm"
    cos, sin = np.cos(HOP_ANGLE), -1j * np.sin(HOP_ANGLE)
    wave, exact = np.eye(HOP_QUBITS, dtype=complex)[HOP_SITE], []
    ours.x(HOP_SITE), theirs.x(HOP_SITE)
    for step in range(HOP_STEPS):
        for left in [*range(0, HOP_QUBITS - 1, 2), *range(1, HOP_QUBITS - 1, 2)]:
            for circuit in ours, theirs:
                circuit.rxx(HOP_ANGLE, left, left + 1), circuit.ryy(HOP_ANGLE, left, left + 1)
            wave[left : left + 2] = np.array([[cos, sin], [sin, cos]]) @ wave[left : left + 2]
        ours.barrier()
        theirs.save_expectation_value(Pauli("Z"), [HOP_SITE], label=str(step))
        exact.append(1 - 2 * abs(wave[HOP_SITE]) ** 2)
    qasm2.dump(ours, path)
    aer = AerSimulator(method="matrix_product_state", max_parallel_threads=1)
    print(f"{'hop':10}{'Aer':8}", f"{timed(lambda: aer.run(theirs, shots=1).result())[1]:6.2f}")
    for way in ways:
        asked = {"observables": f"Z{HOP_SITE}"}
        source = path if way == "command" else ours  # Aer is given a circuit too.
        plain, series = (run(way, source, 4, server, **asked, **each) for each in ({}, {"at_barriers": True}))
        assert abs(series[0].series.values[:, 0] - exact).max() < 1e-5, "WRONG series"
        show("hop", way, plain, series)


@contextmanager
def cluster(folder: Path) -> Iterator[dict]:
    threads = max(1, len(os.sched_getaffinity(0)) // 2)
    url = command("cluster", "up", "--dir", folder, "--nodes", 2, "--threads", threads).split()[-1]
    try:
        yield {"server": url, "token": command("token", "create", "ada", "--dir", folder).strip()}
    finally:
        command("cluster", "down", "--dir", folder)


def main():
    ways = ["python", "command", "cluster"]
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("cases", nargs="*", default=["cap-2", "cap-16", "bars", "hop"], help=" ".join(CASES))
    parser.add_argument("--through", nargs="+", choices=ways, default=ways)
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    warnings.simplefilter("ignore")
    with tempfile.TemporaryDirectory() as scratch:
        folder = Path(scratch)
        with cluster(folder / "cluster") if "cluster" in args.through else nullcontext({}) as server:
            for name in args.cases:
                if name == "hop":
                    time_hop(args.through, folder, server)
                else:
                    time_lab(name, args.through, folder, server, args.seed)


if __name__ == "__main__":
    main()
