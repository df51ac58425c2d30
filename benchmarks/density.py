"""The density method: its time to a given error, its peers', and how often its estimates hold.

    python -m benchmarks.density speed [--only NAME ...]
    python -m benchmarks.density trajectories [--shots 40]
    python -m benchmarks.density paulis [--terms 10000 100000]
    python -m benchmarks.density coverage [--only FAMILY ...] [--seeds 5] [--qubits 10]

`speed` doubles the cap until every value is within its error. That run's time includes its estimates. The two
peers give Z in the middle of the 60 kicked qubits. `paulis` needs a Python with pauli-prop and Aer, and no
bondchain. Give each command one core.
"""

import argparse
import time
import warnings

import numpy as np

from benchmarks import noisy_circuits as noisy

CAPS = 16, 32, 64


def timed(work, *arguments, **options):
    began = time.perf_counter()
    return work(*arguments, **options), time.perf_counter() - began


def by_density(circuit, cap, texts):
    import bondchain

    return bondchain.run(circuit, cap, texts, method="density", threads=1, progress=False)


def speed(names):
    by_density(noisy.xxz(2, 1), 4, "Z0")  # For the imports.
    for name in names or [*noisy.LARGE, "kicks-60-Z"]:
        make, words, exact, within = noisy.LARGE[name.removesuffix("-Z")]
        count, circuit = 1 if name.endswith("-Z") else 3, make()
        for cap in 8, *CAPS, 128:
            result, seconds = timed(
                by_density, circuit, cap, noisy.observables(words, circuit.num_qubits // 2)[:count]
            )
            if (error := abs(result.values - exact[:count]).max()) <= within:
                break
        print(
            f"{name}: cap {cap}, {seconds:.2f} s, off by {error:.1e} of {result.estimated_errors.max():.1e}"
        )
        assert error <= within


def trajectories(shots):
    """At cap 32, compensated, the least that leaves a bias under 1%. The time is scaled by the variance."""
    import bondchain

    make, _, _, within = noisy.LARGE["kicks-60"]
    options = {"truncation": "compensated", "seed": 1, "threads": 1, "progress": False}
    result, seconds = timed(bondchain.run, make(), 32, "Z30", shots=shots, **options)
    scaled = seconds * (result.errors[0] / within) ** 2
    print(f"shots: {result.values[0]:.3f} ± {result.errors[0]:.3f} in {seconds:.1f} s, so {scaled:.0f} s")


def paulis(term_counts):
    from pauli_prop import propagate_through_circuit
    from qiskit.quantum_info import SparsePauliOp, pauli_basis
    from qiskit_aer.noise import PauliLindbladError

    make, _, (exact, *_), _ = noisy.LARGE["kicks-60"]
    given, error = (
        make(),
        PauliLindbladError(pauli_basis(2)[1:], [-np.log(0.99) / 16] * 15),
    )  # The same channel.
    circuit, z = given.copy_empty_like(), SparsePauliOp.from_sparse_list([("Z", [30], 1)], 60)
    for item in given.data:
        circuit.append(error if item.name == "quantum_channel" else item.operation, item.qubits)
    for terms in term_counts:
        (found, _), seconds = timed(propagate_through_circuit, z, circuit, terms, 1e-9, "h")
        value = found.coeffs[~found.paulis.x.any(axis=1)].sum().real
        print(f"pauli-prop: {terms:,} terms, {seconds:.1f} s, error {abs(value - exact):.1e}", flush=True)


def coverage(names, seeds, count):
    """The errors that are only rounding are left out of the ratio, but not out of the share."""
    texts = [text for first in (0, count // 2 - 1) for text in noisy.observables("Z X ZZ XY", first)]
    for name in names or noisy.HELD_OUT:
        errors, estimates = [], []
        for seed in range(100, 100 + seeds):
            circuit = (noisy.FITTED | noisy.HELD_OUT)[name](count, np.random.default_rng(seed))
            exact, rungs = noisy.exact_means(circuit, texts), by_density(circuit, CAPS, texts).ladder
            errors.append([abs(rung.values - exact) for rung in rungs])
            estimates.append([rung.estimated_errors for rung in rungs])
        holds, is_cut = np.less_equal(errors, estimates), np.greater(errors, 1e-6)
        ratio = np.median(np.array(estimates)[is_cut] / np.array(errors)[is_cut])
        by_cap = ", ".join(f"{share:.0%}" for share in holds.mean(axis=(0, 2)))
        print(
            f"{name}: {holds.mean():.1%} of {holds.size} ({by_cap}); {is_cut.sum()} cut, ratio {ratio:.0f}",
            flush=True,
        )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("what", choices=["speed", "trajectories", "paulis", "coverage"])
    parser.add_argument("--only", nargs="+")
    parser.add_argument("--shots", type=int, default=40)
    parser.add_argument("--terms", type=int, nargs="+", default=[10**4, 10**5])
    parser.add_argument("--seeds", type=int, default=5)
    parser.add_argument("--qubits", type=int, default=10)
    args = parser.parse_args()
    warnings.simplefilter("ignore")
    {
        "speed": lambda: speed(args.only),
        "trajectories": lambda: trajectories(args.shots),
        "paulis": lambda: paulis(args.terms),
        "coverage": lambda: coverage(args.only, args.seeds, args.qubits),
    }[args.what]()
