"""A loop that is far too long is refused before its first pass, and no other is."""

import pytest

from tests.circuit.programs import QASM3, refusal

WIDE = QASM3 + "qubit[200] r;"
CHAIN = "crx(t) a, b; crx(t) b, a;" * 20


@pytest.mark.parametrize(
    ("before", "body"),
    [
        (f"def step(qubit a, qubit b, float t) {{ {CHAIN} }}", "step(q[0], q[1], 0.1 * i);"),
        (f"gate step(t) a, b {{ {CHAIN} }}", "step(0.1 * i) q[0], q[1];"),
        ("def kick(qubit[200] a, float t) { rx(t) a; }", "kick(r, i);"),
        ("float t = 0;", "box { rx(t) r[0:99]; } t += 0.1;"),
        ("int n = 198;", "for int j in [0:n] { crx(i) r[j], r[j + 1]; }"),
        ("", "if (i % 2 == 0) h r; else reset r;"),
    ],
    ids=range(6),
)
def test_a_long_loop_is_refused_before_it_is_read(before, body):
    """Its first statement would be refused otherwise."""
    text = f"{WIDE}{before} for int i in [0:9999999] {{ missing q[0]; {body} }}"
    assert "more than 100,000,000 gates" in refusal(text)


@pytest.mark.parametrize(
    ("before", "body"),
    [
        ("", "if (i == 0) h r;"),
        ("int n = 199;", "for int j in [0:n] { h r[j]; } n = 0;"),
        ("const int n = 199;", "int n = i % 2; h r[0:n];"),
        ("def once(qubit[200] a, int k) { if (k > 0) return; h a; }", "once(r, i);"),
        ("", "let r = q[0:1]; rx(i) r;"),
        (f"gate step(t) a, b {{ {CHAIN} }}", "step(0.1) q[i % 2], q[2];"),
    ],
    ids=range(6),
)
def test_gates_that_a_pass_may_lack_do_not_count(before, body):
    text = f"{WIDE}{before} for int i in [0:9999999] {{ missing q[0]; {body} }}"
    assert "'missing' is not defined" in refusal(text)


def test_the_passes_after_a_return_do_not_count():
    loop = "for int i in [0:9999999] { h a; if (i == 2) { return; } }"
    assert "'missing' is not defined" in refusal(
        f"{WIDE} def few(qubit[200] a) {{ {loop} }} few(r); missing q[0];"
    )
