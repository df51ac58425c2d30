"""What each of Qiskit's operations stands for. Nothing here changes an operation that it is given.

    kinds.py        tells operations apart, and calls Qiskit safely
    definitions.py  the gates that an operation stands for. Qiskit's numerical syntheses are not trusted
    preparations.py states and isometries on qubits that are still in |0>
    choices.py      refuses them elsewhere in a file, where they would leave a choice
    synthesis.py    a unitary or a state as gates on one and two qubits
    deviations.py   how far the definitions that are kept are from their gates' numbers
    algebra.py      its decompositions, with the same bits on every processor. Their loops are in _algebra.c
    matrices.py     the matrices that Qiskit would compute, with the same bits on every processor
    modifiers.py    inverses, controls and powers
    free_modifiers.py  the same for a gate whose parameters have no values yet
    exported.py     recognises Qiskit's gates among the definitions of a file
    inverses.py     recognises their inverses, which Qiskit makes plain blocks
    binding.py      gives values to a circuit's parameters
    shared.py       undoes what Qiskit's own binding has done to the gates that circuits share
    draws.py        keeps the draws of random product formulas, also in our copies of a circuit
    formulas.py     those of their expressions that Qiskit must not work out, and the slopes of all
    duals.py        numbers that carry their slopes

They may import the files of circuit/, and whatever that folder may.
"""
