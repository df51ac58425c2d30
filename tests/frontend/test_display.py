"""The progress display."""

from bondchain.frontend.display import Display


def test_no_rate_is_given_before_there_is_one(capsys, monkeypatch):
    monkeypatch.setattr("bondchain.frontend.display.QUIET_START_S", -1)
    with Display() as display:
        display.update(5, 10, bond=2, error=0.0)
    assert capsys.readouterr().err == "5/10 gates, bond 2, truncation error 0.00e+00\n"


def test_a_short_run_leaves_no_line_in_a_log(capsys, monkeypatch):
    monkeypatch.setattr("bondchain.frontend.display.time.monotonic", lambda: 100.0)
    with Display() as display:
        display.update(5, 10, bond=2, error=0.0)
    assert not capsys.readouterr().err
