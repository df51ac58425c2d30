"""A distributed, fault-tolerant matrix product state simulator for long quantum circuits.

    result = bondchain.run(circuit, max_bond=64, observables=["Z0", "X10 Y11"])

Except for the errors, the names below are imported on first use, so that a node loads none of them.
docs/architecture.md has a map of the folders.
"""

from importlib import import_module
from typing import TYPE_CHECKING

from bondchain.errors import BadInput, RunFailed, Unreachable

if TYPE_CHECKING:
    from bondchain.frontend.overlap import overlap
    from bondchain.frontend.planning import plan
    from bondchain.frontend.run import load, run
    from bondchain.frontend.state import State
    from bondchain.gradients.gradient import gradient
    from bondchain.hamiltonians.evolution import evolve
    from bondchain.hamiltonians.ground import ground_state
    from bondchain.results.result import Result, Series
    from bondchain.results.weighted_sums import WeightedSum, weighted_sum

__all__ = [
    "BadInput",
    "Result",
    "RunFailed",
    "Series",
    "State",
    "Unreachable",
    "WeightedSum",
    "evolve",
    "gradient",
    "ground_state",
    "load",
    "overlap",
    "plan",
    "run",
    "weighted_sum",
]
_MODULES = {  # All other names are in frontend/run.py.
    "gradient": "gradients.gradient",
    "evolve": "hamiltonians.evolution",
    "ground_state": "hamiltonians.ground",
    "overlap": "frontend.overlap",
    "plan": "frontend.planning",
}


def __getattr__(name: str) -> object:
    if name not in __all__:
        raise AttributeError(f"module 'bondchain' has no attribute {name!r}")
    return getattr(import_module(f"bondchain.{_MODULES.get(name, 'frontend.run')}"), name)
