"""Two clusters that the commands of any release start, stop and upgrade, as docs/operating/ says."""

import fcntl
import os
import shutil
import subprocess
from contextlib import ExitStack
from pathlib import Path

from tests.etcd_cluster import eventually

COORDINATORS, COMPUTE_MACHINES = ("c0", "c1", "c2"), ("m0", "m1")
# etcd keeps its members' addresses in its log, so they are fixed, and such clusters must take turns.
HOSTS = {name: f"127.201.1.{number}" for number, name in enumerate(COORDINATORS + COMPUTE_MACHINES, 1)}
LOCK = Path("/tmp", f"bondchain-upgrade-{os.getuid()}.lock")  # The same whatever TMPDIR is, as they are.


class AnyCluster:
    """`command` is the `bondchain` of one release. The cluster runs for the length of a `with` block."""

    def __init__(self, command: str, folder: Path) -> None:
        self.command, self.folder = command, folder
        self.url = ""
        self.as_operator: list[object] = []

    def say(self, *arguments: object, token: str = "", code: int = 0) -> str:
        """Give a command, as the owner of `token`. If it is meant to fail, return its complaint."""
        environment = os.environ | {"BONDCHAIN_SERVER": self.url, "BONDCHAIN_TOKEN": token}
        words = [self.command, *map(str, arguments)]
        done = subprocess.run(words, capture_output=True, text=True, env=environment, cwd=self.folder)
        assert done.returncode == code and "Traceback" not in done.stderr, done.stderr
        return done.stderr if code else done.stdout.strip()

    def operate(self, *arguments: object) -> str:
        return self.say(*arguments, *self.as_operator)

    def set_up(self) -> None:
        """What release 0.1 needed before the first start."""

    def upgrade_keys(self) -> None:
        """What a cluster of release 0.1 needs before a later one starts."""


class OneHostCluster(AnyCluster):
    def __enter__(self) -> None:
        self.as_operator = ["--dir", "cluster"]
        self.url = self.operate("cluster", "up", "--nodes", 2, "--machines", 2, "--threads", 1).split()[-1]

    def __exit__(self, *_: object) -> None:
        self.operate("cluster", "down")


class FixedMachinesCluster(AnyCluster):
    """Each machine has a folder, with a copy of the cluster's file and only the keys that it should have."""

    def set_up(self) -> None:
        text = 'store = "etcd"\n[defaults]\nfirst_node_port = 7410\n'
        text += "".join(
            f'[[coordinators]]\nname = "{name}"\nhost = "{HOSTS[name]}"\n' for name in COORDINATORS
        )
        for name in ("operator", *HOSTS):
            (self.folder / name / "keys").mkdir(mode=0o700, parents=True)
            (self.folder / name / "cluster.toml").write_text(text)
        made = {
            Path(path).name for path in self.say("keys", "--config", "operator/cluster.toml").splitlines()
        }
        for name in HOSTS:
            for key in made - {"ca.key"} if name in COORDINATORS else {"cluster.key"}:
                self._hand_out(key, name)

    def upgrade_keys(self) -> None:
        self.say("keys", "--config", "operator/cluster.toml", "--machine", *COMPUTE_MACHINES)
        for name in HOSTS:
            self._hand_out(f"machine-{name}.pem", name)

    def _hand_out(self, key: str, machine: str) -> None:
        shutil.copy(self.folder / "operator/keys" / key, self.folder / machine / "keys")

    def __enter__(self) -> None:
        self.as_operator = ["--config", "operator/cluster.toml"]
        self.url = ",".join(f"http://{HOSTS[name]}:7401" for name in COORDINATORS)
        with ExitStack() as stack:  # It stops the nodes first, and the coordinators last.
            fcntl.flock(stack.enter_context(LOCK.open("w")), fcntl.LOCK_EX)
            for name in COORDINATORS:
                self._start(stack, name, "coordinator", "--name", name)
            for name in COMPUTE_MACHINES:
                self._start(stack, name, "node", "--machine", name, "--host", HOSTS[name])
            eventually(self._is_serving)
            self._running = stack.pop_all()

    def __exit__(self, *_: object) -> None:
        self._running.close()

    def _start(self, stack: ExitStack, machine: str, *arguments: str) -> None:
        words = [self.command, *arguments, "--config", "cluster.toml"]
        log = stack.enter_context((self.folder / machine / "log").open("a"))
        process = stack.enter_context(subprocess.Popen(words, cwd=self.folder / machine, stderr=log))
        stack.callback(process.terminate)

    def _is_serving(self) -> bool:
        def serving_count(*arguments: str) -> int:
            words = [self.command, *arguments, *map(str, self.as_operator)]
            return subprocess.run(words, capture_output=True, text=True, cwd=self.folder).stdout.count(
                "serving"
            )

        has_store = serving_count("store", "status") == len(COORDINATORS)
        return has_store and serving_count("machine", "list") == len(HOSTS)


CLUSTERS = {"sqlite": OneHostCluster, "etcd": FixedMachinesCluster}
