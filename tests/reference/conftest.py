from tests.mps.conftest import oracles_on_one_thread  # noqa: F401
