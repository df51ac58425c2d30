from functools import partial

import numpy as np
import pytest

from bondchain.mps.site import write_sites, zero_site
from bondchain.runtime.disk import CHUNK_BYTES, Disk, FileSystem
from bondchain.runtime.poured_file import poured_file

FILLS = {
    "a shard": partial(write_sites, sites=[zero_site(index) for index in range(5)]),
    "large arrays": partial(np.savez, a=np.arange(300_000), b=np.ones(0), c=np.ones((400, 500), complex).T),
    "whole chunks": lambda file: file.write(bytes(2 * CHUNK_BYTES)),
}


@pytest.mark.parametrize("kind", FILLS)
def test_it_has_the_name_and_the_bytes_that_it_would_have_on_a_disk(kind, tmp_path):
    name = Disk(FileSystem(tmp_path)).write("r1/checkpoint-1", ".npz", FILLS[kind])
    held = poured_file("r1/checkpoint-1", ".npz", FILLS[kind])
    held.pour((chunks := []).append)
    assert held.name == name and b"".join(chunks) == (tmp_path / name).read_bytes()
    assert all(0 < len(chunk) <= CHUNK_BYTES for chunk in chunks)
