"""The key of a job that 7a6028b3 has started from a kept state still finds it."""

import json
import os
import tarfile

import pytest

from tests.command import BONDCHAIN, empty_the_trash
from tests.etcd_cluster import eventually
from tests.release.clusters import OneHostCluster
from tests.release.make_old_clusters import DATA, unpack
from tests.release.make_staged_jobs import JOBS


def test_each_command_finds_its_job_and_no_other_does(tmp_path):
    with tarfile.open(DATA / "7a6028b3-stages.tar.xz") as archive:
        archive.extraction_filter = getattr(tarfile, "data_filter", None)
        archive.extractall(tmp_path)
    with (cluster := OneHostCluster(BONDCHAIN, tmp_path)):
        for job, command in JOBS.items():
            assert cluster.operate("submit", *command.split()).startswith(f"{job}-")
        other = JOBS["r1"].replace("first", "other --start-bits 100000")
        cluster.operate("result", cluster.operate("submit", *other.split()), "--wait")
        from_other = JOBS["r2"].replace("run:r1", "run:r3").split()
        assert "same key" in cluster.say("submit", *from_other, *cluster.as_operator, code=2)


def test_a_stage_that_follows_a_series_with_other_values_or_bars_is_another_job(tmp_path):
    unpack("7a6028b3-series", tmp_path)
    submit = "submit", "circuit.qasm", "--after", "r3.json", "--start-state", "run:r3", "--key"
    with (cluster := OneHostCluster(BONDCHAIN, tmp_path)):
        cluster.operate("result", "r3", "--out", "r3.json")
        assert cluster.operate(*submit, "new") == cluster.operate(*submit, "new")
        text = (tmp_path / "r3.json").read_text()
        for column in "observables", "error_bars":
            (edited := json.loads(text))["series"][column]["Z0"][1] = 0.25
            (tmp_path / "r3.json").write_text(json.dumps(edited))
            for key in "new", "after-ladder":
                assert "same key" in cluster.say(*submit, key, *cluster.as_operator, code=2)


@pytest.mark.parametrize("job", JOBS)
def test_one_that_a_restore_brings_back_deleted_is_refused_with_a_way_that_works(tmp_path, job):
    with tarfile.open(DATA / "7a6028b3-stages.tar.xz") as archive:
        archive.extraction_filter = getattr(tarfile, "data_filter", None)
        archive.extractall(tmp_path)
    submit = "submit", *JOBS[job].split()
    with (cluster := OneHostCluster(BONDCHAIN, tmp_path)):
        cluster.operate("store", "backup", "backup")
        cluster.operate("delete", job)
        eventually(lambda: not any(each.startswith(job) for _, own, _ in os.walk(tmp_path) for each in own))
    empty_the_trash(tmp_path)
    cluster.operate("store", "restore", "backup")
    with cluster:
        assert f"`bondchain delete {job}-" in cluster.say(*submit, *cluster.as_operator, code=2)
        cluster.operate("delete", job)
        cluster.operate("result", cluster.operate(*submit), "--wait")
