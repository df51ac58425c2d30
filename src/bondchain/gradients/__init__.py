"""`bondchain.gradient`: the slopes of a mean or a fidelity by all of a circuit's parameters at once.

    gradient.py   what the user gives, and gets
    layers.py     the circuit's gates on the chain, and the slopes of their matrices
    adjoint.py    the state forwards, and a second one backwards
    applying.py   an observable times a state, which is that second state for a mean

It runs in one process, on the kernel. See docs/gradients.md. It may import frontend/ and all below that.
"""
