"""Qiskit's operators, written in the language of observables. Qiskit is imported only if one is given."""

import math
from collections.abc import Iterable, Mapping
from itertools import product
from typing import Any

import numpy as np

from bondchain.errors import BadInput
from bondchain.readout.request import LEAST_IMAGINARY_SHARE, MAX_TERMS, MAX_TEXT
from bondchain.readout.run_together import check_each_is_one

_FIX = 'give a string such as "X10 Y11", a Pauli, a SparsePauliOp or a SparseObservable.'
_AS_LADDERS = {"0": "S+{0} S-{0}", "1": "n{0}"}
_AS_PAULIS = {
    projector: [("", 0.5), (letter, sign * 0.5)]
    for projector, letter, sign in (("+", "X", 1), ("-", "X", -1), ("r", "Y", 1), ("l", "Y", -1))
}
ROUNDING = 4e-16  # Of the largest weight, a constant's too. Any other may be off by as much.
_TINY = 1e-140  # Qiskit drops a weight below 1e-162, whose square is 0. Beside this, that is only rounding.
_LIFT = 2.0**600  # It gives the least float a square above 0, and leaves any allowed weight finite.


def observable_texts(observables: Any, qubit_count: int | None) -> tuple[str, ...]:
    """From one observable, several, or a mapping from names to them."""
    return _texts(_labelled(observables), qubit_count)


def narrowest_width(observables: Any) -> int | None:
    """None if all are strings, which have no width."""
    return min(
        (each.num_qubits for _, each in _labelled(observables) if not isinstance(each, str)), default=None
    )


def other_width(width: int, qubit_count: int) -> BadInput:
    return BadInput(
        f"an observable is on {width} qubits, but the circuit has {qubit_count}.",
        "build it with SparsePauliOp.from_sparse_list(terms, circuit.num_qubits). "
        "If the circuit was transpiled, use operator.apply_layout(circuit.layout).",
    )


def _labelled(observables: Any) -> list[tuple[str, Any]]:
    if observables is None:
        return []
    if isinstance(observables, Mapping):
        return [(f"{name} = ", each) for name, each in observables.items()]
    # Qiskit's operators can be iterated over too. They are known by a method, so as not to import Qiskit.
    is_one = isinstance(observables, str) or hasattr(observables, "apply_layout")
    listed = [observables] if is_one or not isinstance(observables, Iterable) else observables
    return [("", each) for each in listed]


def _texts(labelled: list[tuple[str, Any]], qubit_count: int | None) -> tuple[str, ...]:
    """Projectors on 0 and 1 are written out if all the texts then fit in a request. Those name its job."""
    texts, length, term_count = list[str](), 0, 0
    for label, operator in labelled:
        text = _text(operator, qubit_count, keeps_projectors=False)
        texts.append(label + text)
        length += len(texts[-1]) + 1
        term_count += 1 if isinstance(operator, str) else text.count(" + ") + 1
        if length > MAX_TEXT or term_count > MAX_TERMS:
            return tuple(label + _text(each, qubit_count, keeps_projectors=True) for label, each in labelled)
    return tuple(texts)


def _text(operator: Any, qubit_count: int | None, keeps_projectors: bool) -> str:
    if isinstance(operator, str):
        check_each_is_one([operator])
        return operator
    from qiskit.quantum_info import Pauli, SparseObservable, SparsePauliOp

    if not isinstance(operator, Pauli | SparsePauliOp | SparseObservable):
        raise BadInput(f"a {type(operator).__name__} is not an observable.", _FIX)
    if qubit_count is not None and qubit_count != operator.num_qubits:
        raise other_width(operator.num_qubits, qubit_count)
    try:
        observable = SparseObservable(operator)
        terms = _terms_of(observable, keeps_projectors)
    except TypeError:
        raise BadInput("an observable has weights that are not numbers.", "bind its parameters.") from None
    # Products of operators leave rounding errors in proportion to their large weights, also in small ones.
    scale = min(1, max((abs(weight) for letters, _, weight in terms if letters), default=0))
    scale = max([scale, *(ROUNDING / LEAST_IMAGINARY_SHARE * abs(weight) for _, _, weight in terms)])
    return " + ".join(_term(letters, qubits, weight, scale) for letters, qubits, weight in terms) or "0 I"


def _terms_of(observable: Any, keeps_projectors: bool) -> list[tuple[str, list[int], complex]]:
    """Pauli strings, unless those are too many. Then the projectors on 0 and 1 stay as they are."""
    terms = observable.to_sparse_list()
    keeps_any = keeps_projectors and any(set(letters) & _AS_LADDERS.keys() for letters, _, _ in terms)
    if not keeps_any and _written_out_count(terms, kept="XYZ") <= max(MAX_TERMS, len(terms)):
        return list(collected(observable.as_paulis()).to_sparse_list())
    if _written_out_count(terms, kept="XYZ01") > MAX_TERMS:
        raise BadInput(
            f"an observable's projectors along X and Y stand for more than {MAX_TERMS:,} Pauli strings.",
            "turn those qubits at the end of the circuit, and project them on 0 or 1.",
        )
    found = []
    for letters, qubits, weight in terms:
        for parts in product(*(_AS_PAULIS.get(letter, [(letter, 1)]) for letter in letters)):
            left = {qubit: letter for qubit, (letter, _) in zip(qubits, parts, strict=True) if letter}
            found.append(("".join(left.values()), list(left), weight * math.prod(each for _, each in parts)))
    return found


def collected(observable: Any) -> Any:
    """A `SparseObservable` with its equal terms added up, however small their weights are."""
    plain, sizes = observable.simplify(0), np.abs(observable.coeffs[:])
    left, is_constant = np.abs(plain.coeffs[:]), np.diff(plain.boundaries[:]) == 0
    if left[~is_constant].max(initial=0) < _TINY and ((sizes > 0) & (sizes < _TINY)).any():
        return (observable * _LIFT).simplify(0) * (1 / _LIFT)
    return plain


def _written_out_count(terms: Any, kept: str) -> int:
    """Each projector doubles the strings of its term."""
    return sum(1 << sum(letter not in kept for letter in letters) for letters, _, _ in terms)


def _term(letters: str, qubits: list[int], weight: complex, scale: float) -> str:
    is_real = abs(weight.imag) <= LEAST_IMAGINARY_SHARE * max(scale, abs(weight.real))
    weight = float(weight.real) if is_real else complex(weight)
    string = (
        " ".join(
            _AS_LADDERS.get(letter, letter + "{0}").format(qubit)
            for letter, qubit in zip(letters, qubits, strict=True)
        )
        or "I"
    )
    return string if weight == 1 else f"{weight!r} {string}"
