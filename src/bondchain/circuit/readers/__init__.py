"""The compiler's readers, which turn a file or a QuantumCircuit into operations.

    qasm.py         chooses the reader for an OpenQASM file
    dialects/       rewrites what other tools write beyond OpenQASM
    qiskit.py       reads any QuantumCircuit, and has Qiskit load OpenQASM 2 and QPY as one
    calls.py        turns its instructions into operations
    mending.py      mends or refuses what those loaders would change
    gates/          what each of Qiskit's operations stands for
    qasm3/          loads OpenQASM 3 as a QuantumCircuit
    dynamic.py      adds measurement, reset, conditions and noise
    noise_places.py which operations get a model's noise, for dynamic.py
    writes.py       the events that give bits their values, for dynamic.py
    final_measurements.py  finds the measurements that are final, for writes.py
    branch_barriers.py  which barriers in branches may be read, for dynamic.py
    classical.py    classical bits and expressions on them, for dynamic.py
    implication.py  whether a condition implies others, for classical.py
    sweep.py        reads a parametrised circuit for all its points at once
    slopes.py       reads one at a single point, with the slopes of its gates
    bulk.py         a shortcut for large files with plain syntax
    text_loops.py   writes out the loops of OpenQASM 3 for it
    expressions.py  the angles of many gate calls at once
    functions.py    the functions in angles, with the same bits on every processor

They may import the files of circuit/, and whatever that folder may.
"""
