"""eras.py FOLDER SEED SECONDS [FAULT,FAULT]: the clients of races.py, under the operator's larger steps.

These are restores that must lose nothing, restores that are undone, drains of coordinators, a wrong
`machine gone` and revocations. An odd seed has SQLite, and an even one etcd.
`race_check.py` checks the record.
"""

import os
import shutil
import signal
import sys
import threading
import time
from contextlib import contextmanager
from pathlib import Path

import races
from common import go_private, need, sh, wait_for

from bondchain.client import Client

GATE, UNDER_WAY = threading.Lock(), set()


class Desk(races.Desk):
    """Its calls wait while the store is being swapped, as the guide asks."""

    def call(self, op, do, **fields):
        with admitted():
            return super().call(op, do, **fields)

    def go_on(self, client, run):
        """No call about such a job may pass the gate, so it is seen through at once."""

        def has_ended(heir):
            with admitted():
                return client.status(heir).ended_at

        super().go_on(client, run)
        while self.heirs and (heir := self.heirs.pop()):
            wait_for(lambda heir=heir: has_ended(heir), 300, 1)
            self.call("heir", lambda heir=heir: client.result(heir), run=heir)


@contextmanager
def admitted():
    with GATE:
        UNDER_WAY.add(threading.get_ident())
    try:
        yield
    finally:
        UNDER_WAY.discard(threading.get_ident())


@contextmanager
def no_calls():
    with GATE:
        need(wait_for(lambda: not UNDER_WAY, 100), "a call does not end")
        yield


def operator_of(c):
    return Client(
        [f"https://{c.hosts[each]}:7401" for each in c.coordinators], c.token, 90, c.folder / "keys/ca.crt"
    )


def back_up(c, name):
    path = c.folder / f"{name}-{time.time_ns()}.backup"
    c.leader(), sh(f"bondchain store backup {path} --config={c.config}", "c0")
    return path


def restore(c, path):
    c.kill(*c.coordinators)
    for name in c.coordinators:
        [shutil.rmtree(each) for each in c.disk(name).glob("store/aside-*")]  # They would fill the disk.
        sh(f"bondchain store restore {path} --keep-tokens --name={name} --config={c.config}", name)


def swap_back(c):
    c.kill(*c.coordinators)
    for name in c.coordinators:
        (aside,) = (folder := c.disk(name) / "store").glob("aside-*")
        for path in [*folder.glob("etcd"), *folder.glob("store.sqlite*"), *folder.glob("seed-salt")]:
            shutil.rmtree(path) if path.is_dir() else path.unlink()
        for path in list(aside.iterdir()):
            path.rename(folder / path.name)
        aside.rmdir()


def faults_of(c, rng, note):
    def last():
        time.sleep(rng.choice([1, 4, 8, 12]))

    def machine(name):
        return next(each for each in operator_of(c).machines() if each.name == name)

    def restore_newest():
        with no_calls():
            c.kill(*c.workers), restore(c, back_up(c, "newest")), c.up()

    def restore_and_undo():
        """By another restore, or by hand. One machine sleeps through that, and is restarted later."""
        older = back_up(c, "older")
        last()
        with no_calls():
            c.kill(*c.workers)
            newer, sleeper = back_up(c, "newer"), rng.choice(c.workers)
            restore(c, older), c.up(), last()
            c.send(signal.SIGSTOP, sleeper), c.kill(*set(c.workers) - {sleeper})
            swap_back(c) if (by_hand := rng.random() < 0.6) else restore(c, newer)
            c.start(*c.hosts), c.send(signal.SIGCONT, sleeper), c.leader()
        note("undone", by_hand=by_hand, sleeper=sleeper)
        time.sleep(10), c.kill(sleeper), c.start(sleeper)

    def drain_coordinators():
        """All are drained at once, and every disk that says DRAINED is wiped, with its part of the store."""
        names = rng.sample(c.coordinators, rng.randrange(len(c.coordinators)) + 1)
        [operator_of(c).declare(name, "draining") for name in names]
        if rng.random() < 0.5:
            time.sleep(rng.uniform(0, 3)), c.kill(leader := c.leader()), c.start(leader)
        wait_for(lambda: all(each.drained or each.why_not_drained for each in map(machine, names)), 60, 0.5)
        wiped = [name for name in names if any(c.disk(name).rglob("DRAINED"))]
        note("drained", who=names, wiped=wiped, why=[machine(name).why_not_drained for name in names])
        c.kill(*wiped) if wiped else None
        [shutil.rmtree(path) for name in wiped for path in list(c.disk(name).iterdir())]
        c.format(*wiped), c.start(*wiped), time.sleep(5 * len(wiped))
        wait_for(lambda: not wiped or {each["store"] for each in c.get("/coordinators")} == {"serving"}, 60)
        [operator_of(c).declare(name, "serving") for name in names]

    def wrongly_gone():
        c.send(signal.SIGSTOP, name := rng.choice(c.workers))
        time.sleep(4), operator_of(c).declare(name, "gone"), last()
        c.send(signal.SIGCONT, name), last(), operator_of(c).declare(name, "serving")

    def revoke_machine():
        operator_of(c).declare(name := rng.choice(c.workers), "revoked"), last()
        operator_of(c).declare(name, "serving")

    own = [restore_newest, restore_and_undo, drain_coordinators, wrongly_gone, revoke_machine]
    usual = "kill", "pause", "cut", "lost_answers", "notice", "drain_and_wipe", "sick", "full"
    return own * 2 + [each for each in races.faults_of(c, rng, note) if each.__name__ in usual]


if __name__ == "__main__":
    go_private()
    folder, seed, only = Path(sys.argv[1]), int(sys.argv[2]), ",".join(sys.argv[4:])
    races.campaign(
        folder,
        seed,
        float(sys.argv[3]),
        only.split(",") if only else [],
        1 if seed % 2 else 3,
        Desk,
        faults_of,
    )
    os._exit(0)
