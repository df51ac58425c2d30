"""OpenQASM 3, from its text to a QuantumCircuit. A construct that has no code here is refused.

    syntax.py       parses the text
    statements.py   carries out declarations, calls, loops and branches
    layers.py       works out each angle and qubit of a loop of gates only as often as it changes
    subroutines.py  what `def` defines, and the bits that a block declares
    sizes.py        how many gates a loop is sure to have
    pragmas.py      Braket's gates by matrix
    expressions.py  names, slices and the values of expressions
    arithmetic.py   the operators and functions, for each type
    literals.py     refuses formulas whose value hangs on a width that Qiskit's export has left out
    arguments.py    refuses calls that Qiskit's export has given the wrong arguments
    values.py       a value with its type and width, and casts
    phases.py       refuses definitions that count on another phase of `U`

Whatever is known beforehand is worked out here: constants, variables, loop indices, and conditions on those.
What depends on measured bits becomes one of Qiskit's classical expressions.

They may import the files of circuit/, and whatever that folder may.
"""
