from types import SimpleNamespace

import pytest

from bondchain.protocol.cluster.obeyed_terms import ObeyedTerms
from bondchain.protocol.restoration import TERMS_PER_RESTORE

FIRST, SECOND = 1_800_000_000 * TERMS_PER_RESTORE, 1_800_000_001 * TERMS_PER_RESTORE


def highest(own, terms, guests=()):
    """Each term is that of one machine's node."""
    obeyed = ObeyedTerms()
    obeyed.note_own(own)
    for at, term in enumerate([*terms, *guests]):
        obeyed.hear(SimpleNamespace(name=f"n{at}", machine=f"m{at}", guest=at >= len(terms)), term)
    return obeyed.highest


@pytest.mark.parametrize("base", [0, FIRST])
def test_one_node_is_enough_to_show_that_a_store_has_lost_writes(base):
    assert highest(base + 5, [0, 0, 0, base + 9, SECOND + 20]) == base + 9


@pytest.mark.parametrize("base", [0, FIRST])
def test_a_later_restore_counts_if_half_of_the_machines_have_obeyed_it(base):
    assert highest(base + 5, [SECOND + 1, base + 5, base + 5]) == base + 5
    assert highest(base + 5, [SECOND + 1, base + 5]) == SECOND + 1


def test_guests_have_no_say_in_that():
    assert highest(5, [5], guests=[SECOND] * 3) == 5
    assert highest(5, [SECOND], guests=[5] * 3) == SECOND
