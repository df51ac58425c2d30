# A list could not be resumed once its circuits were built again

**How it showed.** With `dir=`, running a notebook's cell again was refused as another circuit.

**Found by.** The outside review of b0c0a14.

**Cause.** Qiskit numbers the names of circuits, and the members' names were part of the job's list.

**Fix.** A cluster that is started for one job gets no names of circuit objects. The caller's names are put into the result.

**Test.** `tests/frontend/test_lists.py`.

**Cost.** A folder in which an older build ran such a list is refused as another job's, untouched.
