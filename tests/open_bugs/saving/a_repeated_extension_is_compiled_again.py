"""P54 (api.md): the very same upload is not compiled twice. Once it is confirmed, nor by a later leader.

A circuit takes seconds to compile. Its ladder is extended, the cluster restarts, and the extension is sent
again. That must take far less than the compiler did. The control repeats the first submission instead.

Found by a model, in an independent test of kept states.
"""

import os
import time
from pathlib import Path

from bondchain.client import Client
from bondchain.mps.gate import Truncation
from bondchain.results.ladder import Ladder
from bondchain.schemas.submission import Submission
from tests.open_bugs.circuit_files import QASM3
from tests.open_bugs.clusters import served
from tests.open_bugs.scenes import CONTROL, file_of, main


def seconds_to_submit(client, caps):
    began = time.monotonic()
    name = client.submit(
        Path("slow.qasm"), Submission("slow", "slow", Truncation(caps[-1]), ladder=Ladder(caps))
    )
    took = time.monotonic() - began
    client.wait(name)
    return took


def scene():
    file_of(QASM3 + "qubit[8] q;\nfor int i in [1:20000] { rz(0.001 * i) q[i % 8]; }\n", "slow.qasm")
    with served() as cluster:
        client = Client.from_environment()
        first = seconds_to_submit(client, caps := (2, 4))
        assert first > 1, "the circuit compiles too fast to tell"
        if not CONTROL:
            seconds_to_submit(client, caps := (2, 4, 8))
        cluster.down()
        cluster.up()
        client = Client([cluster.url], os.environ["BONDCHAIN_TOKEN"])
        client.runs()
        again = seconds_to_submit(client, caps)
    return again > first / 4, f"the first submission took {first:.1f} s, and the repeat {again:.2f} s"


main(scene)
