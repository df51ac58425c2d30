"""Running circuits for a person: the one path behind `bondchain run`, `bondchain.run` and the primitives.

    run.py        `bondchain.run` and `bondchain.load`
    state.py      `bondchain.State`
    overlap.py    `bondchain.overlap`, and a state as the bra of a run
    going_on.py   what a run takes over from the one that it gives more steps
    circuit_files.py  the circuits in the files that the user names
    job.py        what to run, checked and compiled
    execution.py  running it in this process, on a new cluster, or on a shared one
    density.py    a job with `--method density`
    own_threads.py  a short job on several threads of this process
    planning.py   `bondchain.plan`
    options.py    the options of a job, each declared once
    keywords.py   those options as messages name them to a caller in Python
    text_files.py lists of observables and tables of parameters, as people save them
    remote.py     submitting to a shared cluster, and following the run
    stopping.py   ending a climb to a tolerance where its error estimates meet it
    operators.py  Qiskit's operators as observables
    display.py    the progress display
    idle_cores.py why a circuit could not use the cores that it was given
    examples.py   the circuits that `bondchain example` writes

It may import Qiskit, launch/, client/ and all that is below them.
"""
