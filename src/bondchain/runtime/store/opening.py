"""Opening whichever kind of store a cluster's file names."""

from bondchain.config.cluster import Config
from bondchain.runtime.store.sqlite import SqliteStore
from bondchain.runtime.store.store import Store


def open_store(config: Config, coordinator_name: str | None = None) -> Store:
    """The cluster's store, as seen from one coordinator, or with no name from a command that only reads."""
    if config.store == "sqlite":
        return SqliteStore(config.sqlite_path, config.lease_s)

    from bondchain.runtime.store.etcd.store import EtcdStore  # Here, so that one host does not load httpx.

    return EtcdStore(config, sorted(config.coordinators, key=lambda each: each.name != coordinator_name))
