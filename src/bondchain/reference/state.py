"""Saved states: a folder of shards that NumPy alone can read. The format is in docs/formats.md.

A state that is read back is treated as hostile: it may come from anywhere, and a new run will start from it.
So it is checked three times over: each shard by itself (`read_start_shard`), whether the shards make one
chain (`ChainCheck`), and whether that chain is near enough to canonical form (`FormCheck`).
"""

import math
import os
import tempfile
import tokenize
import zipfile
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import IO, NamedTuple

import numpy as np
from blake3 import blake3
from msgspec import Struct, json
from msgspec.structs import replace

from bondchain.errors import BadInput
from bondchain.mps.allowances import MOST_IN_ONE_RUN, UNKNOWN_RUN_COUNT, of_earlier_steps, passed_on
from bondchain.mps.basis import USERS_AXIS, Axis, Distance, StartOutline, axis_of, in_basis
from bondchain.mps.fans import has_definite_counts
from bondchain.mps.fidelity import magnification_of, pessimistic_log_of
from bondchain.mps.native import single_threaded
from bondchain.mps.program import Header, is_order
from bondchain.mps.site import (
    ERRORS,
    SHARD_PATTERN,
    Site,
    gates_of_evolution,
    has_had_warm_gates,
    may_be_raw,
    may_hide_warm_gates,
    read_order,
    read_sites,
    read_texts,
    saved_shard_name,
    steering_of,
    write_sites,
)
from bondchain.mps.tensor import MOST_BOND, Array, BlockTensor, read_pattern, sector_slices
from bondchain.mps.wiring import has_moved
from bondchain.results.following import End
from bondchain.results.past import Past
from bondchain.results.result import Result
from bondchain.system.memory import ensure_room

SHARD_BYTES = 64 * 2**20  # A reader holds one shard at a time.
MOST_SEPARATE_SHARDS, _JOINED_SITES = 128, 1024  # See `rewrite_shards`.
_LARGEST_DIRECTORY_BYTES = 20 * 2**20  # Two arrays for each of 100,000 sites, at 100 bytes an entry.
_LARGEST_TABLE_BYTES = 2**19 + 128  # Enough for a header, and a bond of 16,384 in sectors of size 1.
_LARGEST_ORDER_BYTES = 2**20  # Enough for 100,000 sites.
_LARGEST_ENTRY = 1e30  # Entries are about 1 at most. Far larger ones would overflow in a product.
_LARGEST_COUNT = 2**53  # The kernel counts gates in doubles.
_PANEL_ENTRIES = 2**17  # The checks take so much of a tensor at a time.
_ROUNDING = 1e-16  # No saved state is more exact. So error bars can tell that a run began from one.
_OUTER_BOND: tuple[int, ...] = (1,)  # One sector, of size 1.
_FIX = "give the folder that a run saved, unchanged; docs/formats.md describes it."
_CANONICAL_FIX = (
    "give the folder that a run saved, unchanged; or normalise your state and bring it to right-canonical "
    "form, with each bond's Schmidt values, as docs/formats.md describes."
)
# For a state that declares no truncation. Its first gates would drop as much weight, and take it for none.
EXACT_TOLERANCE, SINGLE_PRECISION_TOLERANCE = 1e-10, 1e-5
GATES_TOLERANCE = 1e-3  # If it has had gates, whose matrices may have been given to only eight digits.
TOLERANCE_PER_AMPLITUDE = 10.0  # Saved states stray far less: see journal/readout/wiped-out-states.md.
WARM_TOLERANCE = 0.05  # Warm gates have left up to 0.017.
MOST_PER_STATED = 2.0  # A bond's state may weigh so many times what its Schmidt value says.
LEAST_OVERLAP = 1e-7  # A sound pair has about 1, and falls below this by chance once in some 1e12 bonds.
# What zipfile and NumPy raise for bytes that are not what they claim to be.
DAMAGE = (
    *(OSError, EOFError, ValueError, LookupError, ArithmeticError, RuntimeError, TypeError, MemoryError),
    *(SyntaxError, tokenize.TokenError, zipfile.BadZipFile),
)


class StateLabel(NamedTuple):
    """What every shard of a saved state says of the whole."""

    order: tuple[int, ...] = ()  # The qubit on each site. Empty: qubit i is on site i.
    parent: str = ""  # The digest of the state that its run started from, if there was one.
    made_by: str = ""  # The `state_digest` of that run's result.
    is_one_qubit: bool = False  # Its second site is only a spare.
    lacks_phase: bool = False  # Its run, or an earlier one, was a trajectory.
    end: End | None = None  # How that run ended.
    compiler_error: float = 0.0  # That run's, and its `step_distance`.
    final_layout: tuple[int, ...] | None = ()  # As in its result. None if that is not known.
    past: str = ""  # The JSON of that run's `Past`, without warnings. It is for a job that brings none.

    @classmethod
    def of(cls, result: Result) -> "StateLabel":
        lacks_phase = result.trajectory_count > 0 or result.start_lacks_phase
        digests = result.start_digest, result.state_digest
        label = cls(result.qubit_order, *digests, result.qubit_count == 1, lacks_phase, End.of(result))
        layout = result.final_layout or (None if result.start_may_be_laid_out else ())
        past = json.encode(replace(Past.of(result), warnings=())).decode()
        of_steps = result.step_distance
        if result.step and not of_steps and result.energy is None:
            # An earlier release has noted at most what the step did to the values that it read.
            of_steps = max(result.step_error or 0.0, of_earlier_steps(result.depth))
        error = passed_on(result.compiler_error, of_steps)
        return label._replace(compiler_error=error, final_layout=layout, past=past)

    def is_of(self, result: Result) -> bool:
        """Is this the label of the state that the result's run ended in?"""
        if self.end:
            return self.end.digest == End.of(result).digest
        return (self.made_by, self.parent) == (result.state_digest, result.start_digest)


NO_LABEL = StateLabel()


class SiteFacts(NamedTuple):
    """What a survey needs of one site, which is in the user's basis."""

    site: int
    axis: Axis | None
    table: bytes
    digest: bytes
    may_be_spare: bool
    has_drawn: bool
    has_had_gates: bool
    has_had_warm_gates: bool

    @classmethod
    def of(cls, site: Site) -> "SiteFacts":
        tensor = site.tensor
        digest = (
            blake3(tensor.table + site.schmidt.tobytes()).update(tensor.data.view(np.uint8).data).digest()
        )
        past = site.surprise > 0, site.earlier_gates > 0, has_had_warm_gates(site)
        return cls(site.index, axis_of(site), tensor.table, digest, _may_be_spare(site), *past)


class StateSurvey(Struct, frozen=True):
    """All that must be known of a state to compile a job that starts from it."""

    outline: StartOutline
    # It covers the state's parent, and so all stages before it. A trajectory that comes back to a state that
    # it has had thus gets another digest, and other draws.
    digest: str
    bond_dimensions: tuple[int, ...]
    may_be_one_qubit: bool
    entry_count: int  # Of all its blocks.

    @classmethod
    def of(cls, facts: Iterable[SiteFacts], label: StateLabel) -> "StateSurvey":
        """It does not depend on how the state is divided among shards."""
        sites = sorted(facts, key=lambda each: each.site)
        axes, patterns = (
            tuple(each.axis for each in sites if each.axis),
            [read_pattern(s.table) for s in sites],
        )
        if len(axes) < len(sites):
            outline = StartOutline(label.order)
        elif set(axes) - {USERS_AXIS}:
            outline = StartOutline(label.order, axes)
        else:
            outline = StartOutline(label.order, has_counts=has_definite_counts(patterns))
        outline = replace(outline, lacks_phase=label.lacks_phase or any(each.has_drawn for each in sites))
        may_be_laid_out = label.final_layout is None or has_moved(label.final_layout)
        error = label.compiler_error
        if not error and any(each.has_had_gates for each in sites):  # Its release has not noted that.
            error = MOST_IN_ONE_RUN * (1 if label.made_by and not label.parent else UNKNOWN_RUN_COUNT)
        outline = replace(outline, compiler_error=error, may_be_laid_out=may_be_laid_out)
        if any(each.has_had_warm_gates for each in sites):
            outline = replace(outline, had_warm_gates=True)
        whole = blake3(f"{label.order} {label.parent}".encode("latin-1"))
        digest = whole.update(b"".join(each.digest for each in sites)).hexdigest(16)
        bonds = tuple(pattern.shape[0] for pattern in patterns[1:])
        entry_count = sum(pattern.entry_count for pattern in patterns)
        return cls(outline, digest, bonds, any(each.may_be_spare for each in sites), entry_count)

    def check_suits(self, header: Header, name: str = "the start state") -> None:
        _check_suits(header, name, len(self.bond_dimensions) + 1, self.outline.order, self.may_be_one_qubit)

    def check_suits_as_bra(self, header: Header) -> None:
        count, has_spare_site = len(self.bond_dimensions) + 1, header.qubit_count < header.site_count
        if count != header.site_count or (has_spare_site and not self.may_be_one_qubit):
            raise BadInput(
                f"the bra is a state of {count} qubits, but the circuit has {header.qubit_count}.",
                "`State.add_qubits` gives a state more.",
            )
        if self.outline.order != header.qubit_order:
            raise BadInput(
                "the bra has its qubits in another order than the program is read in.",
                "give the circuit itself. Over HTTP, also bring the bra into the order of the start state, "
                "with `State.in_order`.",
            )


def _may_be_spare(site: Site) -> bool:
    """A circuit on one qubit has a spare site, which must be in |0>."""
    return site.index == 1 and site.tensor.shape == (1, 2, 1) and abs(site.tensor.dense().item(1)) <= 1e-12


def _check_suits(
    header: Header, name: str, count: int, order: tuple[int, ...], may_be_one_qubit: bool
) -> None:
    if count != header.site_count:
        raise BadInput(
            f"{name} is a state of {count} qubits, but the circuit has {header.qubit_count}.",
            "continue it with a circuit on the same qubits. `State.add_qubits` gives a state more.",
        )
    if header.qubit_count < count and not may_be_one_qubit:
        raise BadInput(f"{name} is a state of more qubits than the circuit has.")
    as_given = tuple(range(header.qubit_count))  # A light cone writes out even this order.
    if (order or as_given) != (header.start_order or as_given):
        raise BadInput(
            f"{name} has its qubits in another order than the program starts with.",
            "give the circuit itself, and not a compiled program.",
        )


def check_destination(folder: Path) -> None:
    """Raise BadInput unless a state can be saved here. Call it before the run, so that none is wasted."""
    from bondchain.system.files import is_empty_folder  # Whoever only reads states has no need of it.

    try:
        nearest = next(path for path in (folder.resolve(), *folder.resolve().parents) if path.exists())
        if folder.exists() and not is_empty_folder(folder):
            raise BadInput(
                f"{folder} already exists, and is not an empty folder.", "save under another name."
            )
        tempfile.TemporaryFile(dir=nearest).close()
    except (OSError, RuntimeError) as error:  # Links that lead in a circle raise the second.
        problem = f"{folder} cannot be made: {getattr(error, 'strerror', error)}."
        raise BadInput(problem, "save in a folder that you may write to.") from None


def save_state(folder: Path, sites: Iterable[Site], label: StateLabel = NO_LABEL) -> None:
    """Write the sites, a shard at a time. The state appears whole and durable, or not at all."""
    from bondchain.system.files import filled_whole, sync

    check_destination(folder)
    try:
        with filled_whole(folder) as draft:
            for path in write_shards(draft, sites, label):
                sync(path)
    except OSError as error:
        problem = f"{folder}: cannot save the state: {error.strerror or error}."
        raise BadInput(problem, "make room, or name another folder.") from error


def write_shards(folder: Path, sites: Iterable[Site], label: StateLabel) -> list[Path]:
    """Into a folder that exists. They are not yet durable."""
    paths, texts = [], {"parent": label.parent, "made_by": label.made_by, "past": label.past}
    texts |= {"spare_site": "1" * label.is_one_qubit, "no_phase": "1" * label.lacks_phase}
    texts["end"] = json.encode(label.end).decode("latin-1") if label.end else ""
    texts["compiler_error"] = repr(label.compiler_error) if label.compiler_error else ""
    texts["counts_steps"] = "1" * bool(label.end)
    if label.final_layout != () or label.made_by:
        texts["final_layout"] = json.encode(label.final_layout).decode()
    for shard in _in_shards(sites):
        paths.append(folder / saved_shard_name(shard[0].index))
        with paths[-1].open("wb") as file:
            write_sites(file, shard, label.order, False, **texts)
    return paths


def shards_in(folder: Path) -> list[Path]:
    if not (paths := sorted(path for path in folder.glob(SHARD_PATTERN) if path.is_file())):
        raise BadInput(
            f"{folder} is not a saved state: it holds no .npz files.",
            f"{_FIX} A state that a cluster keeps is named as in run:r12. "
            "For a bit string, use --start-bits or --amplitude.",
        )
    return paths


def label_of(folder: Path) -> StateLabel:
    return label_in_shard(shards_in(folder)[0])


def holds_state_of(folder: Path, result: Result) -> bool:
    """Whether the state that the result's run ended in is saved there, whole and sound."""
    try:
        for _ in _checked_shards(_named(shards_in(folder)), str(folder), None):
            pass
        return label_of(folder).is_of(result)
    except (BadInput, OSError):
        return False


def label_in_shard(path: Path) -> StateLabel:
    with _opened_shard(path) as file:
        order = read_order(file)
        return _label_in(file, () if order == tuple(range(len(order))) else order)


def checksums_of(folder: Path) -> list[list[tuple[str, int]]]:
    """Of each array in each shard. They change with the state, and are found without reading it."""
    found = []
    for path in shards_in(folder):
        with _opened_shard(path) as file, zipfile.ZipFile(_SmallReads(file)) as archive:
            found.append([(each.filename, each.CRC) for each in archive.infolist()])
    return sorted(found)


@contextmanager
def _opened_shard(path: Path) -> Iterator[IO[bytes]]:
    with _opened(path, str(path)) as file:
        try:
            yield file
        except DAMAGE as error:
            raise BadInput(f"{path} is not a sound shard: {str(error)[:200]}.", _FIX) from error


def _label_in(file: IO[bytes], order: tuple[int, ...]) -> StateLabel:
    names = "parent", "made_by", "spare_site", "no_phase", "end", "compiler_error", "final_layout"
    *texts, counts_steps = read_texts(file, *names, "past", "counts_steps")
    parent, made_by, spare, no_phase, end, error, places, past = texts
    ended = json.decode(end, type=End) if end else None
    compiler_error = json.decode(error or "0", type=Distance)
    if ended and not counts_steps:
        gate_count = gates_of_evolution(file, may_be_cooled="was_read_locally" not in past)
        compiler_error = passed_on(compiler_error, of_earlier_steps(gate_count))
    layout = json.decode(places or ("null" if made_by else "[]"), type=tuple[int, ...] | None)
    return StateLabel(
        order, parent, made_by, bool(spare), bool(no_phase), ended, compiler_error, layout, past
    )


def load_state(folder: Path, header: Header | None = None) -> list[Site]:
    """The whole state in order of site, ready to start the program with this header."""
    sites = (site for shard in stream_state(folder, header) for site in in_start_bases(shard, header))
    return sorted(sites, key=lambda site: site.index)


def stream_state(folder: Path, header: Header | None = None) -> Iterator[list[Site]]:
    """The state, a shard at a time. It is known to be whole only when the iterator ends without BadInput."""
    return _checked_shards(_named(shards_in(folder)), str(folder), header)


def rewrite_shards(paths: list[Path], header: Header | None) -> list[tuple[int, ...]]:
    """Check uploaded shards, replace each by one that we wrote ourselves, and say which sites each holds.

    Every file costs a cluster time, however small it is. So of very many, the small ones are joined to those
    that follow, and then hold no sites themselves.
    """
    named = _named(paths, are_uploads=True)
    shard_sites, joined, joined_bytes = list[tuple[int, ...]](), list[Site](), 0
    for sites, path in zip(_checked_shards(named, "the saved state", header), paths, strict=True):
        joined, joined_bytes = joined + sites, joined_bytes + path.stat().st_size
        is_small = len(joined) < _JOINED_SITES and joined_bytes < SHARD_BYTES
        if len(paths) > MOST_SEPARATE_SHARDS and is_small and path is not paths[-1]:
            shard_sites.append(())
            continue
        joined.sort(key=lambda site: site.index)
        with path.open("wb") as file:
            write_sites(file, in_start_bases(joined, header))
        shard_sites.append(tuple(site.index for site in joined))
        joined, joined_bytes = [], 0
    return shard_sites


def survey_of(paths: Iterable[Path], are_uploads: bool = False) -> StateSurvey:
    """Of the state in these shards. Raises BadInput: a reading that fails may succeed for a later check."""
    facts, label = list[SiteFacts](), NO_LABEL
    for name, path in _named(paths, are_uploads).items():
        with _opened(path, name) as file:
            sites, order = read_start_shard(file, name)
            label = _label_in(file, order)
        facts += map(SiteFacts.of, sites)
    return StateSurvey.of(facts, label)


def check_needs_no_state(header: Header) -> None:
    if header.start_axes:
        raise BadInput("this program was compiled to start from a saved state.", "give the circuit itself.")


def in_start_bases(sites: Sequence[Site], header: Header | None) -> list[Site]:
    axes = header.start_axes if header else ()
    return [in_basis(site, axes[site.index]) if site.index < len(axes) else site for site in sites]


def _checked_shards(paths: dict[str, Path], name: str, header: Header | None) -> Iterator[list[Site]]:
    """The sites of each shard. `name` and the keys of `paths` are what messages call the state and them."""
    chain, form = ChainCheck(name, header), FormCheck(name)
    for shard_name, path in paths.items():
        with _opened(path, shard_name) as file:
            sites, order = read_start_shard(file, shard_name, draws=bool(header and header.is_dynamic))
        sites.sort(key=lambda site: site.index)
        chain.add(sites, order)
        with single_threaded():  # On a busy host, BLAS's threads would mostly spin between the panels.
            for site in sites:
                form.add(site)
        yield sites
    chain.finish()
    form.finish()


def _named(paths: Iterable[Path], are_uploads: bool = False) -> dict[str, Path]:
    """By what messages call them. An upload's path would mean nothing to its sender."""
    return {
        f"shard {number} of the saved state" if are_uploads else str(path): path
        for number, path in enumerate(paths)
    }


@contextmanager
def _opened(path: Path, name: str) -> Iterator[IO[bytes]]:
    try:
        with path.open("rb") as file:
            yield file
    except OSError as error:
        raise BadInput(f"{name} cannot be read: {error.strerror}.") from error
    except zipfile.BadZipFile as error:  # It is also what zipfile makes of a read error.
        raise BadInput(f"{name} cannot be read: {str(error)[:200]}.") from error


def read_start_shard(file: IO[bytes], name: str, draws: bool = False) -> tuple[list[Site], tuple[int, ...]]:
    """Check one shard, and clear its clocks, histories and timings. Truncation errors carry over.

    Also returns the order of the qubits that it declares. A run that `draws` outcomes takes their chances
    from the Schmidt values, so for that one a state which may be hand-written must have them right.
    """
    size = file.seek(0, os.SEEK_END)
    ensure_room(2 * size)
    try:
        with zipfile.ZipFile(_SmallReads(file)) as archive:
            arrays = archive.infolist()
        if any(each.compress_type for each in arrays) or sum(each.file_size for each in arrays) > size:
            raise ValueError("it is compressed, and so could unpack to any size")
        if any(each.file_size > _LARGEST_TABLE_BYTES for each in arrays if "table_" in each.filename):
            raise ValueError("it lists more blocks than any state has")
        if any(each.file_size > _LARGEST_ORDER_BYTES for each in arrays if "order" in each.filename):
            raise ValueError("it lists more qubits than any state has")
        if may_be_raw(file, str(getattr(file, "name", ""))):
            raise BadInput(
                "the qubits may be in another order or basis: it seems to be a shard of a checkpoint, as the "
                "HTTP API serves them, and not of a saved state.",
                "fetch the state with `bondchain result RUN --save-state DIR`, and give that folder. If it "
                "is a state that a version before 0.2 has saved, keep the names of its files, such as "
                "sites-000000.npz, and send it with this version.",
            )
        _label_in(file, ())  # Only to check it.
        order = read_order(file)
        if not is_order(order, len(order)):
            raise ValueError("its order does not list each qubit once")
        is_as_given, sites = order == tuple(range(len(order))), list(map(_as_start, read_sites(file)))
        if may_hide_warm_gates(file, even_without_gates=not draws) and not any(
            site.earlier_warm_gates for site in sites
        ):
            sites[0] = replace(sites[0], earlier_warm_gates=1.0)  # So that FormCheck leaves room for them.
        return sites, () if is_as_given else order
    except BadInput as error:
        raise BadInput(f"in {name}, {error}") from None
    except DAMAGE as error:
        raise BadInput(f"{name} is not a sound shard: {str(error)[:200]}.", _FIX) from error


def _as_start(site: Site) -> Site:
    index, tensor, schmidt = site.index, site.tensor, site.schmidt
    if tensor.shape[2] > MOST_BOND:  # A few small blocks can claim any shape, and the probes have it.
        raise ValueError(f"site {index} has a bond of more than {MOST_BOND:,}")
    errors, steering = {name: getattr(site, name) for name in ERRORS}, steering_of(site)
    losses = np.array([-value if name == "log_fidelity" else value for name, value in errors.items()])
    is_in_range = all(0 <= count < _LARGEST_COUNT for count in steering.values()) and all(
        np.all((part >= 0) & (part < _LARGEST_ENTRY)) for part in (abs(tensor.data), schmidt, losses)
    )
    if not is_in_range:
        raise ValueError(f"site {index} holds a number that is not finite, or is out of range")
    # Every gate leaves both of these at 1, however hard it truncates, and the next gate relies on them.
    row_weights = np.concatenate([np.sum(abs(matrix) ** 2, axis=1) for _, _, matrix in _row_panels(tensor)])
    norms = np.sum(schmidt**2), np.sum(schmidt**2 * row_weights)
    if not np.allclose(norms, 1, rtol=0, atol=1e-4 if tensor.data.dtype == np.complex64 else 1e-6):
        raise BadInput(f"site {index} is not normalised as the right-canonical form has it.", _CANONICAL_FIX)
    return with_fresh_clocks(site)


def with_fresh_clocks(site: Site) -> Site:
    """As a new run begins with it. To do this twice changes nothing."""
    errors = {name: getattr(site, name) for name in ERRORS}
    # Older releases kept no path, and a state that was made by hand may declare only its weights.
    amplitude = max(site.path_amplitude, site.discarded_amplitude, math.sqrt(site.discarded), _ROUNDING)
    return Site(
        site.index, site.tensor, site.schmidt, inherited_amplitude=amplitude, **errors, **steering_of(site)
    )


def without_losses(site: Site) -> Site:
    """Of a state that was cooled. Later gates make up for each cut, so their sums say nothing of it."""
    return replace(site, **dict.fromkeys(ERRORS, 0.0))


class ChainCheck:
    """Do these shards make one whole chain, and one that suits the program? Keeps no tensors."""

    def __init__(self, name: str, header: Header | None = None) -> None:
        self._name, self._header = name, header
        self._sectors: dict[int, tuple[tuple[int, ...], ...]] = {}  # Their sizes, on each site's two bonds.
        self._order: tuple[int, ...] | None = None
        self._may_be_one_qubit = False

    def add(self, sites: Iterable[Site], order: tuple[int, ...] = ()) -> None:
        if self._order not in (None, order):
            raise BadInput(f"the shards of {self._name} disagree about the order of its qubits.", _FIX)
        self._order = order
        for site in sites:
            if site.index in self._sectors:
                raise BadInput(f"{self._name} holds site {site.index} twice.", _FIX)
            self._sectors[site.index] = site.tensor.pattern[:2]
            self._may_be_one_qubit |= _may_be_spare(site)

    def finish(self) -> None:
        count, bond = len(self._sectors), _OUTER_BOND
        for index in range(count):
            if index not in self._sectors:
                raise BadInput(f"{self._name} lacks site {index}.", _FIX)
            left_bond, right_bond = self._sectors[index]
            if left_bond != bond:
                raise BadInput(f"in {self._name}, site {index} does not fit the bond on its left.", _FIX)
            bond = right_bond
        if bond != _OUTER_BOND or count < 2:
            raise BadInput(f"{self._name} lacks site {count}.", _FIX)
        if self._order and len(self._order) != count:
            raise BadInput(
                f"{self._name} has {count} sites, but an order of {len(self._order)} qubits.", _FIX
            )
        if self._header:
            _check_suits(self._header, self._name, count, self._order or (), self._may_be_one_qubit)


class _BondEnd(NamedTuple):
    """What one site says about one of its bonds."""

    weighted_probe: Array  # The bond's Λ² times the probe, as this site has it.
    sketch: Array  # The site's tensor, with its other two legs summed against a probe.
    weights: Array  # The diagonal of that Λ².


class FormCheck:
    """Is a start state near enough to right-canonical form for gates to truncate it rightly?

    With tensors B and Schmidt values Λ, that form is two conditions on each site:

        Σ_s B_s B_s† = 1                  Σ_s B_s† Λ² B_s = Λ'², where Λ' belongs to the next bond

    Forming these products would take as long as a layer of gates. So each side is applied to one fixed vector
    of scrambled phases, a *probe*. That takes one pass over the tensor, and shows about the norm of the
    difference. Sites may come in any order, and only two vectors are kept for a bond that still lacks one.

    Truncation bends the form, and a state that a run saved must be able to go on. So a state may stray in
    proportion to the truncation that it declares. But no two neighbours may ever multiply to zero. Warm gates
    meet the second condition only nearly, even where they discard nothing, so after those it has more room.

    All that room is far more than a light branch weighs. So the weight that Λ' *denies* is summed too: what
    the states of a bond have beyond twice their stated weight. A gate could drop it and count no error, so it
    must be in proportion to the weight that the state declares as lost.
    """

    def __init__(self, name: str) -> None:
        self._name = name
        self._open_bonds: dict[int, _BondEnd] = {}  # By the site on their right.
        self._worst_of_rows = self._worst_of_bonds = 0.0, 0  # For each condition, a stray and its site.
        self._most_denied, self._surprise = (0.0, 0), 0.0
        self._rounding, self._warm_room, self._log_fidelity = EXACT_TOLERANCE, 0.0, 0.0
        self._empty_bonds: list[int] = []

    def add(self, site: Site) -> None:
        (a, _, b), schmidt, weights = site.tensor.shape, site.schmidt, site.schmidt**2
        on_left, on_right = _probe(a), np.tile(_probe(b), 2)
        left_sketcher, right_sketcher = _probe(2 * b), _probe(2 * a, 1).reshape(a, 2)
        # With W = Λ B, these are W† times the left probe, and the sums that the right bond's end is made of.
        halfway, right_probe, right_sketch = np.zeros((3, 2 * b), complex)
        left_sketch, left_weights, right_weights = np.zeros(a, complex), np.zeros(a), np.zeros(2 * b)
        qubits = np.arange(2 * b) // b
        for rows, columns, matrix in _row_panels(site.tensor):
            weighted, by_qubit = schmidt[rows, None] * matrix, np.eye(2)[qubits[columns]]
            halfway[columns] += _adjoint_times(weighted, on_left[rows])
            images = weighted @ (on_right[columns, None] * by_qubit)  # For each value of the qubit.
            right_probe[columns] += np.sum(_adjoint_times(weighted, images.T) * by_qubit.T, axis=0)
            right_sketch[columns] += np.sum((right_sketcher[rows].T @ weighted) * by_qubit.T, axis=0)
            left_sketch[rows], squares = matrix @ left_sketcher[columns], abs(weighted) ** 2
            left_weights[rows] = squares.sum(axis=1)
            right_weights[columns] += squares.sum(axis=0)
        back = np.concatenate([matrix @ halfway[columns] for _, columns, matrix in _row_panels(site.tensor)])
        # The first condition, weighted by Λ. The second is checked where the two ends of a bond meet.
        stray = float(np.linalg.norm(schmidt * back - weights * on_left))
        self._worst_of_rows = max(self._worst_of_rows, (stray, site.index))
        self._meet(site.index, _BondEnd(weights * on_left, left_sketch, weights))
        right_end = (each.reshape(2, b).sum(axis=0) for each in (right_probe, right_sketch, right_weights))
        self._meet(site.index + 1, _BondEnd(*right_end), is_left=True)
        self._compare_weights(left_weights, weights, site.index)
        self._surprise += site.surprise
        self._log_fidelity += pessimistic_log_of(site)
        if site.earlier_gates:
            self._rounding = GATES_TOLERANCE
        elif site.tensor.data.dtype == np.complex64:
            self._rounding = max(self._rounding, SINGLE_PRECISION_TOLERANCE)
        if has_had_warm_gates(site):
            self._warm_room = WARM_TOLERANCE

    def finish(self) -> None:
        if self._empty_bonds:
            right = min(self._empty_bonds)
            raise BadInput(
                f"{self._name} has norm 0: the tensors of sites {right - 1} and {right} multiply to nothing.",
                "repeat the run that saved it with a larger bond cap, or check it against docs/formats.md.",
            )
        allowed = self._rounding + TOLERANCE_PER_AMPLITUDE * math.sqrt(-self._log_fidelity)
        lost = -self._log_fidelity * magnification_of(self._surprise)
        for (stray, index), room in (
            (self._worst_of_rows, allowed),
            (self._worst_of_bonds, allowed + self._warm_room),
            (self._most_denied, EXACT_TOLERANCE + TOLERANCE_PER_AMPLITUDE**2 * lost),
        ):
            if stray > room:
                raise BadInput(
                    f"{self._name} is far from right-canonical form: at site {index} it is off by "
                    f"{stray:.2g}, so gates would keep the wrong part of it.",
                    _CANONICAL_FIX,
                )

    def _compare_weights(self, true: Array, stated: Array, site: int) -> None:
        """Of the states of the site's left bond. A tensor on either side of it can make them heavier."""
        denied = float(np.maximum(0, true - MOST_PER_STATED * stated).sum())
        self._most_denied = max(self._most_denied, (denied, site))

    def _meet(self, right_site: int, end: _BondEnd, is_left: bool = False) -> None:
        other = self._open_bonds.pop(right_site, None)
        if other is None:
            self._open_bonds[right_site] = end
        elif len(other.sketch) == len(end.sketch):  # Bonds that do not fit are ChainCheck's to report.
            stray = float(np.linalg.norm(end.weighted_probe - other.weighted_probe))
            self._worst_of_bonds = max(self._worst_of_bonds, (stray, right_site))
            true, stated = (end.weights, other.weights) if is_left else (other.weights, end.weights)
            self._compare_weights(true, stated, right_site)
            if abs(end.sketch @ other.sketch) < LEAST_OVERLAP:
                self._empty_bonds.append(right_site)


def _row_panels(tensor: BlockTensor) -> Iterator[tuple[slice, Array | slice, Array]]:
    """The tensor as a matrix [left, (qubit, right)], a few rows at a time, and without its empty blocks.

    Each panel comes with its rows and its columns. The panels cover all rows, in order.
    """
    (a, _, b), (left_sizes, right_sizes, places) = tensor.shape, tensor.pattern
    if 2 * a * b <= _PANEL_ENTRIES:  # Its blocks are too small to be worth a step each.
        yield slice(0, a), slice(0, 2 * b), tensor.dense().reshape(a, 2 * b)
        return
    rights, columns_of = sector_slices(right_sizes), [[np.empty(0, int)] for _ in left_sizes]
    for left, qubit, right in places:
        columns_of[left].append(qubit * b + np.arange(rights[right].start, rights[right].stop))
    start = 0
    for rows, columns in zip(sector_slices(left_sizes), map(np.concatenate, columns_of), strict=True):
        step = max(1, _PANEL_ENTRIES // max(1, len(columns)))
        for top in range(rows.start, rows.stop, step):
            height = min(step, rows.stop - top)
            entries = tensor.data[start : (start := start + height * len(columns))]
            yield slice(top, top + height), columns, entries.astype(complex).reshape(height, len(columns))


def _adjoint_times(matrix: Array, vector: Array) -> Array:
    return np.asarray((vector.conj() @ matrix).conj())


def _probe(length: int, variant: int = 0) -> Array:
    """Phases that grow with the square of the index, at an irrational rate: no state is shaped like that."""
    return np.asarray(np.exp(1j * math.sqrt(2 + variant) * np.arange(length) ** 2))


class _SmallReads:
    """A file that refuses to be read in large pieces. Arrays are read in small ones.

    zipfile reads an archive's directory in one piece, and makes objects of 13 times that size from it.
    """

    def __init__(self, file: IO[bytes]) -> None:
        self._file = file
        self.seek, self.tell, self.seekable = file.seek, file.tell, file.seekable

    def read(self, size: int = -1, /) -> bytes:
        if size > _LARGEST_DIRECTORY_BYTES:
            raise ValueError("it lists more arrays than any state has")
        return self._file.read(size)


def _in_shards(sites: Iterable[Site]) -> Iterator[list[Site]]:
    shard: list[Site] = []
    size = 0
    for site in sites:
        if shard and size + site.tensor.nbytes > SHARD_BYTES:
            yield shard
            shard, size = [], 0
        shard.append(site)
        size += site.tensor.nbytes
    yield shard
