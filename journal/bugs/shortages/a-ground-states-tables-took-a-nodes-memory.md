# A ground state's tables took a node's memory, and outlasted its load

**Fixed.** Found by a model, in a test of limits.

**How it showed.** One spin coupled to 3,999 took nodes of 1,024 MiB to 1,884, and another user's run was quarantined. With 300 spins that were all coupled, no node got to a gate: each load took too long, and sound machines were put aside.

**Cause.** The energy's operator had a matrix for each open term on each site, built term by term as the node loaded. Terms shared only their beginnings, so the 2,000 that end on the central spin each had a state.

**Fix.** `readout/term_states.py` keeps one move for each letter of a term, and only the two ends of each state. A term goes by its ending if four times as many share that. So the tables take as much room as the terms, and the central spin needs one open state.
The node then held 203 MiB, and 250 coupled spins had their first gates after 3 s.

**Not taken.** Switching from beginnings to endings in the middle would halve the states of all-coupled spins, but that one site would have N^4/16 moves for the variance. A rank-revealing QR, as gradients use, rounds differently on different processors.

**Cost.** The last bits of an energy change. The tables are still built for each kind of reading, and are not claimed: under 1 KiB a term.

**Tests.** `tests/readout/test_energy.py`.
