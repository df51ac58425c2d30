"""The file of a backup: it gives back just what was put in, or is refused with a message."""

import hashlib
import io
import random
import zlib
from pathlib import Path

import pytest
from msgspec import msgpack

from bondchain.errors import BadInput
from bondchain.runtime.store.backup import Backup, new_backup_file, write_backup
from bondchain.runtime.store.store import CENSUS_KEY, StoreError, StoreSnapshot

KEYS = {"history/r1/1": b"event", CENSUS_KEY: b"2", "ledger/store": b"ours", "empty": b""}


def written(keys: dict[str, bytes]) -> bytes:
    write_backup(file := io.BytesIO(), StoreSnapshot(7, keys.items()), Path("/nonexistent"))
    return file.getvalue()


def read(data: bytes) -> Backup:
    return Backup(io.BytesIO(data), "FILE")


def by_the_documents(first_line: bytes, *records: object) -> bytes:
    packed = [zlib.compress(msgpack.encode(record)) for record in records]
    body = first_line + b"".join(len(each).to_bytes(8, "big") + each for each in packed)
    return body + hashlib.sha256(body).digest()


def test_many_and_large_values_come_back() -> None:
    keys = KEYS | {f"key{n}": b"%d" % n for n in range(5000)} | {"large": random.Random(0).randbytes(2**22)}
    backup = read(written(keys))
    assert (dict(backup.entries()), backup.key_count, backup.head.revision) == (keys, len(keys), 7)


def test_a_file_that_follows_the_documents_is_read() -> None:
    head = {"made_at": 1.5, "release": "0.3.0", "revision": 9}
    backup = read(by_the_documents(b"bondchain store backup 1\n", head, {"a": b"1"}, {"b": b"2"}))
    assert dict(backup.entries()) == {"a": b"1", "b": b"2"} and backup.head.made_at == 1.5


def test_every_flipped_bit_and_every_cut_is_refused() -> None:
    whole = written(KEYS)
    places = [(at, bit) for at in range(len(whole)) for bit in range(8)]
    flipped = [whole[:at] + bytes([whole[at] ^ 1 << bit]) + whole[at + 1 :] for at, bit in places]
    for data in [*flipped, *(whole[:size] for size in range(len(whole))), whole + b"\n", whole + whole]:
        with pytest.raises(BadInput, match=r"^FILE is .*damaged"):
            read(data)


def test_a_later_format_is_not_called_damaged() -> None:
    with pytest.raises(BadInput, match="format 2"):
        read(by_the_documents(b"bondchain store backup 2\n", "who knows"))


def test_a_ledger_that_has_lost_a_key_makes_no_backup() -> None:
    with pytest.raises(BadInput, match="has 2 keys, and should have 3"):
        read(written(KEYS | {CENSUS_KEY: b"3"}))


def test_the_file_appears_whole_and_private_or_not_at_all(tmp_path: Path) -> None:
    with new_backup_file(path := tmp_path / "backup") as file:
        file.write(first := written(KEYS))
        assert not path.exists()
    with pytest.raises(StoreError), new_backup_file(path) as file:
        file.write(b"half")
        raise StoreError("the quorum is lost")
    assert list(tmp_path.iterdir()) == [path] and path.read_bytes() == first
    assert path.stat().st_mode & 0o777 == 0o600


@pytest.mark.parametrize(
    ("name", "problem"), [("precious", "not a backup"), (".", "not a backup"), ("no/folder", "cannot write")]
)
def test_nothing_else_is_replaced(tmp_path: Path, name: str, problem: str) -> None:
    (tmp_path / "precious").write_text("a key")
    with pytest.raises(BadInput, match=problem), new_backup_file(tmp_path / name):
        pass
    assert (tmp_path / "precious").read_text() == "a key"
