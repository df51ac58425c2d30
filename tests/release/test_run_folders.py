"""The command that made a folder under an earlier release opens it today.

make_run_folders.py says what the folders hold. The tests hold whether or not the old fingerprint is today's,
and pin no digest.
"""

import json
import tarfile
import warnings
from functools import partial
from pathlib import Path

import pytest

from bondchain import run as run_in_python
from bondchain.errors import BadInput
from bondchain.protocol.names import job_of
from bondchain.protocol.run.arithmetic import has_work
from bondchain.reference.fingerprint import own_arithmetic
from bondchain.service.assembling import UNCHECKED_PROGRAM
from tests.command import bondchain
from tests.release.make_old_clusters import DATA, write_circuit
from tests.release.make_run_folders import (
    COMMANDS,
    FINISHED,
    HALF_DONE,
    RELEASES,
    folders_of,
    ledger_in,
    words_for,
    write_inputs,
)
from tests.release.test_upgrade import assert_holds

# Release 0.1 had another kind of digest, so none of its programs is equal to one of today's.
FIRST, LATER = RELEASES[0], RELEASES[1:]
REFUSED = [(FIRST, name) for name in folders_of(FIRST, FINISHED | HALF_DONE)]
REFUSED += [("b0c0a14", "from-state")]  # Its request does not name its start state.
VALUES = "observables", "amplitudes", "samples", "outcomes", "standard_errors", "state_digest", "arithmetic"


def cases(commands: dict[str, str], kinds: tuple[str, ...] = ("",)) -> list[tuple[str, str]]:
    found = [(release, name) for release in LATER for name in folders_of(release, commands)]
    return [each for each in found if each not in REFUSED and each[1].endswith(kinds)]


class OldFolder:
    def __init__(self, release: str, name: str, beside: Path) -> None:
        with tarfile.open(DATA / f"{release}-folders.tar.xz") as archive:
            archive.extraction_filter = getattr(tarfile, "data_filter", None)  # Python 3.11.3 has none.
            wanted = name, f"{name}.json", "start", "old-state"
            archive.extractall(beside, [each for each in archive if each.name.split("/")[0] in wanted])
        write_inputs(beside)
        self.name, self.beside, self.before = name, beside, ledger_in(beside / name)
        self.job = self.before.full_id("r1")

    @property
    def arithmetic(self) -> str:
        """The first part of the old fingerprint, which is that of gates and readings."""
        return self.before.runs[self.job].arithmetic.partition(".")[0]

    def say(self, *words: object, code: int = 0) -> str:
        done = bondchain(*words, cwd=self.beside)
        assert done.returncode == code and "Traceback" not in done.stderr, done.stderr
        return done.stderr if code else done.stdout

    def result_of(self, *words: object) -> dict:
        self.say(*words, "--out", "new.json")
        return self.read("new.json")

    def run(self, *more: object) -> dict:
        return self.result_of(*words_for(self.name), *more)

    def reference(self, *more: object) -> dict:
        return self.result_of(
            "reference", *COMMANDS[self.name].partition("--checkpoint-every")[0].split(), *more
        )

    def read(self, name: str) -> dict:
        return json.loads((self.beside / name).read_text())

    def assert_nothing_was_computed_or_lost(self) -> None:
        after = ledger_in(self.beside / self.name)
        for name, before in self.before.saved.items():
            if not any(has_work(self.before.saved[run.id]) for run in self.before.runs_in(job_of(name))):
                continue  # Release 0.1 ran each cap as a job, and one that has saved nothing just runs.
            saved = after.saved[name]
            assert (saved.manifests, saved.point_files, saved.begun) == (
                before.manifests,
                before.point_files,
                before.begun,
            )
            assert after.runs[name].attempt == self.before.runs[name].attempt
        self.say("verify", "--dir", self.name)

    def finish(self) -> dict:
        """It must not go on unasked if its bits would change."""
        if self.arithmetic != own_arithmetic():
            assert "--new-arithmetic" in self.say(*words_for(self.name), code=2)
            self.assert_nothing_was_computed_or_lost()
        result = self.run("--new-arithmetic")
        self.say("verify", "--dir", self.name)
        return result

    def assert_names_the_change(self, result: dict) -> None:
        old = self.arithmetic
        if old != own_arithmetic():
            assert {each.partition(".")[0] for each in result["arithmetic"].split("+")} == {
                old,
                own_arithmetic(),
            }


@pytest.mark.parametrize(("release", "name"), cases(FINISHED))
def test_a_finished_folder_gives_its_result(release, name, tmp_path):
    folder = OldFolder(release, name, tmp_path)
    new, old = folder.run(), folder.read(f"{name}.json")
    assert_holds(new, {key: old[key] for key in VALUES if key in old}, tolerance=0)
    assert [each["state_digest"] for each in new["ladder"]] == [
        each["state_digest"] for each in old["ladder"]
    ]
    folder.assert_nothing_was_computed_or_lost()
    if name == "plain":
        starts = ("reference", "short.qasm", "--max-bond", 16, "--start-state")
        values = [folder.result_of(*starts, state)["observables"] for state in ("state", "old-state")]
        assert values[0] == pytest.approx(values[1], abs=1e-12)


@pytest.mark.parametrize("release", RELEASES)
def test_another_circuit_or_other_settings_are_still_refused(release, tmp_path):
    folder = OldFolder(release, "from-state", tmp_path)
    words = words_for("from-state")
    folder.say("reference", "routed.qasm", "--max-bond", 16, "--keep-order", "--save-state", "other")
    text = (tmp_path / "short.qasm").read_text()
    (tmp_path / "other.qasm").write_text(text.replace("rx(0.3)", "rx(0.3000001)", 1))
    for other in (
        ["other.qasm" if word == "short.qasm" else word for word in words],
        ["other" if word == "start" else word for word in words],
        [*words, "--observe", "X0"],
        [*words, "--cutoff", "1e-6"],
    ):
        assert "own --dir" in folder.say(*other, code=2)
    folder.assert_nothing_was_computed_or_lost()


@pytest.mark.parametrize("release", LATER)
def test_a_folder_that_has_saved_nothing_is_computed_as_a_new_one(release, tmp_path):
    folder = OldFolder(release, "waiting", tmp_path)
    new = folder.run()
    expected = folder.reference()
    assert (new["state_digest"], new["arithmetic"]) == (expected["state_digest"], expected["arithmetic"])
    assert not new["arithmetic_changes"]
    assert (new["reading"], new["observables"]) == ("local", expected["observables"])


@pytest.mark.parametrize(("release", "name"), cases(HALF_DONE, ("plain", "series", "routed")))
def test_a_half_done_run_goes_on_when_asked_with_the_bits_of_the_reference(release, name, tmp_path):
    folder = OldFolder(release, name, tmp_path)
    checkpoint, old = folder.before.saved[folder.job].manifests[0], folder.arithmetic
    folder.say("result", "r1", "--dir", name, "--checkpoint", "--save-state", "checkpoint")
    earlier = folder.result_of("result", "r1", "--dir", name, "--partial")

    new, expected = folder.finish(), folder.reference("--from-checkpoint", "checkpoint")
    assert (new["state_digest"], new["observables"]) == (expected["state_digest"], expected["observables"])
    assert new["reading"] == "traversed"
    folder.assert_names_the_change(new)
    change = {"gate_index": checkpoint.gate_index, "before": old, "after": own_arithmetic()}
    assert new["arithmetic_changes"] == [change] * (old != own_arithmetic())
    if name == "half-series":
        points = [
            dict(zip(each["series"]["layers"], each["series"]["observables"]["Z3"], strict=True))
            for each in (new, earlier, expected)
        ]
        kept = {layer: value for layer, value in points[1].items() if layer <= checkpoint.layer}
        assert kept and points[0].items() >= (points[2] | kept).items()
    assert folder.run()["state_digest"] == new["state_digest"]  # Now it needs no word.


@pytest.mark.parametrize(("release", "name"), cases(HALF_DONE, ("ladder", "tolerance")))
def test_the_rungs_of_a_half_done_ladder_go_on_when_asked(release, name, tmp_path):
    folder = OldFolder(release, name, tmp_path)
    new = folder.finish()
    assert new["settings"]["max_bond"] == 8 and new["state_digest"]
    for run in folder.before.runs.values():
        manifests = folder.before.saved[run.id].manifests
        rung = next(each for each in new["ladder"] or [new] if each["settings"]["max_bond"] == run.max_bond)
        if manifests and run.arithmetic != own_arithmetic():
            assert [each["gate_index"] for each in rung["arithmetic_changes"]] == [manifests[0].gate_index]
    folder.assert_names_the_change(new)


@pytest.mark.parametrize(("name", "more"), [("ladder", "--max-bond=4,8,16"), ("tolerance", "--max-bond=64")])
def test_a_finished_ladder_is_extended_only_when_asked_and_gives_its_result_until_then(name, more, tmp_path):
    folder = OldFolder("24e3b521", name, tmp_path)
    assert "--new-arithmetic" in folder.say(*words_for(name), more, code=2)
    assert folder.run()["state_digest"] == folder.read(f"{name}.json")["state_digest"]
    folder.assert_nothing_was_computed_or_lost()
    new, expected = folder.run(more, "--new-arithmetic"), folder.reference(more)
    if new["tolerance"]:  # An earlier release's climb goes on in the cap, and a new one in the threshold.
        assert new["observables"] == pytest.approx(expected["observables"], abs=new["tolerance"] / 100)
        expected = folder.result_of("reference", "short.qasm", "--max-bond", new["rungs"][-1]["max_bond"])
    assert new["observables"] == pytest.approx(expected["observables"], abs=1e-6)


@pytest.mark.parametrize("release", ["24e3b521", "1ff255f4"])
def test_finished_shots_are_added_to_only_when_asked_and_give_their_result_until_then(release, tmp_path):
    folder = OldFolder(release, "shots", tmp_path)
    old = folder.read("shots.json")
    assert "The run stays as it is" in folder.say(*words_for("shots"), "--shots=51", code=2)
    assert folder.run()["outcomes"] == old["outcomes"]
    folder.assert_nothing_was_computed_or_lost()
    assert folder.run("--shots=51", "--new-arithmetic")["trajectory_count"] == 51


@pytest.mark.parametrize(("release", "name"), cases(HALF_DONE, ("sweep", "shots")))
def test_a_half_done_list_keeps_the_members_that_it_has(release, name, tmp_path):
    folder = OldFolder(release, name, tmp_path)
    new, expected = folder.finish(), folder.reference()
    batches = folder.before.saved[folder.job].batches
    assert set(batches) < set(ledger_in(tmp_path / name).saved[folder.job].batches)
    folder.assert_names_the_change(new)
    assert all(0 < each["gate_index"] < 6000 for each in new["arithmetic_changes"])
    if name.endswith("shots"):
        assert new["trajectory_count"] == sum(new["outcomes"].values()) == 3000
        return
    old_members = {member for each in batches for member in range(*each.batch)}
    for number, (own, right) in enumerate(zip(new["members"], expected["members"], strict=True)):
        assert own["observables"] == pytest.approx(right["observables"], abs=1e-12)
        assert own["arithmetic"] == (folder.arithmetic if number in old_members else right["arithmetic"])


@pytest.mark.parametrize(("release", "name"), REFUSED)
def test_a_command_with_another_program_is_refused_and_its_job_keeps_what_it_has(release, name, tmp_path):
    folder = OldFolder(release, name, tmp_path)
    assert "`bondchain result r1`" in folder.say(*words_for(name), "--new-arithmetic", code=2)
    folder.assert_nothing_was_computed_or_lost()
    if name in FINISHED:
        old = folder.read(f"{name}.json")
        for number, rung in enumerate(old["ladder"] or [old], 1):  # It ran each cap as a job.
            new = folder.result_of("result", f"r{number}", "--dir", name)
            assert_holds(new, {key: rung[key] for key in VALUES if key in rung}, tolerance=0)
    else:
        begun = next(run for run, saved in folder.before.saved.items() if saved.manifests)
        folder.say("result", begun, "--dir", name, "--checkpoint", "--save-state", "state")
        write_circuit(tmp_path / "more.qasm", 10, 1)
        folder.say("reference", "more.qasm", "--max-bond", 8, "--start-state", "state")


@pytest.mark.parametrize("name", ["half-plain", "half-routed", "half-series"])
def test_such_a_program_goes_on_with_keep_program_and_its_result_warns(name, tmp_path):
    folder, options = OldFolder("5b088a6", name, tmp_path), ("--new-arithmetic", "--keep-program")
    folder.say("result", "r1", "--dir", name, "--checkpoint", "--save-state", "checkpoint")
    assert "--keep-program" in folder.say(*words_for(name), "--new-arithmetic", code=2)
    for other_setting in ("--observe", "X0"), ("--max-bond", 4):
        assert "own --dir" in folder.say(*words_for(name), *other_setting, *options, code=2)
    folder.assert_nothing_was_computed_or_lost()

    new = folder.run(*options)
    assert new["gate_index"] == folder.before.runs[folder.job].spec.gate_count
    assert UNCHECKED_PROGRAM in new["warnings"]
    assert [each["gate_index"] for each in new["arithmetic_changes"]] == [
        folder.before.saved[folder.job].manifests[0].gate_index
    ]
    again = folder.run("--keep-program")
    assert (again["state_digest"], again["warnings"]) == (new["state_digest"], new["warnings"])


def test_a_half_done_ladder_of_the_first_release_goes_on_as_the_refusal_says(tmp_path):
    folder, place = OldFolder(FIRST, "half-ladder", tmp_path), ("--dir", "half-ladder")
    folder.say("cluster", "up", *place)
    try:
        for run in folder.before.runs.values():
            if run.phase != "done":
                folder.say("resume", run.id, *place, "--keep-program", "--new-arithmetic")
            assert folder.result_of("result", run.id, *place, "--wait")["gate_index"] == run.spec.gate_count
    finally:
        folder.say("cluster", "down", *place)


def test_keep_program_gives_no_warning_if_todays_compiler_bears_the_program_out(tmp_path):
    folder = OldFolder("24e3b521", "half-plain", tmp_path)
    assert UNCHECKED_PROGRAM not in folder.run("--new-arithmetic", "--keep-program")["warnings"]


def test_keep_program_does_not_pass_a_finished_run_off_as_that_of_another_circuit(tmp_path):
    folder = OldFolder("24e3b521", "ladder", tmp_path)
    (tmp_path / "short.qasm").write_text((tmp_path / "short.qasm").read_text().replace("rx(0.3)", "rx(1)", 1))
    assert "own --dir" in folder.say(*words_for("ladder"), "--keep-program", code=2)


def test_python_has_the_same_option(tmp_path):
    folder = OldFolder("24e3b521", "half-plain", tmp_path)
    run = partial(run_in_python, tmp_path / "chain.qasm", 8, dir=tmp_path / "half-plain", progress=False)
    if is_other := folder.before.runs[folder.job].arithmetic != own_arithmetic():
        with pytest.raises(BadInput, match="`new_arithmetic`"):
            run()
    with warnings.catch_warnings(action="ignore"):  # Of its truncation.
        assert len(run(new_arithmetic=True).arithmetic_changes) == is_other
