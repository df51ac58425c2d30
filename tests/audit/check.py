"""Holds a record against the promises."""

from collections.abc import Iterable

from tests.audit.promises import (  # noqa: F401  They register.
    CHECKS,
    accuracy,
    answers,
    custody,
    groups,
    queue,
    remains,
    saving,
    status,
    stores,
)
from tests.audit.record import Line
from tests.audit.trial import Trial


def check(lines: list[Line], names: Iterable[str] = CHECKS) -> tuple[dict[str, list[str]], dict[str, int]]:
    trial = Trial(lines)
    found = {name: list(dict.fromkeys(CHECKS[name](trial))) for name in names}
    trial.counts.update(f"fault: {each['fault']}" for each in trial.faults if not each.get("missed"))
    return {name: breaches for name, breaches in found.items() if breaches}, dict(
        sorted(trial.counts.items())
    )


def report(breaches: dict[str, list[str]], counts: dict[str, int]) -> None:
    for name, count in counts.items():
        print(f"{count:8,}  {name}")
    for name, own in breaches.items():
        print(f"BREACH {name}: {len(own)}")
        print("".join(f"    {text[:400]}\n" for text in own[:6]), end="")
