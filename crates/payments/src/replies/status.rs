//! What the bank's answers and a cancellation say about each payment of a run.

use crate::RecordedRun;
use gerdt_types::{
    Amount, BankAnswer, BankReply, BatchNumber, BookingId, ChainId, MAX_CHUNK_PAYMENT_COUNT,
};
use serde::Serialize;
use std::collections::BTreeSet;

/// What a beneficiary keeps of a reinstated payment, whatever its amount.
const WHOLE_AMOUNT: Amount = Amount(u64::MAX);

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
    /// The answers do not show whether it is paid. It counts as instructed until the owner declares that.
    Conflict,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct BankState<'a> {
    pub status: BankStatus,
    pub reason: Option<&'a str>,
    /// It is released, or may have been before some answer. So a later run may have repeated it.
    pub may_be_repeated: bool,
    /// Its status is a conflict, or the bank has it although its run is cancelled.
    pub has_conflict: bool,
    /// Present if the owner declares that the beneficiary has at most this much of it.
    kept_amount: Option<Amount>,
}

impl BankState<'_> {
    /// Returns the part of a payment of `amount` that still counts as instructed.
    pub fn compute_instructed(&self, amount: Amount) -> Amount {
        if self.status.is_released() {
            Amount::ZERO
        } else {
            amount.min(self.kept_amount.unwrap_or(amount))
        }
    }
}

impl BankStatus {
    /// Returns whether the payment no longer counts as instructed.
    pub fn is_released(self) -> bool {
        matches!(self, Self::Cancelled | Self::Rejected | Self::Returned)
    }

    pub fn awaits_answer(self) -> bool {
        matches!(self, Self::Unanswered | Self::Accepted)
    }

    /// Returns whether it awaits an answer or a declaration.
    pub fn is_open(self) -> bool {
        self.awaits_answer() || self == Self::Conflict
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
    is_rejected: bool,
    has_unclear_rejection: bool,
    has_unclear_credit: bool,
    /// The greatest reason of a rejection or a return.
    release_reason: Option<&'a str>,
    is_file_paid: bool,
    is_paid: bool,
    debits: Debits,
    /// Present if it has a return. An absent date is the earliest.
    first_return_date: Option<Option<u32>>,
    last_booking_date: Option<u32>,
    last_rejection_date: Option<u32>,
    /// That of the latest report in which the bank accepts it, or calls it paid.
    last_confirmation_date: Option<u32>,
    last_acceptance_date: Option<u32>,
    /// The date of the owner's latest declaration, and the most that the beneficiary has by that.
    declaration: Option<(u32, Amount)>,
}

/// The booked and pending debits of one payment.
#[derive(Clone, Copy, Default, PartialEq)]
enum Debits {
    #[default]
    Absent,
    /// Each report of a debit has this id and date.
    Single(BookingId, u32),
    /// They may be several, or one lacks its date or amount.
    Ambiguous,
}

impl<'a> Answers<'a> {
    fn add_reply(&mut self, reply: &'a BankReply) {
        let (reason, date) = (reply.reason.as_deref(), reply.booking_date);
        match reply.answer {
            BankAnswer::Accepted => {
                self.duplicate_reason = self.duplicate_reason.max(reason);
                self.last_acceptance_date = self.last_acceptance_date.max(date);
            }
            BankAnswer::Rejected => {
                self.is_rejected = true;
                self.last_rejection_date = self.last_rejection_date.max(date);
            }
            BankAnswer::UnclearRejection => self.has_unclear_rejection = true,
            BankAnswer::UnclearCredit => self.has_unclear_credit = true,
            BankAnswer::FilePaid => self.is_file_paid = true,
            BankAnswer::Paid => self.is_paid = true,
            BankAnswer::BookedTotal(_) | BankAnswer::UnclearDebit => {}
            BankAnswer::Returned => {
                self.first_return_date = Some(self.first_return_date.unwrap_or(date).min(date));
            }
            BankAnswer::Unpaid => self.add_declaration(date, Amount::ZERO),
            BankAnswer::PartlyPaid(kept_amount) => self.add_declaration(date, kept_amount),
            BankAnswer::Reinstated => self.add_declaration(date, WHOLE_AMOUNT),
        }
        if reply.answer != BankAnswer::Accepted {
            self.release_reason = self.release_reason.max(reason);
        }
        match reply.answer {
            BankAnswer::Rejected | BankAnswer::UnclearRejection => {}
            BankAnswer::Accepted | BankAnswer::FilePaid | BankAnswer::Paid
                if reply.booking_ids.is_empty() =>
            {
                self.last_confirmation_date = self.last_confirmation_date.max(date);
            }
            _ => self.last_booking_date = self.last_booking_date.max(date),
        }
        self.has_answer = true;
    }

    fn add_declaration(&mut self, date: Option<u32>, kept_amount: Amount) {
        self.declaration = self.declaration.max(date.map(|date| (date, kept_amount)));
    }

    fn has_rejection(&self) -> bool {
        self.is_rejected || self.has_unclear_rejection
    }

    fn has_credit(&self) -> bool {
        self.has_unclear_credit || self.first_return_date.is_some()
    }

    /// A credit shows that the rejection came after the debit.
    fn is_rejected_before_debit(&self) -> bool {
        self.has_rejection() && !self.has_credit()
    }

    fn get_booked_amount(&self, amount: Amount) -> u128 {
        if self.is_rejected_before_debit() { 0 } else { amount.0.into() }
    }

    /// `debit` is the id and the date of one that has the payment's amount.
    fn add_debit(&mut self, debit: Option<(BookingId, u32)>) {
        let debit = debit.map_or(Debits::Ambiguous, |(id, date)| Debits::Single(id, date));
        let is_first = self.debits == Debits::Absent || self.debits == debit;
        self.debits = if is_first { debit } else { Debits::Ambiguous };
    }

    /// Returns what became of a payment that has a rejection, a credit or a declaration.
    /// Banks do not order the bookings of one day, so a debit on the day of a return may follow it.
    fn judge_release(&self, is_paid: bool) -> BankStatus {
        let is_paid = is_paid
            || self.last_rejection_date.is_some_and(|date| Some(date) < self.last_acceptance_date);
        match (self.declaration, self.first_return_date, self.debits) {
            (Some((date, _)), ..) if Some(date) < self.last_booking_date => BankStatus::Conflict,
            (Some((date, kept_amount)), ..)
                if kept_amount < WHOLE_AMOUNT && Some(date) < self.last_confirmation_date =>
            {
                BankStatus::Conflict
            }
            (Some((_, Amount::ZERO)), ..) => BankStatus::Returned,
            (Some((date, _)), ..) if Some(date) < self.last_rejection_date => BankStatus::Conflict,
            (Some(_), ..) => BankStatus::Paid,
            (_, None, Debits::Absent) if self.is_rejected && !is_paid => BankStatus::Rejected,
            _ if self.has_unclear_credit => BankStatus::Conflict,
            (_, Some(_), Debits::Absent) => BankStatus::Returned,
            (_, Some(Some(return_date)), Debits::Single(_, date)) if date < return_date => {
                BankStatus::Returned
            }
            _ => BankStatus::Conflict,
        }
    }

    /// Any answer about its file overrides a cancellation.
    fn derive_state(&self, is_cancelled: bool, file: FileState) -> BankState<'a> {
        // The status of a file omits its rejected payments, unless they are all.
        let is_paid =
            self.is_paid || (self.is_file_paid && (!self.is_rejected || file.is_rejected));
        let has_release = self.has_rejection() || self.has_credit() || self.declaration.is_some();
        let (status, reason) = match () {
            _ if has_release => (self.judge_release(is_paid), self.release_reason),
            _ if is_paid => (BankStatus::Paid, None),
            _ if self.has_answer || (is_cancelled && file.is_sent) => {
                (BankStatus::Accepted, self.duplicate_reason)
            }
            _ if is_cancelled => (BankStatus::Cancelled, None),
            _ => (BankStatus::Unanswered, None),
        };
        let has_conflict =
            status == BankStatus::Conflict || (is_cancelled && !status.is_released());
        let kept_amount = self.declaration.filter(|_| status == BankStatus::Paid).map(|row| row.1);
        let may_be_repeated = has_release || is_cancelled;
        BankState { status, reason, may_be_repeated, has_conflict, kept_amount }
    }
}

#[derive(Clone, Copy)]
struct FileState {
    /// One of its payments has an answer.
    is_sent: bool,
    /// Each of its payments has a rejection.
    is_rejected: bool,
}

/// Returns the positions of `reply` that are below `count`. An import writes either one booking id for each
/// position, or ascending and disjoint ranges. The ledger checks neither, so this omits any others.
pub(super) fn list_positions(
    reply: &BankReply,
    count: usize,
) -> impl Iterator<Item = usize> + Clone {
    let (id_count, has_own_ids) = (reply.booking_ids.len(), reply.booking_ids.len() > 1);
    let ranges = reply.position_ranges.iter().scan(0, move |min_start, &(start, end)| {
        let range = (*min_start).max(start as usize)..count.min(end as usize);
        *min_start = if has_own_ids { 0 } else { range.end.max(*min_start) };
        Some(range)
    });
    ranges.flatten().take(if has_own_ids { id_count } else { count })
}

impl RecordedRun {
    /// Returns the state of each of `payments`.
    pub fn list_bank_states(&self) -> Vec<BankState<'_>> {
        self.derive_states(self.payments.len())
    }

    /// Returns what a booked total includes of each of `payments`.
    pub(super) fn list_booked_amounts(&self) -> Vec<u128> {
        let rows = self.collect_answers(self.payments.len()).into_iter().zip(&self.payments);
        rows.map(|(answers, payment)| answers.get_booked_amount(payment.amount)).collect()
    }

    fn collect_answers(&self, count: usize) -> Vec<Answers<'_>> {
        let mut answers = vec![Answers::default(); count];
        for reply in &self.replies {
            list_positions(reply, count).for_each(|row| answers[row].add_reply(reply));
        }
        answers
    }

    /// Only a booked total needs `payments`.
    fn derive_states(&self, count: usize) -> Vec<BankState<'_>> {
        let mut answers = self.collect_answers(count);
        for reply in &self.replies {
            let positions = list_positions(reply, count);
            let mut is_exact = reply.answer != BankAnswer::UnclearDebit;
            let is_total = matches!(reply.answer, BankAnswer::BookedTotal(_));
            if let BankAnswer::BookedTotal(total) = reply.answer {
                let amounts = positions
                    .clone()
                    .map(|row| answers[row].get_booked_amount(self.payments[row].amount));
                is_exact = amounts.sum::<u128>() == total.0.into();
            }
            for (position, &id) in positions.zip(reply.booking_ids.iter().cycle()) {
                let row = &mut answers[position];
                // An exact total omits the payments that are rejected before their debit. Any other may include each.
                if !(is_total && is_exact && row.is_rejected_before_debit()) {
                    row.is_paid |= is_total && is_exact;
                    row.add_debit(reply.booking_date.filter(|_| is_exact).map(|date| (id, date)));
                }
            }
        }
        let (mut states, mut rest) = (Vec::with_capacity(answers.len()), &answers[..]);
        for count in
            self.header.files.iter().map(|file| file.payment_count as usize).chain([usize::MAX])
        {
            let file = rest.split_off(..count.min(rest.len())).unwrap_or_default();
            let state = FileState {
                is_sent: file.iter().any(|row| row.has_answer),
                is_rejected: file.iter().all(|row| row.is_rejected),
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

    /// Returns, without `payments`, whether one of them can await an answer or a declaration.
    pub fn may_be_open(&self) -> bool {
        let count = self.header.files.iter().map(|file| file.payment_count as usize).sum::<usize>();
        // The ledger does not check the counts of the files.
        let count = count.min(self.header.chunk_count as usize * MAX_CHUNK_PAYMENT_COUNT);
        let is_open = |state: &BankState| state.status.is_open();
        self.replies.iter().any(|reply| matches!(reply.answer, BankAnswer::BookedTotal(_)))
            || self.derive_states(count).iter().any(is_open)
    }

    /// Returns the message ids of the files whose payments are all released. A bank may have no record of
    /// such a file, and would pay it if it were sent again.
    pub fn list_released_files(&self, chain_id: ChainId, batch: BatchNumber) -> BTreeSet<String> {
        let states = self.list_bank_states();
        let files = self.list_files(chain_id, batch).into_iter().filter(|(_, range)| {
            !range.is_empty() && states[range.clone()].iter().all(|row| row.status.is_released())
        });
        files.map(|(message_id, _)| message_id).collect()
    }

    /// Returns whether the bank has answered the run, and has not refused all of it.
    pub fn is_at_bank(&self) -> bool {
        !self.replies.is_empty()
            && !self.list_bank_states().iter().all(|state| state.status.is_released())
    }
}

pub(super) fn is_release(answer: BankAnswer) -> bool {
    use BankAnswer::{PartlyPaid, Rejected, Returned, Unpaid};
    matches!(answer, Rejected | Returned | Unpaid | PartlyPaid(_))
}
