"""How many nodes a run uses, where its cuts are, and how far they swing. None of that changes the bits.

The nodes' timings say what gates cost and how fast each node is (speeds.py), and their links say what a cut
costs (crossing.py). The forecast says how much work each bond should get next (forecast.py). From these come
a few layouts, some faster and some cheaper to reach (options.py). Where a few large gates set the pace,
those are layouts with members (group_options.py).

This file decides whether to move. The time that is lost by staying with a worse layout adds up as *regret*,
and the cuts move once that is more than a move would cost (Nicol and Saltz 1988). That rule may move just
before the run ends, and the price is then lost. So a run keeps its first layout until it has lasted long
enough to bear such a loss. For a great gain, it is enough that the work that is left will make it so long.
"""

import math
from collections.abc import Sequence
from functools import partial
from itertools import compress
from typing import NamedTuple

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from bondchain.mps.expected_bonds import saturated_bond
from bondchain.mps.gate import Truncation
from bondchain.mps.program import Program
from bondchain.mps.tensor import Array
from bondchain.protocol.layout import Layout
from bondchain.protocol.placement.coming_bonds import ComingBonds, Levelling
from bondchain.protocol.placement.crossing import BUSY_ENOUGH, UNMEASURED_LINK, is_far_worse, typical_link
from bondchain.protocol.placement.forecast import ChainState, Forecast, Forecaster, Fronts
from bondchain.protocol.placement.group_options import GroupOptions, fit_for_groups
from bondchain.protocol.placement.groups import GroupPlanner
from bondchain.protocol.placement.memory import (
    NodeCounts,
    Shortages,
    even_cuts,
    in_order_of,
    is_even,
    rooms_bytes,
    with_bra,
)
from bondchain.protocol.placement.memory_groups import GroupTrials
from bondchain.protocol.placement.options import LEAST_WORK_S, NOISE, LayoutOption, LayoutOptions, lay_out
from bondchain.protocol.placement.spares import Whereabouts, with_spares
from bondchain.protocol.placement.speeds import (
    ClockedSpeeds,
    Speeds,
    Worker,
    room_for_state_bytes,
    total_threads,
)
from bondchain.schemas.link_speed import LinkSpeed

HOT_SPOT_LAYERS = 4  # A great imbalance is expected to last so many layers, even if it has only just begun.
CALM_PAUSES = 4  # While little changes, plans are made this many times less often.
# What any move costs, however few sites travel: every node calls its sites back, and the swings fall out of
# step. Between machines that takes several times as long as on one host, so it grows with the links' delay.
COMMIT_S, COMMIT_DELAYS, LONGEST_COMMIT_S = 0.02, 300, 0.2
ANNOUNCE_S = 1e-6  # And this times the square of the nodes, since each is sent the whole layout.
BEARABLE_LOSS = 0.1  # As a share of the whole run, for a move that turns out to be in vain.
GREAT_GAIN = 0.5  # A share of the time. Between machines, smaller gains have often failed to come.
LATER_MOVES = 2  # A layout that suits only the near future is charged for at most so many further moves.
MOVE_DELAY_S = 0.15  # From the reports that call for a move to its effect.
# A layout that is forced on the run is chosen as if it would last this long, or with groups so many layers.
STOPGAP_S, STOPGAP_LAYERS = 1.0, 8
LAYERS_UNDER_WAY = 3
SLOW = 0.6  # Of the typical speed. The history then names the node's speed as the reason for a move.
SLOW_LINK_PATIENCE = 1.1  # A node with a slow link is not moved off to gain less than this factor.
NOTICEABLE = 0.1  # The last reading counts once it is this share of the work that is left.
# Planning groups takes longer, so that is done at most so often in the time of the largest gate on a node.
PLANS_PER_GATE, LONGEST_PAUSE_S = 2, 1.0

_FIRST_LAYOUT = "first layout"
_SHORT_OF_MEMORY = "a node is short of memory"
_NO_USE_FOR_MEMBERS = "it has no more use for members"
_IDLE_NODES_JOIN = "idle nodes join its slowest groups"
_BALANCING_IS_OFF = "balancing is off, so it uses all the nodes that it is given"


class Move(Struct, frozen=True):
    layout: Layout
    reason: str  # For the history.


class _Prospect(NamedTuple):
    layers: float  # The pace of an option is the time of so many.
    left_s: float  # Of the run, with the best layout,
    least_left_s: float  # and the least that it could be.
    stopgap_s: float


class Balancer:
    """One for each run. A new leader makes a new one, so what it has learnt may be forgotten."""

    def __init__(self, program: Program, truncation: Truncation, balance: bool) -> None:
        """With `balance` off, the cuts are even, and move only when the workers change."""
        self._site_count, self._depth, self._balance = program.site_count, program.depth, balance
        # That of the attempt before. A new one begins near it, so that machines load their own files.
        self.previous_layout: Layout | None = None
        self.nodes_reason = "" if balance else _BALANCING_IS_OFF
        self.work_left_s = math.inf  # On one core, as `useful_threads` last found.
        self.may_spread = False  # Its ranges may have members.
        self.reads_locally = False  # Then those read too.
        self.member_threads = 0  # How many more would help it as members, as `useful_threads` last found.
        self._groups_pause_s = 0.0
        self._speeds, self._clocked_speeds, self._fronts = Speeds(), ClockedSpeeds(), Fronts()
        self._forecaster = Forecaster(program, truncation, self._speeds.real_s)
        self._coming = ComingBonds(self._forecaster.gate_counts, saturated_bond(truncation))
        self._levelling = Levelling(saturated_bond(truncation))
        self._threads, self._link = 1.0, UNMEASURED_LINK  # Of a typical node.
        self._first_plan_s, self._last_plan_s = math.inf, -math.inf
        self._last_size = 0.0  # See `_size`.
        self._regret_s = 0.0
        self._unfilled_s = 0.0  # For so long, idle nodes could have helped its slowest groups.
        self.is_spread = False  # Its cuts are even in bytes, and not in work: see memory.py.
        self.bra_sizes_bytes: Array | float = 0.0  # By site.
        self._shortages, self._trials = Shortages(program.site_count), GroupTrials()
        self._has_stood_still = False  # The attempt began spread, and no cut has moved since.
        self._first_group_nodes = 0  # If it began spread and with members: how many nodes were fit for those.
        self._could_have_begun_in_groups = True  # Not if only a reading was left that needs whole sites.

    def see_shortage(
        self,
        chain: ChainState,
        workers: Sequence[Worker],
        layout: Layout,
        node: str,
        is_squeezed: bool,
        is_in_gate: bool = False,
    ) -> bool:
        """The run has run out of memory on this node. Say whether other layouts would have been of no use.

        A move takes memory too, so only an attempt whose cuts have stood still from its start is proof.
        """
        shortages = self._shortages
        shortages.note_sizes(with_bra(chain.sizes_bytes, self.bra_sizes_bytes), chain.is_measured)
        if workers and chain.is_measured and (is_in_gate or layout.members):
            self._trials.see_large_gate(chain, min(each.memory_bytes for each in workers))
        if self._first_group_nodes and not is_squeezed:
            self._trials.see_tried(self._first_group_nodes, int(chain.layers.min()))
        if layout.members or (
            self._could_have_begun_in_groups and self._next_groups(workers, shortages.sizes)
        ):
            return False
        if len(workers) <= 1 or not (self._has_stood_still and is_even(layout, workers, shortages.sizes)):
            return len(workers) == 1 and self._has_stood_still
        count = min(len(workers), shortages.helpful_counts(workers).most or len(workers))
        return shortages.see_even(layout.by_node.get(node, range(0)), count, is_squeezed)

    @property
    def part_share(self) -> float:
        """After a shortage: members could leave a node with so much of a large gate. 1 if they could not."""
        return self._trials.part_share if self.may_spread and self._balance else 1.0

    def helpful_counts(self, workers: Sequence[Worker]) -> NodeCounts:
        """After a shortage on these workers. Further nodes may help as owners, or as members."""
        as_owners = self._shortages.helpful_counts(workers)
        in_group = self._trials.useful_nodes if self.part_share < 1 else 0
        least = len(workers) + 1 if len(workers) < in_group else as_owners.least
        return NodeCounts(least, as_owners.most and max(as_owners.most, in_group))

    def is_reading(self, chain: ChainState) -> bool:
        """Is nothing left but the last reading? Its state then stays where it is, unless a node goes."""
        return bool(chain.layers.min() >= self._depth)

    def useful_threads(self, chain: ChainState) -> int:
        """How many cores would help the run now: those that it would keep busy if it had any number."""
        dimensions = self._coming_dimensions(chain)
        unlimited = self._forecaster.forecast(chain, dimensions, 1e9, self._threads, self._link)
        busy_cores = unlimited.work_s.sum() / unlimited.span_s
        self.work_left_s, reading_s = self._forecaster.work_left_s(chain), chain.reading_costs_s
        # Without this, the run would shrink to one node just before its last reading.
        if reading_s.sum() > NOTICEABLE * self.work_left_s:
            busy_cores = max(busy_cores, reading_s.sum() / reading_s.max() / 2)
            self.work_left_s += reading_s.sum()
        threads = max(1, math.ceil(min(busy_cores / BUSY_ENOUGH, self.work_left_s / LEAST_WORK_S)))
        planner = self._group_planner(chain)
        node_count = math.ceil(planner.useful_nodes()) if planner else 0
        self.member_threads = max(0, node_count * round(self._threads) - threads)
        return threads

    def propose(
        self,
        now_s: float,
        chain: ChainState,
        workers: Sequence[Worker],
        current: Layout | None,
        checkpoint: Whereabouts | None = None,
    ) -> Move | None:
        """A better layout over some or all of the workers, or None to stay. Called many times a second.

        Never None if there is no current layout, or if it uses a node that is not among the workers.
        `checkpoint` is given for a restart after a loss: see spares.py.
        """
        is_off = not self.may_spread or (self.is_reading(chain) and not self.reads_locally)
        if is_off and current and current.members:
            if self.is_spread:  # Its owners may have no room for the whole state, so the members keep theirs.
                return self._spread(
                    chain, list(workers), current, _NO_USE_FOR_MEMBERS, may_have_members=False
                )
            alone = current.without_members()
            return self.propose(now_s, chain, workers, alone, checkpoint) or Move(alone, _NO_USE_FOR_MEMBERS)
        if current is None:
            current, forced_by = self.previous_layout, _FIRST_LAYOUT
        elif gone := sorted(current.range_of.keys() - {worker.name for worker in workers}):
            forced_by = f"moving off {', '.join(gone)}"
        elif self._is_time_to_plan(now_s, chain, workers):
            forced_by = ""
        else:
            return None
        elapsed_s = min(now_s - self._last_plan_s, CALM_PAUSES * self._pause_s(workers))
        self._first_plan_s = min(self._first_plan_s, now_s)
        self._last_plan_s, self._last_size = now_s, _size(chain, workers)
        workers = sorted(workers, key=Worker.place_in_line)  # A first layout has this order.
        threads = np.array([worker.threads for worker in workers])
        self._threads = float(threads @ threads / threads.sum())  # Those of the average thread's node.
        self._link = typical_link(worker.link for worker in workers)
        if self.is_spread:
            return self._spread(chain, workers, current, forced_by, may_have_members=not is_off)
        self._shortages, self._trials = Shortages(self._site_count), GroupTrials()
        self._has_stood_still, self._first_group_nodes, self._could_have_begun_in_groups = False, 0, True
        clocked = self._clocked_speeds.update((), 0.0)
        fastest_first = sorted(workers, key=lambda worker: -clocked.get(worker.name, 1.0))
        kept = checkpoint and with_spares(checkpoint, fastest_first, chain, may_have_members=not is_off)
        if kept and (self._balance or len(kept.ranges) == len(workers)):
            return Move(kept, forced_by)
        if self._balance:
            return self._plan(elapsed_s, chain, workers, current, forced_by)
        return self._even_cuts(workers, current, forced_by)

    def _is_time_to_plan(self, now_s: float, chain: ChainState, workers: Sequence[Worker]) -> bool:
        if len(workers) == 1 or (self._balance and self.is_reading(chain)):
            return False
        if not chain.is_measured:  # A site that is guessed to be dense would pass for a hot spot.
            return False
        is_calm = not self._regret_s and math.isclose(_size(chain, workers), self._last_size, rel_tol=0.01)
        return now_s - self._last_plan_s >= self._pause_s(workers) * (CALM_PAUSES if is_calm else 1)

    def _pause_s(self, workers: Sequence[Worker]) -> float:
        """The time between two plans. Making one takes about a fortieth of this."""
        return max(0.04 + 5e-4 * len(workers), self._groups_pause_s)

    def _plan(
        self, elapsed_s: float, chain: ChainState, workers: list[Worker], old: Layout | None, forced_by: str
    ) -> Move | None:
        """`forced_by` is the reason why the run cannot stay with the old layout, if there is one."""
        # These arrays are by worker.
        dearest_gate_s = float(self._speeds.real_s(chain.gate_costs_s(chain.bonds)).max())
        speeds = self._speeds.update(workers, elapsed_s, dearest_gate_s)
        by_name = dict(zip((worker.name for worker in workers), speeds.tolist(), strict=True))
        dimensions = self._fronts.expected_dimensions(self._last_plan_s, chain)
        by_name |= self._clocked_speeds.update(workers, elapsed_s) if old and old.members else {}
        if groups := self._group_options(chain, workers, by_name, old):
            forced_by = forced_by or self._leave_slow_links(chain, workers, old)
            # A move gains nothing in the layers that are under way.
            layer_s, layer_count = groups.best.pace_s, self._depth - int(chain.layers.min())
            left_s = layer_s * max(0, layer_count - LAYERS_UNDER_WAY)
            prospect = _Prospect(1.0, left_s, left_s, layer_s * min(layer_count, STOPGAP_LAYERS))
            move = self._choose(groups, prospect, elapsed_s, by_name, old, forced_by)
            refilled = groups.refilled() if not move and layer_count > STOPGAP_LAYERS else None
            self._unfilled_s = self._unfilled_s + elapsed_s if refilled else 0.0
            if refilled and self._unfilled_s > max(layer_s, self._commit_s / NOISE):
                self._unfilled_s = 0.0
                return Move(refilled, _IDLE_NODES_JOIN)
            return move
        if old and old.members:
            forced_by = forced_by or _NO_USE_FOR_MEMBERS

        dimensions = np.maximum(dimensions, self._coming_dimensions(chain))
        threads = np.array([worker.threads for worker in workers])
        is_chosen, forecast = self._choose_workers(chain, dimensions, workers, speeds * threads, old)

        left_out = [worker.name for worker in compress(workers, ~is_chosen)]
        if old and not forced_by and (to_empty := sorted(old.by_node.keys() & left_out)):
            if not self._can_bear_vain_move():
                return None
            forced_by = _moving_off(to_empty)
        workers, speeds = list(compress(workers, is_chosen)), speeds[is_chosen]
        options = LayoutOptions(chain, forecast, workers, speeds * threads[is_chosen], old)
        self.nodes_reason = _why_so_many(options, forecast, workers)
        if left_out:
            self.nodes_reason += _left_out(left_out)

        if options.would_hold_up_reading:
            if old and options.present.is_short_of_memory:
                forced_by = forced_by or _SHORT_OF_MEMORY
            return Move(options.for_reading().layout, forced_by) if forced_by else None
        least_left_s = forecast.work_left_s.sum() / total_threads(workers)
        prospect = _Prospect(forecast.layers, forecast.left_s, least_left_s, min(STOPGAP_S, forecast.left_s))
        return self._choose(options, prospect, elapsed_s, by_name, old, forced_by)

    def _leave_slow_links(self, chain: ChainState, workers: list[Worker], old: Layout | None) -> str:
        """No group is given a node with a slow link. Returns the reason for a move, if one has any."""
        left_out = [each.name for each in workers if is_far_worse(each.link or self._link, self._link)]
        if left_out:
            self.nodes_reason += _left_out(left_out)
        others = (each for each in workers if each.name not in left_out)
        can_spare_them = chain.sizes_bytes.sum() <= room_for_state_bytes(others)
        to_empty = sorted(old.range_of.keys() & left_out) if old and can_spare_them else []
        return _moving_off(to_empty) if to_empty and self._can_bear_vain_move() else ""

    def _choose(
        self,
        options: LayoutOptions | GroupOptions,
        prospect: _Prospect,
        elapsed_s: float,
        speeds: dict[str, float],
        old: Layout | None,
        forced_by: str,
    ) -> Move | None:
        if old is None:
            return Move(options.best.layout, forced_by)
        if forced_by or options.present.is_short_of_memory:
            self._regret_s, spans = 0.0, prospect.stopgap_s / options.best.pace_s
            stopgap = min(options.all(), key=lambda option: spans * option.pace_s + option.travel_s)
            return Move(stopgap.layout, forced_by or _SHORT_OF_MEMORY)

        self._regret_s = max(0.0, self._regret_s + _gain(options) * elapsed_s)
        better = self._worth_moving_to(options, prospect, len(old.range_of))
        if not better:
            return None
        present = options.present
        gain = 1 - better.pace_s / present.pace_s
        if not self._can_bear_vain_move(prospect.least_left_s if gain >= GREAT_GAIN else 0.0):
            return None
        self._regret_s = 0.0
        if present.waits_for_links:
            fault = "gates wait for the links"
        elif speeds[present.slowest] < SLOW:
            fault = f"{present.slowest} is slow"
        else:
            fault = f"{present.slowest} has too much work"
        return Move(better.layout, f"{fault}: expecting to save {gain:.0%}")

    def _group_planner(self, chain: ChainState) -> GroupPlanner | None:
        """None if the run is to have no members. Sites that are guessed to be dense seem to need some."""
        if not (self.may_spread and self._balance and chain.is_measured) or self.is_reading(chain):
            return None
        upcoming = self._forecaster.upcoming(chain, self._levelling.dimensions(chain))
        return GroupPlanner(upcoming, self._threads, self._link)

    def _group_options(
        self,
        chain: ChainState,
        workers: list[Worker],
        speeds: dict[str, float],
        old: Layout | None,
    ) -> GroupOptions | None:
        """None if owners alone would do nearly as well."""
        self._groups_pause_s, planner = 0.0, self._group_planner(chain)
        has_members = bool(old and old.members)
        if not (planner and planner.may_gain(len(workers), has_members)):
            return None
        if len(fit := fit_for_groups(workers, self._link)) < 2:
            return None
        self._groups_pause_s = min(planner.largest_s / self._threads / PLANS_PER_GATE, LONGEST_PAUSE_S)
        speeds = {each.name: speeds[each.name] * each.threads / self._threads for each in fit}
        grown_bytes = planner.held_bytes
        plan = planner.plan(
            len(fit),
            room_bytes := float(rooms_bytes(fit, grown_bytes, chain.footprint).min()),
            lone_speed=float(np.quantile(list(speeds.values()), 0.25)),
            lone_count=len(workers),
            has_members=has_members,
        )
        if not plan:
            return None
        self.nodes_reason = (
            f"{sum(plan.sizes)} of the {len(workers)} nodes that it is given share its large gates, in "
            f"{len(plan.sizes)} groups (links of {self._link})"
        )
        return GroupOptions(planner, plan, speeds, chain.sizes_bytes, room_bytes, self._link, old)

    def _choose_workers(
        self, chain: ChainState, dimensions: Array, workers: list[Worker], cores: Array, old: Layout | None
    ) -> tuple[Array, Forecast]:
        """Whether to use each worker, and the forecast for those that are used.

        One slow link sets the pace of the whole chain, so its node is worth having only for large gates.
        """
        forecast = partial(self._forecaster.forecast, chain, dimensions, threads=self._threads)
        links, everyone = [worker.link or self._link for worker in workers], np.full(len(workers), True)
        is_well_linked = np.array([not is_far_worse(link, self._link) for link in links])
        if is_well_linked.all() or not is_well_linked.any():
            return everyone, forecast(cores.sum(), link=self._link)

        worst = LinkSpeed(max(link.delay_s for link in links), min(link.bytes_per_s for link in links))
        with_all = forecast(cores.sum(), link=worst)
        without = forecast(cores @ is_well_linked, link=self._link)
        are_in_use = old and any(worker.name in old.by_node for worker in compress(workers, ~is_well_linked))
        patience = SLOW_LINK_PATIENCE if are_in_use else 1.0
        room_bytes = room_for_state_bytes(compress(workers, is_well_linked))
        needs_their_memory = chain.sizes_bytes.sum() > room_bytes / patience
        if needs_their_memory or with_all.span_s < patience * without.span_s:
            return everyone, with_all
        return is_well_linked, without

    def _coming_dimensions(self, chain: ChainState) -> Array:
        return self._coming.dimensions(chain, self._forecaster.gates_done(chain), self._threads, self._link)

    @property
    def _commit_s(self) -> float:
        return min(COMMIT_S + COMMIT_DELAYS * self._link.delay_s, LONGEST_COMMIT_S)

    def _can_bear_vain_move(self, least_left_s: float = 0.0) -> bool:
        """Whether the run is long enough that a move which gains nothing would hardly matter.

        This goes by the least time that the run could take, since its hot spots may end at any moment.
        """
        return self._commit_s <= BEARABLE_LOSS * (self._last_plan_s - self._first_plan_s + least_left_s)

    def _worth_moving_to(
        self, options: LayoutOptions | GroupOptions, prospect: _Prospect, node_count: int
    ) -> LayoutOption | None:
        """The option that would save most, if any would save more than its move costs."""
        gain, present_s = _gain(options), options.present.pace_s
        commit_s = self._commit_s + ANNOUNCE_S * node_count**2
        if gain <= 0 or self._regret_s < commit_s:
            return None
        # The imbalance will probably last as long again as it has, unless the run ends first.
        so_far_s, at_least_s = self._regret_s / gain, gain * HOT_SPOT_LAYERS * present_s / prospect.layers
        run_left_s = prospect.left_s * (present_s / options.best.pace_s)
        lasts_s = min(so_far_s + at_least_s, run_left_s - MOVE_DELAY_S)

        def saving_s(option: LayoutOption) -> float:
            price_s = commit_s + option.travel_s
            # A layout that is fitted to a passing wave of work must later be endured, or left again.
            later_s = min(max(0.0, option.rest_s - options.present.rest_s), LATER_MOVES * price_s)
            return lasts_s * (1 - option.pace_s / present_s - NOISE) - price_s - later_s

        choice = max(options.all(), key=saving_s)
        return choice if saving_s(choice) > 0 else None

    def _spread(
        self,
        chain: ChainState,
        workers: list[Worker],
        old: Layout | None,
        forced_by: str,
        may_have_members: bool,
    ) -> Move | None:
        self.nodes_reason = "it has run out of memory, so it fills all the nodes that it is given alike"
        sizes, workers = self._shortages.sizes, in_order_of(old, workers)
        if forced_by != _FIRST_LAYOUT or not sizes.any():  # Until the sites are loaded, `chain` only guesses.
            sizes = np.maximum(sizes, with_bra(chain.sizes_bytes, self.bra_sizes_bytes))
        if old and old.members and forced_by != _FIRST_LAYOUT and chain.is_measured:
            # The shortage that led to these members may have been under an earlier leader.
            self._trials.see_large_gate(chain, min(each.memory_bytes for each in workers))
        groups = self._next_groups(workers, sizes) if may_have_members else None
        if groups:
            self.nodes_reason = "it has run out of memory, so its nodes share its large gates"
        if old and not forced_by:
            is_wide_enough = old.members and (not groups or len(old.range_of) >= len(groups.range_of))
            if is_wide_enough or (not groups and not old.members and is_even(old, workers, sizes)):
                return None
        self._has_stood_still = forced_by == _FIRST_LAYOUT
        if self._has_stood_still:
            self._first_group_nodes = len(self._nodes_for_groups(workers)) if groups else 0
            self._could_have_begun_in_groups = may_have_members
        layout = groups or lay_out([worker.name for worker in workers], even_cuts(workers, sizes))
        return Move(layout, forced_by or _SHORT_OF_MEMORY)

    def _next_groups(self, workers: Sequence[Worker], sizes: Array) -> Layout | None:
        if self.part_share == 1:
            return None
        return self._trials.next_layout(self._nodes_for_groups(workers), sizes)

    def _nodes_for_groups(self, workers: Sequence[Worker]) -> list[Worker]:
        """A slow link is better than too little memory."""
        fit = fit_for_groups([replace(each, link=None) for each in workers], self._link)
        return fit[: self.helpful_counts(workers).most or None]

    def _even_cuts(self, workers: list[Worker], old: Layout | None, forced_by: str) -> Move | None:
        self.nodes_reason = _BALANCING_IS_OFF
        count = min(len(workers), self._site_count - 1)  # The last site runs no gates.
        cuts = [self._site_count * index // count for index in range(count + 1)]
        layout = lay_out([worker.name for worker in workers], cuts)
        if old and not forced_by and old.range_of.keys() == layout.range_of.keys():
            return None
        return Move(layout, forced_by or "the nodes changed")


def _gain(options: LayoutOptions | GroupOptions) -> float:
    """The share of the time that the best layout would save, beyond the noise."""
    return 1 - 1 / (options.present.pace_s / options.best.pace_s) - NOISE


def _left_out(names: Sequence[str]) -> str:
    return f"; left out for a slow link: {', '.join(names)}"


def _moving_off(names: Sequence[str]) -> str:
    return f"moving off {', '.join(names)}, for a slow link"


def _why_so_many(options: LayoutOptions, forecast: Forecast, workers: Sequence[Worker]) -> str:
    """A sentence for status."""
    useful_count, links = len(options.best.layout.ranges), [each.link for each in workers if each.link]
    known = f"links of {typical_link(links)}" if links else "its links are not measured yet"
    if useful_count == len(workers):
        return f"it can use all the nodes that it is given ({known})"
    if forecast.left_s < LEAST_WORK_S:
        why = "too little work is left"
    elif forecast.path_s > BUSY_ENOUGH * options.best.pace_s:
        why = "too few of its gates can run at once"
    else:
        why = "more would wait for the links"
    return f"only {useful_count} of the {len(workers)} nodes that it is given make it faster: {why} ({known})"


def _size(chain: ChainState, workers: Sequence[Worker]) -> float:
    """A number that changes when the bonds or the workers do."""
    return float(chain.bonds @ chain.bonds) * len(workers)
