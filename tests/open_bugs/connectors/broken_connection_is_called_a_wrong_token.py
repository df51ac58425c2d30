"""P53: a sound call is not refused because a process was killed. The client tries again.

A researcher reaches a one-host cluster through a tunnel. The first connection breaks once, between the
headers and the body of its first answer, as when the coordinator dies there. In the control run none breaks.

Found by a model, in an independent test of inputs and dependencies.
"""

import os
import select
import socket
import socketserver
import threading
from contextlib import suppress
from urllib.parse import urlsplit

from tests.open_bugs.circuit_files import QELIB
from tests.open_bugs.clusters import OneHost
from tests.open_bugs.scenes import CONTROL, FOLDER, call, conclude, file_of, no_scene, short

breaks_left = [] if CONTROL else [1]


class Tunnel(socketserver.BaseRequestHandler):
    def handle(self):
        with suppress(OSError), socket.create_connection((url.hostname, url.port)) as server:
            while data := (source := select.select([server, self.request], [], [])[0][0]).recv(65536):
                if source is server and b"\r\n\r\n" in data and breaks_left and breaks_left.pop():
                    return self.request.sendall(b"".join(data.partition(b"\r\n\r\n")[:2]))
                (self.request if source is server else server).sendall(data)
        return None


with (
    OneHost(FOLDER, "--nodes", 1) as cluster,
    socketserver.ThreadingTCPServer(("127.0.0.1", 0), Tunnel) as tunnel,
):
    url, tunnel.daemon_threads = urlsplit(cluster.url), True
    threading.Thread(target=tunnel.serve_forever, daemon=True).start()
    reach = {
        "BONDCHAIN_SERVER": f"http://127.0.0.1:{tunnel.server_address[1]}",
        "BONDCHAIN_TOKEN": cluster.must("token", "create", "ada"),
    }
    done = call(
        "submit", file_of(f"{QELIB}qreg q[2];\ncx q[0],q[1];\n"), "--max-bond", 4, env=os.environ | reach
    )
    tunnel.shutdown()
if breaks_left:
    no_scene(f"no connection was broken: {short(done.stderr)}")
conclude([done.returncode and f"exit {done.returncode}: {short(done.stderr)}"], "the submission is confirmed")
