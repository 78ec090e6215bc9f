//! An in-memory chain, and players whose moves follow from a list of state hashes.

mod chain;
mod groups;
mod history;
mod invariants;
mod lease_invariants;
mod meter;
mod player;
mod watermarks;

pub use chain::*;
pub use gerdt_types::{tables::*, *};
pub use groups::*;
pub use history::*;
pub use meter::MeteredState;
pub use player::*;

/// Sorts before the other accounts. The last byte is set because the all-zero key has small order.
pub const SUBMITTER: AccountId = {
    let mut key = create_key(0, 0);
    key.0[31] = 1;
    key
};
pub const EXECUTOR: AccountId = create_key(0, 1);
pub const WATCHER: AccountId = create_key(0, 2);
/// The first job of the first batch.
pub const JOB: JobId = JobId { batch: 0, index: 0 };
pub const INITIAL_BALANCE: Amount = Amount::from_units(1_000_000_000_000);

/// The ledger verifies no signatures, so any bytes serve as a key.
const fn create_key(kind: u8, index: usize) -> PublicKey {
    let mut bytes = [kind; 32];
    (bytes[1], bytes[2]) = ((index >> 8) as u8, index as u8);
    PublicKey(bytes)
}

pub const fn get_sybil(index: usize) -> AccountId {
    create_key(1, index)
}

pub const fn get_validator(index: usize) -> PublicKey {
    create_key(2, index)
}

/// Returns the key of a worker process, which has no funds.
pub const fn get_worker(index: usize) -> WorkerId {
    create_key(3, index)
}

pub const fn get_job_id(index: usize) -> JobId {
    JobId { batch: 0, index: index as u32 }
}

/// Reads a size from the environment, for runs that are too long for every build.
pub fn read_setting(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |text| text.parse().expect("expected an integer"))
}

/// Creates a genesis of 4 validators under which a job of up to 1,000 steps has a stride of 64, a
/// lease of 21 blocks, W = 11, G = 42 and R = 21.
pub fn create_genesis(sybil_count: usize) -> Genesis {
    let accounts =
        [SUBMITTER, EXECUTOR, WATCHER].into_iter().chain((0..sybil_count).map(get_sybil));
    Genesis {
        protocol_version: PROTOCOL_VERSION,
        program_caps: Default::default(),
        chain_name: "test".into(),
        is_test_network: true,
        currency: "EUR".into(),
        validators: create_validators(4),
        balances: accounts.map(|account| (account, INITIAL_BALANCE)).collect(),
        parameters: Parameters {
            steps_per_block: 1000,
            min_stride_steps: 64,
            dissection_arity: 4,
            base_lease_blocks: 20,
            base_window_blocks: 10,
            base_game_blocks: 40,
            base_replay_blocks: 20,
            base_widening_blocks: 5,
            verification_blocks: 200,
            retention_blocks: 300,
            steps_per_minor_unit: 10,
            replay_price_multiplier: 1,
            ..Parameters::default()
        },
    }
}

pub fn create_validators(count: usize) -> ValidatorSet {
    let create_validator = |index| ValidatorInfo {
        name: format!("validator-{index}"),
        operator_key: get_validator(index),
        consensus_key: vec![index as u8],
        proof_of_possession: Vec::new(),
        peer_address: String::new(),
        rpc_url: String::new(),
    };
    ValidatorSet((0..count).map(create_validator).collect())
}

pub fn create_job_spec(index: usize, program: Hash, step_limit: u64) -> JobSpec {
    JobSpec {
        name: format!("job-{index}"),
        beneficiary: format!("policy-{}", index % 1000),
        limit: Amount::from_units(1000),
        payer: None,
        policy: None,
        priority: 0,
        program,
        expected_steps: step_limit,
        step_limit,
        memory_bytes: 0,
        input: Vec::new(),
        data: None,
        arguments: Vec::new(),
        dataset: None,
    }
}

pub fn create_batch_spec(name: &str, jobs: &[JobSpec], verifiers: &[AccountId]) -> BatchSpec {
    BatchSpec {
        name: name.into(),
        machine_version: 1,
        job_count: jobs.len() as u32,
        total_limit: jobs.iter().map(|job| job.limit).sum(),
        jobs_digest: hash_jobs(jobs),
        verifiers: verifiers.to_vec(),
    }
}

pub fn create_registration(role: Role, slot_count: u32, core_count: u32) -> Action {
    Action::RegisterWorker(Registration::new(role, slot_count, core_count, 1))
}

/// Returns the leases of `jobs`, whenever they started.
pub fn create_return(jobs: &[JobId]) -> Action {
    Action::ReturnLeases { jobs: jobs.into(), observed_height: Height::MAX }
}

pub fn create_upload(elf: &[u8]) -> Action {
    Action::UploadProgram {
        program: hash_program(elf),
        chunk_index: 0,
        chunk_count: 1,
        bytes: elf.to_vec(),
    }
}

pub fn create_claim(job: JobId, trace: &Trace) -> Action {
    Action::Claim { job, trace: TraceReference::Full(Box::new(trace.clone())), shards: None }
}

/// Returns a claim that commits to `shard_count` shards whose root consists of `root_byte`.
pub fn create_shard_claim(job: JobId, trace: &Trace, shard_count: u16, root_byte: u8) -> Action {
    let shards = Some(storage::ShardCommitment { shard_count, root: Hash([root_byte; 32]) });
    Action::Claim { job, trace: TraceReference::Full(Box::new(trace.clone())), shards }
}

pub fn create_range_refusal(field: &str, value: u64, min: u64, max: u64) -> Refusal {
    Refusal::OutOfRange { field: field.into(), value, min, max }
}
