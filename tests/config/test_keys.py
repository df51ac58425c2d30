from datetime import timedelta
from pathlib import Path

import pytest
from cryptography import x509
from msgspec.structs import replace

from bondchain.config import certificates, keys
from bondchain.config.certificates import holder_of
from bondchain.config.cluster import Config, CoordinatorConfig
from bondchain.errors import BadInput


@pytest.fixture
def config(tmp_path: Path) -> Config:
    coordinator = CoordinatorConfig(name="c0", machine="m0", host="127.0.0.1", data_dir=tmp_path / "c0")
    return Config(coordinators=(coordinator,), keys_dir=tmp_path / "keys")


def test_a_process_that_has_the_authority_needs_no_file_and_no_key_is_ever_replaced(config: Config) -> None:
    assert [path.name for path in keys.generate(config)] == ["operator.token", "authority.pem"]
    first = keys.load_credentials(config, config.machine("m1"), "n3")
    assert holder_of(first.certificate)[:3] == ("m1", "node", "n3")
    assert keys.generate(config) == []
    assert keys.load_credentials(config, config.machine("m1")).authority == first.authority


def test_each_machine_needs_only_its_own_file(config: Config) -> None:
    guests = replace(config.machine("guests"), guest=True)
    keys.generate(config, [config.machine("m0"), config.machine("m1"), guests])
    (config.keys_dir / "authority.pem").unlink()
    machines = (
        config.machine("m0"),
        config.machine("m1"),
        replace(guests, name=keys.name_guest(config, "job7-host", "guests")),
    )
    holders = [holder_of(keys.load_credentials(config, each).certificate)[:2] for each in machines]
    assert holders == [("m0", "coordinator"), ("m1", "node"), ("guests", "guest")]

    with pytest.raises(BadInput, match="bondchain keys --machine m2"):
        keys.load_credentials(config, config.machine("m2"))
    with pytest.raises(BadInput, match="first made"):
        keys.generate(config, [config.machine("m2")])
    (config.keys_dir / "machine-m1.pem").rename(config.keys_dir / "machine-m2.pem")
    with pytest.raises(BadInput, match="is for the node m1"):
        keys.load_credentials(config, config.machine("m2"))


def test_expiry_is_announced_and_then_refused(config: Config, monkeypatch, caplog) -> None:
    keys.generate(config)
    for name, days in ("m1", 100), ("m2", -100):
        monkeypatch.setattr(certificates, "VALID_FOR", timedelta(days=days))
        keys.generate(config, [config.machine(name)])
    (config.keys_dir / "authority.pem").unlink()
    keys.load_credentials(config, config.machine("m1"))
    assert "expires in 99 days" in caplog.text
    with pytest.raises(BadInput, match="expired"):
        keys.load_credentials(config, config.machine("m2"))


def test_an_open_api_gets_a_certificate_for_its_host(config: Config) -> None:
    config = replace(config, coordinators=(replace(config.coordinators[0], host="lab.example"),))
    assert {path.stat().st_mode & 0o777 for path in keys.generate(config)} == {0o600}
    files = keys.load_tls(config, "api")
    certificate = x509.load_pem_x509_certificate(files.certificate.read_bytes())
    certificate.verify_directly_issued_by(x509.load_pem_x509_certificate(files.ca.read_bytes()))
    names = certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName).value
    assert x509.DNSName("lab.example") in names


def test_missing_exposed_and_mangled_keys_are_refused(config: Config) -> None:
    with pytest.raises(BadInput, match="missing"):
        keys.load_credentials(config, config.machine("m1"))
    _, path = keys.generate(config)
    path.chmod(0o640)
    with pytest.raises(BadInput, match="chmod 600"):
        keys.load_credentials(config, config.machine("m1"))
    path.chmod(0o600)
    path.write_text("short")
    with pytest.raises(BadInput, match="damaged"):
        keys.load_credentials(config, config.machine("m1"))
