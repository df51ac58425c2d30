"""A run that needs the memory of one of its two machines, whose disk then hangs."""

import random
import subprocess

from tests.audit.cluster import SICK_DISK
from tests.open_bugs.circuit_files import head, random_gates, text_of
from tests.open_bugs.scenes import CONTROL, FOLDER, file_of, wait_for

MACHINES = {"workers": {"m0": (1, 2), "m1": (1, 1)}, "coordinators": 1}


def begin(cluster, depth, *options):
    """Returns the run and its status, once its bonds are full and every sync on m0 hangs."""
    library, hung, never = (str(FOLDER / name) for name in ("sick.so", "hung", "never"))
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=SICK_DISK.encode(), check=True
    )
    signs = {"AUDIT_HUNG": hung, "AUDIT_SLOW": never, "AUDIT_FAILING": never}
    cluster.start("m0", options=["--memory=3G"], LD_PRELOAD=library, **signs)
    cluster.start("m1", options=["--memory=400M"])
    cluster.up()
    file = file_of(head(600) + text_of(random_gates(random.Random(1), 0, 600, depth)))
    run = cluster.submit(file, "--max-bond=128", "--precision=double", "--checkpoint-every=200", *options)
    wait_for("full bonds", lambda: cluster.status(run).get("gates_done", 0) > 300 * 10)
    if not CONTROL:
        file_of("", "hung")
    return run, cluster.status(run)
