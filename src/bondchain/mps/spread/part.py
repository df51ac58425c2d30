"""The steps of one part of a gate, at the node that it was dealt to."""

from collections.abc import Sequence
from typing import NamedTuple

from bondchain.mps.spread.header import BundleName
from bondchain.mps.spread.orders import Choice, PartOrder, Report, Rows
from bondchain.mps.tensor import Array


class Made(NamedTuple):
    """What a step gives. Any of it may be empty."""

    rows: list[Rows]  # Each goes to its node, which may be this one.
    bundles: dict[BundleName, Array]  # They are held here, from before the report is sent.
    report: Report | None  # For the owner. After `Written` or `Failed`, the part is over.


class Step:
    cost_s: float  # As in mps/cost.py.

    def run(self, threads: int) -> Made:
        """In a thread that computes. It claims no memory: that is within the order's `memory_bytes`."""
        raise NotImplementedError


class Part:
    """Its methods are quick. It takes its inputs in any order, and also while a step runs."""

    def __init__(self, order: PartOrder) -> None:
        self.order = order

    def take_blocks(self, number: int, blocks: Sequence[Array]) -> None:
        raise NotImplementedError

    def take_rows(self, rows: Rows) -> None:
        raise NotImplementedError

    def take_choice(self, choice: Choice) -> None:
        raise NotImplementedError

    def next_step(self) -> Step | None:
        """None if it must wait for an input, or is over. Do not ask while the last step still runs."""
        raise NotImplementedError
