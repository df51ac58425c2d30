# With one machine slow, a harmful run cost other runs a third restart, or got no verdict

**How it showed.** In the simulator: two machines, and a run that the kernel kills at one gate. One machine was taken for starved for half a minute, as happens on a crowded host.

1. If that came early, the other runs were suspended at once, and again for the harmful run's last try. With the first kill, that made three restarts.
2. If it came during the last try, the run went on killing its node for six minutes, while the others stayed suspended for five. Then they were suspended once more.

**Found by.** Not recorded. It was shown in the fault simulator.

**Causes.**

1. A slow or silent machine gets no work. With one node left the runs take turns, and the first turn was the harmful run's.
2. A verdict needs kills on two machines, and only the last eight failures were kept. On all nodes, the gate lies on the same machine each time, so two spare attempts pushed out the other machine's kill for good.

**Fixes.** When all nodes but one drop out, the other runs have the first turn (`protocol/placement/scheduler.py`). Each machine's last kill at that gate is dropped last (`protocol/run/evidence.py`).

**Test.** "a further restart" in `tests/simulation/test_blame.py`.

**Cost.** If all nodes but one are away, a quarantined run waits five minutes for its turn, where the others did before. All spells with one node count towards those five minutes, so that a node which comes and goes cannot starve it.
