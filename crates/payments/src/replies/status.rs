//! What the bank's answers and a cancellation say about each payment of a run.

use crate::RecordedRun;
use gerdt_types::{BankAnswer, BankReply, BatchNumber, ChainId};
use serde::Serialize;
use std::collections::BTreeSet;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum BankStatus {
    #[default]
    Unanswered,
    Cancelled,
    /// The bank has the payment, and has not said what became of it.
    Accepted,
    Rejected,
    Paid,
    Returned,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct BankState<'a> {
    pub status: BankStatus,
    pub reason: Option<&'a str>,
    /// It was rejected, returned or cancelled, but another answer says that it is or may be paid.
    pub has_conflict: bool,
}

impl BankStatus {
    /// Returns whether the payment no longer counts as instructed.
    pub fn is_released(self) -> bool {
        matches!(self, Self::Cancelled | Self::Rejected | Self::Returned)
    }

    pub fn awaits_answer(self) -> bool {
        matches!(self, Self::Unanswered | Self::Accepted)
    }
}

impl std::fmt::Display for BankStatus {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(formatter)
    }
}

/// The set of answers about one payment. An outer `Some` holds the greatest reason of that answer.
#[derive(Clone, Default)]
struct Answers<'a> {
    has_answer: bool,
    is_accepted: bool,
    duplicate_reason: Option<&'a str>,
    rejection: Option<Option<&'a str>>,
    is_rejected_singly: bool,
    may_be_booked: bool,
    is_file_paid: bool,
    is_paid: bool,
    return_reason: Option<Option<&'a str>>,
    is_reinstated: bool,
    debit_dates: BTreeSet<u32>,
    return_dates: BTreeSet<u32>,
}

impl<'a> Answers<'a> {
    fn add_reply(&mut self, reply: &'a BankReply) {
        let reason = reply.reason.as_deref();
        self.has_answer = true;
        match reply.answer {
            BankAnswer::Accepted if reason.is_none() => self.is_accepted = true,
            BankAnswer::Accepted => self.duplicate_reason = self.duplicate_reason.max(reason),
            BankAnswer::Rejected | BankAnswer::FileRejected => {
                self.rejection = self.rejection.max(Some(reason));
                self.is_rejected_singly |= reply.answer == BankAnswer::Rejected;
            }
            BankAnswer::BookedTotal(_) => {}
            BankAnswer::FilePaid => self.is_file_paid = true,
            BankAnswer::Paid => {
                self.is_paid = true;
                self.debit_dates.extend(reply.booking_date);
            }
            BankAnswer::Returned => {
                self.return_reason = self.return_reason.max(Some(reason));
                self.return_dates.extend(reply.booking_date);
            }
            BankAnswer::Reinstated => self.is_reinstated = true,
        }
    }

    /// The first rule that applies decides.
    fn derive_state(&self, is_cancelled: bool, is_file_sent: bool) -> BankState<'a> {
        let is_disputed = self.may_be_booked || (self.is_accepted && !self.is_rejected_singly);
        let (debits, returns) = (&self.debit_dates, &self.return_dates);
        let is_debited_again =
            !returns.is_empty() && (debits.last() > returns.last() || debits.len() > returns.len());
        let (status, reason) = match (self.return_reason, self.rejection) {
            _ if self.is_reinstated || is_debited_again => (BankStatus::Paid, None),
            (Some(reason), _) => (BankStatus::Returned, reason),
            _ if self.is_paid || (self.is_file_paid && !self.is_rejected_singly) => {
                (BankStatus::Paid, None)
            }
            (_, Some(reason)) if !is_disputed => (BankStatus::Rejected, reason),
            (_, Some(reason)) => (BankStatus::Accepted, reason),
            _ if self.has_answer || (is_cancelled && is_file_sent) => {
                (BankStatus::Accepted, self.duplicate_reason)
            }
            _ if is_cancelled => (BankStatus::Cancelled, None),
            _ => (BankStatus::Unanswered, None),
        };
        let was_released = is_cancelled || self.rejection.is_some() || self.return_reason.is_some();
        BankState { status, reason, has_conflict: was_released && !status.is_released() }
    }
}

/// Returns the positions of `reply` that are below `count`. The ledger does not check them.
pub(super) fn list_positions(
    reply: &BankReply,
    count: usize,
) -> impl Iterator<Item = usize> + Clone {
    let ranges = reply.position_ranges.iter();
    ranges.flat_map(move |&(start, end)| start as usize..count.min(end as usize))
}

impl RecordedRun {
    /// Returns the state of each of `payments`.
    pub fn list_bank_states(&self) -> Vec<BankState<'_>> {
        let mut answers = vec![Answers::default(); self.payments.len()];
        for reply in &self.replies {
            list_positions(reply, answers.len()).for_each(|row| answers[row].add_reply(reply));
        }
        for reply in &self.replies {
            let BankAnswer::BookedTotal(total) = reply.answer else { continue };
            let positions = list_positions(reply, answers.len());
            let get_amount = |position: usize| u128::from(self.payments[position].amount.0);
            let gross: u128 = positions.clone().map(get_amount).sum();
            let standing = positions.clone().filter(|&row| answers[row].rejection.is_none());
            let (total, net) = (u128::from(total.0), standing.map(get_amount).sum());
            for position in positions {
                let row = &mut answers[position];
                row.is_paid |= total == gross || (total == net && row.rejection.is_none());
                // Some rejected payment is booked, and it may be this one.
                row.may_be_booked |= total > net;
            }
        }
        let (mut states, mut rest) = (Vec::with_capacity(answers.len()), &answers[..]);
        for count in
            self.header.files.iter().map(|file| file.payment_count as usize).chain([usize::MAX])
        {
            let file = rest.split_off(..count.min(rest.len())).unwrap_or_default();
            let is_file_sent = file.iter().any(|row| row.has_answer);
            states
                .extend(file.iter().map(|row| row.derive_state(self.is_cancelled(), is_file_sent)));
        }
        states
    }

    /// Returns, without `payments`, whether one of the payments at `positions` can be released.
    pub fn may_release(&self, positions: BTreeSet<u32>) -> bool {
        let releases = self.replies.iter().filter(|reply| is_release(reply.answer));
        let mut ranges = releases.flat_map(|reply| &reply.position_ranges);
        let is_covered = |&(start, end): &(u32, u32)| {
            positions.range(start..).next().is_some_and(|&first| first < end)
        };
        ranges.any(is_covered) || (self.is_cancelled() && !positions.is_empty())
    }

    /// Returns, without `payments`, whether each payment has an answer beyond its acceptance.
    pub fn is_answered(&self) -> bool {
        let replies = self.replies.iter().filter(|reply| reply.answer != BankAnswer::Accepted);
        let mut ranges = Vec::from_iter(replies.flat_map(|reply| &reply.position_ranges));
        ranges.sort_unstable();
        let extend_prefix = |end: u32, range: &(u32, u32)| match range.0 <= end {
            true => end.max(range.1),
            false => end,
        };
        let count: u64 = self.header.files.iter().map(|file| u64::from(file.payment_count)).sum();
        u64::from(ranges.into_iter().fold(0, extend_prefix)) >= count
    }

    /// Returns whether every payment of one of its files is released. A bank may then have no record of
    /// that file, and would pay it if it were sent again.
    pub fn has_released_file(&self, chain_id: ChainId, batch: BatchNumber) -> bool {
        let states = self.list_bank_states();
        let mut files = self
            .list_files(chain_id, batch)
            .into_iter()
            .map(|file| file.1)
            .filter(|range| !range.is_empty());
        files.any(|range| states[range].iter().all(|state| state.status.is_released()))
    }

    /// Returns whether the bank has answered the run, and has not refused all of it.
    pub fn is_at_bank(&self) -> bool {
        !self.replies.is_empty()
            && !self.list_bank_states().iter().all(|state| state.status.is_released())
    }
}

pub(super) fn is_release(answer: BankAnswer) -> bool {
    matches!(answer, BankAnswer::Rejected | BankAnswer::FileRejected | BankAnswer::Returned)
}
