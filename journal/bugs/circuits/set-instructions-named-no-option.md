# Aer's `set_` instructions named no option

**How it showed.** `set_density_matrix`, `set_stabilizer` and `set_unitary` were refused as having no definition.

**Found by.** An independent test of the clients and connectors, by a model.

**Cause.** The table of advice listed only two such instructions.

**Fix.** It has an entry for all others.

**Test.** `test_each_of_aers_instructions_that_set_a_state_names_our_option`, in `tests/circuit/readers/gates/test_definitions.py`.

**Cost.** None.
