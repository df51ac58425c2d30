"""What other tools write beyond OpenQASM, rewritten as OpenQASM before any reader sees it.

    rewriting.py    applies the others, and mends the small things of Qiskit, PennyLane and Stim
    definitions.py  gives a file the gates that it calls, and takes for granted
    braket.py       Amazon Braket's gates and pragmas
    quantinuum.py   pytket's `hqslib1.inc`, with its conditions and assignments

Every statement stays on its line. They work on text without comments, and import no Qiskit.
"""
