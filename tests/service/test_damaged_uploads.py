"""An upload that changes on the leader's disk is neither run as it then is, nor blamed on its sender."""

import msgspec
import pytest

from tests.etcd_cluster import eventually
from tests.service.clusters import files_in, one_host, submission

CIRCUIT = b'OPENQASM 2.0;\ninclude "qelib1.inc";\nqreg q[2];\nrx(1.25) q[0];\ncx q[0],q[1];\n' + b"\n" * 1000


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with one_host(tmp_path_factory.mktemp("rot")) as cluster:
        yield cluster


@pytest.mark.parametrize("rotten", [b"rx(3.25)", b"rx)1.25)"], ids=["another circuit", "no circuit"])
def test_one_flipped_bit_has_the_sender_try_again(cluster, rotten):
    user, files = cluster.user(), {"submission": msgspec.json.encode(submission()), "circuit": CIRCUIT}
    request = user.http.build_request("POST", "/runs", files=files)

    def arrived():
        return [path for path in files_in(cluster.folder, "upload1") if b"cx q" in path.read_bytes()]

    def body():
        yield request.read()[:-500]
        eventually(arrived)
        [path] = arrived()
        with path.open("r+b") as file:
            file.seek(CIRCUIT.index(b"rx(1.25)"))
            file.write(rotten)
        yield request.read()[-500:]

    eventually(lambda: not files_in(cluster.folder, "upload1"))
    answer = user.http.post(
        "/runs", content=body(), headers={"Content-Type": request.headers["Content-Type"]}
    )
    if answer.status_code not in (503, 507):
        pytest.fail(f"{answer.status_code}: {answer.text}")
    assert user.http.post("/runs", files=files).status_code == 200
