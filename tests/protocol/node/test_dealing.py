import math

import pytest
from bondchain.protocol.node.dealing import Hand, deal

from bondchain.mps.loans import LoanStep
from bondchain.schemas.link_speed import LinkSpeed

TEN_GBIT, OWNER = LinkSpeed(1e-4, 1.25e9), Hand(3.0, 0.0, 0.0, math.inf)


def steps_of(*sides):
    """Components of these sizes, with about the work and the bytes of real ones."""
    return [
        LoanStep(
            part,
            False,
            4e-10 * n**3,
            24 * n**2,
            8 * n,
            4e-10 * n**3,
            24 * n**2,
            3e-10 * n**3,
            16 * n**2,
            64 * n**2,
        )
        for part, n in enumerate(sides)
    ]


def lender(link=TEN_GBIT, speed=3.0, work_s=0.0, room_bytes=math.inf):
    return Hand(speed, work_s, 0.0, room_bytes, link)


def test_the_owner_keeps_a_dominant_part_and_the_gate_takes_little_longer_than_that():
    steps = steps_of(2144, 2050, 1460, 1240)
    dealt, largest_s = deal(steps, [OWNER, lender(), lender()]), 7e-10 * 2144**3 / 3
    assert dealt.places == [0, 1, 2, 2] and largest_s < dealt.duration_s < 1.1 * largest_s


def test_of_many_parts_the_large_ones_are_lent_and_the_small_ones_kept():
    places = deal(steps_of(1500, 1500, 1100, 1100, *[600] * 12), [OWNER, lender()]).places
    assert all(places[1:3]) and not any(places[-6:])


@pytest.mark.parametrize(
    "unfit",
    [
        lender(link=LinkSpeed(1e-4, 1.25e7)),
        lender(link=LinkSpeed(2.0, 1.25e9)),
        lender(speed=0.3),
        lender(work_s=30.0),
        lender(room_bytes=2**20),
    ],
)
def test_a_lender_that_is_far_slow_busy_or_full_gets_nothing(unfit):
    steps = steps_of(1500, 1500)
    assert deal(steps, [OWNER, unfit]).places == [0, 0]
    assert deal(steps, [OWNER, unfit, lender()]).places == [0, 2]


def test_an_owner_that_lacks_room_lends_more_or_says_that_the_parts_do_not_fit():
    steps, full = steps_of(1500, 1500), Hand(3.0, 0.0, 0.0, 2**20)
    assert not deal(steps, [full]).fits
    dealt = deal(steps, [full, lender()])
    assert dealt.fits and dealt.places == [1, 1]
