"""The calls with which an operator's commands read the store, where they cannot open it themselves."""

import tempfile
from contextlib import ExitStack
from typing import Annotated

from msgspec import Meta
from starlette.responses import Response

from bondchain.protocol.ledger import Ledger
from bondchain.runtime.coordinator import CoordinatorProcess
from bondchain.runtime.store.backup import STORE_IS_BLANK, write_backup
from bondchain.runtime.store.restored import last_job_in
from bondchain.schemas.answers import Caller
from bondchain.schemas.refusals import Refused
from bondchain.service.http.large_answers import AnswerInFile
from bondchain.service.http.routing import Api
from bondchain.service.queries import BYTES

Prefix = Annotated[str, Meta(pattern=r"^[!-~]*$", max_length=256)]


def add_store(api: Api, process: CoordinatorProcess) -> None:
    @api.endpoint("GET", "/store/keys", operator_only=True, large=True)
    def store_keys(caller: Caller, prefix: Prefix = "") -> dict[str, bytes]:
        """The store's keys that begin with `prefix`. Their format may change with any release."""
        return process.store.read(prefix)

    @api.endpoint("GET", "/store/backup", operator_only=True, large=True, media_type=BYTES)
    def store_backup(caller: Caller) -> Response:
        """A backup of the store, as `bondchain store restore` takes it."""
        if not last_job_in(process.store.read(Ledger.CLUSTER_KEY)) and process.has_cluster_had_jobs:
            raise Refused(STORE_IS_BLANK)
        with ExitStack() as stack:
            file = stack.enter_context(tempfile.TemporaryFile())
            with process.store.snapshot() as snapshot:
                write_backup(file, snapshot, process.config.coordinators[0].data_dir)
            stack.pop_all()
        return AnswerInFile(file, BYTES)
