"""A result as text and as HTML."""

import pytest
from msgspec.structs import replace

from bondchain.mps.gate import Truncation
from bondchain.mps.program import Header
from bondchain.readout.point import Correlations, Point
from bondchain.readout.request import Request
from bondchain.results.assembly import assemble
from bondchain.results.tables import describe, value_table

POINT = Point(1, True, gate_index=1, observables={"<m>": 0.123456789012345})
RESULT = assemble(Header(2, 2, 1, 1, 0, (), ""), Truncation(2), Request(), [POINT], "")


@pytest.mark.parametrize(
    ("bar", "shown"), [(1.2e-3, "0.1235"), (0.5, "0.12"), (40.0, "0"), (1e-30, "0.123456789012")]
)
def test_a_value_has_no_more_digits_than_its_bar_allows(bar, shown):
    (row,) = value_table(replace(RESULT, error_bars={"<m>": bar}), ["<m>"]).rows
    assert row == ["<m>", f" {shown}", f"± {bar:.1e}"]


def test_a_notebook_gets_a_table():
    assert "<tr><td>&lt;m&gt;</td><td>0.123456789012</td></tr>" in RESULT._repr_html_()


def test_a_long_table_is_cut_short_and_says_by_how_much():
    table = Correlations((0, 1, 2), [[1.0, 0.5, 0.0]] * 3)
    lines = describe(replace(RESULT, plain_correlations={"ZZ": table}), most_rows=1).splitlines()
    assert lines[:3] == ["correlations ZZ", " 1.000000   0.500000   0.000000", "... and 2 more"]
