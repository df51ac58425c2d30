"""Make data/b0c0a14-states.tar.xz: a cluster of that commit that keeps states, and what its API served.

git worktree add ../bondchain-old b0c0a14 && make -C ../bondchain-old setup
.venv/bin/python -m tests.release.make_kept_states ../bondchain-old/.venv/bin/bondchain
"""

import json
import sys
import tempfile
from pathlib import Path

import httpx

from tests.release.clusters import OneHostCluster
from tests.release.make_old_clusters import DATA, pack

ARCHIVE = DATA / "b0c0a14-states.tar.xz"
HEAD = 'OPENQASM 2.0; include "qelib1.inc"; qreg q[8];'
STEPS = {
    "plain": [f"u3(0.3,0.2,0.{k}) q; cx q[{k}],q[{k + 1}];" for k in range(7)],
    "reordered": ["u3(0.3,0.2,0.9) q;", *(f"cx q[{k}],q[{k + 4}];" for k in range(4))],
    "turned": [*(f"rzz(0.5) q[{k}],q[{k + 1}];" for k in (0, 2, 4, 6, 1, 3, 5)), "rx(0.6) q;"],
}
STEPS["turned-ladder"] = STEPS["turned"]


def download(url: str, token: str, run: str, folder: Path) -> None:
    """The run's shards, as they are served."""
    folder.mkdir()
    with httpx.Client(headers={"Authorization": f"Bearer {token}"}, trust_env=False, timeout=None) as http:
        for number in range(len(http.get(f"{url}/runs/{run}/state").json())):
            shard = http.get(f"{url}/runs/{run}/state/{number}").raise_for_status()
            (folder / f"{number}.npz").write_bytes(shard.content)


def make(command: str, folder: Path) -> None:
    with (cluster := OneHostCluster(command, folder)):
        ada, runs = cluster.operate("token", "create", "ada"), {}
        for kind, step in STEPS.items():
            (folder / f"{kind}.qasm").write_text(HEAD + "h q;" + "".join(step) * 4)
            caps = "2,16" if "ladder" in kind else "16"
            runs[kind] = cluster.say("submit", f"{kind}.qasm", "--max-bond", caps, "--keep-state", token=ada)
            cluster.say("result", runs[kind], "--wait", "--save-state", f"saved-{kind}", token=ada)
            download(cluster.url, ada, runs[kind], folder / f"served-{kind}")
        (folder / "facts.json").write_text(json.dumps({"ada": ada, "runs": runs}))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        make(str(Path(sys.argv[1]).absolute()), Path(scratch))
        pack(Path(scratch), ARCHIVE)
