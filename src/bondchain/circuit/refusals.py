"""Why a circuit is refused, in the words that both readers use, and the limits on its size."""

MAX_QUBITS = 100_000
MAX_GATES = 10**8  # Their rows alone take 1.2 GB.
MAX_GROWTH = 10**6  # How many more gates a definition may stand for than its file has bytes.
_SHOWN_NAMES = 10


class Refusal(Exception):
    """Bad input, found by code that does not know the file's name. The compiler makes it a BadInput."""

    def __init__(self, problem: str, fix: str, line: int | None = None) -> None:
        super().__init__(problem)
        self.problem, self.fix, self.line = problem, fix, line


def check_qubit_count(count: float, line: int | None = None) -> None:
    if count > MAX_QUBITS:
        raise Refusal(
            f"the registers are too large: the limit is {MAX_QUBITS:,} qubits, and as many bits.",
            "declare only the qubits and bits that the circuit uses.",
            line,
        )


def check_gate_count(count: int) -> None:
    if count > MAX_GATES:
        raise Refusal(
            f"the circuit unfolds into more than {MAX_GATES:,} gates.",
            "check its loops, definitions and distant gates, or split it into several runs.",
        )


def oversized_definition(name: str, line: int | None = None) -> Refusal:
    return Refusal(
        f"gate `{name}` unfolds into more than {MAX_GROWTH:,} gates.",
        "check its definition for runaway nesting, or write the repeats out as calls.",
        line,
    )


class NotUnitary(Refusal):
    """The circuit is dynamic. That is a reason to refuse it only inside a gate, as under a control."""

    def __init__(self, name: str) -> None:
        super().__init__(
            f"`{name}` is not unitary, and cannot be part of a gate.", "move it out of the gate."
        )


def unknown_length(name: str) -> Refusal:
    return Refusal(
        f"`{name}` makes a loop whose length is not known beforehand.",
        "write a `for` loop of the greatest length, with its body under an `if`.",
    )


def unbound(name: str, parameters: list[str], line: int | None = None) -> Refusal:
    shown, rest = parameters[:_SHOWN_NAMES], parameters[_SHOWN_NAMES:]
    more = f" and {len(rest):,} more" if rest else ""
    return Refusal(
        f"`{name}` has unbound parameters: {', '.join(shown)}{more}.",
        "give them values, with circuit.assign_parameters, or as a sweep with --parameters.",
        line,
    )


def line_at(text: bytes, offset: int) -> int:
    return text.count(b"\n", 0, offset) + 1
