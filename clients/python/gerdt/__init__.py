"""The verifying client of the Gerdt ledger. All proofs are checked by the Rust client."""

from gerdt import errors
from gerdt._client import Client, verify_evidence
from gerdt._jobs import ProgramJob, WorkloadJob
from gerdt._records import (
    AbortedBatch,
    BatchPlan,
    BatchRow,
    CancelledBatch,
    DecisionSummary,
    Evidence,
    ExportSummary,
    JobStatus,
    Model,
    NetworkStatus,
    Overpayment,
    Payment,
    PaymentRun,
    PaymentState,
    ReportRow,
    Rows,
    SettledBatch,
    SubmittedBatch,
)

__all__ = [
    "AbortedBatch",
    "BatchPlan",
    "BatchRow",
    "CancelledBatch",
    "Client",
    "DecisionSummary",
    "Evidence",
    "ExportSummary",
    "JobStatus",
    "Model",
    "NetworkStatus",
    "Overpayment",
    "Payment",
    "PaymentRun",
    "PaymentState",
    "ProgramJob",
    "ReportRow",
    "Rows",
    "SettledBatch",
    "SubmittedBatch",
    "WorkloadJob",
    "errors",
    "verify_evidence",
]
