//! The events, in the JSON format of CloudEvents 1.0.

use crate::summary::BatchSummary;
use gerdt_client::format_time;
use gerdt_types::{Amount, BatchNumber, Height};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use std::fmt;

/// A CloudEvent.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Event {
    specversion: String,
    /// Equal for every delivery of the same event.
    pub id: String,
    /// The chain and the owner.
    pub source: String,
    /// RFC 3339: the time of the block that caused it, or else of its observation.
    pub time: String,
    #[serde(flatten)]
    pub(crate) kind: EventKind,
    /// Resumes the stream after this event.
    #[serde(default)]
    pub cursor: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(tag = "type", content = "data")]
pub enum EventKind {
    /// Every job is final or failed. That says nothing about their verification or payment.
    #[serde(rename = "batch.settled")]
    BatchSettled(BatchSummary),
    /// The batch was cancelled, or it or one of its jobs was aborted, and its other jobs have settled.
    #[serde(rename = "batch.withdrawn")]
    BatchWithdrawn(BatchSummary),
    /// The projected finish is after the cut-off, or nothing settles. It repeats every 30 minutes.
    #[serde(rename = "cutoff.at_risk")]
    CutoffAtRisk(CutoffData),
    /// The cut-off has passed, and jobs are unsettled.
    #[serde(rename = "cutoff.missed")]
    CutoffMissed(CutoffData),
    /// The validators have proven a claim on a job wrong.
    #[serde(rename = "fraud.proven")]
    FraudProven(FraudData),
    /// This observer has no proof that blocks become final.
    #[serde(rename = "quorum.lost")]
    QuorumLost(QuorumData),
    #[serde(rename = "quorum.restored")]
    QuorumRestored(QuorumData),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct CutoffData {
    pub number: BatchNumber,
    pub batch_id: String,
    pub height: Height,
    pub job_count: u32,
    pub unsettled_count: usize,
    /// In Unix seconds.
    pub cutoff_s: f64,
    /// The projected finish. Absent if nothing has settled in the last 30 minutes.
    pub finish_s: Option<f64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct FraudData {
    pub number: BatchNumber,
    pub batch_id: String,
    pub index: u32,
    pub job_id: String,
    pub beneficiary: String,
    pub limit: Amount,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct QuorumData {
    /// The highest verified height.
    pub height: Height,
    /// Whether any validator replies. If none does, the fault may be the observer's connection.
    pub is_reachable: bool,
}

/// Returns `text` if it has the form of a cursor. Any other would replay the whole log unnoticed.
pub fn parse_cursor(text: &str) -> Result<String, &'static str> {
    let (count, digest) = text.split_once('-').unwrap_or_default();
    let is_valid = !count.is_empty()
        && count.bytes().all(|byte| byte.is_ascii_digit())
        && digest.len() == 12
        && digest.bytes().all(|byte| matches!(byte, b'0'..=b'9' | b'a'..=b'f'));
    is_valid.then(|| text.to_owned()).ok_or("expected an event's cursor, such as 12-5be1c09a77d4")
}

fn format_time_s(time_s: f64) -> String {
    format_time((time_s * 1000.0) as u64)
}

impl Event {
    /// The log adds `source` and `cursor`.
    pub(crate) fn new(id: String, time_s: f64, kind: EventKind) -> Self {
        let (source, cursor) = Default::default();
        Self { specversion: "1.0".into(), id, source, time: format_time_s(time_s), kind, cursor }
    }
}

/// It says in one line what has happened.
impl fmt::Display for Event {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let describe_summary = |row: &BatchSummary| {
            format!(
                "{}: {} verified job(s) pay {}, {} are unverified, {} failed, {} are aborted",
                row.batch_id,
                row.verified.count,
                row.verified.value,
                row.unverified.count,
                row.failed_count,
                row.aborted_count
            )
        };
        let describe_cutoff = |row: &CutoffData| {
            let (name, cutoff) = (&row.batch_id, format_time_s(row.cutoff_s));
            format!(
                "{name}: {} of {} job(s) unsettled, due {cutoff}",
                row.unsettled_count, row.job_count
            )
        };
        let text = match &self.kind {
            EventKind::BatchSettled(row) => format!("batch.settled {}", describe_summary(row)),
            EventKind::BatchWithdrawn(row) => format!("batch.withdrawn {}", describe_summary(row)),
            EventKind::CutoffAtRisk(row) => format!("cutoff.at_risk {}", describe_cutoff(row)),
            EventKind::CutoffMissed(row) => format!("cutoff.missed {}", describe_cutoff(row)),
            EventKind::FraudProven(FraudData { batch_id, job_id, .. }) => {
                format!("fraud.proven {batch_id}: a claim on job {job_id} is eliminated")
            }
            EventKind::QuorumLost(QuorumData { height, is_reachable: true }) => {
                format!("quorum.lost no block follows height {height}")
            }
            EventKind::QuorumLost(QuorumData { height, .. }) => {
                format!("quorum.lost no validator replies after height {height}")
            }
            EventKind::QuorumRestored(row) => format!("quorum.restored at height {}", row.height),
        };
        write!(formatter, "{} {} {}", self.cursor, self.time, gerdt_types::escape_text(&text))
    }
}
