"""Ising steps with a time series on grids, tori, rings and heavy hex: their routes, and their speed.

    python -m benchmarks.lattices routes
    python -m benchmarks.lattices errors [--only WORD] [--caps 64 128] [--rivals] [--keep FOLDER]
    python -m benchmarks.lattices torus [--cap 256] [--steps 4]

`routes` counts gates and layers. `errors` gives, on 21 to 24 qubits, the CPU time of a whole job on one core,
and the root mean square error of the last ⟨Z⟩ against a state vector. Run it under `taskset -c 0`.
`torus` times a whole job on 7 by 8 qubits, with all cores.
"""

import argparse
import tempfile
import time
import warnings
from functools import partial
from pathlib import Path

import numpy as np
from qiskit import QuantumCircuit
from qiskit.quantum_info import Operator, Pauli

import bondchain
from bondchain.circuit.compiler import compile_circuit
from bondchain.circuit.options import CompileOptions
from bondchain.mps.gate import Truncation
from bondchain.mps.program import Program
from bondchain.readout.request import Request
from bondchain.reference.loop import run_reference


def ring(count):
    return [(qubit, (qubit + 1) % count) for qubit in range(count)]


def grid(width, height, wraps=False):
    across = [
        (y * width + x, y * width + (x + 1) % width) for y in range(height) for x in range(width - 1 + wraps)
    ]
    down = [(qubit, (qubit + width) % (width * height)) for qubit in range(width * (height - 1 + wraps))]
    return across + down


def heavy_hex(row_count, width):
    """Rows joined by bridges. With over two rows, two corners are left out, as on IBM's 127 qubits."""
    cells = {(2 * row, x) for row in range(row_count) for x in range(width)}
    cells |= {(2 * row + 1, x) for row in range(row_count - 1) for x in range(row % 2 * 2, width, 4)}
    cells -= {(0, width - 1), (2 * row_count - 2, 0)} if row_count > 2 else set()
    number = {cell: at for at, cell in enumerate(sorted(cells))}
    return [(number[y, x], number[to]) for y, x in number for to in ((y, x + 1), (y + 1, x)) if to in number]


def ising(edges, step_count):
    """A quench at J = -1 and h = 2, in steps of 0.25, with a barrier after each."""
    circuit = QuantumCircuit(int(np.max(edges)) + 1)
    circuit.ry(-0.52, circuit.qubits)
    for _ in range(step_count):
        for edge in edges:
            circuit.rzz(-0.5, *edge)
        circuit.rx(1.0, circuit.qubits)
        circuit.barrier()
    return circuit


def program_of(circuit, folder):
    compile_circuit(circuit, Path(folder, "program"), CompileOptions(keep_barriers=True))
    return Path(folder, "program").open("rb")


def count_routes():
    lattices = {"grid 7x8": grid(7, 8), "torus 7x8": grid(7, 8, wraps=True), "ring 100": ring(100)}
    for name, edges in (lattices | {"heavy hex 127": heavy_hex(7, 15)}).items():
        with tempfile.TemporaryDirectory() as folder, program_of(ising(edges, 10), folder) as file:
            header = Program(file).header
        gates, layers = header.gate_count / 10, header.depth / 10
        print(f"{name:14} {gates:5.0f} gates in {layers:4.0f} layers a step: {gates / layers:4.1f} at once")


def ours(circuit, cap):
    with tempfile.TemporaryDirectory() as folder, program_of(circuit, folder) as file:
        return run_reference(Program(file), Truncation(cap), Request(at_barriers=True))[0].values


def with_aer(circuit, cap, **options):
    """With no cap, it uses a state vector. The rivals read only the last point."""
    from benchmarks.off_the_line import AerSimulator, aer, fused

    circuit = fused(circuit)
    for qubit in range(circuit.num_qubits):
        circuit.save_expectation_value(Pauli("Z"), [qubit], label=str(qubit))
    simulator = aer(cap) if cap else AerSimulator(method="statevector")
    data = simulator.run(circuit, shots=1, **options).result().data()
    return np.array([data[str(qubit)] for qubit in range(circuit.num_qubits)])


def with_quimb(circuit, cap, kind="CircuitMPS", **options):
    import quimb.tensor as qtn

    from benchmarks.off_the_line import fused

    chain = getattr(qtn, kind)(circuit.num_qubits, max_bond=cap, cutoff=1e-14, **options)
    for each in fused(circuit).data:
        if each.name != "barrier":
            qubits = [circuit.find_bit(qubit).index for qubit in each.qubits[::-1]]
            chain.apply_gate_raw(Operator(each.operation).data, qubits)
    means = [chain.local_expectation(np.diag([1, -1]), (qubit,), normalized=True) for qubit in range(chain.N)]
    return np.real(means)


RIVALS = {
    "Aer": with_aer,
    "Aer, LAPACK": partial(with_aer, mps_lapack=True),
    "quimb, swaps": with_quimb,
    "quimb, MPO": partial(with_quimb, gate_contract="nonlocal"),
    "quimb, lazy": partial(with_quimb, kind="CircuitPermMPS"),
}


def compare_errors(word, caps, rivals, folder):
    cases = {
        "grid 4x6": (grid(4, 6), 12),
        "torus 4x6": (grid(4, 6, wraps=True), 8),
        "heavy hex 21": (heavy_hex(2, 9), 16),
    }
    for name in filter(lambda name: word in name, cases):
        circuit, path = ising(*cases[name]), Path(folder, f"{name}.npy")
        if not path.exists():
            np.save(path, with_aer(circuit, 0))
        for method in rivals or ["bondchain"]:
            run = RIVALS.get(method, ours)
            run(ising(ring(5), 2), 4)  # Imports are not timed. The first cap's time includes our search.
            for cap in caps:
                began_s = time.process_time()
                error = np.sqrt(np.mean((run(circuit, cap) - np.load(path)) ** 2))
                print(
                    f"{name:12} {method:12} cap {cap:3} {error:.2e} {time.process_time() - began_s:.2f} s",
                    flush=True,
                )


def time_torus(cap, step_count):
    result = bondchain.run(ising(grid(7, 8, wraps=True), step_count), cap, at_barriers=True, progress=False)
    print(
        f"log fidelity {result.log_fidelity_estimate:.3g}, mean Z {result.values.mean():.4f}, {result.timing}"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("command", choices=["routes", "errors", "torus"])
    parser.add_argument("--only", default="")
    parser.add_argument("--caps", type=int, nargs="*", default=[64, 128])
    parser.add_argument(
        "--rivals", nargs="*", choices=RIVALS, help="time these instead; with none named, all"
    )
    parser.add_argument("--keep", help="a folder in which the exact values are kept for the next time")
    parser.add_argument("--cap", type=int, default=256)
    parser.add_argument("--steps", type=int, default=4)
    args = parser.parse_args()
    warnings.simplefilter("ignore")
    if args.command == "routes":
        count_routes()
    elif args.command == "torus":
        time_torus(args.cap, args.steps)
    else:
        with tempfile.TemporaryDirectory() as folder:
            compare_errors(
                args.only, args.caps, RIVALS if args.rivals == [] else args.rivals, args.keep or folder
            )


if __name__ == "__main__":
    main()
