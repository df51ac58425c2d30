# Only the light rows in single precision

**The problem.** Jobs at large bonds discard 1e-12 to 1e-8 in each gate. That is too little for [single precision](single-precision.md), so every gate of `benchmarks.large_bonds` ran in double.
But 70% of their rows together weigh less than a million times what the gate discards.

## The design

Those *light* rows are multiplied in single precision. What is left of the Gram matrix weighs less after each reflector, and once it weighs no more than they do, it is reduced in single precision too.
The gate stands only if it discards at least 5e-7 of the light rows' weight. `mps/kernel/light.c` guesses that loss beforehand.
