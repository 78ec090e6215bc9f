"""The verifying client of the Gerdt ledger. All proofs are checked by the Rust client."""

from gerdt import errors
from gerdt._client import Client, verify_evidence
from gerdt._jobs import ProgramJob, WorkloadJob
from gerdt._records import (
    Evidence,
    JobStatus,
    NetworkStatus,
    PaymentRun,
    ReportRow,
    SettledBatch,
    SubmittedBatch,
)

__all__ = [
    "Client",
    "Evidence",
    "JobStatus",
    "NetworkStatus",
    "PaymentRun",
    "ProgramJob",
    "ReportRow",
    "SettledBatch",
    "SubmittedBatch",
    "WorkloadJob",
    "errors",
    "verify_evidence",
]
