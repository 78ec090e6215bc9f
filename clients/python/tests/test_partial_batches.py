"""The plan and the cancellation of a batch whose submission is incomplete."""

import contextlib
import http.client
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import urlsplit

import pytest
from conftest import REPOSITORY, TIMEOUT_S

from gerdt import Client, ProgramJob, errors


@contextlib.contextmanager
def start_filtering_proxy(validator_url, job_id):
    """Yield the URL of a proxy, and an event before which it rejects requests with `job_id`."""
    is_unfiltered = threading.Event()

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            status, reply = 503, b""
            if is_unfiltered.is_set() or job_id.encode() not in body:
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
        threading.Thread(target=server.serve_forever).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}", is_unfiltered
        finally:
            server.shutdown()


def test_partial_batch_has_an_added_count_and_reports_its_cancellation(client, devnet):
    options = {"program": (REPOSITORY / "guests/elf/flood.elf").read_bytes(), "data": b"\xff\xff"}
    # No two of these inputs fit in one transaction.
    job_input = b"9000 1234 10".ljust(40_000)
    jobs = [
        ProgramJob(job_id=job_id, beneficiary="policy", limit=5, step_limit=10**8, input=job_input)
        for job_id in ["partial-added", "partial-missing-1", "partial-missing-2"]
    ]
    assert client.plan_batch("partial", jobs, **options).added_count is None

    validator_url = devnet.list_nodes("validator")[0]["rpc_url"]
    proxy = start_filtering_proxy(validator_url, "partial-missing")
    with proxy as (proxy_url, is_unfiltered), ThreadPoolExecutor() as pool:
        config_path = devnet.directory / "proxy.toml"
        config_path.write_text(
            f'validator_urls = ["{proxy_url}"]\n{devnet.config_path.read_text()}'
        )
        submission = pool.submit(Client(config_path).submit_batch, "partial", jobs, **options)
        try:
            deadline_s = time.monotonic() + TIMEOUT_S
            while not any(
                row.batch_id == "partial" and row.added_count for row in client.list_batches()
            ):
                assert not submission.done(), submission.result()
                assert time.monotonic() < deadline_s
                time.sleep(0.1)
            plan = client.plan_batch("partial", jobs, **options)
            assert (plan.added_count, plan.job_count) == (1, 2)
            cancelled = client.cancel_batch("partial")
            assert (cancelled.cancelled_count, cancelled.remaining_count) == (2, 1)
        finally:
            is_unfiltered.set()
        with pytest.raises(errors.RefusedError, match="cancelled"):
            submission.result(TIMEOUT_S)

    settled = client.wait_for_batch("partial", timeout_s=TIMEOUT_S)
    assert (settled.job_count, settled.is_cancelled) == (1, True)
