"""Promised: signing out ends a session.

The tab's key is tried after a click on "Sign out". The control also revokes the token.

Found by a model, in an independent test in a browser.
"""

import httpx

from tests.open_bugs.circuit_files import brick_file
from tests.open_bugs.clusters import OneHost
from tests.open_bugs.pages import page_of
from tests.open_bugs.scenes import CONTROL, FOLDER, verdict, within

with OneHost(FOLDER, "--nodes", 1) as cluster:
    job, result = cluster.finish(brick_file(FOLDER / "a.qasm"), "--max-bond", 8)
    with page_of(cluster, job) as browser:
        (key,) = browser.execute_script("return Object.values(sessionStorage)")

        def works():
            return httpx.get(
                f"{cluster.url}/me", headers={"Authorization": f"Bearer {key}"}, trust_env=False
            ).is_success

        assert works()
        browser.one("#sign-out").click()
        if CONTROL:
            cluster.must("token", "revoke", "olga")
        has_ended = within(3, lambda: not works())
verdict(not has_ended, f"after signing out, the key {'is refused' if has_ended else 'still works'}")
