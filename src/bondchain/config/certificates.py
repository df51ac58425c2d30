"""Making and reading certificates. keys.py says which files hold them.

A cluster has two authorities. One vouches for the API and the store, and the other for machines. etcd admits
any client that its authority has signed, so a machine's certificate must not come from that one.
"""

import base64
import hashlib
import ipaddress
from collections.abc import Iterable
from datetime import UTC, datetime, timedelta
from typing import Literal, NamedTuple, cast

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.asymmetric.types import CertificatePublicKeyTypes
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

# Every certificate is valid from long ago until far ahead. So a clock that is years off shuts nobody out,
# and no expiry stops a run at a moment that nobody chose. What ends trust in a machine is revoking it.
VALID_FROM = datetime(2000, 1, 1, tzinfo=UTC)
VALID_FOR = timedelta(days=20 * 365)

PrivateKey = ec.EllipticCurvePrivateKey
MachineRole = Literal["coordinator", "node", "guest"]
_HOLDER_FIELDS = NameOID.USER_ID, NameOID.ORGANIZATIONAL_UNIT_NAME, NameOID.TITLE
_ANY_SEAL = "*"
# RFC 3820's ProxyCertInfo, with the policy "inherit all". The library has no class for it.
_PROXY = x509.UnrecognizedExtension(
    x509.ObjectIdentifier("1.3.6.1.5.5.7.1.14"), bytes.fromhex("300c300a06082b06010505071501")
)


class Holder(NamedTuple):
    """What a machine's certificate says."""

    machine: str
    role: MachineRole
    node: str = ""  # Needed on one host, where nodes are not named after their machine.
    seal: str = ""  # Of a guest: the digest of its key.

    @property
    def with_its_group(self) -> "Holder":
        """It stands for all that have the same file. They can draw keys at will, so limits go by that."""
        return self._replace(seal=_ANY_SEAL)

    def is_machine(self, name: str) -> bool:
        """Slurm's guests are not known beforehand, so they share one certificate, say "guests". Each signs
        a key of its own with that, and has a name that ends in "-SEAL.guests".
        """
        seal = "" if self.seal == _ANY_SEAL else f"-{self.seal}"
        return name == self.machine or (self.role == "guest" and name.endswith(f"{seal}.{self.machine}"))

    def runs(self, node: str) -> bool:
        """The nodes of machine m are named m-0, m-1 and so on. A coordinator is trusted with any name."""
        is_named = bool(node) and node == self.node
        return is_named or self.role == "coordinator" or self.is_machine(node.rpartition("-")[0])


class Credentials(NamedTuple):
    """A private key, its certificate, and that of the authority. An authority signs its own."""

    key: PrivateKey
    certificate: x509.Certificate
    authority: x509.Certificate
    signer: x509.Certificate | None = None  # If that is not the authority. No file has such credentials.

    @classmethod
    def from_pem(cls, pem: bytes) -> "Credentials":
        """Raises ValueError if that is not what it holds."""
        certificate, authority = x509.load_pem_x509_certificates(pem)
        return cls(key_from_pem(pem), certificate, authority)

    def to_pem(self) -> bytes:
        return key_to_pem(self.key) + to_pem(self.certificate) + to_pem(self.authority)

    @property
    def time_left(self) -> timedelta:
        expiry = min(self.certificate.not_valid_after_utc, self.authority.not_valid_after_utc)
        return expiry - datetime.now(UTC)


def holder_of(certificate: x509.Certificate, key: CertificatePublicKeyTypes | None = None) -> Holder:
    """`key` is the one that its holder has shown, if that may be another than its own."""
    fields = {attribute.oid: str(attribute.value) for attribute in certificate.subject}
    machine, role, node = (fields.get(oid, "") for oid in _HOLDER_FIELDS)
    seal = seal_of(key or certificate.public_key()) if role == "guest" else ""
    return Holder(machine, cast(MachineRole, role), node, seal)


def seal_of(key: CertificatePublicKeyTypes) -> str:
    raw = key.public_bytes(serialization.Encoding.DER, serialization.PublicFormat.SubjectPublicKeyInfo)
    return base64.b32encode(hashlib.sha256(raw).digest()[:10]).decode().lower()


def new_machine_authority() -> Credentials:
    key, name = new_key(), _named("machines")
    certificate = _sign(name, key, name, key)
    return Credentials(key, certificate, certificate)


def issue(authority: Credentials, holder: Holder) -> Credentials:
    key, fields = new_key(), zip(_HOLDER_FIELDS, holder[:3], strict=True)
    subject = x509.Name([x509.NameAttribute(oid, value) for oid, value in fields if value])
    certificate = _sign(subject, key, authority.certificate.subject, authority.key)
    return Credentials(key, certificate, authority.certificate)


def delegate(shared: Credentials, key: PrivateKey) -> Credentials:
    """A proxy certificate for this key. It counts only with its signer's subject and one more name."""
    issuer = shared.certificate.subject
    subject = x509.Name([*issuer, *_named("guest")])
    certificate = _sign(subject, key, issuer, shared.key, [_PROXY])
    return Credentials(key, certificate, shared.authority, shared.certificate)


def for_servers(name: str, key: PrivateKey, signer: PrivateKey, hosts: Iterable[str]) -> x509.Certificate:
    """The certificate of the "api" or the "store" on these hosts, or of their authority, the "ca"."""

    def address(host: str) -> x509.GeneralName:
        try:
            return x509.IPAddress(ipaddress.ip_address(host))
        except ValueError:
            return x509.DNSName(host)

    uses = [ExtendedKeyUsageOID.SERVER_AUTH]
    if name == "store":  # The API's key must not open the store.
        uses.append(ExtendedKeyUsageOID.CLIENT_AUTH)
    extensions = x509.SubjectAlternativeName(map(address, sorted(hosts))), x509.ExtendedKeyUsage(uses)
    return _sign(_named(name), key, _named("ca"), signer, extensions if name != "ca" else ())


def new_key() -> PrivateKey:
    return ec.generate_private_key(ec.SECP256R1())


def key_to_pem(key: PrivateKey) -> bytes:
    return key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )


def key_from_pem(pem: bytes) -> PrivateKey:
    if not isinstance(key := serialization.load_pem_private_key(pem, password=None), PrivateKey):
        raise ValueError("the key is of another kind")
    return key


def to_pem(certificate: x509.Certificate) -> bytes:
    return certificate.public_bytes(serialization.Encoding.PEM)


def _named(name: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, f"bondchain {name}")])


def _sign(
    subject: x509.Name,
    key: PrivateKey,
    issuer: x509.Name,
    signer: PrivateKey,
    extensions: Iterable[x509.ExtensionType] = (),
) -> x509.Certificate:
    is_authority, public = subject == issuer, key.public_key()
    usage = x509.KeyUsage(
        digital_signature=True,
        key_cert_sign=is_authority,
        crl_sign=is_authority,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        encipher_only=False,
        decipher_only=False,
    )
    builder = (
        x509.CertificateBuilder(issuer, subject, public, x509.random_serial_number())
        .not_valid_before(VALID_FROM)
        .not_valid_after(datetime.now(UTC) + VALID_FOR)
        .add_extension(x509.BasicConstraints(ca=is_authority, path_length=None), critical=True)
        .add_extension(usage, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(public), critical=False)
        .add_extension(x509.AuthorityKeyIdentifier.from_issuer_public_key(signer.public_key()), False)
    )
    for extension in extensions:
        builder = builder.add_extension(extension, critical=False)
    return builder.sign(signer, hashes.SHA256())
