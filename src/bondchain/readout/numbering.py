"""Between the user's qubits and the sites of the chain, which the compiler may have put in another order.

An *order* lists the qubit on each site. The empty one stands for the order given: qubit i on site i.
A program has `Header.start_order` before the first gate, and `Header.qubit_order` at the end. Each reading
has the latter or `Header.other_order`, and there is a plan for either.
Those of a light cone leave qubits out. It has no samples or amplitudes, and reads none of those qubits.
Several cones each have their own copy of a qubit: see `Header.cones`.

A request is translated to sites before a reading is planned, and a point is translated back as it is made.
So all that lies between works on sites alone, even where it speaks of qubits.
"""

from collections.abc import Iterable, Iterator, Sequence
from typing import TypeVar

import numpy as np
from msgspec import UNSET
from msgspec.structs import replace

from bondchain.mps.program import ConeLetters
from bondchain.mps.wiring import bit_strings, sample_bits
from bondchain.readout.point import Correlations, Point
from bondchain.readout.request import (
    ALL_LETTERS,
    Counted,
    PauliString,
    Quantities,
    Request,
    Table,
    Term,
    cone_finder,
    letters_of,
)

Weight = TypeVar("Weight", float, complex)


def bits_on_sites(bits: str, order: Sequence[int]) -> str:
    return "".join(bits[qubit % len(bits)] for qubit in order) if order and bits else bits


def sorting_swaps(order: Sequence[int]) -> Iterator[int]:
    """The bonds on which swaps, one after another, bring qubit i to site i. It is an insertion sort."""
    qubits = list(order)
    for qubit in range(len(qubits)):
        site = qubits.index(qubit)
        yield from reversed(range(qubit, site))
        qubits.insert(qubit, qubits.pop(site))


def request_on_sites(request: Request, order: Sequence[int]) -> Request:
    """Its texts are left as they are: `quantities_on_sites` translates what they were parsed into."""
    return replace(request, amplitudes=tuple(bits_on_sites(bits, order) for bits in request.amplitudes))


def quantities_on_sites(
    quantities: Quantities, order: Sequence[int], cones: Sequence[ConeLetters], qubit_count: int
) -> Quantities:
    """Names stay, and so do the rows of a table."""
    if not order:
        return quantities
    site_of = {qubit: site for site, qubit in enumerate(order)}

    find_cone = cone_finder(cones)

    def sites(term: Term, qubits: Iterable[int]) -> tuple[int, ...]:
        cone = find_cone(letters_of(term)) if cones and term else 0
        assert cone is not None, "the request was not checked against the light cones"
        return tuple(site_of[cone * qubit_count + qubit] for qubit in qubits)

    def moved(string: PauliString) -> PauliString:
        letters = dict(string)
        return tuple(sorted(zip(sites(string, letters), letters.values(), strict=True)))

    def all_moved(
        sums: dict[str, list[tuple[Weight, PauliString]]],
    ) -> dict[str, list[tuple[Weight, PauliString]]]:
        return {name: [(weight, moved(string)) for weight, string in terms] for name, terms in sums.items()}

    return Quantities(
        all_moved(quantities.observables),
        {
            name: Table(table.paulis, sites(table, table.qubits), sites(table, table.own_columns))
            for name, table in quantities.correlations.items()
        },
        {name: sites(Counted(ALL_LETTERS, own), own) for name, own in quantities.density_matrices.items()},
        {name: replace(each, qubits=sites(each, each.qubits)) for name, each in quantities.charges.items()},
        all_moved(quantities.operators),
    )


def point_on_qubits(point: Point, order: Sequence[int], qubit_count: int) -> Point:
    """What belongs to a bond, such as its dimension, stays with that bond of the chain."""
    if not order:
        return point
    sites = np.argsort(order)

    def by_qubit(strings: Sequence[str]) -> list[str]:
        return bit_strings(sample_bits(strings, len(order)).take(sites, axis=1))

    def on_qubits(table: Correlations) -> Correlations:
        rows, columns = (
            tuple(order[site] % qubit_count for site in each or ()) for each in (table.qubits, table.columns)
        )
        return Correlations(rows, table.values, columns or UNSET)

    return replace(
        point,
        correlations={name: on_qubits(table) for name, table in point.correlations.items()},
        amplitudes=dict(zip(by_qubit(list(point.amplitudes)), point.amplitudes.values(), strict=True)),
        samples=by_qubit(point.samples),
    )
