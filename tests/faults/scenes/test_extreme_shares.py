"""Lies of a guest that keeps them up until the leader can have acted. test_extremes.py says what must hold.

Each report is sound but for one field, and the guest serves the files that it names. So a lie gets as far as
the other machines' disks and the store.
"""

import time
from concurrent.futures import ThreadPoolExecutor, wait

import msgspec
import pytest
from blake3 import blake3

from bondchain.config import keys
from bondchain.config.certificates import Holder, issue
from bondchain.readout.request import Request
from bondchain.results.members import Member, MemberList
from bondchain.runtime.net import copying
from bondchain.runtime.net.stream import StreamListener, Trust
from tests.circuit.programs import compiled_bytes
from tests.etcd_cluster import eventually
from tests.faults.harm.extremes import CANARY, LyingGuest, changed, variants
from tests.faults.scenes.test_extreme_uploads import MEASURED
from tests.faults.scenes.test_extremes import all_can_be_seen, unharmed_cluster
from tests.service.clusters import BELL, submission

SERVED = b"x"
CONTENT = f"{blake3(SERVED).hexdigest()}-{len(SERVED)}"
ROUNDS, ROUND_S = 6, 0.03  # For which a lie is kept up. A leader that is slower only sees less of it.


def serve(stream):
    while True:
        stream.receive(2**20)
        stream.send(SERVED)
        stream.send(b"")


class Participant:
    """A guest that has a run all to itself. Whenever that ends, its owner submits another."""

    def __init__(self, cluster, kind):
        authority = keys._credentials_in(cluster.config.keys_dir / keys.AUTHORITY)
        self._guest = LyingGuest(trust := Trust(issue(authority, Holder("guests", "guest"))))
        self._files = StreamListener(trust, "127.0.0.1", "127.0.0.1", 0)
        self._files.start({copying.SERVICE: serve})
        self._cluster, self._kind, leader = cluster, kind, cluster.config.coordinators[0]
        self.owner, self._address, self.run = cluster.user(), f"{leader.host}:{leader.port}", "r2"
        eventually(lambda: self.say({}) or self._guest.orders.file_orders)
        self._submit()
        eventually(self.takes_part)

    @property
    def plan(self):
        return self._guest.plans.get(self.run)

    def say(self, fields):
        """A report whose share of the run has nothing saved, but for these fields."""
        self.run = self._guest.full_id(self.run)
        report = self._guest.report(self.run)
        share = report["runs"][0] | {"points": [], "checkpoints": [], "batches": []} | fields
        identity = report["identity"] | {"files_address": self._files.address}
        shares = [share] if self.plan else []  # Or the leader would take it to have the plan already.
        self._guest.say(self._address, report | {"identity": identity, "runs": shares, "last_death": None})

    def takes_part(self):
        self.say({})
        if self.owner.client.status(self.run).ended_at:
            self._submit()
        return self.plan and any(each.run == self.run for each in self._guest.orders.assignments)

    def keep_up(self, honest_fields, place, value):
        eventually(self.takes_part)
        for _ in range(ROUNDS):
            self.say(changed(honest_fields(self), place, value))
            time.sleep(ROUND_S)
        all_can_be_seen(self._cluster, self.run)

    def _submit(self):
        """The guest goes on reporting meanwhile. If it is silent, the run goes to honest nodes."""
        request = Request(shots=4 if self._kind == "shots" else 0)
        program = compiled_bytes(MEASURED if self._kind == "shots" else BELL)
        form = {"submission": msgspec.json.encode(submission(request=request)), "circuit": program}
        if self._kind == "list":
            listed = MemberList(2 * (Member("a", len(program), 0),), (request,))
            form |= {"circuit": 2 * program, "members": msgspec.msgpack.encode(listed)}
        with ThreadPoolExecutor(1) as pool:
            submitted = pool.submit(self.owner.http.post, "/runs", files=form)
            while not wait([submitted], 0.05).done:
                self.say({})
        self.run = submitted.result().raise_for_status().json()["id"]


def point(guest):
    name = f"{guest.run}/points/{CONTENT}.{guest.plan.attempt}.point"
    return {"points": [{"layer": 1, "file": name, "final": True}]}


def batch(guest):
    return {"batches": [[[0, 2], f"{guest.run}/points/{CONTENT}.{guest.plan.attempt}.batch", 0]]}


def begun_batch(guest):
    serial = guest.plan.participants[LyingGuest.NAME].checkpoint_serial
    begun = [[0, 2], f"{guest.run}/begun-{serial}/{CONTENT}.begun", 1, 1]
    return {"checkpoint_serial": serial, "begun": [begun], "has_news_to_save": True, "unsaved_s": 100.0}


def progress(guest):
    awaited = [f"{guest.run}/begun-1/{CONTENT}.begun"]
    return {"gates_done": {0: 1}, "awaited_files": awaited, "missed": False, "empty": False}


def heavy_shot(guest):
    place = [guest.run, "member", 0, 0, 0, 0]
    return {"failure": {"kind": "too large", "text": "no", "places": [place], "needed_bytes": 1}}


@pytest.mark.parametrize(("kind", "fields"), [("plain", point), ("list", batch)])
def test_every_name_of_a_file(tmp_path, kind, fields):
    """No number is extreme here, so this shows a name that gets through even where those crash the leader."""
    with unharmed_cluster(tmp_path) as cluster:
        guest = Participant(cluster, kind)
        (circuit,) = cluster.folder.glob("machines/m0/r1-*/input/*.program")
        names = [
            f"../../{CANARY}",
            str(cluster.folder / CANARY),
            f"{circuit.parts[-3]}/input/{circuit.name}/",
        ]
        names += [f"{guest.run}/points/../../../../{CANARY}", f"../../canary/{CONTENT}.1.point"]
        for place in {place for place, value in variants(fields(guest)) if isinstance(value, str)}:
            for name in names:
                guest.keep_up(fields, place, name)
        assert [each.name for each in (cluster.folder / "canary").iterdir()] == [CANARY.partition("/")[2]]
        eventually(lambda: guest.say(fields(guest)) or guest.owner.client.status(guest.run).state == "done")


@pytest.mark.parametrize(
    ("kind", "fields", "event"),
    [
        ("list", batch, "batch"),
        ("list", begun_batch, "batch_begun"),
        ("list", progress, "submitted"),
        ("shots", heavy_shot, "member_started"),
    ],
)
def test_every_field_of_a_report_about_a_list(tmp_path, kind, fields, event):
    with unharmed_cluster(tmp_path) as cluster:
        guest = Participant(cluster, kind)
        # The honest fields are acted on, so those that differ in one value are looked at.
        history, told = guest.owner.client.history, f'"event":"{event}"'.encode()
        eventually(lambda: guest.say(fields(guest)) or told in history(guest.run))
        for place, value in variants(fields(guest), most_items=6):
            if kind == "shots":  # A shot that was set apart would keep the guest, which never runs it.
                guest.owner.client.cancel(guest.run)
            guest.keep_up(fields, place, value)
