//! The mempool against the real ledger and store, with no consensus and no clock.

mod admission;
mod claim_groups;
mod costs;
mod lanes;
mod peers;
mod refusals;
mod revalidation;
mod saved;
mod watermarks;

use super::pool::Verdict;
use super::read_set::RecordingState;
use super::resync::LaneSync;
use super::*;
use crate::execution::StateWriter;
use crate::fixture::*;
use crate::hooks::HonestHooks;
use gerdt_store::{MemoryDisk, Store, StoreConfig};
use gerdt_types::api::Admission;
use gerdt_types::*;

struct TestChain {
    genesis: Arc<Genesis>,
    writer: StateWriter,
    disk: MemoryDisk,
}

impl TestChain {
    /// Creates a chain whose jobs are leased to [`LEASE_HOLDER`], and a mempool that is synced.
    fn new() -> Self {
        let genesis = Genesis { parameters: Parameters::default(), ..create_genesis(&[[1, 2]]) };
        let chain = Self::open(genesis.into(), MemoryDisk::default());
        chain.get_mempool().contents.lock().pool.lane_syncs.fill(LaneSync::Synced);
        chain.lease_jobs();
        chain
    }

    /// Replaces the pool with an empty and synced one.
    fn set_capacity(self, lane_capacity_bytes: usize) -> Self {
        let mut pool = TransactionPool::new([lane_capacity_bytes; 4]);
        pool.lane_syncs.fill(LaneSync::Synced);

        self.get_mempool().contents.lock().pool = pool;
        self
    }

    fn open(genesis: Arc<Genesis>, disk: MemoryDisk) -> Self {
        let store = Arc::new(Store::open_on_disk(disk.clone(), StoreConfig::default()).unwrap());
        Self {
            writer: StateWriter::new(
                genesis.clone(),
                store,
                Arc::new(MemoryDisk::default()),
                Arc::new(HonestHooks),
            )
            .unwrap(),
            genesis,
            disk,
        }
    }

    fn restart_after_power_loss(self) -> Self {
        Self::open(self.genesis, self.disk.simulate_power_loss(0))
    }

    fn lease_jobs(&self) {
        for transaction in sign_lease_setup(&self.genesis) {
            assert_eq!(self.admit_transaction(&transaction), Admission::Pending);
            self.execute_block(vec![transaction]);
        }
    }

    fn get_mempool(&self) -> &Mempool {
        &self.writer.mempool
    }

    /// Signs a claim on a trace that is unique to the account.
    fn sign_claim(&self, account_index: u8, job_index: u32) -> Transaction {
        self.sign_trace(account_index, job_index, account_index)
    }

    fn sign_trace(&self, account_index: u8, job_index: u32, trace_seed: u8) -> Transaction {
        sign_trace(&self.genesis, account_index, job_index, trace_seed)
    }

    /// Signs a move on a job that does not exist.
    fn sign_invalid_move(&self, index: u32) -> Transaction {
        let job = JobId { batch: 9, index };
        sign_action(&self.genesis, 1, 0, Action::ExtendWindow { job, deadline_height: 1 })
    }

    /// Fills the pool as if the moves had been valid on an earlier state.
    fn insert_invalid_moves(&self, move_count: u32) {
        let mempool = self.get_mempool();
        for transaction in (0..move_count).map(|index| self.sign_invalid_move(index)) {
            let (id, funds) = (transaction.body.compute_id(&mempool.chain_id), Amount::ZERO);
            let verdict = Verdict {
                lane: Lane::Dispute,
                job: transaction.body.action.get_job(),
                turns: vec![id],
                funds,
                balance: funds,
                reads: Default::default(),
                cost_us: 0,
            };
            let admission =
                mempool.contents.lock().pool.admit_transaction(id, transaction, verdict, 0);
            assert_eq!(admission, Admission::Pending);
        }
    }

    fn admit_transaction(&self, transaction: &Transaction) -> Admission {
        self.get_mempool()
            .admit_transactions(vec![transaction.clone()], Origin::Client)
            .unwrap()
            .remove(0)
    }

    fn create_block(&self, transactions: Vec<Transaction>) -> Arc<Block> {
        let state = self.writer.executed_state.borrow();
        let mut header = Block::create_genesis(&self.genesis.compute_chain_id()).header;
        header.height = state.get_height() + 1;
        header.state = StateCommitment { height: state.get_height(), root: state.get_root() };
        header.transactions_hash = compute_transactions_hash(&transactions);
        Arc::new(Block::new(header, transactions))
    }

    fn execute_block(&self, transactions: Vec<Transaction>) {
        self.writer.execute_block(&self.create_block(transactions), None).unwrap();
    }

    fn select_transactions(&self, ancestors: &[Arc<Block>]) -> Selection {
        let state = self.writer.executed_state.borrow();
        let state = self.writer.applier.compute_state(&state, ancestors).unwrap();
        self.get_mempool().select_transactions(&state, ancestors).unwrap()
    }

    fn get_transaction_counts(&self) -> Vec<u64> {
        self.get_mempool().get_lane_statuses().iter().map(|lane| lane.transaction_count).collect()
    }
}
