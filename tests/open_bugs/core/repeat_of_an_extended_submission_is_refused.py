"""A submission has made its job, but its repeat is told that the key belongs to other settings.

Promised: if another call has changed the job since the first try, "a submission that has taken effect gets
its id" (docs/api.md). A sound call is not refused for a fault (P53).

The answer to the first try is not read, as if it were lost. Another client adds a cap to the job. The repeat
brings its first ticket, as `Client` does. In the control, the other client only changes the job's priority.

Found by an independent test of the core, by a model.
"""

import json

import httpx

from tests.open_bugs.circuit_files import brick_file
from tests.open_bugs.private_hosts import need, play


def scene(cluster, is_control):
    circuit = brick_file(cluster.up().folder / "a.qasm", 100, 600)
    url, token = f"https://{cluster.hosts['c0']}:7401", {"Authorization": f"Bearer {cluster.token}"}
    http = httpx.Client(base_url=url, verify=cluster.tls, headers=token, timeout=60, trust_env=False)

    def ticket():
        return http.get("/me").headers["Bondchain-Ticket"]

    def submit(caps, headers):
        settings = {"key": "k", "name": "a", "truncation": {"max_bond": caps[-1]}, "ladder": {"caps": caps}}
        parts = {"submission": ("s", json.dumps(settings)), "circuit": ("c", circuit.read_bytes())}
        return http.post("/runs", files=parts, headers=headers)

    run = submit([32, 64], {"Bondchain-Ticket": (first := ticket())}).json()["id"]
    if is_control:
        need(http.patch(f"/runs/{run}", json={"priority": 5}).is_success, "the priority was refused")
    else:
        need(submit([32, 64, 96], {"Bondchain-Ticket": ticket()}).is_success, "the extension was refused")
    repeat = submit([32, 64], {"Bondchain-Ticket": ticket(), "Bondchain-First-Ticket": first})
    verdict = "ok" if repeat.json().get("id") == run else "BUG"
    return f"{verdict}: the repeat gets {repeat.status_code} {repeat.text[:110]}"


play(scene, workers={"a": (1, 1)}, coordinators=1)
