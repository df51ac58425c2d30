"""Promised: several observables in one string are refused (P99).

The scene: a submission over HTTP has the observable "a = Z0, b = Z1". It is confirmed, and the result has
only <Z1>, under the name "a = Z0, b". The control sends two strings.

The cause: only Python and the commands call `check_each_is_one` in frontend/run_together.py.

Found by a model, in an independent test of the clients and connectors.
"""

import json
import ssl

import httpx

from tests.open_bugs.circuit_files import head
from tests.open_bugs.clusters import OneHost
from tests.open_bugs.scenes import CONTROL, FOLDER, main


def scene():
    observables = ["a = Z0", "b = Z1"] if CONTROL else ["a = Z0, b = Z1"]
    submission = {
        "key": "k",
        "name": "n",
        "truncation": {"max_bond": 4},
        "request": {"observables": observables},
    }
    with OneHost(FOLDER) as cluster:
        answer = httpx.post(
            cluster.url.replace("http:", "https:") + "/runs",
            headers={"Authorization": "Bearer " + cluster.must("token", "create", "ann")},
            data={"submission": json.dumps(submission)},
            files={"circuit": (head(2) + "x q[0];\n").encode()},
            verify=ssl.create_default_context(cafile=next(cluster.dir.rglob("ca.crt"))),
            trust_env=False,
            timeout=60,
        )
        if answer.status_code == 422 and not CONTROL:
            return False, answer.text
        run = answer.raise_for_status().json()["id"]
        found = cluster.result(run, "--wait")["observables"]
    return set(found) != {"a", "b"}, f"the result has {found}"


main(scene)
