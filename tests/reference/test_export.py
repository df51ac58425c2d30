import re
from pathlib import Path

import numpy as np
import pytest

from bondchain.errors import BadInput
from bondchain.mps.gate import Truncation
from bondchain.readout.request import Request
from bondchain.reference.export import to_quimb, to_tenpy
from bondchain.reference.loop import run_reference
from bondchain.reference.state import save_state
from tests.mps.oracles import PAULIS, brickwork, program_of
from tests.mps.symmetries import symmetric_brickwork
from tests.versions.marks import NEEDS_QUIMB_OR_TENPY

STRINGS = ("Z0", "Y7", "X10 Y11", "Z29", "X3 Z5 Y6")
BITS = "011" * 10


@pytest.fixture(scope="module", params=["dense", "in blocks"])
def saved(request, tmp_path_factory):
    """Truncated hard, so that neither the norm nor the stored Schmidt values can be trusted."""
    gates = brickwork(30, 12) if request.param == "dense" else symmetric_brickwork("U(1)", 30, 12)
    wanted = Request(STRINGS, entropies=True, amplitudes=(BITS,), start_bits=BITS)
    result, sites = run_reference(program_of(30, gates), Truncation(6), wanted)
    save_state(folder := tmp_path_factory.mktemp("export") / "state", sites)
    return folder, result


@NEEDS_QUIMB_OR_TENPY
def test_a_state_that_would_not_fit_unpacked_is_refused_before_any_is(saved, monkeypatch):
    monkeypatch.setattr("bondchain.reference.export.room_bytes", lambda: 20_000)
    monkeypatch.delattr("bondchain.reference.export.Contractions")
    with pytest.raises(BadInput, match="as plain arrays"):
        to_quimb(saved[0])


@NEEDS_QUIMB_OR_TENPY
def test_quimb_sees_the_same_state(saved):
    state, result = to_quimb(saved[0]), saved[1]
    for string in STRINGS:
        changed = state
        for word in string.split():
            changed = changed.gate(PAULIS[word[0]], int(word[1:]), contract=True)
        assert state.H @ changed == pytest.approx(result.observables[string], abs=1e-10)
    assert state.amplitude(BITS) == pytest.approx(complex(result.plain_amplitudes[BITS]), rel=1e-9, abs=0)
    assert state.entropy(15) == pytest.approx(result.entropies[14], abs=1e-10)


@NEEDS_QUIMB_OR_TENPY
def test_tenpy_sees_the_same_state(saved):
    state, result = to_tenpy(saved[0]), saved[1]
    for string in STRINGS:
        term = [(f"Sigma{word[0].lower()}", int(word[1:])) for word in string.split()]
        assert state.expectation_value_term(term) == pytest.approx(result.observables[string], abs=1e-10)
    np.testing.assert_allclose(state.entanglement_entropy() / np.log(2), result.entropies, atol=1e-10)


@NEEDS_QUIMB_OR_TENPY
def test_the_recipes_in_the_documentation_work(saved, monkeypatch):
    text = (Path(__file__).parents[2] / "docs" / "formats.md").read_text()
    section, names = text.split("## Saved states")[1].split("\n## ")[0], {}
    monkeypatch.chdir(saved[0].parent)
    for recipe in re.findall(r"```python\n(.*?)```", section, re.DOTALL):
        exec(recipe, names)
    assert len(names["tensors"]) == 30
    assert names["z"][29] == pytest.approx(saved[1].observables["Z29"], abs=1e-10)
