"""Time and memory of three jobs whose data is large, and whose gates are cheap.

    wide     100 layers on 15,000 qubits
    series   4,000 layers on 1,500 qubits, with 1,500 values read after each
    angles   30 million gates, each with its own angle

    python -m benchmarks.large_data wide series angles --scales 0.01 0.1

A scale shrinks the qubits of the first, and the layers of the others. In every circuit one excitation hops
along the chain, so bond 2 is exact, and the answer is known. It times the bondchain beside the Python that
runs it, so it can time another checkout. The peak is that of the largest process.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import numpy as np
import psutil

SIZES = {"wide": (15_000, 100), "series": (1500, 4000), "angles": (1500, 40_000)}  # Qubits and layers.
TOLERANCE = 1e-6


def layers_of(qubit_count: int, layer_count: int) -> Iterator[tuple[np.ndarray, np.ndarray]]:
    """The bonds of each layer, and their angles."""
    rng = np.random.default_rng(7)
    for layer in range(layer_count):
        bonds = np.arange(layer % 2, qubit_count - 1, 2)
        yield bonds, rng.uniform(0.1, 1, len(bonds)).round(10)


def write_circuit(path: Path, qubit_count: int, layer_count: int) -> None:
    with path.open("w") as file:
        file.write('OPENQASM 2.0;\ninclude "qelib1.inc";\n')
        file.write("gate hop(t) a,b { rxx(t) a,b; s a; s b; rxx(t) a,b; sdg a; sdg b; }\n")
        file.write(f"qreg q[{qubit_count}];\nx q[{qubit_count // 2}];\n")
        for bonds, angles in layers_of(qubit_count, layer_count):
            gates = zip(bonds.tolist(), angles.tolist(), strict=True)
            file.writelines(f"hop({angle}) q[{bond}],q[{bond + 1}];\n" for bond, angle in gates)


def exact_values(qubit_count: int, layer_count: int) -> np.ndarray:
    """<Z>[layer, qubit], from before the first layer to after the last."""
    state = np.zeros(qubit_count, complex)
    state[qubit_count // 2] = 1
    chances = [abs(state) ** 2]
    for bonds, angles in layers_of(qubit_count, layer_count):
        left, right, stay, hop = state[bonds], state[bonds + 1], np.cos(angles), -1j * np.sin(angles)
        state[bonds], state[bonds + 1] = stay * left + hop * right, hop * left + stay * right
        chances.append(abs(state) ** 2)
    return 1 - 2 * np.array(chances)


def measure(*command: object) -> str:
    began_s, peak_bytes = time.perf_counter(), 0
    with tempfile.TemporaryFile() as messages:
        child = psutil.Popen(list(map(str, command)), stdout=subprocess.DEVNULL, stderr=messages)
        while child.poll() is None:
            with suppress(psutil.Error):
                family = [child, *child.children(recursive=True)]
                peak_bytes = max(peak_bytes, *(each.memory_info().rss for each in family))
            time.sleep(0.2)
        if child.returncode:
            messages.seek(0)
            raise SystemExit(messages.read().decode()[-1000:])
    return f"{time.perf_counter() - began_s:.1f} s, peak {peak_bytes / 2**20:,.0f} MiB"


def run_case(case: str, circuit: Path, size: tuple[int, int], options: list[str]) -> str:
    out = circuit.with_name("out")
    options = ["--cutoff", "1e-24", *options] + ["--every-layers", "1"] * (case == "series")
    bondchain = Path(sys.executable).with_name("bondchain")
    figures = measure(bondchain, "run", circuit, "--max-bond", 2, "--out", out, *options)
    result, exact = json.loads(out.read_bytes()), exact_values(*size)
    by_name = (result["series"] or result)["observables"]
    found = np.array([by_name[f"Z{qubit}"] for qubit in range(size[0])]).T
    # The first point of a series lies before the X gate.
    found, expected = (found[1:], exact[1:]) if case == "series" else (found, exact[-1])
    error = abs(found - expected).max()
    assert error < TOLERANCE, f"{case}: the answer is off by {error:g}"
    return f"{figures}, output {out.stat().st_size / 1e6:,.1f} MB, error {error:.0e}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("cases", nargs="+", choices=SIZES)
    parser.add_argument("--scales", nargs="+", type=float, default=[0.1, 1.0])
    asked, run_options = parser.parse_known_args()
    for case in asked.cases:
        for scale in asked.scales:
            qubits, layers = SIZES[case]
            size = (round(scale * qubits), layers) if case == "wide" else (qubits, round(scale * layers))
            with tempfile.TemporaryDirectory() as folder:
                write_circuit(circuit := Path(folder, "circuit.qasm"), *size)
                figures = run_case(case, circuit, size, run_options)
            print(f"{case}, {size[0]:,} qubits, {size[1]:,} layers: {figures}", flush=True)


if __name__ == "__main__":
    main()
