//! The record of a chaos run: every request of its clients, their replies, and the faults.

use super::{membership::Change, schedule::Fault};
use gerdt_client::ReportRow;
use gerdt_types::{
    Account, AccountId, Amount, BatchNumber, ClaimIndex, Evidence, Hash, Height, PaymentDecision,
};
use parking_lot::Mutex;
use serde::Serialize;
use std::time::{Duration, SystemTime};
use std::{collections::BTreeMap, collections::BTreeSet, ops::Range};

/// One call by one client. The calls of a client do not overlap.
#[derive(Clone, Debug, Serialize)]
pub struct Event {
    pub client: String,
    pub request: String,
    /// Unix time.
    pub start_ms: u64,
    pub end_ms: u64,
    /// An error leaves the outcome unknown, which breaks no promise.
    pub reply: Result<Observation, String>,
}

/// What a reply states. `batch` and `transfer` are indexes within the run.
#[derive(Clone, Debug, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Observation {
    Submission {
        batch: usize,
        height: Height,
        expected_rows: Vec<ReportRow>,
        verifiers: Vec<AccountId>,
    },
    /// The `Submission` that follows has the rows that the abort left.
    Abort {
        aborted_count: usize,
    },
    /// The jobs of `batch` are copies of those with the same ids in `original_batch`.
    Resubmission {
        batch: usize,
        original_batch: usize,
    },
    /// The jobs that one transaction added to a batch, by index. None after a proven refusal.
    Chunk {
        number: BatchNumber,
        job_ids: BTreeMap<usize, String>,
    },
    /// The jobs that remain in a cancelled batch, by index.
    Cancellation {
        number: BatchNumber,
        job_ids: BTreeMap<usize, String>,
    },
    Report {
        batch: usize,
        height: Height,
        rows: Vec<ReportRow>,
    },
    Claims {
        batch: usize,
        height: Height,
        claims: Vec<ObservedClaim>,
    },
    Windows {
        batch: usize,
        windows: Vec<ObservedWindow>,
    },
    /// `saved_height` is absent after a proven refusal. Each transfer has its own recipient.
    Transfer {
        transfer: usize,
        amount: Amount,
        saved_height: Option<Height>,
    },
    /// Recipients' balances by transfer, read from states in `height..=max_height`.
    Balances {
        height: Height,
        max_height: Height,
        balances: Vec<(usize, Amount)>,
    },
    /// The payouts that a run covers, by job id.
    PaymentRun {
        batch: usize,
        run_id: String,
        /// The block that has completed the run.
        end_height: Height,
        /// The exporter states that it has seen every settlement up to this height.
        observed_height: Height,
        /// A final height from before the call.
        call_height: Height,
        payouts: Vec<(String, Amount)>,
        is_repeat: bool,
    },
    /// An export has recorded no run, because the batch is aborted and nothing is released.
    RefusedExport {
        batch: usize,
    },
    /// An export has recorded no run, because another batch of the event has another result for the job.
    AmbiguousExport {
        batch: usize,
        job_index: usize,
    },
    /// A batch that its owner has aborted before its first export or decision.
    AbortedBatch {
        batch: usize,
    },
    /// The pain.001 file of a run, with each of its control counts and totals.
    BankFile {
        batch: usize,
        run_id: String,
        digest: Hash,
        counts: Vec<usize>,
        totals: Vec<Amount>,
        transfers: Vec<ObservedTransfer>,
    },
    /// An action that its signer may not take. `saved_height` is absent after a proven refusal.
    UnauthorizedWrite {
        saved_height: Option<Height>,
    },
    LaneFlood {
        overloaded_count: usize,
    },
    /// A hold or a release. `saved_height` is absent after a proven refusal.
    Decision {
        batch: usize,
        job_index: usize,
        decision: PaymentDecision,
        saved_height: Option<Height>,
    },
    /// A sybil's or an honest challenger's claim is in the state at `height`.
    Challenge {
        batch: usize,
        job_index: u32,
        account: AccountId,
        height: Height,
    },
    /// 2f+1 validators have signed for an honest challenge by its window's deadline (T4).
    Receipts {
        batch: usize,
        job_index: u32,
    },
    /// For each disputed job of a settled batch, the dispute's heights and its eliminated claims.
    Disputes(Vec<(Range<Height>, u32)>),
    /// The content of a valid bundle. A payment is a run id, a job id and a payout.
    Evidence {
        batch: usize,
        height: Height,
        rows: Vec<ReportRow>,
        payments: BTreeSet<(String, String, Amount)>,
    },
    /// Verification rejected an exported bundle or accepted an altered one.
    WrongVerdict(String),
    Funds(ObservedFunds),
    Statement(ObservedStatement),
    /// `is_approved` tells whether the new active set is the one that the validators approved.
    ValidatorChange {
        change: Change,
        is_approved: bool,
    },
    /// `is_approved` tells whether the rules changed only with a quorum, and to the approved ones.
    RuleChange {
        is_approved: bool,
    },
    Download {
        batch: usize,
        job_index: usize,
        result_root: Hash,
    },
    /// A final job has no encoding, and its first claim is older than the retention (R5).
    ExpiredResult,
    OldestEncoding {
        age_blocks: u64,
    },
    /// An honest validator's raw reply, which no client has filtered.
    Header(ObservedHeader),
    /// An honest validator's report about itself.
    Status {
        validator: usize,
        equivocators: Vec<AccountId>,
        is_voting: bool,
        executed_height: Height,
    },
    /// The validator at this index of the manifest is down, so a new process sends its next reply.
    Restart {
        validator: usize,
    },
    /// `faults` were in force throughout the event.
    Faults {
        allows_quorum: bool,
        /// Whether at most f validators were Byzantine, outdated, under a fault or recovering
        /// from a loss of data.
        has_healthy_quorum: bool,
        faults: Vec<Fault>,
    },
    /// A process ended without being killed.
    Exit {
        log_tail: String,
    },
    /// `request` did not complete although no fault was in force.
    Timeout,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct ObservedClaim {
    pub job_index: u32,
    pub claim_index: ClaimIndex,
    pub account: AccountId,
    pub height: Height,
    pub bond: Amount,
    pub eliminated_by: Option<Evidence>,
}

/// The window of one job (C6).
#[derive(Clone, Copy, Debug, Serialize)]
pub struct ObservedWindow {
    /// The earliest close that the genesis allows, given the job's admission and first claim.
    pub min_height: Height,
    pub deadline_height: Option<Height>,
    /// Absent for a challenged job too, which a replay may make final at once (D6).
    pub final_height: Option<Height>,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct ObservedTransfer {
    pub payment_id: String,
    pub job_id: String,
    pub amount: Amount,
    pub iban: String,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct ObservedHeader {
    /// The index in the manifest of the validator that replied.
    pub validator: usize,
    pub height: Height,
    /// The height of the state from which it replied.
    pub state_height: Height,
    pub hash: Hash,
    pub parent: Hash,
    pub timestamp_ms: u64,
    pub epoch: u64,
    pub set_index: u32,
    pub validator_count: usize,
    /// Bit i is set if the validator at index i of the manifest signed the certificate.
    pub signer_mask: u128,
    /// Whether the certificate and the range proof of the reply are valid.
    pub is_proven: bool,
}

/// Totals over one state, in minor units.
#[derive(Clone, Debug, Default, Serialize)]
pub struct ObservedFunds {
    pub height: Height,
    /// The part of the supply that no account, escrow or payout explains. Only execution fees may
    /// leave an escrow without becoming a refund or a payout.
    pub spent_fees: i128,
    /// The execution fees of all jobs.
    pub escrowed_fees: i128,
    pub earnings: i128,
    pub slashed: i128,
    /// Accounts whose funds differ from the genesis by other than their earnings and losses.
    pub unbalanced_accounts: Vec<AccountId>,
    /// Complete batches whose escrow is not their unsettled jobs' limits plus some of their fees.
    pub unbalanced_escrows: Vec<BatchNumber>,
}

/// An honest worker account after every job is settled and stored.
#[derive(Clone, Debug, Default, Serialize)]
pub struct ObservedStatement {
    pub account: Account,
    /// The sum of the bonds of its registered watchers (W1).
    pub verifier_bonds: Amount,
    /// Its workers' indexes in the manifest.
    pub nodes: Vec<usize>,
    /// Its execution fees, except for `overdue_uploads`, and its shares of slashed bonds.
    pub min_earnings: Amount,
    /// From the claim until the result was stored.
    pub overdue_uploads: Vec<Range<Height>>,
}

impl Observation {
    pub fn get_kind(&self) -> &'static str {
        match self {
            Self::Resubmission { .. } => "resubmission",
            Self::Submission { verifiers, .. } => match verifiers.len() {
                0 => "submission_without_verifier",
                1 => "submission",
                _ => "submission_with_several_verifiers",
            },
            Self::Abort { aborted_count: 0 } => "late_abort",
            Self::Abort { .. } => "abort",
            Self::Windows { .. } => "windows",
            Self::BankFile { .. } => "bank_file",
            Self::UnauthorizedWrite { .. } => "unauthorized_write",
            Self::LaneFlood { overloaded_count: 0 } => "lane_flood",
            Self::LaneFlood { .. } => "full_lane",
            Self::Receipts { .. } => "receipts",
            Self::RuleChange { .. } => "rule_change",
            Self::Restart { .. } => "restart",
            Self::Chunk { job_ids, .. } if job_ids.is_empty() => "refused_chunk",
            Self::Chunk { .. } => "saved_chunk",
            Self::Cancellation { .. } => "cancellation",
            Self::Report { .. } => "report",
            Self::Claims { .. } => "claims",
            Self::Transfer { saved_height: Some(_), .. } => "saved_transfer",
            Self::Transfer { saved_height: None, .. } => "refused_transfer",
            Self::Balances { .. } => "balances",
            Self::PaymentRun { .. } => "payment_run",
            Self::RefusedExport { .. } => "refused_export",
            Self::AmbiguousExport { .. } => "ambiguous_export",
            Self::AbortedBatch { .. } => "aborted_batch",
            Self::Decision { saved_height: None, .. } => "refused_decision",
            Self::Decision { decision: PaymentDecision::Hold, .. } => "hold",
            Self::Decision { decision: PaymentDecision::Release, .. } => "release",
            Self::Decision { .. } => "unverified_release",
            Self::Challenge { .. } => "challenge",
            Self::Disputes(_) => "disputes",
            Self::Evidence { .. } | Self::WrongVerdict(_) => "evidence",
            Self::Funds(_) => "funds",
            Self::Statement(_) => "statement",
            Self::ValidatorChange { change: Change::RotateKey, .. } => "key_rotation",
            Self::ValidatorChange { .. } => "validator_change",
            Self::Download { .. } => "download",
            Self::ExpiredResult => "expired_result",
            Self::OldestEncoding { .. } => "oldest_encoding",
            Self::Header(_) => "header",
            Self::Status { .. } => "status",
            Self::Faults { allows_quorum: true, .. } => "phase_with_quorum",
            Self::Faults { allows_quorum: false, .. } => "phase_without_quorum",
            Self::Exit { .. } => "exit",
            Self::Timeout => "timeout",
        }
    }

    /// Returns the height of the state from which a verifying client read this.
    pub fn get_read_height(&self) -> Option<Height> {
        match self {
            Self::Report { height, .. }
            | Self::Claims { height, .. }
            | Self::Balances { height, .. } => Some(*height),
            _ => None,
        }
    }
}

/// Events in the order of their completion.
#[derive(Default)]
pub struct History(Mutex<Vec<Event>>);

impl History {
    /// Records an event that ends now.
    pub fn record_event(
        &self,
        client: &str,
        request: &str,
        start_ms: u64,
        reply: Result<Observation, String>,
    ) {
        let (client, request) = (client.to_owned(), request.to_owned());
        self.0.lock().push(Event { client, request, start_ms, end_ms: read_time_ms(), reply });
    }

    /// Runs and records `call`, and returns whether it succeeded. After `timeout` it is cancelled
    /// part-way, like the command of a killed client.
    pub async fn record_call(
        &self,
        client: &str,
        request: &str,
        timeout: Duration,
        call: impl Future<Output = anyhow::Result<Observation>>,
    ) -> bool {
        let start_ms = read_time_ms();
        let reply =
            tokio::time::timeout(timeout, call).await.unwrap_or_else(|error| Err(error.into()));
        let is_success = reply.is_ok();
        self.record_event(client, request, start_ms, reply.map_err(|error| format!("{error:#}")));
        is_success
    }

    pub fn list_client_events(&self, client: &str) -> Vec<Event> {
        self.0.lock().iter().filter(|event| event.client == client).cloned().collect()
    }

    pub fn take_events(&self) -> Vec<Event> {
        std::mem::take(&mut self.0.lock())
    }
}

/// Returns the events that have a reply.
pub fn list_replies(events: &[Event]) -> impl Iterator<Item = (&Event, &Observation)> {
    events.iter().filter_map(|event| Some((event, event.reply.as_ref().ok()?)))
}

/// Returns the highest header that a probe had received by `time_ms`.
pub fn find_header(events: &[Event], time_ms: u64) -> Option<&ObservedHeader> {
    let headers = list_replies(events).filter_map(|(event, reply)| match reply {
        Observation::Header(header) if event.end_ms <= time_ms => Some(header),
        _ => None,
    });
    headers.max_by_key(|header| header.height)
}

/// Returns the Unix time, which is also the clock of header timestamps.
pub fn read_time_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}
