"""Random files with clashing names, conditions, subroutines, loops, modifiers and noise.

Each statement is drawn together with what it means, as a function on state vectors. So nothing is parsed on
this side. The noise is coherent, and differs from name to name: one misplaced error changes the state.
"""

import json
from collections import defaultdict
from functools import reduce
from random import Random

import numpy as np
from scipy.linalg import block_diag
from scipy.stats import unitary_group

from tests.circuit.dynamic.mixtures import of_program
from tests.circuit.programs import compiled
from tests.fuzz.dialects import BRAKET, ONE, QUANTINUUM, X, Y, Z, compared, phases, turned

CNOT = block_diag(ONE, X)
COMMON = {"x": lambda: X, "h": lambda: (X + Z) / np.sqrt(2), "cz": lambda: block_diag(ONE, Z)}
COMMON |= {"ry": lambda a: turned(a, Y), "rz": QUANTINUUM["Rz"], "t": lambda: phases(0, np.pi / 4)}
ALIASES = {"cnot": lambda: CNOT, "zz": QUANTINUUM["RZZ"], "phaseshift": lambda a: phases(0, a)}
QISKITS = {"cnot": "cx", "CX": "cx", "zz": "rzz", "RZZ": "rzz", "Rz": "rz", "prx": "r", "U1q": "r"}
QISKITS |= {"phaseshift": "p"}
CONTROLLED = {"x": "cx", "h": "ch", "ry": "cry", "rz": "crz", "phaseshift": "cp"}
# Gates that no file writes, with their widths. Some are parts of our definitions and syntheses.
UNWRITTEN = dict.fromkeys(["rx", "s", "p", "u", "r", "unitary"], 1)
UNWRITTEN |= dict.fromkeys(["rzz", "rxx", "swap", "cu1", *CONTROLLED.values()], 2)
REGISTER_NAMES = [
    "q",
    "c",
    "x",
    "s",
    "rz",
    "cs",
    "input",
    "bit",
    "ctrl",
    "tau",
    "sin",
    "sleep",
    "mine",
    "angle",
]
BLOCK_NAMES = ["mine", "group1", "order2", "sleep", "output", "inv", "rx", "rzz", "Mine", "hyz"]
SUBROUTINES = """
def read(qubit a) -> bit { return measure a; }
def through(qubit a) -> bit { bit b; b = read(a); return b; }
def both(qubit[2] a) -> bit[2] { bit[2] b = measure a; return b; }
def same(bit b) -> bit { return b; }
"""


def applied(matrix, qubits, state):
    gate, places = np.reshape(matrix, [2] * 2 * len(qubits)), range(len(qubits))
    return np.moveaxis(
        np.tensordot(gate, state, ([len(qubits) + at for at in places], qubits)), places, qubits
    )


# A meaning takes the bits and the state of one branch, and gives the branches that follow from it.


def unitary(steps):
    return lambda bits, state: [(bits, reduce(lambda state, step: applied(*step, state), steps, state))]


def in_turn(meanings):
    def meaning(bits, state):
        branches = [(bits, state)]
        for each in meanings:
            branches = [later for branch in branches for later in each(*branch)]
        return branches

    return meaning


def measuring(qubit, bit, is_final):
    def meaning(bits, state):
        if is_final and "skips finals" in bits:
            return [(bits, state)]
        parts = (applied(np.diag(row), [qubit], state) for row in ONE)
        return [(bits | {bit: value}, part) for value, part in enumerate(parts) if abs(part).max() > 1e-9]

    return meaning


def assigning(values_of):
    return lambda bits, state: [(bits | values_of(bits), state)]


def choosing(test, then, otherwise):
    return lambda bits, state: (then if test(bits) else otherwise)(bits, state)


class Writer:
    """Bits 0 and 1 may be tested. If the file is tidy, bits 2 to 4 are not, and their qubits then rest."""

    def __init__(self, seed, gates):
        self.random, self.gates = Random(seed), gates
        self.is_tidy, self.free = self.random.random() < 0.6, [0, 1, 2, 3]
        self.measuring_share = self.random.choice([0, 0.3, 0.5])
        self.q, self.block, self.block_parts, self.errors = "q", "mine", [], {}

    def draw_noise(self):
        widths = {name: len(self.drawn(name)[1]) // 2 for name in self.gates} | UNWRITTEN | {self.block: 2}
        for name, width in widths.items() if self.random.random() < 0.6 else ():
            if self.random.random() < 0.4:
                self.errors[name] = unitary_group.rvs(2**width, random_state=self.random.randrange(2**32))

    def drawn(self, name):
        angles = [self.random.randint(-30, 30) / 8 for _ in range(self.gates[name].__code__.co_argcount)]
        return f"{name}({','.join(map(str, angles))})" if angles else name, self.gates[name](*angles)

    def noise_of(self, name, qubits):
        return [(self.errors[each], qubits) for each in (name, QISKITS.get(name)) if each in self.errors][:1]

    def definition(self, wires):
        body = ""
        for name in self.random.choices([name for name in COMMON if name != "cz"], k=2):
            (text, matrix), at = self.drawn(name), self.random.randrange(2)
            self.block_parts.append((name, matrix, at))
            body += f"  {text} {wires[at]};\n"
        return f"gate {self.block} {','.join(wires)}\n{{\n{body}}}"

    def operands(self, qubits):
        return ",".join(f"{self.q}[{qubit}]" for qubit in qubits)

    def call(self):
        if self.random.random() < 0.2:
            qubits, steps = self.random.sample(self.free, 2), []
            for name, matrix, at in self.block_parts:
                steps += [(matrix, [qubits[at]])]
                steps += [] if self.block in self.errors else self.noise_of(name, [qubits[at]])
            return f"{self.block} {self.operands(qubits)};", unitary(
                steps + self.noise_of(self.block, qubits)
            )
        text, matrix = self.drawn(name := self.random.choice(list(self.gates)))
        qubits = self.random.sample(self.free, len(matrix) // 2)
        return f"{text} {self.operands(qubits)};", unitary([(matrix, qubits), *self.noise_of(name, qubits)])

    def measured(self, bit):
        """A qubit for this bit, and the meaning of its measurement."""
        is_final = self.is_tidy and bit >= 2
        resting = [qubit for qubit in range(4) if qubit not in self.free]
        qubit = self.random.choice(resting if is_final and len(self.free) == 2 else self.free)
        if is_final and qubit in self.free:
            self.free.remove(qubit)
        return qubit, measuring(qubit, bit, is_final)

    def check(self, heading, statement):
        start = [
            (f"ry(1.1) {self.q}[{at}];", [(turned(1.1, Y), [at]), *self.noise_of("ry", [at])])
            for at in range(4)
        ]
        drawn = [(text, unitary(steps)) for text, steps in start]
        texts, meanings = zip(*drawn, *(statement() for _ in range(self.random.randint(1, 10))), strict=True)
        text, zeros = "\n".join([heading, *texts]), np.eye(1, 16).reshape([2] * 4)
        program = compiled(text, noise=self.model())
        branches = in_turn(meanings)(dict.fromkeys(range(5), 0), zeros)
        chances, found = defaultdict(float), of_program(program)
        for bits, state in branches:
            chances[tuple(bits[at] for at in range(5))] += abs(state.T.ravel()) ** 2
        for bits in chances.keys() | found.keys():
            assert abs(np.diag(found.get(bits, np.zeros((16, 16)))) - chances[bits]).max() < 1e-9, text
        if self.is_tidy:
            unsampled = in_turn(meanings)(dict.fromkeys([*range(5), "skips finals"], 0), zeros)
            mixture = sum(np.outer(state.T, state.T.conj()) for _, state in unsampled)
            assert abs(sum(of_program(program, samples=False).values()) - mixture).max() < 1e-9, text
        if not (self.measuring_share or self.errors):
            assert not program.is_dynamic, text
            compared([text], branches[0][1].T.ravel())
        return "compared"

    def model(self):
        errors = []
        for name, matrix in self.errors.items():
            entries, qubits = np.stack([matrix.real, matrix.imag], -1).tolist(), [1, 0][-len(matrix) // 2 :]
            instructions = [[{"name": "unitary", "qubits": qubits, "params": [entries]}]]
            errors += [
                {"type": "qerror", "operations": [name], "instructions": instructions, "probabilities": [1]}
            ]
        return json.dumps({"errors": errors}) if errors else ""

    def kicked(self, qubit):
        """A gate after a measurement, so that this is surely not final."""
        return f"x {self.q}[{qubit}];", unitary([(X, [qubit]), *self.noise_of("x", [qubit])])


def written_in_version_2(seed: int) -> str:
    writer = Writer(seed, COMMON | QUANTINUUM | {"CX": lambda: CNOT})
    random = writer.random
    writer.q, m, c = random.sample(REGISTER_NAMES, 3)
    writer.block = random.choice(BLOCK_NAMES)
    writer.draw_noise()
    names = [f"{m}[0]", f"{m}[1]", f"{c}[0]", f"{c}[1]", f"{c}[2]"]
    is_classical = random.random() < 0.5

    def plain():
        if random.random() < writer.measuring_share:
            qubit, meaning = writer.measured(bit := random.randrange(5))
            return (
                f"measure {writer.q}[{qubit}] -> {names[bit]};",
                meaning,
                *([writer.kicked(qubit)] * (bit < 2)),
            )
        if (kind := random.random()) < 0.15:
            pair = writer.operands([0, 1])
            idle = f"barrier {names[1]};", f"barrier {pair},\n{c};", f"group2 {pair};", "id ;"
            return random.choice(idle), in_turn([])
        if kind < 0.2:
            return f"gphase(0.3) {writer.q}[1];", lambda bits, state: [(bits, np.exp(-0.3j) * state)]
        if kind < 0.5 and is_classical:
            return copy_or_constant(writer, names)
        return writer.call()

    def statement():
        (text, meaning, *later), value = plain(), random.randrange(2)
        if (kind := random.random()) < 0.25:
            text, meaning = (
                f"if({m}=={value}) {text}",
                choosing(lambda bits: bits[0] + 2 * bits[1] == value, meaning, in_turn([])),
            )
        elif kind < 0.5 and is_classical:
            text, meaning = (
                f"if({m}[1]=={value}) {text}",
                choosing(lambda bits: bits[1] == value, meaning, in_turn([])),
            )
        return joined([(text, meaning), *later])

    heading = (
        f'OPENQASM 2.0;\ninclude "hqslib1.inc";\n{writer.definition(random.sample(REGISTER_NAMES, 2))}\n'
    )
    return writer.check(f"{heading}qreg {writer.q}[4];\ncreg {m}[2];\ncreg {c}[3];", statement)


def joined(statements):
    return " ".join(text for text, _ in statements), in_turn([meaning for _, meaning in statements])


def copy_or_constant(writer, names, forms=("{}",)):
    target, value = writer.random.randrange(5), writer.random.randrange(2)
    if writer.random.random() < 0.4:
        return f"{names[target]} = {value};", assigning(lambda _: {target: value})
    source = writer.random.randrange(2 if writer.is_tidy and target < 2 else 5)
    text = f"{names[target]} = {writer.random.choice(forms).format(names[source])};"
    return text, assigning(lambda bits: {target: bits[source]})


def written_in_version_3(seed: int) -> str:
    writer = Writer(seed, COMMON | BRAKET | ALIASES)
    writer.draw_noise()
    random, names = writer.random, ["m[0]", "m[1]", "c[0]", "c[1]", "c[2]"]

    def measurement(may_be_final):
        if may_be_final and random.random() < 0.15:
            (first, one), (second, other) = writer.measured(2), writer.measured(3)
            text = f"c[0:1] = both(q[{{{first}, {second}}}]);"
            return text if first != second else f"c[0] = read(q[{first}]); c[1] = c[0];", in_turn(
                [one, other]
            )
        qubit, meaning = writer.measured(bit := random.randrange(5 if may_be_final else 2))
        forms = (
            "{} = measure {};",
            "{} = read({});",
            "{} = through({});",
            "{{ bit b = measure {1}; {0} = b; }}",
        )
        if bit < 2:  # This reads a local bit, which another call may have used for a final measurement.
            forms += ("if (read({1})) {0} = 1; else {0} = 0;",)
        text = random.choice(forms).format(names[bit], f"q[{qubit}]")
        return joined([(text, meaning), *[writer.kicked(qubit)] * (bit < 2)])

    def modified():
        control, *qubits = random.sample(writer.free, min(3, len(writer.free)))
        if len(qubits) == 2 and random.random() < 0.5:
            steps, power = [], random.choice([1, 2, 70])
            for name, matrix, at in writer.block_parts * power:
                pair = [control, qubits[at]]
                steps += [(block_diag(ONE, matrix), pair), *writer.noise_of(CONTROLLED.get(name), pair)]
            return f"pow({power}) @ ctrl @ mine {writer.operands([control, *qubits])};", unitary(steps)
        text, matrix = writer.drawn(name := random.choice(list(writer.gates)))
        if len(wires := [control, *qubits][: len(matrix) // 2 + 1]) <= len(matrix) // 2:
            steps = [(COMMON["h"](), [control]), *writer.noise_of("h", [control])]  # That power is `h`.
            return f"pow(3) @ h q[{control}];", unitary(steps)
        steps = [
            (block_diag(np.eye(len(matrix)), matrix), wires),
            *writer.noise_of(CONTROLLED.get(name), wires),
        ]
        return f"ctrl @ {text} {writer.operands(wires)};", unitary(steps)

    def block(depth, may_be_final):
        text, meaning = joined([statement(depth + 1, may_be_final) for _ in range(random.randrange(3))])
        return f"{{ {text} }}", meaning

    def statement(depth=0, may_be_final=True):
        if (kind := random.random()) < 0.3 and depth < 2:
            (then, if_so), (otherwise, if_not) = block(depth, may_be_final), block(depth, may_be_final)
            bit = random.randrange(2 if writer.is_tidy else 5)
            return f"if ({names[bit]}) {then} else {otherwise}", choosing(
                lambda bits: bits[bit], if_so, if_not
            )
        if kind < 0.35 and depth < 2:
            (body, meaning), count = block(depth, not writer.is_tidy), random.randint(1, 2)
            return f"for int i in [1:{count}] {body}", in_turn([meaning] * count)
        if random.random() < writer.measuring_share:
            return measurement(may_be_final)
        if (kind := random.random()) < 0.3:
            return copy_or_constant(writer, names, ["{}", "same({})"])
        if kind < 0.35:
            return "c = c[{1, 2, 0}];", assigning(lambda bits: {2: bits[3], 3: bits[4], 4: bits[2]})
        if kind < 0.4:
            return "gphase(0.3);", lambda bits, state: [(bits, np.exp(0.3j) * state)]
        return modified() if kind < 0.6 else writer.call()

    heading = f"OPENQASM 3.0;\n{writer.definition(['a', 'b'])}{SUBROUTINES}qubit[4] q; bit[2] m; bit[3] c;"
    return writer.check(heading, statement)


WRITTEN = written_in_version_2, written_in_version_3
