"""Which processes a host runs, under a supervisor. Run as a program, it is that of a one-host cluster."""

import gc

if __name__ == "__main__":
    gc.disable()  # Until all is imported. Modules are never garbage, and a job is waiting.

import importlib
import itertools
import os
import socket
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from bondchain.config import keys
from bondchain.config.cluster import Config, MachineConfig
from bondchain.launch import one_host, this_host
from bondchain.reference.fingerprint import own_arithmetic
from bondchain.results.arithmetic import Scope
from bondchain.runtime.formatting import format_own_folder
from bondchain.runtime.members import pool
from bondchain.runtime.net.stream import listen
from bondchain.runtime.node import NodeProcess
from bondchain.schemas.status import Process, Role
from bondchain.system.files import close_to_others
from bondchain.system.memory import bytes_beside_parent, limit_own_memory, part_of_each_node, total_bytes
from bondchain.system.supervisor import StopNotice, crash_on_error, predecessor, supervise

Children = dict[str, Callable[[], object]]  # By name, what each forked process does.


def node_children(
    config: Config,
    machine: MachineConfig,
    names: Sequence[str],
    memory_bytes: int,
    notice: StopNotice | None,
    host_nodes: int = 0,
    keeps_ports: bool = False,
) -> Children:
    """A node for each name, with the machine's number of threads and so much memory.

    `host_nodes` is how many share the file's limit on a host's memory, if there are more than these.
    If this process `keeps_ports`, a node's port stays open while the node is started again. A call is then
    refused only if the supervisor is dead too, so that no successor will come and tell why the node died.
    """
    limit_bytes = config.memory_bytes and part_of_each_node(config.memory_bytes, host_nodes or len(names))
    memory_bytes = min(memory_bytes, limit_bytes or memory_bytes)
    arithmetic = own_arithmetic(Scope.COMPILER)  # Now, while the files are those that were loaded.

    def open_port(index: int) -> socket.socket:
        return listen(config.bind_address(machine.host), machine.node_port(index))

    kept_ports = [open_port(index) for index in range(len(names)) if keeps_ports]

    def be_node(name: str, index: int) -> None:
        close_to_others(machine.data_dir)
        limit_own_memory(limit_bytes, pool.resident_bytes)
        port = kept_ports[index] if keeps_ports else open_port(index)
        NodeProcess(config, machine, name, port, keeps_ports, memory_bytes, arithmetic).run(notice)

    return {name: partial(be_node, name, index) for index, name in enumerate(names)}


def file_keeper_child(config: Config, machine: MachineConfig, owner: str = "") -> Children:
    """A node that has no threads, and so only keeps the files of a machine that has no other."""
    name = f"{owner or machine.name}-files"
    return node_children(config, replace(machine, threads=0), [name], total_bytes(), notice=None)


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
    if not names:  # It only keeps files, and has those to hand over.
        names, machine = [f"{machine.name}-files"], replace(machine, threads=0)
    notice = StopNotice(names, notice_s)
    memory_bytes = total_bytes() // max(1, machine.nodes)
    supervise(node_children(config, machine, names, memory_bytes, notice, keeps_ports=True), notice=notice)
    notice.check_has_sufficed(machine.data_dir)


def run_coordinator_host(config: Config, name: str) -> None:
    """Run a coordinator until stopped, with a node that only keeps its machine's files."""
    settings = config.coordinator(name)
    machine = config.machine(settings.machine, settings.host)
    after_its_nodes = machine.node_port(machine.nodes)
    machine = replace(machine, first_node_port=after_its_nodes)
    keys.load_credentials(config, machine)
    supervise(coordinator_child(config, name) | file_keeper_child(config, machine, owner=name))


def run_one_host(folder: Path, attached: bool) -> None:
    """Run the coordinator and all nodes of the cluster in this folder. Nodes are named n0, n1 and so on."""

    def announced(children: Children, role: Role, machine: str, data_dir: Path) -> Children:
        def be(name: str) -> None:
            one_host.announce(folder, Process(name, role, os.getpid(), machine, str(data_dir)))
            if role == "node":
                is_first_start = predecessor().exit_code is None
                format_own_folder(data_dir, folder, is_new=is_first_start and data_dir in new_folders)
            children[name]()

        return {name: partial(be, name) for name in children}

    config = one_host.load_config(folder)
    keys.generate(config)
    new_folders = this_host.new_data_folders(config)  # Before any child has made one.
    head = config.coordinators[0]
    # On SIGTERM, runs are first suspended to a checkpoint.
    notice = StopNotice([head.name], one_host.SAVE_WITHIN_S)
    children = announced(
        coordinator_child(config, head.name, notice), "coordinator", head.machine, head.data_dir
    )
    all_bytes = bytes_beside_parent() if attached else total_bytes()
    node_count = max(1, sum(machine.nodes for machine in config.machines))
    numbers = itertools.count()
    for machine in config.machines:
        names = [f"n{next(numbers)}" for _ in range(machine.nodes)]
        nodes = node_children(config, machine, names, all_bytes // node_count, None, node_count)
        children |= announced(
            nodes or file_keeper_child(config, machine), "node", machine.name, machine.data_dir
        )
    logs = [folder / "log"]
    supervise(
        children, notice, logs, until_stdin_closes=attached, sigterm_reaches_all=False, may_give_up=True
    )


if __name__ == "__main__":
    # There is time to import the web server while the caller gets ready. Forks then share all that is loaded.
    importlib.import_module("bondchain.service.server")
    importlib.import_module("numpy.ma")  # NumPy loads it at the first median, which is of the first layout.
    gc.freeze()
    gc.enable()
    if wanted := one_host.wait_for_start():
        crash_on_error(run_one_host)(*wanted)
        os._exit(0)  # The children are gone, and the caller need not wait for modules to be taken apart.
