# Barriers in both branches gave a point that no shot had

**Fixed.** Found by an independent test of the clients and connectors, by a model. The series was [0.025, −1] for [−1].

**Cause.** Branches run one after the other, so at the first one's barrier the other shots had not had their step.

**Fix.** `readers/branch_barriers.py` finds the barrier at which every shot stands at its own, and only that is read. If there is none, reading is refused. Interleaving the branches would serve all cases, but reading would then change the draws. All barriers stay in the program for that reason too.

**Test.** `tests/circuit/readers/test_branch_barriers.py`.

**Cost.** Barriers in the middle of several branches, or in only some of them, cannot be read, unless [they are at one end](a-barrier-behind-all-branches-was-refused.md). A lone `if` is read as before.
