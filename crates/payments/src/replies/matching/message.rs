//! Judges the entries of one message. Each is recorded as what it says, or listed with its problem.

use super::{Matcher, PaymentLocation, Target};
use crate::replies::entry::{BankEntry, UnmatchedEntry};
use gerdt_types::Amount;
use gerdt_types::BankAnswer::{
    self, Accepted, BookedTotal, FilePaid, Paid, PartlyPaid, Rejected, Returned, UnclearCredit,
    UnclearDebit, UnclearRejection,
};
use hashbrown::{HashMap, HashSet};
use std::collections::BTreeMap;

const COPY_DOUBT: &str = "the report does not show that the bank has taken this copy of the file, so it may reject a second one";
const DUPLICATE_DOUBT: &str = "the bank calls it a duplicate but has not refused its file, so it may be of an equal payment and unpaid";
const REPEATED_DEBIT: &str = "the file books it twice";

/// The sum of the debits that differ from their target, with its problem unless rejections explain it.
type Total = (Target, Amount, UnmatchedEntry);

/// The number of equal entries so far. Those with a booking reference count per message, because
/// another message may report the same booking. The others count per file.
type Occurrences = HashMap<(Option<usize>, Target, Option<BankAnswer>, Option<u32>), u32>;

/// What one status report says about one payment file.
#[derive(Default)]
struct FileReport {
    /// It has the id of the file, and accepts a part of it.
    is_accepted: bool,
    /// It rejects the file as such, or each payment.
    is_refused: bool,
    mentions_duplicate: bool,
    rejected_positions: HashSet<usize>,
}

impl FileReport {
    /// A bank that has executed one copy of a file refuses another, or calls its payments duplicates.
    fn is_about_first_copy(&self) -> bool {
        self.is_accepted && !self.is_refused && !self.mentions_duplicate
    }
}

impl Matcher<'_> {
    pub(super) fn match_file(&mut self, file_index: usize) -> Vec<Total> {
        let mut occurrences = Occurrences::new();
        let indexes = 0..self.files[file_index].messages.len();
        let totals = Vec::from_iter(
            indexes.flat_map(|index| self.match_message(file_index, index, &mut occurrences)),
        );
        self.list_repeated_debits(file_index);
        totals
    }

    /// Lists each debit that an earlier message of the file has booked on another day or under another reference.
    fn list_repeated_debits(&mut self, file_index: usize) {
        let (file, mut first_debits) = (&self.files[file_index], HashMap::new());
        for (message_index, entries) in file.messages.iter().enumerate() {
            for entry in entries.iter().filter(|entry| entry.is_debit && entry.answer == Some(Paid))
            {
                let Some(target) = self.find_target(entry) else { continue };
                let (first_index, first) =
                    *first_debits.entry(target).or_insert((message_index, entry));
                let references =
                    first.booking_reference.as_ref().zip(entry.booking_reference.as_ref());
                if first_index != message_index
                    && (first.booking_date != entry.booking_date
                        || references.is_some_and(|(left, right)| left != right))
                {
                    self.unmatched.push(entry.describe_problem(file, REPEATED_DEBIT.into()));
                }
            }
        }
    }

    pub(super) fn find_target(&self, entry: &BankEntry) -> Option<Target> {
        entry.list_ids().find_map(|id| self.targets.get(id)).copied()
    }

    fn match_message(
        &mut self,
        file_index: usize,
        message_index: usize,
        occurrences: &mut Occurrences,
    ) -> Vec<Total> {
        let (file, currency) = (&self.files[file_index], self.currency);
        let entries = &file.messages[message_index];
        let (reports, total_problems) = (self.summarize_files(entries), self.check_totals(entries));
        let (payment_entries, file_entries): (Vec<_>, Vec<_>) =
            entries.iter().enumerate().partition(|(_, entry)| entry.payment_id.is_some());
        let (mut listed, mut debited) = (HashSet::new(), HashSet::new());
        let mut add_debit = |target: Target| {
            (target.start..target.end).all(|row| debited.insert(target.locate_payment(row)))
        };
        let mut count_occurrence = |entry: &BankEntry, target, answer| {
            let scope =
                (entry.booking_reference.is_some() || !entry.is_debit).then_some(message_index);
            let count = occurrences.entry((scope, target, answer, entry.booking_date)).or_default();
            *count += 1;
            *count
        };
        let (mut totals, mut credits) = (BTreeMap::new(), BTreeMap::<_, HashMap<_, _>>::new());
        for (index, entry) in payment_entries.into_iter().chain(file_entries) {
            let Some(target) = self.find_target(entry) else {
                self.unmatched
                    .push(entry.describe_problem(file, "it names no known payment".into()));
                continue;
            };
            let is_payment = entry.payment_id.is_some();
            if is_payment {
                listed.insert(target.locate_payment(target.start));
            }
            let is_booked_debit = entry.is_debit && entry.answer == Some(Paid);
            match entry.find_amount(currency).filter(|&amount| amount != target.amount) {
                Some(amount) if is_booked_debit => {
                    // A bank may book one file in several parts.
                    let (total, last_entry) = totals.entry(target).or_insert((Amount::ZERO, entry));
                    total.0 = total.0.saturating_add(amount.0);
                    *last_entry = std::cmp::max_by_key(entry, last_entry, |row| row.booking_date);
                    continue;
                }
                Some(amount) if entry.is_credit() && !is_payment => {
                    credits.entry(target).or_default().insert(amount, entry);
                }
                _ => {}
            }
            let report = (!reports.is_empty()).then(|| &reports[&self.locate_file(target)]);
            let (answer, mut problem) = match (total_problems.get(&index), entry.answer) {
                (Some(problem), Some(Paid)) => (Some(UnclearDebit), Some(problem.clone())),
                (Some(problem), Some(Returned)) if is_payment => {
                    (Some(UnclearCredit), Some(problem.clone()))
                }
                _ => self.judge_entry(entry, target, report),
            };
            if is_booked_debit && problem.is_none() && !add_debit(target) {
                problem = Some(REPEATED_DEBIT.into());
            }
            // A status of a single payment is an exception to that of its file.
            let has_exceptions = !is_payment && !entry.is_debit && entry.amounts.is_empty();
            let mut positions = (target.start..target.end).filter(|&position| {
                !(has_exceptions && listed.contains(&target.locate_payment(position)))
            });
            let count = count_occurrence(entry, target, answer);
            // A third equal entry changes no status, and would cost the number of its payments again.
            if let Some(answer) = answer.filter(|_| count <= 2) {
                let credit = (entry.reverses_credit && is_payment).then_some(UnclearCredit);
                for answer in [answer].into_iter().chain(credit) {
                    self.add_answer(file_index, target, answer, (entry, count), positions.clone());
                }
            }
            if let Some(problem) = problem.filter(|_| positions.next().is_some()) {
                self.unmatched.push(entry.describe_problem(file, problem));
            }
        }
        // A credit that names only a file may return any of its payments of that amount.
        for (target, credits) in credits {
            for position in target.start..target.end {
                let payments = &self.batches[&target.batch].runs[target.run_index].payments;
                if let Some(entry) = credits.get(&payments[position].amount) {
                    self.add_answer(file_index, target, UnclearCredit, (entry, 1), [position]);
                }
            }
        }
        let totals = totals.into_iter().map(|(target, (total, entry))| {
            let count = count_occurrence(entry, target, Some(BookedTotal(total)));
            let positions = target.start..target.end;
            self.add_answer(file_index, target, BookedTotal(total), (entry, count), positions);
            if !add_debit(target) {
                self.unmatched.push(entry.describe_problem(file, REPEATED_DEBIT.into()));
            }
            let problem = format!(
                "it books {total} of {} {currency}, and no rejections explain the difference",
                target.amount
            );
            (target, total, entry.describe_problem(file, problem))
        });
        totals.collect()
    }

    /// Returns what can be recorded of `entry`, and why that is less than the entry seems to say.
    fn judge_entry(
        &self,
        entry: &BankEntry,
        target: Target,
        report: Option<&FileReport>,
    ) -> (Option<BankAnswer>, Option<String>) {
        let (is_payment, is_credit) = (entry.payment_id.is_some(), entry.is_credit());
        let has_amount = match entry.amounts.is_empty() {
            true => is_payment || !(entry.is_debit || is_credit),
            false => entry.find_amount(self.currency) == Some(target.amount),
        };
        let describe_amount = || Some(format!("expected {} {}", target.amount, self.currency));
        let payment_count = target.end - target.start;
        // The report refuses the file as a whole, as it would a second copy.
        let is_refused = report.is_some_and(|report| report.is_refused);
        let has_duplicate = report.is_some_and(|report| report.mentions_duplicate);
        match entry.answer {
            Some(Accepted) if entry.may_reject_copy && !is_refused => {
                (Some(UnclearRejection), Some(DUPLICATE_DOUBT.into()))
            }
            // What the bank takes of a second copy, it may execute on top of the first.
            Some(Accepted) if has_duplicate && !is_refused && !self.is_confirmed => {
                (Some(UnclearDebit), None)
            }
            None | Some(Accepted | UnclearDebit) => (entry.answer, entry.doubt.map(Into::into)),
            Some(Paid) if !has_amount && entry.is_debit => (Some(UnclearDebit), describe_amount()),
            _ if !has_amount => {
                ((is_credit && is_payment).then_some(UnclearCredit), describe_amount())
            }
            Some(FilePaid | Rejected)
                if let Some(count) =
                    entry.payment_count.filter(|&count| count != payment_count) =>
            {
                (None, Some(format!("it is about {count} of the file's {payment_count} payments")))
            }
            Some(PartlyPaid(kept_amount)) if kept_amount > target.amount => {
                (None, Some(format!("kept_amount exceeds the payment's {}", target.amount)))
            }
            Some(Rejected) if self.is_confirmed => (Some(Rejected), None),
            Some(Rejected) => {
                let may_reject_copy = report.is_some_and(|report| !report.is_about_first_copy());
                let Some(doubt) = entry.doubt.or(may_reject_copy.then_some(COPY_DOUBT)) else {
                    return (Some(Rejected), None);
                };
                let problem =
                    format!("{doubt}; if nothing of it is paid, pass --confirm-rejections");
                ((!is_refused).then_some(UnclearRejection), Some(problem))
            }
            answer => (answer, entry.doubt.map(Into::into)),
        }
    }

    /// Returns what `entries` say about each payment file, if they are a status report with a rejection.
    fn summarize_files(&self, entries: &[BankEntry]) -> HashMap<PaymentLocation, FileReport> {
        let (mut reports, mut named_files) = (HashMap::<_, FileReport>::new(), HashSet::new());
        if !entries.iter().any(|entry| entry.may_reject_copy) {
            return reports;
        }
        for entry in entries {
            let Some(target) = self.find_target(entry) else { continue };
            let (location, payment_count) =
                (self.locate_file(target), self.find_file(target).len());
            let report = reports.entry(location).or_default();
            report.is_accepted |= entry.accepts_file;
            report.mentions_duplicate |= entry.mentions_duplicate;
            if entry.payment_id.is_none() {
                named_files.insert(location);
                report.is_refused |= entry.may_reject_copy;
            } else if entry.may_reject_copy {
                report.rejected_positions.insert(target.start);
                report.is_refused |= report.rejected_positions.len() == payment_count;
            }
        }
        for (location, report) in &mut reports {
            report.is_accepted &= named_files.contains(location);
        }
        reports
    }

    /// Returns, by index, the problem of each transaction whose collective booking has another total.
    fn check_totals(&self, entries: &[BankEntry]) -> HashMap<usize, String> {
        let mut problems = HashMap::new();
        for (start, first) in entries.iter().enumerate() {
            let Some((count, money, is_debit)) = &first.collective_booking else { continue };
            let Some(total) = money.parse_amount(self.currency) else { continue };
            let (mut sum, mut net_total, mut is_exact) = (Amount::ZERO, total, true);
            for entry in &entries[start..start + count] {
                let target = self.find_target(entry).filter(|_| entry.payment_id.is_some());
                let amount = entry.find_amount(self.currency);
                // A stated amount may leave out charges, and a foreign payment's is unknown.
                is_exact &= amount.is_none() && target.is_some();
                let amount = amount.or(target.map(|target| target.amount)).unwrap_or_default();
                // A transaction in the other direction, such as a charge, is netted against the rest.
                let side = if entry.is_debit == *is_debit { &mut sum } else { &mut net_total };
                side.0 = side.0.saturating_add(amount.0);
            }
            if net_total < sum || (is_exact && net_total != sum) {
                let problem =
                    format!("its booking has {total} {} for payments of {sum}", self.currency);
                problems.extend((start..start + count).map(|index| (index, problem.clone())));
            }
        }
        problems
    }
}

impl BankEntry {
    fn is_credit(&self) -> bool {
        matches!(self.answer, Some(Returned | UnclearCredit))
    }
}
