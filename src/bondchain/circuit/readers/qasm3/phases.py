"""The two meanings of `U`.

Its matrix here is Qiskit's, which is also that of the language's first specification. Later ones multiply
it by exp(iθ/2), and so define their gates as `U(θ, ...) a; gphase(-θ/2);`. The difference is a global phase
until the gate gets a control or a root is taken. Then such a definition is refused.
"""

import math
from collections.abc import Callable

from openqasm3 import ast
from qiskit import QuantumCircuit

from bondchain.circuit.refusals import Refusal

_ROUNDING = 1e-9


def undoes_phase_of_u(node: ast.QuantumGateDefinition, read_body: Callable[..., QuantumCircuit]) -> bool:
    """Is it one `U` and a `gphase` that takes away the phase of the later specifications, at any angles?"""
    calls = [each.name.name for each in node.body if isinstance(each, ast.QuantumGate) and not each.modifiers]
    if calls != ["U"] or len(node.body) != 2:
        return False
    try:
        body = read_body(*(1 / (number + math.pi) for number in range(len(node.arguments))))
    except Refusal:  # If it is wrong at a call's own angles too, that call will say so.
        return False
    if len(body.data) != 1:
        return False
    half = body.data[0].params[0] / 2
    return abs(half) > _ROUNDING > abs(math.remainder(half + body.global_phase, math.tau))


def check_phase_stays_global(call: ast.QuantumGate) -> None:
    for each in call.modifiers:
        is_whole_power = each.modifier.name == "pow" and isinstance(each.argument, ast.IntegerLiteral)
        if each.modifier.name != "inv" and not is_whole_power:
            raise Refusal(
                f"`{call.name.name}` is defined by `U(θ, ...)` and `gphase(-θ/2)`, which has another phase "
                f"in the specification than in Qiskit. Under `{each.modifier.name} @` that matters.",
                "leave out that `gphase`, since `U` here has Qiskit's matrix, or use a standard gate.",
            )
