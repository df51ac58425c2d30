"""The gate: a pure function of two neighbouring sites, reproducible to the bit.

The arithmetic is in kernel/, starting at gate.c. Its bits depend on nothing but its inputs and the
arithmetic fingerprint: not on threads, on where arrays lie in memory, or on how gates are grouped into calls.
"""

import struct
from collections.abc import Sequence
from typing import Any

import numpy as np
from msgspec import UNSET, Struct, UnsetType
from msgspec.structs import astuple, force_setattr, replace

from bondchain.mps.cost import COST_TERMS_S, SINGLE_PRECISION_COST, T
from bondchain.mps.cuts import CUTS
from bondchain.mps.dynamic.following import Follower
from bondchain.mps.fans import apply_fan
from bondchain.mps.native import for_kernel, kernel, raise_if_refused, single_threaded, tensor_for_kernel
from bondchain.mps.pages import Page, history_after
from bondchain.mps.program import Program
from bondchain.mps.site import RUNNING_TOTALS, Site
from bondchain.mps.tensor import Array, BlockTensor
from bondchain.system.claims import granted_bytes

SitePair = tuple[Site, Site]

# With "auto", a gate goes in single precision where a cap or a threshold hides that: see precision.py.
# "mixed" is another name for that, which stored jobs may hold.
PRECISIONS = ("auto", "double", "mixed")
# With "compensated", the states that lose weight to a cut get it back: see update.py.
RULES = ("plain", "compensated")
THRESHOLD_BOND = 256  # A threshold is the least weight of this state of a bond. kernel/gate.c has it too.
MOST_DRIFT = 1e-4  # The amplitude that single precision may blur on a bond, for the sake of a threshold.
# In a cat state the drifts of all bonds add up: each has moved a value by up to 1/22 of its limit. So a
# longer chain than this shares the drift of so many bonds. Journal: journal/gate/threshold.md.
SHARING_SITES = 20

_SWAP = np.eye(4, dtype=complex)[[0, 2, 1, 3]]
# The fields of a Site between its arrays and its bits. This is the Record of kernel/batch.c.
_RECORD = struct.Struct(f"3Q{len(RUNNING_TOTALS)}d{CUTS.itemsize}s")
_NO_CUTS = bytes(CUTS.itemsize)
_BATCH = struct.Struct("n3d3i4d8x")  # And this is its Batch, with no script.
_FAILURES: dict[int, tuple[type[Exception], str]] = {  # By their numbers in kernel/kernel.h's Route.
    3: (ArithmeticError, "no factorisation on bond {} passed its check"),
    4: (MemoryError, "no room for the gate on bond {}"),
    5: (ValueError, "the sites and the gate on bond {} do not fit together"),
}


class Truncation(Struct, frozen=True, forbid_unknown_fields=True):
    """Keep the fewest Schmidt values that discard at most `cutoff` of the weight, and at most `max_bond`.

    Of those, keep the k-th only if it has `threshold` (k/256)² of the weight, since its cost grows as k².
    """

    max_bond: int
    cutoff: float = 1e-14
    precision: str = "auto"  # One of PRECISIONS.
    update: str = "full"  # It steers nothing. A job that release 0.3 stored has "auto" if it had warm gates.
    # Compensation is off by default. frontend/options.py says what it gains, why it is off and when to turn
    # it on. Journal: journal/gate/compensated-truncation.md.
    rule: str | UnsetType = UNSET  # One of RULES. "plain" is held as UNSET, so that it is never stored.
    # A threshold is off by default. frontend/options.py says why. Journal: journal/gate/threshold.md.
    threshold: float | UnsetType = UNSET  # 0 is held as UNSET, for the same reason.
    drift: float | UnsetType = UNSET  # In place of MOST_DRIFT. A tolerance sets it for its rungs.
    has_longer_step: bool | UnsetType = UNSET  # The rung runs `Program.longer`: see results/time_steps.py.

    def __post_init__(self) -> None:
        if self.rule == "plain":
            force_setattr(self, "rule", UNSET)
        force_setattr(self, "threshold", float(self.threshold) if self.threshold else UNSET)

    @property
    def rule_name(self) -> str:
        return "plain" if self.rule is UNSET else self.rule

    @property
    def most_drift(self) -> float:
        return MOST_DRIFT if self.drift is UNSET else self.drift

    def on_chain(self, site_count: int) -> "Truncation":
        """From a run's settings, those of its gates: the drift is then each bond's share."""
        if not self.threshold or site_count <= SHARING_SITES:
            return self
        return replace(self, drift=self.most_drift * SHARING_SITES / site_count)

    def least_weight(self, place: T) -> T:
        """The least share of the weight with which a bond keeps the state at this place, counted from 1."""
        weight: T = (self.threshold or 0.0) * (place / THRESHOLD_BOND) ** 2
        return weight


def apply_gate(
    left: Site,
    right: Site,
    matrix: Array,
    layer: int,
    truncation: Truncation,
    threads: int = 1,
    bond_gate_count: int = 0,
) -> SitePair:
    """Apply one gate with the inverse-free update, and advance both sites' clocks and histories.

    `bond_gate_count` is how many gates their bond has in the whole program. Without it, this is the last.
    """
    if matrix.shape != (4, 4):
        raise ValueError(f"a gate's matrix is 4 by 4, not {matrix.shape}")
    pages = _pages_of_one_step(left, right, matrix, layer, bond_gate_count)
    return _run(left, right, pages, truncation, threads)


def swapped(left: Site, right: Site, truncation: Truncation) -> SitePair:
    """With their qubits exchanged. That is no step of a program, so their places in one stay as they were."""
    new_left, new_right = (
        replace(new, clock=old.clock, layer=old.layer, history=old.history, bond_gates=old.bond_gates)
        for old, new in zip((left, right), apply_gate(left, right, _SWAP, 0, truncation), strict=True)
    )
    return new_left, new_right


def _pages_of_one_step(
    left: Site, right: Site, matrix: Array, layer: int, bond_gate_count: int
) -> Sequence[Page]:
    """The kernel takes gates only from pages."""
    numbers = np.array((layer, left.index, 0), np.uint32)
    step = numbers[:1], numbers[1:2], numbers[2:], for_kernel(matrix, complex)[None]
    return Page(left.clock, left.history, *step, bond_gate_count=bond_gate_count), Page(
        right.clock, right.history, *step
    )


def advance(program: Program, left: Site, right: Site, truncation: Truncation, threads: int = 1) -> SitePair:
    """Apply the gate that is next in the program for both sites. Small gates are better run by tiles.py.

    `threads` is the size of the process's pool of cores (kernel/pool.c). Those that are idle help.
    """
    pages = program.page(left.index, left.clock), program.page(right.index, right.clock)
    truncation = truncation.on_chain(program.header.chain_length)
    if program.is_at_recipe(left) and program.next_step(left) == program.next_step(right):
        if program.header.has_fans:
            return _follow_fan(program, left, right)
        follower = Follower(program.trajectory)
        follower.add(left, pages[0])
        follower.add(right, pages[1])
        pair = _run(left, right, pages, truncation, threads, follower)
        left, right = (replace(site, bits=follower.take_bits(site.index)) for site in pair)
        return left, right
    return _run(left, right, pages, truncation, threads)


def _follow_fan(program: Program, left: Site, right: Site) -> SitePair:
    began_s, page = kernel.cpu_s(), program.page(left.index, left.clock)
    step = left.clock - page.first_clock
    assert page.fan_sides is not None
    phase = page.matrices.item(page.slots.item(step), 3, 3)
    pair = apply_fan(left, right, page.fan_sides.item(step), phase, program.site_count)
    cpu_s = kernel.cpu_s() - began_s
    path_s = max(left.path_s, right.path_s) + cpu_s
    left, right = (replace(_passed(site, page, step), path_s=path_s) for site in pair)
    return left, replace(right, cpu_s=right.cpu_s + cpu_s, block_gates=right.block_gates + 1)


def _passed(site: Site, page: Page, step: int) -> Site:
    """The site after a gate that needs no arithmetic."""
    history = history_after(site.history, page.layers[step : step + 1], page.bonds[step : step + 1])
    bond_gates = site.bond_gates + (page.bonds.item(step) != site.index)
    return replace(
        site, clock=site.clock + 1, layer=page.layers.item(step) + 1, history=history, bond_gates=bond_gates
    )


def _run(
    left: Site,
    right: Site,
    pages: Sequence[Page],
    truncation: Truncation,
    threads: int,
    follower: Follower | None = None,
) -> SitePair:
    pair, settings = map(site_for_kernel, (left, right), pages), settings_for_kernel(truncation, threads)
    with single_threaded():
        new_left, new_right, failure = kernel.on_a_core(
            threads, kernel.advance, *pair, settings, granted_bytes(), follower
        )
    raise_if_failed(failure, left.index, follower)
    if new_left is None:
        raise ValueError(f"sites {left.index} and {right.index} have no gate in common next")
    return site_from_kernel(left, *new_left), site_from_kernel(right, *new_right)


def raise_if_failed(failure: int, bond: int, follower: Follower | None = None) -> None:
    if failure:
        if follower:
            follower.raise_if_failed()
        raise_if_refused()
        error, message = _FAILURES[failure]
        raise error(message.format(bond))


def settings_for_kernel(truncation: Truncation, threads: int) -> bytes:
    if truncation.max_bond < 1:
        raise ValueError("gates need a positive cap")
    allows_single = truncation.precision != "double"
    switches = allows_single, truncation.rule == "compensated"
    costs = *COST_TERMS_S, SINGLE_PRECISION_COST
    limits = min(truncation.max_bond, 2**31), truncation.cutoff, truncation.threshold or 0.0
    return _BATCH.pack(*limits, truncation.most_drift, threads, *switches, *costs)


def record_of(site: Site) -> bytes:
    return _RECORD.pack(*astuple(site)[3:-2])


def site_with_record(index: int, tensor: BlockTensor, schmidt: Array, record: bytes) -> Site:
    return Site(index, tensor, schmidt, *_fields_of(record))


def _fields_of(record: bytes) -> list[Any]:
    fields = [*_RECORD.unpack(record)]
    fields[-1] = b"" if fields[-1] == _NO_CUTS else fields[-1].rstrip(b"\0")
    return fields


def cuts_in(record: bytes) -> bytes:
    """Whole, or empty if it has none."""
    return b"" if record.endswith(_NO_CUTS) else record[-CUTS.itemsize :]


def site_for_kernel(site: Site, page: Page) -> tuple[object, ...]:
    """As `read_site` in kernel/module.c takes them. It points into them, so keep them while it runs."""
    step, record = site.clock - page.first_clock, record_of(site)
    return (
        site.index, step, record, tensor_for_kernel(site.tensor), for_kernel(site.schmidt, float),
        page.layers, page.bonds, page.slots, page.matrices, page.bond_gate_count,
    )  # fmt: skip


def site_from_kernel(old: Site, tensor: tuple[Any, ...] | None, schmidt: bytes, record: bytes) -> Site:
    """From what `write_site` in kernel/module.c makes."""
    rest: tuple[Any, ...] = *_fields_of(record), old.bits
    if tensor is None:  # Its gates have needed no arithmetic.
        return Site(old.index, old.tensor, old.schmidt, *rest)
    return Site(old.index, BlockTensor(*tensor), np.frombuffer(schmidt), *rest)
