"""What a reading keeps of each site, and for how long. No bit depends on this file.

A traversal that crosses a site makes a *half* there, as large as the site (environment.py), and whatever
reads the site needs both halves. A small site simply keeps them. On large sites that would come to twice the
state, but to make a half again from its environment takes two thirds of the time of a crossing. So:

    the first traversal comes     the site keeps that half; or only the environment, if memory is short
    the second one comes          the site keeps this half too, and is settled
    its own reading               makes any half that is missing, and so *opens* the site
    its other *early readers*     a pair and a few short walks, which go before all other steps
    the last of those ends        the halves go

Only the sites just behind the traversals then have two halves. A long walk, or one that takes turns, is a
*late reader*. Its sites keep both environments, each half as large as a half, and all walks over them make
their own halves.
"""

from msgspec.structs import replace

from bondchain.mps.tensor import BlockTensor
from bondchain.readout.steps import LEFT, RIGHT, Crossed, Extent, Resting

LARGE_SITE_ENTRIES = 3 * 2**20  # Zeros included. Half as many again as a site at bond 1,024 has.


def is_large(tensor: BlockTensor) -> bool:
    """Such a site is worth steps of its own, and some care about its memory."""
    left, _, right = tensor.shape
    return 2 * left * right >= LARGE_SITE_ENTRIES


def allows_large_sites(max_bond: int) -> bool:
    return Extent.of_dense(max_bond).entries >= LARGE_SITE_ENTRIES


class Keeping:
    """The rules above, for the large sites of one reading."""

    def __init__(self, draws_samples: bool) -> None:
        # Each batch of samples reads the right halves, and is far quicker than making them.
        self._lasting_side = RIGHT if draws_samples else None

    def after_crossing(self, resting: Resting, side: int, made: Crossed, is_memory_short: bool) -> Crossed:
        """`made` has both the half and the environment that arrived."""
        assert made.half
        if side == self._lasting_side:
            return replace(made, arrived=None)
        keeps_environments = resting.has_late_readers or bool(made.on_right_bond)
        # A site that is stored in single precision may be crossed in double.
        is_cheap = (
            not (is_memory_short or keeps_environments) and made.half.nbytes <= resting.site.tensor.nbytes
        )
        if is_cheap or resting.crossed[1 - side].is_settled:
            return made if resting.has_late_readers else replace(made, arrived=None)
        return replace(made, half=None)

    def after_early_readers(self, resting: Resting) -> list[Crossed]:
        def lasting(side: int) -> Crossed:
            crossed = resting.crossed[side]
            half = crossed.half if side == self._lasting_side else None
            arrived = crossed.arrived if resting.has_late_readers else None
            return replace(crossed, half=half, arrived=arrived, on_right_bond=None)

        return [lasting(LEFT), lasting(RIGHT)]
