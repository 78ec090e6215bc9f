//! Scripts a chain under the frozen rules.

use crate::chain::{TestChain, recode_value};
use gerdt_legacy::types::tables::{Batches, Jobs, Receipts};
use gerdt_legacy::types::*;
use gerdt_legacy::vm::{Status, TerminalState};

pub const OWNER: PublicKey = PublicKey([0x11; 32]);
pub const EXECUTOR: PublicKey = PublicKey([0x22; 32]);
pub const VERIFIER: PublicKey = PublicKey([0x33; 32]);
pub const OUTSIDER: PublicKey = PublicKey([0x44; 32]);
pub const LIMIT: Amount = Amount(100_000);
const PROGRAM: &[u8] = include_bytes!("../../../../guests/elf/flood.v1.elf");
const SLOT_COUNT: u32 = 1024;

/// A job whose input is its payout.
pub fn create_spec(name: &str, payout: u64) -> JobSpec {
    JobSpec {
        name: name.into(),
        beneficiary: format!("holder of {name}"),
        limit: LIMIT,
        program: hash_program(PROGRAM),
        expected_steps: 10,
        step_limit: 10,
        memory_bytes: 16 << 20,
        input: payout.to_le_bytes().into(),
        data: None,
    }
}

pub fn create_claim(job: JobId, payout: u64) -> Action {
    let (status, result_root, machine_hash) = (Status::Halted, Hash([1; 32]), Hash([2; 32]));
    let terminal_state =
        TerminalState { status, step_count: 1, payout, result_root, result_bytes: 0, machine_hash };
    let trace = Trace { checkpoints: Vec::new(), terminal_state };
    Action::Claim { job, trace: TraceReference::Full(trace.into()), shards: None }
}

impl TestChain {
    /// Returns a production chain of `protocol_version` that has the program and an executor.
    pub fn start_old_chain(protocol_version: u32) -> Self {
        let mut genesis = crate::recordings::load_genesis();
        (genesis.protocol_version, genesis.is_test_network) = (protocol_version, false);
        genesis.parameters = gerdt_types::Parameters::default();
        genesis.parameters.watch_cores *= u64::from(protocol_version >= 4);
        let accounts = [OWNER, EXECUTOR, VERIFIER, OUTSIDER].map(|id| (id, Amount(1 << 50)));
        genesis.balances = recode_value(&std::collections::BTreeMap::from(accounts));
        let mut chain = Self::new(genesis);
        let (program, bytes) = (hash_program(PROGRAM), PROGRAM.into());
        chain.send_action(
            OWNER,
            Action::UploadProgram { program, chunk_index: 0, chunk_count: 1, bytes },
        );
        chain.send_action(
            VERIFIER,
            Action::AuthorizeSubmitter { submitter: OWNER, is_authorized: true },
        );
        let (role, slot_count, core_count) = (Role::Executor, SLOT_COUNT, SLOT_COUNT);
        chain.send_action(
            EXECUTOR,
            Action::RegisterWorker { role, slot_count, core_count, machine_version: 1 },
        );
        chain
    }

    pub fn create_old_transaction(&self, signer: PublicKey, action: Action) -> Transaction {
        let expiry = Some(Expiry { height: self.height + 1000, salt: 0 })
            .filter(|_| !action.is_idempotent());
        let body = TransactionBody { signer, principal: None, expiry, action };
        Transaction { body, signature: Signature([0; 64]) }
    }

    pub fn apply_old_transactions(&mut self, transactions: Vec<Transaction>) {
        let header = recode_value(&self.create_block(Vec::new()).header);
        self.apply_old_block(Block { header, transactions });
    }

    /// Applies `action` in a block of its own. If it has a receipt, that must have no refusal.
    pub fn send_action(&mut self, signer: PublicKey, action: Action) {
        let transaction = self.create_old_transaction(signer, action);
        self.apply_old_transactions(vec![transaction.clone()]);
        if let Some(expiry) = transaction.body.expiry {
            let id = transaction.body.compute_id(&Hash(self.genesis.compute_chain_id().0));
            assert_eq!(self.find_old_row::<Receipts>(&(expiry.height, id)).unwrap().refusal, None);
        }
    }

    /// Returns the number of the new batch, which has `specs` and may lack `missing_count` others.
    pub fn create_batch(&mut self, specs: &[JobSpec], missing_count: u32) -> BatchNumber {
        let (batch, job_count) =
            (self.list_old_rows::<Batches>().len() as u32, specs.len() as u32 + missing_count);
        let spec = BatchSpec {
            name: format!("batch-{batch}"),
            machine_version: 1,
            job_count,
            total_limit: Amount(LIMIT.0 * u64::from(job_count)),
            jobs_digest: Hash([0; 32]),
            verifiers: vec![VERIFIER],
        };
        self.send_action(OWNER, Action::CreateBatch(spec));
        for (first_index, jobs) in (0..).step_by(512).zip(specs.chunks(512)) {
            self.send_action(OWNER, Action::AddJobs { batch, first_index, jobs: jobs.into() });
        }
        batch
    }

    /// The executor claims each job of `batch` as it is leased, and the verifier confirms it.
    pub fn claim_jobs(&mut self, batch: BatchNumber, specs: &[JobSpec]) {
        for (first_index, specs) in (0..).step_by(512).zip(specs.chunks(512)) {
            let claims = (first_index..).zip(specs).flat_map(|(index, spec)| {
                let payout = u64::from_le_bytes(spec.input[..].try_into().unwrap());
                let action = create_claim(JobId { batch, index }, payout);
                [EXECUTOR, VERIFIER]
                    .map(|signer| self.create_old_transaction(signer, action.clone()))
            });
            self.apply_old_transactions(claims.collect());
        }
    }

    /// Lets every validator vouch for a height beyond the windows, as the genesis's version has it.
    pub fn close_old_windows(&mut self) {
        self.height += 2000;
        for (proposer, key) in (0..).zip(self.list_operator_keys()) {
            let (final_height, header) = (self.height, self.create_block(Vec::new()).header);
            let watermark =
                Watermark { set_index: 0, final_height, end_heights: [final_height; 4] };
            let transaction =
                self.create_old_transaction(recode_value(&key), Action::Watermark(watermark));
            let header = Header { proposer, drained: [true; 4], ..recode_value(&header) };
            self.apply_old_block(Block { header, transactions: vec![transaction] });
        }
    }

    pub fn settle_batch(&mut self, specs: &[JobSpec]) -> BatchNumber {
        let batch = self.create_batch(specs, 0);
        self.claim_jobs(batch, specs);
        for _ in 0..=specs.len() / 4096 {
            self.close_old_windows();
        }
        let last_job = JobId { batch, index: specs.len() as u32 - 1 };
        assert!(self.find_old_row::<Jobs>(&last_job).unwrap().has_ended());
        batch
    }

    /// Records a run of the genesis's version. Its check may still be pending.
    pub fn record_run(&mut self, batch: BatchNumber, name: &str) {
        let (name, timestamp_s, observed_height) = (name.into(), 1_800_000_000, self.height);
        let action = match self.genesis.protocol_version {
            ..5 => Action::RecordPaymentRun { batch, name, timestamp_s },
            _ => Action::RecordObservedRun { batch, name, timestamp_s, observed_height },
        };
        self.send_action(OWNER, action);
    }

    pub fn decide_payment(&mut self, batch: BatchNumber, index: u32, decision: PaymentDecision) {
        let (job_indexes, observed_height) = (vec![index], self.height);
        self.send_action(
            OWNER,
            Action::ControlPayments { batch, job_indexes, decision, observed_height },
        );
    }

    /// Migrates the chain, and checks everything that holds for all chains.
    pub fn migrate_chain(&mut self) {
        let before = self.activate_protocol();
        self.finish_migration();
        self.decode_rows();
        self.assert_funds();
        self.assert_preserved(&before);
        self.assert_payments(&before);
    }
}
