"""A shared cluster, through the commands alone."""

import json
import os
import re
import shutil
import signal

import pytest

from bondchain.circuit.compiler import compile_circuit
from bondchain.circuit.options import CompileOptions
from bondchain.cli.operate import connect
from bondchain.launch import one_host
from tests.command import bondchain, result_of, shared_cluster, workload
from tests.etcd_cluster import eventually
from tests.faults.witness import irreplaceable_files, short_of_copies
from tests.processes import has_ended


def test_a_cluster_from_up_to_down_and_up_again(tmp_path):
    folder, circuit, environment = tmp_path / "cluster", workload("lab", tmp_path, 20, 40), dict(os.environ)

    def say(*arguments, code=0):
        done = bondchain(*arguments, env=environment)
        assert done.returncode == code and "Traceback" not in done.stderr, done.stderr
        return done.stderr if code else done.stdout.strip()

    def state_of(machine):
        return dict(row.split()[:2] for row in say("machine", "list").splitlines())[machine]

    assert "BONDCHAIN_SERVER" in say("runs", code=2)
    assert "holds no run" in say("cluster", "down", "--dir", folder, code=2)
    up = "cluster", "up", "--dir", folder, "--nodes", 3, "--machines", 3
    try:
        environment["BONDCHAIN_SERVER"] = say(*up).splitlines()[-1]
        assert "already running" in say(*up, code=2)
        environment["BONDCHAIN_TOKEN"] = say("token", "create", "ada", "--dir", folder)
        assert "ada" in say("token", "list", "--dir", folder)
        assert "only an operator" in say("token", "create", "bob", code=2)
        assert "cannot read" in say("submit", tmp_path / "absent.qasm", "--max-bond", 8, code=2)
        assert "cutoff" in say("submit", circuit, "--max-bond", 8, "--cutoff", "nan", code=2)

        submit = "submit", circuit, "--max-bond", 8, "--observe", "X3 Y4", "--key", "k", "--priority", 3
        run = say(*submit)
        say("result", run, "--wait", "--out", tmp_path / "result.json")
        expected = result_of("reference", circuit, tmp_path, "--max-bond", 8, "--observe", "X3 Y4")
        assert json.loads((tmp_path / "result.json").read_text())["observables"] == expected["observables"]
        status = json.loads(say("status", run, "--json"))
        assert (status["state"], status["priority"], len(status["processes"])) == ("done", 3, 4)
        assert say("history", run) == say("history", "--dir", folder)
        assert "already done" in say("cancel", run, code=2)

        say("machine", "drain", "m1", "--dir", folder)
        assert state_of("m1") in ("draining", "drained")  # Moving its files may be quicker than this command.
        say("machine", "drain", "m1", "--wait", "--dir", folder)
        assert state_of("m1") == "drained"
        assert [each.parent.name for each in folder.glob("machines/*/DRAINED")] == ["m1"]
        other_disks = (irreplaceable_files(folder / "machines" / name) for name in ("m0", "m2"))
        assert not short_of_copies({run: 1}, {}, other_disks, 2)
        assert "not gone" in say("machine", "gone", "m1", "--dir", folder, code=2)
        assert "no machine m9" in say("machine", "drain", "m9", "--dir", folder, code=2)
        say("machine", "serve", "m1", "--dir", folder)
        eventually(lambda: not (folder / "machines/m1/DRAINED").exists())
        say("machine", "drain", "m0", "--wait", "--dir", folder)
        assert (folder / "machines/m0/DRAINED").exists()  # On one host, the store's folder is a disk apart.
        say("machine", "serve", "m0", "--dir", folder)
        assert "no coordinator would be left" in say("machine", "revoke", "m0", "--dir", folder, code=2)
        say("machine", "revoke", "m2", "--dir", folder)
        assert state_of("m2") == "revoked"
        assert "is revoked" in say("machine", "drain", "m2", "--dir", folder, code=2)

        say("cluster", "down", "--dir", folder)
        eventually(lambda: all(has_ended(each["pid"]) for each in status["processes"]))
        assert "no cluster is running" in say("token", "list", "--dir", folder, code=1)
        assert say(*up).splitlines()[-1] == environment["BONDCHAIN_SERVER"]
        assert say(*submit) == run and expected["state_digest"] in say("result", run)
        say("delete", run)
        assert say("runs", "--json") == "[]"
        say("token", "revoke", "ada", "--dir", folder)
        assert "revoked" in say("runs", code=2)
    finally:
        bondchain("cluster", "down", "--dir", folder)


def test_an_operators_damaged_program_is_refused(tmp_path):
    folder, program = tmp_path / "cluster", tmp_path / "lab.program"
    compile_circuit(workload("lab", tmp_path, 8, 20), program, CompileOptions())
    with shared_cluster(folder):
        said = bondchain("submit", program, "--max-bond", 8, "--dir", folder).stdout
        assert re.fullmatch(r"r1-[a-z]{6}\n", said)
        damaged = bytearray(program.read_bytes())
        damaged[100] ^= 1
        program.write_bytes(damaged)
        done = bondchain("submit", program, "--max-bond", 8, "--dir", folder)
        assert done.returncode == 2 and "compile the circuit again" in done.stderr


def test_a_drained_machine_that_has_only_just_stopped_is_not_called_drained(tmp_path):
    folder, frozen = tmp_path / "cluster", []

    def say(*arguments):
        return bondchain(*arguments, "--dir", folder, check=True).stdout.strip()

    try:
        say("cluster", "up", "--machines", 3, "--nodes", 3)
        run, client = say("submit", workload("lab", tmp_path, 6, 4), "--max-bond", 8), connect(folder, None)
        say("machine", "drain", "m2", "--wait")
        frozen = [each.pid for each in client.status(run).processes if each.machine == "m2"]
        for pid in frozen:
            os.kill(pid, signal.SIGSTOP)
        assert frozen and not any(each.drained for each in client.machines())
    finally:
        for pid in frozen:
            os.kill(pid, signal.SIGCONT)
        bondchain("cluster", "down", "--dir", folder)


def test_a_folder_that_is_back_under_another_name_is_not_drained_before_its_files_have_moved(tmp_path):
    folder, circuit = tmp_path / "cluster", workload("lab", tmp_path, 6, 4)

    def say(*arguments):
        done = bondchain(*arguments, "--dir", folder)
        assert done.returncode == 0, done.stderr
        return done.stdout.strip()

    def verdict():
        (found,) = (each for each in json.loads(say("machine", "list", "--json")) if each["name"] == "m2")
        return found if found["drained"] or found["copy_count"] else None

    try:
        say("cluster", "up", "--machines", 3, "--nodes", 3)
        say("machine", "drain", "m2")
        say("result", say("submit", circuit, "--max-bond", 8), "--wait")
        say("machine", "drain", "m1")  # So the files have nowhere to go.
        say("cluster", "down")
        folders = {each.name: each.data_dir for each in one_host.load_config(folder).machines}
        shutil.rmtree(folders["m2"])
        folders["m1"].rename(folders["m2"])
        say("cluster", "up", "--machines", 3, "--nodes", 3)
        assert not eventually(verdict)["drained"]
    finally:
        bondchain("cluster", "down", "--dir", folder)


@pytest.mark.parametrize("store", ["a backup", "blank"])
def test_a_machine_with_runs_that_the_store_does_not_know_is_not_drained(tmp_path, store):
    folder, circuit = tmp_path / "cluster", workload("lab", tmp_path, 6, 4)

    def say(*arguments):
        return bondchain(*arguments, "--dir", folder)

    def finish_a_run():
        assert say("cluster", "up", "--machines", 2, "--nodes", 2).returncode == 0
        assert say("result", say("submit", circuit, "--max-bond", 8).stdout.strip(), "--wait").returncode == 0

    try:
        finish_a_run()
        say("delete", "r1")  # With two machines, nothing that the store knows could be moved.
        say("cluster", "down")
        own = one_host.load_config(folder).coordinators[0].data_dir
        shutil.copytree(own, tmp_path / "backup")
        finish_a_run()
        say("cluster", "down")
        shutil.rmtree(own)
        if store == "a backup":
            shutil.copytree(tmp_path / "backup", own)
        say("cluster", "up", "--machines", 2, "--nodes", 2)
        if store == "a backup":  # The newer run's files have no second place to go to.
            say("machine", "drain", "m1")
            eventually(lambda: json.loads(say("machine", "list", "--json").stdout)[1]["copy_count"])
        else:
            done = say("machine", "drain", "m1", "--wait")
            assert done.returncode == 2 and "another store" in done.stderr
        assert "drained" not in say("machine", "list").stdout and not list(folder.glob("machines/*/DRAINED"))
        assert "coordinator" in say("machine", "drain", "m0").stderr
    finally:
        say("cluster", "down")
