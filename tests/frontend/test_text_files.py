"""A table or a list gives the same values however it was saved, or a message with the line and the cause."""

import io
import json
from collections import namedtuple

import numpy as np
import pytest
from qiskit import QuantumCircuit, qasm3
from qiskit.circuit import Parameter

import bondchain
from bondchain.errors import BadInput
from bondchain.frontend.text_files import read_observables, read_parameters
from tests.command import bondchain as command
from tests.command import result_of

VALUES = [[0.2, -0.3], [0.8, 9e-5]]


def from_numpy(save, **options):
    save(file := io.BytesIO(), VALUES, **options)
    return file.getvalue()


@pytest.fixture
def saved(tmp_path):
    def save(content, name="table"):
        (tmp_path / name).write_bytes(content if isinstance(content, bytes) else content.encode())
        return tmp_path / name

    return save


@pytest.mark.parametrize(
    "content",
    [
        "0.2,-0.3\n0.8,9e-5",
        "\ufeff0.2,-0.3\r\n0.8,9E-05\r\n",
        "0.2,-0.3\r0.8,9e-5\r",
        " .2 ,\t-0.3 \n+0.8, 9e-5\n",
        "0.2;-0.3\n\n0.8;9e-5\n;\n;\n",
        "0.2\t-0.3\t\n \n\t# then\n0.8\t9e-5\t\n\t\n",
        "  0.2   -0.3\n\n  0.8   9e-5\n",
        '"0.2","-0.3"\n"0.8","9e-5"\n"",""\n',
        "0.2,-0.3,,\n\t\n0.8,9e-5,,\n,,,\n",
        ",\na,b\n0.2,-0.3\n0.8,9e-5\n",
        "a,b\n0.2,-0.3\n0.8,9e-5\n",
        '\ufeff# swept\n"b";"a"\n-0.3;0.2\n9e-5;0.8\n',
        "B,A\n-0.3,0.2\n9e-5,0.8\n",
        ",a,b\n0,0.2,-0.3\n1,0.8,9e-5\n",
        "\tb\ta\n0\t-0.3\t0.2\n1\t9e-5\t0.8\n",
        "\t0.2\t-0.3\n\t0.8\t9e-5\n",
        "b a\n-0.3 0.2\n9e-5 0.8\n",
        "#TODO\n#A,B\n####\n#RUN 3\n# N/A; see below\n0.2,-0.3 #first!\n#0.5,0.6\n#1E-3,2\n0.8,9e-5#OK\n",
        from_numpy(np.savetxt),
        from_numpy(np.savetxt, delimiter=",", header="a,b", footer="b,a"),
        from_numpy(np.savetxt, delimiter="\t", header="first second"),
        from_numpy(np.save),
    ],
    ids=ascii,
)
def test_a_table_is_read_however_it_was_saved(saved, content):
    assert read_parameters(saved(content), lambda: ["a", "b"]).tolist() == VALUES


@pytest.mark.parametrize(
    ("content", "values"),
    [
        ("0\n0.5\n1.0\n", [[0], [0.5], [1]]),
        ("0,1\n1,0.5\n", [[0, 1], [1, 0.5]]),
        ("0,1\n", [[0, 1]]),
        ("0.0,1\n0.5,0.5\n", [[0, 1], [0.5, 0.5]]),
    ],
)
def test_a_first_point_of_whole_numbers_is_no_heading(saved, content, values):
    assert read_parameters(saved(content), pytest.fail).tolist() == values


@pytest.mark.parametrize("error", ["#N/A", "#DIV/0!", "#NAME?", "#NV", "#WERT!", "#¡VALOR!", "#Н/Д"])
@pytest.mark.parametrize("row", ["{}", "{},0.5", "{0};{0}", "{} 0.5", "0.5\t{}", "0.5 {}", '"{}","0.5"'])
def test_a_spreadsheets_error_is_no_comment(saved, error, row):
    with pytest.raises(BadInput, match="spreadsheet's error") as caught:
        read_parameters(saved(f"0.2,0.3\n{row.format(error)}\n0.8,0.9\n"), pytest.fail)
    assert f"table:2: {error} " in str(caught.value)


@pytest.mark.parametrize(
    ("content", "words"),
    [
        ("", "holds no numbers"),
        ("# a,b\n", "holds no numbers"),
        ("a,b\n", "holds no numbers"),
        ("0.1,0.2\n#YOK,0.3\n", ":2: #YOK is a spreadsheet's error"),
        *((f"0.1,0.2\n#N/A{rest}\n", ":2: #N/A is a spreadsheet's") for rest in (",nan", ",50%", " N/A,0.3")),
        ("0.1,0.2\nErr:502,0.3\n", ":2: column 1 has 'Err:502'"),
        ("0,2;0,3\n", "(?s):1: column 1 has '0,2'.*decimal point"),
        ('"0,2","0,3"\n', "(?s):1: column 1 has '0,2'.*decimal point"),
        ("0,2\t0,3\n", "(?s):1: column 2 .*decimal point"),
        ("0,2 0,3\n", "(?s):1: column 2 .*decimal point"),
        ("0.1,0.2\n,0.3\n", ":2: column 1 is empty"),
        ('0.1\n""\n0.2\n', ":2: this row has only empty cells"),
        *((f"0.1{gap}0.2\n{gap}\n0.3{gap}0.4\n", ":2: this row has only empty cells") for gap in ",;\t"),
        ("a,b\n,\n0.3,0.4\n", ":2: this row has only empty cells"),
        ('"",""\n0.3,0.4\n', ":1: this row has only empty cells"),
        ("0.1,0.2\n0.3,\n", ":2: this row has 1 cells"),
        ("0.1\t0.2\n\t0.3\n", ":2: column 1 is empty"),
        ("nan,NaN\n0.1,0.2\n", ":1: column 1 has 'nan'"),
        ("0.1,1e999\n", ":1: column 2 has '1e999'"),
        ("0.1,1_0\n", ":1: column 2 has '1_0'"),
        ('0.1,"0.2\n', ":1: cannot read it"),
        ("NA,NA\n0.1,0.2\n", ":1: the heading has no column for 'a'"),
        ("a,a\n0.1,0.2\n", ":1: the heading names 'a' twice"),
        ("A,b,A\n0.1,0.2,0.3\n", ":1: the heading names 'a' twice"),
        ("note,a,b\n0.1,0.2\n", ":2: this row has 2 cells"),
        ("a b note\n0.1 7\n", ":2: this row has 2 cells"),
        ("a,b,note\n0,1,0,2,x\n", ":2: this row has 5 cells"),
        ("# B A\n0.1 0.2\n", ":1: this comment has the parameters in another order"),
        ("b\n0.1\n", ":1: the heading has no column for 'a'"),
        ("a,b\n0.1,0.2\na,b\n0.3,0.4\n", ":3: column 1 has 'a'"),
        ("0,1\n0.0,0.2\n", ":1: this row may be a heading"),
        ("# b a\n0.1 0.2\n", ":1: this comment has the parameters in another order"),
        ("0.1,0.2\n".encode("utf-16"), "not UTF-8"),
        (from_numpy(np.save) * 2, "more follows its first array"),
        (from_numpy(np.save)[:-8], "cannot read it"),
    ],
    ids=lambda each: ascii(each[:24]),
)
def test_a_doubtful_table_is_refused(saved, content, words):
    with pytest.raises(BadInput, match=words):
        read_parameters(saved(content), lambda: ["a", "b"])


@pytest.mark.parametrize(
    "content",
    [
        "C(0,1) = Z0 Z1\n-X1",
        "\ufeffC(0,1) = Z0 Z1\r\n\r\n-X1\r\n",
        "C(0,1) = Z0 Z1  # neighbours, at J = 1\n-X1# the field\n",
        '"C(0,1) = Z0 Z1",# quoted\n-X1\t# and #2\n',
        '"C(0,1) = Z0 Z1",,\n,,\n-X1,,\n',
        '# wanted\n#Z0\n#Z0 Z1\n"# a, b"\n  C(0,1) = Z0 Z1\t\n""\n"-X1";\n',
    ],
    ids=ascii,
)
def test_a_list_is_read_however_it_was_saved(saved, content):
    assert read_observables(saved(content)) == ["C(0,1) = Z0 Z1", "-X1"]


@pytest.mark.parametrize(
    ("content", "words"),
    [
        *((empty, "table: it holds no observable") for empty in ("", "\ufeff\r\n", "# none\n", ",,\n")),
        ("Z0\n#NAME?\nZ1\n", ":2: #NAME. is a spreadsheet's error"),
    ],
)
def test_a_list_that_lacks_observables_is_refused(saved, content, words):
    with pytest.raises(BadInput, match=words):
        read_observables(saved(content))


def swept():
    circuit = QuantumCircuit(2)
    circuit.ry(Parameter("a"), 0)
    circuit.ry(Parameter("b"), 1)
    return circuit


def test_the_command_reads_every_file_as_windows_saves_it(saved, tmp_path):
    def from_windows(text, name):
        return saved("\ufeff" + text.replace("\n", "\r\n"), name)

    result = result_of(
        *("run", from_windows(qasm3.dumps(swept()), "c.qasm"), tmp_path, "--max-bond", 2),
        *("--parameters", from_windows("b;a\n-0.3;0.2\n9e-5;0.8\n", "p.csv")),
        *("--observables", from_windows("first = Z0\n", "0.txt"), "--observables", saved("Z1", "1.txt")),
        *("--noise", from_windows(json.dumps({"errors": []}, indent=1), "noise.json")),
    )
    for member, (a, b) in zip(result["members"], VALUES, strict=True):
        assert member["observables"] == pytest.approx({"first": np.cos(a), "Z1": np.cos(b)})


@pytest.mark.parametrize(
    ("arguments", "words"),
    [
        (["--start-bits", ""], "--start-bits is empty"),
        *(
            ([flag, "a", flag, "b"], f"{flag} is given 2")
            for flag in ("--parameters", "--noise", "--start-state")
        ),
    ],
)
def test_the_command_drops_no_option(arguments, words):
    done = command("run", "c.qasm", "--max-bond", 2, *arguments)
    assert done.returncode == 2 and words in done.stderr


@pytest.mark.parametrize(
    ("given", "words"),
    [
        ({"observables": []}, "list of observables is empty"),
        ({"observables": {}}, "list of observables is empty"),
        ({"observables": "Z0\nZ1"}, "several observables"),
        ({"observables": "a = Z0\r\n-b = Z1"}, "several observables"),
        ({"start_bits": []}, "not a bit string"),
        ({"error_bars": "False"}, "True or False"),
        ({"entropies": [0]}, "True or False"),
        ({"cutoff": "small"}, "give a float"),
        ({"parameters": np.ma.masked_less(VALUES, 0)}, "masked"),
    ],
    ids=ascii,
)
def test_python_drops_no_option(given, words):
    with pytest.raises(BadInput, match=words):
        bondchain.run(swept(), 2, **{"parameters": VALUES} | given, progress=False)


def test_no_observable_is_needed_beside_another_reading(tmp_path):
    circuit = QuantumCircuit(2)
    assert len(bondchain.run(circuit, 2, [], shots=3, progress=False).samples) == 3
    assert list(bondchain.run(circuit, 2, {}, entropies=True, progress=False).entropies) == [0]
    bondchain.run(circuit, 2, (), save_state=tmp_path / "state", progress=False)
    assert any((tmp_path / "state").iterdir())


def test_a_sum_may_go_on_in_the_next_line():
    result = bondchain.run(QuantumCircuit(2), 2, "\nZ0 +\n2 Z1\n- 0.5 Z0 *\nZ1\n", progress=False)
    assert result.values == pytest.approx([2.5])


class Frame:
    """As much of a data frame as NumPy needs."""

    def __init__(self, *columns):
        self.columns = columns

    def __array__(self, dtype=None, copy=None):
        return np.array(VALUES)


@pytest.mark.parametrize(
    ("frame", "order"), [(Frame("b", "a"), [1, 0]), (Frame("B", "A"), [1, 0]), (Frame(0, 1), [0, 1])]
)
def test_a_data_frame_is_read_by_its_names_if_they_are_the_parameters(frame, order):
    result = bondchain.run(swept(), 2, parameters=frame, progress=False)
    np.testing.assert_allclose(result.values, np.cos(VALUES)[:, order])


@pytest.mark.parametrize("frame", [Frame("b", "c"), Frame("b", "b"), Frame("Unnamed: 0", "a")])
def test_a_data_frame_is_not_read_by_its_order_against_a_name(frame):
    with pytest.raises(BadInput, match="not in that parameter's place"):
        bondchain.run(swept(), 2, parameters=frame, progress=False)


class ArrowTable(Frame):
    """Its `columns` hold the numbers."""

    column_names = "b", "a"


class Series(list):
    """A row of a data frame."""

    def keys(self):
        return ["b", "a"]


Forward, Backward = namedtuple("Forward", "a b"), namedtuple("Backward", "b a")


@pytest.mark.parametrize(
    "table",
    [
        ArrowTable(*np.transpose(VALUES)),
        [Backward(*row) for row in VALUES],
        tuple(map(Series, VALUES)),
        [Backward(*VALUES[0]), *(Forward(a, b) for b, a in VALUES[1:])],
        [VALUES[0][::-1], *(Backward(*row) for row in VALUES[1:])],
    ],
)
def test_any_table_or_row_that_has_names_is_read_by_them(table):
    result = bondchain.run(swept(), 2, parameters=table, progress=False)
    np.testing.assert_allclose(result.values, np.cos(VALUES)[:, ::-1])


def test_a_single_named_tuple_is_one_point():
    result = bondchain.run(swept(), 2, parameters=Backward(a=1.0, b=0.5), progress=False)
    np.testing.assert_allclose(result.values, np.cos([1.0, 0.5]))


def test_a_named_tuple_may_hold_columns():
    result = bondchain.run(swept(), 2, parameters=Backward(a=[1.0, 2.0], b=[0.0, 0.5]), progress=False)
    np.testing.assert_allclose(result.values, np.cos([[1.0, 0.0], [2.0, 0.5]]))


def test_a_column_in_another_letter_case_does_not_go_to_another_parameter():
    rows = [namedtuple("Row", ["B", "other"])(0.1, 0.7)]
    with pytest.raises(BadInput, match="'B' is not in that parameter's place"):
        bondchain.run(swept(), 2, parameters=rows, progress=False)


def test_columns_that_name_no_parameter_are_passed_over_and_listed(saved):
    path, told = saved('run;b;note;a;more\nfirst;-0.3;"x; y";0.2;\nsecond;9e-5;;0.8;7\n'), []
    assert read_parameters(path, lambda: ["a", "b"], told.append).tolist() == VALUES
    assert len(told) == 1 and told[0].endswith("passed over: run, note, more.")


@pytest.mark.parametrize(("separator", "note"), [(",", "x; y"), ("\t", "x, y"), ("\t", "x; y")])
def test_a_note_may_have_another_separator_in_it(saved, separator, note):
    rows = ["b", "a", "note"], ["-0.3", "0.2", note], ["9e-5", "0.8", "z"]
    path = saved("\n".join(map(separator.join, rows)))
    assert read_parameters(path, lambda: ["a", "b"], print).tolist() == VALUES


@pytest.mark.parametrize("text", ["   a  b  cost (eV)\n0  0.2  -0.3  7\n", "  a (rad)  b\n0  0.2  -0.3\n"])
def test_a_name_of_two_words_does_not_shift_the_columns_of_a_printed_data_frame(saved, text):
    with pytest.raises(BadInput, match="a part of another's name"):
        read_parameters(saved(text), lambda: ["a", "b"])


def test_letter_case_counts_where_it_tells_parameters_or_columns_apart(saved):
    assert read_parameters(saved("a,A\n1,2\n"), lambda: ["A", "a"]).tolist() == [[2, 1]]
    assert read_parameters(saved("A,a\n1,2\n"), lambda: ["a"], print).tolist() == [[2]]
    with pytest.raises(BadInput, match="no column for 'A'"):
        read_parameters(saved("a,b\n1,2\n"), lambda: ["A", "a"])


def test_a_hash_may_be_part_of_a_name_and_is_refused_if_it_may_be_either(saved):
    content = 'run #2 = Z0 # first\nH = X0  # field\n  + X1  # h = 2\n"Z0 #1 = Z1"\n'
    assert read_observables(saved(content)) == ["run #2 = Z0", "H = X0 + X1", "Z0 #1 = Z1"]
    for line, words in ("Z0 # as m = Z1", "may begin a comment"), ("Z0,#N/A", "spreadsheet's error"):
        with pytest.raises(BadInput, match=words):
            read_observables(saved(line))
