"""Reading shards from several threads, as a node does when it loads checkpoints."""

import ast
import io
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from bondchain.mps.site import read_sites, write_sites, zero_site


def shard_bytes() -> bytes:
    file = io.BytesIO()
    write_sites(file, [zero_site(0), zero_site(1)])
    return file.getvalue()


def test_no_two_threads_are_in_the_parser_at_once(monkeypatch: pytest.MonkeyPatch) -> None:
    content, parse, inside = shard_bytes(), ast.literal_eval, threading.Lock()
    headers = []

    def parse_alone(header: str) -> object:
        assert inside.acquire(blocking=False)
        time.sleep(0.002)  # Lets the other threads run, as a finalizer can.
        inside.release()
        headers.append(header)
        return parse(header)

    monkeypatch.setattr(ast, "literal_eval", parse_alone)
    with ThreadPoolExecutor(4) as threads:
        shards = list(threads.map(lambda _: read_sites(io.BytesIO(content)), range(8)))
    assert headers
    assert all([site.index for site in sites] == [0, 1] for sites in shards)
