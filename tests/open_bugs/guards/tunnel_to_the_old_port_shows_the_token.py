"""Whoever has taken a stopped cluster's port gets a token from our client, through a tunnel that was half
corrected.

Promised: whoever takes a stopped cluster's port gets no token from our client (P92).

Another program takes the port, and the cluster moves to a new one. A researcher changes the near end of her
tunnel to the new number, and forgets the far end. That program passes all on to the cluster, and looks for
the token. In the control she has changed neither end.

Found in the project's own records.
"""

import random
import re

from tests.open_bugs.clusters import OneHost, as_user, relay
from tests.open_bugs.scenes import CONTROL, call, no_scene, scratch, verdict

with scratch() as folder, OneHost(folder, "--nodes", 1) as cluster:

    def address():
        host, port = re.search(r"//([\d.]+):(\d+)", cluster.url).groups()
        return host, int(port)

    token, old, passed = cluster.must("token", "create", "ada"), address(), bytearray()
    cluster.down()
    relay(old, address, passed.extend)
    cluster.up()
    if address() == old:
        no_scene("the cluster has not moved")
    laptop = f"127.{random.randrange(1, 255)}.{random.randrange(255)}.9"
    host, port = relay((laptop, old[1] if CONTROL else address()[1]), lambda: old)
    call("runs", env=as_user(f"http://{host}:{port}", token), timeout=40)
    if not passed:
        no_scene("nothing went through the tunnel")
    verdict(
        token.encode() in passed,
        f"the program at the old port {'read' if token.encode() in passed else 'did not get'} the token",
    )
