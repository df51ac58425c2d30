"""A program that is handed to us is accepted only with the staircases that its draws need."""

import io
from random import Random

import numpy as np
import pytest
from qiskit import QuantumCircuit
from qiskit.quantum_info import Kraus, random_quantum_channel
from qiskit_aer import noise as aer

from bondchain.circuit.precompiled import copy_program
from bondchain.errors import Corrupt
from bondchain.mps.dynamic.recipes import Recipe, Staircase
from tests.circuit.programs import compiled_bytes, refusal
from tests.mps.dynamic import chains

ON_ONE = aer.amplitude_damping_error(0.3), aer.depolarizing_error(0.1, 1), aer.reset_error(0.5, 0.5)
ON_TWO = Kraus(random_quantum_channel(4, rank=2, seed=1)), aer.depolarizing_error(0.1, 2)


def entangled(count=6):
    chain, generator = chains.Chain(count), np.random.default_rng(1)
    for bond in range(count - 1):
        chain.gate(bond, chains.haar(generator))
    return chain


def random_circuit(seed):
    random = Random(seed)
    circuit = QuantumCircuit(count := random.randint(2, 10), 2)
    kinds = [
        "h",
        "cx",
        "swap",
        "rzz",
        "far",
        "measure",
        "reset",
        "if_x",
        "if_reset",
        "if_cx",
        "one",
        "two",
        "many",
        "barrier",
    ]
    for kind in random.choices(kinds, [random.random() ** 3 for _ in kinds], k=random.randint(3, 70)):
        left = random.randrange(count - 1)
        a, b = random.sample(range(count) if kind == "far" else [left, left + 1], 2)
        add = {
            "h": lambda a, b: circuit.h(a),
            "x": lambda a, b: circuit.x(a),
            "cx": circuit.cx,
            "far": circuit.cz,
            "swap": circuit.swap,
            "rzz": lambda a, b: circuit.rzz(random.choice([0, 1e-9, 1e-7, 0.4]), a, b),
            "measure": lambda a, b: circuit.measure(a, b % 2),
            "reset": lambda a, b: circuit.reset(a),
            "one": lambda a, b: circuit.append(random.choice(ON_ONE), [a]),
            "two": lambda a, b: circuit.append(random.choice(ON_TWO), [a, b]),
            "many": lambda a, b: [circuit.append(random.choice(ON_ONE), [each]) for each in [a, b] * 20],
            "barrier": lambda a, b: circuit.barrier(),
        }[kind.removeprefix("if_")]
        if kind.startswith("if_"):
            with circuit.if_test((random.randrange(2), 1)):
                add(a, b)
        else:
            add(a, b)
    return circuit


def options_for(seed):
    return {"keep_order": seed % 2 == 0, "has_start_ones": seed % 5 == 0, "keep_barriers": seed % 3 == 0}


@pytest.mark.parametrize("seed", range(60))
def test_what_the_compiler_writes_is_accepted(seed):
    data = compiled_bytes(random_circuit(seed), **options_for(seed))
    assert copy_program(data, io.BytesIO(), starts_as_product=False).is_compiled


@pytest.mark.parametrize("qubits", [[0], [3], [5], [1, 4]])
def test_no_step_of_a_staircase_may_be_missing(qubits):
    chain = entangled()
    chain.channels(qubits, is_recorded=False)
    assert compiled_bytes(chain.to_bytes())
    whole = chain.gates
    for at, (layer, bond, number, recipe) in enumerate(whole):
        if recipe and recipe.staircase:
            chain.gates = [*whole[:at], (layer, bond, number, None), *whole[at + 1 :]]
            assert "lacks a step of a staircase" in refusal(chain.to_bytes())


def test_no_barrier_may_stand_between_the_staircases():
    chain = entangled()
    chain.channels([3])
    assert "staircase" in refusal(chain.to_bytes(barrier_layers=(chain.gates[-1][0],)))


def test_no_gate_may_stand_between_the_staircases():
    chain = entangled(3)
    chain.gate(0, recipe=Recipe(staircase=Staircase.RIGHTWARD))
    draw = chain.action(chains.on_left(chains.MEASURE))
    chain.gate(1, recipe=Recipe((draw,), staircase=Staircase.RIGHTWARD))
    chain.gate(0, chains.haar(np.random.default_rng(2)))
    chain.gate(0, recipe=Recipe(staircase=Staircase.LEFTWARD))
    assert "staircase" in refusal(chain.to_bytes())


def test_a_draw_needs_no_staircase_in_a_product_state_but_does_in_a_saved_one():
    chain = chains.Chain(4)
    chain.gate(1, recipe=Recipe((chain.action(chains.on_left(chains.MEASURE)),)))
    assert copy_program(chain.to_bytes(), io.BytesIO()).is_dynamic
    with pytest.raises(Corrupt, match="staircase"):
        copy_program(chain.to_bytes(), io.BytesIO(), starts_as_product=False)
