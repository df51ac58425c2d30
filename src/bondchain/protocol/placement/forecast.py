"""How many gates each bond should get next, if the cores could be shared out at will.

Sites are at different layers, so the cost of one layer says little. The forecast moves each bond by the
same share of its way to the horizon, and chooses the share that fills the cores. But a bond's gates run
one after another, and wait for the links (crossing.py), so a hot spot can use only so many cores:

    layer ^  . . . . . . . . . . . . . . .  horizon
          |  ------.             .--------  forecast: the cold bonds get what the hot ones cannot use,
          |  ====.  `._________.'  .======  run ahead, and meet the next hot spot early
          |       `==============='         now
          +-------------------------------> bond

Bond b joins sites b and b + 1, so an array *by bond* is one shorter than one *by site*. Arrays of bond
*dimensions* are one longer instead: they also have the 1 at each end of the chain.
"""

import math
from collections import deque
from collections.abc import Callable

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from bondchain.mps.cost import gate_cost_s, site_bytes, speedup
from bondchain.mps.expected_bonds import expected_bond
from bondchain.mps.gate import Truncation
from bondchain.mps.program import Header, Program
from bondchain.mps.tensor import Array
from bondchain.protocol.placement.crossing import Crossings
from bondchain.protocol.placement.groups import UpcomingGates
from bondchain.schemas.link_speed import LinkSpeed

BEYOND = 1 / 16  # The horizon recedes as the slowest site advances, so the aim is this much further.
LOOKAHEAD = 0.15  # The share of the way to that aim that one forecast covers.
# Cheap bonds are hurried by this power of their cheapness, since any might be the next hot spot.
HURRY_POWER = 0.25
REPORT_AGE_S = 0.1  # Reports differ in age by so much, so the layers of this time are no real lag.
FRONT_AHEAD_S = 0.3  # A few times what it takes to hear of a change and to move the cuts.
HOT = 0.6  # A bond is hot if its dimension is this share of the largest.
FILLS = {"Z2": 0.5, "U(1)": 0.25}  # With one charge: see mps/cost.py.
GROUP_LAYERS = 12  # Groups are planned for the mean of so many layers.


def reading_gates(is_local: bool) -> float:
    """A reading costs about as much as this many gates on every bond. A local one, with all pairs."""
    return 0.2 if is_local else 0.5


class ChainState(Struct, frozen=True):
    """The newest report of each site."""

    layers: Array  # By site: that of its next gate, or the depth if it has none.
    bonds: Array  # The dimensions: site i has bonds[i] on its left.
    horizon: int  # No gate runs at or above this layer for now.
    fills: Array | float = 1.0  # By site: the share of its tensor that its blocks take up (mps/cost.py).
    precision_costs: Array | float = 1.0  # By site: what its gates cost, beside those in double precision.
    first_fill: float = 1.0  # The fill to expect while all sites are still too small to tell.
    footprint: float = 2.0  # The memory that the run takes for each byte of its sites: see memory.py.
    is_measured: bool = True  # If not, some bonds are still guessed from the sizes of files.
    reads_locally: bool = False  # A traversal is dearer, so it is assumed until a node has told.

    @property
    def sizes_bytes(self) -> Array:
        return site_bytes(self.bonds[:-1], self.bonds[1:], self.fills, self.precision_costs)

    @property
    def reading_costs_s(self) -> Array:
        """By site: what the last reading would cost, with the bonds as they are."""
        return np.append(reading_gates(self.reads_locally) * self.gate_costs_s(self.bonds), 0)

    @property
    def bond_layers(self) -> Array:
        """By bond: a layer below which it has had all its gates."""
        return np.asarray(np.maximum(self.layers[:-1], self.layers[1:]))

    def likely_fills(self, dimensions: Array) -> Array:
        """By site, with these bond dimensions. A site that has yet to grow will be as full as the largest."""
        fills, areas = np.broadcast_to(self.fills, len(self.layers)), self.bonds[:-1] * self.bonds[1:]
        grown_fill = fills[areas.argmax()] if self.bonds.max() > 2 else self.first_fill
        return np.where(dimensions[:-1] * dimensions[1:] > areas, grown_fill, fills)

    def gate_costs_s(self, dimensions: Array) -> Array:
        """By bond: the modelled cost of a gate, with these bond dimensions."""
        fills = self.likely_fills(dimensions)
        double_s = gate_cost_s(dimensions[:-2], dimensions[2:], (fills[:-1] + fills[1:]) / 2)
        return np.asarray(double_s * np.broadcast_to(self.precision_costs, len(self.layers))[1:])


class Forecast(Struct, frozen=True):
    """Work for the near future. Times are those of a typical core."""

    gates: Array  # By bond; fractions too.
    work_s: Array  # By bond: the core time of those gates.
    work_at_cap_s: Array  # By bond: the same if it grew to the cap, and had gates all the time.
    work_left_s: Array  # By bond: the core time of all its gates, to the end of the run.
    layers: float  # How many the slowest sites advance.
    gates_abreast: float  # How many gates one of these layers has.
    usual_gates_abreast: float  # How many a layer of the whole circuit has.
    path_s: float  # How long the work takes along its critical path, if crossing a cut takes no time.
    span_s: float  # How long it takes on the given cores and links.
    left_s: float  # The same for the rest of the run, if it goes on like this.
    crossings: Crossings


class Fronts:
    """Expects the edge of a hot region to go on moving as it has.

    Beyond the edge, one node holds hundreds of cheap sites. It would be swamped between two moves.
    """

    def __init__(self) -> None:
        self._past: deque[tuple[float, Array]] = deque()  # Times, and the bond dimensions then.

    def expected_dimensions(self, now_s: float, chain: ChainState) -> Array:
        """The bond dimensions that the chain should have in FRONT_AHEAD_S."""
        self._past.append((now_s, chain.bonds.copy()))
        while len(self._past) > 2 and self._past[1][0] <= now_s - FRONT_AHEAD_S:
            self._past.popleft()
        then_s, old = self._past[0]
        ahead_per_past = FRONT_AHEAD_S / max(now_s - then_s, FRONT_AHEAD_S / 2)

        # By site. Bonds often alternate between two dimensions, so the larger of a site's two counts.
        least_hot = HOT * chain.bonds.max()
        is_hot, was_hot = (np.maximum(each[:-1], each[1:]) > least_hot for each in (chain.bonds, old))
        edges = np.flatnonzero(np.diff(is_hot & ~was_hot, prepend=False, append=False))
        expected = chain.bonds.copy()
        for start, stop in edges.reshape(-1, 2).tolist():  # Each run of sites that has just become hot.
            from_left, from_right = was_hot[start - 1 : start].any(), was_hot[stop : stop + 1].any()
            if from_left != from_right:  # Otherwise it is a new region, or two have met.
                step = int(ahead_per_past * (stop - start))
                ahead = slice(stop, stop + step) if from_left else slice(max(0, start - step), start)
                expected[ahead] = np.maximum(expected[ahead], chain.bonds[start:stop].mean())
        return expected


def expected_fill(header: Header) -> float:
    """The share of a large site that its blocks take up, as far as the symmetry tells before the run."""
    symmetry = header.symmetry
    if symmetry.name == "none" or symmetry.broken_at is not None:
        return 1.0
    # Each charge that crosses a bond splits its sectors again. Beyond two, they seldom all matter.
    middle = header.site_count // 2
    crossing = [
        each for each in symmetry.charges if min(each.qubits, default=middle) < middle <= max(each.qubits)
    ]
    fills = sorted(FILLS[each.group] for each in crossing)[:2]
    return math.prod(fills) if len(fills) == 2 else FILLS["U(1)" if "U(1)" in symmetry.name else "Z2"]


class Forecaster:
    def __init__(self, program: Program, truncation: Truncation, real_s: Callable[[Array], Array]) -> None:
        """`real_s` turns the modelled costs of gates into measured ones."""
        self._depth, self._truncation, self._real_s = program.depth, truncation, real_s
        self._first_fill = expected_fill(program.header)

        # Each bond has a curve of its gates against the layer. The curves are laid end to end, by adding an
        # offset to each bond's layers, so that one interpolation serves the whole chain.
        layers, counts = program.census()
        self._offsets = np.arange(len(counts)) * (layers[-1] + 1.0)
        self._curves = (layers + self._offsets[:, None]).ravel(), counts.astype(float).ravel()
        self.gate_counts = counts[:, -1].astype(float)  # By bond, in the whole circuit.

        # A dimension at most doubles with each site from the chain's end, and quadruples with each gate.
        positions = np.arange(program.site_count + 1)
        doublings = np.minimum(np.minimum(positions, positions[::-1]), 2 * np.pad(self.gate_counts, 1))
        self._possible_dimensions = 2 ** np.minimum(doublings, 32)

    def forecast(
        self,
        chain: ChainState,
        expected: Array,
        cores: float,
        threads: float,
        link: LinkSpeed,
    ) -> Forecast:
        """With these expected bond dimensions, and so many typical cores, on nodes of so many threads.

        All other arrays here are by bond.
        """
        # The aim is the layer that every bond heads for.
        chain = replace(chain, first_fill=self._first_fill)
        layers, slowest = chain.bond_layers, int(chain.layers.min())
        lead = max(chain.horizon - slowest, 8)
        aim = min(slowest + lead * (1 + BEYOND), self._depth)
        done, layers_to_aim = self._gates_below(layers), np.maximum(aim - layers, 0)
        gates_to_aim = self._gates_below(layers + layers_to_aim) - done
        gates_abreast = max(1.0, gates_to_aim.sum() / max(1, aim - slowest))

        # What a gate costs in core time, and how long it takes with the help of its node's other cores.
        dimensions = self._likely_dimensions(chain, expected, done)
        cost_s = self._real_s(chain.gate_costs_s(dimensions))
        gate_s = cost_s / speedup(cost_s, threads)
        fills = chain.likely_fills(dimensions)
        size_bytes = site_bytes(dimensions[:-1], dimensions[1:], fills, chain.precision_costs)[1:]
        layer_count = max(1.0, LOOKAHEAD * (aim - slowest))
        crossings = Crossings(cost_s * (gates_to_aim > 0), gate_s, size_bytes, link, threads)

        # A cycle lasts from one gate on a bond to the next. The cores or the slowest cycle set the pace.
        padded_s = np.pad(gate_s, 1)
        uncut_cycle_s = gate_s + np.maximum(padded_s[:-2], padded_s[2:])
        cycle_s = np.maximum(uncut_cycle_s, 2 * crossings.fastest_layer_s())
        to_aim_s = max(float(gates_to_aim @ cost_s) / cores, float((gates_to_aim * cycle_s).max()), 1e-9)
        span_s = LOOKAHEAD * to_aim_s

        # A bond may only seem to lag behind the bulk of the work, or to lead it, by the age of its report.
        gates_soon = self._gates_below(layers + LOOKAHEAD * layers_to_aim) - done
        lag = np.average(layers, weights=gates_soon * cost_s + 1e-12) - layers
        stale_layers = REPORT_AGE_S * (max(1, aim - slowest) / to_aim_s)
        real_layers_to_aim = layers_to_aim - np.clip(lag, -stale_layers, stale_layers)
        layers_soon = np.clip(LOOKAHEAD * real_layers_to_aim, 0, layers_to_aim)
        gates_soon = self._gates_below(layers + layers_soon) - done

        # Fill the cores for that span of time. No bond can take more gates than it has cycles.
        wanted = gates_soon / LOOKAHEAD * (cost_s.max() / cost_s) ** HURRY_POWER
        most = np.minimum(gates_to_aim, span_s / cycle_s)
        gates = np.minimum(_water_level(wanted * cost_s, most * cost_s, span_s * cores) * wanted, most)

        # A chain of gates may stay at the dearest bond, or wander. It is then as long as there are layers.
        path_s = max(float((gates * uncut_cycle_s).max()), float(gates @ gate_s) / gates_abreast)
        to_aim_s = max(to_aim_s, float(gates_to_aim @ gate_s) / gates_abreast)
        cost_at_cap_s = self._real_s(chain.gate_costs_s(self._largest_dimensions(chain)))
        return Forecast(
            gates=gates,
            work_s=gates * cost_s,
            work_at_cap_s=np.minimum(self.gate_counts - done, layer_count / 2) * cost_at_cap_s,
            work_left_s=self._work_left_by_bond_s(chain),
            layers=layer_count,
            gates_abreast=gates_abreast,
            usual_gates_abreast=self.gate_counts.sum() / max(1, self._depth),
            path_s=path_s,
            span_s=max(span_s, path_s),
            left_s=to_aim_s * max(1.0, (self._depth - slowest) / lead),
            crossings=crossings,
        )

    def upcoming(self, chain: ChainState, expected: Array) -> UpcomingGates:
        """With these expected bond dimensions. Near the end it looks back too, so that little changes."""
        chain = replace(chain, first_fill=self._first_fill)
        starts = np.maximum(
            0, chain.bond_layers - max(0, int(chain.layers.min()) + GROUP_LAYERS - self._depth)
        )
        stops = np.minimum(starts + GROUP_LAYERS, self._depth)
        dimensions = np.maximum(chain.bonds, np.minimum(expected, self._largest_dimensions(chain)))
        fills = chain.likely_fills(dimensions)
        return UpcomingGates(
            per_layer=(self._gates_below(stops) - self._gates_below(starts)) / np.maximum(stops - starts, 1),
            cost_s=self._real_s(chain.gate_costs_s(dimensions)),
            held_bytes=site_bytes(dimensions[:-1], dimensions[1:], fills, chain.precision_costs),
            fills=(fills[:-1] + fills[1:]) / 2,
        )

    def gates_done(self, chain: ChainState) -> Array:
        """By bond."""
        return self._gates_below(chain.bond_layers)

    def work_left_s(self, chain: ChainState) -> float:
        """The core time of all the gates that are left."""
        return float(self._work_left_by_bond_s(chain).sum())

    def _work_left_by_bond_s(self, chain: ChainState) -> Array:
        """A bond that has had no gate yet is expected to cost no less than the mean of those that have."""
        done = self.gates_done(chain)
        cost_s = self._real_s(chain.gate_costs_s(self._likely_dimensions(chain, chain.bonds, done)))
        if (has_begun := done >= 1).any():
            cost_s = np.where(has_begun, cost_s, np.maximum(cost_s, cost_s[has_begun].mean()))
        return np.asarray((self.gate_counts - done) * cost_s)

    def _likely_dimensions(self, chain: ChainState, expected: Array, done: Array) -> Array:
        """Allow for bonds that have yet to grow. `done` counts each bond's gates so far."""
        largest = self._largest_dimensions(chain)
        dimensions: Array = np.maximum(chain.bonds, np.minimum(expected, largest))
        has_just_begun = done.sum() < np.count_nonzero(self.gate_counts)
        if has_just_begun:  # Little is known, and bonds usually grow fast.
            return np.asarray(np.maximum(dimensions, largest))
        return dimensions

    def _largest_dimensions(self, chain: ChainState) -> Array:
        widest = expected_bond(self._truncation, int(chain.bonds.max()))
        return np.asarray(np.minimum(widest, self._possible_dimensions))

    def _gates_below(self, layers: Array) -> Array:
        """How many gates each bond has below its own one of these layers."""
        return np.asarray(np.interp(layers + self._offsets, *self._curves))


def _water_level(wanted: Array, most: Array, supply: float) -> float:
    """The share, at most 1, at which sum(min(share * wanted, most)) uses up the supply."""
    share = 0.0
    for _ in range(8):  # Newton's method on a concave function: it rises to the answer.
        is_rising = share * wanted < most
        slope = float(wanted @ is_rising)
        better = (supply - float(most @ ~is_rising)) / slope if slope else 1.0
        if better >= 1 or better < share * 1.01:
            return min(1.0, better)
        share = better
    return share
