"""The calls that have lately changed something, so that the repeat of one undoes none of the others.

A client that gets no answer tries again, often with another leader. Its first try may have been carried out,
and somebody may have acted on that. So each change is logged in its own commit, in a ring of the ledger's
notes. A ticket says how long the log was, and a repeat brings the ticket of its first try.
"""

import hashlib
from collections.abc import Iterable

from msgspec import Struct, msgpack

from bondchain.protocol.leader.commands import (
    Command,
    Subject,
    Submit,
    Ticket,
    subjects_and_rivals,
)
from bondchain.protocol.leader.repeats import Relation, compare
from bondchain.protocol.leader.shot_count import asked_counts
from bondchain.protocol.ledger import Changes, Ledger, note_key
from bondchain.schemas.refusals import Refused

KEPT_CALLS = 1000  # About 40 bytes each.
_PREFIX, _LENGTH = "call/", "call/count"


class _LoggedCall(Struct, array_like=True):
    call: bytes
    subjects: list[bytes]  # Digests, as the key of a job must not outlast its deletion.


def length(ledger: Ledger) -> int:
    """How many calls have ever been logged. Any thread may ask."""
    return int(ledger.notes.get(_LENGTH, b"0"))


def logged(command: Command, ticket: Ticket, changes: Changes, ledger: Ledger) -> Changes:
    """What to commit for a command that would make these changes. Raises Refused if it comes too late."""
    subjects, rivals = map(_digests, subjects_and_rivals(command, ledger))
    count, call = length(ledger), _digest(ticket.call)
    if (began := ticket.repeats_from) is not None:
        since = _calls_since(began, ledger)
        is_overtaken = any(each.call != call and set(rivals).intersection(each.subjects) for each in since)
        if isinstance(command, Submit):
            was_done = any(each.call == call for each in since)
            if is_overtaken and was_done and ledger.find(command.spec.owner, command.spec.key):
                return {}  # Its client still needs the job's id.
        elif len(since) != count - began:  # Only a submission has a good reason to outlast the log.
            is_overtaken = True
        if is_overtaken:
            raise Refused(
                "this call was not confirmed, and another has overtaken it since. So it was not tried again, "
                "though it may have taken effect before that one.\n"
                "  To fix: see how things stand now, and repeat it if you still want it."
            )
    entry = msgpack.encode(_LoggedCall(call, subjects))
    return changes | {note_key(_key(count)): entry, note_key(_LENGTH): b"%d" % (count + 1)}


def job_extended_since(command: Command, ticket: Ticket | None, ledger: Ledger) -> str | None:
    """If an earlier try of this submission took effect, and its job has been asked for more since.

    A new call with these settings would be refused for its key. A repeat only needs the job's id.
    """
    if not isinstance(command, Submit) or ticket is None or ticket.repeats_from is None:
        return None
    if not (name := ledger.find(command.spec.owner, command.spec.key)):
        return None
    stored = ledger.job(name).spec
    shots_now, shots_then = asked_counts(stored, command.spec)
    if not (shots_now > shots_then if shots_now else compare(command.spec, stored) is Relation.EXTENSION):
        return None
    calls = {each.call for each in _calls_since(ticket.repeats_from, ledger)}
    return name if _digest(ticket.call) in calls else None


def _calls_since(began: int, ledger: Ledger) -> list[_LoggedCall]:
    """As far as they are still kept."""
    count = length(ledger)
    raws = (ledger.notes.get(_key(number)) for number in range(max(began, count - KEPT_CALLS), count))
    return [msgpack.decode(raw, type=_LoggedCall) for raw in raws if raw]


def _key(number: int) -> str:
    return f"{_PREFIX}{number % KEPT_CALLS}"


def _digests(subjects: Iterable[Subject]) -> list[bytes]:
    return list(map(_digest, subjects))


def _digest(value: Subject | str) -> bytes:
    return hashlib.sha256(msgpack.encode(value)).digest()[:8]
