"""A cluster that has been in use for long: many finished runs, made as copies of one that really ran."""

import msgspec
from msgspec.structs import replace

from bondchain.protocol.ledger import run_key, saved_key
from tests.simulation.harness.volume import Inode

KEPT_RUN_COUNT = 700  # Each has three files or more, on two machines.


def fail_over_with_kept_runs(cluster, original, count=KEPT_RUN_COUNT):
    """Put copies of a finished run into the store and onto the disks, and kill whoever leads."""
    observer, store = cluster.observer, cluster.store
    ledger, keys = observer.ledger, {}
    run, saved, last = ledger.runs[original], ledger.saved[original], ledger.cluster.last_run
    for name in (f"r{number}" for number in range(last + 1, last + count + 1)):
        moved = {file: name + file.removeprefix(original) for file in saved.copies}
        points = _moved_points(saved.points, moved)
        rungs = tuple(replace(rung, points=_moved_points(rung.points, moved)) for rung in saved.rungs)
        copies = {
            moved[file]: machines for file, machines in saved.copies.items() if "checkpoint" not in file
        }
        spec = replace(run.spec, key=f"copy {name}", keep_state=False)
        keys[run_key(name)] = msgspec.msgpack.encode(replace(run, id=name, spec=spec, event=0, forgotten=0))
        keys[saved_key(name)] = msgspec.msgpack.encode(
            replace(saved, manifests=(), points=points, rungs=rungs, copies=copies)
        )
        observer.workloads[spec.key] = observer.workloads[run.spec.key]
        for file, machines in copies.items():
            for volume in (cluster.machines[machine].volume for machine in machines):
                inode = Inode(cluster.written[file.rpartition("/")[2]], synced=True)
                volume.entries[file] = volume.synced_entries[file] = inode
    keys |= ledger.cluster_with(last_run=last + count)
    ledger.apply(keys)
    store.keys = store.keys | keys
    store.term += 1  # No commit that was drafted without these runs may get through.
    for process in cluster.living():
        if getattr(process.core, "term", None) or getattr(process, "_store_calls", None):
            cluster.crash(process)


def _moved_points(points, moved):
    return tuple(replace(point, file=moved[point.file]) for point in points)
