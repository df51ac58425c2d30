"""Files that are judged lost and come back, and files that are sound but out of reach."""

import os
from pathlib import Path

from tests.command import bondchain
from tests.faults.cluster import wait_for
from tests.faults.scene import IMPATIENT_S, WORKERS, Scene, scene
from tests.faults.scenes.test_disks import holders, on_workers_only
from tests.service.clusters import files_in


def finish_unfetched(s: Scene) -> None:
    """Once the working copies are gone and the third copies made, the run's files stay as they are."""
    s.traps.remove("hold")
    s.wait_for_status("the run to end", lambda status: status["state"] == "done")

    def is_at_rest() -> bool:
        copies = s.cluster.saved_records(60, s.run)[s.run].copies
        return all(len(each) == 3 for each in copies.values()) and not files_of_run(s, "work")

    wait_for("third copies", is_at_rest)


def files_of_run(s: Scene, kind: str) -> list[Path]:
    return [path for name in s.cluster.hosts for path in files_in(s.cluster.files(name) / s.run / kind)]


def test_a_checkpoint_is_taken_back_when_its_holders_return_after_they_were_said_gone(tmp_path: Path) -> None:
    with scene(tmp_path, IMPATIENT_S) as s:
        saved = s.save_at(40)
        lost = holders(on_workers_only(saved))
        s.allow(0)  # So that the run does not get as far again.
        with s.damaging(*lost), s.without(*lost):
            s.wait_for_status("a pause", lambda status: "cannot be reached" in status["reason"])
            for machine in lost:
                s.settled(lambda machine=machine: s.operator.declare(machine, "gone"))
            s.wait_for_event("restart", lambda event: event["gate_index"] < saved["gate_index"])
        back = s.wait_for_event("checkpoint", lambda event: event.get("taken_back"))
        assert [each["file"] for each in back["shards"]] == [each["file"] for each in saved["shards"]]
        s.wait_for_event("restart", lambda event: event["gate_index"] == saved["gate_index"])


def test_a_copy_that_was_broken_off_on_every_holder_loses_nothing_once_it_is_done_again(
    tmp_path: Path,
) -> None:
    with scene(tmp_path, IMPATIENT_S) as s:
        finish_unfetched(s)
        before = s.status()
        originals = {
            path: path.read_bytes() for kind in ("input", "points") for path in files_of_run(s, kind)
        }
        with s.damaging(*s.cluster.hosts):
            for path, data in originals.items():
                path.write_bytes(data[: len(data) // 2])
            wait_for("the verdict", lambda: len(s.events("lost")) >= 2)  # On the circuit, and on the reading.
            assert s.events("failed")  # The checker would hold such a status against the cluster.
            for kind in "points", "input":  # With its circuit alone, the run might make its reading anew.
                taken_before = len(s.events("taken_back"))
                for path in (each for each in originals if each.parent.name == kind):
                    path.write_bytes(originals[path])
                wait_for(f"taking back the {kind}", lambda n=taken_before: len(s.events("taken_back")) > n)
        wait_for("the run to be done again", lambda: len(s.events("done")) == 2)
        assert s.status()["ended_at"] == before["ended_at"] and all(path.exists() for path in originals)


def test_verify_says_that_a_result_cannot_be_fetched_while_its_sound_copies_are_off(tmp_path: Path) -> None:
    with scene(tmp_path, IMPATIENT_S) as s:
        finish_unfetched(s)
        verify = "verify", "--config", s.cluster.folder / "cluster.toml"
        assert bondchain(*verify).returncode == 0
        assert ": ok" in bondchain("verify", env=os.environ | {"BONDCHAIN_CONFIG": str(verify[2])}).stdout
        with s.damaging("c0"), s.without(*WORKERS):
            for path in s.cluster.files("c0").glob(f"{s.run}/points/*"):
                path.unlink()
            wait_for("the breach", lambda: "its result cannot be fetched" in bondchain(*verify).stdout)
        wait_for("verify to be content again", lambda: bondchain(*verify).returncode == 0)
