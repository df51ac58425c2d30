# A modified gate missed the noise of the standard gate that it is

**How it showed.** `inv @ ecr`, `inv @ prx`, `pow(-1) @ s` and `pow(1) @ x` got no noise.

**Found by.** An independent test of the readers' fixes, by a model.

**Cause.** Only whole powers of rotations were known, and no gate that we supply counted as standard.

**Fix.** For the noise model, such a gate becomes Qiskit's before it is modified, and a power of a gate without angles is looked up by its matrix. If the model does not name what is found, the program stays as it was.

**Test.** `test_a_modified_gate_has_the_noise_of_the_standard_gate_that_it_is`, in `tests/circuit/readers/test_noise_places.py`.

**Cost.** A few small matrices for each such call, under a noise model.
