"""`evolve` and `ground_state` against TeNPy, on one core, each with its time and its error.

    taskset -c 0 python -m benchmarks.hamiltonians CASE WHO [SETTING...]

WHO is bondchain or tenpy. A quench's settings are a cap and a step, and for TeNPy an order. A ground state's
are a cap, and for DMRG a number of sweeps.
No quench had a say in the steps. The rules for cooling have seen all ground states but `critical`,
`frustrated` and `stiff`. Needs: physics-tenpy.
"""

import logging
import sys
import time
import warnings
from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from tenpy import MPS, TwoSiteDMRGEngine
from tenpy.algorithms.tdvp import TwoSiteTDVPEngine
from tenpy.algorithms.tebd import TEBDEngine, TimeDependentTEBD
from tenpy.models.lattice import Chain
from tenpy.models.model import CouplingMPOModel, NearestNeighborModel
from tenpy.networks.site import SpinHalfSite

import bondchain


class Case(NamedTuple):
    count: int
    terms: list  # Each is (letter, qubits, weight). XX stands for XX + YY if Sz is conserved.
    conserves: str | None
    bits: str = "01"  # Repeated.
    end: float = 0.0  # Of a quench, which reads Z in the middle.
    driven: tuple = ()
    drive: Callable | None = None
    before: list | None = None  # The quench starts from the ground state of these.


def xxz(count, coupling, distance=1, scale=1.0):
    pairs = [(at, at + distance) for at in range(count - distance)]
    return [term for at in pairs for term in (("X", at, scale / 4), ("Z", at, scale * coupling / 4))]


def field(letter, weights):
    return [(letter, (at,), float(weight)) for at, weight in enumerate(weights)]


def ising(count, across, along=0.0):
    """With couplings along X, so that TeNPy can use the parity."""
    pairs = [("X", (at, at + 1), -1.0) for at in range(count - 1)]
    return pairs + field("Z", [-across] * count) + field("X", [along] * count * bool(along))


DISORDER = np.random.default_rng(5).uniform(-1, 1, 60)
IONS = [("X", (i, j), 0.5 / (j - i) ** 1.5) for i in range(24) for j in range(i + 1, 24)]
STAGGERED = field("Z", 0.5 * (-1.0) ** np.arange(40))
CASES = {
    "driven": Case(40, xxz(40, 0.5), "Sz", "01", 4, STAGGERED, lambda t: 0.8 * np.sin(3 * t), xxz(40, 1.5)),
    "tilted": Case(40, ising(40, 1.05, 0.5), None, "0", 2.5),
    "disordered": Case(60, xxz(60, 1) + field("Z", 1.5 * DISORDER), "Sz", "01", 6),
    "ions": Case(24, IONS + field("Z", [1] * 24), "parity", "0", 2),
    "heisenberg": Case(50, xxz(50, 1), "Sz"),
    "gapped": Case(100, ising(100, 1.5), "parity", "0"),
    "critical": Case(64, ising(64, 1), "parity", "0"),
    "long": Case(200, xxz(200, 1), "Sz"),
    "frustrated": Case(40, xxz(40, 1) + xxz(40, 1, 2, 0.4), "Sz"),
    "stiff": Case(40, xxz(40, 1) + xxz(2, 1, 1, 20), "Sz"),
    "glassy": Case(40, xxz(40, 1) + field("Z", DISORDER[:40]), "Sz"),
}
# Ising's energies are exact. The others are DMRG's at caps from 96 on, for `glassy` from our own state.
TRUE_VALUES = {"heisenberg": -21.972110281, "frustrated": -15.195227222, "glassy": -27.676278366}
TRUE_VALUES |= {
    "gapped": -167.008614476,
    "critical": -81.125980123,
    "stiff": -32.414169761,
    "long": -88.441555,
}
# These are our own, at a larger cap and with shorter steps. TeNPy's values approach them.
TRUE_VALUES |= {"driven": -0.2154448, "tilted": 0.3674363, "disordered": 0.8050201, "ions": 0.711516}


def as_text(terms, case):
    def letters(letter):
        return "XY" if (letter, case.conserves) == ("X", "Sz") else letter

    return [f"{w} " + " ".join(f"{p}{q}" for q in at) for letter, at, w in terms for p in letters(letter)]


def tenpy_model(case, terms, ahead=None):
    """With `ahead`, the drive is taken so much later than each step's start."""
    is_local = all(max(at) - min(at) <= 1 for _, at, _ in terms)

    class Model(CouplingMPOModel, *[NearestNeighborModel] * is_local):
        def init_lattice(self, options):
            return Chain(case.count, SpinHalfSite(case.conserves))

        def init_terms(self, options):
            drive = case.drive(options.get("time", 0.0) + ahead) if ahead else 0
            for letter, at, weight in terms + [
                (p, at, w * drive + 1e-300) for p, at, w in case.driven if ahead
            ]:
                name = f"Sigma{letter.lower()}"
                if len(at) == 1:
                    self.add_onsite_term(weight, *at, name)
                elif (letter, case.conserves) == ("X", "Sz"):
                    self.add_coupling_term(2 * weight, *at, "Sp", "Sm", plus_hc=True)
                else:
                    self.add_coupling_term(weight, *at, name, name)

    return Model({"time": 0.0} if ahead else {})


def product_state(case, model):
    spins = [["up", "down"][int(bit)] for bit in bits_of(case)]
    return MPS.from_product_state(model.lat.mps_sites(), spins, unit_cell_width=case.count)


def bits_of(case):
    return (case.bits * case.count)[: case.count]


def by_dmrg(case, terms, cap, sweeps=None):
    model = tenpy_model(case, terms)
    mixer = not isinstance(model, NearestNeighborModel)
    options = {"trunc_params": {"chi_max": int(cap), "svd_min": 1e-8}, "mixer": mixer}
    if sweeps:  # It ends only after more than `max_sweeps`.
        options |= {"max_sweeps": sweeps - 1, "mixer_params": {"disable_after": max(1, sweeps - 2)}}
    return TwoSiteDMRGEngine(product_state(case, model), model, options).run()


def tenpy_quench(case, start, cap, step, order=2):
    model = tenpy_model(case, case.terms, step / 2 if case.drive else None)
    state = start or product_state(case, model)
    options = {
        "dt": step,
        "N_steps": round(case.end / step),
        "trunc_params": {"chi_max": int(cap), "svd_min": 1e-7},
    }
    if isinstance(model, NearestNeighborModel):
        order = "4_opt" if order == 4 else 2
        (TimeDependentTEBD if case.drive else TEBDEngine)(state, model, options | {"order": order}).run()
    else:
        options["trunc_params"]["svd_min"] = 1e-12
        engine = TwoSiteTDVPEngine(state, model, options | {"dt": 0.01, "N_steps": 10})
        engine.run()  # Small steps while the bonds open.
        engine.options.update({"dt": step, "N_steps": round((case.end - 0.1) / step)})
        engine.run()
    return state.expectation_value("Sigmaz")[case.count // 2]


def own_quench(case, start, cap, step=0, threshold=0):
    hamiltonian = as_text(case.terms, case) + [(each, case.drive) for each in as_text(case.driven, case)]
    options = {"start_state": start} if start else {"start_bits": bits_of(case)}
    options |= {"step": step or None, "threshold": threshold, "progress": False}
    return bondchain.evolve(hamiltonian, case.end, int(cap), f"Z{case.count // 2}", **options).values[0]


def measure(name, who, *settings):
    case, start, remark = CASES[name], None, ""
    if case.before:
        start = by_dmrg(case, case.before, 64)[1]
        start = start if who == "tenpy" else bondchain.State.from_tenpy(start)
    bondchain.ground_state("X0 X1 + Z0", 2, progress=False)  # Imports are timed for neither.
    began_s = time.perf_counter()
    if case.end:
        value = (tenpy_quench if who == "tenpy" else own_quench)(case, start, *settings)
    elif who == "tenpy":
        value = by_dmrg(case, case.terms, *settings)[0]
    else:
        found = bondchain.ground_state(
            as_text(case.terms, case), int(*settings), bits_of(case), progress=False
        )
        value, remark = found.energy, "" if found.converged else "not converged"
    seconds, error = time.perf_counter() - began_s, abs(value - TRUE_VALUES.get(name, np.nan))
    print(name, who, *settings, f"{seconds:.2f} s, off by {error:.1e}: {value:.10f}", remark)


if __name__ == "__main__":
    logging.disable(logging.WARNING)
    warnings.simplefilter("ignore")
    measure(*sys.argv[1:3], *map(float, sys.argv[3:]))
