# Steps that follow the drive, and the error that a state carries

## The step

One step for the whole time, from the fourth-power mean of the drive, was five times too long inside a brief pulse, and too short everywhere else.
Now the even steps go by the largest rate that is within three times the median. So a sine or a ramp keeps even steps, and only a peak is divided further.
Spacing the steps by the integral of the rate was rejected on paper: nearly each would be a little too long at one end, and be halved.

The error is about K · angle⁴ · whole angle ([steps.md](steps.md)). The default now holds that at 2e-5 with K = 1.5e-5, so it changes nothing up to a whole angle of 21.

Of 392 drawn evolutions (`python -m tests.hamiltonians.verdicts evolve`, from seed 1,000), 391 were off by under 1e-5, and one by under 5e-5.
The benchmark's four quenches took 0.66, 0.41, 0.26 and 7.4 s, for 1.6, 0.41, 0.27 and 7.7 before, in one run each on a busy host. Their errors stayed the same.

## Pulses

| Option | Verdict |
|---|---|
| More samples | On paper only. A million calls take up to a second, and still miss a pulse of 1e-7 |
| Call the drive with an array | On paper only. `a < t < b` and `math.exp` fail |
| **Call it with a float that notes where its sums and comparisons change sign** | It found 14 of 17 ways to write a pulse of 2e-7 of the time or less |
| **Also take the floats that the drive holds** | It found the other three: `interp1d`, `float(t)` and `np.asarray(t)` |

Neither finds `20 < sqrt(t) < 20.000005`, nor a time that compiled code works out. No method finds every pulse of a function that can only be called.

Three things went wrong on the way. A narrow Gaussian took 9 s, as the rounding of the times passed for roughness, so that is now subtracted.
The inset first followed the closest two landmarks, so an unrelated variable could have changed the bits. It now follows the strongest drive.
And all drives were read at each one's landmarks, which grows as the square of their number.

## What a state carries

| Option | Verdict |
|---|---|
| Mark it unknown, and withhold later bars | A plain `evolve` and then a loose tolerance was right, and must still work |
| Carry `step_error` | Only a ladder has one, it is in the units of the observables, and it has seen only the qubits that were read |
| **A guess from the angles, and a measurement where there is one** | Chosen |

The guess is 2.5e-5 times the sum of the steps' angles to the fifth, as a distance, which moves a value by twice that. It is in the program's header, so a checkpoint has it too.
One of some 390 drawn cases beat that by 1.3 times, so steps in which a drive bends now add a term of their own.
It is a calibrated guess, and no bound. A ladder whose probes have seen every bond takes an eighth of their largest change instead, but at least a twentieth of the guess.
A coordinator labels a kept state from its program and its last point alone, so there the guess stands. The test on a cluster showed that, with bars of 3.7e-4 for 5.6e-5.
The distance joins `compiler_error`, which every bar, estimate and tolerance already counts, through each interface.
