"""A cluster of fixed machines on one host. Each machine has a network namespace and a disk of its own."""

import http.client
import json
import os
import signal
import ssl
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

import psutil

from tests.open_bugs.scenes import CONTROL, FOLDER, verdict, within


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
        FOLDER.rmdir()
        os.execvpe("unshare", command, os.environ | {"SCENE_IS_PRIVATE": "1", "PATH": path})


def sh(command, machine="", text=""):
    inside = ["nsenter", f"--net=/run/netns/{machine}"] if machine else []
    done = subprocess.run([*inside, *command.split()], input=text, capture_output=True, text=True)
    if done.returncode:
        raise RuntimeError(f"{command}: {done.stderr}")
    return done.stdout


def need(value, what):
    if not value:
        raise RuntimeError(what)
    return value


class Cluster:
    """`workers` gives each machine's nodes and threads. Each disk is a tmpfs."""

    def __init__(self, folder, workers, coordinators=3, grace_s=3):
        assert "SCENE_IS_PRIVATE" in os.environ
        self.folder, self.config = folder, folder / "cluster.toml"
        self.workers, self.coordinators = list(workers), [f"c{i}" for i in range(coordinators)]
        self.hosts, self.running, self.last = {}, {}, "c0"
        for command in (
            "mount -t tmpfs none /run",
            "ip link set lo up",
            "ip link add switch up type bridge",
            "ip address add 192.0.2.254/24 dev switch",
        ):
            sh(command)
        text = f'store = "{"etcd" if coordinators > 1 else "sqlite"}"\ngrace_s = {grace_s}\n'
        text += "[defaults]\nfirst_node_port = 7500\n"
        for name in [*self.coordinators, *workers]:
            host = self.hosts[name] = f"192.0.2.{len(self.hosts) + 1}"
            sh(f"ip netns add {name}")
            sh(f"ip link add to-{name} up master switch type veth peer name eth0 netns {name}")
            sh("ip -batch -", name, f"link set lo up\nlink set eth0 up\naddress add {host}/24 dev eth0\n")
            self.disk(name).mkdir(parents=True)
            sh(f"mount -t tmpfs -o size=2000m,mode=700 none {self.disk(name)}")
            nodes, threads = workers.get(name, (0, 1))
            text += f'[[machines]]\nname = "{name}"\nhost = "{host}"\ndata_dir = "{self.disk(name)}/files"\n'
            text += f"nodes = {nodes}\nthreads = {threads}\n"
        for name in self.coordinators:
            text += f'[[coordinators]]\nname = "{name}"\ndata_dir = "{self.disk(name)}/store"\n'
        self.config.write_text(text)
        need(self.cli("keys").returncode == 0, "no keys")
        self.token = (folder / "keys/operator.token").read_text().strip()
        self.tls = ssl.create_default_context(cafile=folder / "keys/ca.crt")

    def disk(self, name):
        return self.folder / "disks" / name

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
        return within(30, lambda: self.get(f"/runs/{run}/history", 10)) or []

    def up(self):
        self.start(*self.hosts)
        need(
            within(90, lambda: sum(each["reachable"] for each in self.get("/machines")) == len(self.hosts)),
            "the cluster did not start",
        )
        return self

    def start(self, *names, options=(), **environment):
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
                        env=os.environ | environment,
                    )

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


def play(scene, **settings):
    """`scene(cluster, is_control)` returns its last line. Every process and mount ends with the script."""
    go_private()
    cluster = Cluster(FOLDER, **settings)
    try:
        kind, _, words = scene(cluster, CONTROL).partition(": ")
    finally:
        cluster.kill(*cluster.hosts)
        for name in cluster.hosts:
            sh(f"umount --lazy {cluster.disk(name)}")
    verdict(kind == "BUG", words)
