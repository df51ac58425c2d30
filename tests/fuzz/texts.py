"""Random OpenQASM, written twice: once plainly for Qiskit, and once as awkwardly as the language allows.

The two texts mean the same. The awkward one names its gates after standard ones, has parameters in any order
and unused, and has every kind of blank, comment and line ending. Qiskit itself misreads some of that, which
is why it is given the plain twin.
"""

import re
from collections.abc import Iterator
from random import Random
from typing import NamedTuple

COMMON = {  # By the numbers of angles and of qubits.
    (0, 1): "id x y z h s sdg t tdg sx",
    (1, 1): "p rx ry rz u1",
    (2, 1): "u2",
    (3, 1): "u3 U",
    (0, 2): "cx CX cy cz ch swap",
    (1, 2): "cp crx cry crz",
    (4, 2): "cu",
    (0, 3): "ccx cswap",
}
ONLY_IN = {2: {(1, 2): "cu1 rxx rzz", (0, 3): "rccx", (0, 4): "c3x rc3x c3sqrtx"}, 3: {(1, 2): "cphase"}}
GATE_NAMES = ["rzz", "swap", "c3x", "mcx", "qft", "unitary", "cnot", "u0", "delay_1", "e1", "for_loop"]
QELIB1_NAMES = ["x", "z", "h", "cx", "rz", "ccx"]
KEYWORDS_OF_3 = ["box", "delay", "while", "gphase"]
PARAMETER_NAMES = ["zeta", "a", "theta", "e", "x1e5", "p10", "p2", "lam", "t", "rz"]
NUMBERS = ["1.", ".5", "2E-1", "1.e+0", ".3e1", "0.0", "2.25", "1.0e-3", "3.0", "pi", "pi", "2"]
BLANKS = [" ", "\n", "\t", "  ", " //\n", " // x q[0]; /* \n", ' // "\n', " /**/", " /*/ x q[0]; //\n */"]
NOISE = [*'-+*/^(),.;e019 \n\r{}[]$@"\0\1π', "", "", "//", "/*", "*/", "->", "pi"]
ENDINGS = {
    2: ["creg c [ 3 ] ; measure q -> c ;", "creg c [ 2 ] ; measure e5 [ 1 ] -> c [ 0 ] ; y q [ 0 ] ;"],
    3: [
        "bit [ 3 ] c ; c = measure q ;",
        "bit b ; b = measure e5 [ 1 ] ; delay [ 10ns ] q [ 0 ] ;",
        "let r = q [ 1 : 2 ] ; box { y r ; barrier r ; }",
    ],
}


class Word(NamedTuple):
    plain: str
    awkward: str


Token = str | Word


class Twins(NamedTuple):
    version: int
    plain: str
    awkward: str


def twins(rng: Random, version: int, awkward_names: bool = True) -> Twins:
    tokens = list(_Writer(rng, version).file())
    words = [token if isinstance(token, Word) else Word(token, token) for token in tokens]
    awkward = ""
    for word in (word.awkward if awkward_names else word.plain for word in words):
        needs_blank = re.fullmatch(r"[\w.]{2}", awkward[-1:] + word[:1])
        if awkward.endswith(("OPENQASM", "@")):  # No comment may follow the first, and no name the second.
            awkward += " "
        elif needs_blank or rng.random() < 0.2:
            awkward += rng.choice(BLANKS if awkward_names or version == 3 else BLANKS[:-2])
        awkward += word
    ending = rng.choice(["\n", "\r\n", "\r"])
    return Twins(version, " ".join(word.plain for word in words), awkward.replace("\n", ending))


def mutate(rng: Random, data: bytes) -> bytes:
    """Insert, replace, drop or repeat a few bytes."""
    for _ in range(rng.choice([1, 1, 2, 4])):
        at = rng.randrange(len(data))
        noise = rng.choice([rng.choice(NOISE).encode()] * 4 + [rng.randbytes(1), data[at - 9 : at]])
        data = data[:at] + noise + data[at + rng.choice([0, 1, 1, 3]) :] or b" "
    return data


class _Writer:
    def __init__(self, rng: Random, version: int) -> None:
        self._rng, self._version = rng, version
        self._is_unusual = rng.random() < 0.5  # Then it has statements that only Qiskit's loaders read.
        names = GATE_NAMES + QELIB1_NAMES + KEYWORDS_OF_3 * (version == 2)
        self._own_names = rng.sample(names, rng.randrange(4))
        self._gates: list[tuple[Token, int, int]] = [
            (name, *shape)
            for shape, names in [*COMMON.items(), *ONLY_IN[version].items()]
            for name in names.split()
            if name not in self._own_names
        ]
        self._own: list[tuple[Token, int, int]] = []

    def file(self) -> Iterator[Token]:
        if self._version == 2:
            yield from ["OPENQASM", "2.0", ";", "include", '"qelib1.inc"', ";"]
            yield from ["qreg", "q", "[", "3", "]", ";", "qreg", "e5", "[", "2", "]", ";"]
        else:
            yield from ["OPENQASM", "3.0", ";", "include", '"stdgates.inc"', ";"]
            yield from ["qubit", "[", "3", "]", "q", ";", "qubit", "[", "2", "]", "e5", ";"]
        for number, name in enumerate(self._own_names):
            yield from self._definition(Word(f"own{number}", name))
        qubits = [[name, "[", str(at), "]"] for name, size in [("q", 3), ("e5", 2)] for at in range(size)]
        for _ in range(self._rng.randrange(1, 10)):
            kind = self._rng.random()
            if kind < 0.1:
                yield from ["barrier", *self._rng.choice(qubits), ";"]
            elif kind < 0.2:
                yield from self._call([], [["q"], qubits[-1]])
            elif kind < 0.3 and self._version == 3 and self._is_unusual:
                yield from [
                    *["for", "int", "k", "in", "[", "0", ":", "1", "]", "{"],
                    *self._call([], qubits),
                    "barrier",
                    "q",
                    ";",
                    "}",
                ]
            else:
                yield from self._call([], qubits)
        if self._rng.random() < 0.5:
            yield from self._rng.choice(ENDINGS[self._version]).split()

    def _definition(self, name: Word) -> Iterator[Token]:
        rng = self._rng
        names = rng.sample(PARAMETER_NAMES[: None if self._version == 2 else -2], rng.randrange(4))
        parameters = [Word(f"angle{at}", awkward) for at, awkward in enumerate(names)]
        wires: list[list[Token]] = [[f"w{at}"] for at in range(rng.randrange(1, 5))]
        yield from ["gate", name, *_brackets([[word] for word in parameters]), *_commas(wires), "{"]
        for word in parameters:  # Qiskit's OpenQASM 3 loader refuses a parameter that is never used.
            no_effect = Word(*(f"U({name}, 0, 0) w0; U(-{name}, 0, 0) w0;" for name in word))
            yield no_effect if self._is_unusual else no_effect._replace(awkward="")
        for _ in range(rng.randrange(4)):
            if rng.random() < 0.8:
                yield from self._call(parameters, wires)
            elif self._version == 2:
                yield from ["barrier", "w0", ";"]
            else:
                yield from ["gphase", *_brackets([self._expression(parameters)]), ";"]
        yield "}"
        self._own.append((name, len(parameters), len(wires)))

    def _call(self, parameters: list[Word], qubits: list[list[Token]]) -> list[Token]:
        rng = self._rng
        choices = self._gates + self._own * 20
        name, angle_count, qubit_count = rng.choice([gate for gate in choices if gate[2] <= len(qubits)])
        modifier: list[Token] = []
        if self._version == 3 and self._is_unusual and rng.random() < 0.3:
            has_room = qubit_count < min(3, len(qubits))
            modifier = [rng.choice(["inv", *["ctrl", "negctrl"] * has_room]), "@"]
            qubit_count += modifier[0] != "inv"
        angles = _brackets([self._expression(parameters) for _ in range(angle_count)])
        return [*modifier, name, *angles, *_commas(rng.sample(qubits, qubit_count)), ";"]

    def _expression(self, parameters: list[Word], depth: int = 0) -> list[Token]:
        rng, kind = self._rng, self._rng.random()
        if depth == 3 or kind < 0.4:
            return [rng.choice([*NUMBERS, *parameters * 6])]
        inner = self._expression(parameters, depth + 1)
        if kind < 0.5:
            return ["-", *inner]
        if kind < 0.65:
            functions = ["sin", "cos", *["atan"] * self._is_unusual] if self._version == 2 else [""]
            return [rng.choice(functions), "(", *inner, ")"]
        operator = rng.choice("+-*/^" if self._version == 2 else "+-*/")
        return [*inner, operator, *self._expression(parameters, depth + 1)]


def _commas(items: list[list[Token]]) -> list[Token]:
    return [token for item in items for token in [",", *item]][1:]


def _brackets(items: list[list[Token]]) -> list[Token]:
    return ["(", *_commas(items), ")"] if items else []
