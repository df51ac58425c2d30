"""The limits that split work into pages, windows, batches or tiles, shrunk so that short chains meet them.

Each is named as its constant is, without the module, so moving a constant changes nothing here. Whoever
renames or deletes one does the same here, or the seeds fail at once. A new limit goes into DRAWN, or into
FIXED if it decides bits, and tests/simulation/test_limits.py then checks that the seeds reach the code behind
it.
"""

import sys
from contextlib import contextmanager
from functools import cache

# Every seed keeps each of these as it is, or takes one of the values. The draws come from the same stream as
# the faults, so adding, removing or reordering an entry would give every seed another story.
DRAWN_BY_ALL = {
    "SHORTEST_INTERVAL_S": [0.5, 2.0],
    "COMMIT_BYTES": [1],
    "TRANSFERS_PER_ORDER": [4],
    "HISTORY_LENGTH": [20],
    "READING_BYTES_PER_CORE": [0],
    "TURN_S": [2.0, 5.0],
    "GATHER_S": [0.1],
    "SHARD_BYTES": [300],
}

# The same for the seeds with small limits. The number names the entry's own stream of chance, so entries may
# come, go and be renamed without changing what the others draw.
DRAWN = {
    # A node's sites.
    10: ("SITES_AT_ONCE", [2, 3]),  # No fewer, since the two sites of a wide gate leave the loop together.
    11: ("MOST_CALLED_BACK", [1, 2]),
    12: ("SITE_BATCH_BYTES", [1, 300]),
    13: ("NARROW_SITES", [0, 2]),
    14: ("PAGE_SITES", [1, 2, 3]),
    15: ("LEAST_SITES_TO_SWING", [1, 2]),
    16: ("CACHED_PAGES", [1, 3]),
    # A node's files.
    30: ("PAGE_FILES", [1, 2, 5]),
    31: ("PARALLEL_TRANSFERS", [1, 2]),
    32: ("SCRUB_BATCH_FILES", [1, 2]),
    33: ("SCRUB_BATCH_BYTES", [1, 1000]),
    # Readings.
    50: ("SHORT_WALK_SITES", [0, 2, 4]),
    51: ("LONG_WALKS_BYTES", [1, 500]),
    52: ("MOST_BOND_SQUARES", [1, 12, 40]),
    # The leader.
    70: ("OPENING_AT_ONCE", [1]),
    71: ("HEAD_OF_LINE", [1]),
    72: ("CLOSE_AFTER_S", [0.3, 1.0]),
    73: ("SMALL_FILE_BYTES", [0, 400]),
    74: ("REPAIRS_AT_ONCE", [1]),
    75: ("REPAIRS_PER_RUN", [1, 2]),
    76: ("FILES_PER_TICK", [1, 4]),
    77: ("HISTORY_BLOCK_BYTES", [100, 400]),
    78: ("COLUMNS", [2, 3]),
    79: ("FRAMES", [3, 6]),
    80: ("POINTS_PER_BLOCK", [1, 2]),
}

# Each seed with lists takes one value of each. A simulated member costs about 2 ms by the model.
OF_BATCHES = {
    "SHORTEST_BATCH_S": [1e-9, 0.005, 0.05],
    "LONGEST_BATCH_S": [1e-9, 0.005, 0.02],
    "BATCHES_PER_NODE": [1, 2, 3],
    "MOST_BATCHES": [8, 1024, 1024],
    "LARGE_MEMBERS_AT_ONCE": [1, 2, 32],
}

# These decide the bits of a result or of a program, so all seeds with small limits have the same values, and
# so have their references.
FIXED = {
    "LONG_PAGE_STEPS": 4,
    "CENSUS_CELLS": 32,
    "SPEED_BANDS": 3,
    "OPEN_STRINGS_PER_WALK": 2,
    "AMPLITUDES_PER_WALK": 2,
    "MOST_SAMPLE_WALKS": 2,
}

# With these, strings of any length are read locally, in many steps, and spectra by blocks. Some decide bits.
SMALL_READINGS = {
    "LOCAL_SPAN": float("inf"),
    "MOST_PAIR_ENTRIES": 64,
    "MOST_ALONE_ENTRIES": 256,
    "LONG_SERIES_POINTS": 1,
    "SMALLEST_SECTORS": 1,
}

# Seeds take these in turn, as the most sites in one step of a reading.
WINDOW_SITES = (1, 64, 2, 3, 1, 5, 64, 2, 1, 4, 64)

SIMULATED_PACKAGES = (
    "bondchain.protocol.",
    "bondchain.mps.",
    "bondchain.readout.",
    "bondchain.results.policies",
)
# Simulated disks have few files. With these, a survey of one takes many ticks, and its files take turns.
OF_EVACUATIONS = {"SURVEYED_PER_TICK": (7, 30, 1500), "EVACUATED_AT_ONCE": (4, 16, 128)}


def draw_small_limits(world):
    drawn = {}
    for stream, (name, values) in DRAWN.items():
        random = world.separate_stream(f"limit {stream}")
        if random.random() < 0.5:
            drawn[name] = random.choice(values)
    return FIXED | drawn


@contextmanager
def constants_set_to(values):
    """Give each named constant its value, in the module that defines it and in those that import it."""
    changes = [(module, name, getattr(module, name)) for name in values for module in _modules_with(name)]
    for module, name, _ in changes:
        setattr(module, name, values[name])
    try:
        yield
    finally:
        for module, name, original in changes:
            setattr(module, name, original)


def value_of(name):
    return getattr(_modules_with(name)[0], name)


@cache
def _modules_with(name):
    simulated = [module for path, module in sys.modules.items() if path.startswith(SIMULATED_PACKAGES)]
    modules = [module for module in simulated if name in vars(module)]
    assert modules, f"the constant {name} is gone: rename or remove it in {__file__}"
    is_one_constant = all(getattr(module, name) == getattr(modules[0], name) for module in modules)
    assert is_one_constant, f"{name} means different things in {[module.__name__ for module in modules]}"
    return modules
