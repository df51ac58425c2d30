import io

import numpy as np
import pytest

from bondchain.circuit.precompiled import copy_program
from bondchain.errors import Corrupt
from bondchain.mps import pages
from bondchain.mps.dynamic.expressions import MAX_NESTING, Formula, Register, evaluate
from bondchain.mps.dynamic.recipes import Action, Recipe
from tests.mps.dynamic.chains import MEASURE, Chain, on_left, random_chain


def nested(depth):
    return Formula("^", (nested(depth - 1), 1)) if depth else 1


BAD_ACTIONS = {
    "no outcome": lambda chain: Action(),
    "chances that do not add up": lambda chain: Action(chances=(0.5, 0.4)),
    "a negative chance": lambda chain: Action(chances=(1.5, -0.5)),
    "too few matrices": lambda chain: chain.action([np.eye(4)], chances=(0.5, 0.5)),
    "a mixture of projectors": lambda chain: chain.action(on_left(MEASURE), chances=(0.5, 0.5)),
    "half a channel": lambda chain: chain.action(on_left(MEASURE[:1])),
    "a matrix of no numbers": lambda chain: chain.action([np.full((4, 4), np.nan)]),
    "a negative bit": lambda chain: Action(chances=(1,), bits=(-1,)),
    "an unknown operator": lambda chain: Action(chances=(1,), condition=Formula("**", (2, 2))),
    "a huge width": lambda chain: Action(chances=(1,), condition=Formula("<<", (2, 2), 2**40)),
    "a deep condition": lambda chain: Action(chances=(1,), condition=nested(MAX_NESTING + 1)),
}


@pytest.mark.parametrize("make", BAD_ACTIONS.values(), ids=BAD_ACTIONS)
def test_an_upload_with_an_unsound_recipe_is_refused(make):
    chain = Chain(2)
    chain.gate(0, recipe=Recipe((make(chain),)))
    with pytest.raises(Corrupt):
        copy_program(chain.to_bytes(), io.BytesIO())


def test_a_sound_upload_is_copied_as_it_is():
    data = random_chain(0, 6, 60).to_bytes()
    copy_program(data, file := io.BytesIO())
    assert file.getvalue() == data


def test_expressions_wrap_around_at_their_width():
    five = Register((7, 8, 9))
    values = {name: evaluate(Formula(name, (five, 6), 3), {7, 9}) for name in ("+", "-", "*", "/", "<<", "<")}
    assert values == {"+": 3, "-": 7, "*": 6, "/": 0, "<<": 0, "<": 1}


def test_an_upload_with_long_pages_of_recipes_is_refused(monkeypatch):
    """A node opens a page while it answers nobody, so one page must never take long."""
    with monkeypatch.context() as patch:
        patch.setattr(pages, "SHORT_PAGE_STEPS", pages.LONG_PAGE_STEPS)
        data = random_chain(0, 6, 3).to_bytes()
    with pytest.raises(Corrupt):
        copy_program(data, io.BytesIO())
