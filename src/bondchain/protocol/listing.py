"""The names of one machine's files, indexed so that no question about them takes longer as they pile up.

A keeper has one for its disk, and the leader has a copy of each keeper's.
"""

from collections.abc import Collection, Iterable

from bondchain.protocol.files import content_of, input_name, run_of, sharing_key


class Listing:
    def __init__(self, names: Iterable[str] = ()) -> None:
        self._by_run: dict[str, set[str]] = {}
        self._by_content: dict[str, list[str]] = {}
        for name in names:
            self.add(name)

    def __contains__(self, name: str) -> bool:
        return name in self._by_run.get(run_of(name), ())

    def add(self, name: str) -> None:
        names = self._by_run.setdefault(run_of(name), set())
        if name not in names:
            names.add(name)
            self._by_content.setdefault(sharing_key(name), []).append(name)

    def discard(self, name: str) -> None:
        if name not in self:
            return
        run, content = run_of(name), sharing_key(name)
        self._by_run[run].remove(name)
        self._by_content[content].remove(name)
        if not self._by_run[run]:
            del self._by_run[run]
        if not self._by_content[content]:
            del self._by_content[content]

    def runs(self) -> Collection[str]:
        return self._by_run.keys()

    def of_run(self, run: str) -> Collection[str]:
        return self._by_run.get(run, ())

    def has_content(self, name: str) -> bool:
        """Is there a file here, under any name, that holds the same bytes as `name`?"""
        return sharing_key(name) in self._by_content

    def name_for(self, name: str) -> str:
        """A file here with the same content as `name`: itself if possible, or else one of the same run."""
        likely = name, input_name(run_of(name), content_of(name))
        return next((each for each in likely if each in self), self._by_content[sharing_key(name)][0])
