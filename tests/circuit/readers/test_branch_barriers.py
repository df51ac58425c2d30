"""A point at the barriers of several branches is one that each shot has."""

import pytest
from qiskit import QuantumCircuit

from bondchain import BadInput
from tests.stages import run


def branching(*branches):
    """In a branch, x flips qubit 2, and | is a barrier."""
    circuit = QuantumCircuit(3, 2)

    def add(letters):
        for letter in letters:
            circuit.x(2) if letter == "x" else circuit.barrier()

    for _ in range(2):
        circuit.h([0, 1])
        circuit.measure([0, 1], [0, 1])
        if len(branches) == 2:
            with circuit.if_test((0, 1)) as otherwise:
                add(branches[0])
            with otherwise:
                add(branches[1])
            continue
        with circuit.switch(circuit.cregs[0]) as case:
            for value, letters in zip((0, 1, case.DEFAULT), branches, strict=True):
                with case(value):
                    add(letters)
    return circuit


@pytest.mark.parametrize("count", [2, 3])
@pytest.mark.parametrize(("branch", "values"), [("x|", [-1, 1]), ("|x", [1, -1, 1])])
def test_the_branches_share_one_point_and_reading_changes_no_shot(branch, values, count):
    circuit = branching(*[branch] * count)
    result = run(circuit, 4, "Z2", shots=20, seed=1, at_barriers=True)
    assert result.series.values.ravel() == pytest.approx(values)
    assert result.plain_classical_bits == run(circuit, 4, "Z2", shots=20, seed=1).plain_classical_bits


@pytest.mark.parametrize("branches", [("x|x", "x|x"), ("x|", "x"), ("x|x|", "x|x|")])
def test_other_barriers_are_refused_only_if_they_are_read(branches):
    for options in {}, {"stop_below_fidelity": 0.5}:
        assert run(branching(*branches), 4, "Z2", shots=1, seed=1, **options).values == pytest.approx([1])
    with pytest.raises(BadInput, match="barrier in one branch"):
        run(branching(*branches), 4, shots=4, at_barriers=True)


@pytest.mark.parametrize(
    ("branches", "values"), [(("x", "x|"), [-1, 1]), (("x", "x", "x|"), [-1, 1]), (("|x", "x"), [1, -1, 1])]
)
def test_a_barrier_at_one_end_of_the_statement_is_read(branches, values):
    result = run(branching(*branches), 4, "Z2", shots=20, seed=1, at_barriers=True)
    assert result.series.values.ravel() == pytest.approx(values)
