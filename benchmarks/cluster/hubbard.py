"""The interacting Hubbard quench of arXiv:2605.04025 to an accuracy of 0.01. How far in time does it get?

    BONDCHAIN_CONFIG=cluster.toml python -m benchmarks.cluster.hubbard FOLDER --bond 32768 [--minutes 30]
    python -m benchmarks.cluster.hubbard FOLDER --bond 512 --here [-- OPTIONS OF `bondchain run`]

Sixty sites with open ends start in the Néel state, and take 30 steps of 0.2 at U = -2 and a hopping of 1.
The qubits are ordered ↓↑ ↑↓ ↓↑ ..., so neighbouring sites have one spin side by side. A step lets those hop,
turns each site's doubly occupied state, swaps its two spins, and lets the others hop. The next step is its
mirror image. After each such pair we read every occupation, and every site's double occupancy.
journal/testing/hubbard-quench.md says which of this is the paper's, and which we assumed.

The values are held against an exact evolution of the same steps: all of them on up to 14 sites, and all
occupations with `--repulsion 0`. Otherwise the sites near one end are, for as long as 12 and 14 sites agree.
"""

import argparse
import subprocess
import sys
import time
from itertools import combinations
from pathlib import Path

import numpy as np
from scipy import sparse

import bondchain
from benchmarks.cluster.target import COMMAND, call, follow
from benchmarks.quenches import DEFINITIONS

STEP, TOLERANCE = 0.2, 0.01
MOST_EXACT_SITES, AGREEMENT = 14, 5e-4
KINDS = "up", "down", "double"


def qubit_of(site: int, spin: int) -> int:
    """Spin 0 is up."""
    return 2 * site + (site + spin + 1) % 2


def qasm(sites: int, step_count: int, repulsion: float) -> str:
    def hops(duration: float) -> list[str]:
        return [f"turn({-duration},{-duration},0) q[{at}],q[{at + 1}];" for at in range(1, 2 * sites - 1, 2)]

    pairs = [f"q[{at}],q[{at + 1}];" for at in range(0, 2 * sites, 2)]
    on_sites = [f"cu1({-repulsion * STEP}) {pair} fswap {pair}" for pair in pairs]
    start = [f"x q[{qubit_of(site, site % 2)}];" for site in range(sites)]
    two_steps = [*hops(STEP), *on_sites, *hops(2 * STEP), *on_sites, *hops(STEP), "barrier q;"]
    return "\n".join([DEFINITIONS, f"qreg q[{2 * sites}];", *start, *two_steps * (step_count // 2), ""])


def observables(sites: int) -> list[str]:
    of_sites = [(f"n{qubit_of(site, 0)}", f"n{qubit_of(site, 1)}") for site in range(sites)]
    return [
        f"{kind}_{site} = {text}"
        for site, spins in enumerate(of_sites)
        for kind, text in zip(KINDS, (*spins, " ".join(spins)), strict=True)
    ]


def _hopping(fillings: np.ndarray, first: int) -> sparse.csr_array:
    """One step of one spin on every second bond. `fillings` is [configuration, site]."""
    place = {row.tobytes(): at for at, row in enumerate(fillings)}
    whole, rows = sparse.eye_array(len(place)), np.arange(len(place))
    for left in range(first, fillings.shape[1] - 1, 2):
        moved = fillings.copy()
        moved[:, [left, left + 1]] = fillings[:, [left + 1, left]]
        can_hop, columns = fillings[:, left] != fillings[:, left + 1], [place[row.tobytes()] for row in moved]
        hop = sparse.coo_array((1j * np.sin(STEP) * can_hop, (rows, columns)))
        whole = (sparse.diags_array(np.where(can_hop, np.cos(STEP), 1)) + hop) @ whole
    return sparse.csr_array(whole)


def exact_series(sites: int, step_count: int, repulsion: float) -> np.ndarray:
    """[point, site, kind], for an even number of sites. It knows of fermions only, and not of qubits."""
    fillings = np.array([np.isin(range(sites), own) for own in combinations(range(sites), sites // 2)], float)
    up, down = ((fillings == (np.arange(sites) % 2 == spin)).all(axis=1) for spin in (0, 1))
    state, points = np.outer(up, down).astype(complex), []  # [configuration of up, of down]
    hops = [_hopping(fillings, first) for first in (0, 1)]
    phases = np.exp(-1j * repulsion * STEP * fillings @ fillings.T)
    for _ in range(step_count // 2):
        for first in 0, 1:
            state = phases * (hops[first] @ state @ hops[1 - first].T)
            state = hops[1 - first] @ state @ hops[first].T
        chances = abs(state) ** 2
        double = ((chances @ fillings) * fillings).sum(axis=0)
        points.append([chances.sum(axis=1) @ fillings, chances.sum(axis=0) @ fillings, double])
    return np.array(points).transpose(0, 2, 1)


def free_series(sites: int, step_count: int) -> np.ndarray:
    """The same at U = 0, where each particle moves by itself."""
    hops, spins = [_hopping(np.eye(sites), first).toarray() for first in (0, 1)], []
    for spin in 0, 1:
        two_steps = hops[spin] @ hops[1 - spin] @ hops[1 - spin] @ hops[spin]
        orbitals = [np.linalg.matrix_power(two_steps, at + 1)[:, spin::2] for at in range(step_count // 2)]
        spins.append((np.abs(orbitals) ** 2).sum(axis=2))
    return np.stack([*spins, spins[0] * spins[1]], axis=2)


def known_values(sites: int, step_count: int, repulsion: float) -> np.ndarray:
    """[point, site, kind], with NaN where nothing is known."""
    if not repulsion:
        return free_series(sites, step_count)
    longer = exact_series(min(sites, MOST_EXACT_SITES), step_count, repulsion)
    if sites <= MOST_EXACT_SITES:
        return longer
    shorter = exact_series(MOST_EXACT_SITES - 2, step_count, repulsion)
    known, near = np.full((len(longer), sites, len(KINDS)), np.nan), np.s_[:, : MOST_EXACT_SITES - 2]
    feels_the_end = np.maximum.accumulate(abs(longer[near] - shorter).max(axis=2, keepdims=True) > AGREEMENT)
    known[near] = np.where(feels_the_end, np.nan, longer[near])
    return known


def report(result: bondchain.Result, known: np.ndarray) -> bool:
    """Print the curve. Is every value that was called accurate within the tolerance of the known one?"""
    series, met_until = result.series, result.tolerance_met_until or 0
    values, estimates = (each.reshape(known.shape) for each in (series.values, series.estimated_errors))
    errors, middle = abs(values - known), known.shape[1] // 2
    for rung, own in zip(result.rungs, result.ladder or [result], strict=True):
        print(f"Threshold {rung.threshold:.1e}, bond {rung.widest}: {own.timing.kernel_cpu_s:.0f} CPU s")
    print("\n| t | Bond | n↑ in the middle | Double | Largest estimate | Values known | Worst error | Met |")
    print("|---" * 8 + "|")
    for at, layer in enumerate(series.layers):
        own = errors[at][~np.isnan(errors[at])]
        cells = [f"{2 * STEP * (at + 1):.1f}", series.bond_dimensions[at].max()]
        cells += [*(f"{each:.4f}" for each in values[at, middle, ::2]), f"{estimates[at].max():.1e}"]
        cells += [len(own), f"{own.max(initial=0):.1e}", "yes" if layer <= met_until else "no"]
        print("|", " | ".join(map(str, cells)), "|")
    print(*result.warnings, result.state_digest, sep="\n")
    return not (errors[series.layers <= met_until] > TOLERANCE).any()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("options", nargs="*", help="more for bondchain")
    parser.add_argument("--bond", type=int, required=True, help="the limit")
    parser.add_argument("--here", action="store_true", help="on this host, and not on a cluster that is up")
    parser.add_argument("--minutes", type=float, default=np.inf, help="then take the cluster's best so far")
    parser.add_argument("--sites", type=int, default=60, help="an even number")
    parser.add_argument("--steps", type=int, default=30, help="an even number")
    parser.add_argument("--repulsion", type=float, default=-2, metavar="U")
    given = parser.parse_intermixed_args()
    if given.sites % 2 or given.steps % 2:
        parser.error("the numbers of sites and of steps must be even")
    folder, model = given.folder, (given.sites, given.steps, given.repulsion)
    folder.mkdir(parents=True, exist_ok=True)
    (folder / "hubbard.qasm").write_text(qasm(*model))
    (folder / "hubbard.txt").write_text("\n".join(observables(given.sites)))
    job = f"hubbard.qasm --observables hubbard.txt --at-barriers --tolerance {TOLERANCE} --trust estimate"
    job, began_s = " ".join([job, f"--max-bond {given.bond}", *given.options]), time.monotonic()
    if given.here:
        with (folder / "log").open("w") as log:
            words = [COMMAND, "run", *job.split(), "--out", "result.json"]
            subprocess.run(words, cwd=folder, stdout=log, stderr=log, check=True)
    else:
        follow(call(f"submit {job}", folder).strip(), folder, 60 * given.minutes)
    print(f"{time.monotonic() - began_s:.0f} s from the file to the answer.")
    if not report(bondchain.load(folder / "result.json"), known_values(*model)):
        sys.exit("That is wrong.")


if __name__ == "__main__":
    main()
