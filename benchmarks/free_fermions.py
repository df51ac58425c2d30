"""The exact answer of the `hopping` and `echo` workloads, at any size.

    free_fermions.py NAME RESULT.json [--qubits 1500] [--layers N] [--seed 0]    prints the errors of <Z>

Read a qubit in |1> as a fermion. These gates move each fermion independently of the others, so it is enough
to follow one orbital for each: a column of amplitudes over the sites. The squares in a row add up to that
site's occupation.
"""

import argparse
import json
import random
from pathlib import Path

import numpy as np
from workloads import DEFAULT_LAYERS, FREE_FERMIONS


def exact_z(name: str, qubits: int, layers: int, seed: int) -> np.ndarray:
    """<Z> on every qubit after the workload's last layer."""
    orbitals = np.ascontiguousarray(np.eye(qubits, dtype=complex)[:, 1::2])  # The Néel state.
    for layer, hops in enumerate(FREE_FERMIONS[name](qubits, layers, random.Random(seed))):
        t, p = np.array(hops).reshape(-1, 2).T
        phase, stay, move = np.exp(0.5j * p), np.cos(t), -1j * np.sin(t)
        matrices = np.stack([phase**2 * stay, phase * move, phase * move, stay], axis=1).reshape(-1, 2, 2)
        pairs = orbitals[layer % 2 : layer % 2 + 2 * len(hops)].reshape(len(hops), 2, -1)
        pairs[:] = matrices @ pairs
    return 1 - 2 * np.sum(np.abs(orbitals) ** 2, axis=1)


def errors(observables: dict[str, float], exact: np.ndarray) -> dict[str, float]:
    found = np.array([observables[f"Z{qubit}"] for qubit in range(len(exact))])
    return {
        "worst_error": float(np.abs(found - exact).max()),
        "mean_error": float(np.abs(found - exact).mean()),
        "mean_size": float(np.abs(exact).mean()),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("name", choices=FREE_FERMIONS)
    parser.add_argument("result", type=Path)
    parser.add_argument("--qubits", type=int, default=1500)
    parser.add_argument("--layers", type=int)
    parser.add_argument("--seed", type=int, default=0)
    args = parser.parse_args()
    exact = exact_z(args.name, args.qubits, args.layers or DEFAULT_LAYERS[args.name], args.seed)
    print(json.dumps(errors(json.loads(args.result.read_text())["observables"], exact)))


if __name__ == "__main__":
    main()
