"""What a researcher may ask for, at no cost to the others."""

import hashlib
import json
import time
from contextlib import nullcontext, suppress
from dataclasses import replace

import numpy as np
import psutil

from tests.audit.cluster import GRACE_S, wait_for
from tests.audit.faults import GENTLE, SINGLE, fault
from tests.audit.faults.nemesis import Nemesis
from tests.audit.jobs import QASM3, Job
from tests.audit.load import ENDED, LONGEST_RUN_S, POLL_S
from tests.audit.record import Line

EXTREME_TUNINGS = [
    {"max_unsaved_s": 1e18},
    {"checkpoint_every_s": 0, "run_ahead_layers": 2**31},
    {"checkpoint_every_s": 1e18, "run_ahead_layers": 1, "priority": -1000},
    {"checkpoint_every_s": 1e-300, "max_unsaved_s": 1e18, "balance": False, "priority": 1000},
]
NONSENSE = [
    {"tuning": {"max_unsaved_s": 1e300}},
    {"tuning": {"run_ahead_layers": 2**70}},
    {"tuning": {"checkpoint_every_s": -1}},
    {"truncation": {"max_bond": 0}},
    {"truncation": {"max_bond": 2**70}},
    {"truncation": {"max_bond": 8, "cutoff": 2}},
    {"ladder": {"caps": []}},
    {"ladder": {"caps": [8], "tolerance": -1}},
    {"request": {"shots": 10**18}},
    {"request": {"observables": ["Z" + "9" * 30]}},
    {"request": {"observables": ["e = 1e200 Z0"]}},
    {"name": "\x1b[2J"},
    {"key": "k" * 10**6},
]


@fault("long shots are cancelled", SINGLE, GENTLE)
@fault("long shots lose a worker, and are cancelled", SINGLE, loses="worker")
@fault("long shots lose a node, and are cancelled", SINGLE, loses="node")
def long_shots(nemesis: Nemesis, loses: str = "") -> None:
    """Each shot takes minutes, so unsaved work can be bounded only by saving in the middle of one."""
    visitor, cluster = nemesis.visitor, nemesis.cluster
    run = visitor.plan(nemesis.load.catalogue["long shots"], {"max_unsaved_s": 6})(intent="new")

    def watch(for_s: float) -> list[str]:
        """Returns the machines that have the shots in the end."""
        deadline_s, nodes = time.monotonic() + for_s, []
        while time.monotonic() < deadline_s:
            time.sleep(POLL_S)
            nodes = visitor.caller.ask("status", run)["body"]["nodes"]
        return sorted({node.rpartition("-")[0] for node in nodes})

    if machines := loses and watch(4 * GRACE_S):
        for process in cluster.with_role(loses, *nemesis.take(nemesis.rng.choice(machines)))[:1]:
            nemesis.kill_process(process)
    workers = cluster.with_role("worker", *watch(5 * GRACE_S))
    visitor.caller.ask("cancel", run)
    visitor.caller.ask("status", run)
    visitor.caller.ask("history", run)
    # Workers are shared with other jobs, but none of those keeps one busy for so long without a break.
    deadline_s = time.monotonic() + 30
    while (workers := list(filter(_is_busy, workers))) and time.monotonic() < deadline_s:
        time.sleep(0.01)
    nemesis.record.add("cancelled shots", run=run, busy_count=len(workers))


def _is_busy(process: psutil.Process) -> bool:
    with suppress(psutil.Error):
        return process.status() == psutil.STATUS_RUNNING
    return False


@fault("long gates are cancelled", SINGLE, GENTLE, op="cancel")
@fault("long gates are suspended", SINGLE, op="suspend")
@fault("long gates are suspended, and their node is killed", SINGLE, op="suspend", kills=True)
@fault("long gates are drained", SINGLE, GENTLE, op="drain")
@fault("long gates are drained, and their node is killed", SINGLE, op="drain", kills=True)
def long_gates(nemesis: Nemesis, op: str, kills: bool = False) -> None:
    """The call comes while a gate has been under way for over a second, and so has to stop it."""
    visitor, job = nemesis.visitor, nemesis.load.catalogue["long gates"]
    run = visitor.plan(job, {})(intent="new")

    def in_a_long_gate_or_ended() -> Line | None:
        status = visitor.caller.ask("status", run)["body"]
        has_long_gate = any(task["work"] == "gate" for task in status["long_tasks"])
        return status if has_long_gate or status["state"] in ENDED else None

    status = wait_for(in_a_long_gate_or_ended, LONGEST_RUN_S, POLL_S)
    nemesis.line["missed"] = not status or status["state"] in ENDED
    if not nemesis.line["missed"]:
        site = next(task["site"] for task in status["long_tasks"] if task["work"] == "gate")
        history = visitor.caller.ask("history", run)["body"]
        ranges = [event for event in history if event["event"] == "layout"][-1]["ranges"]
        node = next(each["node"] for each in ranges if each["start"] <= site < each["stop"])
        (machine,) = nemesis.take(node.rpartition("-")[0])
        nemesis.declare(machine, "draining") if op == "drain" else visitor.caller.ask(op, run)
        time.sleep(nemesis.rng.uniform(0, 0.5))
        for process in nemesis.cluster.with_role("node", machine) * kills:
            nemesis.kill_process(process)
        for _ in range(20):
            visitor.caller.ask("status", run)
            time.sleep(POLL_S)
        if op == "drain":
            nemesis.declare(machine, "serving")
        elif op == "suspend":
            visitor.caller.ask("resume", run)
    visitor.see_through(run, job)


@fault("an extension is cancelled", SINGLE, GENTLE)
def cancel_extension(nemesis: Nemesis) -> None:
    """The run must be done again, with its earlier result and its kept state."""
    visitor, job = nemesis.visitor, nemesis.load.catalogue["ladder"]
    run = (submit := visitor.plan(job, {"checkpoint_every_s": 0.3}))(intent="new")
    visitor.see_through(run, job)
    submit(replace(job, name="endless extension", caps=(*job.caps, 1024), has_reference=False), "extend")
    for _ in range(nemesis.rng.randrange(20)):
        visitor.caller.ask("status", run)
        time.sleep(POLL_S)
    visitor.caller.ask("cancel extension", run)
    nemesis.load.kept[run] = job.name
    nemesis.load.revive[run] = lambda: submit(job)
    visitor.see_through(run, job)


@fault("an estimate is accepted", SINGLE, GENTLE)
@fault("an estimate is accepted, and the leader dies", SINGLE, GENTLE, kills_leader=True)
def accept_estimate(nemesis: Nemesis, kills_leader: bool = False) -> None:
    """The bars would take the climb much further. It must end with the result of `--trust estimate`."""
    visitor, job = nemesis.visitor, nemesis.load.catalogue["trusted estimate"]
    by_bars = replace(job, name="long climb", trust=None, has_reference=False)
    run = (submit := visitor.plan(by_bars, {"checkpoint_every_s": 0.3}))(intent="new")

    def is_met() -> bool:
        return bool((visitor.caller.ask("status", run)["body"]["climb"] or {}).get("estimate_met_at"))

    nemesis.line["missed"] = not wait_for(is_met, LONGEST_RUN_S, POLL_S)
    time.sleep(nemesis.rng.random())
    if visitor.caller.ask("accept", run)["code"] == 409:  # The bars have met the tolerance meanwhile.
        nemesis.line["missed"], job = True, by_bars
    nemesis.load.jobs[job.name], nemesis.load.kept[run] = job, job.name
    nemesis.load.revive[run] = lambda: submit(job)
    with nemesis.off(nemesis.pick("leader")) if kills_leader else nullcontext():
        visitor.see_through(run, job)


@fault("tries arrive late", SINGLE, GENTLE)
@fault("tries arrive late, at the next leader", SINGLE, GENTLE, kills_leader=True)
def late_tries(nemesis: Nemesis, kills_leader: bool = False) -> None:
    """Each try gets its ticket, and is then held back until a call that says the opposite is confirmed."""
    visitor, operator, machine = nemesis.visitor, nemesis.load.operator(), nemesis.cluster.workers[0]
    run = visitor.plan(nemesis.load.catalogue["long shots"], {})(intent="new")
    guest = operator.create_token(f"guest{next(nemesis.load.numbers)}")
    token_path = f"/tokens/digests/{hashlib.sha256(guest.token.encode()).hexdigest()}"
    held = []
    for caller, deed, *call in [
        (visitor.caller, "suspend a run", "PATCH", f"/runs/{run}", {"suspended": True}),
        (operator, "drain a machine", "PUT", f"/machines/{machine}", {"state": "draining"}),
        (operator, "create a token", "PUT", token_path, {"user": guest.who}),
    ]:
        caller.leader()
        held.append((caller, call, {"deed": deed, "ticket": caller.last_ticket}))
    visitor.caller.ask("resume", run)
    nemesis.declare(machine, "serving")
    operator.revoke(guest.who)
    with nemesis.off(nemesis.pick("leader")) if kills_leader else nullcontext():
        for caller, call, about in held:
            caller.once(caller.leader(), "late try", *call, **about)
    undone = ["a resumption"] * ("on request" in visitor.caller.ask("status", run)["body"]["reason"])
    undone += ["`machine serve`"] * (nemesis.machine(machine)["state"] != "serving")
    nemesis.record.add("after late tries", undone=undone)
    nemesis.load.try_every_door(guest)
    for op in "cancel", "status", "history":
        visitor.caller.ask(op, run)


@fault("runs without a seed", SINGLE, GENTLE)
def no_seed(nemesis: Nemesis) -> None:
    """One key is used again and again. Each result must be the reference's for the seed that it reports."""
    load, caller = nemesis.load, nemesis.visitor.caller
    job = replace(load.catalogue["tiny"], name="no seed", request={"shots": 20}, has_reference=False)
    key = f"unseeded-{next(load.numbers)}"
    for _ in range(3):
        name = f"vic-{next(load.numbers)}"
        about = {"key": key, "name": name, "job": job.name, "tuning": {}, "keeps_state": False}
        for intent in "new", "same":
            answer = caller.insist("submit", "POST", "/runs", job.form(key, name, {}), intent=intent, **about)
            nemesis.visitor.follow(run := answer["body"]["run"], job, [])
            seed = caller.ask("result", run)["body"]["settings"]["request"]["seed"]
            nemesis.record.add("drawn seed", run=run, seed=seed)
        seeded = replace(job, name=f"drawn {name}", request={"shots": 20, "seed": seed}, has_reference=True)
        load.jobs[seeded.name] = seeded
        caller.ask("result", run, job=seeded.name)
        for op in "history", "delete":
            caller.ask(op, run)


@fault("curves with no barriers", SINGLE, GENTLE)
def curves(nemesis: Nemesis) -> None:
    """The steps are marked by barriers, by a loop, or by nothing. A cap of 16 is exact for 8 qubits."""
    load, steps = nemesis.load, 6
    kick, coupling = (round(nemesis.rng.uniform(*span), 4) for span in ((0.5, 0.7), (1.4, 1.8)))
    step = "".join(f"rx({kick}) q[{at}];\nrz(0.3) q[{at}];\n" for at in range(8))
    step += "".join(f"cp({coupling}) q[{at}], q[{at + 1}];\n" for at in (0, 2, 4, 6, 1, 3, 5))
    for body, spacing in [
        ((step + "barrier q;\n") * steps, {"every_layers": 2}),
        (f"for int step in [1:{steps}] {{\n{step}}}\n", {"every_layers": 2}),
        (step * steps, {"every_layers": 2}),
    ]:
        path = load.cluster.folder / "circuits" / f"curve-{next(load.numbers)}.txt"
        path.write_text(f"{QASM3}\nqubit[8] q;\n{body}")
        job = Job(path.stem, (path,), (16,), {"observables": ["X3"]} | spacing, cutoff=0.0)
        if run := nemesis.visitor.plan(job, {})(intent="new"):
            nemesis.visitor.see_through(run, job)
            values = _exact_curve(kick, coupling, steps)
            nemesis.record.add("exact curve", run=run, observable="X3", values=values)


def _exact_curve(kick: float, coupling: float, steps: int) -> list[float]:
    """X on qubit 3, at the start and after each step. It changes with each of the gates near that qubit."""
    cos, sin = np.cos(kick / 2), np.sin(kick / 2)
    turn = np.diag(np.exp([-0.15j, 0.15j])) @ np.array([[cos, -1j * sin], [-1j * sin, cos]])
    bits = np.indices([2] * 8)
    phases = np.exp(1j * coupling * (bits[:-1] * bits[1:]).sum(axis=0))
    states = [(bits.sum(axis=0) == 0).astype(complex)]
    for _ in range(steps):
        state = states[-1]
        for qubit in range(8):
            state = np.moveaxis(np.tensordot(turn, state, (1, qubit)), 0, qubit)
        states.append(phases * state)
    return [float(np.vdot(state, np.flip(state, 3)).real) for state in states]


@fault("extreme settings", SINGLE, GENTLE)
def extreme_settings(nemesis: Nemesis) -> None:
    """What is allowed must give the reference's result, and what is not must be refused."""
    visitor, catalogue = nemesis.visitor, nemesis.load.catalogue
    tiny = catalogue["tiny"]
    for change in NONSENSE:
        key = f"nonsense-{next(nemesis.load.numbers)}"
        (_, settings), *parts = tiny.form(key, key, {})
        form = [("submission", json.dumps(json.loads(settings) | change).encode()), *parts]
        visitor.caller.insist("submit nonsense", "POST", "/runs", form, job=str(change)[:80])
    jobs = [
        replace(tiny, name="no truncation", caps=(4096,), cutoff=0.0),
        replace(tiny, name="no bonds", caps=(1,)),
        catalogue["one cap"],
        catalogue["sweep with bars"],
    ]
    tunings = nemesis.rng.sample(EXTREME_TUNINGS, len(jobs))
    for job, tuning in zip(jobs, tunings, strict=True):
        if run := visitor.plan(job, tuning)(intent="new"):
            visitor.see_through(run, job)
