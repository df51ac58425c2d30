from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

from bondchain.mps.request import Request
from tests.service.clusters import one_host, submission

FETCHES = 24


def test_a_flood_of_fetches_takes_the_memory_of_a_few_and_holds_up_only_its_sender(tmp_path):
    (circuit := tmp_path / "wide.qasm").write_text(
        'OPENQASM 2.0;\ninclude "qelib1.inc";\nqreg q[64];\nh q;\n'
    )
    with one_host(tmp_path / "cluster", nodes=1, machines=1) as cluster, ExitStack() as stack:
        hog = cluster.user()
        run = hog.client.submit(circuit, submission(max_bond=1, request=Request(shots=2**18)))
        at_rest_bytes = cluster.peak_bytes()
        hog.client.wait(run)
        one_fetch_bytes = cluster.peak_bytes() - at_rest_bytes

        with ThreadPoolExecutor(FETCHES) as pool:
            digests = pool.map(lambda _: hash(hog.http.get(f"/runs/{run}/result").content), range(FETCHES))
        assert len(set(digests)) == 1

        never_read = (
            f"GET /runs/{run}/result HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {hog.token}\r\n\r\n"
        )
        links = [stack.enter_context(cluster.connect(never_read)) for _ in range(FETCHES)]
        assert links[0].recv(12) == b"HTTP/1.1 200"
        assert len(cluster.operator.result(run).plain_samples) == 2**18
        assert cluster.peak_bytes() - at_rest_bytes < 5 * one_fetch_bytes

        stack.close()
        assert len(hog.client.result(run).plain_samples) == 2**18
