"""No tridiagonal matrix may make the eigensolver drop a part of a vector that matters."""

import pytest

from tests.mps.kernel.tridiagonals import KINDS, split_of


def test_vectors_that_lie_deep_or_come_back_are_found_whole():
    splits = [split_of(seed, 6, 130) for seed in range(400)]
    assert [each for each in splits if not each.is_sound] == []
    assert {each.kind for each in splits} == set(KINDS)
    assert {each.route for each in splits} == {"double", "single"}


@pytest.mark.parametrize(("sides", "count"), [((350, 600), 10), ((1100, 1200), 3)])
def test_deep_vectors_are_found_whole_with_blocks_of_reflectors_and_in_two_stages(sides, count):
    splits = [split_of(seed, *sides) for seed in range(count)]
    assert [each for each in splits if not each.is_sound or each.route == "fallback"] == []
