"""The etcd program: which versions will do, its settings, and running it as a child that dies with us."""

import hashlib
import re
import shutil
import subprocess
import sys
from collections.abc import Iterable
from pathlib import Path

from bondchain.config import keys
from bondchain.config.cluster import Config, CoordinatorConfig, host_port
from bondchain.errors import BadInput
from bondchain.runtime.net.stream import listen
from bondchain.runtime.store.etcd.client import client_url, peer_url
from bondchain.runtime.store.etcd.doorkeeper import with_doorkeeper
from bondchain.system import children, files
from bondchain.system.files import make_folder

GO_SETTINGS = {
    "GOMAXPROCS": "4",  # The other cores are for gates.
    "GOGC": "30",  # Collect once the heap has grown by this percentage. By default it may double.
}


def find_etcd() -> str:
    fix = "install etcd 3.4.23 or a later 3.4 (Debian: apt install etcd-server), or 3.5.3 or a later 3.5."
    program = shutil.which("etcd") or shutil.which("etcd", path=Path(sys.executable).parent)
    if program is None:
        raise BadInput("There is no etcd on the PATH.", fix)
    printed = subprocess.run([program, "--version"], capture_output=True, text=True, check=False).stdout
    match = re.search(r"etcd Version: (\d+)\.(\d+)\.(\d+)", printed)
    if match is None:
        raise BadInput(f"{program} does not tell its version.", fix)
    version = tuple(map(int, match.groups()))
    if version < (3, 4, 23) or (3, 5, 0) <= version < (3, 5, 3):
        raise BadInput(f"{program} is etcd {'.'.join(match.groups())}, which can lose data.", fix)
    if version >= (3, 6, 0):  # log.py reads etcd's files, whose format is not a promise.
        raise BadInput(f"{program} is etcd {'.'.join(match.groups())}, which is too new for bondchain.", fix)
    return program


class EtcdProcess:
    """One member's etcd, over any number of starts."""

    def __init__(self, config: Config, me: CoordinatorConfig) -> None:
        self.data_dir = me.data_dir / "etcd"
        self.aside_dir = me.data_dir / "etcd.aside"
        self.log_path = me.data_dir / "etcd.log"
        self._config, self._me = config, me
        self._program = find_etcd()
        self._child: subprocess.Popen[bytes] | None = None

    @property
    def pid(self) -> int | None:
        child = self._child
        return child.pid if child and child.returncode is None else None

    def exit_code(self) -> int | None:
        return self._child.poll() if self._child else 0

    def start(self, member_names: Iterable[str] | None = None) -> None:
        """With a blank disk, etcd enters the store that has these members, or without any, founds one."""
        address = self._config.bind_address(self._me.host)
        ports = self._me.etcd_client_port, self._me.etcd_peer_port
        for port in ports:
            # Raises if the port is taken, which must not be mistaken for a disk that etcd cannot run on.
            listen(address, port).close()
        # Settings go in the environment, where etcd overlooks those that its version does not have.
        environment = {
            f"ETCD_{name.upper().replace('-', '_')}": str(value)
            for name, value in self._settings(address, member_names).items()
        }
        make_folder(self._me.data_dir)
        files.rotate_log(self.log_path)
        with self.log_path.open("ab") as log:
            self._child = subprocess.Popen(
                with_doorkeeper(ports, children.dying_with_us(self._program)),
                env=environment | GO_SETTINGS,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
            )

    def stop(self) -> None:
        """All that etcd confirmed is on disk, and a polite stop can hang for seconds without a quorum."""
        if self._child:
            self._child.kill()
            self._child.wait()

    def erase_disk(self, *, keep_copy: bool) -> None:
        copy = self.data_dir.with_suffix(".old")
        if copy.exists():
            shutil.rmtree(copy)
        if self.data_dir.exists():
            self.data_dir.rename(copy)  # In one step: half a disk must never be taken for a disk.
            if not keep_copy:
                shutil.rmtree(copy)

    def set_disk_aside(self) -> None:
        """Only the last such disk is kept, so that they cannot fill the coordinator's."""
        if self.aside_dir.exists():
            shutil.rmtree(self.aside_dir)
        self.data_dir.rename(self.aside_dir)

    def _settings(self, address: str, member_names: Iterable[str] | None) -> dict[str, str | int | Path]:
        config, me = self._config, self._me
        members = config.coordinators if member_names is None else map(config.coordinator, member_names)
        tls_files = keys.load_tls(config, "store")
        tls: dict[str, str | Path] = {
            "cert-file": tls_files.certificate,
            "key-file": tls_files.key,
            "trusted-ca-file": tls_files.ca,
            "client-cert-auth": "true",
        }
        return {
            "name": me.name,
            "data-dir": self.data_dir,
            "listen-client-urls": f"https://{host_port(address, me.etcd_client_port)}",
            "listen-peer-urls": f"https://{host_port(address, me.etcd_peer_port)}",
            "advertise-client-urls": client_url(me),
            "initial-advertise-peer-urls": peer_url(me),
            "initial-cluster": ",".join(f"{member.name}={peer_url(member)}" for member in members),
            "initial-cluster-state": "new" if member_names is None else "existing",
            "initial-cluster-token": hashlib.sha256(tls_files.ca.read_bytes()).hexdigest(),
            **tls,
            **{f"peer-{name}": value for name, value in tls.items()},
            # A machine with several addresses may call from one that the certificate does not name.
            "experimental-peer-skip-client-san-verification": "true",
            "pre-vote": "true",  # A member that was cut off does not unseat the leader on its return.
            "strict-reconfig-check": "false",  # It would bar a learner while any other member is down.
            "max-txn-ops": 100_000,
            "max-request-bytes": 32 * 2**20,
            "quota-backend-bytes": 10 * 2**30,  # Above the 8 GiB at which earlier releases could get stuck.
            "snapshot-count": 2000,  # Until the next snapshot, every commit stays in memory.
            "max-wals": 2,
            "logger": "zap",
            "log-level": "warn",
        }
