"""What a gradient costs in runs of its circuit, and a whole optimisation beside qiskit-addon-aqc-tensor's.

    python -m benchmarks.gradients cost [--only NAME ...]
    python -m benchmarks.gradients ours|aqc shallow|deep [--iterations 60] [--within SECONDS]

The optimisation compresses 30 Trotter steps of a Heisenberg chain of 50 spins into 3 or 6. `aqc` needs a
Python with `qiskit-addon-aqc-tensor[quimb-jax]`, and no bondchain. If `--within` stops it, it says how far it
got. Give each command one core.
"""

import argparse
import time
import warnings
from functools import partial

import numpy as np
from qiskit import QuantumCircuit
from qiskit.circuit import ParameterVector
from qiskit.circuit.library import efficient_su2
from qiskit.quantum_info import SparsePauliOp
from scipy.optimize import minimize

COUNT = 50
DEPTHS = {"shallow": (3, 3.0, 64), "deep": (6, 4.5, 128)}  # The ansatz's steps, the time, and the cap.
BONDS = [*range(0, COUNT - 1, 2), *range(1, COUNT - 1, 2)]


def ansatz(steps, end):
    """And a point near Trotter's own."""
    circuit, names = QuantumCircuit(COUNT), ParameterVector("a", 5 * steps * len(BONDS))
    circuit.x(range(1, COUNT, 2))
    for number, i in enumerate(BONDS * steps):
        xx, yy, zz, left, right = names[5 * number : 5 * number + 5]
        circuit.rxx(xx, i, i + 1)
        circuit.ryy(yy, i, i + 1)
        circuit.rzz(zz, i, i + 1)
        circuit.rz(left, i)
        circuit.rz(right, i + 1)
    trotters = np.tile([end / steps / 2] * 3 + [0, 0], steps * len(BONDS))
    return circuit, trotters + np.random.default_rng(1).normal(0, 0.01, len(names))


def evolution(end, steps=30):
    circuit = QuantumCircuit(COUNT)
    circuit.x(range(1, COUNT, 2))
    for first, share in [(0, 0.5), *[(1, 1), (0, 1)] * (steps - 1), (1, 1), (0, 0.5)]:
        for turn in circuit.rxx, circuit.ryy, circuit.rzz:
            turn(share * end / steps / 2, range(first, COUNT - 1, 2), range(first + 1, COUNT, 2))
    return circuit


def our_target(end, cap):
    import bondchain

    return bondchain.run(evolution(end), cap, "Z0", keep_state=True, cutoff=1e-12, progress=False).state


def cases():
    """Each gives a circuit, a point, a cap, and an observable or a target."""
    energy = SparsePauliOp.from_sparse_list([(2 * p, [i, i + 1], 0.25) for i in BONDS for p in "XYZ"], COUNT)
    found = {}
    for name, (steps, end, cap) in DEPTHS.items():
        found[f"{name}-fidelity"] = lambda s=steps, e=end, c=cap: (*ansatz(s, e), c, our_target(e, c))
        found[f"{name}-energy"] = lambda s=steps, e=end, c=cap: (*ansatz(s, e), c, energy)

    def hardware(reps, cap):
        circuit = efficient_su2(COUNT, reps=reps)
        return circuit, np.random.default_rng(2).normal(0, 0.5, circuit.num_parameters), cap, energy

    return found | {
        "su2-3": partial(hardware, 3, 32),
        "su2-6": partial(hardware, 6, 64),
        "su2-40": partial(hardware, 40, 32),
    }


def least_time(work, repeats=3):
    times = []
    for _ in range(repeats):
        began = time.perf_counter()
        work()
        times.append(time.perf_counter() - began)
    return min(times)


def cost(names):
    import bondchain

    for name in names or cases():
        circuit, point, cap, goal = cases()[name]()
        is_mean, options = isinstance(goal, SparsePauliOp), {"parameters": point, "progress": False}
        reading = {"observables": goal} if is_mean else {"observables": "Z0", "bra": goal}
        run_s = least_time(partial(bondchain.run, circuit, cap, **reading, **options))
        own_s = least_time(partial(bondchain.gradient, circuit, cap, *[None][is_mean:], goal, **options))
        print(f"{name}: run {run_s:.3f} s, {len(point)} slopes {own_s:.3f} s, {own_s / run_s:.1f} runs")


def our_loss(circuit, end, cap):
    import bondchain

    target = our_target(end, cap)

    def loss(point):
        value, slopes = bondchain.gradient(circuit, cap, target=target, parameters=point, progress=False)
        return 1 - value, -slopes

    return loss


def aqc_loss(circuit, end, cap):
    from qiskit_addon_aqc_tensor.objective import MaximizeStateFidelity
    from qiskit_addon_aqc_tensor.simulation import tensornetwork_from_circuit
    from qiskit_addon_aqc_tensor.simulation.quimb import QuimbSimulator
    from quimb.tensor import CircuitMPS

    settings = QuimbSimulator(partial(CircuitMPS, max_bond=cap, cutoff=1e-12), autodiff_backend="jax")
    return MaximizeStateFidelity(
        tensornetwork_from_circuit(evolution(end), settings), circuit, settings
    ).loss_function


def optimise(who, depth, iterations, within_s):
    (steps, end, cap), began, ends = DEPTHS[depth], time.perf_counter(), []
    circuit, start = ansatz(steps, end)
    loss = {"ours": our_loss, "aqc": aqc_loss}[who](circuit, end, cap)
    ready_s = time.perf_counter() - began

    def timed(point):
        found = loss(point)
        ends.append(time.perf_counter() - began)
        print(f"{who} {depth}: gradient {len(ends)} at {ends[-1]:.1f} s, F = {1 - found[0]:.6f}", flush=True)
        if ends[-1] > within_s:
            raise SystemExit(f"{who} {depth}: stopped after {len(ends)} gradients in {ends[-1]:.1f} s")
        return found

    found = minimize(timed, start, jac=True, method="L-BFGS-B", options={"maxiter": iterations})
    print(
        f"{who} {depth}: F = {1 - found.fun:.6f}, {len(ends)} calls, {ends[-1]:.1f} s, set-up {ready_s:.1f}"
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("what", choices=["cost", "ours", "aqc"])
    parser.add_argument("depth", choices=DEPTHS, nargs="?", default="shallow")
    parser.add_argument("--only", nargs="+", choices=cases())
    parser.add_argument("--iterations", type=int, default=60)
    parser.add_argument("--within", type=float, default=np.inf)
    args = parser.parse_args()
    warnings.simplefilter("ignore")
    cost(args.only) if args.what == "cost" else optimise(args.what, args.depth, args.iterations, args.within)
