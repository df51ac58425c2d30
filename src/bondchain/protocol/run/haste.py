"""When somebody waits for a run to give up its nodes, and its gates take minutes.

Usually a node finishes its gates before it hands on their sites, and stays until the pending checkpoint has
been saved. Usually a suspension saves one more checkpoint. All that costs seconds, and loses nothing. With
long gates it would cost many minutes, so some work is given up instead:

    a drain, or notice      The node's long tasks are stopped, and their sites' new owners begin them again.
                            A pending checkpoint that would keep the node is dropped, and named anew.
    an owner's suspension   The run goes back to its newest checkpoint, as it would after a crash.

A suspension that makes room for other runs always saves first, or a run whose turns are shorter than its
layers would never get on. So does that of a whole cluster that is stopping, for as long as its notice lasts.
"""

from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.ledger import AttemptPlan, Run
from bondchain.protocol.run.participants import Reports
from bondchain.protocol.run.progress import Progress, TimeLeft

SOON_S = 8.0  # A checkpoint whose layer all sites reach within this time is waited for.
LONG_GATE_S = 3.0  # So is any other, unless a gate or a step of a reading has been under way for so long.
UNAVOIDABLE_LAYERS = 3  # However slow they are, so many may pass from one checkpoint to the next.


def hurried_leavers(plan: AttemptPlan, roster: Roster) -> tuple[str, ...]:
    """The participants that own no sites any more, and have been given notice or are being drained."""
    leavers = (roster.nodes.get(name) for name, each in plan.participants.items() if each.left is not None)
    return tuple(node.identity.name for node in leavers if node and roster.is_leaving(node))


def is_leaver_held_up(plan: AttemptPlan, reports: Reports, roster: Roster) -> bool:
    """Has one handed on all its sites, but must stay for the values that it gave the pending checkpoint?"""
    if plan.pending_checkpoint is None:
        return False
    serial = plan.pending_checkpoint.serial
    own = (reports[name] for name in hurried_leavers(plan, roster) if name in reports)
    return any(each.checkpoint_serial == serial and each.given_count and not len(each.sites) for each in own)


def is_far_off(layer: int, progress: Progress, time_left: TimeLeft) -> bool:
    """Do long gates or readings keep a checkpoint at this layer from being whole soon?

    Even one beyond the layer may, as it holds a thread and memory for which slower sites wait.
    """
    computing = (task for task in progress.long_tasks if task.work in ("gate", "reading"))
    long_ones = (task for task in computing if task.elapsed_s >= LONG_GATE_S)
    in_the_way = [task for task in long_ones if min(task.layer, progress.slowest) < layer]
    if any((1 - task.done) * task.elapsed_s > SOON_S * task.done for task in in_the_way):
        return True
    return bool(in_the_way) and time_left.time_to_reach_s(layer) > SOON_S


def is_bearable_loss(run: Run, unsaved_s: float, unsaved_layers: int) -> bool:
    """A run that has asked for rare checkpoints, or whose checkpoints fail, may have hours to lose."""
    return unsaved_s <= run.spec.tuning.max_unsaved_s or unsaved_layers <= UNAVOIDABLE_LAYERS
