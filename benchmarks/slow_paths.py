"""Jobs that are easy to make slow, each beside a yardstick: the same circuit written plainly, Aer, or NumPy.

    python -m benchmarks.slow_paths definitions loops tables --scale 0.2

It uses only the public interface, so the Python of another checkout can run this file. Each case prints one
line for each input, with a digest or a check of the answer. All but `optimiser` are meant for one core.
"""

import argparse
import tempfile
import time
import warnings
from pathlib import Path

import numpy as np
from qiskit import QuantumCircuit, qasm3, qpy
from qiskit.circuit.library import PauliEvolutionGate, UnitaryGate, efficient_su2
from qiskit.quantum_info import SparsePauliOp, random_unitary
from qiskit_aer import AerSimulator, noise

import bondchain
from bondchain.primitives import Estimator, Sampler

FOLDER = tempfile.TemporaryDirectory()
CHOSEN = [slice(None)]  # Which of each case's inputs to time.
HEAD = 'OPENQASM 3.0;\ninclude "stdgates.inc";\n'


def bonds(count):
    return [*range(0, count - 1, 2), *range(1, count - 1, 2)]


def chosen(*inputs):
    return inputs[CHOSEN[0]]


def file_of(content):
    path = Path(tempfile.mkdtemp(dir=FOLDER.name), "circuit")
    if isinstance(content, str):
        path.write_text(content)
    else:
        with path.open("wb") as file:
            qpy.dump(content, file)
    return path


def timed(function, *arguments, **options):
    began_s = time.perf_counter()
    return function(*arguments, **options), time.perf_counter() - began_s


def run(circuit, max_bond, *observables, **options):
    return timed(bondchain.run, circuit, max_bond, *observables, progress=False, **options)


def show(name, own_s, other_s, yardstick, check):
    print(
        f"{name}: {own_s:.2f} s, {own_s / other_s:.2f} x {yardstick} ({other_s:.2f} s). {check}", flush=True
    )


def compare_forms(name, awkward, plain):
    (one, _), (other, _) = run(awkward, 1, "Z0"), run(plain, 1, "Z0")
    assert one.gate_count == other.gate_count
    show(name, one.timing.compile_s, other.timing.compile_s, "plain", one.program_digest[:8])


def evolution_steps(count, steps, anneals=False):
    """As evolution gates, and as standard ones. An anneal has another operator in each step."""
    gates, plain, operator = QuantumCircuit(count), QuantumCircuit(count), None
    for step in range(steps):
        angle, weight = 0.01 * (1 + step / steps), 0.5 + anneals * step / steps
        terms = [
            (2 * each, [at, at + 1], weight if each == "Z" else 0.5) for at in bonds(count) for each in "XYZ"
        ]
        operator = SparsePauliOp.from_sparse_list(terms, count) if anneals or not step else operator
        gates.append(PauliEvolutionGate(operator, angle, label="step"), gates.qubits)
        for letters, qubits, coefficient in terms:
            getattr(plain, f"r{letters.lower()}")(2 * angle * coefficient, *qubits)
    return gates, plain


def definitions(scale):
    gates, _ = evolution_steps(300, int(100 * scale), anneals=True)
    forms = gates, gates.decompose("PauliEvolution")
    compare_forms("definitions", *(file_of(qasm3.dumps(each)) for each in forms))


def loops(scale):
    count, steps = 1500, int(100 * scale)
    head = f"{HEAD}gate bond(t) a, b {{ cx a, b; rz(t) b; cx a, b; }}\nqubit[{count}] q;\n"
    for name, gate, angle in chosen(
        ("ramp", "bond", "0.4 + 0.0001 * s"), ("ramp and slope", "cp", "0.001 * s + 0.0000001 * i")
    ):
        layers = (f"for int i in [{at}:2:{count - 2}] {{ {gate}({angle}) q[i], q[i + 1]; }}" for at in (0, 1))
        looped = f"for int s in [1:{steps}] {{ rx(0.3 + 0.0001 * s) q; {' '.join(layers)} }}\n"
        value, lines = eval(f"lambda s, i: {angle}"), []
        for step in range(1, steps + 1):
            lines.append(f"rx({0.3 + 0.0001 * step}) q;\n")
            lines += [f"{gate}({value(step, at):.17f}) q[{at}], q[{at + 1}];\n" for at in bonds(count)]
        compare_forms(f"loops, {name}", file_of(head + looped), file_of(head + "".join(lines)))


def unitaries(scale):
    count, steps = 1500, int(100 * scale)
    for name, size in chosen(("64 matrices", 64), ("all different", None)):
        places = bonds(count) * (steps if size else max(1, steps // 4))
        pool = [UnitaryGate(random_unitary(4, seed=seed)) for seed in range(size or len(places))]
        circuit, choices = QuantumCircuit(count), np.random.default_rng(1).permutation(len(places))
        for at, choice in zip(places, choices, strict=True):
            circuit.append(pool[choice % len(pool)], [at, at + 1])
        compare_forms(f"QPY, {name}", file_of(circuit), circuit)


def evolution(scale):
    for name, count, anneals in chosen(("ramp", 1500, False), ("anneal", 400, True)):
        compare_forms(f"evolution, {name}", *evolution_steps(count, int(60_000 * scale) // count, anneals))


def kicked_ising(count, steps, measures_every=0):
    circuit, left = QuantumCircuit(count, count), bonds(count)
    for step in range(steps):
        circuit.rx(0.6, range(count))
        circuit.rzz(0.8, left, [at + 1 for at in left])
        if measures_every:
            circuit.measure(*2 * [range(step % measures_every, count, measures_every)])
    return circuit


def measured(circuit):
    return circuit.measure_all(inplace=False, add_bits=False)


def by_aer(circuit, shots, model=None):
    options = {"matrix_product_state_max_bond_dimension": 32, "max_parallel_threads": 1}
    aer = AerSimulator(method="matrix_product_state", noise_model=model, **options)
    result, spent_s = timed(lambda: aer.run(circuit, shots=shots, memory=True).result())
    return np.array([list(map(int, each[::-1])) for each in result.get_memory()]), spent_s


def by_sampler(circuit, shots, model=None):
    result, spent_s = timed(
        lambda: Sampler(32, noise_model=model, seed=1).run([circuit], shots=shots).result()
    )
    return result[0].data.c.to_bool_array(order="little"), spent_s


def sigmas(bits, others):
    """How far the means of two sets of shots are apart at most."""
    return f"Within {abs(bits.mean(0) - others.mean(0)).max() * np.sqrt(2 * len(bits)):.1f} sigma"


def readout(scale):
    model = noise.NoiseModel()
    model.add_all_qubit_readout_error(noise.ReadoutError([[0.98, 0.02], [0.05, 0.95]]))
    for count, shots in chosen((40, int(2000 * scale)), (12, int(10_000 * scale))):
        circuit = measured(kicked_ising(count, 5))
        (bits, own_s), (others, aer_s) = by_sampler(circuit, shots, model), by_aer(circuit, shots, model)
        show(f"readout errors, {count} qubits", own_s, aer_s, "Aer", sigmas(bits, others))


def thermal(scale):
    def shots_under(error):
        model = noise.NoiseModel()
        model.add_all_qubit_quantum_error(error, ["rzz"])
        return run(measured(kicked_ising(50, 6)), 32, shots=int(300 * scale), noise_model=model, seed=1)

    _, pauli_s = shots_under(noise.depolarizing_error(0.01, 2))
    for t2 in chosen(
        80, 150
    ):  # Aer makes a mixture with resets of the first, and Kraus operators of the second.
        error = noise.thermal_relaxation_error(100, t2, 0.5)
        result, own_s = shots_under(error.tensor(error))
        show(f"thermal, T2 = {t2}", own_s, pauli_s, "Pauli noise", f"Mean Z {result.values.mean():.6f}")


def monitored(scale):
    for count, steps, every in chosen((50, 6, 5), (24, 12, 8)):
        circuit, shots = measured(kicked_ising(count, steps, every)), int(300 * scale)
        (bits, own_s), (others, aer_s) = by_sampler(circuit, shots), by_aer(circuit, shots)
        show(f"monitored, {count} qubits", own_s, aer_s, "Aer", sigmas(bits, others))


def scrambling(count, layers):
    circuit = QuantumCircuit(count)
    for layer in range(layers):
        for at in range(layer % 2, count - 1, 2):
            circuit.unitary(random_unitary(4, seed=(layer * 31 + at) % 97), [at, at + 1])
    return circuit


def tables(scale):
    count = int(1500 * scale)
    for name, circuit in chosen(("random", scrambling(count, 12)), ("Ising", kicked_ising(count, 12))):
        row, _ = run(circuit, 32, correlations=f"ZZ {count // 2} :")
        full, _ = run(circuit, 32, correlations="ZZ")
        table, (line,) = full.correlations["ZZ"], row.correlations.values()
        assert abs(table[count // 2] - line.ravel()).max() < 1e-9
        spent_s = full.timing.reading_cpu_s, row.timing.reading_cpu_s
        show(f"table, {name}", *spent_s, "one row", f"Mean {table.mean():.13f}")


def samples(scale):
    """The yardstick is one complex128 product for each site, and nothing else."""
    for count, layers, max_bond, shots in chosen(
        (40, 12, 256, int(10_000 * scale)),
        (100, 16, 64, int(20_000 * scale)),
    ):
        result, _ = run(scrambling(count, layers), max_bond, shots=shots, seed=1, keep_state=True)
        began_s = time.thread_time()
        for site in result.state.to_arrays():
            rows, matrix = np.ones((500, len(site)), complex), site.reshape(len(site), -1).astype(complex)
            for _ in range(0, shots, 500):
                rows @ matrix
        bare_s, bits = time.thread_time() - began_s, np.array(result.samples)
        check = f"Within {abs(1 - 2 * bits.mean(0) - result.values).max() * np.sqrt(shots):.1f} sigma"
        show(f"samples, cap {max_bond}", result.timing.reading_cpu_s, bare_s, "bare products", check)


def optimiser(scale):
    rng, estimator = np.random.default_rng(0), Estimator(64)
    for count, repeats in chosen((8, 2), (50, 3), (300, 6), (300, 7), (100, 9)):
        ansatz = efficient_su2(count, reps=repeats, entanglement="pairwise")
        terms = [(2 * each, [at, at + 1], 1.0) for at in range(count - 1) for each in "XYZ"]
        energy = SparsePauliOp.from_sparse_list(terms, count)
        pubs = [(ansatz, energy, point) for point in rng.uniform(0, 6, (4, ansatz.num_parameters))]
        calls = [timed(lambda pub=pub: estimator.run([pub]).result()[0].data.evs) for pub in pubs]
        call_s = np.median([spent_s for _, spent_s in calls[1:]])
        print(f"optimiser, {count} x {repeats}: {call_s:.3f} s a call. Energy {calls[-1][0]:.9f}", flush=True)


CASES = definitions, loops, unitaries, evolution, readout, thermal, monitored, tables, samples, optimiser


def main():
    cases = {case.__name__: case for case in CASES}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("cases", nargs="+", choices=cases)
    parser.add_argument("--scale", type=float, default=1, help="of the steps, the shots, or a table's side")
    parser.add_argument("--input", type=int, help="time only this one of each case's, counting from 0")
    arguments = parser.parse_args()
    if arguments.input is not None:
        CHOSEN[0] = slice(arguments.input, arguments.input + 1)
    warnings.simplefilter("ignore")
    for circuit in 2 * [file_of(f"{HEAD}qubit[2] q; for int i in [0:1] {{ h q[i]; }}")]:
        run(circuit, 1)  # Imports belong to no case.
    for name in arguments.cases:
        cases[name](arguments.scale)


if __name__ == "__main__":
    main()
