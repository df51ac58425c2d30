"""How much of the state truncation has taken, in two figures, and what to tell the researcher about it.

A gate that discards a share ε of the weight moves the state by an amplitude √ε. If successive gates move it
in unrelated directions, their weights add, which gives the *estimate*, Π (1 − ε). But small Trotter steps cut
off the same direction again and again, and then amplitudes add. The *pessimistic fidelity* assumes that they
do along every chain of gates, of which each shares a qubit with the next. Cuts that no such chain joins are
orthogonal. So a cut of amplitude a costs a² + 2 a p, where p is the largest sum of amplitudes on any chain
that leads to it. A bond keeps that as the square of its own Σ a, and the rest as its *interference*. The
amplitudes also count what single precision blurs.

A trajectory's outcomes can select the very part of the state that was cut. If their chance was P, that
*magnifies* the loss by up to 1/P. Over many trajectories this cancels, so their mean is not magnified.

Neither figure is a bound: see docs/accuracy.md.
"""

import math

import numpy as np
from numpy.typing import ArrayLike

from bondchain.mps.site import Site
from bondchain.mps.tensor import Array

DOUBTFUL_FIDELITY = 0.5
# Each fair coin halves P. But as the mean magnification is 1, only one trajectory in so many can have more.
MOST_MAGNIFICATION = 1e5
MOST_SURPRISE = math.log(MOST_MAGNIFICATION)
LOG_OF_NOTHING = -800.0  # Stands for log 0, which JSON cannot hold. Its exponential is exactly 0.

_OPENING = "The pessimistic fidelity is"
_OPENING_OF_MEANS = "Truncation can have moved"
WIPED_OUT_WARNING = (
    "Truncation has wiped out the state: neighbouring bonds kept parts of it that do not overlap, so that "
    "nothing was left. The fidelity is 0, and the values in this result are not the circuit's. "
    "Run again with a larger bond cap, or a smaller cutoff or threshold."
)


def pessimistic_logs(amplitudes: ArrayLike, interferences: ArrayLike, log_fidelities: ArrayLike) -> Array:
    """Each bond's term in the logarithm of the pessimistic fidelity. None is above the estimate's term."""
    return np.asarray(np.minimum(log_fidelities, -np.square(amplitudes) - interferences))


def pessimistic_log_of(site: Site) -> float:
    """The term of the site's left bond."""
    return float(pessimistic_logs(site.discarded_amplitude, site.interference, site.log_fidelity))


def magnification_of(surprise: float) -> float:
    """`surprise` is −log P, for all the outcomes that a trajectory has drawn from its state."""
    return math.exp(surprise) if surprise < MOST_SURPRISE else MOST_MAGNIFICATION


def is_doubtful(log_fidelity: float) -> bool:
    return log_fidelity < math.log(DOUBTFUL_FIDELITY)


def fidelity_warning(log_estimate: float, log_pessimistic: float, is_dynamic: bool = False) -> str | None:
    """What to tell the researcher once truncation may have taken most of the state."""
    if not is_doubtful(log_pessimistic):
        return None
    verdict = "no longer describes" if is_doubtful(log_estimate) else "may no longer describe"
    check = "a run at a larger cap, with the same seed, shows" if is_dynamic else "error bars say"
    return (
        f"{_OPENING} {format_fidelity(log_pessimistic, 2)} and the fidelity estimate is "
        f"{format_fidelity(log_estimate, 2)}: the state {verdict} the circuit as a whole. Local observables "
        f"may still be close; {check} how close."
    )


def cut_means_warning(excess: float) -> str:
    """`excess` is how far the cuts can have moved a mean over trajectories, in its standard errors."""
    return (
        f"{_OPENING_OF_MEANS} a mean by {excess:,.0f} times its standard error, which counts only the draws. "
        "A run at a larger cap, with the same seed, shows how far it has."
    )


def is_truncation_warning(warning: str) -> bool:
    """Its advice has changed between releases, so a stored one is known by its opening words."""
    return warning.startswith((_OPENING, _OPENING_OF_MEANS)) or warning == WIPED_OUT_WARNING


def format_fidelity(log: float | None, digits: int = 6) -> str:
    """From its logarithm. That is None where release 0.1, which had no pessimistic figure, did the run."""
    if log is None:
        return "unknown"
    return f"{math.exp(log):.{digits}g}" if log > -700 else "0"
