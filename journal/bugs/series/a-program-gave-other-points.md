# A program file gave other points than were asked for

**This is fixed.**

**How it showed.** With `--at-barriers`, a program that was compiled without its barriers gave only the last point, and one that was compiled for `every_layers` gave those points instead.
One that was compiled for both had a barrier's point among those of `--every-layers`.

**Found by.** An independent test of the clients and connectors.

**Cause.** A program has one list of barriers, and its header did not say whether the circuit's own were among them.

**Fix.** The header says so, as `keeps_barriers`. A series of a compiled program is refused unless it is asked for just as the program was compiled.

**Test.** `test_a_program_gives_only_the_series_that_it_was_compiled_for` in `tests/circuit/test_precompiled.py`.

**Cost.** One more field in the header of such programs. A program file of an earlier version must be compiled again to be read at its barriers. Runs that a cluster already has are not affected.
