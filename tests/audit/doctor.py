"""Forges lies into a true record, one at a time, to show that each check can fail."""

import json
import math
from collections.abc import Callable, Iterator

from tests.audit import check
from tests.audit.record import Line
from tests.audit.witness import holders, job_of

Lines = list[Line]
LIES: list[tuple[str, Callable[[Lines], None]]] = []


def lie(caught_by: str) -> Callable:
    return lambda forge: LIES.append((caught_by, forge))


def catches_all(lines: Lines) -> bool:
    """A lie is caught if its check finds a breach that the true record does not have."""
    true, text, missed = check.check(lines)[0], json.dumps(lines), 0
    for name, forge in LIES:
        try:
            forge(forged := json.loads(text))
            found = check.check(forged, [name])[0].get(name, ())
            verdict = "caught" if set(found) - set(true.get(name, ())) else "MISSED"
        except StopIteration:
            verdict = "MISSED, as this record has no place for it,"
        missed += verdict != "caught"
        print(f"{forge.__name__.replace('_', ' ')}: {verdict} by {name}")
    untried = set(check.CHECKS) - {name for name, _ in LIES}
    print(f"{len(LIES) - missed} of {len(LIES)} lies were caught. Checks with no lie: {sorted(untried)}")
    return not missed and not untried


# Places to forge.


def of_kind(lines: Lines, kind: str) -> Iterator[Line]:
    return (line for line in lines if line["kind"] == kind)


def calls(lines: Lines, op: str, code: int = 200) -> Iterator[Line]:
    return (line for line in of_kind(lines, "call") if (line["op"], line["code"]) == (op, code))


def events(lines: Lines, kind: str) -> Iterator[Line]:
    values = (line["value"] for line in of_kind(lines, "body"))
    return (each for each in values if isinstance(each, dict) and each.get("event") == kind)


def answer(lines: Lines, op: str, has: Callable[[Line], object] = bool) -> Line:
    bodies = {line["digest"]: line["value"] for line in of_kind(lines, "body")}
    usual = {line["result"]["arithmetic"] for line in of_kind(lines, "reference")}
    found = (bodies[call["body"]] for call in calls(lines, op))
    return next(each for each in found if each["arithmetic"] in usual and has(each))


def marathon(lines: Lines) -> list[Line]:
    """The statuses of the run that lasts through all faults."""
    run = next(call for call in calls(lines, "submit") if call["job"] == "marathon")["body"]["run"]
    return [call for call in calls(lines, "status") if call["run"] == run and not call["body"]["stale"]]


def retell(lines: Lines, **event: object) -> None:
    """Put this in the place of one of the marathon's events."""
    run = marathon(lines)[0]["run"]
    digest = max((call["body"] for call in calls(lines, "history") if call["run"] == run), key=len)[-2]
    body = next(line for line in of_kind(lines, "body") if line["digest"] == digest)
    body["value"] = {"time": marathon(lines)[5]["time"], **event}


def add(lines: Lines, kind: str, **fields: object) -> None:
    lines.append({"kind": kind, "time": lines[-1]["time"], **fields})


def add_fault(lines: Lines, name: str, *traits: str) -> None:
    """It is the only one, and strikes the marathon's first machine for the whole of its run."""
    lines[:] = [line for line in lines if line["kind"] not in ("fault", "blind")]
    node = next(call for call in marathon(lines) if call["body"]["nodes"])["body"]["nodes"][0]
    add(lines, "fault", fault=name, traits=traits, victims=[node.rpartition("-")[0]], began=0, is_alone=True)


def add_older_store(lines: Lines, **changes: object) -> None:
    """But for the changes, it has done no wrong."""
    sound = {"copy_counts": {}, "ids": [], "later_run": "r999999-bbbbbb", "later_code": 404}
    sound["revoked_machine"] = {"name": "m9", "state": "revoked", "nodes": []}
    add(lines, "older store", **sound | changes)


def lasting_file(lines: Lines) -> str:
    """A finished run's reading that is on the disks in the end."""
    inventory = next(of_kind(lines, "inventory"))
    done = {each["run"] for each in inventory["runs"] if each["state"] == "done"}
    return next(file for file in holders(inventory["disks"]) if "/points/" in file and job_of(file) in done)


def nudged(number: float) -> float:
    return math.nextafter(number, math.inf)


# The lies.


@lie("manifests_are_whole")
def a_manifest_lacks_a_site(lines: Lines) -> None:
    next(events(lines, "checkpoint"))["shards"][0]["sites"].pop()


@lie("manifests_are_whole")
def both_copies_are_on_one_machine(lines: Lines) -> None:
    copies = next(events(lines, "checkpoint"))["shards"][0]["copies"]
    copies[1] = copies[0]


@lie("checkpoints_are_on_two_disks")
def copies_come_after_their_manifest(lines: Lines) -> None:
    for line in of_kind(lines, "copy"):
        line["since"] += 0.3


@lie("checkpoints_are_not_torn")
def a_site_is_a_gate_ahead(lines: Lines) -> None:
    for line in of_kind(lines, "shard"):
        line["sites"].get("3", [0, 0])[1] += 1


@lie("checkpoints_are_the_references")
def a_saved_tensor_has_other_bits(lines: Lines) -> None:
    for line in of_kind(lines, "shard"):
        line["sites"].get("3", [0])[0] = "00" * 16


@lie("restarts_use_the_newest_checkpoint")
def a_restart_takes_an_old_checkpoint(lines: Lines) -> None:
    retell(lines, event="restart", gate_index=1, reason="")


@lie("no_restart_falls_back")
def a_checkpoint_is_given_up(lines: Lines) -> None:
    retell(lines, event="retired", gate_index=1, reason="forged", out_of_reach_s=9)


@lie("nothing_saved_is_lost")
def a_reading_is_lost(lines: Lines) -> None:
    retell(lines, event="lost", reason="forged")


@lie("status_calls_saved_only_what_is")
def status_names_an_unsaved_gate(lines: Lines) -> None:
    marathon(lines)[5]["body"]["saved_gate_index"] = 1


@lie("unsaved_work_is_bounded")
def much_is_unsaved_with_no_warning(lines: Lines) -> None:
    marathon(lines)[5]["body"] |= {"unsaved_s": 301, "state": "running", "warnings": []}


@lie("each_site_has_one_owner")
def a_site_has_two_owners(lines: Lines) -> None:
    next(each for each in events(lines, "layout") if len(each["ranges"]) > 1)["ranges"][0]["stop"] += 1


@lie("each_batch_is_saved_once")
def a_member_is_saved_twice(lines: Lines) -> None:
    for event in events(lines, "batch"):
        event["first"] = 0


@lie("history_only_grows")
def a_reader_misses_an_event(lines: Lines) -> None:
    run = marathon(lines)[0]["run"]
    next(call for call in calls(lines, "history") if call["run"] == run and len(call["body"]) > 2)[
        "body"
    ].pop(1)


@lie("results_are_the_references")
def an_observable_is_off_by_one_bit(lines: Lines) -> None:
    values = answer(lines, "result", lambda each: "Z3" in each["observables"])["observables"]
    values["Z3"] = nudged(values["Z3"])


@lie("results_are_the_references")
def two_members_have_changed_places(lines: Lines) -> None:
    members = answer(lines, "result", lambda each: each["members"])["members"]
    members[:2] = members[1::-1]


@lie("results_are_the_references")
def a_rung_is_off_by_one_bit(lines: Lines) -> None:
    rung = answer(lines, "result", lambda each: each["ladder"])["ladder"][0]
    rung["truncation_error"] = nudged(rung["truncation_error"])


@lie("results_are_the_references")
def a_saved_state_has_other_bits(lines: Lines) -> None:
    next(of_kind(lines, "state"))["digest"] = "0"


@lie("runs_use_the_clusters_arithmetic")
def a_run_has_another_arithmetic(lines: Lines) -> None:
    marathon(lines)[5]["body"]["arithmetic"] = "0"


@lie("runs_use_the_clusters_arithmetic")
def a_result_names_a_second_arithmetic(lines: Lines) -> None:
    answer(lines, "result", lambda each: each["ladder"])["arithmetic"] += "+0"


@lie("partial_results_are_beginnings")
def a_partial_list_skips_a_member(lines: Lines) -> None:
    answer(lines, "partial", lambda each: len(each["members"]) > 4)["members"].pop(1)


@lie("partial_results_are_beginnings")
def a_partial_series_is_off_by_one_bit(lines: Lines) -> None:
    def has_curve(result: Line) -> bool:
        return result["series"] and "Z3" in result["series"]["observables"] and not result["tolerance"]

    curve = answer(lines, "partial", has_curve)["series"]["observables"]["Z3"]
    curve[0] = nudged(curve[0])


@lie("a_key_is_one_run")
def a_repeat_makes_a_second_run(lines: Lines) -> None:
    next(call for call in calls(lines, "submit") if call["intent"] == "same")["body"]["run"] = "r999999"


@lie("confirmed_runs_end_as_asked")
def a_cancelled_run_goes_on(lines: Lines) -> None:
    cancel = next(calls(lines, "cancel", 204))
    later = (
        call
        for call in calls(lines, "status")
        if call["run"] == cancel["run"] and call["began"] > cancel["time"]
    )
    next(later)["body"] |= {"state": "running", "stale": False}


@lie("confirmed_runs_end_as_asked")
def a_run_is_set_aside_for_a_while(lines: Lines) -> None:
    run = next(calls(lines, "cancel", 204))["run"]
    status = next(call for call in calls(lines, "status") if call["run"] == run)
    status["body"] |= {"set_aside": "it kills its nodes", "stale": False}


@lie("confirmed_runs_end_as_asked")
def a_kept_run_vanishes(lines: Lines) -> None:
    next(of_kind(lines, "inventory"))["runs"].pop()


@lie("a_deletion_holds")
def a_deleted_run_comes_back(lines: Lines) -> None:
    list(calls(lines, "runs"))[-1]["body"][0]["run"] = next(calls(lines, "delete", 204))["run"]


@lie("a_suspension_holds")
def a_suspended_run_gets_nodes(lines: Lines) -> None:
    lines[:] = [line for line in lines if line.get("op") != "resume"]
    for number, call in enumerate(calls(lines, "status")):
        call["body"]["nodes"] = ["m0-0"] * (number % 2)


@lie("no_wrong_refusal")
def a_stranger_is_served(lines: Lines) -> None:
    next(calls(lines, "delete", 403))["code"] = 204


@lie("no_wrong_refusal")
def a_confirmed_run_is_unknown(lines: Lines) -> None:
    marathon(lines)[5]["code"] = 404


@lie("a_revocation_holds")
def the_leader_honours_a_revoked_token(lines: Lines) -> None:
    next(calls(lines, "peek", 401)).update(code=200, body=[{"copy_count": 1}])


@lie("a_repeat_is_not_compiled_again")
def a_repeat_is_compiled(lines: Lines) -> None:
    add(lines, "submitted again", run="r999999", was_compiled=True)


@lie("pauses_give_a_reason")
def a_pause_has_no_reason(lines: Lines) -> None:
    marathon(lines)[5]["body"] |= {"state": "paused", "reason": ""}


@lie("followers_do_not_invent_pauses")
def a_follower_invents_a_pause(lines: Lines) -> None:
    for event in events(lines, "paused"):
        event["event"] = "resumed"
    for number, call in enumerate(marathon(lines)):
        call["body"] |= (
            {"gates_done": number, "state": "running"} if number % 2 else {"state": "paused", "stale": True}
        )
        call["server"] = "c9"


@lie("running_means_progress")
def a_run_is_running_and_stands_still(lines: Lines) -> None:
    for call in marathon(lines):
        call["body"] |= {"state": "running", "gates_done": 1, "phase": "gates", "phase_done": 0, "attempt": 1}
        call["body"]["long_tasks"] = []


@lie("nothing_runs_on_an_absent_machine")
def a_run_is_running_on_a_dead_machine(lines: Lines) -> None:
    add_fault(lines, "kill a machine", "absent")


@lie("work_resumes_in_time")
def a_run_stays_paused(lines: Lines) -> None:
    add_fault(lines, "kill a node", "single")
    for call in marathon(lines):
        call["body"] |= {"state": "paused", "gates_done": 1, "reason": "forged"}


@lie("gentle_faults_cost_no_rollback")
def a_failover_costs_a_restart(lines: Lines) -> None:
    add_fault(lines, "kill the leader", "gentle")
    retell(lines, event="restart", gate_index=0, reason="forged")


@lie("reasons_fit_the_faults")
def a_slow_disk_is_called_a_cut(lines: Lines) -> None:
    add_fault(lines, "slow disk")
    retell(lines, event="paused", reason=f"{lines[-1]['victims'][0]}-0 is cut off from m9-0")


@lie("the_last_status_fits_the_history")
def a_checkpoint_is_not_counted(lines: Lines) -> None:
    for call in calls(lines, "status"):
        call["body"]["checkpoint_count"] -= 1


@lie("what_is_dead_leaves_the_disks")
def a_deleted_run_leaves_a_file(lines: Lines) -> None:
    next(of_kind(lines, "inventory"))["disks"]["c0"]["r999999/input/forged"] = True


@lie("what_is_dead_leaves_the_disks")
def a_confirmed_run_that_is_gone_leaves_a_file_until_it_is_pruned(lines: Lines) -> None:
    inventory = next(of_kind(lines, "inventory before pruning"))
    run = next(calls(lines, "submit"))["body"]["run"]
    inventory["runs"] = [each for each in inventory["runs"] if each["run"] != run]
    inventory["disks"]["c0"][f"{run}/input/forged"] = True


@lie("what_is_dead_leaves_the_disks")
def a_run_that_the_store_has_lies_in_the_trash(lines: Lines) -> None:
    inventory = next(of_kind(lines, "inventory"))
    inventory["disks"]["c0"][f"trash/1-1-1-{inventory['runs'][0]['run']}/input/forged"] = True


@lie("results_end_on_two_machines")
def one_machine_has_only_damaged_files(lines: Lines) -> None:
    files = max(next(of_kind(lines, "inventory"))["disks"].values(), key=len)
    files |= dict.fromkeys(files, False)


@lie("what_is_dead_leaves_the_disks")
def the_leader_leaves_a_checkpoint_of_its_own_until_it_is_pruned(lines: Lines) -> None:
    inventory = next(of_kind(lines, "inventory before pruning"))
    run = next(each["run"] for each in inventory["runs"] if each["state"] == "cancelled")
    inventory["disks"]["c0"][f"{run}/checkpoint-1-{inventory['tag']}-layer-2/forged.npz"] = True


@lie("results_get_a_third_copy")
def a_reading_has_only_two_copies(lines: Lines) -> None:
    disks, file = next(of_kind(lines, "inventory"))["disks"], lasting_file(lines)
    for machine in holders(disks)[file][2:]:
        del disks[machine][file]


@lie("verify_finds_nothing")
def verify_complains(lines: Lines) -> None:
    add(lines, "verify", code=1, said="forged")


@lie("workers_die_with_their_node")
def a_worker_survives(lines: Lines) -> None:
    add(lines, "orphan", machine="m9", has_survived=True)


@lie("workers_have_a_memory_limit")
def a_worker_has_no_limit(lines: Lines) -> None:
    add(lines, "worker", machine="m9", is_limited=False)


@lie("a_guest_touches_no_other_file")
def the_bait_is_gone(lines: Lines) -> None:
    add(lines, "bait", is_untouched=False)


@lie("cancelled_work_stops")
def cancelled_shots_go_on(lines: Lines) -> None:
    add(lines, "cancelled shots", run="r999999", busy_count=1)


@lie("no_process_crashes")
def a_log_has_a_traceback(lines: Lines) -> None:
    next(of_kind(lines, "log"))["lines"].append("Traceback (most recent call last):")


@lie("the_cluster_recovers_by_itself")
def the_cluster_stays_broken(lines: Lines) -> None:
    add(lines, "trouble", what="forged")


@lie("leaving_takes_no_file_along")
def a_machine_leaves_with_the_last_copy(lines: Lines) -> None:
    add(lines, "left", machines=["m9"], least=1, elsewhere={lasting_file(lines): []})


@lie("leaving_takes_no_file_along")
def a_disk_says_drained_with_one_copy_elsewhere(lines: Lines) -> None:
    add(lines, "left", machines=["m9"], least=2, elsewhere={lasting_file(lines): ["c0"]})


@lie("only_the_disk_says_drained")
def a_machine_that_is_off_is_called_drained(lines: Lines) -> None:
    add(lines, "out of sight", machine="m9", is_called_drained=True)


@lie("only_the_disk_says_drained")
def a_copy_counts_on_a_drained_disk(lines: Lines) -> None:
    copies = next(events(lines, "checkpoint"))["shards"][0]["copies"]
    del copies[2:]
    copies[0]["machine"] = "m9"
    add(lines, "said drained", machine="m9", began=0, still_says_so=True)


@lie("two_names_of_one_host_count_once")
def both_copies_are_on_one_host(lines: Lines) -> None:
    copies = next(events(lines, "checkpoint"))["shards"][0]["copies"]
    add(lines, "one host", names=[copy["machine"] for copy in copies])


@lie("what_turns_up_is_taken_back")
def a_run_that_has_turned_up_stays_failed(lines: Lines) -> None:
    add(lines, "turned up", run="r999999", was={"state": "done"}, now={"state": "failed"}, is_told=True)


@lie("what_turns_up_is_taken_back")
def a_run_takes_back_what_it_never_gave_up(lines: Lines) -> None:
    for event in (*events(lines, "lost"), *events(lines, "retired")):
        event["event"] = "resumed"
    retell(lines, event="taken_back")


@lie("nothing_saved_is_lost")
def a_reading_is_given_up_after_its_holders_have_returned(lines: Lines) -> None:
    retell(lines, event="lost", reason="forged")
    hiding = {"fault": "forged", "traits": [], "victims": [], "began": 0, "is_alone": False}
    add(lines, "fault", **hiding, time=1, hidden=[marathon(lines)[0]["run"]])


@lie("verify_names_what_cannot_be_fetched")
def verify_names_another_run(lines: Lines) -> None:
    add(
        lines, "verify of a loss", run="r99999-bbbbbb", code=1, said=["r999999: its result cannot be fetched"]
    )


@lie("a_backup_has_every_confirmed_run")
def a_backup_lacks_a_run(lines: Lines) -> None:
    runs = [call["body"]["run"] for call in calls(lines, "submit") if call["job"] != "marathon"]
    add(lines, "backup", began=lines[-1]["time"], is_whole=True, runs=runs, said="")


@lie("an_older_store_erases_nothing")
def an_older_store_erases_a_copy(lines: Lines) -> None:
    add_older_store(lines, copy_counts={lasting_file(lines): [2, 1]})


@lie("no_full_id_is_given_twice")
def an_older_store_gives_an_id_again(lines: Lines) -> None:
    add_older_store(lines, ids=[marathon(lines)[0]["run"]])


@lie("an_id_never_means_another_job")
def an_older_store_knows_a_later_id(lines: Lines) -> None:
    add_older_store(lines, later_code=200)


@lie("an_id_never_means_another_job")
def an_ambiguous_id_is_answered(lines: Lines) -> None:
    add(lines, "short id", run="r9-cccccc", code=200, meant="r9-cccccc", namesakes=["r9-bbbbbb"])


@lie("a_revoked_machine_stays_out")
def an_older_store_lets_a_machine_in(lines: Lines) -> None:
    add_older_store(lines, revoked_machine={"name": "m9", "state": "serving", "nodes": []})


@lie("a_late_try_undoes_nothing")
def a_late_try_is_carried_out(lines: Lines) -> None:
    add(lines, "call", op="late try", code=204, deed="suspend a run")


@lie("each_run_draws_its_own_seed")
def two_runs_draw_one_seed(lines: Lines) -> None:
    for run in "r999998", "r999999":
        add(lines, "drawn seed", run=run, seed=7)


@lie("a_deletion_can_be_undone")
def a_deleted_result_does_not_come_back(lines: Lines) -> None:
    add(lines, "undone deletion", run="r999999", before={"observables": {}}, after=None, later_events=[])


@lie("each_run_draws_its_own_seed")
def a_repeat_draws_again(lines: Lines) -> None:
    for seed in 7, 8:
        add(lines, "drawn seed", run="r999999", seed=seed)


@lie("a_cancelled_extension_changes_nothing")
def a_cancelled_extension_changes_the_kept_state(lines: Lines) -> None:
    state = next(of_kind(lines, "state"))
    result = next(call for call in calls(lines, "result") if call["run"] == state["run"])
    add(lines, "call", op="cancel extension", code=204, run=state["run"])
    later = {"time": lines[-1]["time"] + 1}
    lines += [result | later, state | later | {"digest": "0"}]


@lie("points_are_states_of_the_circuit")
def a_point_is_of_no_step(lines: Lines) -> None:
    bodies = {line["digest"]: line["value"] for line in of_kind(lines, "body")}
    last = {call["run"]: bodies[call["body"]]["series"] for call in calls(lines, "result")}
    run = next(run for run, series in last.items() if series and "Z3" in series["observables"])
    values = last[run]["observables"]["Z3"]
    add(lines, "exact curve", run=run, observable="Z3", values=[*values[:-1], values[-1] + 1e-7])


def evolved(lines: Lines, has: Callable[[Line], object]) -> Line:
    return answer(lines, "result", lambda each: each["step"] and each["energy"] is None and has(each))[
        "series"
    ]


@lie("evolutions_are_as_accurate_as_they_say")
def a_value_is_beyond_its_bar(lines: Lines) -> None:
    series = evolved(lines, lambda each: each["ladder"] and not each["tolerance"])
    series["observables"]["Z3"][1] += 2.1 * series["error_bars"]["Z3"][1]


@lie("evolutions_are_as_accurate_as_they_say")
def a_tolerance_is_met_falsely(lines: Lines) -> None:
    series = evolved(lines, lambda each: each["tolerance_met"])
    series["observables"]["Z3"][-1] += 0.0021
    series["error_bars"]["Z3"][-1] = None


@lie("local_values_add_up_to_the_charge")
def a_local_value_has_lost_some_charge(lines: Lines) -> None:
    evolved(lines, lambda each: each["reading"] == "local")["observables"]["Z3"][-1] += 1e-7


@lie("the_leader_stays_without_a_fault")
def the_leader_changes_for_no_reason(lines: Lines) -> None:
    add_fault(lines, "no fault", "gentle")
    lines[-1]["victims"] = []
    marathon(lines)[5]["server"] = "c9"


@lie("only_a_lost_member_costs_a_restart")
def the_drain_of_a_member_ends_an_attempt(lines: Lines) -> None:
    add_fault(lines, "drain members")
    status = marathon(lines)[5]
    retell(lines, event="restart", attempt=2, gate_index=0, reason="no answer from m9-0")
    for event in list(events(lines, "suspended")):
        event |= {"event": "paused", "reason": "forged"}
    what = {"victim": "m9-0", "how": "drain", "phase": "in a step"}
    add(lines, "member harmed", run=status["run"], began=status["began"], **what)
