"""Looking at the runs in the folder of a cluster on this host, whether or not that cluster is running."""

import time
from contextlib import suppress
from functools import partial
from itertools import chain
from pathlib import Path
from typing import IO, cast

from msgspec.structs import replace

from bondchain.client import Client
from bondchain.errors import BadInput, Unreachable
from bondchain.launch import one_host
from bondchain.mps.gate import Truncation
from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.effects import Clock
from bondchain.protocol.leader.status import (
    Hearsay,
    job_status,
    on_one_file_system,
    run_status,
    with_last_frame,
)
from bondchain.protocol.ledger import Inputs, Ledger, Run, Saved, Spec
from bondchain.protocol.names import job_of, short_id
from bondchain.runtime.checked_file import CheckedFile
from bondchain.runtime.store.store import read_frames, read_history, read_ledger
from bondchain.runtime.trash import trashed_copies
from bondchain.schemas.refusals import Refused
from bondchain.schemas.status import Status
from bondchain.service.endings import FinalPoint, PointTotals, read_totals, without_unsure_verdict
from bondchain.service.saved_copy import SavedCopy


def connect_to_folder(folder: Path, patience_s: float) -> Client:
    """As the operator. The client follows the cluster when its Slurm job lands on another host."""
    config = one_host.load_config(folder)
    if not one_host.is_running(folder):
        raise Unreachable(f"no cluster is running in {folder}")
    return Client.as_operator(config, patience_s, follow=one_host.config_path(folder))


def history_in(folder: Path, run: str | None) -> bytes:
    """JSON lines. With no run named, those of the newest."""
    read = partial(one_host.read_store, folder)
    run = named_or_newest(folder, read_ledger(read), run)
    return read_history(read, run) if run else b""


def status_in(folder: Path, run: str | None) -> Status:
    """The leader's word if it answers at once, and otherwise what the store holds."""
    ledger = read_ledger(partial(one_host.read_store, folder))
    if (run := named_or_newest(folder, ledger, run)) is None:
        return replace(_status_of_no_run(folder), processes=one_host.processes(folder))
    found = None
    with suppress(Unreachable):
        found = connect_to_folder(folder, patience_s=0.0).status(run)
    return replace(found or _stored_status(folder, run), processes=one_host.processes(folder))


def named_or_newest(folder: Path, ledger: Ledger, run: str | None) -> str | None:
    jobs = ledger.job_ids()
    if run is not None and run in ledger.full_ids:
        disks = (each.data_dir for each in one_host.load_config(folder).machines)
        on_disks = {job_of(path.name) for disk in disks for path in disk.glob(f"{run}*")} - {*ledger.gone}
        try:
            run = ledger.full_id(run, (job for job in on_disks if short_id(job) == run))
        except Refused as refusal:
            raise BadInput(str(refusal)) from None
    if run is not None and run not in jobs:
        raise BadInput(f"there is no run {run}")
    return run or max(jobs, key=lambda name: ledger.runs[name].number, default=None)


def _stored_status(folder: Path, run: str) -> Status:
    if one_host.is_running(folder):
        why_stale = "the coordinator does not answer: it is stopped, or is being started again"
    else:
        why_stale = "the cluster is not running. Start it again with the same command, and the run goes on"
    read = partial(one_host.read_store, folder)
    ledger = read_ledger(read)
    found = job_status(ledger, run, _empty_roster(folder), {}, stale=Hearsay(why_stale))
    # An empty roster has heard of no node, but we can see which processes are alive.
    alive = {process.name for process in one_host.processes(folder)}
    unreachable = tuple(name for name in found.unreachable if name not in alive)
    found = replace(found, unreachable=unreachable, stale=found.ended_at is None)
    if one_host.load_config(folder).one_file_system:
        found = on_one_file_system(found)
    found = without_unsure_verdict(found, ledger)
    frames = read_frames(read, ledger.main_run(run).id)
    if final_point := FinalPoint.of(ledger, run):
        return with_last_frame(found, final_point.complete(frames, partial(_totals_of_point, folder)))
    return with_last_frame(found, frames)


def open_saved_file(folder: Path, name: str) -> IO[bytes]:
    """The first copy whose bytes are sound. After a restore, it is in the trash until the cluster starts."""
    machines = sorted(folder.glob("machines/*"))
    trashed = (path for each in machines for path in trashed_copies(each, name))
    for path in chain((each / name for each in machines), trashed):
        with suppress(OSError):
            return cast(IO[bytes], CheckedFile(path.open("rb"), name, on_damage=lambda: None))
    raise BadInput(f"{folder} has no sound copy of {name}.", "put back the folders of its machines.")


def _totals_of_point(folder: Path, name: str) -> PointTotals | None:
    for path in sorted(folder.glob(f"machines/*/{name}")):
        with suppress(OSError):
            return read_totals([SavedCopy(path, name)])
    return None


def _status_of_no_run(folder: Path) -> Status:
    blank = Run("", Spec("", "", "", Inputs("", "", Truncation(1)), 0, 0), time.time())
    found = run_status(blank, Saved(), _empty_roster(folder), None)
    return replace(found, reason="no run has been submitted yet")


def _empty_roster(folder: Path) -> Roster:
    return Roster(Clock(), 0.0, one_host.load_config(folder).copy_count)
