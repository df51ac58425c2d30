"""Somebody else at a port on the loopback address."""

import select
import socket
import threading
from contextlib import suppress
from socketserver import BaseRequestHandler, ThreadingTCPServer


class Stranger(ThreadingTCPServer):
    """It notes all that it is sent. It gives `answer` and hangs up, or passes each call on to a port.

    It has the test's own login, so the kernel finds nothing wrong with it, as with the near end of a tunnel.
    """

    allow_reuse_address, daemon_threads, block_on_close = True, True, False

    def __init__(self, port=0, answer=b"", leads_to=None, host="127.0.0.1"):
        super().__init__((host, port), _Call)
        self.heard, self.answer, self.leads_to = bytearray(), answer, leads_to
        self.url = f"http://{host}:{self.server_address[1]}"
        threading.Thread(target=self.serve_forever, args=[0.02], daemon=True).start()

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()


class _Call(BaseRequestHandler):
    def handle(self):
        with suppress(OSError):
            if self.server.leads_to:
                self._pass_on()
            else:
                self.server.heard.extend(self.request.recv(2**16))
                self.request.sendall(self.server.answer)

    def _pass_on(self):
        with socket.create_connection(("127.0.0.1", self.server.leads_to)) as onward:
            while True:
                for end in select.select([self.request, onward], [], [])[0]:
                    if not (data := end.recv(2**16)):
                        return
                    if end is self.request:
                        self.server.heard.extend(data)
                    (onward if end is self.request else self.request).sendall(data)
