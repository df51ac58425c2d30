# An evolution was drawn against layers

**Fixed.** Found by a model, in a test in a browser.

**How it showed.** With uneven times, t = 1 lay at 46% of the axis and not at 33%. Warnings and tables said "from layer 245" for t = 2.5.

**Cause.** The figures and messages were older than `evolve`.

**Fix.** `results/moments.py` says when a point was read, by its time if it has one. All figures of a series, the tables and the warning use it. It costs nothing.

**Test.** `test_an_evolution_is_drawn_and_judged_by_its_times` in `tests/report/test_page.py`.
