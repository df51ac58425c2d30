"""A site: everything that the simulation knows about one qubit, as one immutable value.

Error and history travel inside the site, so they migrate and roll back with it for free.

The floats in a site are its *running totals*: what the gates on its left bond have added up to.
To add one, list it here and in kernel/batch.c: shards, readings and saved states follow this class.

A *shard* is a file of sites. Checkpoints and saved states are made of them, and this module has their format.
"""

import math
import zipfile
from collections.abc import Collection, Sequence
from typing import IO, Any

import numpy as np
from msgspec import Struct

from bondchain.mps.cuts import CUTS, joined_cuts, unpack_cuts
from bondchain.mps.tensor import TABLE_TYPE, Array, BlockTensor
from bondchain.system.claims import claim, spend
from bondchain.system.parser_race import despite_parser_race


class Site(Struct, frozen=True, eq=False, gc=False):
    index: int
    tensor: BlockTensor  # B[left, 2, right].
    schmidt: Array  # Of the left bond. They descend within each sector.
    clock: int = 0  # How many of its gates the site has had.
    layer: int = 0  # One more than the layer of its last gate.
    history: int = 0  # A running hash of those gates: see pages.history_after.
    discarded: float = 0.0  # Sum of the shares discarded on the left bond.
    log_fidelity: float = 0.0  # Sum of log(1 - share) on the left bond.
    cpu_s: float = 0.0  # Time inside the gates of the left bond. Timings are no part of any digest.
    path_s: float = 0.0  # The longest dependent chain of gate times that ends here.
    discarded_amplitude: float = 0.0  # Sum of the shares' square roots, and `blurred`: see fidelity.py.
    wipeouts: float = 0.0  # How many gates found that truncation had left nothing of their pair.
    block_gates: float = 0.0  # How many gates did not need their pair as one whole matrix.
    last_block_layer: float = 0.0  # One more than the layer of the last of them.
    single_precision_gates: float = 0.0
    single_precision_misses: float = 0.0  # Vain tries. The kernel tries less often after them.
    blurred: float = 0.0  # The amplitude that rounding in single precision may have added: see precision.py.
    # Gates up to release 0.3 could be *warm*: they started from the old basis, which left `schmidt` rough.
    warm_gates: float = 0.0  # How many were. No gate adds to this any more.
    warm_caution: float = 0.0  # Unused. Stored shards have it.
    earlier_gates: float = 0.0  # The clocks of the runs that this one continues,
    earlier_warm_gates: float = 0.0  # and their warm gates.
    path_amplitude: float = 0.0  # The largest sum of amplitudes along a chain of gates that ends here.
    interference: float = 0.0  # Of the left bond's cuts with earlier ones on other bonds: see fidelity.py.
    reweighted: float = 0.0  # Weight that cuts elsewhere have moved within the left bond: see point.py.
    inherited_amplitude: float = 0.0  # The `path_amplitude` of the saved state that the run started from.
    surprise: float = 0.0  # Sum of -log(chance) of the outcomes that were drawn from the state here.
    crossed_weight: float = 0.0  # The most that a bond had lost at a swap from which gates lead here.
    undone: float = 0.0  # Sum of each share on the left bond over its gate's angle: see error_bars.py.
    mixed_precision_gates: float = 0.0  # No gate adds to these two. Stored shards have them.
    mixed_precision_misses: float = 0.0
    bond_gates: float = 0.0  # How many gates the left bond has had in this run. A threshold goes by that.
    cuts: bytes = b""  # Of the left bond in this run, if that has a threshold: see cuts.py.
    bits: tuple[int, ...] = ()  # Those of the classical bits here that are 1: see dynamic/recipes.py.
    counts: tuple[int, ...] = ()  # What one step of a sweep of fans hands to the next: see fans.py.


def zero_site(index: int, start_bits: str = "") -> Site:
    """The qubit before any gate: in |0>, unless its character of `start_bits` is 1."""
    amplitudes = [0, 1] if start_bits[index : index + 1] == "1" else [1, 0]
    return Site(index, BlockTensor.from_dense(np.reshape(amplitudes, (1, 2, 1))), np.ones(1))


def has_had_warm_gates(site: Site) -> bool:
    """On its left bond, in this run or an earlier one. Then the chain is only roughly in canonical form."""
    return bool(site.warm_gates or site.earlier_warm_gates)


def steering_of(site: Site) -> dict[str, Any]:
    """What a run that starts from this site takes over, to do each gate as an unbroken run would."""
    return {
        "single_precision_misses": site.single_precision_misses,
        "earlier_gates": site.earlier_gates + site.clock,
        "earlier_warm_gates": site.earlier_warm_gates + site.warm_gates,
    }


_STORED_AS = {int: "<u8", float: "<f8"}
_SCALAR_TYPES = {name: kind for name, kind in Site.__annotations__.items() if kind in _STORED_AS}
SCALARS = np.dtype([(name, _STORED_AS[kind]) for name, kind in _SCALAR_TYPES.items()])
RUNNING_TOTALS = tuple(name for name, kind in _SCALAR_TYPES.items() if kind is float)
# The running totals that a run takes over from the saved state that it starts from.
ERRORS = (
    *("discarded", "log_fidelity", "discarded_amplitude", "wipeouts", "blurred"),
    *("path_amplitude", "interference", "surprise", "crossed_weight"),
)
# Before 0.2, nothing traced where a loss went. These totals say that any may have reached the site.
UNTRACED = {"reweighted": 1.0, "crossed_weight": 1.0}
# Fields are only ever added at the end, so a shard of an older release has the first few. 0.1 had eight.
_SCALARS_OF_ANY_RELEASE = [np.dtype(SCALARS.descr[:count]) for count in range(8, len(_SCALAR_TYPES) + 1)]
# For a time between releases 0.1 and 0.2, shards had one more field before `blurred`. It is ignored.
_WITH_DROPPED_FIELD = [*SCALARS.descr[:14], ("same_from_cap", "<f8"), *SCALARS.descr[14:]]
_SCALARS_OF_ANY_RELEASE += [np.dtype(_WITH_DROPPED_FIELD[:count]) for count in range(15, 19)]
_ENTRY_TYPES = ["<c16", "<c8"]


def stored_arrays(tensor: BlockTensor) -> dict[str, Array]:
    """A tensor as a shard holds it: as a plain array if `from_dense` gives it back, or else by blocks."""
    left_sizes, right_sizes, _ = tensor.pattern
    if len(left_sizes) == len(right_sizes) == 1:
        whole = tensor.data.reshape(tensor.shape) if tensor.fill == 1 else tensor.dense()
        if whole.dtype == tensor.data.dtype and BlockTensor.from_dense(whole).table == tensor.table:
            return {"tensor": whole}
    return {"table": np.frombuffer(tensor.table, TABLE_TYPE), "blocks": tensor.data}


def write_sites(
    file: IO[bytes], sites: Sequence[Site], order: Sequence[int] = (), is_raw: bool = False, **texts: str
) -> None:
    """Write a shard: a NumPy .npz archive, described in docs/formats.md.

    That of a saved state also has the `order`: the qubit on each site of the whole chain, if any has moved.
    And it has the `texts` of its label that are not empty: see reference/state.py.
    That of a checkpoint `is_raw` if only its program can tell the qubits or the bases of its sites.
    """
    table = np.array([tuple(getattr(site, name) for name in _SCALAR_TYPES) for site in sites], SCALARS)
    arrays = {f"{name}_{s.index}": array for s in sites for name, array in stored_arrays(s.tensor).items()}
    arrays |= {f"schmidt_{site.index}": site.schmidt for site in sites}
    arrays |= {"qubit_order": np.array(order, "<i8")} if order else {}
    arrays |= {name: np.frombuffer(text.encode("latin-1"), np.uint8) for name, text in texts.items() if text}
    arrays |= {"raw": np.ones(1, np.uint8)} if is_raw else {}
    arrays |= {f"bits_{site.index}": np.array(site.bits, "<u4") for site in sites if site.bits}
    arrays |= {f"counts_{site.index}": np.array(site.counts, "<i4") for site in sites if site.counts}
    if any(site.cuts for site in sites):
        arrays["cuts"] = unpack_cuts(joined_cuts(site.cuts for site in sites))
    np.savez(file, allow_pickle=False, sites=table, **arrays)


def read_sites(file: IO[bytes], wanted: Collection[int] | None = None) -> list[Site]:
    """Read a shard of any release, or only those of its sites that are wanted."""
    with zipfile.ZipFile(file) as shard:
        table = _read_array(shard, "sites", _SCALARS_OF_ANY_RELEASE, 1)
        if len(set(table["index"].tolist())) != len(table):
            raise ValueError("it lists a site twice")
        rows = [dict(zip(table.dtype.names or (), row, strict=True)) for row in table.tolist()]
        if "cuts.npy" in shard.NameToInfo:
            for row, cuts in zip(rows, _read_array(shard, "cuts", [CUTS], 1), strict=True):
                row["cuts"] = cuts.tobytes().rstrip(b"\0")
        return [_read_site(shard, row) for row in rows if wanted is None or row["index"] in wanted]


def read_layer_and_indices(file: IO[bytes]) -> tuple[int, ...]:
    """The largest `layer` among a shard's sites, and then the index of each."""
    with zipfile.ZipFile(file) as shard:
        table = _read_array(shard, "sites", _SCALARS_OF_ANY_RELEASE, 1)
    return int(table["layer"].max(initial=0)), *table["index"].tolist()


def gates_of_evolution(file: IO[bytes], may_be_cooled: bool) -> float:
    """The most that a site of this shard has had, if an earlier release's `evolve` may have saved it.

    That reset the clocks, as any `State` does. A ground state has had its losses cleared too.
    No release had an `evolve` before its shards had `bond_gates`.
    """
    with zipfile.ZipFile(file) as shard:
        table = _read_array(shard, "sites", _SCALARS_OF_ANY_RELEASE, 1)
    if "bond_gates" not in (table.dtype.names or ()) or table["clock"].any():
        return 0.0
    if may_be_cooled and not table["discarded_amplitude"].any():
        return 0.0
    return float(np.nan_to_num(table["earlier_gates"]).max(initial=0))


def may_hide_warm_gates(file: IO[bytes], even_without_gates: bool) -> bool:
    """Was it saved by a run of a build that had warm gates, but kept no count of those of earlier runs?

    If that run had no gate, nothing tells its shard from one that was written by hand in the same form.
    """
    with zipfile.ZipFile(file) as shard:
        table = _read_array(shard, "sites", _SCALARS_OF_ANY_RELEASE, 1)
    names = table.dtype.names or ()
    is_of_that_build = "warm_gates" in names and "earlier_warm_gates" not in names
    return is_of_that_build and (even_without_gates or bool(table["cpu_s"].any()))


def may_be_raw(file: IO[bytes], file_name: str) -> bool:
    """Is it a shard that only a program could give its qubits and bases, or can that not be ruled out?

    Since release 0.2 such a shard says so, and 0.1 had neither orders nor bases. The builds between the two
    wrote the same bytes for a checkpoint as for a saved state, but only the latter got our file name.
    """
    with zipfile.ZipFile(file) as shard:
        if "raw.npy" in shard.NameToInfo:
            return True
        table = _read_array(shard, "sites", _SCALARS_OF_ANY_RELEASE, 1)
    names = table.dtype.names or ()
    is_of_those_builds = "discarded_amplitude" in names and "undone" not in names
    has_had_gates = bool(table["clock"].any())  # A state that was written by hand has had none.
    has_our_name = file_name.endswith(saved_shard_name(int(table["index"][0])))
    return is_of_those_builds and has_had_gates and not has_our_name


SHARD_PATTERN = "[!.]*.npz"  # A Mac adds hidden files, such as ._sites-000000.npz.


def saved_shard_name(first_site: int) -> str:
    return f"sites-{first_site:06d}.npz"


def read_order(file: IO[bytes]) -> tuple[int, ...]:
    with zipfile.ZipFile(file) as shard:
        has_order = "qubit_order.npy" in shard.NameToInfo
        return tuple(_read_array(shard, "qubit_order", ["<i8"], 1).tolist()) if has_order else ()


def read_texts(file: IO[bytes], *names: str) -> list[str]:
    """The shard's texts with these names. One that it lacks is returned as an empty string."""
    with zipfile.ZipFile(file) as shard:
        found = {
            name: _read_array(shard, name, ["u1"], 1) for name in names if f"{name}.npy" in shard.NameToInfo
        }
    return [found[name].tobytes().decode("latin-1") if name in found else "" for name in names]


def _read_site(shard: zipfile.ZipFile, scalars: dict[str, Any]) -> Site:
    index = scalars["index"]
    schmidt = _read_array(shard, f"schmidt_{index}", ["<f8"], 1)
    if f"tensor_{index}.npy" in shard.NameToInfo:
        tensor = BlockTensor.from_dense(_read_array(shard, f"tensor_{index}", _ENTRY_TYPES, 3))
    else:
        table = _read_array(shard, f"table_{index}", [TABLE_TYPE], 1).tobytes()
        tensor = BlockTensor.from_table(table, _read_array(shard, f"blocks_{index}", _ENTRY_TYPES, 1))
    if tensor.shape[0] != len(schmidt):
        raise ValueError(f"site {index} has shape {tensor.shape} and {len(schmidt)} Schmidt values")
    for name, dtype in ("bits", "<u4"), ("counts", "<i4"):
        if f"{name}_{index}.npy" in shard.NameToInfo:
            scalars[name] = tuple(_read_array(shard, f"{name}_{index}", [dtype], 1).tolist())
    scalars.pop("same_from_cap", None)
    # Release 0.1 did not sum amplitudes. This is the most that so many gates' roots can add up to.
    scalars.setdefault("discarded_amplitude", math.sqrt(max(1, scalars["clock"]) * abs(scalars["discarded"])))
    if scalars["clock"] and "path_amplitude" not in scalars:
        scalars |= UNTRACED
    return Site(tensor=tensor, schmidt=schmidt, **scalars)


def _read_array(shard: zipfile.ZipFile, name: str, dtypes: Sequence[Any], dimensions: int) -> Array:
    """NumPy reads an array's header with Python's own parser, and its data in small pieces."""

    def read() -> Array:
        with shard.open(f"{name}.npy") as stream:
            array = np.lib.format.read_array(stream, allow_pickle=False)
            if stream.read(1):  # Reaching the end also has zipfile compare the checksum.
                raise ValueError(f"{name} is longer than it says")
        return array

    claim(shard.getinfo(f"{name}.npy").file_size)
    array = despite_parser_race(read)
    spend(array.nbytes)
    lacks_a_qubit = array.ndim == 3 and array.shape[1] != 2
    if array.dtype not in dtypes or array.ndim != dimensions or not array.size or lacks_a_qubit:
        raise ValueError(f"{name} has the wrong type or shape")
    return np.ascontiguousarray(array)
