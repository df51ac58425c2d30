"""The matrix product state, and the gate that changes it. There is no cluster code here, and no Qiskit.

    site.py         one qubit's share of the state
    tensor.py       a site's tensor, stored in blocks
    gate.py         the gate, a pure function of two sites
    fans.py         a phase between one qubit and all those on one side of it
    update.py       the same rule in plain NumPy, to read and to test against
    cuts.py         what a bond notes of its single cuts, under a threshold
    precision.py    when that goes in single precision
    contraction.py  other products of tensors, for readings and measurements
    basis.py        the basis in which a site is stored
    charges.py      which charges the gates conserve
    program.py      the compiled circuit, as layers of two-site gates
    allowances.py   how far its gates may be from the circuit's
    writer.py       writing such a program
    pages.py        the part of a program that one site needs next
    packing.py      the smaller form of a large program's matrices
    wiring.py       how the program's qubits relate to the user's
    cost.py         what a gate costs in time
    spread_cost.py  the same, if a group of nodes shares it
    memory.py       what a gate needs of memory
    expected_bonds.py  the bonds that a cap or a threshold will lead to
    fidelity.py     how much truncation has taken
    travel.py       how far an error can travel along the chain
    dynamic/        gates whose matrix is chosen at run time: measurement, feed-forward and noise
    spread/         one gate on several machines, whose sites stay where they were written
    tiles.py        the loop that runs a node's small gates
    views.py        a site as that loop keeps it for a local reading
    watch.py        following and stopping a long gate from another thread
    native.py       loading the compiled kernel, whose C is in kernel/

It may import only system/.
"""
