import gc
import io
import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from msgspec.structs import replace
from numpy._core._multiarray_umath import __cpu_dispatch__, __cpu_features__

import bondchain
from bondchain.circuit.compiler import compile_circuit
from bondchain.circuit.options import CompileOptions
from bondchain.mps.gate import Truncation
from bondchain.mps.native import kernel
from bondchain.mps.program import Program
from bondchain.readout.request import Request
from bondchain.reference.fingerprint import fingerprint, hashed_files
from bondchain.reference.loop import run_reference
from bondchain.results.arithmetic import Scope, within

PACKAGE = Path(bondchain.__file__).parent
ROOT = Path(__file__).parents[2]
# Runs setup.py without building, and prints the digest that it would compile into the kernel.
DRY_SETUP = (
    "import runpy, sys, unittest.mock as mock;"
    "sys.modules['setuptools'] = fake = mock.Mock();"
    "sys.modules['setuptools.command.build_ext'] = mock.Mock(build_ext=object);"
    "runpy.run_path('setup.py');"
    "print(dict(fake.Extension.call_args.kwargs['define_macros'])['SOURCE_DIGEST'])"
)
AVX512_FEATURES = [name for name in __cpu_dispatch__ if re.search("512|V4", name) and __cpu_features__[name]]
READ_EVERYTHING = """
import numpy as np

from bondchain.readout.step_queue import read
from bondchain.reference.fingerprint import fingerprint, noise
from bondchain.readout.reading import Reader
from bondchain.readout.request import Request
from tests.mps.oracles import program_of, untimed
from tests.mps.pairs import dense_site

bonds, strings = [1, *[12] * 39, 1], tuple(f"{number**4:040b}" for number in range(500))
sites = [dense_site(i, noise(bonds[i], 2, bonds[i + 1], seed=i), np.ones(bonds[i])) for i in range(40)]
request = Request(correlations=("XY",), entropies=True, spectra=(9,), amplitudes=strings, shots=9, seed=1)
print(fingerprint(), untimed(read(Reader(program_of(40, []), request), 0, sites)))
"""


@pytest.fixture
def tree(tmp_path):
    """A copy of the sources to edit."""
    shutil.copytree(PACKAGE, tmp_path / "src/bondchain", ignore=shutil.ignore_patterns("__pycache__"))
    shutil.copy(ROOT / "setup.py", tmp_path)
    return tmp_path


def append(path, text):
    path.write_text(path.read_text() + text)


def test_any_edit_of_the_kernels_code_changes_the_digest_that_is_compiled_in(tree):
    def digest():
        return subprocess.check_output([sys.executable, "-c", DRY_SETUP], cwd=tree, text=True).strip('"\n')

    sources = sorted((tree / "src/bondchain/mps/kernel").rglob("*.[ch]"))
    append(sources[0], "/* A remark. */\n")
    digests = [digest()]
    assert digests == [kernel.source_digest()], "the kernel is older than its sources: run `make dev`"
    for source in sources:
        append(source, "#define BLOCKS_FROM 600\n")
        digests.append(digest())
    assert len(set(digests)) == len(sources) + 1


def test_the_kernels_digest_and_the_libraries_versions_count(monkeypatch):
    prints = {fingerprint()}
    monkeypatch.setattr(kernel, "source_digest", lambda: "another")
    prints.add(fingerprint())
    monkeypatch.setattr("numpy.__version__", "99")
    prints.add(fingerprint())
    assert len(prints) == 3


def fingerprint_of(tree):
    code = "from bondchain.reference.fingerprint import fingerprint; print(fingerprint())"
    return subprocess.check_output([sys.executable, "-c", code], cwd=tree / "src", text=True).strip()


def test_a_file_counts_only_for_the_jobs_that_run_it(tree):
    before = fingerprint_of(tree)
    assert before == fingerprint()
    for name, scope in {
        "mps/gate.py": Scope.GATES,
        "mps/dynamic/drawing.py": Scope.GATES,
        "readout/plan.py": Scope.GATES,
        "reference/loop.py": Scope.GATES,
        "results/error_bars.py": Scope.RESULTS,
        "circuit/chain/routing.py": Scope.COMPILER,
        "circuit/chain/_annealing.c": Scope.COMPILER,
        "circuit/readers/qasm.py": None,
        "protocol/files.py": None,
    }.items():
        append(tree / "src/bondchain" / name, "UNUSED = 1\n")
        now = fingerprint_of(tree)
        assert next((each for each in Scope if within(each, now) != within(each, before)), None) is scope, (
            name
        )
        before = now


@pytest.mark.skipif(not AVX512_FEATURES, reason="NumPy uses no AVX-512 here")
def test_numpys_register_width_changes_neither_the_fingerprint_nor_a_reading():
    def output(disabled):
        environment = os.environ | {"NPY_DISABLE_CPU_FEATURES": " ".join(disabled)}
        return subprocess.check_output([sys.executable, "-c", READ_EVERYTHING], cwd=ROOT, env=environment)

    assert output(AVX512_FEATURES) == output([])


def test_whatever_a_run_calls_is_hashed_or_said_to_decide_no_bit(tmp_path):
    """A plain run's result is put together from its points whenever it is fetched, so results/ may be."""
    chain = "".join(f"rx(0.{q + 1}) q[{q}]; rzz(0.7) q[{q}],q[{q + 1}];" for q in range(39)) * 4
    symmetric = "h q; " + "".join(f"rzz(0.7) q[{q}],q[{q + 1}]; rx(0.4) q[{q}];" for q in range(39)) * 9
    request = Request(("X0 Y9 Z30",), ("XY 0-9",), amplitudes=("0" * 40,), shots=3, seed=1, every_layers=39)
    jobs = [
        (chain, replace(request, entropies=True, spectra=(9,), probes=True)),
        (symmetric + "cx q[0],q[9];", replace(request, every_layers=None, exact_readout=True)),
        (
            chain + "measure q[3] -> c[0]; if(c==1) x q[8]; reset q[3]; cx q[3],q[4];",
            Request(shots=1, seed=1),
        ),
    ]
    called = set()

    def note(frame, event, _):
        if event == "call" and frame.f_code.co_filename.startswith(str(PACKAGE)):
            called.add(str(Path(frame.f_code.co_filename).relative_to(PACKAGE)))

    for text, request in jobs:
        (source := tmp_path / "c.qasm").write_text(
            f'OPENQASM 2.0; include "qelib1.inc"; qreg q[40]; creg c[1]; {text}'
        )
        compile_circuit(source, tmp_path / "program", CompileOptions.to_read(request, False, max_bond=40))
        data = io.BytesIO((tmp_path / "program").read_bytes())
        gc.disable()  # Or the finalisers of earlier tests' garbage would pass for calls of the run.
        sys.setprofile(note)
        try:
            run_reference(Program(data), Truncation(40), request)
        finally:
            sys.setprofile(None)
            gc.enable()
    assert len(called) > 20
    others = called.difference(hashed_files(Scope.GATES))
    assert [name for name in others if not name.startswith(("errors.py", "system/", "results/"))] == []
