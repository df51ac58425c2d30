"""race_check.py FOLDER REFERENCES: hold a record of races.py against the promises. Exits with 1 on a breach.

The calls about one key must be *linearisable*: some order of them, which keeps that of any two that did not
overlap, must explain every answer by the model in `after`. It imports nothing of bondchain.
"""

import json
import subprocess
import sys
from collections import Counter, defaultdict
from functools import cache
from pathlib import Path
from typing import NamedTuple

FORMS = {  # For each kind of job, its caps and tolerance. Each *level* extends the one before.
    "plain": [([40], None)],
    "ladder": [([8, 16], None), ([8, 16, 32], None), ([4, 8, 16, 32, 48], None)],
    "climb": [([32], 0.03), ([64], 0.003)],
    "shots": [([32], None)],
    "list": [([16, 32], None)],
    "sweep": [([24], None)],
}
OF_THE_RUN = {"timing", "origin", "timeline", "checkpoints", "restarts", "layout_epochs", "lent_tasks"}
HARM = "failed", "set_aside", "error", "retired", "member_failed", "lost", "extension_failed"
IN_DOUBT = "Unreachable", "overtaken it since"
# The model does not know when these are due, but they must change nothing.
PASSING = "is being copied", "not confirmed yet", "finished a climb by its bars", "making a lost file again"


def words_of(job, level, trust="bars"):
    caps, tolerance = FORMS[job][level]
    own = {
        "shots": ["--shots=24"],
        "list": ["small.qasm", "small.qasm", "--every-layers=8"],
        "sweep": ["--parameters=points.txt"],
    }
    words = [f"{job}.qasm", *own.get(job, ["--every-layers=8"]), f"--max-bond={','.join(map(str, caps))}"]
    return [*words, "--seed=4", *[f"--tolerance={tolerance}", f"--trust={trust}"] * bool(tolerance)]


@cache
def reference(job, level, trust, is_heir=False):
    stem = REFERENCES / f"{job}-{level}-{trust}"
    file, words = Path(f"{stem}{'-heir' * is_heir}.json"), words_of(job, level, trust)
    if is_heir:
        reference(job, level, trust)
        words = [f"after {job}.qasm", f"--after={stem}.json", "--seed=5"]
    if not file.exists():
        words += [f"--save-state={file}.state"] * (job in ("plain", "ladder", "climb"))
        command = [sys.executable, "-m", "bondchain", "reference", *words, f"--out={file}"]
        subprocess.run(command, capture_output=True, check=True, cwd=FOLDER)
    return json.loads(file.read_text())


def differences(got, right, path=""):
    if isinstance(got, dict) and isinstance(right, dict):
        keys = (got.keys() | right.keys()) - OF_THE_RUN
        return {each for key in keys for each in differences(got.get(key), right.get(key), f"{path}.{key}")}
    if isinstance(got, list) and isinstance(right, list) and len(got) == len(right):
        return {each for pair in zip(got, right, strict=True) for each in differences(*pair, path)}
    return set() if repr(got) == repr(right) else {path}


def forms_with_its_bits(line):
    trusts = ["bars", "estimate"][: 1 + (line["job"] == "climb")]
    forms = [(level, trust) for level in range(len(FORMS[line["job"]])) for trust in trusts]
    wrong = {
        each: differences(line["answer"], reference(line["job"], *each, line["op"] == "heir"))
        for each in forms
    }
    return [each for each in forms if not wrong[each]], sorted(min(wrong.values(), key=len))[:8]


class Job(NamedTuple):
    run: str = ""  # "?" if no answer has told it yet.
    phase: str = "absent"
    held: bool = False
    priority: int = 0
    form: tuple = ()
    before: tuple = ()  # While a job that was done is being extended: its form then.
    deleted: frozenset = frozenset()


def changed(job, line):
    """What the command makes of the job, or the words of its refusal."""
    op, is_done = line["op"], job.phase == "done"

    def extended(form):
        return job._replace(phase="active", form=form, before=job.form if is_done else job.before)

    if op == "submit":
        form = line["level"], "bars"
        if job.phase == "absent":
            return Job("?", "active", form=form, deleted=job.deleted)
        if form[0] < job.form[0]:
            return "same key"
        return (
            job
            if job.phase == "cancelled" or (is_done and form == job.form)
            else extended(form)._replace(priority=0)
        )
    if op == "delete":
        return "has not ended" if job.phase == "active" else Job(deleted=job.deleted | {job.run})
    if op == "cancel":
        if job.before:
            return job._replace(phase="done", held=False, form=job.before, before=())
        return job._replace(phase="cancelled", held=False) if not is_done else "already done"
    if op == "accept" and is_done and job.form[1] == "estimate":
        return job
    if job.phase != "active":
        return "has ended"
    if op == "accept":
        return extended((job.form[0], "estimate"))._replace(held=False)
    return job._replace(**{"priority": line["priority"]} if op == "prioritise" else {"held": op == "suspend"})


def fits_status(job, line):
    status, ladder = line["answer"], line["answer"]["ladder"]
    phase = status["state"] if status["ended_at"] else "active"
    form = ladder and ((ladder["caps"], ladder.get("tolerance")), ladder.get("trust", "bars"))
    is_held = "suspended on request" in status["reason"]
    return (
        (phase, status["priority"]) == (job.phase, job.priority)
        and is_held <= job.held
        and form in (None, (FORMS[line["job"]][job.form[0]], job.form[1]))
    )


def after(job, line):
    """All that the job can be once this call has had this answer."""
    op, error = line["op"], line["error"]
    is_in_doubt = any(each in error for each in IN_DOUBT)
    if is_in_doubt or any(each in error for each in PASSING):
        yield job
        if not is_in_doubt or op in ("status", "result"):
            return
    if op != "submit":
        if job.run == "?" and line["run"] not in job.deleted:
            job = job._replace(run=line["run"])
        if job.run != line["run"]:
            if line["run"] in job.deleted and ("NotThere" in error or (op == "delete" and not error)):
                yield job
            return
    if op == "status":
        yield from [job] * (not error and fits_status(job, line))
    elif op == "result":
        is_right = job.phase != "done" if error else job.phase == "done" and job.form in line["forms"]
        yield from [job] * (is_right and "NotThere" not in error)
    elif isinstance(new := changed(job, line), str):
        yield from [job] * (new in error or (op == "cancel" and not error))  # It may have gone back before.
    elif op == "submit" and not error:
        if new.run in ("?", line["answer"]) and line["answer"] not in job.deleted:
            yield new._replace(run=line["answer"])
    elif is_in_doubt or not error:
        yield new


def unexplained(calls):
    """The first call that no order explains, with what the job could have been. A job may end at any time."""
    moments = sorted(
        (line[edge], edge == "time", at) for at, line in enumerate(calls) for edge in ("began", "time")
    )
    ways, under_way = {(Job(), frozenset())}, set()
    for _, is_end, at in moments:
        if not is_end:
            under_way.add(at)
            continue
        pending = list(ways)
        while pending:
            job, taken = pending.pop()
            steps = [(new, taken | {each}) for each in under_way - taken for new in after(job, calls[each])]
            steps += [(job._replace(phase="done", held=False, before=()), taken)] * (job.phase == "active")
            pending += set(steps) - ways
            ways.update(steps)
        under_way.remove(at)
        if not (left := {(job, taken - {at}) for job, taken in ways if at in taken}):
            return calls[at], {job[:-1] for job, _ in ways}
        ways = left
    return None


def as_if_repeated(line):
    """A call that was refused after a long time may have had an earlier try."""
    is_doubtful = line["error"] and line["time"] - line["began"] > 2
    return line | {"error": IN_DOUBT[0]} if is_doubtful else line


def breaches_of_history(events, counts):
    newest, epoch, width, saved = defaultdict(int), defaultdict(int), {}, set()
    for event in events:
        kind, member = event["event"], event.get("member")
        counts[f"event {kind}"] += 1
        if kind == "layout":
            rows = [list(each.values()) if isinstance(each, dict) else each for each in event["ranges"]]
            owned = [site for row in rows for site in range(*row[1:3])]
            if owned != list(range(width.setdefault(member, len(owned)))) or event["epoch"] <= epoch[member]:
                yield f"P16 {event}"
            epoch[member] = event["epoch"]
        elif kind == "checkpoint":
            sites = sorted(site for shard in event["shards"] for site in shard["sites"])
            copies = min(len({copy["machine"] for copy in shard["copies"]}) for shard in event["shards"])
            if sites != list(range(width[member])) or copies < 2 or event["gate_index"] < newest[member]:
                yield f"P1, P2 {event}"
            newest[member] = event["gate_index"]
        elif kind == "restart" and "begun_gates" not in event and event["gate_index"] != newest[member]:
            yield f"P3 {event}, but the newest is {newest[member]}"
        elif kind in ("member_cancelled", "member_done", "done", "extension_cancelled"):
            newest.update(dict.fromkeys(newest if member is None else [member], 0))
        elif kind == "batch":
            if saved & (members := set(range(event["first"], event["stop"]))) or len(event["copies"]) < 2:
                yield f"P23 {event}"
            saved |= members
        elif kind in HARM:
            yield f"P32 {event}"


def breaches(record, counts):
    by_key, histories, deleted = defaultdict(list), {}, set()
    faults = [line for line in record if line["kind"] == "fault"]
    for line in record:
        kind, op, answer, error = line["kind"], line.get("op"), line.get("answer"), line.get("error")
        who = f"at {line['time']:.1f} {line.get('key')} {line.get('job')} {line.get('run')}"
        counts[f"{kind} {line.get('fault', op) or ''}{' refused' * bool(error)}".strip()] += 1
        if kind == "harness" or False in (line.get("has_healed"), line.get("is_drained")):
            yield f"P45 {line}"
        elif kind == "end" and (line["stuck"] or line["code"] or deleted.intersection(line["on_disks"])):
            yield f"P11, P45, P68 {deleted.intersection(line['on_disks'])} {line | {'on_disks': ...}}"
        if kind != "call":
            continue
        counts["in doubt"] += any(each in error for each in IN_DOUBT)
        calm_from = max([line["began"], *(each["ended"] for each in faults if each["began"] < line["time"])])
        if op != "heir" and line["time"] - calm_from > 30:
            yield f"P37 {who}: {op} ended {line['time'] - calm_from:.0f} s after the last fault"
        if op in ("result", "heir") and not error:
            line["forms"], wrong = forms_with_its_bits(line)
            if not line["forms"]:
                yield f"P13 {who}: the {op} differs in {wrong}"
        if op == "delete" and not error:
            deleted.add(line["run"])
        if op == "history" and answer:
            shorter, histories[line["run"]] = sorted([histories.get(line["run"], []), answer], key=len)
            if histories[line["run"]][: len(shorter)] != shorter:
                yield f"P41 {who}: the history has changed"
        elif op == "status" and answer and answer["stale"]:
            counts["stale"] += 1
        elif op not in ("after", "heir", "history"):
            by_key[line["key"]].append(line)
    for key, calls in by_key.items():
        counts[f"key {calls[0]['job']}"] += 1
        if unexplained(calls) and not unexplained(list(map(as_if_repeated, calls))):
            yield f"P53: {key} has a refused call that took effect, as in the known issue of repeats"
        elif found := unexplained(calls):
            line, jobs = found
            yield f"P51 to P57, P74: {key} at {line['time']:.2f}, {line['op']} {line['error']!r} {jobs}"
    for run, events in histories.items():
        yield from (f"{run} {each}" for each in breaches_of_history(events, counts))
    for log in FOLDER.glob("*.log"):
        lines = log.read_text(errors="replace").splitlines()
        yield from (f"P45 {log.name}: {each[:100]} {each[-300:]}" for each in lines if "Traceback" in each)


if __name__ == "__main__":
    FOLDER, REFERENCES = (Path(each).absolute() for each in sys.argv[1:3])
    REFERENCES.mkdir(exist_ok=True)
    tally = Counter()
    found = [each[:700] for each in breaches(list(map(json.loads, (FOLDER / "record").open())), tally)]
    print(*found, dict(sorted(tally.items())), sep="\n")
    sys.exit(bool(found))
