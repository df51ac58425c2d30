"""Counting the commits, which tells whether one copy of a store has all that another has.

It is used by runtime/store/etcd/origin.py and launch/kinship.py.
A copy that is put back counts through the same numbers again. So each count goes with the name of its term,
which is random, and a table says how far each earlier term had got.
"""

from msgspec import msgpack

from bondchain.protocol.ledger import Changes, Ledger, RecentTerms

REMEMBERED_TERMS = 256  # In the key that each term rewrites. Older ones are in keys that never change.


def next_count(ledger: Ledger, term_name: str) -> Changes:
    """What this term must add to its next commit."""
    last_term, count = ledger.progress
    changes: Changes = {Ledger.PROGRESS_KEY: msgpack.encode((term_name, count + 1))}
    if last_term != term_name:
        terms = ledger.recent_terms | {last_term: count}
        if len(terms) > REMEMBERED_TERMS:
            changes[f"{Ledger.OLD_TERMS_PREFIX}{count}"] = msgpack.encode(terms)
            terms = dict([*terms.items()][-((REMEMBERED_TERMS + 1) // 2) :])
        changes[Ledger.RECENT_TERMS_KEY] = msgpack.encode(RecentTerms(terms))
    return changes
