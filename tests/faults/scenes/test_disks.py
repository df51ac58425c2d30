"""Disks that are torn, emptied, rolled back, damaged, full or failing."""

import shutil
from pathlib import Path

import pytest

from tests.faults.cluster import wait_for
from tests.faults.harm.write_offs import WriteOffs, waits_rightly
from tests.faults.record import Line
from tests.faults.scene import IMPATIENT_S, JOB, WORKERS, Scene, scene
from tests.faults.witness import checkpoint_files, is_intact


def holders(shard: Line) -> list[str]:
    return [copy["machine"] for copy in shard["copies"]]


def paths(shard: Line) -> list[Path]:
    return [Path(copy["path"]) for copy in shard["copies"]]


def flip_a_bit(path: Path) -> None:
    data = bytearray(path.read_bytes())
    data[len(data) // 2] ^= 1
    path.write_bytes(data)


def on_workers_only(checkpoint: Line) -> Line:
    return next(shard for shard in checkpoint["shards"] if set(holders(shard)) <= set(WORKERS))


def wait_for_two_copies(s: Scene, checkpoint: Line) -> None:
    def count(name: str) -> int:
        copies = [s.cluster.files(machine) / name for machine in s.cluster.hosts]
        return sum(path.exists() and is_intact(name, path.read_bytes()) for path in copies)

    wait_for(
        "lost copies to be made again", lambda: all(count(each["file"]) >= 2 for each in checkpoint["shards"])
    )


def test_a_newer_checkpoint_of_the_right_half_only_is_never_loaded(tmp_path: Path) -> None:
    with scene(tmp_path) as s:
        whole = s.save_at(40)
        serial = int(whole["shards"][0]["file"].split("/")[1].split("-")[1])
        s.traps.arm("fsync", "hang", where=r"^m[01]-0 .*/checkpoint-.*\.part", once=False)
        s.allow(42)

        def has_newer(machine: str) -> bool:
            shards = map(Path, checkpoint_files(s.cluster.files(machine)))
            return any(
                path.suffix == ".npz" and int(path.parent.name.split("-")[1]) > serial for path in shards
            )

        wait_for("the right half to be written", lambda: has_newer("m2") and has_newer("m3"))
        s.cluster.kill(*s.cluster.hosts)
        s.traps.remove("fsync")
        s.cluster.start(*s.cluster.hosts)
        assert s.wait_for_event("restart")["gate_index"] == whole["gate_index"]


@pytest.mark.parametrize("source", ["an older checkpoint", "another run"])
def test_a_swapped_shard_is_detected(tmp_path: Path, source: str) -> None:
    with scene(tmp_path) as s:
        older = s.save_at(40)
        newest = s.save_at(41)
        donor = older
        if source == "another run":
            other = s.settled(lambda: s.operator.submit("other", JOB._replace(seed=1), checkpoint_every_s=0))
            own, s.run = s.run, other["run"]
            donor = s.save_at(41)
            impostor = paths(donor["shards"][0])[0].read_bytes()
            s.settled(lambda: s.operator.cancel(s.run))
            s.status(), s.events("cancelled")
            s.run = own
        else:
            impostor = paths(donor["shards"][0])[0].read_bytes()
        s.cluster.kill(*s.cluster.hosts)
        with s.damaging(*holders(newest["shards"][0])):
            for path in paths(newest["shards"][0]):
                path.write_bytes(impostor)
        s.cluster.start(*s.cluster.hosts)
        assert s.wait_for_event("retired")["gate_index"] == newest["gate_index"]
        s.wait_for_event("restart", lambda event: event["gate_index"] == older["gate_index"])


@pytest.mark.parametrize("disk", ["empty", "old", "flipped"])
def test_a_machine_returns_with_a_bad_disk(tmp_path: Path, disk: str) -> None:
    with scene(tmp_path) as s:
        folder, old = s.cluster.files("m1"), tmp_path / "old"
        s.save_at(20)
        s.cluster.kill("m1")
        shutil.copytree(folder, old)
        s.cluster.start("m1")
        s.wait_for_event("restart")
        s.wait_for_status("m1 to return", lambda status: len(status["nodes"]) == 4)
        saved = s.save_at(60)
        s.cluster.kill("m1")
        with s.damaging("m1"):
            if disk == "flipped":
                for path in folder.glob("*/*/*-*"):
                    flip_a_bit(path)
            else:
                shutil.rmtree(folder)
            if disk == "old":
                old.rename(folder)
        s.cluster.start("m1")
        s.wait_for_event("restart", lambda event: event["gate_index"] == saved["gate_index"])
        wait_for_two_copies(s, saved)
        s.finish()
        assert not s.events("retired")


def test_both_copies_are_unreachable_and_then_one_is_back(tmp_path: Path) -> None:
    with scene(tmp_path, IMPATIENT_S) as s:
        saved = s.save_at(40)
        first, second = holders(shard := on_workers_only(saved))
        s.cluster.kill(first, second)
        status = s.wait_for_status("a pause", lambda status: "saved only on" in status["reason"])
        assert status["state"] == "paused"
        assert status["saved_gate_index"] == saved["gate_index"]
        assert all(word in status["reason"] for word in (first, second, "machine gone"))
        assert {f"{first}-0", f"{second}-0"} <= set(status["unreachable"])
        assert shard["sites"][0] in named_sites(status["reason"])
        s.cluster.start(second)
        assert s.wait_for_event("restart")["gate_index"] == saved["gate_index"]
        s.finish()
        assert not s.events("retired")


def named_sites(reason: str) -> list[int]:
    spans = [span.split("-") for span in reason.removeprefix("sites ").partition(" are")[0].split(", ")]
    return [site for span in spans for site in range(int(span[0]), int(span[-1]) + 1)]


@pytest.mark.parametrize("news", ["they return empty", "they stay away"])
def test_both_copies_are_destroyed(tmp_path: Path, news: str) -> None:
    with scene(tmp_path, IMPATIENT_S) as s:
        saved = s.save_at(40)
        lost = holders(on_workers_only(saved))
        s.cluster.kill(*lost)
        with s.damaging(*lost):
            for machine in lost:
                shutil.rmtree(s.cluster.files(machine))
        if news == "they return empty":
            s.cluster.start(*lost)
            s.wait_for_machines()
        said = "are missing there" if news == "they return empty" else "cannot be reached"
        status = s.wait_for_status("a pause", lambda status: said in status["reason"])
        assert all(word in status["reason"] for word in (*lost, "machine gone")) and not s.events("retired")
        for machine in lost:
            s.settled(lambda machine=machine: s.operator.declare(machine, "gone"))
        s.wait_for_event("retired", lambda event: event["gate_index"] == saved["gate_index"])
        s.wait_for_event("restart", lambda event: event["gate_index"] < saved["gate_index"])


@pytest.mark.parametrize(
    ("point", "action", "message"),
    [("full", "note", "No space left"), ("fsync", "fail", "Input/output error")],
)
class TestFailingDisks:
    def test_one_is_reported_and_the_run_saves_elsewhere(
        self, tmp_path: Path, point: str, action: str, message: str
    ) -> None:
        with scene(tmp_path) as s:
            before = s.save_at(40)
            s.traps.arm(point, action, where="/disks/m1/", once=False)
            s.save_at(80)
            later = [event for event in s.events("checkpoint") if event["layer"] > before["layer"]]
            assert all("m1" not in holders(shard) for event in later for shard in event["shards"])
            assert message in s.wait_for_event("checkpoint_failed")["reason"]

    def test_with_one_good_disk_nothing_counts_as_saved(
        self, tmp_path: Path, point: str, action: str, message: str
    ) -> None:
        with scene(tmp_path) as s:
            before = s.save_at(40)
            s.traps.arm(point, action, where="/disks/m./", once=False)
            s.traps.remove("hold")
            status = s.wait_for_status(
                "a pause", lambda status: status["state"] == "paused" and "disk" in status["reason"]
            )
            assert status["saved_gate_index"] == before["gate_index"]
            assert any(message in warning for warning in status["warnings"])
            s.traps.remove(point)


def test_a_folder_that_cannot_be_synced_holds_no_saved_copy(tmp_path: Path) -> None:
    """The file is whole and in its place, so only the failed fsync tells that it may not last."""
    with scene(tmp_path) as s:
        before = s.save_at(40)
        s.traps.arm("fsync", "fail", where=r"/disks/m1/.*/checkpoint-[\w-]+$", once=False)
        s.save_at(80)
        assert s.traps.sprung("fsync")
        later = [event for event in s.events("checkpoint") if event["layer"] > before["layer"]]
        assert all("m1" not in holders(shard) for event in later for shard in event["shards"])
        s.traps.remove("fsync")


def test_a_write_that_is_overtaken_by_a_deletion_is_no_sign_of_a_failing_disk(tmp_path: Path) -> None:
    with scene(tmp_path) as s:
        s.save_at(40)
        s.traps.arm("fsync", "delete the folder", where=r"^m2-0 .*/checkpoint-.*\.part")
        s.save_at(80)
        assert s.traps.sprung("fsync")
        status = s.status()
        assert (status["warnings"], len(status["nodes"])) == ([], len(WORKERS))


def test_the_campaigns_operator_writes_off_only_what_a_fault_has_erased(tmp_path: Path) -> None:
    with scene(tmp_path, IMPATIENT_S) as s:
        cluster, write_offs, saved = s.cluster, WriteOffs(s.cluster), s.save_at(40)
        erased, hidden = lost = holders(on_workers_only(saved))
        cluster.kill(*lost)
        status = s.wait_for_status("a pause", lambda status: "cannot be reached" in status["reason"])
        assert waits_rightly(cluster, status, lost) and not waits_rightly(cluster, status, lost[:1])

        with s.damaging(erased), write_offs.erasing(erased):
            shutil.rmtree(cluster.files(erased))
        write_offs.look()
        assert all(each["state"] != "gone" for each in s.settled(s.operator.machines))

        cluster.files(hidden).rename(aside := tmp_path / "aside")  # As if the cluster itself had lost it.
        write_offs.look()
        assert [each["name"] for each in s.settled(s.operator.machines) if each["state"] == "gone"] == [
            erased
        ]
        assert not waits_rightly(cluster, status, lost) and not s.events("retired")

        aside.rename(cluster.files(hidden))
        with s.damaging(hidden), write_offs.erasing(hidden):
            shutil.rmtree(cluster.files(hidden))
        cluster.start(*lost)
        with write_offs.on_duty():
            s.wait_for_event("restart", lambda event: event["gate_index"] < saved["gate_index"])
