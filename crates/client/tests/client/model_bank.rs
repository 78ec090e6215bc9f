//! A bank that executes payment files, and knows nothing of the ledger.

use crate::bank_messages::{Booking, create_statement, create_status_report};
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
    /// The payments for which it has written a rejection or a return.
    pub refused_ids: BTreeSet<String>,
    /// The keys with a payment that it has both rejected and booked.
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
            return self.messages.push(create_status_report(message_id, "RJCT AM04", &[]));
        }
        let (mut rejections, mut debits, mut returns, mut total) = (vec![], vec![], vec![], 0);
        let is_batch_booking: bool = rng.random();
        for Transfer { key, amount, payment_id } in transfers {
            let fate = if self.is_reliable { 9 } else { rng.random_range(0..10) };
            let is_misreported = fate == 4 && !is_batch_booking && key.1 >= min_misreported_index;
            let (is_rejected, is_returned) = (fate < 2, (2..4).contains(&fate));
            if is_rejected || is_misreported {
                rejections.push((&**payment_id, "RJCT AC04"));
            }
            if !is_rejected {
                debits.push(Booking::Debit(payment_id, *amount));
                total += amount;
            }
            returns.extend(is_returned.then_some(Booking::Return(payment_id, *amount, "AC06")));
            *self.balances.entry(*key).or_default() += if fate < 4 { 0 } else { *amount };
            self.refused_ids.extend((fate < 4 || is_misreported).then(|| payment_id.clone()));
            self.misreported_keys.extend(is_misreported.then_some(*key));
        }
        if is_batch_booking && total > 0 {
            debits = vec![Booking::BatchDebit(message_id, total)];
        }
        self.messages.push(create_status_report(message_id, "PART", &rejections));
        for bookings in [debits, returns].iter().filter(|bookings| !bookings.is_empty()) {
            self.messages.push(create_statement(rng.random(), bookings));
        }
        // The operator has sent the file twice.
        if rng.random_bool(0.3) {
            self.messages.push(create_status_report(message_id, "RJCT DU01", &[]));
        }
    }
}
