"""Real etcd members on loopback, each with its guard in a thread, and the faults to do to them."""

import os
import random
import shutil
import signal
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from typing import TypeVar

from bondchain.config import keys
from bondchain.config.cluster import Config, CoordinatorConfig
from bondchain.runtime.store.etcd.client import EtcdClient
from bondchain.runtime.store.etcd.member import EtcdMember
from bondchain.runtime.store.etcd.store import EtcdStore
from bondchain.runtime.store.opening import open_store
from bondchain.runtime.store.store import Store, StoreError
from tests.processes import stands_still

T = TypeVar("T")


def eventually(attempt: Callable[[], T | None], within_s: float = 90) -> T:
    """The first true result. A store that does not answer is asked again."""
    deadline = time.monotonic() + within_s
    while time.monotonic() < deadline:
        with suppress(StoreError):
            if result := attempt():
                return result
        time.sleep(0.05)
    raise AssertionError(f"still not so after {within_s} s")


def etcd_config(folder: Path, member_count: int = 3, lease_s: float = 1.0) -> Config:
    """On a loopback address of its own, and below the ports that Linux hands out, so that they stay free."""
    draw = random.SystemRandom()
    host, first_port = f"127.{draw.randrange(1, 255)}.{draw.randrange(255)}.1", draw.randrange(10000, 30000)
    coordinators = tuple(
        CoordinatorConfig(
            name=f"c{i}",
            machine=f"m{i}",
            host=host,
            data_dir=folder / f"c{i}",
            port=first_port + 5 * i,
            api_port=first_port + 5 * i + 1,
            etcd_client_port=first_port + 5 * i + 2,
            etcd_peer_port=first_port + 5 * i + 3,
            etcd_guard_port=first_port + 5 * i + 4,
        )
        for i in range(member_count)
    )
    config = Config(coordinators=coordinators, store="etcd", keys_dir=folder / "keys", lease_s=lease_s)
    keys.generate(config)
    return config


class EtcdCluster:
    def __init__(self, config: Config) -> None:
        self.config = config
        self.names = [each.name for each in config.coordinators]
        self.members: dict[str, EtcdMember] = {}
        self._running: dict[str, tuple[threading.Event, threading.Thread]] = {}

    def start(self, *names: str) -> None:
        for name in names:
            member, stop = EtcdMember(self.config, name), threading.Event()
            thread = threading.Thread(target=member.run, args=[stop], daemon=True)
            self.members[name], self._running[name] = member, (stop, thread)
            thread.start()

    def kill(self, *names: str) -> None:
        """All at the same moment, with their guards."""
        for name in names:
            self._running[name][0].set()
        for name in names:
            self.signal(name, signal.SIGKILL)
        for name in names:
            self._running.pop(name)[1].join()
            del self.members[name]

    def signal(self, name: str, number: int) -> None:
        if pid := self.members[name].pid:
            with suppress(ProcessLookupError):
                os.kill(pid, number)
            if number == signal.SIGSTOP:
                eventually(lambda: stands_still(pid))

    def wait_until_serving(self, *names: str) -> None:
        try:
            eventually(lambda: all(self.members[name].serving for name in names or self.members))
        except AssertionError:
            raise AssertionError({name: member.state for name, member in self.members.items()}) from None

    def wait_until_saying(self, name: str, words: str) -> None:
        eventually(lambda: words in self.members[name].state)

    def etcd_leader(self) -> str:
        def leads(name: str) -> bool:
            with closing(EtcdClient(self.config, [self.config.coordinator(name)])) as client:
                status = client.call("maintenance/status", {}, needs_quorum=False)
            return status.get("leader") == status["header"]["member_id"]

        return eventually(lambda: next(filter(leads, self.members), None))

    def voter_count(self) -> int:
        with closing(EtcdClient(self.config, self.config.coordinators)) as client:
            return sum(
                not each.get("isLearner") for each in client.call("cluster/member/list", {})["members"]
            )

    def store(self, name: str | None = None) -> Store:
        return open_store(self.config, name)

    def write(self, **changes: bytes) -> None:
        with closing(self.store()) as store:
            eventually(lambda: (term := store.lead("writer")) and store.commit(term, changes))

    def contents(self, *names: str) -> dict[str, bytes]:
        """As read, with a quorum, through these members or any."""
        members = [self.config.coordinator(name) for name in names or self.names]
        with closing(EtcdStore(self.config, members)) as store:
            return eventually(lambda: [store.read("")])[0]

    def disk(self, name: str) -> Path:
        return self.config.coordinator(name).data_dir / "etcd"

    def back_up(self, name: str) -> None:
        """Copy the disk of a member, as a snapshot of its machine would."""
        self.signal(name, signal.SIGSTOP)
        shutil.copytree(self.disk(name), self.disk(name).with_name("backup"), dirs_exist_ok=False)
        self.signal(name, signal.SIGCONT)

    def spoil(self, name: str, how: str) -> None:
        """Leave a stopped member with a disk that is "empty", "old" (from `back_up`) or "garbled"."""
        if how == "garbled":
            for path in self.disk(name).glob("member/*/*"):
                with path.open("r+b") as file:
                    file.write(random.Random(0).randbytes(16384))
            return
        shutil.rmtree(self.disk(name), ignore_errors=True)
        if how == "old":
            self.disk(name).with_name("backup").rename(self.disk(name))


@contextmanager
def running_cluster(folder: Path, member_count: int = 3, lease_s: float = 1.0) -> Iterator[EtcdCluster]:
    cluster = EtcdCluster(etcd_config(folder, member_count, lease_s))
    try:
        cluster.start(*cluster.names)
        cluster.wait_until_serving()
        yield cluster
    finally:
        cluster.kill(*cluster.members)
        for name in cluster.names:  # etcd reserves 128 MB for each log.
            for path in cluster.disk(name).parent.glob("*/member"):
                shutil.rmtree(path)
