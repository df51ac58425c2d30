"""Carrying out what protocol/tasks.py describes. Nodes, coordinators and the fault simulator all use this."""

import io
import threading
import zipfile
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from functools import cache, lru_cache, partial
from pathlib import Path
from typing import IO

import msgspec
from msgspec.structs import replace
from xxhash import xxh3_64_intdigest

from bondchain.mps.cost import pair_cost_s
from bondchain.mps.gate import Truncation, advance
from bondchain.mps.native import kernel, watching
from bondchain.mps.program import Program
from bondchain.mps.site import read_layer_and_indices, read_sites, write_sites, zero_site
from bondchain.mps.tiles import Spent
from bondchain.mps.watch import Watch
from bondchain.protocol import tasks
from bondchain.protocol.files import (
    DAMAGED,
    UNREADABLE,
    Label,
    Listing,
    begun_folder,
    checkpoint_folder,
    folder_of,
    input_name,
    is_formatted,
    is_input,
    point_suffix,
    points_folder,
    run_of,
    size_of,
    work_name,
    working_copy_of,
)
from bondchain.protocol.ledger import Inputs, points_in
from bondchain.protocol.names import job_number
from bondchain.readout import step_queue
from bondchain.readout.point import Point, decode_points
from bondchain.readout.reading import Reader, WalkRoom
from bondchain.readout.request import Request
from bondchain.reference.fingerprint import own_arithmetic
from bondchain.reference.members import (
    BRA_FOLLOWS,
    MemberRunner,
    TurnOrder,
    shots_left_out,
    with_only_ended_shots,
)
from bondchain.reference.start import read_bra, read_start
from bondchain.results.arithmetic import Scope, within
from bondchain.results.compact import compacted
from bondchain.results.members import ListedCircuit, MemberList, Paused, PointProgram
from bondchain.results.policies import Decision
from bondchain.runtime.disk import Disk, FileSystem
from bondchain.runtime.members import TurnOverran, pool
from bondchain.runtime.poured_file import poured_file
from bondchain.runtime.watched_file import watched
from bondchain.schemas.shards import Shard, content_of
from bondchain.system.shortage import packed

# Of MessagePack: None, and the mark of a string of at least so many bytes, which its length then follows.
_NIL, _LONG_BYTES_FOLLOW, _LONG_BYTES = b"\xc0", b"\xc6", 2**16


def perform(task: tasks.Task, disk: Disk) -> object:
    """Do the task on this thread, and return its result."""
    if isinstance(task, tasks.ComputeTask) and task.is_watched:
        with watching(task.watch):
            return _perform(task, disk)
    return _perform(task, disk)


def _perform(task: tasks.Task, disk: Disk) -> object:
    match task:
        case tasks.RunTiles(loop, pace, most_sites):
            spent = Spent()
            return tasks.Advanced(loop.advance(pace, spent, most_sites), spent)
        case tasks.RunGate(program, left, right, truncation, threads):
            new_left, new_right = advance(program, left, right, truncation, threads)
            modelled_s = pair_cost_s(new_left.tensor, new_right.tensor)
            cpu_s = max(0.0, new_right.cpu_s - right.cpu_s)
            return tasks.Advanced([new_left, new_right], Spent(modelled_s, cpu_s, gate_count=1))
        case tasks.RunStep(step=step, threads=threads):
            began_s = kernel.cpu_s()
            return tasks.StepTaken(step.run(threads), max(0.0, kernel.cpu_s() - began_s))
        case tasks.PlaceBlocks(gathering, number, blocks):
            gathering.place(number, blocks)
        case tasks.RunReadingSteps(reader, steps, threads):
            return [reader.run(step, threads) for step in steps]
        case tasks.ReadBlocks(work, threads):
            began_s = kernel.cpu_s()
            work(threads)
            return max(0.0, kernel.cpu_s() - began_s)
        case tasks.RunMember(opened):
            return opened.take_turn(task)
        case tasks.RunControl():
            _run_control(task)
            return tasks.Advanced([], Spent())
        case tasks.FindRoom():
            pass
        case tasks.LoadSites():
            return _load_sites(task, disk)
        case tasks.WriteShard(early_names=list() as early_names):
            return disk.write(*_file_of(task), early_names=early_names)
        case tasks.WriteWork():
            return disk.write(*_file_of(task))
        case tasks.HoldWork(write):
            return poured_file(*_file_of(write))
        case tasks.ReadBegunBatch():
            return _read_begun(task, disk)
        case tasks.ScanFiles(known, keeper_epoch):
            trashed_jobs = disk.trash.jobs()  # First, so that a job which is on its way back is in either.
            found, salt = disk.scan(known), str(keeper_epoch)
            new = sorted(found - known, key=lambda name: xxh3_64_intdigest((salt + name).encode()))
            first_listing, gone = None if known else Listing(new), sorted(known - found)
            return tasks.Scanned(
                new,
                gone,
                first_listing,
                disk.drain_id(),
                disk.is_nearly_full(),
                disk.free_bytes(),
                trashed_jobs,
            )
        case tasks.RecordDrain(drain_id, known):
            found = disk.scan(known)  # The disk may have been unmounted since the leader heard of it.
            if is_formatted(found) and not any(job_number(run_of(name)) for name in found - known):
                disk.with_room(partial(disk.record_drain, drain_id))
            return disk.drain_id()
        case tasks.ProbeDisk():
            disk.with_room(disk.probe)
        case tasks.EndDrain(drain_id):
            if disk.drain_id() == drain_id:
                disk.end_drain()
            return disk.drain_id()
        case tasks.FetchFile(transfer, is_listed):
            disk.obtain(transfer, is_listed)
            return _summary_of(transfer.name, disk) if transfer.must_summarise else None
        case tasks.WriteMark(folder, beside, text):
            return disk.mark(folder, beside, text)
        case tasks.DeleteFolder(run, to_trash=True, pruner=""):
            disk.trash.put(run)
        case tasks.DeleteFolder(path, to_trash=True, pruner=pruner):
            disk.trash.put(path, pruner)
            disk.delete(path)  # For the folders that this has left empty.
        case tasks.DeleteFolder(folder):
            disk.delete(folder)
        case tasks.TakeFromTrash(jobs):
            if disk.drain_id():
                disk.end_drain()  # The disk may be about to hold the only copies.
            disk.trash.take_back(jobs)
        case tasks.TendTrash():
            disk.trash.tend()
            return disk.trash.spare_bytes()
        case tasks.CheckFiles(names):
            _check_files(names, disk)
        case tasks.OpenProgram([_, list_name], inputs) if inputs.is_in_batches:
            return _read_list(list_name, disk, with_requests=False).with_added(inputs.added_shots)
        case tasks.OpenProgram(names, inputs):
            return _open_program(names, inputs, disk)
        case tasks.CompilePoint():
            return _compile_point(task, disk)
        case tasks.ConsultPolicy():
            return _consult_policy(task, disk)
        case _:
            raise NotImplementedError(type(task).__name__)
    return None


def _file_of(task: tasks.WriteWork) -> tuple[str, str, Callable[[IO[bytes]], object]]:
    """Its folder, the end of its name, and what fills it."""
    match task:
        case tasks.WriteShard(serial):
            folder = checkpoint_folder(task.run, serial, task.tag, task.layer, task.lineage)
            return folder, ".npz", partial(_write_shard, task)
        case tasks.WriteBegunBatch(batch, results, gates_done, serial):
            suffix = Label("begun", task.lineage, (*batch, task.member_count, gates_done)).suffix
            return begun_folder(task.run, serial, task.tag), suffix, partial(_write_begun, results)
        case tasks.WritePoints(points, attempt, tag):
            last, are_several = points[-1], len(points) > 1
            numbers = last.layer, int(last.final), *[len(points)] * are_several
            data, label = packed(points if are_several else last), Label("point", task.lineage, numbers)
        case tasks.WriteBatch(batch, results, attempt, tag):
            raw = [msgspec.Raw(each) if isinstance(each, bytes) else None for each in results]
            data, label = packed((batch, raw)), Label("batch", task.lineage, (*batch, task.gates_left_out))
        case _:
            raise NotImplementedError(type(task).__name__)
    return points_folder(task.run), point_suffix(attempt, tag, label), lambda file: file.write(data)


def _write_shard(task: tasks.WriteShard, file: IO[bytes]) -> None:
    if not (sites := task.sites):
        raise FileNotFoundError("the shard waited so long for the disk that its sites were let go")
    write_sites(watched(file, task.watch), sites, is_raw=task.is_raw)


def _summary_of(name: str, disk: Disk) -> tuple[int, ...]:
    """As in `Inventory`. It is empty for a file that fits its name, and yet is not what its suffix says."""
    with disk.open(name) as file, suppress(ValueError, KeyError, zipfile.BadZipFile, msgspec.DecodeError):
        if label := Label.parse(name):
            return _summary_of_batch(label, file.read())
        return read_layer_and_indices(file)
    return ()


def _summary_of_batch(label: Label, data: bytes) -> tuple[int, ...]:
    if label.kind == "begun":
        outcomes = msgspec.msgpack.decode(data, type=list[bytes | Paused | None])
    else:
        outcomes = [*map(bytes, msgspec.msgpack.decode(data, type=tuple[object, list[msgspec.Raw]])[1])]
    members = ((at, each) for at, each in enumerate(outcomes, label.numbers[0]) if each)
    pairs = [(at, shot) for at, each in members for shot in shots_left_out(each)]
    return len(pairs), *(number for pair in pairs for number in pair)


def _write_begun(results: list[bytes | Paused | None], file: IO[bytes]) -> None:
    """The bytes of `packed(results)`, with no copy of a large state: no memory is set aside for one."""
    file.write(packed([None] * len(results)).removesuffix(_NIL * len(results)))
    for each in results:
        if isinstance(each, Paused) and len(each.data) >= _LONG_BYTES:
            before, _, after = packed(replace(each, data=b"")).partition(packed(b""))
            file.write(before + _LONG_BYTES_FOLLOW + len(each.data).to_bytes(4))
            file.write(each.data)
            file.write(after)
        else:
            file.write(packed(each))


def _read_begun(task: tasks.ReadBegunBatch, disk: Disk) -> list[bytes | Paused | None]:
    with disk.open(task.file) as file:
        results = msgspec.msgpack.decode(file.read(), type=list[bytes | Paused | None])
    for at, each in enumerate(results):
        if task.earlier_arithmetic and isinstance(each, Paused):
            results[at] = with_only_ended_shots(each, task.members[at], task.earlier_arithmetic)
    return results


def _run_control(task: tasks.RunControl) -> None:
    """Each kind of work for which a run can be blamed: a gate, a load, a reading and a worker's member."""
    program, shard = task.program, io.BytesIO()
    write_sites(shard, advance(program, zero_site(0), zero_site(1), Truncation(2), 1))
    step_queue.read(Reader(program, Request()), program.depth, read_sites(shard))
    if pool.is_wanted and task.place and task.place.work == "member":
        pool.run(ListedCircuit("control", Request(), None, task.data), Truncation(2))


class _UndecodedRequests:
    """Those of a list. Decoded, all of them could take a gigabyte."""

    def __init__(self, raw: msgspec.Raw) -> None:
        undecoded = msgspec.msgpack.decode(raw, type=list[msgspec.Raw])
        self._decode = lru_cache(1)(lambda place: msgspec.msgpack.decode(undecoded[place], type=Request))

    def __getitem__(self, place: int) -> Request:
        return self._decode(place)


def _read_list(name: str, disk: Disk, with_requests: bool = True) -> MemberList:
    decode = msgspec.msgpack.decode
    with disk.open(name) as file:
        fields = decode(file.read(), type=dict[str, msgspec.Raw])
    listed = decode(packed(fields | {"requests": ()}), type=MemberList)
    return replace(listed, requests=_UndecodedRequests(fields["requests"])) if with_requests else listed


class _ShardsOnDisk:
    """Those of a list's start state and bra. Only a worker holds them all, within the memory of its turn."""

    def __init__(self, run: str, start: Sequence[Shard], bra: Sequence[Shard], disk: Disk) -> None:
        self._run, self._start, self._bra, self._disk = run, start, bra, disk
        sizes_bytes = [size_of(shard.file) for shard in (*start, *bra)]
        # The worker has the shards and their sites, and the node the one shard that it is sending.
        self.least_turn_bytes = 2 * sum(sizes_bytes) + max(sizes_bytes, default=0)

    def __iter__(self) -> Iterator[bytes]:
        yield from map(self._read, self._start)
        yield from [BRA_FOLLOWS] * bool(self._bra)
        yield from map(self._read, self._bra)

    def check(self) -> None:
        """Raises OSError if one is missing or damaged."""
        for shard in *self._start, *self._bra:
            with self._open(shard) as file:
                while file.read(2**20):
                    pass

    def _read(self, shard: Shard) -> bytes:
        with self._open(shard) as file:
            return file.read()

    def _open(self, shard: Shard) -> IO[bytes]:
        return _open_shard(input_name(self._run, content_of(shard.file)), self._disk)


def _open_shard(name: str, disk: Disk, watch: Watch | None = None) -> IO[bytes]:
    """A machine that does not keep an input has a working copy of it."""
    try:
        return disk.open(name, watch)
    except FileNotFoundError:
        if not is_input(name):
            raise
    return disk.open(working_copy_of(name), watch)


def _open_list(program_name: str, list_name: str, task: tasks.LoadSites, disk: Disk) -> tasks.OpenList:
    listed = _read_list(list_name, disk).with_added(task.inputs.added_shots)
    truncation = task.inputs.truncation
    has_small_ones = not all(member.is_large for member in listed.members)
    start = _ShardsOnDisk(
        task.run, task.inputs.start * has_small_ones, task.inputs.bra * has_small_ones, disk
    )
    start.check()
    own_runner = cache(lambda: MemberRunner(truncation, tuple(start)))
    file, lock = disk.open(program_name), threading.Lock()

    def take_turn(turn: tasks.RunMember) -> bytes | Paused | tasks.Overran:
        with lock:
            circuit = listed.circuit(turn.number, file)._replace(shots_apart=turn.shots_apart)
        circuit = circuit._replace(request=task.inputs.as_read(circuit.request))
        if not (circuit.shape or pool.is_wanted):  # In the fault simulator, which also says when time is up.
            outcome = own_runner().take_turn(circuit, turn.bookmark, lambda: False)
            return outcome if isinstance(outcome, Paused) else msgspec.msgpack.encode(outcome)
        has_work = len(turn.shots_apart) < len(listed.members[turn.number].shots)
        if has_work and turn.memory_bytes < start.least_turn_bytes:
            return tasks.Overran(0)
        order = TurnOrder(turn.bookmark, turn.time_s, turn.memory_bytes, start if has_work else ())
        try:
            return pool.run(circuit, truncation, order, turn.watch)
        except TurnOverran as overrun:
            return tasks.Overran(overrun.shot)

    return tasks.OpenList(listed, take_turn)


def _open_program(names: Sequence[str], inputs: Inputs, disk: Disk) -> tuple[Program, Request]:
    program_name, request_name = names
    if inputs.member is not None:
        with disk.open(program_name) as file:
            listed = _read_list(request_name, disk).with_added(inputs.added_shots)
            circuit = listed.circuit_of_run(inputs.member, file, inputs.shot)
        program, request = Program(io.BytesIO(circuit.data)), circuit.request
    else:
        with disk.open(request_name) as file:
            request = msgspec.msgpack.decode(file.read(), type=Request)
        program = Program(disk.open(program_name)).for_step(inputs.truncation.has_longer_step)
    return program, inputs.as_read(request)


def _compile_point(task: tasks.CompilePoint, disk: Disk) -> PointProgram:
    angles_name, list_name = task.names
    with disk.open(angles_name) as file:
        point = _read_list(list_name, disk).circuit(task.number, file)
    data, arithmetic = pool.compile(point), own_arithmetic(Scope.COMPILER)
    header = Program(io.BytesIO(data)).header
    name = disk.write(folder_of(angles_name), ".program", lambda file: file.write(data))
    other_arithmetic = "" if arithmetic == within(Scope.COMPILER, task.arithmetic) else arithmetic
    return PointProgram(content_of(name), header.site_count, header.gate_count, other_arithmetic)


def consult_afresh(task: tasks.ConsultPolicy, disk_root: Path) -> Decision:
    """For a child process, which keeps nothing from one time to the next."""
    return _consult_policy(task, Disk(FileSystem(disk_root)), compacted).decision


def _consult_policy(
    task: tasks.ConsultPolicy, disk: Disk, shrink: Callable[[Point], Point] = lambda point: point
) -> tasks.Consultation:
    job, earlier = task.job, task.earlier if task.earlier and task.earlier.read else None
    policy, read = (earlier.policy, earlier.read) if earlier else (job.policy, {})
    if earlier is None:
        for circuit, own in policy.of_circuits().items() or [(None, policy)]:
            inputs = replace(job.spec.inputs, member=circuit, probes=own.needs_probes)
            names = job.program_and_request
            if circuit is not None:
                names[0] = job.point_programs.get(circuit, names[0])
            program, request = _open_program(names, inputs, disk)
            own.study(program.header, request)
    first_error = None
    for name in sorted(task.files - read.keys()):
        try:
            with disk.open(work_name(job.id, content_of(name))) as file:
                read[name] = list(map(shrink, decode_points(file.read())))
        except OSError as error:  # Find all that are damaged, or each would cost a try of its own.
            first_error = first_error or error
    if first_error:
        raise first_error
    points = {member: list(points_in(own, read.__getitem__)) for member, own in task.saved.items()}
    return tasks.Consultation(policy.next(points), task.saved, policy, read)


def _load_sites(task: tasks.LoadSites, disk: Disk) -> tasks.Loaded | tasks.OpenList:
    names = work_name(task.run, task.inputs.program), work_name(task.run, task.inputs.request)
    if task.inputs.is_in_batches:
        return _open_list(*names, task, disk)
    program, request = _open_program(names, task.inputs, disk)
    program = program.for_trajectory(request.seed, request.trajectory, request.start_digest)
    program.most_cached_bytes = min(program.most_cached_bytes, task.recipes_bytes)
    room = None if task.walks_bytes is None else WalkRoom(task.walks_bytes, task.inputs.truncation.max_bond)
    reader = Reader(program, request, room)
    sites = [] if task.shards else [zero_site(index, reader.start_bits) for index in sorted(task.wanted)]
    files = (_open_shard(shard.file, disk, task.watch) for shard in task.shards)
    sites += read_start(files, program.header.start_axes, task.wanted)
    assert sorted(site.index for site in sites) == sorted(task.wanted), "the shards lack or repeat a site"
    assert all(program.is_at(site, task.layer) for site in sites), (
        f"a loaded site is not at layer {task.layer}"
    )
    of_bra = (_open_shard(input_name(task.run, each.file), disk, task.watch) for each in task.bra)
    bra = read_bra(of_bra, task.wanted)
    assert len(bra) == len(sites) * bool(request.bra_digest), "the shards do not hold the bra's sites"
    return tasks.Loaded(program, reader, sites, bra)


def _check_files(names: Sequence[str], disk: Disk) -> None:
    errors = []
    for name in names:
        try:
            if name.endswith((UNREADABLE, DAMAGED)):
                disk.try_again(name)
            else:
                disk.open(name).close()
        except FileNotFoundError:
            pass  # Uploads come and go. The next scan will tell.
        except OSError as error:
            errors.append(str(error))
    if errors:
        raise OSError("; ".join(errors))  # For the log.
