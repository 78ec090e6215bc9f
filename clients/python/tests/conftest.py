"""A devnet of separate processes, run by the executable that `cargo build` produces."""

import contextlib
import json
import os
import subprocess
import tempfile
from decimal import Decimal
from pathlib import Path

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
