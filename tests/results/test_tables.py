"""A result as text and as HTML."""

import pytest
from msgspec.structs import replace
from qiskit import QuantumCircuit

import bondchain
from bondchain.frontend.run import as_ladder
from bondchain.mps.gate import Truncation
from bondchain.mps.program import Header
from bondchain.readout.point import Correlations, Point
from bondchain.readout.request import Request
from bondchain.results.assembly import assemble
from bondchain.results.tables import describe, value_table
from tests.circuits import ghz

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
    assert lines[0] == "correlations ZZ" and lines[2:4] == [
        "0       1.000000   0.500000   0.000000",
        "... and 2 more",
    ]


def test_a_column_has_its_observables_whole_name_or_is_marked_as_cut():
    names = ["Z10 Z11 Z12 Z13", "Z10 Z11 Z12 Z14", " + ".join(f"Z{qubit}" for qubit in range(16))]
    listed, one = bondchain.run([ghz(16)] * 2, 2, names), bondchain.run(ghz(16), 2, names, every_layers=8)
    for heading in (repr(result).splitlines()[0] for result in (listed, one)):
        assert f" {names[0]} " in heading and f" {names[1]} " in heading and f"{names[2][:38]}…" in heading


@pytest.mark.parametrize("far", [1, 3])
def test_a_correlation_table_has_its_qubits_in_the_order_given_and_names_them(far):
    circuit = QuantumCircuit(4)
    circuit.h(0)
    circuit.cz(0, far)
    result = bondchain.run(circuit, 2, correlations="XZ 2 0 3")
    assert result.correlations["XZ 2 0 3"].round(9).tolist() == [[0, 0, 0], [1, 0, 1], [0, 0, 0]]
    heading, *rows = (line.split() for line in repr(result).splitlines()[1:5])
    assert heading == ["qubit", "2", "0", "3"] and [row[0] for row in rows] == heading[1:]


def test_the_means_of_two_caps_each_have_their_own_column():
    circuit = QuantumCircuit(3, 1)
    circuit.ry(1.2, 1)
    circuit.cx(1, 2)
    circuit.h(0)
    circuit.measure(0, 0)
    circuit.h(0)
    rungs = [bondchain.run(circuit, cap, "Z1", shots=20, seed=1) for cap in (1, 4)]
    table = value_table(both := as_ladder(rungs), ["Z1"])
    alone = [value_table(rung, ["Z1"]).rows[0][1] for rung in rungs]
    assert alone[0] != alone[1] and all("±" in cell for cell in alone)
    assert table.heading == ["observable", " cap 1", " cap 4"] and table.rows == [["Z1", *alone]]
    assert all(cell in describe(both) for cell in alone)


@pytest.mark.parametrize("value", [-3e-24, 2.2345e-13, 3.14159265358979e-7, 0.0123456789012345, 1e-300])
@pytest.mark.parametrize("share", [1e-12, 1e-6, 0.09, 3.0])
@pytest.mark.parametrize("kind", ["error_bars", "standard_errors"])
def test_a_printed_value_is_within_its_bar(value, share, kind):
    bar = share * abs(value)
    result = replace(RESULT, observables={"<m>": value}, **{kind: {"<m>": bar}})
    (row,) = value_table(result, ["<m>"]).rows
    assert abs(float(row[1].split()[0]) - value) <= bar


@pytest.mark.parametrize(
    ("value", "errors", "shown"),
    [
        (-3e-24, {}, "-3.00000000e-24"),
        (0.0, {}, " 0.000000000000"),
        (2.2345e-13, {"<m>": 2e-14}, " 2.23e-13 ± 2.0e-14"),
        (1e-17, {"<m>": 1e-12}, " 0.000000000000 ± 1.0e-12"),
        (1e-17, {"<m>": 1e-2}, " 0.000 ± 1.0e-02"),
    ],
)
def test_a_small_value_has_an_exponent_unless_its_error_hides_it(value, errors, shown):
    result = replace(RESULT, observables={"<m>": value}, standard_errors=errors)
    assert value_table(result, ["<m>"]).rows == [["<m>", shown]]


def test_a_small_correlation_is_shown():
    circuit = QuantumCircuit(2)
    circuit.ry(2e-8, 0)
    circuit.h(1)
    assert "2.00e-08" in describe(bondchain.run(circuit, 2, "Z0", correlations="XX", progress=False))


def test_a_table_of_correlations_has_the_digits_that_its_bars_vouch_for():
    table = {"ZZ 0 : 1": Correlations((0,), [[0.99999838000044]], (1,))}
    result = replace(RESULT, plain_correlations=table, plain_correlation_error_bars={"ZZ 0 : 1": [[1.1e-9]]})
    assert "0.9999983800" in describe(result)
