"""What release 0.3 computed with warm gates opens, reads rightly and goes on without them."""

import json
import tarfile
from pathlib import Path

import pytest
from msgspec import ValidationError
from msgspec import json as typed_json
from qiskit import QuantumCircuit

from bondchain import State, load, run
from bondchain.errors import BadInput
from bondchain.mps.site import has_had_warm_gates
from bondchain.primitives import Backend
from bondchain.reference.checkpoint import load_checkpoint
from bondchain.report.page import command
from bondchain.schemas.submission import Submission
from tests.command import bondchain
from tests.release.make_old_clusters import DATA
from tests.release.make_warm_runs import COMMANDS, write_inputs


@pytest.fixture
def say(tmp_path, monkeypatch):
    with tarfile.open(DATA / "1ff255f4-warm.tar.xz") as archive:
        archive.extraction_filter = getattr(tarfile, "data_filter", None)  # Python 3.11.3 has none.
        archive.extractall(tmp_path)
    write_inputs(tmp_path)
    monkeypatch.chdir(tmp_path)

    def say(words, code=0):
        done = bondchain(*words.split(), "--out=new.json", cwd=tmp_path)
        assert done.returncode == code and "Traceback" not in done.stderr, done.stderr
        return done.stderr if code else json.loads((tmp_path / "new.json").read_text())

    return say


def test_a_finished_run_is_found_by_its_command_without_the_option(say):
    assert "give a threshold" in say(f"run {COMMANDS['finished']} --update auto", code=2)
    new, old = say(f"run {COMMANDS['finished']}"), load("finished.json")
    assert (new["state_digest"], new["observables"]) == (old.state_digest, old.observables)
    assert new["counts"]["warm_gates"] == old.counts.warm_gates > 0
    assert "--update" not in command(old)


def test_a_saved_state_reads_as_it_did_and_remembers_its_warm_gates_in_later_runs(say):
    old, state = load("finished.json"), State.load("old-state")
    assert state.read().values == pytest.approx(old.values, abs=1e-12)
    later = run("short.qasm", 16, start_state=state, keep_state=True, progress=False)
    assert later.counts.warm_gates == 0 and any(map(has_had_warm_gates, later.state.sites))


def test_a_half_done_run_goes_on_with_new_arithmetic(say):
    assert "--new-arithmetic" in say(f"run {COMMANDS['half-done']}", code=2)
    bondchain("result", "r1", "--dir=half-done", "--checkpoint", "--save-state=checkpoint", cwd=Path())
    warm_count = sum(site.warm_gates for site in load_checkpoint(Path("checkpoint"))[-1])
    new = say(f"run {COMMANDS['half-done']} --new-arithmetic")
    expected = say("reference long.qasm --max-bond 16 --from-checkpoint checkpoint")
    assert (new["state_digest"], new["observables"]) == (expected["state_digest"], expected["observables"])
    assert new["counts"]["warm_gates"] == warm_count > 0


def test_a_program_may_still_ask_for_the_full_update_but_for_no_other():
    circuit = QuantumCircuit(2)
    circuit.x(0)
    assert run(circuit, 2, update="full", progress=False).values.tolist() == [-1, 1]
    circuit.measure_all()
    assert Backend(2, update="full").run(circuit, shots=1).result().get_counts() == {"01": 1}
    with pytest.raises(BadInput, match="no warm gates"):
        run(circuit, 2, update="auto")

    sent = '{"key": "k", "name": "n", "truncation": {"max_bond": 4, "update": "full"}}'
    assert typed_json.decode(sent, type=Submission).truncation.max_bond == 4
    with pytest.raises((BadInput, ValidationError), match="no warm gates"):
        typed_json.decode(sent.replace("full", "auto"), type=Submission)
