"""A pinned digest for each route through the kernel, so that no change of bits goes unnoticed.

To add a route, add a line to ROUTES. To pin it, or to pin all again after changing the arithmetic on purpose:

    .venv/bin/python -m tests.mps.test_routes

The inputs are made without BLAS or the C library, so the digests hold on every processor that has fused
multiply-add.
"""

import json
from functools import partial
from pathlib import Path

import numpy as np
import pytest
import xxhash
from msgspec.structs import replace

from bondchain.mps import gate
from bondchain.mps.gate import Truncation, apply_gate
from bondchain.mps.native import Kernel, kernel
from bondchain.reference.fingerprint import noise
from tests.mps.pairs import dense_site, matmul
from tests.mps.symmetries import charged_gate

PINS = Path(__file__).parent / "data/route_digests.json"
FUSING_BUILDS = [build for build in kernel.builds() if build != "portable"]


def one_gate(a, m, b, cap, decay=0.99, cutoff=1e-14, matrix=None, scale=1.0, precision="double"):
    left = dense_site(0, noise(a, 2, m, seed=1) * scale, np.cumprod(np.full(a, decay)))
    right = dense_site(1, noise(m, 2, b, seed=2), np.ones(m))
    matrix = noise(4, 4) if matrix is None else matrix
    return outcome((left, right, matrix), cap, cutoff, precision)


def compensated(sizes, cap, modulus=99, precision="double"):
    return outcome(charged_gate(sizes, modulus), cap, precision=precision, rule="compensated")


def outcome(gate, cap, cutoff=1e-14, precision="double", rule="plain"):
    left, right, matrix = gate
    right = replace(right, discarded=1.0) if precision == "auto" else right
    truncation = Truncation(cap, cutoff, precision, rule=rule)
    left, right = apply_gate(left, right, matrix, 0, truncation, threads=2)
    assert right.single_precision_gates == (precision == "auto")
    errors = np.array([right.discarded, right.discarded_amplitude])  # The log is the C library's.
    return left.tensor.dense(), right.tensor.dense(), right.schmidt, errors


ROUTES = {
    "product state": partial(one_gate, 1, 1, 1, cap=2),
    "tiny: all eigenvalues at once": partial(one_gate, 6, 7, 8, cap=5),
    "at the cap": partial(one_gate, 40, 41, 43, cap=40),
    "at the cutoff": partial(one_gate, 40, 41, 43, cap=80, decay=0.5),
    "no cutoff, but clear of the blur": partial(one_gate, 40, 41, 43, cap=40, cutoff=0),
    "wide: the Gram matrix of the other side": partial(one_gate, 40, 50, 90, cap=70),
    "low rank": partial(one_gate, 64, 20, 64, cap=64, matrix=np.eye(4)),
    "the largest without blocks of reflectors": partial(one_gate, 174, 174, 174, cap=174),
    "the smallest with blocks of reflectors": partial(one_gate, 175, 175, 175, cap=175),
    "blocks of reflectors, on threads": partial(one_gate, 256, 256, 256, cap=256),
    "the largest with small blocks": partial(one_gate, 499, 340, 499, cap=100),
    "the smallest with large blocks": partial(one_gate, 500, 340, 500, cap=100),
    "the largest reduced in one stage": partial(one_gate, 549, 370, 549, cap=100),
    "the smallest reduced in two stages": partial(one_gate, 550, 370, 550, cap=100),
    "wiped out": partial(one_gate, 3, 3, 3, cap=3, scale=1e-16),
    "rotations": partial(one_gate, 2, 5, 9, cap=3, cutoff=0),
    "levels": partial(one_gate, 40, 41, 43, cap=80, decay=0.5, cutoff=1e-24),
    "levels, on threads": partial(one_gate, 200, 200, 200, cap=400, decay=0.8, cutoff=0),
    "tiny blocks": lambda: outcome(charged_gate((1, 2, 3, 1)), cap=7),
    "blocks of U(1), as tasks": lambda: outcome(charged_gate((1, 9, 60, 131, 90, 20, 2)), cap=300),
    "blocks of U(1), at the cutoff": lambda: outcome(charged_gate((4, 30, 41, 9), decay=0.3), cap=300),
    "blocks of Z2, of odd size": lambda: outcome(charged_gate((180, 177), modulus=2), cap=357),
    "single: at the cap": partial(one_gate, 40, 41, 43, cap=41, precision="auto"),
    "single: wide": partial(one_gate, 40, 70, 90, cap=70, precision="auto"),
    "single: blocks of reflectors": partial(one_gate, 256, 256, 256, cap=256, precision="auto"),
    "single: two stages": partial(one_gate, 801, 370, 801, cap=100, precision="auto"),
    "single: a wide band": partial(one_gate, 1130, 370, 1503, cap=100, precision="auto"),
    "single: U(1)": lambda: outcome(charged_gate((1, 9, 60, 131, 90, 20, 2)), cap=300, precision="auto"),
    "single: Z2": lambda: outcome(charged_gate((180, 177), modulus=2), cap=357, precision="auto"),
    "compensated: tiny blocks": partial(compensated, (1, 2, 3, 1), cap=7),
    "compensated: Z2": partial(compensated, (180, 177), cap=357, modulus=2),
    "compensated: U(1), in single": partial(compensated, (1, 9, 60, 131, 90, 20, 2), 300, precision="auto"),
    "the readout's product": lambda: [matmul(noise(400, 300), noise(300, 150, seed=1))],
}


def digest_of(route):
    return xxhash.xxh3_64_hexdigest(b"".join(array.tobytes() for array in ROUTES[route]()))


@pytest.mark.parametrize("build", FUSING_BUILDS)
@pytest.mark.parametrize("route", ROUTES)
def test_a_route_gives_its_pinned_bits(route, build, monkeypatch):
    monkeypatch.setattr(gate, "kernel", Kernel(build))
    monkeypatch.setattr("bondchain.mps.contraction.kernel", gate.kernel)
    digest = digest_of(route)
    assert digest == json.loads(PINS.read_text()).get(route), (
        "if that is meant: python -m tests.mps.test_routes"
    )


@pytest.mark.parametrize("is_short", [False, True], ids=["in place", "with the least memory"])
@pytest.mark.parametrize("route", ROUTES)
def test_a_route_gives_its_pinned_bits_in_less_memory(route, is_short, set_knob):
    if not FUSING_BUILDS:
        pytest.skip("the pins are those of processors with fused multiply-add")
    set_knob("forced_manner", 2 if is_short else 1)
    assert digest_of(route) == json.loads(PINS.read_text())[route]


if __name__ == "__main__":
    PINS.write_text(json.dumps({route: digest_of(route) for route in ROUTES}, indent=1) + "\n")
