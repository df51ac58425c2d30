"""Races between two nodes, written down as transcripts. transcripts.py explains the commands."""

from bondchain.protocol import layout
from tests.protocol.node.transcripts import play


def test_a_gate_on_a_cut_borrows_a_site_and_hands_it_back(tmp_path):
    script = """
    commit cut=2
    tell n0
        => n0 starts layer 0 on sites 0,1
    tell n1
        => n1 starts layer 0 on sites 2,3
    finish n0
    finish n1
        => n1 sends site 2 at clock 1
    deliver n0 twice
        => n0 starts layer 1 on sites 1,2
    finish n0
        => n0 sends site 2 at clock 2
        => n0 starts layer 2 on sites 0,1
    deliver n1
        => n1 starts layer 2 on sites 2,3
    """
    assert play(script, tmp_path) == script


def test_where_a_cut_swings_two_crossings_overlap(tmp_path, monkeypatch):
    monkeypatch.setattr(layout, "LEAST_SITES_TO_SWING", 2)
    script = """
    commit cut=2
    tell n0
        => n0 starts layer 0 on sites 0,1
    tell n1
        => n1 starts layer 0 on sites 2,3
    finish n0
    finish n1
        => n1 sends site 2 at clock 1
    deliver n0
        => n0 starts layer 1 on sites 1,2
    finish n0
        => n0 sends site 2 at clock 2
        => n0 starts layer 2 on sites 0,1
    # Site 1 sets out while site 2 is still on its way: n1 has had to send nothing.
    finish n0
        => n0 sends site 1 at clock 3
    deliver n1
        => n1 starts layer 2 on sites 2,3
    finish n1
        => n1 starts layer 3 on sites 1,2
    finish n1
        => n1 sends site 1 at clock 4
        => n1 starts layer 4 on sites 2,3
    """
    assert play(script, tmp_path) == script


def test_the_cut_moves_while_a_gate_runs_across_it(tmp_path):
    script = """
    commit cut=2
    tell n0
        => n0 starts layer 0 on sites 0,1
    tell n1
        => n1 starts layer 0 on sites 2,3
    finish n0
    finish n1
        => n1 sends site 2 at clock 1
    deliver n0
        => n0 starts layer 1 on sites 1,2
    commit cut=1
    tell n0
    # Site 2 follows when the gate ends. Site 1 has one more gate with site 0 first.
    finish n0
        => n0 sends site 2 at clock 2
        => n0 starts layer 2 on sites 0,1
    finish n0
        => n0 sends site 1 at clock 3
    # These packets come from a layout that n1 has not heard of, so they wait for it.
    deliver n1
    tell n1
        => n1 starts layer 2 on sites 2,3
    finish n1
        => n1 starts layer 3 on sites 1,2
    """
    assert play(script, tmp_path) == script


def test_a_site_that_chases_a_moving_cut_is_sent_on(tmp_path):
    script = """
    commit cut=2
    tell n0
        => n0 starts layer 0 on sites 0,1
    tell n1
        => n1 starts layer 0 on sites 2,3
    finish n0
    finish n1
        => n1 sends site 2 at clock 1
    commit cut=1
    tell n0
        => n0 sends site 1 at clock 1
    deliver n0
        => n0 sends site 2 at clock 1
    tell n1
    deliver n1
        => n1 starts layer 1 on sites 1,2
    """
    assert play(script, tmp_path) == script


def test_a_lost_site_is_sent_again_once_its_loss_is_known(tmp_path):
    script = """
    commit cut=2
    tell n0
        => n0 starts layer 0 on sites 0,1
    tell n1
        => n1 starts layer 0 on sites 2,3
    finish n0
    finish n1
        => n1 sends site 2 at clock 1
    lose n0
    wait n1
    deliver n0
    wait n0
    deliver n1
        => n1 sends site 2 at clock 1
    deliver n0
        => n0 starts layer 1 on sites 1,2
    """
    assert play(script, tmp_path) == script


def test_nothing_from_an_old_attempt_gets_into_the_new_one(tmp_path):
    script = """
    commit cut=2
    tell n0
        => n0 starts layer 0 on sites 0,1
    tell n1
        => n1 starts layer 0 on sites 2,3
    finish n0
    finish n1
        => n1 sends site 2 at clock 1
    commit cut=2 attempt=2
    tell n0
        => n0 starts layer 0 on sites 0,1
    finish n0
    # Site 2 has just the clock that n0 is waiting for, but it belongs to a history that no longer exists.
    deliver n0
    tell n1
        => n1 starts layer 0 on sites 2,3
    finish n1
        => n1 sends site 2 at clock 1
    deliver n0
        => n0 starts layer 1 on sites 1,2
    """
    assert play(script, tmp_path) == script


def test_a_checkpoint_takes_each_site_once_wherever_it_is(tmp_path):
    script = """
    commit cut=2 checkpoint=1
    tell n0
        => n0 starts layer 0 on sites 0,1
    tell n1
        => n1 starts layer 0 on sites 2,3
    finish n0
    finish n1
        => n1 sends site 2 at clock 1
    deliver n0
        => n0 starts layer 1 on sites 1,2
    wait n0
        => n0 saves site 0 at clock 1, site 1 at clock 1
    wait n1
        => n1 saves site 2 at clock 1, site 3 at clock 1
    """
    assert play(script, tmp_path) == script


def test_a_site_that_is_past_the_pending_checkpoint_is_never_saved_under_it(tmp_path):
    script = """
    commit cut=2
    tell n0
        => n0 starts layer 0 on sites 0,1
    tell n1
        => n1 starts layer 0 on sites 2,3
    finish n0
    finish n1
        => n1 sends site 2 at clock 1
    deliver n0
        => n0 starts layer 1 on sites 1,2
    commit cut=2 checkpoint=1
    tell n0
    finish n0
        => n0 sends site 2 at clock 2
        => n0 starts layer 2 on sites 0,1
        => n0 reports that it has missed the checkpoint
    wait n0
    """
    assert play(script, tmp_path) == script
