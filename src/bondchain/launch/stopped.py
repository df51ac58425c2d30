"""Reading a run's result or checkpoint from a folder whose cluster is not running. That changes nothing."""

from functools import partial
from pathlib import Path

from bondchain.errors import BadInput
from bondchain.launch import one_host
from bondchain.launch.inspection import named_or_newest, open_saved_file
from bondchain.reference.checkpoint import Checkpoint, save_checkpoint
from bondchain.results.result import Origin, Result
from bondchain.runtime.store.store import read_frames, read_ledger
from bondchain.schemas.refusals import Refused
from bondchain.schemas.status import why_unfinished
from bondchain.service.assembling import Assembly, check_has_result
from bondchain.service.checkpoints import newest_checkpoint


class StoppedFolder:
    """Its calls are those of a `Client`, and raise BadInput."""

    def __init__(self, folder: Path) -> None:
        self._folder, self._read = folder, partial(one_host.read_store, folder)
        self._ledger, self._open = read_ledger(self._read), partial(open_saved_file, folder)

    def result(self, run: str, partial: bool = False) -> Result:
        """With the run's name and timeline."""
        name = named_or_newest(self._folder, self._ledger, run) or run
        try:
            check_has_result(self._ledger, name, partial)
            found = Assembly(self._ledger, name).result(self._open)
        except Refused as refusal:
            raise BadInput(str(refusal)) from None
        frames = read_frames(self._read, self._ledger.main_run(name).id)
        job = self._ledger.job(name)
        return found.with_origin(
            Origin(job.spec.name, unfinished=why_unfinished(job.phase, job.reason)), frames
        )

    def save_checkpoint(self, run: str, folder: Path) -> Checkpoint:
        try:
            checkpoint = newest_checkpoint(
                self._ledger, named_or_newest(self._folder, self._ledger, run) or run
            )
        except Refused as refusal:
            raise BadInput(str(refusal)) from None
        save_checkpoint(folder, checkpoint, self._open)
        return checkpoint
