"""Today's commands take over clusters of release 0.1. make_old_clusters.py says what is in them."""

import json
import tarfile
from pathlib import Path

import pytest

from tests.command import BONDCHAIN
from tests.etcd_cluster import eventually
from tests.release.clusters import CLUSTERS, AnyCluster
from tests.release.make_old_clusters import DATA, FINISHED, WAITING, write_circuit

VALUES = "observables", "correlations", "entropies", "spectra", "amplitudes", "series"
OTHER_GATES = "has made other gates of it"


def assert_holds(new: object, old: object, tolerance: float, place: str = "") -> None:
    """Everything in the old JSON must be in the new, which may have more keys."""
    if isinstance(old, dict):
        for key in old:
            assert_holds(new[key], old[key], tolerance, f"{place}/{key}")
    elif isinstance(old, list):
        assert len(new) == len(old), place
        for index, pair in enumerate(zip(new, old, strict=True)):
            assert_holds(*pair, tolerance, f"{place}/{index}")
    else:
        assert new == (pytest.approx(old, rel=0, abs=tolerance) if isinstance(old, float) else old), place


class Researcher:
    """Ada, with the token and the runs that she had before the upgrade."""

    def __init__(self, cluster: AnyCluster, token: str, runs: dict[str, str]) -> None:
        self.cluster, self.token, self.runs = cluster, token, runs

    def say(self, *arguments: object, code: int = 0) -> str:
        return self.cluster.say(*arguments, token=self.token, code=code)

    def status(self, key: str) -> dict:
        return json.loads(self.say("status", self.runs[key], "--json"))

    def events(self, key: str) -> list[dict]:
        return [json.loads(line) for line in self.say("history", self.runs[key]).splitlines()]

    def result(self, key: str, *options: str) -> dict:
        self.say("result", self.runs[key], "--out", "new.json", *options)
        return self.read("new.json")

    def read(self, name: str) -> dict:
        return json.loads((self.cluster.folder / name).read_text())


def unpack(store: str, folder: Path) -> None:
    with tarfile.open(DATA / f"0.1-{store}.tar.xz") as archive:
        archive.extraction_filter = getattr(tarfile, "data_filter", None)  # Python 3.11.3 has none.
        archive.extractall(folder)


@pytest.mark.parametrize("store", CLUSTERS)
def test_a_cluster_of_the_first_release_is_taken_over(store: str, tmp_path: Path):
    unpack(store, tmp_path)
    facts = json.loads((tmp_path / "facts.json").read_text())
    cluster = CLUSTERS[store](BONDCHAIN, tmp_path)
    ada = Researcher(cluster, facts["ada"], facts["runs"])
    cluster.upgrade_keys()
    folders_with_runs = {each.parents[2] for each in tmp_path.rglob("r*/input/*.program")}
    with cluster:
        assert "the token is wrong" in cluster.say("runs", token=facts["revoked"], code=2)
        assert {each["run"] for each in json.loads(ada.say("runs", "--json"))} == set(ada.runs.values())
        check_finished_run(ada)
        check_waiting_runs(ada)
        check_begun_runs(ada, facts["arithmetic"])
        if store == "sqlite":
            cluster.operate("verify")
        assert len(folders_with_runs) >= 2 and list(tmp_path.rglob("before-upgrade-*.backup"))
        assert all(any(each.glob("identity/formatted/*.mark")) for each in folders_with_runs)


def check_finished_run(ada: Researcher) -> None:
    assert_holds(ada.result("finished", "--save-state", "fetched"), ada.read("finished.json"), tolerance=0)
    old_history = (ada.cluster.folder / "finished.history").read_text()
    assert ada.say("history", ada.runs["finished"]).startswith(old_history)
    ada.say("report", "finished.json")
    # One state was fetched before the upgrade, and the other after it.
    for state in ("state", "fetched"):
        options = [state if word == "state" else word for word in WAITING["from_state"]]
        ada.runs[state] = ada.say("submit", *options)
        old = ada.read("from_state.json")
        assert_holds(ada.result(state, "--wait"), {name: old[name] for name in VALUES}, tolerance=1e-6)
    # Its series was read in the middle of steps, so it is not the answer to the same command today.
    refusal = ada.say("submit", *FINISHED, "--keep-state", "--key", "finished", code=2)
    assert OTHER_GATES in refusal and f"`bondchain result {ada.runs['finished']}`" in refusal
    assert_holds(ada.result("finished"), ada.read("finished.json"), tolerance=0)


def check_waiting_runs(ada: Researcher) -> None:
    """The first release's program for the series has wrong points, so none runs unasked."""
    for key in WAITING:
        status = ada.status(key)
        assert (status["state"], status["attempt"]) == ("paused", 0)
        assert "Submit it again" in status["reason"]
    assert OTHER_GATES in ada.say("submit", *WAITING["series"], "--key", "series", code=2)
    assert "--keep-program" in ada.say("submit", *WAITING["from_state"], "--key", "from_state", code=2)
    ada.say("resume", ada.runs["from_state"], "--keep-program")
    old = ada.read("from_state.json")
    assert_holds(ada.result("from_state", "--wait"), {name: old[name] for name in VALUES}, tolerance=1e-6)
    ada.say("cancel", ada.runs["barriers"])
    ada.runs["again"], old = ada.say("submit", *WAITING["barriers"]), ada.read("barriers.json")
    assert_holds(ada.result("again", "--wait"), {name: old[name] for name in VALUES}, tolerance=1e-6)


def check_begun_runs(ada: Researcher, old_arithmetic: str) -> None:
    """They pause and say why. What they have saved can be had, and no node of today's works on them."""
    ada.say("resume", ada.runs["suspended"])
    for key in ("under_way", "suspended"):
        eventually(lambda key=key: "Submit it again" in ada.status(key)["reason"])
        assert (ada.status(key)["state"], ada.status(key)["arithmetic"]) == ("paused", old_arithmetic)
        assert "restart" not in [each["event"] for each in ada.events(key)]
    assert len(ada.result("suspended", "--partial")["series"]["layers"]) > 1
    gate_index = ada.status("under_way")["saved_gate_index"]
    told = ada.say("result", ada.runs["under_way"], "--checkpoint", "--save-state", "half")
    assert gate_index and f"gate index {gate_index}," in told
    write_circuit(ada.cluster.folder / "more.qasm", 12, 1)
    ada.say("reference", "more.qasm", "--max-bond", 24, "--start-state", "half")
    ada.say("cancel", ada.runs["under_way"])
    assert ada.status("under_way")["state"] == "cancelled"
