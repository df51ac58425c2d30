"""A cluster of fixed machines on one host. Each machine has a network namespace and a disk of its own."""

# ruff: noqa: E501

import fcntl
import http.client
import json
import os
import shutil
import signal
import ssl
import struct
import subprocess
import sys
import tempfile
import time
import traceback
from contextlib import suppress
from pathlib import Path

import psutil


def go_private():
    """Start again in namespaces of our own, so that no fault reaches the host and all ends with us."""
    if "SCENE_IS_PRIVATE" not in os.environ:
        path = f"{Path(sys.executable).parent}:{os.environ['PATH']}:/usr/sbin:/sbin"
        command = [
            "unshare",
            *["--map-root-user"] * (os.geteuid() != 0),
            "--net",
            "--mount",
            "--pid",
            "--mount-proc",
            "--kill-child",
        ]
        command += ["sh", "-c", '"$@"; exit $?', "sh", sys.executable, *sys.orig_argv[1:]]
        os.execvpe("unshare", command, os.environ | {"SCENE_IS_PRIVATE": "1", "PATH": path})


def sh(command, machine="", text=""):
    inside = ["nsenter", f"--net=/run/netns/{machine}"] if machine else []
    done = subprocess.run([*inside, *command.split()], input=text, capture_output=True, text=True)
    if done.returncode:
        raise RuntimeError(f"{command}: {done.stderr}")
    return done.stdout


def wait_for(look, within_s, every_s=0.1):
    deadline = time.monotonic() + within_s
    while not (found := look()) and time.monotonic() < deadline:
        time.sleep(every_s)
    return found


def need(value, what):
    if not value:
        raise RuntimeError(what)
    return value


def head(n):
    return f'OPENQASM 2.0;\ninclude "qelib1.inc";\nqreg q[{n}];\n'


def brick(rng, first, stop, depth, angle=1.2):
    """Gates as (name, angle, qubits)."""
    gates = []
    for layer in range(depth):
        for i in range(first + layer % 2, stop - 1, 2):
            for q in i, i + 1:
                gates += [("rx", rng.uniform(0, 3), (q,)), ("rz", rng.uniform(0, 3), (q,))]
            gates += [
                ("rzz", angle * rng.uniform(0.7, 1.3), (i, i + 1)),
                ("rxx", angle * rng.uniform(0.7, 1.3), (i, i + 1)),
            ]
    return gates


def text(gates, sign=1):
    return "".join(f"{g}({sign * a!r}) {','.join(f'q[{q}]' for q in qs)};\n" for g, a, qs in gates[::sign])


class Cluster:
    """`workers` gives each machine's nodes and threads. Disks are tmpfs, or with `ext4` images, which can lose power."""

    def __init__(self, folder, workers, coordinators=3, grace_s=3, ext4=False, disk_mb=2000, top=""):
        assert "SCENE_IS_PRIVATE" in os.environ
        self.folder, self.config, self.ext4, self.disk_mb = folder, folder / "cluster.toml", ext4, disk_mb
        self.workers, self.coordinators = list(workers), [f"c{i}" for i in range(coordinators)]
        self.hosts, self.running, self.cuts, self.last = {}, {}, 0, "c0"
        for command in (
            "mount -t tmpfs none /run",
            "ip link set lo up",
            "ip link add switch up type bridge",
            "ip address add 192.0.2.254/24 dev switch",
        ):
            sh(command)
        text = f'store = "{"etcd" if coordinators > 1 else "sqlite"}"\ngrace_s = {grace_s}\n{top}\n[defaults]\nfirst_node_port = 7500\n'
        for name in [*self.coordinators, *workers]:
            host = self.hosts[name] = f"192.0.2.{len(self.hosts) + 1}"
            sh(f"ip netns add {name}")
            sh(f"ip link add to-{name} up master switch type veth peer name eth0 netns {name}")
            sh("ip -batch -", name, f"link set lo up\nlink set eth0 up\naddress add {host}/24 dev eth0\n")
            self.disk(name).mkdir(parents=True)
            if ext4:
                sh(f"mkfs.ext4 -q -m0 -J size=8 -N 20000 {folder}/{name}.img {disk_mb}M")
            self.mount(name)
            nodes, threads = workers.get(name, (0, 1))
            text += f'[[machines]]\nname = "{name}"\nhost = "{host}"\ndata_dir = "{self.disk(name)}/files"\nnodes = {nodes}\nthreads = {threads}\n'
        for name in self.coordinators:
            text += f'[[coordinators]]\nname = "{name}"\ndata_dir = "{self.disk(name)}/store"\n'
        self.config.write_text(text)
        need(self.cli("keys").returncode == 0, "no keys")
        self.token = (folder / "keys/operator.token").read_text().strip()
        self.tls = ssl.create_default_context(cafile=folder / "keys/ca.crt")

    def disk(self, name):
        return self.folder / "disks" / name

    def mount(self, name):
        if self.ext4:
            sh(f"mount -o loop,discard,commit=60,noauto_da_alloc {self.folder}/{name}.img {self.disk(name)}")
        else:
            sh(f"mount -t tmpfs -o size={self.disk_mb}m,mode=700 none {self.disk(name)}")

    def cli(self, *words, timeout=300):
        return subprocess.run(
            ["bondchain", *map(str, words), f"--config={self.config}"],
            capture_output=True,
            text=True,
            timeout=timeout,
        )

    def submit(self, *words):
        done = self.cli("submit", *words)
        need(done.returncode == 0, f"submit: {done.stderr}")
        return done.stdout.split()[0]

    def call(self, path, method="GET", body=None, timeout=2, to=None):
        """The first answer that is no 503, as (code, body). The code is 0 if there is none."""
        for name in [to] if to else sorted(self.coordinators, key=lambda each: each != self.last):
            connection = http.client.HTTPSConnection(
                self.hosts[name], 7401, timeout=min(timeout, 1), context=self.tls
            )
            try:
                connection.connect()
                connection.sock.settimeout(timeout)
                connection.request(
                    method,
                    path,
                    body and json.dumps(body),
                    {"Authorization": f"Bearer {self.token}", "Content-Type": "application/json"},
                )
                answer = connection.getresponse()
                data = answer.read()
                if answer.status != 503:
                    self.last = self.last if to else name
                    lines = path.endswith("history") and answer.status == 200
                    return answer.status, [
                        json.loads(line) for line in data.splitlines()
                    ] if lines else json.loads(data or "null")
            except (OSError, http.client.HTTPException, ValueError):
                pass
            finally:
                connection.close()
        return 0, None

    def get(self, path, timeout=2):
        code, body = self.call(path, timeout=timeout)
        return body if code == 200 else {}

    def status(self, run):
        return self.get(f"/runs/{run}")

    def history(self, run):
        return wait_for(lambda: self.get(f"/runs/{run}/history", 10), 30) or []

    def leader(self):
        wait_for(lambda: self.call("/queue")[0] == 200, 30)
        return self.last

    def format(self, *names):
        for name in names:
            subprocess.run(["bondchain", "format", self.disk(name) / "files"], capture_output=True)

    def up(self):
        self.format(*self.hosts)
        self.start(*self.hosts)
        need(
            wait_for(lambda: sum(each["reachable"] for each in self.get("/machines")) == len(self.hosts), 90),
            "the cluster did not start",
        )
        return self

    def start(self, *names, options=(), env=None):
        for name in names:
            if name not in self.running:
                role = (
                    ["bondchain", "coordinator", "--name"]
                    if name in self.coordinators
                    else ["nice", "bondchain", "node", "--machine"]
                )
                with (self.folder / f"{name}.log").open("ab") as log:
                    command = [
                        "nsenter",
                        f"--net=/run/netns/{name}",
                        *role,
                        name,
                        f"--config={self.config}",
                        *options,
                    ]
                    self.running[name] = subprocess.Popen(
                        command,
                        stdin=subprocess.DEVNULL,
                        stdout=log,
                        stderr=log,
                        start_new_session=True,
                        env=os.environ | self.environment(name) | (env or {}),
                    )

    def environment(self, name):
        library = self.folder / "sick.so"
        return (
            {"LD_PRELOAD": str(library), "SICK": str(self.folder / f"{name}.sick")}
            if library.exists()
            else {}
        )

    def allow_sick_disks(self):
        """From now on, a machine's syncs take as many milliseconds as its file NAME.sick says. They fail if it says -1, and hang at -2.

        At -3 every change to its disk hangs, and reading goes on, as on a file system that is frozen or whose journal is stuck.
        """
        code = r"""
#include <errno.h>
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int word(void) { char t[16] = {0}; int f = open(getenv("SICK"), O_RDONLY); if (f < 0) return 0; read(f, t, 15); close(f); return atoi(t); }
int fsync(int file) { int ms; while ((ms = word()) <= -2) usleep(100000); if (ms == -1) return errno = EIO, -1; if (ms > 0) usleep(1000 * ms); return syscall(SYS_fsync, file); }
static void change(const char *path) { while ((*path != '/' || strstr(path, "/disks/")) && word() == -3) usleep(100000); }
int mkdir(const char *path, mode_t mode) { change(path); return syscall(SYS_mkdirat, AT_FDCWD, path, mode); }
int unlinkat(int folder, const char *path, int flags) { change(path); return syscall(SYS_unlinkat, folder, path, flags); }
int open64(const char *path, int flags, mode_t mode) { if (flags & O_CREAT) change(path); return syscall(SYS_openat, AT_FDCWD, path, flags, mode); }
"""
        sh(f"cc -shared -fPIC -x c - -o {self.folder}/sick.so", text=code)

    def sicken(self, name, word):
        (sign := self.folder / f"{name}.sick").write_text(str(word))
        return lambda: sign.unlink(missing_ok=True)

    def processes(self, *names):
        spaces, found = {Path(f"/run/netns/{name}").stat().st_ino for name in names}, []
        for pid in psutil.pids():
            with suppress(OSError, psutil.Error):
                if Path(f"/proc/{pid}/ns/net").stat().st_ino in spaces:
                    found.append(psutil.Process(pid))
        return found

    def send(self, number, *names):
        for process in (found := self.processes(*names)):
            with suppress(psutil.Error):
                process.send_signal(number)
        return found

    def kill(self, *names):
        while self.send(signal.SIGSTOP, *names):
            self.send(signal.SIGKILL, *names)
            time.sleep(0.05)
        for name in names:
            if process := self.running.pop(name, None):
                process.wait()

    def _control(self, name, request, value=0):
        handle = os.open(self.disk(name), os.O_RDONLY)
        try:
            device = os.fstat(handle).st_dev
            image = (
                Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/loop/backing_file")
                .read_text()
                .strip()
            )
            assert image == f"{self.folder}/{name}.img", "only our own image may be harmed"
            fcntl.ioctl(handle, request, struct.pack("I", value))
        finally:
            os.close(handle)

    def freeze(self, name):
        """Every write to its image blocks, etcd's too. Always call what it returns, as blocked writers cannot be killed."""
        self._control(name, 0xC0045877)
        return lambda: self._control(name, 0xC0045878)

    def power_cut(self, *names):
        """No packet tells of it, and all that was not synced is lost."""
        self.send(signal.SIGSTOP, *names)
        for name in names:
            sh(f"ip link set to-{name} down")
            if self.ext4:
                self._control(name, 0x8004587D, 2)  # EXT4_IOC_SHUTDOWN, without flushing the journal.
        self.kill(*names)
        for name in names:
            if self.ext4:
                need(
                    wait_for(
                        lambda name=name: (
                            not subprocess.run(["umount", self.disk(name)], capture_output=True).returncode
                        ),
                        20,
                    ),
                    "busy disk",
                )
                self.mount(name)
            subprocess.run(
                ["nsenter", f"--net=/run/netns/{name}", "ss", "-K", "-t", "-a"], capture_output=True
            )

    def power_on(self, *names):
        for name in names:
            sh(f"ip link set to-{name} up")
        self.start(*names)

    def cut(self, senders, receivers, only="", verdict="drop"):
        """Drop packets in one direction. Returns how to mend it."""
        self.cuts += 1
        sources, table = ", ".join(self.hosts[name] for name in senders), f"cut{self.cuts}"
        for name in receivers:
            sh(
                "nft -f -",
                name,
                f"table ip {table} {{\nchain input {{ type filter hook input priority 0; ip saddr {{ {sources} }} {only} {verdict}; }}\n}}\n",
            )
        return lambda: [sh(f"nft delete table ip {table}", name) for name in receivers]

    def fill(self, name, spare=0):
        ballast = self.disk(name) / "ballast"
        if self.ext4:
            subprocess.run(
                ["fallocate", "-l", str(max(1, shutil.disk_usage(self.disk(name)).free - spare)), ballast],
                capture_output=True,
            )
            return lambda: ballast.unlink(missing_ok=True)
        shrink = lambda: (  # noqa: E731
            subprocess.run(
                [
                    "mount",
                    "-o",
                    f"remount,size={shutil.disk_usage(self.disk(name)).used + spare + 4096}",
                    self.disk(name),
                ]
            ).returncode
            == 0
        )
        wait_for(shrink, 5)
        return lambda: sh(f"mount -o remount,size={self.disk_mb}m {self.disk(name)}")

    def down(self):
        self.kill(*self.hosts)
        for name in self.hosts:
            subprocess.run(["umount", "--lazy", self.disk(name)], capture_output=True)
            (self.folder / f"{name}.img").unlink(missing_ok=True)


def play(scene, **settings):
    """`scene(cluster, is_control)` returns its last line."""
    go_private()
    folder, cluster = Path(tempfile.mkdtemp(prefix="scene-")), None
    try:
        cluster = Cluster(folder, **settings)
        verdict = scene(cluster, "--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        verdict = "the scene could not be set"
    finally:
        if cluster:
            cluster.down()
        if "--keep" in sys.argv:
            print(folder)
        else:
            shutil.rmtree(folder, ignore_errors=True)
    print(verdict, flush=True)
    os._exit(1 if verdict.startswith("BUG: ") else 0 if verdict.startswith("ok: ") else 2)
