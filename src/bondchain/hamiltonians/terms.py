"""A Hamiltonian as the user gives it: operators in the language of observables, some with a drive."""

import math
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np

from bondchain.circuit.models.model import WIDEST_TERM
from bondchain.circuit.refusals import MAX_QUBITS
from bondchain.errors import BadInput
from bondchain.frontend.operators import observable_texts
from bondchain.mps.tensor import Array
from bondchain.readout.request import (
    LEAST_IMAGINARY_SHARE,
    MAX_WEIGHT,
    PauliString,
    PauliSum,
    cut_name,
    parse_observable,
)

Drive = Callable[[float], Any]
_FIX = (
    'give an operator such as "Z0 Z1 - 0.5 X0", or a list of them and of pairs (operator, function of time).'
)


class Hamiltonian(NamedTuple):
    parts: list[PauliSum]  # The first is constant, and each other has a drive.
    drives: list[Drive]
    qubit_count: int

    @classmethod
    def of(cls, given: Any, start_width: int = 0) -> "Hamiltonian":
        """Strings do not say how many qubits there are, so the start may have more than they name."""
        by_drive, widths = dict[int, tuple[Any, list[Any]]]({id(None): (None, [])}), set[int]()
        for operator, drive in _pairs(given):
            widths |= {getattr(operator, "num_qubits", 0)} - {0}
            by_drive.setdefault(id(drive), (drive, []))[1].extend(_terms_of(operator))
        drives, sums = zip(*by_drive.values(), strict=True)
        named = max((string[-1][0] + 1 for terms in sums for _, string in terms if string), default=1)
        if len(widths) > 1 or named > min(widths, default=named):
            raise BadInput(
                f"the Hamiltonian's operators are on {min(widths)} qubits and on {max(named, *widths)}.",
                "build each on all the qubits.",
            )
        return cls(list(map(_collected, sums)), list(drives[1:]), max(widths or (named, start_width)))

    def drives_at(self, times: Array, sizes: Array) -> Array:
        """[time, part]. `sizes` has the largest that each is known to get, by which rounding is told."""
        each_time, sized = np.ravel(times).tolist(), zip(self.drives, sizes[1:], strict=True)
        return np.transpose([np.ones(len(each_time)), *(values_of(*each, each_time) for each in sized)])


def _pairs(given: Any) -> list[tuple[Any, Drive | None]]:
    def is_pair(item: Any) -> bool:
        """Qiskit's operators can be called too."""
        has_two = isinstance(item, list | tuple) and len(item) == 2
        return has_two and callable(item[1]) and not hasattr(item[1], "num_qubits")

    is_one = isinstance(given, str | Mapping) or hasattr(given, "num_qubits") or is_pair(given)
    items = list(given) if isinstance(given, Iterable) and not is_one else [given]
    if not items:
        raise BadInput("the Hamiltonian is empty.", _FIX)
    pairs = [tuple(item) if is_pair(item) else (item, None) for item in items]
    for operator, _ in pairs:
        if not (isinstance(operator, str) or hasattr(operator, "apply_layout")):
            raise BadInput(f"{repr(operator)[:60]} is no part of a Hamiltonian.", _FIX)
    return pairs


def _terms_of(operator: Any) -> Sequence[tuple[complex, PauliString]]:
    try:
        (text,) = observable_texts(operator, None)
        return parse_observable(text.rpartition("=")[2], MAX_QUBITS)
    except BadInput as error:
        raise BadInput(f"in the Hamiltonian, {error}") from None


def _collected(terms: Sequence[tuple[complex, PauliString]]) -> PauliSum:
    """Each string once. The adjoint of one operator may be in another with the same drive."""
    by_string, collected = defaultdict(list), PauliSum()
    for weight, string in terms:
        by_string[string].append(weight)
    for string, weights in sorted(by_string.items()):
        real, imaginary = (math.fsum(part(weights).tolist()) for part in (np.real, np.imag))
        if abs(imaginary) > LEAST_IMAGINARY_SHARE * max(map(abs, weights)):
            raise BadInput(
                f"the Hamiltonian is not Hermitian: {as_text(string)} has a weight that is not real.",
                "add the adjoint of each term, with the same drive.",
            )
        if real and (len(string) > WIDEST_TERM or {letter for _, letter in string} - set("XYZ")):
            raise BadInput(
                f"the Hamiltonian's term {as_text(string)} is too wide: it acts on {len(string):,} qubits.",
                f"keep each term to {WIDEST_TERM} qubits, which for fermions includes all between its ends.",
            )
        collected += [(real, string)] if real else []
    return collected


def as_text(string: PauliString) -> str:
    return cut_name(" ".join(f"{letter}{qubit}" for qubit, letter in string), 60) or "I"


def values_of(drive: Drive, size: float, times: list[float]) -> Array:
    """All are checked at once. Only if that fails is each checked alone, to say when."""
    try:
        values = np.array(list(map(drive, times))).reshape(len(times))
        if values.dtype.kind not in "biufc" or not np.all(abs(values + 0.0) < MAX_WEIGHT):
            raise ValueError(f"it gives {values[0]}")
        size = max(size, np.max(abs(values.real + 0.0), initial=0))
        if np.any(abs(values.imag) > LEAST_IMAGINARY_SHARE * size):
            raise ValueError(f"it gives {values[0]:.6g}, so the Hamiltonian is not Hermitian")
    except (ArithmeticError, ValueError, TypeError) as error:
        if len(times) > 1:
            return np.concatenate([values_of(drive, size, [time]) for time in times])
        fix = "have it give one finite, real number for every time. Write a complex drive as two pairs."
        raise BadInput(f"a drive fails at the time {times[0]:.6g}: {error}.", fix) from None
    return np.asarray(values.real, float)
