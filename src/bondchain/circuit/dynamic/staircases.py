"""Put a routed circuit's gates and events into as few steps as we can.

A *step* becomes one gate of the program. An event that draws from the state needs two *staircases* of steps
(mps/dynamic/recipes.py). So the scheduler follows the circuit up to a gate that comes after such draws, and
then one pair of staircases serves them all. Each of their steps also takes in whatever has become ready on
its two sites, so they do the next gates on their way. Gates get no further ahead, since measuring first keeps
the bonds small.

A staircase stops at a *closed* bond, which nothing is entangled across. In a product state all bonds are
closed. A gate opens its bond, and measuring the qubit at the end of a row of open bonds closes one again. A
qubit that has been measured, and has met no other since, is *lone*. A draw on it needs no staircase.

A gate that truncates, or a draw, leaves its left site *rough*: no longer an isometry. A draw further left
would not see what was cut off there. So a leftward staircase passes over every rough site before each draw.
See journal/compiler/dynamic-circuits.md.
"""

from collections import defaultdict, deque
from heapq import heappop, heappush
from itertools import count
from typing import NamedTuple

from bondchain.circuit.dynamic.events import MEASURE, RESET, Matrices, bits_in, is_fixed, on_left
from bondchain.circuit.operations import NONE, multiply
from bondchain.mps.dynamic.recipes import MAX_ACTIONS, Action, Staircase


class BondStep(NamedTuple):
    bond: int  # NONE for a barrier.
    actions: tuple[Action, ...] = ()
    staircase: Staircase = Staircase.NONE
    is_exchange: bool = False  # It has an odd number of the router's swaps.


class _Operation:
    """A gate or an event, on one site or on two neighbours."""

    __slots__ = "action", "is_exchange", "missing_bits", "position", "sites"

    def __init__(self, sites: tuple[int, ...], action: Action, position: int, is_exchange: bool) -> None:
        self.sites, self.action, self.position, self.is_exchange = sites, action, position, is_exchange
        self.missing_bits = 0  # How many of those that it reads have yet to be written.

    @property
    def can_be_held(self) -> bool:
        """Nothing on other sites waits for it, so it may wait for the next step on its own."""
        return len(self.sites) == 1 and not (self.action.bits or self.action.draws_from_state)


class StepScheduler:
    """Give it the operations in the circuit's order. After `finish`, `steps` has them all."""

    def __init__(self, site_count: int, matrices: Matrices, starts_as_product: bool) -> None:
        self.steps: list[BondStep] = []
        self._matrices, self._last_bond = matrices, site_count - 2
        self._projections = {matrices.numbers(on_left(operators)) for operators in (MEASURE, RESET)}
        self._products: dict[tuple[int, int], Action] = {}
        self._queues: list[deque[_Operation]] = [deque() for _ in range(site_count)]
        self._held: dict[int, list[Action]] = defaultdict(list)  # On one site, waiting for its next step.
        self._positions = count()  # In the circuit.
        self._woken: list[tuple[int, int]] = []  # A heap of the position and a site of what may be ready.
        self._written: set[int] = set()
        self._readers: dict[int, list[_Operation]] = defaultdict(list)  # Of the bits not yet written.
        # The last entry stands for the missing bonds beyond both ends.
        self._is_open = [not starts_as_product] * (site_count - 1) + [False]
        self._is_lone = [starts_as_product] * site_count
        self._rough = set() if starts_as_product else set(range(site_count))

    def add(self, sites: tuple[int, ...], action: Action, is_exchange: bool = False) -> None:
        operation = _Operation(sites, action, next(self._positions), is_exchange)
        for bit in sorted(bits_in(action.condition) - self._written) if action.condition != 1 else ():
            self._readers[bit].append(operation)
            operation.missing_bits += 1
        for site in sites:
            self._queues[site].append(operation)
            if len(self._queues[site]) == 1:
                self._wake(site)

    def add_barrier(self) -> None:
        self.finish()
        self.steps.append(BondStep(NONE))

    def finish(self) -> None:
        while self._woken:
            for site, operation in sorted(self._run_until_draws().items()):
                if self._ready(site) is operation:  # Otherwise an earlier staircase has served it.
                    is_at_an_end = len(operation.sites) == 1 and not self._is_open[site]
                    self._add_staircases(site - 1 if is_at_an_end else operation.sites[0])
        for site in sorted(self._held):
            if site in self._held:
                self._step(min(site, self._last_bond))

    def _run_until_draws(self) -> dict[int, _Operation]:
        """Go on in the circuit's order, up to a gate that follows a draw. Returns the draws, by site."""
        waiting: dict[int, _Operation] = {}
        while self._woken:
            position, site = heappop(self._woken)
            if (operation := self._ready(site)) is None or operation.position != position:
                continue
            if self._needs_staircases(operation):
                waiting[site] = operation
            elif operation.can_be_held:
                self._hold(site)
            elif len(operation.sites) == 2 and waiting:
                self._wake(site)
                break
            else:
                self._step(min(operation.sites[0], self._last_bond))
        return waiting

    def _hold(self, site: int) -> None:
        while (operation := self._ready(site)) and operation.can_be_held:
            self._held[site].append(self._take(operation))

    def _will_be_open(self, bond: int) -> bool:
        """Is it open, or would a step on it find a gate ready that opens it?"""
        if self._is_open[bond] or not 0 <= bond <= self._last_bond:
            return self._is_open[bond]
        self._hold(bond)
        self._hold(bond + 1)
        return bool((operation := self._ready(bond)) and operation.sites == (bond, bond + 1))

    def _wake(self, site: int) -> None:
        if self._queues[site]:
            heappush(self._woken, (self._queues[site][0].position, site))

    def _add_staircases(self, drawing_bond: int) -> None:
        """They span the open bonds around one on which a draw is ready."""
        self._restore_isometries()
        bond = drawing_bond
        while self._will_be_open(bond - 1):  # Cuts leave the Schmidt values rough, so begin at its end.
            bond -= 1
        while True:
            self._step(bond, Staircase.RIGHTWARD)
            if bond >= drawing_bond and not self._will_be_open(bond + 1):
                break
            bond += 1
        self._restore_isometries()

        last_site, first_site = bond + 1, drawing_bond
        while self._is_open[first_site - 1]:
            first_site -= 1
        while first_site < last_site and self._is_lone[first_site]:
            self._is_open[first_site], first_site = False, first_site + 1
        while first_site < last_site and self._is_lone[last_site]:
            self._is_open[last_site - 1], last_site = False, last_site - 1
        self._is_lone[first_site] |= first_site == last_site

    def _restore_isometries(self) -> None:
        """A leftward step hands roughness on to the left. A site with a closed bond there has only a norm."""
        for site in sorted(self._rough, reverse=True):
            while site in self._rough:
                self._rough.remove(site)
                if self._is_open[site - 1]:
                    site -= 1
                    self._step(site, Staircase.LEFTWARD)

    def _step(self, bond: int, staircase: Staircase = Staircase.NONE) -> None:
        """Take in all that is ready on the bond's sites."""
        actions = self._held.pop(bond, [])
        actions += map(self._matrices.mirror, self._held.pop(bond + 1, []))
        exchanges = [False] * len(actions)
        if staircase == Staircase.LEFTWARD:
            self._rough.add(bond)
        while operation := self._next_on(bond, may_draw=staircase == Staircase.RIGHTWARD):
            if len(operation.sites) == 2 or self._needs_staircases(operation):
                self._rough.add(bond)
            action = self._take(operation)
            actions.append(action if operation.sites[0] == bond else self._matrices.mirror(action))
            exchanges.append(operation.is_exchange)
        actions, exchanges = self._with_gates_fused(actions, exchanges)
        for first in range(0, len(actions) or 1, MAX_ACTIONS):
            own = slice(first, first + MAX_ACTIONS)
            self.steps.append(BondStep(bond, tuple(actions[own]), staircase, sum(exchanges[own]) % 2 == 1))

    def _next_on(self, bond: int, may_draw: bool) -> _Operation | None:
        for site in bond, bond + 1:
            operation = self._ready(site)
            is_here = operation and operation.sites in ((site,), (bond, bond + 1))
            if not (operation and is_here):
                continue
            if not self._needs_staircases(operation) or (
                may_draw and not self._is_better_drawn_next(site, bond)
            ):
                return operation
        return None

    def _is_better_drawn_next(self, site: int, bond: int) -> bool:
        """A draw on a step's left site costs less than one on its right, as it needs only that site.

        So one on the right waits for the next step, if there is one, unless that would hold up this bond.
        """
        if site == bond or not self._is_open[site]:
            return False
        pairs = (operation.sites for operation in self._queues[site] if len(operation.sites) == 2)
        return next(pairs, None) != (bond, site)

    def _ready(self, site: int) -> _Operation | None:
        """The site's next operation, if nothing else must come before it."""
        if not self._queues[site]:
            return None
        operation = self._queues[site][0]
        is_first = self._queues[operation.sites[0]][0] is self._queues[operation.sites[-1]][0]
        return operation if is_first and not operation.missing_bits else None

    def _needs_staircases(self, operation: _Operation) -> bool:
        is_lone = len(operation.sites) == 1 and self._is_lone[operation.sites[0]]
        return operation.action.draws_from_state and not is_lone

    def _take(self, operation: _Operation) -> Action:
        """Count it as done."""
        sites, action = operation.sites, operation.action
        for site in sites:
            self._queues[site].popleft()
            self._wake(site)
        if len(sites) == 2:
            self._is_open[sites[0]] = True
            self._is_lone[sites[0]] = self._is_lone[sites[1]] = False
        elif action.matrices in self._projections and action.condition == 1:
            self._is_lone[sites[0]] = True
        for bit in action.bits:
            self._written.add(bit)
            for reader in self._readers.pop(bit, ()):
                reader.missing_bits -= 1
                if not reader.missing_bits:
                    self._wake(reader.sites[0])
        return action

    def _with_gates_fused(
        self, actions: list[Action], exchanges: list[bool]
    ) -> tuple[list[Action], list[bool]]:
        fused, of_fused = actions[:1], exchanges[:1]
        for action, is_exchange in zip(actions[1:], exchanges[1:], strict=True):
            if is_fixed(action) and is_fixed(fused[-1]):
                if (pair := (action.matrices[0], fused[-1].matrices[0])) not in self._products:
                    product = multiply(*(self._matrices.all[number] for number in pair))
                    self._products[pair] = Action((self._matrices.number(product),))
                fused[-1] = self._products[pair]
                of_fused[-1] ^= is_exchange
            else:
                fused.append(action)
                of_fused.append(is_exchange)
        return fused, of_fused
