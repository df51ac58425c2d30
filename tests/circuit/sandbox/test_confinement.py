import os
import socket
import subprocess
import sys

import pytest

from bondchain.circuit.options import CompileLimits, CompileOptions
from bondchain.circuit.sandbox.confinement import landlock_version
from bondchain.circuit.sandbox.parent import compile_file
from bondchain.errors import BadInput
from tests.circuit.programs import QASM2, QASM3, compiled

pytestmark = pytest.mark.skipif(not landlock_version(), reason="this kernel has no Landlock")


@pytest.fixture
def upload(tmp_path):
    (tmp_path / "secret").write_text(QASM2)
    (tmp_path / "upload").mkdir()
    return tmp_path / "upload"


def test_a_confined_child_compiles_its_own_file_and_reads_no_other(upload):
    limits, text = (
        CompileLimits(folder=bytes(upload)),
        QASM3 + "for int i in [0:3] { ctrl @ rx(i) q[0], q[1]; }",
    )
    (upload / "own").write_text(text)
    assert compile_file(upload / "own", upload / "out", CompileOptions(), limits) == compiled(text).header
    with pytest.raises(BadInput, match="Permission denied"):
        compile_file(upload.parent / "secret", upload / "out", CompileOptions(), limits)


@pytest.mark.parametrize(
    ("deed", "from_version"),
    [
        ("open('../secret')", 1),
        ("open('../new', 'w')", 1),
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
        ("os.memfd_create('unlimited')", 1),
    ],
)
def test_a_child_that_was_taken_over_reaches_nothing(upload, deed, from_version):
    if landlock_version() < from_version:
        pytest.skip("this kernel's Landlock is too old for that")
    with socket.create_server(("127.0.0.1", 0)) as door:
        script = (
            "import os, pathlib, socket, sys\nfrom bondchain.circuit.sandbox.confinement import confine_to\n"
            f"port = {door.getsockname()[1]}\nconfine_to(pathlib.Path.cwd())\nprint('confined')\n{deed}"
        )
        command, environment = [sys.executable, "-Pc", script], os.environ | {"PYTHONPATH": ""}
        done = subprocess.run(command, cwd=upload, env=environment, capture_output=True, text=True)
    assert done.stdout == "confined\n"
    assert "PermissionError" in done.stderr or "cross-device link" in done.stderr


@pytest.mark.parametrize("path", ["../secret", "../library/module.py"])
@pytest.mark.parametrize("access", ["os.O_RDONLY", "os.O_ACCMODE"])
def test_nor_can_it_empty_a_file_by_opening_it_where_landlock_does_not_know_truncation(upload, path, access):
    (library := upload.parent / "library").mkdir()
    (library / "module.py").write_text(QASM2)
    script = (
        "import os, pathlib\nfrom bondchain.circuit.sandbox import confinement\n"
        "confinement.landlock_version = lambda: 1\nconfinement.confine_to(pathlib.Path.cwd())\n"
        "open('own', 'w').close(), open('own', 'w+').close(), open('own').close()\n"
        f"print('confined')\nos.open({path!r}, {access} | os.O_TRUNC)"
    )
    command, environment = [sys.executable, "-Pc", script], os.environ | {"PYTHONPATH": str(library)}
    done = subprocess.run(command, cwd=upload, env=environment, capture_output=True, text=True)
    assert done.stdout == "confined\n" and (upload / path).read_text() == QASM2
