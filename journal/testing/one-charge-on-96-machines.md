# The U(1) job at 16,384 on 96 machines

## The questions, before any machine was borrowed

Nobody has run this job: 64 qubits, bond 16,384, and 50 layers at that bond. It has so few large gates in a layer that each is cut into slices, which [the job with two charges](where-the-time-goes.md) hardly needs.
One host has neither the memory for its gates nor the cores, and its pretend links cost no CPU time.

1. What bounds a layer: the links, the part of a gate that each slice repeats, or the slowest machine? Eight layers at the full width and bond answer that, with one loss.
2. After what that shows is mended: does the whole job agree with its exact answer, with four machines lost on the way, and take at most 1.25 times what the model says for the links and cores that we measure?

A smaller question came from the first run's traces, in which one stream got 1.0 Gbit/s and four at once got twice that. Do two connections to the same peer carry more than one? Four machines answer it with plain TCP.

Before the whole job, the first run again: do the new dealing, the streams side by side and the two writers gain on real links what their replays say, and what does a `kill -9` cost now?
A narrower chain on fewer machines is no cheaper, since 42 qubits need 102 layers to grow, where 64 need 68.
