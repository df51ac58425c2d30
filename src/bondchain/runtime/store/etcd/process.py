"""The etcd program: which versions will do, its settings, and running it as a child that dies with us."""

import hashlib
import re
import shutil
import subprocess
import sys
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

from bondchain.config import keys
from bondchain.config.cluster import Config, CoordinatorConfig, host_port
from bondchain.errors import BadInput
from bondchain.runtime.net.stream import listen
from bondchain.runtime.store.etcd.client import client_url, peer_url
from bondchain.runtime.store.etcd.doorkeeper import with_doorkeeper
from bondchain.runtime.store.etcd.full_disk import is_full, reuse_spare_log
from bondchain.runtime.store.folder import move_aside
from bondchain.system import children, files
from bondchain.system.files import make_folder

GO_SETTINGS = {
    "GOMAXPROCS": "4",  # The other cores are for gates.
    "GOGC": "30",  # Collect once the heap has grown by this percentage. By default it may double.
}
# Entries between two snapshots. They stay in memory, and a guard reads them all for each report. The second
# number is for a full disk: it is over an hour of an idle store.
_SNAPSHOT_EVERY, _RARE_SNAPSHOT_EVERY = 2000, 50_000

_FIX = "install etcd 3.4.23 or a later 3.4 (Debian: apt install etcd-server), or 3.5.6 or a later 3.5."
_FIRST_RELEASES = {(3, 4): 23, (3, 5): 6}  # Of each series that we run.
# The first with no bug that we know to lie on our paths. Earlier ones, and all of 3.4, do not sync the folder
# of a defragmented database.
_ADVISED = 3, 5, 37


class EtcdProgram(NamedTuple):
    path: str
    warning: str  # Empty unless a later release would be safer.


def find_etcd() -> EtcdProgram:
    """The one on the PATH, or if that will not do, the one that `make etcd` has put beside our Python."""
    refusals = []
    for path in filter(None, [shutil.which("etcd"), shutil.which("etcd", path=Path(sys.executable).parent)]):
        try:
            return _checked(path)
        except BadInput as refusal:
            refusals.append(refusal)
    raise refusals[0] if refusals else BadInput("There is no etcd on the PATH.", _FIX)


def _checked(path: str) -> EtcdProgram:
    try:
        printed = subprocess.run([path, "--version"], capture_output=True, text=True, check=False).stdout
    except OSError as error:
        raise BadInput(f"{path} cannot be run: {error.strerror}.", _FIX) from None
    if not (match := re.search(r"etcd Version: ((\d+)\.(\d+)\.(\d+))", printed)):
        raise BadInput(f"{path} does not tell its version.", _FIX)
    version, series, patch = match[1], (int(match[2]), int(match[3])), int(match[4])
    if series > max(_FIRST_RELEASES):  # log.py reads etcd's files, whose format is not a promise.
        raise BadInput(f"{path} is etcd {version}, which is too new for bondchain.", _FIX)
    if series not in _FIRST_RELEASES or patch < _FIRST_RELEASES[series]:
        raise BadInput(f"{path} is etcd {version}, which can lose data.", _FIX)
    if (*series, patch) < _ADVISED:
        later = ".".join(map(str, _ADVISED))
        return EtcdProgram(
            path, f"etcd {version} has rare bugs that {later} has fixed. Install that if you can"
        )
    return EtcdProgram(path, "")


class EtcdProcess:
    """One member's etcd, over any number of starts."""

    def __init__(self, config: Config, me: CoordinatorConfig) -> None:
        self.data_dir = me.data_dir / "etcd"
        self.log_path = me.data_dir / "etcd.log"
        self._config, self._me = config, me
        self._program, self.warning = find_etcd()
        self._child: subprocess.Popen[bytes] | None = None
        self.puts_off_snapshots = False  # It was started on a full disk.

    @property
    def pid(self) -> int | None:
        child = self._child
        return child.pid if child and child.returncode is None else None

    def exit_code(self) -> int | None:
        return self._child.poll() if self._child else 0

    def received_bytes(self) -> int:
        """Of the copy of the database that the leader is sending, if it is."""
        return max((path.stat().st_size for path in self.data_dir.glob("member/snap/tmp*")), default=0)

    def start(self, member_names: Iterable[str] | None = None) -> None:
        """With a blank disk, etcd enters the store that has these members, or without any, founds one."""
        self.puts_off_snapshots = is_full(self._me.data_dir)
        reuse_spare_log(self.data_dir)
        self._start(self._settings(member_names))

    def start_alone(self, token: str) -> None:
        """Found a store with no other member. Its ids follow from the token, so no earlier store has them."""
        own = {"initial-cluster-state": "new", "initial-cluster-token": token}
        self._start(self._settings([self._me.name]) | own)

    def _start(self, settings: dict[str, str | int | Path]) -> None:
        address = self._config.bind_address(self._me.host)
        ports = self._me.etcd_client_port, self._me.etcd_peer_port
        for port in ports:
            # Raises if the port is taken, which must not be mistaken for a disk that etcd cannot run on.
            listen(address, port).close()
        # Settings go in the environment, where etcd overlooks those that its version does not have.
        environment = {
            f"ETCD_{name.upper().replace('-', '_')}": str(value) for name, value in settings.items()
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
            files.sync(self._me.data_dir)  # Or a loss of power could bring the old disk back, in a new seat.
            if not keep_copy:
                shutil.rmtree(copy)

    def set_disk_aside(self) -> Path:
        """It stays there until an operator removes it."""
        return move_aside(self.data_dir, self._me.data_dir / "etcd.aside")

    def _settings(self, member_names: Iterable[str] | None) -> dict[str, str | int | Path]:
        config, me = self._config, self._me
        address = config.bind_address(me.host)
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
            "peer-skip-client-san-verification": "true",  # Its name from etcd 3.6 on.
            "pre-vote": "true",  # A member that was cut off does not unseat the leader on its return.
            "strict-reconfig-check": "false",  # It would bar a learner while any other member is down.
            "max-txn-ops": 100_000,
            # The next two are above etcd's advice, which is 10 MiB and 8 GiB. room.py stays below 7.5 GiB.
            "max-request-bytes": 32 * 2**20,
            "quota-backend-bytes": 10 * 2**30,  # Above the 8 GiB at which earlier releases could get stuck.
            "snapshot-count": _RARE_SNAPSHOT_EVERY if self.puts_off_snapshots else _SNAPSHOT_EVERY,
            "max-wals": 2,
            "logger": "zap",
            "log-level": "warn",
        }
