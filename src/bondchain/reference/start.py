"""A start state that a cluster holds in other bases than its program begins in.

The members of a list share one state, though each may begin in bases of its own. And the state that a run has
kept becomes an input of the next job byte for byte, with the first run's bases and clocks. Such a state has
one more file, its *note*, which holds no sites and comes first. Whoever loads any site reads the note, and
does to the site just what saving it and starting from it would. So the bits are the same either way.
"""

import io
from collections import deque
from collections.abc import Collection, Iterable, Iterator
from typing import IO

from msgspec import UNSET, Struct, UnsetType, msgpack
from msgspec.structs import replace

from bondchain.mps.basis import Axis, in_basis, in_users_basis
from bondchain.mps.program import Program
from bondchain.mps.site import Site, read_sites
from bondchain.readout.bra import as_bra
from bondchain.readout.reading import Reader
from bondchain.readout.steps import BraSite
from bondchain.reference.state import StateSurvey, check_needs_no_state, with_fresh_clocks, without_losses
from bondchain.results.members import ListedCircuit

NOTE_SUFFIX = ".note"
_MAGIC = b"bondchain note\n"


class StateNote(Struct, frozen=True):
    survey: StateSurvey
    axes: tuple[Axis, ...] = ()  # The bases that the shards have their sites in. Empty for the user's.
    was_cooled: bool | UnsetType = UNSET

    def encoded(self) -> bytes:
        return _MAGIC + msgpack.encode(self)

    def started(self, site: Site, start_axes: tuple[Axis, ...]) -> Site:
        """The site as a program with these `Header.start_axes` begins with it."""
        site = without_losses(site) if self.was_cooled else site
        site = with_fresh_clocks(in_users_basis(site, self.axes[site.index]) if self.axes else site)
        return in_basis(site, start_axes[site.index]) if start_axes else site


def read_note(file: IO[bytes]) -> StateNote | None:
    """None if the file is a shard."""
    file.seek(0)
    return msgpack.decode(file.read(), type=StateNote) if file.read(len(_MAGIC)) == _MAGIC else None


def read_start(
    files: Iterable[IO[bytes]], start_axes: tuple[Axis, ...], wanted: Collection[int] | None = None
) -> list[Site]:
    """The sites in these files, in order. Without a note they are ready as they are. It closes each file."""
    sites, note = list[Site](), None
    for file in files:
        with file:
            if found := read_note(file):
                note = found
            else:
                sites += (
                    note.started(each, start_axes) if note else each for each in read_sites(file, wanted)
                )
    return sorted(sites, key=lambda site: site.index)


def read_bra(files: Iterable[IO[bytes]], wanted: Collection[int] | None = None) -> list[BraSite]:
    """The same for a bra, which always has a note."""
    sites = deque(read_start(files, (), wanted))
    return [as_bra(sites.popleft()) for _ in range(len(sites))]  # So that few are in memory twice.


def starting_from(
    survey: StateSurvey | None, circuits: Iterable[ListedCircuit], bra: StateSurvey | None = None
) -> Iterator[ListedCircuit]:
    """The compiled members of a list, checked against the start state and the bra, and with their digests."""
    checked = b""
    digests = {"start_digest": survey.digest if survey else UNSET, "bra_digest": bra.digest if bra else UNSET}
    for circuit in circuits:
        request = replace(circuit.request, **digests)
        if (data := circuit.typical_program or circuit.data) is not checked:
            program = Program(io.BytesIO(checked := data))
            (survey.check_suits if survey else check_needs_no_state)(program.header)
            if bra:
                Reader(program, request)  # This raises BadInput if the two do not suit each other.
                bra.check_suits_as_bra(program.header)
        yield circuit._replace(request=request)
