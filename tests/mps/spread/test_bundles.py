"""Cutting copies nothing, and what does not fit is refused."""

import numpy as np
import pytest
from msgspec.structs import replace

from bondchain.mps.gate import Truncation
from bondchain.mps.spread.bundles import Gathering, cut, excerpt_of_all, place
from tests.mps.pairs import bits, random_gate
from tests.mps.spread.dealt import Group, as_program
from tests.mps.symmetries import charged_gate


@pytest.fixture(params=["dense", "U(1)"])
def written(request):
    """A group, and the headers that a gate has left there."""
    gate = random_gate(200, 200, 200) if request.param == "dense" else charged_gate((9, 60, 70, 20))
    group, (program, *sites) = Group(3), as_program(gate)
    return group, group.advance(program, *map(group.spread, sites), Truncation(150, rule="compensated"))


def test_what_is_cut_out_of_a_written_bundle_is_contiguous_and_no_copy(written):
    group, headers = written
    for excerpt in (each for header in headers for each in Gathering(header).excerpts):
        entries = group.held[excerpt.holder, excerpt.bundle]
        assert all(
            view.flags.c_contiguous and np.shares_memory(view, entries) for view in cut(entries, excerpt)
        )


def test_a_site_is_the_same_after_its_bundles_have_moved(written):
    group, (header, _) = written
    before, spread = bits([group.gathered(header)]), header.spread
    for bundle in spread.bundles:
        (group.held["new", bundle.name],) = group.fetched(excerpt_of_all(bundle))
        spread = spread.moved(bundle.name, "new")
        del group.held[bundle.holder, bundle.name]
    assert spread.holders == {"new"}
    assert bits([group.gathered(header._replace(spread=spread))]) == before


def test_a_whole_site_is_gathered_unchanged_even_with_denormals():
    site, group = charged_gate((2, 3, 2))[0], Group(1)
    site = replace(site, tensor=replace(site.tensor, data=site.tensor.data * 1e-310))
    assert bits([group.gathered(group.spread(site))]) == bits([site])


def test_an_excerpt_beyond_its_bundle_or_its_tensor_is_refused(written):
    group, (header, _) = written
    excerpt = Gathering(header).excerpts[0]
    with pytest.raises(ValueError, match="outside"):
        cut(group.held[excerpt.holder, excerpt.bundle][:-1], excerpt)
    with pytest.raises(ValueError, match="does not fit"):
        place(np.empty(3, complex), b"", [(excerpt, group.fetched(excerpt))])
