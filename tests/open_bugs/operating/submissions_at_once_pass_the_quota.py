"""P64, and `kept_runs` in docs/api.md: a researcher can keep only so many runs.

The limit is 2. Ada sends eight jobs at once, as a script with a pool of threads does. The quota is checked
before compiling, and not in the commit, so those that compile meanwhile all pass. The control sends them one
after another.

Found by a model, in an independent test of the operator's tools. The cause: `_check_quota` in
service/submitting.py runs outside the commit.
"""

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from bondchain import BadInput
from bondchain.client import Client
from bondchain.mps.gate import Truncation
from bondchain.schemas.submission import Submission
from tests.open_bugs.circuit_files import brick_file
from tests.open_bugs.clusters import OneHost
from tests.open_bugs.scenes import CONTROL, scratch, verdict

with scratch() as folder, OneHost(folder, "--nodes", 1) as cluster:
    cluster.down()
    config = cluster.dir / "cluster.toml"
    config.write_text(config.read_text().replace("[limits]", "") + "\n[limits]\nkept_runs = 2\n")
    cluster.up()
    token, path = cluster.must("token", "create", "ada"), brick_file(folder / "circuit.qasm")

    def submit(number):
        with suppress(BadInput):
            Client([cluster.url], token).submit(path, Submission(f"k{number}", "job", Truncation(8)))

    with ThreadPoolExecutor(1 if CONTROL else 8) as pool:
        list(pool.map(submit, range(8)))
    kept_count = len(cluster.json("runs"))
    verdict(kept_count != 2, f"the limit is 2 runs, and she keeps {kept_count}")
