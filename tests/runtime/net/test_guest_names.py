"""Guests that have only the file of their group cannot pass for each other."""

from contextlib import suppress

import pytest
from cryptography import x509
from cryptography.x509.oid import NameOID

from bondchain.config import certificates
from bondchain.config.certificates import Holder, delegate, issue, new_key, seal_of
from bondchain.runtime.net.encoding import FrameWriter
from bondchain.runtime.net.stream import Trust
from tests.runtime.net.test_peers import is_delivered, report
from tests.trusts import AUTHORITY

SHARED = issue(AUTHORITY, Holder("guests", "guest"))


def is_believed(credentials, machine):
    return is_delivered(Trust(credentials), FrameWriter().pieces(report(f"{machine}-0", machine, guest=True)))


def test_a_name_belongs_to_the_guest_whose_key_has_sealed_it():
    key = new_key()
    name = f"job1-h1-{seal_of(key.public_key())}.guests"
    assert is_believed(delegate(SHARED, key), name)
    assert not is_believed(delegate(SHARED, new_key()), name)
    assert not is_believed(SHARED, name)


@pytest.mark.parametrize("kept", [[], list(SHARED.certificate.subject)])
def test_a_certificate_can_sign_none_for_another_holder(kept):
    own = delegate(SHARED, new_key())
    forged = [x509.NameAttribute(NameOID.USER_ID, "other"), x509.NameAttribute(NameOID.COMMON_NAME, "x")]
    subject, issuer = x509.Name(kept + forged), SHARED.certificate.subject
    certificate = certificates._sign(subject, own.key, issuer, SHARED.key, [certificates._PROXY])
    with suppress(ConnectionError):  # It may be turned away before it has said anything.
        assert not is_believed(own._replace(certificate=certificate), "other")


def test_a_certificate_can_sign_none_for_a_name_that_differs_only_in_case():
    own, issuer = delegate(SHARED, new_key()), SHARED.certificate.subject
    subject = x509.Name(
        [x509.NameAttribute(each.oid, each.value.upper()) for each in own.certificate.subject]
    )
    certificate = certificates._sign(subject, own.key, issuer, SHARED.key, [certificates._PROXY])
    assert not is_believed(own._replace(certificate=certificate), "GUESTS")
