"""What a dynamic circuit ends in, found in two ways: a density matrix for each value of its bits."""

import operator
from collections import defaultdict
from functools import reduce
from unittest import mock

import numpy as np
from qiskit import circuit as qk
from qiskit.circuit.classical import expr
from qiskit.quantum_info import DensityMatrix, Kraus, Operator

from bondchain.mps.dynamic import drawing
from bondchain.mps.gate import Truncation
from bondchain.readout.request import Request
from bondchain.reference.loop import run_reference

PROJECTORS = np.diag([1, 0]), np.diag([0, 1])
OPERATORS = {"BIT_AND": "and_", "BIT_OR": "or_", "BIT_XOR": "xor", "LOGIC_AND": "and_", "LOGIC_OR": "or_"}
OPERATORS |= {
    "EQUAL": "eq",
    "NOT_EQUAL": "ne",
    "LESS": "lt",
    "LESS_EQUAL": "le",
    "GREATER": "gt",
    "ADD": "add",
}
OPERATORS |= {"GREATER_EQUAL": "ge", "SHIFT_LEFT": "lshift", "SHIFT_RIGHT": "rshift", "SUB": "sub"}


class TooManyTrajectoriesError(Exception):
    pass


def trajectory(program, number=0, max_bond=64, **request):
    """Its final point and its sites."""
    points, request = [], Request(seed=1, trajectory=number, **request)
    _, sites = run_reference(program, Truncation(max_bond, 1e-20), request, on_point=points.append)
    return points[-1], sites


def of_program(program, most=300, samples=True):
    """Run every trajectory, by choosing its outcomes for it. With `samples`, make the final measurements."""
    found, unexplored, header = defaultdict(float), [[]], program.header
    while unexplored:
        if (most := most - 1) < 0:
            raise TooManyTrajectoriesError
        wanted, picked, chances = unexplored.pop(), [], []

        def pick(_, weights, *place, wanted=wanted, picked=picked, chances=chances):
            possible = [at for at, weight in enumerate(weights) if weight > 1e-12 * sum(weights)]
            if len(picked) >= len(wanted):
                unexplored.extend([*picked, other] for other in possible[1:])
            picked.append(wanted[len(picked)] if len(picked) < len(wanted) else possible[0])
            chances.append(weights[picked[-1]] / sum(weights))
            return picked[-1]

        with mock.patch.multiple(drawing.Trajectory, draw=pick, draw_if_sure=lambda *_: None):
            point, sites = trajectory(program)
        state = reduce(lambda left, site: np.tensordot(left, site.tensor.dense(), 1), sites, np.ones(1))
        state = state.reshape([2] * len(sites)).transpose(np.argsort(header.qubit_order or range(len(sites))))
        bits = tuple(int(bit) for bit in point.bits.ljust(len(header.wiring.measured_qubits), "0"))
        found[bits] += np.prod(chances) * np.outer(state.T, state.T.conj())
    for bit, qubit in enumerate(header.wiring.measured_qubits):
        found = found if qubit < 0 or not samples else measured(found, qubit, bit)
    found = _misread(found, header.wiring) if samples else found
    own = defaultdict(float)
    for bits, rho in found.items():
        (shown,), _ = header.wiring.without_extra_bits(np.array([bits], int), header.wiring.measured_qubits)
        own[tuple(shown.tolist())] += rho
    return own


def _misread(mixture, wiring):
    """The bits that one error strikes are copies of each other, and flip together."""
    each_its_own = [[place] for place in enumerate(wiring.measured_qubits)]
    for chances, struck in zip(
        wiring.readout_errors or (), wiring.misread_bits or each_its_own, strict=False
    ):
        places, found = (
            [bit for bit, qubit in struck if wiring.measured_qubits[bit] == qubit],
            defaultdict(float),
        )
        for bits, rho in mixture.items():
            assert len({bits[place] for place in places}) <= 1
            chance = chances[bits[places[0]]] if places else 0
            found[bits] += (1 - chance) * rho
            found[tuple(bit ^ (place in places) for place, bit in enumerate(bits))] += chance * rho
        mixture = {bits: rho for bits, rho in found.items() if rho.trace().real > 1e-15}
    return mixture


def of_circuit(circuit, noise=None):
    start = {(0,) * circuit.num_clbits: DensityMatrix.from_label("0" * circuit.num_qubits).data}
    return _after(circuit, start, range(circuit.num_qubits), range(circuit.num_clbits), noise)


def evolved(mixture, channel, qubits):
    return {bits: DensityMatrix(rho).evolve(channel, qubits).data for bits, rho in mixture.items()}


def measured(mixture, qubit, bit, readout=((1, 0), (0, 1))):
    found = defaultdict(float)
    for value, projector in enumerate(PROJECTORS):
        for bits, rho in evolved(mixture, Operator(projector), [qubit]).items():
            for recorded in 0, 1:
                found[_with_bit(bits, bit, recorded)] += readout[value][recorded] * rho
    return {bits: rho for bits, rho in found.items() if rho.trace().real > 1e-15}


def _with_bit(bits, place, value):
    return (*bits[:place], value, *bits[place + 1 :])


def _after(circuit, mixture, wires, places, noise):
    place_of = dict(zip(circuit.clbits, places, strict=True))
    for item in circuit.data:
        operation, qubits = item.operation, [wires[circuit.find_bit(each).index] for each in item.qubits]
        clbits, error = [place_of[each] for each in item.clbits], None
        if noise:
            local = noise._local_quantum_errors.get(operation.name, {})
            error = local.get(tuple(qubits), noise._default_quantum_errors.get(operation.name))
        if isinstance(operation, qk.IfElseOp | qk.SwitchCaseOp | qk.Store):
            found = defaultdict(float)
            for bits, rho in mixture.items():
                values = {clbit: bits[place] for clbit, place in place_of.items()}
                if isinstance(operation, qk.Store):
                    found[
                        _with_bit(bits, place_of[operation.lvalue.var], _value(operation.rvalue, values))
                    ] += rho
                    continue
                own, block = {bits: rho}, _chosen_block(operation, values)
                for after, part in (
                    own if block is None else _after(block, own, qubits, clbits, noise)
                ).items():
                    found[after] += part
            mixture = found
        elif isinstance(operation, qk.Measure):
            mixture = evolved(mixture, Kraus(error), qubits) if error else mixture
            readout = noise and noise._default_readout_error
            mixture = measured(mixture, *qubits, *clbits, readout.probabilities if readout else np.eye(2))
        elif not isinstance(operation, qk.Barrier):
            mixture = evolved(mixture, operation, qubits)
            mixture = evolved(mixture, Kraus(error), qubits) if error else mixture
    return mixture


def _chosen_block(operation, values):
    if isinstance(operation, qk.SwitchCaseOp):
        cases = operation.cases()
        return cases.get(_value(expr.lift(operation.target), values), cases.get(qk.CASE_DEFAULT))
    condition = operation.condition
    if isinstance(condition, tuple):
        return operation.params[_value(expr.lift(condition[0]), values) != condition[1]]
    return operation.params[not _value(condition, values)]


def _value(node, values):
    size = 2 ** getattr(node.type, "width", 1)
    match node:
        case expr.Value():
            return int(node.value)
        case expr.Var(var=qk.Clbit()):
            return values[node.var]
        case expr.Var():
            return sum(values[clbit] << place for place, clbit in enumerate(node.var))
        case expr.Cast():
            return (
                _value(node.operand, values) % size if size > 2 else int(bool(_value(node.operand, values)))
            )
        case expr.Unary():
            return size - 1 - _value(node.operand, values)
        case expr.Index():
            return _value(node.target, values) >> _value(node.index, values) & 1
    return (
        getattr(operator, OPERATORS[node.op.name])(_value(node.left, values), _value(node.right, values))
        % size
    )


def assert_same_mixture(program, circuit, noise=None):
    """A final measurement whose bit is overwritten is not made, so measured qubits are dephased first."""
    found, expected = of_program(program), of_circuit(circuit, noise)
    for qubit in _last_measured(circuit):
        found, expected = (evolved(each, Kraus(list(PROJECTORS)), [qubit]) for each in (found, expected))
    for bits in found.keys() | expected.keys():
        assert np.max(abs(found.get(bits, 0) - expected.get(bits, 0))) < 1e-9, bits


def _last_measured(circuit):
    """Those that no gate is sure to have met since."""
    qubits = set()
    for item in circuit.data:
        own = {circuit.find_bit(qubit).index for qubit in item.qubits}
        if item.name == "measure" or item.is_control_flow():
            qubits |= own if item.name == "measure" or _may_measure(item) else set()
        elif item.name != "barrier":
            qubits -= own
    return qubits


def _may_measure(item):
    inner = (each for block in item.operation.blocks for each in block.data) if item.is_control_flow() else ()
    return item.name == "measure" or any(map(_may_measure, inner))
