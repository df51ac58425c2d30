# A name with a comma spoiled the command in a report

**This is fixed.**

**How it showed.** A dictionary had named `X0` as `Z0, turned`. The command in the report was refused, as that seems to be two observables.

**Found by.** It was a known issue of 0.3.

**Cause.** A dictionary can give any name, and a command cannot.

**Fix.** The command leaves the separators out of such a name, and the page says so.

**Test.** `test_the_command_takes_a_name_that_looks_like_an_observable_and_a_comma`.

**Cost.** The repeated run has that value under a slightly different name.
