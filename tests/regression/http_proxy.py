"""An HTTP proxy in front of one node, whose test decides the fate of each request."""

import contextlib
import http.client
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer


@contextlib.contextmanager
def run_http_proxy(port, handle_request):
    """Yields the endpoint. handle_request(target, forward) returns forward(), or None to reset.

    `forward.body` is the request's body.
    """

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))

            def forward():
                connection = http.client.HTTPConnection("127.0.0.1", port)
                with contextlib.closing(connection):
                    connection.request(self.command, self.path, body, dict(self.headers))
                    response = connection.getresponse()
                    return response.status, response.getheaders(), response.read()

            forward.body = body
            with contextlib.suppress(OSError):
                if response := handle_request(self.path, forward):
                    status, headers, content = response
                    self.send_response(status)
                    for name, value in headers:
                        if name.startswith("Spantree-"):
                            self.send_header(name, value)
                    self.send_header("Content-Length", len(content))
                    self.end_headers()
                    self.wfile.write(content)

        do_POST = do_DELETE = do_GET

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        try:
            yield f"127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()
