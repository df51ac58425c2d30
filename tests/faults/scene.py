"""One run on a small cluster, which a test leads by the hand from layer to layer.

A scene waits for events and never for a time, and ends by holding its whole record against the promises.
"""

import json
import os
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from tests.faults import record, witness
from tests.faults.caller import UNSETTLED
from tests.faults.check import breaches
from tests.faults.cluster import Cluster, loopback_hosts, wait_for
from tests.faults.jobs import Job
from tests.faults.promises.trial import Trial
from tests.faults.record import Line

JOB = Job("lab", qubits=24, layers=120, max_bond=16)  # It truncates hard, so one wrong bit soon shows.
WORKERS = ("m0", "m1", "m2", "m3")  # With even cuts, m0 has sites 0-5, m1 has 6-11, and so on.
PATIENT_S = 600.0  # A grace period that no test outlasts.
IMPATIENT_S = 4.0

Racks = dict[str, list[str]]


class Traps:
    """Steers the traps inside the cluster's processes. traps/sitecustomize.py explains them."""

    def __init__(self, folder: Path) -> None:
        folder.mkdir()
        self._folder = folder
        paths = [str(Path(__file__).parent / "traps"), *filter(None, [os.environ.get("PYTHONPATH")])]
        self.launcher = ["env", f"FAULT_TRAPS={folder}", f"PYTHONPATH={os.pathsep.join(paths)}"]

    def put(self, name: str, **value: Any) -> None:
        (self._folder / "draft").write_text(json.dumps(value))
        (self._folder / "draft").replace(self._folder / name)

    def remove(self, name: str) -> None:
        (self._folder / name).unlink(missing_ok=True)

    def arm(self, point: str, action: Any, where: str = "", once: bool = True) -> None:
        self.remove(f"{point}.sprung")
        self.put(point, action=action, where=where, once=once)

    def sprung(self, point: str) -> Line | None:
        """Who first sprang the trap at this point, and where. None if nobody has yet."""
        path = self._folder / f"{point}.sprung"
        first, ended, _ = path.read_text().partition("\n") if path.exists() else ("", "", "")
        return json.loads(first) if ended else None

    def wait(self, point: str) -> Line:
        return wait_for(f"the trap at {point}", lambda: self.sprung(point))


class Scene:
    def __init__(
        self, folder: Path, grace_s: float, coordinators: int, job: Job, racks: Racks | None = None
    ) -> None:
        self.traps, self.job, self.run = Traps(folder / "traps"), job, ""
        hosts = loopback_hosts([*(f"c{k}" for k in range(coordinators)), *WORKERS])
        self.cluster = Cluster(folder, hosts, grace_s, launcher=lambda _: self.traps.launcher, racks=racks)
        self.operator = self.cluster.operator()

    def begin(self) -> None:
        self.traps.put("hold", layer=0)
        self.cluster.start(*self.cluster.hosts)
        self.wait_for_machines()
        tuning = {"checkpoint_every_s": 0, "balance": False}
        self.run = self.settled(lambda: self.operator.submit("scene", self.job, **tuning))["run"]
        self.wait_for_status("the run to start", lambda status: len(status["nodes"]) == len(WORKERS))

    def settled(self, call: Callable[[], Line]) -> Any:
        """Repeat a call until a leader answers it, and return the answer."""
        line = wait_for("a leader", lambda: (line := call())["code"] not in UNSETTLED and line)
        assert 200 <= line["code"] < 300, line
        return line["body"]

    def wait_for_machines(self) -> None:
        def all_answer() -> bool:
            reachable_count = sum(each["reachable"] for each in self.settled(self.operator.machines))
            return reachable_count == len(self.cluster.hosts)

        wait_for("every machine to answer", all_answer)

    def status(self) -> Line:
        return self.settled(lambda: self.operator.status(self.run))

    def wait_for_status(self, what: str, holds: Callable[[Line], Any]) -> Line:
        def look() -> Line | None:
            status = self.status()
            assert status["state"] != "failed" and not status["set_aside"], status["reason"]
            return status if holds(status) else None

        return wait_for(what, look)

    def events(self, kind: str) -> list[Line]:
        history = self.settled(lambda: self.operator.history(self.run))
        return [each for each in history if each["event"] == kind]

    def wait_for_event(self, kind: str, holds: Callable[[Line], Any] = lambda _: True) -> Line:
        return wait_for(f"a {kind} event", lambda: next(filter(holds, self.events(kind)), None))

    def allow(self, layer: int) -> None:
        self.traps.put("hold", layer=layer)

    def save_at(self, layer: int) -> Line:
        """Let the run go as far as this layer, and return the checkpoint that it saves there."""
        self.allow(layer)
        return self.wait_for_event("checkpoint", lambda event: event["layer"] == layer)

    @contextmanager
    def damaging(self, *machines: str) -> Iterator[None]:
        """Own up to what is done to these disks."""
        began = time.time()
        yield
        self.cluster.record.add("fault", fault="damage", began=began, damages=machines)

    @contextmanager
    def without(self, *machines: str) -> Iterator[None]:
        """Switch these machines off for a while, and own up to it."""
        began = time.time()
        self.cluster.kill(*machines)
        yield
        self.cluster.start(*machines)
        self.cluster.record.add("fault", fault="outage", began=began, damages=[])

    def finish(self) -> Line:
        """Let the run end. Returns its result, which the checker will hold against the reference."""
        self.traps.remove("hold")
        self.wait_for_status("the run to end", lambda status: status["state"] == "done")
        self.events("done")
        return self.settled(lambda: self.operator.result(self.run))


@contextmanager
def scene(
    folder: Path,
    grace_s: float = PATIENT_S,
    coordinators: int = 1,
    job: Job = JOB,
    racks: Racks | None = None,
) -> Iterator[Scene]:
    stage, stop = Scene(folder, grace_s, coordinators, job, racks), threading.Event()
    cluster = stage.cluster
    roots = {machine: cluster.files(machine) for machine in cluster.hosts}
    watcher = threading.Thread(target=witness.watch, args=[folder / "record", roots, stop])
    watcher.start()
    try:
        stage.begin()
        yield stage
        stage.finish()
        cluster.wait_for_copies(2)
        cluster.record.add("saved", files=cluster.saved_files())
        crashes = cluster.crashes()
    finally:
        cluster.kill(*cluster.hosts)
        stop.set()
        watcher.join()
    found = crashes + breaches(Trial(record.read(folder / "record")))
    assert not found, "\n".join(found)
