"""The typed interface of the native client."""

import json
import math
from decimal import Decimal
from pathlib import Path
from typing import Any

from gerdt import _native
from gerdt._jobs import FilePath, Jobs, create_table
from gerdt._records import (
    Evidence,
    NetworkStatus,
    PaymentRun,
    ReportRow,
    SettledBatch,
    SubmittedBatch,
)
from gerdt.errors import InvalidInputError

AMOUNT_FIELDS = ("payout", "total", "total_limit", "total_payout", "unexported_payout")


def decode_json(text: str) -> Any:
    """Decode a reply of the native module, with its amounts as `Decimal`."""

    def convert_amounts(record: dict[str, Any]) -> dict[str, Any]:
        for name in AMOUNT_FIELDS:
            if isinstance(record.get(name), str):
                record[name] = Decimal(record[name])
        return record

    return json.loads(text, object_hook=convert_amounts)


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
        return NetworkStatus(**decode_json(self._native.fetch_status()))

    def submit_batch(
        self,
        batch_id: str,
        jobs: Jobs,
        *,
        program: bytes | None = None,
        data: bytes | None = None,
        no_verifier: bool = False,
    ) -> SubmittedBatch:
        """Submit a batch, and return once all of it is in final blocks.

        The call may be interrupted and repeated: each job is added once.

        Args:
            batch_id: The batch's name, unique for this account.
            jobs: The path of a CSV file, or the jobs themselves.
            program: The RV64IM ELF file that every `ProgramJob` runs.
            data: Up to 256 MiB that every job of `program` can read.
            no_verifier: Name no verifier. A wrong result then becomes final unless some watcher
                challenges it.
        """
        reply = self._native.submit_batch(batch_id, create_table(jobs, program, data), no_verifier)
        return SubmittedBatch(**decode_json(reply))

    def wait_for_batch(
        self, batch_id: str, *, timeout_s: float = math.inf, include_results: bool = False
    ) -> SettledBatch:
        """Wait, through any outage, until every job is final or failed.

        Args:
            batch_id: The batch, as named at submission.
            timeout_s: Raise `WaitTimeoutError` after this many seconds.
            include_results: Also wait until no upload of a result is pending. An outage during
                this part raises `UnavailableError`.
        """
        if not timeout_s > 0:
            raise InvalidInputError(f"timeout_s is {timeout_s}, expected a positive number")
        reply = self._native.wait_for_batch(batch_id, timeout_s, include_results)
        batch, height = decode_json(reply)
        return SettledBatch(batch_id, batch["settled_count"], batch["total_payout"], height)

    def fetch_report(self, batch_id: str) -> list[ReportRow]:
        """Return every job in submission order. Range proofs show that none is missing."""
        return [ReportRow(**row) for row in decode_json(self._native.fetch_report(batch_id))]

    def fetch_result(self, batch_id: str, job_id: str) -> bytes:
        """Download a settled job's result, checked against its `result_root`."""
        return self._native.fetch_result(batch_id, job_id)

    def export_evidence(self, batch_id: str) -> bytes:
        """Return the evidence bundle of a settled batch, for `verify_evidence`."""
        return self._native.export_evidence(batch_id)


def verify_evidence(bundle: bytes, genesis_path: FilePath) -> Evidence:
    """Verify `bundle` offline against the genesis, or raise `VerificationError`.

    Any account's batch on the chain has a valid bundle, so check the `owner` and `batch_id`.
    """
    summary, rows = decode_json(_native.verify_evidence(bundle, Path(genesis_path)))
    summary["runs"] = [PaymentRun(**run) for run in summary["runs"]]
    return Evidence(**summary, rows=[ReportRow(**row) for row in rows])
