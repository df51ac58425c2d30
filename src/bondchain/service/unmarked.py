"""Kept states whose shards would pass for a saved state of another state.

A checkpoint's shards are *raw* if its program reorders qubits or turns bases. Nodes mark those, so that no
run starts from them. Earlier versions did not, and only the program tells that *unmarked* shards are raw.
So those are served only to a caller who asks for just that, and are refused if they come back as an upload.
"""

import zipfile
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import lru_cache, partial
from pathlib import Path
from typing import NamedTuple

from starlette.responses import Response

from bondchain.errors import BadInput
from bondchain.mps.program import Program
from bondchain.protocol.files import size_of
from bondchain.protocol.ledger import Ledger
from bondchain.reference.loop import own_arithmetic
from bondchain.runtime.coordinator import CoordinatorProcess
from bondchain.runtime.workshop import in_child
from bondchain.schemas.refusals import NotLeader, Refused
from bondchain.schemas.shards import content_name, content_of
from bondchain.service.assembling import Results, sources_of
from bondchain.service.http.large_answers import QueuedAnswer

REMEMBERED_STATES = 1024


class KeptState(NamedTuple):
    """The names of its files."""

    program: str
    shards: tuple[str, ...]  # The smallest first.

    @property
    def evidence(self) -> tuple[str, str]:
        """All shards of a checkpoint have the mark or none has, so one of them will do."""
        return self.program, self.shards[0]


class UnmarkedStates:
    def __init__(self, process: CoordinatorProcess) -> None:
        self._process, self._results = process, Results(process, partial(sources_of, process))
        self._is_unmarked = lru_cache(REMEMBERED_STATES)(self._ask_a_child)

    def unless_unmarked(self, ledger: Ledger, job: str, serve: Callable[[], Response]) -> Response:
        """What `serve` answers, or else a refusal."""
        if not (state := _doubtful_state(ledger, job, own_arithmetic())):
            return serve()

        def check_and_serve() -> Response:
            if self._is_unmarked(*state.evidence):
                raise Refused(
                    f"an earlier version kept the state of run {job}, with its qubits in another order or "
                    "basis. Its shards do not say so, and a run that started from them would be wrong.\n"
                    f"  To fix: `bondchain result {job} --save-state DIR`, with the cluster's version of "
                    "bondchain. To reorder and turn the sites yourself, ask with `unmarked=true`."
                )
            return serve()

        return QueuedAnswer(self._queue_for(state), check_and_serve)

    def check_upload(self, paths: Sequence[Path]) -> None:
        """Raise BadInput if these are the shards of such a state, of whichever owner. It blocks."""
        if not paths:
            return
        sizes, arithmetic = sorted(path.stat().st_size for path in paths), own_arithmetic()
        with self._process.leading() as term:
            done = (job for job in map(term.ledger.job, term.ledger.job_ids()) if job.phase == "done")
            ledger = term.ledger.excerpt(keeping := [job.id for job in done if job.spec.keep_state])
        for state in filter(None, (_doubtful_state(ledger, job, arithmetic) for job in keeping)):
            if list(map(size_of, state.shards)) != sizes or not _are_the_same(paths, state.shards):
                continue
            try:
                is_unmarked = self._queue_for(state).submit(self._is_unmarked, *state.evidence).result()
            except OSError as error:
                raise NotLeader(f"the start state cannot be checked now: {error}") from None
            if is_unmarked:
                raise BadInput(
                    "the qubits are in another order or basis: these are the shards of a checkpoint, as the "
                    "HTTP API serves them, and not of a saved state.",
                    "fetch the state with `bondchain result RUN --save-state DIR`, and give that folder.",
                )

    def _queue_for(self, state: KeptState) -> ThreadPoolExecutor:
        queue = self._process.workshop.queue_for(state.evidence, is_laborious=True)
        assert queue
        return queue

    def _ask_a_child(self, program: str, shard: str) -> bool:
        """The shard's holders may be off, so it is not fetched if the program clears it."""

        def ask(question: Callable[[Path], bool], name: str) -> bool:
            return self._results.work_on([name], lambda paths, _: in_child(question, paths[name]))

        return ask(has_raw_shards, program) and ask(lacks_the_mark, shard)


def has_raw_shards(program: Path) -> bool:
    with program.open("rb") as file:
        header = Program(file).header
    return bool(header.qubit_order or header.final_axes)


def lacks_the_mark(shard: Path) -> bool:
    with zipfile.ZipFile(shard) as archive:
        return "raw.npy" not in archive.NameToInfo


def _doubtful_state(ledger: Ledger, job: str, arithmetic: str) -> KeptState | None:
    """The arithmetic covers the code that writes shards, so a run that had ours has marked them."""
    run = ledger.main_run(job)
    if run.arithmetic == arithmetic or not (manifests := ledger.saved[run.id].manifests):
        return None
    shards = sorted((shard.file for shard in manifests[0].shards), key=size_of)
    return KeptState(ledger.job(job).input_names[0], tuple(shards))


def _are_the_same(paths: Sequence[Path], names: Sequence[str]) -> bool:
    def name_of(path: Path) -> str:
        with path.open("rb") as file:
            return content_name(file, ".npz", like=names[0])

    return set(map(name_of, paths)) == set(map(content_of, names))
