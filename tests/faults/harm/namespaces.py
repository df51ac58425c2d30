"""Machines with networks and disks of their own, on one Linux host.

The caller runs under `PRIVATE`, so nothing here touches the host's network, and it all ends with it.
"""

import re
import shutil
import subprocess
from collections.abc import Iterable, Sequence
from contextlib import suppress
from pathlib import Path

PRIVATE = ["unshare", "--map-root-user", "--net", "--mount", "--pid", "--kill-child", "--mount-proc"]
DISK_BYTES = 2**31
FIRST_CLIENT = "192.0.2.254"
SECOND_CLIENT = "192.0.2.253"  # An address from which to call, for a user who is not on the others' machine.


def sh(command: str, machine: str = "", text: str = "") -> str:
    words = [*(inside(machine) if machine else ()), *command.split()]
    return subprocess.run(words, input=text, stdout=subprocess.PIPE, text=True, check=True).stdout


def inside(machine: str) -> list[str]:
    return ["nsenter", f"--net=/run/netns/{machine}"]


class Network:
    """One switch. Clients are on it too, and no partition cuts them off, so they meet deposed leaders."""

    def __init__(self, machines: Sequence[str]) -> None:
        self.hosts = {name: f"192.0.2.{k + 1}" for k, name in enumerate(machines)}
        self._tables = 0
        sh("mount -t tmpfs none /run")
        sh("ip link set lo up")
        sh("ip link add switch up type bridge")
        sh(f"ip address add {FIRST_CLIENT}/24 dev switch")
        sh(f"ip address add {SECOND_CLIENT}/24 dev switch")
        for name, host in self.hosts.items():
            sh(f"ip netns add {name}")
            sh(f"ip link add to-{name} up master switch type veth peer name eth0 netns {name}")
            sh("ip -batch -", name, f"link set lo up\nlink set eth0 up\naddress add {host}/24 dev eth0\n")

    def drop(self, senders: Iterable[str], receivers: Iterable[str], only: str = "") -> list[tuple[str, str]]:
        """Lose packets in one direction; `only` narrows which, in nftables' words. `mend` undoes it.

        A sender is a machine, or a client's address.
        """
        self._tables += 1
        sources, table = ", ".join(self.hosts.get(name, name) for name in senders), f"fault{self._tables}"
        rule = f"type filter hook input priority 0; ip saddr {{ {sources} }} {only} drop;"
        for name in (receivers := list(receivers)):
            sh("nft -f -", name, f"table ip {table} {{\nchain input {{ {rule} }}\n}}\n")
        return [(name, table) for name in receivers]

    def mend(self, tables: Iterable[tuple[str, str]]) -> None:
        for name, table in tables:
            sh(f"nft delete table ip {table}", name)

    def listener(self, machine: str, port: int) -> int | None:
        """The id of the process that listens on this port."""
        found = re.search(r"pid=(\d+)", sh(f"ss -Hltnp sport = :{port}", machine))
        return int(found[1]) if found else None


def make_disk(path: Path) -> None:
    path.mkdir(parents=True)
    sh(f"mount -t tmpfs -o size={DISK_BYTES} none {path}")


def fill(disk: Path) -> None:
    """Take up all the room that is left. The disk is shrunk first, as it lives in memory."""
    if not (disk / "ballast").exists():
        sh(f"mount -o remount,size={shutil.disk_usage(disk).used + 2**24} {disk}")
    with suppress(OSError), (disk / "ballast").open("ab", buffering=0) as ballast:
        while True:
            ballast.write(bytes(2**16))


def leave_room(disk: Path, free_bytes: int) -> None:
    with suppress(subprocess.CalledProcessError):  # More than that may have been written meanwhile.
        sh(f"mount -o remount,size={shutil.disk_usage(disk).used + free_bytes} {disk}")


def make_room(disk: Path) -> None:
    sh(f"mount -o remount,size={DISK_BYTES} {disk}")
    (disk / "ballast").unlink(missing_ok=True)
