"""races.py FOLDER SEED SECONDS [FAULT,FAULT|none]: clients race for the same jobs while the store is harmed.

Three clients of one owner give random commands about one key at once. `race_check.py` then looks for an order
of their calls that explains every answer.
"""

import json
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
import traceback
from contextlib import suppress
from pathlib import Path

import msgspec
import psutil
from common import Cluster, brick, go_private, head, sh, text, wait_for
from race_check import FORMS, words_of

from bondchain.client import Client
from bondchain.errors import BadInput, Unreachable
from bondchain.schemas.submission import Submission

# No thread or process can be started while the file `SICK`.barren exists.
BARREN = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static int is_barren(void) {
    char path[999];
    snprintf(path, sizeof path, "%s.barren", getenv("SICK") ?: "");
    return !access(path, F_OK);
}
int pthread_create(void *a, void *b, void *c, void *d) {
    int (*real)(void *, void *, void *, void *) = dlsym(RTLD_NEXT, "pthread_create");
    return is_barren() ? EAGAIN : real(a, b, c, d);
}
pid_t fork(void) {
    pid_t (*real)(void) = dlsym(RTLD_NEXT, "fork");
    return is_barren() ? errno = EAGAIN, -1 : real();
}
pid_t vfork(void) { return fork(); }
"""


class BarrenCluster(Cluster):
    def environment(self, name):
        own = super().environment(name)
        return own | {"LD_PRELOAD": f"{own['LD_PRELOAD']}:{self.folder}/barren.so"}


def write_circuits(folder):
    def bricks(seed, width, depth, angle):
        return text(brick(random.Random(seed), 0, width, depth, angle))

    shots = "".join(f"{bricks(k, 20, 4, 1.2)}measure q[{3 * k}] -> c[{k}];\n" for k in range(5))
    swept = re.sub(r"(rzz|rxx)\(.*\n", "", bricks(9, 16, 2, 1)).replace("rz(", "rz(t*")
    swept += "".join(f"cx q[{i}],q[{i + 1}];\n" for i in range(15))
    circuits = {
        "plain": head(80) + bricks(1, 80, 48, 0.5),
        "ladder": head(50) + bricks(2, 50, 80, 0.12),
        "climb": head(40) + bricks(3, 40, 56, 0.09),
        "shots": head(20) + "creg c[5];\n" + shots + bricks(7, 20, 2, 1.2),
        "list": head(60) + bricks(4, 60, 40, 0.5),
        "small": head(10) + bricks(5, 10, 16, 0.5),
        "sweep": 'OPENQASM 3;\ninclude "stdgates.inc";\ninput float t;\nqubit[16] q;\n' + swept * 12,
        "after plain": head(80) + bricks(6, 80, 16, 0.5),
        "after ladder": head(50) + bricks(8, 50, 16, 0.12),
    }
    for name, circuit in circuits.items():
        (folder / f"{name}.qasm").write_text(circuit)
    (folder / "points.txt").write_text("".join(f"{0.1 * at}\n" for at in range(1, 25)))


class Desk:
    """One owner, whose clients all work on one key at a time."""

    def __init__(self, c, name, note):
        self.c, self.name, self.note, self.kept = c, name, note, []
        self.urls, self.ca = (
            [f"https://{c.hosts[each]}:7401" for each in c.coordinators],
            c.folder / "keys/ca.crt",
        )
        self.token = Client(self.urls, c.token, 90, self.ca).create_token(name)
        self.clients = [Client(self.urls, self.token, 90, self.ca) for _ in range(3)]

    def call(self, op, do, **fields):
        began, answer, error = time.time(), None, ""
        try:
            answer = json.loads(msgspec.json.encode(do()))
        except (BadInput, Unreachable) as trouble:
            error = f"{type(trouble).__name__}: {trouble}"
        self.note(
            "call",
            op=op,
            began=began,
            answer=answer,
            error=error,
            **{"key": self.key, "job": self.job} | fields,
        )
        return answer

    def command(self, *words):
        where = {
            "BONDCHAIN_SERVER": ",".join(self.urls),
            "BONDCHAIN_TOKEN": self.token,
            "BONDCHAIN_CA": str(self.ca),
        }
        done = subprocess.run(
            ["bondchain", *words], capture_output=True, text=True, env=os.environ | where, cwd=self.c.folder
        )
        if done.returncode:
            raise (Unreachable if "cannot answer" in done.stderr else BadInput)(" ".join(done.stderr.split()))
        return done.stdout.split()[0]

    def submit(self, client, level):
        caps, tolerance = FORMS[self.job][level]
        body = {"key": self.key, "name": self.job, "truncation": {"max_bond": caps[-1]}}
        body["request"] = {"seed": 4} | ({"shots": 24} if self.job == "shots" else {"every_layers": 8})
        body |= {"keep_state": self.job != "shots", "tuning": {"checkpoint_every_s": 0.5}}
        if tolerance or caps[1:]:
            body["ladder"] = {"caps": caps, "tolerance": tolerance}

        def send():
            if self.job in ("list", "sweep"):
                return self.command("submit", *words_of(self.job, level), f"--key={self.key}")
            return client.submit(self.c.folder / f"{self.job}.qasm", msgspec.convert(body, Submission))

        self.run = self.call("submit", send, level=level) or self.run

    def do(self, client, op, run, priority=0):
        deeds = {
            "status": lambda: client.status(run),
            "suspend": lambda: client.change(run, suspended=True),
            "resume": lambda: client.change(run, suspended=False),
            "prioritise": lambda: client.change(run, priority=priority),
            "accept": lambda: client.change(run, accept_estimate=True),
            "cancel": lambda: client.cancel(run),
            "delete": lambda: client.delete(run),
            "result": lambda: client.result(run),
            "history": lambda: [json.loads(line) for line in client.history(run).splitlines()],
        }
        return self.call(op, deeds[op], run=run, priority=priority)

    def go_on(self, client, run):
        """The run may be extended or deleted at any moment of this."""
        words = "submit", f"after {self.job}.qasm", f"--after=run:{run}", "--seed=5"
        if heir := self.call("after", lambda: self.command(*words), run=run):
            self.heirs.append(heir)

    def race(self, client, rng, until):
        weights = {"status": 20, "result": 6, "prioritise": 10, "suspend": 1.5, "resume": 5, "submit": 3}
        weights |= {"cancel": 0.5, "delete": 1, "history": 1, "accept": self.job == "climb"}
        weights["after"] = 0.6 * (self.job in ("plain", "ladder"))
        while time.time() < until:
            time.sleep(rng.choice([0, 0.01, 0.2, 0.8]))
            (op,) = rng.choices(list(weights), list(weights.values()))
            if op == "submit" or not self.run:
                self.submit(client, rng.choice([0, *range(len(FORMS[self.job]))]))
            elif op == "after":
                self.go_on(client, self.run)
            else:
                self.do(client, op, self.run, rng.randrange(1, 1000))

    def see_through(self, run):
        client = self.clients[0]
        self.do(client, "resume", run)
        while (status := self.do(client, "status", run)) and (status["stale"] or not status["ended_at"]):
            time.sleep(1)
        self.do(client, "result", run), self.do(client, "history", run)

    def work(self, seed, over, guarded):
        rng = random.Random(f"{seed}{self.name}")
        while not over.is_set():
            self.key, self.run, self.heirs = f"{self.name}-{len(self.kept)}", None, []
            self.job, until = rng.choice([*FORMS, "ladder", "climb"]), time.time() + rng.uniform(8, 25)
            given = [(self.race, each, random.Random(rng.random()), until) for each in self.clients]
            racers = [threading.Thread(target=guarded, args=each) for each in given]
            [each.start() for each in racers], [each.join() for each in racers]
            self.see_through(self.run)
            for heir in self.heirs:
                self.call("heir", lambda heir=heir: self.clients[0].wait(heir), run=heir)
                self.clients[0].delete(heir)
            self.kept.append((self.key, self.job, self.run))

    def look_again(self):
        for self.key, self.job, run in self.kept:  # noqa: B020
            self.see_through(run)


def faults_of(c, rng, note):
    def last(*choices):
        time.sleep(rng.choice(choices or [0.5, 2, 4, 7, 12]))

    def order():
        """The coordinators, most often with the leader first."""
        names, leader = rng.sample(c.coordinators, len(c.coordinators)), c.leader()
        return sorted(names, key=lambda each: each != leader) if rng.random() < 0.6 else names

    def anyone():
        return rng.choice([order()[0], rng.choice(c.workers)])

    def etcd_of(name):
        return [each for each in c.processes(name) if each.name() == "etcd"]

    def isolate(name, only=""):
        rest = [each for each in rng.choice([c.hosts, c.coordinators]) if each != name] or c.workers
        mends = [
            c.cut(*way, only) for way in rng.sample([([name], rest), (rest, [name])], rng.choice([1, 2, 2]))
        ]
        return lambda: [mend() for mend in mends]

    def copy_disk(name):
        shutil.rmtree(c.folder / "old", ignore_errors=True)
        c.send(signal.SIGSTOP, name), sh(f"cp -a {c.disk(name)} {c.folder}/old"), c.send(signal.SIGCONT, name)

    def spoil_disk(name):
        """It is old or empty."""
        for path in c.disk(name).iterdir():
            shutil.rmtree(path)
        if rng.random() < 0.7:
            sh(f"cp -a {c.folder}/old/. {c.disk(name)}")

    def kill():
        c.kill(name := anyone()), last(), c.start(name)

    def pause():
        c.send(signal.SIGSTOP, name := anyone()), last(), c.send(signal.SIGCONT, name)

    def cut():
        mend = isolate(anyone())
        last(), mend()

    def lost_answers():
        """The leader does what it is asked, but its clients never hear of that."""
        answers = "tcp sport 7401 meta length > 70 numgen random mod 3 0"
        rule = f"type filter hook output priority 0; {answers} reject with tcp reset;"
        sh("nft -f -", name := c.leader(), f"table ip lost {{\nchain output {{ {rule} }}\n}}\n")
        last(2, 5), sh("nft delete table ip lost", name)

    def kill_etcd():
        [each.kill() for name in order()[: rng.choice([1, 1, 2, 3])] for each in etcd_of(name)]

    def pause_etcd():
        victims = etcd_of(order()[0])
        [each.suspend() for each in victims], last(), [each.resume() for each in victims]

    def bad_disk():
        copy_disk(name := anyone()), last(2, 6), c.kill(name), spoil_disk(name), c.start(name), last(12)

    def second_fault_in_rejoining():
        first, second, _ = order()
        copy_disk(first), last(1, 3), c.kill(first), last(0, 2)
        if rng.random() < 0.5:
            spoil_disk(first)
        c.start(first)
        wait_for(lambda: etcd_of(first), 15, 0.02), time.sleep(rng.uniform(0, 2))
        if rng.random() < 0.5:
            c.kill(second), last(4, 15), c.start(second)
        else:
            mend = isolate(second)
            last(4, 15), mend()
        last(8)

    def lagging_beside_bad_disk():
        """The newest writes are on two disks, of which one is spoilt, and the other comes last."""
        good, spoilt, lagging = order()
        copy_disk(spoilt)
        mend = isolate(lagging)
        last(5, 9), c.kill(good, spoilt, *[lagging] * rng.randrange(2)), spoil_disk(spoilt), mend()
        c.start(spoilt, lagging), last(6, 12), c.start(good), last(12)

    def everything():
        c.kill(*c.hosts)
        for name in rng.sample(list(c.hosts), len(c.hosts)):
            c.start(name), last(0, 0, 1)

    def notice():
        names = rng.sample(c.workers, rng.choice([1, 2, len(c.workers)])) + [order()[0]] * rng.randrange(2)
        began = time.time()
        [c.running[name].terminate() for name in names], [c.running[name].wait(100) for name in names]
        note("notice", who=names, took=time.time() - began)
        c.kill(*names), last(0.5, 3), c.start(*names)

    def drain_and_wipe():
        name, operator = (
            rng.choice(c.workers),
            Client(
                [f"https://{c.hosts[each]}:7401" for each in c.coordinators],
                c.token,
                90,
                c.folder / "keys/ca.crt",
            ),
        )
        operator.declare(name, "draining")
        if rng.random() < 0.5:
            c.kill(leader := c.leader()), c.start(leader)
        is_drained = wait_for(
            lambda: any(each.drained for each in operator.machines() if each.name == name), 60, 0.5
        )
        note("drain", who=name, is_drained=is_drained)
        if is_drained:
            c.kill(name), shutil.rmtree(c.disk(name) / "files"), c.format(name), c.start(name)
        operator.declare(name, "serving")

    def sick():
        mend = c.sicken(anyone(), rng.choice([-1, -2, -3, 700]))
        last(), mend()

    def full():
        mend = c.fill(anyone())
        last(), mend()

    def slow_link():
        sh(
            f"tc qdisc add dev eth0 root tbf rate {rng.choice([1, 8, 40])}mbit burst 32k latency 300ms",
            name := anyone(),
        )
        last(6, 15), sh("tc qdisc del dev eth0 root", name)

    def power_cut():
        """Only if it is asked for by name, as the disks are then images that lose what was not synced."""
        names = rng.choice([list(c.hosts), list(c.hosts), c.coordinators, c.workers, [anyone()]])
        c.power_cut(*names), last(0.5, 3), c.power_on(*names)

    def no_threads():
        (sign := c.folder / f"{(name := anyone())}.sick.barren").touch()
        if rng.random() < 0.6:
            rng.choice(psutil.Process(c.running[name].pid).children(recursive=True)).kill()
        last(4, 12), sign.unlink()

    of_the_store = [kill_etcd, pause_etcd, bad_disk, second_fault_in_rejoining, lagging_beside_bad_disk]
    of_the_store += [power_cut] * c.ext4
    return [
        *of_the_store,
        slow_link,
        kill,
        pause,
        cut,
        lost_answers,
        everything,
        notice,
        drain_and_wipe,
        sick,
        full,
        no_threads,
    ]


def campaign(folder, seed, seconds, only, coordinators=3, desk_type=Desk, faults_of=faults_of):
    folder.mkdir(parents=True)
    write_circuits(folder)
    out, lock, over = (folder / "record").open("a", buffering=1), threading.Lock(), threading.Event()
    workers, rng = {f"m{i}": (1, 1) for i in range(4)}, random.Random(seed)
    c = BarrenCluster(folder, workers, coordinators, ext4="power_cut" in only, disk_mb=1000)

    def note(kind, **fields):
        line = json.dumps({"kind": kind, "time": time.time(), **fields}) + "\n"
        with lock:
            out.write(line)

    def guarded(do, *arguments):
        try:
            with suppress(psutil.Error):
                do(*arguments)
        except Exception:
            note("harness", what=traceback.format_exc()[-600:])

    def is_whole():
        members = [each["store"] for each in c.get("/coordinators")]
        reached = sum(each["reachable"] for each in c.get("/machines"))
        return (coordinators == 1 or members == ["serving"] * coordinators) and reached == len(c.hosts)

    faults, due = [each for each in faults_of(c, rng, note) if not only or each.__name__ in only], []
    try:
        c.allow_sick_disks(), sh(f"cc -shared -fPIC -x c - -o {folder}/barren.so", text=BARREN), c.up()
        desks = [desk_type(c, f"u{i}", note) for i in range(4)]
        users = [
            threading.Thread(target=guarded, args=(each.work, seed, over, guarded), daemon=True)
            for each in desks
        ]
        [each.start() for each in (*users, threading.Timer(seconds, over.set))]
        while not over.wait(rng.uniform(2, 6)):
            if due := due or rng.sample(faults, len(faults)):
                fault, began = due.pop(), time.time()
                guarded(fault)
                ended, has_healed = time.time(), wait_for(is_whole, 60, 0.5)
                note("fault", fault=fault.__name__, began=began, ended=ended, has_healed=has_healed)
        wait_for(lambda: not any(each.is_alive() for each in users), 120)
        if not (stuck := sum(each.is_alive() for each in users)):
            [guarded(each.look_again) for each in desks]
        time.sleep(8)
        on_disks = sorted({path.parts[-3] for path in folder.glob("disks/*/files/r*/*/*")})
        verified = c.cli("verify")
        note("end", stuck=stuck, on_disks=on_disks, code=verified.returncode, said=verified.stdout[-600:])
    finally:
        c.down()


if __name__ == "__main__":
    go_private()
    campaign(
        Path(sys.argv[1]),
        int(sys.argv[2]),
        float(sys.argv[3]),
        ",".join(sys.argv[4:]).split(",") if sys.argv[4:] else [],
    )
    os._exit(0)
