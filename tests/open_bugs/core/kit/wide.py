"""wide.py FOLDER SEED: sites of over 32 MiB, too large to be retained, while owners and lenders are harmed.

The circuit and its reference are kept in the folder. With the seed `reference` it only makes those.
"""

import json
import random
import signal
import subprocess
import sys
import time
from pathlib import Path

from common import brick, head, play, text, wait_for

folder, rng = Path(sys.argv[1]), random.Random(sys.argv[2])
circuit, right, options = (
    folder / "wide.qasm",
    folder / "wide.json",
    ["--max-bond=1100", "--precision=double"],
)
if not right.exists():
    gates = brick(random.Random(3), 0, 24, 13) + brick(random.Random(4), 10, 14, 8)
    circuit.write_text(head(40) + text(gates + brick(random.Random(5), 24, 40, 20, 0.05)))
    subprocess.run([sys.executable, "-m", "bondchain", "reference", circuit, *options, f"--out={right}"])
if sys.argv[2] == "reference":
    sys.exit()


def harm(cluster, run, name, how):
    rest = [each for each in cluster.workers if each != name]
    if how == "kill":
        cluster.kill(name), time.sleep(2), cluster.start(name)
    elif how == "pause":
        cluster.send(signal.SIGSTOP, name), time.sleep(8), cluster.send(signal.SIGCONT, name)
    elif how == "cut":
        mend = cluster.cut([name], rest)
        time.sleep(8), mend()
    elif how == "notice":
        cluster.running[name].terminate(), cluster.running[name].wait(90)
        cluster.kill(name), cluster.start(name)
    else:
        cluster.cli("suspend", run), time.sleep(6), cluster.cli("resume", run)


def scene(cluster, _):
    cluster.up()
    run, until = cluster.submit(circuit, *options, "--checkpoint-every=5"), time.time() + 150
    while (status := cluster.status(run)).get("state") != "done" and time.time() < until:
        if nodes := status.get("nodes"):
            lenders = sorted(set(status["lenders"]) - set(nodes))
            name = rng.choice(lenders or [*nodes, cluster.leader()]).partition("-")[0]
            how = rng.choice(["kill", "pause", "cut", "notice", *["suspend", "notice"] * (not lenders)])
            began = time.time()
            harm(cluster, run, name, how)
            after = cluster.status(run)
            seen = (
                (status[key], after.get(key)) for key in ("restart_count", "gates_done", "saved_gate_index")
            )
            print(how, name, "lender" * bool(lenders), round(time.time() - began), *seen, flush=True)
        time.sleep(10)
    if not wait_for(lambda: cluster.status(run).get("state") == "done", 200, 1):
        return f"BUG: the run does not end: {cluster.status(run).get('reason')}"
    got, reference = cluster.get(f"/runs/{run}/result", 30), json.loads(right.read_text())
    print(got["counts"], [each["reason"] for each in cluster.history(run) if each["event"] == "restart"])
    wrong = [key for key in ("observables", "state_digest", "truncation_error") if got[key] != reference[key]]
    wrong += [log.name for log in cluster.folder.glob("*.log") if "Traceback" in log.read_text()]
    return f"BUG: {wrong}" if wrong or cluster.cli("verify").returncode else "ok: the reference's bits"


play(scene, workers={f"m{i}": (1, 1) for i in range(4)}, top="memory_bytes = 2500000000")
