"""A seed tells the same story whatever the last bits of its numbers, so its verdict holds on any host."""

import subprocess
import sys
from pathlib import Path

import numpy as np

from bondchain.mps.native import kernel
from tests.simulation.harness import simulation
from tests.simulation.harness.world import World

FAMILIES = (
    0,
    simulation.SYMMETRIC_FROM,
    simulation.READINGS_FROM,
    simulation.DYNAMIC_FROM,
    simulation.LADDERS_FROM,
    simulation.LISTS_FROM,
    simulation.SHOTS_FROM,
    simulation.SMALL_LIMITS_FROM,
    simulation.WRONG_VERDICTS_FROM,
    simulation.LEAVERS_FROM,
    simulation.BACKUPS_FROM,
    simulation.WITH_GROUPS,
)


def print_stories(build, rounding):
    """The gates come from LAPACK, which rounds otherwise on another processor. `rounding` stands for that."""
    kernel.__init__(build)
    factorise = np.linalg.qr
    np.linalg.qr = lambda matrix: (exact := factorise(matrix))._replace(Q=exact.Q * (1 + rounding))
    for first in FAMILIES:
        simulation.play(world := World(first + 1))
        print(first + 1, world.story_hash)


def test_stories_depend_neither_on_the_kernels_build_nor_on_how_lapack_rounds():
    def stories(build, rounding):
        script = f"from {__name__} import print_stories; print_stories({build!r}, {rounding})"
        told = subprocess.check_output([sys.executable, "-c", script], cwd=Path(__file__).parents[2])
        return told.splitlines()

    expected = stories(kernel.builds()[0], 0)
    assert len(expected) == len(FAMILIES)
    for build in kernel.builds()[1:] or kernel.builds():
        assert stories(build, 2**-52) == expected, build
