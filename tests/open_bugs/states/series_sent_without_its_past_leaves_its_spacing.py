"""Promised: a series that cannot go on as one is refused (P126).

The scene: a run of 6 layers is read every 4, and keeps its state. `POST /runs` continues it with
`start_from` and `series`, but without `past`. It is accepted, and the series has the layers 0, 4, 6 and 10.
The control sends `past`, and is refused.

Named by the model that added `past`. The cause: the server checks the earlier spacing, bits and seeds only
by what the client tells of them. A result of an earlier release does not note its spacing either.
"""

import json
import os
from urllib.error import HTTPError
from urllib.request import ProxyHandler, Request, build_opener

from tests.open_bugs.clusters import served
from tests.open_bugs.scenes import CONTROL, file_of, main, no_scene, short

HEAD = 'OPENQASM 2.0; include "qelib1.inc"; qreg q[3];'
STEP = "rx(0.3) q; cx q[0], q[1]; cx q[1], q[2];"


def post(url, **parts):
    start = '--part\r\nContent-Disposition: form-data; name="{0}"; filename="{0}"\r\n\r\n'
    body = "".join(f"{start.format(name)}{text}\r\n" for name, text in parts.items()) + "--part--\r\n"
    headers = {
        "Authorization": f"Bearer {os.environ['BONDCHAIN_TOKEN']}",
        "Content-Type": "multipart/form-data; boundary=part",
    }
    with build_opener(ProxyHandler({})).open(Request(f"{url}/runs", body.encode(), headers)) as answer:
        return json.load(answer)["id"]


def scene():
    with served() as cluster:
        cluster.where = ()  # So its commands are the researcher's, who must own the state.
        options = "--max-bond", 8, "--observe", "Z0", "--every-layers", 4, "--keep-state"
        first, result = cluster.finish(file_of(HEAD + STEP * 3), *options)
        submission = {
            "key": "more",
            "name": "more",
            "truncation": {"max_bond": 8},
            "request": {"observables": ["Z0"], "every_layers": 4},
            "start_from": first,
        } | ({"past": {"broken_spacing": 4}} if CONTROL else {})
        parts = {"submission": json.dumps(submission), "series": json.dumps(result["series"])}
        try:
            second = post(cluster.url, circuit=HEAD + STEP * 2, **parts)
        except HTTPError as error:
            if "cannot go on" not in (text := error.read().decode()):
                no_scene(text)
            return False, short(text)
        layers = cluster.result(second, "--wait")["series"]["layers"]
        return 8 not in layers, f"a series of every 4 layers has the layers {layers}"


main(scene)
