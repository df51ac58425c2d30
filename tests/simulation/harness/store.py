"""The store, as the class Store promises it: one lease, rising terms, commits fenced by their term."""


class Store:
    def __init__(self, world, lease_s, on_commit):
        self._world, self.lease_s, self._on_commit = world, lease_s, on_commit
        self.keys = {}
        self._notes = {}
        self.term = 0
        self.outages = 0
        self.flakiness = 0.0  # The share of calls that time out although there is a quorum.
        self._renewed_s = None  # None while the lease is free.
        self._last_commit = 0, 0

    def lead(self, held):
        """Renew the term that the caller holds, or take a lease that is free or has lapsed."""
        now_s = self._world.now_s
        if held != self.term or self._renewed_s is None:
            if self._renewed_s is not None and now_s - self._renewed_s < self.lease_s:
                return None
            self.term += 1
        self._renewed_s = now_s
        return self.term

    def resign(self, term):
        if term == self.term:
            self._renewed_s = None

    def exchange(self, name, note):
        """Post one coordinator's note, and return those of the others."""
        self._notes[name] = note
        return {other: each for other, each in self._notes.items() if other != name}

    def accepts(self, term, serial):
        return term == self.term and self._renewed_s is not None and (term, serial) > self._last_commit

    def commit(self, term, serial, changes):
        if not self.accepts(term, serial):
            self._world.tally["commits fenced off"] += 1
            return False
        self._last_commit = term, serial
        self.keys = {key: value for key, value in (self.keys | changes).items() if value is not None}
        self._on_commit(term, changes)
        return True
