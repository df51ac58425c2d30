"""P46, P7a, P32b: a leader whose disk fails lets another lead, and an unreadable copy costs only time.

Reads of the older files in the leader's data folder hang, while writes succeed. A finished result, which
is on two sound machines too, cannot be fetched for as long as that lasts. Once four such calls are stuck,
nobody gets any result, history or list of runs. The leader stays, beside two sound coordinators, and no
status warns. In the control, reads hang on a follower.

Found by a model, in an independent test of the core. The cause: `Roster.sources` puts the leader's own disk
first, and `Disk.read` has no time limit. runtime/hang_timer.py times only changes, and nothing notices that
the file keeper's scrub does not end. A build that hangs keeps its place in service/http/large_answers.py.
"""

import random
import time

from tests.open_bugs import stalled_reads
from tests.open_bugs.circuit_files import head, random_gates, text_of
from tests.open_bugs.private_hosts import need, play, within
from tests.open_bugs.scenes import file_of


def scene(cluster, is_control):
    stalled_reads.start(cluster)
    circuit = file_of(head(8) + text_of(random_gates(random.Random(1), 0, 8, 4)))
    run = cluster.submit(circuit, "--max-bond=8")
    tokens = [cluster.cli("token", "create", name, "--operator").stdout.strip() for name in ("ann", "bob")]
    need(within(30, lambda: cluster.get(f"/runs/{run}/result")), "the run did not end")
    leader = cluster.last
    need(any(cluster.disk(leader).glob(f"files/{run}/input/*")), "the leader has no copy")
    time.sleep(1.1)
    stalled_reads.sign(min(set(cluster.coordinators) - {leader}) if is_control else leader).touch()
    own_token = cluster.token
    for limit, token in enumerate(2 * tokens):
        cluster.token = token
        cluster.get(f"/runs/{run}/observables?limit={limit}")
    cluster.token = own_token
    if within(40, lambda: cluster.get(f"/runs/{run}/result", 5)):
        return "ok: the result is served"
    status = cluster.status(run)
    return (
        f"BUG: no result in 45 s. {cluster.last} leads, as {leader} did, with the warnings "
        f"{status['warnings']}. The list of runs {'comes' if cluster.get('/runs', 5) else 'hangs too'}"
    )


play(scene, workers={"m0": (1, 1)}, coordinators=3)
