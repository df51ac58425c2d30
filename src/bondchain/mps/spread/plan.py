"""A spread gate at its owner: from two headers and the parts' reports to two new headers."""

from collections.abc import Sequence
from enum import Enum, auto
from typing import NamedTuple

from bondchain.mps.gate import Truncation
from bondchain.mps.program import Program
from bondchain.mps.spread.dealing import Hand
from bondchain.mps.spread.header import Header
from bondchain.mps.spread.orders import Choice, PartOrder, Report


class Deal(NamedTuple):
    orders: list[PartOrder]  # A node may get several, or none.
    duration_s: float  # Foreseen, with the hands' loads and the bytes.


class Chosen(NamedTuple):
    choices: list[Choice]  # One for each part.


class Finished(NamedTuple):
    left: Header
    right: Header


class Setback(Enum):
    """Either way the try is over. All its parts are to be dropped, and what they have written."""

    DEAL_AGAIN = auto()
    RUN_WHOLE = auto()  # The pair is wiped out, or no route is left. The whole gate knows what to do.


class SpreadGate:
    """It reads no entry, and its methods take milliseconds."""

    cost_s: float  # Of the whole try, as in mps/cost.py.

    def deal(self, hands: Sequence[Hand], try_number: int, share: float = 1.0) -> Deal | None:
        """None if the parts do not fit the hands' room. Otherwise reports of earlier deals no longer count.

        `share` is how much of the hands this gate can expect, beside the group's other gates of its layer.
        """
        raise NotImplementedError

    def take(self, report: Report) -> Chosen | Finished | Setback | None:
        raise NotImplementedError


def plan_gate(program: Program, left: Header, right: Header, truncation: Truncation) -> SpreadGate | None:
    """The next gate of these sites, or None if it cannot be spread. Fans and recipes cannot."""
    raise NotImplementedError
