# Trying to get a wrong answer from local readings and thresholds

A model that wrote neither feature used both through the public calls and the commands, against state vectors and against release 0.3.

## What it found

| Find | |
|---|---|
| [A checkpoint of a trajectory was read locally](../bugs/results/a-checkpoint-of-a-trajectory-was-read-locally.md), and was off by up to 0.7 | Fixed |
| [A name of two words shifted a table's columns](../bugs/clients/a-name-of-two-words-shifted-a-table.md), and a note could change its separator | Fixed |
| [A ladder showed one threshold for all its caps](../bugs/results/a-ladder-showed-one-threshold-for-all-caps.md), and `threshold=True` was taken for 1 | Fixed |
| The members of one list can be read in different ways, since each is to have the bits that it has alone | Documented |
| A probability such as `n3 n4` can be negative: −3e-6 at a truncation error of 4e-4 | Documented |
| A half-done job of 0.3 needs `--new-arithmetic`, which the changelog did not say | Documented |
| 192 of 895 checkpoints of small dynamic runs were saved, but then refused as start states for their form. That check is as in 0.3 | Left |
| Without `--max-bond`, a ladder's columns and its plan speak of the caps 524288 and 1048576 | Left |

## What held

The small generated cases had 1 to 9 qubits. They crossed these at random:

- **Circuits:** each symmetry, turned bases, two charges, charges that break, cats, Clifford gates, fans, woven routes and idle qubits.
- **Starts:** bits, saved, imported in any gauge, extended, reordered, from a trajectory, and `after=`.
- **Readings:** series, light cones, ladder operators, tables, density matrices, entropies, spectra and `State.read`, with either truncation.

| Trial | Count | Outcome |
|---|---|---|
| Small cases with nothing truncated | 2,524 | All within 1e-9 of the state vector, at every point |
| Small cases with a cap or a threshold | 1,497, with 104,000 values | No value outside its bar. 0.12% outside their estimates, none by a factor of 5 |
| Of both kinds, again on 2 to 4 nodes, 101 of them with over 32 points | 176 | The bits of one process |
| Thresholds of 1e-10 to 1e-3 on 10 to 13 qubits, up to 150 steps. 160 had single precision | 573, with 26,000 values | No value outside its bar, and counts add up. 0.4% outside their estimates, the worst by a factor of 9, on a ring |
| Steps of 0.01 to 0.0003, and weak links, at five thresholds | 45 | Every bar held. The worst estimate was 2.3 times too small. The error of small steps goes by W over the step squared |
| Series of 150 to 1,800 points on 2 to 4 nodes, with 39 kills and interrupts of nodes, coordinators or all | 26 | The reference's bits. `verify` passed, and the repeated command gave the same |
| Final states of trajectories, from 0.3 and from today | 160 | Local and traversed values agreed to 1e-14 |
| States imported from Aer, TeNPy and arrays, also with wrong Schmidt values | 14 | They agreed to 1e-12 |
| Half-done runs of 0.3 and of today, `--from-checkpoint`, partial results and `after=` | 12 | Each kept its way of reading, and its values |
| `on_series` and early stops, here, on nodes and on a shared cluster | 15 | Each call had a beginning of the final series |
| Noise models that hit or miss | 25 | Refused, warned or run as the docs say |
| The seven examples of 0.3 at small sizes, and the code of its README and six pages | | All ran unchanged. That of `formats.md` needs a file that the page does not make, and was not run |

Of these, 610 small cases with nothing truncated, 45 truncated ones and 12 of the killed series ran on commit f817b407, whose native loop reads single qubits itself.

Not tried: bonds above about 200, lending, partial ladders beyond one case, and real data frames, since pandas was not installed.
