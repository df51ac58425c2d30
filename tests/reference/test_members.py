"""A member has the same bits wherever its turns end."""

from random import Random

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from bondchain.frontend.job import compile_job
from bondchain.frontend.options import make_job
from bondchain.mps.gate import Truncation
from bondchain.mps.tiles import TilePace
from bondchain.readout.request import Request, one_shot
from bondchain.reference.members import Bookmark, MemberRunner, with_only_ended_shots
from bondchain.results.ladder import Ladder
from bondchain.results.members import ListedCircuit, Member, Paused
from bondchain.results.mixture import average
from tests.circuits import brickwork
from tests.frontend.test_lists import bits
from tests.mps.dynamic.chains import random_chain

SERIES = Request(observables=("Z1",), seed=3, entropies=True, at_barriers=True)


def program_with_barriers(tmp_path):
    circuit = brickwork(8, 6, 0)
    circuit.barrier()
    circuit = circuit.compose(brickwork(8, 6, 1))
    return compile_job(make_job(circuit, 4, (), at_barriers=True), tmp_path / "program").path.read_bytes()


@pytest.fixture(params=["plain", "caps", "tolerance", "shots"])
def member(request, tmp_path):
    if request.param == "shots":
        data = random_chain(1, 5, 6).to_bytes((1, 14))
        return ListedCircuit("", replace(SERIES, shots=77), None, data, is_of_shots=True)
    ladder = {"caps": Ladder((2, 4)), "tolerance": Ladder((2, 4), tolerance=1e-9)}.get(request.param)
    return ListedCircuit("", SERIES, ladder, program_with_barriers(tmp_path))


@pytest.mark.parametrize("chance", [0.02, 0.3, 1.0])
def test_turns_change_no_bit(member, chance, monkeypatch):
    expected, random = MemberRunner(Truncation(4)).run(member), Random(0)
    monkeypatch.setattr("bondchain.reference.members.PACE", TilePace(0, 0, 0, 0, 0))
    runners, outcome, turn_count = [MemberRunner(Truncation(4)) for _ in range(2)], Paused(b"", 0, 0.0), 0
    while isinstance(outcome, Paused):
        outcome = random.choice(runners).take_turn(member, outcome.data, lambda: random.random() < chance)
        turn_count += 1
    assert bits(outcome) == bits(expected) and turn_count > 1


@pytest.mark.parametrize("shot", [3, 20, 40])
def test_another_arithmetic_keeps_the_shots_that_have_ended_and_begins_the_others_again(shot, monkeypatch):
    monkeypatch.setattr("bondchain.reference.members.shots_per_block", lambda *_: 16)
    data = random_chain(1, 5, 6).to_bytes((1, 14))
    group = ListedCircuit("", replace(SERIES, shots=77), None, data, is_of_shots=True)
    runner = MemberRunner(Truncation(4))
    paused = runner.take_turn(group, b"", lambda: runner.shot >= shot)
    assert with_only_ended_shots(paused, Member("a whole circuit", 0, 0), "old") is None
    kept = with_only_ended_shots(paused, Member("", 0, 0, gate_count=77, shot_count=77), "old")
    assert kept.gates_done >= shot and not msgpack.decode(kept.data, type=Bookmark).shard
    result, expected = runner.take_turn(group, kept.data, lambda: False), runner.run(group)
    assert set(result.arithmetic.split("+")) == {"old", expected.arithmetic}
    assert bits(replace(result, arithmetic=expected.arithmetic)) == bits(expected)


@pytest.mark.parametrize("apart", [(0,), (3,), (8, 63), (64, 65, 140), (149,)])
def test_shots_that_are_set_apart_change_no_bit(apart, monkeypatch):
    """Also if a turn had ended in the middle of the first of them. So each shot is to be run by itself."""
    monkeypatch.setattr("bondchain.reference.members.shots_per_block", lambda *_: 1)
    data = random_chain(1, 5, 6).to_bytes((1, 14))
    group = ListedCircuit("", replace(SERIES, shots=150), None, data, is_of_shots=True)
    runner = MemberRunner(Truncation(4))
    paused = runner.take_turn(group, b"", lambda: runner.shot == apart[0])
    branches = runner.take_turn(group._replace(shots_apart=apart), paused.data, lambda: False)
    assert paused.shot == apart[0] and len(branches) < 50
    alone = {shot: runner.run(group._replace(request=one_shot(SERIES, shot))) for shot in apart}
    whole = average(alone.pop(each) if isinstance(each, int) else each for each in branches)
    assert bits(whole) == bits(runner.run(group)) and not alone
