"""Each promise is broken in turn, in a real run's records and files, and `verify` must say so."""

import copy
import json
import shutil
from functools import partial

import msgspec
import pytest
from msgspec.structs import replace

from bondchain.errors import BadInput
from bondchain.launch import one_host as local
from bondchain.launch.verify import check_history, reading_from_outside, verify
from bondchain.mps.site import read_sites, write_sites
from bondchain.protocol.files import folder_of
from bondchain.protocol.ledger import Ledger
from bondchain.readout.request import Request
from bondchain.runtime.disk import Disk, FileSystem
from bondchain.runtime.store.store import read_ledger
from bondchain.schemas.shards import Shard
from bondchain.schemas.submission import Tuning
from tests.command import bondchain, workload
from tests.etcd_cluster import eventually
from tests.launch.test_backups import KEYS, commit, sqlite_config
from tests.mps.dynamic.chains import random_chain
from tests.service.clusters import one_host, submission


def layout(epoch, attempt, *stops):
    ranges = [
        {"node": f"n{k}", "start": a, "stop": b}
        for k, (a, b) in enumerate(zip((0, *stops), stops, strict=False))
    ]
    return {"event": "layout", "epoch": epoch, "attempt": attempt, "ranges": ranges}


def checkpoint(gate):
    copies = [{"machine": "m0"}, {"machine": "m1"}]
    shards = [{"sites": sites, "gate_index": gate, "copies": copies[:]} for sites in ([0, 1], [2, 3])]
    return {"event": "checkpoint", "gate_index": gate, "shards": shards, "computed_s": 2.0 * gate}


HISTORY = [
    {"event": "submitted"},
    layout(1, 1, 2, 4),
    *map(checkpoint, (10, 20, 30)),
    layout(2, 1, 1, 4),
    {"event": "retired", "gate_index": 30},
    {"event": "restart", "attempt": 2, "gate_index": 20},
    layout(3, 2, 4),
    {"event": "retired", "gate_index": 20},
    {"event": "restart", "attempt": 3, "gate_index": 0},
    *map(checkpoint, (10, 40)),
    {
        "event": "retired",
        "gate_index": 40,
        "fallback_gate_index": 10,
        "out_of_reach_s": 61,
        "recompute_s": 60,
    },
    {"event": "restart", "attempt": 4, "gate_index": 10},
]


def test_a_sound_history_passes_also_without_its_beginning():
    assert [list(check_history(HISTORY[k:], 4)) for k in range(len(HISTORY))] == [[]] * len(HISTORY)


@pytest.mark.parametrize(
    ("spoil", "complaint"),
    [
        (lambda h: h[1]["ranges"][1].update(start=3), "exactly one owner"),
        (lambda h: h[1]["ranges"][1].update(start=1), "exactly one owner"),
        (lambda h: h[5].update(epoch=1), "follows layout 1"),
        (lambda h: h[8].update(attempt=1), "during attempt 2"),
        (lambda h: h[2]["shards"].pop(), "every site"),
        (lambda h: h[3]["shards"][1].update(gate_index=21), "torn"),
        (lambda h: h[3]["shards"][1].update(copies=[{"machine": "m0"}] * 2), "too few machines"),
        (lambda h: h.pop(6), "newest checkpoint was at gate 30"),
        (lambda h: h[7].update(gate_index=0), "newest checkpoint was at gate 20"),
        (lambda h: h[10].update(gate_index=10), "newest checkpoint was at gate 0"),
        (lambda h: h[13].update(out_of_reach_s=59), "computing it again takes 60 s"),
        (lambda h: h[13].update(out_of_reach_s=30, recompute_s=1), "computing it again takes 60 s"),
        (lambda h: h[13].update(fallback_gate_index=30), "which was not saved"),
    ],
)
def test_a_breach_in_the_history_is_named(spoil, complaint):
    spoil(history := copy.deepcopy(HISTORY))
    assert complaint in "\n".join(check_history(history, 4))


def runs_again(ends, gate_index):
    """The history of a run that has kept its final state at gate 30, and then loses a reading."""
    restart = {"event": "restart", "attempt": 2, "gate_index": gate_index}
    events = [*HISTORY[:5], *({"event": each} for each in ends), restart, checkpoint(gate_index + 10)]
    return list(check_history(events, 4, keep_state=True))


@pytest.mark.parametrize("ends", [["member_done"], ["member_done", "done"], ["done", "extended"]])
def test_a_rung_may_have_given_up_its_state_for_a_larger_caps(ends):
    assert not runs_again(ends, 30) and not runs_again(ends, 0)


def test_a_kept_state_is_not_passed_over_otherwise():
    assert runs_again(["done"], 0) and runs_again(["member_done"], 20)


@pytest.fixture(scope="module")
def stopped(tmp_path_factory):
    """The folder of a run that was stopped with two checkpoints of at least two shards each."""
    folder = tmp_path_factory.mktemp("verify")
    with one_host(folder / "cluster") as cluster:
        settings = submission(32, tuning=Tuning(checkpoint_every_s=0.1, balance=False))
        run = cluster.operator.submit(workload("lab", folder, 30, 8000), settings)
        eventually(lambda: cluster.operator.status(run).checkpoint_count > 2)
    return cluster.folder


def test_shots_that_went_on_from_their_saved_batches_are_no_breach(tmp_path):
    (program := tmp_path / "program").write_bytes(random_chain(0, 10, 30).to_bytes())
    with one_host(tmp_path / "cluster") as cluster:
        operator = cluster.operator
        run = operator.submit(program, submission(16, request=Request(shots=20_000)))
        eventually(lambda: operator.status(run).members_done)
        operator.change(run, suspended=True)
        eventually(lambda: b'"suspended"' in operator.history(run))
        operator.change(run, suspended=False)
        eventually(lambda: b'"restart"' in operator.history(run))
    read = partial(local.read_store, cluster.folder)
    assert [each.breaches for each in verify(local.load_config(cluster.folder), read)] == [[]]


class Copy:
    def __init__(self, source, folder):
        shutil.copytree(source, folder)
        self.config, self.keys = local.load_config(folder), local.read_store(folder, "")
        [(self.run, self.saved)] = read_ledger(self.read).saved.items()

    def read(self, prefix):
        return {key: value for key, value in self.keys.items() if key.startswith(prefix)}

    def path(self, name, which=0):
        return self.config.machine(self.saved.copies[name][which]).data_dir / name

    def swap_first_shard(self, change):
        """For a file that matches its name, so that only a look inside can tell."""
        newest, *older = self.saved.manifests
        first, *rest = newest.shards
        with self.path(first.file).open("rb") as file:
            fill = partial(write_sites, sites=change(read_sites(file)))
        for machine in self.config.machines:
            name = Disk(FileSystem(machine.data_dir)).write(folder_of(first.file), ".npz", fill)
        manifests = replace(newest, shards=(Shard(name, first.sites), *rest)), *older
        self.save(manifests=manifests, copies=self.saved.copies | {name: ("m0", "m1")})

    def save(self, **fields):
        self.keys[f"ledger/saved/{self.run}"] = msgspec.msgpack.encode(replace(self.saved, **fields))

    def breaches(self):
        return "\n".join(verify(self.config, self.read)[0].breaches)


@pytest.fixture
def run(stopped, tmp_path):
    run = Copy(stopped, tmp_path / "copy")
    assert run.breaches() == ""
    return run


def test_a_run_that_is_given_more_caps_meanwhile_is_no_breach(tmp_path):
    circuit = workload("lab", tmp_path, 8, 8)
    where = "--dir", tmp_path / "cluster"
    assert bondchain("run", circuit, "--max-bond", 4, *where).returncode == 0
    before = local.read_store(tmp_path / "cluster", Ledger.PREFIX)
    assert bondchain("run", circuit, "--max-bond", "4,8", *where).returncode == 0

    def read(prefix):
        return before if prefix == Ledger.PREFIX else local.read_store(tmp_path / "cluster", prefix)

    assert [each.breaches for each in verify(local.load_config(tmp_path / "cluster"), read)] == [[]]


def test_a_store_that_the_coordinator_has_left_behind_is_not_checked(tmp_path, monkeypatch):
    commit(config := sqlite_config(tmp_path), KEYS)
    with reading_from_outside(config) as read:
        assert read("")
    monkeypatch.setattr("bondchain.launch.verify.is_listening", lambda _: True)
    with pytest.raises(BadInput, match="not on this host"), reading_from_outside(config):
        pass


def test_a_blank_store_does_not_pass_for_that_of_a_new_cluster(run):
    run.keys = {}
    with pytest.raises(BadInput, match="the store is blank"):
        run.breaches()


@pytest.mark.parametrize("phase", ["failed", "cancelled"])
def test_a_missing_input_of_a_job_that_has_ended_early(run, phase):
    entry = replace(read_ledger(run.read).runs[run.run], phase=phase)
    run.keys[f"ledger/run/{run.run}"] = msgspec.msgpack.encode(entry)
    (path := run.path(entry.input_names[0])).unlink()
    assert run.breaches() == f"{path} is missing"


def test_a_missing_copy(run):
    (path := run.path(run.saved.manifests[1].shards[0].file, 1)).unlink()
    assert run.breaches() == f"{path} is missing"


def test_this_hosts_folder_does_not_pass_for_those_of_the_same_path_on_other_hosts(run):
    here = run.config.machine("m0").data_dir
    spread = [replace(each, host=each.name, data_dir=here) for each in run.config.machines]
    config = copy.copy(run.config)
    msgspec.structs.force_setattr(config, "machines", tuple(spread))
    (found,) = verify(config, run.read, is_spread=True)
    assert found.breaches == [] and found.copy_count and found.unread_count
    (path := next(here / name for name, machines in run.saved.copies.items() if "m0" in machines)).unlink()
    assert verify(config, run.read, is_spread=True)[0].breaches == [f"{path} is missing"]


def test_a_file_that_is_saved_once(run):
    run.save(copies={name: machines[:1] for name, machines in run.saved.copies.items()})
    assert ".program is saved on 1 machines, not 2" in run.breaches()


def test_shards_swapped_between_checkpoints(run):
    newest, older = (run.path(manifest.shards[0].file) for manifest in run.saved.manifests)
    shutil.copy(older, newest)
    assert run.breaches() == f"{newest} is damaged"


def test_a_manifest_whose_shards_are_at_another_gate_index(run):
    newest, older = run.saved.manifests
    run.save(manifests=(replace(newest, shards=older.shards), older))
    assert "have not had exactly their gates" in run.breaches()


@pytest.mark.parametrize("field", ["clock", "history"])
def test_a_site_that_had_other_gates(run, field):
    run.swap_first_shard(
        lambda sites: [replace(sites[0], **{field: getattr(sites[0], field) ^ 1}), *sites[1:]]
    )
    assert "have not had exactly their gates" in run.breaches()


def test_a_shard_that_lacks_a_site(run):
    run.swap_first_shard(lambda sites: sites[1:] or [replace(sites[0], index=29)])
    assert "does not hold sites" in run.breaches()


def test_a_history_with_a_hole(run):
    del run.keys[
        next(key for key, line in run.read("history/").items() if json.loads(line)["event"] == "checkpoint")
    ]
    assert "lacks 1 events" in run.breaches()


def test_two_machines_with_one_folder_have_one_copy(run):
    shutil.rmtree(folder := run.config.machine("m1").data_dir)
    folder.symlink_to(run.config.machine("m0").data_dir)
    assert ".program on m0 and on m1 is one and the same file" in run.breaches()


def test_a_cluster_that_has_grown_beyond_its_file_must_have_two_copies(run):
    run.config = replace(run.config, machines=run.config.machines[:1])
    run.save(copies=dict.fromkeys(run.saved.copies, ("m0",)))
    run.keys.pop(Ledger.CLUSTER_KEY, None)
    assert run.breaches() == ""
    run.keys |= Ledger().cluster_with(has_grown=True)
    assert ".program is saved on 1 machines, not 2" in run.breaches()


@pytest.mark.usefixtures("run")
def test_a_cluster_that_has_grown_beyond_its_file_is_not_called_one_machine(tmp_path):
    config = local.load_config(folder := tmp_path / "copy")
    replace(config, machines=config.machines[:1]).save(local.config_path(folder))
    done = bondchain("verify", "--config", local.config_path(folder))
    assert done.returncode == 0 and "r1: ok" in done.stdout and "one machine" not in done.stderr
