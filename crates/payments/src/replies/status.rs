//! What the bank's answers and a cancellation say about each payment of a run.

use crate::RecordedRun;
use gerdt_types::{BankAnswer, BankReply, BatchNumber, BookingId, ChainId};
use serde::Serialize;
use std::collections::BTreeSet;

#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    Serialize,
    PartialOrd,
    Ord,
    serde::Deserialize,
    schemars::JsonSchema,
)]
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

/// The set of answers about one payment.
#[derive(Clone, Default)]
struct Answers<'a> {
    has_answer: bool,
    duplicate_reason: Option<&'a str>,
    /// The greatest reason of a rejection, if there is one.
    rejection: Option<Option<&'a str>>,
    /// A booked total includes some rejected payment, which may be this one.
    may_be_booked: bool,
    is_file_paid: bool,
    is_paid: bool,
    /// Present if the payment has a return.
    bookings: Option<Box<Bookings<'a>>>,
}

/// The debits and returns of one payment.
#[derive(Clone, Default)]
struct Bookings<'a> {
    /// One debit may have several ids, but two debits never share one.
    debit_ids: BTreeSet<BookingId>,
    /// That of a booked or pending debit.
    last_debit_date: Option<u32>,
    /// A booked total exceeds that of its payments.
    has_excess_debit: bool,
    /// One return may have several dates or several ids, but not both.
    return_dates: BTreeSet<u32>,
    return_ids: BTreeSet<BookingId>,
    return_reason: Option<&'a str>,
    is_reinstated: bool,
    /// The owner declares that every debit up to this date is returned.
    unpaid_date: Option<u32>,
}

impl<'a> Bookings<'a> {
    fn add_reply(&mut self, reply: &'a BankReply, booking_id: Option<&BookingId>) {
        let date = reply.booking_date;
        let ids = if is_return(reply.answer) { &mut self.return_ids } else { &mut self.debit_ids };
        ids.extend(booking_id);
        match reply.answer {
            BankAnswer::Returned => self.return_dates.extend(date),
            BankAnswer::Unpaid => self.unpaid_date = self.unpaid_date.max(date),
            BankAnswer::Reinstated => self.is_reinstated = true,
            _ => self.last_debit_date = self.last_debit_date.max(date),
        }
        if is_return(reply.answer) {
            self.return_reason = self.return_reason.max(reply.reason.as_deref());
        }
    }

    /// Returns whether the fewest returns that explain the answers undo the most debits that do.
    fn is_netted(&self) -> bool {
        let debit_count = self.debit_ids.len() + usize::from(self.has_excess_debit);
        let covers_debits = |date: u32| self.last_debit_date <= Some(date);
        let return_count = self.return_dates.len().min(self.return_ids.len()).max(1);
        let has_enough_returns = debit_count <= return_count
            && self.return_dates.last().copied().or(self.unpaid_date).is_none_or(covers_debits);
        !self.is_reinstated && (has_enough_returns || self.unpaid_date.is_some_and(covers_debits))
    }
}

impl<'a> Answers<'a> {
    fn add_reply(&mut self, reply: &'a BankReply) {
        let reason = reply.reason.as_deref();
        self.has_answer = true;
        match reply.answer {
            BankAnswer::Accepted => self.duplicate_reason = self.duplicate_reason.max(reason),
            BankAnswer::Rejected => self.rejection = self.rejection.max(Some(reason)),
            BankAnswer::BookedTotal(_) => {}
            BankAnswer::FilePaid => self.is_file_paid = true,
            BankAnswer::Paid | BankAnswer::Reinstated => self.is_paid = true,
            BankAnswer::Returned | BankAnswer::Unpaid => {
                self.bookings.get_or_insert_default();
            }
        }
    }

    /// Bookings override a rejection, and any answer about its file overrides a cancellation.
    fn derive_state(&self, is_cancelled: bool, file: FileState) -> BankState<'a> {
        // The status of a file omits its rejected payments, unless they are all.
        let is_paid =
            self.is_paid || (self.is_file_paid && (self.rejection.is_none() || file.is_rejected));
        let (status, reason) = match (&self.bookings, self.rejection) {
            (Some(bookings), _) if bookings.is_netted() => {
                (BankStatus::Returned, bookings.return_reason)
            }
            (bookings, _) if is_paid || bookings.is_some() => (BankStatus::Paid, None),
            (_, Some(reason)) if self.may_be_booked => (BankStatus::Accepted, reason),
            (_, Some(reason)) => (BankStatus::Rejected, reason),
            _ if self.has_answer || (is_cancelled && file.is_sent) => {
                (BankStatus::Accepted, self.duplicate_reason)
            }
            _ if is_cancelled => (BankStatus::Cancelled, None),
            _ => (BankStatus::Unanswered, None),
        };
        let was_released = is_cancelled || self.rejection.is_some() || self.bookings.is_some();
        BankState { status, reason, has_conflict: was_released && !status.is_released() }
    }
}

#[derive(Clone, Copy)]
struct FileState {
    /// One of its payments has an answer.
    is_sent: bool,
    /// Each of its payments has a rejection.
    is_rejected: bool,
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
            let mut booking_ids = reply.booking_ids.iter().cycle();
            for position in list_positions(reply, answers.len()) {
                let booking_id = booking_ids.next();
                answers[position]
                    .bookings
                    .iter_mut()
                    .for_each(|row| row.add_reply(reply, booking_id));
            }
            let BankAnswer::BookedTotal(total) = reply.answer else { continue };
            let positions = list_positions(reply, answers.len());
            let get_amount = |position: usize| u128::from(self.payments[position].amount.0);
            let gross: u128 = positions.clone().map(get_amount).sum();
            let standing = positions.clone().filter(|&row| answers[row].rejection.is_none());
            let (total, net) = (u128::from(total.0), standing.map(get_amount).sum());
            for position in positions {
                let row = &mut answers[position];
                row.is_paid |= total == gross || (total == net && row.rejection.is_none());
                row.may_be_booked |= total > net;
                row.bookings.iter_mut().for_each(|row| row.has_excess_debit |= total > gross);
            }
        }
        let (mut states, mut rest) = (Vec::with_capacity(answers.len()), &answers[..]);
        for count in
            self.header.files.iter().map(|file| file.payment_count as usize).chain([usize::MAX])
        {
            let file = rest.split_off(..count.min(rest.len())).unwrap_or_default();
            let state = FileState {
                is_sent: file.iter().any(|row| row.has_answer),
                is_rejected: file.iter().all(|row| row.rejection.is_some()),
            };
            states.extend(file.iter().map(|row| row.derive_state(self.is_cancelled(), state)));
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
    answer == BankAnswer::Rejected || is_return(answer)
}

fn is_return(answer: BankAnswer) -> bool {
    matches!(answer, BankAnswer::Returned | BankAnswer::Unpaid)
}
