# Small values were printed as 0, outside their bars

**This is fixed.**

**How it showed.** An energy of -3e-24 was printed as `0.000000000000 ± 3.1e-36`. Small probabilities were 0 too, with or without bars.
The commands, the report and the dashboard share these tables. The JSON was right.

**Found by.** An independent test of the clients, by a model.

**Cause.** `results/tables.py` gave at most 12 decimals, and never an exponent.

**Fix.** A value below 1e-8 gets an exponent if it has no error, or an error below 1e-12. With a wider error, the decimals already reach that error.
A larger value gets more than 12 decimals only if 12 would miss it by more than its error.
An entry of a correlation table gets an exponent if six decimals would make it 0 and it is above 1e-12.

Exponents for all values would have been simpler, but would have changed every table that users' scripts read.

**Left as it was.** Other entries of correlation tables, and those of density matrices, have six decimals whatever their bars.
The report's figures draw values that differ by less than 1e-10 as a flat line, on an axis that shows its range.

**Test.** `test_a_printed_value_is_within_its_bar` and the two tests after it, in `tests/results/test_tables.py`.

**Cost.** A value that is only rounding and has no bar now shows as such, as in `1.11022302e-16`. A table cannot tell it from a true small value.
