"""Try to fool the error bars, with the circuits of traps.py.

    python -m benchmarks.calibration.search --circuits 5000 [--first-seed N] [--only FAMILY ...]

Each circuit runs at two caps, beside its exact values. Of those with a bar, the worst is asked for
again, with a tolerance that it had missed, once for each trust. The search fails if

- a tolerance is met by a value that is off by more than the tolerance,
- a value is off by more than its bar, or
- a pessimistic fidelity is above 0.9, and further from the truth than the errors of the values allow.

The error estimates are scored too. Traps do fool those, which is no failure.
"""

import argparse
import math
import os
import sys
import tempfile
import warnings
import zlib
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, replace
from functools import partial, reduce
from pathlib import Path
from typing import Any

import numpy as np
from qiskit import QuantumCircuit

import bondchain
from benchmarks.calibration.exact import ORACLES, add_gates
from benchmarks.calibration.families import Gate, on_each
from benchmarks.calibration.scoring import NEGLIGIBLE
from benchmarks.calibration.traps import FAMILIES, HADAMARD, Trap, spread_evenly
from bondchain.readout.request import PauliString

MANY_ESTIMATES = 10
_TURNED = {"X": (1, "Z"), "Y": (-1, "Y"), "Z": (1, "X")}  # What a Hadamard gate makes of each letter.


@dataclass(frozen=True)
class Finding:
    """Of one circuit. The arrays leave out values whose error is negligible."""

    errors: np.ndarray
    bars: np.ndarray  # NaN where there is none.
    estimates: np.ndarray
    error_in_tolerances: float | None  # None unless a tolerance was met.
    is_fidelity_false: bool

    @property
    def error_in_bars(self) -> float:
        return float(np.nan_to_num(self.errors / self.bars).max(initial=0))

    @property
    def error_in_estimates(self) -> float:
        return float((self.errors / self.estimates).max(initial=0))

    @property
    def meets_falsely(self) -> bool:
        return (self.error_in_tolerances or 0) > 1

    @property
    def is_fooled(self) -> bool:
        return self.meets_falsely or self.error_in_bars > 1 or self.is_fidelity_false


def strings_of(trap: Trap) -> list[PauliString]:
    pairs = {(left, left + 1) for left in range(trap.qubits - 1)}
    pairs |= {tuple(sorted(pair)) for pair in trap.distant_pairs}
    letters = [p + q for p in "XYZ" for q in "XYZ"] if trap.oracle == "vector" else ["XX", "XY", "ZZ"]
    singles = [((qubit, letter),) for qubit in range(trap.qubits) for letter in "XYZ"]
    return singles + [tuple(zip(pair, two, strict=True)) for pair in sorted(pairs) for two in letters]


def text_of(string: PauliString, trap: Trap) -> str:
    factors = [(*(_TURNED[letter] if trap.is_turned else (1, letter)), qubit) for qubit, letter in string]
    sign = np.prod([sign for sign, _, _ in factors])
    return f"{sign} " + " ".join(f"{letter}{qubit}" for _, letter, qubit in factors)


def circuit_of(trap: Trap, gates: list[Gate], is_first: bool) -> QuantumCircuit:
    if trap.is_turned:
        turns = {count: reduce(np.kron, [HADAMARD] * count) for count in (1, 2)}
        gates = [(qubits, turns[len(qubits)] @ matrix @ turns[len(qubits)]) for qubits, matrix in gates]
        gates = on_each(range(trap.qubits * is_first), HADAMARD) + gates
    circuit = QuantumCircuit(trap.qubits)
    add_gates(circuit, gates)
    return circuit


def try_trap(family: str, seed: int, truncation: str | None = None, has_threshold: bool = False) -> Finding:
    rng = np.random.default_rng([seed, zlib.crc32(family.encode())])
    trap = FAMILIES[family](rng)
    strings, (oracle,) = strings_of(trap), ORACLES[trap.oracle](trap.qubits, [trap.gates])
    texts, exact = [text_of(string, trap) for string in strings], np.array(list(map(oracle, strings)))
    options: dict[str, Any] = {"progress": False, "keep_order": True} | trap.options
    options |= {"truncation": truncation} if truncation else {}
    if has_threshold:  # In every other circuit, the caps are then mere limits.
        options["threshold"] = spread_evenly(rng, 1e-9, 1e-2)
        trap = replace(trap, caps=(2**19, 2**20)) if seed % 2 else trap

    with tempfile.TemporaryDirectory() as folder, warnings.catch_warnings(action="ignore"):
        if trap.saved_after:
            first, state = circuit_of(trap, trap.gates[: trap.saved_after], True), Path(folder, "state")
            bondchain.run(first, trap.caps[0], "Z0", save_state=state, **options)
            options["start_state"] = state
            if trap.is_imported:
                tensors = [site.tensor.dense() for site in bondchain.State.load(state).sites]
                options["start_state"] = bondchain.State.from_arrays(tensors)
        circuit = circuit_of(trap, trap.gates[trap.saved_after :], not trap.saved_after)
        result = bondchain.run(circuit, trap.caps, texts, **options)
        errors = np.abs(result.values - exact)
        worst, error_in_tolerances = np.argmax(errors * (1e-6 + np.isfinite(result.errors))), None
        if errors[worst] > NEGLIGIBLE and not has_threshold:
            tolerance = errors[worst] * spread_evenly(rng, 0.03, 1)
            for trust in "bars", "estimate":
                climb = {"tolerance": tolerance, "trust": trust}
                again = bondchain.run(circuit, 2 * trap.caps[1], texts[worst], **climb, **options)
                if again.tolerance_met:
                    miss = abs(again.values[0] - exact[worst]) / tolerance
                    error_in_tolerances = max(miss, error_in_tolerances or 0)

    least_infidelity = (errors.max() / 2) ** 2  # No two states that differ so in a Pauli string overlap more.
    is_fidelity_false = result.fidelity_pessimistic > max(0.9, 1 - least_infidelity / 2 + 1e-9)
    counts = errors > NEGLIGIBLE
    return Finding(
        errors[counts],
        result.errors[counts],
        result.estimated_errors[counts],
        error_in_tolerances,
        is_fidelity_false,
    )


def report(family: str, findings: dict[int, Finding]) -> bool:
    """Print the family's row, and say whether it passed."""
    errors = np.concatenate([each.errors for each in findings.values()])
    bars = np.concatenate([each.bars for each in findings.values()])
    widths = (bars / errors)[np.isfinite(bars)]
    coverage, width = (np.mean(widths >= 1), np.median(widths)) if len(widths) else (1, np.nan)
    fooled = [seed for seed, each in findings.items() if each.is_fooled]
    cells = [
        family.replace("_", " "),
        f"{len(findings):,}",
        f"{len(widths) / max(1, len(errors)):.0%}",
        f"{coverage:.1%}",
        f"{width:.1f}",
        f"{max(each.error_in_bars for each in findings.values()):.1f}",
        sum(each.error_in_bars > 1 for each in findings.values()),
        sum(each.error_in_tolerances is not None for each in findings.values()),
        sum(each.meets_falsely for each in findings.values()),
        sum(each.is_fidelity_false for each in findings.values()),
        " ".join(map(str, fooled[:8])),
        f"{np.mean(errors <= np.concatenate([each.estimates for each in findings.values()])):.1%}",
        f"{max(each.error_in_estimates for each in findings.values()):,.1f}",
        sum(each.error_in_estimates > MANY_ESTIMATES for each in findings.values()),
    ]
    print("|", " | ".join(map(str, cells)), "|", flush=True)
    return not fooled


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--circuits", type=int, default=5000, help="shared evenly among the families")
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--only", nargs="+", choices=FAMILIES, default=list(FAMILIES))
    parser.add_argument(
        "--truncation", choices=["plain", "compensated"], help="by default, the release's own"
    )
    parser.add_argument(
        "--thresholds", action="store_true", help="draw one for each circuit, and no tolerance"
    )
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    options = parser.parse_args()
    seeds = range(options.first_seed, options.first_seed + math.ceil(options.circuits / len(options.only)))
    print(
        "| Family | Circuits | Values given a bar | Covered | Median bar ÷ error | Worst miss, in bars "
        "| Circuits outside a bar | Tolerances met | Met falsely | False fidelities "
        "| Seeds that fooled it | Covered by estimates | Worst miss, in estimates "
        "| Circuits off by ten estimates |"
    )
    print("|---" * 14 + "|")
    with ProcessPoolExecutor(options.jobs) as pool:
        attempt = partial(try_trap, truncation=options.truncation, has_threshold=options.thresholds)
        begun = {family: pool.map(attempt, [family] * len(seeds), seeds) for family in options.only}
        passed = [report(family, dict(zip(seeds, found, strict=True))) for family, found in begun.items()]
    sys.exit(not all(passed))


if __name__ == "__main__":
    main()
