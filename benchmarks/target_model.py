"""The modelled time of the target's five jobs on 96 machines of 8 cores and on 24 of 32.

    .venv/bin/python -m benchmarks.target_model [--pace 1]      the table of docs/performance.md
    .venv/bin/python -m benchmarks.target_model --check         beside measured runs

The model is that of `bondchain plan` (planning/hardware.py), which forms groups as the balancer does.
Only the bonds come from elsewhere: the circuits are those of target_jobs.py, whose
exact Schmidt values are known in every layer. All gates are taken to be in double precision. Checkpoints of
large states, failures and any shortage of memory are left out.
"""

import argparse
from collections.abc import Callable
from functools import partial
from typing import NamedTuple

import numpy as np

from benchmarks.large_bonds import SYMMETRIES
from benchmarks.lending import quench_of
from benchmarks.quenches import Quench
from benchmarks.target_jobs import TARGET, bond_of, in_layers
from bondchain.mps.cost import fill_when_grown, speedup
from bondchain.planning.hardware import Hardware, gate_times, overlapped_s
from bondchain.protocol.placement.outlook import Outlook
from bondchain.schemas.link_speed import LinkSpeed

CLUSTERS, GBITS_PER_S = ((96, 8), (24, 32)), (1, 2, 10)
FILLS_AT_64 = {"none": 1.0, "Z2": 0.5, "U(1)": 0.26, "U(1)xU(1)": 0.128}
BAND_LAYERS = 6
GATES_PER_PAIR = 0.2  # Reading a pair of sites locally costs as much as this many gates on them.


class MeasuredRun(NamedTuple):
    quench: Callable[[], Quench]
    shape: tuple[int, int, float]  # Machines, the threads of each, and Gbit/s.
    cpu_s: float  # Of its gates, if they run whole.
    gates_s: float  # With groups.


# docs/performance.md has the commands. The last is a band of six layers at the cap, on separate machines.
MEASURED = {
    "H": MeasuredRun(partial(Quench, "hubbard", 52, 4096, 12), (32, 1, 1), 407, 26.9),
    "U": MeasuredRun(partial(quench_of, "hot_region", 4096, 10, 0), (16, 2, 2), 382, 29.1),
    "Z2": MeasuredRun(partial(Quench, "ising", 26, 2048, 4), (14, 2, 5), 503, 63.0),
    "cluster": MeasuredRun(TARGET["two_charges"].quench, (96, 8, 1.2), 6 * 15_000, 6 * 40.0),
}


def exact_outlook(quench: Quench) -> tuple[Outlook, np.ndarray]:
    """And the layers at the edges of its bands."""
    layers = in_layers(quench)
    edges = np.append(np.arange(0, len(layers), BAND_LAYERS), len(layers))
    bands = [layers[first : first + BAND_LAYERS] for first in edges[:-1]]
    gates = np.zeros((len(bands), quench.qubits - 1))
    for depth, layer in enumerate(layers):
        gates[depth // BAND_LAYERS, list({gate.left for gate in layer})] += 1
    dimensions = np.ones((len(edges), quench.qubits + 1))
    steps = ([gate for layer in band for gate in layer] for band in bands)
    dimensions[1:, 1:-1] = [list(map(bond_of, by_bond)) for by_bond in quench.modes_after_each(steps)]
    dimensions = np.minimum(dimensions, quench.bond)
    sides = np.sqrt(dimensions[:, :-1] * dimensions[:, 1:])
    fills = fill_when_grown(FILLS_AT_64[SYMMETRIES[quench.kind]], 64, sides)
    return Outlook(gates, dimensions, fills, np.ones_like(fills)), edges


def job_s(outlook: Outlook, edges: np.ndarray, hardware: Hardware, pace: float) -> float:
    """Its gates and its last reading. `pace` is the CPU time of a modelled second."""
    reading_s = pace * GATES_PER_PAIR * outlook.double_costs_s[-1]
    slowest_s = (reading_s / speedup(reading_s, hardware.threads)).max()
    gates_s = gate_times(outlook, pace * outlook.gate_costs_s, edges, hardware).seconds
    return gates_s + float(overlapped_s(reading_s.sum(), slowest_s, hardware))


def cluster(machines: int, cores: int, gbit_per_s: float, lends: bool) -> Hardware:
    return Hardware(machines, cores, np.inf, LinkSpeed(1e-4, gbit_per_s * 1e9 / 8), machines, lends=lends)


def print_target(pace: float) -> None:
    columns = [(*shape, gbit_per_s) for shape in CLUSTERS for gbit_per_s in GBITS_PER_S]
    print("Minutes with groups, and in brackets without, where that differs.\n")
    print("| Symmetry, bond | Core-hours |", *("{} × {}, {} Gbit/s |".format(*column) for column in columns))
    print("|---" * (2 + len(columns)) + "|")
    for job in TARGET.values():
        outlook, edges = exact_outlook(job.quench())
        cells = [f"{SYMMETRIES[job.kind]}, {job.bond:,}", f"{pace * outlook.work_s / 3600:.0f}"]
        for column in columns:
            lent, alone = (
                round(job_s(outlook, edges, cluster(*column, way), pace) / 60) for way in (True, False)
            )
            cells.append(f"{lent} ({alone})" if lent != alone else str(lent))
        print("|", " | ".join(cells), "|", flush=True)


def print_check() -> None:
    """Only the pace of a core is taken from the runs."""
    print("| Run | Pace | Seconds of gates | Modelled | Modelled with `--no-lend` |")
    print("|---" * 5 + "|")
    for name, run in MEASURED.items():
        outlook, edges = exact_outlook(run.quench())
        if name == "cluster":
            states = outlook.dimensions, outlook.fills, outlook.precision_costs
            outlook, edges = Outlook(outlook.gates[-2:-1], *(each[-3:-1] for each in states)), edges[-3:-1]
        costs_s = (pace := run.cpu_s / outlook.work_s) * outlook.gate_costs_s
        times = (gate_times(outlook, costs_s, edges, cluster(*run.shape, way)) for way in (True, False))
        print(f"| {name} | {pace:.2f} | {run.gates_s:.0f} |", *(f"{each.seconds:.0f} |" for each in times))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--pace", type=float, default=1.0, help="CPU seconds for one of mps/cost.py")
    parser.add_argument("--check", action="store_true")
    given = parser.parse_args()
    print_check() if given.check else print_target(given.pace)
