"""When somebody waits for a run to give up its nodes, and its next checkpoint is far off.

Usually a node finishes its gates before it hands on their sites, and stays until the pending checkpoint has
been saved. Usually a suspension saves one more checkpoint. All that costs seconds, and loses nothing. With
long gates or a hot spot it would cost minutes, so some work is given up instead:

    a drain, or notice      The node's long tasks are stopped, and their sites' new owners begin them again.
                            A pending checkpoint that would keep the node is dropped, and named anew.
    an owner's suspension   The run goes back to its newest checkpoint, as it would after a crash.

A suspension that makes room for other runs always saves first, or a run whose turns are shorter than its
layers would never get on. So does that of a whole cluster that is stopping, for as long as its notice lasts,
and so it takes a layer that the slowest site reaches early in that time.
"""

from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.ledger import AttemptPlan, Run
from bondchain.protocol.run.participants import Reports
from bondchain.protocol.run.progress import Progress, TimeLeft

SOON_S = 8.0  # A checkpoint whose layer all sites reach within this time is waited for.
LONG_GATE_S = 3.0  # So is any other, unless a gate or a step of a reading has been under way for so long.
LEAVING_TAKES_S = 5.0  # With no more of its notice left, a node waits for no checkpoint. It has files too.
UNAVOIDABLE_LAYERS = 3  # However slow they are, so many may pass from one checkpoint to the next.


def hurried_leavers(plan: AttemptPlan, roster: Roster) -> tuple[str, ...]:
    """The participants that own no sites any more, and have been given notice or are being drained."""
    leavers = (roster.nodes.get(name) for name, each in plan.participants.items() if each.left is not None)
    return tuple(node.identity.name for node in leavers if node and roster.is_leaving(node))


def is_any_leaving(plan: AttemptPlan, roster: Roster) -> bool:
    """Has a participant been given notice, or is it being drained? Or do other machines hurry to leave?"""
    nodes = (roster.nodes[name] for name in plan.participants if name in roster.nodes)
    return roster.machines.are_last_copies_moving or any(map(roster.is_leaving, nodes))


def held_up_leavers(plan: AttemptPlan, serial: int, reports: Reports, roster: Roster) -> list[str]:
    """Those that have handed on all their sites, but stay for the values they gave this checkpoint."""
    return [
        name
        for name in hurried_leavers(plan, roster)
        if (own := reports.get(name)) and not len(own.sites)
        if (saving := own.about(serial)) and saving.given_count
    ]


def held_senders(
    plan: AttemptPlan, progress: Progress, roster: Roster, is_suspending: bool
) -> tuple[str, ...]:
    """The participants that must leave their machines' links to last copies.

    While one of them owns sites, the run rests: no cut moves, and no gate begins. But a run that is being
    suspended may need most of the notice for its last gates, so it goes on while the copies can spare that.
    """
    return tuple(
        who.name
        for who in roster.identities(plan.participants)
        if (machine := roster.machines.get(who.machine)) and machine.is_leaving
        if progress.held_bytes > machine.room_for_sites_bytes
        if not (is_suspending and machine.has_time_to_spare)
    )


def can_leavers_wait(names: list[str], layer: int, progress: Progress, roster: Roster) -> bool:
    """For a checkpoint at this layer. A node whose notice ends first takes the attempt with it."""
    if any(roster.machines.is_link_reserved(roster.machine_of(name)) for name in names):
        return False
    reach_s = max(0, layer - progress.slowest) / progress.possible_layers_per_s
    return reach_s <= min(SOON_S, roster.notice_left_s(names) - LEAVING_TAKES_S)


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
