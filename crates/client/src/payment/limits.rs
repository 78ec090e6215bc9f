//! Reads the current limit of a policy, and what it was sent beyond its limits.

use super::{LogReader, RowSource, SavedJob, create_job_facts, policy_payments::sum_policy_jobs};
use gerdt_payments::{
    EventBatches, EventHistory, JobFacts, LimitSettings, LimitUse, PolicyParties, PolicyRows,
    SharingPayers, compute_limit_excesses, derive_policy_key,
};
use gerdt_types::{
    Amount, BatchNumber, JobId, PaidKey,
    tables::{BatchNames, JobSpecs, Jobs},
};
use std::collections::{BTreeMap, BTreeSet, HashMap, btree_map::Entry};

impl<S: RowSource> LogReader<'_, S> {
    /// Adds the current limits of the policies that cut a job of `history`. They decide no amount, only
    /// whether an export is complete, and can take the jobs of every later batch.
    pub async fn add_current_limits(&mut self, history: &mut EventHistory) -> Result<(), S::Error> {
        let policies = history.list_policy_parties(&history.list_exhausted_policies());
        let first_batch = *history.batches.keys().next().unwrap_or(&history.number);
        let jobs = history.get_batch().jobs.iter();
        let jobs = jobs.filter(|job| job.policy.is_some_and(|row| policies.contains_key(&row.0)));
        let rows = PolicyRows::from([(history.number, jobs.cloned().collect())]);
        let queries = Vec::from_iter(policies.iter().map(|(&key, parties)| (key, parties)));
        let settings = self.read_newest_settings(&queries, first_batch, rows).await?;
        history.newer_limits = settings.list_current_limits(&policies);
        Ok(())
    }

    /// Returns at least the newest setting of each of `policies` from `first_batch` on. No index has the limits,
    /// so it reads the batches that `rows` lacks, newest first, until no older one can change the result.
    async fn read_newest_settings(
        &mut self,
        policies: &[(PaidKey, &PolicyParties)],
        first_batch: BatchNumber,
        mut rows: PolicyRows,
    ) -> Result<LimitSettings, S::Error> {
        if policies.is_empty() {
            return Ok(LimitSettings::default());
        }
        let all_numbers = self.read_batch_numbers().await?;
        let numbers = BTreeSet::from_iter(all_numbers.range(first_batch..).copied());
        let is_complete = |settings: &LimitSettings, number| {
            let mut newest = policies.iter().map(|row| settings.find_newest(row.0, row.1));
            newest.all(|setting| setting.is_some_and(|setting| setting.0 >= number))
        };
        let keys = BTreeSet::from_iter(policies.iter().map(|row| row.0));
        let mut settings =
            self.read_limit_settings(&keys, &numbers, &mut rows, is_complete).await?;
        // Any batch can make another payer's newer limit the current one.
        let mut open_policies = policies.to_vec();
        for &number in all_numbers.iter().rev() {
            open_policies.retain(|row| settings.has_foreign_limit(row.0, row.1));
            if open_policies.is_empty() {
                break;
            }
            self.add_sharing_payers(&mut settings.sharing_payers, number, &keys, &mut rows).await?;
        }
        Ok(settings)
    }

    /// Adds the payers of `keys` in batch `number` to `sharing`, and the confirmations of its event.
    async fn add_sharing_payers(
        &mut self,
        sharing: &mut SharingPayers,
        number: BatchNumber,
        keys: &BTreeSet<PaidKey>,
        cache: &mut PolicyRows,
    ) -> Result<(), S::Error> {
        let jobs = self.read_policy_rows(number, keys, cache).await?;
        if !jobs.is_empty() {
            let batches = self.read_event(number).await?;
            sharing.add_batch(&batches[&number], jobs);
            self.add_inherited_confirmations(sharing, &batches).await?;
        }
        Ok(())
    }

    /// Adds the confirmed jobs of the event `batches` to `sharing`. Their own rows may have no policy.
    async fn add_inherited_confirmations(
        &mut self,
        sharing: &mut SharingPayers,
        batches: &EventBatches,
    ) -> Result<(), S::Error> {
        for (&number, batch) in batches.iter().filter(|_| batches.len() > 1) {
            let indexes = batch.list_confirmed_indexes().into_iter();
            let ids = Vec::from_iter(indexes.map(|index| JobId { batch: number, index }));
            if !ids.is_empty() {
                sharing.add_history(&self.read_partial_history(number, &ids).await?);
            }
        }
        Ok(())
    }

    async fn read_batch_numbers(&mut self) -> Result<BTreeSet<BatchNumber>, S::Error> {
        let names = self.source.scan_rows::<BatchNames>(&self.owner).await?.value;
        Ok(names.into_iter().map(|row| row.1).collect())
    }

    /// Returns the settings of `keys` in the batches `numbers`, down to one for which `is_complete` holds.
    pub(super) async fn read_limit_settings(
        &mut self,
        keys: &BTreeSet<PaidKey>,
        numbers: &BTreeSet<BatchNumber>,
        rows: &mut PolicyRows,
        is_complete: impl Fn(&LimitSettings, BatchNumber) -> bool,
    ) -> Result<LimitSettings, S::Error> {
        let (mut settings, mut added_numbers) = (LimitSettings::default(), BTreeSet::new());
        for &number in numbers.iter().rev() {
            if is_complete(&settings, number) {
                break;
            }
            if added_numbers.contains(&number)
                || self.read_policy_rows(number, keys, rows).await?.is_empty()
            {
                continue;
            }
            let mut batches = self.read_event(number).await?;
            for (&other, batch) in &mut batches {
                let jobs = self.read_policy_rows(other, keys, rows).await?;
                if jobs.iter().any(|job| batch.is_aborted || batch.get_decision(job).is_held) {
                    for run in &mut batch.runs {
                        self.read_payments(other, run).await?;
                    }
                }
            }
            settings.add_event(&batches, rows);
            self.add_inherited_confirmations(&mut settings.sharing_payers, &batches).await?;
            added_numbers.extend(batches.into_keys());
        }
        Ok(settings)
    }

    /// Returns the jobs of batch `number` whose own rows have one of `keys`. `cache` is for these keys.
    pub(super) async fn read_policy_rows<'c>(
        &mut self,
        number: BatchNumber,
        keys: &BTreeSet<PaidKey>,
        cache: &'c mut PolicyRows,
    ) -> Result<&'c [JobFacts], S::Error> {
        Ok(match cache.entry(number) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let mut specs = self.source.scan_rows::<JobSpecs>(&number).await?.value;
                specs.retain(|(_, spec)| {
                    spec.policy.as_deref().is_some_and(|row| keys.contains(&derive_policy_key(row)))
                });
                let jobs = specs.iter().map(|(id, spec)| JobFacts::new(id.index, spec, None));
                entry.insert(jobs.collect())
            }
        })
    }

    /// Adds what the payments under the keys of `history` have sent beyond their limits.
    pub(super) async fn add_limit_excesses(
        &mut self,
        history: &mut EventHistory,
    ) -> Result<(), S::Error> {
        let limits = history.list_remeasured_policies();
        let list_exceeded = |totals: HashMap<PaidKey, Amount>| {
            BTreeSet::from_iter(
                totals.into_iter().filter(|row| row.1 > limits[&row.0]).map(|row| row.0),
            )
        };
        let keys = list_exceeded(self.read_policy_totals(limits.keys().copied().collect()).await?);
        let (mut jobs, _) = self.read_policy_jobs(&keys, |_| true).await?;
        let keys = list_exceeded(sum_policy_jobs(&keys, &jobs));
        jobs.retain(|job| job.instructed > Amount::ZERO && keys.contains(&job.payment.policy_key));
        let (mut policy_keys, mut policy_runs) = (HashMap::new(), HashMap::<_, BTreeSet<_>>::new());
        let mut batch_jobs = BTreeMap::<_, BTreeSet<_>>::new();
        for payment in jobs.into_iter().map(|job| job.payment) {
            policy_keys.insert((payment.job, payment.run_sequence), payment.policy_key);
            policy_runs.entry(payment.policy_key).or_default().insert(payment.run_sequence);
            batch_jobs.entry(payment.job.batch).or_default().insert(payment.job);
        }
        let (mut uses, mut first_batch) = (Vec::new(), BatchNumber::MAX);
        for (&number, ids) in &batch_jobs {
            let payer =
                self.read_partial_history(number, &Vec::from_iter(ids.iter().copied())).await?;
            first_batch = payer.batches.keys().copied().fold(first_batch, BatchNumber::min);
            uses.extend(payer.list_limit_uses(&policy_keys, &policy_runs));
        }
        let (mut sharing, mut rows) = (LimitUse::collect_sharing_payers(&uses), PolicyRows::new());
        if LimitUse::has_separate_payers(&uses, &sharing) {
            // Any batch can have both, and no index has the unpaid jobs. Those that have paid are the likeliest.
            let numbers = self.read_batch_numbers().await?;
            for &number in batch_jobs.keys().chain(numbers.iter().rev()) {
                self.add_sharing_payers(&mut sharing, number, &keys, &mut rows).await?;
                if !LimitUse::has_separate_payers(&uses, &sharing) {
                    break;
                }
            }
        }
        LimitUse::add_sharing_payers(&mut uses, &sharing);
        // The current limits can only lower an excess, and are costly to read.
        let excesses = compute_limit_excesses(&uses, |_| None);
        let exceeding = uses.iter().filter(|row| excesses.contains_key(&row.payment));
        let policies = Vec::from_iter(exceeding.map(LimitUse::get_policy));
        let settings = self.read_newest_settings(&policies, first_batch, rows).await?;
        history.limit_excesses = compute_limit_excesses(&uses, |row| {
            let (key, parties) = row.get_policy();
            Some(settings.find_newest(key, parties)?.1)
        });
        Ok(())
    }

    pub(super) async fn read_selected_jobs(
        &mut self,
        ids: &[JobId],
    ) -> Result<Vec<SavedJob>, S::Error> {
        let jobs = self.source.get_rows::<Jobs>(ids).await?;
        let specs = self.source.get_rows::<JobSpecs>(ids).await?;
        let rows = ids.iter().zip(specs.into_iter().zip(jobs));
        Ok(rows.filter_map(|(&id, (spec, job))| Some((id, (spec?, job?)))).collect())
    }

    /// Returns the history of the ascending jobs `ids` of batch `number`, without lookups.
    pub(super) async fn read_partial_history(
        &mut self,
        number: BatchNumber,
        ids: &[JobId],
    ) -> Result<EventHistory, S::Error> {
        let jobs = self.read_selected_jobs(ids).await?;
        let batches = self.read_event(number).await?;
        let mut history = self.read_batches(number, batches, create_job_facts(&jobs)).await?;
        self.mark_migrated_runs(&mut history).await?;
        self.add_paid_policies(&mut history).await?;
        Ok(history)
    }
}
