"""Status names the phase, and its time left is honest."""

from itertools import groupby
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from bondchain.mps.cost import gate_cost_s
from bondchain.mps.site import Site, zero_site
from bondchain.protocol.messages import RunReport
from bondchain.protocol.node.share import SiteTable
from bondchain.protocol.run.progress import Progress, TimeLeft
from tests.simulation.harness.scripted import scene


def test_a_run_passes_through_its_phases_in_order():
    with scene() as cluster:
        cluster.submit(qubit_count=24, keep_state=True)
        cluster.until(lambda: cluster.run and cluster.run.plan)
        statuses = []
        cluster.until(lambda: statuses.append(cluster.status()) or statuses[-1].state == "done")
    phases = [phase for phase, _ in groupby(status.phase for status in statuses)]
    assert [phase for phase in phases if phase != "saving"] == ["loading", "gates", "reading", None]
    assert all(0 <= status.phase_done <= 1 for status in statuses)


def steps_of_brickwork(site_count):
    return np.array([500, *[1000] * (site_count - 2), 500])


def paced(bonds_at_second, steps_a_second, seconds):
    """A chain of 20 sites with 1,000 steps each, watched once a second."""
    progress = Progress(20, 0, (), 0.0)
    progress.was_reported[:] = True
    time_left = TimeLeft(steps_of_brickwork(20), progress, max_bond=256)
    for second in range(seconds):
        progress.bonds[1:-1] = bonds_at_second(second)
        progress.clocks += steps_a_second(second)
        progress.computed_s = float(second)
        time_left.observe()
    return time_left.stage()


@pytest.mark.parametrize("steps", [400, 1000])
def test_a_run_that_waits_for_readings_of_its_series_shows_how_far_they_are(steps):
    """The gates stand, at the horizon or the end. Two of six readings are done, and each takes 10 s."""
    progress, shown = Progress(20, 0, (), 0.0), []
    time_left = TimeLeft(counts := steps_of_brickwork(20), progress, max_bond=16)
    rows = np.array([[site, counts[site] * steps // 1000, steps, steps, 1] for site in range(20)])
    for second in range(40):
        report = RunReport("r1", 1, 1, rows, np.tile([0, 0, 1, 1.0], (20, 1)), reading_done=2 + second / 10)
        progress.absorb({"n0": report})
        progress.computed_s = float(second)
        time_left.observe(due_count=6)
        shown.append(time_left.stage())
    assert {stage.phase for stage in shown[3:]} == {"reading"}
    assert [stage.done for stage in shown[3:]] == pytest.approx(np.arange(3, 40) / 40)
    assert steps < 1000 or shown[20].left_s == pytest.approx(20)


def test_cheap_gates_that_are_behind_it_do_not_flatter_the_time_left():
    stage = paced(lambda second: 2 if second < 5 else 256, lambda second: 100 if second < 5 else 1, 25)
    assert stage.left_s == pytest.approx(480, rel=0.25)  # By the count of gates it would be 27.


def test_the_time_left_counts_the_growth_that_is_to_come():
    """The bonds double every 50 steps. A step takes as long as it should, which is 1 s at the cap."""
    progress, bonds = Progress(200, 0, (), 0.0), np.minimum(2 ** (np.arange(1000) / 50), 256).round()
    time_left, times_s = TimeLeft(steps_of_brickwork(200), progress, 256), gate_cost_s(bonds, bonds) * 25
    progress.was_reported[:] = True
    for step in range(350):
        progress.bonds[1:-1], progress.clocks[:] = bonds[step], step + 1
        progress.computed_s += times_s[step]
        time_left.observe()
    # With the bonds as they are, it would be a seventh of that.
    assert time_left.stage().left_s == pytest.approx(times_s[350:].sum(), rel=0.3)


@pytest.mark.parametrize("late_sites", [range(0), range(9, 11), range(10, 20)])
def test_the_gates_from_before_a_restart_do_not_pass_for_speed(late_sites):
    """Each site goes on from step 400 at 10 steps a second. The first reports lack some sites."""
    progress = Progress(20, 400, (), 0.0)
    time_left = TimeLeft(steps := steps_of_brickwork(20), progress, max_bond=16)
    for second in range(5):
        sites = [site for site in range(20) if second or site not in late_sites]
        layer = 400 + 10 * second
        rows = [[site, layer * steps[site] // 1000, layer, layer, min(16, 2**site)] for site in sites]
        progress.absorb(
            {"n0": RunReport("r1", 2, 1, np.array(rows), np.tile([0, 0, 1, 1.0], (len(rows), 1)))}
        )
        progress.computed_s = float(second)
        time_left.observe()
    assert time_left.stage().left_s == pytest.approx(56, rel=0.25)


def slow_layers(seconds, earlier_pace=0.0, late_site=None):
    """Each layer of large sites takes a minute, and two thirds of that is waiting. Gives the times left."""
    progress, lefts_s = Progress(20, 400, (), 0.0), []
    time_left = TimeLeft(steps := steps_of_brickwork(20), progress, 4096, earlier_pace)
    progress.bonds[1:-1], progress.fills[:], progress.was_reported[:] = 4096, 0.05, True
    for second in range(seconds):
        if late_site:
            progress.was_reported[late_site] = second > 40
            progress.fills[late_site] = 0.05 if second > 40 else 1
        done = 400 + second // 60 + (np.arange(20) < second % 60 - 20)
        progress.clocks[:], progress.layers[:] = done * steps // 1000, done
        progress.computed_s = float(second)
        time_left.observe()
        lefts_s.append(time_left.stage().left_s)
    return lefts_s, time_left.pace


def test_the_time_left_does_not_swing_while_slow_layers_work_and_wait_in_turns():
    assert slow_layers(600)[0][300:] == pytest.approx([593 * 60] * 300, rel=0.25)


def test_after_a_restart_the_time_left_is_not_cut_short_by_a_site_that_is_guessed_to_be_dense():
    lefts_s, _ = slow_layers(300, earlier_pace=slow_layers(600)[1], late_site=10)
    assert lefts_s[45:] == pytest.approx([598 * 60] * 255, rel=0.4) and not any(lefts_s[:40])


def test_nothing_is_claimed_before_any_work_has_been_seen():
    assert paced(lambda _: 2, lambda _: 0, 3).left_s is None


def test_a_site_that_no_report_caught_is_not_taken_to_lag():
    progress = Progress(6, 0, (), 0.0)
    progress.layers[:], progress.horizon = [300, 301, 40, 41, 304, 305], 1000
    assert progress.chain().layers[2] == 40
    progress.is_reported[2:4] = False
    assert progress.chain().layers.tolist() == [300, 301, 302, 303, 304, 305] and progress.slowest == 40


def test_the_outcomes_on_one_node_magnify_the_losses_on_another_while_the_run_goes_on():
    def report(site: Site) -> RunReport:
        table, tracked = SiteTable(), SimpleNamespace(site=site, layer=0)
        tables = table.page(SimpleNamespace(count=1, tracked_sites=lambda: [tracked]), 0.0)
        return RunReport("r1", 1, 1, *tables, surprise=table.surprise)

    measured = replace(zero_site(0), surprise=np.log(100))
    cut = replace(zero_site(1), discarded=0.004, log_fidelity=-0.004)
    progress = Progress(2, 0, (), 0.0)
    progress.absorb({"n0": report(measured), "n1": report(cut)})
    assert progress.log_fidelity_pessimistic == pytest.approx(-0.4)
