"""check.py RECORD REFERENCES: hold a record of load.py against the promises. Exits with 1 on a breach."""

import json
import subprocess
import sys
from collections import Counter, defaultdict
from pathlib import Path

folder, references = Path(sys.argv[1]), Path(sys.argv[2])
references.mkdir(exist_ok=True)
record = [json.loads(line) for line in (folder / "record").open()]
counts, start = Counter(), record[0]["time"]
SKIPPED = {"timing", "origin", "timeline", "checkpoints", "restarts", "layout_epochs", "lent_tasks"}


def breach(promise, line, what):
    counts["BREACHES"] += 1
    print(f"{promise} at {line['time'] - start:.1f} {line.get('key', '')}: {what}"[:500])


def differences(got, right, path=""):
    if isinstance(got, dict) and isinstance(right, dict):
        keys = (got.keys() | right.keys()) - SKIPPED
        return {each for key in keys for each in differences(got.get(key), right.get(key), path or key)}
    if isinstance(got, list) and isinstance(right, list) and len(got) == len(right):
        return {each for pair in zip(got, right, strict=True) for each in differences(*pair, path)}
    return set() if repr(got) == repr(right) else {path}


def reference(job, form):
    options = [f"--max-bond={','.join(map(str, form['caps']))}"]
    if form.get("tolerance"):
        options += [f"--tolerance={form['tolerance']}", f"--trust={form.get('trust', 'bars')}"]
    if not (file := references / f"{job}{''.join(options)}.json").exists():
        options += ["--seed=4", "--shots=24" if job == "shots" else "--every-layers=8", f"--out={file}"]
        command = [sys.executable, "-m", "bondchain", "reference", folder / f"{job}.qasm", *options]
        subprocess.run(command, capture_output=True)
    return json.loads(file.read_text())


def check_history(line, job):
    events, newest, epoch, width = line["answer"], defaultdict(int), defaultdict(int), {}
    if events[: len(job.get("history", []))] != job.get("history", []):
        breach("P41", line, "the history has changed")
    job["history"] = events
    for event in events:
        kind, member = event["event"], event.get("member")
        if kind == "layout":
            rows = [list(each.values()) if isinstance(each, dict) else each for each in event["ranges"]]
            owned = [site for row in rows for site in range(*row[1:3])]
            if owned != list(range(width.setdefault(member, len(owned)))) or event["epoch"] <= epoch[member]:
                breach("B5", line, event)
            epoch[member] = event["epoch"]
            counts["most nodes"] = max(counts["most nodes"], len(rows))
        elif kind == "checkpoint":
            sites = sorted(site for shard in event["shards"] for site in shard["sites"])
            copies = min(len({copy["machine"] for copy in shard["copies"]}) for shard in event["shards"])
            if sites != list(range(width[member])) or copies < 2 or event["gate_index"] < newest[member]:
                breach("B1", line, event)
            newest[member] = event["gate_index"]
        elif kind == "restart" and "begun_gates" not in event and event["gate_index"] != newest[member]:
            breach("B2", line, f"{event}, but the newest is {newest[member]}")
        elif kind in ("member_cancelled", "member_done"):
            newest[member] = 0
        elif kind in ("failed", "set_aside", "error", "retired", "member_failed", "lost", "extension_failed"):
            breach("P32", line, event)


def check_status(line, job):
    status, state = line["answer"], line["answer"]["state"]
    if job.get("cancelled") != (state == "cancelled" or None):
        breach("P55, P75", line, f"it is {state}")
    if job.get("held") and state == "running" and line["time"] > job["held"] + 30:
        breach("P57", line, "it runs 30 s after its suspension")
    if not job.get("held") and "suspended on request" in status["reason"]:
        breach("P57", line, status["reason"])
    if status["ladder"] and plain(status["ladder"]) != plain(job["form"]):
        breach("P19", line, f"{status['ladder']} for {job['form']}")
        job["form"] = status["ladder"]
    if state == "done":
        job.update(finished=job["form"], held=None)
    elif job["job"] == "plain" and state != "cancelled":
        if (saved := status["saved_gate_index"] or 0) < job.get("saved", 0):
            breach("P3", line, "saved work went back")
        job["saved"] = saved


def plain(form):
    return list(form["caps"]), form.get("tolerance"), form.get("trust", "bars")


def check_partial(line, job):
    got = line["answer"]
    if job["job"] == "shots" or not got.get("series") or not got["series"].get("observables"):
        return
    right = reference(job["job"], job["form"])
    fields = (
        ["observables", "error_bars"]
        if got["settings"]["max_bond"] == right["settings"]["max_bond"]
        else ["observables"]
    )
    if got["settings"]["max_bond"] != right["settings"]["max_bond"]:
        right = reference(job["job"], {"caps": [got["settings"]["max_bond"]]})
    for field in fields:
        for name, values in got["series"].get(field, {}).items():
            whole = right["series"][field][name]
            if any(one not in (None, other) for one, other in zip(values, whole, strict=False)):
                breach("P22", line, f"{job['form']} {field} {name}: {values} for {whole}")
                return


jobs, calls = defaultdict(dict), [line for line in record if line["kind"] == "call"]
for at, line in enumerate(calls):
    op, job, answer, error = line["op"], jobs[line["key"]], line["answer"], line["error"]
    counts[op + " refused" * bool(error)] += 1
    if line["time"] - line["began"] > 30:
        breach("P37", line, f"{op} took {line['time'] - line['began']:.0f} s")
    if job.get("deleted"):
        if "no run" not in error:
            breach("P56", line, "it is still there")
    elif error:
        expected = (
            "has ended",
            "already done",
            "cannot end early",
            "nothing to keep",
            "finished a climb by its bars",
            "first member",
        )
        if not any(each in error for each in expected):
            breach("P53", line, f"{op}: {error}")
    elif op == "submit":
        if job.setdefault("id", answer) != answer:
            breach("P52", line, "a second run")
        job.update(job=line["job"], earlier=job.get("form"), form=line["form"])
    elif op in ("suspend", "resume"):
        job["held"] = (job.get("held") or line["time"]) if op == "suspend" else None
    elif op == "accept":
        job.update(form=job["form"] | {"trust": "estimate"}, held=None)
    elif op == "cancel":  # It may have been done between a status and an extension.
        later = (each for each in calls[at:] if each["key"] == line["key"] and each["op"] == "status")
        then = next((each["answer"] for each in later if each["answer"] and not each["answer"]["stale"]), {})
        if then.get("state") == "done" and job["earlier"] and plain(then["ladder"]) == plain(job["earlier"]):
            job["finished"] = job["earlier"]
        job.update({"form": job["finished"]} if "finished" in job else {"cancelled": True}, held=None)
    elif op == "delete":
        job["deleted"] = True
    elif op == "status" and not answer["stale"]:
        check_status(line, job)
    elif op == "history":
        check_history(line, job)
    elif op == "partial":
        check_partial(line, job)
    elif op == "result":
        job["result"] = answer
        if wrong := differences(answer, reference(job["job"], job["form"])):
            breach("B4", line, f"{job['form']} differs in {sorted(wrong)}")
    elif op == "state":
        bonds, right = [each[2] for each in answer], job["result"]["bond_dimensions"]
        if right not in (bonds[1:], bonds[:-1]):
            breach("P20", line, "the kept state has other bonds than the result")
for line in record:
    counts["faults"] += line["kind"] == "fault"
    if line["kind"] == "harness" or line.get("stuck") or (line["kind"] == "verify" and line["code"]):
        breach(line["kind"], line, json.dumps(line)[-450:])
for log in folder.glob("*.log"):
    for text in log.read_text(errors="replace").splitlines():
        if "Traceback" in text:
            breach("P45", record[0], f"{log.name}: {text[:150]} ... {text[-300:]}")
print(len(jobs), "jobs", dict(counts))
sys.exit(bool(counts["BREACHES"]))
