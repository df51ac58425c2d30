"""What the members of a list have read, as arrays whose first axis is the member."""

from collections.abc import Sequence, Sized
from typing import Any

import numpy as np


def stacked(parts: Sequence[Any]) -> Any:
    """Arrays as one, or dictionaries of them as one. Whatever a member has less of is padded with NaN."""
    if isinstance(parts[0], dict):
        keys = dict.fromkeys(key for part in parts for key in part)
        return type(parts[0])({key: stacked([part.get(key, ()) for part in parts]) for key in keys})
    arrays = list(map(np.asarray, parts))
    if len({array.shape for array in arrays}) == 1:
        return np.array(arrays)
    filled = {member: array for member, array in enumerate(arrays) if array.size}
    shape = np.max([array.shape for array in filled.values()] or [(0,)], axis=0)
    whole = np.full((len(arrays), *shape), np.nan, np.result_type(float, *{each.dtype for each in arrays}))
    for member, array in filled.items():
        whole[member][tuple(map(slice, array.shape))] = array
    return whole


class StackedSeries:
    """The series of all members. It has the attributes of a `Series`, each with one more axis in front."""

    def __init__(self, members: Sequence[Sized]) -> None:
        self._members = members

    def __len__(self) -> int:
        """The number of points of the longest."""
        return max(map(len, self._members))

    def __getattr__(self, name: str) -> Any:
        if name.startswith("_"):
            raise AttributeError(name)
        vars(self)[name] = whole = stacked([getattr(series, name) for series in self._members])
        return whole

    def __dir__(self) -> list[str]:
        return [name for name in dir(self._members[0]) if not name.startswith(("_", "plain_"))]

    def __repr__(self) -> str:
        return f"<the series of {len(self._members):,} members, with up to {len(self):,} points>"
