"""What a user has asked for is given, in its order, or else refused."""

import json

import numpy as np
import pytest
from qiskit import QuantumCircuit

import bondchain
from bondchain import BadInput
from tests import command


def wall(count):
    circuit = QuantumCircuit(count)
    circuit.x(range(count // 2))
    return circuit


@pytest.mark.parametrize(
    "text",
    [
        "n0\nn1",
        "c+0 c1\nc+1 c0",
        "S+0 S-1\r\nS+1",
        "Z0\rZ1",
        "Z0 + 1\nZ1",
        "Z0,right = Z1",
        "a = Z0,b = Z1",
        "a=n0; b=n1",
        "a = Z0 b = Z1",
        "Z0,zz = Z0 Z1",
        "a=1e-3 Z0, b=Z1",
        "a=0.5j Z0, b=Z1",
        "a=Z0+1,b=Z1",
        "a = (1-2j) Z0, b = Z1",
        "a = Z0 + (1e-3+2j) X1 b = Z1",
        "Z0, a = Z1",
        "(1-2j) Z0 ; a = Z1",
        "1e-3 Z0 + 1, a = Z1",
    ],
)
def test_observables_that_were_run_together_are_refused(text):
    with pytest.raises(BadInput, match="several observables"):
        bondchain.run(wall(4), 4, text)


@pytest.mark.parametrize(
    "text",
    [
        "C(t=0, Z0 Z1) = n0 + n1",
        "h=0.5 spin1 z = 2 n0",
        "J=1, chain2 end = 2 n0",
        "n0, late = 2 n0",
        "Z0(1), late = 2 n0",
        "X1, 2 = 2 n0",
        "O=Z0 = n0\n + n1",
        "n0 +\n n1",
    ],
)
def test_one_observable_may_have_a_long_name_and_several_lines(text):
    assert bondchain.run(wall(4), 4, text).values == pytest.approx([2])


@pytest.mark.parametrize(
    "named", [{"n0,up": "n1"}, {"a=Z0, b": "n0"}, "n0,up = n0", "Z0,Z1 = Z0 Z1", "Z0,1 = Z0 Z1"]
)
def test_a_name_may_have_a_comma_in_every_stage(named):
    first = bondchain.run(wall(4), 4, named, keep_state=True)
    for result in first, bondchain.run(QuantumCircuit(4), after=first):
        assert result.values == pytest.approx([1])


def test_values_keep_their_order_in_a_file_whose_keys_were_sorted(tmp_path):
    result = bondchain.run(wall(12), 4, at_barriers=True, error_bars=True)
    (path := tmp_path / "sorted.json").write_text(json.dumps(json.loads(result.to_json()), sort_keys=True))
    loaded = bondchain.load(path)
    assert loaded.values.tolist() == loaded.series.values[-1].tolist() == [-1] * 6 + [1] * 6


def test_each_start_gets_the_readings_that_an_iterator_names():
    result = bondchain.run(wall(2), 4, start_bits=["00", "01"], amplitudes=iter(["10", "11"]))
    assert [each.amplitudes.tolist() for each in result.members] == [[1, 0], [0, 1]]


def test_a_result_that_cannot_be_written_is_printed_whole(tmp_path):
    circuit = command.workload("lab", tmp_path, qubits=8, layers=4)
    done = command.bondchain("run", circuit, circuit, "--max-bond", 4, "--shots", 50, "--out", "/dev/full")
    assert done.returncode == 2 and "No space left" in done.stderr
    (path := tmp_path / "printed.json").write_text(done.stdout[done.stdout.index("\n{") :])
    assert [each.samples.shape for each in bondchain.load(path).members] == [(50, 8)] * 2


@pytest.mark.filterwarnings("ignore:The circuit measures")
def test_each_shot_has_its_own_samples_at_every_point():
    circuit = QuantumCircuit(12, 1)
    circuit.h(range(12))
    for _ in range(3):
        circuit.barrier()
        circuit.measure(0, 0)
        circuit.h(0)
    asked = {"seed": 1, "sample_series": True, "at_barriers": True}
    together = bondchain.run(circuit, 4, shots=4, **asked).series.samples
    alone = [bondchain.run(circuit, 4, shots=1, trajectory=shot, **asked).series.samples for shot in range(4)]
    assert np.array_equal(together, np.concatenate(alone, axis=1))
