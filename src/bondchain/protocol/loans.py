"""What a borrower and a lender say to each other. node/borrower.py says what those are.

    borrower ── LoanList ────> lender     All the loans that it still wants. It is repeated.
             <─ LoanOffer ────            How busy and how fast it is: after each list, and on news.
             ── LoanRequest ─>            One step of a loan,
             <─ LoanAnswer ───            and its result.

Requests and answers are sent once. One that is lost looks like a lender that is slow, and has the same cure:
the borrower does the step itself.
"""

from typing import Annotated

from msgspec import Meta, Struct

from bondchain.mps.tensor import Array
from bondchain.protocol.bounds import FEW, ByteCount, Number, Seconds, Word


class Cargo:
    """Bytes that only mps/loans/ understands. They are sent from where they lie, and arrive in one piece."""

    def __init__(self, pieces: tuple[Array, ...]) -> None:
        self.pieces = pieces
        self.size_bytes = sum(piece.nbytes for piece in pieces)


class Loan(Struct, frozen=True):
    """One part of a gate that is with a lender, as of its present step."""

    number: Number  # No life of a borrower gives one twice.
    run: Word
    round: Number
    cost_s: Seconds  # Of this step, by mps/cost.py,
    later_cost_s: Seconds  # and of those that will follow it.
    memory_bytes: ByteCount  # What its first step allocates, for all of them,
    request_bytes: ByteCount  # beside the request for that step.


class _Between(Struct, frozen=True, eq=False, tag=True):
    sender: Word
    receiver: Word
    incarnation: Number  # The borrower's.


class LoanList(_Between, frozen=True):
    serial: Number  # From the same count as the loans. One with a lower number is over unless it is listed.
    loans: Annotated[tuple[Loan, ...], FEW]
    likely_s: Seconds = 0.0  # The cost of those that it is likely to add, once it has the offers.


class LoanOffer(_Between, frozen=True):
    serial: Number
    echo: Number  # The serial of the newest list.
    speed: Annotated[float, Meta(ge=1e-9, le=1e9)]  # See node/pace.py.
    work_s: Seconds  # These two are as in a `Hand` (node/dealing.py), but leave out this borrower's loans.
    later_s: Seconds
    room_bytes: ByteCount  # For this borrower's loans. It is 0 while the node's own work waits for a thread.
    borrower_count: Annotated[int, Meta(ge=1)]  # How many may ask it.
    # For each of those loans: the last round whose request has come, and the cost of what is left of it.
    progress: Annotated[dict[Number, tuple[Number, Seconds]], FEW]
    term_count: Number  # It rises while any loan there gets on.


class LoanRequest(_Between, frozen=True):
    loan: Loan
    cargo: Cargo


class LoanAnswer(_Between, frozen=True):
    number: Number
    round: Number
    cargo: Cargo  # Empty if the lender could not do the step.


LoanMessage = LoanList | LoanOffer | LoanRequest | LoanAnswer
