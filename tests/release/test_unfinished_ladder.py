"""A ladder that commit b0c0a14 left half done. make_unfinished_ladder.py says what its folder holds."""

import json
import tarfile

import numpy as np

from tests.command import bondchain
from tests.open_bugs.circuit_files import exact_z
from tests.release.make_old_clusters import DATA


def test_its_bars_count_what_was_lost_before_the_upgrade(tmp_path):
    with tarfile.open(DATA / "b0c0a14-ladder.tar.xz") as archive:
        archive.extraction_filter = getattr(tarfile, "data_filter", None)
        archive.extractall(tmp_path)
    settings = "--cutoff", 1e-10, "--max-bond", "64,128", "--nodes", 2, "--new-arithmetic"
    bondchain("run", "circuit.qasm", *settings, "--dir", "ladder", "--out", "out", cwd=tmp_path, check=True)
    result = json.loads((tmp_path / "out").read_text())
    errors = np.abs(np.subtract(list(result["observables"].values()), exact_z(tmp_path / "head.qasm")))
    assert errors.max() > 1e-9 and np.all(errors < list(result["error_bars"].values()))
