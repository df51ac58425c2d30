"""P25, P99, D177: each of a list of `start_bits` is a member that reads what it would read alone.

The scene: amplitudes and density matrices are named by `map` and `zip`, which works for one start.
The control makes lists of them first.
"""

from common import CONTROL, main, refused, run
from qiskit import QuantumCircuit

from bondchain import BadInput


def counts(start_bits):
    circuit, given = QuantumCircuit(3), list if CONTROL else iter
    circuit.h(0)
    strings, pairs = map("{:03b}".format, range(8)), zip(range(2), range(1, 3), strict=True)
    result = run(circuit, 4, start_bits=start_bits, amplitudes=given(strings), density_matrices=given(pairs))
    return [(len(each.amplitudes), len(each.density_matrices)) for each in result.members or [result]]


def scene():
    try:
        alone, together = counts("000"), counts(["000", "111"])
    except BadInput as error:
        return refused(error)
    return together != 2 * alone, f"(amplitudes, density matrices): {alone} alone, and {together} in the list"


main(scene)
