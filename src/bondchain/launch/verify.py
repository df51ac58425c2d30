"""Holding a cluster's history and files to the promises. It changes nothing."""

import io
from collections import Counter
from collections.abc import Iterator, Sequence
from contextlib import AbstractContextManager, closing, contextmanager, nullcontext
from dataclasses import dataclass, field
from functools import partial
from itertools import groupby
from pathlib import Path
from typing import IO, Any

import msgspec

from bondchain.client import Client
from bondchain.config.cluster import Config
from bondchain.errors import BadInput, Unreachable
from bondchain.launch.one_host import read_sqlite
from bondchain.launch.this_host import has_had_jobs, is_listening, own_folder
from bondchain.mps.program import Program
from bondchain.mps.site import read_sites
from bondchain.protocol.cluster.disks import machine_mark_folder
from bondchain.protocol.cluster.losses import name_sites
from bondchain.protocol.ledger import KEPT_MANIFESTS, Job, Ledger, Manifest, Run, Saved, files_of
from bondchain.protocol.names import short_id
from bondchain.readout.point import decode_points
from bondchain.reference.state import ChainCheck
from bondchain.results.members import ListOutline, decode_list
from bondchain.runtime.store.opening import open_store
from bondchain.runtime.store.store import LEFT_OUT, Read, StoreError, read_history, read_ledger
from bondchain.runtime.store.writers import is_open
from bondchain.runtime.trash import trashed_copies
from bondchain.schemas.shards import fits_name

HistoryEntry = dict[str, Any]

LEADER_WITHIN_S = 30.0  # A new one also needs a grace period to learn which machines are off.


@dataclass
class CheckResult:
    run: str
    event_count: int = 0
    copy_count: int = 0
    unread_count: int = 0  # Of the copies on other hosts.
    checkpoint_count: int = 0
    breaches: list[str] = field(default_factory=list)


def verify(config: Config, read: Read, is_spread: bool = False) -> list[CheckResult]:
    """The cluster may be running, so a file counts as missing only if the store still names it afterwards.

    If it `is_spread` over several hosts, the copies of machines that have no folder here are left unread.
    """
    had_jobs = has_had_jobs(config)  # First, as the first job may come at any moment.
    ledger, check_results = read_ledger(read), []
    if had_jobs and not (ledger.cluster.last_run or ledger.runs):
        raise BadInput(
            "the store is blank, though this cluster has had jobs, so there is nothing to check against.",
            "stop the cluster, and mount the store's disk or restore the last backup.",
        )
    check_copies = partial(_check_copies, config, read, _copy_count(config, ledger))
    for job in map(ledger.job, ledger.job_ids()):
        events = [msgspec.json.decode(line) for line in read_history(read, job.id).splitlines()]
        stretches = stretches_of(events)
        check_result = CheckResult(short_id(job.id), event_count := sum(map(len, stretches)))
        missing_count = job.event - job.forgotten - event_count
        if missing_count > 0 and job.id in read_ledger(read, job.id).runs:
            check_result.breaches.append(f"the history lacks {missing_count} events")
        # A history that has grown meanwhile may tell of an extension, and must be held against its entry.
        current = read_ledger(read, job.id) if missing_count < 0 or len(stretches) > 1 else ledger
        if job.id not in current.runs:
            continue  # It has been deleted.
        job = current.job(job.id)
        sound: dict[str, Path] = {}  # A copy of each file. The first run finds the program for the others.
        for run in current.runs_in(job.id):
            spec = run.spec
            keep_state = spec.keep_state or job.spec.keep_state  # A rung's own changes over time.
            for own in (_events_of(run, job, stretch) for stretch in stretches):
                check_result.breaches += check_history(own, spec.site_count, keep_state, bool(spec.outline))
            sound |= check_copies(job, run, current.saved[run.id], check_result, is_spread)
            _check_files(run, current.saved[run.id], sound, check_result)
        check_results.append(check_result)
    return check_results


def check_reach(config: Config, check_results: list[CheckResult]) -> str:
    """Add a breach for all that a running cluster cannot serve. Returns why it could not be asked, if so.

    A disk that is read here may be that of a machine which is off, and most disks are on other hosts.
    """
    try:
        with closing(Client.as_operator(config, patience_s=0.0)) as client:
            client.coordinators()  # A cluster that is stopped is not waited for.
        with closing(Client.as_operator(config, patience_s=config.grace_s + LEADER_WITHIN_S)) as client:
            found = client.out_of_reach()
    except (BadInput, Unreachable) as error:
        return str(error).splitlines()[0]
    by_run = {each.run: each for each in check_results}
    for each in found:
        if each.run in by_run:  # Or else it was submitted after the store was read.
            by_run[each.run].breaches.append(
                f"its {each.part} cannot be fetched: no machine that answers has {each.file_count:,} of the "
                f"files, which were saved on {', '.join(each.machines)}"
            )
    return ""


def is_one_machine(config: Config, read: Read) -> bool:
    return config.copy_count < 2 and _copy_count(config, read_ledger(read)) < 2


def _copy_count(config: Config, ledger: Ledger) -> int:
    """As a leader has it: a machine needs no entry in the file to join."""
    return 2 if ledger.cluster.has_grown or len(+ledger.copy_counts) > 1 else config.copy_count


@contextmanager
def reading_from_outside(config: Config) -> Iterator[Read]:
    """For a cluster of fixed machines. With etcd, it needs the store's keys and a quorum."""
    try:
        if config.store == "sqlite":
            if not config.sqlite_path.exists() or _serves_from_another_file(config):
                raise BadInput("the cluster's store is not on this host.", "run this on its coordinator.")
            yield partial(read_sqlite, config)
        else:
            with closing(open_store(config)) as store:
                yield store.read
    except StoreError as error:
        raise Unreachable(f"cannot read the store: {error}") from None


def _serves_from_another_file(config: Config) -> bool:
    """A coordinator that has moved leaves a dead store behind."""
    is_served = is_listening(config.coordinators[0])  # First, as it may be starting.
    return is_served and not (own_folder(config) or is_open(config.sqlite_path))


def stretches_of(events: list[HistoryEntry]) -> list[list[HistoryEntry]]:
    """Those between the gaps of a history."""
    return [
        list(own) for is_gap, own in groupby(events, lambda each: each["event"] == LEFT_OUT) if not is_gap
    ]


def _events_of(run: Run, job: Job | Run, events: list[HistoryEntry]) -> list[HistoryEntry]:
    """An event that names no member may be from when the job was only its first run."""
    if isinstance(job, Run):
        return events

    def run_named_by(event: HistoryEntry) -> str | None:
        return job.runs.get(event["member"]) if "member" in event else job.id

    own = [event for event in events if run_named_by(event) == run.id]
    is_whole = job.forgotten == 0
    return [{"event": "submitted"}, *own] if is_whole else own


def check_history(
    events: Sequence[HistoryEntry], site_count: int, keep_state: bool = False, is_in_batches: bool = False
) -> Iterator[str]:
    """A long history has lost its middle, so each rule holds from the first event that it can know of.

    A run in batches has no manifests. Its restarts count the gates that are saved of all its members.
    """
    is_whole = bool(events) and events[0]["event"] == "submitted"
    epoch, attempt = (0, 1) if is_whole else (None, None)
    standing: list[int | None] = [0 if is_whole else None]  # What a restart could load, newest last.
    computed_s = {0: 0.0}  # How long each checkpoint had taken to compute, by its gate index.
    # A finished rung's state is dropped, with no event, once another rung gives the result.
    is_rung, is_finished = any(event["event"] in ("member_done", "extended") for event in events), False
    for event in events:
        if "out_of_reach_s" in event:
            yield from _check_retirement(event, computed_s, standing)
        match event["event"]:
            case "layout":
                name, ranges = f"layout {event['epoch']}", event["ranges"]
                owned = [site for part in ranges for site in range(part["start"], part["stop"])]
                if owned != list(range(site_count)) or len({part["node"] for part in ranges}) < len(ranges):
                    yield f"{name} does not give every site exactly one owner"
                if epoch not in (None, event["epoch"] - 1):
                    yield f"{name} follows layout {epoch}"
                if attempt not in (None, event["attempt"]):
                    yield f"{name} belongs to attempt {event['attempt']}, but came during attempt {attempt}"
                epoch, attempt = event["epoch"], event["attempt"]
            case "checkpoint":
                yield from _check_checkpoint(event, site_count)
                if is_rung and is_finished:  # It runs again for its state, and begins by adopting this.
                    standing, is_finished = [0], False
                computed_s[event["gate_index"]] = event.get("computed_s", 0.0)
                if event["gate_index"] < (standing[-1] or 0):
                    yield f"the checkpoint at gate {event['gate_index']} is older than the one before it"
                standing = [*standing, event["gate_index"]]
                if len(standing) > KEPT_MANIFESTS:
                    standing = [0, *standing[-KEPT_MANIFESTS:]]
            case "retired" | "thinned" if event["gate_index"] in standing[1:]:
                del standing[standing.index(event["gate_index"], 1)]
            case "restart":
                if is_rung and is_finished and event["gate_index"] == 0:
                    standing = [0]
                is_finished = False
                if not is_in_batches and standing[-1] not in (None, event["gate_index"]):
                    yield (
                        f"attempt {event['attempt']} began at gate {event['gate_index']}, "
                        f"but the newest checkpoint was at gate {standing[-1]}"
                    )
                if attempt not in (None, event["attempt"] - 1):
                    yield f"attempt {event['attempt']} follows attempt {attempt}"
                attempt = event["attempt"]
            case "done" | "member_done":
                standing = [0, standing[-1]] if keep_state else [0]
                is_finished = True
            case "member_cancelled" | "without_state":
                standing = [0]


def _check_retirement(
    event: HistoryEntry, computed_s: dict[int, float], standing: list[int | None]
) -> Iterator[str]:
    """A checkpoint that is only out of reach must be waited for as long as it would take to compute again."""
    retired, fallback = event["gate_index"], event["fallback_gate_index"]
    if fallback >= retired or (None not in standing and fallback not in standing):
        yield f"the checkpoint at gate {retired} was retired for one at gate {fallback}, which was not saved"
    cost_s = event["recompute_s"]
    if retired in computed_s and fallback in computed_s:
        cost_s = max(cost_s, computed_s[retired] - computed_s[fallback])
    if event["out_of_reach_s"] <= cost_s:
        yield (
            f"the checkpoint at gate {retired} was retired after {event['out_of_reach_s']:.0f} s "
            f"out of reach, though computing it again takes {cost_s:.0f} s"
        )


def _check_checkpoint(event: HistoryEntry, site_count: int) -> Iterator[str]:
    name, shards = f"the checkpoint at gate {event['gate_index']}", event["shards"]
    if sorted(site for shard in shards for site in shard["sites"]) != list(range(site_count)):
        yield f"{name} does not hold every site exactly once"
    for shard in shards:
        if shard["gate_index"] != event["gate_index"]:
            yield f"{name} is torn: sites {name_sites(shard['sites'])} are at gate {shard['gate_index']}"
        if len({copy["machine"] for copy in shard["copies"]}) < event.get("copy_count", 2):
            yield f"{name} has sites {name_sites(shard['sites'])} on too few machines"


def _check_files(run: Run, saved: Saved, sound: dict[str, Path], check_result: CheckResult) -> None:
    if run.spec.outline:
        check_result.breaches += _check_batches(run, saved, run.spec.outline)
        return
    with (
        _open(sound.get(run.input_names[0])) as program_file,
        _open(sound.get(run.input_names[1])) as list_file,
    ):
        if program_file is None or list_file is None:
            return
        if (member := run.spec.inputs.member) is None:
            program = Program(program_file).for_step(run.spec.inputs.truncation.has_longer_step)
        else:
            listed = decode_list(list_file.read()).with_added(run.spec.inputs.added_shots)
            program = Program(io.BytesIO(listed.circuit_of_run(member, program_file).data))
        for manifest in saved.manifests:
            check_result.checkpoint_count += 1
            check_result.breaches += _check_manifest(manifest, program, sound)
        for name, own in groupby(saved.points, lambda point: point.file):
            with _open(sound.get(name)) as file:
                found = (
                    {(each.layer, each.gate_index) for each in decode_points(file.read())} if file else None
                )
            for point in own:
                if found is not None and (point.layer, program.layer_starts.item(point.layer)) not in found:
                    check_result.breaches.append(f"{name} was not read at layer {point.layer}")
    if run.phase == "done" and not (saved.points and saved.points[-1].final):
        check_result.breaches.append("the run is done, but its result is not saved")


def _check_batches(run: Run, saved: Saved, outline: ListOutline) -> Iterator[str]:
    counts = Counter(member for each in saved.batches for member in range(*each.batch))
    if doubled := [member for member, count in counts.items() if count > 1]:
        yield f"members {name_sites(doubled)} are saved more than once"
    if run.phase == "done" and (missing := set(outline.wanted_members).difference(counts, outline.large)):
        yield f"the run is done, but members {name_sites(missing)} are not saved"


def _check_copies(
    config: Config,
    read: Read,
    copy_count: int,
    job: Job | Run,
    run: Run,
    saved: Saved,
    result: CheckResult,
    is_spread: bool,
) -> dict[str, Path]:
    """Check every copy against its name. Returns a sound copy of each file that has one."""
    sound: dict[str, Path] = {}
    faults = []
    needs_inputs = run.id == job.id and job.phase in ("active", "done")
    inputs = [name for name in run.kept_inputs if needs_inputs or name in saved.copies]
    begun = [each.file for each in saved.begun]
    for name in dict.fromkeys([*inputs, *files_of(saved.manifests), *saved.point_files, *begun]):
        machines = set(saved.copies.get(name, ()))
        if len(machines) < copy_count:
            result.breaches.append(f"{name} is saved on {len(machines)} machines, not {copy_count}")
        holders: dict[tuple[int, int], str] = {}  # By device and inode.
        for machine in sorted(machines):
            if is_spread and not _has_folder_here(config, machine):
                result.unread_count += 1
                continue
            data_folder = config.machine(machine).data_dir
            if not _inode_of(path := data_folder / name):  # A restored store takes it back once it starts.
                path = next((each for each in trashed_copies(data_folder, name) if not _fault_of(each)), path)
            inode = _inode_of(path)
            if inode and (twin := holders.setdefault(inode, machine)) != machine:
                faults.append((name, machine, f"{name} on {twin} and on {machine} is one and the same file"))
                continue
            result.copy_count += 1
            if fault := _fault_of(path):
                faults.append((name, machine, f"{path} {fault}"))
            else:
                sound[name] = path
    copies_now = read_ledger(read, job.id).saved.get(run.id, Saved()).copies if faults else {}
    result.breaches += [fault for name, machine, fault in faults if machine in copies_now.get(name, ())]
    return sound


def _has_folder_here(config: Config, machine: str) -> bool:
    """Machines on several hosts may have the same path. Then the folder's marks tell whose it is."""
    folder = config.machine(machine).data_dir
    if not folder.is_dir():
        return False
    is_shared = any(each.data_dir == folder and each.name != machine for each in config.machines)
    return not is_shared or (folder / machine_mark_folder(machine)).exists()


def _check_manifest(manifest: Manifest, program: Program, sound: dict[str, Path]) -> Iterator[str]:
    name = f"the checkpoint at gate {manifest.gate_index}"
    chain, all_read = ChainCheck(name), True
    if sorted(site for shard in manifest.shards for site in shard.sites) != list(range(program.site_count)):
        yield f"{name} does not name every site exactly once"
        return
    if program.layer_starts[manifest.layer] != manifest.gate_index:
        yield f"{name} is at layer {manifest.layer}, which begins at another gate"
    for shard in manifest.shards:
        with _open(sound.get(shard.file)) as file:
            sites = read_sites(file) if file else []
        if sorted(site.index for site in sites) != sorted(shard.sites):
            all_read = False
            if sites:
                yield f"{shard.file} does not hold sites {name_sites(shard.sites)}"
            continue
        if wrong := [site.index for site in sites if not program.is_at(site, manifest.layer)]:
            yield f"in {name}, sites {name_sites(wrong)} have not had exactly their gates, once and in order"
        chain.add(sites)
    try:
        if all_read:
            chain.finish()
    except BadInput as error:
        yield str(error).splitlines()[0]


def _inode_of(path: Path) -> tuple[int, int] | None:
    try:
        found = path.stat()
    except OSError:
        return None
    return found.st_dev, found.st_ino


def _fault_of(path: Path) -> str:
    try:
        with path.open("rb") as file:
            return "" if fits_name(file, path.name) else "is damaged"
    except OSError as error:
        return "is missing" if isinstance(error, FileNotFoundError) else f"cannot be read: {error.strerror}"


def _open(path: Path | None) -> AbstractContextManager[IO[bytes] | None]:
    """None if there is no sound copy, which has been told already, or the cluster has just removed it."""
    try:
        return path.open("rb") if path else nullcontext()
    except FileNotFoundError:
        return nullcontext()
