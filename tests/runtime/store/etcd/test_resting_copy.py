"""Reading the database of a stopped member, held against what etcd itself gave."""

import random
from contextlib import closing
from pathlib import Path

from msgspec import msgpack

from bondchain.protocol.ledger import Changes, Ledger
from bondchain.protocol.messages import ProgressNote
from bondchain.runtime.store.etcd.resting_copy import RestingCopy
from tests.etcd_cluster import EtcdCluster, eventually, running_cluster


def heard(count: int, term: str = "term") -> ProgressNote:
    return ProgressNote(term, count)


def commit(cluster: EtcdCluster, count: int, changes: Changes) -> None:
    """Returns once the database of c0 has it."""
    progress = {Ledger.PROGRESS_KEY: msgpack.encode(("term", count))}
    with closing(cluster.store()) as store:
        eventually(lambda: (term := store.lead("writer")) and store.commit(term, changes | progress))

    def has_it() -> bool:
        copy = RestingCopy(cluster.disk("c0"))
        return copy.has_all([heard(count)]) and copy.read_keys(progress) == progress

    eventually(has_it)


def test_it_has_what_etcd_had_and_is_read_only_if_it_is_sound_and_as_new_as_the_nodes(tmp_path: Path) -> None:
    draw = random.Random(0)
    with running_cluster(tmp_path) as cluster:
        commit(cluster, 1, {f"timeline/{n}": draw.randbytes(draw.choice([0, 50, 9000])) for n in range(900)})
        cluster.back_up("c0")
        commit(cluster, 2, {"timeline/1": None, "timeline/2": b"as confirmed"})
        contents, disk = cluster.contents("c0"), cluster.disk("c0")
        cluster.kill(*cluster.names)

        copy = RestingCopy(disk)
        assert copy.has_all([heard(1), heard(2)])
        assert copy.read("timeline/") | copy.read(Ledger.PREFIX) == contents
        assert list(copy.read("timeline/1", limit=2)) == ["timeline/10", "timeline/100"]
        for notes in [], [heard(2), heard(3)], [heard(1, "another store's")]:
            assert not copy.has_all(notes)

        database = disk / "member/snap/db"
        database.write_bytes(database.read_bytes().replace(b"as confirmed", b"as conformed"))
        assert not RestingCopy(disk).has_all([heard(2)])
        cluster.spoil("c0", "old")
        assert not RestingCopy(disk).has_all([heard(2)])
        cluster.spoil("c0", "garbled")
        assert not RestingCopy(disk).has_all([heard(1)])
