"""The states of a run, and the one table of what leads from each to the next.

    STAGING      Its inputs are being copied to two machines. Until then, the submission is not confirmed.
    WAITING      It has no attempt: it waits for nodes, is held by its owner, or has just lost one.
    LOADING      An attempt has begun, and its nodes load their sites from the newest checkpoint.
    RUNNING      They apply gates, take readings and save checkpoints.
    SUSPENDING   Its nodes have been taken away. The horizon stands still until one more checkpoint is saved.
                 With long gates, an owner's suspension may do without that: see haste.py.
    DONE, FAILED, CANCELLED

The store does not tell the three states of an attempt apart. So to a new leader every attempt is LOADING,
until its nodes have reported. A pause is not a state: a run can stall in any of them (health.py), and then
goes on where it was.

A run's controller takes each of its steps through this table. Commands, the run's job and the loss of a file
change the store directly. Tests hold a simulated cluster's commits to the table, and also the picture in
docs/architecture.md.
"""

from enum import Enum

from bondchain.protocol.ledger import Run


class RunState(Enum):
    STAGING = "staging"
    WAITING = "waiting"
    LOADING = "loading"
    RUNNING = "running"
    SUSPENDING = "suspending"
    DONE = "done"
    FAILED = "failed"
    CANCELLED = "cancelled"


class RunEvent(Enum):
    CONFIRMED = "inputs saved"
    STARTED = "nodes granted"
    LOADED = "all sites loaded"
    NODES_TAKEN = "nodes taken away"
    NODES_RETURNED = "nodes granted again"
    SUSPENDED = "checkpoint saved"
    ATTEMPT_LOST = "attempt given up"
    FINISHED = "result saved"
    RESULT_LOST = "every copy lost"
    CANNOT_GO_ON = "cannot go on"
    CANCELLED = "cancelled"
    RESUBMITTED = "submitted again"
    CIRCUIT_BACK = "circuit taken back"
    RESULT_BACK = "result taken back"
    NEEDED_AGAIN = "its job needs it again"


IN_ATTEMPT = RunState.LOADING, RunState.RUNNING, RunState.SUSPENDING

_ENDINGS = {
    RunEvent.FINISHED: RunState.DONE,
    RunEvent.CANNOT_GO_ON: RunState.FAILED,
    RunEvent.CANCELLED: RunState.CANCELLED,
}
_ENDINGS_OF_AN_ATTEMPT = {RunEvent.ATTEMPT_LOST: RunState.WAITING, **_ENDINGS}
# These follow from the run's job, which may be unfinished though the run has ended. A cancelled job stays so.
_REVIVALS = {RunEvent.RESUBMITTED: RunState.STAGING, RunEvent.NEEDED_AGAIN: RunState.WAITING}

TRANSITIONS = {
    RunState.STAGING: {
        RunEvent.CONFIRMED: RunState.WAITING,
        RunEvent.RESULT_BACK: RunState.DONE,
        RunEvent.CANNOT_GO_ON: RunState.FAILED,
        RunEvent.CANCELLED: RunState.CANCELLED,
    },
    RunState.WAITING: {RunEvent.STARTED: RunState.LOADING, **_ENDINGS},
    RunState.LOADING: {RunEvent.LOADED: RunState.RUNNING, **_ENDINGS_OF_AN_ATTEMPT},
    RunState.RUNNING: {RunEvent.NODES_TAKEN: RunState.SUSPENDING, **_ENDINGS_OF_AN_ATTEMPT},
    RunState.SUSPENDING: {
        RunEvent.NODES_RETURNED: RunState.RUNNING,
        RunEvent.SUSPENDED: RunState.WAITING,
        **_ENDINGS_OF_AN_ATTEMPT,
    },
    RunState.DONE: {
        RunEvent.RESULT_LOST: RunState.WAITING,
        RunEvent.CANNOT_GO_ON: RunState.FAILED,
        **_REVIVALS,
    },
    RunState.FAILED: {
        RunEvent.CANCELLED: RunState.CANCELLED,
        RunEvent.CIRCUIT_BACK: RunState.WAITING,
        RunEvent.RESULT_BACK: RunState.DONE,
        **_REVIVALS,
    },
    RunState.CANCELLED: {RunEvent.RESULT_BACK: RunState.DONE, **_REVIVALS},
}


def stored_state(run: Run) -> RunState:
    """The state as far as the store knows it."""
    if run.phase == "active":
        return RunState.LOADING if run.plan else RunState.WAITING
    return RunState(run.phase)
