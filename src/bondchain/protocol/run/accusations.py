"""No run is failed on one machine's word while others could try it. That machine may be sick, or may lie.

Its proof is kept as an *accusation*, and the run's next attempts keep off that machine. The same failure on
another machine confirms it. Any other failure there drops it, and so does getting past the place.
"""

from collections.abc import Callable

from msgspec.structs import replace

from bondchain.protocol.failures import Accusation, Failure, FailureRecord
from bondchain.protocol.run.escalation import Ruling

CertificateOf = Callable[[str], str]  # Given a machine.


def with_second_word(
    ruling: Ruling, record: FailureRecord | None, able: set[str], certificate_of: CertificateOf
) -> Ruling:
    """`record` is of the failure that was ruled on, and the `able` machines could try the run now."""
    if record is None or record.failure.is_of_control:
        return ruling
    history, accusation = ruling.history, ruling.history.accusation
    alike = {each.machine for each in history.failures if _agree(each.failure, record.failure)}
    if accusation and others({accusation.machine}, record.machine, able, certificate_of):
        proof = ruling.proof or (accusation.proof if accusation.kind == record.failure.kind else "")
        ruling = replace(ruling, history=replace(history, accusation=None), proof=proof)
    is_one_word = not others(alike, record.machine, able, certificate_of)
    if ruling.proof and is_one_word and others(able, record.machine, able, certificate_of):
        return Ruling(
            replace(history, accusation=Accusation(record.machine, record.failure.kind, ruling.proof))
        )
    return ruling


def others(machines: set[str], one: str, able: set[str], certificate_of: CertificateOf) -> set[str]:
    """Those whose word is not that of `one`. A guest can take many names, so a group has only one word.

    That holds unless the group is all that there is.
    """
    if len(set(map(certificate_of, able | {one}))) == 1:
        return machines - {one}
    return {each for each in machines if certificate_of(each) != certificate_of(one)}


def _agree(one: Failure, other: Failure) -> bool:
    return not one.is_of_control and (one.kind == other.kind or (one.is_shortage and other.is_shortage))
