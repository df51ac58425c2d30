"""Which node gets which part of a gate. No bit depends on this file."""

from msgspec import Struct


class Hand(Struct, frozen=True):
    """A node of the group, as its owner knows it."""

    node: str
    speed: float  # The cost (mps/cost.py) that all its cores together work off in a second.
    threads: int
    load_s: float  # The cost of what it has been dealt, and has yet to do.
    room_bytes: float
    link_bytes_per_s: float
