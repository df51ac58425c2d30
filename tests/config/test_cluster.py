from pathlib import Path

import pytest

from bondchain.config.cluster import Config, MachineConfig
from bondchain.errors import BadInput

LAB = """
store = "etcd"
coordinators = [{name = "c0", machine = "m0"}, {name = "c1", machine = "m1"}, {name = "m2"}]
machines = [{name = "m0", host = "10.0.0.1", nodes = 6, data_dir = "/big"}]

[defaults]
nodes = 8
first_node_port = 9000
"""
ONE = 'coordinators = [{name = "c0", host = "127.0.0.1"}]\n'


def load(folder: Path, text: str) -> Config:
    (folder / "cluster.toml").write_text(text)
    return Config.load(folder / "cluster.toml")


def test_defaults_fill_entries_and_stand_in_for_missing_ones(tmp_path: Path) -> None:
    config = load(tmp_path, LAB)
    assert config.machine("m0") == MachineConfig(
        name="m0", host="10.0.0.1", data_dir=Path("/big"), nodes=6, threads=1, first_node_port=9000
    )
    assert config.machine("m95", "10.0.0.96") == MachineConfig(
        name="m95", host="10.0.0.96", data_dir=tmp_path / "data/m95", nodes=8, threads=1, first_node_port=9000
    )
    assert config.machine("m95").node_port(2) == 9002
    assert [each.host for each in config.coordinators] == ["10.0.0.1", "m1", "m2"]
    assert config.keys_dir == tmp_path / "keys"


def test_a_saved_file_loads_the_same_and_can_be_moved(tmp_path: Path) -> None:
    config = load(tmp_path, LAB)
    config.save(tmp_path / "cluster.toml")
    assert Config.load(tmp_path / "cluster.toml") == config
    (tmp_path / "moved").mkdir()
    moved = load(tmp_path / "moved", (tmp_path / "cluster.toml").read_text())
    assert moved.coordinator("c1").data_dir == tmp_path / "moved/data/coordinator-c1"


def test_a_file_may_have_a_byte_order_mark_and_windows_line_ends(tmp_path: Path) -> None:
    assert load(tmp_path, "\ufeff" + LAB.replace("\n", "\r\n")) == load(tmp_path, LAB)


def test_only_loopback_goes_without_tls(tmp_path: Path) -> None:
    assert not load(tmp_path, ONE).api_needs_tls
    assert load(tmp_path, ONE + 'listen = "0.0.0.0"').api_needs_tls
    assert load(tmp_path, LAB).api_needs_tls


@pytest.mark.parametrize(
    ("text", "complaint"),
    [
        ("", "no coordinator"),
        ("store = ", "Invalid value"),
        (ONE + "grace = 3", "unknown field `grace`"),
        (ONE + "grace_s = -1", "grace_s"),
        (ONE + "grace_s = nan", "grace_s"),
        (ONE + "grace_s = 1\ngrace_s = 2", "Cannot overwrite"),
        (ONE + "keys_dir = 3", "keys_dir"),
        (ONE + "machines = 3", "machines"),
        (ONE + 'store = "etcd"', "3 or 5"),
        (ONE + "machines = [{nodes = 2}]", "name"),
        (ONE + 'machines = [{name = "../up"}]', "name"),
        (ONE + 'machines = [{name = "a"}, {name = "a"}]', "name a is used 2 times"),
        (ONE + 'machines = [{name = "a", host = "127.0.0.1", first_node_port = 7401}]', "127.0.0.1:7401"),
        (ONE + 'machines = [{name = "a", first_node_port = 65535, nodes = 2}]', "out of ports"),
        ('coordinators = [{name = "a"}, {name = "b"}]', "SQLite"),
    ],
)
def test_a_mistake_names_the_file_and_the_setting(tmp_path: Path, text: str, complaint: str) -> None:
    with pytest.raises(BadInput, match=rf"cluster\.toml: .*{complaint}"):
        load(tmp_path, text)


def test_unknown_files_and_names_are_refused(tmp_path: Path) -> None:
    with pytest.raises(BadInput, match="cannot read"):
        Config.load(tmp_path / "missing.toml")
    with pytest.raises(BadInput, match="c0, c1, m2"):
        load(tmp_path, LAB).coordinator("c7")
    with pytest.raises(BadInput, match="cannot name"):
        load(tmp_path, LAB).machine("../etc")


def test_a_rack_is_named_by_an_option_an_entry_or_a_pattern(tmp_path: Path) -> None:
    (path := tmp_path / "cluster.toml").write_text(
        'coordinators = [{name = "c0"}]\nmachines = [{name = "hq-a2", rack = "own"}]\nracks = {a = ["hq-a*"]}'
    )
    config = Config.load(path)
    config.save(path)
    assert Config.load(path) == config
    assert [config.machine(name).rack for name in ("hq-a1", "hq-a2", "hq-b1")] == ["a", "own", None]
    assert config.machine("hq-a2", rack="given").rack == "given"
    with pytest.raises(BadInput, match="cannot name a rack"):
        config.machine("hq-a1", rack="two words")


@pytest.mark.parametrize(("guest", "copy_count"), [("true", 1), ("false", 2)])
def test_a_listed_guest_calls_for_no_second_copy(tmp_path: Path, guest: str, copy_count: int) -> None:
    text = f'{ONE}machines = [{{name = "g", host = "127.0.0.2", guest = {guest}}}]'
    assert load(tmp_path, text).copy_count == copy_count
