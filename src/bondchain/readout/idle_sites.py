"""Reading a program that leaves out the sites that have no gate, and so stay in |0>: see `Header.places`."""

from collections.abc import Sequence
from typing import Any

import numpy as np
from msgspec.structs import replace

from bondchain.mps.wiring import bit_strings, sample_bits
from bondchain.readout.ladders import readable_terms
from bondchain.readout.point import Point
from bondchain.readout.request import PauliString, Quantities

_OF_IDLE_BOND = {
    "bond_dimensions": 1,
    "discarded_weights": 0.0,
    "discarded_amplitudes": 0.0,
    "block_gates": 0,
    "last_block_layers": -1,
}


def without_idle_sites(quantities: Quantities, places: Sequence[int]) -> Quantities:
    """On such a site Z and |0><0| are 1, and all other letters are 0."""
    if not places:
        return quantities
    site_at = {place: site for site, place in enumerate(places)}

    def narrowed(weight: float, string: PauliString) -> tuple[float, PauliString]:
        if any(letter not in "Zh" and place not in site_at for place, letter in string):
            return 0.0, ()
        return weight, tuple((site_at[place], letter) for place, letter in string if place in site_at)

    sums = quantities.observables.items()
    return replace(
        quantities,
        observables={
            name: [each for term in terms for each in readable_terms(*narrowed(*term))]
            for name, terms in sums
        },
    )


def with_idle_sites(point: Point, places: Sequence[int], site_count: int) -> Point:
    """The point of the whole chain, which has so many sites."""
    if not places:
        return point
    widened: dict[str, Any] = {name: [value] * (site_count - 1) for name, value in _OF_IDLE_BOND.items()}
    for name, values in widened.items():
        for place, value in zip(places[:-1], getattr(point, name), strict=True):
            values[place] = value
    bits = np.zeros((len(point.samples), site_count), np.uint8)
    bits[:, places] = sample_bits(point.samples, len(places))
    return replace(point, samples=bit_strings(bits), **widened)
