"""Notes when the store has no quorum. It asks etcd itself, so this does not rest on bondchain's word."""

import http.client
import ssl
import time
from contextlib import closing

from tests.audit.cluster import COORDINATORS, Cluster

ETCD_PORT, ASK_EVERY_S, PATIENCE_S = 7402, 0.5, 0.7


class QuorumWatch:
    def __init__(self, cluster: Cluster) -> None:
        self._cluster, self._members, self._last_read_at = cluster, list(COORDINATORS), time.time()
        self._failure_count = 0
        self._keys = ssl.create_default_context(cafile=cluster.ca)
        self._keys.load_cert_chain(cluster.folder / "keys/store.crt", cluster.folder / "keys/store.key")

    def look(self) -> None:
        """An outage lasts from one read that is answered to the next, if every member failed in between."""
        began = time.time()
        if self._can_read(self._members[0]):
            if self._failure_count >= len(self._members):
                self._cluster.record.add("no quorum", began=self._last_read_at)
            self._failure_count, self._last_read_at = 0, began
        else:
            self._failure_count += 1
            self._members.append(self._members.pop(0))
        time.sleep(max(0.0, began + ASK_EVERY_S - time.time()))

    def _can_read(self, member: str) -> bool:
        """etcd answers a read only once most of its voters have confirmed their leader. It writes nothing."""
        host = self._cluster.hosts[member]
        link = http.client.HTTPSConnection(host, ETCD_PORT, timeout=PATIENCE_S, context=self._keys)
        try:
            with closing(link):
                link.request("POST", "/v3/kv/range", b'{"key": "YXVkaXQ="}')
                return link.getresponse().status == 200
        except (OSError, http.client.HTTPException):
            return False
