"""P64, and `kept_runs` in docs/api.md: a researcher can keep only so many runs.

The limit is 2. Ada sends eight jobs at once, as a script with a pool of threads does. The quota is checked
before compiling, and not in the commit, so those that compile meanwhile all pass. The control sends them one
after another.
"""

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from common import IS_CONTROL, OneHost, circuit, scratch, verdict

from bondchain import BadInput
from bondchain.client import Client
from bondchain.mps.gate import Truncation
from bondchain.schemas.submission import Submission

with scratch() as folder, OneHost(folder, "--nodes", 1) as cluster:
    cluster.down()
    config = cluster.dir / "cluster.toml"
    config.write_text(config.read_text().replace("[limits]", "") + "\n[limits]\nkept_runs = 2\n")
    cluster.up()
    token, path = cluster.must("token", "create", "ada"), circuit(folder / "circuit.qasm")

    def submit(number):
        with suppress(BadInput):
            Client([cluster.url], token).submit(path, Submission(f"k{number}", "job", Truncation(8)))

    with ThreadPoolExecutor(1 if IS_CONTROL else 8) as pool:
        list(pool.map(submit, range(8)))
    kept_count = len(cluster.json("runs"))
    verdict(kept_count != 2, f"the limit is 2 runs, and she keeps {kept_count}")
