"""The one file that describes a cluster. Every machine reads the same file.

    store = "etcd"

    [defaults]                        # For every machine, listed or not.
    data_dir = "/scratch/bondchain"   # Each machine and coordinator gets a folder in it, under its name.
    threads = 8                       # One node with all the cores is fastest.

    [[coordinators]]                  # Three or five of these with etcd.
    name = "c0"
    machine = "rack1-01"

    [[machines]]                      # Only those that differ from the defaults need an entry.
    name = "rack1-01"
    host = "10.0.1.1"
    threads = 6

    [racks]                           # Names of machines, or shell patterns. The first that matches counts.
    rack1 = ["rack1-*"]
    rack2 = ["rack2-*", "big1"]

Relative paths are relative to the file.
"""

import ipaddress
import re
import socket
import tomllib
from collections import Counter
from fnmatch import fnmatchcase
from pathlib import Path
from typing import Annotated, Any, Literal

import msgspec
from msgspec import Meta, Struct

from bondchain.errors import BadInput
from bondchain.system.files import make_folder, write_whole

_NAME_PATTERN = r"^[A-Za-z0-9][A-Za-z0-9_.-]{0,127}\Z"  # Names become folder names.
PlainName = Annotated[str, Meta(pattern=_NAME_PATTERN)]
HostName = Annotated[str, Meta(pattern=r"^[A-Za-z0-9_.:-]+\Z")]
Port = Annotated[int, Meta(ge=0, le=65535)]
NodeCount = Annotated[int, Meta(ge=0, le=4096)]
ThreadCount = Annotated[int, Meta(ge=1, le=4096)]
Amount = Annotated[int, Meta(ge=1)]
Duration = Annotated[float, Meta(gt=0, le=86400)]


class _Section(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True):
    pass


class Defaults(_Section, frozen=True, kw_only=True):
    """What a machine gets when it has no entry, or its entry leaves something out."""

    data_dir: Path = Path("data")  # The parent of each machine's and each coordinator's folder.
    nodes: NodeCount = 1
    threads: ThreadCount = 1
    first_node_port: Port = 0


class MachineConfig(_Section, frozen=True, kw_only=True):
    """What fails as one: the two copies of a checkpoint go to different machines."""

    name: PlainName
    host: HostName  # The address that others use. In the file it defaults to the name.
    data_dir: Path
    nodes: NodeCount
    threads: ThreadCount
    first_node_port: Port = 0  # Each node takes a port from here on. With 0, any that are free.
    # A guest adds cores, and can leave with nothing to rescue. The gain was not measured. This is off because
    # a guest keeps no copies, and each of its shards crosses the network twice instead of once. Turn it on
    # for borrowed machines, as `slurm add` does. Journal: journal/sharing/slurm.md.
    guest: bool = False  # It may leave with its disk at any time, so it computes but no copy there counts.
    rack: PlainName | None = None  # Machines that may fail together. The two copies go to different racks.

    def node_port(self, node_index: int) -> int:
        return self.first_node_port + node_index if self.first_node_port else 0


class CoordinatorConfig(_Section, frozen=True, kw_only=True):
    name: PlainName
    machine: PlainName  # In the file it defaults to the name.
    host: HostName  # In the file it defaults to the machine's host.
    data_dir: Path
    port: Port = 7400  # Nodes connect here.
    api_port: Port = 7401  # Researchers connect here.
    etcd_client_port: Port = 7402
    etcd_peer_port: Port = 7403
    etcd_guard_port: Port = 7404  # The other coordinators connect here, for the survey.


class UserLimits(_Section, frozen=True, kw_only=True):
    """What one researcher may ask of the cluster. Operators are bound only by those of compiling."""

    upload_bytes: Amount = 4 * 2**30  # One submission: its circuit, and the state that it starts from.
    kept_runs: Amount = 100_000  # At this many, or so many bytes of files, a researcher must delete some.
    kept_bytes: Amount = 256 * 2**30
    compile_s: Duration = 900.0
    compile_bytes: Amount = 12 * 2**30
    compile_count: Amount = 2  # At once, and as many again for those who have none compiling.


class Config(_Section, frozen=True, kw_only=True):
    coordinators: tuple[CoordinatorConfig, ...]
    machines: tuple[MachineConfig, ...] = ()
    defaults: Defaults = Defaults()
    # With racks, saved files outlast the loss of a whole rack. Neither gain nor cost was measured. There are
    # none by default, because only the operator knows which machines fail together. Name them, here or as a
    # machine's `rack`, if machines share power or a switch. Journal: journal/saving/retiring-checkpoints.md.
    racks: dict[PlainName, tuple[str, ...]] = {}  # Patterns for the machines whose entry names no rack.
    limits: UserLimits = UserLimits()
    # With etcd, coordinators can be on several hosts, so the cluster outlasts the loss of one. The gain over
    # SQLite was not measured as such. It is off because it needs etcd, and three or five coordinators at
    # fixed addresses. Turn it on for a cluster of fixed machines. Journal: journal/surviving/store-guard.md,
    # and journal/sharing/slurm.md for where SQLite is the better choice.
    store: Literal["sqlite", "etcd"] = "sqlite"
    keys_dir: Path = Path("keys")
    listen: HostName | None = None  # The address to bind, such as 0.0.0.0, where it is not one's own `host`.
    grace_s: Duration = 10.0  # How long a silent node is waited for before the run restarts without it.
    # This gains a true status, which counts two copies as one and warns. Nothing was measured. It is off
    # because machines are meant to have their own disks. Turn it on if all their folders are on one shared
    # file system, as `slurm up` does. Journal: journal/sharing/slurm.md.
    one_file_system: bool = False  # The machines' folders fail together, and every status says so.
    # A limit leaves the rest of a host to other programs. There is none by default, because nodes then go by
    # what is free, and lend it to each other. Set one on a shared host. Journal: journal/gate/memory.md.
    memory_bytes: Amount | None = None  # The most that the nodes of one host may hold together.
    lease_s: Duration = 2.0  # How long a silent leader is waited for before another takes over.

    def __post_init__(self) -> None:
        _check_store(self)
        _check_nothing_is_shared(self)

    def machine(self, name: str, host: str | None = None, rack: str | None = None) -> MachineConfig:
        """The entry with this name, or else the defaults. `host` and `rack` override what the file says."""
        if rack:
            _check_name(rack, "rack")
        _check_name(name, "machine")
        listed = next((machine for machine in self.machines if machine.name == name), None)
        machine = listed or MachineConfig(**_machine_entry({"name": name}, self.defaults))
        rack = rack or machine.rack or self._rack_by_pattern(name)
        return msgspec.structs.replace(machine, host=host or machine.host, rack=rack)

    def _rack_by_pattern(self, machine: str) -> str | None:
        for rack, patterns in self.racks.items():
            if any(fnmatchcase(machine, pattern) for pattern in patterns):
                return rack
        return None

    def coordinator(self, name: str) -> CoordinatorConfig:
        for coordinator in self.coordinators:
            if coordinator.name == name:
                return coordinator
        names = ", ".join(coordinator.name for coordinator in self.coordinators)
        raise BadInput(f"The cluster has no coordinator named {name!r}.", f"choose one of {names}.")

    def bind_address(self, host: str) -> str:
        """The IP address to listen on, for a process that others reach at `host`."""
        address = self.listen or host
        if _parse_ip(address):
            return address
        return "127.0.0.1" if address == "localhost" else "0.0.0.0"

    @property
    def api_needs_tls(self) -> bool:
        return not all(is_loopback(self.bind_address(each.host)) for each in self.coordinators)

    @property
    def ca_path(self) -> Path | None:
        """What a client of the API must trust."""
        return self.keys_dir / "ca.crt" if self.api_needs_tls else None

    @property
    def api_owner_uid(self) -> int | None:
        """Without TLS, the login that must be found to answer at the API's address."""
        return None if self.api_needs_tls else self.keys_dir.stat().st_uid

    @property
    def moved_path(self) -> Path:
        """It exists once a one-host cluster has had to take another port: see service/plain_http.py."""
        return self.keys_dir / "port-has-changed"

    @property
    def api_urls(self) -> list[str]:
        return [self.api_url(each) for each in self.coordinators]

    @property
    def sqlite_path(self) -> Path:
        return self.coordinators[0].data_dir / "store.sqlite"

    @property
    def store_machines(self) -> tuple[str, ...]:
        """The machine of each copy of the store. None on one host, where each folder counts as a disk."""
        if not self.api_needs_tls and len({each.host for each in self.machines}) == 1:
            return ()
        holders = self.coordinators if self.store == "etcd" else self.coordinators[:1]
        return tuple(each.machine for each in holders)

    def api_url(self, coordinator: CoordinatorConfig) -> str:
        scheme = "https" if self.api_needs_tls else "http"
        return f"{scheme}://{host_port(coordinator.host, coordinator.api_port)}"

    @property
    def copy_count(self) -> int:
        """On how many machines everything is saved: two, unless the file knows of only one, guests aside.

        Even then it is two, from the moment at which a second machine joins (protocol/cluster/roster.py).
        """
        known = {each.name for each in self.machines} | {each.machine for each in self.coordinators}
        return 2 if len(known - {each.name for each in self.machines if each.guest}) > 1 else 1

    def save(self, path: Path) -> None:
        """Replace the file in one step. Paths inside its folder are written relative, so it can be moved."""
        folder = path.absolute().parent

        def relative(target: Path) -> str:
            target = target.absolute()
            return str(target.relative_to(folder) if target.is_relative_to(folder) else target)

        make_folder(folder)
        write_whole(path, msgspec.toml.encode(self, enc_hook=relative))

    @staticmethod
    def load(path: Path) -> "Config":
        """Read and check a file. All paths in the result are absolute."""
        try:
            return _from_table(tomllib.loads(path.read_text("utf-8-sig")), path.absolute().parent)
        except OSError as error:
            raise BadInput(f"{path}: cannot read the cluster's configuration: {error.strerror}.") from None
        except (ValueError, msgspec.ValidationError) as error:
            raise BadInput(f"{path}: {error}") from None


def is_loopback(host: str) -> bool:
    address = _parse_ip(host)
    return address.is_loopback if address else host == "localhost"


def canonical_host(host: str) -> str:
    """The same for a host's name and for its address, unless each host takes that name for its loopback."""
    try:
        address = socket.gethostbyname(host)
    except (OSError, UnicodeError):
        return host
    return host if is_loopback(address) and host != "localhost" else address


def host_port(host: str, port: int) -> str:
    """As written in a URL."""
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def _parse_ip(host: str) -> ipaddress.IPv4Address | ipaddress.IPv6Address | None:
    try:
        return ipaddress.ip_address(host)
    except ValueError:
        return None


class _Outline(Struct):
    """The parts of the file that defaults are filled into."""

    defaults: dict[str, Any] = {}
    machines: list[dict[str, Any]] = []
    coordinators: list[dict[str, Any]] = []


def _from_table(table: dict[str, Any], folder: Path) -> Config:
    """Fill in what the entries leave out, and then let msgspec check all types and ranges."""

    def to_path(_: type, text: Any) -> Path:
        if not isinstance(text, str | Path):
            raise TypeError("Expected a path")
        return folder / Path(text).expanduser()

    outline = msgspec.convert(table, _Outline)
    defaults = msgspec.convert({"data_dir": "data"} | outline.defaults, Defaults, dec_hook=to_path)
    machines = [_machine_entry(entry, defaults) for entry in outline.machines]
    hosts = {str(entry.get("name")): entry["host"] for entry in machines}
    coordinators = []
    for entry in outline.coordinators:
        name = str(entry.get("name"))
        machine = str(entry.get("machine", name))
        data_dir = defaults.data_dir / f"coordinator-{name}"
        implied = {"machine": machine, "host": hosts.get(machine, machine), "data_dir": data_dir}
        coordinators.append(implied | entry)
    filled = {"defaults": defaults, "machines": machines, "coordinators": coordinators}
    return msgspec.convert({"keys_dir": "keys"} | table | filled, Config, dec_hook=to_path)


def _machine_entry(entry: dict[str, Any], defaults: Defaults) -> dict[str, Any]:
    name = str(entry.get("name"))
    implied = {"name": entry.get("name"), "host": name, "data_dir": defaults.data_dir / name}
    return msgspec.structs.asdict(defaults) | implied | entry


def _check_name(name: str, what: str) -> None:
    if not re.match(_NAME_PATTERN, name):
        raise BadInput(f"{name!r} cannot name a {what}.", "use letters, digits, `_`, `.` and `-`.")


def _check_store(config: Config) -> None:
    count = len(config.coordinators)
    if count == 0:
        raise BadInput("The cluster has no coordinator.", "add a [[coordinators]] entry.")
    if config.store == "etcd" and count not in (3, 5):
        raise BadInput(f"etcd needs 3 or 5 coordinators, not {count}.", 'on one host, use store = "sqlite".')
    if config.store == "sqlite" and len({each.host for each in config.coordinators}) > 1:
        raise BadInput("Coordinators on several hosts cannot share SQLite.", 'set store = "etcd".')


def _check_nothing_is_shared(config: Config) -> None:
    """No two entries may have the same name, address or folder."""
    ports = [(each.host, port) for each in config.coordinators for port in (each.port, each.api_port)]
    for each in config.coordinators if config.store == "etcd" else ():
        etcd_ports = (each.etcd_client_port, each.etcd_peer_port, each.etcd_guard_port)
        if 0 in etcd_ports:
            raise BadInput(f"Coordinator {each.name} needs fixed etcd ports, not 0.")
        ports += [(each.host, port) for port in etcd_ports]
    for machine in config.machines:
        ports += [(machine.host, machine.node_port(index)) for index in range(machine.nodes)]
        if machine.node_port(machine.nodes - 1) > 65535:
            raise BadInput(f"The nodes of {machine.name} run out of ports.", "lower first_node_port.")

    entries: list[MachineConfig | CoordinatorConfig] = [*config.machines, *config.coordinators]
    uses = Counter(
        [f"The machine name {machine.name}" for machine in config.machines]
        + [f"The coordinator name {each.name}" for each in config.coordinators]
        + [f"The address {host_port(host, port)}" for host, port in ports if port]
        + [f"The folder {entry.data_dir} on {entry.host}" for entry in entries]
    )
    for what, use_count in uses.items():
        if use_count > 1:
            raise BadInput(f"{what} is used {use_count} times.", "give each its own.")
