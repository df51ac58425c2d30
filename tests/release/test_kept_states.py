"""The shards of a state that b0c0a14 has kept do not say if their qubits are in another order or basis."""

import json
import tarfile
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path
from unittest.mock import Mock

import httpx
import pytest

import bondchain
from bondchain.client import Client
from bondchain.errors import BadInput
from bondchain.readout.request import Request
from bondchain.service.assembling import Results
from bondchain.service.unmarked import UnmarkedStates
from tests.command import BONDCHAIN
from tests.release.clusters import OneHostCluster
from tests.release.make_kept_states import ARCHIVE, HEAD, STEPS, download
from tests.release.test_upgrade import Researcher
from tests.service.clusters import submission

RAW = [kind for kind in STEPS if kind != "plain"]
OBSERVABLES = [f"{axis}{qubit}" for axis in "XZ" for qubit in range(8)]
NEXT = "ry(0.3) q[0]; cx q[0],q[1];"


@pytest.fixture(scope="module")
def ada(tmp_path_factory) -> Iterator[Researcher]:
    folder = tmp_path_factory.mktemp("upgraded")
    with tarfile.open(ARCHIVE) as archive:
        archive.extraction_filter = getattr(tarfile, "data_filter", None)
        archive.extractall(folder)
    facts = json.loads((folder / "facts.json").read_text())
    (folder / "next.qasm").write_text(HEAD + NEXT)
    with (cluster := OneHostCluster(BONDCHAIN, folder)):
        yield Researcher(cluster, facts["ada"], facts["runs"])


def go_on(ada: Researcher, start: Path, token: str = "") -> dict[str, float]:
    asked = submission(16, request=Request(observables=tuple(OBSERVABLES)))
    with closing(Client([ada.cluster.url], token or ada.token)) as client:
        return client.wait(client.submit(ada.cluster.folder / "next.qasm", asked, start=start)).observables


def unbroken(ada: Researcher, kind: str, folder: Path):
    (whole := folder / "whole.qasm").write_text((ada.cluster.folder / f"{kind}.qasm").read_text() + NEXT)
    return pytest.approx(bondchain.run(whole, 16, OBSERVABLES, progress=False).observables, abs=1e-6)


@pytest.mark.parametrize("kind", RAW)
def test_raw_shards_are_served_only_to_a_caller_who_asks_for_unmarked_ones(ada: Researcher, kind, tmp_path):
    with pytest.raises(httpx.HTTPStatusError) as refused:
        download(ada.cluster.url, ada.token, ada.runs[kind], tmp_path / "refused")
    assert refused.value.response.status_code == 409 and "--save-state" in refused.value.response.text
    download(ada.cluster.url, ada.token, ada.runs[kind], tmp_path / "served", unmarked=True)
    as_before = (ada.cluster.folder / f"served-{kind}/0.npz").read_bytes()
    assert (tmp_path / "served/0.npz").read_bytes() == as_before


@pytest.mark.parametrize("kind", RAW)
def test_raw_shards_that_were_served_before_the_upgrade_start_nobodys_run(ada: Researcher, kind):
    for token in ada.token, ada.cluster.operate("token", "create", "bob"):
        with pytest.raises(BadInput, match=r"(?s)checkpoint.*--save-state"):
            go_on(ada, ada.cluster.folder / f"served-{kind}", token)


def test_shards_that_are_the_users_state_are_served_and_taken(ada: Researcher, tmp_path):
    download(ada.cluster.url, ada.token, ada.runs["plain"], tmp_path / "served")
    assert go_on(ada, tmp_path / "served") == unbroken(ada, "plain", tmp_path)


@pytest.mark.parametrize("kind", STEPS)
def test_a_state_that_either_version_has_saved_is_taken(ada: Researcher, kind, tmp_path):
    ada.result(kind, "--save-state", str(tmp_path / "saved"))
    for start in tmp_path / "saved", ada.cluster.folder / f"saved-{kind}":
        assert go_on(ada, start) == unbroken(ada, kind, tmp_path)


def test_a_state_that_its_program_clears_needs_no_holder_of_its_shards(ada: Researcher, monkeypatch):
    program, fetched = next(ada.cluster.folder.glob(f"*/machines/*/{ada.runs['plain']}/input/*.program")), []

    def work_on(_, names, work):
        fetched.extend(names)
        return work({"program": program, "shard": ada.cluster.folder / "served-plain/0.npz"}, None)

    monkeypatch.setattr(Results, "work_on", work_on)
    assert not UnmarkedStates(Mock())._is_unmarked("program", "shard")
    assert fetched == ["program"]
