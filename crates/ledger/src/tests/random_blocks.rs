//! Seeded blocks of arbitrary transactions, which are mostly valid but follow no strategy.
//!
//! Keys change their role and account, and the leader includes refused and mutated transactions.

use super::data::create_pack;
use super::extremes::list_mutations;
use super::support::*;
use crate::schema::ChainStates;
use gerdt_types::game::{Move, SignedMove};
use gerdt_vm::Status;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::sync::LazyLock;

const ACCOUNT_COUNT: usize = 5;
/// The accounts, then keys without funds. They are real, because a released ledger verifies the
/// signature of a refuted assertion.
static SECRET_KEYS: LazyLock<[SecretKey; 8]> =
    LazyLock::new(|| std::array::from_fn(|index| SecretKey::from_seed([index as u8; 32])));
const STEP_LIMIT: u64 = 60;
const FAULTY_VALIDATOR: PublicKey = get_validator(3);

/// An action with its account and its signer.
type SignedAction = (AccountId, PublicKey, Action);

pub struct RandomChain {
    pub chain: TestChain,
    random: ChaCha8Rng,
    elf: Vec<u8>,
    /// The true history of every job, then the lies.
    histories: Vec<History>,
    old_transactions: Vec<Transaction>,
    /// Whether a key can register again in another role or for another account.
    pub has_role_changes: bool,
    /// Whether a terminal state can exceed the result limit of machine version 1.
    pub has_large_results: bool,
    /// Whether any number of validators can make false attestations, which can leave a replay without a quorum.
    pub has_false_attestations: bool,
}

fn get_key(index: usize) -> PublicKey {
    SECRET_KEYS[index].get_public_key()
}

impl RandomChain {
    /// Replaces the balances and some parameters of `genesis` with random ones.
    pub fn from_genesis(mut genesis: Genesis, seed: u64) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let accounts = (0..ACCOUNT_COUNT).map(get_key).chain((0..4).map(get_validator));
        genesis.balances = accounts.map(|account| (account, INITIAL_BALANCE)).collect();
        // This account can fund only a few bonds.
        genesis.balances.insert(get_key(0), Amount::from_units(random.random_range(1..3000)));
        let parameters = &mut genesis.parameters;

        parameters.min_stride_steps = *[7, 16].choose(&mut random).unwrap();
        parameters.base_lease_blocks = random.random_range(4..20);
        parameters.verification_blocks = random.random_range(20..60);
        parameters.retention_blocks = random.random_range(5..60);
        let elf = create_result_program(random.random_range(7..STEP_LIMIT));
        let truth = History::execute_job(&elf, &create_job_spec(0, hash_program(&elf), STEP_LIMIT));
        let lies = (0..3).map(|salt| {
            let wrong_step = random.random_range(1..=truth.get_step_count());
            truth.forge_run(wrong_step, random.random_range(1..=STEP_LIMIT), salt)
        });
        let histories = [truth.clone()].into_iter().chain(lies).collect();
        let mut chain = TestChain::new(genesis);

        chain.is_audited = false;
        Self {
            chain,
            random,
            elf,
            histories,
            old_transactions: Vec::new(),
            has_role_changes: true,
            has_large_results: true,
            has_false_attestations: true,
        }
    }

    fn choose_item<T: Clone>(&mut self, items: &[T]) -> Option<T> {
        items.choose(&mut self.random).cloned()
    }

    fn choose_account(&mut self) -> AccountId {
        get_key(self.random.random_range(0..ACCOUNT_COUNT))
    }

    /// An account stays on one history of a job, so that its moves fit its claim.
    fn get_history(&self, account: AccountId, job: JobId) -> &History {
        let index = usize::from(hash_value("history", &(account, job)).0[0]) % 8;
        self.histories.get(index).unwrap_or(&self.histories[0])
    }

    fn plan_registration(&mut self) -> Vec<SignedAction> {
        let key_index = self.random.random_range(0..SECRET_KEYS.len());
        let worker = get_key(key_index);
        let (account, role_index) = match self.has_role_changes && self.random.random() {
            true => (self.choose_account(), self.random.random_range(0..2)),
            false => (get_key(key_index % ACCOUNT_COUNT), key_index % 2),
        };
        let role = [Role::Watcher, Role::Executor][role_index];
        let (slot_count, core_count) = (self.random.random_range(0..3), 1);
        let machine_version = self
            .choose_item(&[1, 1, 1, 1, gerdt_vm::MACHINE_VERSION, gerdt_vm::MACHINE_VERSION, 3])
            .unwrap();
        let mut registration = Registration::new(role, slot_count, core_count, machine_version);
        if role == Role::Executor && self.random.random_ratio(1, 4) {
            registration.owners.insert(self.choose_account());
        }
        let excess_ms = self.choose_item(&[i64::MIN, -500, 0, 9000, i64::MAX]).unwrap();
        registration.corrections_ms.insert(self.random.random_range(0..8), excess_ms);
        let registration = Action::RegisterWorker(registration);
        let is_authorized = self.random.random_ratio(7, 8);
        vec![
            (account, account, Action::AuthorizeWorker { worker, is_authorized }),
            (account, worker, registration),
        ]
    }

    fn plan_batch(&mut self) -> Vec<SignedAction> {
        let (owner, program) = (self.choose_account(), hash_program(&self.elf));
        let mut jobs = Vec::from_iter((0..self.random.random_range(1..4)).map(|index| JobSpec {
            expected_steps: self.random.random_range(1..=STEP_LIMIT),
            priority: (index * self.chain.height as usize % 10) as u8,
            limit: Amount::from_units(self.choose_item(&[5, 1000, 90_000]).unwrap()),
            ..create_job_spec(index, program, STEP_LIMIT)
        }));
        let verifier_count = self.random.random_range(0..4);
        let keys = SECRET_KEYS[..ACCOUNT_COUNT].sample(&mut self.random, verifier_count);
        let verifiers = Vec::from_iter(keys.map(SecretKey::get_public_key));
        let spec = BatchSpec {
            machine_version: self
                .choose_item(&[1, 1, 1, 1, 1, 1, gerdt_vm::MACHINE_VERSION, 3])
                .unwrap(),
            ..create_batch_spec(&format!("batch-{}", self.chain.height), &jobs, &verifiers)
        };
        let creation = match self.random.random_ratio(1, 4) {
            true => {
                let rate = self.choose_item(&[1, 500, 1 << 40]).unwrap();
                Action::CreateRatedBatch { spec, rates: [(program, rate)].into() }
            }
            false => Action::CreateBatch(spec),
        };
        jobs.truncate(self.random.random_range(1..6));
        let batch = self.chain.find_row::<ChainStates>(&()).unwrap_or_default().batch_count;
        let authorization = Action::AuthorizeSubmitter { submitter: owner, is_authorized: true };
        let actions =
            [create_upload(&self.elf), creation, Action::AddJobs { batch, first_index: 0, jobs }];
        (verifiers.iter().map(|&verifier| (verifier, verifier, authorization.clone())))
            .chain(actions.map(|action| (owner, owner, action)))
            .collect()
    }

    fn plan_owner_action(&mut self) -> Option<SignedAction> {
        let (batch, record) = self.choose_item(&self.chain.list_rows::<Batches>(&()))?;
        let (index, other) = (self.random.random_range(0..3), self.choose_account());
        let name = format!("name-{}", self.random.random_range(0..20));
        let actions = [
            Action::CancelBatch { batch },
            Action::AllowLateClose { batch },
            Action::AbortJobs { batch, first_index: index, job_count: 1 },
            self.plan_payment_action(record.owner, batch),
            Action::Transfer { recipient: other, amount: Amount(500) },
            Action::NamedTransfer { name, recipient: other, amount: Amount(500) },
            Action::AuthorizeSubmitter { submitter: other, is_authorized: self.random.random() },
            Action::RegisterData(vec![create_pack(self.random.random_range(0..4), 4)]),
        ];
        Some((record.owner, record.owner, self.choose_item(&actions)?))
    }

    fn plan_payment_action(&mut self, owner: AccountId, batch: BatchNumber) -> Action {
        use super::payments::{
            create_bank_replies, create_chunk, create_decision, create_declaration,
            create_run_start,
        };
        let index = self.random.random_range(0..3);
        let change = match self.random.random_range(0..5) {
            0 if index == 0 => create_bank_replies("AC04", 1, 1),
            0 => create_decision(PaymentDecision::Hold, index),
            1 => create_declaration(BatchEvent::RetryOf(self.random.random_range(0..=batch))),
            2 => create_run_start(index + 1, create_chunk(0)),
            _ => LogChange::AddChunk { chunk_index: index, chunk: create_chunk(index) },
        };
        let sequence = self.chain.find_row::<PaymentLogs>(&owner).unwrap_or_default().sequence;
        let previous_sequence = sequence.saturating_sub(self.random.random_bool(0.1).into());
        Action::from(PaymentAction { batch, previous_sequence, change })
    }

    fn plan_claim(&mut self, account: AccountId, job: JobId) -> Action {
        let mut trace = self.chain.create_trace(self.get_history(account, job));
        match self.random.random_range(0..24) {
            0 if self.has_large_results => {
                trace.terminal_state.result_bytes = self.random.random_range(1..40) << 20
            }
            1 => trace.terminal_state.status = Status::StepLimit,
            2 => trace.terminal_state.payout = u64::MAX >> self.random.random_range(0..34),
            3..6 => {
                let trace = TraceReference::Digest(trace.compute_digest());
                return Action::Claim { job, trace, shards: None };
            }
            6..9 => return create_claim(job, &trace),
            _ => {}
        }
        create_shard_claim(job, &trace, 4, self.random.random_range(0..2))
    }

    fn plan_task(&mut self, (worker, job): (WorkerId, JobId), task: &Task) -> Option<SignedAction> {
        let account = self.chain.find_row::<Workers>(&worker).map_or(worker, |row| row.account);
        let (history, arity) = (
            self.get_history(account, job).clone(),
            self.chain.genesis.parameters.dissection_arity,
        );
        let action = match task {
            Task::Execute { .. } if self.random.random_ratio(1, 8) => create_return(&[job, job]),
            Task::Execute { .. } if self.random.random() => {
                Action::ReleaseSlots { jobs: vec![job] }
            }
            Task::Execute { .. } if self.random.random() => {
                let jobs = (0..4).map(|index| JobId { index, ..job });
                create_group(&Vec::from_iter(jobs.map(|job| self.plan_claim(account, job))))
            }
            Task::Execute { .. } => self.plan_claim(account, job),
            Task::Play(pairing) => {
                let opponent = pairing.opponent_worker;
                let mut action =
                    history.play_game(job, task, self.get_history(opponent, job), arity)?;
                let Action::Refute(refutation) = &mut action else { return None };
                let key = SECRET_KEYS.iter().find(|key| key.get_public_key() == opponent)?;
                let content = Move::Assertion(refutation.assertion);
                refutation.signature =
                    SignedMove::sign(&self.chain.chain_id, key, refutation.key, content).signature;
                action
            }
            _ => return None,
        };
        Some((account, worker, action))
    }

    fn plan_storage_action(&mut self) -> Action {
        let group_index = [0, 0, super::data::DATA_GROUP][self.random.random_range(0..3)];
        let (groups, generation) =
            (vec![(group_index, self.random.random())], self.random.random_range(0..4) / 3);
        match self.random.random_range(0..16) {
            0..12 => Action::AcknowledgeShards { generation, groups },
            12..15 => {
                let (valid_bits, invalid_bits) = self.random.random();
                Action::AttestEncodings { group_index, valid_bits, invalid_bits }
            }
            _ => {
                let withdrawal = storage::Withdrawal { generation: 0, groups };
                Action::WithdrawAcknowledgements(withdrawal)
            }
        }
    }

    fn plan_validator_action(&mut self) -> Option<Action> {
        Some(match self.random.random_range(0..9) {
            0..3 => {
                let ((job, target), _) = self.choose_item(&self.chain.list_rows::<Replays>(&()))?;
                let stride = self.chain.genesis.parameters.min_stride_steps;
                let mut statement = self.histories[0].replay_target(job, target, stride)?;
                if let ReplayStatement::Job { terminal_state, .. } = &mut statement
                    && self.has_large_results
                    && self.has_false_attestations
                    && self.random.random_ratio(1, 4)
                {
                    terminal_state.result_bytes = self.random.random_range(1..40) << 20;
                }
                Action::Attest(statement)
            }
            3..=5 => self.plan_storage_action(),
            6 => {
                let (set_index, _) = self.chain.genesis.load_validators(&self.chain.state).unwrap();
                let validators = create_validators(self.random.random_range(4..6));
                Action::ApproveValidators { set_index, validators }
            }
            7 => {
                let index = self.chain.find_row::<ActiveParameters>(&()).map_or(0, |row| row.0);
                let mut parameters = self.chain.genesis.parameters;
                parameters.base_window_blocks += self.random.random_range(0..2) * 5;
                parameters.slot_deposit += Amount::from_units(u64::from(index % 2));
                let program_caps = [(hash_program(&self.elf), Some(400))].into();
                let default_owners = [(get_key(1), index.is_multiple_of(2))].into();
                Action::ApproveRules(
                    RuleChange {
                        protocol_parameters: ProtocolParameters {
                            verifier_bond: Amount::from_units(
                                10_000 + 5000 * u64::from(self.chain.height as u8 % 2),
                            ),
                        },
                        index,
                        parameters,
                        program_caps,
                        default_owners,
                    }
                    .into(),
                )
            }
            _ => {
                let name = format!("issuance-{}", self.chain.height / 50);
                Action::ApproveIssuance(Issuance { name, recipient: get_key(0), amount: Amount(5) })
            }
        })
    }

    fn plan_actions(&mut self) -> Vec<SignedAction> {
        let mut actions = self.plan_registration();
        if self.random.random_ratio(1, 6) {
            actions.extend(self.plan_batch());
        }
        if self.random.random_ratio(1, 3) {
            actions.extend(self.plan_owner_action());
        }
        let tasks = [self.chain.list_rows::<Tasks>(&()), self.chain.list_rows::<GameTasks>(&())];
        for ((worker, job, _), task) in tasks.concat() {
            if self.random.random_ratio(1, 5) {
                actions.extend(self.plan_task((worker, job), &task));
            }
        }
        if let Some((job, _)) = self.choose_item(&self.chain.list_rows::<Jobs>(&())) {
            let account = self.choose_account();
            actions.push((account, account, self.plan_claim(account, job)));
        }
        for _ in 0..2 {
            let Some(action) = self.plan_validator_action() else { continue };
            let keys = (0..5).filter(|_| self.random.random_ratio(1, 3)).map(get_validator);
            actions.extend(keys.map(|key| (key, key, action.clone())));
        }
        actions
    }

    /// Returns extensions, handovers, payments, and false attestations of a single validator.
    pub fn create_additional_transactions(&mut self) -> Vec<Transaction> {
        let mut actions = Vec::new();
        let stride = self.chain.genesis.parameters.min_stride_steps;
        for ((job, target), _) in self.chain.list_rows::<Replays>(&()) {
            if let Some(mut statement) = self.histories[0].replay_target(job, target, stride) {
                match &mut statement {
                    ReplayStatement::Job { terminal_state, .. } => {
                        terminal_state.result_bytes = 3 << 20
                    }
                    ReplayStatement::Segment { end_hash, .. } => *end_hash = Hash([7; 32]),
                }
                actions.push((FAULTY_VALIDATOR, Action::Attest(statement)));
            }
        }
        for (job, record) in self.chain.list_rows::<Jobs>(&()) {
            if let Some(deadline_height) = record.window_deadline_height
                && !record.has_ended()
                && (job.batch % 5 == 0 || self.random.random_ratio(1, 20))
            {
                actions.push((get_key(2), Action::ExtendWindow { job, deadline_height }));
            }
        }
        if let Some(handover) = self.chain.find_row::<Handovers>(&()) {
            let signer = get_validator(self.random.random_range(0..5));
            actions.push((signer, Action::ConfirmHandover { height: handover.height }));
            actions.push((signer, Action::WaiveHandover { digest: handover.digest }));
        }
        if let Some((batch, record)) = self.choose_item(&self.chain.list_rows::<Batches>(&())) {
            actions.push((record.owner, self.plan_payment_action(record.owner, batch)));
        }
        actions
            .into_iter()
            .map(|(key, action)| self.chain.create_transaction(key, key, action))
            .collect()
    }

    /// Submits what ends the remaining jobs: a true claim, the requested replays, and with
    /// `has_aborts` an abort.
    pub fn finish_jobs(&mut self, has_aborts: bool) {
        let (chain, truth) = (&mut self.chain, &self.histories[0]);
        let mut actions = Vec::new();
        for (id, _) in chain.list_rows::<Jobs>(&()).into_iter().filter(|row| !row.1.has_ended()) {
            let abort = Action::AbortJobs { batch: id.batch, first_index: id.index, job_count: 1 };
            actions.extend(has_aborts.then(|| (chain.get_row::<Batches>(&id.batch).owner, abort)));
            actions.push((get_validator(0), create_claim(id, &chain.create_trace(truth))));
        }
        for ((job, target), _) in chain.list_rows::<Replays>(&()) {
            let stride = chain.genesis.parameters.min_stride_steps;
            if let Some(action) = truth.replay_target(job, target, stride).map(Action::Attest) {
                actions.extend((0..5).map(|index| (get_validator(index), action.clone())));
            }
        }
        for (account, action) in actions {
            // Each is valid only in some states of its job.
            let _ = chain.submit_action(account, action);
        }
    }

    /// Returns the next block, which the caller applies to `chain`.
    pub fn create_block(&mut self) -> Block {
        let mut transactions =
            Vec::from_iter(self.plan_actions().into_iter().map(|(account, signer, action)| {
                self.chain.create_transaction(account, signer, action)
            }));
        // With an expiry, the refusal of a claim or attestation enters the state too.
        for transaction in &mut transactions {
            if self.random.random_ratio(1, 3) {
                transaction
                    .body
                    .expiry
                    .get_or_insert(Expiry { height: self.chain.height + 5, salt: 0 });
            }
        }
        if self.has_large_results && self.random.random_ratio(1, 8) {
            let original = self.choose_item(&transactions).unwrap();
            let mut mutation = self.choose_item(&list_mutations(&original));
            // A changed attestation is false, and at most f validators may send those.
            if let Some(Transaction { body, .. }) = &mut mutation
                && matches!(body.action, Action::Attest(_))
                && body.action != original.body.action
                && !self.has_false_attestations
            {
                body.signer = FAULTY_VALIDATOR;
            }
            transactions.extend(mutation);
            transactions.extend(self.old_transactions.choose(&mut self.random).cloned());
            transactions.shuffle(&mut self.random);
        }
        self.old_transactions.extend(transactions.choose(&mut self.random).cloned());
        let drained = [(); 4].map(|()| self.random.random_ratio(5, 6));
        let mut block = self.chain.create_block(self.chain.get_proposer(), drained, transactions);
        if self.chain.height.is_multiple_of(64) {
            block.header.next_validators =
                crate::find_approved_validators(&self.chain.state, self.chain.height - 1).unwrap();
        }
        block
    }
}
