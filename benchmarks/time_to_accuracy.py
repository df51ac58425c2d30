"""How soon each simulator reaches a given accuracy on one core.

    python -m benchmarks.time_to_accuracy [--seed 1] [--most-s 40] [--only kicked_ising]

Each simulator has a few settings. With each it climbs through caps that grow by a factor of 1.41, or through
thresholds, until it has reached ERROR or a run has taken `--most-s`. The error is the worst of every <Z>,
against a state vector. A cell has the seconds of the gates of the one run that would just reach that error,
interpolated between two runs, with the best of its settings. Each climb has a core of its own.
"""

import argparse
import os
import warnings
from concurrent.futures import ProcessPoolExecutor
from itertools import product
from typing import NamedTuple

import numpy as np
from threadpoolctl import threadpool_limits

from benchmarks.calibration.families import bricks, hop, random_turn, turn
from benchmarks.peers import PEERS

QUBITS, ERROR = 22, 1e-3
CUTOFFS = 1e-14, 1e-7  # Of a gate's discarded weight. The second saves time where the cap does not yet bind.
METHODS = {
    "bondchain": ("bondchain", "bondchain-compensated"),
    "Aer": ("aer-default",),  # Its LAPACK mode fails from bond 128 on, and may crash.
    "quimb": ("quimb", "quimb-eig"),
    "TeNPy": ("tenpy", "tenpy-qr"),
}

Blocks = list[tuple[int, np.ndarray]]  # As peers.py takes them.


def kicked_ising(rng: np.random.Generator) -> Blocks:
    kick = turn(Z=rng.uniform(0.2, 0.5)) @ turn(X=rng.uniform(0.5, 0.8))
    coupling = turn(ZZ=rng.uniform(0.6, 1.0))
    return [(i, coupling if i % 2 else coupling @ np.kron(kick, kick)) for i, _ in bricks(QUBITS)] * 24


def one_random_gate(rng: np.random.Generator) -> Blocks:
    matrix = turn(**{left + right: rng.normal(0, 0.2) for left in "IXYZ" for right in "XYZ"})
    return [(i, matrix) for i, _ in bricks(QUBITS)] * 32


def heisenberg(rng: np.random.Generator) -> Blocks:
    """From the Néel state, which the first layer prepares. Sz is conserved."""
    angle = rng.uniform(0.22, 0.28)
    matrix = hop(angle, ZZ=angle)
    blocks = [(i, matrix) for i, _ in bricks(QUBITS)] * 28
    return [(i, matrix[:, [1, 0, 3, 2]]) for i, _ in blocks[: QUBITS // 2]] + blocks[QUBITS // 2 :]


def parity_quench(rng: np.random.Generator) -> Blocks:
    """An Ising chain with further couplings, which conserves only the parity."""
    matrix = turn(XX=rng.uniform(0.5, 0.6), ZZ=rng.uniform(0.1, 0.2), ZI=0.3, IZ=0.3)
    return [(i, matrix) for i, _ in bricks(QUBITS)] * 38


def random_layers(rng: np.random.Generator) -> Blocks:
    terms = " ".join(left + right for left in "IXYZ" for right in "XYZ")
    return [(i, random_turn(rng, 0.3, terms)) for i, _ in bricks(QUBITS) * 23]


_BUILDERS = kicked_ising, one_random_gate, heisenberg, parity_quench, random_layers
CIRCUITS = {build.__name__: build for build in _BUILDERS}


def exact_z(blocks: Blocks) -> np.ndarray:
    state = np.eye(1, 2**QUBITS, dtype=complex)
    with threadpool_limits(1):
        for i, matrix in blocks:
            state = np.moveaxis(np.tensordot(matrix, state.reshape(2**i, 4, -1), (1, 1)), 0, 1).ravel()
    return np.array([(abs(state) ** 2).reshape(2**i, 2, -1).sum((0, 2)) @ [1, -1] for i in range(QUBITS)])


class Run(NamedTuple):
    gates_s: float
    error: float


def time_to_error(method: str, cutoff: float, blocks: Blocks, exact: np.ndarray, most_s: float) -> Run:
    """If a run has taken too long, that run: its error says that the time is only a lower limit."""
    warnings.simplefilter("ignore")
    PEERS[method](QUBITS, blocks[: 2 * QUBITS], 8)  # This loads its libraries.
    runs: list[Run] = []
    with threadpool_limits(1):
        for step in range(15):
            cap, more = round(2 ** (4 + step / 2)), {}
            if method.startswith("bondchain"):
                cap, more = 2**20, {"threshold": 1e-2 / 4**step}
            gates_s, z = PEERS[method](QUBITS, blocks, cap, cutoff=cutoff, **more)
            runs.append(Run(gates_s, float(abs(np.array(list(z)) - exact).max())))
            has_stalled = len(runs) > 2 and runs[-1].error == runs[-3].error
            if gates_s > most_s or runs[-1].error < ERROR or has_stalled:
                break
    if runs[-1].error > ERROR or len(runs) == 1:
        return runs[-1]._replace(gates_s=np.inf) if has_stalled else runs[-1]
    (log_s, log_error), (last_s, last_error) = np.log(runs[-2:])
    return Run(float(np.exp(np.interp(np.log(ERROR), [last_error, log_error], [last_s, log_s]))), ERROR)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seed", type=int, default=1, help="another one gives new circuits")
    parser.add_argument("--most-s", type=float, default=40)
    parser.add_argument("--only", nargs="+", choices=CIRCUITS, default=list(CIRCUITS))
    parser.add_argument("--simulators", nargs="+", choices=METHODS, default=list(METHODS), help="ours first")
    options = parser.parse_args()
    os.environ |= {f"{library}_NUM_THREADS": "1" for library in ("OMP", "NUMBA", "RAYON")}
    circuits = {name: CIRCUITS[name](np.random.default_rng(options.seed)) for name in options.only}
    print("| Circuit |", " | ".join(options.simulators), "| Times sooner than the best other |")
    print("|---" * (2 + len(options.simulators)) + "|")
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        answers = dict(zip(circuits, pool.map(exact_z, circuits.values()), strict=True))
        climbs = {
            (name, simulator): [
                pool.submit(time_to_error, method, cutoff, blocks, answers[name], options.most_s)
                for method, cutoff in product(
                    METHODS[simulator], CUTOFFS[: 1 if simulator == "bondchain" else 2]
                )
            ]
            for name, blocks in circuits.items()
            for simulator in options.simulators
        }
        for name in circuits:
            ours, *others = best = [
                min(each.result() for each in climbs[name, own]) for own in options.simulators
            ]
            cells = [f"{'> ' * (run.error > ERROR)}{run.gates_s:.3g}" for run in best]
            gain = min(others, default=ours).gates_s / ours.gates_s
            print(f"| {name} |", " | ".join(cells), f"| {gain:.1f} |", flush=True)


if __name__ == "__main__":
    main()
