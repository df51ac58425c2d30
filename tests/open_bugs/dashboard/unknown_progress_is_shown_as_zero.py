"""P33: status does not guess.

A run is cancelled after two checkpoints. Status, and so the dashboard, then gives zeros for what it no longer
knows. The timeline does so too after a restart of the cluster. The control cancels nothing.

Found by a model, in an independent test in a browser.
"""

from tests.open_bugs.circuit_files import long_circuit
from tests.open_bugs.clusters import OneHost
from tests.open_bugs.scenes import CONTROL, FOLDER, verdict

with OneHost(FOLDER, "--nodes", 1) as cluster:
    job = cluster.must("submit", long_circuit(FOLDER / "a.qasm"), "--max-bond", 32, "--checkpoint-every", 1)
    cluster.save_more(job, 2)
    saved = cluster.saved_gate(job)
    if not CONTROL:
        cluster.must("cancel", job)
    now = cluster.status(job)
verdict(
    now["gates_done"] < saved, f"it had saved gate {saved}, and is {now['state']} at gate {now['gates_done']}"
)
