//! What payments need to know about a job.

use gerdt_types::{
    Amount, Hash, Height, Job, JobSpec, JobStatus, PaidKey, PolicyLimit, Settlement, hash_value,
    normalize_id,
};
use gerdt_workloads::Workload;

/// Ids that differ only in this many last characters are in one group.
const ID_SUFFIX_LENGTH: usize = 5;
/// The groups of each kind of key. It bounds the index rows of a run (`journal/export-speed.md`).
const GROUP_COUNT: u16 = 1024;
/// The kinds of key. Each other one is that of the policies of some periods.
const ID_KIND: u8 = 0;
const CONTENT_KIND: u8 = 1;
const KIND_COUNT: u8 = 64;
/// A spreadsheet keeps 15 digits of a number.
const MAX_PADDED_LENGTH: usize = 15;
/// Bounds the hashes for one beneficiary that has several numbers.
const MAX_SPELLING_COUNT: usize = 64;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct JobFacts {
    pub index: u32,
    pub job_id: String,
    /// Equal for ids that look the same. With the owner and the event, it is the payment's key.
    pub normalized_id: String,
    pub beneficiary: String,
    pub limit: Amount,
    pub payer: Option<String>,
    /// The hash of the input, the arguments, and the data file or dataset.
    pub reading: Hash,
    pub id_key: PaidKey,
    /// Equal for the same id, beneficiary and reading, even with a rebuilt program.
    pub content_key: PaidKey,
    /// The `content_key` of the job with its beneficiary normalized.
    pub normalized_content_key: PaidKey,
    /// The `content_key` that an earlier release gave the same row, if it read another input from it.
    pub released_content_key: Option<PaidKey>,
    /// The key of the policy and period, and their aggregate limit.
    pub policy: Option<(PaidKey, Amount)>,
    pub outcome: JobOutcome,
    /// The most that runs can have paid. Protocol version 3 settled a negative payout at the limit.
    pub settled_payout: Amount,
    /// Absent before the submission.
    pub added_height: Option<Height>,
    /// 0 unless the job has settled.
    pub settled_height: Height,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JobOutcome {
    Unsettled,
    Aborted,
    Settled {
        /// Absent if the job has failed.
        payout: Option<Amount>,
        /// What the program has set, before the job's limit.
        uncapped_payout: u64,
        is_verified: bool,
    },
}

impl JobFacts {
    /// `job` is absent before the submission. The ledger stores the keys, so they must never change.
    pub fn new(index: u32, spec: &JobSpec, job: Option<&Job>) -> Self {
        // An operator may change the ignored ones for a retry. A new field has to be classified here.
        let JobSpec {
            name,
            beneficiary,
            limit,
            payer,
            policy,
            program: _,
            input,
            data,
            dataset,
            arguments,
            expected_steps: _,
            step_limit: _,
            memory_bytes: _,
            priority: _,
        } = spec;
        let normalized_id = normalize_id(name);
        let hash_reading = |input: &[u8]| match (dataset, arguments.as_slice()) {
            (None, []) => hash_value("reading", &(input, data)),
            _ => hash_value("command", &(input, data, dataset, arguments)),
        };
        let reading = hash_reading(input);
        let suffix = normalized_id.char_indices().nth_back(ID_SUFFIX_LENGTH - 1);
        let id_prefix = &normalized_id[..suffix.map_or(0, |(offset, _)| offset)];
        let content_group = hash_value("paid data", &(data, dataset));
        let create_content_key = |beneficiary: &str, reading: Hash| {
            create_key(
                CONTENT_KIND,
                content_group,
                hash_content(&normalized_id, beneficiary, reading),
            )
        };
        let content_key = create_content_key(beneficiary, reading);
        let payee = Some(normalize_id(beneficiary)).filter(|payee| payee != beneficiary);
        let released_reading = Workload::from_job_spec(spec).map(|workload| {
            let spec = workload.create_released_spec(String::new(), String::new(), *limit);
            hash_value("reading", &(spec.input, spec.data))
        });
        // Releases up to 0.6.0 trimmed every input of a jobs file.
        let released_reading = released_reading.or_else(|| {
            let trimmed = str::from_utf8(input).ok()?.trim();
            (trimmed.len() < input.len()).then(|| hash_reading(trimmed.as_bytes()))
        });
        Self {
            index,
            job_id: name.clone(),
            beneficiary: beneficiary.clone(),
            limit: *limit,
            payer: payer.clone(),
            reading,
            id_key: create_key(
                ID_KIND,
                hash_value("paid id prefix", &id_prefix),
                hash_value("paid id", &normalized_id),
            ),
            content_key,
            normalized_content_key: payee
                .map_or(content_key, |payee| create_content_key(&payee, reading)),
            released_content_key: released_reading
                .map(|reading| create_content_key(beneficiary, reading)),
            policy: policy.as_deref().map(|row| (derive_policy_key(row), row.aggregate_limit)),
            normalized_id,
            outcome: job.map_or(JobOutcome::Unsettled, JobOutcome::new),
            settled_payout: job.map_or(Amount::ZERO, Job::get_payout),
            added_height: job.map(|job| job.added_height),
            settled_height: job.map_or(0, get_settled_height),
        }
    }

    /// Returns the keys under which the index may have an equal job. Some may be the same.
    pub fn list_lookup_keys(&self) -> impl Iterator<Item = PaidKey> {
        [self.content_key, self.normalized_content_key].into_iter().chain(self.released_content_key)
    }

    /// Returns the `content_key` of each other spelling that a spreadsheet turns into the numbers of its beneficiary.
    pub fn list_padded_keys(&self) -> Vec<PaidKey> {
        let keys = list_padded_spellings(&self.beneficiary).into_iter().map(|beneficiary| {
            let member = hash_content(&self.normalized_id, &beneficiary, self.reading);
            (self.content_key.0, std::array::from_fn(|index| member.0[index]))
        });
        keys.filter(|&key| self.list_lookup_keys().all(|other| other != key)).collect()
    }

    pub fn set_progress(&mut self, job: &Job) {
        (self.outcome, self.settled_payout) = (JobOutcome::new(job), job.get_payout());
        self.settled_height = get_settled_height(job);
    }

    /// Returns whether the job has settled with a payout, which may be zero.
    pub fn has_payout(&self) -> bool {
        matches!(self.outcome, JobOutcome::Settled { payout: Some(_), .. })
    }

    /// Returns zero unless the job has settled with a payout.
    pub fn get_payout(&self) -> Amount {
        match self.outcome {
            JobOutcome::Settled { payout: Some(payout), .. } => payout,
            _ => Amount::ZERO,
        }
    }
}

impl JobOutcome {
    pub fn new(job: &Job) -> Self {
        match &job.settlement {
            Some(settlement) => Self::Settled {
                payout: (!job.has_failed()).then_some(settlement.payout),
                uncapped_payout: get_uncapped_payout(settlement),
                is_verified: settlement.is_verified,
            },
            None if job.status == JobStatus::Aborted => Self::Aborted,
            None => Self::Unsettled,
        }
    }
}

/// Returns what the program has set. A run of protocol version 3 may have paid an invalid value.
pub fn get_uncapped_payout(Settlement { outcome, .. }: &Settlement) -> u64 {
    outcome.get_payout().ok().filter(|&payout| payout > 0).unwrap_or(outcome.payout)
}

/// The ledger stores it, so it must never change.
pub fn derive_policy_key(policy: &PolicyLimit) -> PaidKey {
    let (id, period) = (normalize_id(&policy.policy_id), normalize_id(&policy.period));
    let kind = hash_value("policy period", &period).0[0] % (KIND_COUNT - 2) + 2;
    create_key(kind, hash_value("policy group", &id), hash_value("policy", &(id, period)))
}

/// Combines the spellings of the numbers between the slashes of `id`, each with few zeros if there are several.
fn list_padded_spellings(id: &str) -> Vec<String> {
    let parts = Vec::from_iter(id.split('/').map(|part| {
        let digits = normalize_id(part);
        if digits.is_empty() || !digits.bytes().all(|byte| byte.is_ascii_digit()) {
            return vec![part.to_owned()];
        }
        let padded =
            (digits.len() + 1..=MAX_PADDED_LENGTH).map(|width| format!("{digits:0>width$}"));
        let add_fraction = |fraction| format!("{digits}{fraction}");
        let common = ["", ".0"].map(add_fraction).into_iter().chain(padded);
        common.chain([".00", ",00"].map(add_fraction)).collect()
    }));
    let number_count = parts.iter().filter(|spellings| spellings.len() > 1).count() as u32;
    if number_count == 0 {
        return Vec::new();
    }
    let max_count = 1 << (MAX_SPELLING_COUNT.ilog2() / number_count);
    let truncated =
        parts.into_iter().map(|spellings| Vec::from_iter(spellings.into_iter().take(max_count)));
    let join = |heads: Vec<String>, tails: Vec<String>| {
        heads
            .iter()
            .flat_map(|head| tails.iter().map(move |tail| format!("{head}/{tail}")))
            .collect()
    };
    truncated.reduce(join).unwrap_or_default()
}

fn hash_content(normalized_id: &str, beneficiary: &str, reading: Hash) -> Hash {
    hash_value("paid content", &(normalized_id, beneficiary, reading))
}

fn get_settled_height(job: &Job) -> Height {
    job.settlement.as_ref().map_or(0, |settlement| settlement.height)
}

fn create_key(kind: u8, group: Hash, member: Hash) -> PaidKey {
    let index = u16::from_be_bytes([group.0[0], group.0[1]]) % GROUP_COUNT;
    let group = u16::from(kind) * GROUP_COUNT + index;
    (group.to_be_bytes(), std::array::from_fn(|index| member.0[index]))
}
