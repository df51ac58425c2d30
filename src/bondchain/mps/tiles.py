"""The native loop that runs a node's small gates (kernel/tiles.c).

A small gate takes less time than a visit to Python, and all threads of a node share one interpreter. So
Python puts a site into the loop with the layers at which it wants to see it again. Any number of threads then
run whichever gates are ready among the sites inside, and a site comes out when it can have no more.

A local reading needs no such stop. The loop reads each old value that one needs (kernel/series.c).

The loop decides only the order of gates, on which no bit depends. It knows nothing of nodes, checkpoints or
memory. With one thread and no waiting it is deterministic, so the fault simulator runs it as it is.
"""

import ctypes
import sys
import weakref
from bisect import bisect_left
from collections.abc import Callable, Sequence

import numpy as np
from msgspec.structs import replace

from bondchain.mps import gate
from bondchain.mps.dynamic.following import Follower
from bondchain.mps.gate import Truncation
from bondchain.mps.native import kernel, single_threaded
from bondchain.mps.program import Program
from bondchain.mps.site import Site
from bondchain.mps.tensor import Array
from bondchain.mps.views import Found

LAST_RANK = 255


class TilePace(ctypes.Structure):
    """How one thread works in the loop. Three times as cost.py models them, and then two by the clock."""

    _fields_ = (
        ("budget_s", ctypes.c_double),  # It returns once it has run gates worth this much.
        ("shortest_tile_s", ctypes.c_double),
        ("longest_tile_s", ctypes.c_double),  # For when there are gates enough for all threads.
        ("gather_s", ctypes.c_double),  # If it has gates to run, a site waits this long to be taken out.
        ("wait_s", ctypes.c_double),  # If it has none but others do, it waits until so long after it began.
    )


class Spent(ctypes.Structure):
    """What one thread has done."""

    _fields_ = (
        ("modelled_s", ctypes.c_double),  # What its gates should have cost.
        ("cpu_s", ctypes.c_double),  # What they did cost, on all the cores that helped.
        ("waited_s", ctypes.c_double),
        ("gate_count", ctypes.c_ssize_t),
        ("failure", ctypes.c_ssize_t),
        ("failed_bond", ctypes.c_ssize_t),
    )


class TileCounts(ctypes.Structure):
    """Of the gates that are ready, the tiles under way, and the sites that wait to be taken out."""

    _fields_ = (("ready", ctypes.c_ssize_t), ("tiles", ctypes.c_ssize_t), ("leaving", ctypes.c_ssize_t))


class TileLoop:
    """Any thread may call any method."""

    def __init__(
        self,
        program: Program,
        truncation: Truncation,
        threads: int,
        readings: Sequence[tuple[int, Array]] = (),
        follower: Follower | None = None,
    ) -> None:
        """`threads` is the size of the process's pool of cores.

        The readings ascend. Each is its layer, and a byte for each site with what is `Wanted` of it.
        With a `follower` no recipe stops a site, but the loop is for one thread, and has no readings.
        """
        assert not (follower and readings)
        self._program, self._threads, self._follower = program, threads, follower
        row_length = program.site_count + 2  # There is an absent site beyond each end.
        self._memory = np.zeros(kernel.loop_bytes(row_length), np.uint8)
        self._address = self._memory.ctypes.data
        settings = gate.settings_for_kernel(truncation.on_chain(program.header.chain_length), threads)
        kernel.start_loop(self._address, settings, row_length)
        assert all(wanted.nbytes == program.site_count for _, wanted in readings)
        addresses = [(layer, wanted.ctypes.data) for layer, wanted in readings]
        self._readings = np.array([*addresses, (sys.maxsize, 0)], np.intp)
        self._readings_address = self._readings.ctypes.data
        self._borrowed: dict[int, tuple[Site, object]] = {}  # The kernel points into their arrays.
        self.counts = TileCounts.from_buffer(self._memory.data)
        borrowed = self._borrowed, self._readings, readings
        weakref.finalize(self, _empty, self._memory, program.site_count, borrowed).atexit = False

    def put(
        self,
        site: Site,
        left_stop: int,
        right_stop: int,
        widest: int,
        rank: int,
        next_reading: int | None = None,
    ) -> None:
        """The site may have the gates below one layer on its left bond, and below another on its right.

        It also comes out at the end of its page of the program. If it has a bond above `widest`, its next
        gate is not run: both of that gate's sites come out once they are ready for it. So do those of a gate
        whose recipe needs them.
        Among gates whose sites have equal clocks, the lowest `rank` goes first. It is at most LAST_RANK.
        Given the number of the first reading beyond its next gate, the loop reads its values from there on.
        """
        index = site.index
        assert index not in self._borrowed, f"site {index} is in the loop twice"
        page = self._program.page(index, site.clock)
        if follower := self._follower:
            follower.add(site, page)
        elif page.stops and site.layer <= page.stops[-1]:
            if self._program.is_at_recipe(site):
                widest = 0
            else:
                right_stop = min(right_stop, page.stops[bisect_left(page.stops, site.layer)])
        reading_address = 0
        if next_reading is not None:  # A guest may have sent the number, and the kernel trusts it.
            next_layer = page.layers.item(site.clock - page.first_clock)
            assert next_reading >= 0 and self._readings.item(next_reading, 0) > next_layer
            reading_address = self._readings_address + self._readings.strides[0] * next_reading
        fields = gate.site_for_kernel(site, page)
        self._borrowed[index] = site, (fields, page.axes)
        limits = left_stop, right_stop, widest, rank
        kernel.put_site(self._address, fields, *limits, reading_address, page.axes, follower)

    def take_found(self) -> dict[int, Found]:
        """By the layer of the reading. Nothing stays behind for the sake of a site that has been taken."""
        has_readings = len(self._readings) > 1
        by_layer = kernel.take_found(self._address) if has_readings else {}
        return {layer: Found(*fields) for layer, fields in by_layer.items()}

    def advance(self, pace: TilePace, spent: Spent, most_sites: int) -> list[Site]:
        """Run gates on this thread for a while, add them to `spent`, and return the sites that come out."""
        arguments = self._address, ctypes.byref(pace), ctypes.byref(spent)
        with single_threaded():
            kernel.on_a_core(self._threads, kernel.run_tiles, *arguments)
        gate.raise_if_failed(spent.failure, spent.failed_bond, self._follower)
        return self.take(most_sites)

    def take(self, most_sites: int) -> list[Site]:
        """The sites that have come out."""
        sites: list[Site] = []
        while len(sites) < most_sites and (taken := kernel.take_site(self._address)):
            index, new = taken
            old, _ = self._borrowed.pop(index)
            site = gate.site_from_kernel(old, *new) if new else old
            if self._follower and (bits := self._follower.take_bits(index)) != site.bits:
                site = replace(site, bits=bits)
            sites.append(site)
        return sites

    def call_back(self, sites: range = range(0), thread_count: int = 0) -> None:
        """Make these sites come out, and so many threads return, once their present gates are done.

        Any thread that has waited beyond its `wait_s` returns too.
        """
        kernel.call_back(self._address, sites.start, min(sites.stop, self._program.site_count), thread_count)


def run_to_end(
    program: Program,
    sites: Sequence[Site],
    truncation: Truncation,
    pace: TilePace,
    layer: int = sys.maxsize,
    should_pause: Callable[[], bool] = lambda: False,
    loop: TileLoop | None = None,
    spent: Spent | None = None,
    next_reading: Callable[[Site, int], int | None] = lambda site, layer: None,
) -> list[Site]:
    """All the gates that these sites have left below this layer, on this thread alone.

    `should_pause` is asked after some gates. If it says yes, the sites are returned as they are by then.
    Other threads may help, by advancing an empty `loop` that is given here. Then it must not say yes.
    This thread's gates are counted in `spent`. `next_reading` is for `put`, and gets each site that is
    outside the loop, with the layer of its next gate.
    """
    follower = Follower(program.trajectory) if program.is_dynamic and not loop else None
    loop, finished, never = loop or TileLoop(program, truncation, 1, (), follower), list[Site](), sys.maxsize
    is_pausing, spent = False, spent or Spent()
    while len(finished) < program.site_count:
        out, end = {site.index: site for site in sites}, min(layer, program.depth)
        for index in sorted(out):
            site, partner = out[index], out.get(index + 1)
            step = program.next_step(site)
            may_go_on = step[1] == index and step[0] < end and not (is_pausing or follower)
            if may_go_on and partner and program.is_at_recipe(site) and program.next_step(partner) == step:
                for each in site, partner:  # A reading may lie between their last gates and this one.
                    next_reading(each, step[0])
                site, out[index + 1] = gate.advance(program, site, partner, truncation)
                spent.gate_count += 1
                step, is_pausing = program.next_step(site), should_pause()
            number = next_reading(site, step[0])
            if step[0] >= end:
                finished.append(site)
            else:
                loop.put(site, layer, layer, never, 0, number)
        spent.modelled_s = 0
        sites = [] if is_pausing else loop.take(never) or loop.advance(pace, spent, never)
        if is_pausing or should_pause():
            loop.call_back(range(program.site_count))
            finished += [*sites, *loop.take(never)]
            break
    return sorted(finished, key=lambda site: site.index)


def _empty(memory: Array, site_count: int, borrowed: object) -> None:
    """A loop's new tensors are freed only by taking them out. Until then, it points into `borrowed`."""
    kernel.call_back(address := memory.ctypes.data, 0, site_count, 0)
    while kernel.take_site(address):
        pass
    kernel.take_found(address)
