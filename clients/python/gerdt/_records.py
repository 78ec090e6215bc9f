"""The values that the client returns. Amounts are in currency units, hashes are hexadecimal."""

from collections import deque
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field, is_dataclass
from decimal import Decimal
from functools import cache
from itertools import repeat
from operator import itemgetter
from typing import Any, Literal, TypeVar, cast, get_args, get_origin

JobStatus = Literal["queued", "leased", "claimed", "disputed", "final", "failed", "aborted"]
PaymentState = Literal[
    "unsettled",
    "no_payout",
    "ambiguous",
    "unexported",
    "held",
    "unverified",
    "payable",
    "exported",
    "failed",
    "duplicate",
    "aborted",
    "superseded",
    "overpaid",
    "over_limit",
]
BankStatus = Literal[
    "unanswered", "cancelled", "accepted", "rejected", "paid", "returned", "conflict"
]
RunState = Literal["recorded", "needs_approval", "approved", "cancelled"]
Record = TypeVar("Record")


@cache
def create_converter(annotation: Any) -> Callable[[Any], Any] | None:
    """Return what converts decoded JSON to the type `annotation`, unless it has that already."""
    if annotation is Decimal or Decimal in get_args(annotation):
        return lambda text: text and Decimal(text)
    if get_origin(annotation) is list:
        item_type = get_args(annotation)[0]
        if isinstance(item_type, type) and is_dataclass(item_type):
            return lambda items: create_records(item_type, items)
        convert_item = create_converter(item_type)
        return convert_item and (lambda items: list(map(convert_item, items)))
    if not (isinstance(annotation, type) and is_dataclass(annotation)):
        return None
    fields = [(name, create_converter(hint)) for name, hint in annotation.__annotations__.items()]
    return lambda row: annotation(
        *[convert(row[name]) if convert else row[name] for name, convert in fields]
    )


def create_record(record_type: type[Record], values: dict[str, Any]) -> Record:
    """Create a record from decoded JSON, ignoring the keys that `record_type` does not declare."""
    convert_record = create_converter(cast(Any, record_type))
    assert convert_record is not None
    return cast(Record, convert_record(values))


def create_records(record_type: type[Record], values: list[dict[str, Any]]) -> list[Record]:
    """Like `create_record` for each of `values`.

    It fills one slot of all records at a time, which takes 40% of the time of a frozen `__init__`.
    """
    records = list(map(object.__new__, repeat(record_type, len(values))))
    for name, hint in record_type.__annotations__.items():
        column: Iterable[Any] = map(itemgetter(name), values)
        if convert := create_converter(hint):
            # Amounts repeat, and a `Decimal` is immutable.
            column = map(cache(convert) if hint is Decimal else convert, column)
        deque(map(getattr(record_type, name).__set__, records, column), maxlen=0)
    return records


class Rows(list[Record]):
    """A list that shows everything that was final at `height`."""

    height: int


def create_rows(
    record_type: type[Record], height: int, values: list[dict[str, Any]]
) -> Rows[Record]:
    rows = Rows(create_records(record_type, values))
    rows.height = height
    return rows


@dataclass(frozen=True, slots=True)
class NetworkStatus:
    """The certified height, and whether it is advancing."""

    chain_name: str
    chain_id: str
    height: int
    block_age_s: float
    has_quorum: bool
    validator_count: int
    quorum_count: int
    validator_url: str
    protocol_version: int
    inclusion_lag_blocks: dict[str, int]
    stalled_lanes: list[str]
    is_migrating: bool


@dataclass(frozen=True, slots=True)
class BatchPlan:
    """The costs and projected duration of a batch. `rates` is in steps per second, by program."""

    height: int
    job_count: int
    rates: dict[str, int]
    work_s: float
    total_limit: Decimal
    total_fees: Decimal
    max_bond: Decimal
    total_bond: Decimal
    min_required: Decimal
    available: Decimal
    executor_core_count: int
    is_default_owner: bool
    duration_s: float
    limited_by: Literal["window", "executor_cores", "verifier_cores", "watch_cores"]
    machine_version: int
    export_fees: Decimal
    max_fees: Decimal
    added_count: int | None = None


@dataclass(frozen=True, slots=True)
class SubmittedBatch:
    """A batch whose jobs are all in final blocks at `height`."""

    batch_id: str
    number: int
    job_count: int
    total_limit: Decimal
    height: int
    machine_version: int


@dataclass(frozen=True, slots=True)
class SettledBatch:
    """A batch whose jobs are all final, failed or aborted at `height`."""

    batch_id: str
    job_count: int
    total_payout: Decimal
    height: int
    failed_count: int
    unverified_count: int
    aborted_count: int
    is_cancelled: bool = False


@dataclass(frozen=True, slots=True)
class ReportRow:
    """One job. The optional fields are `None` until it is settled."""

    job_id: str
    beneficiary: str
    status: JobStatus
    payout: Decimal | None
    step_count: int | None
    result_root: str | None
    final_height: int | None
    verified: bool
    eliminated_claims: int
    capped: bool
    failure: str | None
    executions: int | None


@dataclass(frozen=True, slots=True)
class BatchRow:
    """One batch. `settled_count` includes failed and aborted jobs."""

    batch_id: str
    state: Literal["incomplete", "running", "settled", "cancelled", "aborted"]
    created_height: int
    job_count: int
    added_count: int
    settled_count: int
    total_limit: Decimal
    total_payout: Decimal
    escrow: Decimal


@dataclass(frozen=True, slots=True)
class AbortedBatch:
    """`claimed_count` jobs had a claim, and settle as usual."""

    aborted_count: int
    claimed_count: int
    height: int


@dataclass(frozen=True, slots=True)
class CancelledBatch:
    """`cancelled_count` jobs never reached the ledger. The others still settle."""

    cancelled_count: int
    remaining_count: int
    placeholder_count: int


@dataclass(frozen=True, slots=True)
class Payment:
    """The payment of one job. `payout` is 0 while the job is unsettled.

    `paid_in_batch` names the other batch whose payment or correction is the reason for `state`.
    Runs of this batch have paid `instructed`, and the next one pays `due`. `recoverable` is what
    this row's beneficiary has been sent under the job's key, beyond what it is owed.
    """

    job_id: str
    beneficiary: str
    payout: Decimal
    state: PaymentState
    run_id: str | None
    payment_id: str
    paid_in_batch: str | None
    instructed: Decimal
    due: Decimal
    recoverable: Decimal
    payer: str | None
    executions: int | None
    bank_status: BankStatus | None
    bank_reason: str | None
    over_limit: Decimal


@dataclass(frozen=True, slots=True)
class PayerStatement:
    """The totals of one payer's jobs. `pending_count` jobs may add to `instructed` and `due`."""

    payer: str | None
    job_count: int
    payout: Decimal
    instructed: Decimal
    due: Decimal
    recoverable: Decimal
    pending_count: int


@dataclass(frozen=True, slots=True)
class Overpayment:
    """What a beneficiary has been sent for one job id, beyond what it is owed."""

    job_id: str
    beneficiary: str
    paid_in_batch: str
    recoverable: Decimal
    payer: str | None


@dataclass(frozen=True, slots=True)
class DuePayment:
    """What the next run pays for a released job, on top of a payment to `in_addition_to`."""

    job_id: str
    beneficiary: str
    due: Decimal
    in_addition_to: str | None


@dataclass(frozen=True, slots=True)
class DecisionSummary:
    """A hold or release.

    Of the released jobs, `unverified_count` stay unpaid because they are unverified,
    `duplicate_count` because another batch has paid them, and `superseded_count` because of a
    correction. `ambiguous_count` jobs of the batch still have a question. Of the held jobs,
    `instructed_count` have a payment in a recorded run.
    """

    decision: Literal[
        "hold", "release", "release_unverified", "release_duplicate", "release_unverified_duplicate"
    ]
    payment_count: int
    unverified_count: int
    height: int
    duplicate_count: int
    superseded_count: int
    ambiguous_count: int
    instructed_count: int
    due_payments: list[DuePayment]
    due_total: Decimal


@dataclass(frozen=True, slots=True)
class FileTotals:
    """The control totals of one file of a run."""

    message_id: str
    payer: str | None
    payment_count: int
    total: Decimal


@dataclass(frozen=True, slots=True)
class PaymentFile:
    """A file of an export. It is not written again if its path has the same content."""

    path: str
    message_id: str
    payer: str | None
    payment_count: int
    total: Decimal
    is_written: bool


@dataclass(frozen=True, slots=True)
class ExportSummary:
    """An exported run, and the number of the batch's jobs in no run by state.

    `is_repeat` is false for at most one export of a run. With `is_preview`, nothing was recorded.
    Unless `is_complete`, jobs that have no hold may be owed something, and need a later run.
    """

    run_id: str
    message_id: str | None
    height: int
    is_repeat: bool
    is_preview: bool
    payment_count: int
    total: Decimal
    currency: str
    unsettled_count: int
    unverified_count: int
    held_count: int
    payable_count: int
    other_run_ids: list[str]
    failed_count: int
    duplicate_count: int
    ambiguous_count: int
    submission_state: Literal["complete", "partial", "cancelled", "aborted"]
    aborted_count: int
    unexported_count: int
    superseded_count: int
    recoverable_count: int
    recoverable_total: Decimal
    is_file_written: bool
    is_complete: bool
    abort_held_count: int
    inherited_hold_count: int
    unresolved_count: int
    over_limit_count: int
    over_limit_total: Decimal
    raised_limit_count: int
    files: list[PaymentFile]
    executed_count: int
    differing_job_ids: list[str]
    unapproved_count: int
    conflict_count: int
    rejected_message_ids: list[str]


@dataclass(frozen=True, slots=True)
class Settlement:
    """The result of a night. `evidence_path` is `None` while jobs are unsettled."""

    outcome: Literal["complete", "partial", "nothing_to_pay"]
    export: ExportSummary
    evidence_path: str | None


@dataclass(frozen=True, slots=True)
class PaymentRun:
    """The control totals of one payment run, and the keys that have approved or cancelled it."""

    run_id: str
    payment_count: int
    total: Decimal
    state: RunState
    digest: str | None
    approvers: list[str]
    cancellers: list[str]
    files: list[FileTotals]


@dataclass(frozen=True, slots=True)
class Model:
    """The hashes of a program and of its data file or dataset, and the number of their jobs.

    `declarations` has the options of the submission that are part of the program, such as `--env`.
    """

    program: str
    data: str | None
    job_count: int
    dataset: str | None = None
    declarations: list[str] = field(default_factory=list)


@dataclass(frozen=True, slots=True)
class PayoutReceipt:
    """The settled payout of one job. It says nothing about a payment or a later correction."""

    chain_id: str
    is_test_network: bool
    owner: str
    batch_id: str
    job_id: str
    beneficiary: str
    limit: Decimal
    program: str
    input: bytes
    arguments: list[str]
    status: JobStatus
    payout: Decimal
    currency: str
    is_capped: bool
    is_verified: bool
    failure: str | None
    settled_height: int
    step_count: int
    result_root: str
    declarations: list[str] | None


@dataclass(frozen=True, slots=True)
class Dataset:
    """A dataset's files, and by path the SHA-256 digests that its providers have published."""

    root: str
    file_count: int
    size_bytes: int
    unlisted_count: int
    digests: dict[str, str]


@dataclass(frozen=True, slots=True)
class RunReview:
    """What a run pays, and the keys that have voted for the call's verdict.

    The last six fields count the payments that rest on more than a verified result.
    """

    run_id: str
    digest: str
    state: RunState
    voters: list[str]
    missing_vote_count: int
    payment_count: int
    total: Decimal
    currency: str
    files: list[FileTotals]
    event: str | None
    models: list[Model]
    verifiers: list[str]
    height: int
    unverified_count: int
    single_execution_count: int
    additional_count: int
    repeated_count: int
    corrected_count: int
    aborted_count: int


@dataclass(frozen=True, slots=True)
class Evidence:
    """What a bundle proves about the batch that `owner` submitted as `batch_id`.

    `fraud_count` counts jobs with an eliminated claim. `runs` is complete up to `height`, and
    `unexported_payout` is the part of `total_payout` that none of them covers.
    `has_unproven_holds` is true for a bundle that release 0.6.0 wrote about a migrated batch.
    `unchecked_account_run_ids` is always empty, because unchecked accounts are an error.
    """

    chain_id: str
    owner: str
    batch_id: str
    height: int
    submission_state: Literal["complete", "cancelled", "aborted"]
    job_count: int
    failed_count: int
    unverified_count: int
    fraud_count: int
    pruned_claim_count: int
    total_payout: Decimal
    unexported_payout: Decimal
    currency: str
    runs: list[PaymentRun]
    rows: list[ReportRow]
    models: list[Model]
    datasets: list[Dataset]
    reconciled_run_ids: list[str]
    unchecked_account_run_ids: list[str]
    aborted_count: int
    reconciled_message_ids: list[str]
    statements: list[PayerStatement]
    has_unproven_holds: bool
