# Runs that could never finish were tried until they were cancelled

**How it showed.** Three kinds of run never ended, and held nodes of their own meanwhile.
- The kernel killed its nodes for their memory, each time at another gate. With several threads that is the usual way to run out.
- It was too large for all nodes together, but a cut moved in every attempt, so that none counted as proof. The first layout went by sizes guessed from the checkpoint's files,
  and the true sizes then moved a cut.
- One of its tasks never ended.

**Found by.** Not recorded. The documents of b0c0a14 already named it as a limit.

**Fix,** in `protocol/run/quarantine.py`.
- Kills count wherever they strike, if the run's sites take a tenth of the node or more and five attempts in a row get no further. The run is then too large, and gets more nodes first.
- A first layout goes by the sizes at the last shortage. If the cuts move all the same, 16 attempts that get no further are proof too.
- Patience doubles eight times. A task that outlasts even that is evidence, as an exception is: five times at one gate, with the controls passing, fail the run with `it hangs`.

**What is rightly tried for ever.** Machines that lose power, kills that are not the kernel's, crashes at changing gates, and memory that other programs hold. A healthy run on sick machines
leaves the very same record, so no proof is possible, and the promises allow such a run only to lose time.

**Tests.** "changing gates" in `tests/simulation/memory/test_full_nodes.py`, "cuts move in every attempt" in `tests/protocol/run/test_quarantine.py`, and "hangs fail a run" in `tests/simulation/test_blame.py`.

**Cost.** A report names its stuck tasks, and a run's record counts its futile attempts. Both have defaults. With the default grace period, a hang takes five hours to prove, and two days if it spins.
