"""A gate whose product formula is random is drawn once, however often its definition is asked for.

Its first draw comes from the user's generator and moves that on, as in Qiskit. Drawing only from copies of it
would give the same gates to all circuits that share one `QDrift`, and their mean would not converge.
"""

import copy
import weakref
from typing import Any

from numpy.random import Generator
from qiskit.synthesis import QDrift

# By the id of a living gate: the user's generator, and a copy of it from before the gate's first draw.
_generators: dict[int, tuple[Generator, Generator]] = {}


def copy_with_same_draw(operation: Any) -> Any:
    """A shallow copy, which is to be asked for its definition at once."""
    own, key = copy.copy(operation), id(operation)
    if isinstance(formula := getattr(operation, "synthesis", None), QDrift):
        own.synthesis = copy.copy(formula)
        if key in _generators and _generators[key][0] is formula.rng:
            own.synthesis.rng = copy.deepcopy(_generators[key][1])
        else:
            weakref.finalize(operation, _generators.pop, key, None)
            _generators[key] = formula.rng, copy.deepcopy(formula.rng)
    return own
