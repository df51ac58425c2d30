"""Today's commands take over a cluster of release 0.3, whose programs need no check.

make_jobs_of_every_kind.py says what it holds.
"""

import pytest

from bondchain.service.assembling import UNCHECKED_PROGRAM
from tests.etcd_cluster import eventually
from tests.release.make_jobs_of_every_kind import LONG, SHORT
from tests.release.test_jobs_of_every_kind import VALUES, upgraded
from tests.release.test_upgrade import assert_holds


@pytest.fixture(scope="module")
def ada(tmp_path_factory):
    with upgraded("1ff255f4", tmp_path_factory.mktemp("upgraded")) as researcher:
        yield researcher


@pytest.mark.parametrize("kind", SHORT)
def test_a_finished_job_keeps_its_result_and_is_found_by_its_command(ada, kind):
    before = ada.events(key := f"finished {kind}")
    new, old = ada.result(key), ada.read(f"{kind}.json")
    assert_holds(new, {name: old[name] for name in (*VALUES, "error_bars")}, tolerance=0)
    assert ada.say("submit", *SHORT[kind], "--key", key) == ada.runs[key]
    assert ada.events(key) == before


@pytest.mark.parametrize("kind", LONG)
def test_a_begun_job_needs_only_new_arithmetic_and_goes_on_from_what_it_has_saved(ada, kind):
    before = ada.status(key := f"begun {kind}")
    ada.say("resume", run := ada.runs[key])
    paused = eventually(lambda: (status := ada.status(key))["needs"] and status)
    assert (paused["state"], paused["needs"]) == ("paused", "new_arithmetic")
    assert all(paused[name] == before[name] for name in ("saved_gate_index", "members_done", "attempt"))

    seen_count = len(ada.events(key))
    ada.say("resume", run, "--new-arithmetic")
    eventually(lambda: {"checkpoint", "batch"} & {each["event"] for each in ada.events(key)[seen_count:]})
    after = ada.status(key)
    assert after["members_done"] >= before["members_done"] and UNCHECKED_PROGRAM not in after["warnings"]
    if kind == "plain":
        restart = next(each for each in ada.events(key)[seen_count:] if each["event"] == "restart")
        assert restart["gate_index"] == before["saved_gate_index"] > 0
    try:
        ada.say("cancel", run)
    except AssertionError as refusal:  # The job may end by itself while our commands start.
        assert f"run {run} is already done" in str(refusal) and ada.status(key)["state"] == "done"


def test_the_folders_count_as_formatted_and_a_kept_state_starts_a_new_job(ada):
    assert "format" not in ada.cluster.operate("machine", "list")
    ada.result("finished plain", "--save-state", "state")
    words = "short.qasm", "--max-bond", 16, "--start-state"
    ada.runs["next"] = ada.say("submit", *words, f"run:{ada.runs['finished plain']}")
    ada.say("reference", *words, "state", "--out", "expected.json")
    assert_holds(ada.result("next", "--wait")["observables"], ada.read("expected.json")["observables"], 1e-12)
