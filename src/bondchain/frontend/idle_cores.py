"""Telling the user that a circuit cannot keep the cores busy that it was given, and why."""

import numpy as np

from bondchain.mps.cost import gate_cost_s, speedup
from bondchain.results.result import Result

LEAST_USED_SHARE = 0.5  # Of the cores. A run that can use more of them is not worth a word,
LEAST_PATH_S = 0.1  # and nor is one whose longest chain of gates takes less time.


def why_cores_idled(result: Result, node_count: int, threads: int) -> str:
    """Empty unless the circuit itself is the cause. `threads` are those of each node."""
    timing, cores = result.timing, node_count * threads
    if result.members or result.trajectory_count > 1 or timing.critical_path_s <= LEAST_PATH_S:
        return ""
    bond = float(max(result.bond_dimensions, default=1))
    at_once = timing.kernel_cpu_s / timing.critical_path_s
    usable = at_once * float(speedup(np.array(gate_cost_s(bond, bond)), threads))
    if usable >= LEAST_USED_SHARE * cores:
        return ""
    return (
        f"This circuit can use only about {usable:.0f} of the {cores} cores. Its gates wait for each other, "
        f"so that {at_once:.1f} run at once. {_cause(result)}"
    )


def _cause(result: Result) -> str:
    at_once, most_at_once = result.gate_count / result.depth, result.held_count // 2
    if 2 * result.timing.kernel_cpu_s < at_once * result.timing.critical_path_s:
        return "Nearly all the work is on the few bonds that are largest."
    if 2 * at_once > most_at_once:
        return f"A chain of {result.held_count} qubits has room for no more than {most_at_once}."
    if result.trajectory_count:
        return "The gates of a dynamic circuit keep their order, and each outcome passes along the chain."
    if 2 * result.swap_count < result.gate_count:
        return "Few are side by side: if you can, write them in layers of pairs that do not overlap."
    cause = (
        "Most are swaps that bring distant qubits together. Those run side by side if the gates commute, "
        "or are written in layers of pairs that do not overlap"
    )
    if result.settings.request.needs_given_order:
        cause += (
            ", and if the qubits may change their order, which entropies, spectra and --keep-order forbid"
        )
    return f"{cause}."
