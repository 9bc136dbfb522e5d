"""Proxies in front of the nodes, which lose responses and refuse requests when a case says so."""

import http.client
import http.server
import threading
import time
from collections import namedtuple

LOSE = "lose"
FREEZE = "freeze"
SILENCE = "silence"

Request = namedtuple("Request", "method path body at")


class Proxies:
    def __init__(self, nodes):
        self.lock = threading.Lock()
        self.reset()
        self.servers = [self.serve(node) for node in nodes]
        self.urls = [f"http://127.0.0.1:{server.server_port}" for server in self.servers]

    def reset(self):
        self.requests = []
        self.faults = []
        self.frozen = set()

    def freeze_next(self, method, part_of_path):
        """The proxy that gets the next such request stops answering anything, until the next reset."""
        self.plan(method, part_of_path, FREEZE)

    def plan(self, method, part_of_path, *faults):
        """The next such requests each meet one of these: a status, None for no fault, or LOSE for a lost response.

        With SILENCE the response is lost too, but its connection stays open until the client gives it up.
        """
        self.faults += [(method, part_of_path, fault) for fault in faults]

    def seen(self, method, part_of_path):
        return [it for it in self.requests if it.method == method and part_of_path in it.path]

    def fault_for(self, request):
        with self.lock:
            self.requests.append(request)
            for planned in self.faults:
                if planned[0] == request.method and planned[1] in request.path:
                    self.faults.remove(planned)
                    return planned[2]

    def serve(self, node):
        server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        server.proxies, server.node = self, node.removeprefix("http://")
        server.handle_error = lambda *_: None  # A client that has left, or a node that is down, closes the connection.
        threading.Thread(target=server.serve_forever, daemon=True).start()
        return server


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def relay(self):
        body = self.rfile.read(int(self.headers.get("content-length", 0)))
        fault = self.server.proxies.fault_for(Request(self.command, self.path, body, time.monotonic()))
        if fault == FREEZE:
            self.server.proxies.frozen.add(self.server)
        while self.server in self.server.proxies.frozen:
            fault = LOSE
            time.sleep(0.05)
        status, answer = (fault, b'{"detail": "planned"}') if isinstance(fault, int) else self.forward(body)
        if fault == SILENCE:
            self.rfile.read(1)
        if fault in (LOSE, SILENCE):
            self.close_connection = True
            return
        self.send_response(status)
        self.send_header("content-length", len(answer))
        self.send_header("retry-after", 1)
        self.end_headers()
        self.wfile.write(answer)

    do_GET = do_PUT = do_POST = do_DELETE = relay

    def forward(self, body):
        node = http.client.HTTPConnection(self.server.node)
        try:
            node.request(self.command, self.path, body, {"content-type": self.headers.get("content-type", "")})
            response = node.getresponse()
            return response.status, response.read()
        finally:
            node.close()

    def log_message(self, *_):
        pass
