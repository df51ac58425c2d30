"""Error estimates: how far off each value probably is, from the results of one circuit at two bond caps.

**The idea.** Raise the cap from χ/2 to χ, and a value moves by a *step*. That step is nearly the whole error
of the smaller cap. The larger cap keeps a fraction f of that error, and f follows from how much less weight
it discarded near the observable. If each further step is f times the last, the error that is left is

    rest = step · f / (1 − f),      f = (weight discarded at χ / weight discarded at χ/2) ^ exponent.

One value's step can be small by accident, so the steps of all two-qubit Paulis around it, the *probes*, are
mixed in.

**What no step shows** is an error that both caps share. The estimate has a term for each of these kinds:

    lost branch   the weight that has moved   one branch of a superposition loses weight, however far away
    fading        weight · size of the value  the value shrinks as the state loses weight
    blocked       (Σ √ε)²                     a full bond stops a flow, and cuts the same part ε off each time
    cutoff        Σ √ε / √(sites travelled)   the cutoff takes the same at every cap
    inherited     Σ √ε                        a saved start state had lost this
    direct        Σ √ε                        both caps cut alike, or drop a pair that swaps may carry
    undone        Σ ε / θ                     a full bond takes back a weak gate of angle θ inside the string
    inside        √weight                     a long string's own correlation is cut

For "fading" and "blocked", losses count that have travelled to the observable from far away (losses.py).
The estimate is the rest and these, each with a factor, added in squares. evidence.py and shared_losses.py
measure them.

A circuit can be built to fool the estimate. The error bar guards against that (error_bars.py).
The factors were fitted to circuits with exact answers, and then scored on others (docs/accuracy.md). Whoever
changes one must do that again, with benchmarks/calibration.
"""

from dataclasses import dataclass

import numpy as np

from bondchain.mps.tensor import Array
from bondchain.results.evidence import Evidence
from bondchain.results.units import unit_of

MOST_FRACTION = 0.9  # The limit on f, which keeps the geometric series finite.
FROZEN_PER_PROBE = 1e-5  # A value whose step is below this share of its probes' is the same at both caps.
STIRRED_SHARE = 1 / 8  # Of a full bond's amplitude, where the probes have moved by as much.


@dataclass(frozen=True)
class Factors:
    """Rounded up from a fit, whose optimum is flat: see journal/readout/error-estimates.md."""

    step: float = 1.5
    probe: float = 0.5
    threshold: float = 2.0  # On both. Under a threshold, f is about right, whereas for caps it is too large.
    exponent: float = 0.35  # That of f, for a long string,
    local_exponent: float = 0.25  # and what is added to it for a single qubit.
    lost_branch: float = 2.0
    fading: float = 2.0
    blocked: float = 0.15
    cutoff: float = 1.0
    inherited: float = 2.0
    direct: float = 2.0
    undone: float = 0.7
    inside: float = 0.1


FACTORS = Factors()


def estimate(seen: Evidence, factors: Factors = FACTORS) -> Array:
    """For each value. Where the caps tell nothing, it is the furthest that the value can be off."""
    of_first_order = [
        factors.cutoff * seen.cutoff_amplitude,
        factors.inherited * seen.inherited_amplitude,
        factors.direct * np.maximum(seen.direct_amplitude, _held_back(seen)),
        factors.undone * seen.undone,
        factors.inside * seen.inside_amplitude,
    ]
    total = np.hypot(error_of_the_cap(seen, factors), seen.scale * np.linalg.norm(of_first_order, axis=0))
    return np.asarray(np.minimum(total + seen.floor, seen.furthest))


def _held_back(seen: Evidence) -> Array:
    """How much of a full bond's amplitude probably acts on the value, though the smaller cap lost more there.

    All of it, if the value is frozen while the state around it differs. Otherwise a share, as far as the
    probes show that losses of this size reach the value.
    """
    amplitude = seen.full_bond_amplitude
    stirred = seen.probe / np.where(seen.probe > 0, np.maximum(seen.scale * amplitude, seen.probe), 1)
    is_frozen = seen.step < FROZEN_PER_PROBE * seen.probe
    return np.asarray(amplitude * np.where(is_frozen, 1, STIRRED_SHARE * stirred**2))


def error_of_the_cap(seen: Evidence, factors: Factors = FACTORS, most_exponent: float = 1.0) -> Array:
    """The part of the estimate that a larger cap would make smaller."""
    # Truncation spoils long strings first. One qubit feels it later, and more nearly as the weight itself.
    exponent = np.minimum(factors.exponent + factors.local_exponent * seen.locality, most_exponent)
    fraction = np.minimum(seen.ratio**exponent, MOST_FRACTION)
    rest = np.hypot(factors.step * seen.step, factors.probe * seen.probe) * fraction / (1 - fraction)
    rest *= np.where(seen.has_threshold, factors.threshold, 1)
    lost_branch = factors.lost_branch * seen.scale * seen.reweighting
    fading = factors.fading * seen.carried_weight * seen.size
    # The sign of a blocking bond is a larger cap that discards nearly as much as the smaller.
    blocked = factors.blocked * seen.scale * (seen.carried_amplitude * seen.carried_ratio) ** 2
    parts = np.array([rest, lost_branch, fading, blocked])
    unit = unit_of(parts.max(axis=0))
    return np.asarray(np.linalg.norm(parts / unit, axis=0) * unit)
