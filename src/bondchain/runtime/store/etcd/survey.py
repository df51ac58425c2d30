"""The survey: the one way in which coordinators ask each other something directly.

It needs neither a leader nor a quorum. A question and its answer are one frame of JSON each. Guards ask for
each other's reports before they start an etcd member. Every coordinator also keeps asking the others for
their statuses, for people and for drains. The operator's override of the guards travels the same way.
"""

import time
from collections.abc import Callable, Collection, Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import msgspec
from msgspec.structs import replace

from bondchain.config.cluster import Config, CoordinatorConfig, host_port
from bondchain.config.keys import load_store_credentials
from bondchain.errors import BadInput, Unreachable
from bondchain.runtime.net.stream import Stream, Trust, call
from bondchain.runtime.store.etcd.start_rules import EtcdPhase, EtcdReport
from bondchain.schemas.status import CoordinatorStatus

SERVICE = b"survey"
_CONNECT_TIMEOUT_S = 1.0
_ANSWER_TIMEOUT_S = 5.0  # The answer may have to be read from a slow disk.
_SERVING_WITHIN_S = 120.0


class Question(msgspec.Struct, forbid_unknown_fields=True):
    wants_report: bool = False  # A report may take reading etcd's log, so only guards ask for one.
    give_up: list[str] | None = None  # Set only by the operator's override.


class Answer(msgspec.Struct):
    name: str
    status: CoordinatorStatus | None = None
    report: EtcdReport | None = None


def serve(answer: Callable[[Question], Answer], stream: Stream) -> None:
    stream.set_patience(_CONNECT_TIMEOUT_S)
    with suppress(ValueError, msgspec.DecodeError):
        question = msgspec.json.decode(stream.receive(), type=Question)
        stream.send(msgspec.json.encode(answer(question)))


def ask(config: Config, trust: Trust, other: CoordinatorConfig, question: Question) -> Answer:
    """The answer is empty if none came. Without etcd there is no guard, and so we call at the nodes' port."""
    port = other.etcd_guard_port if config.store == "etcd" else other.port
    with suppress(OSError, msgspec.DecodeError):
        stream = call(trust, host_port(other.host, port), SERVICE, _CONNECT_TIMEOUT_S)
        with stream.socket:
            stream.set_patience(_ANSWER_TIMEOUT_S)
            stream.send(msgspec.json.encode(question))
            answer = msgspec.json.decode(stream.receive(), type=Answer)
            if answer.name == other.name:
                return answer
    return Answer(other.name)


def survey(
    config: Config, members: Iterable[CoordinatorConfig], give_up: list[str] | None = None
) -> list[EtcdReport]:
    """The reports of those guards that answer."""
    trust, question = Trust(load_store_credentials(config)), Question(wants_report=True, give_up=give_up)
    with ThreadPoolExecutor(len(config.coordinators)) as pool:
        answers = pool.map(lambda member: ask(config, trust, member, question), members)
        return [answer.report for answer in answers if answer.report]


def with_bearable_failures(statuses: list[CoordinatorStatus]) -> list[CoordinatorStatus]:
    """A voter that does not serve has failed already, and so has one that the cluster's file lacks."""
    serving = {each.name for each in statuses if each.store == EtcdPhase.SERVING.value}

    def completed(status: CoordinatorStatus) -> CoordinatorStatus:
        spare_count = len(serving.intersection(status.voters)) - (len(status.voters) // 2 + 1)
        return replace(status, bearable_failures=max(0, spare_count))

    return [completed(each) if each.name in serving else each for each in statuses]


def describe_loss(config: Config, gone: Collection[str] = ()) -> str:
    """What `accept_loss` would put at risk. Changes nothing, and refuses whatever it would refuse."""
    reports = survey(config, config.coordinators)
    absent = {each.name for each in config.coordinators} - {report.name for report in reports}
    if any(report.phase is EtcdPhase.SERVING for report in reports):
        raise BadInput("The store has a quorum, so there is no loss to accept.")
    if absent != {config.coordinator(name).name for name in gone}:
        raise BadInput(
            f"The coordinators that do not answer are: {', '.join(sorted(absent)) or 'none'}.",
            "start those that still exist, and name exactly the others as gone for good.",
        )
    if len(reports) <= len(absent):
        raise BadInput("Most coordinators must be running.", "start some of the lost ones with empty disks.")
    logs = ", ".join(
        f"{each.name} ends at entry {each.disk.last_index}" if each.disk else f"{each.name} has none"
        for each in reports
    )
    return (
        f"The store goes on from the longest usable log among these: {logs}.\n"
        "If that log lags, or its disk is an old copy, everything confirmed after its end is lost for good: "
        "submissions, results, checkpoints and deletions. Nothing is lost if it is up to date.\n"
        "All researchers' tokens are revoked, since nobody can tell which of them were.\n"
        "Afterwards restart all nodes and then all coordinators, one at a time, and create new tokens."
    )


def accept_loss(config: Config, gone: Collection[str] = ()) -> str:
    """The operator's override: restart a waiting store without `gone`, and without any emptied disks."""
    warning = describe_loss(config, gone)
    survey(config, config.coordinators, give_up=list(gone))
    return warning


def wait_until_serving(config: Config, gone: Collection[str]) -> None:
    """A restart makes a guard forget the override, so the operator must wait until it has done its work."""
    left = [each for each in config.coordinators if each.name not in gone]
    deadline_s = time.monotonic() + _SERVING_WITHIN_S
    while [report.phase for report in survey(config, left)] != [EtcdPhase.SERVING] * len(left):
        if time.monotonic() > deadline_s:
            raise Unreachable(
                "the store does not serve yet. Restart nothing until `store status` shows that it does"
            )
        time.sleep(0.5)
