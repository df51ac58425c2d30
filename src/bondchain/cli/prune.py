"""`store prune`. store.py adds it to the other commands of the store."""

import sys
from typing import Annotated

from typer import Option

from bondchain.cli.connect import AsJson, Connected, print_json
from bondchain.errors import Unreachable
from bondchain.schemas.answers import Pruned

MOST_NAMED_RUNS = 20


def prune(
    client: Connected,
    # This frees the room of the runs that the store does not know. It is off because they may be a newer
    # store's jobs, which only the trash would keep. Turn it on once no other store will be put back.
    # Journal: journal/saving/harmless-backups.md.
    strays: Annotated[
        bool, Option("--strays", help="Also prune the runs that the store does not know, with their results.")
    ] = False,
    dry_run: Annotated[bool, Option("--dry-run", help="Only say what would be pruned.")] = False,
    as_json: AsJson = False,
) -> None:
    """Move to the trash the checkpoints and readings that earlier leaders left, and this store does not need.

    If the store is a backup, they may be what the newer store needs.
    """
    pruned = client.prune(strays, dry_run)
    if as_json:
        print_json(pruned)
    else:
        print(*_lines(pruned, strays, dry_run), sep="\n")
    if pruned.unseen_machines:
        names = ", ".join(pruned.unseen_machines)
        print(f"note: the disks of {names} are out of sight. Prune again once they are back", file=sys.stderr)
    if not pruned.is_finished:
        raise Unreachable(
            "the machines are still pruning, or their disks fail. Prune again to see what is left"
        )


def _lines(pruned: Pruned, with_strays: bool, dry_run: bool) -> list[str]:
    moved = "would move {} to the trash" if dry_run else "moved {} to the trash"
    lines = [moved.format(_amount(pruned.leftover_count, "leftover", pruned.leftover_bytes))]
    if pruned.strays or with_strays:
        amount = _amount(len(pruned.strays), "stray run", pruned.stray_bytes)
        line = moved.format(amount) if with_strays else f"kept {amount}, which only --strays prunes"
        lines.append(f"{line}: {_name_some(pruned.strays)}" if pruned.strays else line)
    if pruned.kept_for:
        lines.append(f"kept the work that these jobs may yet adopt: {_name_some(pruned.kept_for)}")
    return lines


def _name_some(runs: list[str]) -> str:
    return ", ".join(runs[:MOST_NAMED_RUNS]) + ", ..." * (len(runs) > MOST_NAMED_RUNS)


def _amount(count: int, noun: str, size_bytes: int) -> str:
    return f"{count:,} {noun}{'s' * (count != 1)} ({size_bytes / 2**20:,.1f} MiB)"
