"""How guards hear from each other and from the operator: a frame of JSON each way, with the store's keys."""

from collections.abc import Callable, Collection, Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import msgspec

from bondchain.errors import BadInput
from bondchain.runtime.config import Config, Coordinator, host_port
from bondchain.runtime.etcd_guard import Phase, Report
from bondchain.runtime.keys import load_store_credentials
from bondchain.runtime.stream import Listener, Stream, Trust, call

SERVICE = b"guard"
_CONNECT_TIMEOUT_S = 1.0
_ANSWER_TIMEOUT_S = 5.0  # The answer may have to be read from a slow disk.


class Question(msgspec.Struct, forbid_unknown_fields=True):
    give_up: list[str] | None = None  # Set only by the operator's override.


class GuardPort:
    def __init__(self, config: Config, me: Coordinator, answer: Callable[[Question], Report]) -> None:
        trust, self._answer = Trust(load_store_credentials(config)), answer
        self._listener = Listener(trust, config.bind_address(me.host), me.host, me.etcd_guard_port)

    def open(self) -> None:
        self._listener.start({SERVICE: self._serve})

    def close(self) -> None:
        self._listener.close()

    def _serve(self, stream: Stream) -> None:
        stream.set_patience(_CONNECT_TIMEOUT_S)
        with suppress(ValueError, msgspec.DecodeError):
            question = msgspec.json.decode(stream.receive(), type=Question)
            stream.send(msgspec.json.encode(self._answer(question)))


def survey(config: Config, members: Iterable[Coordinator], give_up: list[str] | None = None) -> list[Report]:
    """The reports of those that answer."""
    trust = Trust(load_store_credentials(config))

    def ask(member: Coordinator) -> Report | None:
        with suppress(OSError, msgspec.DecodeError):
            stream = call(trust, host_port(member.host, member.etcd_guard_port), SERVICE, _CONNECT_TIMEOUT_S)
            with stream.socket:
                stream.set_patience(_ANSWER_TIMEOUT_S)
                stream.send(msgspec.json.encode(Question(give_up)))
                if (report := msgspec.json.decode(stream.receive(), type=Report)).name == member.name:
                    return report
        return None

    with ThreadPoolExecutor(len(config.coordinators)) as pool:
        return [report for report in pool.map(ask, members) if report]


def describe_loss(config: Config, gone: Collection[str] = ()) -> str:
    """What `accept_loss` would put at risk. Changes nothing, and refuses whatever it would refuse."""
    reports = survey(config, config.coordinators)
    absent = {each.name for each in config.coordinators} - {report.name for report in reports}
    if any(report.phase is Phase.SERVING for report in reports):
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
        "submissions, results, checkpoints and revocations of tokens. Nothing is lost if it is up to date.\n"
        "Afterwards restart all coordinators and nodes, one at a time, as terms and epochs may be used again."
    )


def accept_loss(config: Config, gone: Collection[str] = ()) -> str:
    """The operator's override: restart a waiting store without `gone`, and without any emptied disks."""
    warning = describe_loss(config, gone)
    survey(config, config.coordinators, give_up=list(gone))
    return warning
