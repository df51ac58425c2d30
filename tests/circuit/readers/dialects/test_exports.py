"""The files that other tools export give what those tools' own simulators give. See record.py."""

import json
from pathlib import Path

import numpy as np
import pytest
import stim

import bondchain
from bondchain import BadInput

EXPORTS = json.loads(Path(__file__).with_name("exports.json").read_text())
QUANTINUUM = 'OPENQASM 2.0;\ninclude "hqslib1.inc";\nqreg q[2];\ncreg a[2];\ncreg b[3];\n'


def run(tmp_path, text, **options):
    (path := tmp_path / "circuit.qasm").write_bytes(text.encode())
    return bondchain.run(path, 16, cutoff=0, progress=False, **options)


def assert_state(tmp_path, text, case):
    state = np.array(case["state"]) @ [1, 1j]
    strings = [f"{number:0{len(state).bit_length() - 1}b}" for number in range(len(state))]
    found = np.array(run(tmp_path, text, amplitudes=strings).amplitudes)
    phase = 1 if case["has_phase"] else np.vdot(state, found)
    np.testing.assert_allclose(found, phase * state, atol=1e-8)


@pytest.mark.parametrize("name", EXPORTS)
def test_an_export_has_the_state_of_its_own_simulator_however_it_was_saved(tmp_path, name):
    text = EXPORTS[name]["text"]
    for saved in text, "\N{BYTE ORDER MARK}" + text.replace("\n", "\r\n"):
        assert_state(tmp_path, saved, EXPORTS[name])


@pytest.mark.parametrize(
    "ending", ["creg c[1]; if(c==1) x q[0];", "creg z[1]; if(z==1) x q[0];", "creg z[1]; if(z[0]==1) x q[0];"]
)
def test_quantinuums_gates_are_the_same_in_every_reader(tmp_path, ending):
    (case,) = (case for name, case in EXPORTS.items() if name.endswith("hqslib1"))
    assert_state(tmp_path, case["text"] + ending, case)


def test_pennylanes_phases_are_the_same_in_every_reader(tmp_path):
    (case,) = (case for name, case in EXPORTS.items() if name.startswith("pennylane"))
    assert_state(tmp_path, case["text"].replace("h q[0];", "if(c==1) x q[0]; h q[0];"), case)


@pytest.mark.parametrize(
    ("statements", "bits"),
    [
        ("a = 3; b = (a + a);", "110 11"),
        ("a = 3; b = (a << 1);", "110 11"),
        ("a = 1; b = 2; b = ((a - b) * a);", "111 01"),
        ("b = 6; a = (b >> 1);", "110 11"),
        (
            "x q[0]; measure q[0] -> a[1]; if(a>=2) b[0]=1; if(a<=1) b[1]=1; if(a!=0) b[2] = a[1] ^ a[0];",
            "101 10",
        ),
        ("a[0] = 1; if(a[0]==1) rx((1/2)*2^2*pi/2) q[1]; barrier q[1],a[0]; measure q[1] -> a[1];", "000 11"),
        ("U1q(pi,0) q[0]; order2 q[0],q[1]; sleep(5) q[0]; barrier a; measure q -> a;", "000 01"),
    ],
)
def test_quantinuums_classical_statements(tmp_path, statements, bits):
    assert run(tmp_path, QUANTINUUM + statements, shots=3).outcomes == {bits: 3}


@pytest.mark.parametrize(
    ("text", "words"),
    [
        (QUANTINUUM + "b = ((a + b) >> 1);", ":6: this formula's value depends"),
        (QUANTINUUM + "RZZ(0.1) q[0],q[1];\nnone q[0];", ":7: "),
        ("OPENQASM 3.0;\nqubit[1] q;\n#pragma braket noise bit_flip(0.1) q[0]", "(?s):3: .*`noise_model`"),
        ("OPENQASM 3.0;\nqubit[1] q;\n#pragma braket unitary([[1, 1], [0, 1]]) q[0]", ":3: .*not unitary"),
        ("OPENQASM 3.0;\nqubit[2] q;\n#pragma braket unitary([[1, 0], [0, 1]]) q[0], q[1]", ":3: "),
        ("OPENQASM 3.0;\nqubit[1] q;\npragma other thing\nx q;", "(?s):3: .*delete this line"),
        ("OPENQASM 3.0;\ninput float a;\ninput float b;\nqubit q;", "unbound parameters: a, b"),
    ],
)
def test_what_cannot_be_carried_out_exactly_is_refused_with_its_line(tmp_path, text, words):
    with pytest.raises(BadInput, match=words):
        run(tmp_path, text)


def test_a_files_own_names_win_over_brakets(tmp_path):
    text = "OPENQASM 3.0; gate iswap a, b { x a; } qubit[2] ms; // #pragma braket noise\niswap ms[0], ms[1];"
    assert run(tmp_path, text).values.tolist() == [-1, 1]


def test_a_sweep_knows_brakets_gates_too(tmp_path):
    text = "input float t;\nqubit[2] q;\nx q[0];\nxy(t) q[0], q[1];\n#pragma braket result state_vector"
    values = run(tmp_path, text, observables="Z1", parameters=[[0.3], [1.1]]).values
    np.testing.assert_allclose(values.ravel(), np.cos([0.3, 1.1]))


def test_a_code_from_stim_has_its_detectors(tmp_path):
    circuit = stim.Circuit.generated("surface_code:rotated_memory_x", distance=2, rounds=3).flattened()
    circuit.insert(len(circuit) // 2, stim.Circuit("Y 1"))
    detectors, flips = circuit.reference_detector_and_observable_signs()
    text = circuit.to_qasm(open_qasm_version=3).replace(" ^ 1;", ";")  # Stim makes each detector read 0.
    bits = run(tmp_path, text, shots=20, seed=1).classical_bits
    assert detectors.any() and (bits[:, circuit.num_measurements :] == [*detectors, *flips]).all()


def test_stims_feedback(tmp_path):
    circuit = stim.Circuit("RX 0\nMRY 0\nCX rec[-1] 1\nMR !1\nMY 0")
    assert set(run(tmp_path, circuit.to_qasm(open_qasm_version=3), shots=40, seed=1).outcomes) == {
        "001",
        "010",
    }


def test_pennylanes_conditions_on_one_bit(tmp_path):
    text = """OPENQASM 2.0;\ninclude "qelib1.inc";\nqreg q[3];\ncreg c[3];\ncreg mcms[2];
    gate order2 a { ry(1/2) a; }
    x q[1]; measure q[0] -> mcms[0]; measure q[1] -> mcms[1]; gphase(0.3) ;
    if(mcms[0]==1) x q[2];
    if(mcms[1]==1) order2 q[2];
    measure q[2] -> c[2];"""
    np.testing.assert_allclose(run(tmp_path, text).values, [1, -1, np.cos(0.5)])


@pytest.mark.parametrize("version", [2, 3])
@pytest.mark.parametrize(
    "text", ["H 0\nCX 0 1\nMPP Y0*Y1", "SPP Y0\nMX 0", "SPP_DAG Y0*Z1\nMX 0"], ids=range(3)
)
def test_stims_pauli_products_with_a_y(tmp_path, text, version):
    circuit = stim.Circuit(text)
    bits = run(tmp_path, circuit.to_qasm(open_qasm_version=version), shots=8, seed=1).classical_bits
    assert (bits == circuit.reference_sample()).all()
