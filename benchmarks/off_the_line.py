"""Circuits that are not written along a line: true fidelity at an equal cap, beside Aer and quimb.

    python -m benchmarks.off_the_line fidelity [--seed N] [--caps 16 64] [--only WORD]
    python -m benchmarks.off_the_line survey FILE... [--cap 64]

`fidelity` compares each simulator's state with a state vector. quimb gets the best of its three ways to apply
a distant gate. `survey` times OpenQASM 2 or QPY files against Aer, with a thousand shots each.
"""

import argparse
import math
import multiprocessing
import tempfile
import time
import warnings
from functools import partial, reduce
from itertools import combinations
from pathlib import Path

import numpy as np
import rustworkx
from qiskit import QuantumCircuit, qasm2, qpy, transpile
from qiskit.circuit.library import get_standard_gate_name_mapping
from qiskit.quantum_info import Operator, random_unitary
from qiskit.transpiler.passes import ConsolidateBlocks
from qiskit_aer import AerSimulator

import bondchain
from bondchain.reference.state import load_state

SLACK = 1.1  # Our infidelity may be so many times the better rival's.
EXACT = 1e-10  # Smaller infidelities are rounding.
PATIENCE_S = 60  # For each simulator on each file of a survey.


def graphs(rng):
    """Edges by name, on 16 to 21 qubits. A shuffled graph has its qubits numbered at random."""
    line = [(qubit, qubit + 1) for qubit in range(19)]
    bridges = [(0, 9), (9, 12), (4, 10), (10, 16), (8, 11), (11, 20)]
    regular = {}
    while len(regular) < 30 or any(a == b for a, b in regular):
        regular = {tuple(sorted(pair)) for pair in (rng.permutation(60).reshape(-1, 2) // 3).tolist()}
    found = {
        "ring": [*line, (0, 19)],
        "grid": list(rustworkx.generators.grid_graph(4, 5).edge_list()),
        "heavy hex": line[:8] + [(qubit, qubit + 1) for qubit in range(12, 20)] + bridges,
        "3-regular": sorted(regular),
        "random 30%": [pair for pair in combinations(range(16), 2) if rng.random() < 0.3],
        "all pairs": list(combinations(range(16), 2)),
    }
    for name, edges in {"line": line, "ring": found["ring"], "grid": found["grid"]}.items():
        labels = rng.permutation(20).tolist()
        found[f"shuffled {name}"] = [(labels[a], labels[b]) for a, b in edges]
    return found


def in_layers(edges):
    """As hardware runs them: in layers of pairs that do not overlap."""
    graph = rustworkx.PyGraph()
    graph.extend_from_edge_list(edges)
    colours = rustworkx.graph_greedy_edge_color(graph)
    return [edges[number] for number in sorted(colours, key=lambda number: (colours[number], number))]


def circuits(seed):
    """On each graph: a kicked Ising model, whose gates commute; a Heisenberg quench; and random gates."""
    rng = np.random.default_rng(seed)
    for name, edges in graphs(rng).items():
        size = int(np.max(edges)) + 1
        degree = 2 * len(edges) / size
        steps = max(2, round(18 / degree**1.2))
        ising, heisenberg, haar = (QuantumCircuit(size) for _ in range(3))
        couplings, kick = rng.normal(0.8, 0.3, len(edges)) / math.sqrt(degree / 2), rng.uniform(0.6, 0.9)
        heisenberg.x(rng.permutation(size)[: size // 2].tolist())
        for _ in range(steps):
            ising.rx(kick, range(size))
            for edge, coupling in zip(in_layers(edges), couplings, strict=True):
                ising.rzz(coupling * rng.choice([1, -1]) ** (degree > 4), *edge)
                for rotate in heisenberg.rxx, heisenberg.ryy, heisenberg.rzz:
                    rotate(0.5 / degree, *edge)
        for edge in (in_layers(edges) * 3)[: 2 * size]:
            haar.unitary(random_unitary(4, seed=rng), edge)
        yield from {f"{name}, Ising": ising, f"{name}, Heisenberg": heisenberg, f"{name}, Haar": haar}.items()


def contracted(tensors, order):
    """The state of tensors[left, 2, right], with qubit 0 most significant."""
    state = reduce(partial(np.tensordot, axes=1), tensors).reshape([2] * len(tensors))
    return state.transpose(np.argsort(order or range(len(tensors)))).ravel()


def our_state(circuit, cap, **options):
    with tempfile.TemporaryDirectory() as folder:
        result = bondchain.run(circuit, cap, save_state=folder, progress=False, **options)
        return contracted([site.tensor.dense() for site in load_state(Path(folder))], result.qubit_order)


def fused(circuit):
    """The rivals get each run of gates on a pair as one gate too."""
    return ConsolidateBlocks(force_consolidate=True)(circuit)


def aer(cap):
    options = {"max_bond_dimension": cap, "truncation_threshold": 1e-14}
    options = {f"matrix_product_state_{name}": value for name, value in options.items()}
    return AerSimulator(method="matrix_product_state", max_memory_mb=-1, **options)


def aer_state(circuit, cap, is_capped=True):
    circuit = fused(circuit)
    circuit.save_statevector()
    simulator = aer(cap) if is_capped else AerSimulator(method="statevector")
    return simulator.run(circuit, shots=1).result().get_statevector().reverse_qargs().data


def quimb_states(circuit, cap):
    import quimb.tensor as qtn

    kinds = qtn.CircuitMPS, partial(qtn.CircuitMPS, gate_contract="nonlocal"), qtn.CircuitPermMPS
    circuit = fused(circuit)
    for kind in kinds:
        chain = kind(circuit.num_qubits, max_bond=cap, cutoff=1e-14)
        for each in circuit.data:
            qubits = [circuit.find_bit(qubit).index for qubit in each.qubits[::-1]]
            chain.apply_gate_raw(Operator(each.operation).data, qubits)
        yield np.asarray(chain.to_dense()).ravel()


def infidelity(exact, state):
    return max(0.0, 1 - abs(np.vdot(exact, state)) ** 2 / np.vdot(state, state).real)


def compare_fidelities(seed, caps, word):
    print(f"{'circuit':28} cap  bondchain  given order  Aer      quimb: swaps, MPO, lazy")
    for name, circuit in circuits(seed):
        if word not in name:
            continue
        loss = partial(infidelity, aer_state(circuit, 0, is_capped=False))
        for cap in caps:
            ours, as_given = (loss(our_state(circuit, cap, keep_order=keep)) for keep in (False, True))
            rivals = [loss(aer_state(circuit, cap)), *map(loss, quimb_states(circuit, cap))]
            verdict = "" if ours <= max(SLACK * min(rivals), EXACT) else "MISSED"
            figures = "  ".join(f"{each:.2e}" for each in (ours, as_given, *rivals))
            print(f"{name:28} {cap:3}  {figures}  {verdict}", flush=True)


def unitary_part(path):
    """The circuit with all its qubits measured at the end. None if it measures or resets before that."""
    if path.suffix == ".qpy":
        with path.open("rb") as file:
            (circuit,) = qpy.load(file)
    else:
        circuit = qasm2.load(path, custom_instructions=qasm2.LEGACY_CUSTOM_INSTRUCTIONS)
    circuit.remove_final_measurements()
    if {"measure", "reset", "if_else"} & set(circuit.count_ops()):
        return None
    return circuit.measure_all(inplace=False)


def far_pair():
    circuit = QuantumCircuit(3)
    circuit.h(0)
    circuit.cx(0, 2)
    return circuit.measure_all(inplace=False)


def time_ours(circuit, cap):
    began_s = time.perf_counter()
    result = bondchain.run(circuit, cap, shots=1000, progress=False)
    return time.perf_counter() - began_s, result.timing.compile_s, result.swap_count, result.fidelity_estimate


def time_aer(circuit, cap):
    """Like ours, its time includes unfolding the gates that it does not know, if there are any."""
    simulator = aer(cap)
    gates = sorted(set(simulator.configuration().basis_gates) & set(get_standard_gate_name_mapping()))
    began_s = time.perf_counter()
    if set(circuit.count_ops()) - set(simulator.target.operation_names) - {"barrier"}:
        circuit = transpile(circuit, basis_gates=gates, optimization_level=0)
    is_done = simulator.run(circuit, shots=1000).result().success
    return (time.perf_counter() - began_s if is_done else math.nan,)


def in_child(measure, circuit, cap):
    """(inf,) if it takes too long."""

    def warm_up_and_measure():
        measure(far_pair(), cap)
        sender.send(measure(circuit, cap))

    receiver, sender = multiprocessing.Pipe(duplex=False)
    child = multiprocessing.Process(target=warm_up_and_measure)
    child.start()
    sender.close()
    try:
        return receiver.recv() if receiver.poll(PATIENCE_S) else (math.inf,)
    except EOFError:
        return (math.nan,)
    finally:
        child.kill()


def survey(paths, cap):
    print(f"{'circuit':36} Aer, s  bondchain, s; of that compiling; swaps; estimated fidelity")
    time_ours(far_pair(), cap)  # The children need not import anything.
    for path in paths:
        try:
            circuit = unitary_part(path)
        except qasm2.QASM2ParseError:
            continue
        if circuit:
            (aer_s,), ours = in_child(time_aer, circuit, cap), in_child(time_ours, circuit, cap)
            verdict = (
                "MISSED" if 1 <= aer_s < math.inf and ours[0] >= 2 * aer_s else "slower" * (ours[0] > aer_s)
            )
            figures = " ".join(f"{each:9.3g}" for each in (aer_s, *ours))
            print(f"{path.stem:36} {figures}  {verdict}", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    commands = parser.add_subparsers(dest="command", required=True)
    of_fidelity, of_survey = commands.add_parser("fidelity"), commands.add_parser("survey")
    of_fidelity.add_argument("--seed", type=int, default=0)
    of_fidelity.add_argument("--caps", type=int, nargs="+", default=[16, 64])
    of_fidelity.add_argument("--only", default="")
    of_survey.add_argument("files", type=Path, nargs="+")
    of_survey.add_argument("--cap", type=int, default=64)
    args = parser.parse_args()
    warnings.simplefilter("ignore")
    if args.command == "fidelity":
        compare_fidelities(args.seed, args.caps, args.only)
    else:
        survey(args.files, args.cap)


if __name__ == "__main__":
    main()
