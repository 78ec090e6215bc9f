"""Times each operation through the command, Python and HTTP, on a new devnet of short jobs.

It runs the `gerdt` on the PATH, checks that the interfaces agree, and prints a Markdown table.
"""

import argparse
import csv
import json
import statistics
import subprocess
import tempfile
import time
import urllib.request
from collections import defaultdict
from contextlib import chdir, contextmanager

import gerdt

BENEFICIARY_COUNT = 10_000
# More job ids would exceed the length of a command line.
MAX_HELD_COUNT = 40_000
JOBS_TABLE = 13
IBAN = "DE89370400440532013000"
PAIN001 = "--format pain001 --bank-details bank.csv --debtor insurer"
PAIN001_OPTIONS = {"format": "pain001", "bank_details_path": "bank.csv", "debtor": "insurer"}

http = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class Timings:
    """Wall times in seconds, by operation, interface and job count."""

    def __init__(self):
        self.samples = defaultdict(lambda: defaultdict(list))
        self.job_count = 0

    @contextmanager
    def measure_block(self, operation, interface):
        start_s = time.perf_counter()
        yield
        self.samples[operation][interface, self.job_count].append(time.perf_counter() - start_s)

    def measure_command(self, operation, arguments):
        with self.measure_block(operation, "Command"):
            return run_command(arguments)

    def measure_call(self, operation, function, *arguments, **options):
        with self.measure_block(operation, "Python"):
            return function(*arguments, **options)

    def measure_request(self, operation, url, body=None):
        with self.measure_block(operation, "HTTP"):
            return http.open(url, body and json.dumps(body).encode()).read()

    def print_table(self):
        columns = sorted({column for row in self.samples.values() for column in row})
        print("| Operation |", *(f"{name}, {count:,} |" for name, count in columns))
        print("|---|" + "--:|" * len(columns))
        for operation, row in self.samples.items():
            print(f"| {operation} |", *(f"{format_samples(row[column])} |" for column in columns))


def format_samples(samples):
    return f"{statistics.median(samples):.2f} ({max(samples):.2f})" if samples else ""


def create_command(arguments):
    return ["gerdt", "--config", "client.toml", *arguments.split()]


def run_command(arguments):
    return subprocess.check_output(create_command(arguments), text=True)


@contextmanager
def run_devnet():
    with tempfile.TemporaryDirectory() as directory, chdir(directory):
        run_command("devnet up --dir .")
        try:
            yield
        finally:
            run_command("devnet down --dir .")


def write_inputs(batch, job_count):
    """Each batch gets its own beneficiaries, so that no job equals a paid one."""
    with open("jobs.csv", "w") as file:
        file.write("job_id,beneficiary,limit,steps,seed,kernel,result_bytes\n")
        for index in range(job_count):
            beneficiary = f"{batch}-{index % BENEFICIARY_COUNT}"
            file.write(f"j{index},{beneficiary},10,1e4,{index},montecarlo,0\n")
    with open("bank.csv", "w") as file:
        file.write(f"beneficiary,name,iban\ninsurer,Insurer,{IBAN}\n")
        for index in range(BENEFICIARY_COUNT):
            file.write(f"{batch}-{index},Holder {index},{IBAN}\n")


def write_statement(payments_path):
    """Write a camt.053 in which each payment is a debit with its own reference."""
    with open(payments_path) as payments, open("statement.xml", "w") as file:
        file.write("<Document><BkToCstmrStmt><Stmt>\n")
        for row in csv.DictReader(payments):
            file.write(
                f'<Ntry><Amt Ccy="EUR">{row["payout"]}</Amt><CdtDbtInd>DBIT</CdtDbtInd>'
                f"<Sts>BOOK</Sts><AcctSvcrRef>{row['job_id']}</AcctSvcrRef><NtryDtls><TxDtls><Refs>"
                f"<EndToEndId>{row['payment_id']}</EndToEndId></Refs></TxDtls></NtryDtls></Ntry>\n"
            )
        file.write("</Stmt></BkToCstmrStmt></Document>\n")


def measure_commands(timings, batch):
    """Return the batch's total payout."""
    measure, bundle = timings.measure_command, "bundle --genesis genesis.json"
    job_ids = " ".join(f"j{index}" for index in range(min(timings.job_count, MAX_HELD_COUNT)))
    write_inputs(batch, timings.job_count)
    measure("batch run-local", "batch run-local jobs.csv")
    for operation in ["batch submit", "batch submit, repeated"]:
        measure(operation, f"batch submit jobs.csv --batch-id {batch} --event {batch}")
    total = json.loads(measure("batch wait", f"batch wait {batch} --json"))["total_payout"]
    measure("batch wait, settled", f"batch wait {batch}")
    measure("status", "status")
    measure("account statement", "account statement")
    measure("batch report", f"batch report {batch}")
    measure("job show", f"job show {batch} j7")
    measure("result get", f"result get {batch} j7 --output result")
    measure("payment list", f"payment list {batch}")
    measure("payment hold", f"payment hold {batch} {job_ids}")
    measure("payment release", f"payment release {batch} {job_ids}")
    export = f"payment export {batch} --run-id run --output"
    measure("payment export, new run, pain.001", f"{export} {batch}.xml {PAIN001}")
    measure("payment export, repeated, CSV", f"{export} {batch}.csv")
    approval = f"payment approve {batch} --run-id run --bank-details bank.csv --debtor insurer"
    measure("payment approve, dry run", f"{approval} --dry-run")
    write_statement(f"{batch}.csv")
    measure("payment reconcile", "payment reconcile statement.xml")
    measure("payment statement", f"payment statement {batch}")
    measure("policy show", f"policy show {batch}-7 --from-batch {batch}")
    measure("evidence export", f"evidence export {batch} --output bundle")
    measure("evidence verify", f"evidence verify {bundle}")
    verification = f"evidence verify {bundle} --payments {batch}.xml --bank-details bank.csv"
    summary = measure("evidence verify, pain.001", verification)
    assert f"{total} EUR; its file matches" in summary
    measure("evidence rerun", f"evidence rerun {bundle} j7")
    return total


def measure_calls(timings, batch):
    """Return the batch's number and total payout."""
    measure, client = timings.measure_call, gerdt.Client("client.toml")
    write_inputs(batch, timings.job_count)
    for operation in ["batch submit", "batch submit, repeated"]:
        number = measure(operation, client.submit_batch, batch, "jobs.csv", event=batch).number
    measure("batch wait", client.wait_for_batch, batch)
    measure("batch wait, settled", client.wait_for_batch, batch)
    measure("status", client.fetch_status)
    rows = measure("batch report", client.fetch_report, batch)
    measure("result get", client.fetch_result, batch, "j7")
    measure("payment list", client.fetch_payments, batch)
    job_ids = [row.job_id for row in rows[:MAX_HELD_COUNT]]
    measure("payment hold", client.hold_payments, batch, job_ids)
    measure("payment release", client.release_payments, batch, job_ids)
    export = client.export_payments, batch, "run"
    measure("payment export, new run, pain.001", *export, f"{batch}.xml", **PAIN001_OPTIONS)
    run = measure("payment export, repeated, CSV", *export, f"{batch}.csv")
    options = {"bank_details_path": "bank.csv", "debtor": "insurer", "dry_run": True}
    measure("payment approve, dry run", client.approve_run, batch, "run", **options)
    write_statement(f"{batch}.csv")
    summary = measure("payment reconcile", client.reconcile_payments, "statement.xml")
    assert summary.paid_count == run.payment_count
    measure("payment statement", client.fetch_statements, batch)
    measure("policy show", client.fetch_policy, f"{batch}-7", from_batch=batch)
    bundle = measure("evidence export", client.export_evidence, batch)
    verification = gerdt.verify_evidence, bundle, "genesis.json"
    assert measure("evidence verify", *verification).rows == rows
    options = {"payment_paths": [f"{batch}.xml"], "bank_details_path": "bank.csv"}
    measure("evidence verify, pain.001", *verification, **options)
    return number, str(run.total)


def measure_requests(timings, number):
    measure, url = timings.measure_request, gerdt.Client("client.toml").fetch_status().validator_url
    measure("status", f"{url}/v1/status")
    start, end = ([JOBS_TABLE, *batch.to_bytes(4)] for batch in [number, number + 1])
    query = {"ranges": [{"start": start, "end": end}], "max_rows": 16_384}
    measure("query, one page of jobs", f"{url}/v1/query", query | {"min_height": 0, "wait_ms": 0})
    command = create_command("dashboard --listen 127.0.0.1:0")
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as dashboard:
        try:
            url = f"{dashboard.stdout.readline().strip()}api/batches/{number}"
            measure("dashboard, first totals", url)
            measure("dashboard, search", f"{url}/jobs?filter=all&search=python&page=0")
            measure("job show", f"{url}/jobs/7")
        finally:
            dashboard.terminate()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("job_counts", type=int, nargs="+", help="at least 8 each")
    parser.add_argument("--run-count", type=int, default=3)
    arguments, timings = parser.parse_args(), Timings()
    with run_devnet():
        for job_count in arguments.job_counts:
            timings.job_count = job_count
            for index in range(arguments.run_count):
                expected_total = measure_commands(timings, f"command-{job_count}-{index}")
                number, total = measure_calls(timings, f"python-{job_count}-{index}")
                assert total == expected_total
                measure_requests(timings, number)
    timings.print_table()


if __name__ == "__main__":
    main()
