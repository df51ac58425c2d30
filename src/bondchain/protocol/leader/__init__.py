"""A coordinator, and what it decides for the whole cluster while it leads.

    coordinator.py  following, taking the lead, and giving it up
    term.py         what a new leader does first, and what it does at each tick
    commands.py     what people ask for
    repeats.py      whether a submission is the job with its key, or extends it
    shot_count.py   stopping a job of shots with what it has saved, and adding shots to it
    call_log.py     the latest calls, so that a repeat undoes none
    disk_watch.py   disks that are gone, absent, or another store's
    drains.py       draining a machine, until its disk says that it may be wiped
    departures.py   moving the files of machines that have been given notice
    upkeep.py       saving what is submitted, and repairing what is saved
    safekeeping.py  repairing leftovers, strays and what is given up
    surplus.py      freeing a nearly full disk of the states that enough others have
    tidying.py      what each machine is told to erase, and when
    adoption.py     saving the leftovers that bring a run further on
    adopted_shots.py  setting apart the shots that such leftovers leave out
    commit_count.py counting the commits, to compare copies of the store
    runs.py         how a run gets nodes and a controller
    queue.py        the runs that wait for nodes
    store_quota.py  pausing the runs of one who would fill the store
    kept_limits.py  how many jobs and bytes a researcher may keep
    binding.py      which arithmetic a job is bound to
    jobs.py         starting and stopping the members of a job, as its policy asks
    point_programs.py  compiling the points of a sweep that are set apart
    reads.py        reading files without holding up a tick
    orders.py       turning what is committed into orders for nodes
    containment.py  keeping a bug about one run or machine from stopping the others
    handover.py     whether another coordinator should lead
    status.py       what people are told

It may import run/, cluster/, placement/ and the files of protocol/.
"""
