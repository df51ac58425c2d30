"""The memory budget: refusing to go on before memory runs out, rather than being killed when it does.

Four things limit a process: the machine, its control groups (Slurm, containers, systemd), its address space
(`ulimit -v`), and a node's part of `--memory`. This module alone knows of them. The leader plans with the
same figures that a node enforces, because the node reports them from here.
"""

import ctypes
import errno
import gc
import os
import platform
import re
import resource
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import lru_cache, partial
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

import psutil

from bondchain.errors import BadInput, Outgrown, OutOfMemory, describe_shortage
from bondchain.system.claims import MOST_OVERDRAWN_BYTES, NEGLIGIBLE_BYTES

RESERVE_BYTES = 128 * 2**20  # For Python, the allocator's waste, and growth between two checks.
RESERVE_SHARE = 0.04  # Of the machine or the control group, for its other programs.
# No machine is empty. Other programs are not blamed while they hold no more than this share, and so many
# bytes beside, which our own coordinator and supervisor take.
USUAL_OTHERS_SHARE, USUAL_OTHERS_BYTES = 0.06, 64 * 2**20
# Other programs may take memory meanwhile. So measure again once tasks have been granted this many bytes or,
# if that is more, this share of what the node could still have; and in any case after this long.
UNCHECKED_BYTES, UNCHECKED_SHARE, UNCHECKED_S = 2**29, 1 / 8, 1.0
# A task waits so long before it is refused, as sites that were just given up may still be on their way out.
WAIT_FOR_ROOM_S = 1.0
HOW_TO_NEED_LESS = (
    "lower the bond cap (memory grows as its square), raise the cutoff or the threshold, or add machines."
)
# Address space that is taken and hardly used. It matters only under `ulimit -v`.
HEAP_ADDRESS_BYTES = 64 * 2**20
THREAD_ADDRESS_BYTES = 72 * 2**20  # A stack, and the scratch memory of BLAS and of our kernel.
HEAPS_SHARE, THREADS_SHARE = 1 / 16, 1 / 4  # The most that they may take of what that limit leaves.
LEAST_NODE_BYTES = 384 * 2**20  # An idle node holds about a third of this, and sets another third aside.
REMEMBERED_JOBS = 4096  # Far more than come to a node between two attempts at one run.
_M_ARENA_MAX = -8  # For mallopt.
_NO_DESCRIPTOR = errno.EMFILE, errno.ENFILE

T = TypeVar("T")


class _CgroupFiles(NamedTuple):
    """Where one version of control groups keeps its figures."""

    mount: str
    limits: tuple[str, ...]  # The lowest counts. Beyond `memory.high` a group is not killed, but it crawls.
    use: str
    # In memory.stat: the cache of files, which counts as used but can be dropped.
    cache_keys: tuple[str, ...]


_CGROUP_V2 = _CgroupFiles(
    "sys/fs/cgroup",
    ("memory.max", "memory.high"),
    "memory.current",
    ("inactive_file", "active_file", "slab_reclaimable"),
)
_CGROUP_V1 = _CgroupFiles(
    "sys/fs/cgroup/memory",
    ("memory.limit_in_bytes",),
    "memory.usage_in_bytes",
    ("total_inactive_file", "total_active_file"),
)


class _OwnLimit:
    """What this process and its children may hold. Nothing but our own claims enforces it."""

    size_bytes: int | None = None
    children_bytes: Callable[[], int] = int

    def room_bytes(self) -> int:
        if self.size_bytes is None:
            return 2**62
        return self.size_bytes - _resident_bytes() - self.children_bytes()


_own_limit = _OwnLimit()


class Spares(NamedTuple):
    """Pages that are free, but kept for reuse (mps/kernel/pages.c). To the system they are in use."""

    size_bytes: Callable[[], int] = int
    allow: Callable[[int], None] = lambda size_bytes: None


def limit_own_memory(size_bytes: int | None, children_bytes: Callable[[], int] = int) -> None:
    _own_limit.size_bytes, _own_limit.children_bytes = size_bytes, or_as_before(children_bytes)


def parse_size(text: str) -> int:
    """The bytes that a text such as "32G" stands for. As in Slurm, the units are powers of 1,024."""
    found = re.fullmatch(r"(\d{1,9}(?:\.\d+)?) ?([KMGT])(?:i?B)?", text.strip(), re.ASCII | re.IGNORECASE)
    if not found or not (size_bytes := int(float(found[1]) * 1024 ** ("KMGT".index(found[2].upper()) + 1))):
        raise BadInput(
            f"{text!r} is not an amount of memory.", "give a number and a unit, as in 32G or 1500M."
        )
    return min(size_bytes, 2**60)


def part_of_each_node(host_bytes: int, node_count: int) -> int:
    """Of the memory that a host's nodes may hold together. Raises BadInput if that is too little."""
    if (size_bytes := host_bytes // max(1, node_count)) < LEAST_NODE_BYTES:
        raise BadInput(
            f"--memory leaves each node {size_bytes / 2**20:,.0f} MiB, and a node needs "
            f"{LEAST_NODE_BYTES / 2**20:,.0f} to begin.",
            "allow more memory, or start fewer nodes.",
        )
    return size_bytes


def ensure_room(needed_bytes: int) -> int:
    """Raise BadInput unless this process can take so many more bytes, and else return how many it can take.

    It costs a fraction of a millisecond.
    """
    room = _room_for_claim(needed_bytes)
    if needed_bytes > room:
        room = _room_for_claim(needed_bytes, reusable_bytes=free_unused_memory())
    if needed_bytes > room:
        raise Outgrown(f"{Outgrown.OPENING}: {describe_shortage(needed_bytes, room)}.", HOW_TO_NEED_LESS)
    return room


def total_bytes(root: Path = Path("/")) -> int:
    """The memory that this process and its relatives have between them."""
    return min([_machine_memory().total, *(limit for limit, _ in _limited_groups(root))])


def bytes_beside_parent() -> int:
    """What is left of `total_bytes` for a cluster whose parent process waits for it, and so frees nothing."""
    total, parent_bytes = total_bytes(), 0
    with suppress(psutil.Error):
        parent = psutil.Process(os.getppid()).memory_info()
        parent_bytes = parent.rss - parent.shared
    return max(total // 2, total - parent_bytes)


def room_bytes(root: Path = Path("/"), reusable_bytes: int = 0) -> int:
    """The least that the machine, this process's control groups and its own limits have left.

    `reusable_bytes` is address space that the allocator holds but does not use.
    """
    return min(_shared_room(root), _own_room(reusable_bytes)) - RESERVE_BYTES


def _shared_room(root: Path = Path("/")) -> int:
    """What is left by the limits that other programs draw on too."""
    machine = _machine_memory()
    rooms = [int((1 - RESERVE_SHARE) * limit) - used for limit, used in _limited_groups(root)]
    return int(min([machine.available - int(RESERVE_SHARE * machine.total), *rooms]))


def _room_for_claim(least_bytes: int, reusable_bytes: int = 0) -> int:
    """Work that grows by small pieces may fill the reserve, since it is measured again after every few."""
    room = room_bytes(reusable_bytes=reusable_bytes)
    if least_bytes > NEGLIGIBLE_BYTES:
        return room
    with_reserve = room + RESERVE_BYTES - MOST_OVERDRAWN_BYTES  # Its last piece may overdraw the grant.
    return max(room, min(with_reserve, MOST_OVERDRAWN_BYTES))


def limit_heaps(count: int) -> None:
    """glibc gives each thread a heap, and what one of them has freed is of no use to the others."""
    if platform.libc_ver()[0] == "glibc":
        most = max(1, int(HEAPS_SHARE * _address_room()) // HEAP_ADDRESS_BYTES)
        ctypes.CDLL(None).mallopt(_M_ARENA_MAX, min(count, most))


def threads_that_fit(wanted: int) -> int:
    """How many of a node's threads leave most of its address space to runs. Raises BadInput if none does."""
    room, least = _address_room(), RESERVE_BYTES + THREAD_ADDRESS_BYTES
    if wanted and room < least:
        raise BadInput(
            f"`ulimit -v` leaves a node {room / 2**20:,.0f} MiB, and it needs {least / 2**20:,.0f} to begin.",
            "raise that limit, or run on another machine.",
        )
    return min(wanted, max(1, int(THREADS_SHARE * room) // THREAD_ADDRESS_BYTES))


class Budget:
    """Admits the tasks of one node, of whichever run, as long as what they declare fits in memory together.

    Measuring reads a dozen files, and meanwhile no thread can start a task. So one measurement gives an
    allowance, and tasks draw on it as if they never freed anything, until it runs out or is too old.
    """

    def __init__(
        self,
        share_bytes: int,
        children_bytes: Callable[[], int] = lambda: 0,
        end_idle_children: Callable[[], None] = lambda: None,
        spares: Spares | None = None,
    ) -> None:
        """`share_bytes` is this node's part of `total_bytes`. What its child processes use counts too."""
        self._share_bytes, self._children_bytes = share_bytes, or_as_before(children_bytes)
        self._end_idle_children, self._spares = end_idle_children, spares or Spares()
        self._idle_bytes, self._first_address_limit = _resident_bytes(), _address_limit()
        self._allowance_bytes, self._measured_s = 0, 0.0
        self._reserved_bytes = 0  # For the tasks under way.
        self._low_below_bytes = 0  # After a refusal, the node is low on memory until it can have this much.
        self._next_in_line = threading.Lock()  # Or small tasks could keep a large one waiting for ever.
        self._released = threading.Condition()
        self._is_overtaken = False  # The line is, while `reserve_first` waits.

    def reserve(self, needed_bytes: int, least_bytes: int | None = None) -> int:
        """Wait until the task fits beside the others, and return the bytes that it must release.

        One that does not even fit alone gets what there is, if that is at least `least_bytes`. Otherwise this
        raises OutOfMemory.
        """
        with self._next_in_line, self._released:
            while self._is_overtaken or (taken := self._take_in_turn(needed_bytes, least_bytes)) is None:
                self._released.wait()
            return taken

    def reserve_first(self, needed_bytes: int) -> int:
        """The same, but ahead of all tasks that wait. It is for arriving sites, and for one thread only."""
        with self._released:
            self._is_overtaken = True
            try:
                while (taken := self._take_in_turn(needed_bytes, None)) is None:
                    self._released.wait()
                return taken
            finally:
                self._is_overtaken = False
                self._released.notify_all()

    def _take_in_turn(self, needed_bytes: int, least_bytes: int | None) -> int | None:
        """None if others must release theirs first."""
        if not self._take_if_it_fits(needed_bytes):
            if self._reserved_bytes:
                return None
            room = self._make_room(needed_bytes if least_bytes is None else least_bytes, room_bytes)
            self._renew_allowance(needed_bytes := min(needed_bytes, room), room)
            self._take(needed_bytes)
        return needed_bytes

    def reserve_at_once(self, needed_bytes: int) -> bool:
        """Reserve all these bytes if that takes no waiting, and overtakes no task that waits."""
        with self._released:
            does_any_wait = self._is_overtaken or self._next_in_line.locked()
            return not does_any_wait and self._take_if_it_fits(needed_bytes)

    def allow_spares(self, are_wanted: bool) -> None:
        """They are kept only while half of the node's memory, and half of the machine's, stays free."""
        allowed_bytes = 0
        if are_wanted:
            own_bytes = self.limit_bytes() // 2 - self._idle_bytes - self._used_bytes()
            shared_bytes = _shared_room() + self._spares.size_bytes() - total_bytes() // 2
            allowed_bytes = max(0, min(own_bytes, shared_bytes))
        self._spares.allow(allowed_bytes)

    def room_for(self, needed_bytes: int) -> int:
        """`room_bytes`, with the spares given up if it would else be less than is needed."""
        if (room := room_bytes()) >= needed_bytes or not self._spares.size_bytes():
            return room
        self._spares.allow(0)
        return room_bytes()

    def _take_if_it_fits(self, needed_bytes: int) -> bool:
        if time.monotonic() - self._measured_s > UNCHECKED_S:
            self._allowance_bytes = 0
        if needed_bytes > self._allowance_bytes:
            room = self.room_for(needed_bytes + self._reserved_bytes) - self._reserved_bytes
            if room < needed_bytes:
                return False
            self._renew_allowance(needed_bytes, room)
        self._take(needed_bytes)
        return True

    def _renew_allowance(self, needed_bytes: int, room: int) -> None:
        unchecked = max(UNCHECKED_BYTES, int(UNCHECKED_SHARE * min(room, self._share_bytes)))
        self._allowance_bytes, self._measured_s = max(needed_bytes, min(room, unchecked)), time.monotonic()

    def _take(self, needed_bytes: int) -> None:
        self._allowance_bytes -= needed_bytes
        self._reserved_bytes += needed_bytes

    def enlarge(self, reserved_bytes: int, needed_bytes: int, least_bytes: int) -> int | None:
        """For a task under way: let it allocate so many more bytes, or None if it would wait for others.

        Alone, it fares as in `reserve`. It must then release what this returns, or `reserved_bytes` if that
        is more. So its reservation never shrinks, and no other task can take what it will need again.
        """
        with self._released:
            is_allowance_fresh = time.monotonic() - self._measured_s <= UNCHECKED_S
            if not (is_allowance_fresh and needed_bytes <= self._allowance_bytes):
                others_bytes = self._reserved_bytes - reserved_bytes
                if (room := self.room_for(needed_bytes + others_bytes) - others_bytes) < needed_bytes:
                    if others_bytes:
                        return None
                    measure = partial(_room_for_claim, least_bytes)
                    needed_bytes = min(needed_bytes, self._make_room(least_bytes, measure))
                self._allowance_bytes = min(self._allowance_bytes, room)
            self._allowance_bytes = max(0, self._allowance_bytes - needed_bytes)
            self._reserved_bytes += max(0, needed_bytes - reserved_bytes)
            return needed_bytes

    def release(self, reserved_bytes: int) -> None:
        with self._released:
            self._reserved_bytes -= reserved_bytes
            self._released.notify_all()

    def limit_bytes(self) -> int:
        """What this node may use. Limits can be set at any time, so this can change."""
        own_bytes = self._used_bytes() + self._spares.size_bytes() + _own_room()
        return max(0, min(self._share_bytes, total_bytes(), own_bytes))

    def is_low_on_memory(self) -> bool:
        """A task was refused because of other programs, and they have not given the memory back."""
        if self._low_below_bytes and self._used_bytes() + room_bytes() >= self._low_below_bytes:
            self._low_below_bytes = 0
        return bool(self._low_below_bytes)

    def is_half_used(self) -> bool:
        """Has the node used half of its memory, while other programs have left it the rest?

        If the machine runs out of memory at any other time, it is others that took it.
        """
        return self._used_bytes() >= self.limit_bytes() // 2 and not self._is_squeezed(room_bytes())

    def refusal(self, needed_bytes: int) -> OutOfMemory:
        """Say why a task cannot have its memory: other programs have taken it, or our own runs have."""
        room, limit, used = room_bytes(), self.limit_bytes(), self._used_bytes()
        fair_bytes = max(limit // 2, RESERVE_BYTES)  # With less for its runs, a node is low on memory.
        would_fit_without_others = needed_bytes <= max(limit, RESERVE_BYTES)
        # A limit that the node was started with is nobody else's doing, and will not pass.
        is_at_own_limit = _address_limit() == self._first_address_limit and (
            _own_room() - RESERVE_BYTES < needed_bytes
        )
        is_low_on_memory = would_fit_without_others and used + room < fair_bytes and not is_at_own_limit
        if is_low_on_memory:
            self._low_below_bytes = min(fair_bytes, used + needed_bytes + RESERVE_BYTES)
        self._allowance_bytes = 0
        return OutOfMemory(
            needed_bytes, room, limit, is_low_on_memory, self._is_squeezed(max(room, needed_bytes))
        )

    def _is_squeezed(self, more_bytes: int) -> bool:
        """Should the node be able to have more than this beyond what it uses, were it not for other programs?

        The nodes of a machine borrow from each other. If one of them is over its share, it is our own runs
        that have filled the machine.
        """
        if _own_room() - RESERVE_BYTES <= more_bytes:
            return False
        machine_bytes = total_bytes()
        share_bytes = min(self._share_bytes, machine_bytes)
        left_to_nodes = 1 - RESERVE_SHARE - USUAL_OTHERS_SHARE - USUAL_OTHERS_BYTES / machine_bytes
        due_bytes = left_to_nodes * share_bytes - RESERVE_BYTES
        own_bytes = self._idle_bytes + self._used_bytes() + more_bytes
        return own_bytes < due_bytes and (
            share_bytes == machine_bytes or _largest_sibling_bytes() < due_bytes
        )

    def _make_room(self, needed_bytes: int, measure: Callable[..., int]) -> int:
        """No other task runs, so all that can help is to free what is idle and wait a little."""
        self._end_idle_children()
        self._spares.allow(0)
        deadline_s = time.monotonic() + WAIT_FOR_ROOM_S
        while (room := measure(reusable_bytes=free_unused_memory())) < needed_bytes:
            if time.monotonic() >= deadline_s:
                low_before_bytes, refusal = self._low_below_bytes, self.refusal(needed_bytes)
                if refusal.room_bytes >= needed_bytes:  # It came free at the last moment.
                    self._low_below_bytes = low_before_bytes
                    return refusal.room_bytes
                raise refusal
            time.sleep(WAIT_FOR_ROOM_S / 4)
        return room

    def _used_bytes(self) -> int:
        held_bytes = _resident_bytes() - self._spares.size_bytes()
        return max(0, held_bytes - self._idle_bytes) + self._children_bytes()


class FirstLimits:
    """The limits under which each job came to this node. Whoever has lowered one since may raise it again."""

    def __init__(self) -> None:
        self.note = lru_cache(REMEMBERED_JOBS)(lambda job: _changeable_limits())

    def excuse(self, job: str, refusal: OutOfMemory) -> None:
        """If a limit has been lowered, the refusal is no more the job's fault than other programs are."""
        if any(now < first for now, first in zip(_changeable_limits(), self.note(job), strict=True)):
            refusal.is_squeezed = True
            refusal.args = (f"{refusal}, as the node's limit was lowered after the job began",)


def _changeable_limits() -> tuple[int, int]:
    limit = _address_limit()
    return 2**62 if limit == resource.RLIM_INFINITY else limit, total_bytes()


class _HeapStatistics(ctypes.Structure):
    """glibc's `struct mallinfo2`."""

    _fields_ = (("before", 8 * ctypes.c_size_t), ("free_bytes", ctypes.c_size_t), ("after", ctypes.c_size_t))


def free_unused_memory() -> int:
    """Give the system back all that can be given. Returns the address space that the heap keeps for reuse."""
    gc.collect()
    libc = ctypes.CDLL(None)
    if not hasattr(libc, "mallinfo2"):
        return 0
    libc.malloc_trim(0)
    libc.mallinfo2.restype = _HeapStatistics
    return int(libc.mallinfo2().free_bytes)


def oom_kill_count(root: Path = Path("/")) -> int:
    """How many processes the kernel has killed for lack of memory.

    It is the count of this process's control group if that has one, or else the whole machine's.
    """
    with suppress(OSError):
        groups = (root / version.mount / group for version, group in _own_cgroups(root))
        paths = [folder / name for folder in groups for name in ("memory.events", "memory.oom_control")]
        for path in [*paths, root / "proc/vmstat"]:
            if count := re.search(r"^oom_kill (\d+)$", _read(path), re.MULTILINE):
                return int(count[1])
    return 0


def or_as_before(measure: Callable[..., T]) -> Callable[..., T]:
    """Measuring opens files. While the process can open none, the last measurement stands."""
    last: dict[tuple[object, ...], T] = {}

    def measured(*arguments: object) -> T:
        try:
            last[arguments] = measure(*arguments)
        except OSError as error:
            if error.errno not in _NO_DESCRIPTOR or arguments not in last:
                raise
        return last[arguments]

    return measured


@or_as_before
def _machine_memory() -> Any:
    return psutil.virtual_memory()


@or_as_before
def _own_memory() -> Any:
    return psutil.Process().memory_info()


@or_as_before
def _limited_groups(root: Path) -> list[tuple[int, int]]:
    return list(_cgroups(root))


def _resident_bytes() -> int:
    return int(_own_memory().rss)


def _largest_sibling_bytes() -> int:
    """The most that is held by any process that was forked from the same parent, as a machine's nodes are."""
    sizes = [0]
    with suppress(OSError):
        own = psutil.Process()
        for sibling in psutil.process_iter():
            with suppress(psutil.Error):
                if sibling.ppid() == own.ppid() and sibling.cmdline() == own.cmdline():
                    sizes.append(sibling.memory_info().rss)
    return int(max(sizes))


def _address_limit() -> int:
    return resource.getrlimit(resource.RLIMIT_AS)[0]


def _address_room() -> int:
    limit = _address_limit()
    return 2**62 if limit == resource.RLIM_INFINITY else int(limit - _own_memory().vms)


def _own_room(reusable_bytes: int = 0) -> int:
    """What is left by the limits that no other program draws on."""
    return min(_address_room() + reusable_bytes, _own_limit.room_bytes())


def _own_cgroups(root: Path) -> Iterator[tuple[_CgroupFiles, Path]]:
    """The version and the name of each control group that may count this process's memory."""
    for line in _read(root / "proc/self/cgroup").splitlines():
        _, controllers, name = line.split(":", 2)
        if not controllers or "memory" in controllers.split(","):
            yield _CGROUP_V1 if controllers else _CGROUP_V2, Path(name.lstrip("/"))


def _cgroups(root: Path) -> Iterator[tuple[int, int]]:
    """The limit and the use of each control group that has a limit: the process's own, and any above it."""
    for version, group in _own_cgroups(root):
        for folder in (root / version.mount / part for part in (group, *group.parents)):
            texts = (_read(folder / name).strip() for name in version.limits)
            limit = min((int(text) for text in texts if text.isdigit()), default=2**60)
            if limit < 2**60:  # Version 1 says "no limit" with a huge number.
                counts = dict(row.split() for row in _read(folder / "memory.stat").splitlines())
                cache = sum(int(counts.get(key, 0)) for key in version.cache_keys)
                yield limit, int(_read(folder / version.use) or 0) - cache


def _read(path: Path) -> str:
    try:
        return path.read_text()
    except OSError as error:
        if error.errno in _NO_DESCRIPTOR:  # That must not pass for the lack of a limit.
            raise
        return ""


def is_shortage(error: Exception) -> bool:
    """Python has only a plain RuntimeError for a thread or a lock that finds no room."""
    return isinstance(error, MemoryError) or str(error).startswith(
        ("can't start new thread", "can't allocate")
    )
