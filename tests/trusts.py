"""Certificates for tests of the transport, from an authority that exists only in memory."""

from bondchain.config import certificates
from bondchain.config.certificates import Credentials, Holder, MachineRole
from bondchain.runtime.net.stream import Trust

AUTHORITY = certificates.new_machine_authority()


def trust_of(machine: str, role: MachineRole = "node", authority: Credentials = AUTHORITY) -> Trust:
    return Trust(certificates.issue(authority, Holder(machine, role)))


def impostor(machine: str, believing: Credentials = AUTHORITY) -> Trust:
    """It calls itself a coordinator, by a certificate from its own authority. It accepts our machines."""
    own = certificates.issue(certificates.new_machine_authority(), Holder(machine, "coordinator"))
    return Trust(own._replace(authority=believing.authority))
