# Choose the order of the qubits, and a route among several
