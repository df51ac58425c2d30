"""Starting from a Hamiltonian: `bondchain.evolve` and `bondchain.ground_state`.

    evolution.py      real time
    steps.py          where its steps fall, and the ramps of each
    landmarks.py      the times at which a drive does something
    cancellation.py   a drive that is only rounding at one of those
    ground.py         imaginary time, from two starts or more
    cooling_steps.py  the steps of one of its jobs
    sector.py         the bit strings that a start leads to
    terms.py          reading a Hamiltonian
    files.py          the same from a file, for the command line
    jobs.py           the job of a model, and running it

Each writes an ordinary job, whose circuit is a model: circuit/models/ makes the gates of that.
It may import frontend/ and all that is below it.
"""
