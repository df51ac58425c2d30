"""Compiling in a child process, so that a hostile file harms nobody.

    parent.py         the caller's side, which sets limits on time and memory
    worker.py         the child's side
    confinement.py    shutting the child off from other files
    system_calls.py   the calls that it may not make
    broker.py         opening files for it where there is no Landlock, helped by _trap.c
    member_worker.py  a confined process that compiles and runs small members

It may import the rest of circuit/, and whatever that folder may.
"""
