"""An extension that is cancelled or fails takes nothing from the job as it was when it was done."""

from contextlib import contextmanager

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from bondchain.protocol.files import DAMAGED
from bondchain.protocol.leader.commands import Cancel, Retune, Submit, carry_out
from bondchain.protocol.ledger import Ledger, job_key, run_key
from bondchain.protocol.run.chain import RunController
from bondchain.readout.request import Request
from bondchain.results.ladder import Ladder
from bondchain.runtime.store.store import read_ledger
from bondchain.schemas.refusals import Refused
from bondchain.schemas.submission import Tuning
from tests.simulation.files.test_renamed_machines import declare, listed
from tests.simulation.harness.people import Researcher, insist
from tests.simulation.harness.scripted import scene
from tests.simulation.harness.workloads import LadderWorkload, brickwork
from tests.simulation.promises.ending import finish

FIRST_AND_EXTENDED = {
    "a larger cap": (Ladder((2, 3)), Ladder((2, 3, 8))),
    "a middle cap": (Ladder((2, 4)), Ladder((2, 3, 4))),
    "a smaller tolerance": (Ladder((4,), 10.0), Ladder((16,), 1e-9)),
}


class Story:
    """A ladder that keeps its state is done, and its extension has saved a checkpoint."""

    def __init__(self, cluster, first, extended):
        self.cluster, self.ledger, self._extended = cluster, cluster.observer.ledger, extended
        self._unanswered = []
        workload = LadderWorkload(extended, 8, brickwork(8, 60), Request(), first_ladder=first)
        tuning = Tuning(checkpoint_every_s=1.0, balance=False, run_ahead_layers=8)
        cluster.world.spawn(Researcher(cluster, workload, tuning=tuning, keep_state=True)._submit())
        cluster.until(lambda: "r1" in self.ledger.jobs and self.job.phase == "done", within_s=600)
        self._finished, self._saved = self.job, dict(self.ledger.saved)
        self.extend()
        cluster.until(self.further_checkpoints, within_s=600)

    @property
    def job(self):
        return self.ledger.job("r1")

    def ask(self, command):
        def story():
            yield from insist(self.cluster, command)
            self._unanswered.remove(command)

        self._unanswered.append(command)
        self.cluster.world.spawn(story())

    def extend(self):
        spec = self._finished.spec
        truncation = replace(spec.inputs.truncation, max_bond=self._extended.max_bond)
        inputs = replace(spec.inputs, truncation=truncation)
        self.ask(Submit(replace(spec, inputs=inputs, ladder=self._extended), ""))
        self.cluster.until(lambda: self.job.phase == "active")

    def further_checkpoints(self):
        further = (saved for run, saved in self.ledger.saved.items() if run not in self._saved)
        return [manifest for saved in further for manifest in saved.manifests]

    def assert_is_back(self):
        self.cluster.until(lambda: self.job.phase != "active")
        finish(self.cluster, lambda: True)
        job, finished = self.job, self._finished
        assert (job.phase, job.spec, job.decision) == ("done", finished.spec, finished.decision)
        for run in (job.runs[member] for member in job.decision.members):
            now, before = self.ledger.saved[run], self._saved[run]
            assert (now.points, now.manifests) == (before.points, before.manifests)

    def assert_can_be_extended_again(self):
        self.cluster.until(lambda: not self._unanswered)  # Repeated later, they would hit the new extension.
        self.extend()
        finish(self.cluster, lambda: True)  # The observer holds it against the reference.
        assert (self.job.phase, self.job.spec.ladder, self.job.reason) == ("done", self._extended, "")


@contextmanager
def story(name):
    with scene(machine_count=3, coordinator_count=3) as cluster:
        yield Story(cluster, *FIRST_AND_EXTENDED[name])


@pytest.mark.parametrize("name", FIRST_AND_EXTENDED)
def test_a_cancelled_extension_goes_back_to_the_finished_job(name):
    with story(name) as told:
        told.ask(Retune("r1", held=True))
        told.cluster.until(lambda: told.job.held)
        told.cluster.crash(told.cluster.leader(), 1.0)
        told.ask(Cancel("r1"))
        told.assert_is_back()
        assert not told.further_checkpoints()
        told.assert_can_be_extended_again()


@pytest.mark.parametrize("name", FIRST_AND_EXTENDED)
def test_a_failed_extension_goes_back_too_and_keeps_its_checkpoints(name, monkeypatch):
    with story(name) as told:
        with monkeypatch.context() as failing:
            failing.setattr(RunController, "decide", lambda _, draft, __: draft.end("failed", "too large"))
            told.assert_is_back()
        assert told.job.reason == "its extension failed: too large" and told.further_checkpoints()
        told.assert_can_be_extended_again()


def test_those_checkpoints_outlast_a_reading_that_has_to_be_made_again(monkeypatch):
    with story("a larger cap") as told:
        with monkeypatch.context() as failing:
            failing.setattr(RunController, "decide", lambda _, draft, __: draft.end("failed", "too large"))
            told.assert_is_back()
        kept = told.further_checkpoints()
        for machine, name in told.cluster.files("r1_2/points/"):
            machine.volume.rot(name)
        told.cluster.until(lambda: told.job.phase == "active")
        told.cluster.until(lambda: told.job.phase == "done", within_s=600)
        assert told.further_checkpoints() == kept != []


def test_a_reading_that_was_lost_meanwhile_is_made_again():
    with story("a larger cap") as told:
        told.ask(Retune("r1", held=True))
        for machine, name in told.cluster.files("r1_2/points/"):
            machine.volume.rot(name)
        told.cluster.until(lambda: told.ledger.runs["r1_2"].phase == "active")
        told.ask(Cancel("r1"))
        finish(told.cluster, lambda: True)
        assert (told.job.phase, told.job.spec.ladder) == ("done", Ladder((2, 3)))


def test_the_first_command_is_told_how_to_get_its_result_back():
    with story("a larger cap") as told, pytest.raises(Refused, match="`bondchain cancel r1` brings back"):
        carry_out(Submit(told.job.finished_form.spec, ""), told.ledger, 0.0, lambda _: True)


def as_an_earlier_release_left_it(told, is_remembered=lambda event: True, **of_job) -> Ledger:
    """The ledger, as the migration reads such a store."""
    keys = dict(sorted(told.cluster.store.keys.items()))
    lost = [key for key in keys if key.startswith("history/") and not is_remembered(keys[key])]
    keys[job_key("r1")] = msgpack.encode(replace(told.job, finished_form=None, forgotten=len(lost), **of_job))
    for name, run in told.ledger.runs.items():
        keys[run_key(name)] = msgpack.encode(replace(run, compiler_edition=0))
    return read_ledger(
        lambda prefix: {k: v for k, v in keys.items() if k.startswith(prefix) and k not in lost}
    )


@pytest.mark.parametrize("extension", ["a larger cap", "a middle cap"])  # Their climbs had only caps.
def test_the_history_tells_what_an_earlier_version_had_finished(extension):
    with story(extension) as told:
        form, true_form = as_an_earlier_release_left_it(told).jobs["r1"].finished_form, told.job.finished_form
        assert (form.decision.members, form.ended_at) == (true_form.decision.members, true_form.ended_at)


def test_a_tolerance_of_an_earlier_version_goes_back_to_the_caps_that_it_had_finished():
    with story("a larger cap") as told:
        spec = replace(told.job.spec, ladder=Ladder((8,), 1e-9))
        form = as_an_earlier_release_left_it(told, spec=spec).jobs["r1"].finished_form
        assert form == told.job.finished_form


def test_a_job_of_an_earlier_version_that_was_never_done_has_no_finished_form():
    with story("a larger cap") as told:
        keys = told.cluster.store.keys
        for key in [key for key in keys if key.startswith("history/r1/")]:
            keys[key] = keys[key].replace(b'"event":"done"', b'"event":"resumed"')
        assert as_an_earlier_release_left_it(told).jobs["r1"].finished_form is None


def test_an_extension_of_an_earlier_version_keeps_the_state_even_if_its_history_is_forgotten():
    with story("a larger cap") as told:
        ledger = as_an_earlier_release_left_it(told, is_remembered=lambda event: False)
        ledger.apply(carry_out(Cancel("r1"), ledger, 0.0, lambda _: True)[0])
        assert ledger.saved["r1"].manifests
        assert (ledger.job("r1").phase, ledger.job("r1").spec.ladder) == ("done", Ladder((2, 3)))


class LossStory(Story):
    """The finished ladder is computing a lost reading again when it is extended."""

    def extend(self):
        smallest, *_, main = sorted(self.job.decision.members)
        assert main == self.job.decision.main
        self._lost = self.job.runs[smallest]
        for machine, name in self.cluster.files(f"{self._lost}/points/"):
            machine.volume.rot(name)
        self.cluster.until(lambda: self.job.phase == "active", within_s=3600)
        self.ask(Retune("r1", held=True))
        self.cluster.until(lambda: self.job.held)
        super().extend()
        self.cluster.until(lambda: self.job.spec.ladder == self._extended and not self._unanswered)

    def further_checkpoints(self):
        return True  # Suspended as it is, it makes none.

    def assert_is_back(self):
        """The new readings have other timings, and so other names. The observer checks their values."""
        self.cluster.until(lambda: self.job.phase != "active")
        self._saved[self._lost] = self.ledger.saved[self._lost]
        super().assert_is_back()


@pytest.mark.parametrize("name", FIRST_AND_EXTENDED)
def test_a_ladder_that_was_extended_while_it_made_up_a_loss_goes_back_too(name):
    with scene(machine_count=3, coordinator_count=3) as cluster:
        told = LossStory(cluster, *FIRST_AND_EXTENDED[name])
        told.ask(Cancel("r1"))
        told.assert_is_back()
        assert told.job.reason == "its extension was cancelled", "whoever waits for it must hear of that"


def test_a_repeated_cancellation_spares_a_ladder_that_has_gone_back_and_makes_up_a_loss():
    with scene(machine_count=3, coordinator_count=3) as cluster:
        ledger = LossStory(cluster, *FIRST_AND_EXTENDED["a larger cap"]).ledger.excerpt(["r1"])

    def say(command):
        ledger.apply(carry_out(command, ledger, 0.0, lambda _: True)[0])
        return ledger.job("r1").phase

    assert say(Cancel("r1")) == "active"
    with pytest.raises(Refused, match="suspend it first"):
        say(Cancel("r1"))
    say(Retune("r1", held=True))
    assert say(Cancel("r1")) == "failed" and ledger.saved["r1"].manifests


class CircuitLossStory(Story):
    """The finished ladder has failed for the loss of its circuit when it is extended."""

    def extend(self):
        for machine, name in self.cluster.files(".program"):
            machine.volume.rot(name)
        self.cluster.until(lambda: self.job.phase == "failed", within_s=3600)
        self.submit(self._extended)

    def submit(self, ladder):
        """With an upload, which `ask` lacks."""
        spec, workloads = self._finished.spec, self.cluster.observer.workloads
        researcher = Researcher(self.cluster, workloads[spec.key], tuning=spec.tuning, keep_state=True)
        del workloads[researcher._key]
        researcher._key, researcher._ladder = spec.key, ladder
        self.cluster.world.spawn(researcher._submit())
        self.cluster.until(lambda: self.job.phase == "staging")
        self.while_staging = self.ledger.excerpt(["r1"])
        self.cluster.until(lambda: researcher.run)


@pytest.mark.parametrize("name", FIRST_AND_EXTENDED)
def test_a_ladder_that_was_extended_after_it_lost_its_circuit_goes_back_too(name):
    with scene(machine_count=3, coordinator_count=3) as cluster:
        told = CircuitLossStory(cluster, *FIRST_AND_EXTENDED[name])
        told.ask(Cancel("r1"))
        told.assert_is_back()
        assert told.job.reason == "its extension was cancelled"


@pytest.mark.parametrize("name", FIRST_AND_EXTENDED)
def test_cancelled_before_its_circuit_is_saved_again_it_is_failed_as_before_and_keeps_all(name):
    first, extended = FIRST_AND_EXTENDED[name]
    with scene(machine_count=3, coordinator_count=3) as cluster:
        ledger = CircuitLossStory(cluster, first, extended).while_staging
    saved = dict(ledger.saved)

    def say(command):
        ledger.apply(carry_out(command, ledger, 0.0, lambda _: True)[0])
        return ledger.job("r1").phase, ledger.job("r1").spec.ladder

    assert say(Cancel("r1")) == ("failed", first)
    assert ledger.saved == saved and any(each.manifests for each in saved.values())
    with pytest.raises(Refused, match="submit it again to get that result back"):
        say(Cancel("r1"))
    assert say(Submit(ledger.job("r1").spec, "")) == ("staging", first)
    assert say(Cancel("r1")) == ("failed", first) and ledger.saved == saved


def test_a_cancelled_extension_keeps_all_of_a_job_that_lost_its_circuit_under_an_earlier_release():
    class FailedLongAgo(CircuitLossStory):
        def submit(self, ladder):
            if "r1" in self.ledger.jobs:
                self.failed = as_an_earlier_release_left_it(self)
            super().submit(ladder)

    first, extended = FIRST_AND_EXTENDED["a larger cap"]
    with scene(machine_count=3, coordinator_count=3) as cluster:
        told = FailedLongAgo(cluster, first, extended)
    ledger, saved = told.failed, dict(told.failed.saved)
    for command in Submit(told.job.spec, ""), Cancel("r1"):
        ledger.apply(carry_out(command, ledger, 0.0, lambda _: True)[0])
    assert (ledger.job("r1").phase, ledger.job("r1").spec.ladder, ledger.saved) == ("failed", first, saved)


@pytest.mark.parametrize("damaged", ["every reading", "those of spare rungs", "the second of the first rung"])
@pytest.mark.parametrize("has_new_leader", [False, True])
def test_damaged_readings_of_rungs_that_the_result_does_not_need_hold_up_no_drain(damaged, has_new_leader):
    with scene(machine_count=4, coordinator_count=3) as cluster:
        told = Story(cluster, *FIRST_AND_EXTENDED["a smaller tolerance"])
        finish(cluster, lambda: told.job.phase == "done")
        job, saved = told.job, told.ledger.saved
        spare = [run for member, run in job.runs.items() if member not in job.decision.members]
        assert "r1" in spare
        files = {
            "every reading": [file for run in job.runs.values() for file in saved[run].point_files],
            "those of spare rungs": [file for run in spare for file in saved[run].point_files],
            "the second of the first rung": saved["r1"].point_files[1:2],
        }[damaged]
        if has_new_leader:
            cluster.crash(cluster.leader(), 1.0)
        copies = [copy for file in files for copy in cluster.files(file)]
        for machine, name in copies:
            machine.volume.rot(name)
        drained = max(machine.name for machine, _ in copies)  # The store is on the first.
        declare(cluster, "draining", drained)
        cluster.until(lambda: cluster.leader() and listed(cluster, drained).drained)
        finish(cluster, lambda: told.job.phase == "done" and not cluster.files(DAMAGED))
        assert told.job.decision == job.decision


def test_a_spare_rungs_result_that_turns_up_after_a_wrong_verdict_stays_for_an_older_store():
    with scene(machine_count=3) as cluster:
        told = Story(cluster, *FIRST_AND_EXTENDED["a smaller tolerance"])
        finish(cluster, lambda: told.job.phase == "done")
        copies = cluster.files("r1/points/")
        hidden = [(machine, name, machine.volume.take_away(name)) for machine, name in copies]
        cluster.world.run_for(10)
        for name in sorted({machine.name for machine, _ in copies}):
            declare(cluster, "gone", name)
        cluster.until(lambda: not told.ledger.saved["r1"].points)
        cluster.world.run_for(10)
        for machine, name, data in hidden:
            machine.volume.copy_in(name, data)
        cluster.world.run_for(30)
        assert copies and all(machine.volume.holds(name) for machine, name in copies)
