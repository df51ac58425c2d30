"""Backing a cluster's store up, and restoring it. Both go by keys: see runtime/store/backup.py.

A backup needs no stop. A restore founds a new store in the first coordinator's folder, and moves the old one
aside in each coordinator's. On fixed machines it is run on each of their hosts.
"""

from collections.abc import Iterator, Sequence
from contextlib import AbstractContextManager, ExitStack, closing, contextmanager, nullcontext, suppress
from functools import partial
from itertools import chain
from pathlib import Path
from typing import IO, NamedTuple

from bondchain.client import Client
from bondchain.config.cluster import Config, CoordinatorConfig
from bondchain.errors import BadInput, Unreachable
from bondchain.launch import one_host
from bondchain.launch.kinship import is_of_another_store, may_know_more
from bondchain.launch.this_host import (
    coordinators_here,
    has_had_jobs,
    is_listening,
    last_job_here,
    own_folder,
    store_marks,
)
from bondchain.protocol import migration
from bondchain.protocol.files import store_mark_folder
from bondchain.protocol.ledger import Changes, Ledger, id_in, run_key
from bondchain.protocol.names import job_of
from bondchain.runtime.store import folder as folders
from bondchain.runtime.store import sqlite
from bondchain.runtime.store.backup import (
    SALT_FILE,
    STORE_IS_BLANK,
    Backup,
    in_pages,
    new_backup_file,
    open_backup,
    write_backup,
)
from bondchain.runtime.store.etcd.founding import new_etcd_store
from bondchain.runtime.store.etcd.origin import OriginNote
from bondchain.runtime.store.etcd.start_rules import EtcdPhase
from bondchain.runtime.store.etcd.store import EtcdStore
from bondchain.runtime.store.etcd.survey import survey
from bondchain.runtime.store.restored import last_job_in, restoring_changes
from bondchain.runtime.store.store import Store, StoreError
from bondchain.runtime.store.writers import is_open
from bondchain.system import files

PATIENCE_S = 10.0  # With a coordinator that does not answer.


class RestoreOutcome(NamedTuple):
    set_aside: list[Path]  # The stores that were replaced.
    done: list[str]  # The coordinators whose folders are ready.
    first_job: int | None  # The number of its first job, if the new store was founded on this host.


def back_up(config: Config, path: Path, names: Sequence[str] = ()) -> Backup:
    """The file is read back and checked before it gets its name. Only the result's fields can be used.

    `names` are coordinators that are on this host, whatever their addresses say.
    """
    with new_backup_file(path) as file:
        try:
            if config.store == "etcd":
                _copy_etcd(config, file)
            else:
                _copy_sqlite(config, file, names)
        except StoreError as error:
            hint = "\n  To fix: see that most coordinators run, and that `store status` shows them serving."
            raise Unreachable(f"cannot back up the store: {error}{hint * (config.store == 'etcd')}") from None
        backup = Backup(file, "the copy that was just made")
        if not backup.key_count:
            raise BadInput("the store is empty, so there is nothing to back up.", "is its disk mounted?")
        if not last_job_in(backup.ledger_keys):
            _check_cluster_is_new(config)
        _check_may_replace(path, backup)
        return backup


def _check_cluster_is_new(config: Config) -> None:
    """Or else a store that has had no job only stands in for one whose disk is lost or late."""
    if has_had_jobs(config):
        raise BadInput(STORE_IS_BLANK)
    try:
        if any(map(is_listening, config.coordinators)):  # A coordinator knows more, and refuses likewise.
            with closing(_client(config)) as client:
                client.store_backup()
    except (BadInput, Unreachable) as error:
        if STORE_IS_BLANK in str(error):
            raise


def _check_may_replace(path: Path, backup: Backup) -> None:
    """If the coordinator's disk is lost and another store serves, the earlier backup is all that is left."""
    try:
        with open_backup(path) as earlier:
            pass  # Its head and its ledger stay in memory.
    except BadInput:
        return
    if is_of_another_store(earlier, backup):
        raise BadInput(f"{path} is the backup of another store, and is left as it is.", "name a new file.")
    if may_know_more(earlier, backup):
        raise BadInput(
            f"{path} may have work that this store lacks, as if that had been put back. It is left as it is.",
            "name a new file. If you miss that work, restore that backup.",
        )


def _copy_etcd(config: Config, file: IO[bytes]) -> None:
    with closing(EtcdStore(config, config.coordinators)) as store, store.snapshot() as snapshot:
        write_backup(file, snapshot, config.coordinators[0].data_dir)


def _copy_sqlite(config: Config, file: IO[bytes], names: Sequence[str]) -> None:
    folder = config.coordinators[0].data_dir
    folders.check_is_whole(folder)
    try:
        if not (why_not_here := _why_not_the_file(config, names)):
            sqlite.peek_snapshot(config.sqlite_path, lambda snapshot: write_backup(file, snapshot, folder))
            return
    except sqlite.StoreInUse as in_use:
        why_not_here = str(in_use)
    try:
        with closing(_client(config)) as client:
            file.truncate(file.seek(0))
            file.write(client.store_backup())
    except Unreachable as error:
        raise StoreError(f"{why_not_here}. Its coordinator was asked instead, but {error}") from None


def _why_not_the_file(config: Config, names: Sequence[str]) -> str:
    """Empty if the file at the store's path is the store. A coordinator that has moved leaves a dead one."""
    path, coordinator = config.sqlite_path, config.coordinators[0]
    if not path.exists():
        return f"there is no store at {path}"
    if own_folder(config) or is_open(path):
        return ""
    if not coordinators_here(config, names):
        return (
            f"{path} may be out of date, as {coordinator.name} has no address of this host "
            f"(if it is stopped and this is its host, add --name {coordinator.name})"
        )
    return f"{path} is not the store that {coordinator.name} has open" if is_listening(coordinator) else ""


def _client(config: Config) -> Client:
    return Client.as_operator(config, PATIENCE_S)


def kept_stopped(config: Config) -> AbstractContextManager[object]:
    """If the cluster has a folder of its own, hold that folder's lock, however the cluster was named."""
    folder = own_folder(config)
    return one_host.lock_for_repair(folder) if folder else nullcontext()


def restore(config: Config, backup: Backup, names: Sequence[str], keep_tokens: bool) -> RestoreOutcome:
    """For the coordinators that are named, or else for those on this host.

    Nothing is moved until the new store is whole. If this is interrupted afterwards, no coordinator starts
    until it has been repeated.
    """
    migration.version_of(backup.ledger_keys)  # It refuses the store of a later release.
    here, founder = coordinators_here(config, names), config.coordinators[0]
    if not here:
        raise BadInput(
            "no coordinator has an address of this host. Nothing was changed.",
            "run this on each coordinator's host. If this is one, say which with --name.",
        )
    with ExitStack() as stack, _as_messages():
        stack.enter_context(kept_stopped(config))
        for each in here:
            stack.enter_context(folders.lock_for_repair(each.data_dir))
        _check_is_stopped(config, here)
        replaced = _keys_of_replaced_store(config)
        origins = filter(None, (OriginNote(each.data_dir / "etcd").read() for each in here))
        last_job = max(last_job_in(replaced), last_job_here(config), *(each.last_job for each in origins))
        store_id = _check_is_of_this_cluster(config, backup, replaced, last_job)
        draft, first_job = None, None
        if founder in here:
            changes, first_job = restoring_changes(backup, last_job, store_id, keep_tokens)
            stack.callback(folders.drop_draft, founder.data_dir)
            _build(config, draft := folders.new_draft(founder.data_dir), backup, changes)
        jobs = sorted({job_of(id_in(key)) for key in backup.ledger_keys if key.startswith(run_key(""))})
        for each in here:
            folders.note_restored_jobs(each.data_dir, jobs)
        for each in here:
            folders.begin_swap(each.data_dir)
        set_aside = [folders.swap(each.data_dir, draft if each == founder else None) for each in here]
        for each in here:
            folders.end_swap(each.data_dir)
    return RestoreOutcome(list(filter(None, set_aside)), [each.name for each in here], first_job)


@contextmanager
def _as_messages() -> Iterator[None]:
    try:
        yield
    except (StoreError, OSError) as error:
        raise BadInput(
            f"the restore has failed, and lost nothing: {error}", "mend that, and repeat it."
        ) from None


def _check_is_stopped(config: Config, here: Sequence[CoordinatorConfig]) -> None:
    """A coordinator on another host may be up, as long as its member waits."""
    has_own_ports = not own_folder(config)  # Another program may take those of a cluster in a folder.
    running = [
        each.name
        for each in here
        if is_open(each.data_dir / config.sqlite_path.name) or (has_own_ports and is_listening(each))
    ]
    if config.store == "etcd":
        own = {each.name for each in here}
        reports = survey(config, config.coordinators)
        running += [each.name for each in reports if each.name in own or each.phase is not EtcdPhase.STOPPED]
    if running:
        raise BadInput(
            f"the store is running on {', '.join(dict.fromkeys(running))}. Nothing was changed.",
            "stop the nodes and then all coordinators first.",
        )


def _keys_of_replaced_store(config: Config) -> dict[str, bytes]:
    """Those of its ledger, if it is SQLite and can still be read."""
    with suppress(StoreError):
        return sqlite.peek(config.sqlite_path, Ledger.PREFIX)
    read = partial(sqlite.peek, config.sqlite_path)
    with suppress(StoreError):  # The damage may have spared these.
        return read(Ledger.CLUSTER_KEY) | read(Ledger.STORE_KEY)
    return {}


def _check_is_of_this_cluster(
    config: Config, backup: Backup, replaced: dict[str, bytes], last_job: int
) -> str:
    """As far as this host can tell. A store that has never had a job may be a blank one, and says nothing.

    Returns the cluster's id, if this host knows it.
    """
    known = store_marks(config)
    if not known and last_job_in(replaced):
        known = set(map(store_mark_folder, migration.possible_ids(replaced)))
    ids = migration.possible_ids(backup.ledger_keys)
    if store_id := next((each for each in ids if store_mark_folder(each) in known), ""):
        return store_id
    if ids and known:
        raise BadInput(
            "this is the backup of another cluster: the runs on this host belong to a different store. "
            "Nothing was changed.",
            "name a backup of this cluster, or restore this one where its own data folders are.",
        )
    if (last_job or has_had_jobs(config)) and not last_job_in(backup.ledger_keys):
        raise BadInput(
            "this is the backup of a blank store, and the cluster has had jobs. Nothing was changed.",
            "name a backup that has them.",
        )
    return ""


def _build(config: Config, draft: Path, backup: Backup, changes: Changes) -> None:
    """Make the new store in `draft`."""
    kept = ((key, value) for key, value in backup.entries() if key not in changes)
    added = ((key, value) for key, value in changes.items() if value is not None)
    with _new_store(config, draft) as store:
        term = store.lead("restore")
        assert term is not None
        for page in in_pages(chain(kept, added)):
            store.commit(term, page)
        if config.store == "sqlite":
            store.room()  # This takes its reserve, without which it could not start on a full disk.
    if backup.head.seed_salt:
        files.write_whole(draft / SALT_FILE, backup.head.seed_salt)


def _new_store(config: Config, draft: Path) -> AbstractContextManager[Store]:
    if config.store == "etcd":
        return new_etcd_store(config, draft)
    return closing(sqlite.SqliteStore(draft / config.sqlite_path.name, config.lease_s))
