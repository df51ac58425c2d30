"""The shards of a state that b0c0a14 has kept do not say if their qubits are in another order or basis."""

import json
import shutil
import tarfile
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

import pytest

import bondchain
from bondchain.client import Client
from bondchain.errors import BadInput
from bondchain.readout.request import Request
from bondchain.reference.state import load_state
from tests.command import BONDCHAIN
from tests.release.clusters import OneHostCluster
from tests.release.make_kept_states import ARCHIVE, HEAD, STEPS, download
from tests.release.test_upgrade import Researcher
from tests.service.clusters import submission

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
        cluster.say("runs", token=facts["ada"])  # It waits for a leader, which a plain request would not.
        yield Researcher(cluster, facts["ada"], facts["runs"])


def go_on(ada: Researcher, start: Path) -> dict[str, float]:
    asked = submission(16, request=Request(observables=tuple(OBSERVABLES)))
    with closing(Client([ada.cluster.url], ada.token)) as client:
        return client.wait(client.submit(ada.cluster.folder / "next.qasm", asked, start=start)).observables


def unbroken(ada: Researcher, kind: str, folder: Path):
    (whole := folder / "whole.qasm").write_text((ada.cluster.folder / f"{kind}.qasm").read_text() + NEXT)
    return pytest.approx(bondchain.run(whole, 16, OBSERVABLES, progress=False).observables, abs=1e-6)


@pytest.mark.parametrize("kind", STEPS)
def test_kept_shards_are_served_as_before(ada: Researcher, kind, tmp_path):
    download(ada.cluster.url, ada.token, ada.runs[kind], tmp_path / "served")
    as_before = (ada.cluster.folder / f"served-{kind}/0.npz").read_bytes()
    assert (tmp_path / "served/0.npz").read_bytes() == as_before


@pytest.mark.parametrize("kind", STEPS)
def test_served_shards_start_no_run_anywhere(ada: Researcher, kind):
    served, circuit = ada.cluster.folder / f"served-{kind}", ada.cluster.folder / "next.qasm"
    for use in (
        lambda: go_on(ada, served),
        lambda: load_state(served),
        lambda: bondchain.run(circuit, 16, start_state=served, progress=False),
    ):
        with pytest.raises(BadInput, match=r"(?s)checkpoint.*--save-state"):
            use()


@pytest.mark.parametrize("kind", STEPS)
def test_a_state_that_either_version_has_saved_is_taken(ada: Researcher, kind, tmp_path):
    ada.result(kind, "--save-state", str(tmp_path / "saved"))
    for start in tmp_path / "saved", ada.cluster.folder / f"saved-{kind}":
        wanted, circuit = unbroken(ada, kind, tmp_path), ada.cluster.folder / "next.qasm"
        assert go_on(ada, start) == wanted
        assert (
            bondchain.run(circuit, 16, OBSERVABLES, start_state=start, progress=False).observables == wanted
        )


def test_only_a_state_of_that_build_needs_the_names_of_its_files(ada: Researcher, tmp_path):
    ada.result("reordered", "--save-state", str(new := tmp_path / "new"))
    shutil.copytree(ada.cluster.folder / "saved-reordered", old := tmp_path / "old")
    for folder in new, old:
        (folder / "sites-000000.npz").rename(folder / "my state.npz")
    assert go_on(ada, new) == unbroken(ada, "reordered", tmp_path)
    with pytest.raises(BadInput, match=r"keep the names of its files, such as sites-000000\.npz"):
        go_on(ada, old)
