"""A lack of memory is a MemoryError, whichever library meets it."""

import subprocess
import sys

import pytest
from msgspec import msgpack

from bondchain.errors import OutOfMemory
from bondchain.system.shortage import packed

OUT_OF_MEMORY = """
import io, resource, numpy, psutil, pytest
from bondchain.system.shortage import is_for_lack_of_memory, packed

arrays = [numpy.zeros(2**20, "u1") for _ in range(64)]
resource.setrlimit(resource.RLIMIT_AS, (psutil.Process().memory_info().vms + 2**25, -1))
with pytest.raises(MemoryError):
    packed([each.data for each in arrays])
with pytest.raises(Exception) as caught:
    numpy.savez(io.BytesIO(), *arrays)
assert is_for_lack_of_memory(caught.value) and not is_for_lack_of_memory(ValueError())
"""


def test_packing_gives_the_usual_bytes():
    assert packed(value := [b"x" * 1000, {"a": 0.5}]) == msgpack.encode(value)


def test_running_out_of_memory_is_neither_a_crash_nor_a_bug():
    subprocess.run([sys.executable, "-c", OUT_OF_MEMORY], check=True)


@pytest.mark.parametrize(
    ("needed_bytes", "room_bytes", "words"),
    [
        (1, 0, "1 MiB more, and 0 MiB can be had"),
        (0, -5, "1 MiB more, and 0 MiB can be had"),
        (2**30 - 1, 2**30 - 2, "1,024 MiB more, and 1,023 MiB can be had"),
        (2**20, 2**30, "1 MiB more, which could not be had just then"),
    ],
)
def test_a_refusal_never_reads_as_if_there_were_room(needed_bytes, room_bytes, words):
    assert str(OutOfMemory(needed_bytes, room_bytes, 2**32, False)).endswith(f"going on needs {words}")
