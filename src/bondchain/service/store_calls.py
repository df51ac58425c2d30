"""The calls with which an operator's commands read the store, where they cannot open it themselves."""

from typing import Annotated

from msgspec import Meta

from bondchain.runtime.coordinator import CoordinatorProcess
from bondchain.schemas.answers import Caller
from bondchain.service.http.routing import Api

Prefix = Annotated[str, Meta(pattern=r"^[!-~]*$", max_length=256)]


def add_store(api: Api, process: CoordinatorProcess) -> None:
    @api.endpoint("GET", "/store/keys", operator_only=True, large=True)
    def store_keys(caller: Caller, prefix: Prefix = "") -> dict[str, bytes]:
        """The store's keys that begin with `prefix`. Their format may change with any release."""
        return process.store.read(prefix)
