"""Calls that block: signals, threads, forks, timeouts and outages."""

import contextlib
import multiprocessing
import os
import signal
import threading
import tomllib
from concurrent import futures
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import TIMEOUT_S, create_job, start_devnet

from gerdt import Client, errors


@contextlib.contextmanager
def pause_nodes(nodes):
    try:
        for node in nodes:
            os.kill(node["pid"], signal.SIGSTOP)
        yield
    finally:
        for node in nodes:
            os.kill(node["pid"], signal.SIGCONT)


@contextlib.contextmanager
def block_readers(path):
    os.mkfifo(path, 0o600)
    with open(path, "r+b", buffering=0):
        try:
            yield
        finally:
            path.unlink()


def test_unsettled_batch_times_out_and_has_no_outcome(client, devnet):
    with pause_nodes(devnet.list_nodes("executor") + devnet.list_nodes("watcher")):
        client.submit_batch("paused", [create_job()])
        with pytest.raises(errors.WaitTimeoutError, match="1 are saved and 0 settled"):
            client.wait_for_batch("paused", timeout_s=5)
        [row] = client.fetch_report("paused")
        assert (row.payout, row.result_root, row.verified) == (None, None, False)
        with pytest.raises(errors.NotReadyError):
            client.fetch_result("paused", row.job_id)
        with pytest.raises(errors.NotReadyError):
            client.export_evidence("paused")
    assert client.wait_for_batch("paused", timeout_s=TIMEOUT_S).job_count == 1


@pytest.fixture
def default_sigint_handler():
    """Install the handler that Python omits in a background job, which ignores SIGINT."""
    previous_handler = signal.signal(signal.SIGINT, signal.default_int_handler)
    yield
    signal.signal(signal.SIGINT, previous_handler)


@pytest.mark.usefixtures("default_sigint_handler")
def test_sigint_interrupts_a_submission_that_can_then_be_repeated(client, devnet):
    with pause_nodes(devnet.list_nodes("validator")):
        # The timer's thread runs only if the call releases the GIL.
        threading.Timer(1, os.kill, [os.getpid(), signal.SIGINT]).start()
        with pytest.raises(KeyboardInterrupt) as raised:
            client.submit_batch("interrupted", [create_job()])
        assert raised.value.__context__ is None
    with ThreadPoolExecutor() as pool:
        batches = pool.map(client.submit_batch, ["interrupted"] * 4, [[create_job()]] * 4)
        assert len({batch.number for batch in batches}) == 1
    assert len(client.fetch_report("interrupted")) == 1


def test_wait_outlasts_an_outage_that_fails_a_read(client, devnet):
    client.submit_batch("outage", [create_job()])
    with ThreadPoolExecutor() as pool:
        with pause_nodes(devnet.list_nodes("validator")):
            wait = pool.submit(client.wait_for_batch, "outage", timeout_s=TIMEOUT_S)
            with pytest.raises(TimeoutError):
                wait.result(timeout=1)
            with pytest.raises(errors.UnavailableError):
                client.fetch_report("outage")
        assert wait.result().job_count == 1


def test_forked_process_needs_its_own_client(client, devnet):
    def use_clients():
        with pytest.raises(errors.ConfigError, match="after a fork"):
            client.fetch_status()
        assert Client(devnet.config_path).fetch_status().height > 0
        Client(devnet.config_path).submit_batch("forked", jobs)
        assert len(Client(devnet.config_path).fetch_payments("parent")) == len(jobs)

    # Planning and listing payments start threads, which the child does not inherit.
    jobs = [create_job(job_id=f"forked-{index}") for index in range(4)]
    client.submit_batch("parent", jobs)
    client.fetch_payments("parent")
    process = multiprocessing.get_context("fork").Process(target=use_clients, daemon=True)
    process.start()
    process.join(TIMEOUT_S)
    assert process.exitcode == 0


@pytest.mark.usefixtures("default_sigint_handler")
def test_planning_threads_block_neither_reads_nor_signals(devnet):
    # Planning reads the key file, so a FIFO suspends it for as long as the test needs.
    key_path, config_path = devnet.directory / "fifo.key", devnet.directory / "fifo.toml"
    config = devnet.config_path.read_text()
    key_name = tomllib.loads(config)["key_file"]
    config_path.write_text(config.replace(key_name, key_path.name))
    shared = Client(config_path)
    with ThreadPoolExecutor(4) as pool, block_readers(key_path):
        plans = [pool.submit(shared.plan_batch, "plan", [create_job()]) for _ in range(3)]
        assert not futures.wait(plans, timeout=1).done
        assert pool.submit(shared.fetch_status).result(TIMEOUT_S).height > 0
        threading.Timer(0.2, os.kill, [os.getpid(), signal.SIGINT]).start()
        with pytest.raises(KeyboardInterrupt):
            shared.plan_batch("plan", [create_job()])


def test_wait_for_expired_results_fails():
    with start_devnet("--retention-blocks=100") as network:
        client = Client(network.config_path)
        client.submit_batch("expired", [create_job(result_bytes=1000)])
        end_height = client.wait_for_batch("expired", timeout_s=TIMEOUT_S).height + 120
        while client.fetch_status().height < end_height:
            pass
        with pytest.raises(errors.UnavailableError, match="only 0 results are stored"):
            client.wait_for_batch("expired", timeout_s=TIMEOUT_S, include_results=True)
