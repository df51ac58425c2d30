"""Plain against compensated truncation, at the same cap and against exact answers.

    python -m benchmarks.truncation [--only FAMILY ...] [--caps 16 64] [--jobs N]

The circuits are the families of calibration/, and those below. Each cell is the error of plain truncation
over that of compensated, so more than 1 is a gain. A chain that fits into a state vector also has the errors
of its entropies, of its samples (their total variation distance) and of its amplitudes (its infidelity). The
last column holds the compensated run's estimate of its infidelity against the truth, and then the plain
run's.
"""

import argparse
import os
import tempfile
import warnings
import zlib
from concurrent.futures import ProcessPoolExecutor
from functools import partial, reduce
from pathlib import Path

import numpy as np
from qiskit import QuantumCircuit
from qiskit_aer import AerSimulator

import bondchain
from benchmarks.calibration.__main__ import SETS
from benchmarks.calibration.collect import exact_series, request_for
from benchmarks.calibration.exact import add_gates
from benchmarks.calibration.families import (
    Family,
    Random,
    Steps,
    bricks,
    neel,
    on_each,
    repeat,
    trotter,
    turn,
)
from bondchain.mps.gate import RULES
from bondchain.reference.state import load_state

KINDS = "local", "string", "sum"  # As calibration/collect.py names its observables.
NEGLIGIBLE = 1e-7  # Errors that are both smaller are not compared.


def heavy_hex_patch(n: int, rng: Random) -> Steps:
    """Two heavy hexagons: two rows of nine qubits, and three that join them."""
    edges = [(i, i + 1) for i in (*range(8), *range(12, 20))]
    edges += [(0, 9), (9, 12), (4, 10), (10, 16), (8, 11), (11, 20)]
    return trotter([], 14, edges, turn(ZZ=-np.pi / 2), on_each(range(n), turn(X=rng.uniform(0.5, 0.7))))


def kicks_4000_layers(n: int, rng: Random) -> Steps:
    return trotter([], 2000, bricks(n), turn(ZZ=0.9), on_each(range(n), turn(X=0.5, Z=0.2)))


def heating_4000_layers(n: int, rng: Random) -> Steps:
    return trotter([], 2000, bricks(n), turn(ZZ=1.6), on_each(range(n), turn(X=1.4, Z=0.6)))


def tilted_4000_layers(n: int, rng: Random) -> Steps:
    return trotter([], 2000, bricks(n), turn(ZZ=0.2, XI=0.09, IX=0.09, ZI=0.08, IZ=0.08))


def localised_4000_layers(n: int, rng: Random) -> Steps:
    fields = rng.uniform(-0.4, 0.4, n)
    step = [((a, b), turn(XX=0.1, YY=0.1, ZZ=0.1, ZI=fields[a], IZ=fields[b])) for a, b in bricks(n)]
    return repeat(neel(n), 2000, step)


_LONG = kicks_4000_layers, heating_4000_layers, tilted_4000_layers, localised_4000_layers
FAMILIES = {name: each for name, each in (SETS["held-out"] | SETS["tuning"]).items() if "cutoff" not in name}
FAMILIES["heavy_hex_patch"] = Family(heavy_hex_patch, 21, "vector", ())
FAMILIES |= {build.__name__: Family(build, 16, "vector", ()) for build in _LONG}


def exact_vector(circuit: QuantumCircuit) -> np.ndarray:
    """With an axis for each qubit, qubit 0 first."""
    saving = circuit.copy()
    saving.save_statevector()
    found = AerSimulator(method="statevector", max_parallel_threads=1).run(saving).result()
    return np.asarray(found.get_statevector()).reshape([2] * circuit.num_qubits).T


def entropies_of(vector: np.ndarray) -> np.ndarray:
    entropies = []
    for count in range(1, vector.ndim):
        matrix = vector.reshape(2**count, -1)
        matrix = matrix if 2 * count <= vector.ndim else matrix.T
        weights = np.linalg.eigvalsh(matrix @ matrix.conj().T).clip(1e-300)
        entropies.append(-weights @ np.log2(weights))
    return np.array(entropies)


def saved_vector(folder: Path, order: tuple[int, ...]) -> np.ndarray:
    tensors = [site.tensor.dense().astype(complex) for site in load_state(folder)]
    join, half = partial(np.tensordot, axes=1), len(tensors) // 2
    vector = join(reduce(join, tensors[:half]), reduce(join, tensors[half:])).reshape([2] * len(tensors))
    return vector.transpose(np.argsort(order or range(len(tensors)))) / np.linalg.norm(vector)


def rms(errors: np.ndarray) -> float:
    return float(np.sqrt(np.mean(np.square(errors)))) if len(errors) else 0.0


def compare(name: str, caps: list[int]) -> list[str]:
    """A row of the table for each cap."""
    family, rng = FAMILIES[name], np.random.default_rng([1000, zlib.crc32(name.encode())])
    gates = [gate for step in family.build(family.qubits, rng) for gate in step]
    circuit, request = QuantumCircuit(family.qubits), request_for(family, rng)
    add_gates(circuit, gates)
    truth = {key: series[-1] for key, series in exact_series(family, [gates], request)[0].items()}
    vector = exact_vector(circuit) if family.oracle == "vector" else None
    entropies = None if vector is None else entropies_of(vector)

    def errors_of(cap: int, rule: str, folder: Path) -> tuple[list[float], bondchain.Result]:
        more = {} if vector is None else {"save_state": folder, "entropies": True}
        with warnings.catch_warnings(action="ignore"):
            result = bondchain.run(circuit, cap, request.observables, truncation=rule, progress=False, **more)
        off = {key: result.observables[key] - value for key, value in truth.items()}
        errors = [rms(np.array([off[key] for key in off if key.startswith(kind)])) for kind in KINDS]
        if vector is not None:
            found = saved_vector(folder, result.qubit_order)
            errors += [rms(result.entropies - entropies), np.sum(abs(abs(found) ** 2 - abs(vector) ** 2)) / 2]
            errors += [1 - abs(np.vdot(found, vector)) ** 2]
        return errors, result

    rows = []
    for cap in caps:
        with tempfile.TemporaryDirectory() as folder:
            (plain, of_plain), (ours, of_ours) = (errors_of(cap, rule, Path(folder, rule)) for rule in RULES)
        gains = [f"{a / b:.2f}" if min(a, b) > NEGLIGIBLE else "" for a, b in zip(plain, ours, strict=True)]
        cells = [name, cap, f"{plain[0] or plain[2]:.1e}", *gains, *[""] * (6 - len(gains))]
        cells.append(f"{of_ours.truncation_error / max(of_plain.truncation_error, 1e-300):.2f}")
        estimates = (1 - of_ours.fidelity_estimate, ours[-1]), (1 - of_plain.fidelity_estimate, plain[-1])
        cells.append(", ".join(f"{a / b:.2f}" for a, b in estimates) if cells[-2] else "")
        rows.append("| " + " | ".join(map(str, cells)) + " |")
    return rows


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--only", nargs="+", choices=FAMILIES, default=list(FAMILIES), metavar="FAMILY")
    parser.add_argument("--caps", nargs="+", type=int, default=[16, 64])
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    options = parser.parse_args()
    print(
        "| Family | Cap | Plain error | Local values | Strings | Sums | Entropies | Samples | Amplitudes "
        "| Loss, compensated ÷ plain | Estimated ÷ true infidelity |"
    )
    print("|---" * 11 + "|")
    with ProcessPoolExecutor(options.jobs) as pool:
        for rows in pool.map(partial(compare, caps=options.caps), options.only):
            print(*rows, sep="\n", flush=True)


if __name__ == "__main__":
    main()
