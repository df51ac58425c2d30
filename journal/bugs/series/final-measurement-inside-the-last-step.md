# A final measurement inside the last step hides the pattern

**This is open.** It is a needless refusal, and gives no wrong value.

**How it shows.** Brickwork whose qubits are all measured after every layer is refused for `every_layers`: "it does not repeat one pattern of gates".

**Cause.** The last layer leaves the two end qubits alone, so their measurements before it are final. The reader leaves those out before `circuit/steps.py` looks for a pattern.

**What was tried.** Final measurements after the last layer are now allowed for ([points-inside-steps.md](points-inside-steps.md)). For those before it, the steps would have to be
found before the reader drops them, and every place would have to be numbered anew afterwards. A barrier after each step avoids the refusal.

**Test.** `test_every_layer_may_be_followed_by_measurements` in `tests/circuit/test_steps.py`, which is expected to fail.
