"""What a command can tell of a cluster from the host on which it runs, without the store."""

import os
import socket
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from bondchain.config.cluster import Config, CoordinatorConfig
from bondchain.launch import one_host
from bondchain.protocol.files import store_mark_folder
from bondchain.protocol.names import job_number
from bondchain.runtime.store.counter import Counter
from bondchain.runtime.store.founded import flag_path

_CONNECT_WITHIN_S = 3.0


def own_folder(config: Config) -> Path | None:
    data_dir = config.coordinators[0].data_dir
    is_own = data_dir.name == "coordinator" and one_host.config_path(data_dir.parent).exists()
    return data_dir.parent if is_own else None


def coordinators_here(config: Config, names: Sequence[str]) -> list[CoordinatorConfig]:
    if names:
        return [config.coordinator(name) for name in dict.fromkeys(names)]
    if own_folder(config):  # Under Slurm its address is another host's.
        return list(config.coordinators)
    return [each for each in config.coordinators if _is_own_address(each.host)]


def _is_own_address(host: str) -> bool:
    with suppress(OSError, UnicodeError):
        for family, kind, _, _, address in socket.getaddrinfo(host, 0, type=socket.SOCK_STREAM):
            with suppress(OSError), socket.socket(family, kind) as trial:
                trial.bind(address)
                return True
    return False


def is_listening(coordinator: CoordinatorConfig) -> bool:
    """One of any release is, and so is one that is paused."""
    with suppress(OSError), socket.create_connection((coordinator.host, coordinator.port), _CONNECT_WITHIN_S):
        return True
    return False


def store_marks(config: Config) -> set[str]:
    """Those in the data folders on this host."""
    pattern = store_mark_folder("*")
    return {
        str(path.relative_to(folder)) for folder in _data_folders(config) for path in folder.glob(pattern)
    }


def last_job_here(config: Config) -> int:
    """The number that a coordinator has last noted outside its store, or 0."""
    with suppress(OSError):
        return Counter(flag_path(config)).read()
    return 0


def runs_here(config: Config) -> list[str]:
    """Those that have a folder on this host."""
    return [
        path.name for folder in _data_folders(config) for path in folder.glob("r*") if job_number(path.name)
    ]


def has_had_jobs(config: Config) -> bool:
    return bool(last_job_here(config) or store_marks(config) or runs_here(config))


def new_data_folders(config: Config) -> set[Path]:
    """Those on which no disk can ever have been mounted with files of the cluster."""
    has_jobs = has_had_jobs(config)
    return {each.data_dir for each in config.machines if not (has_jobs and os.path.lexists(each.data_dir))}


def _data_folders(config: Config) -> set[Path]:
    machines = [*config.machines, *(config.machine(each.machine) for each in config.coordinators)]
    return {machine.data_dir for machine in machines}
