"""What any process needs from the operating system. Nothing here knows about circuits or clusters.

    memory.py      how much memory is left, and a budget for it
    claims.py      how a computation asks for more memory than it was granted
    reservation.py running a task within the budget, whatever it claims
    shortage.py    keeping libraries from turning a lack of memory into a crash or another error
    replay.py      going back through the states of a computation, within a limit on memory
    threads.py     a pool that makes do with its threads if there is no memory for another
    files.py       private files, whole writes, locks, and logs of bounded size
    children.py    starting another Python process early, and making sure that it ends
    forks.py       letting a program fork beside a thread of ours
    supervisor.py  starting a host's processes again when they die
    rate.py        how fast something has lately been going
    traffic.py     whether an HTTP client's bytes are still on their way
    login.py       which login is at the other end of a local connection
    ports.py       choosing ports that no other cluster on this host will choose
    strict_json.py decoding JSON in which no key may be given twice
    parser_race.py a way round a race between threads in the parser of Python 3.11

It may import only errors.py.
"""
