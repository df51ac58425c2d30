"""Today's commands take over clusters of b0c0a14 and 24e3b521. Both had faulty compilers."""

import json
import tarfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest

from bondchain.reference.fingerprint import own_arithmetic
from bondchain.service.assembling import UNCHECKED_PROGRAM
from tests.command import BONDCHAIN
from tests.etcd_cluster import eventually
from tests.release.clusters import OneHostCluster
from tests.release.make_jobs_of_every_kind import LONG, SHORT, extensions_of
from tests.release.make_old_clusters import DATA, write_circuit
from tests.release.test_upgrade import Researcher, assert_holds

RELEASES = "b0c0a14", "24e3b521"
VALUES = "observables", "standard_errors", "state_digest", "outcomes"
# Bars are worked out anew, by today's rules.
TODAYS_BARS = {"ladder": {1.5e-3, 3.8e-3}, "tolerance": {2.5e-8}}


@pytest.fixture(scope="module", params=RELEASES)
def release(request) -> str:
    return request.param


@pytest.fixture(scope="module")
def ada(release: str, tmp_path_factory) -> Iterator[Researcher]:
    with upgraded(release, tmp_path_factory.mktemp("upgraded")) as researcher:
        yield researcher


@contextmanager
def upgraded(release: str, folder: Path) -> Iterator[Researcher]:
    with tarfile.open(DATA / f"{release}.tar.xz") as archive:
        archive.extraction_filter = getattr(tarfile, "data_filter", None)
        archive.extractall(folder)
    facts = json.loads((folder / "facts.json").read_text())
    with (cluster := OneHostCluster(BONDCHAIN, folder)):
        yield Researcher(cluster, facts["ada"], facts["runs"])
        cluster.operate("verify")


@pytest.mark.parametrize("kind", SHORT)
def test_a_finished_job_keeps_its_result(ada: Researcher, release: str, kind: str):
    new = ada.result(f"finished {kind}", *(["--save-state", "state"] if kind == "plain" else []))
    old = ada.read(f"{kind}.json")
    assert_holds(new, {name: old[name] for name in VALUES}, tolerance=0)
    assert new["error_bars"].keys() == old["error_bars"].keys()
    if release == "b0c0a14":
        assert set(new["error_bars"].values()) <= TODAYS_BARS.get(kind, set())
    assert all(bar >= old["error_bars"][name] for name, bar in new["error_bars"].items())


@pytest.mark.parametrize("kind", SHORT)
def test_a_waiting_job_runs_once_its_program_is_known_to_be_sound(ada: Researcher, kind: str):
    ada.say("resume", ada.runs[key := f"waiting {kind}"])
    ada.runs["new"] = ada.say("submit", *SHORT[kind])
    expected = ada.result("new", "--wait")
    status = ada.status(key)
    assert (status["state"], status["attempt"], status["needs"]) == ("paused", 0, "new_program")
    assert "Submit it again" in ada.say("resume", ada.runs[key], "--new-arithmetic", code=2)
    assert ada.say("submit", *SHORT[kind], "--key", key) == ada.runs[key]
    new = ada.result(key, "--wait")
    assert UNCHECKED_PROGRAM not in new["warnings"]
    assert new["arithmetic"].startswith(own_arithmetic()) and not new["arithmetic_changes"]
    if new["tolerance"]:  # An earlier release's climb goes on in the cap, and a new one in the threshold.
        assert_holds(new["observables"], expected["observables"], tolerance=new["tolerance"] / 100)
        ada.runs["new"] = ada.say("submit", "short.qasm", "--max-bond", new["rungs"][-1]["max_bond"])
        expected = ada.result("new", "--wait")
    for own, right in zip(new["members"] or [new], expected["members"] or [expected], strict=True):
        assert_holds(own["observables"], right["observables"], tolerance=1e-6)


@pytest.mark.parametrize("kind", LONG)
def test_a_begun_job_pauses_with_what_it_has_saved(ada: Researcher, release: str, kind: str):
    before = ada.status(key := f"begun {kind}")
    assert before["arithmetic"] != own_arithmetic()
    ada.say("resume", ada.runs[key])
    eventually(lambda: ada.status(key)["needs"] == "new_program")
    if release == "24e3b521":  # Its program is kept, and the other release's is checked below.
        ada.say("resume", ada.runs[key], "--keep-program")
        eventually(lambda: ada.status(key)["needs"] == "new_arithmetic")
    after = ada.status(key)
    assert after["state"] == "paused"
    assert all(after[name] == before[name] for name in ("saved_gate_index", "members_done", "attempt"))
    if kind in ("sweep", "shots"):
        assert after["members_done"] and ada.result(key, "--partial")
    if kind in ("sweep", "shots", "list"):
        assert "no one state" in ada.say(
            "result", ada.runs[key], "--checkpoint", "--save-state", "none", code=2
        )
        return

    ada.say("result", ada.runs[key], "--checkpoint", "--save-state", f"checkpoint-{kind}")
    if kind == "plain":
        if release == "b0c0a14":
            write_circuit(ada.cluster.folder / "long.qasm", 12, 100_000)
            ada.say("submit", *LONG[kind], "--key", key)
        ada.say("resume", ada.runs[key], "--new-arithmetic")
        change = {
            "gate_index": before["saved_gate_index"],
            "before": before["arithmetic"],
            "after": own_arithmetic(),
        }
        result = ada.result(key, "--wait")
        assert result["arithmetic_changes"] == [change]
        assert (UNCHECKED_PROGRAM in result["warnings"]) == (release == "24e3b521")


@pytest.mark.parametrize(
    ("release", "kind"),
    [(each, kind) for each in RELEASES for kind in extensions_of(each)],
    indirect=["release"],
)
def test_cancelling_an_extension_brings_back_the_finished_job_with_its_state(
    ada: Researcher, release: str, kind: str
):
    key = f"extended {kind}"
    assert ada.status(key)["state"] != "done"
    ada.say("cancel", ada.runs[key])
    new, old = ada.result(key, "--save-state", f"state-{kind}"), ada.read(f"extended-{kind}.json")
    assert_holds(new, {name: old[name] for name in VALUES}, tolerance=0)
    assert new["error_bars"].keys() == old["error_bars"].keys()


@pytest.mark.parametrize("kind", SHORT)
def test_repeating_the_command_of_a_finished_job_finds_it(ada: Researcher, kind: str):
    before = ada.events(key := f"finished {kind}")
    assert ada.say("submit", *SHORT[kind], "--key", key) == ada.runs[key]
    assert "own --dir or --key" in ada.say("submit", *SHORT[kind], "--observe", "X1", "--key", key, code=2)
    assert ada.events(key) == before


def test_a_finished_climb_that_is_given_a_larger_cap_says_what_it_waits_for(tmp_path):
    with upgraded("24e3b521", tmp_path) as ada:
        run = ada.say("submit", *SHORT["tolerance"], "--max-bond", 64, "--key", key := "finished tolerance")
        status = eventually(lambda: (status := ada.status(key))["needs"] and status)
        assert status["state"] == "paused"
        assert f"resume {run} --new-arithmetic" in status["reason"] and f"cancel {run}" in status["reason"]
        ada.say("resume", run, "--new-arithmetic")
        assert_holds(
            ada.result(key, "--wait")["observables"], ada.read("tolerance.json")["observables"], 1e-6
        )
