# Scenes under any draw

## The problem
A scripted scene draws its delays from seed 0. One more message or file anywhere gives it other delays. When the trash and formatted disks came, 13 of the simulator's 2,820 tests failed, and 7 of those were scenes that had only been lucky.

## What they had relied on
| Scene | It needed | Draws that missed, of 12 |
|---|---|---|
| A checkpoint from the leader's pause | The old reports to be read in some order | 3 |
| A write that fails after its checkpoint is dropped | A miss before the other node's shard is whole | 2 |
| A node that cannot load | It to join before the last checkpoint is named | 2 |
| Leavers that use all their links | One shard from each node | 1 |
| A ladder that finishes as it is suspended | The second rung to be past saving | Not counted |
| A leader with no room for the circuit | No coordinator that has it to be left | Not counted |
| A reading that waits for its core | The other run to be busy in the very report that it looked at | 1 of 4 |

## Options
| Option | Verdict |
|---|---|
| Pick a seed that passes | It lasts until the next change, and would hide a real fault |
| Force the situation | Best, where a few lines do it: the last two |
| **Say what the situation is, and draw again if it has not come** (`needs_its_moment`) | Chosen for the races. A broken promise still fails in the first draw that shows it |
| A stream of chance for each link and disk | One more message still shifts all later ones on that link. Not tried |

`SCENE_SEEDS` (`tests/simulation/conftest.py`) runs scenes under other seeds, which finds such scenes before a change does.
