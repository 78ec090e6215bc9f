"""The plan and the cancellation of a batch whose submission is incomplete."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import REPOSITORY, TIMEOUT_S, start_proxy

from gerdt import Client, ProgramJob, errors


def test_partial_batch_has_an_added_count_and_reports_its_cancellation(client, devnet):
    options = {"program": (REPOSITORY / "guests/elf/flood.elf").read_bytes(), "data": b"\xff\xff"}
    # No two of these inputs fit in one transaction.
    job_input = b"9000 1234 10".ljust(40_000)
    jobs = [
        ProgramJob(job_id=job_id, beneficiary="policy", limit=5, step_limit=10**8, input=job_input)
        for job_id in ["partial-added", "partial-missing-1", "partial-missing-2"]
    ]
    assert client.plan_batch("partial", jobs, **options).added_count is None

    is_unfiltered = threading.Event()

    def choose_failure(_path, body):
        return 503 if b"partial-missing" in body and not is_unfiltered.is_set() else None

    with start_proxy(devnet, choose_failure) as config_path, ThreadPoolExecutor() as pool:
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
