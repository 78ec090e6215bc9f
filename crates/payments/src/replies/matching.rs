//! Matches the entries of a bank's files with recorded payments, and plans the log's new entries.

use super::{
    entry::{BankEntry, BankFile, UnmatchedEntry},
    status::{is_release, list_positions},
};
use crate::{BatchHistory, RecordedRun};
use gerdt_types::{
    Amount, BankAnswer, BankReply, BatchNumber, ChainId, Hash, MAX_BANK_REPLY_COUNT,
    MAX_DECISION_RANGE_COUNT, PaymentEntry,
};
use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet},
    ops::Range,
};

/// A batch, the index of one of its runs, and a position in that run.
pub type PaymentLocation = (BatchNumber, usize, usize);

/// The positions of one payment, or of those of one file, in a run.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Target {
    batch: BatchNumber,
    run_index: usize,
    start: usize,
    end: usize,
    amount: Amount,
}

/// The answers that share one [`BankReply`]. A release sorts last, so that an interrupted import
/// never records one without the booking that contradicts it.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct ReplyKey {
    is_release: bool,
    file_index: usize,
    batch: BatchNumber,
    run_index: usize,
    answer: BankAnswer,
    reason: Option<String>,
    booking_date: Option<u32>,
    /// That of a booked total, whose positions stay apart from any others.
    total_target: Option<Target>,
}

/// Collects the runs that some files name, and derives the answers about them.
pub struct Matcher<'a> {
    chain_id: ChainId,
    currency: &'a str,
    files: &'a [BankFile],
    /// The owner has confirmed the rejections and returns that are in doubt.
    is_confirmed: bool,
    /// The payment and message ids that no added run has.
    missing_ids: HashSet<&'a str>,
    targets: HashMap<&'a str, Target>,
    /// The batches that the files name.
    pub batches: BTreeMap<BatchNumber, BatchHistory>,
    answers: BTreeMap<ReplyKey, BTreeSet<usize>>,
    pub unmatched: Vec<UnmatchedEntry>,
}

impl<'a> Matcher<'a> {
    pub fn new(
        chain_id: ChainId,
        currency: &'a str,
        files: &'a [BankFile],
        is_confirmed: bool,
    ) -> Self {
        let entries = files.iter().flat_map(|file| &file.entries);
        let ids = entries.flat_map(BankEntry::list_ids).filter(|id| crate::run::is_identifier(id));
        let (targets, batches, answers, unmatched) = Default::default();
        let missing_ids = ids.collect();
        Self {
            chain_id,
            currency,
            files,
            is_confirmed,
            missing_ids,
            targets,
            batches,
            answers,
            unmatched,
        }
    }

    /// Returns whether another batch could match an entry.
    pub fn needs_batch(&self) -> bool {
        !self.missing_ids.is_empty()
    }

    /// Keeps `batch`, which has its payments, if an entry names one of them.
    pub fn add_batch(&mut self, number: BatchNumber, batch: BatchHistory) {
        let missing_count = self.missing_ids.len();
        for (run_index, payment_ids) in batch.list_payment_ids(self.chain_id, number).enumerate() {
            let run = &batch.runs[run_index];
            let payments =
                payment_ids.into_iter().zip(0..).map(|(id, start)| (id, start..start + 1));
            for (id, Range { start, end }) in payments.chain(run.list_files(self.chain_id, number))
            {
                if let Some(id) = self.missing_ids.take(&*id) {
                    let amounts = run.payments[start..end].iter().map(|payment| payment.amount.0);
                    let amount = Amount(amounts.fold(0, u64::saturating_add));
                    self.targets
                        .insert(id, Target { batch: number, run_index, start, end, amount });
                }
            }
        }
        if self.missing_ids.len() < missing_count {
            self.batches.insert(number, batch);
        }
    }

    /// Matches every entry, adds the new answers to `batches`, and returns them as entries of the log.
    pub fn plan_entries(&mut self) -> Vec<(BatchNumber, PaymentEntry)> {
        let totals = Vec::from_iter((0..self.files.len()).flat_map(|index| self.match_file(index)));
        let mut entries = Vec::new();
        for (key, positions) in &self.answers {
            let batch = self.batches.get_mut(&key.batch).expect("an answer has its batch");
            let run = &mut batch.runs[key.run_index];
            for reply in create_new_replies(run, key, positions) {
                run.replies.push(reply.clone());
                append_reply(&mut entries, key.batch, self.files[key.file_index].digest, reply);
            }
        }
        // Only now are all rejections known that can explain a total.
        let mut states = HashMap::new();
        for (Target { batch, run_index, start, end, .. }, problem) in totals {
            let list_states = || self.batches[&batch].runs[run_index].list_bank_states();
            let states = states.entry((batch, run_index)).or_insert_with(list_states);
            if states[start..end].iter().any(|state| state.status.awaits_answer()) {
                self.unmatched.push(problem);
            }
        }
        entries
    }

    /// Returns the payments that the files answer.
    pub fn list_locations(&self) -> BTreeSet<PaymentLocation> {
        let rows = self.answers.iter();
        rows.flat_map(|(key, rows)| rows.iter().map(|&row| (key.batch, key.run_index, row)))
            .collect()
    }

    /// Returns each booked total, with its problem in case that it explains nothing.
    fn match_file(&mut self, file_index: usize) -> Vec<(Target, UnmatchedEntry)> {
        let (file, currency) = (&self.files[file_index], self.currency);
        let (payment_entries, file_entries): (Vec<_>, Vec<_>) =
            file.entries.iter().partition(|entry| entry.payment_id.is_some());
        let (mut listed, mut seen, mut totals) = (HashSet::new(), HashSet::new(), BTreeMap::new());
        for entry in payment_entries.into_iter().chain(file_entries) {
            let Some(&target) = entry.list_ids().find_map(|id| self.targets.get(id)) else {
                self.unmatched
                    .push(entry.describe_problem(file, "it names no known payment".into()));
                continue;
            };
            let is_payment = entry.payment_id.is_some();
            let mut amounts = entry.amounts.iter().filter_map(|row| row.parse_amount(currency));
            let has_amount = match entry.amounts.is_empty() {
                true => {
                    is_payment || !(entry.is_debit || entry.answer == Some(BankAnswer::Returned))
                }
                false => amounts.clone().any(|amount| amount == target.amount),
            };
            let is_partial_return = entry.answer == Some(BankAnswer::Returned)
                && amounts.clone().any(|amount| amount < target.amount);
            let doubt =
                entry.doubt.or(is_partial_return.then_some("less than the payment has come back"));
            let return_date = entry.booking_date.filter(|_| is_payment && !entry.is_debit);
            if is_payment {
                listed.insert(target.locate_payment(target.start));
            }
            let problem = match entry.answer {
                None => entry.doubt.unwrap_or_default().into(),
                Some(_)
                    if entry.is_debit
                        && !has_amount
                        && let Some(amount) = amounts.next() =>
                {
                    // A bank may book one file in several parts.
                    let (total, _) = totals.entry(target).or_insert((Amount::ZERO, entry));
                    total.0 = total.0.saturating_add(amount.0);
                    continue;
                }
                Some(answer) if !has_amount && answer != BankAnswer::Accepted => {
                    format!("expected {} {currency}", target.amount)
                }
                // Each repetition would cost the number of the target's payments again.
                Some(answer)
                    if !seen.insert((target, answer, entry.is_debit, doubt, return_date)) =>
                {
                    match entry.is_debit {
                        true => {
                            // One return cannot undo both.
                            let positions = (target.start..target.end).filter(|_| is_payment);
                            self.add_answer(
                                file_index,
                                target,
                                BankAnswer::Reinstated,
                                entry,
                                positions,
                            );
                            "the file books it twice".into()
                        }
                        false => continue,
                    }
                }
                Some(answer) => {
                    // A status of a single payment is an exception to that of its file.
                    let has_exceptions = !is_payment && !entry.is_debit && entry.amounts.is_empty();
                    let positions =
                        Vec::from_iter((target.start..target.end).filter(|&position| {
                            !(has_exceptions && listed.contains(&target.locate_payment(position)))
                        }));
                    match doubt {
                        Some(doubt) if !self.is_confirmed && !positions.is_empty() => {
                            format!("{doubt}; if nothing of it is paid, pass --confirm-rejections")
                        }
                        _ => {
                            let is_first_copy =
                                self.is_confirmed && answer == BankAnswer::FileRejected;
                            let answer = if is_first_copy { BankAnswer::Rejected } else { answer };
                            self.add_answer(file_index, target, answer, entry, positions);
                            continue;
                        }
                    }
                }
            };
            self.unmatched.push(entry.describe_problem(file, problem));
        }
        let totals = totals.into_iter().map(|(target, (total, entry))| {
            let answer = BankAnswer::BookedTotal(total);
            self.add_answer(file_index, target, answer, entry, target.start..target.end);
            let problem = format!(
                "it books {total} of {} {currency}, and no rejections explain the difference",
                target.amount
            );
            (target, entry.describe_problem(file, problem))
        });
        totals.collect()
    }

    fn add_answer(
        &mut self,
        file_index: usize,
        target: Target,
        answer: BankAnswer,
        entry: &BankEntry,
        positions: impl IntoIterator<Item = usize>,
    ) {
        let key = ReplyKey {
            is_release: is_release(answer),
            file_index,
            batch: target.batch,
            run_index: target.run_index,
            answer,
            reason: entry.reason.clone(),
            booking_date: entry.booking_date,
            total_target: matches!(answer, BankAnswer::BookedTotal(_)).then_some(target),
        };
        self.answers.entry(key).or_default().extend(positions);
    }
}

impl Target {
    fn locate_payment(self, position: usize) -> PaymentLocation {
        (self.batch, self.run_index, position)
    }
}

impl BankEntry {
    /// An entry that names a payment says nothing about the others of its file.
    fn list_ids(&self) -> impl Iterator<Item = &str> {
        let message_ids = self.message_ids.iter().filter(|_| self.payment_id.is_none());
        self.payment_id.iter().chain(message_ids).map(String::as_str)
    }
}

/// Returns the replies that add to `run` those of `positions` for which it lacks the answer of `key`.
fn create_new_replies(
    run: &RecordedRun,
    key: &ReplyKey,
    positions: &BTreeSet<usize>,
) -> Vec<BankReply> {
    let mut known = run.replies.iter().filter(|row| {
        (row.answer, &row.reason, row.booking_date) == (key.answer, &key.reason, key.booking_date)
    });
    let mut positions = positions.clone();
    if key.total_target.is_none() {
        known.flat_map(|reply| list_positions(reply, run.payments.len())).for_each(|position| {
            positions.remove(&position);
        });
    } else if known
        .any(|reply| list_positions(reply, run.payments.len()).eq(positions.iter().copied()))
    {
        positions.clear();
    }
    let positions = Vec::from_iter(positions.into_iter().map(|position| position as u32));
    let groups = positions.chunk_by(|left, right| left + 1 == *right);
    let ranges = Vec::from_iter(groups.map(|group| (group[0], group[group.len() - 1] + 1)));
    let create_reply = |ranges: &[_]| BankReply {
        run_sequence: run.sequence,
        answer: key.answer,
        reason: key.reason.clone(),
        booking_date: key.booking_date,
        position_ranges: ranges.to_vec(),
    };
    ranges.chunks(MAX_DECISION_RANGE_COUNT).map(create_reply).collect()
}

/// Adds `reply` to the last of `entries` if it fits.
fn append_reply(
    entries: &mut Vec<(BatchNumber, PaymentEntry)>,
    batch: BatchNumber,
    file_digest: Hash,
    reply: BankReply,
) {
    if let Some((number, PaymentEntry::BankReplies { file_digest: digest, replies })) =
        entries.last_mut()
        && (*number, *digest) == (batch, file_digest)
        && replies.len() < MAX_BANK_REPLY_COUNT
        && replies.iter().chain([&reply]).map(|row| row.position_ranges.len()).sum::<usize>()
            <= MAX_DECISION_RANGE_COUNT
    {
        return replies.push(reply);
    }
    entries.push((batch, PaymentEntry::BankReplies { file_digest, replies: vec![reply] }));
}
