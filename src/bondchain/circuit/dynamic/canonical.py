"""Check that a program which we are handed has the staircases that its draws need (mps/dynamic/recipes.py).

The words are those of staircases.py. That file knows which bonds are closed, and which qubits are lone, from
the circuit. Here the matrices tell, so at least as much is known. A draw on a qubit that is not lone must be
in a rightward staircase from one closed bond to the next, and a leftward one must go back from the draw.
Each rule concerns only the order of one site's steps, so it holds however the nodes interleave them.
"""

from collections import deque
from collections.abc import Sequence
from functools import lru_cache
from typing import NamedTuple

import numpy as np

from bondchain.circuit.dynamic.events import mirrored, on_left
from bondchain.circuit.operations import adjoint
from bondchain.errors import Corrupt
from bondchain.mps.dynamic.recipes import NO_RECIPE, Recipe, Staircase
from bondchain.mps.dynamic.table import as_array
from bondchain.mps.pages import Page
from bondchain.mps.program import Program
from bondchain.mps.tensor import Array

_ROUNDING = 1e-7  # In a matrix. A change of basis leaves far less.
_IDENTITY = np.eye(4, dtype="<c16").tobytes()


class _Effect(NamedTuple):
    """Of a gate or an action. A *side* is 0 for the step's left site, and 1 for its right."""

    may_entangle: bool
    drawn_sides: tuple[int, ...] = ()  # The chances depend on the state of these.
    lone_sides: tuple[int, ...] = ()  # It surely leaves these lone.


class _StepEffects(NamedTuple):
    staircase: Staircase
    effects: tuple[_Effect, ...]


def check_staircases(program: Program, starts_as_product: bool) -> None:
    """Raises Corrupt if a draw or a reading would meet a chain that is not canonical."""
    layers, bonds, steps = list[int](), list[int](), list[_StepEffects]()
    known: dict[_StepEffects, _StepEffects] = {}  # So that equal steps share their memory.
    for site in range(program.site_count):
        for _, page in program.pages_of(site):
            own, may_entangle = np.flatnonzero(page.bonds == site), _may_entangle(page.matrices).tolist()
            layers += page.layers[own].tolist()
            bonds += [site] * len(own)
            found = (_step_at(page, at, may_entangle) for at in own.tolist())
            steps += (known.setdefault(step, step) for step in found)
    chain, barriers = _Chain(program.site_count, starts_as_product), deque(program.header.barrier_layers)
    for at in np.argsort(layers, kind="stable").data:
        while barriers and barriers[0] <= layers[at]:
            barriers.popleft()
            chain.check_is_canonical()
        chain.follow(bonds[at], steps[at])
    chain.check_is_canonical()


class _Chain:
    def __init__(self, site_count: int, starts_as_product: bool) -> None:
        # The last entry stands for the missing bonds beyond both ends.
        self._is_open = [not starts_as_product] * (site_count - 1) + [False]
        self._is_lone = [starts_as_product] * site_count
        self._is_reached = [False] * site_count  # By a whole rightward staircase, in the site's last step.
        self._due: dict[int, tuple[int, Staircase]] = {}  # By site: the bond and the kind of its next step.

    def check_is_canonical(self) -> None:
        if self._due:
            raise _lacks_staircase(min(self._due))

    def follow(self, bond: int, step: _StepEffects) -> None:
        if not (step.staircase or step.effects):  # It only draws or carries classical bits.
            return
        is_rightward = step.staircase == Staircase.RIGHTWARD
        is_reached = is_rightward and (self._is_reached[bond] or not self._is_open[bond - 1])
        self._is_reached[bond] = self._is_reached[bond + 1] = is_reached
        onward = {bond: (bond - 1, Staircase.LEFTWARD), bond + 1: (bond + 1, Staircase.RIGHTWARD)}
        going_on = set[Staircase]()
        for site in onward.keys() & self._due.keys():
            due = self._due.pop(site)
            is_second_part = step.staircase and due == onward[site]  # Many actions take several steps.
            if due != (bond, step.staircase) and not is_second_part:
                raise _lacks_staircase(site)
            going_on.add(due[1])
        for effect in step.effects:
            if any(self._may_be_entangled(bond + side) for side in effect.drawn_sides):
                if not is_reached:
                    raise _lacks_staircase(bond)
                going_on = {Staircase.LEFTWARD, Staircase.RIGHTWARD}
            if effect.may_entangle:
                self._is_open[bond], self._is_lone[bond], self._is_lone[bond + 1] = True, False, False
            for side in effect.lone_sides:
                self._is_lone[bond + side] = True
        for site, (next_bond, staircase) in onward.items():
            if self._is_open[next_bond] and staircase in going_on:
                self._due[site] = next_bond, staircase
            if step.staircase and self._is_lone[site] and not self._is_open[next_bond]:
                self._is_open[bond] = False

    def _may_be_entangled(self, site: int) -> bool:
        return not self._is_lone[site] and (self._is_open[site - 1] or self._is_open[site])


def _lacks_staircase(site: int) -> Corrupt:
    return Corrupt(f"the program draws from the state, and lacks a step of a staircase at site {site}")


def _step_at(page: Page, at: int, may_entangle: Sequence[bool]) -> _StepEffects:
    """`may_entangle` says that of each of the page's matrices."""
    slot, table = page.slots.item(at), page.recipes
    recipe = table.recipe(at) if table and table.numbers[at] != NO_RECIPE else Recipe()
    effects = [] if page.matrices[slot].tobytes() == _IDENTITY else [_Effect(may_entangle[slot])]
    for action in recipe.actions:
        if table and action.matrices:
            matrices = tuple(table.matrices[number] for number in action.matrices)
            effects.append(_effect_of(matrices, action.draws_from_state, is_sure=action.condition == 1))
    is_unmarked_draw = not recipe.staircase and any(action.draws_from_state for action in recipe.actions)
    return _StepEffects(Staircase.RIGHTWARD if is_unmarked_draw else recipe.staircase, tuple(effects))


@lru_cache(maxsize=4096)
def _effect_of(outcomes: tuple[bytes, ...], draws_from_state: bool, is_sure: bool) -> _Effect:
    matrices, drawn_sides, lone_sides = as_array(b"".join(outcomes)), [], []
    for side, own_first in enumerate((matrices, mirrored(matrices))):
        other_first = mirrored(adjoint(own_first) @ own_first)
        if draws_from_state and abs(other_first - on_left(other_first[:, ::2, ::2])).max() > _ROUNDING:
            drawn_sides.append(side)
        if is_sure and not _exceeds_rank_one(own_first.reshape(-1, 2, 8)).any():
            lone_sides.append(side)
    return _Effect(bool(_may_entangle(matrices).any()), tuple(drawn_sides), tuple(lone_sides))


def _may_entangle(matrices: Array) -> Array:
    """For each: is it no product of a matrix on the left qubit and one on the right?"""
    return _exceeds_rank_one(matrices.reshape(-1, 2, 2, 2, 2).swapaxes(2, 3).reshape(-1, 4, 4))


def _exceeds_rank_one(matrices: Array) -> Array:
    return np.asarray(np.linalg.svd(matrices, compute_uv=False)[:, 1] > _ROUNDING)
