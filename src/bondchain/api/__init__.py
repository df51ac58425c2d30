"""Running circuits for a person: the one path behind `bondchain run`, `bondchain.run` and the primitives.

job.py        what to run, checked and compiled
execution.py  running jobs: in this process, on a cluster started for them, or on a shared one
front.py      `bondchain.run`
"""
