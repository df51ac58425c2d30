import math

import msgspec
import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from bondchain.errors import BadInput
from bondchain.mps.gate import Truncation
from bondchain.mps.program import Header
from bondchain.readout.request import (
    MAX_TERMS,
    Request,
    Table,
    check_truncation,
    parse_observable,
    parse_observables,
    parse_request,
    parse_table,
    series_layers,
)

HEADER = Header(
    12, 12, gate_count=10**5, depth=10**4, swap_count=0, barrier_layers=(0, 7, 7, 10**4), digest=""
)


@pytest.mark.parametrize(
    ("text", "terms"),
    [
        ("X10 Y11", [(1, ((10, "X"), (11, "Y")))]),
        (" Z3*X1I2 ", [(1, ((1, "X"), (3, "Z")))]),
        ("0.5 Z0 Z1 - 1.2 X3", [(0.5, ((0, "Z"), (1, "Z"))), (-1.2, ((3, "X"),))]),
        (
            "-Z0+-1e-3 * X0 - -.5Y0 + 2",
            [(-1, ((0, "Z"),)), (-1e-3, ((0, "X"),)), (0.5, ((0, "Y"),)), (2, ())],
        ),
        ("I", [(1, ())]),
    ],
)
def test_observables(text, terms):
    assert parse_observable(text, 12) == terms


def test_tables():
    assert parse_table("XY 7, 0-2 11", 12) == Table("XY", (7, 0, 1, 2, 11))
    assert parse_table("ZZ", 3) == Table("ZZ", (0, 1, 2))


@pytest.mark.parametrize(
    ("wanted", "message"),
    [
        *(
            ({"observables": (text,)}, "makes no sense")
            for text in ("ZZ", "z0", "Z", "Z0 +", "Z0 2 X1", " ", "Z-1")
        ),
        *(
            ({"observables": (text,)}, "makes no sense")
            for text in ("nan Z0", "inf Z0", "2i Z0", "(1+2j Z0", "S0", "c-1", "Z٣", "Z0 *")
        ),
        ({"observables": ("Z" + "9" * 5000,)}, "names qubit 999999999"),
        ({"observables": (" " * 10**6 + "1" * 10**6 + "?",)}, "makes no sense"),
        ({"observables": ("",)}, "no Pauli letter"),
        ({"observables": ("5",)}, "no Pauli letter"),
        ({"observables": ("Z12",)}, "names qubit 12, but the circuit has 12"),
        ({"observables": ("X1 Z01",)}, "names qubit 1 twice"),
        ({"observables": ("1e999 Z0",)}, "too large"),
        ({"observables": ("Z0",) * 2**22}, "longer than"),
        ({"observables": ("+Z0" * 2**18,)}, "more than 131,072 terms"),
        ({"correlations": ("Z",)}, "two of X, Y and Z"),
        ({"correlations": ("",)}, "two of X, Y and Z"),
        ({"correlations": ("ZZ 5-3",)}, "neither a qubit nor a range"),
        ({"correlations": ("ZZ 0-999999999",)}, "names qubit 999999999"),
        ({"correlations": ("ZZ" + " 0-11" * 10**5,)}, "names qubit 0 twice"),
        ({"spectra": (11,)}, "no bond 11"),
        ({"spectra": (-1,)}, "no bond -1"),
        ({"amplitudes": ("0101",)}, "not a bit string"),
        ({"amplitudes": ("01" * 5 + "2 ",)}, "not a bit string"),
        ({"shots": -1}, "cannot take"),
        ({"shots": 10**9}, "cannot take"),
        ({"seed": -1}, "seed"),
        ({"every_layers": 0}, "every 0 layers"),
        ({"every_layers": 2}, "5,001 points"),
        ({"stop_below_fidelity": math.nan}, "cannot stop"),
        ({"stop_below_fidelity": 1.0}, "cannot stop"),
    ],
)
def test_a_bad_request_is_refused_briefly_and_with_a_fix(wanted, message):
    with pytest.raises(BadInput, match=message) as refusal:
        parse_request(Request(**wanted), HEADER)
    assert "To fix" in str(refusal.value) and len(str(refusal.value)) < 400


def test_a_result_too_large_to_keep_is_refused():
    wide = replace(HEADER, qubit_count=1500, site_count=1500)
    parse_request(Request(correlations=("ZZ", "XX")), wide)
    parse_request(Request(every_layers=4), replace(wide, depth=4002))
    with pytest.raises(BadInput, match="more than"):
        parse_request(Request(correlations=("ZZ",), every_layers=100), wide)


@given(st.text("IXYZ0129+-*.e ,\n", max_size=20))
def test_any_text_is_understood_or_refused(text):
    for parse in parse_observable, parse_table:
        try:
            parse(text, 12)
        except BadInput as refusal:
            assert "To fix" in str(refusal)


def test_the_layers_of_a_series():
    assert series_layers(Request(), HEADER) == set()
    assert series_layers(Request(at_barriers=True), HEADER) == {0, 7}
    assert series_layers(Request(every_layers=5000, at_barriers=True), HEADER) == {0, 7, 5000}


def test_a_misspelt_field_is_not_ignored():
    with pytest.raises(msgspec.ValidationError, match="entropy"):
        msgspec.json.decode('{"entropy": true}', type=Request)


@pytest.mark.parametrize(
    "settings", [(0, 0.0), (2**70, 0.0), (4, -1e-9), (4, 1.0), (4, math.nan), (4, math.inf)]
)
def test_a_bad_truncation_is_refused(settings):
    check_truncation(Truncation(1, 0.0))
    with pytest.raises(BadInput):
        check_truncation(Truncation(*settings))


def test_the_limit_on_terms_counts_terms_and_not_signs():
    half = "H = " + " + ".join(["-1e-05 Z0"] * (MAX_TERMS // 2))
    assert len(parse_request(Request((half, "G" + half)), HEADER).observables["H"]) == MAX_TERMS // 2
    with pytest.raises(BadInput, match="more than 131,072 terms"):
        parse_request(Request((half, "G" + half, "Z0")), HEADER)


def test_a_series_may_have_twice_the_numbers_of_one_point():
    header = Header(1500, 1500, 3_000_000, 4000, 0, (), "")
    parse_request(Request(every_layers=1), header)
    with pytest.raises(BadInput, match="more than 33,554,432 numbers"):
        parse_request(Request(correlations=("ZZ 0-99",), every_layers=1), header)
    with pytest.raises(BadInput, match="more than 16,777,216 numbers"):
        parse_request(Request(correlations=("ZZ",)), replace(header, qubit_count=4100, site_count=4100))


def test_an_observable_has_two_parts_only_if_it_is_not_hermitian():
    parsed = parse_observables(("hop = c+0 c2 + c†2 c0", "S+1", "n0", "c1 c1", "(1 - 2j) Z0"), 3)
    between = (1, "Z")
    assert {name: sorted(terms) for name, terms in parsed.items()} == {
        "hop": [(0.5, ((0, "X"), between, (2, "X"))), (0.5, ((0, "Y"), between, (2, "Y")))],
        "Re S+1": [(0.5, ((1, "X"),))],
        "Im S+1": [(0.5, ((1, "Y"),))],
        "n0": [(-0.5, ((0, "Z"),)), (0.5, ())],
        "c1 c1": [(0, ())],
        "Re (1 - 2j) Z0": [(1, ((0, "Z"),))],
        "Im (1 - 2j) Z0": [(-2, ((0, "Z"),))],
    }


@pytest.mark.parametrize(
    "text", [" + ".join(["n0 n1"] * 2**15 + ["n0"]), " + ".join(["c99999"] * 100)], ids=["terms", "letters"]
)
def test_a_short_text_cannot_unfold_without_bound(text):
    with pytest.raises(BadInput, match="the observables have more than"):
        parse_observable(text, 10**5)


def test_a_row_that_lacks_its_colon_is_told_of_it():
    assert parse_table("ZZ 1:", 3) == Table("ZZ", (1,), (0, 1, 2))
    with pytest.raises(BadInput, match="put a colon"):
        parse_table("ZZ 25 0-49", 50)
