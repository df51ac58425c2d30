# The report of long products took minutes

**This is fixed** for the report. A related fault of the run is open: see below.

**How it showed.** A run read 80 products of 16 projectors quickly. Its report had not ended after 120 s.

**Found by.** An independent test of the clients, by a model.

**Cause.** `group_observables` parsed each observable alone. Together they had been kept whole, but alone each fits the limit on terms, and became 65,536 Pauli strings.

**Fix.** The report parses all observables together, by the same call as the run.

**Test.** `test_products_that_the_run_kept_whole_are_not_written_out`.

**Cost.** None. Such products are now drawn along the chain, as those of 18 factors were.

## Still open: a few products of 10 to 17 factors

`_parse_sums` in `readout/request.py` writes products out whenever all their strings fit the limits on terms and letters.
One product of 17 on 100 qubits then takes 54 s, and one of 18 takes 0.2 s. On a long chain, the strings can exceed the plan's limit on walks, and the run is refused.
`tests/open_bugs/connectors/product_of_middling_length_is_refused.py` shows that. Three remedies were considered, and none was built:

| Remedy | Why not |
|---|---|
| Keep a product whole from some length on | Stored results have probes and standard errors for each written-out string. They would be paired with other strings |
| Keep products whole only if the plan would refuse them | The walks depend on the order of the qubits, which the compiler chooses after it has parsed the request. A guess from the qubits' numbers would change jobs that ran. Nor would it help the slow ones |
| A field of the request that asks for whole products | A request's bytes name its job, so a stored job would not be found under its key |

The last is the right one. It needs the lookup by key and by folder to accept the request without that field too, and the field to reach all who parse observables.
