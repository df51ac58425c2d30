"""<Z_j(t) Z_c> of a Heisenberg chain from its DMRG ground state, with bondchain or with TeNPy's TEBD.

`prepare` finds the ground state, and the same Trotter steps at a far larger cap, against which each error is
measured. Neither is timed. TeNPy conserves Sz, and is fastest with one BLAS thread at these sizes.

    python -m benchmarks.structure_factor prepare FILE
    python -m benchmarks.structure_factor bondchain FILE
    python -m benchmarks.structure_factor tenpy FILE
"""

import argparse
import pickle
import time
import warnings
from pathlib import Path

import numpy as np
import tenpy
from qiskit import QuantumCircuit
from threadpoolctl import threadpool_limits

import bondchain

STEP = 0.2


def model_of(count):
    return tenpy.XXZChain({"L": count, "Jxx": 1.0, "Jz": 1.0, "hz": 0.0})


def with_bondchain(ground, steps, cap, cutoff, **options):
    circuit = QuantumCircuit(count := ground.L)
    circuit.z(count // 2)
    for _ in range(steps):
        for first, angle in (0, STEP / 4), (1, STEP / 2), (0, STEP / 4):
            for gate in circuit.rxx, circuit.ryy, circuit.rzz:
                gate(angle, range(first, count - 1, 2), range(first + 1, count, 2))
        circuit.barrier()
    options |= {"start_state": ground, "bra": ground, "at_barriers": True, "cutoff": cutoff}
    result = bondchain.run(circuit, cap, progress=False, **options)
    print(result.timing)
    return result.series.matrix_elements


def with_tenpy(ground, steps, cap, cutoff):
    ket, rows = ground.copy(), []
    ket.apply_local_op(ground.L // 2, 2 * ground.sites[0].get_op("Sz"), unitary=True)
    truncation = {"chi_max": cap, "trunc_cut": cutoff**0.5, "svd_min": None}
    options = {"order": 2, "dt": STEP, "N_steps": 1, "trunc_params": truncation}
    engine = tenpy.TEBDEngine(ket, model_of(ground.L), options)
    for _ in range(steps):
        engine.run()
        rows.append(2 * tenpy.MPSEnvironment(ground, ket).expectation_value("Sz"))
    return np.array(rows)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("what", choices=["prepare", "bondchain", "tenpy"])
    parser.add_argument("file", type=Path)
    parser.add_argument("--spins", type=int, default=50)
    parser.add_argument("--steps", type=int, default=40)
    parser.add_argument("--max-bond", type=int, default=256)
    parser.add_argument("--cutoff", type=float, default=1e-14)
    parser.add_argument("--blas-threads", type=int, default=1)
    args = parser.parse_args()
    warnings.simplefilter("ignore")
    threadpool_limits(args.blas_threads)

    if args.what == "prepare":
        model = model_of(args.spins)
        ground = tenpy.MPS.from_lat_product_state(model.lat, [["up"], ["down"]])
        tenpy.algorithms.dmrg.run(ground, model, {"trunc_params": {"chi_max": 100, "svd_min": 1e-7}})
        converged = with_bondchain(ground, args.steps, 3 * args.max_bond, 1e-18, precision="double")
        args.file.write_bytes(pickle.dumps((ground, converged)))
        return
    ground, converged = pickle.loads(args.file.read_bytes())
    compute, began_s = with_tenpy if args.what == "tenpy" else with_bondchain, time.perf_counter()
    error = abs(compute(ground, len(converged), args.max_bond, args.cutoff) - converged).max()
    print(f"{args.what}: largest error {error:.2e} in {time.perf_counter() - began_s:.2f} s")


if __name__ == "__main__":
    main()
