"""A cluster that has been in use for long: many finished runs, made as copies of one that really ran."""

import msgspec
from msgspec.structs import replace

from bondchain.protocol.ledger import Saved, job_key, run_key, saved_key
from tests.simulation.harness.volume import Inode

KEPT_RUN_COUNT = 700  # Each has three files or more, on two machines.


def is_kept_run(run):
    return run.spec.key.startswith("copy ")


def fail_over_with_kept_runs(cluster, original, count=KEPT_RUN_COUNT):
    """Put copies of a finished run into the store and onto the disks, and kill whoever leads."""
    observer, store = cluster.observer, cluster.store
    ledger, keys = observer.ledger, {}
    last = ledger.cluster.last_run
    for job_id in (f"r{number}" for number in range(last + 1, last + count + 1)):

        def renamed(name, job_id=job_id):
            return job_id + name.removeprefix(original)

        def copy_of(entry, job_id=job_id):
            spec = replace(entry.spec, key=f"copy {job_id}", keep_state=False)
            observer.workloads[spec.key] = observer.workloads[entry.spec.key]
            return replace(entry, id=renamed(entry.id), spec=spec, event=0, forgotten=0)

        if job := ledger.jobs.get(original):
            runs = {member: renamed(name) for member, name in job.runs.items()}
            keys[job_key(job_id)] = msgspec.msgpack.encode(replace(copy_of(job), runs=runs))
        for run in ledger.runs_in(original):
            saved = ledger.saved[run.id]
            points = tuple(replace(point, file=renamed(point.file)) for point in saved.points)
            batches = tuple(replace(each, file=renamed(each.file)) for each in saved.batches)
            copies = {renamed(file): each for file, each in saved.copies.items() if "checkpoint" not in file}
            keys[run_key(renamed(run.id))] = msgspec.msgpack.encode(copy_of(run))
            keys[saved_key(renamed(run.id))] = msgspec.msgpack.encode(Saved((), points, copies, batches))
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
