"""Fill a real cluster with copies of one of its runs, far faster than they could be submitted.

The coordinators are frozen while we take their lease and commit the copies, so whoever leads next meets them
as after any failover. Each copy has a request and points of its own, on two machines, and the original's
history. They share its program, as the runs of a ladder of bond caps do.
"""

import io
import os
from collections.abc import Iterator, Mapping
from contextlib import closing, contextmanager, suppress
from itertools import cycle, islice
from pathlib import Path

import msgspec
import psutil
from msgspec.structs import replace

from bondchain.protocol.files import input_name
from bondchain.protocol.ledger import (
    Changes,
    Ledger,
    history_key,
    history_prefix,
    run_key,
    saved_key,
    timeline_key,
)
from bondchain.runtime.store.opening import open_store
from bondchain.runtime.store.store import Store, StoreError
from bondchain.schemas.shards import content_name, content_of
from tests.faults.cluster import Cluster, wait_for

OWNER_COUNT = 40
KEYS_PER_COMMIT = 5000
MOST_LINKS = 60_000  # To one file. ext4 allows 65,000.


@contextmanager
def as_leader(cluster: Cluster) -> Iterator[tuple[Store, int]]:
    """The store, and a term in it."""
    everything = (process for name in cluster.coordinators for process in cluster.processes(name))
    frozen = []
    for process in everything:
        with suppress(psutil.NoSuchProcess):  # Compilers come and go.
            if process.name() != "etcd":
                process.suspend()
                frozen.append(process)
    try:
        with closing(open_store(cluster.config)) as store:

            def lead() -> int | None:
                with suppress(StoreError):
                    return store.lead("filler")

            yield store, wait_for("the lease", lead)
    finally:
        for process in frozen:
            with suppress(psutil.NoSuchProcess):
                process.resume()


def add_copies(cluster: Cluster, counts: Mapping[str, int], event_count: int = 0) -> list[str]:
    """Make so many copies of each run, and return their ids. Those of an unfinished run start afresh.

    With `event_count`, the history of a finished run is drawn out to so many events.
    """
    with as_leader(cluster) as (store, term):
        ledger, made = Ledger(), list[str]()
        ledger.apply(store.read(Ledger.PREFIX))
        changes: Changes = {}
        for original in (name for name in counts if name in ledger.runs):
            copier = _Copier(cluster, store, ledger, original)
            if event_count:
                copier.draw_out_history(event_count)
            for _ in range(counts[original]):
                made.append(f"r{ledger.cluster.last_run + len(made) + 1}")
                changes |= copier.copy(made[-1])
                if len(changes) >= KEYS_PER_COMMIT:
                    store.commit(term, changes)
                    changes = {}
        store.commit(term, changes | ledger.cluster_with(last_run=ledger.cluster.last_run + len(made)))
    return made


class _Copier:
    def __init__(self, cluster: Cluster, store: Store, ledger: Ledger, original: str) -> None:
        self._cluster, self._run, self._saved = cluster, ledger.runs[original], ledger.saved[original]
        self._records = store.read(history_prefix(original)) | store.read(timeline_key(original))
        self._programs: dict[str, Path] = {}  # The first copy on each machine. The others are hard links.
        names = [*self._run.program_and_request, *(point.file for point in self._saved.points)]
        self._bytes = {
            name: (cluster.files(self._saved.copies[name][0]) / name).read_bytes() for name in names
        }

    def draw_out_history(self, event_count: int) -> None:
        """Repeat all but its first and last events, as if the run had been suspended again and again."""
        run = self._run
        first, *middle, last = (self._records[history_key(run.id, k + 1)] for k in range(run.event))
        events = [first, *islice(cycle(middle), event_count - 2), last]
        self._records |= {history_key(run.id, k + 1): event for k, event in enumerate(events)}
        self._run = replace(run, event=event_count, history_bytes=sum(map(len, events)))

    def copy(self, name: str) -> Changes:
        run, number, workers = self._run, int(name[1:]), self._cluster.workers
        holders = workers[number % len(workers)], workers[(number + 1) % len(workers)]
        request = self._vary(run.program_and_request[1], f"{name}/input", holders, seed=number)
        points = tuple(
            replace(point, file=self._vary(point.file, f"{name}/points", holders, kernel_cpu_s=number / 1e9))
            for point in (self._saved.points if run.phase == "done" else ())
        )
        files = [self._link_program(name, holders), request, *(point.file for point in points)]
        saved = replace(self._saved, manifests=(), points=points, copies=dict.fromkeys(files, holders))
        inputs = replace(run.spec.inputs, request=content_of(request))
        spec = replace(run.spec, owner=f"user{number % OWNER_COUNT}", key=name, name=name, inputs=inputs)
        if run.phase == "done":
            copy = replace(run, id=name, spec=spec)
            records = {key.replace(f"/{run.id}/", f"/{name}/"): value for key, value in self._records.items()}
        else:
            copy, records = type(run)(name, spec, run.submitted_at + number / 1e3, "active"), {}
        return records | {
            run_key(name): msgspec.msgpack.encode(copy),
            saved_key(name): msgspec.msgpack.encode(saved),
        }

    def _vary(self, original: str, folder: str, holders: tuple[str, ...], **fields: object) -> str:
        data = msgspec.msgpack.encode(msgspec.msgpack.decode(self._bytes[original]) | fields)
        name = f"{folder}/{content_name(io.BytesIO(data), Path(original).suffix)}"
        for machine in holders:
            (path := self._cluster.files(machine) / name).parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(data)
        return name

    def _link_program(self, run: str, holders: tuple[str, ...]) -> str:
        name = input_name(run, self._run.spec.inputs.program)
        for machine in holders:
            path = self._cluster.files(machine) / name
            first = self._programs.setdefault(machine, path)
            if first == path or first.stat().st_nlink >= MOST_LINKS:
                self._programs[machine] = path
                path.write_bytes(self._bytes[self._run.program_and_request[0]])
            else:
                os.link(first, path)
        return name
