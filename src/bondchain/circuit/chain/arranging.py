"""Decide how a circuit is laid along the chain.

1. A circuit that has gates only on neighbours stays as it is.
2. The qubits get the cheapest order that is found (ordering.py): with the circuit's own swaps as gates, or
   with those done by renaming (swaps.py).
3. The gates are routed in several ways: as written, or sorted into rounds (commuting.py); with a tether, an
   elastic one or none. The way that strains the bonds least (strain.py) is taken.
4. Those ways send one qubit at a time. A circuit of whole layers on a sparse graph is also woven
   (weaving.py), and that route is taken if it is clearly better.

Counts of gates decide all this, so the points of a sweep are nearly always laid out alike. The strengths of
the gates speak only against a new order: where the strong ones are short, they show an order that no
count does.
"""

import math
from collections.abc import Callable, Iterable, Sequence
from functools import cached_property, partial
from typing import Any, NamedTuple

import numpy as np

from bondchain.circuit.chain.commuting import in_rounds
from bondchain.circuit.chain.elastic import ElasticRouter
from bondchain.circuit.chain.ordering import choose_order
from bondchain.circuit.chain.passes import pass_count_as_written
from bondchain.circuit.chain.routing import (
    Router,
    UntetheredRouter,
    dense_rounds,
    is_distant,
    route,
    with_swaps,
)
from bondchain.circuit.chain.strain import Burden, burden
from bondchain.circuit.chain.swaps import without_swaps
from bondchain.circuit.chain.weaving import Pins, Weaver
from bondchain.circuit.operations import NONE, Operations, fuse
from bondchain.circuit.options import CompileOptions
from bondchain.circuit.refusals import MAX_GATES
from bondchain.mps.tensor import Array
from bondchain.mps.travel import gate_speeds

TRIAL_ROWS = 2**15  # The ways to route are compared on so many of the circuit's first rows.
# A way is ruled out if it takes so many times the swaps of another. At small bonds, only their number counts.
MOST_SWAP_FACTOR = 3
# Elastic tethers are tried on chains that are long enough to be truncated, and only where that is quick.
LEAST_ELASTIC_SITES = 13
MOST_ELASTIC_SWAPS = 2**13  # Trying them on so many takes a tenth of a second or two.
SAMPLED_GATES = 2**13  # So many show how the strengths depend on distance.
FADING = 0.6  # Strengths fade if weighting by them shortens the mean distance of the gates to this share.
MOST_STRETCH = 1.25  # A new order may not make the strong gates longer than this, in sum.
LEAST_WOVEN_SITES = 13  # A shorter chain is done before the search would be.
LEAST_WOVEN_LOAD = 3  # So is a circuit whose gates meet smaller loads, as its bonds stay small.
MOST_PARTNERS = 12  # A graph in which a qubit has more is not woven,
LEAST_PASS_SHARE = 0.45  # and nor is a circuit whose mean pass (passes.py) has less of the graph's edges.
# Up to so many sites, a woven route is taken if it has under these shares of the other's strain and gates.
# In a short chain a few bonds make the whole error, so strain foretells it poorly, and the margin is wide.
MOST_SHORT_SITES = 26
WOVEN_SHARES = (18, 0.5, 0.56), (MOST_SHORT_SITES, 0.65, 0.56), (math.inf, 0.85, 1.0)
FIRST_LOOK_SLACK = 1.2  # The whole search seldom lowers the strain of its first tries by a larger factor.
# In a ring, nearly all gates are on neighbours. Weaving folds it, which loses accuracy at every bond and not
# just at the seam. So it is woven only if that lets so many more gates run at once.
MOST_DISTANT_IN_A_RING, WIDTH_WORTH_FOLDING = 0.08, 10


Order = tuple[int, ...]  # The qubit on each site. If it is empty, qubit i is on site i.


class QubitOrders(NamedTuple):
    start: Order = ()
    end: Order = ()
    other: Order = ()  # At the barriers with the following numbers. At all others it is that of the end.
    other_barriers: tuple[int, ...] = ()

    def renamed(self, rename: Callable[[Order], Order]) -> "QubitOrders":
        return QubitOrders(rename(self.start), rename(self.end), rename(self.other), self.other_barriers)

    def for_header(self, barrier_layers: Sequence[int], is_start_read: bool) -> dict[str, Any]:
        layers = {barrier_layers[number] for number in self.other_barriers}
        if is_start_read and self.start != self.end:
            assert self.start == self.other
            layers.add(0)
        others = {"other_order": self.other, "other_order_layers": tuple(sorted(layers))} if layers else {}
        return {"start_order": self.start, "qubit_order": self.end, **others}


class Arranged(NamedTuple):
    operations: Operations  # On neighbouring sites, and not fused again yet.
    swap_count: int = 0
    orders: QubitOrders = QubitOrders()


class _Placed(NamedTuple):
    """A circuit on sites, as they would be if no router moved a qubit."""

    operations: Operations
    start_order: Array
    end_order: Array
    cost: float = 0.0


def arrange(operations: Operations, site_count: int, options: CompileOptions) -> Arranged:
    """The circuit must be fused."""
    # A saved state that does not suit the circuit is refused when it is loaded.
    saved = options.start or options.bra
    saved_order = saved.order if saved and len(saved.order) == site_count else ()
    if not (saved_order or is_distant(operations.rows).any()):
        return Arranged(operations)
    ends_at_home = options.keep_order or options.reads_barriers
    if options.keep_order or options.start:
        order = np.array(saved_order or range(site_count))
        placed = _Placed(_on_sites(operations, order), order, order)
    else:
        placed = _in_best_order(operations, np.arange(site_count))
        if not ends_at_home and (wired := without_swaps(operations, site_count)):
            on_wires, ending_qubits = wired
            renamed = _in_best_order(fuse(on_wires, site_count), ending_qubits)
            placed = min(placed, renamed, key=lambda each: each.cost)

    routed = _routed(fuse(placed.operations, site_count), site_count, ends_at_home, options)
    orders = routed.orders.renamed(partial(_in_users_numbers, placed.end_order))
    start = _in_users_numbers(placed.start_order, routed.orders.start)
    return routed._replace(orders=orders._replace(start=start))


def _in_users_numbers(placed_order: Array, order: Order) -> Order:
    qubits = (placed_order[list(order)] if order else placed_order).tolist()
    return () if qubits == sorted(qubits) else tuple(qubits)


def in_one_order(
    operations: Operations, site_count: int, options: CompileOptions
) -> tuple[Operations, tuple[int, ...]]:
    """Only choose an order, for a circuit whose rows must stay as they are. An empty one is that given."""
    order = np.arange(site_count)
    if options.start and len(options.start.order) == site_count:
        order = np.array(options.start.order)
    elif not (options.start or options.keep_order) and is_distant(operations.rows).any():
        is_blank = ~operations.matrices.any(axis=(1, 2), keepdims=True)  # An event has no strength.
        weighed = Operations(operations.rows, np.where(is_blank, np.eye(4), operations.matrices))
        # These gates cannot be sorted, so a new order may break up a trip that visited its partners in turn.
        trial = Operations(operations.rows[:TRIAL_ROWS], operations.matrices)
        orders = order, _in_best_order(weighed, order).start_order
        order = min(orders, key=lambda each: route(_on_sites(trial, each), site_count)[1])
    return _on_sites(operations, order), () if np.all(np.diff(order) > 0) else tuple(order.tolist())


def _in_best_order(operations: Operations, ending_qubits: Array) -> _Placed:
    """`ending_qubits` says, for each of this circuit's wires, which of the user's qubits ends on it."""
    best, cost = choose_order(operations.rows, len(ending_qubits))
    order, (pairs, strengths) = np.array(best), _sample(operations)
    if strengths @ _distances(np.argsort(order)[pairs]) > MOST_STRETCH * (strengths @ _distances(pairs)):
        order = np.sort(order)
    return _Placed(_on_sites(operations, order), order, ending_qubits[order], cost)


def _on_sites(operations: Operations, order: Array) -> Operations:
    rows = operations.rows.copy()
    rows[:, :2] = np.append(np.argsort(order), NONE)[rows[:, :2]]  # NONE stays NONE.
    return Operations(rows, operations.matrices)


class _Way(NamedTuple):
    """A way to route."""

    is_sorted: bool = False
    is_tethered: bool = True
    has_networks: bool = False
    swap_price: float | None = None  # With one, the tether is elastic.


_CAREFUL_WAYS = _Way(), _Way(is_sorted=True)  # They keep the order of the qubits.
_BOLD_WAYS = _Way(is_tethered=False), _Way(), _Way(is_sorted=True, has_networks=True)
_ELASTIC_WAYS = _Way(swap_price=1.0), *(_Way(is_sorted=True, swap_price=price) for price in (0.4, 100.0))


class _Routes:
    """One circuit, routed in any way."""

    def __init__(self, operations: Operations, site_count: int, ends_at_home: bool) -> None:
        self._written, self._site_count, self._ends_at_home = operations, site_count, ends_at_home

    @cached_property
    def _in_rounds(self) -> tuple[Operations, Array]:
        return in_rounds(self._written, self._site_count)

    def circuit(self, way: _Way) -> Operations:
        return self._in_rounds[0] if way.is_sorted else self._written

    def router(self, way: _Way, max_swaps: float = MAX_GATES) -> Router:
        rows = self.circuit(way).rows
        if way.swap_price is None:
            router = (Router if way.is_tethered else UntetheredRouter)(self._site_count, max_swaps)
        else:
            router = ElasticRouter(rows, self._site_count, way.swap_price, max_swaps)
        networks = dense_rounds(rows, self._in_rounds[1]) if way.has_networks else None
        return router.run(rows, self._ends_at_home, networks)

    def best(self, ways: Iterable[_Way]) -> tuple[_Way, Router]:
        """The way with the least strain, of those that do not take far too many swaps."""
        routers: dict[_Way, Router] = {}
        fewest = MAX_GATES // MOST_SWAP_FACTOR
        for way in ways:
            if way.swap_price is None or fewest <= MOST_ELASTIC_SWAPS:
                routers[way] = self.router(way, MOST_SWAP_FACTOR * fewest)
                fewest = min(fewest, routers[way].swap_count)

        def score(way: _Way) -> float:
            if routers[way].swap_count > MOST_SWAP_FACTOR * fewest:
                return math.inf
            return burden(routers[way].rows, self._site_count).strain

        way = min(routers, key=score)
        return way, routers[way]


def _routed(operations: Operations, site_count: int, ends_at_home: bool, options: CompileOptions) -> Arranged:
    if not is_distant(operations.rows).any():
        return Arranged(operations)
    pairs, strengths = _sample(operations)
    distances = _distances(pairs)
    is_fading = (strengths @ distances) * len(pairs) < FADING * strengths.sum() * distances.sum()
    ways = list(_CAREFUL_WAYS if is_fading else _BOLD_WAYS)
    is_long = len(operations.rows) > TRIAL_ROWS
    if site_count >= LEAST_ELASTIC_SITES and not (is_fading or is_long):
        ways += _ELASTIC_WAYS
    trial = Operations(operations.rows[:TRIAL_ROWS], operations.matrices)
    routes = _Routes(trial, site_count, ends_at_home)
    way, router = routes.best(ways)
    pins = Pins(start=options.keep_order or options.start is not None, readings=options.keep_order)
    if options.weaves and not is_fading and (woven := _woven(operations, site_count, pins, router)):
        return woven
    if is_long:
        routes = _Routes(operations, site_count, ends_at_home)
        router = routes.router(way)
    return Arranged(
        router.operations(routes.circuit(way).matrices),
        router.swap_count,
        QubitOrders(end=tuple(router.qubit_at)),
    )


def _woven(operations: Operations, site_count: int, pins: Pins, trial: Router) -> Arranged | None:
    """None unless it is clearly better than the route that this router has found for the first rows."""
    if site_count < LEAST_WOVEN_SITES:
        return None
    is_pair = operations.rows[:, 1] != NONE
    pairs, tried_count = operations.rows[is_pair, :2], int(np.sum(is_pair[:TRIAL_ROWS]))
    if not (tried_count and _has_sparse_layers(pairs, site_count)):
        return None
    rival = burden(trial.rows, site_count)
    if rival.strain < LEAST_WOVEN_LOAD**3 * rival.gate_count:
        return None
    weaver = Weaver(operations, site_count, pins, partial(_bias, *_sample(operations)))
    is_ring = np.sum(is_distant(pairs)) <= MOST_DISTANT_IN_A_RING * len(pairs)
    unwoven_count = int(np.sum(2 * _distances(pairs) - 1))  # Of gates, with trips there and back.
    for is_first_look in True, False:
        timetable = weaver.timetable(unwoven_count, is_first_look)
        if timetable is None:
            return None
        rows, _ = weaver.rows(timetable, tried_count)
        if tried_count < len(pairs):
            rows = rows[: np.flatnonzero(np.all(rows != NONE, axis=1))[tried_count - 1] + 1]
        slack = FIRST_LOOK_SLACK if is_first_look else 1
        if not _is_clearly_better(burden(rows, site_count), rival, site_count, bool(is_ring), slack):
            return None

    assert timetable is not None
    rows, (*at_barriers, end) = weaver.rows(timetable)
    homes, swap_count = list(map(tuple, timetable.homes.tolist())), int(np.sum(rows[:, 2] == NONE))
    others = tuple(number for number, home in enumerate(at_barriers) if home != end)
    orders = QubitOrders(homes[0], homes[end], homes[end - 1], others)
    return Arranged(with_swaps(weaver.operations(rows)), swap_count, orders)


def _bias(pairs: Array, strengths: Array, order: Array) -> float:
    """How much this order lengthens the gates if they are weighted by strength, over how much if not."""
    before, after = _distances(pairs), _distances(np.argsort(order)[pairs])
    return int(strengths @ after) * int(before.sum()) / max(1, int(strengths @ before) * int(after.sum()))


def _has_sparse_layers(pairs: Array, site_count: int) -> bool:
    keys = np.unique(pairs[:, 0].astype(np.int64) * site_count + pairs[:, 1])
    is_sparse = int(np.bincount(np.append(*np.divmod(keys, site_count))).max()) <= MOST_PARTNERS
    return is_sparse and len(pairs) >= LEAST_PASS_SHARE * len(keys) * pass_count_as_written(pairs)


def _is_clearly_better(woven: Burden, rival: Burden, site_count: int, is_ring: bool, slack: float) -> bool:
    if is_ring and slack * woven.width < rival.width + WIDTH_WORTH_FOLDING:
        return False
    of_strain, of_gates = next(shares for most_sites, *shares in WOVEN_SHARES if site_count <= most_sites)
    has_less_strain = woven.strain < slack * of_strain * rival.strain
    return has_less_strain and woven.gate_count < slack * of_gates * rival.gate_count


def _sample(operations: Operations) -> tuple[Array, Array]:
    """The qubits of some two-qubit gates, and their strengths as whole numbers, whose sums do not round."""
    rows = operations.rows[operations.rows[:, 1] != NONE]
    if len(rows) > SAMPLED_GATES:
        rows = rows[np.random.PCG64(0).random_raw(SAMPLED_GATES) % len(rows)]
    used, which = np.unique(rows[:, 2], return_inverse=True)
    return rows[:, :2], np.round(997 * gate_speeds(operations.matrices[used])).astype(np.int64)[which]


def _distances(pairs: Array) -> Array:
    return np.asarray(abs(pairs[:, 0] - pairs[:, 1]), np.int64)
