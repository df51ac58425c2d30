"""How many gates each bond should get next, if the cores could be shared out at will.

Sites are at different layers, so the cost of one layer says little. The forecast moves each bond by the
same share of its way to the horizon, and chooses the share that fills the cores. But a bond's gates run
one after another, and wait for the links (crossing.py), so a hot spot can use only so many cores:

    layer ^  . . . . . . . . . . . . . . .  horizon
          |  ------.             .--------  forecast: the cold bonds get what the hot ones cannot use,
          |  ====.  `._________.'  .======  run ahead, and meet the next hot spot early
          |       `==============='         now
          +-------------------------------> bond
"""

from collections import deque
from collections.abc import Callable

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from bondchain.mps.cost import gate_cost_s, site_bytes, speedup
from bondchain.mps.program import Program
from bondchain.mps.site import Array
from bondchain.protocol.placement.crossing import Crossings
from bondchain.schemas.link_speed import LinkSpeed

BEYOND = 1 / 16  # The horizon recedes as the slowest site advances, so the aim is this much further.
LOOKAHEAD = 0.15  # The share of the way to the horizon that one forecast covers.
# Cheap bonds are hurried by this power of their cheapness: any might be the next hot spot.
LOOK_AHEAD_POWER = 0.25
REPORT_AGE_S = 0.1  # Reports differ in age by so much, so the layers of this time are no real lag.
FRONT_AHEAD_S = 0.3  # A few times what it takes to hear of a change and to move the cuts.
HOT = 0.6  # A bond is hot if it is this share of the largest.
READING_GATES = 0.5  # The last reading costs about as much as this many gates on every bond.


class ChainState(Struct, frozen=True):
    """The newest report of each site."""

    layers: Array  # Of each site's next gate; the depth if it has none.
    bonds: Array  # site_count + 1 dimensions: site i has bonds[i] on its left.
    horizon: int  # No gate runs at or above this layer for now.
    fills: Array | float = 1.0  # Of each site: see mps/cost.py.
    precision_costs: Array | float = 1.0  # Likewise.
    first_fill: float = 1.0  # What to expect of sites while all are still too small to tell.

    @property
    def sizes_bytes(self) -> Array:
        return site_bytes(self.bonds[:-1], self.bonds[1:], self.fills)

    @property
    def reading_costs_s(self) -> Array:
        """What the last reading would cost at each site, with the bonds as they are."""
        return np.append(READING_GATES * self.gate_costs_s(self.bonds), 0)

    def likely_fills(self, bonds: Array) -> Array:
        """If the chain had these bonds. A site that has yet to grow will be as full as the largest."""
        fills = np.broadcast_to(self.fills, len(self.layers))
        largest = int(np.argmax(self.bonds[:-1] * self.bonds[1:]))
        typical = fills[largest] if self.bonds.max() > 2 else self.first_fill
        return np.where(bonds[:-1] * bonds[1:] > self.bonds[:-1] * self.bonds[1:], typical, fills)

    def gate_costs_s(self, bonds: Array) -> Array:
        """If the chain had these bonds."""
        fills = self.likely_fills(bonds)
        precision_costs = np.broadcast_to(self.precision_costs, len(self.layers))
        double_s = gate_cost_s(bonds[:-2], bonds[2:], (fills[:-1] + fills[1:]) / 2)
        return np.asarray(double_s * precision_costs[1:])


class Forecast(Struct, frozen=True):
    """Work for the near future. Times are those of a typical core."""

    gates: Array  # For each bond; fractions too.
    work_s: Array  # For each bond.
    work_at_cap_s: Array  # What that would be for a bond that grew to the cap, and had gates all the time.
    layers: float  # How many the slowest sites advance.
    gates_abreast: float  # How many gates one of these layers has,
    usual_gates_abreast: float  # and how many a layer of the whole circuit has.
    path_s: float  # How long the work takes along its critical path, if crossing a cut takes no time.
    span_s: float  # How long it takes on the given cores and links.
    left_s: float  # The same for the rest of the run, if it goes on like this.
    crossings: Crossings


class Fronts:
    """Expects the edge of a hot region to go on moving as it has.

    Beyond the edge, one node holds hundreds of cheap sites. It would be swamped between two moves.
    """

    def __init__(self) -> None:
        self._past: deque[tuple[float, Array]] = deque()  # Times, and the bonds then.

    def expected_bonds(self, now_s: float, chain: ChainState) -> Array:
        past = self._past
        past.append((now_s, chain.bonds.copy()))
        while len(past) > 2 and past[1][0] <= now_s - FRONT_AHEAD_S:
            past.popleft()
        then_s, old_bonds = past[0]
        stretch = FRONT_AHEAD_S / max(now_s - then_s, FRONT_AHEAD_S / 2)

        bonds = chain.bonds.copy()
        is_hot, was_hot = (_is_hot(each, int(bonds.max())) for each in (bonds, old_bonds))
        edges = np.flatnonzero(np.diff(is_hot & ~was_hot, prepend=False, append=False))
        for start, stop in edges.reshape(-1, 2).tolist():  # Each stretch that has just become hot.
            from_left, from_right = was_hot[start - 1 : start].any(), was_hot[stop : stop + 1].any()
            step = int(stretch * (stop - start))
            ahead = slice(stop, stop + step) if from_left else slice(max(0, start - step), start)
            if from_left != from_right:
                bonds[ahead] = np.maximum(bonds[ahead], chain.bonds[start:stop].mean())
        return bonds


class Forecaster:
    def __init__(self, program: Program, max_bond: int, real_s: Callable[[Array], Array]) -> None:
        """`real_s` turns the modelled costs of gates into measured ones."""
        self._depth, self._real_s = program.depth, real_s
        symmetry = program.header.symmetry
        is_symmetric = symmetry.name != "none" and symmetry.broken_at is None
        self._first_fill = (0.25 if "U(1)" in symmetry.name else 0.5) if is_symmetric else 1.0
        # All bonds' counts are laid end to end, so that one interpolation serves the whole chain.
        edges, counts = program.census()
        self._totals = counts[:, -1].astype(float)
        self._layer_bases = np.arange(len(counts)) * (edges[-1] + 1.0)
        self._layers = (edges + self._layer_bases[:, None]).ravel()
        self._counts = counts.astype(float).ravel()

        to_end = np.minimum(np.arange(program.site_count + 1), np.arange(program.site_count, -1, -1))
        doublings = np.minimum(to_end, 2 * np.pad(self._totals, 1))  # A gate at most quadruples its bond.
        self._largest_bonds = np.minimum(max_bond, 2 ** np.minimum(doublings, 32))

    def forecast(
        self, chain: ChainState, bonds: Array, cores: float, threads: float, link: LinkSpeed
    ) -> Forecast:
        """If the chain had these bonds, and so many typical cores in all, on nodes of so many threads."""
        chain = replace(chain, first_fill=self._first_fill)
        layers, slowest = np.maximum(chain.layers[:-1], chain.layers[1:]), int(chain.layers.min())
        done, lead = self._gates_below(layers), max(chain.horizon - slowest, 8)
        aim = min(slowest + lead * (1 + BEYOND), self._depth)
        layers_ahead = np.maximum(aim - layers, 0)
        ahead = self._gates_below(layers + layers_ahead) - done
        gates_abreast = max(1.0, ahead.sum() / max(1, aim - slowest))

        bonds = self._likely_bonds(chain, bonds, done)
        cost_s = self._real_s(chain.gate_costs_s(bonds))
        gate_s = cost_s / speedup(cost_s, threads)
        size_bytes = site_bytes(bonds[1:-1], bonds[2:], chain.likely_fills(bonds)[1:])
        crossings = Crossings(cost_s * (ahead > 0), gate_s, size_bytes, link, threads)
        # Between two gates on one bond, each of its sites has a gate with its other neighbour.
        beside_s = np.pad(gate_s, 1)
        uncut_cycle_s = gate_s + np.maximum(beside_s[:-2], beside_s[2:])
        cycle_s = np.maximum(uncut_cycle_s, 2 * crossings.fastest_layer_s())
        to_horizon_s = max(float(ahead @ cost_s) / cores, float((ahead * cycle_s).max()), 1e-9)
        span_s = LOOKAHEAD * to_horizon_s

        most = np.minimum(ahead, span_s / cycle_s)
        soon = self._gates_below(layers + LOOKAHEAD * layers_ahead) - done
        lag = np.average(layers, weights=soon * cost_s + 1e-12) - layers  # Behind where most of the work is.
        layers_per_s = max(1, aim - slowest) / to_horizon_s
        seeming_lag = np.clip(lag, -REPORT_AGE_S * layers_per_s, REPORT_AGE_S * layers_per_s)
        layers_soon = np.clip(LOOKAHEAD * (layers_ahead - seeming_lag), 0, layers_ahead)
        soon = self._gates_below(layers + layers_soon) - done
        wanted = soon / LOOKAHEAD * (cost_s.max() / cost_s) ** LOOK_AHEAD_POWER
        share = _water_level(wanted * cost_s, most * cost_s, span_s * cores)
        gates = np.minimum(share * wanted, most)

        # A chain of gates may stay at the dearest bond, or wander. It is then as long as there are layers.
        path_s = max(float((gates * uncut_cycle_s).max()), float(gates @ gate_s) / gates_abreast)
        to_horizon_s = max(to_horizon_s, float(ahead @ gate_s) / gates_abreast)
        layer_count = max(1.0, LOOKAHEAD * (aim - slowest))
        cost_at_cap_s = self._real_s(chain.gate_costs_s(self._largest_bonds))
        return Forecast(
            gates=gates,
            work_s=gates * cost_s,
            work_at_cap_s=np.minimum(self._totals - done, layer_count / 2) * cost_at_cap_s,
            layers=layer_count,
            gates_abreast=gates_abreast,
            usual_gates_abreast=self._totals.sum() / max(1, self._depth),
            path_s=path_s,
            span_s=max(span_s, path_s),
            left_s=to_horizon_s * max(1.0, (self._depth - slowest) / lead),
            crossings=crossings,
        )

    def work_left_s(self, chain: ChainState) -> float:
        done = self._gates_below(np.maximum(chain.layers[:-1], chain.layers[1:]))
        cost_s = self._real_s(chain.gate_costs_s(self._likely_bonds(chain, chain.bonds, done)))
        return float((self._totals - done) @ cost_s)

    def _likely_bonds(self, chain: ChainState, expected: Array, done: Array) -> Array:
        """`done` counts each bond's gates so far."""
        bonds, started = (
            np.maximum(chain.bonds, np.minimum(expected, self._largest_bonds)),
            np.pad(done >= 1, 1),
        )
        if done.sum() < np.count_nonzero(self._totals):  # Little is known, and bonds usually grow fast.
            return np.asarray(np.maximum(bonds, self._largest_bonds))
        if started.any():  # Bonds that a front has yet to reach will be like those behind it.
            typical = np.minimum(bonds[started].mean(), self._largest_bonds)
            bonds = np.where(started, bonds, np.maximum(bonds, typical))
        return np.asarray(bonds)

    def _gates_below(self, layers: Array) -> Array:
        return np.asarray(np.interp(layers + self._layer_bases, self._layers, self._counts))


def _is_hot(bonds: Array, largest: int) -> Array:
    """For each site. Bonds often alternate between two sizes, so the larger of its two counts."""
    return np.asarray(np.maximum(bonds[:-1], bonds[1:]) > HOT * largest)


def _water_level(wanted: Array, most: Array, supply: float) -> float:
    """The share, at most 1, at which sum(min(share * wanted, most)) uses up the supply."""
    share = 0.0
    for _ in range(8):  # Newton's method on a concave function: it rises to the answer.
        rising = share * wanted < most
        slope = float(wanted @ rising)
        step = (supply - float(most @ ~rising)) / slope if slope else 1.0
        if step >= 1 or step < share * 1.01:
            return min(1.0, step)
        share = step
    return share
