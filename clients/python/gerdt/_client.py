"""The typed interface of the native client."""

import json
import math
import os
import warnings
from collections.abc import Sequence
from datetime import date, datetime, time
from decimal import Decimal
from pathlib import Path
from typing import Any, Literal, Unpack

from gerdt import _native
from gerdt._jobs import FilePath, Jobs, SubmitOptions, create_table, format_amount, validate_event
from gerdt._records import (
    AbortedBatch,
    BatchPlan,
    BatchRow,
    CancelledBatch,
    DecisionSummary,
    Evidence,
    ExportSummary,
    NetworkStatus,
    Overpayment,
    PayerStatement,
    Payment,
    PayoutReceipt,
    ReportRow,
    Rows,
    RunReview,
    SettledBatch,
    Settlement,
    SubmittedBatch,
    create_record,
    create_rows,
)
from gerdt._statements import PolicyStatement, ReconcileSummary
from gerdt.errors import InvalidInputError


def encode_json(request: object) -> str:
    """Encode a request with paths, dates and times."""

    def encode_value(value: Any) -> Any:
        if isinstance(value, time):
            # `isoformat` omits a zone whose offset depends on the date.
            if value.tzinfo is not None:
                raise InvalidInputError(f"invalid cutoff {value}: a time zone needs a datetime")
            return value.isoformat("seconds")
        return value.isoformat() if isinstance(value, date) else os.fspath(value)

    return json.dumps(request, default=encode_value)


def format_total(name: str, total: Decimal | int | None) -> str | None:
    return None if total is None else format_amount(name, total)


def create_summary(summary: dict[str, Any]) -> ExportSummary:
    if summary["ambiguity"]:
        warnings.warn(summary["ambiguity"], stacklevel=3)
    return create_record(ExportSummary, summary)


def flatten_models(summary: dict[str, Any]) -> None:
    for model in summary["models"]:
        model |= {"data": model["data"] and model["data"]["root"], "dataset": model.get("dataset")}
        model.setdefault("declarations", [])


class Client:
    """A client that trusts only the genesis, and checks the proofs of every reply.

    Threads may share it. Its methods release the GIL while they wait, and Ctrl-C interrupts them.
    """

    def __init__(self, config_path: FilePath) -> None:
        """Load the `client.toml` at `config_path`. This sends no request."""
        # The key and height files are opened later, possibly after a change of directory.
        self._native = _native.NativeClient(Path(config_path).absolute())

    def fetch_status(self) -> NetworkStatus:
        """Return the certified height and whether blocks are becoming final."""
        return create_record(NetworkStatus, json.loads(self._native.fetch_status()))

    def get_height(self) -> int:
        """Return the height of the latest reply, which never decreases. This sends no request."""
        return self._native.get_height()

    def plan_batch(
        self, batch_id: str, jobs: Jobs, **options: Unpack[SubmitOptions]
    ) -> BatchPlan | None:
        """Make the checks of `submit_batch` and project the batch, without spending anything.

        Return `None` if the batch is complete. Of a partial batch, project the missing jobs.
        """
        plan = json.loads(self._native.plan_batch(batch_id, create_table(jobs, options)))
        if plan is None:
            return None
        plan["rates"] = {row["program"]: row["rate"] for row in plan["rates"]}
        return create_record(BatchPlan, plan)

    def submit_batch(
        self, batch_id: str, jobs: Jobs, **options: Unpack[SubmitOptions]
    ) -> SubmittedBatch:
        """Submit a batch, and return once all of it is in final blocks.

        The call may be interrupted and repeated: each job is added once.

        Args:
            batch_id: The batch's name, unique for this account.
            jobs: The path of a CSV, `.xlsx` or Parquet file, or the jobs themselves.
            program: The RV64GC ELF file that every `ProgramJob` runs.
            data: Up to 256 MiB that every job of `program` can read.
            data_directory: Instead of `data`, a directory that every job sees read-only.
            no_data: Run without `data` although `program` refers to a data file.
            no_verifier: Name no verifier. A wrong result then becomes final unless some watcher
                challenges it.
            allow_failures: Submit even if every sampled job fails, or one fails for lack of a
                declaration.
            allow_unusual_ids: Accept ids that look like formatted numbers, quoted text or IBANs.
            allow_shared_policies: State that one policy id is one policy, whatever its payers.
            no_control_totals: Submit a file to a production chain without its control totals.
            allow_late_close: Submit even if the batch's windows cannot close within a day.
            allow_zeroed_ids: Accept long numeric ids that end in zeros, as if they were rounded.
            columns: The file's heading for each column. `job_id`, `input` and `arguments` can
                join several.
            ignore_columns: Headings with no effect on a payout. `"*"` stands for all others.
            step_limit: That of each job whose row has none.
            priority: That of each job whose row has none. Jobs of 9 run first, and of 0 last.
            expect_job_count: Refuse the jobs unless there are exactly this many.
            expect_total_limit: Refuse the jobs unless their limits have exactly this sum.
            rate: Declare this speed in steps per second instead of measuring it.
            event: As in `declare_event`.
            retry_of: As in `declare_event`.
            corrects: As in `declare_event`.
            data_sha256: The provider's digest of `data`, in hexadecimal.
            no_data_digest: Submit `data` to a production chain without its digest.
            default_payout: Declare what a job pays if it sets no payout, instead of failing.
            handles_nans: Declare that `program` may compute, compare and convert NaNs.
            optional_paths: Declare the files that `program` may look for although they are absent.
            read_to_end: Declare the files whose end `program` expects to meet, such as `"data"`.
            output_files: The files or directories, written by a job, that form its result as a
                tar archive. `*` matches any text.
            environment: Every job's environment variables, which are public.
            payout_routine: The ELF file that runs after `program`, and sets the payout.
        """
        reply = self._native.submit_batch(batch_id, create_table(jobs, options))
        return create_record(SubmittedBatch, json.loads(reply))

    def list_batches(self) -> Rows[BatchRow]:
        """Return the owner's batches, oldest first."""
        return create_rows(BatchRow, *json.loads(self._native.list_batches()))

    def abort_batch(self, batch_id: str) -> AbortedBatch:
        """Withdraw every job that has no claim yet. The call may be interrupted and repeated."""
        return create_record(AbortedBatch, json.loads(self._native.abort_batch(batch_id)))

    def cancel_batch(self, batch_id: str) -> CancelledBatch:
        """Release the escrow of the jobs that an interrupted submission has not added."""
        return create_record(CancelledBatch, json.loads(self._native.cancel_batch(batch_id)))

    def wait_for_batch(
        self, batch_id: str, *, timeout_s: float = math.inf, include_results: bool = False
    ) -> SettledBatch:
        """Wait, through any outage, until every job is final, failed or aborted.

        Args:
            batch_id: The batch, as named at submission.
            timeout_s: Raise `WaitTimeoutError` after this many seconds.
            include_results: Also wait until validators store every result, and raise
                `UnavailableError` if one is absent or overdue.
        """
        if not timeout_s > 0:
            raise InvalidInputError(f"timeout_s is {timeout_s}, expected a positive number")
        reply = self._native.wait_for_batch(batch_id, timeout_s, include_results)
        batch, counts, height = json.loads(reply)
        job_count = batch["settled_count"]
        return SettledBatch(batch_id, job_count, Decimal(batch["total_payout"]), height, **counts)

    def fetch_report(self, batch_id: str) -> Rows[ReportRow]:
        """Return every job in submission order. Range proofs show that none is missing."""
        return create_rows(ReportRow, *json.loads(self._native.fetch_report(batch_id)))

    def fetch_result(self, batch_id: str, job_id: str) -> bytes:
        """Download a settled job's result, checked against its `result_root`."""
        return self._native.fetch_result(batch_id, job_id)

    def upload_dataset(self, directory: FilePath, *, no_data_digest: bool = False) -> str:
        """Store `directory` on the validators and return its root. A repetition resumes."""
        return self._native.upload_dataset(Path(directory), no_data_digest)

    def download_dataset(
        self, root: str, output_directory: FilePath, *, paths: Sequence[FilePath] = ()
    ) -> int:
        """Create `output_directory` with a dataset's files, or those in `paths`, and count them."""
        return self._native.download_dataset(root, Path(output_directory), paths)

    def fetch_payments(self, batch_id: str) -> Rows[Payment]:
        """Return every job's payment state and run, in submission order."""
        return create_rows(Payment, *json.loads(self._native.fetch_payments(batch_id)))

    def fetch_overpayments(self, batch_id: str) -> Rows[Overpayment]:
        """Return who has been overpaid for the batch's jobs, by any batch of its event."""
        return create_rows(Overpayment, *json.loads(self._native.fetch_overpayments(batch_id)))

    def export_payments(
        self,
        batch_id: str,
        run_id: str,
        output_path: FilePath,
        *,
        format: Literal["csv", "pain001"] = "csv",
        bank_details_path: FilePath | None = None,
        debtor: str | None = None,
        execution_date: date | None = None,
        payout_unit: Literal["hundredths", "minor"] | None = None,
        replace_payout_unit: bool = False,
        max_file_payments: int | None = None,
        max_file_total: Decimal | int | None = None,
        min_executions: int | None = None,
        dry_run: bool = False,
    ) -> ExportSummary:
        """Record a payment run on the ledger and write its file.

        After an interruption or any error, repeat the call with the same `run_id`.

        Args:
            batch_id: The batch, as named at submission.
            run_id: A new id covers the payments that are in no run. A used id gives its
                payments again.
            output_path: The file to write. It appears complete or not at all, and replaces
                only a preview.
            format: `pain001` is ISO 20022 pain.001.001.09.
            bank_details_path: A CSV file of `beneficiary,name,iban` and optionally `bic`.
            debtor: The row of the bank details that holds the paying account, for `pain001`.
            execution_date: For `pain001`. The default is the UTC date of the run.
            payout_unit: What the program's payout counts, on a chain of release 0.3.0 in a
                currency without two decimals.
            replace_payout_unit: Let a new run have another `payout_unit` than the previous one.
            max_file_payments: Split a new run into numbered files of at most this many payments.
            max_file_total: Split a new run into numbered files of at most this total.
            min_executions: First execute each unpaid job that fewer parties have executed, and
                hold it if it differs.
            dry_run: Make every check and write a preview, but record no run.
        """
        request = {
            "batch_id": batch_id,
            "run_id": run_id,
            "output_path": output_path,
            "format": format,
            "bank_details_path": bank_details_path,
            "debtor": debtor,
            "execution_date": execution_date,
            "payout_unit": payout_unit,
            "replaces_payout_unit": replace_payout_unit,
            "max_file_payments": max_file_payments,
            "max_file_total": format_total("max_file_total", max_file_total),
            "min_executions": min_executions,
            "is_dry_run": dry_run,
        }
        return create_summary(json.loads(self._native.export_payments(encode_json(request))))

    def settle_batch(
        self,
        batch_id: str,
        jobs: Jobs,
        output_path: FilePath,
        *,
        run_id: str = "settle",
        cutoff: datetime | time | None = None,
        evidence_path: FilePath | None = None,
        format: Literal["csv", "pain001"] = "csv",
        bank_details_path: FilePath | None = None,
        debtor: str | None = None,
        execution_date: date | None = None,
        max_file_payments: int | None = None,
        max_file_total: Decimal | int | None = None,
        min_executions: int | None = None,
        **options: Unpack[SubmitOptions],
    ) -> Settlement:
        """Submit a batch, wait for it and write its payment files.

        After an interruption or any error, the same call continues and pays nothing twice.
        The other arguments are those of `submit_batch` and `export_payments`.

        Args:
            batch_id: The batch's name, unique for this account.
            jobs: The path of a CSV, `.xlsx` or Parquet file, or the jobs themselves.
            output_path: The payment file. Several files get their numbers before its extension.
            run_id: After a partial night, a new id pays what has become payable since.
            cutoff: Export what is final at this time. A `time` is the first such local time
                after the batch's creation.
            evidence_path: Also write the evidence bundle, if every job is settled.
        """
        export = {
            "batch_id": batch_id,
            "run_id": run_id,
            "output_path": output_path,
            "format": format,
            "bank_details_path": bank_details_path,
            "debtor": debtor,
            "execution_date": execution_date,
            "max_file_payments": max_file_payments,
            "max_file_total": format_total("max_file_total", max_file_total),
            "min_executions": min_executions,
        }
        request = {"export": export, "cutoff": cutoff, "evidence_path": evidence_path}
        table = create_table(jobs, options)
        reply = json.loads(self._native.settle_batch(table, encode_json(request)))
        return Settlement(reply["outcome"], create_summary(reply["export"]), reply["evidence_path"])

    def approve_run(
        self,
        batch_id: str,
        run_id: str,
        *,
        bank_details_path: FilePath | None = None,
        debtor: str | None = None,
        expect_total: Decimal | int | None = None,
        dry_run: bool = False,
    ) -> RunReview:
        """Check a run against the ledger and your own bank details, and vote for it.

        It raises `VerificationError` if either differs. With `dry_run` it does not vote.
        """
        return self._vote_on_run(
            batch_id=batch_id,
            run_id=run_id,
            verdict="approve",
            bank_details_path=bank_details_path,
            debtor=debtor,
            expected_total=format_total("expect_total", expect_total),
            is_dry_run=dry_run,
        )

    def cancel_run(self, batch_id: str, run_id: str, *, dry_run: bool = False) -> RunReview:
        """Vote to cancel a run that was never sent to the bank. Its jobs become payable again."""
        return self._vote_on_run(
            batch_id=batch_id, run_id=run_id, verdict="cancel", is_dry_run=dry_run
        )

    def _vote_on_run(self, **request: object) -> RunReview:
        review = json.loads(self._native.vote_on_run(encode_json(request)))
        flatten_models(review)
        return create_record(RunReview, review)

    def reconcile_payments(
        self, *paths: FilePath, confirm_rejections: bool = False, dry_run: bool = False
    ) -> ReconcileSummary:
        """Record the bank's replies. Rejected and returned payments become payable again.

        Args:
            paths: Files in pain.002, camt.052, camt.053 or camt.054, or tables of `payment_id`,
                `status` and optionally `reason`, `booking_date` and `kept_amount`. Their order and
                repetition do not matter.
            confirm_rejections: Also record the rejections that may concern a second copy.
            dry_run: Record nothing.
        """
        request = {"paths": paths, "confirms_rejections": confirm_rejections, "is_dry_run": dry_run}
        reply = self._native.reconcile_payments(encode_json(request))
        return create_record(ReconcileSummary, json.loads(reply))

    def fetch_policy(self, reference: str, *, from_batch: str | None = None) -> PolicyStatement:
        """Return what a beneficiary or `policy_id` is owed and was sent, in all batches.

        It reads every job of the owner, apart from those submitted before the batch `from_batch`.
        """
        return create_record(
            PolicyStatement, json.loads(self._native.fetch_policy(reference, from_batch))
        )

    def export_policy_evidence(self, reference: str, *, from_batch: str | None = None) -> bytes:
        """Return the proofs of `fetch_policy`, for `verify_policy_evidence`."""
        return self._native.export_policy_evidence(reference, from_batch)

    def fetch_statements(self, batch_id: str) -> Rows[PayerStatement]:
        """Return what each payer owes for the batch."""
        return create_rows(PayerStatement, *json.loads(self._native.fetch_statements(batch_id)))

    def declare_event(
        self,
        batch_id: str,
        *,
        event: str | None = None,
        retry_of: str | None = None,
        corrects: str | None = None,
        distinct_from: Sequence[str] = (),
    ) -> int:
        """State what a batch that reuses paid job ids is, and return the height that shows it.

        Args:
            batch_id: The batch, as named at submission.
            event: The event that the batch pays for. A job id is paid once per event.
            retry_of: The batch that this one repeats. What that one or a retry of it has paid
                is not paid again.
            corrects: The batch whose payouts this one replaces. Its runs pay the differences.
            distinct_from: Batches that are other events than this batch and its retries. A
                declaration that needs them is refused with their ids.
        """
        validate_event(event, retry_of, corrects)
        return self._native.declare_event(batch_id, event, retry_of, corrects, distinct_from)

    def hold_payments(self, batch_id: str, job_ids: Sequence[str]) -> DecisionSummary:
        """Keep payments out of future runs. The jobs need not be final yet."""
        return self._decide_payments(batch_id, select_ids(job_ids), "hold")

    def release_payments(
        self,
        batch_id: str,
        job_ids: Sequence[str],
        *,
        unverified: bool = False,
        duplicate: bool = False,
    ) -> DecisionSummary:
        """Lift holds.

        Args:
            batch_id: The batch, as named at submission.
            job_ids: The jobs to release.
            unverified: Pay even if no verifier has confirmed the result.
            duplicate: Pay even if another batch has paid the job.
        """
        decision = "release_unverified" if unverified else "release"
        return self._decide_payments(
            batch_id, select_ids(job_ids), f"{decision}_duplicate" if duplicate else decision
        )

    def release_all_duplicates(self, batch_id: str) -> DecisionSummary:
        """Let the next run pay again every job in the state `duplicate`."""
        return self._decide_payments(batch_id, {"state": "duplicate"}, "release_duplicate")

    def release_all_ambiguous(self, batch_id: str) -> DecisionSummary:
        """Let the next run pay every `ambiguous` job whose beneficiary has changed.

        Unless the batch is a correction, the former beneficiary keeps its payment too.
        """
        return self._decide_payments(batch_id, {"state": "ambiguous"}, "release_duplicate")

    def hold_all_ambiguous(self, batch_id: str) -> DecisionSummary:
        """Keep every job in the state `ambiguous` out of future runs."""
        return self._decide_payments(batch_id, {"state": "ambiguous"}, "hold")

    def release_all_unverified(self, batch_id: str) -> DecisionSummary:
        """Release every final, unverified job that is not held. Those without a payout close."""
        return self._decide_payments(batch_id, {"state": "unverified"}, "release_unverified")

    def release_all_finished(self, batch_id: str) -> DecisionSummary:
        """Release every job that only the abort of its batch holds."""
        return self._decide_payments(batch_id, "finished", "release")

    def release_all_inherited(self, batch_id: str) -> DecisionSummary:
        """Release every job that is held through a hold of its id in another batch."""
        return self._decide_payments(batch_id, "inherited_holds", "release")

    def release_all_shared(self, batch_id: str) -> DecisionSummary:
        """Confirm that the payers share the limit of every job that is `ambiguous` about that."""
        return self._decide_payments(batch_id, "shared_limits", "release")

    def _decide_payments(self, batch_id: str, selection: object, decision: str) -> DecisionSummary:
        reply = self._native.decide_payments(batch_id, json.dumps(selection), json.dumps(decision))
        return create_record(DecisionSummary, json.loads(reply))

    def export_evidence(self, batch_id: str) -> bytes:
        """Return the evidence bundle of a settled batch, for `verify_evidence`."""
        return self._native.export_evidence(batch_id)

    def export_receipt(self, batch_id: str, job_id: str) -> bytes:
        """Return the proof of one settled job's payout, for `verify_receipt`."""
        return self._native.export_receipt(batch_id, job_id)


def select_ids(job_ids: Sequence[str]) -> dict[str, list[str]]:
    if isinstance(job_ids, str):
        raise TypeError("job_ids is a str, expected a sequence of job ids")
    return {"ids": list(job_ids)}


def validate_model_files(
    program: bytes | None,
    payout_routine: bytes | None,
    data: bytes | None,
    data_directory: FilePath | None,
) -> None:
    if payout_routine is not None and program is None:
        raise InvalidInputError("payout_routine requires program")
    if data is not None and data_directory is not None:
        raise InvalidInputError("data_directory excludes data")


def verify_receipt(
    receipt: bytes,
    genesis_path: FilePath,
    *,
    program: bytes | None = None,
    payout_routine: bytes | None = None,
    data: bytes | None = None,
    data_directory: FilePath | None = None,
) -> PayoutReceipt:
    """Verify `receipt` offline against the genesis, or raise `VerificationError`.

    Any account's job has a valid receipt, so check the `owner`, `batch_id` and `job_id`.
    The keyword arguments are those of `verify_evidence`.
    """
    validate_model_files(program, payout_routine, data, data_directory)
    reply = _native.verify_receipt(
        receipt, Path(genesis_path), (program, payout_routine), (data, data_directory)
    )
    values = json.loads(reply)
    spec = {"arguments": []} | values["spec"]
    spec |= {"job_id": spec["name"], "input": bytes.fromhex(spec["input"])}
    spec["limit"] = Decimal(spec["limit"])
    return create_record(PayoutReceipt, spec | values)


def verify_evidence(
    bundle: bytes,
    genesis_path: FilePath,
    *,
    payment_paths: Sequence[FilePath] = (),
    bank_details_path: FilePath | None = None,
    debtor: str | None = None,
    program: bytes | None = None,
    payout_routine: bytes | None = None,
    data: bytes | None = None,
    data_directory: FilePath | None = None,
) -> Evidence:
    """Verify `bundle` offline against the genesis, or raise `VerificationError`.

    Any account's batch on the chain has a valid bundle, so check the `owner` and `batch_id`.
    Each of `payment_paths` must be the file of a different run, with the accounts that the run
    has recorded, and with those of `bank_details_path` and its row `debtor` if they are given.
    Every job must have run `program` and had `data` or `data_directory`, if they are given.
    With `program`, it must have run `payout_routine` too, or no routine.
    """
    if debtor is not None and bank_details_path is None:
        raise InvalidInputError("debtor requires bank_details_path")
    validate_model_files(program, payout_routine, data, data_directory)
    reply = _native.verify_evidence(
        bundle,
        Path(genesis_path),
        payment_paths,
        (bank_details_path, debtor),
        (program, payout_routine),
        (data, data_directory),
    )
    summary, reconciliation, rows, statements, digests = json.loads(reply)
    summary |= reconciliation | {"rows": rows, "statements": statements}
    flatten_models(summary)
    summary["datasets"] = [
        row | {"digests": dict(digests[row["root"]])} for row in summary.get("datasets", [])
    ]
    return create_record(Evidence, summary)


def verify_policy_evidence(bundle: bytes, genesis_path: FilePath) -> PolicyStatement:
    """Verify `bundle` offline, or raise `VerificationError`. Check its `owner` and `reference`."""
    reply = _native.verify_policy_evidence(bundle, Path(genesis_path))
    return create_record(PolicyStatement, json.loads(reply))
