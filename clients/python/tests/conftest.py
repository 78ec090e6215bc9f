"""A devnet of separate processes, run by the executable that `cargo build` produces."""

import contextlib
import http.client
import json
import os
import subprocess
import tempfile
import threading
from decimal import Decimal
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import urlsplit

import pytest

from gerdt import Client, WorkloadJob

REPOSITORY = Path(__file__).parents[3]
BINARY = Path(os.environ.get("CARGO_TARGET_DIR", REPOSITORY / "target")).resolve() / "debug/gerdt"
# Bounds every wait. It detects a hang and says nothing about speed.
TIMEOUT_S = 600


class Devnet:
    def __init__(self, directory):
        self.directory = Path(directory)
        self.config_path = self.directory / "client.toml"

    def run_command(self, *arguments):
        """Run a `gerdt` command that must succeed, and return its JSON output."""
        command = [BINARY, "--json", "--config", self.config_path, *arguments]
        return json.loads(subprocess.check_output(command, timeout=TIMEOUT_S))

    def list_nodes(self, role):
        nodes = json.loads((self.directory / "devnet.json").read_text())["nodes"]
        return [node for node in nodes if node["role"] == role]


@contextlib.contextmanager
def start_devnet(*options):
    with tempfile.TemporaryDirectory(prefix="gerdt-test-") as directory:
        network = Devnet(directory)
        network.run_command(
            "devnet", "up", "--dir", directory, "--executors=1", "--watchers=1", *options
        )
        try:
            yield network
        finally:
            network.run_command("devnet", "down", "--dir", directory)


@contextlib.contextmanager
def start_proxy(devnet, choose_failure):
    """Yield a configuration whose only URL is a proxy.

    It forwards a request unless `choose_failure(path, body)` returns an HTTP status.
    """
    validator_url = devnet.list_nodes("validator")[0]["rpc_url"]

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            status, reply = choose_failure(self.path, body), b""
            if status is None:
                connection = http.client.HTTPConnection(urlsplit(validator_url).netloc)
                with contextlib.closing(connection):
                    connection.request(self.command, self.path, body, self.headers)
                    response = connection.getresponse()
                    status, reply = response.status, response.read()
            with contextlib.suppress(ConnectionError):
                self.send_response(status)
                self.send_header("Content-Length", str(len(reply)))
                self.end_headers()
                self.wfile.write(reply)

        do_GET = do_POST

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        config_path = devnet.directory / f"proxy-{server.server_port}.toml"
        config_path.write_text(
            f'validator_urls = ["http://127.0.0.1:{server.server_port}"]\n'
            + devnet.config_path.read_text()
        )
        threading.Thread(target=server.serve_forever).start()
        try:
            yield config_path
        finally:
            server.shutdown()


@pytest.fixture(scope="session")
def devnet():
    with start_devnet() as network:
        yield network


@pytest.fixture
def client(devnet):
    return Client(devnet.config_path)


def create_job(**fields):
    defaults = {"job_id": "job", "beneficiary": "policy", "steps": 2_000_000, "result_bytes": 0}
    return WorkloadJob(**defaults | {"limit": Decimal("250000.01")} | fields)
