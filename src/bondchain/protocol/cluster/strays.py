"""The runs that some disk has files of, and that the store does not know: see unneeded.py."""

from bondchain.protocol.names import job_number, job_of, short_id

MOST_NAMED = 3


class Strays:
    """As far as this term has seen. A machine's word outlasts its silence, and a guest's does not count."""

    def __init__(self) -> None:
        self.holders: dict[str, set[str]] = {}  # The machines, by run.
        self._by_number: dict[int, tuple[str, ...]] = {}  # The API's threads read this without the lock.

    def add(self, run: str, machine: str) -> None:
        if run not in self.holders:
            self._by_number[job_number(run)] = (*self._by_number.get(job_number(run), ()), run)
        self.holders.setdefault(run, set()).add(machine)

    def discard(self, run: str, machine: str) -> None:
        if machine in self.holders.get(run, ()):
            self.holders[run].remove(machine)
            if not self.holders[run]:
                del self.holders[run]
                number = job_number(run)
                self._by_number[number] = tuple(each for each in self._by_number[number] if each != run)

    def jobs_called(self, short: str) -> list[str]:
        """The full ids of the strays' jobs that have this short id."""
        runs = self._by_number.get(job_number(short), ())
        return sorted({job_of(run) for run in runs if short_id(run) == short})

    def warning(self) -> str:
        """Empty if there are none."""
        if not (count := len(self.holders)):
            return ""
        named = ", ".join(run for run, _ in zip(self.holders, range(MOST_NAMED), strict=False))
        return (
            f"the disks hold {count:,} stray {'run' if count == 1 else 'runs'} that this store does not know "
            f"({named}{', ...' * (count > MOST_NAMED)}). If the store is a backup, the newer one can still "
            "be put back. Otherwise an operator may prune them with `bondchain store prune --strays`"
        )
