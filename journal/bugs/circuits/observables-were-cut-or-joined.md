# Observables were still cut or joined

**Fixed.** Found by an independent test of the clients and connectors, by a model. A named sum over three lines of a file gave 1 for 3. Over HTTP, `a = Z0, b = Z1` gave only Z1. `Z0-2` was Z0 minus 2. And our own check refused `n0,up = 2 n0`.

**Cause.** Each line was an observable, only the clients checked for several in one string, and that check let a name repeat only a bare product.

**Fix.** An indented line with a sign goes on with a named sum, and an unindented one is refused. The first version also refused `-X1` there, which is an ordinary observable. The cluster checks new jobs and their members. A name may have just the factors of its observable. What looks like a range is refused.

**Test.** `tests/frontend/test_input_as_meant.py`.

**Cost.** A client that joins odd names to observables must say `has_separate_names`. Older clients do not, so such a name of theirs is refused.
