"""Keeping the next checkpoint within reach of the slowest site, however far the others have run ahead.

A checkpoint is whole only when the slowest site gets to its layer. Usually that layer is just ahead of the
fastest site. If the slowest would need too long to get there, the leader takes a nearer layer at which the
nodes have retained the values of the sites that are past it (node/retained.py). Where the state is too large
for that, sites may run ahead only by as many layers as the slowest can make up in time.

The horizon alone cannot see to that. It never falls, and while bonds are small it is over a hundred layers
ahead, which may be the whole circuit. So sites that are too large to be retained have a horizon of their own.
"""

import math
from collections import Counter

import numpy as np

from bondchain.mps.cost import gate_cost_s
from bondchain.mps.expected_bonds import saturated_bond
from bondchain.protocol.bounds import MOST_LAYERS
from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.ledger import AttemptPlan, PendingCheckpoint, Spec
from bondchain.protocol.messages import Retention
from bondchain.protocol.placement.speeds import Worker
from bondchain.protocol.run.participants import Reports, Savings
from bondchain.protocol.run.progress import RUN_AHEAD_LAYERS, Progress

CATCH_UP_SHARE = 1 / 4  # Of the bound on unsaved work: the time that the slowest site may need to catch up.
USUAL_CATCH_UP_S = 10.0  # A crash may lose this much more. A run that is slow gets the shortest lead instead.
NOTICE_CATCH_UP_S = 10.0  # The same time, for a run that would have to be saved within a machine's notice.
NOTICE_CATCH_UP_SHARE = 1 / 8  # Of what is left of a notice, once that has been given.
RETAINED_MEMORY_SHARE = 0.05  # Of a node's memory.
FREELY_RETAINED_BYTES = 2**29  # Beyond this, a node retains at most half as much as its share of the state.
MOST_RETAINED_PER_S = 16  # Layers. Batches of small gates stop at each, and each costs a round of orders.
LEAST_LEAD_LAYERS = 8  # With fewer, any slow gate would hold up the whole chain.
LEAST_LARGE_LEAD_LAYERS = 2  # A large gate is shared by idle threads, so fewer gates need to be ready.
GROWTH = 1.2  # Sites are growing while the largest gets so many times as large within that many layers.
VALUES_COME_WITHIN_S = 2.0  # For old values that a leaving node hands on, and for reports of different ages.
MOST_TRIES_WITH_RETAINED = 3  # In a row. The next checkpoint then does without retained values.


class RunAhead:
    def __init__(self, spec: Spec, roster: Roster) -> None:
        self._site_count, self._roster = spec.site_count, roster
        self._catch_up_s = spec.tuning.max_unsaved_s * CATCH_UP_SHARE
        every_s = spec.tuning.checkpoint_every_s
        self._asked_every_s = math.inf if every_s is None else every_s
        self.has_large_sites = False  # Some are too large to be retained.
        self._grown_bytes, self._grown_layer = 0.0, -math.inf  # The largest site, when it last had grown.
        cap = min(saturated_bond(spec.inputs.truncation), 2 ** min(spec.site_count, 30))
        self._dearest_gate_s = float(gate_cost_s(float(cap), float(cap), spec.fill))
        self._catch_up_layers = 1  # How many the slowest site can make up in time, at its present pace.
        self._just_named: PendingCheckpoint | None = None  # Until it is seen to be committed.
        # By pending checkpoint: how many values it should have had, and when.
        self._awaited: dict[PendingCheckpoint, tuple[int, float]] = {}
        self.retention: Retention | None = None  # For the nodes' orders.
        self.most_lead_layers = LEAST_LEAD_LAYERS  # For the horizon.
        self.cannot_spare_a_machine = False  # For its memory. A notice would then suspend it.
        self.notice_left_s = math.inf  # While a notice does suspend it.
        self.failed_tries = 0  # Checkpoints in a row for which retained values were missing.

    def revise(
        self,
        plan: AttemptPlan,
        nodes: list[Worker],
        progress: Progress,
        saved_layer: int,
        hurry_s: float = math.inf,
        is_memory_short: bool = False,
    ) -> None:
        """Choose the layers at which these nodes retain values, and how far sites may run ahead.

        While attempts are being lost, the slowest site must reach a checkpoint's layer within `hurry_s`.
        A run that is short of memory retains nothing, or it could be failed for bytes that it does not need.
        Its sites stay so close together instead that no hot spot can hold up a checkpoint.
        """
        needed_from = self._lowest_needed_layer(plan, progress)
        if not nodes:
            return
        layers_per_s, catch_up_s = progress.possible_layers_per_s, min(self._catch_up_s, hurry_s)
        catch_up_s = min(catch_up_s, NOTICE_CATCH_UP_SHARE * self.notice_left_s)
        if self.cannot_spare_a_machine:
            catch_up_s = min(catch_up_s, NOTICE_CATCH_UP_S)
        sizes_bytes = progress.sizes_bytes
        state_bytes = int(sizes_bytes.sum())
        self.has_large_sites = sizes_bytes.max() > (self.retention or Retention()).largest_site_bytes
        if progress.is_measured and sizes_bytes.max() > GROWTH * self._grown_bytes:
            self._grown_layer = progress.slowest if self._grown_bytes else -math.inf
            self._grown_bytes = sizes_bytes.max()
        if self.has_large_sites:
            catch_up_s = min(catch_up_s, self._asked_every_s)
        usual_layers = max(min(RUN_AHEAD_LAYERS), layers_per_s * USUAL_CATCH_UP_S)
        self._catch_up_layers = max(1, int(min(layers_per_s * catch_up_s, usual_layers, MOST_LAYERS)))
        if self.has_large_sites and self.notice_left_s == math.inf:
            # Until the slowest site has had a gate, as while a spare loads, its pace is only a hope.
            # While sites grow, it is one that will not last.
            has_pace = progress.slowest > max(plan.start_layer, self._grown_layer + LEAST_LARGE_LEAD_LAYERS)
            self._catch_up_layers = max(LEAST_LARGE_LEAD_LAYERS, self._catch_up_layers * has_pace)
        # Values must be retained before a hot spot shows, so plan for every bond to jump to the cap.
        threads = max(1, sum(node.threads for node in nodes))
        slowest_layer_s = self._dearest_gate_s * max(1.0, self._site_count / 2 / threads)
        safe_layers = min(catch_up_s / slowest_layer_s, self._catch_up_layers)
        if is_memory_short:
            self.retention, self.most_lead_layers = Retention(), max(LEAST_LEAD_LAYERS, int(safe_layers))
            return
        # A notice may come at any time. Nodes that lack room widen the spacing, at most to the safe one.
        notice_layers = NOTICE_CATCH_UP_S * min(1 / slowest_layer_s, layers_per_s)
        if not progress.layers_per_s:  # Cheap sites reach the first horizon before a hot spot's pace shows.
            notice_layers = min(notice_layers, LEAST_LEAD_LAYERS)
        least_every = max(2 * layers_per_s / MOST_RETAINED_PER_S, 1)
        every = _power_of_two_below(max(min(safe_layers, notice_layers), least_every))
        safe_every = _power_of_two_below(max(safe_layers, least_every))

        room_bytes = int(RETAINED_MEMORY_SHARE * min(node.memory_bytes for node in nodes))
        half_share_bytes = max(FREELY_RETAINED_BYTES, state_bytes / len(nodes) / 2)
        room_bytes = min(room_bytes, _power_of_two_below(half_share_bytes))
        from_layer = (needed_from - 1) // every * every + 1  # In steps, as each change is sent to every node.
        # A step can be thousands of layers, and would spare values that were retained at a narrower spacing.
        from_layer = max(from_layer, saved_layer + 1)
        self.retention = Retention(every, from_layer, room_bytes)
        affordable_layers = safe_every * (room_bytes * len(nodes) // state_bytes)
        # A state that is going to fill its nodes will leave no room for the values that are affordable now.
        lead = (
            int(safe_layers) if self.cannot_spare_a_machine else max(self._catch_up_layers, affordable_layers)
        )
        self.most_lead_layers = max(LEAST_LEAD_LAYERS, lead)

    def large_horizon(self, progress: Progress) -> int:
        """Sites that are too large to be retained wait at this layer, at which the others are retained."""
        if not (self.retention and (every := self.retention.every_layers)):
            return MOST_LAYERS  # Nothing is retained, so a checkpoint is ahead of all sites anyway.
        lead = (
            max(LEAST_LARGE_LEAD_LAYERS, self._catch_up_layers) if self.has_large_sites else LEAST_LEAD_LAYERS
        )
        # It moves in the same steps as the lowest retained layer, and so costs no further orders.
        return min((math.ceil(progress.slowest / every) + max(1, lead // every)) * every, MOST_LAYERS)

    def is_near(self, layer: int, progress: Progress, saved_layer: int) -> bool:
        """Will the slowest site get there in time?"""
        # To a new leader, a site that is in no report seems to be where the attempt began.
        return layer - max(progress.slowest, saved_layer) <= self._catch_up_layers

    def nearer_layer(
        self, layer: int, progress: Progress, reports: Reports, saved_layer: int, above_layer: int = -1
    ) -> int | None:
        """If the slowest site would take too long to get to `layer`: a retained one to use instead."""
        if self.is_near(layer, progress, saved_layer) or self.failed_tries >= MOST_TRIES_WITH_RETAINED:
            return None
        above_layer = max(above_layer, progress.slowest, saved_layer)
        retained_counts = sum((Counter(report.retained) for report in reports.values()), Counter[int]())
        for candidate, count in sorted(retained_counts.items()):
            if above_layer < candidate < layer and count >= _count_past(candidate, progress):
                return candidate
        return None

    def see_named(self, pending: PendingCheckpoint) -> None:
        self._just_named = pending

    def lacks_values(
        self, plan: AttemptPlan, pending: PendingCheckpoint, savings: Savings, progress: Progress
    ) -> bool:
        """Have more sites passed this checkpoint's layer than it was given? Then it is never whole.

        A value may be dropped, or never retained, while the order is on its way. No node can notice that,
        since a site's old value may lie on any of them. Only the leader can add up.
        """
        roster = self._roster
        self._awaited = {
            each: self._awaited[each] for each in plan.pending_checkpoints if each in self._awaited
        }
        given_count = sum(each.given_count for each in savings.values())
        past_count = _count_past(pending.layer, progress)
        have_all_heard = all(name in savings and roster.responsive(name) for name in plan.participants)
        if not have_all_heard or given_count >= past_count:
            self._awaited.pop(pending, None)
            return False
        if pending not in self._awaited or given_count >= self._awaited[pending][0]:
            self._awaited[pending] = past_count, roster.clock.now_s
        return roster.clock.waited_s(self._awaited[pending][1]) > VALUES_COME_WITHIN_S

    def _lowest_needed_layer(self, plan: AttemptPlan, progress: Progress) -> int:
        """Nodes may let go of old values below this. They hear of a checkpoint only once it is committed."""
        named = self._just_named
        if not (named and named.from_retained) or named in plan.pending_checkpoints:
            self._just_named = named = None
        takers = (each for each in (named, *plan.pending_checkpoints) if each and each.from_retained)
        return min([progress.slowest, *(each.layer for each in takers)])


def _count_past(layer: int, progress: Progress) -> int:
    """How many sites have had all their gates below this layer."""
    return int(np.count_nonzero(progress.layers >= layer))


def _power_of_two_below(number: float) -> int:
    """So that when the spacing changes, the layers of the wider one are also layers of the narrower."""
    return 1 << (int(number).bit_length() - 1)
