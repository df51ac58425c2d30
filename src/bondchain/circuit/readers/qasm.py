"""Read an OpenQASM file: in bulk if it is plain, and otherwise with Qiskit, once it is safe to hand over.

Whatever is done to the text here keeps every statement on its line, so that a refusal can name that line.
"""

import re
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path

from bondchain.circuit import refusals
from bondchain.circuit.dynamic.noise import may_draw_noise
from bondchain.circuit.operations import Parsed
from bondchain.circuit.options import CompileOptions
from bondchain.circuit.readers import text_loops
from bondchain.circuit.readers.bulk import NotPlain, read_plain
from bondchain.circuit.readers.dialects import braket, rewriting
from bondchain.circuit.readers.dialects.definitions import Rewritten, WrittenGate
from bondchain.circuit.readers.expressions import Unusual
from bondchain.circuit.refusals import Refusal, line_at

MAX_INCLUDES = 100
MAX_OPERATORS = 500  # In a statement for Qiskit, whose parsers recurse and slow down with the square of it.
MAX_UNUSUAL_3 = 200_000  # Statements for the full OpenQASM 3 parser, which takes 2 to 4 ms for each.
FEW_STATEMENTS = 2_000

_FOR = re.compile(rb"\bfor\s")
_BLANKS = rb"(?:\s++|//[^\n]*+|/\*.*?\*/)*+"
_LONE_RETURN = re.compile(rb"\r(?!\n)")
_VERSION = re.compile(_BLANKS + rb"OPENQASM\s+(\d)", re.DOTALL)
_ONLY_BLANKS = re.compile(_BLANKS, re.DOTALL)
_ONLY_IN_3 = re.compile(rb"^\s*(?:include\s*.stdgates\.inc|qubit\b)", re.MULTILINE)
_COMMENT = re.compile(rb"//[^\n]*|/\*(?:.*?\*/)?|(\"[^\"\n]*\")", re.DOTALL)
_INCLUDE = re.compile(
    rb"""include\s*["'](?!(?:qelib1|stdgates|hqslib1|hqslib1_dev)\.inc["'])([^"'\n]*)["']\s*;"""
)
_REGISTER = re.compile(rb"\b(?:(q)reg\s+\w+|creg\s+\w+|(qu)?bit)\s*\[\s*(\d+)\s*\]|\$(\d+)")
_DEFINITION = re.compile(rb"\bgate\s+([^\s({]++)[^{};]*+\{([^{}]*+)\}")
_INPUT = re.compile(rb"\binput\s+\w+(?:\s*\[\s*\d+\s*\]\s*|\s+)([^\s;]+)\s*;")
_LONG_EXPRESSION = re.compile(rb"(?:^|;)(?:[^-+*/^~!(;]*+[^;]){%d}" % (MAX_OPERATORS + 1))


def read_qasm(text: bytes, folder: Path | None, options: CompileOptions) -> Parsed:
    """Includes may come from `folder` and below."""
    as_written, text = text, _with_plain_lines(text)
    if _ONLY_BLANKS.fullmatch(text):
        raise Refusal("the file holds no circuit.", "check that it was written completely.")
    if b"\0" in text[:4096]:
        raise Refusal(
            "this is not OpenQASM, QPY or a bondchain program.",
            "save it as one, uncompressed; text as UTF-8.",
        )
    if _INCLUDE.search(text):
        text = _with_includes(text, folder, [])
    header = _VERSION.match(text)
    is_version_3 = header[1] == b"3" if header else _ONLY_IN_3.search(text[:65536])
    version = 3 if is_version_3 else 2
    if version == 2:
        _check_comment_ends(as_written)
    plain = Rewritten(text, version)
    if rewriting.may_need_rewriting(text, version):
        text, version, _ = plain = rewriting.as_openqasm(_without_comments(text), version)
    if may_draw_noise(options):  # It goes by the names of the gates, which the bulk reader does not keep.
        return _read_with_qiskit(plain, options, len(text))
    try:
        return read_plain(text, version, options)
    except NotPlain as stop:
        excerpt, line = stop.excerpt, stop.line
    if version == 3 and b"input" in text and (match := _INPUT.search(_without_comments(text))):
        names = [name.decode(errors="replace") for name in _INPUT.findall(match.string)]
        raise refusals.unbound("input", names, line_at(match.string, match.start(1)))
    if version == 3 and text_loops.has_loop(text):
        with suppress(NotPlain, Unusual):
            written_out, repeats = text_loops.written_out(_without_comments(text))
            return read_plain(written_out, version, options, repeats)
    if version == 3 and _FOR.search(excerpt) and text.count(b";") < FEW_STATEMENTS:
        with suppress(Refusal):  # That loop may be nearly all of the circuit, and is not to be read twice.
            return _read_with_qiskit(plain, options, len(text))
    try:  # Most often the statement is simply wrong, and Qiskit can say why without reading a million others.
        _read_with_qiskit(plain._replace(text=excerpt), options, len(text))
    except Refusal as refusal:
        raise Refusal(refusal.problem, refusal.fix, refusal.line or line) from None
    if version == 3 and text.count(b";") > MAX_UNUSUAL_3:
        raise Refusal(
            "this statement needs the full OpenQASM 3 parser, which is too slow for so long a file.",
            "rewrite it with plain calls of gates, or save the circuit as QPY or OpenQASM 2.",
            line,
        )
    return _read_with_qiskit(plain, options, len(text))


def _with_plain_lines(text: bytes) -> bytes:
    """Drop a byte order mark, and end every line with a line feed, which is all that the readers look for."""
    text = text.removeprefix("\N{BYTE ORDER MARK}".encode())
    return _LONE_RETURN.sub(b"\n", text) if b"\r" in text else text


def _check_comment_ends(text: bytes) -> None:
    """Qiskit's OpenQASM 2 loader does not end a comment at a carriage return, though editors show a new line.

    So a file that ends its lines both ways may have two meanings, and we do not guess.
    """
    if not (b"\r" in text and b"\n" in text and _LONE_RETURN.search(text)):
        return
    for comment in _COMMENT.finditer(text):
        _, *later_lines = comment[0].split(b"\r")
        if comment[0].startswith(b"//") and not _ONLY_BLANKS.fullmatch(b"\n".join(later_lines)):
            raise Refusal(
                "this comment ends with a lone carriage return, which only some tools take for a line's end.",
                "save the file with one kind of line ending.",
                line_at(_with_plain_lines(text[: comment.start()]), len(text)),
            )


def _read_with_qiskit(plain: Rewritten, options: CompileOptions, file_size: int) -> Parsed:
    source, defined = _checked_source(plain.text, file_size)
    # Importing Qiskit takes longer than most plain files.
    from bondchain.circuit.readers.noise_places import with_written_gates
    from bondchain.circuit.readers.qiskit import load_qasm, read_circuit

    circuit = with_written_gates(load_qasm(source, plain.version, defined), plain.gates)
    return read_circuit(circuit, options, is_one_file=True)


def source_with_inputs(text: bytes) -> tuple[str, Mapping[str, WrittenGate]]:
    """An OpenQASM 3 file with `input` variables, once it is safe to parse, and `Rewritten.gates`."""
    text = _with_plain_lines(text)
    if not _INPUT.search(text):
        raise Refusal("this file has no parameters.", "give QPY, or OpenQASM 3 with `input float theta;`.")
    if _INCLUDE.search(text) or text.count(b";") > MAX_UNUSUAL_3:
        raise Refusal("a file with inputs cannot be so long, or include files.", "save it as QPY.")
    text, _, gates = rewriting.as_openqasm(_without_comments(text), 3)
    return _checked_source(text, len(text))[0], gates


def _checked_source(text: bytes, file_size: int) -> tuple[str, set[str]]:
    """The text without its comments, and the names of the gates that it defines."""
    text = _without_comments(text)
    if match := _LONG_EXPRESSION.search(braket.PRAGMA.sub(b"", text) if b"pragma" in text else text):
        problem = f"this statement has more than {MAX_OPERATORS} operators and brackets."
        raise Refusal(problem, "work out its angles beforehand.", line_at(match.string, match.end()))
    _check_registers(text)
    defined = _check_definitions(text, refusals.MAX_GROWTH + file_size)
    try:
        return text.decode(), defined
    except UnicodeDecodeError as error:
        line = line_at(text, error.start)
        raise Refusal("this is not UTF-8 text.", "save the file as UTF-8.", line) from None


def _check_registers(text: bytes) -> None:
    """Qiskit makes an object for each bit that is declared."""
    qubit_count = bit_count = 0.0
    for match in _REGISTER.finditer(text):
        is_qreg, is_qubit, size, physical_index = match.groups()
        if is_qreg or is_qubit:
            qubit_count += float(size)
        else:
            bit_count += float(size or 0)
        if (largest := max(qubit_count, bit_count, float(physical_index or 0) + 1)) > refusals.MAX_QUBITS:
            refusals.check_qubit_count(largest, line_at(text, match.start()))


def _check_definitions(text: bytes, max_size: int) -> set[str]:
    """Sixty definitions that each call the one before twice never finish. Returns the names defined."""
    sizes: dict[bytes, int] = {}
    for match in _DEFINITION.finditer(text):
        name, body = match.groups()
        callees = (re.split(rb"[\s(]", call.rpartition(b"@")[2].strip())[0] for call in body.split(b";"))
        sizes[name] = sum(sizes.get(callee, 1) for callee in callees if callee) or 1
        if sizes[name] > max_size:
            raise refusals.oversized_definition(name.decode(errors="replace"), line_at(text, match.start()))
    return {name.decode(errors="replace") for name in sizes}


def _without_comments(text: bytes) -> bytes:
    def blank(match: re.Match[bytes]) -> bytes:
        if match[0] == b"/*":
            raise Refusal("this comment never ends.", "close it with */.", line_at(text, match.start()))
        return match[1] or b" " + b"\n" * match[0].count(b"\n")

    return _COMMENT.sub(blank, text)


def _with_includes(text: bytes, folder: Path | None, seen: list[Path]) -> bytes:
    """Paste each included file onto the line that includes it, so that line numbers stay true."""
    text = _without_comments(text)

    def paste(match: re.Match[bytes]) -> bytes:
        name = match[1].decode(errors="replace")
        try:
            included = _with_includes(_read_include(name, folder, seen), folder, seen)
        except Refusal as refusal:
            raise Refusal(refusal.problem, refusal.fix, line_at(text, match.start())) from None
        return included.replace(b"\n", b" ") + b"\n" * match[0].count(b"\n")

    return _INCLUDE.sub(paste, text)


def _read_include(name: str, folder: Path | None, seen: list[Path]) -> bytes:
    fix = "put the included file beside the circuit, or paste its definitions in."
    if folder is None:
        raise Refusal(
            f"cannot include {name!r}: this circuit has to be one file.", "paste its definitions in."
        )
    try:
        path = (folder / name).resolve()
        if not path.is_relative_to(folder.resolve()):
            raise Refusal(f"cannot include {name!r}: it is outside the circuit's folder.", fix)
        if path in seen or len(seen) == MAX_INCLUDES:
            raise Refusal(
                f"cannot include {name!r} again.", f"include each file once, and at most {MAX_INCLUDES}."
            )
        seen.append(path)
        if path.is_file():
            return _with_plain_lines(path.read_bytes())
    except (OSError, ValueError, RuntimeError):
        pass
    raise Refusal(f"cannot include {name!r}: there is no such readable file.", fix)
