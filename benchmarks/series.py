"""A series beside the plain run: from Python, from the command line, and on a shared cluster.

    python -m benchmarks.series [CASE ...] [--through python command cluster]

Each time is from the file to the answer. The series' last point must
have the values of the plain run, and an early one those of a run that ends there. `hop` is one particle on 20
qubits: it is held against its closed form, and timed beside Aer.
"""

import argparse
import os
import tempfile
import threading
import warnings
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext, suppress
from operator import attrgetter
from pathlib import Path
from typing import NamedTuple

import numpy as np
import psutil
from qiskit import QuantumCircuit, qasm2
from qiskit.quantum_info import Pauli
from qiskit_aer import AerSimulator

import bondchain
from benchmarks import workloads
from benchmarks.readings import command, timed

EARLY_LAYER, MOST_DIFFERENCE = 12, 1e-9
HOP_QUBITS, HOP_STEPS, HOP_ANGLE, HOP_SITE = 20, 2000, 0.02, 10


class Case(NamedTuple):
    qubits: int
    layers: int
    cap: int
    options: dict
    workload: str = "lab"
    cutoff: float = 1e-14


CASES = {
    "cap-2": Case(1500, 200, 2, {"every_layers": 1}),
    "cap-16": Case(1500, 200, 16, {"every_layers": 1}),
    "bars": Case(600, 60, 64, {"every_layers": 2, "error_bars": True}),
    "long-bars": Case(1500, 200, 64, {"every_layers": 2, "error_bars": True}),
    "disordered": Case(1500, 4002, 96, {"every_layers": 2}, "disordered", 1e-10),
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


@contextmanager
def watching_memory() -> Iterator[list[int]]:
    """Gives samples of what this process and all below it hold together."""
    samples, has_ended = [0], threading.Event()

    def watch():
        while not has_ended.wait(0.5):
            with suppress(psutil.Error):
                own = psutil.Process()
                samples.append(sum(each.memory_info().rss for each in [own, *own.children(recursive=True)]))

    threading.Thread(target=watch, daemon=True).start()
    try:
        yield samples
    finally:
        has_ended.set()


def show(name, way, plain, series, more=""):
    """Each run has its seconds, and in brackets those of compiling, of the gates and of the last reading."""
    phases = attrgetter("timing.compile_s", "timing.gates_s", "timing.readout_s")
    cells = [
        "{:6.2f} ({:.2f} {:.2f} {:.2f})".format(seconds, *phases(each)) for each, seconds in (plain, series)
    ]
    print(f"{name:11}{way:8}", *cells, f"{series[1] / plain[1]:5.2f} times", more, flush=True)


def time_lab(name, ways, folder, server, seed):
    case, path, early_path = CASES[name], folder / f"{name}.qasm", folder / "early.qasm"
    for each, layers in (path, case.layers), (early_path, EARLY_LAYER):
        workloads.write(each, case.workload, case.qubits, layers, seed)
    early = bondchain.run(early_path, case.cap, cutoff=case.cutoff, progress=False)
    for way in ways:
        plain = run(way, path, case.cap, server, cutoff=case.cutoff)
        with watching_memory() as peaks:
            series = run(way, path, case.cap, server, cutoff=case.cutoff, **case.options)
        values, layers = series[0].series.values, series[0].series.plain_layers
        assert abs(values[-1] - plain[0].values).max() < MOST_DIFFERENCE, "WRONG last point"
        assert abs(values[layers.index(EARLY_LAYER)] - early.values).max() < MOST_DIFFERENCE, (
            "WRONG early point"
        )
        show(name, way, plain, series, f"{max(peaks) / 2**30:.1f} GiB" * (way != "cluster"))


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
    print(f"{'hop':11}{'Aer':8}", f"{timed(lambda: aer.run(theirs, shots=1).result())[1]:6.2f}")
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
        # A process's first large file takes half a second longer, which would flatter the first series.
        bondchain.run(workloads.write(folder / "first.qasm", "lab", 1500, 100), 1, progress=False)
        with cluster(folder / "cluster") if "cluster" in args.through else nullcontext({}) as server:
            for name in args.cases:
                if name == "hop":
                    time_hop(args.through, folder, server)
                else:
                    time_lab(name, args.through, folder, server, args.seed)


if __name__ == "__main__":
    main()
