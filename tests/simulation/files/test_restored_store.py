"""A store that is put back from a backup knows less than the disks do."""

import pytest

from tests.simulation.harness.scripted import scene
from tests.simulation.test_saving import switch_off, switch_on


@pytest.mark.xfail(reason="the points pass for abandoned ones", strict=True, raises=AssertionError)
def test_an_old_backup_of_the_store_deletes_no_point_that_was_confirmed_after_it(monkeypatch):
    with scene(machine_count=2) as cluster:
        cluster.submit(depth=200)
        cluster.until(lambda: cluster.saved and cluster.saved.manifests)
        backup = dict(cluster.store.keys)
        cluster.until(lambda: cluster.run.phase == "done")
        confirmed = {(each, name) for each, name in cluster.files("r1/points/") if each.volume.holds(name)}

        switch_off(cluster, cluster.machines)
        cluster.store.keys = backup
        for check in dir(cluster.observer):  # It knows of no store that goes back.
            if check.startswith("see_"):
                monkeypatch.setattr(cluster.observer, check, lambda *_: None)
        monkeypatch.setattr(cluster.store, "_on_commit", lambda *_: None)
        switch_on(cluster, cluster.machines)
        cluster.world.run_for(30)
        assert not [(each.name, name) for each, name in confirmed if not each.volume.holds(name)]
