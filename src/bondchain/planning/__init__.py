"""What a job will take, found before it runs. No bit depends on this folder.

    trials.py     short runs at small caps
    bonds.py      from those to the bonds at any cap
    undoing.py    hot spots that cool, which no trial can show
    readings.py   timing the readings
    study.py      which trials one program gets, in the time that a plan may take
    thresholds.py the same from trials at higher thresholds
    climb.py      the rungs that a tolerance will need
    hardware.py   the cores, memory and links that a plan is for, and how long gates take on them
    costs.py      the time and memory of one run
    jobs.py       those of a circuit with all its caps, and the plan that follows
    lists.py      those of a list, a sweep, or a circuit's shots
    plan.py       what the user is told

It may import launch/ and all that is below it. journal/balancing/planning.md has the measurements.
"""
