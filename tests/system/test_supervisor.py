from bondchain.system.supervisor import StopNotice


def test_a_notice_is_over_only_while_all_are_ready() -> None:
    notice = StopNotice(["a", "b"], period_s=3600)
    notice.give()
    notice.answer("a", True)
    assert not notice.is_over()
    notice.answer("b", True)
    assert notice.is_over()
    notice.answer("a", False)
    assert not notice.is_over()


def test_a_notice_runs_out_but_only_once_it_is_given() -> None:
    notice = StopNotice(["a"], period_s=0)
    assert not notice.is_over()
    notice.give()
    assert notice.is_over()
