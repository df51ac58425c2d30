"""The gates' CPU time in whole jobs: bonds from 64 to 4,096, with no symmetry, with Z2 and with U(1).

    .venv/bin/python PATH/TO/gate_cpu.py [--seed 1] [--bonds 64 4096] [--symmetries Z2]
        [--width 0.1] [--precision double]

It uses only NumPy and the `bondchain` command beside this Python, so it can time any checkout from 0.2 on.
The circuits are random free fermions, and every <Z> is checked against its exact value. The nine jobs
up to bond 1,024 are the default. They take 500 to 1,500 seconds of CPU, on all the cores that there are.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

LAYERS = {64: 14, 256: 20, 1024: 24, 2048: 26, 4096: 29}  # They fill the bond, and truncate little.
QUBITS = {
    64: {"none": 2500, "Z2": 2500, "U(1)": 2500},
    256: {"none": 600, "Z2": 1000, "U(1)": 1500},
    1024: {"none": 64, "Z2": 100, "U(1)": 240},
    2048: {"none": 32, "Z2": 48, "U(1)": 80},
    4096: {"none": 30, "Z2": 32, "U(1)": 44},
}
LEAST_QUBITS = 26  # Fewer would not fill a bond of 1,024.
MOST_ERROR = 1e-3  # Truncation leaves up to 1e-4.


class Layer(NamedTuple):
    bonds: np.ndarray  # Each by its left qubit. The rest are angles.
    xx: np.ndarray
    yy: np.ndarray
    z: np.ndarray


def draw(rng: np.random.Generator, qubits: int, depth: int, symmetry: str) -> tuple[np.ndarray, list[Layer]]:
    """The angles that prepare the first state, and the layers. Only that state can break the gates' Z2."""
    tilts = np.pi * (np.arange(qubits) % 2) + (symmetry == "none") * rng.uniform(-0.6, 0.6, qubits)
    strength, yy_per_xx = (0.48, 1.0) if symmetry == "U(1)" else (0.6, 0.6)
    layers = []
    for index in range(depth):
        bonds = np.arange(index % 2, qubits - 1, 2)
        xx = strength * rng.uniform(0.9, 1.1, len(bonds))
        layers.append(Layer(bonds, xx, yy_per_xx * xx, rng.uniform(-0.4, 0.4, qubits)))
    return tilts, layers


def as_qasm(tilts: np.ndarray, layers: list[Layer]) -> str:
    lines = [
        'OPENQASM 2.0; include "qelib1.inc";',
        "gate ryy(t) a,b { sdg a; sdg b; rxx(t) a,b; s a; s b; }",
        f"qreg q[{len(tilts)}];",
    ]
    lines += [f"x q[{i}];" if t == np.pi else f"ry({t}) q[{i}];" for i, t in enumerate(tilts) if t]
    for layer in layers:
        for i, xx, yy in zip(layer.bonds, layer.xx, layer.yy, strict=True):
            lines.append(f"rxx({xx}) q[{i}],q[{i + 1}]; ryy({yy}) q[{i}],q[{i + 1}];")
        lines += [f"rz({angle}) q[{i}];" for i, angle in enumerate(layer.z)]
    return "\n".join(lines)


def evolved_majoranas(qubits: int, layers: list[Layer], span: int) -> np.ndarray:
    """Row a is Majorana operator a after the circuit, as a sum of a - span ... a + span before it."""
    band = np.zeros((2 * qubits, 2 * span + 1))
    band[:, span] = 1
    for layer in layers:
        turns = (
            (2 * layer.bonds + 1, 1, layer.xx),
            (2 * layer.bonds, 3, -layer.yy),
            (2 * np.arange(qubits), 1, layer.z),
        )
        for rows, step, angles in turns:
            cos, sin = np.cos(angles)[:, None], np.sin(angles)[:, None]
            first, second = band[rows], band[rows + step]
            band[rows] = cos * first - sin * np.roll(second, step, axis=1)
            band[rows + step] = cos * second + sin * np.roll(first, -step, axis=1)
    return band


def exact_z(tilts: np.ndarray, layers: list[Layer]) -> np.ndarray:
    """Each Z is the product of two Majoranas, p and q. In the first state, only those pairs of Majoranas
    have a value that make up a Z, or a string X Z ... Z X."""
    span = 2 * len(layers) + 4
    band = evolved_majoranas(len(tilts), layers, span)
    p, q = band[::2], np.roll(band[1::2], 1, axis=1)
    values, p_strings, q_strings = np.zeros((3, len(tilts)))
    for k in range(span):  # Through the qubits around each one, from the left.
        near = np.pad(tilts, span // 2)[k : k + len(tilts)]
        x, z = np.sin(near), np.cos(near)
        p_even, p_odd, q_even, q_odd = p[:, 2 * k], p[:, 2 * k + 1], q[:, 2 * k], q[:, 2 * k + 1]
        values += z * (p_even * q_odd - q_even * p_odd) + x * (p_strings * q_even - q_strings * p_even)
        p_strings, q_strings = z * p_strings + x * p_odd, z * q_strings + x * q_odd
    return values


def run(qasm: str, bond: int, precision: str) -> Any:
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "circuit.qasm").write_text(qasm)
        threads = len(os.sched_getaffinity(0))
        options = f"--max-bond {bond} --nodes 1 --threads {threads} --dir run --out result.json"
        options += f" --precision {precision}"
        command = [str(Path(sys.executable).with_name("bondchain")), "run", "circuit.qasm", *options.split()]
        done = subprocess.run(command, cwd=folder, capture_output=True, text=True, check=False)
        if done.returncode:
            sys.exit(done.stderr)
        return json.loads(Path(folder, "result.json").read_text())


def time_job(bond: int, symmetry: str, qubits: int, seed: int, precision: str) -> bool:
    """Prints one line. Returns whether the answers are right, and the job was of the kind that was meant."""
    tilts, layers = draw(np.random.default_rng([seed, bond, qubits]), qubits, LAYERS[bond], symmetry)
    result = run(as_qasm(tilts, layers), bond, precision)
    error = abs(np.array(list(result["observables"].values())) - exact_z(tilts, layers)).max()
    is_as_meant = max(result["bond_dimensions"]) == bond and result["symmetry"]["name"] == symmetry
    is_right, timing = bool(error < MOST_ERROR and is_as_meant), result["timing"]
    print(
        f"bond {bond:4} {symmetry:4} qubits {qubits:4} error {error:.1e} {'ok' if is_right else 'WRONG'}",
        f"gates_s {timing['gates_s']:5.1f} gate CPU s {timing['kernel_cpu_s']:.2f}",
        flush=True,
    )
    return is_right


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seed", type=int, default=1, help="another one gives new circuits")
    parser.add_argument("--bonds", type=int, nargs="+", choices=list(QUBITS), default=[64, 256, 1024])
    parser.add_argument("--symmetries", nargs="+", choices=list(QUBITS[64]), default=list(QUBITS[64]))
    parser.add_argument("--width", type=float, default=1.0, help="scales the numbers of qubits")
    parser.add_argument("--precision", default="auto", help="as for `bondchain run`")
    options = parser.parse_args()
    are_right = [
        time_job(
            bond, symmetry, max(LEAST_QUBITS, int(options.width * qubits)), options.seed, options.precision
        )
        for bond in options.bonds
        for symmetry, qubits in QUBITS[bond].items()
        if symmetry in options.symmetries
    ]
    sys.exit(not all(are_right))


if __name__ == "__main__":
    main()
