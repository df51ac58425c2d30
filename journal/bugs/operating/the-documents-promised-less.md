# The documents promised less in some places than in others

**Found by.** A reading of the documents of 7a6028b3 against the project's requirements, by a model that had written none of them.

**How it showed.** In 25 places a page took back a part of a promise, and in 26 two pages disagreed.

**Cause.** A limit was written down where its feature is described, and nobody held it against the list of promises.

**Fix.** Each place was read again, against today's code. A promise that the product does not keep stays as it is, and is marked. To add the exception to the promise would have been shorter, but would have hidden the bug.

| Verdict | Meaning |
|---|---|
| Mended | A fix to the product, or an earlier one to the page, has removed it |
| Corrected | The page was wrong or unclear |
| Open | The promise stands, and is broken. It has a line in [the known issues](../../../README.md#known-issues) |
| Limit | It takes a loss, a lie or an order that no promise covers, and [the list says so](../../../docs/promises.md#what-is-not-promised) |
| Unchecked | Nothing is known to break it, but [no test holds it](../../../tests/promises.md#what-has-no-check) |

| The place | Verdict | Why |
|---|---|---|
| **Less than was required** | | |
| One machine has one copy, and Slurm one file system | Limit | There is no second disk to write to. The README says so, and status does not call one file system two machines (P70b) |
| A run may go back beyond its newest checkpoint | Limit | Only once every copy is lost, or at an owner's or operator's word. After a restore it now adopts its later work, but for the open cases of P73 |
| The reference matches only under the same arithmetic | Limit | A job is bound to its arithmetic until its owner says otherwise (P15, P93) |
| The default readout was off by up to 3e-3 at a boundary | Mended | The allowance is 1e-11. Single precision is the reference's too, and counts in the bars |
| A run fails if its circuit is lost, and `accept-loss` loses work | Limit | It takes the loss of every copy, or of most of the store's disks. Being out of reach does neither (P4b) |
| No status after five minutes without a quorum, or after a restart | Open | P48. A restarted coordinator now answers if the nodes vouch for its disk. The five minutes protect revocations |
| A history loses its first events | Open | P41, P51a |
| Nothing bounds how soon cuts move | Limit | The requirement is that they move (P17). How well is a matter of speed, which is measured |
| The full size has never run for 50 hours | Unchecked | P72 |
| The times hold for a grace period of 3 s, and some are not tested | Unchecked | The list says what adds to them, and now that P78's have no test |
| A machine with a certificate is trusted | Limit | Two lies that could be caught are open (P8, P77). A lender that errs costs only time, and one that forges is not caught |
| **A limit took back a promise** | | |
| Five minutes of unsaved work became a warning | Open | P6, P107: long readings, and moving hot spots |
| "Soon on a third" machine | Corrected | The README has the 128 MiB of P85 |
| A short notice costs work | Open | P66, P70. It is newly listed |
| A drained disk may hold a SQLite store | Mended | [It no longer says `DRAINED`](a-drained-disk-held-the-only-store.md). Most of etcd's disks still can at once (P66) |
| Some recoveries need an operator, and nothing restarts a one-host cluster | Limit | Those follow the loss of every copy, or of every process. What else breaks P45 is listed |
| A harmful run may never end, or cost two more restarts | Limit | Without proof it cannot be told from a healthy run, which P116 forbids to fail |
| A restore sent runs to gate 0, and deleting under it erased a newer result | Mended | Runs adopt, and such files stay as strays. The cases that remain are listed (P73, P73a) |
| A full store deletes nothing on ZFS or btrfs | Open | P73b. It is newly listed |
| The parser's confinement needs seccomp | Open | A host with neither it nor Landlock now refuses uploads. So does [one with keys among the packages](keys-among-the-packages-were-readable.md). Landlock alone is newly listed (P91a) |
| Guests could pass for each other | Mended | Each has a key of its own |
| Some checkpoints cannot be saved as a state | Open | P94 |
| A shot depends on more than its seed and number | Open | P24 |
| A continued run is not quite the unbroken one | Open | P20a, for its draws. Its clocks and digest begin anew by the format, and its bars count what the state had lost |
| An old folder may refuse its own command | Open | P71. Lists of grids and finished dynamic jobs are mended, and the routes and series of 0.1 are newly listed |
| **Two pages disagreed** | | |
| When a checkpoint is given up | Corrected | The README names the owner's word too (P9b) |
| "A pause never loses anything" | Corrected | The restart that may follow repeats unsaved work |
| A node that is back costs no rollback, but a killed one does | Corrected | The list says that *back* means the same process |
| A spinning gate was called running for minutes | Open | A gate's run is now called paused. A reading's is not (P35, P106) |
| Notice stops long gates, unless the whole cluster gets it | Limit | No node is left to take them, so to stop them would cost the rollback that P107 forbids |
| Ctrl-C takes a checkpoint, but waits only 120 s | Open | P69. It is newly listed |
| P36, P37 and P64a lacked their marks | Mended | A test holds the marks against the known issues |
| So did P23a and P77 | Mended | Likewise. Heavy points and circuits with error bars are now spread |
| Switching back undid revocations | Open | The steps now keep their files. Releases 0.1 and 0.2 do not read those (P89) |
| A stale status calls a running run paused | Open | P33a |
| A repeated deletion gets 404 | Corrected | The page says so, and that the client takes it for success |
| Two kinds of 409 are worth repeating | Corrected | The table of refusals names them |
| Each limit makes only its cause wait | Corrected | Answers are built in turns. A starved leader is open (P64a) |
| `memory` was no hard limit | Mended | Arriving sites wait for room, but for 4 MiB on each link |
| Pretend machines on one host | Corrected | Where all have one host, each folder counts |
| Disks need six times the state | Corrected | The page names what comes on top |
| Another kind of machine may make another program of a `QuantumCircuit` | Limit | Qiskit itself then makes another gate. The result names that machine's arithmetic, and a file with such a gate is refused |
| Bars held only 94.5% by an older rule | Mended | That rule and its figure are gone |
| A series has no samples | Corrected | It has them with `sample_series` |
| `qubit_order` is always empty with entropies | Corrected | Not for shots, which sort a copy |
| A routed series needs barriers | Mended | No page says so any more |
| Final measurements and delays do nothing | Corrected | Unless a noise model gives them an error |
| Any number of qubits will do | Corrected | Up to 100,000 |
| Only U(1) and Z2 are used | Corrected | That is what the compiler finds. An imported state keeps any abelian charge |
| Other logins read nothing | Corrected | Under Slurm they read the address and the public certificate |
| A history's limit in bytes | Corrected | Both pages have it |

**One more had come since.** P11 lets an earlier leader's files go a day after their job. [A reading now stays until an operator prunes](../backups/an-older-store-erased-what-it-had-overtaken.md), as it may be another store's result. P11 is marked for that.

**Tests.** `tests/test_layout.py` holds the marks against the README. New expected failures show the reading that stays, the parser under Landlock alone, and the routes of 0.1.
Three more were reproduced later, each beside a control that passes, and none on real processes:

| Bug | Expected failure | Why it stays open |
|---|---|---|
| A notice, or Ctrl-C's 120 s, ends before the checkpoint | `tests/simulation/test_short_notice.py`, with slow disks | A notice's end is not ours to move. Ctrl-C could wait while bytes are being written, but must still end if a disk hangs |
| No status for researchers after five minutes without a quorum | `tests/service/test_tokens.py` | The limit is what makes a refused revocation hold in the end, and other tests there require it |
| A full disk that copies on write | `tests/runtime/store/test_sqlite.py`. Its mock refuses every write, where the control allows those within the largest file's size. Neither ZFS nor btrfs was tried | Deleting needs a commit, and that needs room which nobody else can take |

**Cost.** No code changed. More promises are marked.
