"""How soon each simulator reaches a given accuracy on one core.

    python -m benchmarks.time_to_accuracy [--seed 1] [--most-s 4] [--only kicked_ising]

Each simulator climbs through caps that grow by a factor of 1.41, until it has reached the last of ERRORS or
a run has taken `--most-s`. The error is the root mean square over every <Z>, against a state vector. A cell
has the seconds of the gates of the one run that would just reach that error, interpolated between two caps,
and in brackets that cap. The climbs run side by side, each on a core of its own.
"""

import argparse
import os
import warnings
from concurrent.futures import ProcessPoolExecutor
from itertools import count
from typing import NamedTuple

import numpy as np
from threadpoolctl import threadpool_limits

from benchmarks.calibration.families import bricks, hop, turn
from benchmarks.peers import PEERS

QUBITS = 20
ERRORS = 1e-2, 1e-3, 1e-4
SIMULATORS = "bondchain", "bondchain-compensated", "aer-default", "quimb", "quimb-eig", "tenpy", "tenpy-qr"
CUTOFF = 1e-14  # Our default. Only TeNPy can be given the same.

Blocks = list[tuple[int, np.ndarray]]  # As peers.py takes them.


def kicked_ising(rng: np.random.Generator) -> Blocks:
    kick = turn(Z=rng.uniform(0.2, 0.5)) @ turn(X=rng.uniform(0.5, 0.8))
    coupling = turn(ZZ=rng.uniform(0.6, 1.0))
    return [(i, coupling if i % 2 else coupling @ np.kron(kick, kick)) for i, _ in bricks(QUBITS)] * 20


def one_random_gate(rng: np.random.Generator) -> Blocks:
    matrix = turn(**{left + right: rng.normal(0, 0.2) for left in "IXYZ" for right in "XYZ"})
    return [(i, matrix) for i, _ in bricks(QUBITS)] * 20


def heisenberg(rng: np.random.Generator) -> Blocks:
    """From the Néel state, which the first layer prepares. Sz is conserved."""
    angle = rng.uniform(0.22, 0.28)
    matrix = hop(angle, ZZ=angle)
    blocks = [(i, matrix) for i, _ in bricks(QUBITS)] * 16
    return [(i, matrix[:, [1, 0, 3, 2]]) for i, _ in blocks[: QUBITS // 2]] + blocks[QUBITS // 2 :]


CIRCUITS = {build.__name__: build for build in (kicked_ising, one_random_gate, heisenberg)}


def exact_z(blocks: Blocks) -> np.ndarray:
    state = np.eye(1, 2**QUBITS, dtype=complex)
    with threadpool_limits(1):
        for i, matrix in blocks:
            state = np.moveaxis(np.tensordot(matrix, state.reshape(2**i, 4, -1), (1, 1)), 0, 1).ravel()
    return np.array([(abs(state) ** 2).reshape(2**i, 2, -1).sum((0, 2)) @ [1, -1] for i in range(QUBITS)])


class Rung(NamedTuple):
    cap: float
    gates_s: float
    error: float


def climb(simulator: str, blocks: Blocks, exact: np.ndarray, most_s: float) -> list[Rung]:
    options = {"cutoff": CUTOFF} if simulator.startswith(("bondchain", "tenpy")) else {}
    warnings.simplefilter("ignore")
    PEERS[simulator](QUBITS, blocks, 8, **options)  # This loads its libraries.
    rungs: list[Rung] = []
    with threadpool_limits(1):
        for cap in (round(2 ** (step / 2)) for step in count(6)):
            gates_s, z = PEERS[simulator](QUBITS, blocks, cap, **options)
            rungs.append(Rung(cap, gates_s, float(np.sqrt(np.mean((np.array(list(z)) - exact) ** 2)))))
            if gates_s > most_s or rungs[-1].error < ERRORS[-1] or cap >= 2 ** (QUBITS // 2):
                break
    return rungs


def cell(rungs: list[Rung], error: float) -> str:
    """It counts from the cap after which the error stays below this."""
    above = [index for index, rung in enumerate(rungs) if rung.error > error]
    if not above:
        return f"< {rungs[0].gates_s:.2g}"
    if above[-1] == len(rungs) - 1:
        return f"> {rungs[-1].gates_s:.2g}"
    before, after = np.log(rungs[above[-1] : above[-1] + 2])
    found = Rung(*np.exp(before + (after - before) * (np.log(error) - before[-1]) / (after[-1] - before[-1])))
    return f"{found.gates_s:.2g} ({found.cap:.0f})"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seed", type=int, default=1, help="another one gives new circuits")
    parser.add_argument("--most-s", type=float, default=4)
    parser.add_argument("--only", nargs="+", choices=CIRCUITS, default=list(CIRCUITS))
    parser.add_argument("--simulators", nargs="+", choices=PEERS, default=SIMULATORS)
    options = parser.parse_args()
    os.environ |= {f"{library}_NUM_THREADS": "1" for library in ("OMP", "NUMBA", "RAYON")}
    circuits = {name: CIRCUITS[name](np.random.default_rng(options.seed)) for name in options.only}
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        answers = dict(zip(circuits, pool.map(exact_z, circuits.values()), strict=True))
        climbs = {
            name: [
                pool.submit(climb, each, blocks, answers[name], options.most_s) for each in options.simulators
            ]
            for name, blocks in circuits.items()
        }
        print("| Circuit | Error |", " | ".join(options.simulators), "|")
        print("|---" * (2 + len(options.simulators)) + "|")
        for name, found in climbs.items():
            for error in ERRORS:
                print(
                    f"| {name} | {error:g} |", " | ".join(cell(each.result(), error) for each in found), "|"
                )


if __name__ == "__main__":
    main()
