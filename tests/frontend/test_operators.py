import pytest
from qiskit.quantum_info import SparseObservable

from bondchain.errors import BadInput
from bondchain.frontend.operators import observable_texts


def test_projectors_are_counted_before_they_are_written_out():
    assert observable_texts(SparseObservable("0X"), 2) == ("0.5 X0 + 0.5 X0 Z1",)
    for observable in SparseObservable("0" * 18), SparseObservable.from_list([("+" * 17, 1), ("r" * 17, 1)]):
        with pytest.raises(BadInput, match="projectors"):
            observable_texts(observable, None)
