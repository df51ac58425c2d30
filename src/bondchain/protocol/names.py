"""The ids of jobs and runs, and the tags that keep any name from being given twice.

Counters live in the store, and a store can go back in time: a backup counts through the same numbers again.
So each term of leadership draws a *tag* of six random letters, which is part of every name that it gives.

    r12-kqxwbd       a job's *full id*. It is also the id of the job's first run
    r12-kqxwbd_64    a further run of that job
    r12              the *short id*, which is for people. One store never has two jobs with the same

A store that is put back always begins a new term. So its names are new, whether or not anybody knows that it
is a backup. Names from before there were tags have the empty tag, which is no term's. files.py has the names
of files.
"""

import re
from collections.abc import Callable

TAG = "[a-z]{6}"
TAG_LETTERS = "bcdfghjklmnpqrstvwxz"  # No vowels, so that no tag is a word.

_JOB = re.compile(rf"r(\d{{1,9}})(?:-({TAG}))?", re.ASCII)


def draw_tag(choose: Callable[[str], str]) -> str:
    """`choose` picks one of the letters at random."""
    return "".join(choose(TAG_LETTERS) for _ in range(6))


def tagged(name: str, tag: str) -> str:
    return f"{name}-{tag}" if tag else name


def job_id(number: int, tag: str) -> str:
    return tagged(f"r{number}", tag)


def job_of(run: str) -> str:
    return run.partition("_")[0]


def short_id(run: str) -> str:
    """That of the run's job."""
    return job_of(run).partition("-")[0]


def tag_of(run: str) -> str:
    """That of the term which took in the run's job."""
    return job_of(run).partition("-")[2]


def job_number(run: str) -> int:
    """12 for any run of the job r12-kqxwbd. 0 for a folder that is no run's."""
    found = _JOB.fullmatch(job_of(run))
    return int(found[1]) if found else 0
