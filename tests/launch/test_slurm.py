"""What needs no real Slurm. tests/cli/test_slurm.py has the rest."""

from unittest.mock import Mock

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
