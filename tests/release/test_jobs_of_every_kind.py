"""Today's commands take over a cluster of b0c0a14. The arithmetic and the compiler have changed since."""

import json
import tarfile
from collections.abc import Iterator

import pytest

from tests.command import BONDCHAIN
from tests.etcd_cluster import eventually
from tests.release.clusters import OneHostCluster
from tests.release.make_jobs_of_every_kind import ARCHIVE, EXTENDED, LONG, SHORT
from tests.release.test_upgrade import Researcher, assert_holds

VALUES = "observables", "standard_errors", "state_digest", "outcomes"
TODAYS_BARS = {"ladder": 3.8e-3, "tolerance": 2.5e-8}  # Bars are worked out anew, by today's rules.


@pytest.fixture(scope="module")
def ada(tmp_path_factory) -> Iterator[Researcher]:
    folder = tmp_path_factory.mktemp("upgraded")
    with tarfile.open(ARCHIVE) as archive:
        archive.extraction_filter = getattr(tarfile, "data_filter", None)
        archive.extractall(folder)
    facts = json.loads((folder / "facts.json").read_text())
    with (cluster := OneHostCluster(BONDCHAIN, folder)):
        yield Researcher(cluster, facts["ada"], facts["runs"])
        cluster.operate("verify")


@pytest.mark.parametrize("kind", SHORT)
def test_a_finished_job_keeps_its_result(ada: Researcher, kind: str):
    new = ada.result(f"finished {kind}", *(["--save-state", "state"] if kind == "plain" else []))
    old = ada.read(f"{kind}.json")
    assert_holds(new, {name: old[name] for name in VALUES}, tolerance=0)
    assert new["error_bars"] == dict.fromkeys(old["error_bars"], TODAYS_BARS.get(kind))
    assert all(bar >= old["error_bars"][name] for name, bar in new["error_bars"].items())


@pytest.mark.parametrize("kind", SHORT)
def test_a_waiting_job_asks_to_be_submitted_again(ada: Researcher, kind: str):
    ada.say("resume", ada.runs[key := f"waiting {kind}"])
    ada.say("result", ada.say("submit", *SHORT[kind]), "--wait")
    status = ada.status(key)
    assert (status["state"], status["attempt"]) == ("paused", 0) and "submit it again" in status["reason"]


@pytest.mark.parametrize("kind", LONG)
def test_a_begun_job_pauses_with_what_it_has_saved(ada: Researcher, kind: str):
    before = ada.status(key := f"begun {kind}")
    ada.say("resume", ada.runs[key])
    eventually(lambda: "bound to arithmetic" in ada.status(key)["reason"])
    after = ada.status(key)
    assert after["state"] == "paused"
    assert all(after[name] == before[name] for name in ("saved_gate_index", "members_done", "attempt"))
    if kind in ("sweep", "shots"):
        assert after["members_done"] and ada.result(key, "--partial")


@pytest.mark.parametrize("kind", EXTENDED)
def test_cancelling_an_extension_brings_back_the_finished_job_with_its_state(ada: Researcher, kind: str):
    key = f"extended {kind}"
    assert ada.status(key)["state"] != "done"
    ada.say("cancel", ada.runs[key])
    new, old = ada.result(key, "--save-state", f"state-{kind}"), ada.read(f"extended-{kind}.json")
    assert_holds(new, {name: old[name] for name in VALUES}, tolerance=0)
    assert new["error_bars"].keys() == old["error_bars"].keys()


@pytest.mark.parametrize("key", ["finished ladder", "waiting ladder"])
def test_repeating_a_command_of_the_earlier_release_is_not_told_to_repeat_it(ada: Researcher, key: str):
    said = ada.say("submit", *SHORT["ladder"], "--key", key, code=2)
    assert "earlier release" in said and "repeat" not in said
