//! A bank that executes payment files, and knows nothing of the ledger.

use crate::bank_messages::{Booking, create_dated_statement, create_status_report};
use rand::{RngExt, rngs::StdRng};
use std::collections::{BTreeMap, BTreeSet};

/// The event and the job index of a payment.
pub type ModelKey = (usize, usize);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Transfer {
    pub key: ModelKey,
    pub amount: u64,
    pub payment_id: String,
}

#[derive(Default)]
pub struct ModelBank {
    /// What each key's beneficiary has received and kept.
    pub balances: BTreeMap<ModelKey, u64>,
    /// Every file that it has written.
    pub messages: Vec<String>,
    /// The rejections of whole files that were sent once, which the operator confirms.
    pub confirmed_messages: BTreeSet<String>,
    /// The payments for which it has written a rejection or a return.
    pub refused_ids: BTreeSet<String>,
    /// The keys with a payment that it has booked after a rejection or a return.
    pub misreported_keys: BTreeSet<ModelKey>,
    /// If set, it pays everything.
    pub is_reliable: bool,
    payment_ids: BTreeSet<String>,
}

impl ModelBank {
    /// It misreports only the job indexes from `min_misreported_index` on.
    pub fn execute_file(
        &mut self,
        rng: &mut StdRng,
        message_id: &str,
        transfers: &[Transfer],
        min_misreported_index: usize,
    ) {
        for Transfer { payment_id, .. } in transfers {
            assert!(self.payment_ids.insert(payment_id.clone()), "{payment_id} occurs twice");
        }
        if transfers.is_empty() {
            return;
        }
        if !self.is_reliable && rng.random_bool(0.1) {
            self.refused_ids.extend(transfers.iter().map(|row| row.payment_id.clone()));
            let report = create_status_report(message_id, "RJCT AM04", &[]);
            self.confirmed_messages.insert(report.clone());
            return self.messages.push(report);
        }
        let (mut rejections, mut debits, mut returns, mut total) = (vec![], vec![], vec![], 0);
        let mut second_debits = Vec::new();
        let is_batch_booking: bool = rng.random();
        for Transfer { key, amount, payment_id } in transfers {
            let fate = if self.is_reliable { 9 } else { rng.random_range(0..10) };
            let is_misreported = fate == 4 && !is_batch_booking && key.1 >= min_misreported_index;
            // The bank repeats a returned transfer on the same day.
            let is_repeated = fate == 5 && key.1 >= min_misreported_index;
            let (is_rejected, is_returned) = (fate < 2, (2..4).contains(&fate) || is_repeated);
            second_debits.extend(is_repeated.then_some(Booking::Debit(payment_id, *amount)));
            if is_rejected || is_misreported {
                rejections.push((&**payment_id, "RJCT AC04"));
            }
            if !is_rejected {
                debits.push(Booking::Debit(payment_id, *amount));
                total += amount;
            }
            returns.extend(is_returned.then_some(Booking::Return(payment_id, *amount, "AC06")));
            *self.balances.entry(*key).or_default() += if fate < 4 { 0 } else { *amount };
            let is_released_early = is_misreported || is_repeated;
            self.refused_ids.extend((fate < 4 || is_released_early).then(|| payment_id.clone()));
            self.misreported_keys.extend(is_released_early.then_some(*key));
        }
        if is_batch_booking && total > 0 {
            debits = vec![Booking::BatchDebit(message_id, total)];
        }
        let report = create_status_report(message_id, "PART", &rejections);
        self.confirmed_messages
            .extend((rejections.len() == transfers.len()).then(|| report.clone()));
        self.messages.push(report);
        let mut references = 0..;
        for bookings in [debits, returns, second_debits] {
            let bookings = Vec::from_iter(bookings.into_iter().map(|row| (row, references.next())));
            // It reports a booking in a notification, in a statement, or in both.
            let kinds = [&[false][..], &[true], &[false, true]][rng.random_range(0..3)];
            for &is_notification in kinds.iter().filter(|_| !bookings.is_empty()) {
                self.messages.push(create_dated_statement(is_notification, 1, &bookings));
            }
        }
        // The operator has sent the file twice.
        if rng.random_bool(0.5) {
            let status = ["RJCT DU01", "RJCT DT01"][rng.random_range(0..2)];
            self.messages.push(create_status_report(message_id, status, &[]));
        }
    }
}
