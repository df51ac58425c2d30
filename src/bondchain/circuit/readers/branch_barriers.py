"""Which barriers in the branches of one `if` or `switch` may be read.

The branches run one after the other, and each shot takes only one. At a barrier, the shots of earlier
branches are through theirs, and those of later ones have not begun. That is the state that each shot has at
its own barrier only if the earlier branches end with one, and the later ones begin with one. Barriers
that only end the last branch, or only begin the first, are as good as outside the statement.
"""

from collections.abc import Iterable
from itertools import pairwise

import numpy as np

from bondchain.mps.tensor import Array


def sort_out_barriers(is_barrier: Array, choices: Iterable[Array]) -> tuple[tuple[int, ...], tuple[int, ...]]:
    """The numbers of the barriers that have no point, and of those among them for which no other stands.

    A choice has the rows at which its branches begin, and its end. Inner choices come before outer ones.
    """
    rows = np.flatnonzero(is_barrier)
    is_hidden, is_unclear = np.zeros((2, len(rows)), bool)
    for edges in choices if len(rows) else ():
        branches = [(start, stop) for start, stop in pairwise(edges) if start < stop]
        numbers = np.arange(*np.searchsorted(rows, edges[[0, -1]]))
        numbers = numbers[~is_hidden[numbers]]
        if len(branches) > 1 and len(numbers) and not _are_at_one_end(is_barrier, branches, rows[numbers]):
            is_hidden[numbers] = True
            if (common := _common_barrier(is_barrier, branches, rows[numbers])) is None:
                is_unclear[numbers] = True
            else:
                is_hidden[numbers[common]] = False
    return tuple(np.flatnonzero(is_hidden).tolist()), tuple(np.flatnonzero(is_unclear).tolist())


def _are_at_one_end(is_barrier: Array, branches: list[tuple[int, int]], rows: Array) -> bool:
    (start, first_stop), (last_start, stop) = branches[0], branches[-1]
    begin_the_first = rows[-1] < first_stop and is_barrier[start : rows[-1]].all()
    return bool(begin_the_first or (last_start <= rows[0] and is_barrier[rows[0] : stop].all()))


def _common_barrier(is_barrier: Array, branches: list[tuple[int, int]], rows: Array) -> int | None:
    """If each branch has one of these barriers: the first at which all shots stand at their own."""
    own = [(start, row, stop) for (start, stop), row in zip(branches, rows, strict=False)]
    if len(rows) != len(branches) or not all(start <= row < stop for start, row, stop in own):
        return None
    ends_with_it = [is_barrier[row:stop].all() for _, row, stop in own]
    begins_with_it = [is_barrier[start:row].all() for start, row, _ in own]
    return next((at for at in range(len(own)) if all(ends_with_it[:at] + begins_with_it[at + 1 :])), None)
