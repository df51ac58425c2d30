"""A job's life: drawn calls, several to a commit, with crashes between them and memory that may be short.

A small model follows the answers to the calls. Whenever the job is done, it must have what the model says was
asked for, with the bits of a new job, or else say what it lacks. And its result must never get worse.
"""

from functools import cache
from random import Random

import pytest
from msgspec.structs import replace

from bondchain.protocol.leader.commands import Cancel, Retune
from bondchain.readout.request import Request
from bondchain.results.ladder import Ladder
from tests.results.test_ladder import circuit
from tests.simulation.harness.lives import ANY_BOND, Circuit, evolution, life_of
from tests.simulation.harness.workloads import ListWorkload
from tests.simulation.memory.test_heavy_points import sweep_of
from tests.simulation.test_shot_counts import GrowingShots, mean_of, shots_workload

ACCEPT, CANCEL = Retune("r1", accept_estimate=True), Cancel("r1")
CHAIN = " + ".join(
    [f"{p}{i} {p}{i + 1}" for i in range(11) for p in "XYZ"] + [f"0.{i % 5 + 3} X{i}" for i in range(12)]
)


@cache
def brickwork(depth=10, ladder=Ladder((64,), 1e-4)):  # noqa: B008
    return Circuit(circuit(12, depth, 0.05)._file.getvalue(), Request(("Z5",), every_layers=5), ladder)


@cache
def quench():
    return evolution(CHAIN, [0.3, 0.6], 1e-3, start_bits="01" * 6)


def wander(life, random):
    """Let the job get some way, or to its end, and perhaps lose its leader."""
    cluster, last_event = life.cluster, life.job.event + random.choice([0, 1, 2, 4, 8, 10**6])
    cluster.until(lambda: life.job.event >= last_event or life.job.ended_at, within_s=600)
    if random.random() < 0.7:
        cluster.until(lambda: life.job.ended_at or any(run.plan for run in life.ledger.runs_in("r1")))
    if random.random() < 0.25:
        cluster.crash(cluster.until(cluster.leader), 1.0)


def essence(result):
    names = "observables", "error_bars", "error_estimates", "rungs", "tolerance_met", "step_error", "warnings"
    return {name: getattr(result, name) for name in (*names, "state_digest")}


@pytest.mark.parametrize("seed", range(10))
def test_shots(seed):
    random, least, most = Random(seed), 2, 30
    first = shots_workload(most, random.choice([1, 2, 4]))
    with life_of(workload := GrowingShots(first, None)) as life:
        workload._ledger = life.ledger
        life.say(life.submission())
        exact, top = most, most
        for _ in range(6):
            wander(life, random)
            stops = random.choices([ACCEPT, CANCEL] if life.job.spec.outline.wanted else [ACCEPT], k=2)
            top += random.choice([1, 9, 25])
            more = life.submission(asked_shots=(top, random.choice([1, 2, 8])))
            calls = random.choice([[stops[0], more], [stops[0], more], [more, stops[0]], [more], stops])
            for call, answer in zip(calls, life.say(*calls), strict=True):
                if answer == "r1":
                    exact, most = (top, top) if call is more else (None, most)
            if random.random() < 0.75:
                continue
            result = life.end()
            count = result.trajectory_count
            assert least <= count <= most and exact in (None, count)
            assert (
                count == life.job.spec.shot_count
                and result.state_digest == mean_of(range(count)).state_digest
            )
            least = count
        count = life.end().trajectory_count
        assert exact in (None, count) and count >= least


@pytest.mark.parametrize("seed", range(6))
def test_caps(seed):
    random, workload, caps, had = Random(seed), brickwork(), {3, 6}, set()
    with life_of(workload) as life:
        life.say(life.submission(Ladder((3, 6))))
        for _ in range(4):
            wander(life, random)
            caps.add(random.choice([2, 4, 8, 12, 16]))
            more = life.submission(asked := Ladder(tuple(sorted(caps))))
            stop = random.choice([ACCEPT, CANCEL]) if had else ACCEPT
            calls = random.choice([[stop, more], [more, stop], [more], [more, stop, more]])
            confirmed = [call for call, answer in zip(calls, life.say(*calls), strict=True) if answer == "r1"]
            result, ladder = life.end(), life.job.spec.ladder
            assert had <= set(ladder.caps) <= caps and (confirmed[-1] is not more or ladder == asked)
            assert essence(result) == essence(workload.fresh(ladder, ANY_BOND))
            had = set(ladder.caps)


def check_says_what_it_has(result, ladder):
    assert (result.tolerance, result.bond_limit, result.trust) == (
        ladder.tolerance,
        ladder.max_bond,
        ladder.trust,
    )
    assert result.tolerance_met or (result.tolerance_met is False and result.warnings)
    assert result.rungs[-1].widest == max(rung.widest for rung in result.rungs)


@pytest.mark.parametrize("seed", range(12))
@pytest.mark.parametrize("kind", [brickwork, quench])
def test_climbs(kind, seed):
    random, workload = Random(seed), kind()
    least = workload.result.rungs[0].widest

    def draw():
        limit, tolerance = (
            random.choice([least + 2, 2 * least, 64, 64]),
            random.choice([0.1, 1e-2, 1e-3, 1e-6]),
        )
        return replace(workload.ladder, caps=(limit,), tolerance=tolerance)

    with life_of(workload) as life:
        life.room = least + random.choice([0, 2, 3, 5, 9, 11, 17, ANY_BOND])
        life.say(life.submission(asked := draw()))
        before = life.end()
        assert essence(before) == essence(workload.fresh(asked, life.room))
        for _ in range(3):
            life.room += random.choice([0, 0, 3, 50])
            had = life.job.spec
            life.say(life.submission(asked := random.choice([draw(), draw(), replace(asked, trust="bars")])))
            wander(life, random)
            again = life.submission(asked)
            calls = random.choice([[], [], [ACCEPT], [CANCEL], [CANCEL, again], [ACCEPT, again]])
            confirmed = [
                call
                for call, answer in zip(calls, life.say(*calls) if calls else (), strict=True)
                if answer == "r1"
            ]
            result, ladder = life.end(), life.job.spec.ladder
            check_says_what_it_has(result, ladder)
            if life.job.reason:  # It has gone back, which only its owner or the memory may cause.
                assert essence(result) == essence(before)
                if "memory" in life.job.reason and not had.saved_rungs and asked.covers(had.ladder):
                    assert workload.fresh(asked, life.room).rungs[-1].widest <= before.rungs[-1].widest
                else:
                    assert "memory" in life.job.reason or CANCEL in confirmed or ladder == had.ladder
            else:
                assert ladder == (replace(asked, trust="estimate") if confirmed[-1:] == [ACCEPT] else asked)
                assert result.tolerance_met or result.rungs[-1].widest >= before.rungs[-1].widest
                if not life.job.spec.saved_rungs:
                    assert essence(result) == essence(workload.fresh(ladder, ANY_BOND))
            before = result


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("as_job", [ListWorkload, sweep_of])
def test_lists_and_sweeps_of_climbs(as_job, seed):
    random, members = Random(seed), [brickwork(depth) for depth in (10, 4, 9)]
    with life_of(as_job(members), heavy_members=(0, 2)) as life:
        life.room = random.choice([6, 9, 11])
        life.say(life.submission())
        for room in life.room, life.room + random.choice([0, 4]), ANY_BOND:
            if life.job.ended_at:
                life.room = room
                calls = random.choice([[], [CANCEL], [ACCEPT]])
                life.say(life.submission(), *calls, life.submission())
            wander(life, random)
            for at, (found, member) in enumerate(zip(life.end().members, members, strict=True)):
                expected = member.fresh(member.ladder, ANY_BOND if at == 1 else room)
                assert essence(found) == essence(expected)
                assert any("outgrew the memory" in each for each in found.warnings) != found.tolerance_met
