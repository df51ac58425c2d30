import pytest
from msgspec.structs import replace
from qiskit import QuantumCircuit

import bondchain
from bondchain.frontend import idle_cores
from bondchain.frontend.idle_cores import why_cores_idled
from bondchain.results.fields import Timing

LINE = [(qubit, qubit + 1) for qubit in range(39)]
BRICKS = LINE[::2] + LINE[1::2]


def circuit_on(edges):
    circuit = QuantumCircuit(40)
    for edge in edges:
        circuit.rxx(0.3, *edge)
    return circuit


def with_equal_gates(edges, **options):
    """The result, as if each gate had taken a second."""
    result = bondchain.run(circuit_on(edges), 4, progress=False, **options)
    return replace(result, timing=Timing(kernel_cpu_s=result.gate_count, critical_path_s=result.depth))


@pytest.mark.parametrize(
    ("edges", "options", "cause"),
    [
        (LINE, {}, "about 1 of the 64 cores.*write them in layers"),
        ([(0, 39)], {"keep_order": True}, "Most are swaps.*--keep-order"),
        (BRICKS, {}, "40 qubits has room for no more than 20"),
    ],
)
def test_the_cause_is_named(edges, options, cause):
    first, _, second = cause.partition(".*")
    text = why_cores_idled(with_equal_gates(edges, **options), 64, 1)
    assert first in text and second in text


def test_a_hot_spot_is_told_from_a_narrow_circuit():
    result = replace(with_equal_gates(BRICKS), timing=Timing(kernel_cpu_s=3, critical_path_s=2))
    assert "few bonds" in why_cores_idled(result, 8, 1)


def test_nothing_is_said_where_the_cores_have_work():
    assert not why_cores_idled(with_equal_gates(BRICKS), 32, 1)
    with_large_gates = replace(with_equal_gates(LINE), plain_bond_dimensions=[1024] * 39)
    assert not why_cores_idled(with_large_gates, 1, 8)
    assert why_cores_idled(with_large_gates, 8, 1)


def test_a_run_on_this_host_says_it(monkeypatch, capsys):
    monkeypatch.setattr(idle_cores, "LEAST_PATH_S", 0)
    bondchain.run(circuit_on(LINE), 4, nodes=1, threads=3, progress=True)
    assert "only about 1 of the 3 cores" in capsys.readouterr().err
