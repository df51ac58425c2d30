"""backups.py FOLDER SEED ROUNDS: an older backup is restored, and people repeat what they had asked for.

In each round, owners submit, extend, follow and delete jobs, and the store is backed up in their midst. They
go on for a while, and then that backup is restored. Each owner now repeats, extends or deletes every job.
Half of the rounds end with the newer store put back. Machines are harmed throughout. An odd seed has SQLite.
Every result must have the reference's bits. `backups.py FOLDER` only checks the record.
"""

import json
import os
import random
import sys
import threading
import time
import traceback
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import race_check
import races
from common import go_private
from eras import back_up, restore
from race_check import FORMS, differences, reference, words_of

PATIENCE_S = 120


class Owner(races.Desk):
    """It has one job, and perhaps a stage that goes on from it."""

    def begin(self, job, rng):
        self.job, self.rng, self.level, self.client = job, rng, 0, self.clients[0]
        self.ids, self.stage_level, self.confirmed = {}, None, {}

    def ask(self, op, part, do, **fields):
        self.key = f"{self.name}-{part}"
        level = self.stage_level if part == "stage" else self.level
        return self.call(op, do, **{"part": part, "run": self.ids.get(part), "level": level} | fields)

    def send(self, part):
        words = words_of(self.job, self.level) + ["--keep-state"] * (self.job in ("plain", "ladder", "climb"))
        if part == "stage":
            words = [f"after {self.job}.qasm", f"--after=run:{self.source}", "--seed=5"]
        run = self.ask("submit", part, lambda: self.command("submit", *words, f"--key={self.name}-{part}"))
        self.ids |= {part: run} if run else {}
        return run

    def finish(self, part):
        """Only a status that advises `--recompute` for some seconds gets that."""
        run, deadline, advised = self.ids[part], time.time() + PATIENCE_S, 0
        while (status := self.ask("status", part, lambda: self.client.status(run, 2))) is not None:
            if status["ended_at"] and not status["stale"]:
                break
            advised = (advised + 1) * ("--recompute" in status["reason"])
            if advised > 3:
                self.ask("recompute", part, lambda: self.command("resume", run, "--recompute"))
            if time.time() > deadline:
                self.note("stuck", key=self.key, job=self.job, status=status)
                return
        if status and part == "stage" and self.job == "ladder":  # It may be new, and follow a longer ladder.
            self.stage_level = FORMS["ladder"].index((status["ladder"]["caps"], None))
        if self.ask("result", part, lambda: self.client.result(run)):
            self.confirmed[part] = run, self.stage_level if part == "stage" else self.level

    def remove(self, part):
        if run := self.ids.get(part):
            if (self.ask("status", part, lambda: self.client.status(run)) or {}).get("state") != "done":
                self.ask("cancel", part, lambda: self.client.cancel(run))
            self.ask("delete", part, lambda: self.client.delete(run))
            self.confirmed.pop(part, None)

    def follow(self):
        if self.job in ("plain", "ladder") and "main" in self.confirmed and "stage" not in self.ids:
            self.source, self.stage_level = self.confirmed["main"]
            self.send("stage") and self.finish("stage")

    def extend(self):
        self.level = min(self.level + 1, len(FORMS[self.job]) - 1)
        self.confirmed.pop("main", None)
        self.send("main") and self.finish("main")

    def extend_and_cancel(self):
        """Whatever form the job then has, its result must be that form's."""
        self.level = len(FORMS[self.job]) - 1
        if run := self.send("main"):
            time.sleep(self.rng.choice([0, 0.5, 2]))
            self.ask("cancel", "main", lambda: self.client.cancel(run))
            status = self.ask("status", "main", lambda: self.client.status(run))
            if status["state"] == "cancelled":
                self.remove("main")
                return
            self.level = FORMS[self.job].index((status["ladder"]["caps"], status["ladder"].get("tolerance")))
            self.finish("main")

    def early(self):
        time.sleep(self.rng.uniform(0, 10))
        self.send("main") and self.finish("main")
        self.rng.choice([self.follow, self.follow, self.extend])()

    def late(self):
        for _ in range(2):
            deeds = [self.follow, lambda: self.remove("main"), lambda: self.remove("stage")]
            self.rng.choice(deeds + [self.extend] * ("main" in self.confirmed))()

    def repeat(self):
        self.newer, self.confirmed, before = self.confirmed, {}, dict(self.ids)
        if self.rng.random() < 0.15:
            self.remove("main")
        if FORMS[self.job][1:] and self.rng.random() < 0.6:
            self.rng.choice([self.extend, self.extend_and_cancel])()
        else:
            self.send("main") and self.finish("main")
        if "stage" in before:
            if (self.source, self.stage_level) != self.confirmed.get("main") and self.rng.random() < 0.3:
                self.remove("stage"), self.ids.pop("stage"), self.follow()
            else:
                self.send("stage") and self.finish("stage")

    def look_back(self):
        for part, (run, level) in self.newer.items():
            self.ask("result", part, lambda run=run: self.client.result(run), run=run, level=level)


def campaign(folder, seed, rounds):
    folder.mkdir(parents=True)
    races.write_circuits(folder)
    out, lock, rng = (folder / "record").open("a", buffering=1), threading.Lock(), random.Random(seed)
    c, era = (
        races.Cluster(folder, {f"m{i}": (1, 1) for i in range(3)}, 1 if seed % 2 else 3, disk_mb=1000),
        "",
    )

    def note(kind, **fields):
        with lock:
            out.write(json.dumps({"kind": kind, "time": time.time(), "era": era, **fields}) + "\n")

    def guarded(do):
        try:
            do()
        except Exception:
            note("harness", what=traceback.format_exc()[-800:])

    def together(deed, meanwhile=lambda: None):
        with ThreadPoolExecutor(len(owners)) as pool:
            busy = [pool.submit(guarded, getattr(each, deed)) for each in owners]
            meanwhile()
            for fault in rng.sample(faults, 2 * (deed != "look_back")):
                if not all(each.done() for each in busy):
                    guarded(fault), note("fault", fault=fault.__name__), time.sleep(4)

    def swap(path):
        c.kill(*c.workers)
        newer = back_up(c, "newer")
        restore(c, path), c.up(), note("fault", fault="restore")
        return newer

    usual = "kill", "pause", "cut", "notice", "sick", "full", "everything"
    faults = [each for each in races.faults_of(c, rng, note) if each.__name__ in usual]
    try:
        c.allow_sick_disks(), c.up()
        for number in range(rounds):
            jobs = ["plain", "plain", "ladder", "ladder", "ladder", "climb", *rng.sample(list(FORMS)[3:], 2)]
            owners, older, era = [Owner(c, f"u{number}x{at}", note) for at in range(len(jobs))], [], "early"
            [each.begin(job, random.Random(rng.random())) for each, job in zip(owners, jobs, strict=True)]

            def midway(older=older):
                time.sleep(rng.uniform(10, 35)), older.append(back_up(c, "older"))

            if rng.random() < 0.5:
                together("early", midway)
            else:
                together("early"), older.append(back_up(c, "older"))
            era = "late"
            together("late")
            newer, era = swap(older[0]), "restored"
            together("repeat")
            if rng.random() < 0.5:
                swap(newer)
                era = "undone"
                together("look_back")
    finally:
        c.down()


def breaches(folder, counts):
    race_check.FOLDER, race_check.REFERENCES = folder, folder.parent / "references"
    race_check.REFERENCES.mkdir(exist_ok=True)
    for line in map(json.loads, (folder / "record").open()):
        kind, op, error = line["kind"], line.get("op"), line.get("error")
        counts[f"{line['era']} {line.get('fault', op) or kind}{' refused' * bool(error)}"] += 1
        who = [line.get(key) for key in ("era", "key", "job", "run", "level", "op")]
        if kind in ("harness", "stuck"):
            yield f"{who} {line.get('status', {}).get('reason') or line}"
        elif error and op in ("submit", "result", "recompute"):
            yield f"To be judged by hand: {who} {error}"
        elif op == "result":
            right = reference(line["job"], line["level"], "bars", line["part"] == "stage")
            if wrong := differences(line["answer"], right):
                yield f"P13 {who}: the result differs in {sorted(wrong)[:8]}"
    for log in folder.glob("*.log"):
        lines = log.read_text(errors="replace").splitlines()
        yield from (f"P45 {log.name}: {each[-400:]}" for each in lines if "Traceback" in each)


if __name__ == "__main__":
    if sys.argv[2:]:
        go_private()
        campaign(Path(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3]))
    tally = Counter()
    found = [each[:900] for each in breaches(Path(sys.argv[1]).absolute(), tally)]
    print(*found, dict(sorted(tally.items())), sep="\n", flush=True)
    os._exit(bool(found))
