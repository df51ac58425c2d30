# The kernel's last route was fifty times less exact than the others

**How it showed.** `make test` failed on every processor with AVX-512. The route by rotations found a Schmidt weight that was off
by 1.2e-14, where its test allows 1e-14. The test's matrix comes from OpenBLAS, which rounds otherwise with AVX2, and there it passed by a hair.

**Found by.** The outside review of b0c0a14.

**Cause.** Each of Jacobi's rotations changes the lengths of its two rows by a rounding. A row of a large matrix has some thousand
rotations, their roundings add up, and its length was taken for the singular value.

**Fix.** The rows' directions stay good, so each heavy one is weighed once more against the matrix itself (`weigh_again` in `split.c`).
Over 450 shapes and spectra the worst error fell from 1.4e-14 to 7.8e-16. The other routes have 6.5e-16.

**Test.** `test_every_route_finds_the_weights_to_a_few_roundings` in `tests/mps/test_native.py`. The test that failed is unchanged.

**Cost.** One more pass over the matrix, on a route that runs only when two others have failed. Its last bits change.
