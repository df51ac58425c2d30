"""One function for each promise of tests/promises.md. Each yields its breaches, from the record alone.

saving.py     checkpoints, restarts, layouts, batches and histories
answers.py    results, whole and partial, against the reference
accuracy.py   results against what physics says of them
queue.py      submissions, cancellations, deletions, refusals and tokens
status.py     pauses, what status says, and how soon work resumes
groups.py     gates that are spread, and members that come to harm
custody.py    files on machines that leave, and files that are given up and turn up
stores.py     backups, and what an older store does while it serves
remains.py    what is on the disks in the end, and what became of the processes
"""

from collections.abc import Callable, Iterator

from tests.audit.trial import Trial

Breaches = Iterator[str]
CHECKS: dict[str, Callable[[Trial], Breaches]] = {}


def promise(function: Callable[[Trial], Breaches]) -> Callable[[Trial], Breaches]:
    CHECKS[function.__name__] = function
    return function
