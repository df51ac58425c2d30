"""Reading shards: beside other threads, and within the memory that a node reserves for it."""

import ast
import gc
import io
import sys
import tracemalloc
from collections.abc import Callable

import numpy as np
import pytest

from bondchain.circuit.readers.expressions import Angles
from bondchain.mps.site import Site, read_sites, write_sites, zero_site
from bondchain.mps.tensor import BlockTensor
from bondchain.reference.fingerprint import noise


def shard_of(*sites: Site) -> io.BytesIO:
    write_sites(file := io.BytesIO(), sites)
    return file


USERS_OF_THE_PARSER = {
    "a shard": lambda: [site.index for site in read_sites(shard_of(zero_site(0), zero_site(1)))],
    "angles": lambda: Angles("a + b * pi, -c", version=2).names,
}


@pytest.mark.parametrize("use", USERS_OF_THE_PARSER.values(), ids=USERS_OF_THE_PARSER)
def test_a_parse_that_another_interrupts_still_succeeds(use: Callable[[], object]) -> None:
    """Threads can switch inside the parser when garbage is collected. Here the collector itself intrudes."""
    expected, thresholds, intrusions = use(), gc.get_threshold(), []

    def intrude(*_: object) -> None:
        if sys._getframe(1).f_code is ast.parse.__code__ and len(intrusions) < 100:
            intrusions.append(ast.parse("0"))

    gc.callbacks.append(intrude)
    gc.set_threshold(1)
    try:
        assert use() == expected
    finally:
        gc.set_threshold(*thresholds)
        gc.callbacks.remove(intrude)
    assert intrusions or sys.version_info >= (3, 12)  # Later versions collect only between instructions.


def test_reading_a_site_holds_no_second_copy_of_its_tensor() -> None:
    site = Site(0, BlockTensor.from_dense(noise(512, 2, 512)), np.ones(512))
    shard = shard_of(site)
    tracemalloc.start()
    try:
        read_sites(shard)
        _, peak_bytes = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert peak_bytes < 1.25 * site.tensor.nbytes


def test_a_shard_with_the_field_that_was_dropped_still_loads() -> None:
    arrays = dict(np.load(io.BytesIO(shard_of(zero_site(0)).getvalue())))
    fields = arrays["sites"].dtype.descr
    at = [name for name, _ in fields].index("blurred")
    table = np.zeros(1, [*fields[:at], ("same_from_cap", "<f8"), *fields[at : at + 3]])
    table["same_from_cap"], table["blurred"] = np.inf, 0.5
    np.savez(file := io.BytesIO(), **arrays | {"sites": table})
    assert [site.blurred for site in read_sites(file)] == [0.5]
