"""Aims faults at exact moments, inside a cluster's own processes. Python loads it from PYTHONPATH.

Tests steer it with files in the folder $FAULT_TRAPS:

    <point>      {"where": regex, "action": ..., "once": bool}: act on reaching this point, if the regex is
                 found in "<process> <details>". The file <point>.sprung then tells who acted, and where.
    hold         {"layer": n}: the leader lets no gate at or above this layer run.
    shuffle      {}: the leader draws a random layout five times a second.
    sizes        {}: the leader draws the swings of each layout, and the nodes the sizes of their tiles.
    groups       {"owners": machines}: only these own sites, others are members, and small gates are spread.
    large sites  {}: sites of over 8 KiB are not retained, and every shard is copied before it is durable.
    late tasks   {}: a thread that has run gates in the native loop is held up before it takes their sites.
    slow disk    {"root": folder, "seconds": s}: each fsync below this folder takes so much longer.
    small nodes  {}: nodes see how little memory they use. Otherwise they pass for large, as "oom kill" needs.

If $FAULT_TRAPS_ONLY is set, only the slow disk is put in, and the functions whose names begin with one of its
words, which are separated by commas.

A function that is renamed makes its import fail, so no trap is lost in silence.
"""

import errno
import importlib.machinery
import json
import multiprocessing
import os
import random
import shutil
import signal
import sys
import threading
import time
from collections import defaultdict
from contextlib import suppress
from functools import partial, reduce, wraps
from pathlib import Path
from re import search

FOLDER = Path(os.environ["FAULT_TRAPS"])
ONLY = os.environ.get("FAULT_TRAPS_ONLY")
WRAPPERS = defaultdict(list)
MAKERS = {}  # Of each task that will run gates.


def setting(name):
    """A confined worker may open no file, and so leaves each trap to the other processes."""
    with suppress(FileNotFoundError, PermissionError):
        return json.loads((FOLDER / name).read_text())


def are_sizes_drawn():
    """It opens no file, since a flood may leave the process none to spare."""
    return (FOLDER / "sizes").exists()


def reach(point, details="", before_acting=lambda: None):
    """Spring the trap at this point, if there is one. Returns whether it was sprung."""
    trap, where = setting(point), f"{multiprocessing.current_process().name} {details}"
    if trap is None or not search(trap["where"], where):
        return False
    try:
        if trap["once"]:
            (FOLDER / point).unlink()
    except FileNotFoundError:
        return False  # Another process came first.
    before_acting()
    with (FOLDER / f"{point}.sprung").open("a") as file:
        file.write(json.dumps({"pid": os.getpid(), "where": where}) + "\n")
    match trap["action"]:
        case "kill":
            os.kill(os.getpid(), signal.SIGKILL)
        case "oom kill":
            with (FOLDER / "oom kills").open("ab") as file:
                file.write(b".")
            os.kill(os.getpid(), signal.SIGKILL)
        case "crash":
            signal.raise_signal(signal.SIGSEGV)  # In this thread, which stops here, as in a real fault.
        case "raise":
            raise ArithmeticError("inflicted by a trap")
        case "stop":
            # To this thread. If it went to the process, this thread could run on for a moment.
            signal.pthread_kill(threading.get_ident(), signal.SIGSTOP)
        case "hang":
            time.sleep(1e6)
        case "fail":
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        case "delete the folder":
            shutil.rmtree(details.parent)
        case ["work", seconds]:
            for _ in range(20 * seconds):
                sum(range(20_000))
                time.sleep(0.05)
    return True


def wrap(module, name):
    """Once `module` is imported, calls of `name` go to the decorated function, which gets the original."""

    def register(wrapper):
        if ONLY is None or wrapper.__name__.startswith(tuple(ONLY.split(","))):
            WRAPPERS[module].append((name, wrapper))
        return wrapper

    return register


class Finder:
    """Puts the wrappers into each module as it is imported."""

    @staticmethod
    def find_spec(name, path, target=None):
        if name not in WRAPPERS:
            return None
        spec = importlib.machinery.PathFinder.find_spec(name, path)
        spec.loader.exec_module = partial(load, spec.loader.exec_module)
        return spec


def load(exec_module, module):
    exec_module(module)
    for name, wrapper in WRAPPERS[module.__name__]:
        *owners, attribute = name.split(".")
        owner = reduce(getattr, owners, module)
        setattr(owner, attribute, bind(wrapper, getattr(owner, attribute)))


def bind(wrapper, original):
    return wraps(original)(lambda *args, **kwargs: wrapper(original, *args, **kwargs))


@wrap("bondchain.runtime.recorder", "oom_kill_count")
def oom_kills(count):
    """The kernel's count, and one more for each time that a trap has played its out-of-memory killer."""
    played = FOLDER / "oom kills"
    return count() + (played.stat().st_size if played.exists() else 0)


@wrap("bondchain.system.memory", "Budget.is_half_used")
def oom_victims_are_large(is_half_used, budget):
    return setting("small nodes") is None or is_half_used(budget)


@wrap("bondchain.protocol.node.gates", "GateQueue.next_task")
def gate_task_is_made(next_task, gates, *args):
    if task := next_task(gates, *args):
        MAKERS[task] = gates
    return task


@wrap("bondchain.runtime.tasks", "perform")
def gate(perform, task, disk):
    """The gates are computed, and their sites not yet handed on."""

    def has_moved(site):
        return site.clock > (gates._in_loop.get(site.index) or gates._in_tasks[site.index]).site.clock

    gates = MAKERS.pop(task, None)
    result = perform(task, disk)
    if gates is not None and (moved := list(filter(has_moved, result.sites))):
        reach("gate", " ".join(f"site={site.index}," for site in moved))
    return result


@wrap("bondchain.protocol.node.gates", "GateQueue.take")
def gate_is_not_hidden(take, gates):
    """That trap sees only the sites that a task returns, so no other thread may take them out first."""
    return [] if gates._threads_in_loop and (FOLDER / "gate").exists() else take(gates)


@wrap("bondchain.runtime.tasks", "perform")
def harm(perform, task, disk):
    """Any task that runs gates; and the one that takes site 6 of jobs.HARMFUL_JOB through its 30th gate."""
    if not (task.place and task.place.work == "gates") or not (
        hasattr(task, "loop") or hasattr(task, "program")
    ):
        return perform(task, disk)
    reach("task")
    advanced = perform(task, disk)
    program = task.loop._program if hasattr(task, "loop") else task.program
    if program.site_count == 13 and any(site.index == 6 and site.clock >= 30 for site in advanced.sites):
        reach("harmful gate")
    return advanced


@wrap("bondchain.protocol.node.gates", "TileLoop.advance")
def harm_is_seen(advance, loop, pace, spent, most_sites):
    """A task of jobs.HARMFUL_JOB returns site 6, so that the trap sees each of that site's gates."""
    sites = advance(loop, pace, spent, most_sites)
    if loop._program.site_count == 13:
        loop.call_back(range(6, 7))
        sites += loop.take(13)
    return sites


@wrap("bondchain.protocol.node.gates", "GateQueue.take")
def harm_is_not_hidden(take, gates):
    """Nor does another thread take those sites out first."""
    return [] if gates._program.site_count == 13 and gates._threads_in_loop else take(gates)


@wrap("bondchain.mps.gate", "raise_if_failed")
def late_tasks(raise_if_failed, *args):
    """`TileLoop.advance` calls this between its gates and taking their sites. Several ticks pass here."""
    if setting("late tasks") is not None and setting("gate"):
        time.sleep(0.2)
    raise_if_failed(*args)


@wrap("bondchain.protocol.node.sites", "NodeSites.adopt_plan")
def migration(adopt, node_sites):
    """The node has given up sites that rested with it, and they are not yet sent."""
    before = len(list(node_sites.tracked_sites()))
    adopt(node_sites)
    if len(list(node_sites.tracked_sites())) < before:
        reach("migration")


@wrap("bondchain.runtime.tasks", "perform")
def member(perform, task, disk):
    """A small member of a list is about to begin. `hold` takes its number for a layer."""
    if task.place and task.place.work == "member":
        while (hold := setting("hold")) and task.number >= hold["layer"]:
            time.sleep(0.05)
        reach("member", f"member={task.number},")
    return perform(task, disk)


@wrap("bondchain.runtime.members", "_WorkerProcess.send")
def worker(send, own_worker, *args):
    """A worker process crashes as it is given a member. It is confined, and so cannot read traps itself."""
    reach("worker", before_acting=partial(own_worker.child.process.send_signal, signal.SIGSEGV))
    return send(own_worker, *args)


@wrap("bondchain.reference.start", "read_sites")
def restart(read_sites, *args, **kwargs):
    reach("load")
    return read_sites(*args, **kwargs)


@wrap("bondchain.readout.reading", "Reader.run")
def readout(run, *args, **kwargs):
    outcome = run(*args, **kwargs)
    reach("readout")
    return outcome


@wrap("bondchain.runtime.disk", "FileSystem.create")
def full_disk(create, system, name):
    full = reach("full", f"{system.root}/{name}")
    return Path("/dev/full").open("w+b") if full else create(system, name)


def path_of(handle):
    return Path(f"/proc/self/fd/{handle}").readlink()


def fsync(original, handle):
    """A file that is caught here has only its first half on the disk."""

    def cut_in_half():
        if path.suffix == ".part":
            os.ftruncate(handle, os.fstat(handle).st_size // 2)

    path = path_of(handle)
    reach("fsync", path, cut_in_half)
    original(handle)


def slow_fsync(original, handle):
    slow = setting("slow disk")
    if slow and path_of(handle).is_relative_to(slow["root"]):
        time.sleep(slow["seconds"])
    original(handle)


@wrap("bondchain.runtime.store.etcd.store", "EtcdStore.commit")
@wrap("bondchain.runtime.store.sqlite", "SqliteStore.commit")
def commit(original, store, term, changes):
    """The details are the history's new lines."""
    lines = b" ".join(
        value for key, value in changes.items() if key.startswith("history/") and value
    ).decode()
    reach("before commit", lines)
    revision = original(store, term, changes)
    reach("after commit", lines)
    return revision


@wrap("bondchain.protocol.run.progress", "Progress.advance_horizon")
def hold(advance_horizon, progress, *args, **kwargs):
    before = progress.horizon
    advance_horizon(progress, *args, **kwargs)
    if held := setting("hold"):
        progress.horizon = max(before, min(progress.horizon, held["layer"]))


@wrap("bondchain.protocol.run.health", "HealthCheck.check")
def excuse_the_hold(check, health, plan, reports, progress, excused, load_wait):
    held = setting("hold")
    loaded = len(reports) == len(plan.participants) and all(report.loaded for report in reports.values())
    waits_for_the_test = bool(held and loaded and progress.slowest >= held["layer"])
    return check(health, plan, reports, progress, excused or waits_for_the_test, load_wait)


@wrap("bondchain.protocol.placement.balancer", "Balancer.useful_threads")
def use_every_node(*_):
    """The tests' circuits are too small to be worth spreading."""
    return 64


@wrap("bondchain.protocol.cluster.roster", "is_starved")
def use_starved_nodes(*_):
    """The machines share their cores with other tests, which must not decide where a run's sites lie."""
    return False


@wrap("bondchain.protocol.placement.balancer", "Balancer.propose")
def shuffle(propose, balancer, now_s, chain, workers, current, *rest):
    from bondchain.protocol.layout import Layout, Range
    from bondchain.protocol.placement.balancer import Move

    if setting("shuffle") is None:
        return propose(balancer, now_s, chain, workers, current, *rest)
    names, site_count = [worker.name for worker in workers], len(chain.layers)
    if current and current.by_node.keys() <= set(names) and now_s < getattr(balancer, "next_shuffle_s", 0):
        return None
    balancer.next_shuffle_s = now_s + 0.2
    owners = random.sample(names, random.randint(min(2, len(names)), len(names)))
    cuts = [0, *sorted(random.sample(range(1, site_count), len(owners) - 1)), site_count]
    swings = tuple(random.choice([0, 2, 3, 8]) for _ in owners[1:])
    return Move(Layout(tuple(map(Range, owners, cuts, cuts[1:])), swings), "drawn at random")


os.fsync = bind(slow_fsync, os.fsync)


@wrap("bondchain.protocol.run.chain", "Balancer.propose")
def drawn_swings(propose, *args):
    from msgspec.structs import replace

    if (move := propose(*args)) is None or not are_sizes_drawn():
        return move
    swings = tuple(random.choice([0, 2, 3, 8, 32]) for _ in move.layout.ranges[1:])
    return replace(move, layout=replace(move.layout, swings=swings))


@wrap("bondchain.protocol.node.gates", "GateQueue._pace")
def drawn_tiles(pace_of, gates, may_wait):
    pace = pace_of(gates, may_wait)
    if are_sizes_drawn():
        pace.shortest_tile_s, pace.longest_tile_s = sorted(random.choices([0, 1e-5, 1e-4, 0.01], k=2))
        pace.gather_s = random.choice([0, 1e-4, 0.01])
    return pace


@wrap("bondchain.protocol.run.run_ahead", "RunAhead.__init__")
@wrap("bondchain.protocol.node.saving", "Saver.__init__")
def large_sites_are_small(begin, *args, **kwargs):
    if (FOLDER / "large sites").exists():
        messages = sys.modules["bondchain.protocol.messages"]
        messages.ALWAYS_RETAINED_BYTES, messages.LARGEST_RETAINED_SHARE = 2**13, 0
        if saving := sys.modules.get("bondchain.protocol.node.saving"):
            saving.EARLY_COPY_BYTES = 0
    return begin(*args, **kwargs)


@wrap("bondchain.protocol.run.checkpoints", "Checkpoints._is_second_due")
def large_sites_count_second_checkpoints(is_second_due, *args):
    if is_due := is_second_due(*args):
        with (FOLDER / "second checkpoints").open("ab") as file:
            file.write(b".")
    return is_due


def are_small_gates_spread():
    return (FOLDER / "groups").exists()


@wrap("bondchain.protocol.run.controller", "usable_workers")
def groups_share_all_nodes(usable_workers, run, granted, state_bytes, roster):
    """A run that was granted only members could put its sites nowhere."""
    is_shared = are_small_gates_spread() and not roster.parties
    return usable_workers(run, roster.workers() if is_shared else granted, state_bytes, roster)


@wrap("bondchain.protocol.run.chain", "Balancer.propose")
def groups_have_few_owners(propose, balancer, now_s, chain, workers, current, checkpoint=None):
    from msgspec.structs import replace

    from bondchain.protocol.placement.balancer import Move

    groups = are_small_gates_spread() and setting("groups")
    if not (groups and (owners := [worker for worker in workers if worker.machine in groups["owners"]])):
        return propose(balancer, now_s, chain, workers, current, checkpoint)
    balancer.previous_layout = balancer.previous_layout and balancer.previous_layout.without_members()
    move = propose(balancer, now_s, chain, owners, current and current.without_members(), checkpoint)
    layout = move.layout if move else current
    members = sorted(worker.name for worker in workers if worker not in owners and balancer.may_spread)
    count = len(layout.ranges)
    ranges = (replace(each, members=tuple(members[at::count])) for at, each in enumerate(layout.ranges))
    layout = replace(layout, ranges=tuple(ranges))
    return Move(layout, move.reason if move else "set by a trap") if move or layout != current else None


@wrap("bondchain.protocol.node.gates", "GateQueue._needs_own_task")
def groups_need_tasks(needs_own_task, gates, tracked):
    is_wide = max(tracked.site.tensor.shape) > 32
    return needs_own_task(gates, tracked) or (is_wide and are_small_gates_spread())


@wrap("bondchain.protocol.node.spread_gates", "SpreadGates.add")
def groups_take_any_size(add, *args):
    if are_small_gates_spread():
        module = sys.modules["bondchain.protocol.node.spread_gates"]
        module.SHORTEST_SPREAD_S = module.SHORTEST_KEPT_SPREAD_S = module.LEAST_SPREAD_GAIN = 0.0
    return add(*args)


@wrap("bondchain.mps.spread.plan", "deal_parts")
def groups_are_dealt_at_random(deal_parts, *args):
    from dataclasses import replace

    parts, hands = deal_parts(*args), args[3]
    if not (parts and are_small_gates_spread()):
        return parts
    return [replace(part, node=random.choice(hands).node) for part in parts]


@wrap("bondchain.protocol.node.group", "GroupWork._hear")
def groups_are_heard(hear, group, sender, payload):
    reach("group", f"hears {type(payload).__name__}")
    return hear(group, sender, payload)


@wrap("bondchain.runtime.tasks", "perform")
def groups_take_steps(perform, task, disk):
    copy = {True: "second", False: "first"}.get(getattr(task, "is_second_copy", None))
    if copy:
        reach("group", f"writes a {copy} copy")
    result = perform(task, disk)
    if copy:
        reach("group", f"has written a {copy} copy")
    if hasattr(result, "made") and result.made.report:
        reach("group", f"has made {type(result.made.report).__name__}")
    return result


if not ONLY:
    os.fsync = bind(fsync, os.fsync)
sys.meta_path.insert(0, Finder)
