# A run waited for ever for the memory of a machine that had healed

**How it showed.** One of the first seeds with full nodes never ended. Two machines had each failed a control, and were long since well. The run ran out of memory on the third every 16 s, and status asked the operator to bring the two back.

**Found by.** The fault simulator, in its first 200 seeds with full nodes.

**Cause.** A sick machine is avoided while any other answers, so it never got the control that would have cleared it.

**Fix.** When a run has run out on all the nodes that it can have, its record forgets which machines were sick (`protocol/run/quarantine.py`). The next attempt's controls find out afresh.

**Test.** "needs the memory of a sick machine" in `tests/simulation/memory/test_passing_shortages.py`.

**Cost.** While such a run waits, each sick machine gets a control every 16 s.
