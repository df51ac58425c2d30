"""The k-th read or write of each way to save a file goes wrong, for every k. It fails, or it is right."""

import errno
import io
from itertools import count
from pathlib import Path
from random import Random

import numpy as np
import pytest
from blake3 import blake3

from bondchain.mps.site import write_sites, zero_site
from bondchain.protocol.files import Transfer, size_of
from bondchain.runtime.disk import Disk, FileSystem, NewFile
from bondchain.schemas.shards import content_of, name_of_chunks
from bondchain.service.preparing import Preparation
from bondchain.service.upload import Upload

DATA = Random(0).randbytes(2**21 + 999)
FAULTS = "no room", "an error", "cut short", "a flipped bit"


class Trouble:
    """It counts the calls on all files that are opened in binary, and spoils one of them."""

    def __init__(self, fault, number):
        self.fault, self.calls_left = fault, number

    def spoil(self, data, is_write):
        self.calls_left -= 1
        if self.calls_left or not data:
            return data
        if self.fault in ("no room", "an error"):
            raise OSError(errno.EDQUOT if is_write and self.fault == "no room" else errno.EIO, self.fault)
        return data[: len(data) // 2] if self.fault == "cut short" else bytes([data[0] ^ 1]) + data[1:]

    def open(self, path, mode="r", buffering=-1, **_):
        trouble = self

        class File(io.FileIO):
            def write(self, data):
                super().write(trouble.spoil(bytes(data), is_write=True))
                return len(data)

            def readinto(self, buffer):
                data = trouble.spoil(super().read(len(buffer)), is_write=False)
                buffer[: len(data)] = data
                return len(data)

        raw = File(path, mode.replace("b", ""))
        return raw if buffering == 0 else io.BufferedReader(raw)


def write_bytes(disk, _):
    return disk.write("r2/input", ".request", lambda file: file.write(DATA))


def write_shard(disk, _):
    return disk.write("r2/input", ".npz", lambda file: write_sites(file, [zero_site(0), zero_site(1)]))


def fetch(disk, _):
    name = f"r2/input/{name_of_chunks([DATA], '.program')}"
    disk.obtain(Transfer(name, name, "elsewhere"))
    return name


def keep_compiled(disk, part, is_as_sent=False):
    upload = Upload(part.parent, {"circuit": [part]}, {part: blake3(DATA)})
    preparation = Preparation(disk, None, None, None, upload, "r2/input", None, "", None, None)
    preparation._taken_as_sent = {part: part} if is_as_sent else {}
    return f"r2/input/{preparation._keep(part, '.program')}"


def keep_as_sent(disk, part):
    return keep_compiled(disk, part, is_as_sent=True)


def set_up(folder):
    """The trash has something, so that a refused write is made again."""
    disk = Disk(FileSystem(folder / "data"), fetch=lambda *_: [DATA[: 2**20], DATA[2**20 :]])
    disk.trash.ask_the_store = lambda: lambda _: False
    disk.write("r1/input", ".request", lambda file: file.write(b"deleted"))
    disk.trash.put("r1")
    (folder / "part").write_bytes(DATA)
    return disk, folder / "part"


@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize("save", [write_bytes, write_shard, fetch, keep_compiled, keep_as_sent])
def test_a_file_is_saved_as_it_was_meant_or_not_at_all(save, fault, tmp_path, monkeypatch):
    meant, refusal_count = save(*set_up(tmp_path / "sound")), 0
    assert save is write_shard or size_of(meant) == len(DATA)
    for number in count(1):
        (disk, part), trouble = set_up(tmp_path / str(number)), Trouble(fault, number)
        with monkeypatch.context() as patch:
            patch.setattr(Path, "open", lambda *given, t=trouble, **named: t.open(*given, **named))
            try:
                saved = {save(disk, part)}
            except OSError:
                saved, refusal_count = set(), refusal_count + 1
        assert saved <= {meant} and disk.scan(()) == saved, f"call {number}"
        assert fault != "an error" or disk.trash.jobs()
        for name in saved:
            stored = (tmp_path / str(number) / "data" / name).read_bytes()
            assert name_of_chunks([stored], Path(name).suffix) == content_of(meant)
        if trouble.calls_left > 0:
            break
    assert refusal_count and saved


@pytest.mark.parametrize("room_bytes", [10, 300, 2**16, 2**20 + 700])
def test_the_trash_gives_way_to_an_archive_that_is_refused_in_the_middle(room_bytes, tmp_path, monkeypatch):
    """The archive then closes, and writes its directory over the write that has failed."""
    disk, write = set_up(tmp_path)[0], NewFile.write

    def write_within_quota(file, data):
        if disk.trash.jobs() and file.tell() + memoryview(data).nbytes > room_bytes:
            raise OSError(errno.EDQUOT, "Disk quota exceeded")
        return write(file, data)

    monkeypatch.setattr(NewFile, "write", write_within_quota)
    name = disk.write("r2/input", ".npz", lambda file: np.savez(file, a=np.ones(2**17), b=np.ones(2**17)))
    with disk.open(name) as file:
        assert np.load(file)["b"].sum() == 2**17 and not disk.trash.jobs()
