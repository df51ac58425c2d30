"""The upload of an extension counts as that of a new job does."""

import pytest

from bondchain.results.ladder import Ladder
from tests.etcd_cluster import eventually
from tests.service.clusters import bell, files_in, one_host, submission
from tests.stages import all_spins_along


def ladder(*caps):
    return submission(caps[-1], "key", ladder=Ladder(caps))


def test_a_later_leader_does_not_compile_a_confirmed_extension_again(tmp_path):
    """It would show, since the second leader may compile for no time at all."""
    with one_host(tmp_path / "cluster") as first:
        client = first.user("ada").client
        for asked in ladder(2, 4), ladder(2, 4, 8):
            client.wait(run := client.submit(bell(tmp_path), asked))
    with one_host(tmp_path / "cluster", compile_s=1e-9) as second:
        second.wait_for_files()
        assert second.user("ada").client.submit(bell(tmp_path), ladder(2, 4, 8)) == run


def test_an_extension_saves_the_start_state_that_its_job_has_lost(tmp_path):
    all_spins_along([1, 1], 2).save(state := tmp_path / "state")
    with one_host(tmp_path / "cluster") as cluster:
        client = cluster.user().client
        client.wait(run := client.submit(bell(tmp_path), ladder(2, 4), state))
        for path in files_in(cluster.folder / "machines", ".npz"):
            if path.parent.name == "input":
                path.write_bytes(bytes(path.stat().st_size))
        for _ in range(2):  # The first try may be what finds the damage.
            client.submit(bell(tmp_path), ladder(2, 4, 8), state)
            eventually(lambda: client.status(run).state == "done")
        result = client.result(run)
    assert result.max_bond == 8 and result.values == pytest.approx([1, 0])
