import io
import os
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from qiskit import QuantumCircuit, qasm2, qasm3, qpy
from qiskit.circuit.random import random_circuit

from benchmarks import workloads
from bondchain.circuit.compiler import compile_circuit
from bondchain.circuit.options import CompileOptions
from bondchain.circuit.readers import bulk, calls
from bondchain.errors import BadInput
from tests.circuit.programs import QASM2, assert_same_state, compiled, compiled_bytes, refusal, state_of

circuits = st.builds(
    lambda qubits, depth, seed: random_circuit(qubits, depth, max_operands=min(4, qubits), seed=seed),
    st.integers(1, 7),
    st.integers(0, 8),
    st.integers(0, 2**31),
)


def load_qasm2(text):
    return qasm2.loads(text, custom_instructions=qasm2.LEGACY_CUSTOM_INSTRUCTIONS)


@settings(deadline=None, max_examples=60)
@given(circuits, st.floats(-7, 7))
def test_circuit_objects_and_qpy_give_qiskits_state(circuit, phase):
    circuit.global_phase = phase
    circuit.measure_all()
    qpy.dump(circuit, file := io.BytesIO())
    assert_same_state(compiled(circuit), circuit)
    assert_same_state(compiled(file.getvalue()), circuit)


@settings(deadline=None, max_examples=60)
@given(circuits, st.sampled_from([qasm2, qasm3]))
def test_qiskits_exports_give_its_state_but_for_the_phase_that_they_drop(circuit, language):
    actual, expected = state_of(compiled(language.dumps(circuit))), state_of(compiled(circuit))
    assert abs(np.vdot(actual, expected)) == pytest.approx(1, abs=1e-10)


@settings(deadline=None, max_examples=40)
@given(st.lists(st.tuples(st.integers(0, 3), st.integers(0, 2**31)), min_size=1, max_size=4))
def test_a_kept_barrier_is_a_cut_with_the_state_of_the_circuit_so_far(parts):
    circuit, prefixes = QuantumCircuit(5), []
    for depth, seed in parts:
        circuit.compose(random_circuit(5, depth, max_operands=1 + seed % 3, seed=seed), inplace=True)
        prefixes.append(circuit.copy())
        circuit.barrier(seed % 5)
    program = compiled(circuit, keep_barriers=True)
    for layer, prefix in zip(program.header.barrier_layers, prefixes, strict=True):
        assert_same_state(program, prefix, layer)


@pytest.mark.parametrize("name", workloads.NAMES)
def test_workloads_compile_in_batches_and_alike_in_both_languages(name, monkeypatch):
    monkeypatch.setattr(bulk, "BATCH", 37)
    monkeypatch.setattr(calls, "BATCH", 37)
    sizes = {"regions": (48, 50), "jump": (48, 50), "windows": (48, 50), "moving": (144, 48)}
    sizes["roaming"] = 24, 106
    qubits, layers = sizes.get(name, (8, 30))
    old, new = ("\n".join(workloads.statements(name, qubits, layers, 1, 0, version)) for version in (2, 3))
    assert compiled(old).header.gate_count == compiled(new).header.gate_count
    if qubits == 8:
        for source in (old, new, load_qasm2(old)):
            assert_same_state(compiled(source), load_qasm2(old))


def test_runs_on_a_pair_become_one_gate_unless_a_kept_barrier_parts_them():
    text = QASM2 + "h q[0]; cx q[0],q[1]; t q[1]; cx q[2],q[3]; barrier q; cx q[1],q[0]; h q[0];"
    ignored, kept = compiled(text).header, compiled(text, keep_barriers=True).header
    assert (ignored.gate_count, ignored.depth, ignored.barrier_layers) == (2, 1, ())
    assert (kept.gate_count, kept.depth, kept.barrier_layers) == (3, 2, (1,))


def test_a_staircase_is_sorted_into_layers():
    circuit = QuantumCircuit(50)
    for _ in range(20):
        circuit.cx(range(49), range(1, 50))
    assert compiled(circuit).depth == 49 + 2 * 19


def test_lone_qubits_empty_circuits_and_idle_qubits():
    assert compiled(QuantumCircuit(1)).header.site_count == 2
    assert compiled(QASM2 + "barrier q;", keep_barriers=True).header.barrier_layers == (0,)
    assert compiled(QASM2).header.gate_count == 0
    assert compiled(QASM2 + "h q;").header.gate_count == 2
    assert "no qubits" in refusal(QuantumCircuit(0))


def test_a_refusal_leaves_the_old_program_and_nothing_else(tmp_path):
    (out := tmp_path / "out").write_text("precious")
    for source in (tmp_path / "missing.qasm", tmp_path):
        with pytest.raises(BadInput, match=str(source)):
            compile_circuit(source, out, CompileOptions())
    assert [path.read_text() for path in tmp_path.iterdir()] == ["precious"]


def test_plain_files_need_no_qiskit_and_give_the_same_bytes_without_fma(tmp_path):
    source = workloads.write(tmp_path / "in.qasm", "distinct", 100, 100)
    script = (
        "import sys; from pathlib import Path; from bondchain.circuit.compiler import *;"
        "compile_circuit(Path('in.qasm'), Path('out'), CompileOptions()); assert 'qiskit' not in sys.modules"
    )
    old_cpu = {
        "GLIBC_TUNABLES": "glibc.cpu.hwcaps=-FMA,-AVX2,-FMA4,-AVX512F",
        "NPY_DISABLE_CPU_FEATURES": " ".join(np._core._multiarray_umath.__cpu_dispatch__),
    }
    subprocess.run([sys.executable, "-c", script], cwd=tmp_path, env=os.environ | old_cpu, check=True)
    assert (tmp_path / "out").read_bytes() == compiled_bytes(source)


def test_the_example_in_the_description_of_programs_runs(tmp_path, monkeypatch):
    section = (Path(__file__).parents[2] / "docs/formats.md").read_text().split("## Programs")[1]
    (tmp_path / "quench.qasm").write_text("qreg q[6];" + "".join(f"cx q[{i}],q[{i + 3}];" for i in range(3)))
    monkeypatch.chdir(tmp_path)
    exec(section.split("```python")[1].split("```")[0], {})
    assert compiled(tmp_path / "quench.program").header.qubit_order == ()


def test_functions_in_angles_give_the_same_program_on_a_processor_without_fma(tmp_path):
    numbers = np.random.default_rng(0).uniform(0.1, 3, 3000).tolist()
    calls = (
        f"u3(sin({x})+cos({x}),tan({x})+exp({x}),ln({x})+{x}^0.3) q[0]; cx q[{at % 2}],q[{at % 2 + 1}];"
        for at, x in enumerate(numbers)
    )
    (tmp_path / "c.qasm").write_text(text := "qreg q[3];" + "".join(calls))
    script = (
        "import sys; from tests.circuit.programs import *; print(compiled(Path(sys.argv[1])).header.digest)"
    )
    older = os.environ | {"GLIBC_TUNABLES": "glibc.cpu.hwcaps=-FMA,-FMA4,-AVX2"}
    command, root = [sys.executable, "-c", script, tmp_path / "c.qasm"], Path(__file__).parents[2]
    assert (
        subprocess.check_output(command, env=older, cwd=root, text=True).strip()
        == compiled(text).header.digest
    )
