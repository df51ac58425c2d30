"""The helper process behind parent.py. It forks a child for each socket sent to its standard input."""

import errno
import faulthandler
import gc
import importlib
import os
import pickle
import resource
import signal
import socket
import traceback
from collections.abc import Callable, Iterable, Iterator
from contextlib import nullcontext, suppress
from functools import partial
from itertools import groupby
from pathlib import Path

import msgspec
import psutil
from msgspec.structs import replace

from bondchain.circuit.compiler import compile_circuit, refusals_named, write_compiled
from bondchain.circuit.dynamic.transfers import transfers_of
from bondchain.circuit.options import CompileOptions, Written
from bondchain.circuit.qpy_lists import split_qpy
from bondchain.circuit.sandbox.confinement import Unconfined, confine_to
from bondchain.circuit.sandbox.parent import CIRCUIT, PID, Reply
from bondchain.circuit.sweep import at_point, check_member, compile_points, parameter_names
from bondchain.errors import BadInput
from bondchain.mps.gate import Truncation
from bondchain.mps.program import Header, Program
from bondchain.mps.tensor import Array
from bondchain.readout.reading import Reader
from bondchain.readout.request import Request
from bondchain.reference.start import starting_from
from bondchain.reference.state import StateLabel, StateSurvey, label_in_shard, rewrite_shards, survey_of
from bondchain.results.following import End, check_may_follow
from bondchain.results.members import ListedCircuit, ListOutline, decode_list, list_shots, write_list
from bondchain.results.past import Past
from bondchain.results.result import Series
from bondchain.system.children import adopt_orphans, die_when_closed
from bondchain.system.memory import total_bytes

LONGEST_MESSAGE = 8000  # Characters.


def _compile(
    path: Path, out: Path, options: CompileOptions, readout: Request | None, values: Array | None = None
) -> Written:
    written = write_compiled(path if values is None else at_point(path, options.name, values), out, options)
    if readout is not None:
        with out.open("rb") as file:
            Reader(Program(file), readout)  # This raises BadInput if the two do not suit each other.
    return written


def _transfers(
    path: Path, name: str, out: Path, options: CompileOptions, request: Request, values: Array | None
) -> list[str]:
    source = path if values is None else at_point(path, name, values)
    with refusals_named(name):
        out.write_bytes(msgspec.msgpack.encode(transfers_of(source, options, request)))
    return []


def _compile_list(
    sources: Path,
    members: Path,
    out: Path,
    truncation: Truncation,
    identity: str,
    noise: str,
    names_a_shot: bool,
    start: StateSurvey | None,
    bra: StateSurvey | None,
) -> ListOutline:
    source, program = out.with_suffix(".source"), out.with_suffix(".member")

    def seeded(number: int, circuit: ListedCircuit) -> ListedCircuit:
        request = circuit.request.seeded(f"{identity} {number}")
        if circuit.ladder:
            circuit.ladder.check(truncation, request)
        return circuit._replace(request=request)

    def kind_of(numbered: tuple[int, ListedCircuit]) -> tuple[bytes, CompileOptions]:
        """The points of one sweep are of a kind."""
        _, circuit = numbered
        options = CompileOptions.to_read(
            circuit.request,
            names_a_shot,
            max_bond=truncation.max_bond,
            noise=noise,
            allow_includes=False,
            bra=bra.outline if bra else None,
        ).for_ladder(circuit.ladder)
        return circuit.shape, replace(options, start=start.outline if start else None)

    def compiled(circuits: Iterable[ListedCircuit]) -> Iterator[ListedCircuit]:
        numbered = ((number, seeded(number, circuit)) for number, circuit in enumerate(circuits))
        for (shape, options), alike in groupby(numbered, kind_of):
            if shape:
                yield from compile_points(shape, [point for _, point in alike], options, truncation)
                continue
            for number, circuit in alike:
                source.write_bytes(circuit.data)
                compile_circuit(source, program, replace(options, name=f"member {number} ({circuit.name!r})"))
                check_member(data := program.read_bytes(), circuit.request, circuit.ladder)
                yield circuit._replace(data=data)

    given = decode_list(members.read_bytes())
    with sources.open("rb") as file, out.open("wb") as programs:
        circuits = starting_from(start, compiled(given.circuits(file)), bra)
        listed = write_list(programs, circuits, truncation, bool(start), identity)
    members.write_bytes(msgspec.msgpack.encode(listed))
    return ListOutline.of(listed)


def _list_shots(
    program: Path, members: Path, request: Request, truncation: Truncation, has_start: bool
) -> ListOutline:
    listed = list_shots(program, request, truncation, has_start)
    members.write_bytes(msgspec.msgpack.encode(listed))
    return ListOutline.of(listed)


def _rewrite_series(path: Path, end: End | Path | None, request: Request, header: Header) -> list[Past]:
    try:
        series = msgspec.json.decode(path.read_bytes(), type=Series)
        path.write_bytes(msgspec.msgpack.encode(series))
    except (ValueError, OverflowError, RecursionError) as error:
        fix = "send the `series` of the earlier run's result, as it is."
        raise BadInput(f"the earlier series is malformed: {error}.", fix) from None
    label = label_in_shard(end) if isinstance(end, Path) else StateLabel(end=end)
    check_may_follow(label.end, series, request, header)
    try:
        return [msgspec.json.decode(label.past, type=Past)] if label.past else []
    except (ValueError, RecursionError) as error:
        raise BadInput(f"the start state's `past` is malformed: {str(error)[:200]}.") from None


TASKS: dict[str, Callable[..., object]] = {
    "compile": _compile,
    "transfers": _transfers,
    "compile_list": _compile_list,
    "parameter_names": parameter_names,
    "split_qpy": split_qpy,
    "list_shots": _list_shots,
    "rewrite_shards": rewrite_shards,
    "survey_of": partial(survey_of, are_uploads=True),
    "rewrite_series": _rewrite_series,
}


def main() -> None:
    signal.signal(signal.SIGCHLD, signal.SIG_IGN)  # The kernel reaps the children,
    adopt_orphans()  # and their brokers, which a container's first process may never do.
    control = socket.socket(fileno=0)
    circuit_count = 0
    while True:
        kind, descriptors, _, _ = socket.recv_fds(control, 1, 2)
        if not descriptors:
            return
        circuit_count += kind == CIRCUIT
        # A caller with a second circuit will have more, so import Qiskit once for all their children.
        # One with a single plain file never waits for that.
        if circuit_count == 2:
            importlib.import_module("bondchain.circuit.readers.qiskit")
            importlib.import_module("bondchain.circuit.readers.qasm3.statements")
        gc.freeze()  # A collection in the child would touch, and so copy, every page of what is imported.
        caller, lifeline = (socket.socket(fileno=each) for each in descriptors)
        with caller, lifeline:
            if os.fork() == 0:
                try:
                    control.close()
                    _serve(caller, lifeline)
                finally:
                    os._exit(0)


def _serve(caller: socket.socket, lifeline: socket.socket) -> None:
    die_when_closed(lifeline)
    caller.sendall(PID.pack(os.getpid()))
    faulthandler.enable(caller)  # So a crash leaves some words, by which it is told from a kill.
    task, arguments, limits = pickle.load(caller.makefile("rb"))
    _limit_memory(limits.memory_bytes_on(total_bytes()))
    if limits.file_bytes is not None:
        _lower_limit(resource.RLIMIT_FSIZE, limits.file_bytes)
    try:
        if limits.folder is not None:
            with suppress(Unconfined) if limits.is_trusted else nullcontext():
                confine_to(Path(os.fsdecode(limits.folder)), b"" if limits.is_trusted else limits.keys_dir)
        reply = Reply(TASKS[task](*arguments))
    except Unconfined as error:
        reply = Reply(unconfined=str(error))
    except BadInput as error:
        if limits.folder is not None and _comes_of_a_read_error(error):  # It is our disk, not the sender's.
            reply = Reply(os_error=(errno.EIO, os.strerror(errno.EIO)))
        else:
            reply = Reply(refusal=_shortened(str(error)))
    except MemoryError:
        reply = Reply()
    except OSError as error:
        reply = Reply(os_error=(error.errno, error.strerror))
    except Exception:
        reply = Reply(traceback=_shortened(traceback.format_exc()))
    caller.sendall(msgspec.json.encode(reply) + b"\n")


def _shortened(text: str) -> str:
    """A message may quote a name of any length. Its beginning has the place, and its end the fix."""
    half = LONGEST_MESSAGE // 2
    return text if len(text) <= LONGEST_MESSAGE else f"{text[:half]} ... {text[-half:]}"


def _comes_of_a_read_error(error: BaseException | None) -> bool:
    while error and not (isinstance(error, OSError) and error.errno == errno.EIO):
        error = error.__context__
    return error is not None


def _limit_memory(extra_bytes: int) -> None:
    wanted = psutil.Process().memory_info().vms + extra_bytes
    _lower_limit(resource.RLIMIT_AS, wanted)
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))


def _lower_limit(kind: int, wanted: int) -> None:
    """The hard limit too, or a child that was taken over could raise it again."""
    _, hard = resource.getrlimit(kind)
    resource.setrlimit(kind, (wanted if hard < 0 else min(wanted, hard),) * 2)


if __name__ == "__main__":
    main()
