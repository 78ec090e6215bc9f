//! A bank that executes payment files, and knows nothing of the ledger.

// The tests of two crates each use a part.
#![allow(dead_code)]

use crate::bank_messages::{Booking, Booking::*, create_dated_statement, create_status_report};
use rand::{RngExt, rngs::StdRng, seq::IndexedRandom};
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
    /// The payments for which it has written a rejection or a credit.
    pub refused_ids: BTreeSet<String>,
    /// The keys with a payment that is paid despite a rejection or a credit.
    pub misreported_keys: BTreeSet<ModelKey>,
    /// If set, it pays everything.
    pub is_reliable: bool,
    /// By id, whether the beneficiary has kept the payment.
    pub outcomes: BTreeMap<String, bool>,
    /// The payments whose files may need a declaration.
    unclear_ids: BTreeSet<String>,
}

/// No booking is later.
const LAST_DAY: u8 = 4;

/// What the bank does with one transfer.
#[derive(Default)]
struct Fate<'a> {
    rejection: Option<&'static str>,
    /// Whether it is debited on day 1.
    is_debited: bool,
    /// Each with its day, in order.
    later_bookings: Vec<(u8, Booking<'a>)>,
    is_paid: bool,
    is_unclear: bool,
}

/// How the bank reports the bookings of one file.
struct Style {
    books_batch: bool,
    /// It debits a rejected transfer too, and credits it again.
    books_rejections: bool,
    has_references: bool,
    has_notifications: bool,
    has_statements: bool,
    reports_pending: bool,
}

impl<'a> Fate<'a> {
    /// Only if `may_misreport` is set, a transfer is paid despite a rejection or a credit.
    fn choose(rng: &mut StdRng, row: &'a Transfer, style: &Style, may_misreport: bool) -> Self {
        let (id, amount) = (&*row.payment_id, row.amount);
        let (debit, credit) = (Debit(id, amount), Return(id, amount, "AC06"));
        let (day, later_day) = (rng.random_range(1..=3), rng.random_range(0..=1));
        let repeats_debit =
            style.reports_pending || (style.has_notifications && style.has_statements);
        let is_return_unclear = day == 1 || (repeats_debit && !style.has_references);
        let create_debited = |later_bookings, is_paid, is_unclear| Self {
            rejection: None,
            is_debited: true,
            later_bookings,
            is_paid,
            is_unclear,
        };
        let rejection = Some("RJCT AC04");
        match rng.random_range(0..20) {
            0..=3 if style.books_rejections => {
                Self { rejection, ..create_debited(vec![(day, credit)], false, is_return_unclear) }
            }
            0 => Self { rejection: Some("RJCT MS03"), is_unclear: true, ..Self::default() },
            1 => {
                let later_bookings = vec![(1, PendingDebit(id, amount))];
                Self { rejection, later_bookings, is_unclear: true, ..Self::default() }
            }
            2 | 3 => Self { rejection, ..Self::default() },
            4..=6 => create_debited(vec![(day, credit)], false, is_return_unclear),
            7 => {
                let credits = [Return(id, amount - 1, "AC06"), ReversedDebit(id, amount)];
                create_debited(vec![(day, *credits.choose(rng).unwrap())], false, true)
            }
            8 => {
                let bookings = vec![(day, credit), (day, debit), (day + later_day, credit)];
                create_debited(bookings, false, true)
            }
            9 if may_misreport && !style.books_batch => {
                Self { rejection, ..create_debited(Vec::new(), true, true) }
            }
            10 | 11 if may_misreport => {
                let debits = [debit, PendingDebit(id, amount), ReversedReturn(id, amount)];
                let second_debit = (day + later_day, *debits.choose(rng).unwrap());
                create_debited(vec![(day, credit), second_debit], true, true)
            }
            // The bank executes the transfer twice, and the beneficiary returns one.
            12 if may_misreport => create_debited(vec![(1, debit), (day, credit)], true, true),
            _ => create_debited(Vec::new(), true, false),
        }
    }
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
            let outcome = self.outcomes.insert(payment_id.clone(), false);
            assert!(outcome.is_none(), "{payment_id} occurs twice");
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
        let (has_notifications, has_statements) =
            *[(true, false), (false, true), (true, true)].choose(rng).unwrap();
        let style = Style {
            books_batch: rng.random(),
            books_rejections: rng.random_bool(0.2),
            has_references: rng.random_bool(0.8),
            has_notifications,
            has_statements,
            reports_pending: rng.random_bool(0.2),
        };
        // The key is the day, and the number of the transfer's earlier bookings.
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        let (mut rejections, mut debits) = (Vec::new(), Vec::new());
        for row @ Transfer { key, amount, payment_id } in transfers {
            let fate = match self.is_reliable {
                true => Fate { is_debited: true, is_paid: true, ..Fate::default() },
                false => Fate::choose(rng, row, &style, key.1 >= min_misreported_index),
            };
            let is_refused = fate.rejection.is_some() || !fate.later_bookings.is_empty();
            rejections.extend(fate.rejection.map(|status| (&**payment_id, status)));
            debits.extend(fate.is_debited.then_some((&**payment_id, *amount)));
            let charge = rng.random_bool(0.1).then_some((LAST_DAY, Charge(payment_id, 1)));
            for (count, (day, booking)) in (1..).zip(fate.later_bookings.into_iter().chain(charge))
            {
                groups.entry((day, count)).or_default().push(booking);
            }
            *self.balances.entry(*key).or_default() += if fate.is_paid { *amount } else { 0 };
            self.outcomes.insert(payment_id.clone(), fate.is_paid);
            self.refused_ids.extend(is_refused.then(|| payment_id.clone()));
            self.unclear_ids.extend(fate.is_unclear.then(|| payment_id.clone()));
            self.misreported_keys.extend((is_refused && fate.is_paid).then_some(*key));
        }
        let total = debits.iter().map(|row| row.1).sum();
        let first_debits = match style.books_batch && total > 0 {
            true => vec![BatchDebit(message_id, total)],
            false => Vec::from_iter(debits.iter().map(|&(id, amount)| Debit(id, amount))),
        };
        groups.insert((1, 0), first_debits);
        let report = create_status_report(message_id, "PART", &rejections);
        self.confirmed_messages
            .extend((rejections.len() == transfers.len()).then(|| report.clone()));
        self.messages.push(report);
        self.report_bookings(&style, groups);
        // The operator has sent the file twice.
        if rng.random_bool(0.5) {
            let status = ["RJCT DU01", "RJCT DT01"][rng.random_range(0..2)];
            self.messages.push(create_status_report(message_id, status, &[]));
        }
    }

    /// Writes a notification for each of `groups`, and a statement for each day.
    fn report_bookings(&mut self, style: &Style, groups: BTreeMap<(u8, usize), Vec<Booking>>) {
        let (mut references, mut days) = (0.., BTreeMap::<_, Vec<_>>::new());
        let mut write_message = |is_notification, day, bookings: &[_]| {
            // Two messages with equal bookings have different ids.
            let id = format!("<MsgId>{}<", self.messages.len());
            let text = create_dated_statement(is_notification, day, bookings);
            self.messages.push(text.replacen("<MsgId>1<", &id, 1));
        };
        for ((day, count), bookings) in groups {
            let add_reference = |row| (row, references.next().filter(|_| style.has_references));
            let bookings = Vec::from_iter(bookings.into_iter().map(add_reference));
            if style.reports_pending && count == 0 {
                let pending = bookings.iter().filter_map(|&(row, reference)| match row {
                    Debit(id, amount) => Some((PendingDebit(id, amount), reference)),
                    _ => None,
                });
                write_message(true, day, &Vec::from_iter(pending));
            }
            if style.has_notifications {
                write_message(true, day, &bookings);
            }
            days.entry(day).or_default().extend(bookings);
        }
        for (day, bookings) in days.into_iter().filter(|_| style.has_statements) {
            write_message(false, day, &bookings);
        }
    }

    /// Returns the table of an operator who has asked the bank about `payment_ids`.
    pub fn declare_conflicts<'a>(&self, payment_ids: impl Iterator<Item = &'a String>) -> String {
        let rows = String::from_iter(payment_ids.map(|id| {
            assert!(self.unclear_ids.contains(id), "{id} needs a declaration without cause");
            let status = if self.outcomes[id] { "reinstated" } else { "unpaid" };
            format!("{id},{status},2026-03-{LAST_DAY:02}\n")
        }));
        format!("payment_id,status,booking_date\n{rows}")
    }
}
