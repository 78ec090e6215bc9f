//! Finds the bookings that contradict another file, although they change no payment's status.

use super::{Matcher, PaymentLocation};
use crate::replies::status::list_positions;
use gerdt_types::BankAnswer::{BookedTotal, Paid, PartlyPaid, Reinstated, Unpaid};
use hashbrown::HashMap;
use std::collections::BTreeMap;

const REPEATED_DEBIT: &str = "another entry books it on another day, so it may be paid twice";
const UNDATED_BOOKING: &str = "it has no date, so your declaration that it is not paid in full overrides it; import it with its booking_date";

/// What earlier files say about one payment.
#[derive(Clone, Copy, Default)]
struct Bookings {
    /// The first and the last date of a booked debit.
    debit_dates: Option<(u32, u32)>,
    /// The date of the latest declaration, and whether it says that all is paid.
    declaration: Option<(Option<u32>, bool)>,
    has_undated_confirmation: bool,
}

fn widen_range(range: Option<(u32, u32)>, (first, last): (u32, u32)) -> (u32, u32) {
    range.map_or((first, last), |range| (range.0.min(first), range.1.max(last)))
}

impl Matcher<'_> {
    /// Call it before the runs get the new answers.
    pub(super) fn list_contradicting_bookings(&mut self) {
        let mut known = self.collect_bookings();
        for file in self.files {
            let mut debits = BTreeMap::new();
            for entry in file.messages.iter().flatten().filter(|entry| entry.answer == Some(Paid)) {
                let Some(target) = self.find_target(entry) else { continue };
                let location = target.locate_payment(target.start);
                let is_overridden = |row: &Bookings| {
                    row.declaration.is_some_and(|(_, is_paid)| !is_paid)
                        && !row.has_undated_confirmation
                };
                match entry.booking_date {
                    Some(date) if entry.is_debit => {
                        let (dates, _) = debits.entry(target).or_insert(((date, date), entry));
                        *dates = widen_range(Some(*dates), (date, date));
                    }
                    None if known.get(&location).is_some_and(is_overridden) => {
                        self.unmatched.push(entry.describe_problem(file, UNDATED_BOOKING.into()));
                    }
                    _ => {}
                }
            }
            for (target, (dates, entry)) in debits {
                let mut is_repeated = false;
                for position in target.start..target.end {
                    let row = known.entry(target.locate_payment(position)).or_default();
                    is_repeated |=
                        *row.debit_dates.insert(widen_range(row.debit_dates, dates)) != dates;
                }
                if is_repeated {
                    self.unmatched.push(entry.describe_problem(file, REPEATED_DEBIT.into()));
                }
            }
        }
    }

    fn collect_bookings(&self) -> HashMap<PaymentLocation, Bookings> {
        let mut known = HashMap::<_, Bookings>::new();
        for (&number, batch) in &self.batches {
            for (run_index, run) in batch.runs.iter().enumerate() {
                let replies = run.replies.iter();
                for reply in replies.filter(|row| {
                    matches!(
                        row.answer,
                        Paid | BookedTotal(_) | Reinstated | Unpaid | PartlyPaid(_)
                    )
                }) {
                    for position in list_positions(reply, run.payments.len()) {
                        let row = known.entry((number, run_index, position)).or_default();
                        match (reply.answer, reply.booking_date) {
                            (Paid | BookedTotal(_), None) => row.has_undated_confirmation = true,
                            (Paid, Some(_)) if reply.booking_ids.is_empty() => {}
                            (Paid | BookedTotal(_), Some(date)) => {
                                row.debit_dates = Some(widen_range(row.debit_dates, (date, date)));
                            }
                            (answer, date) => {
                                row.declaration =
                                    row.declaration.max(Some((date, answer == Reinstated)));
                            }
                        }
                    }
                }
            }
        }
        known
    }
}
