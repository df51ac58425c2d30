"""A rival that is measured must be run at its best, and must still be right."""

import numpy as np
import pytest

from benchmarks import peers
from tests.command import workload


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("peer", ["tenpy", "tenpy-qr-svd"])
@pytest.mark.parametrize(("name", "charge"), [("heisenberg", "Sz"), ("front", "Sz"), ("ising", None)])
def test_tenpy_conserves_what_the_circuit_does(peer, name, charge, tmp_path):
    n, blocks = peers.load_blocks(workload(name, tmp_path, qubits=9, layers=8))
    assert peers.conserved_charge(n, blocks)[0] == charge
    ours = list(peers.PEERS["bondchain"](n, blocks, 32)[1])
    np.testing.assert_allclose(peers.PEERS[peer](n, blocks, 32)[1], ours, atol=1e-3)  # QR is not exact.
