//! A chain in memory. A script submits transactions to the open block, then ends the block.

use super::*;
use crate::job::JobState;
use crate::ledger::Ledger;
use crate::schema::{ChainStates, JobQueues, JobStates};
use crate::timers::{Timer, TimerQueue};
use crate::{BlockExecutor, Classification, apply_block, create_genesis_changes};
use borsh::BorshDeserialize;
use std::collections::BTreeMap;
use std::sync::Arc;

pub type State = BTreeMap<Vec<u8>, Vec<u8>>;

/// The `drained` bits of a block whose proposer has nothing left to include.
pub const ALL_DRAINED: [bool; 4] = [true; 4];

/// Returns the `drained` bits of a block in which `full_lanes` had no capacity.
pub fn create_bits(full_lanes: &[Lane]) -> [bool; 4] {
    Lane::ALL.map(|lane| !full_lanes.contains(&lane))
}

pub fn commit_changes(state: &mut State, changes: Changes) {
    for (key, value) in changes.iter() {
        assert!(key.len() <= limits::MAX_KEY_BYTES);
        match value {
            Some(value) => state.insert(key.to_vec(), value.to_vec()),
            None => state.remove(key),
        };
    }
}

#[derive(Clone)]
pub struct TestChain {
    pub genesis: Arc<Genesis>,
    pub chain_id: ChainId,
    pub state: State,
    /// The rows of every page that a block has sealed.
    pub archived_rows: State,
    /// The height of the open block.
    pub height: Height,
    /// Whether the invariants, which read the whole state, are checked after every block.
    pub is_audited: bool,
    next_salt: u32,
}

impl TestChain {
    pub fn new(genesis: Genesis) -> Self {
        let mut state = State::new();
        commit_changes(&mut state, create_genesis_changes(&genesis));
        let chain_id = genesis.compute_chain_id();
        let (genesis, archived_rows) = (genesis.into(), State::new());
        Self { genesis, chain_id, state, archived_rows, height: 1, is_audited: true, next_salt: 0 }
    }

    /// Starts a chain on which [`EXECUTOR`] leases [`JOB`], of 300 steps in 5 segments, at height 1.
    pub fn with_default_job(verifiers: &[AccountId]) -> (Self, History) {
        Self::with_job(create_genesis(4), &create_program(300), verifiers)
    }

    pub fn with_job(genesis: Genesis, elf: &[u8], verifiers: &[AccountId]) -> (Self, History) {
        Self::with_spec(genesis, elf, create_job_spec(0, hash_program(elf), 1000), verifiers)
    }

    pub fn with_spec(
        genesis: Genesis,
        elf: &[u8],
        spec: JobSpec,
        verifiers: &[AccountId],
    ) -> (Self, History) {
        let (mut chain, history) = (Self::new(genesis), History::execute_job(elf, &spec));
        chain.apply_action(SUBMITTER, create_upload(elf));
        chain.apply_action(EXECUTOR, create_registration(Role::Executor, 1, 1));
        chain.submit_batch(&[spec], verifiers);
        chain.advance_blocks(1);
        (chain, history)
    }

    pub fn submit_batch(&mut self, jobs: &[JobSpec], verifiers: &[AccountId]) {
        self.submit_owned_batch(SUBMITTER, jobs, verifiers);
    }

    pub fn submit_owned_batch(
        &mut self,
        owner: AccountId,
        jobs: &[JobSpec],
        verifiers: &[AccountId],
    ) {
        self.submit_rated_batch(owner, jobs, verifiers, None);
    }

    /// Declares `rate`, in steps per second, for the first job's program.
    pub fn submit_rated_batch(
        &mut self,
        owner: AccountId,
        jobs: &[JobSpec],
        verifiers: &[AccountId],
        rate: Option<u64>,
    ) {
        for &verifier in verifiers {
            let action = Action::AuthorizeSubmitter { submitter: owner, is_authorized: true };
            if self.find_row::<SubmitterAuthorizations>(&(verifier, owner)).is_none() {
                self.apply_action(verifier, action);
            }
        }
        let batch = self.get_row::<ChainStates>(&()).batch_count;
        let spec = create_batch_spec(&format!("batch-{batch}"), jobs, verifiers);
        let action = match rate {
            Some(rate) => {
                Action::CreateRatedBatch { spec, rates: [(jobs[0].program, rate)].into() }
            }
            None => Action::CreateBatch(spec),
        };
        self.apply_action(owner, action);
        for (first_index, jobs) in (0..).step_by(500).zip(jobs.chunks(500)) {
            self.apply_action(owner, Action::AddJobs { batch, first_index, jobs: jobs.to_vec() });
        }
    }

    /// Authorizes `worker` for `account` and applies its `registration`.
    pub fn add_worker(&mut self, account: AccountId, worker: WorkerId, registration: Action) {
        self.apply_action(account, Action::AuthorizeWorker { worker, is_authorized: true });
        self.submit_worker_action(account, worker, registration).unwrap();
    }

    /// Registers `worker` as a watcher of `account`, which posts its bond.
    pub fn add_watcher(&mut self, account: AccountId, worker: WorkerId) {
        self.add_worker(account, worker, create_registration(Role::Watcher, 1, 1));
    }

    /// Makes `enroller` the only enroller of `account`, beside its own key as the admin.
    pub fn set_enroller(&mut self, account: AccountId, enroller: PublicKey, fee_limit: Amount) {
        let mut policy = KeyPolicy::create_initial(account);
        let previous_digest =
            self.find_row::<KeyPolicies>(&account).unwrap_or(policy.clone()).compute_digest();
        policy.keys.insert(enroller, [KeyRole::Enroller].into());
        policy.daily_fee_limit = fee_limit;
        self.apply_action(account, Action::SetKeys { previous_digest, policy });
    }

    /// Transfers the whole balance of `account` to [`SUBMITTER`].
    pub fn empty_account(&mut self, account: AccountId) {
        let amount = self.get_account(account).balance - self.genesis.parameters.min_fee_per_kib;
        let name = format!("empty-{}", self.next_salt);
        self.apply_action(account, Action::NamedTransfer { name, recipient: SUBMITTER, amount });
        assert_eq!(self.get_account(account).balance, Amount::ZERO);
    }

    /// Lets any account claim the job `id`, as failed leases would (C5).
    pub fn open_claims(&mut self, id: JobId) {
        let mut ledger = Ledger::new(&self.genesis, &self.state, self.height).unwrap();
        let mut job = ledger.load_job(id).unwrap();
        ledger.open_claims(&mut job);
        ledger.save_job(job).unwrap();
        let changes = ledger.into_changes();
        commit_changes(&mut self.state, changes);
    }

    pub fn is_barred(&self, account: AccountId, worker: WorkerId) -> bool {
        self.find_row::<VerifierBonds>(&(account, worker))
            .is_some_and(|bond| bond.conviction.is_some())
    }

    pub fn create_transaction(
        &mut self,
        account: AccountId,
        signer: PublicKey,
        action: Action,
    ) -> Transaction {
        self.next_salt += 1;
        let expiry = Expiry { height: self.height + 100, salt: self.next_salt };
        let expiry = (!action.is_idempotent()).then_some(expiry);
        let principal = (account != signer).then_some(account);
        Transaction {
            body: TransactionBody { signer, principal, expiry, action },
            signature: Signature([0; 64]),
        }
    }

    pub fn check_transaction(&self, transaction: &Transaction) -> Result<Classification, Refusal> {
        let executor = BlockExecutor::new(&self.genesis, &self.state, self.height).unwrap();
        executor
            .check_transaction(transaction, &transaction.body.compute_id(&self.chain_id))
            .unwrap()
    }

    /// Returns the result, the uncommitted changes and the metered microseconds of `transaction`.
    pub fn meter_transaction(
        &self,
        transaction: &Transaction,
    ) -> (Result<Classification, Refusal>, Changes, u64) {
        let id = transaction.body.compute_id(&self.chain_id);
        let state = meter::MeteredState::new(&self.state);
        let mut executor = BlockExecutor::new(&self.genesis, &state, self.height).unwrap();
        state.reset_time();
        let result = executor.apply_transaction(transaction, &id).unwrap();
        let changes = executor.ledger.into_changes();
        let time_us = state.compute_time_us(&changes);
        (result, changes, time_us)
    }

    pub fn submit_transaction(
        &mut self,
        transaction: &Transaction,
    ) -> Result<Classification, Refusal> {
        let (result, changes, actual_us) = self.meter_transaction(transaction);
        if let (true, Ok(Classification { lane, .. })) = (self.is_audited, &result) {
            let expected_us = self.estimate_cost_us(transaction, *lane);
            let action = &transaction.body.action;
            assert!(
                actual_us <= expected_us,
                "{actual_us} µs exceed the {expected_us} µs in cost.rs: {action:?}"
            );
        }
        commit_changes(&mut self.state, changes);
        result
    }

    pub fn estimate_cost_us(&self, transaction: &Transaction, lane: Lane) -> u64 {
        let executor = BlockExecutor::new(&self.genesis, &self.state, self.height).unwrap();
        executor.estimate_cost_us(transaction, lane).unwrap()
    }

    pub fn submit_worker_action(
        &mut self,
        account: AccountId,
        worker: WorkerId,
        action: Action,
    ) -> Result<Classification, Refusal> {
        let transaction = self.create_transaction(account, worker, action);
        self.submit_transaction(&transaction)
    }

    pub fn submit_action(
        &mut self,
        account: AccountId,
        action: Action,
    ) -> Result<Classification, Refusal> {
        self.submit_worker_action(account, account, action)
    }

    /// Submits an action that must be valid.
    #[track_caller]
    pub fn apply_action(&mut self, account: AccountId, action: Action) -> Classification {
        self.submit_action(account, action).unwrap()
    }

    #[track_caller]
    pub fn assert_refused(&mut self, account: AccountId, action: Action, expected: Refusal) {
        assert_eq!(self.submit_action(account, action), Err(expected));
    }

    /// From version 4 on, a quorum vouches for the `drained` lanes.
    pub fn create_block(
        &self,
        proposer: ValidatorIndex,
        drained: [bool; 4],
        mut transactions: Vec<Transaction>,
    ) -> Block {
        transactions.extend(self.create_due_watermarks(drained));
        // The ledger reads only three fields, so the others are all zero.
        let zero_header = Header::deserialize(&mut &[0; 1024][..]).unwrap();
        Block::new(Header { height: self.height, proposer, drained, ..zero_header }, transactions)
    }

    /// Ends the open block with the result of [`apply_block`].
    pub fn commit_block(&mut self, changes: Changes) {
        self.record_sealed_rows(&changes);
        commit_changes(&mut self.state, changes);
        self.height += 1;
        if self.is_audited {
            self.assert_invariants();
        }
    }

    /// Appends `transactions` to the open block and ends it.
    pub fn end_block(
        &mut self,
        proposer: ValidatorIndex,
        drained: [bool; 4],
        transactions: Vec<Transaction>,
    ) {
        let block = self.create_block(proposer, drained, transactions);
        self.commit_block(apply_block(&self.genesis, &self.state, &block).unwrap());
    }

    pub fn create_activation(&mut self, version: u32) -> Transaction {
        let key = get_validator(0);
        self.create_transaction(key, key, Action::ActivateProtocol { version })
    }

    /// Ends the open block with the activation of `version`.
    pub fn activate_protocol(&mut self, version: u32) {
        let transactions = vec![self.create_activation(version)];
        self.end_block(0, [false; 4], transactions);
    }

    /// Validators propose in turn.
    pub fn get_proposer(&self) -> ValidatorIndex {
        (self.height % self.genesis.validators.0.len() as u64) as ValidatorIndex
    }

    pub fn advance_blocks(&mut self, block_count: u64) {
        self.advance_congested_blocks(block_count, &[]);
    }

    pub fn advance_congested_blocks(&mut self, block_count: u64, full_lanes: &[Lane]) {
        for _ in 0..block_count {
            self.end_block(self.get_proposer(), create_bits(full_lanes), Vec::new());
        }
    }

    /// Ends blocks until the open one has `height`.
    pub fn advance_to_height(&mut self, height: Height) {
        self.advance_blocks(height - self.height);
    }

    /// Ends blocks until [`JOB`] is settled.
    #[track_caller]
    pub fn wait_for_settlement(&mut self) -> Settlement {
        for _ in 0..1000 {
            if let Some(settlement) = self.get_job().settlement {
                return settlement;
            }
            self.advance_blocks(1);
        }
        panic!("the job is not settled at height {}: {:?}", self.height, self.get_job());
    }

    /// Like a client, this and [`Self::list_rows`] also read the archive.
    pub fn find_row<T: Table>(&self, key: &T::Key) -> Option<T::Value> {
        let find_archived_row = || self.archived_rows.get_row::<T>(key).unwrap();
        self.state.get_row::<T>(key).unwrap().or_else(find_archived_row)
    }

    #[track_caller]
    pub fn get_row<T: Table>(&self, key: &T::Key) -> T::Value {
        self.find_row::<T>(key).unwrap()
    }

    pub fn list_rows<T: Table>(&self, prefix: &impl KeyPart) -> Vec<TableRow<T>> {
        let range = T::get_prefix_range(prefix);
        let [archived_rows, mut rows] = [&self.archived_rows, &self.state]
            .map(|rows| rows.scan_bytes(&range, usize::MAX).unwrap());
        if !archived_rows.is_empty() {
            rows = Vec::from_iter(State::from_iter(archived_rows.into_iter().chain(rows)));
        }
        rows.iter().map(|row| T::decode_row(row).unwrap()).collect()
    }

    pub fn list_timers(&self) -> Vec<Timer> {
        let ledger = Ledger::new(&self.genesis, &self.state, self.height).unwrap();
        let list_queue = |queue| ledger.list_timers(queue, Height::MAX, usize::MAX).unwrap();
        TimerQueue::ALL.into_iter().flat_map(list_queue).collect()
    }

    /// Returns the jobs of the queues that start with `prefix`, in the order of their leases.
    pub fn list_queued_jobs(&self, prefix: &impl KeyPart) -> Vec<JobId> {
        let rows = self.list_rows::<JobQueues>(prefix).into_iter();
        rows.flat_map(|(((_, (_, batch, _)), page_index), bitmap)| {
            bitmap.list_indexes(page_index).map(move |index| JobId { batch, index })
        })
        .collect()
    }

    /// Returns the claim of `account` on [`JOB`].
    pub fn find_claim_index(&self, account: AccountId) -> Option<ClaimIndex> {
        let mut claims = self.list_rows::<Claims>(&JOB).into_iter();
        claims.find(|(_, claim)| claim.account == account).map(|((_, index), _)| index)
    }

    pub fn find_job_state(&self, id: JobId) -> Option<JobState> {
        self.find_row::<JobStates>(&id).map(|row| row.0)
    }

    #[track_caller]
    pub fn get_job_state(&self, id: JobId) -> JobState {
        self.find_job_state(id).unwrap()
    }

    pub fn list_job_states(&self) -> Vec<(JobId, JobState)> {
        self.list_rows::<JobStates>(&()).into_iter().map(|(id, row)| (id, row.0)).collect()
    }

    pub fn get_job(&self) -> Job {
        self.get_row::<Jobs>(&JOB)
    }

    pub fn get_terms(&self) -> JobTerms {
        self.get_job_state(JOB).terms
    }

    pub fn get_account(&self, account: AccountId) -> Account {
        self.find_row::<Accounts>(&account).unwrap_or_default()
    }

    pub fn list_tasks(&self, worker: WorkerId) -> Vec<Task> {
        self.list_rows::<Tasks>(&worker).into_iter().map(|(_, task)| task).collect()
    }

    /// Returns, for each claim of [`JOB`], the evidence that eliminated it.
    pub fn list_eliminations(&self) -> Vec<Option<Evidence>> {
        self.list_rows::<Claims>(&JOB).into_iter().map(|(_, claim)| claim.eliminated_by).collect()
    }

    pub fn list_replay_targets(&self) -> Vec<ReplayTarget> {
        self.list_rows::<Replays>(&JOB).into_iter().map(|((_, target), _)| target).collect()
    }
}
