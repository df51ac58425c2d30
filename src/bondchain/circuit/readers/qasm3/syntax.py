"""From text to a syntax tree, with the language's reference parser."""

from collections.abc import Iterator
from typing import Any

from antlr4 import CommonTokenStream, InputStream, PredictionMode
from antlr4.error.ErrorListener import ErrorListener
from openqasm3 import ast, parser

from bondchain.circuit.readers.gates.kinds import guarded
from bondchain.circuit.refusals import Refusal

_FIX = "correct the statement; if the file ends here, check that it was written completely."


class _RefuseAtError(ErrorListener):  # type: ignore[misc]
    def syntaxError(self, _: Any, token: Any, line: int, column: int, message: str, error: Any) -> None:
        raise Refusal(f"unexpected `{token.text}`." if token else f"{message}.", _FIX, line)


class _TreeBuilder(parser.QASMNodeVisitor):
    """The reference parser's own, but it refuses two things of which that would drop a part."""

    def visitAssignmentStatement(self, ctx: Any) -> Any:
        if ctx.op.text != "=" and ctx.expression() is None:
            fix = f"measure into a bit of its own, and write that after `{ctx.op.text}`."
            raise Refusal(f"`{ctx.op.text} measure` is not supported.", fix, ctx.start.line)
        return super().visitAssignmentStatement(ctx)

    def visitRangeExpression(self, ctx: Any) -> Any:
        found = super().visitRangeExpression(ctx)
        if len(ctx.COLON()) == 2 and found.step is None:  # As in Python's q[::2].
            fix = "write it as first:step:last, or as first:last."
            raise Refusal("a range has two colons, and no step between them.", fix, ctx.start.line)
        return found


def parse(text: str) -> ast.Program:
    """As `openqasm3.parse`, which also prints its errors, and can be kept from that only for all threads."""

    def build(prediction: Any) -> Any:
        reference: Any = parser
        lexer = reference.qasm3Lexer(InputStream(text))
        grammar = reference.qasm3Parser(CommonTokenStream(lexer))
        grammar._interp.predictionMode = prediction
        for each in lexer, grammar:
            each.removeErrorListeners()
            each.addErrorListener(_RefuseAtError())
        builder: Any = _TreeBuilder
        return builder().visitProgram(grammar.program())

    # ANTLR's quick way of prediction gives either the full way's tree or an error. It is five times as fast
    # on assignments, of which Stim writes one for each measurement.
    try:
        tree: ast.Program = guarded(lambda: build(PredictionMode.SLL), _FIX)
    except Refusal:
        tree = guarded(lambda: build(PredictionMode.LL), _FIX)
    if tree.version not in (None, "3", "3.0", "3.1"):
        raise Refusal(f"OpenQASM {tree.version} is not known.", "write version 2.0, 3.0 or 3.1.", 1)
    return tree


def input_names(tree: ast.Program) -> list[str]:
    declarations = (node for node in tree.statements if isinstance(node, ast.IODeclaration))
    return list(dict.fromkeys(each.identifier.name for each in declarations))


def is_qiskits_export(tree: ast.Program) -> bool:
    """Has the file the form that `qiskit.qasm3.dumps` writes?

    That has one statement to a line, and its bits before its qubits. It has no constants, no values in
    declarations, and no `+=` or the like.
    """
    has_qubits, lines = False, {each.span.start_line for each in tree.statements if each.span}
    for node in nodes_in(tree.statements):
        match node:
            case ast.QubitDeclaration():
                has_qubits = True
            case ast.ClassicalDeclaration(type=kind, init_expression=value):
                if value is not None or (has_qubits and isinstance(kind, ast.BitType)):
                    return False
            case ast.ConstantDeclaration():
                return False
            case ast.ClassicalAssignment(op=operator) if operator.name != "=":
                return False
    return tree.version == "3.0" and len(lines) == len(tree.statements)


def nodes_in(part: Any) -> Iterator[ast.QASMNode]:
    """At any depth. The parser's own visitor misses indices and the cases of a switch."""
    if isinstance(part, ast.QASMNode):
        yield part
        part = list(vars(part).values())
    if isinstance(part, list | tuple):
        for each in part:
            yield from nodes_in(each)
