"""Reading BONDCHAIN_LINK, which asks for the pretended links of slow_link.py.

Every command imports this module, so it must not import the TLS libraries, as slow_link.py does.
"""

import math
import os
from contextlib import suppress

from bondchain.errors import BadInput
from bondchain.schemas.link_speed import LinkSpeed

# This shows on one host how a run would fare on separate machines: 1,2 measured as 0.88 Gbit/s and 2.4 ms. It
# is off because it only slows a run. Turn it on for tests and benchmarks, and never for real work. Journal:
# journal/balancing/measured-links.md.
VARIABLE = "BONDCHAIN_LINK"


def wanted_link() -> LinkSpeed | None:
    if not (text := os.environ.get(VARIABLE)):
        return None
    with suppress(ValueError):
        gbit_per_s, round_trip_ms = map(float, text.split(","))
        if gbit_per_s > 0 and 0 <= round_trip_ms < math.inf:
            return LinkSpeed(round_trip_ms / 2000, gbit_per_s * 1e9 / 8)
    raise BadInput(f"{VARIABLE} cannot be {text!r}.", "give Gbit/s and a round trip in ms, such as 1,2.")
