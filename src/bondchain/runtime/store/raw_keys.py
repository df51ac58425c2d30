"""Which jobs a store has, as its files' bytes tell. This needs no room, no quorum and no running etcd."""

import re
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from bondchain.protocol.ledger import gone_key, run_key
from bondchain.protocol.names import TAG

PIECE_BYTES, OVERLAP_BYTES = 2**22, 64
_FILES = "store.sqlite", "store.sqlite-wal", "etcd/member/snap/db", "etcd/member/wal/*.wal"
_KEY = re.compile(rf"({run_key('')}|{gone_key('')})(r\d{{1,18}}(?:-{TAG})?)".encode())


def jobs_in_files(folder: Path) -> set[str]:
    """Both kinds of store keep a key's bytes after it has gone, so a job counts unless it has a tombstone."""
    found: dict[str, set[str]] = {run_key(""): set(), gone_key(""): set()}
    for path in (path for pattern in _FILES for path in folder.glob(pattern)):
        with suppress(OSError):
            for prefix, job in _keys_in(path):
                found[prefix.decode()].add(job.decode())
    return found[run_key("")] - found[gone_key("")]


def _keys_in(path: Path) -> Iterator[tuple[bytes, bytes]]:
    """One that begins in the last bytes of a piece may be cut short, and is read with the next."""
    with path.open("rb") as file:
        data = b""
        while piece := file.read(PIECE_BYTES):
            data += piece
            whole_bytes = max(0, len(data) - OVERLAP_BYTES)
            yield from ((each[1], each[2]) for each in _KEY.finditer(data) if each.start() < whole_bytes)
            data = data[whole_bytes:]
        yield from _KEY.findall(data)
