"""A node: the process that holds sites, applies gates to them, reads them and saves them.

    node.py         following orders, handing out threads, and reporting
    share.py        the node's share of one attempt at one run
    sites.py        where each site must stop, and where it goes next
    gates.py        the tasks that apply gates
    readings.py     the tasks that read the state
    link.py         delivering to another node exactly once
    saving.py       writing checkpoints and points
    retained.py     old values of sites, kept for a checkpoint behind them
    file_keeper.py  fetching, checking and deleting the machine's files

It may import the files of protocol/, but none of its other subfolders, and none of them may import it.
"""
