"""The table of cases that `python -m benchmarks` can time.

A case is named GROUP/NAME. Each group answers one question, and can fill a table of docs/performance.md.
"""

from dataclasses import dataclass
from functools import partial


@dataclass(frozen=True)
class Case:
    workload: str  # See workloads.py.
    qubits: int
    layers: int
    max_bond: int
    cutoff: float | None = None
    # The ways to run it, which take turns. Each is some options of `bondchain run`, or a simulator of
    # peers.py. {cores} stands for the number of cores, and {quarter} for a quarter of them.
    variants: tuple[str, ...] = ("",)
    options: str = ""  # For all of our variants.
    # How far any <Z> may be from the exact one. If this is given, no second run is needed as a check.
    tolerance: float | None = None

    def __str__(self) -> str:
        return f"`{self.workload}`, {self.qubits:,} × {self.layers:,}, cap {self.max_bond:,}"


RIVALS = ("aer", "quimb", "quimb-eig", "tenpy", "tenpy-qr")
TIGHT = 1e-10  # The cutoff with which the uneven circuits hold their bonds still.

both_precisions = partial(Case, variants=("", "--precision double"))
both_shapes = partial(Case, variants=("", "--nodes {cores}"))
four_nodes = partial(Case, variants=("", "--nodes 4 --threads {quarter}"))
both_cuts = partial(Case, variants=("", "--no-balance"))
with_rivals = partial(Case, variants=("bondchain", *RIVALS))
with_tenpy = partial(Case, cutoff=1e-14, variants=("bondchain", "bondchain-double", "tenpy", "tenpy-qr"))


def reading(workload: str, qubits: int, layers: int, max_bond: int, wanted: str) -> Case:
    """What it costs to read something, beside reading next to nothing."""
    return Case(workload, qubits, layers, max_bond, variants=("--observe Z0", wanted))


CASES = {
    # Small bonds, where all but the arithmetic counts.
    "small/disordered": Case("disordered", 1500, 4002, 96, TIGHT),
    "small/steps": Case("steps", 128, 2000, 64),
    "small/steps_u1": Case("steps_u1", 256, 2000, 64),
    "small/tiny": Case("lab", 64, 20, 16),
    "small/cap-2": Case("lab", 200, 2000, 2),
    "small/chain": Case("chain", 200, 200, 32),
    "small/distinct": Case("distinct", 1500, 400, 2),  # Nearly all of its time goes to compiling.
    # Bond 1,024, with each kind of symmetry.
    "large/hopping": both_precisions("hopping", 84, 33, 1024, tolerance=1e-4),
    "large/parity": both_precisions("parity", 84, 35, 1024),
    "large/lab": both_precisions("lab", 84, 16, 1024),
    # Bonds beyond that, with two charges. All fit on a host of 32 GiB.
    "wide/2048": Case("two_charges", 24, 4, 2048, tolerance=1e-4),
    "wide/8192": Case("two_charges", 40, 5, 8192, options="--memory 32G", tolerance=1e-3),
    "wide/hubbard-8192": Case("hubbard", 40, 6, 8192, options="--memory 32G"),
    "wide/hubbard-16384": Case("hubbard", 36, 6, 16384, options="--memory 32G"),
    # Small Trotter steps.
    "steps/64": both_precisions("steps", 256, 2000, 64),
    "steps/256": Case("steps", 64, 1800, 256, tolerance=1e-3),  # These two are long.
    "steps/1024": Case("wide_steps", 44, 44, 1024, tolerance=1e-4),
    "steps/z2": Case("steps_z2", 256, 4002, 64),
    "steps/u1-64": Case("steps_u1", 256, 4002, 64),
    "steps/u1-256": Case("steps_u1", 128, 2000, 256),
    # One node with all the cores, or a node for each.
    "shapes/lab": both_shapes("lab", 512, 400, 64),
    "shapes/hotspot": both_shapes("hotspot", 1500, 160, 256, TIGHT),
    "shapes/windows": both_shapes("windows", 1500, 120, 256, TIGHT),
    "shapes/front": both_shapes("front", 1500, 800, 128, TIGHT),
    # Narrow regions at bond 1,024.
    "hot/jump": four_nodes("jump", 96, 54, 1024, TIGHT, options="--precision double"),
    "hot/moving": four_nodes("moving", 300, 88, 1024, TIGHT),
    # What readings cost.
    "readings/series-blocks": reading("fsim", 256, 400, 64, "--every-layers 20"),
    "readings/series-dense": reading("lab", 256, 120, 64, "--every-layers 6"),
    "readings/last-1024": reading("lab", 96, 12, 1024, ""),
    "readings/bars": reading("lab", 40, 60, 256, "--error-bars"),
    "readings/shots-blocks": reading("fsim", 256, 24, 128, "--shots 4096 --seed 1"),
    "readings/shots-dense": reading("lab", 500, 10, 64, "--shots 4096 --seed 1"),
    "readings/table": reading("lab", 200, 10, 64, "--correlations ZZ"),
    "readings/far": reading("lab", 256, 10, 256, "--observe 'Z10 Z245'"),
    # Other simulators. All but our whole job run on one core.
    "peers/64": with_rivals("lab", 40, 40, 64),
    "peers/128": with_rivals("lab", 30, 26, 128),
    "peers/256": with_rivals("lab", 26, 20, 256),
    **{
        f"tenpy/{workload}-{cap}": with_tenpy(workload, qubits, layers, cap)
        for workload, layers in [("heisenberg", 60), ("fsim", 20)]
        for qubits, cap in [(30, 128), (26, 256), (26, 512), (26, 1024)]
    },
    "whole/lab": Case("lab", 512, 100, 64, variants=("", *RIVALS)),
    # The groups below are meant for --cluster.
    "machines/disordered": Case("disordered", 1500, 4002, 96, TIGHT),
    "machines/fsim": Case("fsim", 1500, 1000, 64),
    # Moving cuts, or even ones. On one host, end the command with `-- --nodes N`.
    "balancing/disordered": both_cuts("disordered", 1500, 4002, 96, TIGHT),
    "balancing/fsim": both_cuts("fsim", 1500, 1000, 64),
    "balancing/windows": both_cuts("windows", 1200, 120, 256, TIGHT),
    "balancing/hotspot": both_cuts("hotspot", 1500, 80, 256, TIGHT),
    "balancing/cap-8": both_cuts("lab", 1500, 1000, 8),
    "balancing/regions": both_cuts("regions", 1500, 600, 256, TIGHT),
    "balancing/idle": both_cuts("idle", 1500, 2000, 64),
    "balancing/staircase": both_cuts("staircase", 1500, 600, 64),
    # The largest jobs, for 96 machines.
    "largest/echo": Case("echo", 1500, 4002, 1024, tolerance=1e-4),
    "largest/lab": Case("lab", 1500, 46, 1024),
    "largest/hopping": Case("hopping", 1500, 44, 1024),
    "hot-cluster/jump": Case("jump", 1500, 54, 1024, TIGHT, options="--precision double"),
}


def matching(name: str) -> list[str]:
    """The names of the cases that a case's or a group's name stands for."""
    return [each for each in CASES if name in (each, each.partition("/")[0])]
