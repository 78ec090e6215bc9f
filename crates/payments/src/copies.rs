//! Finds the payments of which a job may be a copy under another key, and selects the keys that a run
//! adds to the index of paid jobs.

use crate::{
    EventHistory, JobFacts, Question, has_event_name, keys::collect_keys, similar_ids::widen_id,
};
use gerdt_types::{BatchNumber, MAX_CHUNK_KEY_COUNT, MAX_RUN_CHUNK_COUNT, PaidKey, RunPayment};
use hashbrown::{HashMap, HashSet};
use rayon::prelude::*;

/// The most keys of one run. It is at least two for each job of a batch.
const MAX_RUN_KEY_COUNT: usize = MAX_RUN_CHUNK_COUNT as usize * MAX_CHUNK_KEY_COUNT;

/// Each run adds it to the index, and its member to each other group that it writes, so that a lookup needs no
/// further row. Releases up to 0.6.0 did not, and omitted some keys of their runs.
pub const COMPLETE_RUN_KEY: PaidKey = ([u8::MAX; 2], [u8::MAX; 8]);

/// What the duplicate checks of all jobs of one batch share.
pub(crate) struct CopyFinder<'a> {
    history: &'a EventHistory,
    has_event_name: bool,
    distinct_batches: HashSet<BatchNumber>,
    /// By [`widen_id`], another batch of the event that has paid a key which this batch lacks.
    similar_payers: HashMap<String, BatchNumber>,
}

impl<'a> CopyFinder<'a> {
    pub fn new(history: &'a EventHistory) -> Self {
        let distinct_batches = history.batches.values().flat_map(|batch| &batch.distinct_batches);
        Self {
            history,
            has_event_name: has_event_name(&history.batches),
            distinct_batches: distinct_batches.copied().collect(),
            similar_payers: collect_similar_payers(history),
        }
    }

    /// Returns the question that a payment under another key raises about `job`, whose key has none.
    pub fn find_question(&self, job: &JobFacts) -> Option<(Question, BatchNumber)> {
        let is_foreign = |payer: &BatchNumber| !self.history.batches.contains_key(payer);
        let id_payer = self.history.first_payers.get(&job.id_key).copied().filter(is_foreign);
        let content_payer = self.list_content_payers(job).first().copied();
        let find_similar = || {
            let payers = Some(&self.similar_payers).filter(|payers| !payers.is_empty())?;
            Some((Question::SimilarId, *payers.get(&widen_id(&job.normalized_id))?))
        };
        if !self.has_event_name {
            let payer = content_payer.or(id_payer);
            return payer.map(|payer| (Question::UndeclaredEvent, payer)).or_else(find_similar);
        }
        // A name answers for older batches. One without a name can only be the first to pay an id.
        let unnamed_payer = id_payer.filter(|payer| {
            self.history.unnamed_payers.contains(payer) && !self.distinct_batches.contains(payer)
        });
        (unnamed_payer.map(|payer| (Question::UndeclaredPayer, payer)))
            .or(content_payer.map(|payer| (Question::RepeatedReading, payer)))
            .or_else(find_similar)
    }

    /// Like [`Self::find_question`], for a job whose key has paid only other beneficiaries.
    pub fn find_content_question(&self, job: &JobFacts) -> Option<(Question, BatchNumber)> {
        let question = match self.has_event_name {
            true => Question::RepeatedReading,
            false => Question::UndeclaredEvent,
        };
        Some((question, *self.list_content_payers(job).first()?))
    }

    /// Returns the batches of other events that have paid an equal of `job`, and that no answer covers.
    /// This event's own payment may have been rejected, returned or cancelled.
    pub fn list_content_payers(&self, job: &JobFacts) -> Vec<BatchNumber> {
        let Self { history, distinct_batches, .. } = self;
        if history.content_payers.is_empty() {
            return Vec::new();
        }
        let rows = job.list_lookup_keys().filter_map(|key| history.content_payers.get(&key));
        let mut payers = Vec::from_iter(rows.flatten().copied().filter(|payer| {
            let is_answered = self.has_event_name && distinct_batches.contains(payer);
            !is_answered && !history.batches.contains_key(payer)
        }));
        payers.sort_unstable();
        payers.dedup();
        payers
    }
}

/// Returns the ascending `keys` of a new run with those that [`COMPLETE_RUN_KEY`] describes, as far as they fit.
pub(crate) fn add_run_markers(mut keys: Vec<PaidKey>) -> Vec<PaidKey> {
    let groups = keys.chunk_by(|left, right| left.0 == right.0);
    let markers = groups.map(|keys| (keys[0].0, COMPLETE_RUN_KEY.1));
    let markers = Vec::from_iter(markers.take(MAX_RUN_KEY_COUNT.saturating_sub(keys.len() + 1)));
    keys.extend(markers.into_iter().chain([COMPLETE_RUN_KEY]));
    keys.sort();
    keys
}

fn collect_similar_payers(history: &EventHistory) -> HashMap<String, BatchNumber> {
    let mut payers = HashMap::new();
    if history.batches.len() == 1 {
        return payers;
    }
    let own_ids =
        HashSet::<_>::from_iter(history.get_batch().jobs.iter().map(|job| &job.normalized_id));
    for (&number, batch) in history.batches.iter().filter(|row| *row.0 != history.number) {
        let rows =
            batch.runs.iter().flat_map(|run| run.payments.iter().zip(run.list_bank_states()));
        let rows = rows.filter(|(_, state)| !state.status.is_released());
        let jobs = rows.filter_map(|(payment, _)| batch.find_job(payment.job_index));
        let ids = jobs.map(|job| &job.normalized_id).filter(|id| !own_ids.contains(id));
        payers.extend(ids.map(|id| (widen_id(id), number)));
    }
    payers
}

impl EventHistory {
    /// Returns the keys that a run of `payments` adds to the index, in order: each id once for the owner,
    /// and each content once for every batch that pays it, because an answer covers only one batch.
    /// A result that an earlier payment of its key covers adds its content once for the event.
    pub(crate) fn list_new_keys(&self, payments: &[RunPayment]) -> Vec<PaidKey> {
        let paid_indexes =
            HashSet::<_>::from_iter(payments.iter().map(|payment| payment.job_index));
        let covered_indexes = self.list_covered_indexes();
        let mut jobs = self.list_unpaid_jobs();
        jobs.retain(|job| {
            paid_indexes.contains(&job.index) || covered_indexes.contains(&job.index)
        });
        let is_new_content = |job: &JobFacts, key: &PaidKey| {
            let mut payers = self.content_payers.get(key).into_iter().flatten();
            match paid_indexes.contains(&job.index) {
                true => !payers.any(|&payer| payer == self.number),
                false => !payers.any(|payer| self.batches.contains_key(payer)),
            }
        };
        let keys = jobs.par_iter().flat_map_iter(|job| {
            let id_key = Some(job.id_key).filter(|key| !self.first_payers.contains_key(key));
            let content_key = job.normalized_content_key;
            id_key.into_iter().chain(is_new_content(job, &content_key).then_some(content_key))
        });
        let mut keys: Vec<_> = keys.collect();
        // Release 0.6.0 looks up only these.
        let spelled_jobs = jobs.iter().filter(|job| {
            job.content_key != job.normalized_content_key && is_new_content(job, &job.content_key)
        });
        let free_count = MAX_RUN_KEY_COUNT.saturating_sub(keys.len() + 1);
        keys.extend(spelled_jobs.map(|job| job.content_key).take(free_count));
        keys.par_sort_unstable();
        keys.dedup();
        keys
    }

    /// Returns the keys that release 0.6.0 left in the index after a run of `payments`.
    pub(crate) fn list_released_keys(&self, payments: &[RunPayment]) -> Vec<PaidKey> {
        let indexes = HashSet::<_>::from_iter(payments.iter().map(|payment| payment.job_index));
        let jobs = self.list_unpaid_jobs().into_iter().filter(|job| indexes.contains(&job.index));
        jobs.flat_map(|job| [job.id_key, job.content_key]).collect()
    }

    /// Returns the jobs of the batch that a run has paid, and the corrections that a payment of their key covers.
    pub fn list_paid_contents(&self) -> Vec<&JobFacts> {
        let keys = collect_keys(self);
        let jobs = self.get_batch().jobs.iter().filter(|&job| {
            let (key, attempt) = (&keys[job], keys[job].get_attempt(self.number, job.index));
            let is_repeat = key.attempts.iter().any(|row| {
                row.is_paid() && row.job.normalized_content_key == job.normalized_content_key
            });
            let is_correction = attempt.version == Some(self.number) && attempt.is_result();
            attempt.has_instruction() || (is_correction && key.find_payer().is_some() && !is_repeat)
        });
        jobs.collect()
    }

    /// Returns the jobs of the batch that have a result, and whose keys have a payment.
    fn list_covered_indexes(&self) -> HashSet<u32> {
        if self.batches.len() == 1 {
            return HashSet::new();
        }
        let keys = collect_keys(self);
        let jobs = self.get_batch().jobs.iter().filter(|&job| {
            keys[job].find_payer().is_some()
                && keys[job].get_attempt(self.number, job.index).is_result()
        });
        jobs.map(|job| job.index).collect()
    }

    /// Returns whether a run without payments would index a result, or apply a correction.
    pub fn needs_empty_run(&self) -> bool {
        let keys = collect_keys(self);
        let is_new_correction = |job: &JobFacts| {
            let attempt = keys[job].get_attempt(self.number, job.index);
            let is_new = attempt.is_result() && !attempt.is_applied;
            attempt.version.is_some() && is_new && keys[job].find_hold(attempt).is_none()
        };
        self.get_batch().jobs.iter().any(is_new_correction) || !self.list_new_keys(&[]).is_empty()
    }
}
