"""P37, P70b, N5: no copy on a guest counts, and with one machine there is one copy.

A cluster of one machine gets a guest, which has an entry with `guest = true` in the cluster's file. A job
must be confirmed as before. The control has no guest.

Found by a model, in an independent test of the operator's tools. The cause: `Config.copy_count` counts
guests too, so the leader waits for a second copy that no machine can take.
"""

from tests.open_bugs.circuit_files import brick_file
from tests.open_bugs.clusters import Fixed
from tests.open_bugs.scenes import CONTROL, FOLDER, said, verdict

with Fixed(FOLDER, "") as cluster:
    if not CONTROL:
        cluster.hosts["g"] = host = cluster.hosts["head1"] + "0"
        with cluster.config.open("a") as file:
            file.write(f'[[machines]]\nname = "g"\nhost = "{host}"\nguest = true\n')
        cluster.must("keys")
    cluster.up()
    done = cluster.call("submit", brick_file(FOLDER / "circuit.qasm"), "--max-bond", 8, timeout=45)
verdict(done.returncode != 0, f"the submission gets: {done.stdout or said(done)}")
