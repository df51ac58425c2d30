"""An unfinished job does not go on unasked with the program of a compiler that is known to misread circuits.

make_unfinished_jobs.py says what the cluster holds: r5 is a job that release 0.2 has misread, and not begun.
"""

import json

import pytest
from qiskit import qasm2, transpile

from bondchain.mps.gate import Truncation
from bondchain.protocol.ledger import Inputs, Run, Spec
from bondchain.service.assembling import UNCHECKED_PROGRAM
from tests.command import BONDCHAIN
from tests.etcd_cluster import eventually
from tests.release.clusters import OneHostCluster
from tests.release.make_old_clusters import unpack
from tests.release.make_unfinished_jobs import misread_circuit, status


def test_a_misread_job_pauses_and_goes_on_only_with_keep_program(tmp_path):
    unpack("open-bugs-unfinished", tmp_path)
    cluster = OneHostCluster(BONDCHAIN, tmp_path / "misread")
    sound_circuit = transpile(misread_circuit(), basis_gates=["u", "cx"], optimization_level=0)
    qasm2.dump(sound_circuit, cluster.folder / "sound.qasm")
    command = "submit", "sound.qasm", "--max-bond", 4

    def result_of(run):
        cluster.operate("result", run, "--wait", "--out", "result.json")
        return json.loads((cluster.folder / "result.json").read_text())

    with cluster:
        cluster.operate("resume", "r5")
        sound = result_of(cluster.operate(*command))  # The cluster has room for a job that came later.
        assert sound["observables"]["Z1"] == pytest.approx(0.9653, abs=1e-4) and not sound["warnings"]
        eventually(lambda: "--keep-program" in status(cluster, "r5")["reason"])
        paused = status(cluster, "r5")
        assert (paused["state"], paused["needs"], paused["gates_done"]) == ("paused", "new_program", 0)

        refusal = cluster.say(*command, "--key", "misread", *cluster.as_operator, code=2)
        assert "other gates" in refusal and "--keep-program" in refusal
        cluster.operate("resume", "r5", "--keep-program")
        kept = result_of("r5")
        assert kept["warnings"] == [UNCHECKED_PROGRAM] and kept["observables"] != sound["observables"]
    with cluster:
        assert result_of("r5")["warnings"] == [UNCHECKED_PROGRAM]


@pytest.mark.parametrize(("edition", "pauses"), [(0, True), (1, True), (2, True), (3, False)])
def test_only_jobs_from_before_release_0_3_pause(edition, pauses):
    """0.1 has edition 0, 0.2 and commit 7a6028b3 have edition 1, and 0.3 has edition 3."""
    spec = Spec("ada", "key", "name", Inputs("", "", Truncation(1)), 2, 1)
    assert Run("r1", spec, 0.0, compiler_edition=edition).needs_new_program == pauses
