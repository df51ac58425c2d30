"""A leader that forms groups at random, whatever the gates cost, and changes them at random times."""

from contextlib import contextmanager
from random import Random
from unittest.mock import patch

from msgspec.structs import replace

from bondchain.protocol.placement.balancer import Move
from bondchain.protocol.run import chain

MOST_MEMBERS = 6


@contextmanager
def random_groups(world, steady_s=1e6, owners=None):
    """Enter it after `substitutes`. The members change about every `steady_s`, and when the workers do.

    The balancer that is in force cuts the ranges: for the nodes on the machines `owners`, or else for about
    half of all. The others become members.
    """
    make_balancer = chain.Balancer

    def make_grouping_balancer(*arguments):
        balancer = make_balancer(*arguments)
        grouping = _Grouping(balancer, world.seed, steady_s, owners)
        balancer.propose, balancer.useful_threads = grouping.propose, grouping.useful_threads
        return balancer

    with patch.object(chain, "Balancer", make_grouping_balancer):
        yield


class _Grouping:
    def __init__(self, balancer, seed, steady_s, owners):
        self._balancer, self._seed, self._steady_s, self._owners = balancer, seed, steady_s, owners
        self._cut_ranges, self._useful_threads = balancer.propose, balancer.useful_threads

    def useful_threads(self, chain):
        return max(self._useful_threads(chain), 64)

    def propose(self, now_s, chain, workers, current, checkpoint=None):
        spell = f"{self._seed} {now_s // self._steady_s}"
        may_spread = self._balancer.may_spread and not self._balancer.is_spread
        able = [each for each in workers if may_spread and not each.is_guest]
        # The workers come in the order of the last layout, which must not decide who is spared to own sites.
        members = sorted(each.name for each in able if self._is_member(each, spell))[: len(workers) - 1]
        owners = [each for each in workers if each.name not in members]
        self._balancer.previous_layout = _without_members(self._balancer.previous_layout)
        checkpoint = checkpoint and checkpoint._replace(layout=_without_members(checkpoint.layout))
        move = self._cut_ranges(now_s, chain, owners, _without_members(current), checkpoint)
        layout = move.layout if move else current
        groups = {each.name: [] for each in able if each.name in layout.by_node}
        for name in members if groups else ():
            groups[Random(f"{spell} {name} owner").choice(list(groups))].append(name)
        ranges = (
            replace(each, members=tuple(groups.get(each.node, ()))[:MOST_MEMBERS]) for each in layout.ranges
        )
        layout = replace(layout, ranges=tuple(_with_inner_cuts(each, Random(spell)) for each in ranges))
        return Move(layout, move.reason if move else "forced") if move or layout != current else None

    def _is_member(self, worker, spell):
        if self._owners:
            return worker.machine not in self._owners
        return Random(f"{spell} {worker.name}").random() < 0.55


def _with_inner_cuts(own, random):
    cuts = sorted(random.randint(own.start, own.stop) for _ in own.members)
    return replace(own, inner_cuts=random.choice([(), tuple(cuts)]))


def _without_members(layout):
    return layout and layout.without_members()
