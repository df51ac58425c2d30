"""rare.py SCENE: a scene for a promise that no load meets. It is the name of a function below."""

import base64
import json
import random
import subprocess
import sys
import time
from collections import Counter

from common import brick, head, need, play, text, wait_for
from eras import back_up, restore
from race_check import differences

from bondchain.config.cluster import Config
from bondchain.runtime.store.etcd.client import EtcdClient


def written(c, name, width, gates):
    (path := c.folder / f"{name}.qasm").write_text(head(width) + text(gates))
    return path


def result_of(c, run):
    need(wait_for(lambda: c.status(run).get("state") == "done", 300, 0.3), f"{run} did not end")
    return need(wait_for(lambda: c.get(f"/runs/{run}/result", 30), 60), f"{run} has no result")


def timed(look, within_s=30):
    began = time.monotonic()
    return round(time.monotonic() - began if wait_for(look, within_s) else float("inf"), 1)


def lenders(c, _):
    """P123: a job that comes, a drain and a notice each take a lender away, and no bit depends on that."""
    rng = random.Random(1)
    gates = brick(rng, 0, 22, 23) + [
        gate for _ in range(40) for at in (10, 11) for gate in brick(rng, at, at + 2, 1)
    ]
    narrow = written(c, "narrow", 22, gates), "--max-bond=1024", "--precision=double", "--seed=1"
    wide = written(c, "wide", 200, brick(rng, 0, 200, 300)), "--max-bond=48"
    run, took = c.up().submit(*narrow), {}

    def lending():
        return c.status(run).get("lenders", [])

    def idle_lender():
        status = c.status(run)
        return next((each for each in status.get("lenders", ()) if each not in status["nodes"]), None)

    for how in "drain", "notice", "job":
        machine = (lender := need(wait_for(idle_lender, 120), f"no lender before the {how}")).split("/")[0][
            :2
        ]
        if how == "drain":
            c.call(f"/machines/{machine}", "PUT", {"state": "draining"})
        elif how == "notice":
            c.running[machine].terminate()
        else:
            other = c.submit(*wide)
        took[how] = timed(lambda lender=lender: lender not in lending())
        if how == "drain":
            c.call(f"/machines/{machine}", "PUT", {"state": "serving"})
        elif how == "notice":
            c.running[machine].wait(70), c.kill(machine), c.start(machine)
        else:
            took["its first gate"] = timed(lambda other=other: c.status(other).get("gates_done"))
            c.cli("cancel", other)
    lent, alone = result_of(c, run), result_of(c, c.submit(*narrow, "--no-lend"))
    counts, wrong = (lent["counts"], alone["counts"]), differences(lent, alone)
    is_sound = max(took.values()) < 10 and not (wrong or counts[0]["restarts"] or counts[1].get("lent_tasks"))
    return f"{'ok' if is_sound else 'BUG'}: {took}, {counts}, differences {wrong}"


def lost_key(c, _):
    """P73c: each kind of key is taken out of etcd, and put back after a restart and some time for tidying."""
    circuit = written(c, "a", 30, brick(random.Random(1), 0, 30, 12))
    runs = [c.up().submit(circuit, caps, "--keep-state") for caps in ("--max-bond=16", "--max-bond=8,16")]
    results, config, seen = [result_of(c, run) for run in runs], Config.load(c.config), {}
    etcd = EtcdClient(config, config.coordinators)

    def insist(path, request):
        def once():
            try:
                return etcd.call(path, request)
            except Exception:
                return None

        return need(wait_for(once, 90), f"etcd does not answer {path}")

    def files():
        return {path.name for path in c.folder.glob("disks/*/files/r*/*/*") if path.parts[-2] != "work"}

    time.sleep(5)
    before = files()
    for ends in [f"run/{runs[0]}", f"saved/{runs[0]}"], [f"job/{runs[1]}"], [f"saved/{runs[1]}"]:
        found = insist("kv/range", {"key": b"\0", "range_end": b"\0"})["kvs"]
        pairs = ({name: base64.b64decode(each.get(name, "")) for name in ("key", "value")} for each in found)
        lost = need([each for each in pairs if each["key"].decode().endswith(tuple(ends))], "no such key")
        [insist("kv/deleterange", {"key": each["key"]}) for each in lost]
        c.kill(leader := c.leader()), c.start(leader), time.sleep(25)
        said = c.cli("status", runs[0])
        seen[ends[0]] = c.call("/queue")[0], len(before - files()), (said.stdout + said.stderr)[-500:]
        [insist("kv/put", each) for each in lost]
        if not wait_for(lambda: c.call("/queue")[0] == 200, 60) or results != [
            result_of(c, run) for run in runs
        ]:
            return f"BUG: the results are not back. {seen}"
    is_sound = all(code != 200 and not gone for code, gone, _ in seen.values())
    return f"{'ok' if is_sound else 'BUG'}: {len(before)} files. {seen}"


def impatience(c, _):
    """P64d: a client waits a fifth of the time that a result takes to build, and keeps asking."""
    circuit = written(c, "a", 300, brick(random.Random(1), 0, 300, 300, 0.01))
    right = result_of(c, run := c.up().submit(circuit, "--max-bond=2,4", "--every-layers=2"))
    began = time.monotonic()
    c.get(f"/runs/{run}/result", 60)
    building_s, tries = time.monotonic() - began, []
    for _ in range(3):
        answers = (c.call(f"/runs/{run}/result", timeout=building_s / 5, to=c.last) for _ in range(40))
        tries.append(next((at for at, each in enumerate(answers, 1) if each == (200, right)), None))
    return f"{'ok' if all(tries) else 'BUG'}: building takes {building_s:.1f} s, and the tries were {tries}"


def heavy_points(c, _):
    """P23c: points of a sweep outgrow their nodes, and a fault follows whenever one is set apart.

    In the end a backup from its beginning is restored, which must adopt the same result.
    """
    rng, lines = random.Random(), 'OPENQASM 3;\ninclude "stdgates.inc";\ninput float t;\nqubit[340] q;\n'
    zz = "cx {0}, {1}; rz(t) {1}; cx {0}, {1};"  # In a definition, it would have all points compiled at once.
    for layer in range(8):
        lines += f"U({1.1 + layer / 10}, 0.4, 0.9) q;\n"
        for at in range(layer % 2, 339, 2):
            lines += f"h {{0}}; h {{1}}; {zz} h {{0}}; h {{1}}; {zz}\n".format(f"q[{at}]", f"q[{at + 1}]")
    (circuit := c.folder / "a.qasm").write_text(lines)
    (points := c.folder / "points").write_text("\n".join(["0.01", "0.9", "0.02", "1.1", "1.15", *["0"] * 27]))
    job = circuit, f"--parameters={points}", "--max-bond=128", "--observe=Z0", "--observe=X150", "--seed=1"
    job, small, faults = (*job, "--precision=double"), ["--memory=384M"], []
    c.start(*c.workers, options=small)
    run = c.up().submit(*job)
    older = back_up(c, "older")

    def event_count():
        return sum(each["event"] in ("member_started", "checkpoint") for each in c.history(run))

    for how in "leader", "restore", "notice", "everything", "suspension", "worker", "leader":
        before = event_count()
        if not wait_for(lambda before=before: event_count() > before, 60):
            break
        faults.append(how)
        names = {"leader": [c.leader()], "everything": list(c.hosts), "restore": list(c.hosts)}
        names = names.get(how, [rng.choice(c.workers)])
        if how == "restore":
            c.kill(*names), restore(c, older)
        if how == "notice":
            c.running[names[0]].terminate(), c.running[names[0]].wait(70)
        if how == "suspension":
            c.cli("suspend", run), time.sleep(3), c.cli("resume", run)
        else:
            c.kill(*names), c.start(*set(names) - set(c.coordinators), options=small), c.start(*names)
    got = result_of(c, run)
    c.kill(*c.hosts), restore(c, older), c.start(*c.workers, options=small), c.up()
    adopted = result_of(c, run)
    events = Counter(each["event"] for each in c.history(run))
    subprocess.run(
        ["bondchain", "reference", *job, f"--out={c.folder}/right"], check=True, capture_output=True
    )
    wrong = differences(got, json.loads((c.folder / "right").read_text())) | differences(got, adopted)
    return f"{'BUG' if wrong else 'ok'}: after {faults}, with {dict(events)}, the differences are {wrong}"


play(globals()[sys.argv[1]], workers={f"m{i}": (1, 1) for i in range(4)})
