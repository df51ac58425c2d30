"""Following a recipe: from its actions, two sites and some random numbers to one matrix and classical bits.

Small matrices are multiplied by `einsum`, which rounds alike on all processors. They are passed as bytes, so
that the products which every trajectory needs again can be remembered.

Weak damping seldom needs the state. Whatever that is, an outcome's chance lies between the least and the
greatest eigenvalue of K†K, and most random numbers give the same outcome at both. Such a step is drawn
ahead, and the kernel counts its chance.
"""

import math
from collections.abc import Callable
from functools import lru_cache
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from bondchain.mps.dynamic.expressions import evaluate
from bondchain.mps.dynamic.recipes import NO_RECIPE, Recipe, Staircase
from bondchain.mps.dynamic.table import as_array
from bondchain.mps.dynamic.trajectory import Span, Trajectory
from bondchain.mps.pages import ASKED_SLOT, DRAWN_SLOT, SLOT_LIMIT, Page
from bondchain.mps.tensor import Array

IDENTITY = np.eye(4, dtype="<c16").tobytes()
# The kernel normalises what comes out of a gate, so this factor on a staircase's steps changes only how they
# round. Without it, a seed would no longer give the trajectories that it has given since release 0.2.
_STEP_SCALE = (np.eye(4, dtype="<c16") * (63 / 64)).tobytes()
# Outcomes that surely leave this much of the state are not scaled up, and the kernel counts their chance.
_LEAST_UNSCALED_WEIGHT = 1e-3
_SPAN_MARGIN = 1e-9  # Far above the rounding of the weights.

# Gives the density matrix of a size: 2 for a gate's left qubit, and 4 for both. The chain must be canonical.
Densities = Callable[[int], Array]
Bits = tuple[int, ...]


class Followed(NamedTuple):
    matrix: bytes
    slot_mark: int = (
        0  # DRAWN_SLOT, if the kernel is to count the chance of the outcomes drawn from the state.
    )
    chance: float = 1.0  # Otherwise this is it.


def follow(
    page: Page, step: int, trajectory: Trajectory, ones: set[int], densities: Densities | None = None
) -> Followed | None:
    """A page's step. None if an outcome depends on the state, and there are no `densities`.

    `ones` are the classical bits that are 1, and are changed.
    """
    assert page.recipes
    matrices, layer, bond = page.recipes.matrices, page.layers.item(step), page.bonds.item(step)
    matrix: bytes = page.matrices[page.slots.item(step) % SLOT_LIMIT].tobytes()
    has_drawn, weight_left, surely_left = False, 0.0, 1.0
    for position, action in enumerate(page.recipes.recipe(step).actions):
        if action.condition != 1 and not evaluate(action.condition, ones):
            continue
        outcome = 0
        if action.draws_from_state:
            bounds = _bounds(kraus := tuple([matrices[number] for number in action.matrices]))
            if densities:
                effects = _effects(matrix, kraus)
                traces = np.einsum("kij,ji->k", effects, densities(effects.shape[1])).real.tolist()
                weights = [max(0.0, trace) for trace in traces]
                weight_left = weights[outcome := trajectory.draw(weights, layer, bond, position)]
            elif (sure := trajectory.draw_if_sure(bounds.spans, layer, bond, position)) is not None:
                outcome = sure
            else:
                return None
            has_drawn, surely_left = True, surely_left * bounds.least_weights[outcome]
        elif len(action.chances) > 1:
            outcome = trajectory.draw(action.chances, layer, bond, position)
        if action.matrices:
            matrix = _product(matrices[action.matrices[outcome]], matrix)
        for place, bit in enumerate(action.bits):
            (ones.add if outcome >> place & 1 else ones.discard)(bit)
    if surely_left >= _LEAST_UNSCALED_WEIGHT:  # So the bits are the same whether or not it is drawn ahead.
        return Followed(matrix, DRAWN_SLOT * has_drawn)
    if not densities:
        return None
    if weight_left:  # The gate must not take an unlikely outcome for a state that truncation has wiped out.
        matrix = (np.frombuffer(matrix) / math.sqrt(weight_left)).tobytes()
    return Followed(matrix, chance=min(weight_left, 1.0) or 1.0)


def hand_out(recipe: Recipe, ones: set[int], left: Bits, right: Bits) -> tuple[Bits, Bits]:
    """The classical bits that two sites hold after the recipe, from those that they held before."""
    taken = {*recipe.to_left, *recipe.to_right, *recipe.dropped}
    for action in recipe.actions:
        taken.update(action.bits)
    if not taken:
        return left, right
    on_left = set(left) - taken | ones.intersection(recipe.to_left)
    on_right = set(right) - taken | ones.intersection(recipe.to_right)
    return tuple(sorted(on_left)), tuple(sorted(on_right))


def for_all_trajectories(page: Page) -> Page:
    """With the matrices of the recipes that draw nothing, and stops at those that need classical bits."""
    assert page.recipes
    recipes = {at: page.recipes.recipe(at) for at, own in enumerate(page.recipes.numbers) if own != NO_RECIPE}
    asked, slots = [step for step, recipe in recipes.items() if recipe.needs_bits], page.slots.copy()
    slots[asked] += ASKED_SLOT
    free = {step: recipe for step, recipe in recipes.items() if not recipe.needs_bits}
    undrawn = tuple(step for step in free if not free[step].actions)
    fixed = replace(page, slots=slots, stops=tuple(page.layers[asked].tolist()), undrawn=undrawn)
    return replace(
        drawn_ahead(fixed, Trajectory()), undrawn=tuple(step for step in free if free[step].actions)
    )


def drawn_ahead(page: Page, trajectory: Trajectory) -> Page:
    """The page for the native loop: with the matrices of all recipes that do not need their sites."""
    if not page.undrawn:
        return page
    assert page.recipes
    slots, new_slots, stops = page.slots.copy(), dict[bytes, int](), list(page.stops)
    for step in page.undrawn:
        if (followed := follow(page, step, trajectory, set())) is None:
            stops.append(page.layers.item(step))
            slots[step] += ASKED_SLOT
            continue
        matrix, mark, _ = followed
        if staircase := page.recipes.recipe(step).staircase:
            matrix = matrix if mark else _product(_STEP_SCALE, matrix)
            mark += one_site_mark(staircase, matrix)
        slots[step] = len(page.matrices) + new_slots.setdefault(matrix, len(new_slots)) + mark
    matrices = np.concatenate([page.matrices, as_array(b"".join(new_slots))])
    return replace(page, slots=slots, matrices=matrices, stops=tuple(sorted(stops)), undrawn=())


@lru_cache(maxsize=4096)
def one_site_mark(staircase: Staircase, matrix: bytes) -> int:
    """What is added to a step's slot. It is 0 unless the matrix leaves the site ahead alone."""
    entries = as_array(matrix)[0].tolist()
    ahead = 1 if staircase == Staircase.RIGHTWARD else 2  # That qubit's bit, in a row's or a column's number.
    is_untouched = all(
        entries[row][column] == (0 if (row ^ column) & ahead else entries[row ^ ahead][column ^ ahead])
        for row in range(4)
        for column in range(4)
    )
    return SLOT_LIMIT * staircase if is_untouched else 0


@lru_cache(maxsize=4096)
def _product(later: bytes, earlier: bytes) -> bytes:
    if IDENTITY in (later, earlier):
        return earlier if later == IDENTITY else later
    return bytes(np.einsum("kij,kjl->il", as_array(later), as_array(earlier)).tobytes())


@lru_cache(maxsize=256)
def _effects(before: bytes, kraus: tuple[bytes, ...]) -> Array:
    """M† M for each outcome's whole matrix M. They are 2 by 2 if they concern only the left qubit."""
    whole = as_array(b"".join(_product(each, before) for each in kraus))
    effects = np.einsum("kji,kjl->kil", whole.conj(), whole)
    on_left = effects[:, ::2, ::2].copy()
    is_left_alone = np.array_equal(on_left, effects[:, 1::2, 1::2]) and not effects[:, ::2, 1::2].any()
    return np.asarray(on_left if is_left_alone else effects)


class _Bounds(NamedTuple):
    """What holds for each outcome of a channel, in any state."""

    spans: list[Span]
    least_weights: list[float]


@lru_cache(maxsize=1024)
def _bounds(kraus: tuple[bytes, ...]) -> _Bounds:
    operators = as_array(b"".join(kraus))
    effects = np.einsum("kji,kjl->kil", operators.conj(), operators)
    least, most = _eigenvalue_bounds(np.cumsum(effects, axis=0))  # Of the edge after each outcome.
    starts = np.maximum.accumulate(np.append(0, most[:-1] / max(least[-1], _SPAN_MARGIN) + _SPAN_MARGIN))
    stops = least / most[-1] - _SPAN_MARGIN
    least_weights = np.maximum(_eigenvalue_bounds(effects)[0], 0)
    return _Bounds(list(zip(starts.tolist(), stops.tolist(), strict=True)), least_weights.tolist())


def _eigenvalue_bounds(matrices: Array) -> tuple[Array, Array]:
    """By Gershgorin's discs, which need no library. The matrices are Hermitian and positive."""
    centres = matrices.real.diagonal(axis1=1, axis2=2)
    radii = np.einsum("kij->ki", abs(matrices.real) + abs(matrices.imag)) - centres
    return (centres - radii).min(axis=1), (centres + radii).max(axis=1)
