# A name of two words shifted a table's columns

**Fixed** before any release had it. Found by a model, with tables as people save and print them.

**How it showed.** A printed data frame has an index with no heading, and spaces between its columns. With one name of two words, such as `cost (eV)`, heading and rows have as many cells.
The first parameter then got the index, and the second got the first one's values. The only sign was a line on stderr that named the columns that were passed over.
And a semicolon in a note made it the separator of a CSV file, which was refused as having no column for a parameter.

**Cause.** Both came with [other columns](three-ordinary-forms-of-files-were-refused.md), which may hold text.

**Fix.** Where spaces separate the columns, a heading may name only parameters, as in 0.3. The separator is that of the first line that has one.

**Left.** A note with a `#` or a line break in it is still refused, at its line.

**Test.** `tests/frontend/test_text_files.py`.
