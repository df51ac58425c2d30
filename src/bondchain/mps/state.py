"""Saved states: a folder of shards that NumPy alone can read. The format is in docs/formats.md.

A state that is read back is treated as hostile: it may come from anywhere, and a new run will start from it.
"""

import os
import shutil
import tempfile
import tokenize
import zipfile
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from pathlib import Path
from typing import IO, Any

import numpy as np

from bondchain.errors import BadInput
from bondchain.mps.canonical import CANONICAL_FIX, FormCheck
from bondchain.mps.frames import USERS_AXIS, Axis, axis_of, in_frame
from bondchain.mps.memory import ensure_room
from bondchain.mps.program import Header
from bondchain.mps.site import (
    ERRORS,
    SCALARS_OF_ANY_RELEASE,
    Array,
    Site,
    read_array,
    scalar_fields,
    write_sites,
)
from bondchain.mps.tensor import TABLE_TYPE, BlockTensor

SHARD_BYTES = 64 * 2**20  # A reader holds one shard at a time.
_LARGEST_DIRECTORY_BYTES = 20 * 2**20  # Two arrays for each of 100,000 sites, at 100 bytes an entry.
_LONGEST_TABLE = 2**17  # Enough for a bond of 16,384 in sectors of size 1.
_LARGEST_ENTRY = 1e30  # Entries are about 1 at most. Far larger ones would overflow in a product.
_OUTER_BOND: tuple[int, ...] = (1,)  # One sector, of size 1.
_ENTRY_TYPES = ["<c16", "<c8"]
_FIX = "give the folder that a run saved, unchanged; docs/formats.md describes it."
# What zipfile and NumPy raise for bytes that are not what they claim to be.
_DAMAGE = (
    *(OSError, EOFError, ValueError, LookupError, ArithmeticError, RuntimeError, TypeError, MemoryError),
    *(SyntaxError, tokenize.TokenError, zipfile.BadZipFile),
)


def check_destination(folder: Path) -> None:
    """Raise BadInput unless a state can be saved here. Call it before the run, so that none is wasted."""
    if folder.exists() and not (folder.is_dir() and not any(folder.iterdir())):
        raise BadInput(f"{folder} already exists, and is not an empty folder.", "save under another name.")
    parent = next(path for path in folder.absolute().parents if path.exists())
    if not (parent.is_dir() and os.access(parent, os.W_OK)):
        raise BadInput(f"{folder} cannot be made in {parent}.", "save in a folder that you may write to.")


def save_state(folder: Path, sites: Iterable[Site]) -> None:
    """Write the sites, a shard at a time. The folder appears whole and durable, or not at all."""
    check_destination(folder)
    folder = folder.resolve()
    folder.parent.mkdir(parents=True, exist_ok=True)
    scratch = Path(tempfile.mkdtemp(prefix=f".{folder.name}-", dir=folder.parent))
    try:
        (partial := scratch / "state").mkdir()  # Unlike the scratch folder, it has the usual permissions.
        for shard in _in_shards(sites):
            path = partial / f"sites-{shard[0].index:06d}.npz"
            with path.open("wb") as file:
                write_sites(file, shard)
            _sync(path)
        _sync(partial)
        partial.rename(folder)
        _sync(folder.parent)
    finally:
        shutil.rmtree(scratch)


def load_state(folder: Path, header: Header | None = None) -> list[Site]:
    """The whole state in order, ready to start the program with this header."""
    sites = (site for shard in stream_state(folder, header) for site in _in_start_frames(shard, header))
    return sorted(sites, key=lambda site: site.index)


def start_axes(paths: Iterable[Path]) -> tuple[Axis, ...]:
    """The frames in which these shards have their blocks. Empty for the user's basis, or for a dense state.

    This is only a hint to the compiler, so a state that is not sound is left for the later checks to refuse.
    """
    axes: dict[int, Axis] = {}
    with suppress(BadInput, OSError):
        for path in paths:
            with path.open("rb") as file:
                for site in read_start_shard(file, ""):
                    if (axis := axis_of(site)) is None:
                        return ()
                    axes[site.index] = axis
    return tuple(axes[index] for index in sorted(axes)) if set(axes.values()) - {USERS_AXIS} else ()


def check_needs_no_state(header: Header) -> None:
    if header.start_axes:
        raise BadInput("this program was compiled to start from a saved state.", "give the circuit itself.")


def _in_start_frames(sites: list[Site], header: Header | None) -> list[Site]:
    axes = header.start_axes if header else ()
    return [in_frame(site, axes[site.index]) if site.index < len(axes) else site for site in sites]


def stream_state(folder: Path, header: Header | None = None) -> Iterator[list[Site]]:
    """The state, a shard at a time. It is known to be whole only when the iterator ends without BadInput."""
    paths = sorted(path for path in folder.glob("*.npz") if path.is_file())
    if not paths:
        raise BadInput(f"{folder} is not a saved state: it holds no .npz files.", _FIX)
    chain = StartCheck(str(folder), header)
    for path in paths:
        try:
            with path.open("rb") as file:
                sites = read_start_shard(file, str(path))
        except OSError as error:
            raise BadInput(f"{path} cannot be read: {error.strerror}.") from error
        chain.add(sites)
        yield sites
    chain.finish()


def rewrite_shards(paths: Iterable[Path], header: Header) -> list[tuple[int, ...]]:
    """Check uploaded shards, replace each by one that we wrote ourselves, and say which sites each holds."""
    chain, shard_sites = StartCheck("the saved state", header), []
    for number, path in enumerate(paths):
        with path.open("rb") as file:
            sites = read_start_shard(file, f"shard {number} of the saved state")
        sites.sort(key=lambda site: site.index)
        chain.add(sites)
        with path.open("wb") as file:
            write_sites(file, _in_start_frames(sites, header))
        shard_sites.append(tuple(site.index for site in sites))
    chain.finish()
    return shard_sites


def read_start_shard(file: IO[bytes], name: str) -> list[Site]:
    """Check one shard, and clear its clocks, histories and timings. Truncation errors carry over."""
    size = file.seek(0, os.SEEK_END)
    ensure_room(2 * size)
    try:
        with zipfile.ZipFile(_SmallReads(file)) as archive:
            members = archive.infolist()
            if any(m.compress_type for m in members) or sum(m.file_size for m in members) > size:
                raise ValueError("it is compressed, and so could unpack to any size")
            table = _read_array(archive, "sites", SCALARS_OF_ANY_RELEASE, 1)
            if len(np.unique(table["index"])) != len(table):
                raise ValueError("it lists a site twice")
            return [_read_site(archive, row) for row in scalar_fields(table)]
    except BadInput as error:
        raise BadInput(f"in {name}, {error}") from None
    except _DAMAGE as error:
        raise BadInput(f"{name} is not a sound shard: {str(error)[:200]}.", _FIX) from error


class ChainCheck:
    """Do these shards make one whole chain, and one that suits the program? Keeps no tensors."""

    def __init__(self, name: str, header: Header | None = None) -> None:
        self._name, self._header = name, header
        self._sectors: dict[int, tuple[tuple[int, ...], ...]] = {}  # Their sizes, on each site's two bonds.

    def add(self, sites: Iterable[Site]) -> None:
        for site in sites:
            if site.index in self._sectors:
                raise BadInput(f"{self._name} holds site {site.index} twice.", _FIX)
            self._sectors[site.index] = site.tensor.pattern[:2]
            is_spare = self._header and self._header.qubit_count <= site.index < self._header.site_count
            if is_spare and (len(site.schmidt) > 1 or abs(site.tensor.dense()[:, 1]).max() > 1e-12):
                raise BadInput(f"{self._name} is a state of more qubits than the circuit has.")

    def finish(self) -> None:
        count, bond = len(self._sectors), _OUTER_BOND
        for index in range(count):
            if index not in self._sectors:
                raise BadInput(f"{self._name} lacks site {index}.", _FIX)
            if self._sectors[index][0] != bond:
                raise BadInput(f"in {self._name}, site {index} does not fit the bond on its left.", _FIX)
            bond = self._sectors[index][1]
        if bond != _OUTER_BOND or count < 2:
            raise BadInput(f"{self._name} lacks site {count}.", _FIX)
        if self._header and count != self._header.site_count:
            raise BadInput(
                f"{self._name} is a state of {count} qubits, but the circuit has {self._header.qubit_count}.",
                "continue it with a circuit on the same qubits.",
            )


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


class StartCheck(ChainCheck):
    """And is the chain a state that gates can work on? A checkpoint need not be: see canonical.py."""

    def __init__(self, name: str, header: Header | None = None) -> None:
        super().__init__(name, header)
        self._form = FormCheck(name)

    def add(self, sites: Iterable[Site]) -> None:
        for site in sites:
            super().add([site])
            self._form.add(site)

    def finish(self) -> None:
        super().finish()
        self._form.finish()


def _read_array(archive: zipfile.ZipFile, name: str, dtypes: Sequence[Any], dimensions: int) -> Array:
    array = read_array(archive, name)
    if array.dtype not in dtypes or array.ndim != dimensions or not array.size:
        raise ValueError(f"{name} has the wrong type or shape")
    return np.ascontiguousarray(array)


def _read_tensor(archive: zipfile.ZipFile, index: int) -> BlockTensor:
    if f"tensor_{index}.npy" in archive.NameToInfo:
        array = _read_array(archive, f"tensor_{index}", _ENTRY_TYPES, 3)
        if array.shape[1] != 2:
            raise ValueError(f"tensor_{index} has the wrong type or shape")
        return BlockTensor.from_dense(array)
    table = _read_array(archive, f"table_{index}", [TABLE_TYPE], 1)
    if len(table) > _LONGEST_TABLE:
        raise ValueError(f"table_{index} lists more blocks than any state has")
    tensor = BlockTensor.from_table(table.tobytes(), _read_array(archive, f"blocks_{index}", _ENTRY_TYPES, 1))
    if tensor.fill < 1 and (dense_bytes := tensor.nbytes / tensor.fill) > SHARD_BYTES:
        ensure_room(int(4 * dense_bytes))  # A few small blocks can claim any shape, and checks unpack it.
    return tensor


def _read_site(archive: zipfile.ZipFile, row: dict[str, Any]) -> Site:
    index = row["index"]
    tallies = {name: row[name] for name in ERRORS if name in row}
    tensor = _read_tensor(archive, index)
    schmidt = _read_array(archive, f"schmidt_{index}", ["<f8"], 1)
    if tensor.shape[0] != len(schmidt):
        raise ValueError(f"site {index} has shape {tensor.shape} and {len(schmidt)} Schmidt values")
    errors = np.array([-value if name == "log_fidelity" else value for name, value in tallies.items()])
    if not all(np.all((part >= 0) & (part < _LARGEST_ENTRY)) for part in (abs(tensor.data), schmidt, errors)):
        raise ValueError(f"site {index} holds a number that is not finite, or is out of range")
    # Every gate leaves both of these at 1, however hard it truncates, and the next gate relies on them.
    norms = np.sum(schmidt**2), np.sum(schmidt**2 * np.sum(abs(tensor.dense()) ** 2, axis=(1, 2)))
    if not np.allclose(norms, 1, rtol=0, atol=1e-4 if tensor.data.dtype == np.complex64 else 1e-6):
        raise BadInput(f"site {index} is not normalised as the right-canonical form has it.", CANONICAL_FIX)
    return Site(index, tensor, schmidt, **tallies)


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


def _sync(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
