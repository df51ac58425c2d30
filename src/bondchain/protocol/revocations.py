"""Revocations as a set of *facts* that only grows, so that any two copies of it merge by their union.

    token/DIGEST       this token is revoked, for good
    holder/DIGEST/TIME so is each token from before then whose user or id has this digest, in any store
    machine/NAME/ID    this machine was revoked. Each time has an id of its own
    undone/NAME/ID     `machine serve` has undone that one

A machine is shut out while one of its revocations is not undone. So it is let in again only by an operator
who knew of them all. That needs no order of events, which a store that goes back in time could not give.

The ledger has a note for each fact. runtime/revocations.py keeps them outside the store too.
"""

from collections.abc import Collection, Iterable, Mapping

from bondchain.protocol.files import is_formatted
from bondchain.protocol.ledger import Changes, Ledger, note_key
from bondchain.schemas.answers import digest_of

_NOTE_PREFIX = "revoked/"
_MACHINE, _UNDONE, _HOLDER = "machine", "undone", "holder"


def noted_facts(ledger: Ledger) -> set[str]:
    """Any thread may ask."""
    return {key.removeprefix(_NOTE_PREFIX) for key in ledger.notes.copy() if key.startswith(_NOTE_PREFIX)}


def known_facts(ledger: Ledger) -> set[str]:
    """With one for each machine that the ledger calls revoked without any, which all its backups agree on."""
    revoked, facts = ledger.cluster.revoked, noted_facts(ledger)
    return facts | {f"{_MACHINE}/{name}/0" for name in set(revoked) - machines_named(facts)}


def is_noted(fact: str, ledger: Ledger) -> bool:
    return _NOTE_PREFIX + fact in ledger.notes


def noting(facts: Iterable[str]) -> Changes:
    """The changes that put these facts into the ledger, and delete the tokens that they revoke."""
    changes: Changes = {}
    for fact in facts:
        changes[note_key(_NOTE_PREFIX + fact)] = b"revoked"
        if fact.startswith("token/"):
            changes[note_key(fact)] = None
    return changes


def revocation_of(machine: str, wall_s: float) -> str:
    return f"{_MACHINE}/{machine}/{wall_s:.6f}"


def revocation_of_holder(user_or_id: str, wall_s: float) -> str:
    """The name is not kept, since an operator may have given the token itself by mistake."""
    return f"{_HOLDER}/{digest_of(user_or_id)}/{wall_s:.6f}"


def holders_revoked(facts: Iterable[str]) -> dict[str, float]:
    """When each user or id was last revoked, by its digest."""
    parts = (each for each in map(_parts, facts) if each[0] == _HOLDER)
    return dict(sorted((digest, float(time)) for _, digest, time in parts))


def undoing(machine: str, facts: Collection[str]) -> list[str]:
    """The facts that let this machine in again."""
    return [f"{_UNDONE}/{name}/{each}" for name, each in sorted(_in_force(facts)) if name == machine]


def machines_named(facts: Iterable[str]) -> set[str]:
    return {name for kind, name, _ in map(_parts, facts) if kind in (_MACHINE, _UNDONE)}


def machines_shut_out(facts: Collection[str]) -> set[str]:
    return {name for name, _ in _in_force(facts)}


def awaited_machines(shown: Mapping[str, frozenset[str]], known: Mapping[str, str]) -> set[str]:
    """The machines that may know of a revocation which we do not. Empty once most have been heard.

    `shown` has every machine, with the marks of the folders that it has been heard from, and `known` has the
    ledger's marks. A disk may have moved to another machine. A new disk remembers nothing, so it only breaks
    a tie: otherwise a cluster of two would need the operator's key whenever a disk is replaced.
    """
    known_marks = set(known.values())
    formatted = {name for name, marks in shown.items() if is_formatted(marks)}
    heard = {name for name, marks in shown.items() if marks & known_marks} | formatted.difference(known)
    breaks_a_tie = bool(formatted - heard)
    return set() if 2 * len(heard) + breaks_a_tie > len(shown) else shown.keys() - heard


def _in_force(facts: Collection[str]) -> set[tuple[str, str]]:
    """The machine and the id of each revocation that is not undone."""

    def of_kind(wanted: str) -> set[tuple[str, str]]:
        return {(name, each) for kind, name, each in map(_parts, facts) if kind == wanted}

    return of_kind(_MACHINE) - of_kind(_UNDONE)


def _parts(fact: str) -> tuple[str, str, str]:
    kind, _, rest = fact.partition("/")
    name, _, identifier = rest.rpartition("/")
    return kind, name, identifier
