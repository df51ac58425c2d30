"""The latest term that nodes have obeyed. A leader stands back if that is later than its own.

Within one store, a single node's word is enough. But the terms of a store that was restored later are all
higher, and an operator may undo that restore by hand. A machine that slept through the undoing then ignores
every leader until it is restarted, and must not stop the others. So such terms count only while at least half
of the machines have obeyed them, as all have if we are the leader that has slept through a restore.
"""

from statistics import median_high

from bondchain.protocol.messages import Identity
from bondchain.protocol.restoration import restore_of


class ObeyedTerms:
    def __init__(self) -> None:
        self.highest = 0  # The API's threads read this without the lock.
        self._own_restore = 0
        self._highest_by_restore: dict[int, int] = {}
        self._restores: dict[str, dict[str, int]] = {}  # By machine and node. A guest's word does not count.

    def note_own(self, term: int) -> None:
        """Any term of the coordinator's own store."""
        if restore_of(term) > self._own_restore:
            self._own_restore = restore_of(term)
            self._find_highest()

    def hear(self, node: Identity, term: int) -> None:
        restore = restore_of(term)
        if is_news := term > self._highest_by_restore.get(restore, 0):
            self._highest_by_restore[restore] = term
        if not node.guest:
            of_machine = self._restores.setdefault(node.machine, {})
            is_news |= of_machine.get(node.name) != restore
            of_machine[node.name] = restore
        if is_news:
            self._find_highest()

    def _find_highest(self) -> None:
        usual = median_high([max(each.values()) for each in self._restores.values()] or [0])
        last, found = max(usual, self._own_restore), self._highest_by_restore.items()
        self.highest = max((term for restore, term in found if restore <= last), default=0)
