"""`store prune`: leftovers and strays go at an operator's word. See protocol/leader/tidying.py."""

import time
from collections.abc import Callable

from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.files import folder_of, is_sound, run_of, size_of
from bondchain.protocol.leader.commands import Paths, Prune, Ticket
from bondchain.protocol.leader.term import Term
from bondchain.protocol.names import job_number, job_of
from bondchain.runtime.coordinator import CoordinatorProcess
from bondchain.schemas.answers import Pruned, Pruning

WAIT_S = 15.0  # For the machines' lists, and again for the erasing. A client gives a call a minute.
POLL_S = 0.01


def prune(process: CoordinatorProcess, wanted: Pruning, ticket: Ticket | None) -> Pruned:
    """Let go of what is on the disks now. Nothing of the command lasts, so it never meets later files."""
    roster = process.roster
    _wait_until(process, lambda term: term.tidier.has_seen_all)
    with process.leading() as term:
        job = wanted.run and term.ledger.full_id(wanted.run, roster.strays.jobs_called(wanted.run))
        find_leftovers = term.tidier.made_up_for if wanted.only_made_up_for else term.tidier.leftovers
        found = find_leftovers(job), term.tidier.strays(job)
        leftovers, strays = map(term.tidier.prunable, found)
        chosen = {name: paths + strays[name] * wanted.strays for name, paths in leftovers.items()}
        leftover_bytes, stray_bytes = _size_bytes(roster, leftovers), _size_bytes(roster, strays)
        cluster = term.ledger.cluster
        known = {*cluster.workers, *cluster.marks} | {
            name for name, each in roster.machines.items() if not each.guest
        }
        unseen = [name for name in known if name not in chosen and cluster.machines.get(name) != "gone"]
    is_finished = True
    if not wanted.dry_run:
        if any(chosen.values()):
            process.ask(Prune(chosen, to_trash=not wanted.only_made_up_for), ticket)
        is_finished = _wait_until(process, lambda term: not term.tidier.is_erasing(job))
    kept = _all_of(*found) - _all_of(leftovers, strays)
    return Pruned(
        leftover_count=len(_all_of(leftovers)),
        leftover_bytes=leftover_bytes,
        strays=sorted(set(map(run_of, _all_of(strays))), key=_in_order),
        stray_bytes=stray_bytes,
        unseen_machines=sorted(unseen),
        is_finished=is_finished,
        kept_for=sorted({job_of(run_of(path)) for path in kept}, key=_in_order),
    )


def _all_of(*found: Paths) -> set[str]:
    return {path for each in found for paths in each.values() for path in paths}


def _in_order(run: str) -> tuple[int, str, str]:
    return job_number(run), job_of(run), run


def _wait_until(process: CoordinatorProcess, condition: Callable[[Term], bool]) -> bool:
    deadline_s = time.monotonic() + WAIT_S
    while time.monotonic() < deadline_s:
        with process.leading() as term:
            if condition(term):
                return True
        time.sleep(POLL_S)
    return False


def _size_bytes(roster: Roster, paths: Paths) -> int:
    """Of all copies together."""
    size_bytes = 0
    for machine, own in paths.items():
        files, chosen = roster.machines[machine].files, set(own)
        names = (name for run in set(map(run_of, own)) for name in files.of_run(run) if is_sound(name))
        size_bytes += sum(size_of(name) for name in names if name in chosen or folder_of(name) in chosen)
    return size_bytes
