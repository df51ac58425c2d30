# A start state with wrong Schmidt values was accepted

**How it showed.** A hand-written cat state whose values denied a branch of 3% gave 1 ± 1e-12 for 0.94.

**Found by.** The outside review of b0c0a14.

**Cause.** Every state had the slack of 0.05 that warm gates need.

**Fix.** Only a state that has had warm gates has it. One that has had other gates may be off by 1e-3, and one that has had none by 1e-10.

**Test.** `tests/reference/test_canonical.py`.

**Cost.** A hand-written state must be canonical to rounding. An older build kept no count of the warm gates of earlier stages, so a
state that one of its runs saved keeps the slack of 0.05.

**An edited state** kept the slack of its gates, of its truncation and of its warm gates. That is far more than a light branch weighs, so its Schmidt values could deny one.
The check now also sums the weight that a bond's states have beyond twice what is stated. That may be 1e-10, and 100 times the weight that the state declares as lost.
In 300 saved states, warm and measured ones among them, it was 0 in all but 11, and in those at most 0.005 times the declared loss. Tests: "were edited to deny a branch", "hide in a long row".

**A state that an older build saved from a run with no gate** looks hand-written, and was refused if earlier warm gates had bent it. With that check it can have their slack:
readings contract the whole chain, and Schmidt values that are right to a factor of 2 only steer the truncation. A circuit that draws outcomes takes their chances from them,
so it still needs the state that the gateless run began from. Test: "had no gate".

Bringing each start state to canonical form would change the bits of a continued run, which must be those of an unbroken one. A checksum would miss the states of older builds.
