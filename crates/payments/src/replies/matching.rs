//! Matches the entries of a bank's files with recorded payments, and plans the log's new entries.

mod message;
mod other_files;

use super::{
    entry::{BankEntry, BankFile, UnmatchedEntry},
    status::{is_release, list_positions},
};
use crate::{BatchHistory, RecordedRun};
use gerdt_types::{
    Amount, BankAnswer, BankReply, BatchNumber, BookingId, ChainId, Hash, MAX_BANK_REPLY_COUNT,
    MAX_DECISION_RANGE_COUNT, PaymentEntry, hash_value,
};
use hashbrown::{HashMap, HashSet};
use std::{
    collections::{BTreeMap, BTreeSet},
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

/// The answers that share one [`BankReply`]. A release sorts last.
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
    total_target: Option<(Target, Option<BookingId>)>,
}

/// Collects the runs that some files name, and derives the answers about them.
pub struct Matcher<'a> {
    chain_id: ChainId,
    currency: &'a str,
    files: &'a [BankFile],
    /// The owner has confirmed the rejections that are in doubt.
    is_confirmed: bool,
    /// The payment and message ids that no added run has.
    missing_ids: HashSet<&'a str>,
    targets: HashMap<&'a str, Target>,
    /// The batches that the files name.
    pub batches: BTreeMap<BatchNumber, BatchHistory>,
    answers: BTreeMap<ReplyKey, BTreeSet<(usize, Option<BookingId>)>>,
    /// By batch and run, the position and id of each debit that the log has. Filled on demand.
    recorded_debits: HashMap<(BatchNumber, usize), HashSet<(usize, BookingId)>>,
    pub unmatched: Vec<UnmatchedEntry>,
}

impl<'a> Matcher<'a> {
    pub fn new(
        chain_id: ChainId,
        currency: &'a str,
        files: &'a [BankFile],
        is_confirmed: bool,
    ) -> Self {
        let entries = files.iter().flat_map(|file| file.messages.iter().flatten());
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
            recorded_debits: HashMap::new(),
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
    /// Save one list after another, so that an interrupted import never records a release without the
    /// booking that contradicts it.
    pub fn plan_entries(&mut self) -> Vec<Vec<(BatchNumber, PaymentEntry)>> {
        let totals = Vec::from_iter((0..self.files.len()).flat_map(|index| self.match_file(index)));
        self.list_contradicting_bookings();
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
        let mut booked_amounts = HashMap::new();
        for (Target { batch, run_index, start, end, .. }, total, problem) in totals {
            let list_amounts = || self.batches[&batch].runs[run_index].list_booked_amounts();
            let amounts = booked_amounts.entry((batch, run_index)).or_insert_with(list_amounts);
            if amounts[start..end].iter().sum::<u128>() != total.0.into() {
                self.unmatched.push(problem);
            }
        }
        let classify_entry = |(_, entry): &(_, PaymentEntry)| {
            let PaymentEntry::BankReplies { replies, .. } = entry else { return None };
            Some([replies.first()?, replies.last()?].map(|reply| is_release(reply.answer)))
        };
        let lists = entries.chunk_by(|left, right| classify_entry(left) == classify_entry(right));
        lists.map(<[_]>::to_vec).collect()
    }

    /// Returns the payments that the files answer.
    pub fn list_locations(&self) -> BTreeSet<PaymentLocation> {
        let rows = self.answers.iter();
        rows.flat_map(|(key, rows)| rows.iter().map(|row| (key.batch, key.run_index, row.0)))
            .collect()
    }

    /// Returns the positions of the payment file that contains `target`.
    fn find_file(&self, target: Target) -> Range<usize> {
        let mut end = 0;
        let files = &self.batches[&target.batch].runs[target.run_index].header.files;
        let mut ranges = files.iter().map(|file| {
            end += file.payment_count as usize;
            end - file.payment_count as usize..end
        });
        ranges.find(|range| range.contains(&target.start)).unwrap_or(target.start..target.end)
    }

    fn locate_file(&self, target: Target) -> PaymentLocation {
        target.locate_payment(self.find_file(target).start)
    }

    /// `occurrence` counts the equal entries about `target`, from 1.
    fn add_answer(
        &mut self,
        file_index: usize,
        target: Target,
        answer: BankAnswer,
        (entry, occurrence): (&BankEntry, u32),
        positions: impl IntoIterator<Item = usize>,
    ) {
        let is_debit = answer == BankAnswer::UnclearDebit
            || (entry.is_debit && answer != BankAnswer::UnclearCredit);
        // Without a reference, a debit may differ from that of any other entry.
        let location = (self.files[file_index].digest, answer, entry.payment_id.is_some());
        let derive_id = |reference: Option<&String>| -> BookingId {
            let source = reference.ok_or(location);
            let hash = hash_value("bank debit", &(source, entry.booking_date, occurrence));
            std::array::from_fn(|index| hash.0[index])
        };
        let mut booking_id = is_debit.then(|| derive_id(entry.booking_reference.as_ref()));
        // Under another id, a debit that is imported again would be a second one.
        if let Some(reference) = entry.former_reference.as_ref().filter(|_| is_debit) {
            let (run, former_id) =
                (&self.batches[&target.batch].runs[target.run_index], derive_id(Some(reference)));
            let recorded =
                self.recorded_debits.entry((target.batch, target.run_index)).or_insert_with(|| {
                    let debits = run.replies.iter().flat_map(|reply| {
                        list_positions(reply, run.payments.len())
                            .zip(reply.booking_ids.iter().copied().cycle())
                    });
                    debits.collect()
                });
            if recorded.contains(&(target.start, former_id)) {
                booking_id = Some(former_id);
            }
        }
        let key = ReplyKey {
            is_release: is_release(answer),
            file_index,
            batch: target.batch,
            run_index: target.run_index,
            answer,
            reason: entry.reason.clone(),
            booking_date: entry.booking_date,
            total_target: matches!(answer, BankAnswer::BookedTotal(_))
                .then_some((target, booking_id)),
        };
        let rows = positions.into_iter().map(|position| (position, booking_id));
        self.answers.entry(key).or_default().extend(rows);
    }
}

impl Target {
    fn locate_payment(self, position: usize) -> PaymentLocation {
        (self.batch, self.run_index, position)
    }
}

impl BankEntry {
    /// Returns the least of its amounts in `currency`. Another may include charges, or what is not booked.
    fn find_amount(&self, currency: &str) -> Option<Amount> {
        self.amounts.iter().filter_map(|row| row.parse_amount(currency)).min()
    }

    /// An entry that names a payment says nothing about the others of its file.
    fn list_ids(&self) -> impl Iterator<Item = &str> {
        let message_ids = self.message_ids.iter().filter(|_| self.payment_id.is_none());
        self.payment_id.iter().chain(message_ids).map(String::as_str)
    }
}

/// Returns the replies that add to `run` those of `rows` for which it lacks the answer of `key`.
fn create_new_replies(
    run: &RecordedRun,
    key: &ReplyKey,
    rows: &BTreeSet<(usize, Option<BookingId>)>,
) -> Vec<BankReply> {
    let known = run.replies.iter().filter(|row| {
        (row.answer, &row.reason, row.booking_date) == (key.answer, &key.reason, key.booking_date)
    });
    let mut known = known.map(|reply| {
        let mut booking_ids = reply.booking_ids.iter().copied().cycle();
        list_positions(reply, run.payments.len())
            .map(move |position| (position, booking_ids.next()))
    });
    let mut rows = rows.clone();
    if key.total_target.is_none() {
        known.flatten().for_each(|row| _ = rows.remove(&row));
    } else if known.any(|known_rows| known_rows.eq(rows.iter().copied())) {
        rows.clear();
    }
    let rows = Vec::from_iter(rows);
    let create_replies = |rows: &[(usize, Option<BookingId>)], id_count: usize| {
        let groups = rows.chunk_by(|left, right| left.0 + 1 == right.0);
        let ranges = groups.map(|group| (group[0].0 as u32, (group[0].0 + group.len()) as u32));
        let create_reply = |ranges: &[_]| BankReply {
            run_sequence: run.sequence,
            answer: key.answer,
            reason: key.reason.clone(),
            booking_date: key.booking_date,
            position_ranges: ranges.to_vec(),
            booking_ids: rows.iter().take(id_count).filter_map(|row| row.1).collect(),
        };
        Vec::from_iter(Vec::from_iter(ranges).chunks(MAX_DECISION_RANGE_COUNT).map(create_reply))
    };
    if rows.iter().all(|row| row.1 == rows[0].1) {
        return create_replies(&rows, 1);
    }
    rows.chunks(MAX_DECISION_RANGE_COUNT)
        .flat_map(|rows| create_replies(rows, rows.len()))
        .collect()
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
        && replies.iter().chain([&reply]).map(|row| row.booking_ids.len()).sum::<usize>()
            <= MAX_DECISION_RANGE_COUNT
    {
        return replies.push(reply);
    }
    entries.push((batch, PaymentEntry::BankReplies { file_digest, replies: vec![reply] }));
}
