"""Results, whole and partial, against the reference."""

import json
from collections.abc import Iterator

import numpy as np

from tests.audit.promises import Breaches, promise
from tests.audit.record import Line
from tests.audit.trial import Trial

NOT_OF_THE_ANSWER = "timing", "origin", "timeline", "checkpoints", "restarts", "layout_epochs", "lent_tasks"
CURVES = (
    "layers",
    "gate_indices",
    "truncation_error",
    "observables",
    "correlations",
    "entropies",
    "amplitudes",
)


def differences(got: object, right: object, path: str = "") -> list[str]:
    """Floats are compared by their shortest text, which is to the bit."""
    if (
        isinstance(got, dict)
        and isinstance(right, dict)
        and got.keys() | {"timing"} == right.keys() | {"timing"}
    ):
        return [
            each
            for name in got
            if name not in NOT_OF_THE_ANSWER
            for each in differences(got[name], right[name], f"{path}.{name}")
        ]
    if (
        isinstance(got, list)
        and isinstance(right, list)
        and len(got) == len(right)
        and got
        and isinstance(got[0], dict)
    ):
        return [
            each
            for at, pair in enumerate(zip(got, right, strict=True))
            for each in differences(*pair, f"{path}[{at}]")
        ]
    return [] if json.dumps(got) == json.dumps(right) else [path]


def distinct_answers(trial: Trial, op: str) -> Iterator[tuple[Line, Line]]:
    """With the reference's result. Those of another arithmetic are left to the check for that."""
    for call in {(call["run"], id(call["body"])): call for call in trial.answers(op)}.values():
        if call.get("job") in trial.references:
            right = trial.references[call["job"]]["result"]
            if call["body"]["arithmetic"] in (right["arithmetic"], ""):
                yield call, right


def _traits(result: Line) -> list[str]:
    """For the counts that show what the load had."""
    traits = {
        "with a threshold": result.get("settings", {}).get("threshold"),
        "of a climb": result.get("tolerance"),
        "with a local series": result.get("reading") == "local" and result["series"],
        "of a group": result["counts"].get("lent_tasks"),
        "of a Hamiltonian": result.get("step"),
    }
    return [name for name, has_it in traits.items() if has_it]


@promise
def results_are_the_references(trial: Trial) -> Breaches:
    compared = set()
    for call, right in distinct_answers(trial, "result"):
        if (call["run"], call["job"]) not in compared:
            compared.add((call["run"], call["job"]))
            trial.counts.update(["results compared", f"results compared: {call['job']}"])
            trial.counts.update(f"results compared, {trait}" for trait in _traits(call["body"]))
            trial.counts["results compared, of jobs that had restarted"] += (
                call["body"]["counts"]["restarts"] > 0
            )
        if wrong := differences(call["body"], right):
            yield f"{call['run']} ({call['job']}): differs from the reference in {', '.join(wrong[:8])}"
    for line in trial.lines["state"]:
        trial.counts["saved states compared"] += line["job"] in trial.references
        if line["digest"] != trial.references.get(line["job"], {}).get("state", line["digest"]):
            yield f"{line['run']} ({line['job']}): its saved state is not the reference's"


@promise
def runs_use_the_clusters_arithmetic(trial: Trial) -> Breaches:
    """Only then can a result equal the reference, and outlive the machine on which it began."""
    usual = {None, *(line["result"]["arithmetic"] for line in trial.references.values())}
    for call in trial.answers("status"):
        if call["body"]["arithmetic"] not in usual:
            yield f"{trial.title(call['run'])} was bound to the arithmetic of a lone, unlike machine"
    for call in trial.answers("result") + trial.answers("partial"):
        right = trial.references.get(call.get("job"), {}).get("result", call["body"])["arithmetic"]
        if call["body"]["arithmetic"] not in (right, ""):
            yield f"{trial.title(call['run'])} has the arithmetic {call['body']['arithmetic']}, not {right}"


@promise
def a_cancelled_extension_changes_nothing(trial: Trial) -> Breaches:
    for cancel in trial.answers("cancel extension"):
        trial.counts["cancelled extensions"] += 1
        run, time = cancel["run"], cancel["time"]
        results = trial.answers("result", run)
        states = [line for line in trial.lines["state"] if line["run"] == run]
        if not all(own and own[0]["time"] < time < own[-1]["time"] for own in (results, states)):
            yield f"{trial.title(run)}: its result or its state could not be fetched again"
        elif differences(results[-1]["body"], results[0]["body"]):
            yield f"{trial.title(run)}: its result has changed"
        elif states[-1]["digest"] != states[0]["digest"]:
            yield f"{trial.title(run)}: its kept state has changed"


@promise
def points_are_states_of_the_circuit(trial: Trial) -> Breaches:
    """The audit has computed these curves itself, with a state vector, so no code of bondchain is in them."""
    for line in trial.lines["exact curve"]:
        results = trial.answers("result", line["run"])
        curve = results[-1]["body"]["series"]["observables"][line["observable"]] if results else []
        trial.counts["points compared with a state vector"] += len(curve)
        if len(curve) != len(line["values"]) or not np.allclose(curve, line["values"], rtol=0, atol=1e-8):
            yield f"{trial.title(line['run'])}: its curve is {curve}, and the circuit's is {line['values']}"


def _is_beginning(got: object, whole: object) -> bool:
    if isinstance(got, dict):
        return all(_is_beginning(each, whole[name]) for name, each in got.items())
    return json.dumps(got) == json.dumps(whole[: len(got)])


@promise
def partial_results_are_beginnings(trial: Trial) -> Breaches:
    """Of the reference's series, members or shots. A mean of the first shots is that of a smaller job."""

    def rung_of(result: Line) -> tuple[int, float | None]:
        """The rungs of a climb may have one cap."""
        return result["settings"]["max_bond"], result["settings"].get("threshold")

    def wrong_in(got: Line, right: Line, job: str) -> list[str]:
        if right["members"]:
            whole = [
                (a, b)
                for a, b in zip(got["members"], right["members"], strict=False)
                if a["trajectory_count"] == b["trajectory_count"]
            ]
            wrong = [name for pair in whole for name in differences(*pair)]
            last = len(got["members"]) - 1
            return wrong + (
                wrong_in(got["members"][last], right["members"][last], "") if len(whole) <= last else []
            )
        if right["trajectory_count"] > 1:
            if smaller := trial.references.get(f"{job} {got['trajectory_count']}"):
                trial.counts["partial means compared with a smaller job"] += 1
                # One shot depends on fewer parts of the fingerprint than the whole job, which names its own.
                of_the_job = {"settings": got["settings"], "arithmetic": right["arithmetic"]}
                return differences(got, smaller["result"] | of_the_job)
            return [
                name for name in ("samples", "classical_bits") if not _is_beginning(got[name], right[name])
            ]
        wrong, rungs = [], {rung_of(each): each for each in [right, *right["ladder"]]}
        for each in [got, *got["ladder"], *got["ahead"]]:
            if each["series"] and (whole := rungs.get(rung_of(each))):
                wrong += [
                    name for name in CURVES if not _is_beginning(each["series"][name], whole["series"][name])
                ]
        return wrong

    for call, right in distinct_answers(trial, "partial"):
        trial.counts["partial results compared"] += 1
        if wrong := wrong_in(call["body"], right, call["job"]):
            yield f"{call['run']} ({call['job']}): a partial result is wrong in {', '.join(wrong[:8])}"
