//! The lookup of a batch's jobs among those that its owner has paid. It predicts the ledger's check.

use super::{PaymentRecords, PaymentState};
use crate::{Client, ClientError, decode_rows, poller::BlockPoller, query::WaitCondition};
use gerdt_types::{
    AccountId, BatchNumber, Job, JobFingerprint, JobId, JobSpec, PaidMatch,
    limits::MAX_QUERY_RANGE_COUNT,
    tables::{Batches, PaidJobs, RunChecks, Table},
};
use std::collections::{BTreeMap, BTreeSet, HashMap};
use tokio::time::{Duration, Instant};

/// A wait for the index that lasts this long logs its reason.
const INDEX_WARNING_DELAY: Duration = Duration::from_secs(5);

/// Whether a lookup waits for the index of its owner's published runs. Without that index, its jobs
/// are [`PaymentState::Unexported`].
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum IndexWait {
    /// It fails without a quorum.
    Always,
    WithQuorum,
    Never,
}

/// Why no run pays a job that is otherwise payable.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Withholding {
    /// [`PaymentState::Duplicate`], [`PaymentState::Ambiguous`] or [`PaymentState::Unexported`].
    pub state: PaymentState,
    /// Empty for [`PaymentState::Unexported`].
    pub paid_in_batch: String,
}

/// The rows of [`PaidJobs`] that decide the state of some jobs.
pub struct PaidJobLookup<'a> {
    records: &'a PaymentRecords,
    jobs: Vec<(JobId, &'a Job)>,
    /// The same number for each of `jobs`.
    pub(crate) keys: Vec<(AccountId, JobFingerprint)>,
}

impl PaymentRecords {
    /// Returns whether a lookup can change the state of `job`. A run marks an ambiguous job like a
    /// duplicate, so since protocol version 5 only a lookup distinguishes them.
    pub fn needs_lookup(&self, id: JobId, job: &Job) -> bool {
        match self.derive_state(id, job).0 {
            PaymentState::Payable => {
                !self.controls.get(&id).is_some_and(|row| row.decision.allows_duplicate())
            }
            state => state == PaymentState::Duplicate && self.has_version_5,
        }
    }

    /// Returns the lookup of those of `jobs` that need one. Their batch belongs to `owner`.
    pub fn create_lookup<'a>(
        &'a self,
        owner: AccountId,
        jobs: impl Iterator<Item = (JobId, &'a JobSpec, &'a Job)>,
    ) -> PaidJobLookup<'a> {
        let mut lookup = PaidJobLookup { records: self, jobs: Vec::new(), keys: Vec::new() };
        let (event, first_batch) = (self.event.as_ref().map(|row| &row.event), self.first_batch);
        for (id, spec, job) in jobs.filter(|&(id, _, job)| self.needs_lookup(id, job)) {
            let keys = spec.compute_payment_keys(job.get_payout(), id.batch, event);
            match self.has_version_5 {
                true => {
                    lookup.keys.extend(keys.get_lookup_keys(first_batch).map(|key| (owner, key)))
                }
                false => lookup.keys.push((owner, keys.version_4)),
            }
            lookup.jobs.push((id, job));
        }
        lookup
    }
}

impl PaidJobLookup<'_> {
    /// Returns the distinct batches of `rows`, in order.
    pub(crate) fn list_batches(rows: &[Option<JobId>]) -> Vec<BatchNumber> {
        BTreeSet::from_iter(rows.iter().flatten().map(|job| job.batch)).into_iter().collect()
    }

    /// Returns the result of the lookup while the index is incomplete.
    pub(crate) fn resolve_without_index(&self) -> HashMap<JobId, Withholding> {
        let reason = Withholding { state: PaymentState::Unexported, paid_in_batch: String::new() };
        self.jobs.iter().map(|&(id, _)| (id, reason.clone())).collect()
    }

    /// `rows` has the value of each key, and `batch_names` the name of each batch in them.
    pub(crate) fn resolve_rows(
        &self,
        rows: &[Option<JobId>],
        batch_names: &BTreeMap<BatchNumber, String>,
    ) -> HashMap<JobId, Withholding> {
        let first_batch = self.records.first_batch;
        let chunks = rows.chunks(if self.records.has_version_5 { 3 } else { 1 });
        let withheld = self.jobs.iter().zip(chunks).filter_map(|(&(id, job), rows)| {
            // A pending run has already indexed the job itself.
            if rows.contains(&Some(id)) {
                return None;
            }
            let excluded_for = self.records.derive_state(id, job).1;
            let found = PaidMatch::classify_job(
                first_batch,
                rows.try_into().unwrap_or([rows[0], None, None]),
            );
            let (state, batch_name) = match found {
                Some(PaidMatch { paid_job, is_ambiguous: true }) => {
                    (PaymentState::Ambiguous, &batch_names[&paid_job.batch])
                }
                Some(PaidMatch { paid_job, .. }) => {
                    (PaymentState::Duplicate, excluded_for.unwrap_or(&batch_names[&paid_job.batch]))
                }
                // A run excluded it without regard to the event. A declaration releases it.
                None if first_batch.is_some() => (PaymentState::Ambiguous, excluded_for?),
                None => return None,
            };
            Some((id, Withholding { state, paid_in_batch: batch_name.clone() }))
        });
        withheld.collect()
    }
}

impl Client {
    /// Returns the jobs of `lookup` that no run pays because of another batch.
    pub async fn find_withheld_payments(
        &self,
        lookup: PaidJobLookup<'_>,
    ) -> Result<HashMap<JobId, Withholding>, ClientError> {
        self.resolve_lookup(lookup, IndexWait::Always).await
    }

    pub(super) async fn resolve_lookup(
        &self,
        lookup: PaidJobLookup<'_>,
        wait: IndexWait,
    ) -> Result<HashMap<JobId, Withholding>, ClientError> {
        if let Some((owner, _)) = lookup.keys.first()
            && !self.wait_for_payment_index(*owner, wait).await?
        {
            return Ok(lookup.resolve_without_index());
        }
        let rows = self.fetch_paid_jobs(&lookup.keys).await?;
        let mut batch_names = BTreeMap::new();
        for batch in PaidJobLookup::list_batches(&rows) {
            batch_names.insert(batch, self.get_required_row::<Batches>(&batch).await?.spec.name);
        }
        Ok(lookup.resolve_rows(&rows, &batch_names))
    }

    /// Waits until [`PaidJobs`] has every published run of `owner`. After an activation or a
    /// declaration, the ledger indexes those over several blocks. Returns whether it has finished.
    pub(crate) async fn wait_for_payment_index(
        &self,
        owner: AccountId,
        wait: IndexWait,
    ) -> Result<bool, ClientError> {
        let mut checks = self.scan_rows::<RunChecks>(&owner).await?.value;
        let (ranges, mut poller) = ([RunChecks::get_prefix_range(&owner)], BlockPoller::new(self));
        let mut warning_time = Some(Instant::now() + INDEX_WARNING_DELAY);
        while checks.iter().any(|(_, check)| check.indexes_published_runs()) {
            if wait == IndexWait::Never {
                return Ok(false);
            }
            if warning_time.take_if(|time| *time <= Instant::now()).is_some() {
                tracing::warn!("waiting until the ledger has indexed the account's payment runs");
            }
            let state = match poller.read_next_state(&ranges, Duration::MAX).await {
                Err(ClientError::NoQuorum { .. }) if wait == IndexWait::WithQuorum => {
                    return Ok(false);
                }
                result => result?,
            };
            checks = decode_rows::<RunChecks>(&state.value[0])?;
        }
        Ok(true)
    }

    /// Returns the [`PaidJobs`] value of each of `keys`, which have one owner.
    pub(super) async fn fetch_paid_jobs(
        &self,
        keys: &[(AccountId, JobFingerprint)],
    ) -> Result<Vec<Option<JobId>>, ClientError> {
        let Some((owner, _)) = keys.first() else { return Ok(Vec::new()) };
        if keys.len() > MAX_QUERY_RANGE_COUNT {
            // A history that fits one page is cheaper to read than a proof for each key.
            let range = PaidJobs::get_prefix_range(owner);
            let page = self.query_page(&[range], WaitCondition::None).await?.ranges.remove(0);
            if page.resume_key.is_none() {
                let rows = BTreeMap::from_iter(decode_rows::<PaidJobs>(&page.rows)?);
                return Ok(keys.iter().map(|key| rows.get(key).copied()).collect());
            }
        }
        Ok(self.get_rows::<PaidJobs>(keys).await?.value)
    }
}
