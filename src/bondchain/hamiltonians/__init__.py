"""Starting from a Hamiltonian: `bondchain.evolve` and `bondchain.ground_state`.

    evolution.py  real time
    ground.py     imaginary time
    terms.py      reading a Hamiltonian
    files.py      the same from a file, for the command line
    steps.py      where the steps fall, and the ramps of each
    jobs.py       the job of a model, and running it

Each writes an ordinary job, whose circuit is a model: circuit/models/ makes the gates of that.
It may import frontend/ and all that is below it.
"""
