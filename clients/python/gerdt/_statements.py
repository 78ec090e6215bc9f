"""The records of bank replies and of policies. Amounts are in currency units."""

from dataclasses import dataclass
from decimal import Decimal

from gerdt._records import BankStatus, PaymentState


@dataclass(frozen=True, slots=True)
class InstructedPayment:
    """One payment of a run, and what the bank has said about it."""

    batch_id: str
    run_id: str
    job_id: str
    beneficiary: str
    payment_id: str
    amount: Decimal
    bank_status: BankStatus
    bank_reason: str | None


@dataclass(frozen=True, slots=True)
class UnmatchedEntry:
    """An entry of a bank's file that has changed nothing, or less than it seems to say."""

    file: str
    reference: str | None
    stated_amount: str | None
    problem: str
    text: str


@dataclass(frozen=True, slots=True)
class ReconcileSummary:
    """An import. The counts are of the payments that its files answer, by their status after it.

    A new run pays `released` again, but not `conflicts`. Check those and `unmatched`.
    `unanswered` covers every run from the owner's first answered one on.
    """

    height: int
    entry_count: int
    has_new_answers: bool
    is_preview: bool
    paid_count: int
    accepted_count: int
    rejected_count: int
    returned_count: int
    released: list[InstructedPayment]
    conflicts: list[InstructedPayment]
    unmatched: list[UnmatchedEntry]
    unanswered: list[InstructedPayment]


@dataclass(frozen=True, slots=True)
class LimitUsage:
    """The newest limit of a policy and period, and what all runs have instructed under it."""

    policy_id: str
    period: str
    aggregate_limit: Decimal
    instructed: Decimal


@dataclass(frozen=True, slots=True)
class PolicyJob:
    """One job. Of the attempts at one job id and event, only one has each of the last amounts."""

    batch_id: str
    job_id: str
    beneficiary: str
    state: PaymentState
    payout: Decimal
    owed: Decimal
    due: Decimal
    over_limit: Decimal
    recoverable: Decimal


@dataclass(frozen=True, slots=True)
class PolicyStatement:
    """What one beneficiary or policy is owed and has been sent, from `first_batch_id` on.

    If `pending_count` is 0, `owed + recoverable == paid + unconfirmed + due + over_limit`.
    """

    owner: str
    reference: str
    first_batch_id: str | None
    height: int
    owed: Decimal
    paid: Decimal
    unconfirmed: Decimal
    due: Decimal
    over_limit: Decimal
    recoverable: Decimal
    rejected: Decimal
    returned: Decimal
    pending_count: int
    limits: list[LimitUsage]
    jobs: list[PolicyJob]
    transfers: list[InstructedPayment]
    has_unproven_holds: bool
