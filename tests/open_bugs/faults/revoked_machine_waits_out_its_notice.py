"""A machine that was revoked in the middle of a run waits out its whole notice when it is stopped.

Promised: nodes that hear no coordinator for 10 s end without moving their files (operating.md, "Reboot").

A machine at work is revoked, and then gets SIGTERM, with the default notice of 60 s. The control revokes
nothing.

Found in the project's own records.
"""

import time

from tests.open_bugs.circuit_files import long_circuit
from tests.open_bugs.clusters import Fixed
from tests.open_bugs.scenes import CONTROL, scratch, verdict

with scratch() as folder, Fixed(folder, "ab") as cluster:
    cluster.up()
    run = cluster.must(
        "submit", long_circuit(folder / "a.qasm"), "--max-bond", 32, "--checkpoint-every", 1, "--no-balance"
    )
    cluster.save_more(run, 3)
    if not CONTROL:
        cluster.must("machine", "revoke", "a")
    time.sleep(3)
    took = cluster.give_notice("a")
    verdict(took > 40, f"the machine ended {took:.0f} s after SIGTERM")
