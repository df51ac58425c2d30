"""A task that has been under way for a while. Nodes report these, and status shows them."""

from typing import Annotated, Literal

from msgspec import Meta, Struct

Work = Literal["gate", "reading", "load", "write"]
_Count = Annotated[int, Meta(ge=0, le=2**40)]


class LongTask(Struct, frozen=True):
    work: Work  # A gate, a step of a reading, the loading of a node's sites, or the writing of a shard.
    site: _Count  # The first that it works on.
    layer: _Count
    elapsed_s: Annotated[float, Meta(ge=0, le=1e12)]
    done: Annotated[float, Meta(ge=0, le=1)]  # An estimate. It is 0 while the task waits for memory.
