# A short job uses several threads of the caller's process

**The problem.** A job [begins in the caller's process](small-runs.md), on one core, and moves to a cluster if over 1.35 s of it are left. An optimiser's call on 300 qubits took 1.1 s with
6 repeats of its ansatz, and 3.6 s with 7: it threw its work away, and started a cluster, at every call. `threads=1` started a cluster even for two qubits.

| Option | For | Against |
|---|---|---|
| Keep a cluster between calls | A shared cluster takes 0.35 s a call | Processes that outlive a call, and only the primitives would gain. Not built |
| Wait longer before moving | One constant | The call takes 1.5 s on one core, and the others idle |
| **The nodes' native loop, and their queue of reading steps, on threads of the caller** | 0.66 s on three cores of a busy host, and 0.55 s with 6 repeats | The progress bar has no bonds for those few seconds |

Of the 1.5 s on one core, 0.27 s are binding and compiling, 0.9 s gates and 0.45 s the traversal. The first part stays serial.

- **The kernel's own pool is not used.** Its threads would be missing in a fork of the caller, and people fork. So a large gate has one core here, and such jobs move to a cluster as before.
- **Patience goes by the lesser of wall time and CPU time.** The caller's own CPU time stands still while it waits for the others, and wall time would send jobs to a cluster on a busy host.
- **A start state or a bra keeps the plain loop,** which asks for memory before each large gate. From a product state, the limit on time also limits the bonds.
- `bondchain reference` keeps the plain loop too, so that the two can still be held against each other.

## Bonds that jump

`hot/jump` took 2 to 4.5 s beside its gates, [where release 0.3 took 1.5](../testing/figures-of-0.4.md#before-the-release-against-03). Its first layers are cheap enough for eight threads, so it stays, where one thread had left at once.
Then its bonds double in each layer. Only the caller's thread looked at the pace, between its own gates, and leaving takes two slow looks. By then the helpers were in gates at bond 512 or 1,024, which must be waited for.

Now every thread looks, and the one that objects calls the sites back. On one core, with the clock divided by eight to stand for eight, the attempt took 0.17 s in place of 1.15.
A limit on a gate's cost would have done too, but would send a short job with a few large gates to a cluster. It was not built.
