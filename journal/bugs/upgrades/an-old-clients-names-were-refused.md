# A cluster refused an old client's names

**Fixed.** Found by an independent test of the fixes to sweeps and series, by a model. A client of 7a6028b3 was refused `{"n0,tot": "n0 + n1"}`.

**Cause.** The cluster looks for observables that were run together, unless the submission says `has_separate_names`. That client cannot.

**Fix.** Clients send no version, but they spell out `freshly_compiled`, which nobody writes by hand. With it the field is true by default, and today's client says false where that matters. A narrower rule would not do, as a name may be any text.

**Test.** `test_it_checks_what_is_written_by_hand_but_not_the_names_of_an_earlier_client` in `tests/frontend/test_input_as_meant.py`.

**Cost.** Such a client has only its own, weaker check.
