"""The audit stands apart, matches its list of promises, and catches forged records. No cluster is started."""

import math
import re
from pathlib import Path

import pytest

from tests.audit import check, doctor

AUDIT = Path(__file__).parent
PAGE = (AUDIT.parents[1] / "docs" / "promises.md").read_text()


def test_it_imports_nothing_that_it_judges():
    forbidden = re.compile(r"^\s*(from|import) (bondchain|tests\.(?!audit))", re.MULTILINE)
    assert [path.name for path in AUDIT.rglob("*.py") if forbidden.search(path.read_text())] == []


def test_no_promise_has_left_the_list():
    numbers = [int(each) for each in re.findall(r"^\| P(\d+) ", PAGE, re.MULTILINE)]
    assert numbers == list(range(1, max(72, len(numbers)) + 1))


def test_each_check_has_a_promise_and_a_lie():
    assert set(re.findall(r"`([a-z]+(?:_[a-z]+)+)`", PAGE)) == set(check.CHECKS)
    assert {name for name, _ in doctor.LIES} == set(check.CHECKS)


def test_the_tests_that_the_list_names_exist():
    assert [
        name for name in re.findall(r"`(tests/\S+)`", PAGE) if not (AUDIT.parents[1] / name).exists()
    ] == []


def call(time, op, body, **about):
    return {"kind": "call", "time": time, "began": time, "op": op, "code": 200, "body": body, **about}


def record(events=(), value=0.25, more=()):
    """Of one run, whose reference has the value 0.25."""

    def result(value):
        return {"arithmetic": "a", "counts": {"restarts": 0}, "observables": {"Z0": value}}

    history = [{"event": "layout"}, {"event": "checkpoint", "gate_index": 10}, *events]
    bodies = {"result": result(value)} | {str(at): event | {"time": 5} for at, event in enumerate(history)}
    return [
        {"kind": "cluster", "time": 0},
        *({"kind": "body", "digest": digest, "value": body} for digest, body in bodies.items()),
        call(1, "submit", {"run": "r1"}, job="plain"),
        call(8, "history", list(bodies)[1:], run="r1"),
        call(9, "result", "result", run="r1", job="plain"),
        {"kind": "reference", "job": "plain", "result": result(0.25)},
        *more,
    ]


GARBLED_LOG = {"kind": "log", "machine": "c0", "lines": ['MemoryError: {"message": "Traceback"}']}
RETIRED = {"event": "retired", "gate_index": 10, "reason": "every copy of sites 0-3 is gone"}
REMOVAL = {
    "kind": "fault",
    "fault": "forged",
    "began": 2,
    "time": 6,
    "victims": [],
    "runs": ["r1"],
    "how": "removed",
}


@pytest.mark.parametrize(
    ("name", "true", "forged"),
    [
        ("results_are_the_references", record(), record(value=math.nextafter(0.25, 1))),
        (
            "restarts_use_the_newest_checkpoint",
            record([{"event": "restart", "gate_index": 10}]),
            record([{"event": "restart", "gate_index": 0}]),
        ),
        ("no_process_crashes", record(), record(more=[GARBLED_LOG])),
        ("nothing_saved_is_lost", record([RETIRED], more=[REMOVAL]), record([RETIRED])),
        (
            "no_restart_falls_back",
            record([RETIRED], more=[REMOVAL, call(3, "declare", None, state="gone")]),
            record([RETIRED], more=[REMOVAL]),
        ),
    ],
)
def test_a_forged_record_is_caught(name, true, forged):
    assert not check.check(true, [name])[0]
    assert check.check(forged, [name])[0]
