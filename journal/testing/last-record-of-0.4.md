# The last record of release 0.4

Somebody who wrote none of the code listed the promises, and held the calls of clients under faults against them. The code is that of 8829cb53, after the last change to `src/`.
**No result had a wrong bit, and nothing that was saved was lost.** Limits of time were missed, and one cluster gave up. No seed was run twice, and no existing check or limit was changed.

| Run | Cores | Faults | Calls | Results compared | With a threshold | Climbs | Local series | With members | Hamiltonians | Breaches |
|---|---|---|---|---|---|---|---|---|---|---|
| Audit, seed 76111, 34 kinds | 4 | 34 | 24,307 | 300 | 29 | 11 | 96 | 5 | 13 | [16](#a-host-that-had-a-sixth-of-its-cores) |
| Audit, seed 76112, 28 kinds | 3, later 7 | 28 | 19,415 | 349 | 45 | 17 | 110 | 1 | 20 | None |
| Audit, seed 76117, four kinds at the leader | 4 | 16 | 5,387 | 96 | 12 | 5 | 25 | | 4 | None |
| `groups-readings`, seed 76113 | 3 | 46 | 5,882 | 78 | 47 | 17 | 4 | 19 | | [1](#a-host-that-had-a-sixth-of-its-cores) |
| `readings`, seed 76114 | 6 | 23 | 13,432 | 240 | 43 | 15 | 55 | | | None |
| `plain`, seed 81002 | 3 | 31 | 18,672 | 211 | 13 | 13 | 27 | | | None |
| `false-losses`, seed 1 | 3 | 16 | 25,711 | 288 | 12 | 12 | 26 | | | None |
| `hostile`, seed 76115 | 3, shared | 17 | 29,192 | 267 | 9 | 9 | 26 | | | [17](#a-busy-leader-served-85-of-102-results-in-time) |
| **All** | | 211 | 141,998 | 1,829 | 210 | 99 | 369 | 25 | 37 | 34 |

A climb counts as having a threshold too. Seeds 81002 and 1 are clusters of `make faults` that had not yet been run for this release.
The audits also compared 1,262 partial results, 247 saved states and 250 checkpoints with the reference, and 9,280 values with free fermions. They harmed 22 members in the middle of a gate, and `groups-readings` 46.

## The breaches

### A host that had a sixth of its cores

The hypervisor took 74 to 93% of the time of the busy cores for about five minutes, by the `steal` of `/proc/stat`. All 17 breaches of seeds 76111 and 76113 lie in that spell.

- **Audit:** 15 waits of 32 to 56 s for a sign of life or a confirmation, where 30 s are promised, and a revocation that did not get through in 150 s. Handshakes with all three coordinators timed out, and the lead kept changing.
- **`groups-readings`:** no status of one run was answered for 32 s, over two minutes after the last fault. The run did its last 739 gates meanwhile.

Four faults at the leader fell into the spell: a pause, a shortage of memory, a kill in a submission and an empty disk. To tell their share from the host's, seed 76117 dealt each of them four times, at a steal of about 10% or less. It met no breach.

### A busy leader served 85 of 102 results in time

In its last fault, a revoked machine, the profile `hostile` must end a new run and fetch every finished result within 120 s. It had 85 when the time was up, and gave up. The others got no wrong answer: their calls timed out or had only just begun.
The steal was under 10%, so the host is no excuse. But the checker of seed 81002 shared its three cores, which was our mistake. A status took 0.6 s, and one of the operator's results 3 s, since twenty callers shared a user's two places.
That fits the known issue of a busy leader (P64a). **It is not proven that three whole cores would have sufficed,** and the profile has yet to pass for this release. The other 16 breaches are nine runs that were cut short with the load.

## Before the last fixes

| Run | Commit | Faults | Results | Breaches |
|---|---|---|---|---|
| Audit, seed 76101 | a3bf6b32 | 10 | 152 | None |
| Audit, seed 76102, the first with Hamiltonians | a3bf6b32 | 12 | 137 | 4 of (1), 1 of (2) |
| `plain`, seed 72001 | bed69d9b | 15 of 28 | 124 | 25, of (3) |
| `hostile`, seed 91203 | bed69d9b | 1 of 25 | 24 | 19, of (4) |
| `readings`, seed 76103 | bed69d9b | 5 | 27 | None |

1. **The new comparison of a Hamiltonian's saved state was wrong.** `evolve --save-state` sets the sites' counts of gates to 0, `result --save-state` keeps them, and the digest has them in it. The arrays have the same bits, and are now what is compared.
2. **In a split, the minority's coordinator called a running run paused,** in a stale status. That is the known issue of P33a. This coordinator still reached some machines, so that issue's words were widened.
3. **All runs stood still for 77 to 113 s after the leader's machine was paused.** Meanwhile the witness kept standing still too, and handshakes with all three coordinators timed out. Later it gave up on repairs, as nine runs' statuses never came within 1 s. The files of theirs that we looked at lay in two racks.
   Fourteen of the breaches are runs that were then cut short. Steal was not yet logged, so **starvation is likely, but not proven.** For up to 96 s, machines also kept asking for three uploads that were no longer there, each about twice a second.
4. **A harmful run had no verdict after 120 s,** at its eighth attempt. It began in the same spell, on cores that other tests shared. The rest follow from giving up.

## The promises

The manual promised things that [the list](../../tests/promises.md) lacked: all of Hamiltonians, the density method, gradients and plans, the bits of a climb that is asked for more, and weighted sums. They are now P129 to P136.
The list has some that we did not find in the manual, such as P6b, P43, P90a, P108 and P113. They stay, since no promise may leave it.

The audit's load gained evolutions and ground states, and two checks, whose three forged lies are caught. One holds bars, estimates and tolerances against free fermions. The other adds up the charge of local values at each point of a series.
`bondchain reference` takes no Hamiltonian, so those jobs are compared with a run on one node, and their checkpoints only with each other.

Of the list's 205 promises, 95 name a check of the audit, and all 59 of its checks ran. Another 18 name the campaign or its checker.

- **Checked under faults that bear on them:** the brief's five (P1 to P5, P12, P13, P16, P31, P32), and P6 to P11, P14, P17 to P26, P29c, P33 to P42, P44 to P48, P51 to P58, P60, P61, P66 to P68, P73 to P75, P77, P78, P82, P84, P85, P87 to P89, P100, P111, P114, P116, P118, P122 to P125, P127, P129, P130 and P134, as far as the list names a check of theirs.
- **Their check ran, but met few of their faults or none:** P15, P43, P62, P63, P76, P79, P80, P86, P95, P96, P106, P107, P110 and P128. Only 61 of the audit's kinds of fault were dealt.
- **Not checked here:** the other 92, for which the list names only the suite, the simulator or the calibration. Among them are the compiler's meaning, bars on other circuits, memory, upgrades, Slurm, confinement, the density method and gradients. Nor were a missing fsync and the full size.
