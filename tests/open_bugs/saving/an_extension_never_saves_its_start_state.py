"""P19 (operating.md): an extension that has failed for lost inputs goes on when it is submitted again.

Both copies of a finished ladder's start state are damaged. Its extension uploads that state again. It must
give the result of the larger cap, at the latest when it is sent for the fourth time.

Found by a model, in an independent test of kept states.
"""

import time
from pathlib import Path

import bondchain
from bondchain.client import Client
from tests.open_bugs.circuit_files import brickwork, exact_z, qasm
from tests.open_bugs.clusters import served
from tests.open_bugs.scenes import CONTROL, gap, main, must, run


def scene():
    flips, gates = ["x q[0];", "x q[2];"], list(brickwork(8, 12, 0.7))
    run(qasm(Path("flips.qasm"), 8, flips), 4, save_state="state")
    qasm(Path("first.qasm"), 8, gates)
    words = "first.qasm", "--start-state", "state", "--key", "first", "--max-bond"
    with served():
        client = Client.from_environment()
        client.wait(name := must("submit", *words, "2,3"))
        if not CONTROL:
            for each in Path("cluster/machines").rglob("*.npz"):
                each.write_bytes(bytes(each.stat().st_size))
        for _ in range(4):
            try:
                found = client.wait(must("submit", *words, "2,3,16"))
            except bondchain.RunFailed:
                continue
            if found.max_bond == 16:
                off = gap(found.values, exact_z(qasm(Path("whole.qasm"), 8, flips + gates)))
                return off > 1e-4, f"the extension is done, and off by {off:.1g}"
            time.sleep(2)
        return True, f"sent four times with its start state, and still: {client.status(name).reason}"


main(scene)
