# Three ordinary forms of files were refused

**Fixed.** Found by a model, with variants of sample files.

**How it showed.** A table was refused for a heading in another letter case, or for an index or a column of notes. A list of observables was refused for a comment after one.

**Cause.** A heading had to be exactly the parameters' names, and `#` counted only at the start of a line, since a name may have one.

**Fix.** Columns are found by name, and letter case counts only where it tells two apart. Other columns are passed over, and named on stderr, since one may be meant for a parameter that the circuit lacks.
A data frame's columns are matched in the same way: with all names in another case, it was read in its own order. A `#` begins a comment unless it can only be part of a name, and a line that reads both ways is refused.

**Test.** `tests/frontend/test_text_files.py`.
