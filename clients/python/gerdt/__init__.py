"""The verifying client of the Gerdt ledger. All proofs are checked by the Rust client."""

from gerdt import errors
from gerdt._client import Client
from gerdt._jobs import ProgramJob, WorkloadJob
from gerdt._records import JobStatus, NetworkStatus, ReportRow, SettledBatch, SubmittedBatch

__all__ = [
    "Client",
    "JobStatus",
    "NetworkStatus",
    "ProgramJob",
    "ReportRow",
    "SettledBatch",
    "SubmittedBatch",
    "WorkloadJob",
    "errors",
]
