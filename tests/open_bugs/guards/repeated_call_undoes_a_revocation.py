"""A command whose answer is lost is carried out again, and undoes a revocation that was confirmed in between.

Promised: a late try of a call undoes no later call (P74), and a confirmed revocation holds (P61a).

One operator ends a drain with `machine serve`, through a tunnel. The leader does it, but the answer is lost.
A second operator sees the machine serving, and revokes it. The first command then tries again by itself. In
the control the answer arrives, and the revocation follows.

Found in the project's own records.
"""

from tests.open_bugs.clusters import Fixed, as_user, relay
from tests.open_bugs.scenes import CONTROL, call, no_scene, scratch, verdict

with scratch() as folder, Fixed(folder, "abc") as cluster:
    cluster.up()
    token = cluster.must("token", "create", "olga", "--operator")
    cluster.must("machine", "drain", "a")
    seen = []

    def second_operator():
        seen.append(cluster.machines()["a"]["state"])
        cluster.call("machine", "revoke", "a")
        seen.append(cluster.machines()["a"]["state"])

    def lose_the_first_answer(data):
        return second_operator if data.startswith(b"PUT /machines/") and not (seen or CONTROL) else None

    leader = cluster.hosts["head1"], cluster.port + 1
    host, port = relay((leader[0], 0), lambda: leader, lose_the_first_answer)
    call("machine", "serve", "a", env=as_user(f"http://{host}:{port}", token))
    if CONTROL:
        second_operator()
    if seen != ["serving", "revoked"]:
        no_scene(f"the second operator saw {seen}")
    state = cluster.machines()["a"]["state"]
    verdict(
        state != "revoked",
        f"the machine was served, then revoked, and with no further command is now {state}",
    )
