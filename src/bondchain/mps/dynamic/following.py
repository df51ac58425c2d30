"""Answering the kernel when it comes to a recipe that needs its sites (kernel/following.c).

The sites stay in the kernel, since taking them out and putting them back costs several times what a small
gate does. The recipe is followed here all the same, so the sites' classical bits wait here too.
"""

import ctypes
import math

import numpy as np

from bondchain.mps.contraction import raise_if_failed
from bondchain.mps.dynamic import drawing
from bondchain.mps.dynamic.trajectory import Trajectory
from bondchain.mps.native import kernel
from bondchain.mps.pages import Page
from bondchain.mps.site import Site
from bondchain.mps.tensor import Array

_NO_GATE = -1  # In place of a slot's mark.


class Follower:
    """For one thread at a time. The kernel only borrows it."""

    def __init__(self, trajectory: Trajectory) -> None:
        self._trajectory, self._pages, self._bits = trajectory, dict[int, Page](), dict[int, drawing.Bits]()
        self.error: BaseException | None = None  # The kernel sets it, and then fails.

    def add(self, site: Site, page: Page) -> None:
        self._pages[site.index], self._bits[site.index] = page, site.bits

    def take_bits(self, index: int) -> drawing.Bits:
        """Of a site that has left the kernel."""
        del self._pages[index]
        return self._bits.pop(index)

    def raise_if_failed(self) -> None:
        try:
            if self.error:
                raise self.error
        finally:
            self.error = None

    def __call__(self, question: int, bond: int, step: int) -> tuple[bytes, float, int]:
        """The matrix of the left site's step, the logarithm of its chance, and the mark of its slot."""
        page, bits, densities = self._pages[bond], self._bits, dict[int, Array]()

        def density(size: int) -> Array:
            if size not in densities:
                raise_if_failed(kernel.find_density(question, size == 4))
                found = np.frombuffer(ctypes.string_at(question, 16 * size * size), complex)
                found = found if size == 2 else found.reshape(2, 2, 2, 2).swapaxes(1, 2)
                densities[size] = found.reshape(size, size)
            return densities[size]

        assert page.recipes
        recipe, ones = page.recipes.recipe(step), {*bits[bond], *bits[bond + 1]}
        followed = drawing.follow(page, step, self._trajectory, ones, density)
        assert followed
        matrix, slot_mark, chance = followed
        bits[bond], bits[bond + 1] = drawing.hand_out(recipe, ones, bits[bond], bits[bond + 1])
        needs_true_schmidt_values = recipe.staircase or any(each.draws_from_state for each in recipe.actions)
        if matrix == drawing.IDENTITY and not needs_true_schmidt_values:
            return matrix, math.log(chance), _NO_GATE
        return matrix, math.log(chance), slot_mark + drawing.one_site_mark(recipe.staircase, matrix)
