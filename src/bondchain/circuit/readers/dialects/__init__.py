"""What other tools write beyond OpenQASM, rewritten as OpenQASM before any reader sees it.

    rewriting.py    applies the others, and mends Qiskit's global phases
    version_2.py    goes through the statements of OpenQASM 2
    names.py        which of its names need new ones
    definitions.py  what a file declares, and the gates that it takes for granted
    stim.py         what Stim leaves undeclared
    braket.py       Amazon Braket's gates and pragmas
    quantinuum.py   pytket's `hqslib1.inc`, with its conditions and assignments

Every statement stays on its line. They work on text without comments, and import no Qiskit.
"""
