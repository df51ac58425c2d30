# A tick hid a site from a trap

**Fixed.** Found by CI: `test_nodes_die_in_the_middle_of_both_staircases` waited 240 s for its trap, on a commit on which it had passed. It then passed 152 times in a row.

**Cause.** The trap kills a node when a task returns site 14. But the node's main thread takes sites out of the native loop too, at each tick. If one fell between the task's gates and its taking their sites,
the trap never saw the site, which comes out only once in those eight layers. The product did nothing wrong. The other scenes aim at a site that comes out dozens of times.

**Fix.** While that trap is armed, only tasks take sites out of a loop in which a task is at work.

**Test.** The same test with `late tasks`, which holds each task up at that point for 0.2 s. Without the fix it ends in the very time-out that CI had.

**Cost.** One more scene.
