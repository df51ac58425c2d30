"""Where a status offers `machine gone`, it says what that discards, and is right."""

from datetime import timedelta

import pytest

from bondchain.protocol.leader.commands import Declare, Retune
from bondchain.protocol.leader.status import Hearsay, job_status
from bondchain.protocol.ledger import files_of
from tests.simulation.files.test_absent_disks import command
from tests.simulation.files.test_adoption import short_days_and_turns, swaps  # noqa: F401
from tests.simulation.files.test_recomputing import take_away


def offers(told, stale=None):
    core = told.cluster.leader().core
    status = job_status(core.term.ledger, told.id, core.roster, core.term.controllers, stale)
    return [text for text in (status.reason, *status.warnings) if "machine gone" in text]


def lose(told, *parts):
    """Returns all that the status then says after it has offered the command."""
    for part in parts:
        take_away(told.cluster, part)
    told.cluster.world.run_for(15)
    [cost] = {text.rpartition(". That ")[2] for text in offers(told)}
    return cost


def say_gone(told, files):
    for machine in sorted({each for file in files for each in told.cluster.saved.copies[file]}):
        command(told.cluster, Declare(machine, "gone"))
    told.cluster.until(lambda: told.cluster.saved.copies.keys().isdisjoint(files))


@pytest.mark.parametrize("lost_count", [1, 2])
def test_status_names_the_gate_that_the_run_then_goes_back_to_and_the_time_that_is_lost(lost_count):
    with swaps() as told:
        told.save_more(4)
        told.suspend()
        newest, older = manifests = told.cluster.saved.manifests
        gate, computed_s = (older.gate_index, older.computed_s) if lost_count == 1 else (0, 0)
        cost = lose(told, *(files := files_of(manifests[:lost_count])))
        lost_time = timedelta(seconds=round(newest.computed_s - computed_s))
        assert cost.endswith(
            f"it goes back from gate {newest.gate_index:,} to gate {gate:,} ({lost_time} of computing)"
        )
        say_gone(told, files)
        assert [each.gate_index for each in told.cluster.saved.manifests] == ([gate] if gate else [])


def test_the_reason_of_a_paused_run_says_it_too_and_only_the_leader_gives_figures():
    with swaps() as told:
        told.save_more(2)
        told.suspend()
        lose(told, "/checkpoint-")
        command(told.cluster, Retune(told.id, held=False))
        told.cluster.world.run_for(15)
        reason, *_ = offers(told)
        assert reason.startswith("sites ") and "to gate 0 (" in reason
        stale = offers(told, Hearsay("another leads", is_led=True))
        assert stale and all(text.endswith("the leader gives says how much") for text in stale)


def test_an_older_checkpoint_costs_nothing():
    with swaps() as told:
        told.save_more(3)
        told.suspend()
        assert lose(told, *files_of(told.cluster.saved.manifests[1:])).startswith("discards no work of this")


def test_status_counts_the_readings_that_a_finished_series_then_makes_again():
    with swaps("a series") as told:
        told.finish()
        points, gates = told.cluster.saved.point_files, told.cluster.run.final_gate_count
        cost = lose(told, points[3])
        assert f"from gate {gates:,} to gate 0 (" in cost and "(0:00:00" not in cost
        assert cost.endswith(f"loses {len(points) - 3} of its {len(points)} saved readings")
        say_gone(told, [points[3]])
        assert told.cluster.saved.point_files == points[:3]


@pytest.mark.parametrize(
    ("job", "part", "words"),
    [
        ("a plain run", "/checkpoint-", "and loses its kept state"),
        ("a plain run", "/input/", "it loses its circuit"),
        ("a list", "/points/", "it loses the results of 6 members"),
        ("a ladder", "/points/", "saved readings; its run r1_"),
    ],
)
def test_status_names_what_a_finished_job_loses(job, part, words):
    with swaps(job, keep_state=job == "a plain run") as told:
        told.finish()
        assert words in lose(told, part)
