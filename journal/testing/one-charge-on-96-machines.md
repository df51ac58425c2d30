# The U(1) job at 16,384 on 96 machines

## The questions, before any machine was borrowed

Nobody has run this job: 64 qubits, bond 16,384, and 50 layers at that bond. It has so few large gates in a layer that each is cut into slices, which [the job with two charges](where-the-time-goes.md) hardly needs.
One host has neither the memory for its gates nor the cores, and its pretend links cost no CPU time.

1. What bounds a layer: the links, the part of a gate that each slice repeats, or the slowest machine? Eight layers at the full width and bond answer that, with one loss.
2. After what that shows is mended: does the whole job agree with its exact answer, with four machines lost on the way, and take at most 1.25 times what the model says for the links and cores that we measure?
