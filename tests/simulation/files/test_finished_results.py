"""Sequences of ordinary commands and losses that once took a result, or a rung's work, away."""

from functools import cache

import pytest
from msgspec import msgpack

from bondchain.mps.site import zero_site
from bondchain.protocol.leader.commands import Cancel, Delete, Retune, carry_out
from bondchain.protocol.ledger import Ledger, files_of, job_key
from bondchain.readout.request import Request
from bondchain.results import policies
from bondchain.results.ladder import Ladder
from bondchain.runtime.store.store import read_ledger
from bondchain.schemas.refusals import NotLeader, Refused
from bondchain.schemas.shards import content_of
from bondchain.service.checkpoints import newest_checkpoint
from bondchain.service.kept_states import kept_shards
from tests.simulation.files.test_taking_back import history
from tests.simulation.harness.owner import owner_of, with_several_arithmetics
from tests.simulation.harness.scripted import needs_its_moment, require_moment
from tests.simulation.harness.substitutes import SeededRunner
from tests.simulation.harness.workloads import LadderWorkload, ListWorkload, Workload, brickwork

BY_ESTIMATE, BY_BARS = Ladder((64,), 2.5e-3, "estimate"), Ladder((64,), 2.5e-3)
LOW_LIMIT, TIGHT, HIGH_LIMIT = Ladder((40,), 1e-9), Ladder((64,), 1e-9), Ladder((128,), 1e-9)
CLIMBS = BY_ESTIMATE, BY_BARS, LOW_LIMIT, TIGHT, HIGH_LIMIT
TWO_CAPS, THREE_CAPS, FOUR_CAPS = CAPS = Ladder((2, 4)), Ladder((2, 4, 8)), Ladder((2, 3, 4, 8))
CANCEL, ACCEPT = Cancel("r1"), Retune("r1", accept_estimate=True)
SUSPEND, RESUME, MOVE = Retune("r1", held=True), Retune("r1", held=False), Retune("r1", new_arithmetic=True)


def for_ladders(ladders, *circuit):
    workload = LadderWorkload(ladders[0], *circuit)
    for ladder in ladders[1:]:
        workload.results |= LadderWorkload(ladder, *circuit).results
    return workload


@cache
def climb():
    accepted = [Ladder(each.caps, each.tolerance, "estimate") for each in CLIMBS[2:]]
    return for_ladders([*CLIMBS, *accepted], 12, brickwork(12, 9), Request(("Z5",)))


def rungs_of(workload, ladder):
    return [rung.member for rung in workload.results[ladder].rungs]


@cache
def given_caps():
    return for_ladders(CAPS, 8, brickwork(8, 30), Request())


@cache
def from_a_state():
    return Workload(8, brickwork(8, 60), Request(every_layers=20), start=[zero_site(at) for at in range(8)])


def finish(owner, ladder=None):
    owner.submit(ladder)
    owner.wait_until("done")
    return kept_shards(owner.ledger, "r1")


@pytest.mark.parametrize("why_it_waits", ["no workers", "an upgrade"])
def test_accepting_ends_a_waiting_extension_at_once_and_cancelling_then_takes_nothing(why_it_waits):
    with owner_of(climb()) as owner:
        state = finish(owner, BY_ESTIMATE)
        owner.stop_workers() if why_it_waits == "no workers" else owner.restart("newer")
        for command in CANCEL, ACCEPT:
            owner.submit(BY_BARS)
            owner.cluster.world.run_for(15)
            at_once = owner.ledger.excerpt(["r1"])
            owner.say(command)
            owner.wait_until("done")
        assert (owner.job.reason, kept_shards(owner.ledger, "r1")) == ("", state)
    for command in ACCEPT, CANCEL:
        at_once.apply(carry_out(command, at_once, 0.0, lambda _: True)[0])
    assert kept_shards(at_once, "r1") == state


@needs_its_moment
def test_a_kept_state_is_computed_again_when_it_shares_its_lost_bytes_with_a_lower_rung():
    ladders, last = [Ladder((16, 32)), Ladder((16, 32, 48))], 48
    with owner_of(for_ladders(ladders, 12, brickwork(12, 7), Request(("Z5",)))) as owner:
        lower = [shard.file for shard in finish(owner, ladders[0])]
        owner.submit(ladders[1])
        owner.cluster.until(
            lambda: (run := owner.job.runs.get(last)) and owner.ledger.runs[run].phase == "done"
        )
        top = files_of(owner.saved_at(last).manifests[:1])
        require_moment(set(map(content_of, lower)) & set(map(content_of, top)))
        owner.lose(lower)
        digest = owner.result().state_digest
        owner.cluster.until(lambda: owner.saved_at(last).given_up.manifests)
        owner.wait_until("done")
        state = kept_shards(owner.ledger, "r1")
        assert sorted(site for shard in state for site in shard.sites) == list(range(12))
        assert all(len(owner.cluster.files(shard.file)) >= 2 for shard in state)
        assert owner.result().state_digest == digest


@pytest.mark.parametrize("way_back", ["both turn up", "it is submitted again"])
@pytest.mark.parametrize("first_lost", ["start", "kept", "both"])
def test_a_job_that_cannot_compute_its_state_again_keeps_its_result(first_lost, way_back):
    with owner_of(from_a_state()) as owner:
        kept = [shard.file for shard in finish(owner)]
        start = [shard.file for shard in owner.job.start_shards]
        result = owner.result()
        owner.stop_workers()
        for names in {"start": [start, kept], "kept": [kept, start], "both": [start + kept]}[first_lost]:
            owner.lose(names)
        owner.cluster.until(lambda: owner.ledger.saved["r1"].given_up.files >= {*start, *kept})
        assert owner.job.phase == "done" and owner.result() == result
        with pytest.raises(Refused, match="every copy of its final state is gone"):
            kept_shards(owner.ledger, "r1")
        owner.restart()
        owner.put_back() if way_back == "both turn up" else owner.submit()
        owner.cluster.until(lambda: owner.job.phase == "done" and owner.ledger.saved["r1"].manifests)
        assert owner.result().state_digest == result.state_digest


@pytest.mark.parametrize("lost", ["state", "reading"])
@pytest.mark.parametrize(("workload", "ladder"), [(from_a_state, None), (given_caps, TWO_CAPS)])
def test_cancelling_a_job_that_makes_up_for_a_loss_stops_only_that(workload, ladder, lost):
    with owner_of(workload()) as owner:
        state = finish(owner, ladder)
        owner.stop_workers()
        owner.lose([state[0].file] if lost == "state" else owner.ledger.saved["r1"].point_files[-1:])
        owner.wait_until("active")
        assert "suspend it first" in str(owner.say(CANCEL))
        assert [owner.say(SUSPEND), owner.say(CANCEL)] == ["r1", "r1"]
        assert owner.job.phase == ("done" if lost == "state" else "failed")
        assert carry_out(Delete("r1"), owner.ledger, 0.0, lambda _: True)[0]
        owner.put_back()
        owner.cluster.until(lambda: not owner.ledger.saved["r1"].given_up.has_work)
        assert kept_shards(owner.ledger, "r1") == state


def suspend_once_saved(owner, member):
    owner.cluster.until(lambda: (saved := owner.saved_at(member)) and saved.manifests, within_s=600)
    owner.say(SUSPEND)
    owner.cluster.world.run_for(15)
    assert not owner.saved_at(member).is_read
    return owner.saved_at(member).manifests


def test_the_rung_under_way_keeps_its_checkpoints_while_an_earlier_one_makes_a_reading_again():
    workload = LadderWorkload(ladder := Ladder((16,), 1e-9), 8, brickwork(8, 60), Request())
    first, second, *_ = rungs_of(workload, ladder)
    with owner_of(workload) as owner:
        owner.submit(ladder)
        checkpoints = suspend_once_saved(owner, second)
        owner.lose(owner.saved_at(first).point_files[-1:])
        owner.say(RESUME)
        owner.cluster.until(lambda: second not in owner.job.decision.members)
        plan = owner.cluster.until(lambda: owner.ledger.runs[f"r1_{second}"].plan)
        assert plan.start_layer >= checkpoints[0].layer > 0
        owner.wait_until("done")


def test_a_large_member_of_a_list_whose_turn_is_put_off_keeps_its_checkpoints(monkeypatch):
    monkeypatch.setattr(policies, "LARGE_MEMBERS_AT_ONCE", 1)
    members = [Workload(8, brickwork(8, 60), Request(), seed=seed) for seed in range(2)]
    with owner_of(ListWorkload(members, large=(0, 1))) as owner:
        owner.submit()
        checkpoints = suspend_once_saved(owner, 1)
        owner.lose(owner.saved_at(0).point_files)
        owner.say(RESUME)
        owner.cluster.until(lambda: 1 not in owner.job.decision.members)
        assert owner.saved_at(1).newest_layer >= checkpoints[0].layer
        owner.wait_until("done")


@pytest.mark.parametrize("why_it_waits", ["no workers", "an upgrade"])
@pytest.mark.parametrize(("first", "then"), [(BY_ESTIMATE, [TIGHT, HIGH_LIMIT]), (LOW_LIMIT, [HIGH_LIMIT])])
def test_an_extended_climb_that_waits_still_gives_its_largest_rung_with_its_bars(first, then, why_it_waits):
    with owner_of(climb()) as owner:
        finish(owner, first)
        before = owner.result()
        owner.stop_workers() if why_it_waits == "no workers" else owner.restart("newer")
        for ladder in then:
            owner.submit(ladder)
            owner.cluster.world.run_for(15)
            so_far = owner.result()
            assert (so_far.settings, so_far.error_bars) == (before.settings, before.error_bars)
            assert owner.job.phase == "active" and so_far.rungs[-1] == before.rungs[-1]
            assert so_far.tolerance_met is None


def test_the_checkpoint_of_a_ladder_is_never_the_final_state_of_a_smaller_cap():
    with owner_of(given_caps()) as owner:
        finish(owner, TWO_CAPS)
        owner.stop_workers()
        owner.submit(THREE_CAPS)
        with pytest.raises(Refused, match="no checkpoint of its last rung yet"):
            newest_checkpoint(owner.ledger, "r1")
        owner.restart()
        suspend_once_saved(owner, 8)
        assert newest_checkpoint(owner.ledger, "r1").truncation.max_bond == 8


def test_estimates_are_not_accepted_from_the_moment_that_the_deciding_rung_is_read():
    with owner_of(climb()) as owner:
        owner.submit(BY_BARS)
        rung = rungs_of(climb(), BY_BARS)[-1]
        owner.cluster.until(lambda: (saved := owner.saved_at(rung)) and saved.is_read)
        with pytest.raises(NotLeader, match="yet to be worked out"):
            carry_out(ACCEPT, owner.ledger, 0.0, lambda _: True)
        assert "by its bars" in str(owner.say(ACCEPT))


def test_estimates_are_not_accepted_while_the_state_of_the_deciding_rung_is_being_saved(monkeypatch):
    rung = rungs_of(climb(), BY_BARS)[-1]
    with owner_of(climb()) as owner:
        owner.submit(BY_BARS)
        owner.cluster.until(lambda: owner.saved_at(rung))
        monkeypatch.setattr("bondchain.protocol.run.chain.RunController._finish", lambda *_: None)
        owner.cluster.until(lambda: owner.job.decision.is_final)
        assert owner.job.phase == "active" and "by its bars" in str(owner.say(ACCEPT))


def test_the_new_arithmetic_of_a_cancelled_extension_goes_with_it():
    with owner_of(given_caps()) as owner, with_several_arithmetics(owner.cluster.observer):
        state, arithmetic = finish(owner, TWO_CAPS), owner.result().arithmetic
        owner.restart("newer")
        owner.submit(THREE_CAPS)
        owner.say(MOVE)
        suspend_once_saved(owner, 8)
        owner.say(CANCEL)
        owner.lose(files_of(owner.saved_at(4).manifests))
        owner.cluster.world.run_for(100)
        assert owner.job.phase == "active"
        owner.put_back()
        owner.wait_until("done")
        assert (kept_shards(owner.ledger, "r1"), owner.result().arithmetic) == (state, arithmetic)


def test_a_run_with_two_arithmetics_takes_back_its_checkpoints_after_it_has_begun_again():
    with owner_of(Workload(8, brickwork(8, 200), Request())) as owner:
        cluster = owner.cluster
        owner.submit()
        cluster.until(lambda: cluster.saved.newest_layer > 0)
        owner.restart("newer")
        owner.say(MOVE)
        cluster.until(lambda: cluster.saved.newest_layer > 100)
        owner.say(SUSPEND)
        cluster.world.run_for(15)
        newest, earlier = cluster.saved.manifests[0], cluster.run.earlier
        owner.lose(files_of(cluster.saved.manifests))
        owner.say(RESUME)
        cluster.until(lambda: 0 < cluster.saved.newest_layer < newest.layer)
        owner.put_back()
        cluster.until(lambda: newest in cluster.saved.manifests)
        owner.wait_until("done")
        assert cluster.run.earlier == earlier != ()


def as_version_1_left_it(owner, **fields):
    keys = dict(sorted(owner.cluster.store.keys.items())) | {Ledger.VERSION_KEY: b"1"}
    job = msgpack.decode(keys[job_key("r1")]) | fields
    del job["is_being_extended"], job["has_new_policy"], job["bars_have_decided"]
    keys[job_key("r1")] = msgpack.encode(job)
    return read_ledger(lambda prefix: {key: value for key, value in keys.items() if key.startswith(prefix)})


def test_an_extension_in_a_store_of_version_1_is_asked_about_anew_and_can_be_cancelled():
    with owner_of(climb()) as owner:
        state = finish(owner, LOW_LIMIT)
        owner.stop_workers()
        owner.submit(HIGH_LIMIT)
        ledger = as_version_1_left_it(owner, decision=owner.job.policy.next({}))
    assert ledger.job("r1").has_new_policy and ledger.job("r1").bars_have_decided
    ledger.apply(carry_out(CANCEL, ledger, 0.0, lambda _: True)[0])
    assert (ledger.job("r1").spec.ladder, kept_shards(ledger, "r1")) == (LOW_LIMIT, state)


def test_the_arithmetic_that_a_cancelled_extension_left_in_such_a_store_is_dropped():
    with owner_of(given_caps()) as owner:
        finish(owner, TWO_CAPS)
        ledger = as_version_1_left_it(owner, moved_to="newer")
    assert ledger.job("r1").moved_to == ledger.runs["r1"].arithmetic != "newer"


def test_a_list_computes_no_member_again_that_had_finished_in_a_begun_batch(monkeypatch):
    members = [Workload(6, brickwork(6, 12), Request(), seed=seed) for seed in range(40)]
    monkeypatch.setattr("bondchain.protocol.run.batches.MOST_BATCHES", 3)
    with owner_of(ListWorkload(members)) as owner:
        cluster, take_turn, begun_anew = owner.cluster, SeededRunner.take_turn, set()
        owner.submit()
        cluster.until(lambda: any(each.member_count for each in cluster.saved.begun))
        owner.restart("newer")
        saved_count = sum(each.member_count for each in cluster.saved.begun)
        assert saved_count and not cluster.saved.batches

        def note_turn(runner, circuit, bookmark, is_time_up):
            begun_anew.update([] if bookmark else [circuit.data])
            return take_turn(runner, circuit, bookmark, is_time_up)

        monkeypatch.setattr(SeededRunner, "take_turn", note_turn)
        owner.say(MOVE)
        owner.wait_until("done")
        assert len(begun_anew) == len(members) - saved_count


def test_a_smaller_rung_whose_reading_is_taken_back_does_not_compute_its_state():
    with owner_of(climb()) as owner:
        state = finish(owner, BY_BARS)
        owner.stop_workers()
        shared = rungs_of(climb(), BY_BARS)[0]
        owner.lose(owner.saved_at(shared).point_files)
        owner.submit(TIGHT)  # So its policy is asked, and takes that rung for the one under way.
        owner.cluster.until(lambda: owner.job.decision.main == shared)
        owner.put_back()
        owner.cluster.until(lambda: owner.ledger.runs[owner.job.runs[shared]].phase == "done")
        owner.say(CANCEL)
        assert kept_shards(owner.ledger, "r1") == state


def test_a_rung_of_an_earlier_arithmetic_keeps_its_readings_when_the_circuit_is_saved_again():
    with owner_of(given_caps()) as owner, with_several_arithmetics(owner.cluster.observer):
        finish(owner, TWO_CAPS)
        points = owner.saved_at(4).points
        owner.restart("newer")
        owner.submit(THREE_CAPS)
        owner.say(MOVE)
        owner.wait_until("done")
        owner.lose(owner.job.program_and_request)
        owner.wait_until("failed")
        finish(owner, THREE_CAPS)
        assert owner.saved_at(4).points == points
        assert not any(event["event"] == "arithmetic_changed" for event in history(owner.cluster))
