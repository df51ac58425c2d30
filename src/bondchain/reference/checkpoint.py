"""A cluster's checkpoint as a folder: a saved state, and what the reference needs to go on from it.

It holds:

    sites-000000.npz, ...        the state, as state.py saves it: in the user's basis, with its qubits' order
    checkpoint/checkpoint.json   a `Checkpoint`
    checkpoint/program, request  those of the run
    checkpoint/0.npz, ...        the sites as the run holds them, unless the state's own are just those
"""

import io
import shutil
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import IO

import msgspec
from msgspec import Struct

from bondchain.errors import BadInput
from bondchain.mps.allowances import compiler_error, of_earlier_steps, passed_on
from bondchain.mps.basis import in_users_basis
from bondchain.mps.gate import Truncation
from bondchain.mps.program import Header, Program
from bondchain.mps.site import SHARD_PATTERN, Site, read_sites
from bondchain.readout.request import Request
from bondchain.reference.editing import regauged
from bondchain.reference.order import order_at
from bondchain.reference.state import DAMAGE, StateLabel, check_destination, write_shards
from bondchain.system.files import filled_whole, sync

OWN_FOLDER = "checkpoint"


class Checkpoint(Struct, frozen=True):
    """A run's newest. The files are named as the cluster has them."""

    layer: int
    gate_index: int  # Every gate below this has been applied, and no other.
    truncation: Truncation
    program: str
    request: str
    shards: tuple[str, ...]
    may_read_locally: bool = False  # As in the run's `Inputs`.


def save_checkpoint(folder: Path, checkpoint: Checkpoint, open_file: Callable[[str], IO[bytes]]) -> None:
    """The folder appears whole and durable, or not at all. `open_file` gives a file whose bytes are sound."""
    check_destination(folder)
    try:
        with filled_whole(folder) as draft:
            why_no_state = _write(draft, checkpoint, open_file)
    except OSError as error:
        problem = f"{folder}: cannot save the checkpoint: {error.strerror or error}."
        raise BadInput(problem, "make room, or name another folder.") from error
    if why_no_state:
        raise BadInput(
            f"{folder} has the checkpoint, but no state that a run could start from: {why_no_state}.",
            "go on from it with `bondchain reference --from-checkpoint`, or resume the run.",
        )


def _write(draft: Path, checkpoint: Checkpoint, open_file: Callable[[str], IO[bytes]]) -> str:
    """Fill this folder. Returns why that is no saved state, if it is none."""
    (own := draft / OWN_FOLDER).mkdir()

    def keep(name: str, path: Path) -> Path:
        with open_file(name) as source, path.open("wb") as copy:
            shutil.copyfileobj(source, copy)
        return path

    # The shards come first, as a run that goes on will soon replace them.
    shards = [keep(name, own / f"{number}.npz") for number, name in enumerate(checkpoint.shards)]
    request = _request_in(keep(checkpoint.request, own / "request"))
    with keep(checkpoint.program, own / "program").open("rb") as file:
        program, why_no_state = Program(file), ""

        def sites() -> Iterator[Site]:
            for path in shards:
                with path.open("rb") as shard:
                    held = read_sites(shard)
                if not (program.header.final_axes or program.header.is_cooling):
                    path.unlink()
                yield from (in_users_basis(site, program.axis(site.index, site.clock)) for site in held)

        if program.header.cone_letters:
            why_no_state = "a light cone does not make the circuit's state"
        elif (order := order_at(program, checkpoint.layer)) is None:
            why_no_state = "its qubits are on their way to distant gates, and its program does not show where"
        else:
            label = StateLabel(order, request.start_digest or "", lacks_phase=program.header.lacks_phase)
            label = label._replace(final_layout=_layout_at(program.header, checkpoint.layer))
            held = regauged(sites()) if program.header.is_cooling else sites()
            has_steps = program.header.step and not program.header.is_cooling
            of_steps = program.header.step_distance or of_earlier_steps(checkpoint.layer if has_steps else 0)
            error = passed_on(compiler_error(program.header), of_steps)
            write_shards(draft, held, label._replace(compiler_error=error))
    (own / "checkpoint.json").write_bytes(msgspec.json.encode(checkpoint))
    for path in draft.rglob("*"):
        sync(path)
    return why_no_state


def _layout_at(header: Header, layer: int) -> tuple[int, ...] | None:
    """As in `StateLabel`. A transpiler's swaps cannot be told from the circuit's own."""
    wiring = header.wiring
    if wiring.final_layout and layer >= header.depth:
        return wiring.final_layout
    return None if wiring.final_layout or wiring.initial_layout or header.start_may_be_laid_out else ()


def load_checkpoint(folder: Path) -> tuple[Checkpoint, Program, Request, list[Site]]:
    """What `save_checkpoint` wrote."""
    own = folder / OWN_FOLDER
    try:
        checkpoint = msgspec.json.decode((own / "checkpoint.json").read_bytes(), type=Checkpoint)
        program, sites = Program(io.BytesIO((own / "program").read_bytes())), list[Site]()
        for path in list(own.glob(SHARD_PATTERN)) or folder.glob(SHARD_PATTERN):
            with path.open("rb") as shard:
                sites += read_sites(shard)
        sites.sort(key=lambda site: site.index)
        is_whole = [site.index for site in sites] == list(range(program.site_count))
        if not (is_whole and all(program.is_at(site, checkpoint.layer) for site in sites)):
            raise ValueError("its sites are not those of one layer of its program")
        return checkpoint, program, _request_in(own / "request"), sites
    except DAMAGE as error:
        raise BadInput(
            f"{folder} is not a sound checkpoint: {getattr(error, 'strerror', None) or str(error)[:200]}.",
            "give a folder that `bondchain result RUN --checkpoint --save-state` wrote, unchanged.",
        ) from None


def _request_in(path: Path) -> Request:
    return msgspec.msgpack.decode(path.read_bytes(), type=Request)
