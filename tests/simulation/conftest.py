"""A scene must hold whatever its delays and names, as any change to the protocol draws those anew.

To try that, run it under other seeds than its usual 0:

    SCENE_SEEDS="$(seq 20)" pytest tests/simulation/test_saving.py
"""

import os

import pytest

SCENE_SEEDS = os.environ.get("SCENE_SEEDS", "").split()

if SCENE_SEEDS:

    @pytest.fixture(autouse=True, params=SCENE_SEEDS, ids="scene seed {}".format)
    def scene_seed(request, monkeypatch):
        monkeypatch.setattr("tests.simulation.harness.scripted.SEED", int(request.param))
