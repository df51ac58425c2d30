"""load.py RECORD SEED SECONDS [FAULT,FAULT|none]: users give random commands to ten nodes under faults.

Each user owns its jobs and gives one command at a time, so `check.py` can replay the record against a model.
"""

import json
import random
import signal
import sys
import threading
import time
import traceback
from contextlib import suppress
from pathlib import Path

import msgspec
import psutil
from common import Cluster, brick, go_private, head, text

from bondchain.client import Client
from bondchain.errors import BadInput, Unreachable
from bondchain.schemas.submission import Submission

go_private()
folder, seed, seconds = Path(sys.argv[1]), int(sys.argv[2]), float(sys.argv[3])
folder.mkdir(parents=True)
out, lock, over = (folder / "record").open("a", buffering=1), threading.Lock(), threading.Event()
rng = random.Random(seed)
c = Cluster(folder, {f"m{i}": (1 + (i < 2), 1) for i in range(8)}, coordinators=3 + 2 * (seed % 2))


def note(kind, **fields):
    with lock:
        out.write(json.dumps({"kind": kind, "time": time.time(), **fields}) + "\n")


def measured():
    own, lines = random.Random(5), head(24) + "creg c[6];\n"
    for k in range(6):
        lines += text(brick(own, 0, 24, 4)) + f"measure q[{own.randrange(24)}] -> c[{k}];\n"
    return lines + text(brick(own, 0, 24, 2))


CIRCUITS = {
    "plain": head(100) + text(brick(random.Random(1), 0, 100, 60, 0.5)),
    "ladder": head(60) + text(brick(random.Random(2), 0, 60, 80, 0.12)),
    "climb": head(50) + text(brick(random.Random(3), 0, 50, 60, 0.09)),
    "shots": measured(),
}
for name, circuit in CIRCUITS.items():
    (folder / f"{name}.qasm").write_text(circuit)


def user(name):
    own = random.Random(f"{seed}{name}")
    urls = [f"https://{c.hosts[each]}:7401" for each in c.coordinators]
    token = Client(urls, c.token, ca=folder / "keys/ca.crt").create_token(name)
    client = Client(urls, token, ca=folder / "keys/ca.crt")

    def call(op, do, **fields):
        """It insists, so that the outcome of each command is known."""
        began, tries = time.time(), 0
        while True:
            try:
                answer, error = do(), ""
            except Unreachable as trouble:
                tries += 1
                note("unreachable", op=op, key=key, error=str(trouble))
                continue
            except BadInput as refusal:
                answer, error = None, str(refusal)
            answer = json.loads(msgspec.json.encode(answer))
            note("call", op=op, key=key, began=began, answer=answer, error=error, tries=tries, **fields)
            return answer

    def submit():
        body = {"key": key, "name": job, "truncation": {"max_bond": form["caps"][-1]}, "tuning": tuning}
        body["request"] = {"shots": 24, "seed": 4} if job == "shots" else {"every_layers": 8, "seed": 4}
        body["keep_state"] = keeps
        if job in ("ladder", "climb"):
            body["ladder"] = form
        submission = msgspec.convert(body, Submission)
        return call("submit", lambda: client.submit(folder / f"{job}.qasm", submission), job=job, form=form)

    def state():
        sites = sorted(client.state(run), key=lambda site: site.index)
        return [[site.index, site.clock, len(site.schmidt)] for site in sites]

    def history():
        return [json.loads(line) for line in client.history(run).splitlines()]

    deeds = {
        "status": lambda: client.status(run),
        "suspend": lambda: client.change(run, suspended=True),
        "resume": lambda: client.change(run, suspended=False),
        "accept": lambda: client.change(run, accept_estimate=True),
        "cancel": lambda: client.cancel(run),
        "delete": lambda: client.delete(run),
        "partial": lambda: client.result(run, partial=True),
        "result": lambda: client.result(run),
        "state": state,
        "history": history,
    }

    def do(op):
        return call(op, deeds[op])

    for number in range(9999):
        if over.is_set():
            return
        key, job = f"{name}-{number}", own.choice(["plain", "ladder", "ladder", "climb", "climb", "shots"])
        keeps = job != "shots" and own.random() < 0.7
        tuning = own.choice([{}, {"checkpoint_every_s": 0.5}, {"max_unsaved_s": 2, "balance": False}])
        form = {"caps": {"plain": [48], "ladder": [8, 24], "climb": [48], "shots": [32]}[job]}
        form |= {"tolerance": 0.03} if job == "climb" else {}
        run, steps = submit(), own.randrange(8, 30)
        while True:
            time.sleep(own.choice([0.02, 0.2, 0.6, 1.2]))
            steps -= 1 + 99 * over.is_set()
            if not (status := do("status")):
                break
            if status["stale"]:
                continue
            if status["state"] == "done":
                do("result")
                if keeps:
                    do("state")
            if status["state"] in ("cancelled", "failed"):
                break
            if status["state"] == "done" and (steps < 0 or not status["ladder"]):
                break
            choices = ["suspend", "resume", "resume", "resume", "partial", "partial", "again", "extend"]
            op = own.choice([*choices, "history", "cancel", "accept"]) if steps > 0 else "resume"
            op = "extend" if status["state"] == "done" else op
            if op in ("again", "extend"):
                form = dict(status["ladder"] or form)
                if op == "extend" and job == "ladder":
                    form["caps"] = sorted({*form["caps"], own.choice([4, 40, 64])})
                elif op == "extend" and job == "climb":
                    form |= own.choice([{"caps": [96]}, {"tolerance": 0.002}, {"trust": "bars"}])
                submit()
                steps -= 3 * (status["state"] == "done")
            elif op != "cancel" or own.random() < 0.5:
                do(op)
        do("history")
        if own.random() < 0.5:
            do("delete"), do("status")


def last():
    over.wait(rng.choice([0.5, 2, 4, 7, 12]))


def kill(name):
    c.kill(name), last(), c.start(name)


def power(name):
    c.power_cut(name), last(), c.power_on(name)


def pause(name):
    c.send(signal.SIGSTOP, name), last(), c.send(signal.SIGCONT, name)


def pause_child(name):
    child = rng.choice(psutil.Process(c.running[name].pid).children(recursive=True))
    child.suspend(), last(), child.resume()


def kill_child(name):
    rng.choice(psutil.Process(c.running[name].pid).children(recursive=True)).kill()


def notice(name):
    c.running[name].terminate(), c.running[name].wait(100), c.kill(name), last(), c.start(name)


def drain(_):
    name = rng.choice(c.workers)
    c.call(f"/machines/{name}", "PUT", {"state": "draining"}), last()
    while c.call(f"/machines/{name}", "PUT", {"state": "serving"})[0] not in (200, 204):
        time.sleep(0.5)


def cut(name):
    rest = [each for each in rng.choice([c.hosts, c.workers, c.coordinators]) if each != name]
    ways = rng.sample([([name], rest), (rest, [name])], rng.choice([1, 2]))
    mends = [c.cut(*way) for way in ways]
    last(), [mend() for mend in mends]


def sick(name):
    mend = c.sicken(name, rng.choice([-1, -2, 700]))
    last(), mend()


def full(name):
    mend = c.fill(name)
    last(), mend()


def guarded(do, *arguments):
    try:
        with suppress(psutil.Error):
            do(*arguments)
    except Exception:
        note("harness", what=traceback.format_exc())


faults = [kill, power, pause, pause_child, kill_child, notice, drain, cut, cut, sick, full]
faults = [each for each in faults if not sys.argv[4:] or each.__name__ in sys.argv[4].split(",")]
try:
    c.allow_sick_disks()
    c.up()
    users = [threading.Thread(target=guarded, args=(user, f"u{i}"), daemon=True) for i in range(5)]
    [each.start() for each in users]
    threading.Timer(seconds, over.set).start()
    while not over.wait(rng.uniform(2, 7)):
        if faults:
            fault, began = rng.choice(faults), time.time()
            victim = rng.choice(rng.choice([c.workers, c.workers, [c.leader()], c.coordinators]))
            guarded(fault, victim)
            note("fault", fault=fault.__name__, who=victim, began=began)
    deadline = time.time() + 90
    [each.join(max(0, deadline - time.time())) for each in users]
    note("end", stuck=sum(each.is_alive() for each in users))
    note("verify", said=(done := c.cli("verify")).stdout + done.stderr, code=done.returncode)
finally:
    c.down()
