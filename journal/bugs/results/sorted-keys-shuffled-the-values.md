# Sorted keys shuffled a result's values

**Fixed.** Found by an independent test of the clients and connectors, by a model. After `jq -S`, a result's default `values` came as Z0, Z1, Z10, Z11, Z2.

**Cause.** With no observable named, their order was that of a JSON object's keys.

**Fix.** They are put in the order of their qubits.

**Test.** `test_values_keep_their_order_in_a_file_whose_keys_were_sorted` in `tests/frontend/test_nothing_is_dropped.py`.

**Cost.** None.
