"""The procedures of docs/operating/, on real processes with etcd. Each machine has a loopback address."""

import json
import shutil
import signal
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from bondchain.cli import machines
from bondchain.config.cluster import Config
from bondchain.schemas.status import HOLDS_THE_STORE
from tests.addresses import own_subnet
from tests.cli.long_run import LongRun
from tests.command import BONDCHAIN, bondchain
from tests.disks import format_disk
from tests.etcd_cluster import eventually
from tests.faults.scene import PATIENT_S
from tests.service.clusters import bell

HEADS = "head1", "head2", "head3"
GRACE_S = 5


class Site(LongRun):
    def __init__(self, folder: Path, heads: tuple[str, ...] = HEADS) -> None:
        self.heads = heads
        self.folder, self.config = folder, folder / "cluster.toml"
        self.subnet = own_subnet()
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        super().__init__(folder, ("--config", self.config))

    def set_up(self, grace_s: float = GRACE_S) -> None:
        heads = (f'[[coordinators]]\nname = "{h}"\nhost = "{self.subnet}.{h[-1]}"\n' for h in self.heads)
        self.config.write_text(
            f'store = "etcd"\ngrace_s = {grace_s}\n[defaults]\nfirst_node_port = 7410\n{"".join(heads)}'
        )
        self("keys")
        for name in self.heads:
            self.start(name)
        self.start("a", 11)
        self.start("b", 12)
        eventually(lambda: self.voters() == set(self.heads))
        self.begin()
        self.await_nodes("a", "b")

    def start(self, name: str, address: int = 0) -> None:
        """Each gets a copy of the file, and only the keys that the guide says it needs."""
        own = self.folder / name
        (own / "keys").mkdir(parents=True, exist_ok=True)
        shutil.copy(self.config, own)
        self("keys", "--machine", name)
        for key in (self.folder / "keys").iterdir():
            is_for_coordinators = key.suffix != ".pem" and key.name != "ca.key"
            if key.name == f"machine-{name}.pem" or (name in self.heads and is_for_coordinators):
                shutil.copy(key, own / "keys")
        format_disk(own / "data" / name)
        role = ["node", "--machine", name, "--host", f"{self.subnet}.{address}"]
        command = [BONDCHAIN, *(["coordinator", "--name", name] if name in self.heads else role)]
        with (self.folder / f"{name}.log").open("a") as log:
            self.processes[name] = subprocess.Popen(
                [*command, "--config", own / "cluster.toml"], stderr=log, env=self.environment
            )

    def stop(self, *names: str, how: signal.Signals = signal.SIGTERM) -> None:
        for name in names:
            self.processes[name].send_signal(how)
        for name in names:
            self.processes.pop(name).wait()

    def destroy(self, *names: str) -> None:
        self.stop(*names, how=signal.SIGKILL)
        for name in names:
            shutil.rmtree(self.folder / name)

    def voters(self) -> set[str]:
        found = json.loads(bondchain("store", "status", "--json", "--config", self.config).stdout or "[]")
        return {each["name"] for each in found if each["store"] == "serving"}

    def await_nodes(self, *machines: str) -> None:
        """Until the run is getting on, on just these."""
        eventually(lambda: set(self.status()["nodes"]) == {f"{name}-0" for name in machines})
        gates_done = self.status()["gates_done"]
        eventually(lambda: (now := self.status())["gates_done"] > gates_done and now["state"] == "running")


@pytest.fixture
def site(tmp_path: Path, request: pytest.FixtureRequest) -> Iterator[Site]:
    site = Site(tmp_path)
    try:
        site.set_up(getattr(request, "param", GRACE_S))
        yield site
    finally:
        site.stop(*site.processes, how=signal.SIGKILL)


@pytest.mark.parametrize("site", [PATIENT_S], indirect=True)
def test_growing_draining_and_rebooting_cost_no_work(site: Site) -> None:
    """No step may wait for the grace period, and a node that the host holds up must not pass for dead."""
    site.start("c", 13)
    site.await_nodes("a", "b", "c")

    eventually(lambda: site.events("checkpoint"))
    site("machine", "drain", "a", "--wait")
    assert "drained" in site("machine", "list") and (site.folder / "a/data/a/DRAINED").exists()
    site.destroy("a")
    site.await_nodes("b", "c")
    site.start("a", 11)
    site("machine", "serve", "a")
    site.await_nodes("a", "b", "c")

    site.stop("b")
    site.await_nodes("a", "c")
    site.start("b", 12)
    site.await_nodes("a", "b", "c")
    assert not site.events("restart")

    gates_done = site.status()["gates_done"]
    site.stop("a", "b", "c")
    assert site.status()["saved_gate_index"] >= gates_done
    site.stop(*HEADS)
    for name, address in [("a", 11), ("b", 12), ("c", 13), *((head, 0) for head in HEADS)]:
        site.start(name, address)
    site.await_nodes("a", "b", "c")
    site.finish()


def test_machines_that_are_given_notice_together_take_no_file_along(site: Site) -> None:
    def files_on(*machines: str) -> set[Path]:
        folders = [site.folder / name / "data" / name for name in machines]
        return {path.relative_to(each) for each in folders for path in each.glob("r*/points/*.point")}

    site.start("c", 13)
    for name in HEADS:  # So that the others hold every copy.
        site("machine", "drain", name, "--wait")
    assert list(site.folder.glob("*/data/*/DRAINED")) == [site.folder / "head1/data/head1/DRAINED"]
    site.finish()
    eventually(lambda: files_on("a") == files_on("b") == files_on("c"))
    for name in HEADS:
        site("machine", "serve", name)
    eventually(lambda: not list(site.folder.glob("*/data/*/DRAINED")))
    files = files_on("a")
    assert not files_on(*HEADS)
    site.stop("a", "b", "c")
    assert not list(site.folder.glob("*/data/*/DRAINED"))
    assert files and files <= files_on(*HEADS)
    for name in "a", "b", "c":
        shutil.rmtree(site.folder / name)
    assert "X3 Y4" in site("result", site.run)


def test_the_head_with_a_sqlite_store_gives_up_its_files_but_never_says_drained(tmp_path: Path) -> None:
    site = Site(tmp_path, ("head1",))
    site.config.write_text(
        f"grace_s = {PATIENT_S}\n[defaults]\nfirst_node_port = 7410\n"
        f'[[coordinators]]\nname = "head1"\nhost = "{site.subnet}.1"\n'
    )
    site("keys")

    def listed() -> dict[str, dict]:
        found = json.loads(bondchain("machine", "list", "--json", "--config", site.config).stdout or "[]")
        return {each["name"]: each for each in found if each["reachable"]}

    try:
        site.start("head1")
        eventually(listed)
        run = site("submit", bell(tmp_path), "--max-bond", 2, "--observe", "Z0 Z1")  # Only the head has it.
        site.start("a", 11)
        site.start("b", 12)
        result = site("result", run, "--wait")
        eventually(lambda: len(listed()) == 3)

        site("machine", "drain", "head1", "--wait")
        eventually(lambda: listed().get("head1", {}).get("why_not_drained") == HOLDS_THE_STORE)
        site.stop("head1")
        folder = tmp_path / "head1/data/head1"
        assert folder.exists() and not (folder / "DRAINED").exists()
        shutil.rmtree(folder)
        site.start("head1")
        assert site("result", run, "--wait") == result
    finally:
        site.stop(*site.processes, how=signal.SIGKILL)


def test_a_lost_machine_is_replaced_under_a_new_name_at_its_address(site: Site) -> None:
    site.destroy("a")
    site.start("c", 11)
    site.await_nodes("b", "c")
    site("machine", "gone", "a")
    count = len(site.events("restart"))
    site.finish()
    assert len(site.events("restart")) == count


def test_verify_reads_etcd_and_the_files_that_are_on_its_own_host(site: Site) -> None:
    site.finish()
    elsewhere = bondchain("verify", "--config", site.config)
    assert elsewhere.returncode == 0 and "r1: ok" in elsewhere.stdout and "were not read" in elsewhere.stderr

    for name in "a", "b", *HEADS:
        (site.folder / "data" / name).mkdir(parents=True)  # As if each were on this host, and had lost all.
    here = bondchain("verify", "--config", site.config)
    assert here.returncode == 1 and ".point is missing" in here.stdout and "were not read" not in here.stderr


def test_a_revoked_machine_is_shut_out_and_new_keys_keep_the_run(site: Site) -> None:
    def listed(machine: str) -> dict:
        return next(each for each in json.loads(site("machine", "list", "--json")) if each["name"] == machine)

    eventually(lambda: site.events("checkpoint"))
    assert "--unlisted" in bondchain("machine", "revoke", "aa", "--config", site.config).stderr
    site("machine", "revoke", "a")
    site.await_nodes("b")
    site.stop("a")
    site.start("a", 11)
    eventually(lambda: listed("a")["copy_count"] == 0)
    assert listed("a")["state"] == "revoked" and not listed("a")["reachable"]

    coordinators = json.loads(site("store", "status", "--json"))
    leader = next(each["name"] for each in coordinators if each["leading"])
    assert "new keys" in bondchain("machine", "revoke", leader, "--config", site.config).stderr
    eventually(lambda: not listed(leader)["reachable"] and listed("b")["reachable"])
    site.await_nodes("b")

    site.stop("a", "b")
    site.stop(*HEADS)
    shutil.rmtree(site.folder / "keys")
    for name, address in [("a", 11), ("b", 12), *((head, 0) for head in HEADS)]:
        site.start(name, address)
    site.await_nodes("b")
    site.finish()


def test_coordinators_are_replaced_and_moved_while_the_run_goes_on(site: Site) -> None:
    site.destroy("head1")
    site.start("head1")
    eventually(lambda: site.voters() == set(HEADS))

    site.destroy("head2")
    site.config.write_text(site.config.read_text().replace(f'{site.subnet}.2"', f'{site.subnet}.4"'))
    for name in ("store.crt", "api.crt"):
        (site.folder / "keys" / name).unlink()
    site("keys")
    for name, address in [("a", 11), ("b", 12)]:
        site.stop(name)
        site.start(name, address)
        site.await_nodes("a", "b")
    (log := site.folder / "head2.log").unlink()
    site.start("head2")
    eventually(lambda: "head2: serving" in log.read_text())
    for name in ("head1", "head3"):
        site.stop(name)
        site.start(name)
        eventually(lambda: site.voters() == set(HEADS))
    site.await_nodes("a", "b")
    assert not site.events("restart")
    site.finish()


def test_the_example_file_loads() -> None:
    config = Config.load(Path(__file__).parents[2] / "deploy" / "cluster.toml")
    assert config.copy_count == 2 and config.machine("unlisted").threads == 8


def test_a_rescued_folder_can_be_served_beside_a_node_that_has_the_files_port(tmp_path, monkeypatch) -> None:
    (file := tmp_path / "cluster.toml").write_text(
        '[defaults]\nfirst_node_port = 7410\n[[coordinators]]\nname = "head"\nhost = "127.0.0.1"\n'
    )
    ports = []
    monkeypatch.setattr(machines, "run_nodes", lambda _, entry, __: ports.append(entry.node_port(0)))
    for port in None, 7500:
        machines.node(file, "rescued", "127.0.0.1", nodes=0, port=port)
    assert ports == [7410, 7500]
