"""What a cluster of the campaign must bear besides its faults. Most profiles add to the plain load."""

from typing import NamedTuple

from tests.faults.jobs import Job


class Habits(NamedTuple):
    jobs: tuple[Job, ...]
    cancel_share: float  # Of their runs.
    longest_rest_s: float  # Between two runs.
    max_unsaved_s: float | None = None
    priority: int = 0
    at_once: int = 1  # How many runs they have under way.


class Profile(NamedTuple):
    newcomers: dict[str, Habits] = {}  # noqa: RUF012 - Further researchers.
    absent: tuple[str, ...] = ()  # Researchers of the plain load who take no part.
    routes_not_taken: tuple[str, ...] = ()  # Those of promises/runs.py that only the absent take.
    kept_run_count: int = 0  # Finished runs that the cluster has before the first fault.
    has_attacker: bool = False
    has_false_losses: bool = False  # The faults are those of harm/false_losses.py, and no others.
    has_groups: bool = False  # Small gates are spread, and the only faults are those of harm/members.py.
    has_large_sites: bool = False  # Small sites are saved as large ones are, two checkpoints at a time.
    is_soak: bool = False  # The grace period is the default, and the faults are those of soak.py.
    has_drawn_sizes: bool = True  # Traps draw the swings and the tiles, in place of the cluster's own choice.
    calm_s: float = 40.0  # For so long after the last fault, the load goes on and the leader must stay.
    cores: int = 2  # For one cluster with its load and its checker.
    # The limits of promises/status.py, which tests/promises.md states.
    resume_within_s: float = 30.0
    running_idle_s: float = 15.0
    must_see: tuple[str, ...] = ()  # Counts of the checker that show that the profile did its work.


PROFILES = {
    "plain": Profile(calm_s=0.0),
    # The load with which seed 72001 failed. It has no dynamic circuits.
    "unitary": Profile(absent=("gus", "hal"), routes_not_taken=("averaged over shots",), calm_s=0.0),
    # The plain load, with the swings and tiles that a user's cluster would have.
    "own-sizes": Profile(has_drawn_sizes=False, calm_s=0.0, must_see=("statuses with a swinging cut",)),
    "old": Profile(kept_run_count=3000, must_see=("results of old runs",)),
    # States of 250 MB in few sites, and of 310 MB in many. They are in single precision.
    "large": Profile(
        {"lars": Habits((Job("lab", 256, 22, 256), Job("lab", 1200, 24, 128)), 0.0, 0.0)},
        cores=4,
        must_see=("large checkpoints loaded whole",),
    ),
    # Beside the attacker, one user tries to crowd the others out with tiny runs that claim a huge bond cap.
    "hostile": Profile(
        {"max": Habits((Job("distinct", 24, 3, 2**14),), 0.2, 2.0, priority=1000, at_once=4)},
        has_attacker=True,
        must_see=("attacks answered rightly",),
    ),
    "false-losses": Profile(
        has_false_losses=True,
        calm_s=0.0,
        must_see=("files held through a false loss", "extensions that came to nothing"),
    ),
    "groups": Profile(
        {
            "lena": Habits((Job("fsim", 24, 200, 48), Job("parity", 24, 120, 64, every_layers=30)), 0.1, 0.0),
            "leo": Habits((Job("lab", 16, 120, 48), Job("heisenberg", 24, 120, 48)), 0.2, 2.0),
        },
        absent=("ada", "bo", "cy", "eve", "fay", "gus", "hal", "ivy"),
        routes_not_taken=("in turned bases", "traversed", "up a ladder", "averaged over shots"),
        has_groups=True,
        calm_s=0.0,
        must_see=("lent tasks",),
    ),
    # The same faults, under runs whose bonds a threshold sets, climbs, and series that are read from sites.
    "groups-readings": Profile(
        {
            "tess": Habits(
                (
                    Job("heisenberg", 24, 100, 96, every_layers=4, threshold=1e-7),
                    Job("lab", 16, 80, 48, every_layers=10, threshold=1e-6),
                ),
                0.1,
                0.0,
            ),
            "cleo": Habits(
                (
                    Job("fsim", 20, 30, 96, tolerance=0.01),
                    Job("parity", 24, 80, 64, every_layers=20, threshold=1e-7, exact_readout=True),
                ),
                0.1,
                2.0,
            ),
        },
        absent=("ada", "bo", "cy", "eve", "fay", "gus", "hal", "ivy"),
        routes_not_taken=("in turned bases", "averaged over shots"),
        has_groups=True,
        calm_s=0.0,
        must_see=("lent tasks",),
    ),
    "large-sites": Profile(has_large_sites=True, calm_s=0.0, must_see=("second checkpoints",)),
    # Thresholds, and series of 300 and 100 points, which are read inside the native loop and share files.
    "readings": Profile(
        {
            "tess": Habits(
                (
                    Job("ising", 40, 600, 64, every_layers=6, threshold=1e-7),
                    Job("heisenberg", 40, 600, 96, every_layers=60, threshold=1e-6, exact_readout=True),
                    Job("lab", 48, 300, 48, threshold=1e-5),
                ),
                0.1,
                1.0,
            ),
            "lou": Habits(
                (Job("ising", 32, 1200, 24, every_layers=4), Job("heisenberg", 64, 600, 32, every_layers=2)),
                0.1,
                1.0,
            ),
        },
        absent=("ada", "cy"),
        calm_s=0.0,
    ),
    # One run lasts for many faults, beside the short ones of three researchers.
    "soak": Profile(
        {"lon": Habits((Job("lab", 64, 12_000, 40, every_layers=200),), 0.0, 0.0)},
        absent=("ada", "bo", "cy", "eve", "gus", "ivy"),
        routes_not_taken=("by blocks", "in turned bases", "traversed"),
        is_soak=True,
        has_drawn_sizes=False,
        cores=4,
    ),
    "sweeps": Profile(
        {
            "sam": Habits(
                (Job("sweep", 12, 12, 16, points=300), Job("sweep", 24, 40, 24, points=40)), 0.1, 1.0
            )
        },
        must_see=("results over a sweep",),
    ),
}
