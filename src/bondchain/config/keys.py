"""The cluster's secrets: files in `keys_dir` that only their owner can read.

    machine-NAME.pem       that machine     its key and certificate, and the certificate of their authority
    operator.token         coordinators     may do anything through the API
    store.key, store.crt   coordinators     mutual TLS between etcd's members, their guards and their clients
    api.key, api.crt       coordinators     the HTTPS API
    ca.crt                 everyone         public: what researchers' clients trust
    ca.key                 the operator     signs the certificates of the store and the API
    authority.pem          the operator     signs those of machines
    port-has-changed       on one host      empty, and no secret: see `Config.moved_path`

On one host and under Slurm every process can read all of these, and makes its own certificate as it starts.
After changing a coordinator's host, delete store.crt and api.crt and generate again.

A client needs only the token, so the functions that need certificates.py import it late.
"""

import logging
import os
import secrets
from collections.abc import Callable, Iterable
from contextlib import suppress
from functools import cache, partial
from pathlib import Path
from typing import TYPE_CHECKING, Literal, NamedTuple

from bondchain.config.cluster import Config, MachineConfig
from bondchain.errors import BadInput
from bondchain.system.files import make_folder, write_whole

if TYPE_CHECKING:
    from bondchain.config.certificates import Credentials, Holder, PrivateKey

TOKEN, AUTHORITY = "operator.token", "authority.pem"
WARN_OF_EXPIRY_DAYS = 2 * 365
_NEW_KEYS = (
    "check this machine's date. If it is right, give the cluster new keys: see docs/operating/security.md."
)

log = logging.getLogger(__name__)


class TlsFiles(NamedTuple):
    ca: Path
    certificate: Path
    key: Path


def generate_token(config: Config) -> None:
    _write_if_missing(config.keys_dir / TOKEN, _new_token)


def keep_track_of_moves(config: Config, has_just_moved: bool) -> None:
    """Call it before any key is made. A spare mark beside the keys' folder outlasts a change of keys."""
    spare, has_keys = config.keys_dir.with_name("spare-port-mark"), (config.keys_dir / TOKEN).exists()
    if has_just_moved or (spare.exists() and not has_keys):
        _write_if_missing(config.moved_path, bytes)
    with suppress(OSError):  # A cluster must start on a full disk too.
        if config.moved_path.exists():
            spare.touch(0o600)
        else:
            spare.unlink()


def generate(
    config: Config, machines: Iterable[MachineConfig] = (), offers_https: bool = False
) -> list[Path]:
    """Write the keys that this cluster and these machines do not have yet, and return their paths."""
    from bondchain.config import certificates

    folder = config.keys_dir

    def for_servers(name: str) -> bytes:
        key = certificates.key_from_pem(_private(folder / f"{name}.key").read_bytes())
        signer = certificates.key_from_pem(_private(folder / "ca.key").read_bytes())
        hosts = {"localhost", "127.0.0.1", "::1"} | {each.host for each in config.coordinators}
        return certificates.to_pem(certificates.for_servers(name, key, signer, hosts))

    def for_machine(machine: MachineConfig) -> bytes:
        return certificates.issue(_credentials_in(folder / AUTHORITY), _holder(config, machine)).to_pem()

    if not (folder / AUTHORITY).exists() and any(folder.glob("machine-*.pem")):
        raise BadInput(
            f"{folder} has certificates of machines, but not the {AUTHORITY} that signed them.",
            "run this where the cluster's keys were first made.",
        )
    # How to make each file. One may need those before it.
    makers = {TOKEN: _new_token, AUTHORITY: lambda: certificates.new_machine_authority().to_pem()}
    needed = ["ca", "api"] if config.api_needs_tls or offers_https or config.moved_path.exists() else []
    if config.store == "etcd":
        needed = ["ca", "api", "store"]
    for name in needed:
        if not (folder / f"{name}.crt").exists():
            makers[f"{name}.key"] = lambda: certificates.key_to_pem(certificates.new_key())
            makers[f"{name}.crt"] = partial(for_servers, name)
    for machine in machines:
        makers.setdefault(f"machine-{machine.name}.pem", partial(for_machine, machine))
    return [folder / name for name, make in makers.items() if _write_if_missing(folder / name, make)]


def load_credentials(config: Config, machine: MachineConfig, node: str = "") -> "Credentials":
    """What a process on this machine shows to the others. Whoever can read the authority makes its own."""
    from bondchain.config import certificates

    path, holder = config.keys_dir / AUTHORITY, _holder(config, machine, node)
    if os.access(path, os.R_OK):
        return certificates.issue(_credentials_in(path), holder)
    group = machine.name.partition(f"-{_own_seal()}.")[2] if machine.guest else ""
    name = group or machine.name
    path = config.keys_dir / f"machine-{name}.pem"
    command = f"bondchain keys --machine {name}{' --guest' if machine.guest else ''}"
    fix = f"where the cluster's keys were made, run `{command}`"
    if not os.access(path, os.R_OK):
        raise BadInput(f"{path} is missing or cannot be read.", f"{fix}, and copy that file here.")
    credentials = _credentials_in(path)
    if group:
        credentials = certificates.delegate(credentials, _own_key())
    found = certificates.holder_of(credentials.certificate)
    lacks_role = holder.role == "coordinator" and found.role != "coordinator"
    if lacks_role or not found.is_machine(machine.name):
        raise BadInput(
            f"{path} is for the {found.role} {found.machine}, and this is the {holder.role} {machine.name}.",
            f"delete it everywhere; {fix}, and copy the new file here.",
        )
    return credentials


def name_guest(config: Config, stem: str, group: str) -> str:
    """A name for which this process and its forks can load credentials, and other guests cannot."""
    makes_its_own = os.access(config.keys_dir / AUTHORITY, os.R_OK)
    return f"{stem}.{group}" if makes_its_own else f"{stem}-{_own_seal()}.{group}"


@cache
def _own_key() -> "PrivateKey":
    from bondchain.config.certificates import new_key

    return new_key()


def _own_seal() -> str:
    from bondchain.config.certificates import seal_of

    return seal_of(_own_key().public_key())


def load_store_credentials(config: Config) -> "Credentials":
    files = load_tls(config, "store")
    return _credentials_in(files.key, files.certificate, files.ca)


def _holder(config: Config, machine: MachineConfig, node: str = "") -> "Holder":
    from bondchain.config.certificates import Holder

    if any(each.machine == machine.name for each in config.coordinators):
        return Holder(machine.name, "coordinator", node)
    return Holder(machine.name, "guest" if machine.guest else "node", node)


def _credentials_in(path: Path, *public_parts: Path) -> "Credentials":
    from bondchain.config.certificates import Credentials

    pem = b"".join(each.read_bytes() for each in (_private(path), *public_parts))
    try:
        credentials = Credentials.from_pem(pem)
    except (ValueError, TypeError):
        raise BadInput(f"{path} is damaged.", "copy it again from where it was made.") from None
    if (days_left := credentials.time_left.days) < 0:
        raise BadInput(f"{path} expired {-days_left} days ago.", _NEW_KEYS)
    if days_left < WARN_OF_EXPIRY_DAYS:
        log.warning("%s expires in %d days; %s", path, days_left, _NEW_KEYS)
    return credentials


def load_operator_token(config: Config) -> str:
    return _private(config.keys_dir / TOKEN).read_text().strip()


def load_tls(config: Config, purpose: Literal["store", "api"]) -> TlsFiles:
    folder = config.keys_dir
    return TlsFiles(
        ca=_readable(folder / "ca.crt"),
        certificate=_readable(folder / f"{purpose}.crt"),
        key=_private(folder / f"{purpose}.key"),
    )


def _readable(path: Path) -> Path:
    if not (path.is_file() and os.access(path, os.R_OK)):
        raise BadInput(
            f"{path} is missing or cannot be read.",
            "generate the cluster's keys once, and copy them to each machine.",
        )
    return path


def _private(path: Path) -> Path:
    if _readable(path).stat().st_mode & 0o077:
        raise BadInput(f"{path} is a secret, but is open to other users.", f"chmod 600 {path}")
    return path


def _new_token() -> bytes:
    return secrets.token_urlsafe(32).encode() + b"\n"


def _write_if_missing(path: Path, make: Callable[[], bytes]) -> bool:
    """Returns whether it wrote the file."""
    try:
        make_folder(path.parent, 0o700)
        if not path.exists():
            with suppress(FileExistsError):  # Another process was quicker, and its key must stay.
                write_whole(path, make(), replace=False)
                return True
    except OSError as error:
        raise BadInput(f"{path.parent}: cannot write the cluster's keys: {error.strerror}.") from None
    return False
