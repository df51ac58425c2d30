"""The people who use the cluster while it is harmed. Each has a thread, a token and a seed of their own."""

import itertools
import json
import threading
import time
import traceback
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import replace
from functools import partial
from pathlib import Path
from random import Random

from tests.audit.caller import Caller, GaveUp
from tests.audit.cluster import COORDINATORS, Cluster
from tests.audit.jobs import Job
from tests.audit.quorum import QuorumWatch

ENDED = "done", "failed", "cancelled"
POLL_S, LONGEST_RUN_S = 0.3, 400
TUNINGS = [
    {},
    {"checkpoint_every_s": 0.3},
    {"checkpoint_every_s": 1},
    {"max_unsaved_s": 1, "run_ahead_layers": 16},
]
# These have researchers or faults of their own.
SET_APART = "tiny", "marathon", "long shots", "long sweep", "exact series", "long series", "long gates"
SET_APART += "bequest", "bra", "kept bra", "spread gates", "dense spread gates", "contested"
NEVER_YIELD = "fay", "hal", "vic"  # Their runs go on in a lull.
READINGS = ["threshold", "threshold by blocks", "threshold, traversed", "local series", "traversed series"]
HAMILTONIANS = ["evolution", "evolution with bars", "evolution to a tolerance", "ground state"]
IN_BATCHES = [
    "list",
    "list with large",
    "sweep",
    "sweep with bars",
    "noisy shots",
    "large shots",
    "list of shots",
    "shared shots",
]


class Load:
    def __init__(self, cluster: Cluster, catalogue: dict[str, Job], seed: int) -> None:
        self.cluster, self.catalogue, self._seed = cluster, catalogue, seed
        self.jobs: dict[str, Job] = {}  # All that were submitted.
        self.kept: dict[str, str] = {}  # Each run that has not been deleted, and the name of its job.
        self.revive: dict[str, Callable[[], object]] = {}  # For each run, how to submit it again.
        self.is_lull = False
        self.enough, self._threads, self.numbers = (
            threading.Event(),
            list[threading.Thread](),
            itertools.count(),
        )

    def operator(self) -> Caller:
        return Caller(self.cluster, "operator", self.cluster.token)

    def researcher(self, name: str) -> "Researcher":
        return Researcher(self, self.operator().create_token(name), Random(f"{self._seed} {name}"))

    def own_copy(self, kind: str) -> Job:
        """Of a job with one circuit. Its program has bytes that no other run has, so none can stand in."""
        job, number = self.catalogue[kind], next(self.numbers)
        path = job.circuits[0].with_name(f"own-{number}.txt")
        path.write_text(job.circuits[0].read_text().replace("rz(0.3)", f"rz({0.3 + number * 1e-6})"))
        return replace(job, name=f"{kind} {number}", circuits=(path,), extensions=())

    def start(self) -> None:
        others = *IN_BATCHES, *SET_APART, *READINGS, *HAMILTONIANS
        chains = [kind for kind in self.catalogue if kind not in others]
        for name, kinds in {
            "ada": chains,
            "bo": chains,
            "cy": chains,
            "di": IN_BATCHES,
            "ed": IN_BATCHES,
            "jo": READINGS,
            "kit": HAMILTONIANS,
        }.items():
            self._keep_doing(self.researcher(name).works_through(kinds))
        self._keep_doing(self.researcher("hal").works_through(["bequest"]))
        self._keep_doing(self.researcher("ida").works_through(["bra", "kept bra"]))
        self._keep_doing(self.researcher("fay").fidget)
        self._keep_doing(self.researcher("gus").marathon)
        self._keep_doing(self._let_a_guest_in_and_out)
        self._keep_doing(partial(self._look_around, self.operator(), Random(self._seed)))
        self._keep_doing(QuorumWatch(self.cluster).look)

    @contextmanager
    def lull(self) -> Iterator[None]:
        """Meanwhile most researchers suspend their runs, which leaves some nodes idle."""
        self.is_lull = True
        try:
            yield
        finally:
            self.is_lull = False

    @contextmanager
    def rush(self) -> Iterator[None]:
        """Within a lull, everybody resumes for a while, which fills the cluster."""
        self.is_lull = False
        try:
            yield
        finally:
            self.is_lull = True

    def stop(self) -> None:
        self.enough.set()
        for thread in self._threads:
            thread.join()

    def _keep_doing(self, deed: Callable[[], None]) -> None:
        def repeat() -> None:
            while not self.enough.is_set():
                try:
                    deed()
                except GaveUp as error:
                    self.cluster.record.add("trouble", what=str(error))
                except Exception:
                    self.cluster.record.add(
                        "trouble", what=f"the audit itself failed: {traceback.format_exc()}"
                    )
                    return

        self._threads.append(thread := threading.Thread(target=repeat, daemon=True))
        thread.start()

    def _let_a_guest_in_and_out(self) -> None:
        """The guest also tries other people's runs, and tries every coordinator once the token is revoked."""
        guest = (operator := self.operator()).create_token(f"guest{next(self.numbers)}")
        guest.insist("me", "GET", "/me")
        for run in list(self.kept)[-1:]:
            guest.ask(Random().choice(["status", "history", "result", "cancel", "delete"]), run)
        for run in [run for run, job in list(self.kept.items()) if self.jobs[job].keeps_state][-1:]:
            (_, settings), *parts = self.catalogue["tiny"].form("theft", "theft", {})
            settings = json.dumps(json.loads(settings) | {Random().choice(["start_from", "bra_from"]): run})
            guest.insist(
                "use a kept state", "POST", "/runs", [("submission", settings.encode()), *parts], run=run
            )
            tail = Random().choice(["survey", "state", "state/0"])
            guest.insist("use a kept state", "GET", f"/runs/{run}/{tail}", run=run)
        time.sleep(0.5)
        operator.revoke(guest.who)
        self.try_every_door(guest)

    def _look_around(self, operator: Caller, rng: Random) -> None:
        """As a dashboard does. Whatever state a run is in, no call about it may crash its handler."""
        newest = max((int(run[1:].partition("-")[0]) for run in list(self.kept)), default=1)
        run = f"r{max(1, newest + rng.randrange(-8, 2))}"
        tails = ["/result?partial=true"] * 4 + ["/result", "/observables", "/state", "/state/0"]
        tails += [f"{tail}?stale=true" for tail in ("", "/history", "/timeline", "/events")]
        paths = [
            *(f"/runs/{run}{tail}" for tail in tails),
            "/runs",
            "/queue",
            "/metrics",
            "/machines?stale=true",
        ]
        server = operator.leader() if rng.random() < 0.8 else rng.choice(COORDINATORS)
        operator.once(server, "look", "GET", path := rng.choice(paths), url=path)
        time.sleep(0.1)

    def fetch_state(self, caller: Caller, run: str, job: str) -> Path | None:
        folder = self.cluster.folder / "states" / f"{run}-{next(self.numbers)}"
        folder.parent.mkdir(exist_ok=True)
        if (
            caller.command("save state", "result", run, "--wait", f"--save-state={folder}", run=run)["code"]
            != 200
        ):
            return None
        self.cluster.record.add("state", run=run, job=job, digest=self.jobs[job].digest_of_state(folder))
        return folder

    def try_every_door(self, revoked: Caller) -> None:
        for server in COORDINATORS:
            revoked.once(server, "peek", "GET", "/machines?stale=true")


class Researcher:
    def __init__(self, load: Load, caller: Caller, rng: Random) -> None:
        self._load, self.caller, self._rng = load, caller, rng
        self._free_keys: list[str] = []  # Those of deleted runs.

    def works_through(self, kinds: list[str]) -> Callable[[], None]:
        turns = itertools.cycle(self._rng.sample(kinds, len(kinds)))
        return lambda: self.study(self._load.catalogue[next(turns)])

    def plan(self, job: Job, tuning: dict | None = None) -> Callable[..., str | None]:
        """One submission, which may be sent again and again, as it is or with another job."""
        name, rng = f"{self.caller.who}-{next(self._load.numbers)}", self._rng
        key = self._free_keys.pop() if self._free_keys and rng.random() < 0.5 else name
        by_command = bool(job.verb) or (tuning is None and rng.random() < 0.2)
        tuning = rng.choice(TUNINGS) if tuning is None else tuning

        def submit(job: Job = job, intent: str = "same") -> str | None:
            about = {"key": key, "name": name, "job": job.name, "intent": intent}
            about |= {"keeps_state": job.keeps_state, "kept_by": job.kept_by}
            about["tuning"] = {"checkpoint_every_s": 0.5} if by_command else tuning
            self._load.jobs[job.name] = job
            if by_command:
                words = [f"--key={key}", "--checkpoint-every=0.5", *["--keep-state"] * job.keeps_state]
                call = self.caller.command("submit", *job.words_to_submit(name), *words, **about)
            else:
                call = self.caller.insist("submit", "POST", "/runs", job.form(key, name, tuning), **about)
            if call["code"] == 200 and intent != "other":
                self._load.kept[call["body"]["run"]] = job.name
                self._load.revive[call["body"]["run"]] = partial(revive, call["body"]["run"], job)
                return call["body"]["run"]
            return None

        def revive(run: str, job: Job) -> None:
            """If an heir has lost every copy of a state whose run is deleted, nobody can send that again."""
            if not submit(job) and job.kept_by:
                self.caller.ask("cancel", run)

        submit.key = key
        return submit

    def study(self, job: Job, once_confirmed: Callable[[], None] = lambda: None) -> None:
        rng, submit = self._rng, self.plan(job)
        if not (run := submit(intent="new")):
            return
        once_confirmed()
        whims = [
            self._suspend_for_a_while,
            lambda run: submit(job),
            lambda run: self.caller.ask("prioritise", run),
        ]
        whims += [lambda run: submit(replace(job, name="other", cutoff=1e-9, has_reference=False), "other")]
        whims = rng.sample(whims, rng.randrange(3)) + [lambda run: self.caller.ask("cancel", run)] * (
            rng.random() < 0.1
        )
        extension = rng.choice(job.extensions) if job.extensions and rng.random() < 0.7 else None
        if extension and rng.random() < 0.5:  # While it runs.
            time.sleep(2 * rng.random())
            job, extension = extension if submit(extension, "extend") else job, None
        state = self.follow(run, job, whims)
        if state == "done" and extension:
            self.caller.ask("result", run, job=job.name)
            job = extension if submit(extension, "extend") else job
            state = self.follow(run, job, [])
        sequel = self.collect(run, job) if state == "done" else None
        self.caller.ask("history", run)
        if state == "done" and rng.random() < 0.2:
            submit(job)
        if sequel and sequel.kept_by:
            self.study(sequel, partial(self._delete, run, submit.key))
            return
        if state in ENDED and rng.random() < 0.6:
            self._delete(run, submit.key)
        if sequel:
            self.study(sequel)

    def follow(self, run: str, job: Job, whims: list[Callable[[str], object]]) -> str:
        rng, caller, deadline_s = self._rng, self.caller, time.monotonic() + LONGEST_RUN_S
        while (status := caller.ask("status", run))["code"] == 200:
            if "submit it again" in status["body"]["reason"] and time.monotonic() < deadline_s:
                self._load.revive[run]()
            elif status["body"]["state"] in ENDED:
                break
            if time.monotonic() > deadline_s and job.name != "marathon":
                caller.ask("history", run)
                raise GaveUp(
                    f"{run} ({job.name}) has not ended in {LONGEST_RUN_S} s: {status['body']['reason']}"
                )
            if self._load.is_lull and caller.who not in NEVER_YIELD:
                deadline_s += self._sit_out_the_lull(run)
            if "suspended on request" in status["body"]["reason"]:  # A call that had got no answer came late.
                caller.ask("resume", run)
            if job.name == "marathon" and self._load.enough.is_set():
                caller.ask("cancel", run)
            if (luck := rng.random()) < 0.25:
                caller.once(
                    caller.server, "partial", "GET", f"/runs/{run}/result?partial=true", run=run, job=job.name
                )
            elif luck < 0.3:
                caller.ask("history", run)
            elif luck < 0.35:
                caller.once(rng.choice(COORDINATORS), "status", "GET", f"/runs/{run}?stale=true", run=run)
            elif luck < 0.55 and whims:
                whims.pop(0)(run)
            time.sleep(POLL_S)
        return status["body"]["state"] if status["code"] == 200 else "unknown"

    def collect(self, run: str, job: Job) -> Job | None:
        """Fetch the result, and any state. Returns the job that goes on from that."""
        while (call := self.caller.ask("result", run, job=job.name))["code"] == 409:  # It is computed again.
            time.sleep(1)
            if self.follow(run, job, []) != "done":
                return None
        folder = job.keeps_state and self._load.fetch_state(self.caller, run, job.name)
        if folder and job.heirs:
            heir = replace(self._rng.choice(job.heirs), start=folder, kept_by=run)
            (folder / "result.json").write_text(json.dumps(call["body"]))
            return replace(heir, after=folder / "result.json") if heir.name == "more steps" else heir
        return replace(self._rng.choice(job.sequels), start=folder) if folder and job.sequels else None

    def see_through(self, run: str, job: Job) -> None:
        if self.follow(run, job, []) == "done":
            self.collect(run, job)
        self.caller.ask("history", run)

    def _suspend_for_a_while(self, run: str) -> None:
        if self.caller.ask("suspend", run)["code"] < 300:
            for _ in range(self._rng.randrange(1, 12)):
                self.caller.ask("status", run)
                time.sleep(POLL_S)
        self.caller.ask("resume", run)

    def _sit_out_the_lull(self, run: str) -> float:
        """Returns for how many seconds the run was suspended."""
        began_s = time.monotonic()
        if self.caller.ask("suspend", run)["code"] < 300:
            while self._load.is_lull:
                self.caller.ask("status", run)
                time.sleep(1)
            self.caller.ask("resume", run)
        return time.monotonic() - began_s

    def _delete(self, run: str, key: str) -> None:
        if self.caller.ask("delete", run)["code"] != 409:
            self._load.kept.pop(run)
            self.caller.ask("status", run)
            self._free_keys.append(key)

    def fidget(self) -> None:
        """Submissions, cancellations and deletions in quick succession, so that faults can meet them."""
        job = self._load.catalogue[self._rng.choice(["tiny", "tiny", "plain"])]
        submit = self.plan(job, {})
        if run := submit(intent="new"):
            if job.name != "tiny" or self._rng.random() < 0.5:
                self.caller.ask("cancel", run)
            if self.follow(run, job, []) == "done":
                self.collect(run, job)
            self.caller.ask("history", run)
            self._delete(run, submit.key)
        time.sleep(0.3)

    def marathon(self) -> None:
        """One run with the default bound on unsaved work, which lasts through all faults."""
        job = self._load.catalogue["marathon"]
        if run := self.plan(job, {})(intent="new"):
            self.follow(run, job, [])
            self.caller.ask("history", run)
