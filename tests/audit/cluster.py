"""A cluster as an operator would make it. Each machine has a network namespace and a disk of its own.

After `go_private`, nothing here touches the host's network or mounts, and all ends with the caller.
"""

import importlib.util
import os
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import psutil

from tests.audit.jobs import BONDCHAIN
from tests.audit.record import Record

GRACE_S, DISK_BYTES = 3, 2**30
COORDINATORS = ["c0", "c1", "c2"]
RESEARCHERS, SIDE_DOOR = "192.0.2.254", "192.0.2.253"  # The addresses from which clients call.
WORKERS = {"m0": (1, 2), "m1": (2, 1), "m2": (1, 1), "m3": (1, 2)}  # Nodes, and the threads of each.
ANY_WORKER = "any-worker"  # Its altered code is that of each machine, also a later one, with none of its own.
RACKS = {"a": ["c0", "m0", "m1"], "b": ["c1", "m2", "s*"], "c": ["c2", "m3", "odd"]}

# A machine's fsync is slow, hangs or fails, while a file says so.
SICK_DISK = r"""
#include <errno.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int file) {
    if (!access(getenv("AUDIT_SLOW"), F_OK)) usleep(600000);
    while (!access(getenv("AUDIT_HUNG"), F_OK)) usleep(100000);
    if (!access(getenv("AUDIT_FAILING"), F_OK)) return errno = EIO, -1;
    return syscall(SYS_fsync, file);
}
"""


def go_private() -> None:
    """Start this program again in namespaces of its own. The shell is process 1 there, and buries orphans."""
    if "AUDIT_IS_PRIVATE" not in os.environ:
        path = f"{Path(sys.executable).parent}:{os.environ['PATH']}:/usr/sbin:/sbin"
        settings = {
            "AUDIT_IS_PRIVATE": "1",
            "PATH": path,
            "OMP_NUM_THREADS": "1",
            "OPENBLAS_NUM_THREADS": "1",
        }
        spaces = "--net", "--mount", "--pid", "--mount-proc"
        command = ["unshare", "--map-root-user", *spaces, "--kill-child", "sh", "-c"]
        command += ['"$@"; exit $?', "sh", sys.executable, *sys.orig_argv[1:]]
        os.execvpe(command[0], command, os.environ | settings)


def sh(command: str, machine: str = "", text: str = "") -> str:
    inside = ["nsenter", f"--net=/run/netns/{machine}"] if machine else []
    return subprocess.run(
        [*inside, *command.split()], input=text, capture_output=True, text=True, check=True
    ).stdout


def wait_for(look: Callable[[], object], within_s: float, every_s: float = 0.2):
    """What `look` finds, or its last nothing."""
    deadline_s = time.monotonic() + within_s
    while not (found := look()) and time.monotonic() < deadline_s:
        time.sleep(every_s)
    return found


def is_alive(process: psutil.Process) -> bool:
    with suppress(psutil.Error):
        return process.is_running() and (
            process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1
        )
    return False


def send(number: int, processes: Iterable[psutil.Process]) -> None:
    for process in processes:
        with suppress(psutil.Error):
            process.send_signal(number)


class Cluster:
    def __init__(self, folder: Path, record: Record, has_racks: bool) -> None:
        self.folder, self.record, self.config = folder, record, folder / "cluster.toml"
        self.workers, self.hosts = list(WORKERS), dict[str, str]()
        self.wiped, self._blank = set[str](), set[str]()
        self._running, self._cut_count = dict[str, subprocess.Popen](), 0
        for command in "mount -t tmpfs none /run", "ip link set lo up", "ip link add switch up type bridge":
            sh(command)
        for address in RESEARCHERS, SIDE_DOOR:  # No cut is of these, so clients meet old leaders.
            sh(f"ip address add {address}/24 dev switch")
        self.is_open, self.opened_at = threading.Event(), 0.0
        self.is_open.set()
        sh(f"cc -shared -fPIC -x c - -o {folder}/sick_disk.so", text=SICK_DISK)
        text = f'store = "etcd"\ngrace_s = {GRACE_S}\n[defaults]\nfirst_node_port = 7500\n'
        for name in [*COORDINATORS, *WORKERS]:
            nodes, threads = WORKERS.get(name, (0, 1))
            text += self._build(name, nodes, threads)
        for name in COORDINATORS:
            text += f'[[coordinators]]\nname = "{name}"\ndata_dir = "{self.disk(name)}/store"\n'
        if has_racks:
            text += "[racks]\n" + "".join(f"{rack} = {names}\n" for rack, names in RACKS.items())
        self.config.write_text(text)
        self.bondchain("keys")
        self.ca, self.token = folder / "keys/ca.crt", (folder / "keys/operator.token").read_text().strip()
        record.add("cluster", racks=RACKS if has_racks else {}, grace_s=GRACE_S)

    def _build(self, name: str, nodes: int, threads: int) -> str:
        """Returns the machine's entry in the cluster's file."""
        host = self.hosts[name] = f"192.0.2.{len(self.hosts) + 1}"
        sh(f"ip netns add {name}")
        sh(f"ip link add to-{name} up master switch type veth peer name eth0 netns {name}")
        sh("ip -batch -", name, f"link set lo up\nlink set eth0 up\naddress add {host}/24 dev eth0\n")
        return self._give_disk(name, nodes, threads)

    def _give_disk(self, name: str, nodes: int, threads: int) -> str:
        host = self.hosts[name]
        self.disk(name).mkdir(parents=True)
        sh(f"mount -t tmpfs -o size={DISK_BYTES},mode=700 none {self.disk(name)}")
        self._format(name)
        entry = f'[[machines]]\nname = "{name}"\nhost = "{host}"\ndata_dir = "{self.files(name)}"\n'
        return entry + f"nodes = {nodes}\nthreads = {threads}\n"

    def add_machine(self, name: str, threads: int, is_guest: bool = False) -> None:
        """As under "Grow" in docs/operating/machines.md: only the new machine's file has its entry."""
        own = self.folder / f"{name}.toml"
        own.write_text(self.config.read_text() + self._build(name, 1, threads) + "guest = true\n" * is_guest)
        subprocess.run([*BONDCHAIN, "keys", f"--config={own}"], check=True, capture_output=True)

    def add_twin(self, name: str) -> str:
        """Another host, with an empty disk, under this machine's name and key. Returns our name for it."""
        twin, own = f"{name}.{len(self.hosts)}", self.folder / f"{name}.toml"
        self._build(twin, 0, 1)
        text = (
            (own if own.exists() else self.config)
            .read_text()
            .replace(str(self.files(name)), str(self.files(twin)))
        )
        (self.folder / f"{twin}.toml").write_text(
            text.replace(f'"{self.hosts[name]}"', f'"{self.hosts[twin]}"')
        )
        return twin

    def add_second_name(self, machine: str, name: str) -> None:
        """It has a folder, a key and ports of its own on that machine's host. `kill` of either ends both."""
        (space := Path(f"/run/netns/{name}")).touch()
        sh(f"mount --bind /run/netns/{machine} {space}")
        self.hosts[name] = self.hosts[machine]
        entry = self._give_disk(name, 1, 1) + "first_node_port = 7550\n"
        (own := self.folder / f"{name}.toml").write_text(self.config.read_text() + entry)
        subprocess.run([*BONDCHAIN, "keys", f"--config={own}"], check=True, capture_output=True)

    def alter_code(self, machine: str, module: str, addition: str) -> None:
        """From its next start on, the machine runs a copy of the package in which this module is longer."""
        package = Path(importlib.util.find_spec("bondchain").origin).parent
        copy = shutil.copytree(package, self.folder / f"{machine}.code" / "bondchain", dirs_exist_ok=True)
        with (copy / module).open("a") as file:
            file.write(f"\n{addition}\n")

    def bondchain(self, *words: str, on: str = "") -> subprocess.CompletedProcess:
        """As the operator, at their own computer or on that machine."""
        command = [
            *["nsenter", f"--net=/run/netns/{on}"] * bool(on),
            *BONDCHAIN,
            *words,
            f"--config={self.config}",
        ]
        return subprocess.run(command, capture_output=True, text=True, timeout=300)

    # Processes.

    def start(self, *machines: str, address_bytes: int = 0) -> None:
        for name in (name for name in machines if name not in self._running):
            role = ["coordinator", "--name"] if name in COORDINATORS else ["node", "--machine"]
            own = self.folder / f"{name}.toml"
            niceness = ["nice"] * (name not in COORDINATORS)  # The audit itself must not be starved.
            command = [
                *niceness,
                *["prlimit", f"--as={address_bytes}"] * bool(address_bytes),
                *BONDCHAIN,
                *role,
                name.partition(".")[0],
                f"--config={own if own.exists() else self.config}",
            ]
            environment = {"LD_PRELOAD": str(self.folder / "sick_disk.so")}
            environment |= {
                f"AUDIT_{how.upper()}": str(self.sign(name, how)) for how in ("slow", "hung", "failing")
            }
            for whose in [name] if name in COORDINATORS else [ANY_WORKER, name]:
                if (code := self.folder / f"{whose}.code").exists():
                    environment["PYTHONPATH"] = str(code)
            with (self.folder / f"{name}.log").open("ab") as log:
                self._running[name] = subprocess.Popen(
                    ["nsenter", f"--net=/run/netns/{name}", *command],
                    **{"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log, "start_new_session": True},
                    env=os.environ | environment,
                )

    def processes(self, *machines: str) -> list[psutil.Process]:
        """All that live on these machines, whoever their parents are."""
        spaces, found = {Path(f"/run/netns/{name}").stat().st_ino for name in machines}, []
        for pid in psutil.pids():
            with suppress(OSError, psutil.Error):
                if Path(f"/proc/{pid}/ns/net").stat().st_ino in spaces:
                    found.append(psutil.Process(pid))
        return found

    def with_role(self, role: str, *machines: str) -> list[psutil.Process]:
        """The roles are node, file keeper, coordinator, etcd, worker, compiler and compiler's child."""
        found = []
        for name in machines:
            for process in self.processes(name):
                with suppress(psutil.Error, KeyError, AttributeError):
                    found += [process] * (self._role(name, process) == role)
        return found

    def _role(self, machine: str, process: psutil.Process) -> str:
        command = " ".join(process.cmdline())
        if process.name() == "etcd":
            return "etcd"
        if "member_worker" in command:
            return "worker"
        if "sandbox.worker" in command:
            return "compiler's child" if process.parent().cmdline() == process.cmdline() else "compiler"
        if process.ppid() != self._running[machine].pid:
            return ""
        if machine not in COORDINATORS:
            return "node"
        return "coordinator" if process.children() else "file keeper"

    def kill(self, *machines: str) -> None:
        """As a loss of power, but for the disks, which lose nothing."""
        while doomed := list(filter(is_alive, self.processes(*machines))):
            send(signal.SIGSTOP, doomed)
            send(signal.SIGKILL, doomed)
            wait_for(lambda: not any(map(is_alive, doomed)), 10, 0.02)
        for name in machines:
            if supervisor := self._running.pop(name, None):
                supervisor.wait()

    def dismantle(self) -> None:
        self.kill(*self.hosts)
        for name in self.hosts:
            sh(f"umount --lazy {self.disk(name)}")

    def shut_down(self, machine: str) -> None:
        """As systemd would."""
        (supervisor := self._running[machine]).terminate()
        if wait_for(lambda: supervisor.poll() is not None, 90) is False:
            self.record.add("trouble", what=f"{machine} did not stop within 90 s of SIGTERM")
        self.kill(machine)

    def ended_by_themselves(self) -> list[str]:
        return [name for name, supervisor in list(self._running.items()) if supervisor.poll() is not None]

    # The network.

    def cut(
        self, senders: Iterable[str], receivers: Iterable[str], only: str = "", verdict: str = "drop"
    ) -> Callable[[], None]:
        """Drop packets in one direction. `only` says which, in nftables' words. Returns how to mend it."""
        self._cut_count += 1
        sources, table = ", ".join(self.hosts[name] for name in senders), f"cut{self._cut_count}"
        rule = f"type filter hook input priority 0; ip saddr {{ {sources} }} {only} {verdict};"
        for name in (receivers := list(receivers)):
            sh("nft -f -", name, f"table ip {table} {{\nchain input {{ {rule} }}\n}}\n")
        return lambda: [sh(f"nft delete table ip {table}", name) for name in receivers]

    @contextmanager
    def researchers_shut_out(self) -> Iterator[None]:
        """While another store serves, which knows none of their later runs. The side door stays open."""
        calls = f"ip saddr {RESEARCHERS} tcp dport 7401"
        rule = f"type filter hook input priority 0; {calls} reject with tcp reset;"
        self.is_open.clear()
        for name in COORDINATORS:
            sh("nft -f -", name, f"table ip shut {{\nchain input {{ {rule} }}\n}}\n")
        try:
            yield
        finally:
            for name in COORDINATORS:
                sh("nft delete table ip shut", name)
            self.opened_at = time.time()
            self.is_open.set()

    # Disks.

    def disk(self, machine: str) -> Path:
        return self.folder / "disks" / machine

    def files(self, machine: str) -> Path:
        return self.disk(machine) / "files"

    def sign(self, machine: str, how: str) -> Path:
        return self.folder / f"{machine}.{how}"

    def wipe(self, machine: str) -> None:
        self.wiped.add(machine)
        self._blank.add(machine)
        for path in self.disk(machine).iterdir():
            shutil.rmtree(path) if path.is_dir() else path.unlink()

    def format_wiped_disks(self) -> None:
        """Of the machines that have come back, and have served unformatted until now."""
        for machine in self._blank & self._running.keys():
            self._blank.discard(machine)
            self._format(machine)

    def _format(self, machine: str) -> None:
        subprocess.run([*BONDCHAIN, "format", self.files(machine)], check=True, capture_output=True)

    def snapshot(self, machine: str) -> None:
        """Of one moment."""
        send(signal.SIGSTOP, frozen := self.processes(machine))
        shutil.rmtree(place := self.folder / "snapshots" / machine, ignore_errors=True)
        place.parent.mkdir(exist_ok=True)
        subprocess.run(["cp", "-a", self.disk(machine), place], capture_output=True)
        send(signal.SIGCONT, frozen)

    def restore(self, machine: str) -> None:
        self.wipe(machine)
        self._blank.remove(machine)
        sh(f"cp -a {self.folder}/snapshots/{machine}/. {self.disk(machine)}")

    def fill(self, machine: str, spare_bytes: int = 0) -> Callable[[], None]:
        """The disk is in memory, so it is shrunk first. Returns how to make room again."""
        disk = self.disk(machine)
        sh(f"mount -o remount,size={shutil.disk_usage(disk).used + 2**25} {disk}")
        with suppress(OSError), (disk / "ballast").open("ab", buffering=0) as ballast:
            while True:
                ballast.write(bytes(2**16))
        os.truncate(disk / "ballast", max(0, (disk / "ballast").stat().st_size - spare_bytes))
        return lambda: (sh(f"mount -o remount,size={DISK_BYTES} {disk}"), (disk / "ballast").unlink())
