import json
import os
import socket
import subprocess
import sys
from contextlib import suppress

import psutil
import pytest
from qiskit import QuantumCircuit, qpy
from qiskit.circuit.library import PauliEvolutionGate
from qiskit.quantum_info import SparsePauliOp, random_unitary

from bondchain.circuit.options import CompileLimits, CompileOptions
from bondchain.circuit.sandbox.confinement import landlock_version
from bondchain.circuit.sandbox.parent import compile_file
from bondchain.errors import BadInput
from bondchain.launch.one_host import load_config
from bondchain.system import children
from tests.circuit.programs import QASM2, QASM3, compiled
from tests.circuit.sandbox.without_landlock import WITHOUT_EITHER, WITHOUT_LANDLOCK
from tests.command import BONDCHAIN
from tests.etcd_cluster import eventually
from tests.service.clusters import Cluster, bell, submission

needs_landlock = pytest.mark.skipif(not landlock_version(), reason="this kernel has no Landlock")


@pytest.fixture(
    params=[
        pytest.param([], marks=needs_landlock, id="Landlock"),
        pytest.param(WITHOUT_LANDLOCK, id="broker"),
    ]
)
def kernel(request):
    """What to put before a command."""
    return request.param


def confined(kernel, upload, deed, path=""):
    script = (
        "import os, pathlib, socket, sys\nfrom bondchain.circuit.sandbox.confinement import confine_to\n"
        f"confine_to(pathlib.Path.cwd())\nprint('confined')\n{deed}"
    )
    command, environment = [*kernel, sys.executable, "-Pc", script], os.environ | {"PYTHONPATH": str(path)}
    done = subprocess.run(command, cwd=upload, env=environment, capture_output=True, text=True)
    assert done.stdout == "confined\n"
    return done


@pytest.fixture
def upload(tmp_path):
    (tmp_path / "secret").write_text(QASM2)
    (tmp_path / "upload").mkdir()
    (tmp_path / "upload-of-another").touch()
    return tmp_path / "upload"


def test_a_confined_child_compiles_its_own_file_and_reads_no_other(upload):
    limits, text = (
        CompileLimits(folder=bytes(upload)),
        QASM3 + "for int i in [0:3] { ctrl @ rx(i) q[0], q[1]; }",
    )
    (upload / "own").write_text(text)
    written = compile_file(upload / "own", upload / "out", CompileOptions(), limits)
    assert written.header == compiled(text).header
    with pytest.raises(BadInput, match="Permission denied"):
        compile_file(upload.parent / "secret", upload / "out", CompileOptions(), limits)


@pytest.mark.parametrize(
    ("deed", "from_version"),
    [
        ("open('../secret')", 1),
        ("open('../new', 'w')", 1),
        ("open('/proc/self/cwd/../secret')", 1),
        ("open('/proc/self/root' + os.path.abspath('../secret'))", 1),
        ("open('../upload-of-another')", 1),
        ("os.open('../secret', os.O_RDONLY, dir_fd=os.open('.', os.O_RDONLY))", 1),
        ("import ctypes; c = ctypes.CDLL(None); c.fopen(b'../secret', b'r') or open('../secret')", 1),
        ("open(os.__file__, 'r+')", 1),
        ("os.rename('../secret', 'mine')", 1),
        ("open('own', 'w').close(); os.rename('own', '../secret')", 1),
        ("os.unlink('../secret')", 1),
        ("os.mkdir('../folder')", 1),
        ("os.mkfifo('pipe')", 1),
        ("os.listdir('..')", 1),
        ("os.symlink('../secret', 'out')", 1),
        ("os.link('../secret', 'out')", 1),
        ("open(f'/proc/{os.getppid()}/environ')", 1),
        ("os.execv(sys.executable, ['python', '-c', ''])", 1),
        ("os.truncate('../secret', 0)", 3),
        ("socket.create_connection(('127.0.0.1', port))", 4),
        ("os.kill(os.getppid(), 0)", 1),
        ("os.chmod('../secret', 0o644)", 1),
        ("os.chown('../secret', -1, os.getgid())", 1),
        ("os.utime('../secret', (0, 0))", 1),
        ("os.setxattr('../secret', 'user.x', b'')", 1),
        ("socket.socket(socket.AF_UNIX).connect('../bus')", 1),
        ("socket.socket(type=socket.SOCK_DGRAM).sendto(b'', ('127.0.0.1', port))", 1),
        ("import resource; resource.prlimit(os.getppid(), resource.RLIMIT_CORE)", 1),
        ("os.sched_setaffinity(os.getppid(), os.sched_getaffinity(0))", 1),
        ("import fcntl; fcntl.fcntl(os.pipe()[0], fcntl.F_SETOWN, os.getppid())", 1),
        ("import fcntl; fcntl.ioctl(0, 0x5412, b'x')", 1),
        ("os.fork()", 1),
        ("os.posix_spawn(sys.executable, ['python'], {})", 1),
        (  # Some builds of Python lack os.memfd_create.
            "import ctypes; libc = ctypes.CDLL(None, use_errno=True)\n"
            "if libc.memfd_create(b'unlimited', 0) < 0: raise OSError(ctypes.get_errno(), 'refused')",
            1,
        ),
    ],
)
def test_a_child_that_was_taken_over_reaches_nothing(kernel, upload, deed, from_version):
    if not kernel and landlock_version() < from_version:
        pytest.skip("this kernel's Landlock is too old for that")
    with socket.create_server(("127.0.0.1", 0)) as door:
        done = confined(kernel, upload, f"port = {door.getsockname()[1]}\n{deed}")
    assert "PermissionError" in done.stderr or "cross-device link" in done.stderr


@needs_landlock
@pytest.mark.xfail(reason="Landlock alone shuts off only files and TCP", raises=AssertionError, strict=True)
def test_a_child_can_open_no_socket_on_a_host_that_has_no_filter(upload):
    script = (
        "import pathlib, socket\nfrom bondchain.circuit.sandbox import confinement\n"
        "confinement.filter_for_this_process = lambda has_broker: b''\n"
        "confinement.confine_to(pathlib.Path.cwd())\n"
        "try:\n    socket.socket(type=socket.SOCK_DGRAM).close()\n"
        "except PermissionError:\n    print('refused')"
    )
    assert subprocess.check_output([sys.executable, "-Pc", script], cwd=upload, text=True) == "refused\n"


def test_of_a_folder_on_pythons_path_it_reads_only_the_packages(kernel, upload):
    (package := upload.parent / "package").mkdir()
    (package / "__init__.py").touch()
    done = confined(kernel, upload, "import package; open('../secret')", path=upload.parent)
    assert "PermissionError" in done.stderr


def test_it_can_still_import_native_code_and_use_its_folder_from_many_threads(kernel, upload):
    deed = """
import concurrent.futures, psutil, qiskit.qasm3, scipy.linalg, tempfile
def use(number):
    pathlib.Path(f"{number}.part").write_text(str(number))
    os.replace(f"{number}.part", f"{number}")
    assert pathlib.Path(f"{number}").read_text() == str(number)
    os.unlink(f"{number}")
list(concurrent.futures.ThreadPoolExecutor(8).map(use, range(500)))
tempfile.TemporaryFile().close()
assert psutil.Process().memory_info().rss and not os.listdir()
"""
    done = confined(kernel, upload, deed)
    assert done.returncode == 0, done.stderr


def test_no_child_inherits_a_token(monkeypatch):
    monkeypatch.setenv("BONDCHAIN_TOKEN", "secret")
    child = children.start(children.COMPILER)
    try:
        assert "BONDCHAIN_TOKEN" not in eventually(psutil.Process(child.process.pid).environ)
    finally:
        child.kill()


def test_a_cluster_without_landlock_compiles_each_kind_of_upload_and_leaves_no_broker(tmp_path):
    circuit = QuantumCircuit(3)
    circuit.h(0)
    circuit.append(PauliEvolutionGate(SparsePauliOp(["XXI", "IZZ"]), 0.3), range(3))
    circuit.unitary(random_unitary(8, seed=1), range(3))
    with (tmp_path / "wide.qpy").open("wb") as file:
        qpy.dump(circuit, file)
    (tmp_path / "loop.qasm").write_text(QASM3 + "for int i in [0:3] { ctrl @ rx(i) q[0], q[1]; }")
    (tmp_path / "shots.qasm").write_text(QASM3 + "bit b; h q[0]; b = measure q[0]; if (b) x q[1];")
    folder = ["--dir", tmp_path / "cluster"]

    def command(*words):
        return subprocess.run(
            [*WITHOUT_LANDLOCK, BONDCHAIN, *words], check=True, capture_output=True, text=True
        )

    def digest(*words):
        command(*words, "--out", tmp_path / "result.json")
        result = json.loads((tmp_path / "result.json").read_text())
        return result["state_digest"], result.get("outcomes")

    command("cluster", "up", "--nodes", "1", *folder)
    try:
        for name, *more in ["wide.qpy"], ["loop.qasm"], ["shots.qasm", "--shots", "50", "--seed", "1"]:
            job = tmp_path / name, "--max-bond", "4", *more
            run = command("submit", *job, *folder).stdout.strip()
            assert digest("result", run, "--wait", *folder) == digest("reference", *job)
        supervisor = psutil.Process(int((tmp_path / "cluster" / "lock").read_text()))

        def compilers():
            with suppress(psutil.Error):
                family = supervisor.children(recursive=True)
                return [each for each in family if children.COMPILER in each.cmdline()]
            return []

        eventually(lambda: len(found := compilers()) == 1 and not found[0].children())
    finally:
        command("cluster", "down", *folder)


@needs_landlock
@pytest.mark.parametrize("path", ["../secret", "../library/module.py"])
@pytest.mark.parametrize("access", ["os.O_RDONLY", "os.O_ACCMODE"])
def test_a_child_cannot_empty_a_file_by_opening_it_where_landlock_does_not_know_truncation(
    upload, path, access
):
    (library := upload.parent / "library").mkdir()
    (library / "module.py").write_text(QASM2)
    (library / "module-1.dist-info").mkdir()
    script = (
        "import os, pathlib\nfrom bondchain.circuit.sandbox import confinement\n"
        "confinement.landlock_version = lambda: 1\nconfinement.confine_to(pathlib.Path.cwd())\n"
        "open('own', 'w').close(), open('own', 'w+').close(), open('own').close()\n"
        f"print('confined')\nos.open({path!r}, {access} | os.O_TRUNC)"
    )
    command, environment = [sys.executable, "-Pc", script], os.environ | {"PYTHONPATH": str(library)}
    done = subprocess.run(command, cwd=upload, env=environment, capture_output=True, text=True)
    assert done.stdout == "confined\n" and (upload / path).read_text() == QASM2


def test_a_cluster_that_cannot_confine_takes_only_its_owners_uploads(tmp_path):
    def command(*words):
        words = [*WITHOUT_EITHER, BONDCHAIN, *words, "--dir", tmp_path / "cluster"]
        return subprocess.run(words, check=True, capture_output=True, text=True).stdout.strip()

    (dynamic := tmp_path / "shots.qasm").write_text(
        bell(tmp_path).read_text() + "creg c[1]; measure q[0] -> c[0]; if (c == 1) x q[1];"
    )
    command("cluster", "up", "--nodes", "1")
    try:
        command("result", command("submit", dynamic, "--max-bond", "4", "--shots", "50"), "--wait")
        cluster = Cluster(tmp_path, load_config(tmp_path / "cluster"))
        for user in cluster.user(), cluster.user("operator", operator=True):
            with pytest.raises(BadInput, match="neither Landlock nor seccomp"):
                user.client.submit(bell(tmp_path), submission())
    finally:
        command("cluster", "down")


def test_a_worker_that_cannot_confine_itself_runs_no_strangers_member():
    script = (
        "from bondchain.runtime.members import ListedCircuit, Truncation, pool\npool.is_trusted = False\n"
        "pool.run(ListedCircuit('any', None, None, b''), Truncation(2))"
    )
    done = subprocess.run([*WITHOUT_EITHER, sys.executable, "-Pc", script], capture_output=True, text=True)
    assert "neither Landlock nor seccomp" in done.stderr


def test_a_cluster_whose_keys_lie_among_packages_takes_only_its_owners_uploads(kernel, tmp_path):
    (packages := tmp_path / "packages").mkdir()
    (packages / "module-1.dist-info").mkdir()
    environment = os.environ | {"PYTHONPATH": str(packages)}

    def command(*words):
        words = [*kernel, BONDCHAIN, *words, "--dir", packages / "cluster"]
        return subprocess.run(words, env=environment, check=True, capture_output=True, text=True).stdout

    command("cluster", "up", "--nodes", "1")
    try:
        command("result", command("submit", bell(tmp_path), "--max-bond", "4").strip(), "--wait")
        user = Cluster(tmp_path, load_config(packages / "cluster")).user()
        with pytest.raises(BadInput, match="keys among Python's packages"):
            user.client.submit(bell(tmp_path), submission())
    finally:
        command("cluster", "down")


@pytest.mark.parametrize(
    ("keys", "target", "is_refused"),
    [
        ("package/keys", "package/keys", True),
        ("keys", "package/keys", True),
        ("keys", "keys", False),
        ("package/keys", "keys", False),
        (".", ".", False),
    ],
)
def test_a_worker_runs_a_strangers_member_unless_it_can_read_a_key(
    kernel, tmp_path, keys, target, is_refused
):
    """`target` is where the key really lies. Only the package is readable, though Python's path has both."""
    for folder in "package/keys", "keys":
        (tmp_path / folder).mkdir(parents=True)
    (tmp_path / "package/__init__.py").touch()
    (tmp_path / target / "machine-a.pem").touch()
    if keys != target:
        (tmp_path / keys / "machine-a.pem").symlink_to(tmp_path / target / "machine-a.pem")
    script = (
        "from bondchain.runtime.members import ListedCircuit, Truncation, pool\n"
        f"pool.is_trusted, pool.keys_dir = False, {bytes(tmp_path / keys)!r}\n"
        "pool.run(ListedCircuit('any', None, None, b''), Truncation(2))"
    )
    command, environment = (
        [*kernel, sys.executable, "-Pc", script],
        os.environ | {"PYTHONPATH": str(tmp_path)},
    )
    done = subprocess.run(command, env=environment, capture_output=True, text=True)
    assert ("keys among Python's packages" in done.stderr) == is_refused
