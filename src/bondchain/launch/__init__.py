"""Starting whole clusters, and checking what they leave behind.

    processes.py   which processes a host runs
    one_host.py    a whole cluster in one folder
    inspection.py  the status and history in its folder, whether or not it runs
    stopped.py     its results and checkpoints, while it does not run
    backups.py     backing its store up, and restoring it
    kinship.py     how two copies of a store are related
    this_host.py   what this host can tell of it without the store
    slurm.py       a cluster as a Slurm job
    copies.py      keeping a folder's cluster up until all is on two machines
    verify.py      holding a cluster's history and files to the promises

It may import service/, runtime/, client/ and all that is below them.
"""
