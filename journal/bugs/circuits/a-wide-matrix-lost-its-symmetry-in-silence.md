# A wide matrix lost its symmetry in silence

**Fixed.** Found by a model, in a trial of research jobs.

**How it showed.** A four-qubit `unitary` that conserves the number of ones ran without blocks, and the promised warning did not come.

**Cause.** Its synthesis conserves nothing, so the search for a symmetry never saw one to lose.

**Fix.** The reader notes that it has split such a matrix, and a run that is mostly dense then warns.

**Test.** `test_a_wide_matrix_that_hides_its_symmetry_is_warned_of`.

**Cost.** The run is as slow as before: that needs a synthesis by rotations within each count. Only the matrix is looked at, so the warning also comes if other gates break the symmetry.
