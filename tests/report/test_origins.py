"""A result says what its run began from, wherever it ran."""

import pytest
from msgspec.structs import replace
from qiskit import QuantumCircuit, qasm2
from qiskit_aer.noise import NoiseModel, pauli_error

import bondchain
from bondchain.client import Client
from bondchain.errors import BadInput
from bondchain.frontend.run import as_ladder
from bondchain.report.repeating import command
from bondchain.results.result import Origin
from tests.circuits import ghz
from tests.command import bondchain as call
from tests.command import shared_cluster, workload
from tests.stages import kicks, run


def saved(folder, bits):
    bondchain.run(QuantumCircuit(4), 2, start_bits=bits, save_state=folder / bits, progress=False)
    return folder / bits


def test_the_command_to_repeat_a_clusters_run_has_its_start_state_and_its_noise(tmp_path):
    noise = NoiseModel()
    noise.add_all_qubit_quantum_error(pauli_error([("XX", 0.9), ("II", 0.1)]), "cx")
    with shared_cluster(tmp_path / "cluster", nodes=1) as where:
        bondchain.run(ghz(4), 4, progress=False, **where)
        start = saved(tmp_path, "1111")
        bondchain.run(ghz(4), 4, start_state=start, noise_model=noise, shots=5, progress=False, **where)
        client = Client.from_environment(**where)
        plain, other = (set(command(client.result(run))) for run in ("r1", "r2"))
    assert {"--start-state", "--noise"} <= other - plain


def test_only_runs_from_one_state_at_different_caps_are_a_ladder(tmp_path):
    zeros, ones = saved(tmp_path, "0000"), saved(tmp_path, "1111")

    def run(cap, start):
        return bondchain.run(ghz(4), cap, start_state=start, progress=False)

    assert len(as_ladder([run(2, ones), run(4, ones)]).ladder) == 2
    for rungs in [run(2, zeros), run(4, ones)], [run(2, None), run(4, ones)], [run(4, ones), run(4, ones)]:
        with pytest.raises(BadInput, match="not the rungs of one ladder"):
            as_ladder(rungs)


@pytest.mark.filterwarnings("ignore::UserWarning")
@pytest.mark.parametrize(
    ("before", "now"), [({}, {}), ({"tolerance": 1e-3}, {}), ({"tolerance": 1e-3}, {"error_bars": True})]
)
def test_the_command_to_repeat_a_stage_gives_its_whole_series(before, now, tmp_path):
    qasm2.dump(kicks(2), step := tmp_path / "step.qasm")
    run(step, 16, "Z0", at_barriers=True, save_state=tmp_path / "state", **before).save(
        tmp_path / "first.json"
    )
    second = run(step, after=tmp_path / "first.json", **now)
    call(*command(second)[1:], "--out", "again.json", cwd=tmp_path, check=True)
    again = bondchain.load(tmp_path / "again.json")
    assert (again.plain_series, again.tolerance) == (second.plain_series, second.tolerance)
    for unnamed in second.with_origin(Origin()), replace(second, origin=Origin(), follows_gates=None):
        assert "--after EARLIER_RESULT" in " ".join(command(unnamed))


@pytest.mark.filterwarnings("ignore::UserWarning")
@pytest.mark.parametrize(
    ("qubits", "options"), [(6, {}), (12, {"trust": "estimate"}), (12, {"max_bond": 20})]
)
def test_the_command_to_repeat_a_climb_gives_its_bars_and_its_verdict(qubits, options, tmp_path):
    circuit = workload("lab", tmp_path, qubits, 60)
    first = bondchain.run(circuit, observables="Z5", tolerance=0.01, progress=False, **options)
    call(*command(first)[1:], "--out", "again.json", cwd=tmp_path, check=True)
    again = bondchain.load(tmp_path / "again.json")
    for field in "state_digest", "error_bars", "rungs", "tolerance_met", "trust":
        assert getattr(again, field) == getattr(first, field)
    side_by_side = as_ladder([bondchain.run(circuit, 2, "Z5", progress=False), first])
    for of_given_caps in side_by_side, replace(first, tolerance_met=None):
        assert "--tolerance" not in command(of_given_caps)


def test_the_command_repeats_one_whole_rung_of_a_release_that_kept_no_limit(tmp_path):
    circuit = workload("lab", tmp_path, 6, 60)
    first = replace(bondchain.run(circuit, observables="Z5", tolerance=0.01, progress=False), bond_limit=None)
    call(*command(first)[1:], "--out", "again.json", cwd=tmp_path, check=True)
    again = bondchain.load(tmp_path / "again.json")
    assert not first.ladder and again.tolerance_met
    assert again.observables["Z5"] == pytest.approx(first.observables["Z5"], abs=again.error_bars["Z5"])


def test_the_command_names_its_states_and_its_earlier_result_from_any_folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    run(kicks(2), 16, "Z0", save_state="state").save("first.json")
    for flag, option, name in [
        ("--start-state", "start_state", "state"),
        ("--bra", "bra", "state"),
        ("--after", "after", "first.json"),
    ]:
        words = command(run(kicks(2), 16, "Z0", **{option: name}))
        assert words[words.index(flag) + 1] == str(tmp_path / name)
