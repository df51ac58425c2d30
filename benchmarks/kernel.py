"""Measure the gate kernel. Each command prints a Markdown table of medians and ranges.

kernel.py gates [--bonds 64 1024] [--threads 1 8]   one saturated gate, and what gate_cost_s says
kernel.py peers [--bonds 64] [--workload lab]       whole circuits on one core, each simulator in turn
kernel.py fidelity                                  truncated runs against a state vector and a plain SVD
"""

import argparse
import json
import math
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import peers
import workloads
from scipy.stats import unitary_group

from bondchain.mps.cost import gate_cost_s
from bondchain.mps.gate import Truncation, apply_gate, single_threaded
from bondchain.mps.site import Site, zero_site
from bondchain.mps.tensor import BlockTensor
from bondchain.mps.update import update

# Qubits and layers for each cap, so that most of the time goes to gates at the cap.
SIZES = {
    2: (100, 100),
    4: (100, 100),
    8: (100, 100),
    16: (100, 100),
    64: (40, 40),
    128: (30, 26),
    256: (26, 20),
}
LARGE_SIZES = {512: (26, 20), 1024: (26, 20)}  # Only if asked for.
FIDELITY_CASES = [  # Flat, decaying and degenerate spectra, at the cap and below it.
    ("lab", 12, 32, 1e-14),
    ("lab", 16, 128, 1e-14),
    ("ising", 60, 32, 1e-14),
    ("ising", 20, 256, 1e-14),
    ("ising", 20, 256, 1e-24),
    ("heisenberg", 60, 32, 1e-14),
    ("heisenberg", 30, 256, 1e-10),
    ("heisenberg", 30, 256, 0.0),
    ("fsim", 14, 64, 1e-14),
    ("fsim", 14, 256, 1e-14),
    ("hotspot", 60, 256, 1e-10),
]


def row(*cells):
    print("|", " | ".join(map(str, cells)), "|", flush=True)


def heading(*cells):
    row(*cells)
    row(*["---"] * len(cells))


def spread(values):
    good = [value for value in values if not math.isnan(value)]
    figures = f"{np.median(good):.4g} ({min(good):.4g}-{max(good):.4g})" if good else ""
    return figures + (f" {len(values) - len(good)} crashed" if len(good) < len(values) else "")


def saturated_gate(bond, rng):
    schmidt = np.exp(-2 * np.arange(bond) / bond)
    tensors = rng.normal(size=(2, bond, 2, 2 * bond)).view(complex) / (4 * bond) ** 0.5
    sites = [
        Site(index, BlockTensor.from_dense(tensor), schmidt / np.linalg.norm(schmidt))
        for index, tensor in enumerate(tensors)
    ]
    return *sites, unitary_group.rvs(4, 1, rng), 0, Truncation(bond)


def gates(options):
    heading("bond", "threads", "ms", "model, ms", "same bits")
    for bond in options.bonds or [2, 16, 64, 128, 256, 1024]:
        gate, first = saturated_gate(bond, np.random.default_rng()), None
        for threads in options.threads:
            times_ms, end_s = [], time.monotonic() + 1
            while len(times_ms) < options.repeats or time.monotonic() < end_s:
                began_s = time.perf_counter()
                left, _ = apply_gate(*gate, threads)
                times_ms.append(1e3 * (time.perf_counter() - began_s))
            first = first or left
            is_same = np.array_equal(left.tensor, first.tensor)
            row(bond, threads, spread(times_ms), f"{1e3 * gate_cost_s(bond, bond):.4g}", is_same)


def compare_with_peers(options):
    def outcome(peer, circuit, bond):
        command = [sys.executable, peers.__file__, peer, str(circuit), str(bond)]
        command += ["--cutoff", options.cutoff] if options.cutoff else []
        done = subprocess.run(command, capture_output=True)
        return json.loads(done.stdout) if done.returncode == 0 else {"seconds": math.nan, "z": math.nan}

    def measure(bond):
        qubits, layers = (SIZES | LARGE_SIZES)[bond]
        layers = options.layers or layers
        times_s = {peer: [] for peer in ["bondchain", *options.peers]}
        gaps = dict.fromkeys(times_s, 0.0)  # The most that a peer's <Z> differs from ours.
        for seed in np.random.default_rng().integers(2**31, size=options.repeats).tolist():
            circuit = workloads.write(options.folder / f"{bond}.qasm", options.workload, qubits, layers, seed)
            outcomes = {peer: outcome(peer, circuit, bond) for peer in times_s}
            for peer, found in outcomes.items():
                times_s[peer].append(found["seconds"])
                gaps[peer] = np.fmax(
                    gaps[peer], abs(np.subtract(found["z"], outcomes["bondchain"]["z"])).max()
                )
        ours, theirs = times_s["bondchain"], [times_s[peer] for peer in times_s if "bondchain" not in peer]
        gains = np.fmin.reduce(theirs) / ours  # Against the fastest on each circuit.
        cells = [spread(times_s[peer]) + (f", Z ± {gap:.0e}" if gap else "") for peer, gap in gaps.items()]
        return bond, f"{qubits} × {layers}", *cells, spread(gains)

    heading("bond", "qubits × layers", "bondchain, s", *options.peers, "fastest peer / bondchain")
    with ThreadPoolExecutor(options.jobs) as pool:
        for cells in pool.map(measure, options.bonds or SIZES):
            row(*cells)


def apply_by_svd(left, right, matrix, layer, truncation):
    """The same update in plain NumPy."""
    tensors = left.tensor.dense(), right.tensor.dense()
    new = update(left.schmidt, *tensors, matrix, truncation.max_bond, truncation.cutoff)
    new_left = Site(left.index, BlockTensor.from_dense(new.left), left.schmidt)
    return new_left, Site(right.index, BlockTensor.from_dense(new.right), new.schmidt)


def fidelity(options):
    def outcome(apply):
        sites, state = [zero_site(site, bits) for site in range(n)], np.ones(1)
        for bond, matrix in blocks:
            sites[bond : bond + 2] = apply(*sites[bond : bond + 2], matrix, 0, Truncation(cap, cutoff))
        for site in sites:
            state = np.tensordot(state, site.tensor, 1)
        state = state.ravel() / np.linalg.norm(state)
        infidelity = np.linalg.norm(state - exact.ravel() * np.vdot(exact, state)) ** 2
        return f"{infidelity:.6g}", sum(len(site.schmidt) for site in sites[1:])

    heading("18 qubits", "layers", "cap", "cutoff", "1 - fidelity", "sum of bonds", "by SVD", "sum of bonds")
    for name, layers, cap, cutoff in FIDELITY_CASES:
        n, blocks = peers.load_blocks(workloads.write(options.folder / "circuit.qasm", name, 18, layers))
        _, bits, blocks = peers.conserved_charge(n, blocks)
        bits = "".join(map(str, bits))
        exact = np.eye(1, 2**n, int(bits, 2), dtype=complex)
        for bond, matrix in blocks:
            exact = matrix @ exact.reshape(2**bond, 4, -1)
        exact /= np.linalg.norm(exact)
        row(name, layers, cap, cutoff, *outcome(apply_gate), *outcome(apply_by_svd))


def main():
    commands = {"gates": gates, "peers": compare_with_peers, "fidelity": fidelity}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("command", choices=commands)
    parser.add_argument("--bonds", type=int, nargs="+", help=f"for `peers`, any of {[*SIZES, *LARGE_SIZES]}")
    parser.add_argument("--threads", type=int, nargs="+", default=[1])
    parser.add_argument("--workload", choices=workloads.NAMES, default="lab")
    parser.add_argument("--peers", choices=peers.PEERS, nargs="+", default=list(peers.PEERS)[2:])
    parser.add_argument(
        "--layers", type=int, help="for `peers`: small Trotter steps need more to fill a bond"
    )
    parser.add_argument("--cutoff", help="for `peers`, of bondchain and TeNPy; by default 1e-28")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--jobs", type=int, default=1, help="how many bonds `peers` measures side by side")
    with tempfile.TemporaryDirectory() as folder, single_threaded():
        options = parser.parse_args(namespace=argparse.Namespace(folder=Path(folder)))
        commands[options.command](options)


if __name__ == "__main__":
    main()
