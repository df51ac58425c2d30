"""The simulator as one plain loop in one process. Every run on a cluster must end with the same bits.

    loop.py         that loop
    members.py      one small member of a job, in turns, with the same bits
    shot_blocks.py  which shots of a group are run next, and their means
    sorted_copy.py  the entropies of a shot whose qubits are in another order
    state.py        saving and loading a state
    checkpoint.py   a cluster's checkpoint as such a state, and going on from it
    order.py        where the qubits are at a checkpoint
    start.py        a start state that a cluster holds in other bases than its program begins in
    importing.py    a state from plain arrays, Aer, TeNPy or quimb
    sectors.py      which states of its bonds belong together
    gauge.py        bringing it to canonical form
    hidden_charge.py  finding a charge that its gauge hides
    editing.py      another order of a state's qubits, and more of them
    export.py       a state as plain arrays, or for quimb or TeNPy
    fingerprint.py  a hash of all that the bits depend on
    code_digest.py  the part of that hash that covers our C
    same_program.py  whether two programs are equal

It may import results/, readout/, mps/ and system/.
"""
