"""Which refusals of one member stand for the whole store. The members are mocks, and no socket is opened."""

from contextlib import closing

import httpx
import pytest

from bondchain.runtime.store.etcd.client import EtcdClient, EtcdRefused
from tests.etcd_cluster import etcd_config


@pytest.fixture
def put_with_refusal(tmp_path, monkeypatch):
    """The first member refuses with gRPC's code 8. Two writes are made, and the members asked are noted."""
    config, asked = etcd_config(tmp_path), []
    ports = [each.etcd_client_port for each in config.coordinators]

    def put(words):
        def answer(transport, request):
            asked.append(ports.index(request.url.port))
            if asked[-1] == 0:
                return httpx.Response(429, json={"error": words, "message": words, "code": 8})
            return httpx.Response(200, json={"succeeded": True})

        monkeypatch.setattr(httpx.HTTPTransport, "handle_request", answer)
        with closing(EtcdClient(config, config.coordinators)) as client:
            return [client.call("kv/txn", {}, slow_after_s=60) for _ in range(2)], asked

    return put


def test_a_member_that_is_too_busy_is_passed_over(put_with_refusal):
    assert put_with_refusal("etcdserver: too many requests") == ([{"succeeded": True}] * 2, [0, 1, 1])


def test_a_full_database_is_the_answer_of_all_members(put_with_refusal):
    with pytest.raises(EtcdRefused, match="space exceeded"):
        put_with_refusal("etcdserver: mvcc: database space exceeded")
