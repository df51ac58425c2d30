"""What needs no real Slurm. tests/cli/test_slurm.py has the rest."""

from unittest.mock import Mock

import pytest

from bondchain.launch import one_host, slurm


def test_up_ends_and_says_so_if_a_host_dies_before_its_nodes_have_started(tmp_path, monkeypatch):
    config, said = one_host.configure(tmp_path, one_host.HostOptions(2, machines=2)), []
    running = [slurm.SlurmJob("1", "RUNNING", "60:00", "None")]
    monkeypatch.setattr(slurm, "_jobs", Mock(side_effect=[running] * 100))
    monkeypatch.setattr(slurm, "time", Mock())
    monkeypatch.setattr(slurm.Client, "as_operator", lambda *_, **__: Mock(machines=list))
    monkeypatch.setattr(one_host, "load_config", lambda _: config)
    assert slurm.wait_for_cluster(tmp_path, said.append) == config
    assert "not all its nodes have started" in said[-1]


@pytest.mark.parametrize("name", ["SQUEUE_PARTITION", "SCANCEL_STATE", "SINFO_PARTITION", "SBATCH_ACCOUNT"])
def test_a_users_filters_do_not_reach_slurms_commands(name, monkeypatch):
    monkeypatch.setenv(name, "other")
    assert (f"{name}=other" in slurm._call("env")) == name.startswith("SBATCH")
