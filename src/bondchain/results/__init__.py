"""What a run gives back, and how far it can be trusted.

    result.py      the result
    fields.py      its fields, and how they read as arrays
    assembly.py    making one from a run's points, or from the results of a list's members
    following.py   whether a job may give an earlier run more steps
    past.py        what else earlier runs leave to such a job: warnings, seeds and classical bits
    layouts.py     whether a state has its qubits where a transpiled circuit expects them
    unused_noise.py  what is said of a noise model that gives no gate an error
    joining.py     a run's series after that of the run which it continues
    stacking.py    the series of a list's members as one
    arithmetic.py  which fingerprints a result depends on
    compact.py     a very large one in little memory
    tables.py      a result as text or HTML
    policies.py    which members a job has, and how their results become one
    members.py     a list of circuits, or the shots of a dynamic one, as one job
    shot_trial.py  what such shots will cost, from a trial of the first
    mixture.py     means and standard errors over those shots
    moments.py     when a point was read: its time, or its layer
    flips.py       what those errors allow for an event that no shot has had, and what truncation adds
    units.py       how errors are squared without underflow
    ladder.py      one circuit at several bond caps
    tolerance.py   choosing rungs to meet a tolerance
    climb_estimates.py  the error estimates of such a climb
    time_steps.py  the error of a Hamiltonian's time step, from a rung with a longer one
    cooling.py     whether imaginary time has reached a ground state
    estimates.py   error estimates from two bond caps: the rule
    error_bars.py  the wider bars, which also guard against traps; and putting both into a result
    evidence.py    what the two caps show of each value
    weighted_sums.py  a sum of several results, with errors of its own
    light_cones.py    the worst that the losses which can reach a value can do to it
    shared_losses.py  the losses that both caps seem to share
    losses.py      what truncation discarded near an observable

It may import readout/, mps/ and system/.
"""
