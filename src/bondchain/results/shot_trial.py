"""A trial of a circuit's first shot, which tells what its shots will cost. Only the speed depends on it.

Measurements often keep the bonds far below the cap. And shots that draw the same outcomes are run only once
(mps/dynamic/trajectory.py), if they are in the same group.
"""

from typing import NamedTuple

import numpy as np

from bondchain.mps.dynamic.trajectory import Company
from bondchain.mps.gate import Truncation, advance
from bondchain.mps.program import Header, Program
from bondchain.mps.site import Site, zero_site
from bondchain.mps.tensor import BlockTensor
from bondchain.readout.numbering import bits_on_sites
from bondchain.readout.request import MAX_NUMBERS, Request, share_of_size_limit

TRIAL_BOND, MOST_TRIAL_GATES, TRIAL_SHOTS = 32, 2**17, 512  # The trial stays within these.
FEW_SHOTS = 16  # For these, a trial costs more than larger groups could gain.
BLOCK_NUMBERS = 2**19  # What a block of shots may keep (reference/shot_blocks.py): some tens of megabytes.
NUMBERS_PER_POINT = 100  # A point's own fields take the room of about so many.


class Trial(NamedTuple):
    likely_bond: int
    common_count: float  # Of the trajectories that many shots have. Each group runs them again.
    rare_share: float  # Of the shots: those that have a trajectory to themselves.


def try_first_shot(
    program: Program, request: Request, truncation: Truncation, needs_bond: bool, has_start: bool
) -> Trial:
    """The likely bond is twice the shot's largest. The trial ends once it is slow, or can tell no more."""
    nothing_found, shot_count = Trial(truncation.max_bond, 0.0, 1.0), min(request.shots, TRIAL_SHOTS)
    if program.header.gate_count > MOST_TRIAL_GATES or not (needs_bond or shot_count > FEW_SHOTS):
        return nothing_found
    program = program.for_trajectory(request.seed, 0, company=(company := Company([*range(1, shot_count)])))
    start_bits, largest = bits_on_sites(request.start_bits, program.header.start_order), 1
    sites = [
        _stand_in(index) if has_start else zero_site(index, start_bits) for index in range(program.site_count)
    ]
    for _, bond, _ in program.stored_gates():
        sites[bond : bond + 2] = advance(program, sites[bond], sites[bond + 1], truncation)
        largest = max(largest, len(sites[bond + 1].schmidt))
        needs_bond &= largest < min(TRIAL_BOND, truncation.max_bond // 2)
        if not needs_bond and not (company.shots and largest <= 2 * TRIAL_BOND):
            return nothing_found
    likely_bond = 2 * largest if needs_bond else truncation.max_bond
    return Trial(likely_bond, *_trajectory_counts(company, shot_count))


def _stand_in(index: int) -> Site:
    """For a site of a start state, which is not at hand. It points in no special direction, so that any
    outcome which the state could give can be drawn here too.
    """
    amplitudes = np.reshape([0.6, 0.8 * np.exp(1j * (1 + index))], (1, 2, 1))
    return Site(index, BlockTensor.from_dense(amplitudes), np.ones(1))


def _trajectory_counts(company: Company, shot_count: int) -> tuple[float, float]:
    """Those who parted at a draw are taken to split up as often as those who stayed did afterwards."""
    at_end, stayed, common_count, rare_count = 1 + len(company.shots), 0, 0.0, 0
    for size in [at_end, *map(len, reversed(company.parted))]:
        if size >= 2 * (trajectory_count := max(1, stayed / at_end)):
            common_count += trajectory_count
        else:
            rare_count += size
        stayed += size
    return common_count, rare_count / shot_count


def shots_per_block(request: Request, header: Header) -> int:
    """A power of two. The request is that of one shot."""
    if request.sample_series:  # The shots of a company could differ only in their last point.
        return 1
    number_count = share_of_size_limit(request, header) * MAX_NUMBERS + NUMBERS_PER_POINT
    return 1 << max(1, int(BLOCK_NUMBERS / number_count)).bit_length() - 1
