import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

import grimp
import pytest
from numpy._core._multiarray_umath import __cpu_dispatch__, __cpu_features__

import bondchain
from bondchain.mps.native import kernel
from bondchain.reference.fingerprint import HASHED_FOLDERS, NOT_HASHED, fingerprint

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
    return subprocess.check_output([sys.executable, "-c", code], cwd=tree / "src")


def test_the_python_that_decides_bits_counts_and_its_wording_does_not(tree):
    package = tree / "src/bondchain"
    before = fingerprint_of(tree)
    assert before.decode().strip() == fingerprint()
    request = package / "readout/request.py"
    request.write_text(request.read_text().replace("rename one of them.", "give one of them another name."))
    append(package / "readout/environment.py", "# A remark.\n")
    append(package / "reference/export.py", "UNUSED = 1\n")
    append(package / "mps/cost.py", "UNUSED = 1\n")
    assert fingerprint_of(tree) == before

    (new_file := package / "readout/new.py").write_text("STRETCH_SITES = 16\n")
    added = fingerprint_of(tree)
    new_file.write_text("STRETCH_SITES = 8\n")
    assert len({before, added, fingerprint_of(tree)}) == 3


def test_the_passes_that_compile_a_sweeps_points_count_and_the_readers_do_not(tree):
    circuit, prints = tree / "src/bondchain/circuit", [fingerprint_of(tree)]
    append(circuit / "readers/__init__.py", "UNUSED = 1\n")
    assert fingerprint_of(tree) == prints[0]
    for name, line in (
        ("shape.py", "UNUSED = 1\n"),
        ("chain/routing.py", "UNUSED = 1\n"),
        ("_loops.c", "int unused;\n"),
    ):
        append(circuit / name, line)
        prints.append(fingerprint_of(tree))
    assert len(set(prints)) == 4


@pytest.mark.skipif(not AVX512_FEATURES, reason="NumPy uses no AVX-512 here")
def test_numpys_register_width_changes_neither_the_fingerprint_nor_a_reading():
    def output(disabled):
        environment = os.environ | {"NPY_DISABLE_CPU_FEATURES": " ".join(disabled)}
        return subprocess.check_output([sys.executable, "-c", READ_EVERYTHING], cwd=ROOT, env=environment)

    assert output(AVX512_FEATURES) == output([])


def test_the_reference_imports_no_arithmetic_that_is_not_hashed():
    """If it must, move that code into one of the hashed folders."""
    graph = grimp.build_graph("bondchain", cache_dir=None)
    modules = graph.find_upstream_modules("bondchain.reference.loop")
    files = {module.removeprefix("bondchain.").replace(".", "/") + ".py" for module in modules}
    assert files & NOT_HASHED <= {
        "mps/cost.py",
        "mps/memory.py",
        "results/assembly.py",
        "results/result.py",
        "results/tables.py",
    }
    outside = {name for name in files if name.removesuffix(".py").split("/")[0] not in HASHED_FOLDERS}
    assert outside <= {
        "errors.py",
        "system/claims.py",
        "system/files.py",
        "system/memory.py",
        "system/parser_race.py",
    }
