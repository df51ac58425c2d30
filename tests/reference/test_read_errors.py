"""A start state is read several times. An error in one reading must not change what is run."""

import errno
import io
from itertools import count
from pathlib import Path
from unittest.mock import Mock

import pytest
from qiskit import QuantumCircuit

import bondchain
from bondchain.circuit.options import CompileLimits
from bondchain.circuit.sandbox import parent, worker
from bondchain.errors import BadInput
from bondchain.reference.state import survey_of


class Failing(io.BufferedReader):
    def read(self, size=-1, /):
        raise OSError(errno.EIO, "Input/output error")


def quench(step_count: int) -> QuantumCircuit:
    circuit = QuantumCircuit(8, 8)
    for _ in range(step_count):
        for qubit in 0, 2, 4, 6, 1, 3, 5:
            circuit.rzz(1.1, qubit, qubit + 1)
        circuit.rx(0.9, range(8))
    return circuit


@pytest.fixture
def state(tmp_path: Path) -> Path:
    (first := QuantumCircuit(8, 8)).h(range(8))
    bondchain.run(first.compose(quench(4)), 16, save_state=tmp_path / "state", progress=False)
    return tmp_path / "state"


@pytest.mark.filterwarnings("ignore::UserWarning")
@pytest.mark.parametrize("is_dynamic", [False, True])
def test_one_read_error_gives_a_refusal_or_the_same_bits(state: Path, is_dynamic: bool, monkeypatch):
    circuit, plain_open = quench(12), Path.open
    if is_dynamic:
        circuit.measure(range(8), range(8))
        circuit.compose(quench(1), inplace=True)

    def digest() -> str:
        return bondchain.run(circuit, 4, ["X4"], start_state=state, seed=7, progress=False).state_digest

    def open_shard(path: Path, *arguments, **named):
        nonlocal opened_count
        opened_count += path.parent == state
        fails = path.parent == state and opened_count == failing
        return Failing(io.FileIO(path)) if fails else plain_open(path, *arguments, **named)

    right = digest()
    monkeypatch.setattr(Path, "open", open_shard)
    for failing in count(1):
        opened_count = 0
        try:
            assert digest() == right
        except BadInput as refusal:
            assert str(state) in str(refusal)
        if opened_count < failing:
            break
    assert failing > 3


@pytest.mark.parametrize("outcome", [TimeoutError(), parent.Reply(), parent.Reply(refusal="no memory")])
def test_a_child_that_fails_gives_no_outline(state: Path, tmp_path: Path, outcome, monkeypatch):
    def ask(*_):
        if isinstance(outcome, Exception):
            raise outcome
        return outcome

    monkeypatch.setattr(parent, "_ask", ask)
    with pytest.raises(BadInput):
        parent.survey_state(list(state.iterdir()), CompileLimits())


def test_a_read_error_of_an_upload_is_not_blamed_on_its_sender(state: Path):
    shard = next(state.iterdir())
    with pytest.raises(BadInput) as unread:
        survey_of([Mock(open=lambda _: Failing(io.FileIO(shard)))])
    shard.write_bytes(shard.read_bytes()[:-100])
    with pytest.raises(BadInput) as unsound:
        survey_of([shard])
    assert worker._comes_of_a_read_error(unread.value) and not worker._comes_of_a_read_error(unsound.value)
