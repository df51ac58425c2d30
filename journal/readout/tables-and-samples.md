# A string stops once it has faded, and samples go in single precision

## Tables

**The problem.** A full table on 1,500 qubits at cap 32 took 70 to 84 CPU s, about 200 times one row. Each row walked to the chain's end, though nothing above 3e-14 was connected beyond 80 sites.

**What was done.** A string's half is held against the bare one. If it is a multiple of that to 1e-13, each later entry is that multiple of the bare density matrix, which the walk has found anyway for its norms.

| Where to check | Rows' worth | |
|---|---|---|
| Never | 200 | |
| At the end of each step, as in a first sketch | 50 | Steps end where nodes' ranges do, so the last bits depended on the layout |
| **At every 16th closing** | 30 to 40 | It goes by the string alone |

The difference is formed entry by entry. From three inner products it would cancel to 1e-8. A half with other blocks than the bare one, as with an X under a conserved count, can only fade to 0.
A state with long-range order never fades, and pays one subtraction for each 16 sites. Hard truncation leaves long tails: a hopping chain at cap 32 needed 130 sites for ZZ, and 180 for XX.

## Samples

**The problem.** 10,000 shots of 40 qubits at cap 256 took 13 CPU s, twice one bare product for each site. The chain is not quite canonical, so each vector is multiplied by the site and by its right half.

| Option | Products of a site | |
|---|---|---|
| Ignore the right environment | 1 | Samples of another state, with branches that truncation has cut off. No |
| A right-canonical copy | 1 | A triangular solve for each site, which must be shared among walks, and fails where an environment is singular. Not built |
| Find only the chance of 0, and carry only the drawn branch | 1 to 1.25 | Shots must be sorted by their bit at each site, and a turned basis undoes the gain. Not built |
| **Both products in single precision** | 1 in time | Five lines. Measured: 1.0 to 1.1 at cap 256, and 1.2 to 1.3 at cap 64 |

A chance moves by about 1e-7. An outcome that cannot occur has the product of two such errors, 1e-14, and an error that later draws would magnify is drawn that much more seldom.
Shots of a dynamic circuit stay in double, as each must be the same whichever others share its trajectory.

Timed again at cap 64, three times on each of 37afcbba and 52b93e56, samples took 1.34, 1.04 and 1.13 times the bare products, and 1.39, 1.15 and 1.13. Nothing had changed for them. So the aim of 1.3 lies within the host's noise.
