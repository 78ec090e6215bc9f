//! The mempool against the real ledger and store, with no consensus and no clock.

mod admission;
#[path = "../../../tests/validator/fixture.rs"]
mod fixture;
mod lanes;
mod peers;

use super::resync::LaneSync;
use super::*;
use crate::execution::{Executor, load_state};
use crate::hooks::HonestHooks;
use fixture::*;
use gerdt_store::{MemoryDisk, Store, StoreConfig};
use gerdt_types::*;
use gerdt_vm::{MACHINE_VERSION, Status, TerminalState, assembler, compute_result_root};

const SUBMITTER: u8 = 0;
const LEASE_HOLDER: u8 = 1;
const JOB_COUNT: u32 = 4;
/// Every trace has the maximum length, so a claim has 33 KB and about 31 fill a block.
const STEP_COUNT: u64 = gerdt_vm::MAX_SEGMENT_COUNT * gerdt_vm::DEFAULT_STRIDE;

struct TestChain {
    genesis: Arc<Genesis>,
    executor: Executor,
}

fn get_job(index: u32) -> JobId {
    JobId { batch: 0, index }
}

impl TestChain {
    /// Creates a chain whose jobs are leased to [`LEASE_HOLDER`], and a mempool that is synced.
    fn new(lane_capacity_bytes: usize) -> Self {
        let genesis =
            Arc::new(Genesis { parameters: Parameters::default(), ..create_genesis(&[[1, 2]]) });
        let store = Store::open_on_disk(MemoryDisk::default(), StoreConfig::default()).unwrap();
        let state = load_state(&store, &genesis).unwrap();
        let mempool = Mempool::new(genesis.clone(), state.clone(), Arc::new(HonestHooks));
        let mut pool = Pool::new(lane_capacity_bytes);
        pool.lane_syncs.fill(LaneSync::Synced);
        mempool.contents.lock().pool = pool;
        let chain = Self { executor: Executor::new(store.into(), mempool, state), genesis };
        chain.lease_jobs();
        chain
    }

    fn lease_jobs(&self) {
        let bytes = assembler::build_elf(&[assembler::ecall()], &[]);
        let program = hash_program(&bytes);
        let jobs = (0..JOB_COUNT).map(|index| JobSpec {
            name: index.to_string(),
            beneficiary: "payee".to_owned(),
            limit: Amount(1),
            program,
            expected_steps: 1,
            step_limit: STEP_COUNT,
            memory_bytes: 1 << 20,
            input: Vec::new(),
            data: None,
        });
        let batch = BatchSpec {
            name: "batch".to_owned(),
            machine_version: MACHINE_VERSION,
            job_count: JOB_COUNT,
            total_limit: Amount(JOB_COUNT.into()),
            jobs_digest: program,
            verifiers: Vec::new(),
        };
        let registration = Action::RegisterWorker {
            role: Role::Executor,
            slot_count: JOB_COUNT,
            core_count: JOB_COUNT,
            machine_version: MACHINE_VERSION,
        };
        let actions = [
            (SUBMITTER, Action::UploadProgram { program, chunk_index: 0, chunk_count: 1, bytes }),
            (SUBMITTER, Action::CreateBatch(batch)),
            (SUBMITTER, Action::AddJobs { batch: 0, first_index: 0, jobs: jobs.collect() }),
            (LEASE_HOLDER, registration),
        ];
        for (account_index, action) in actions {
            let transaction = sign_action(&self.genesis, account_index, 0, action);
            assert_eq!(self.admit_transaction(&transaction), Admission::Pending);
            self.execute_block(vec![transaction]);
        }
    }

    fn get_mempool(&self) -> &Mempool {
        &self.executor.mempool
    }

    /// Signs a claim on a trace that is unique to the account.
    fn sign_claim(&self, account_index: u8, job_index: u32) -> Transaction {
        self.sign_trace(account_index, job_index, account_index)
    }

    fn sign_trace(&self, account_index: u8, job_index: u32, trace_seed: u8) -> Transaction {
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
            &self.genesis,
            account_index,
            0,
            Action::Claim { job: get_job(job_index), trace, shards: None },
        )
    }

    fn admit_transaction(&self, transaction: &Transaction) -> Admission {
        self.get_mempool()
            .admit_transactions(vec![transaction.clone()], Origin::Client)
            .unwrap()
            .remove(0)
    }

    fn create_block(&self, transactions: Vec<Transaction>) -> Arc<Block> {
        let state = self.executor.executed_state.borrow();
        let mut header = Block::create_genesis(&self.genesis.compute_chain_id()).header;
        header.height = state.get_height() + 1;
        header.state = StateCommitment { height: state.get_height(), root: state.get_root() };
        header.transactions_hash = compute_transactions_hash(&transactions);
        Arc::new(Block { header, transactions })
    }

    fn execute_block(&self, transactions: Vec<Transaction>) {
        self.executor.execute_block(&self.create_block(transactions), None).unwrap();
    }

    fn select_transactions(&self, ancestors: &[Arc<Block>]) -> Selection {
        let state = self.executor.executed_state.borrow();
        self.get_mempool().select_transactions(&state, ancestors).unwrap()
    }

    fn get_transaction_counts(&self) -> Vec<u64> {
        self.get_mempool().get_lane_statuses().iter().map(|lane| lane.transaction_count).collect()
    }
}
