"""A cluster's life under a real Slurm."""

import re
import shutil
from contextlib import suppress
from pathlib import Path

import psutil
import pytest
from msgspec.structs import replace

from bondchain.client import Client
from bondchain.config import keys
from bondchain.launch.one_host import load_config
from bondchain.schemas.submission import Tuning
from tests.cli.long_run import LongRun
from tests.command import bondchain, workload
from tests.etcd_cluster import eventually
from tests.service.clusters import one_host, submission
from tests.slurm_cluster import ROOT, Slurm, running_slurm
from tests.system.test_files import open_to_others

pytestmark = pytest.mark.needs(ROOT, "slurm")


class Cluster(LongRun):
    def __init__(self, slurm: Slurm, folder: Path, machines: int = 2) -> None:
        self.slurm, self.folder = slurm, folder / "cluster"
        super().__init__(folder, ("--dir", self.folder), slurm.environment)
        self.up(machines)
        self.begin()

    def up(self, machines: int) -> None:
        self.url = self("slurm", "up", "--machines", machines, "--notice", 120, sbatch=("--time=60",))
        self.job = self.slurm("squeue", "--noheader", "--format=%i")

    def add(self) -> str:
        return self("slurm", "add", "--machines", 1, "--cores", 1, sbatch=("--time=60",))

    def guest_works(self) -> bool:
        return any(node.startswith("job") for node in self.status()["nodes"])

    def reach_time_limit(self, job: str, then_avoid: str = "") -> None:
        """Slurm itself sends the warning, at its next look at the clock."""
        self.slurm("scontrol", "update", f"job={job}", "TimeLimit=2")
        eventually(lambda: self.slurm.job(job, "State") == "PENDING", within_s=150)
        self.slurm("scontrol", "update", f"job={job}", "TimeLimit=60", f"ExcNodeList={then_avoid}")

    def finish(self) -> None:
        super().finish()
        self("slurm", "down")
        assert not self.slurm("squeue", "--noheader")
        self("verify")


def test_time_limits_lose_no_work_even_on_other_hosts(tmp_path: Path) -> None:
    with running_slurm(host_count=4) as slurm:
        cluster = Cluster(slurm, tmp_path)
        guests = cluster.add()
        eventually(cluster.guest_works)

        cluster.reach_time_limit(guests)
        assert not cluster.events("restart"), "the guest left without handing over"
        eventually(cluster.guest_works)

        gates_done = cluster.status()["gates_done"]
        cluster.reach_time_limit(cluster.job, then_avoid=slurm.job(cluster.job, "BatchHost"))
        assert cluster.events("suspended")
        [restart] = eventually(lambda: cluster.events("restart"))
        assert restart["reason"] == "resumed"
        earlier = [each for each in cluster.events("checkpoint") if each["time"] < restart["time"]]
        assert restart["gate_index"] == earlier[-1]["gate_index"] >= gates_done > 0
        assert cluster.url not in (cluster.folder / "env").read_text()
        eventually(cluster.guest_works)

        status = cluster.status()
        assert status["saved_on_machines"] == 1 and "one shared file system" in status["warnings"][0]
        cluster.finish()


def test_jobs_that_are_killed_take_nothing_along(tmp_path: Path) -> None:
    with running_slurm(host_count=4) as slurm:
        cluster = Cluster(slurm, tmp_path, machines=3)
        guests = cluster.add()
        eventually(cluster.guest_works)
        count = len(cluster.events("checkpoint"))
        eventually(lambda: len(cluster.events("checkpoint")) > count + 1)
        shards = [shard for line in cluster.events("checkpoint") for shard in line["shards"]]
        assert {copy["machine"] for shard in shards for copy in shard["copies"]} <= {"m0", "m1", "m2"}

        saved = cluster.status()["saved_gate_index"]
        slurm("scancel", "--full", "--signal=KILL", guests, cluster.job)
        eventually(lambda: not slurm("squeue", "--noheader"))
        cluster.up(machines=1)
        assert eventually(lambda: cluster.events("restart"))[0]["gate_index"] >= saved
        cluster.finish()


def test_a_job_keeps_its_files_private_and_imports_nothing_from_where_it_was_submitted(tmp_path, monkeypatch):
    (tmp_path / "typer.py").write_text("raise SystemExit('a stranger planted this')")
    monkeypatch.chdir(tmp_path)
    with running_slurm(host_count=2) as slurm:
        cluster = Cluster(slurm, tmp_path, machines=1)
        cluster.add()
        eventually(cluster.guest_works)
        assert open_to_others(cluster.folder) == {".", "env"}  # On loopback there is no ca.crt.
        cluster("slurm", "down")


def test_guests_that_have_only_the_shared_file_compute_under_names_of_their_own(tmp_path: Path) -> None:
    with running_slurm(host_count=2) as slurm, one_host(tmp_path / "cluster") as cluster:
        config = cluster.config
        (shared,) = keys.generate(config, [replace(config.machine("guests"), guest=True)])
        shutil.copy(shared, tmp_path)
        replace(config, keys_dir=tmp_path).save(path := tmp_path / "cluster.toml")
        options = "--config", path, "--machines", 2, "--cores", 1
        bondchain("slurm", "add", *options, env=slurm.environment, cwd=tmp_path)  # Its log goes there.
        eventually(lambda: sum(each.guest and each.reachable for each in cluster.operator.machines()) == 2)
        job = submission(32, tuning=Tuning(balance=False))
        cluster.operator.wait(run := cluster.operator.submit(workload("lab", tmp_path, 60, 20), job))
        history = cluster.operator.history(run).decode()
        assert len(set(re.findall(r"-([a-z2-7]{16})\.guests-0", history))) == 2
        bondchain("slurm", "down", "--config", path, "--guests", env=slurm.environment)


def test_mistakes_are_refused_and_leave_no_job(tmp_path: Path) -> None:
    with running_slurm(host_count=1) as slurm:

        def refusal(*arguments: object) -> str:
            done = bondchain("slurm", *arguments, env=slurm.environment)
            assert done.returncode == 2, done.stderr
            return done.stderr

        up = "up", "--dir", tmp_path, "--machines", 1, "--no-wait", "--"
        assert "invalid partition" in refusal(*up, "--partition=none")
        assert "longer --time" in refusal(*up, "--time=5")
        assert "cannot read" in refusal("add", "--dir", tmp_path, "--machines", 1)
        eventually(lambda: not slurm("squeue", "--noheader"))

        assert bondchain("slurm", *up, "--hold", env=slurm.environment).returncode == 0
        assert "already this cluster" in refusal(*up)
        assert bondchain("slurm", "down", "--dir", tmp_path, env=slurm.environment).returncode == 0
        assert not slurm("squeue", "--noheader")


def test_the_job_goes_on_saving_when_its_other_host_dies(tmp_path: Path) -> None:
    with running_slurm(host_count=2) as slurm:
        cluster = Cluster(slurm, tmp_path)
        eventually(lambda: len(cluster.status()["nodes"]) == 2)
        processes = Client.as_operator(load_config(cluster.folder)).status(cluster.run).processes
        task = psutil.Process(next(each.pid for each in processes if each.machine == "m1")).parent()
        for process in [task, *task.children(recursive=True)]:
            with suppress(psutil.Error):
                process.kill()
        eventually(lambda: cluster.events("restart"))
        count = len(cluster.events("checkpoint"))
        eventually(lambda: len(cluster.events("checkpoint")) > count)
        cluster.finish()
