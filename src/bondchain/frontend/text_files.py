"""Lists of observables and tables of parameters, as editors, spreadsheets and NumPy save them.

No line is passed over unless it is empty or a comment. What could be read in two ways is refused.
"""

import csv
import io
import itertools
import math
import re
import warnings
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np

from bondchain.circuit.refusals import MAX_QUBITS
from bondchain.errors import BadInput
from bondchain.mps.tensor import Array
from bondchain.readout.request import parse_operators

_SEPARATORS = ";,\t "  # The first of these that a table has is its separator: a semicolon goes with 0,5.
_ANY_SEPARATORS = re.compile(r'[\s;,"]+')
_NUMBER = re.compile(r"[+-]?(?:\d+\.?\d*|\.\d+)(?:[eE][+-]?\d+)?", re.ASCII)
_NUMBER_FIX = "write a number there, with a decimal point and no separator of thousands."


class _Row(NamedTuple):
    line: int
    cells: list[str]
    empty_count: int = 0  # Of the empty cells that follow those.


def read_observables(path: Path) -> list[str]:
    """One to a line. A name may have commas in it, so a line is not split into cells.

    Only a named sum may go on in further lines, which are indented and begin with a sign.
    """
    return _observables(path, _lines(path, _content(path)))


def can_be_listed(observables: Sequence[str]) -> bool:
    """Would a file with one of these on each line be read as just these?"""
    try:
        return _observables(Path(), _lines(Path(), "\n".join(observables).encode())) == list(observables)
    except BadInput:
        return False


def _observables(path: Path, lines: Iterator[tuple[int, str]]) -> list[str]:
    observables, indent = list[str](), 0
    for number, line in lines:
        text = _as_one_cell(_before_comment(path, number, line))
        if _begins_with_an_error(text):
            raise _spreadsheet_error(path, number, text)
        if not text or text.startswith("#"):
            continue
        own_indent = len(line) - len(line.lstrip())
        may_go_on = observables and "=" in observables[-1] and text[0] in "+-*" and "=" not in text
        is_negated = own_indent <= indent and re.match(r"-\S", text)  # As "-X1" is.
        if is_negated or not may_go_on:
            observables.append(text)
            indent = own_indent
        elif own_indent > indent:
            observables[-1] += f" {text}"
        else:
            raise BadInput(
                f"{path}:{number}: this line may belong to the named sum before it, or stand by itself.",
                "indent it if it belongs to that sum, or else give it a name of its own.",
            )
    if not observables:
        raise BadInput(
            f"{path}: it holds no observable.",
            'write one on each line, as in "0.5 Z0 Z1".',
        )
    return observables


def _as_one_cell(line: str) -> str:
    text = line.strip().rstrip(_SEPARATORS)  # A spreadsheet pads its rows, and may quote them.
    return next(csv.reader([text]))[0].strip() if re.fullmatch('"([^"]|"")*"', text) else text


def _before_comment(path: Path, number: int, line: str) -> str:
    """A name may have a # in it too, as in "run #2 = Z0"."""
    if line.lstrip().lstrip('"').startswith("#"):
        return line
    for at in (found.start() for found in re.finditer("#", line)):
        before, comment = line[:at], line[at:].rstrip()
        if before.count('"') % 2 or ("=" in comment and not _is_an_observable(_as_one_cell(before))):
            continue
        if _begins_with_an_error(comment):
            raise _spreadsheet_error(path, number, comment)
        if "=" in comment and _is_an_observable(_as_one_cell(comment)):
            raise BadInput(
                f"{path}:{number}: this # may begin a comment, or be part of a name.",
                "take the = out of the comment. If it is a name, put the whole line in quotes.",
            )
        return before
    return line


def _is_an_observable(text: str) -> bool:
    """A bare number does not count, as it may end a comment such as "J = 1"."""
    try:
        (terms,) = parse_operators((text,), MAX_QUBITS).values()
    except BadInput:
        return False
    return any(string for _, string in terms)


def read_parameters(
    path: Path, parameter_names: Callable[[], Sequence[str]], tell: Callable[[str], object] = warnings.warn
) -> Array:
    """A row for each point, and a column for each name. Only a heading makes it ask for the names.

    The user is told of named columns that are passed over, since those may be meant for a parameter.
    """
    if (data := _content(path)).startswith(np.lib.format.MAGIC_PREFIX):
        return _array(path, data)
    lines = list(_lines(path, data))
    separator, rows = _rows(path, [(number, _without_comment(path, number, line)) for number, line in lines])
    first = next((row for row in rows if row.cells), None)
    heading = first if first and all(map(_is_a_name, filter(None, first.cells))) else None
    rows = _without_padding(path, [row for row in rows if not heading or row.line > heading.line])
    if not rows:
        raise BadInput(f"{path}: it holds no numbers.", "write a row of values for each point.")
    if heading:
        columns = _columns_of(path, heading, parameter_names())
        table = np.array([_numbers(path, row, heading, columns) for row in rows])
        used = set(columns)
        if unused := [name[:40] for at, name in enumerate(heading.cells) if name and at not in used]:
            if separator == " ":
                raise BadInput(
                    f"{path}:{heading.line}: {unused[0]!r} may be a column, or a part of another's name.",
                    "separate the columns by commas or tabs, or keep only those of the parameters.",
                )
            tell(f"{path}: these columns name no parameter, and are passed over: {', '.join(unused[:8])}.")
        return table
    table = np.array([_numbers(path, row, rows[0], range(len(rows[0].cells))) for row in rows])
    _check_has_no_heading_of_numbers(path, rows)
    for number, line in lines:
        if number < rows[0].line:
            _check_comment_names_no_other_order(path, number, line, table.shape[1], parameter_names)
    return table


def _content(path: Path) -> bytes:
    try:
        return path.read_bytes()
    except OSError as error:
        raise BadInput(f"{path}: cannot read it: {error.strerror}.", "check its path.") from None


def _lines(path: Path, data: bytes) -> Iterator[tuple[int, str]]:
    try:
        text = data.decode("utf-8-sig")
    except UnicodeError:
        raise BadInput(f"{path}: this is not UTF-8 text.", 'save it as UTF-8, or as "CSV UTF-8".') from None
    return enumerate(text.splitlines(), start=1)


def _array(path: Path, data: bytes) -> Array:
    try:
        array: Array = np.load(file := io.BytesIO(data))
    except (ValueError, EOFError) as error:
        raise BadInput(f"{path}: cannot read it: {error}", "save it again with numpy.save.") from None
    if file.read(1):
        raise BadInput(f"{path}: more follows its first array.", "save all points as one array.")
    return array


def _begins_with_an_error(text: str) -> bool:
    """Is it a spreadsheet's `#N/A` or `#DIV/0!`, in any language, and not a comment such as `#TODO`?"""
    first, *others = _ANY_SEPARATORS.split(text)
    is_a_word = first.startswith("#") and first.isupper() and not _NUMBER.fullmatch(first[1:])
    looks_like_one = first.endswith(("!", "?")) or "/" in first or first == "#NV"
    is_a_cell = text[len(first) :].startswith((";", ",", "\t", '"'))
    is_in_a_row = all(_NUMBER.fullmatch(cell) or cell.startswith("#") for cell in filter(None, others))
    return is_a_word and (looks_like_one or (is_a_cell and is_in_a_row))


def _spreadsheet_error(path: Path, number: int, text: str) -> BadInput:
    return BadInput(
        f"{path}:{number}: {_ANY_SEPARATORS.split(text)[0][:40]} is a spreadsheet's error, and not a value.",
        "correct that cell. If it is a comment, put a space after its #.",
    )


def _without_comment(path: Path, number: int, line: str) -> str:
    before, mark, after = line.partition("#")
    if _begins_with_an_error(mark + after):
        raise _spreadsheet_error(path, number, mark + after)
    return before.rstrip(_SEPARATORS) if mark else line


def _rows(path: Path, lines: list[tuple[int, str]]) -> tuple[str, list[_Row]]:
    """The separator, and the rows without the empty lines and without the empty cells at their ends.

    The first line that has a separator decides, since notes further down may have others in them.
    """
    filled = [line.strip() for _, line in lines if line.strip(_SEPARATORS)]
    separator = next((each for line in filled for each in _SEPARATORS if each in line), ",")
    # A tab before a line is an empty first cell, as pandas writes above its index, unless all lines have one.
    is_indented = all(line.startswith("\t") for _, line in lines if line.strip())
    rows, blanks = [], " " if separator == "\t" and not is_indented else None
    for number, line in lines:
        try:
            (given,) = csv.reader(
                [line.strip(blanks)], delimiter=separator, skipinitialspace=True, strict=True
            )
        except csv.Error as error:
            raise BadInput(f"{path}:{number}: cannot read it: {error}.", "check its quotes.") from None
        cells = [cell.strip() for cell in given] if line.strip(_SEPARATORS) else []
        while cells and not cells[-1]:
            cells.pop()
        if cells or separator in line.strip(" ") or '"' in line:
            rows.append(_Row(number, cells, len(given) - len(cells)))
    return separator, rows


def _without_padding(path: Path, rows: list[_Row]) -> list[_Row]:
    """A spreadsheet writes an empty row just as pandas writes a point whose values are all missing.

    To pass over such a point would give the later ones other numbers, so only those at the end can go.
    """
    for row, following in itertools.pairwise(rows):
        if following.cells and not row.cells:
            raise BadInput(
                f"{path}:{row.line}: this row has only empty cells, and may be a point without values.",
                "delete the row, or fill it in.",
            )
    return [row for row in rows if row.cells]


def _is_a_name(cell: str) -> bool:
    return not re.match(r"[-+.\d]|nan$|inf$", cell, re.IGNORECASE)


def _numbers(path: Path, row: _Row, first: _Row, columns: Sequence[int]) -> list[float]:
    """Those in these columns. Any other column may hold text, or nothing."""
    for column in (each for each in columns if each < len(row.cells)):
        if not (_NUMBER.fullmatch(cell := row.cells[column]) and math.isfinite(float(cell))):
            problem = f"has {cell[:40]!r}, which is not a finite number" if cell else "is empty"
            raise BadInput(f"{path}:{row.line}: column {column + 1} {problem}.", _NUMBER_FIX)
    if not max(columns, default=-1) < len(row.cells) <= len(first.cells) <= len(row.cells) + row.empty_count:
        raise BadInput(
            f"{path}:{row.line}: this row has {len(row.cells):,} cells, and line {first.line} has "
            f"{len(first.cells):,}.",
            "give each row a number for every parameter, with a decimal point.",
        )
    return [float(row.cells[column]) for column in columns]


def _columns_of(path: Path, heading: _Row, names: Sequence[str]) -> list[int]:
    fix = (
        f"name each parameter once: {', '.join(names[:8])}{', ...' * (len(names) > 8)}. Begin a title with #."
    )
    found = columns_by_name(heading.cells, names)
    for name, columns in zip(names, found, strict=True):
        if len(columns) != 1:
            problem = f"names {name!r} twice" if columns else f"has no column for {name!r}"
            raise BadInput(f"{path}:{heading.line}: the heading {problem}.", fix)
    return [column for (column,) in found]


def columns_by_name(heading: Sequence[str], names: Sequence[str]) -> list[list[int]]:
    """For each name, the columns that have it. Letter case counts only where it tells two things apart."""
    alike, name_counts = defaultdict[str, list[int]](list), Counter(name.casefold() for name in names)
    for column, title in enumerate(heading):
        alike[title.casefold()].append(column)

    def columns_of(name: str) -> list[int]:
        exact = [column for column in alike[name.casefold()] if heading[column] == name]
        return exact if exact or name_counts[name.casefold()] > 1 else alike[name.casefold()]

    return list(map(columns_of, names))


def _check_has_no_heading_of_numbers(path: Path, rows: list[_Row]) -> None:
    """pandas numbers the columns that have no names, and gives every real number a point or an exponent.

    A single column that begins with 0 is far more often a sweep from 0, and is read so.
    """
    first, *others = rows
    counts_columns = len(first.cells) > 1 and first.cells == list(map(str, range(len(first.cells))))
    has_other_integers = any(cell.lstrip("+-").isdigit() for row in others for cell in row.cells)
    if counts_columns and others and not has_other_integers:
        raise BadInput(
            f"{path}:{first.line}: this row may be a heading that numbers the columns.",
            "delete it, or name the parameters in it. If it is a point, write 0.0 for its 0.",
        )


def _check_comment_names_no_other_order(
    path: Path, number: int, comment: str, width: int, parameter_names: Callable[[], Sequence[str]]
) -> None:
    """`np.savetxt` writes its heading as a comment."""
    words = list(filter(None, _ANY_SEPARATORS.split(comment.strip().lstrip("#"))))
    found = columns_by_name(words, parameter_names()) if len(words) == width > 1 else []
    if all(found) and found != sorted(found):
        raise BadInput(
            f"{path}:{number}: this comment has the parameters in another order than the circuit has.",
            "remove its # to have the columns read by these names, or else delete it.",
        )
