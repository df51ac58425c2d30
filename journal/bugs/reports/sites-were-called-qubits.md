# The dashboard called sites qubits

**How it showed.** The map said "qubits 5–6" of a bond between qubits 2 and 3 of a reordered chain. A light cone of 1,200 qubits had "3 qubits".

**Found by.** An independent test in a browser, by a model.

**Cause.** Status and frames count sites.

**Fix.** The page calls them sites, as the report does, and its older test expects that word. Naming the qubits was no option: routing moves them while the run goes on.

**Test.** `test_the_sites_of_a_light_cone_are_not_called_qubits` in `tests/service/test_run_page.py`.

**Cost.** None.
