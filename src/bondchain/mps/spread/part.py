"""The steps of one part of a gate, at the node that it was dealt to. steps.py has what they do.

A part works through an *agenda* of actions, and of inputs that it must wait for:

    small components     blocks, [WEIGH_WAVE, blocks, ...]  WEIGH, [FIND, ...]  choice, WRITE
    large ones           blocks, MERGE, ...  [rows,]  WEIGH, [FIND, ...]  choice, WRITE
    a slice              blocks, [MERGE, ..., rows,]  [SQUARE, ..., rows,]  WEIGH, [FIND, ...]
                         choice, [FIND, WRITE_SHEAF, ...]  [vectors,]  CHECK

What it finds are the sheaves that its owner allots to it (sheaves.py). A step takes in whatever has come, and
then takes at most one action.
"""

from collections import defaultdict, deque
from collections.abc import Callable, Sequence
from functools import partial
from typing import Any, NamedTuple

from bondchain.mps.spread.orders import (
    Allotment,
    PartAction,
    PartChoice,
    PartOrder,
    SharedRows,
    SheafOrder,
    Tally,
)
from bondchain.mps.spread.steps import Chore, Computation, Made
from bondchain.mps.tensor import Array

COPYING_S_PER_BYTE = 2e-10
CHECKING_SHARE, RESIDUAL_SHARE = 0.01, 0.6  # Of a slice's even share of the writing.
_BLOCKS = -1  # A kind of input. Blocks count down from batch to batch, and rows go by their action.


class PartStep(NamedTuple):
    cost_s: float  # As in mps/cost.py.
    memory_bytes: int  # About what it newly allocates. That is within the order's, and is not claimed.
    # With a count of threads, on a thread that computes. After a MemoryError, it may be tried again.
    run: Callable[[int], Made]


class _Due(NamedTuple):
    kind: int
    input_count: int


class Part:
    """Its methods are quick. It takes its inputs in any order, and also while a step runs."""

    def __init__(self, order: PartOrder) -> None:
        self.order, self._state = order, Computation(order)
        self._inputs: dict[int, list[Any]] = defaultdict(list)
        self._batches = [number for number, size in enumerate(order.batch_sizes) for _ in range(size)]
        weigh_wave = self._state.weigh_wave
        agenda: list[_Due | Chore] = [
            Chore(wave.cost_s, partial(weigh_wave, wave.flags), is_wave=True) for wave in order.waves
        ]
        for exchange in order.exchanges:
            making = partial(self._state.make_rows, exchange)
            pieces = zip(exchange.pieces_s, exchange.pieces, strict=True)
            agenda += [Chore(cost_s, partial(making, *piece)) for cost_s, piece in pieces]
            agenda.append(_Due(exchange.action, exchange.taken_count))
        weighing_s = order.weighing_s - sum(each.cost_s for each in agenda if isinstance(each, Chore))
        agenda += [Chore(weighing_s, self._state.weigh)]
        for number, size in enumerate(order.batch_sizes):
            agenda.insert(2 * number, _Due(_BLOCKS - number, size))
        self._agenda = deque(agenda)
        self._unallocated_bytes = order.scratch_bytes
        self._choice: PartChoice | None = None
        self._unfound, self._found = deque[SheafOrder](), deque[SheafOrder]()
        # The rest is only for a slice.
        self._given_count = self._written_count = 0
        self._final_count: int | None = None
        self._has_chosen = self._must_ask = False

    def take_blocks(self, number: int, blocks: Sequence[Array]) -> None:
        self._inputs[_BLOCKS - self._batches[number]].append((self.order.excerpts[number], blocks))

    def take_rows(self, rows: SharedRows) -> None:
        self._inputs[rows.action].append(rows)

    def take_choice(self, choice: PartChoice) -> None:
        self._choice = choice

    def take_allotment(self, allotment: Allotment) -> None:
        self._unfound += allotment.sheaves
        self._given_count += len(allotment.sheaves)
        if allotment.final_count is not None:
            self._final_count = allotment.final_count

    def next_step(self) -> PartStep | None:
        """None if it must wait for an input, or is over. Do not ask while the last step still runs."""
        works: deque[Chore] = deque()
        while not self._state.is_over and (self._agenda or self._extend_agenda()):
            next_up = self._agenda.popleft()
            if isinstance(next_up, Chore) and next_up.is_wave and self._has_come(self._agenda[0]):
                works.append(Chore(next_up.cost_s, list))  # Threads share more components better.
                continue
            if isinstance(next_up, Chore):
                works.append(next_up._replace(memory_bytes=next_up.memory_bytes + self._unallocated_bytes))
                self._unallocated_bytes = 0
                break
            if inputs := self._inputs.pop(next_up.kind, []):
                works.append(self._taking(next_up.kind, inputs))
            if len(inputs) < next_up.input_count:
                self._agenda.appendleft(_Due(next_up.kind, next_up.input_count - len(inputs)))
                break
        if not works:
            return None
        cost_s, memory_bytes = sum(work.cost_s for work in works), sum(work.memory_bytes for work in works)
        return PartStep(cost_s, memory_bytes, partial(self._state.run, works))

    def _has_come(self, awaited: _Due | Chore) -> bool:
        return isinstance(awaited, _Due) and len(self._inputs[awaited.kind]) == awaited.input_count

    def _taking(self, kind: int, inputs: list[Any]) -> Chore:
        if kind <= _BLOCKS:
            size_bytes = sum(excerpt.size_bytes for excerpt, _ in inputs)
            return Chore(
                COPYING_S_PER_BYTE * size_bytes, partial(self._state.take_blocks, inputs), size_bytes
            )
        size_bytes = sum(rows.numbers.nbytes for rows in inputs)
        return Chore(COPYING_S_PER_BYTE * size_bytes, partial(self._state.take_rows, inputs))

    def _extend_agenda(self) -> bool:
        """Once it is weighed. Returns whether there is more to do now."""
        state, choice, is_slice = self._state, self._choice, self.order.terms.slice_count > 1
        if choice and not is_slice:
            cost_s = max(0.0, choice.writing_s - sum(own.finding_s for own in self._found))
            self._agenda.append(Chore(cost_s, partial(state.write, choice), self.order.written_bytes))
        elif choice and not self._has_chosen:
            self._found = deque(own for own in self._found if own.sheaf.stop <= choice.kept[0])
            self._has_chosen = True
            self._agenda.append(Chore(0.0, partial(state.choose, choice, list(self._found))))
        elif self._unfound and (choice or self._unfound[0].sheaf.is_early):
            own, self._must_ask = self._unfound.popleft(), is_slice
            if choice and own.sheaf.stop > choice.kept[0]:
                return self._extend_agenda()
            self._found.append(own)
            self._agenda.append(Chore(own.finding_s, partial(state.find, own, choice), self._bytes_of(own)))
        elif choice and self._found:
            own, self._written_count = self._found.popleft(), self._written_count + 1
            self._agenda.append(
                Chore(own.writing_s, partial(state.write_sheaf, own), 2 * self._bytes_of(own))
            )
        elif choice and self._given_count == self._final_count:
            self._agenda += self._ending(choice)
        elif self._must_ask and self._final_count is None:
            self._must_ask = False
            self._agenda.append(Chore(0.0, state.ask))
        return bool(self._agenda)

    def _bytes_of(self, own: SheafOrder) -> int:
        return own.sheaf.width * self.order.widths[own.component] * (8 if self.order.terms.is_single else 16)

    def _ending(self, choice: PartChoice) -> list[_Due | Chore]:
        check = partial(self._state.check, choice)
        if self.order.terms.slice_index not in choice.checkers:
            return [Chore(0.0, check)]
        share = RESIDUAL_SHARE if choice.tally == Tally.LOST_WEIGHTS else CHECKING_SHARE
        lacking_count = choice.sheaf_count - self._written_count
        return [_Due(PartAction.FIND, lacking_count), Chore(share * choice.writing_s, check)]
