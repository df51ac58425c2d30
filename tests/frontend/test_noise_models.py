"""One noise model, in Python, on the command line and on a cluster."""

import json

import pytest
from qiskit import QuantumCircuit, qasm2, transpile
from qiskit.circuit.classical import expr
from qiskit.providers.fake_provider import GenericBackendV2
from qiskit_aer import noise as aer
from qiskit_aer.noise import NoiseModel

import bondchain
from bondchain.client import Client
from bondchain.errors import BadInput
from bondchain.primitives import Backend, Estimator, Sampler
from tests.command import bondchain as command
from tests.command import shared_cluster

MODEL = aer.NoiseModel()
MODEL.add_all_qubit_quantum_error(aer.amplitude_damping_error(0.25), "x")
MODEL.add_all_qubit_quantum_error(aer.pauli_error([("II", 0.9), ("XI", 0.1)]), "cx")
FLIPPED = QuantumCircuit(2)
FLIPPED.x(0)
FLIPPED.cx(0, 1)
MEASURED = FLIPPED.measure_all(inplace=False)
CHANCES = {"11": 0.675, "01": 0.075, "00": 0.225, "10": 0.025}


def test_the_primitives_and_the_backend_take_a_model():
    (means,) = Estimator(4, noise_model=MODEL, seed=1).run([(FLIPPED, ["IZ", "ZI"], None, 0.03)]).result()
    assert means.data.evs == pytest.approx([-0.5, -0.4], abs=0.15) and means.data.stds.min() > 0.02
    (samples,) = Sampler(4, noise_model=MODEL.to_dict(), seed=1).run([MEASURED], shots=1000).result()
    counts = Backend(4, noise_model=MODEL).run(MEASURED, shots=1000, seed_simulator=1).result().get_counts()
    for each in samples.data.meas.get_counts(), counts:
        assert {bits: count / 1000 for bits, count in each.items()} == pytest.approx(CHANCES, abs=0.05)


def test_the_transpiler_keeps_what_is_dynamic():
    circuit, backend = QuantumCircuit(2, 2), Backend(4)
    circuit.initialize("1", 0)
    circuit.measure(0, 0)
    with circuit.if_test(expr.bit_xor(*circuit.clbits)):
        circuit.append(aer.pauli_error([("X", 1)]), [1])
    circuit.measure(1, 1)
    assert backend.run(transpile(circuit, backend), shots=5).result().get_counts() == {"11": 5}


def test_a_file_gives_the_same_outcomes_wherever_the_circuit_is_compiled(tmp_path):
    (model := tmp_path / "noise.json").write_text(json.dumps(MODEL.to_dict(serializable=True)))
    qasm2.dump(MEASURED, source := tmp_path / "flipped.qasm")
    expected = bondchain.run(MEASURED, 4, noise_model=MODEL, shots=100, seed=2).outcomes
    assert len(expected) > 2
    arguments = "--max-bond", 4, "--noise", model, "--shots", 100, "--seed", 2
    command("reference", source, source, *arguments, "--out", tmp_path / "out.json", check=True)
    assert [each.outcomes for each in bondchain.load(tmp_path / "out.json").members] == [expected] * 2

    with shared_cluster(tmp_path / "cluster") as server:
        client, where = (
            Client.from_environment(**server),
            {f"BONDCHAIN_{k.upper()}": v for k, v in server.items()},
        )
        alone, listed = (
            client.wait(command("submit", *sources, *arguments, env=where, check=True).stdout.strip())
            for sources in ([source], [source, source])
        )
        assert alone.outcomes == listed.members[1].outcomes == expected
        assert bondchain.run(source, 4, noise_model=model, shots=100, seed=2, **server).outcomes == expected
        model.write_text('{"errors": [{"type": "qerror", "operations": ["x"]}]}')
        refused = command("submit", source, *arguments, env=where)
        assert refused.returncode == 2 and "noise of `x`" in refused.stderr


@pytest.mark.parametrize("model", ["/no/such/file", 3, {"errors": [object()]}, {}])
def test_what_is_no_model_is_refused(model):
    with pytest.raises(BadInput, match="noise model"):
        bondchain.run(FLIPPED, 4, noise_model=model)


def test_a_delay_under_a_backends_model_is_refused_also_if_that_is_only_data(tmp_path):
    circuit, fields = QuantumCircuit(2), NoiseModel.from_backend(GenericBackendV2(2, seed=1)).to_dict(True)
    circuit.x(0)
    circuit.delay(1000, 0, unit="us")
    (tmp_path / "model.json").write_text(json.dumps(fields))
    for model in fields, tmp_path / "model.json":
        with pytest.raises(BadInput, match="relaxes qubits in a `delay`"):
            bondchain.run(circuit, 2, noise_model=model, shots=5)
    without_passes = fields | {"has_noise_passes": False}
    assert bondchain.run(circuit, 2, noise_model=without_passes, shots=5, seed=1).values[0] < 0


def test_errors_that_are_added_to_a_model_later_count_in_later_jobs():
    sampler, estimator = Sampler(2, noise_model=(model := NoiseModel())), Estimator(2, noise_model=model)
    model.add_all_qubit_quantum_error(aer.pauli_error([("X", 1)]), "x")
    assert sampler.run([MEASURED], shots=3).result()[0].data.meas.get_counts() == {"00": 3}
    assert estimator.run([(FLIPPED, "IZ", None, 0.5)]).result()[0].data.evs == pytest.approx(1)
