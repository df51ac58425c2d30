# Shorter layers, tried on real machines

## The questions, before any machine was borrowed

Replays were too hopeful twice, and one host has neither the memory for a gate at 16,384 nor real links.
A chain of 36 qubits with strong U(1) gates reaches that bond in 22 layers, with seven bonds at the cap. On 24 machines each has the work that it has in [the whole job](one-charge-on-96-machines.md), for a twentieth of the cost.

1. At 71eedc1b, which stage of a gate waits for what, and how do real machines scatter?
2. Do the changes that follow from that shorten a layer there, in turn with the old code on the same machines?
3. Only the whole job on 96 machines, with four losses, shows whether it now ends within half an hour.
