"""Real clusters for the scripts, driven by the operator's commands, and some faults for them."""

import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
from contextlib import contextmanager, suppress

from tests.disks import format_disk
from tests.open_bugs.scenes import BONDCHAIN, FOLDER, call, must, no_scene, said, wait_for


class Reachable:
    """Calls as the operator. `where` is the option that names the cluster."""

    def call(self, *arguments, **options):
        return call(*arguments, *self.where, **options)

    def history(self, run):
        return [json.loads(line) for line in self.must("history", run).splitlines()]

    def must(self, *arguments, **options):
        return must(*arguments, *self.where, **options)

    def json(self, *arguments, **options):
        done = self.call(*arguments, "--json", **options)
        return json.loads(done.stdout) if done.returncode == 0 else None

    def status(self, run):
        return self.json("status", run) or {}

    def machines(self):
        return {each["name"]: each for each in self.json("machine", "list") or ()}

    def result(self, run, *arguments, timeout=60):
        """The result as JSON, or else what the command said."""
        out = self.folder / "out.json"
        done = self.call("result", run, "--out", out, *arguments, timeout=timeout)
        return json.loads(out.read_text()) if done.returncode == 0 else said(done)

    def finish(self, path, *arguments, timeout=120):
        run = self.must("submit", path, *arguments)
        if isinstance(result := self.result(run, "--wait", timeout=timeout), str):
            no_scene(result)
        return run, result

    def saved_gate(self, run):
        return self.status(run).get("saved_gate_index") or 0

    def save_more(self, run, count):
        """Wait for so many more checkpoints."""
        goal = self.status(run).get("checkpoint_count", 0) + count
        wait_for("checkpoints", lambda: self.status(run).get("checkpoint_count", 0) >= goal)

    def suspend(self, run):
        """Returns the gate that is saved."""
        self.must("suspend", run)
        wait_for(
            "the suspension", lambda: (now := self.status(run)).get("state") == "paused" and not now["nodes"]
        )
        return self.saved_gate(run)

    def disk(self, machine):
        return self.disks / machine


class OneHost(Reachable):
    """It is up for the length of a `with` block."""

    def __init__(self, folder, *options):
        self.folder, self.options, self.dir = folder, options, folder / "cluster"
        self.where, self.disks = ("--dir", self.dir), self.dir / "machines"

    def up(self):
        self.url = self.must("cluster", "up", "--threads", 1, *self.options)

    def down(self):
        self.call("cluster", "down")

    def __enter__(self):
        self.up()
        return self

    def __exit__(self, *_):
        self.down()


class Fixed(Reachable):
    """Fixed machines, each at a loopback address of its own. The coordinators are head1, head2 and so on."""

    def __init__(self, folder, workers, coordinators=1):
        draw = random.SystemRandom()
        self.folder, self.groups, self.workers = folder, {}, list(workers)
        self.heads = [f"head{k + 1}" for k in range(coordinators)]
        net, self.port = f"127.{draw.randrange(1, 255)}.{draw.randrange(255)}", draw.randrange(10000, 30000)
        self.hosts = {name: f"{net}.{k + 1}" for k, name in enumerate(self.heads + self.workers)}
        self.config, self.disks = folder / "cluster.toml", folder / "data"
        self.where = "--config", self.config
        lines = [f'store = "{"etcd" if coordinators > 1 else "sqlite"}"', "grace_s = 3"]
        lines += ["[defaults]", "threads = 1", f"first_node_port = {self.port + 10}"]
        names = "port", "api_port", "etcd_client_port", "etcd_peer_port", "etcd_guard_port"
        for head in self.heads:
            lines += ["[[coordinators]]", f'name = "{head}"', f'host = "{self.hosts[head]}"']
            lines += [f"{name} = {self.port + at}" for at, name in enumerate(names)]
        lines += [f'[[machines]]\nname = "{name}"\nhost = "{host}"' for name, host in self.hosts.items()]
        self.config.write_text("\n".join(lines) + "\n")
        self.must("keys")
        for name in self.hosts:
            format_disk(self.disk(name))

    def start(self, *names, options=()):
        for name in names:
            role = ["coordinator", "--name", name] if name in self.heads else ["node", "--machine", name]
            with (self.folder / f"{name}.log").open("ab") as log:
                command = [BONDCHAIN, *role, *map(str, (*self.where, *options))]
                self.groups[name] = subprocess.Popen(command, stdout=log, stderr=log, start_new_session=True)

    def up(self, *names):
        """Start these, or all, and wait until the leader hears them."""
        self.start(*(names := names or list(self.hosts)))
        self.wait_until_heard(*names)

    def wait_until_heard(self, *names):
        def are_heard():
            listed = self.machines()
            return all(listed.get(name, {}).get("reachable") for name in names)

        wait_for("the machines to start", are_heard)

    def give_notice(self, *names):
        """SIGTERM, as from systemd. Returns the seconds until the last has ended by itself."""
        began = time.monotonic()
        for name in names:
            self.groups[name].terminate()
        for name in names:
            self.groups[name].wait(120)
        took = time.monotonic() - began
        self.kill(*names)
        return took

    def down(self):
        """The nodes first, and then the coordinators."""
        for names in self.workers, self.heads:
            self.give_notice(*(name for name in names if name in self.groups))

    def kill(self, *names):
        groups = [self.groups.pop(name) for name in names]
        for group in groups:
            with suppress(ProcessLookupError):
                os.killpg(group.pid, signal.SIGKILL)
        for group in groups:
            group.wait()
        time.sleep(0.3)

    def copy_head(self, name):
        """A plain copy of the disk of head1, which must be stopped: its store and its data folder."""
        for each in "coordinator-head1", "head1":
            shutil.copytree(self.disk(each), self.folder / name / each)

    def put_head_back(self, name):
        for each in "coordinator-head1", "head1":
            shutil.rmtree(self.disk(each))
            shutil.copytree(self.folder / name / each, self.disk(each))

    def log(self, name):
        return (self.folder / f"{name}.log").read_text(errors="replace")

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.kill(*list(self.groups))


@contextmanager
def small_disk(folder, size):
    """A tmpfs that only this script and its children see. Call `in_own_namespace` first."""
    folder.mkdir(parents=True)
    if subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size},mode=700", "none", folder]).returncode:
        no_scene("cannot mount a tmpfs")
    try:
        yield folder
    finally:
        subprocess.run(["umount", "-l", folder])


def in_own_namespace():
    """Start this script again, in namespaces of its own."""
    if not os.environ.get("IN_OWN_NAMESPACE"):
        if not shutil.which("unshare") or subprocess.run(["unshare", "-rm", "true"]).returncode:
            no_scene("this needs `unshare -rm`")
        os.environ["IN_OWN_NAMESPACE"] = "1"
        FOLDER.rmdir()
        os.execvp("unshare", ["unshare", "-rm", sys.executable, *sys.argv])


def as_user(server, token):
    """The environment of a researcher's commands."""
    return os.environ | {"BONDCHAIN_SERVER": server, "BONDCHAIN_TOKEN": token}


def relay(address, target, on_request=lambda data: None):
    """Pass TCP on, as a tunnel does. Where `on_request` returns a function, that is called in place of "
    "the answer."""
    listener = socket.create_server(address)

    def pump(source, sink, instead, is_request):
        with suppress(OSError):
            while data := source.recv(65536):
                if is_request:
                    instead += filter(None, [on_request(data)])
                elif instead:
                    instead[0]()
                    break
                sink.sendall(data)
        for each in source, sink:
            with suppress(OSError):
                each.shutdown(socket.SHUT_RDWR)

    def serve():
        while True:
            near, instead = listener.accept()[0], []
            with suppress(OSError):
                far = socket.create_connection(target())
                for ends in (near, far, instead, True), (far, near, instead, False):
                    threading.Thread(target=pump, args=ends, daemon=True).start()

    threading.Thread(target=serve, daemon=True).start()
    return listener.getsockname()


@contextmanager
def served():
    """A cluster that commands and `bondchain.run` use, as a researcher."""
    with OneHost(FOLDER, "--machines", 2, "--nodes", 2) as cluster:
        os.environ.update(as_user(cluster.url, cluster.must("token", "create", "ada")))
        yield cluster
