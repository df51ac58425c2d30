# Named observables in one row were dropped

**Fixed.** Found by an independent test of the clients and connectors, by a model. `left = Z0,right = Z1` gave only Z1, under the name `left = Z0,right`.

**Cause.** A name ends at the last `=`, so that it may be `S(q=0)`.

**Fix.** A name that holds an observable and then more text is refused. The first version looked for any factor, and so refused `h=0.5 spin1 z` and `C(t=0, Z0 Z1)`, as an independent test of the fix showed.

**Test.** `test_observables_that_were_run_together_are_refused` in `tests/frontend/test_nothing_is_dropped.py`.

**Cost.** Such a name must be a dictionary's key.

**What failed on the way.** Another independent test by a model found `{"n0,up": "n0"}` refused, and `a=1e-3 Z0, b=Z1` still taken. The check saw names after they were joined to their observables, and knew only plain weights. Now it sees only strings as the user gave them, and knows exponents, `j` and constants. A name may also repeat its own product, or end in indices. See `test_a_name_may_have_a_comma_in_every_stage`.
