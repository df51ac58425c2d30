"""The recipes of one page of a program. They are stored before its steps, as JSON (docs/formats.md)."""

import math
from collections.abc import Sequence
from typing import Annotated

import numpy as np
from msgspec import Meta, Struct, json
from msgspec.structs import replace

from bondchain.errors import BadInput, Corrupt
from bondchain.mps.dynamic.expressions import is_sound
from bondchain.mps.dynamic.recipes import NO_RECIPE, Action, Recipe
from bondchain.mps.tensor import Array

MAX_TABLE_BYTES = 2**22  # Room for a channel of 16 new matrices, several times in each of a page's gates.
TOLERANCE = 1e-4  # A product gathers the errors of all its factors.
# About what one core takes to decode a byte, to follow an action, and for each of that action's outcomes.
_BYTE_S, _ACTION_S, _OUTCOME_S = 50e-9, 3e-6, 30e-9

Matrix = Annotated[bytes, Meta(min_length=256, max_length=256)]  # complex128[4, 4]. Bytes can be hashed.


class RecipeTable(Struct, frozen=True, forbid_unknown_fields=True):
    numbers: list[Annotated[int, Meta(ge=NO_RECIPE)]]  # For each step. Only those on the right bond have one.
    recipes: list[Recipe]
    matrices: list[Matrix]  # Those that the actions name.

    def recipe(self, step: int) -> Recipe:
        assert self.numbers[step] != NO_RECIPE
        return self.recipes[self.numbers[step]]


def as_array(matrices: bytes) -> Array:
    return np.frombuffer(matrices, "<c16").reshape(-1, 4, 4)


def encode(numbers: Array, recipes: Sequence[Recipe], matrices: Array) -> bytes:
    """Take from a whole program's recipes and matrices those that a page's steps need."""
    places, matrix_places = {NO_RECIPE: NO_RECIPE}, dict[int, int]()
    own_numbers = [places.setdefault(number, len(places) - 1) for number in numbers.tolist()]

    def renumbered(action: Action) -> Action:
        own = tuple(matrix_places.setdefault(number, len(matrix_places)) for number in action.matrices)
        return replace(action, matrices=own)

    used = [recipes[number] for number in places if number != NO_RECIPE]
    own_recipes = [replace(recipe, actions=tuple(map(renumbered, recipe.actions))) for recipe in used]
    own_matrices = [np.asarray(matrices[number], "<c16").tobytes() for number in matrix_places]
    raw = json.encode(RecipeTable(own_numbers, own_recipes, own_matrices))
    if len(raw) > MAX_TABLE_BYTES:
        raise BadInput(
            "one qubit has too many different channels, or too many classical bits pass it.",
            "use fewer Kraus operators, or conditions on fewer bits.",
        )
    return len(raw).to_bytes(4, "little") + raw


def decode(raw: bytes, site: int, step_count: int, was_checked: bool = False) -> tuple[RecipeTable, bytes]:
    """The table at the start of a page, and the rest of the page. Any such table can be followed safely."""
    end = 4 + int.from_bytes(raw[:4], "little")
    try:
        table = json.decode(raw[4:end], type=RecipeTable)
    except (ValueError, RecursionError) as error:
        raise Corrupt(f"the program's recipes for site {site} are damaged") from error
    if not was_checked and not (
        len(table.numbers) == step_count
        and max(table.numbers, default=NO_RECIPE) < len(table.recipes) <= step_count
        and all(_fits(action, len(table.matrices)) for recipe in table.recipes for action in recipe.actions)
    ):
        raise Corrupt(f"the program's recipes for site {site} contradict themselves")
    return table, raw[end:]


def opening_s(table: RecipeTable, size_bytes: int) -> float:
    """A model of the time that it takes to decode a table, and to draw all that can be drawn ahead."""
    of_recipes = [
        sum(_ACTION_S + _OUTCOME_S * len(action.chances) for action in recipe.actions)
        for recipe in table.recipes
    ]
    return _BYTE_S * size_bytes + sum(of_recipes[number] for number in table.numbers if number != NO_RECIPE)


def _fits(action: Action, matrix_count: int) -> bool:
    outcome_counts = {len(action.matrices), len(action.chances)} - {0}
    has_matrices = all(number < matrix_count for number in action.matrices)
    return len(outcome_counts) == 1 and has_matrices and is_sound(action.condition)


def is_physical(table: RecipeTable) -> bool:
    """Do the probabilities of each action's outcomes add up to 1, whatever the state?"""
    matrices = as_array(b"".join(table.matrices))
    kinds = {(action.matrices, action.chances) for recipe in table.recipes for action in recipe.actions}
    with np.errstate(all="ignore"):
        squares = matrices.conj().swapaxes(1, 2) @ matrices
        for numbers, chances in kinds:
            identities = squares[list(numbers)] if chances else squares[list(numbers)].sum(axis=0)
            if not np.all(abs(identities - np.eye(4)) < TOLERANCE):
                return False
            if chances and abs(math.fsum(chances) - 1) > TOLERANCE:
                return False
    return True
