import os
import resource
from functools import partial
from pathlib import Path

import psutil
import pytest

from bondchain.config.keys import generate_token
from bondchain.errors import BadInput, Unreachable
from bondchain.launch import one_host, slurm
from bondchain.launch.one_host import HostCluster, HostOptions
from bondchain.system import files
from bondchain.system.memory import total_bytes
from bondchain.system.ports import PortClaims
from tests.command import bondchain, workload
from tests.etcd_cluster import eventually
from tests.service.clusters import submission


@pytest.mark.parametrize(
    ("host", "cores", "shape"),
    [
        (HostOptions(), 32, (1, 32)),
        (HostOptions(machines=2), 12, (2, 6)),
        (HostOptions(), 2, (1, 2)),
        (HostOptions(machines=3), 2, (3, 1)),
        (HostOptions(nodes=7), 32, (7, 1)),
        (HostOptions(threads=1), 32, (32, 1)),
        (HostOptions(nodes=2, threads=4), 2, (2, 4)),
    ],
)
def test_the_cores_are_filled_unless_a_shape_is_asked_for(host, cores, shape):
    assert host.shape(cores) == shape


def test_no_other_cluster_chooses_a_port_that_has_yet_to_be_bound(tmp_path):
    with HostCluster(HostOptions(nodes=1, folder=tmp_path)) as cluster:
        head = cluster.config.coordinators[0]
        with PortClaims() as others:  # The coordinator is still starting.
            assert {others.take(head.api_port), others.take(head.port)}.isdisjoint({head.api_port, head.port})
        cluster.wait_for_nodes()
    eventually(lambda: not one_host.is_running(tmp_path))
    with HostCluster(HostOptions(nodes=1, folder=tmp_path)) as cluster:
        assert cluster.config.coordinators[0].api_port == head.api_port


def test_a_jobs_nodes_do_not_count_on_the_memory_of_their_caller(tmp_path):
    """If they did, a run that does not fit would wait for its caller, and the caller for the run."""
    ballast = b"x" * 2**26
    with HostCluster(HostOptions(nodes=1, folder=tmp_path)) as cluster:
        cluster.wait_for_nodes()
        [node] = eventually(lambda: [node for each in cluster.client.machines() for node in each.nodes])
        assert total_bytes() // 2 <= node.memory_bytes <= total_bytes() - len(ballast)


def test_an_idle_node_gives_back_the_memory_of_its_last_run(tmp_path):
    with HostCluster(HostOptions(nodes=1, threads=2, folder=tmp_path / "cluster")) as cluster:
        cluster.wait_for_nodes()
        [node] = (each for each in one_host.processes(tmp_path / "cluster") if each.role == "node")
        memory = psutil.Process(node.pid).memory_info
        fresh_bytes = memory().rss
        cluster.client.wait(cluster.client.submit(workload("distinct", tmp_path, 70, 24), submission(256)))
        eventually(lambda: memory().rss - fresh_bytes < 80 * 2**20, within_s=60)


@pytest.mark.parametrize("name", ["result.json", "cluster.toml", "lock", "log"])
def test_a_folder_with_somebody_elses_file_of_one_of_our_names_is_refused(tmp_path, name):
    (tmp_path / name).write_text(text := '[[coordinators]]\nname = "head1"\n')
    with pytest.raises(BadInput, match="would be overwritten"):
        one_host.lock(tmp_path)
    assert [path.read_text() for path in tmp_path.iterdir()] == [text]


def test_a_result_that_was_put_in_the_folder_later_is_not_replaced(tmp_path):
    run = "run", workload("lab", tmp_path, 4, 2), "--max-bond", 2, "--dir", tmp_path
    bondchain(*run, check=True)
    (tmp_path / "result.json").write_text("another run's")
    bondchain(*run, check=True)
    assert (tmp_path / "result.json").read_text() == "another run's"


def test_the_folder_and_its_keys_are_made_durable(tmp_path, monkeypatch):
    monkeypatch.setattr(files, "sync", (synced := []).append)
    with one_host.lock(folder := tmp_path / "runs" / "first"):
        generate_token(one_host.configure(folder, HostOptions()))
    assert {tmp_path, tmp_path / "runs", folder} <= set(synced)


@pytest.mark.parametrize("victim", ["c0", "n0"])
def test_a_run_whose_child_crashes_at_every_start_says_why(tmp_path, victim):
    (tmp_path / "sitecustomize.py").write_text(
        "import multiprocessing, threading\n"
        "start = threading.Thread.start\n"
        "def refuse(thread):\n"
        f"    if multiprocessing.current_process().name == {victim!r}:\n"
        "        raise RuntimeError('no threads today')\n"
        "    start(thread)\n"
        "threading.Thread.start = refuse\n"
    )
    path = os.pathsep.join(filter(None, [str(tmp_path), os.environ.get("PYTHONPATH")]))
    arguments = "run", workload("lab", tmp_path, 6, 4), "--max-bond", 4, "--nodes", 1
    done = bondchain(*arguments, env=os.environ | {"PYTHONPATH": path}, timeout=100)
    assert done.returncode and f"{victim}: crashed: RuntimeError: no threads today" in done.stderr


@pytest.mark.parametrize("gibibytes", [2, 3])
def test_a_small_run_on_many_threads_ends_under_a_limit_on_its_address_space(tmp_path, gibibytes):
    limit = partial(resource.setrlimit, resource.RLIMIT_AS, (gibibytes * 2**30,) * 2)
    arguments = "run", workload("lab", tmp_path, 40, 30), "--max-bond", 32, "--nodes", 1, "--threads", 32
    done = bondchain(*arguments, preexec_fn=limit, timeout=100)
    assert done.returncode == 0, done.stderr


@pytest.mark.parametrize("name", ["env", "ca.crt"])
def test_a_slurm_job_does_not_overwrite_somebody_elses_file_either(tmp_path, monkeypatch, name):
    monkeypatch.setattr(slurm, "_jobs", lambda _: [])
    (tmp_path / name).write_text("somebody else's")
    with pytest.raises(BadInput, match="would be overwritten"):
        slurm.submit_cluster(tmp_path, None)


def test_a_finished_run_that_is_repeated_on_two_machines_gets_its_second_copies(tmp_path):
    folder, circuit = tmp_path / "run", workload("lab", tmp_path, 8, 600)
    for machine_count in 1, 2:
        options = "--max-bond", 4, "--observe", "Z3", "--every-layers", 2, "--machines", machine_count
        bondchain("run", circuit, *options, "--dir", folder, check=True)
    assert bondchain("verify", "--dir", folder).returncode == 0


def test_a_file_name_that_is_too_long_is_refused() -> None:
    done = bondchain("run", "a" * 300 + ".qasm", "--max-bond", 2)
    assert done.returncode == 2 and "too long" in done.stderr and "Traceback" not in done.stderr


def hide_open_files(monkeypatch):
    """As Linux does from the same user in another container, or after `newgrp`."""
    readlink = Path.readlink

    def refuse(path):
        if path.is_relative_to("/proc"):
            raise PermissionError
        return readlink(path)

    monkeypatch.setattr(Path, "readlink", refuse)


def test_a_cluster_is_stopped_though_its_open_files_are_hidden(tmp_path, monkeypatch):
    assert bondchain("cluster", "up", "--dir", tmp_path, "--nodes", 1).returncode == 0
    try:
        hide_open_files(monkeypatch)
        one_host.stop(tmp_path)
        assert files.read_if_locked(tmp_path / "lock") is None
    finally:
        bondchain("cluster", "down", "--dir", tmp_path)


@pytest.mark.parametrize("is_hidden", [False, True])
def test_stopping_another_hosts_cluster_kills_no_local_group_with_its_number(
    tmp_path, monkeypatch, is_hidden
):
    if is_hidden:
        hide_open_files(monkeypatch)
    with one_host.lock(tmp_path) as held, psutil.Popen(["sleep", "600"], start_new_session=True) as bystander:
        try:
            print(bystander.pid, file=held, flush=True)
            with pytest.MonkeyPatch.context() as patch, pytest.raises(Unreachable):
                patch.setattr(one_host, "STOP_WITHIN_S", 0.5)
                one_host.stop(tmp_path)
            assert bystander.poll() is None
        finally:
            if bystander.poll() is None:
                bystander.kill()
