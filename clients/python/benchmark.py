"""Times each call of the package on one batch of short jobs with empty results."""

import argparse
import time
import uuid
from pathlib import Path

import gerdt


def measure_call(function, *arguments):
    """Print the wall time of a call and the CPU time of this process, and return its value."""
    start_s, start_cpu_s = time.perf_counter(), time.process_time()
    value = function(*arguments)
    wall_s, cpu_s = time.perf_counter() - start_s, time.process_time() - start_cpu_s
    print(f"{function.__name__}: {wall_s:.3f} s, CPU {cpu_s:.3f} s")
    return value


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("devnet_directory", type=Path)
    parser.add_argument("job_count", type=int)
    arguments = parser.parse_args()
    client = gerdt.Client(arguments.devnet_directory / "client.toml")
    batch_id = f"benchmark-{uuid.uuid4()}"
    jobs = [
        gerdt.WorkloadJob(
            job_id=str(seed), beneficiary="policy", limit=10, steps=1000, seed=seed, result_bytes=0
        )
        for seed in range(arguments.job_count)
    ]
    measure_call(client.submit_batch, batch_id, jobs)
    batch = measure_call(client.wait_for_batch, batch_id)
    rows = measure_call(client.fetch_report, batch_id)
    bundle = measure_call(client.export_evidence, batch_id)
    genesis_path = arguments.devnet_directory / "genesis.json"
    evidence = measure_call(gerdt.verify_evidence, bundle, genesis_path)
    assert evidence.rows == rows
    assert [row.job_id for row in rows if row.status == "final"] == [job.job_id for job in jobs]
    assert sum(row.payout for row in rows) == batch.total_payout


if __name__ == "__main__":
    main()
