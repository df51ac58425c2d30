"""Which processes a host runs. As a program, all those of a one-host cluster."""

import gc

if __name__ == "__main__":
    gc.disable()  # Until all is imported. Modules are never garbage, and a job is waiting.

import importlib
import os
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from bondchain.config import keys
from bondchain.config.cluster import Config, CoordinatorConfig, MachineConfig
from bondchain.launch import one_host
from bondchain.reference.fingerprint import fingerprint
from bondchain.runtime.node import NodeProcess
from bondchain.schemas.status import Process, Role
from bondchain.system.files import close_to_others
from bondchain.system.memory import total_bytes
from bondchain.system.supervisor import StopNotice, supervise

SAVE_WITHIN_S = 120.0

Children = dict[str, Callable[[], object]]


def node_children(
    config: Config,
    machine: MachineConfig,
    names: Sequence[str],
    sharing: int,
    keeper: str = "",
    notice: StopNotice | None = None,
    host_bytes: int | None = None,
) -> Children:
    """One node for each name, of `sharing` on this host. With no names, one that only keeps files."""
    memory_bytes, arithmetic = (host_bytes or total_bytes()) // max(1, sharing), fingerprint()

    def be_node(name: str, index: int, threads: int) -> None:
        close_to_others(machine.data_dir)
        NodeProcess(config, machine, name, index, threads, memory_bytes, arithmetic).run(notice)

    if not names:
        keeper = keeper or f"{machine.name}-files"
        return {keeper: partial(be_node, keeper, 0, 0)}
    return {name: partial(be_node, name, index, machine.threads) for index, name in enumerate(names)}


def coordinator_child(config: Config, name: str, notice: StopNotice | None = None) -> Children:
    def be_coordinator() -> None:
        from bondchain.service.server import run_coordinator  # Here, as most machines need no web server.

        close_to_others(config.coordinator(name).data_dir)
        run_coordinator(config, name, notice)

    return {name: be_coordinator}


def run_nodes(config: Config, machine: MachineConfig, notice_s: float) -> None:
    """Run a separate machine's nodes until stopped. After SIGTERM they have `notice_s` to hand over."""
    keys.load_credentials(config, machine)  # Better to refuse here than in each node.
    names = [f"{machine.name}-{index}" for index in range(machine.nodes)]
    notice = StopNotice(names, notice_s)
    children = node_children(config, machine, names, machine.nodes, notice=notice if names else None)
    supervise(children, notice=notice)


def run_coordinator_host(config: Config, name: str) -> None:
    """Run a coordinator until stopped, with a node that only keeps its machine's files."""
    settings = config.coordinator(name)
    machine = config.machine(settings.machine, settings.host)
    machine = replace(
        machine, first_node_port=machine.node_port(machine.nodes)
    )  # After its own nodes' ports.
    keys.load_credentials(config, machine)
    supervise(coordinator_child(config, name) | node_children(config, machine, [], 1, keeper=f"{name}-files"))


def run_everything(folder: Path, attached: bool) -> None:
    def announced(
        children: Children, role: Role, place: CoordinatorConfig | MachineConfig, machine: str
    ) -> Children:
        def be(name: str) -> None:
            one_host.announce(folder, Process(name, role, os.getpid(), machine, str(place.data_dir)))
            children[name]()

        return {name: partial(be, name) for name in children}

    config, first = one_host.load_config(folder), 0
    keys.generate(config)
    head = config.coordinators[0]
    notice = StopNotice([head.name], SAVE_WITHIN_S)  # On SIGTERM, runs are first suspended to a checkpoint.
    children = announced(coordinator_child(config, head.name, notice), "coordinator", head, head.machine)
    for machine in config.machines:
        names = [f"n{first + index}" for index in range(machine.nodes)]
        own = node_children(config, machine, names, sum(each.nodes for each in config.machines))
        children |= announced(own, "node", machine, machine.name)
        first += machine.nodes
    supervise(
        children,
        until_stdin_closes=attached,
        notice=notice,
        sigterm_reaches_all=False,
        log_paths=[folder / "log"],
    )


if __name__ == "__main__":
    # There is time to import the web server while the caller gets ready. Forks then share all that is loaded.
    importlib.import_module("bondchain.service.server")
    gc.freeze()
    gc.enable()
    if wanted := one_host.wait_for_start():
        run_everything(*wanted)
        os._exit(0)  # The children are gone, and the caller need not wait for modules to be taken apart.
