"""Find the measurements under a condition that are final: nothing later acts on the qubit or reads the bit.

Like any final measurement, such a one is only sampled. The circuit is read once to find them, and then again.
This time each becomes two *extra bits*: its condition, and a plain final measurement (see mps/wiring.py).
"""

from collections import defaultdict
from collections.abc import Iterable


class FinalitySearch:
    """It is told of all that happens, in order. Measurements under conditions are numbered as they come."""

    def __init__(self) -> None:
        self._untouched: dict[int, dict[int, int]] = defaultdict(
            dict
        )  # By qubit: the bit of each measurement.
        self._tested: set[int] = set()
        self._fallbacks: dict[int, int] = {}

    def measure(self, number: int, qubit: int, bit: int) -> None:
        """`bit` is the program's bit that holds the result."""
        self._untouched[qubit][number] = bit

    def touch(self, qubit: int) -> None:
        self._untouched.pop(qubit, None)

    def fall_back(self, bit: int, earlier_bit: int) -> None:
        """The bit was written under a condition, and is otherwise a copy of the earlier one."""
        self._fallbacks[bit] = earlier_bit

    def test(self, bits: Iterable[int]) -> None:
        """The circuit itself reads these, in a condition or an assignment."""
        for bit in bits:
            source: int | None = bit
            while source is not None and source not in self._tested:
                self._tested.add(source)
                source = self._fallbacks.get(source)

    def finals(self) -> list[int]:
        measurements = (each for of_qubit in self._untouched.values() for each in of_qubit.items())
        return sorted(number for number, bit in measurements if bit not in self._tested)
