# A column in another letter case went to another parameter

**How it showed.** The columns `H, coupling`, for the parameters `J, h`, ran h at the value of `coupling`.

**Found by.** A test of the clients and connectors, by a model.

**Cause.** Columns were matched with names in any letter case, but were found to be misplaced only in the exact one.

**Fix.** Both go by the one matching. Files and mappings never fall back on places, and so did not have it.

**Test.** `test_a_column_in_another_letter_case_does_not_go_to_another_parameter`, in `tests/frontend/test_text_files.py`.

**Cost.** None.
