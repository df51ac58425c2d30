"""Each kind of reading of one saved state: from Python, from the command line, and on a shared cluster.

The state is that of a Néel quench, so it goes by blocks. Each row's answers must be equal in all three.
"""

import argparse
import os
import subprocess
import sys
import tempfile
import time
import warnings
from pathlib import Path

from qiskit import QuantumCircuit, qasm2

import bondchain
from bondchain.frontend.options import JOB_OPTIONS

FLAGS = {option.name: option.flag for option in JOB_OPTIONS} | {"observables": "--observe"}
ANSWERS = "correlations", "density_matrices", "charge_distributions", "matrix_elements", "samples"


def quench(count, steps, angle, is_peaked=False):
    """A peaked state is nearly all in |0...0>, but has a light branch with wide bonds."""
    circuit, middle = QuantumCircuit(count), count // 2
    if is_peaked:
        circuit.ry(0.025, middle)
        circuit.cx(middle, [middle + offset for offset in (-5, -3, -1, 2, 4, 6)])
    else:
        circuit.x(range(0, count, 2))
    for first in [0, 1] * steps:
        for gate in circuit.rxx, circuit.ryy, circuit.rzz:
            gate(angle, range(first, count - 1, 2), range(first + 1, count, 2))
    return circuit


def cases(count, bra):
    middle = count // 2
    return {
        "Z on every qubit": {},
        "with a bra": {"bra": bra},
        "a row of ZZ": {"correlations": [f"ZZ {middle} :"]},
        "a row of c+ c": {"observables": [f"c+{middle} c{other}" for other in range(count)]},
        "2 far qubits": {"density_matrices": [f"{count // 4} {3 * count // 4}"]},
        "2 pairs": {"density_matrices": [f"{middle - 5}-{middle - 4} {middle + 3}-{middle + 4}"]},
        "6 neighbours": {"density_matrices": [f"{middle - 3}-{middle + 2}"]},
        "a charge": {"charge_distributions": [str(middle)]},
        "10,000 shots": {"shots": 10_000, "seed": 1},
    }


def command(*words):
    words = [sys.executable, "-m", "bondchain.cli", *map(str, words)]
    return subprocess.run(words, check=True, capture_output=True, text=True).stdout


def timed(function, *arguments, **options):
    began_s = time.perf_counter()
    return function(*arguments, **options), time.perf_counter() - began_s


def compare(name, circuit, cap, options, server):
    here, here_s = timed(bondchain.run, circuit, cap, progress=False, **options)
    pairs = (
        (key, each) for key, own in options.items() for each in (own if isinstance(own, list) else [own])
    )
    words, out = [f"{FLAGS[key]}={each}" for key, each in pairs], circuit.with_suffix(".json")
    _, command_s = timed(command, "run", circuit, "--max-bond", cap, "--out", out, *words)
    there, there_s = timed(bondchain.run, circuit, cap, progress=False, **options, **server)
    for other in there, bondchain.load(out):
        for field in "observables", *(f"plain_{each}" for each in ANSWERS):
            assert getattr(here, field) == getattr(other, field), f"WRONG ANSWER in {field}"
    times_s = here.timing.reading_cpu_s, here_s, command_s, there_s
    print(f"{name:24}" + "".join(f"{each:10.2f}" for each in times_s), flush=True)
    return here


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--qubits", type=int, default=50)
    parser.add_argument("--max-bond", type=int, default=512)
    args = parser.parse_args()
    warnings.simplefilter("ignore")
    with tempfile.TemporaryDirectory() as scratch:
        folder, count, cap = Path(scratch), args.qubits, args.max_bond
        qasm2.dump(QuantumCircuit(count), empty := folder / "empty.qasm")
        for name, steps, angle in ("ket", 7, 0.8), ("bra", 7, 0.79), ("peaked", 8, 0.6):
            made = quench(count, steps, angle, is_peaked=name == "peaked")
            bondchain.run(made, cap, "Z0", save_state=folder / name, progress=False)
        _, overlap_s = timed(bondchain.overlap, folder / "bra", folder / "ket")
        print(f"bondchain.overlap of two folders: {overlap_s:.2f} s")
        threads = max(1, len(os.sched_getaffinity(0)) // 2)
        url = command("cluster", "up", "--dir", folder / "c", "--nodes", 2, "--threads", threads).split()[-1]
        try:
            server = {
                "server": url,
                "token": command("token", "create", "ada", "--dir", folder / "c").strip(),
            }
            print(
                f"{'seconds':24}" + "".join(f"{each:>10}" for each in ("CPU", "Python", "command", "cluster"))
            )
            for name, options in cases(count, folder / "bra").items():
                compare(name, empty, cap, options | {"start_state": folder / "ket"}, server)
            options = {"shots": 10**6, "seed": 1, "start_state": folder / "peaked"}
            result = compare("a million peaked shots", empty, cap, options, server)
            print(f"{len(set(result.plain_samples))} distinct, at bond {max(result.bond_dimensions)}")
        finally:
            command("cluster", "down", "--dir", folder / "c")


if __name__ == "__main__":
    main()
