"""How much of the store one researcher's histories and lists of files may take. A full store stops everybody.

Beyond a first limit the service refuses their submissions (service/submitting.py). Runs that were confirmed
before go on growing, so beyond a second limit those get no nodes, until their owner has deleted some.
A few researchers at those limits would fill the store, so both shrink once it is *crowded*.
Nothing is ever deleted to make room.
"""

import msgspec

from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.drafts import FILE_BYTES
from bondchain.protocol.effects import StoreRoom
from bondchain.protocol.ledger import Ledger
from bondchain.schemas.answers import Token

STORED_BYTES_PER_USER = 2**31  # etcd refuses everybody's submissions from 6.5 GiB on.
PAUSE_FROM_BYTES = 3 * 2**30
CROWDED_BYTES_PER_USER = 12 * 2**20  # Forty researchers fit in the half GiB that is then left.
COUNT_EVERY_S = 10.0
OPERATOR_NAME = "operator"  # No researcher may have it, and no quota holds for it.


def stored_bytes(ledger: Ledger, owner: str) -> int:
    """An estimate."""
    usage = ledger.usage.get(owner)
    return usage.history_bytes + FILE_BYTES * usage.file_count if usage else 0


def why_over_quota(size_bytes: int, limit_bytes: int, room: StoreRoom) -> str:
    """Empty if it is not."""
    if size_bytes < (CROWDED_BYTES_PER_USER if room.is_crowded else limit_bytes):
        return ""
    if room.is_crowded:
        return (
            f"your runs' histories and lists of readings take {size_bytes / 2**20:,.0f} MiB of the "
            f"coordinators' store. It is nearly full, so the limit is {CROWDED_BYTES_PER_USER >> 20} MiB.\n"
            "  To fix: `bondchain delete` some long runs, or ask the operator to have room made."
        )
    return (
        f"your runs' histories and lists of readings take {size_bytes / 2**30:.3g} GiB of the "
        f"coordinators' store, and the limit is {limit_bytes / 2**30:.3g} GiB.\n"
        "  To fix: `bondchain delete` some long runs. Fewer checkpoints make shorter histories."
    )


class StoreQuota:
    """One for each term. It leaves its reasons in the roster, where status finds them."""

    def __init__(self, ledger: Ledger, roster: Roster) -> None:
        self._ledger, self._roster = ledger, roster
        self._counted_s: dict[str, float] = {}  # By owner.
        roster.over_quota.clear()

    def pauses(self, owner: str) -> bool:
        now_s, reasons = self._roster.clock.now_s, self._roster.over_quota
        is_due = owner not in self._counted_s or now_s - self._counted_s[owner] >= COUNT_EVERY_S
        if is_due and owner != OPERATOR_NAME:
            self._counted_s[owner] = now_s
            reasons.pop(owner, None)
            why = why_over_quota(stored_bytes(self._ledger, owner), PAUSE_FROM_BYTES, self._roster.store_room)
            if why and not _has_an_operators_token(self._ledger, owner):
                reasons[owner] = why
        return owner in reasons


def _has_an_operators_token(ledger: Ledger, user: str) -> bool:
    notes = (raw for name, raw in ledger.notes.items() if name.startswith("token/"))
    tokens = (msgspec.json.decode(raw, type=Token) for raw in notes)
    return any(token.operator and token.user == user for token in tokens)
