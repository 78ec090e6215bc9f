//! What an owner and its bank do. A step that names a missing batch, job or payment is skipped, so any
//! part of a scenario is a scenario.

use std::fmt;

/// In minor units. Two readings can have the same payout.
const PAYOUTS: [u64; 6] = [10_000, 90_000, 0, 15_000, 10_000, 40_000];

/// It stays the same when other batches are removed.
pub type BatchLabel = usize;

/// The labels between those of two generated batches are for the batches that messages advise.
pub const LABEL_STEP: usize = 10;

#[derive(Clone, Debug, PartialEq)]
pub struct Scenario {
    pub needs_approval: bool,
    pub steps: Vec<Step>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Step {
    Submit {
        batch: BatchLabel,
        declaration: Declaration,
        jobs: Vec<Job>,
    },
    /// Ends the jobs that are late.
    Finish {
        batch: BatchLabel,
    },
    Abort {
        batch: BatchLabel,
    },
    Hold {
        batch: BatchLabel,
        id: u8,
    },
    Release {
        batch: BatchLabel,
        release: Release,
    },
    Export {
        batch: BatchLabel,
        options: ExportOptions,
    },
    /// Replaces the batch's declaration, although no message has advised that.
    Declare {
        batch: BatchLabel,
        declaration: Declaration,
    },
    /// Each `choice` selects among the runs or payments to which the step can apply.
    Approve {
        choice: u8,
    },
    Cancel {
        choice: u8,
    },
    Repeat {
        choice: u8,
    },
    Reply {
        choice: u8,
        reply: Reply,
        packaging: Packaging,
    },
    /// Reads every list and statement.
    Inspect,
    /// Verifies a bundle, and the batch's files against it.
    Audit {
        batch: BatchLabel,
    },
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ExportOptions {
    /// If present, the owner follows each message and exports again. It selects among the answers.
    pub advice: Option<u8>,
    pub approves: bool,
    /// Whether the command is `gerdt settle`, with the options of the batch's submission.
    pub is_settle: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Declaration {
    Unnamed,
    Event(usize),
    RetryOf(BatchLabel),
    Corrects(BatchLabel),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Release {
    Id { id: u8, is_unverified: bool, is_duplicate: bool },
    AllUnverified,
    AllDuplicates,
    AllAmbiguous,
    AllFinished,
    AllInherited,
    AllShared,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Reply {
    Pay,
    Reject,
    /// A table's rejection, whose reason is the beneficiary's IBAN.
    RejectWithIban,
    /// The bank accepts each payment of a file, and then rejects the file.
    RejectFile,
    Return,
    /// The file is sent twice, and the bank rejects or returns the second copy in this style.
    RefuseCopy(u8),
    /// The bank takes one payment for a duplicate, and pays the rest of its file.
    RejectAsDuplicate,
    /// A paid status, and a debit of another amount.
    DebitOtherAmount,
    /// The bank books a payment that it has rejected.
    BookRejected,
    /// The same, but the owner leaves the conflict open.
    LeaveConflict,
    /// The beneficiary pays back half.
    Recover,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Packaging {
    pub grouping: Grouping,
    pub is_reversed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Grouping {
    OneImport,
    SeparateImports,
    /// One file has all XML messages.
    Envelope,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Job {
    pub id: u8,
    pub beneficiary: u8,
    /// Whether a spreadsheet has removed the leading zeros.
    pub is_id_respelled: bool,
    pub is_beneficiary_respelled: bool,
    pub reading: u8,
    pub payer: Option<u8>,
    pub policy: Option<Policy>,
    /// Whether a row without a `policy` has an empty `aggregate_limit`, instead of no such column.
    pub has_limit_column: bool,
    pub has_failed: bool,
    pub is_verified: bool,
    /// It stays unsettled until [`Step::Finish`].
    pub is_late: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Policy {
    pub key: PolicyKey,
    pub limit: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct PolicyKey {
    pub id: u8,
    pub period: u16,
}

pub fn format_batch(label: BatchLabel) -> String {
    format!("batch-{label}")
}

pub fn format_beneficiary(beneficiary: u8) -> String {
    format!("007{beneficiary}")
}

pub fn format_payer(payer: u8) -> String {
    format!("insurer-{payer}")
}

impl PolicyKey {
    pub fn format_id(self) -> String {
        format!("P-{}", self.id)
    }
}

impl Job {
    pub fn has_empty_limit(&self) -> bool {
        self.has_limit_column && self.policy.is_none()
    }

    pub fn get_payout(&self) -> u64 {
        if self.has_failed { 0 } else { PAYOUTS[usize::from(self.reading) % PAYOUTS.len()] }
    }

    pub fn format_id(&self) -> String {
        format!("{}1{}", if self.is_id_respelled { "" } else { "00" }, self.id)
    }

    pub fn format_beneficiary(&self) -> String {
        format_beneficiary(self.beneficiary)
            .split_off(2 * usize::from(self.is_beneficiary_respelled))
    }
}

impl Declaration {
    pub fn get_original(self) -> Option<BatchLabel> {
        match self {
            Self::RetryOf(original) | Self::Corrects(original) => Some(original),
            Self::Unnamed | Self::Event(_) => None,
        }
    }
}

impl fmt::Display for Declaration {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::Unnamed => Ok(()),
            Self::Event(number) => write!(formatter, "--event event-{number}"),
            Self::RetryOf(original) => write!(formatter, "--retry-of {}", format_batch(original)),
            Self::Corrects(original) => write!(formatter, "--corrects {}", format_batch(original)),
        }
    }
}

impl fmt::Display for Job {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (id, beneficiary) = (self.format_id(), self.format_beneficiary());
        let payout = gerdt_types::Amount(self.get_payout());
        write!(formatter, "job {id}: {payout} to {beneficiary}, reading {}", self.reading)?;
        if let Some(payer) = self.payer {
            write!(formatter, ", payer {}", format_payer(payer))?;
        }
        if let Some(Policy { key, limit }) = self.policy {
            let limit = gerdt_types::Amount(limit);
            write!(formatter, ", policy {} {} limit {limit}", key.format_id(), key.period)?;
        }
        let flags = [
            (self.has_empty_limit(), "empty aggregate_limit"),
            (self.has_failed, "fails"),
            (!self.is_verified, "unverified"),
            (self.is_late, "late"),
        ];
        flags.iter().filter(|flag| flag.0).try_for_each(|flag| write!(formatter, ", {}", flag.1))
    }
}
