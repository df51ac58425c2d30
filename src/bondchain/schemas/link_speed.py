"""How fast a node reaches the others, as it has measured. The balancer plans by it, and status shows it."""

from typing import Annotated

from msgspec import Meta, Struct

SLOWEST_BYTES_PER_S = 2e6  # That a link is expected to have, unless it has been measured.


class LinkSpeed(Struct, frozen=True):
    delay_s: Annotated[float, Meta(ge=0, le=1e3)]  # One way.
    bytes_per_s: Annotated[float, Meta(ge=1, le=1e15)]

    def __str__(self) -> str:
        return f"{self.bytes_per_s * 8e-9:.3g} Gbit/s, round trip {self.delay_s * 2e3:.3g} ms"
