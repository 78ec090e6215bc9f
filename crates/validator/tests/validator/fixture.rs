//! A genesis with funded accounts, for this crate's unit and integration tests.

use gerdt_types::certificate::ConsensusKey;
use gerdt_types::*;
use gerdt_vm::{MACHINE_VERSION, Status, TerminalState, assembler, compute_result_root};

pub const ACCOUNT_COUNT: u8 = 64;
pub const INITIAL_BALANCE: Amount = Amount::from_units(100_000);
pub const RECIPIENT: AccountId = PublicKey([0xee; 32]);
const SUBMITTER: u8 = 0;
pub const LEASE_HOLDER: u8 = 1;
const JOB_COUNT: u32 = 4;
/// Every trace has the maximum length, so a claim has 33 KB and about 31 fill a block.
const STEP_COUNT: u64 = gerdt_vm::MAX_SEGMENT_COUNT * gerdt_vm::DEFAULT_STRIDE;

pub fn get_job(index: u32) -> JobId {
    JobId { batch: 0, index }
}

pub fn get_account_key(index: u8) -> SecretKey {
    SecretKey::from_seed(hash_value("test account", &index).0)
}

/// Returns the seed of both keys of a validator.
pub fn get_validator_seed(index: usize) -> [u8; 32] {
    hash_value("test validator", &index).0
}

/// Creates a genesis with one validator per pair of peer port and HTTP port on loopback.
pub fn create_genesis(ports: &[[u16; 2]]) -> Genesis {
    let validators = ports.iter().enumerate().map(|(index, [peer_port, rpc_port])| {
        let operator_key = SecretKey::from_seed(get_validator_seed(index)).get_public_key();
        let consensus_key = ConsensusKey::from_seed(get_validator_seed(index));
        ValidatorInfo {
            name: format!("validator-{index}"),
            operator_key,
            consensus_key: consensus_key.get_public_key(),
            proof_of_possession: consensus_key.create_proof_of_possession(&operator_key),
            peer_address: format!("127.0.0.1:{peer_port}"),
            rpc_url: format!("http://127.0.0.1:{rpc_port}"),
        }
    });
    let accounts = (0..ACCOUNT_COUNT).map(|index| get_account_key(index).get_public_key());
    Genesis {
        protocol_version: PROTOCOL_VERSION,
        program_caps: Default::default(),
        chain_name: "validator-test".to_owned(),
        is_test_network: true,
        currency: "EUR".to_owned(),
        validators: ValidatorSet(validators.collect()),
        balances: accounts.map(|account| (account, INITIAL_BALANCE)).collect(),
        parameters: Parameters { block_interval_ms: 100, ..Parameters::default() },
    }
}

/// Signs `action` for the account `account_index`, with an expiry if the action needs one.
pub fn sign_action(genesis: &Genesis, account_index: u8, salt: u32, action: Action) -> Transaction {
    let expiry = Expiry { height: limits::MAX_TRANSACTION_LIFETIME_BLOCKS, salt };
    let expiry = (!action.is_idempotent()).then_some(expiry);
    Transaction::sign(
        &genesis.compute_chain_id(),
        &get_account_key(account_index),
        None,
        expiry,
        action,
    )
}

pub fn sign_transfer(
    genesis: &Genesis,
    account_index: u8,
    salt: u32,
    amount: Amount,
) -> Transaction {
    sign_action(genesis, account_index, salt, Action::Transfer { recipient: RECIPIENT, amount })
}

/// Signs the transactions that, applied in order, lease a batch to [`LEASE_HOLDER`].
pub fn sign_lease_setup(genesis: &Genesis) -> [Transaction; 4] {
    let bytes = assembler::build_elf(&[assembler::ecall()], &[]);
    let program = hash_program(&bytes);
    let machine_version = MACHINE_VERSION;
    let jobs = (0..JOB_COUNT).map(|index| JobSpec {
        name: index.to_string(),
        beneficiary: "payee".to_owned(),
        limit: Amount(1),
        payer: None,
        policy: None,
        priority: 0,
        program,
        expected_steps: 1,
        step_limit: STEP_COUNT,
        memory_bytes: 1 << 20,
        input: Vec::new(),
        data: None,
        arguments: Vec::new(),
        dataset: None,
    });
    let batch = BatchSpec {
        name: "batch".to_owned(),
        machine_version,
        job_count: JOB_COUNT,
        total_limit: Amount(JOB_COUNT.into()),
        jobs_digest: program,
        verifiers: Vec::new(),
    };
    let registration = Action::RegisterWorker(Registration::new(
        Role::Executor,
        JOB_COUNT,
        JOB_COUNT,
        machine_version,
    ));
    let actions = [
        (SUBMITTER, Action::UploadProgram { program, chunk_index: 0, chunk_count: 1, bytes }),
        (SUBMITTER, Action::CreateBatch(batch)),
        (SUBMITTER, Action::AddJobs { batch: 0, first_index: 0, jobs: jobs.collect() }),
        (LEASE_HOLDER, registration),
    ];
    actions.map(|(account_index, action)| sign_action(genesis, account_index, 0, action))
}

/// Signs a claim on the trace that `trace_seed` determines.
pub fn sign_trace(
    genesis: &Genesis,
    account_index: u8,
    job_index: u32,
    trace_seed: u8,
) -> Transaction {
    let get_hash = |index: u64| hash_value("checkpoint", &(trace_seed, index));
    let terminal_state = TerminalState {
        status: Status::Halted,
        step_count: STEP_COUNT,
        payout: 1,
        result_root: compute_result_root(&[]),
        result_bytes: 0,
        machine_hash: get_hash(0),
    };
    let checkpoints = (1..gerdt_vm::MAX_SEGMENT_COUNT).map(get_hash).collect();
    let trace = TraceReference::Full(Trace { checkpoints, terminal_state }.into());
    sign_action(
        genesis,
        account_index,
        0,
        Action::Claim { job: get_job(job_index), trace, shards: None },
    )
}
