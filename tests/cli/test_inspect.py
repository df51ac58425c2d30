"""`status`, `history` and `verify` on a folder, whatever has become of its cluster."""

import json
import os
import signal
import subprocess

from msgspec.structs import replace

from bondchain.cli.inspect import _show
from bondchain.launch import one_host
from bondchain.launch.inspection import status_in
from tests.command import BONDCHAIN, bondchain, workload
from tests.etcd_cluster import eventually


def test_they_answer_while_it_runs_hangs_and_is_dead_and_change_nothing(tmp_path):
    folder = tmp_path / "run"

    def status():
        done = bondchain("status", "--dir", folder, "--json")
        return json.loads(done.stdout) if done.returncode == 0 else {}

    command = ["run", workload("lab", tmp_path, 30, 8000), "--max-bond", 48, "--dir", folder]
    command += ["--nodes", 2, "--machines", 2, "--checkpoint-every", 0.2]
    with subprocess.Popen([BONDCHAIN, *map(str, command)]) as run:
        try:
            live = eventually(lambda: (now := status()).get("saved_gate_index") and not now["stale"] and now)
            pids = {each["name"]: each["pid"] for each in live["processes"]}
            assert list(pids) == ["c0", "n0", "n1"]
            assert bondchain("verify", "--dir", folder).returncode == 0

            os.kill(pids["c0"], signal.SIGSTOP)
            hung = status()
            assert (hung["state"], hung["stale"], hung["processes"]) == ("paused", True, live["processes"])
            assert hung["gates_done"] == hung["saved_gate_index"] >= live["saved_gate_index"]
        finally:
            run.kill()
    eventually(lambda: not one_host.is_running(folder))

    def contents():
        return {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}

    before, dead = contents(), status()
    assert dead["processes"] == [] and "not running" in dead["reason"]
    assert (
        f"gate {dead['saved_gate_index']:,}, on two machines" in bondchain("status", "--dir", folder).stdout
    )
    events = [json.loads(line) for line in bondchain("history", "--dir", folder).stdout.splitlines()]
    newest = [event for event in events if event["event"] == "checkpoint"][-1]
    assert newest["gate_index"] == dead["saved_gate_index"]
    assert bondchain("verify", "--dir", folder).returncode == 0
    assert contents() == before

    path = newest["shards"][0]["copies"][1]["path"]
    os.truncate(path, 1000)
    before, breach = contents(), bondchain("verify", "--dir", folder)
    assert breach.returncode == 1 and f"{path} is damaged" in breach.stdout
    assert contents() == before


def test_a_status_counts_the_nodes_that_it_has_no_room_to_name(tmp_path, capsys):
    one_host.configure(tmp_path, one_host.HostOptions()).save(one_host.config_path(tmp_path))
    _show(replace(status_in(tmp_path, None), nodes=tuple(f"n{number}" for number in range(96))))
    assert "n6, n7 and 88 more" in capsys.readouterr().out
