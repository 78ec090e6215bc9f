//! Seeded random runs in which only the verifier stores results, and it is unreliable at first (R8).
//!
//! Executors lie, withhold and encode badly, and sybils force replays of whole jobs. Until
//! [`HEALING_HEIGHT`] the verifier's watchers pause, die and lack funds, and the validator set
//! changes. The watchers also encode badly, and validators lose their disks one at a time (R13).
//! f validators give false verdicts (R12), and old acknowledgements are sent again. Watchers act only on their tasks. `GERDT_SEED` selects the first seed and
//! `GERDT_SEED_COUNT` their number.

use super::support::*;
use gerdt_types::storage::{EncodingNumber, Withdrawal};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::collections::BTreeSet;

const JOB_COUNT: usize = 4;
const HEALING_HEIGHT: Height = 400;
const END_HEIGHT: Height = 2000;
/// The first byte of the root of a right encoding, of a bad one, and of a bad one that is withheld.
const GOOD_ROOT: u8 = 0;
const BAD_ROOT: u8 = 1;
const WITHHELD_ROOT: u8 = 2;
/// That of a watcher's bad encoding. An executor that had the same one would be colluding.
const BAD_WATCHER_ROOT: u8 = 3;

/// A bug that the simulation must find.
#[derive(Clone, Copy, PartialEq)]
enum PlantedFault {
    /// The watcher ignores the runs that start after finality (R8).
    SkipsSettledJobs,
    /// A wiped validator counts as recovered without a withdrawal (R13).
    SkipsWithdrawals,
    /// One more than f validators give false verdicts (R12).
    ExtraFalseVerdict,
}

#[derive(Debug, PartialEq)]
enum Violation {
    UnstoredResult,
    TooFewShards,
    StoredBadEncoding,
}

struct Simulation {
    chain: TestChain,
    random: ChaCha8Rng,
    /// The history of every job.
    truth: History,
    planted_fault: Option<PlantedFault>,
    /// The shards on the validators' disks, each with the number of holders that has assigned it (R6).
    held_shards: BTreeSet<(EncodingNumber, usize, PublicKey)>,
    /// The validator that has lost its disk and not yet recovered, and its generation at that time.
    wiped_validator: Option<(PublicKey, u64)>,
    sent_acknowledgements: Vec<(PublicKey, Action)>,
    /// The only live watcher. Those with a lower index are dead.
    watcher_index: usize,
    is_watcher_paused: bool,

    transactions: Vec<Transaction>,
}

impl Simulation {
    fn new(seed: u64) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);

        let mut genesis = create_genesis(8);
        genesis.parameters.base_lease_blocks = 5;
        genesis.parameters.verification_blocks = *[30, 200].choose(&mut random).unwrap();
        genesis.parameters.retention_blocks = *[5, 300].choose(&mut random).unwrap();
        let (mut chain, elf) = (TestChain::new(genesis), create_result_program(100));
        let create_spec = |index| create_job_spec(index, hash_program(&elf), 1000);
        let specs = Vec::from_iter((0..JOB_COUNT).map(create_spec));
        chain.apply_action(SUBMITTER, create_upload(&elf));
        chain.submit_batch(&specs, &[WATCHER]);
        Self {
            chain,
            truth: History::execute_job(&elf, &specs[0]),
            planted_fault: None,
            held_shards: BTreeSet::new(),
            wiped_validator: None,
            sent_acknowledgements: Vec::new(),
            watcher_index: 0,
            is_watcher_paused: random.random(),

            random,
            transactions: Vec::new(),
        }
    }

    fn send_action(&mut self, account: AccountId, signer: PublicKey, action: Action) {
        self.transactions.push(self.chain.create_transaction(account, signer, action));
    }

    fn count_validators(&self) -> usize {
        self.chain.genesis.validators.0.len()
    }

    fn send_validator_actions(&mut self, action: Action) {
        for key in (0..self.count_validators()).map(get_validator) {
            if self.random.random_ratio(1, 3) {
                self.send_action(key, key, action.clone());
            }
        }
    }

    fn inject_fault(&mut self) {
        match self.random.random_range(0..200) {
            0..3 => self.is_watcher_paused ^= true,
            3..9 => self.watcher_index += 1,
            9..11 => {
                let amount = Amount(self.chain.get_account(WATCHER).balance.0.saturating_sub(5000));
                self.send_action(
                    WATCHER,
                    WATCHER,
                    Action::Transfer { recipient: SUBMITTER, amount },
                );
            }
            11..13 => {
                let validators = create_validators(self.random.random_range(4..=10));
                std::sync::Arc::make_mut(&mut self.chain.genesis).validators = validators;
            }
            13..50 if self.wiped_validator.is_none() => {
                let validator_count = self.count_validators();
                let key = get_validator(self.random.random_range(0..validator_count));
                self.held_shards.retain(|(.., holder)| *holder != key);
                if self.planted_fault != Some(PlantedFault::SkipsWithdrawals) {
                    self.wiped_validator = Some((key, self.get_generation(key)));
                }
            }
            _ => {}
        }
    }

    /// It follows [`Self::count_validators`] at the end of a block.
    fn count_holders(&self) -> usize {
        self.chain.find_row::<ShardHolders>(&()).unwrap_or_default().len()
    }

    fn get_generation(&self, key: PublicKey) -> u64 {
        self.chain.find_row::<HolderGenerations>(&key).unwrap_or(0)
    }

    fn run_adversary(&mut self) {
        let sybil = get_sybil(self.random.random_range(0..8));
        self.send_action(sybil, sybil, create_registration(Role::Executor, 1, 1));
        for (id, job) in self.chain.list_rows::<Jobs>(&()) {
            let holder = job.lease.filter(|_| job.status == JobStatus::Leased);
            if job.settlement.is_some() || (holder.is_none() && self.random.random_ratio(29, 30)) {
                continue;
            }
            let trace = match self.random.random_range(0..4) {
                salt @ 0..2 => self.chain.create_trace(&self.truth.forge_run(10, 100, salt)),
                _ => self.chain.create_trace(&self.truth),
            };
            let root_byte = self.random.random_range(GOOD_ROOT..=WITHHELD_ROOT);
            let shard_count = *[0, 4, 4, 4].choose(&mut self.random).unwrap();
            let account = holder.map_or(sybil, |lease| lease.account);
            self.send_action(
                account,
                account,
                create_shard_claim(id, &trace, shard_count, root_byte),
            );
        }
    }

    fn run_watcher(&mut self) {
        let worker = get_worker(self.watcher_index);
        if self.chain.find_row::<Workers>(&worker).is_none_or(|worker| worker.is_suspended) {
            let amount = self.chain.genesis.compute_protocol_parameters().verifier_bond;
            // Only a new key needs funds (W1).
            if self.chain.find_row::<VerifierBonds>(&(WATCHER, worker)).is_none()
                && self.chain.get_account(WATCHER).balance <= amount
            {
                self.send_action(
                    SUBMITTER,
                    SUBMITTER,
                    Action::Transfer { recipient: WATCHER, amount },
                );
            }
            let authorization = Action::AuthorizeWorker { worker, is_authorized: true };
            self.send_action(WATCHER, WATCHER, authorization);
            self.send_action(WATCHER, worker, create_registration(Role::Watcher, 2, 1));
        }
        for ((_, id, _), task) in self.chain.list_rows::<Tasks>(&worker) {
            let is_settled = self.chain.get_row::<Jobs>(&id).settlement.is_some();
            match task {
                Task::Execute { .. }
                    if is_settled && self.planted_fault == Some(PlantedFault::SkipsSettledJobs) => {
                }
                Task::Execute { is_claimable: true, .. } if self.random.random() => {
                    let trace = self.chain.create_trace(&self.truth);
                    let shard_count = self.count_validators() as u16;
                    let is_faulty =
                        self.chain.height < HEALING_HEIGHT && self.random.random_ratio(1, 4);
                    let root_byte = if is_faulty { BAD_WATCHER_ROOT } else { GOOD_ROOT };
                    let claim = create_shard_claim(id, &trace, shard_count, root_byte);
                    self.send_action(WATCHER, worker, claim);
                }
                Task::Store { number } => self.upload_result(number),
                _ => {}
            }
        }
    }

    fn upload_result(&mut self, number: u64) {
        for key in (0..self.count_holders()).map(get_validator) {
            if self.random.random_ratio(1, 3) {
                let (generation, groups) = (self.get_generation(key), vec![(0, 1 << number)]);
                self.held_shards.insert((number, self.count_holders(), key));
                self.sent_acknowledgements
                    .push((key, Action::AcknowledgeShards { generation, groups }));
            }
        }
    }

    fn send_verdicts(&mut self) {
        let mut valid_bits = 0;
        for (number, encoding) in self.chain.list_rows::<Encodings>(&()) {
            valid_bits |= u64::from(encoding.shards.root.0[0] == GOOD_ROOT) << number;
        }
        let lying_count = self.chain.genesis.validators.get_max_faulty_count()
            + usize::from(self.planted_fault == Some(PlantedFault::ExtraFalseVerdict));
        for index in 0..self.count_validators() {
            if index < lying_count || self.random.random_ratio(1, 3) {
                let valid_bits = if index < lying_count { !valid_bits } else { valid_bits };
                let action = Action::AttestEncodings {
                    group_index: 0,
                    valid_bits,
                    invalid_bits: !valid_bits,
                };
                self.send_action(get_validator(index), get_validator(index), action);
            }
        }
    }

    fn run_validators(&mut self) {
        self.send_verdicts();
        self.wiped_validator = self
            .wiped_validator
            .filter(|&(key, generation)| self.get_generation(key) == generation);
        if let Some((key, generation)) = self.wiped_validator.filter(|_| self.random.random()) {
            let withdrawal = Withdrawal { generation, groups: vec![(0, u64::MAX)] };
            self.send_action(key, key, Action::WithdrawAcknowledgements(withdrawal));
        }
        let recent_actions = self.sent_acknowledgements.iter().rev().take(8).cloned();
        for (key, action) in Vec::from_iter(recent_actions) {
            self.send_action(key, key, action);
        }
        for ((id, target), _) in self.chain.list_rows::<Replays>(&()) {
            if target == ReplayTarget::Job {
                let stride = self.chain.genesis.parameters.min_stride_steps;
                let statement = self.truth.replay_target(id, target, stride).unwrap();
                self.send_validator_actions(Action::Attest(statement));
            }
        }
        for (number, encoding) in self.chain.list_rows::<Encodings>(&()) {
            if encoding.dispersed_height.is_none() && encoding.shards.root.0[0] == BAD_ROOT {
                self.upload_result(number);
            }
        }
    }

    fn run_block(&mut self) {
        match self.chain.height < HEALING_HEIGHT {
            true => self.inject_fault(),
            false => self.is_watcher_paused = false,
        }
        self.run_adversary();
        self.run_validators();
        if !self.is_watcher_paused {
            self.run_watcher();
        }
        self.transactions.shuffle(&mut self.random);
        let transactions = std::mem::take(&mut self.transactions);
        self.chain.end_block(self.chain.get_proposer(), ALL_DRAINED, transactions);
    }

    /// Checks the encodings after a block. Only the wiped validator may lack an acknowledged shard.
    fn check_encodings(&self, old_count: usize) -> Result<(), Violation> {
        let quorum_count =
            create_validators(old_count.clamp(1, self.count_validators())).get_quorum_count();
        for (number, encoding) in self.chain.list_rows::<Encodings>(&()) {
            let shards = self.held_shards.iter();
            let holder_count = shards.filter(|row| (row.0, row.1) == (number, old_count)).count();
            if encoding.dispersed_height == Some(self.chain.height - 1)
                && holder_count + usize::from(self.wiped_validator.is_some()) < quorum_count
            {
                return Err(Violation::TooFewShards);
            } else if encoding.is_stored() && encoding.shards.root.0[0] != GOOD_ROOT {
                return Err(Violation::StoredBadEncoding);
            }
        }
        Ok(())
    }

    /// Runs until every job has a stored encoding. A lie that became final while the verifier was
    /// absent is exempt, because nobody can compute its result.
    fn store_every_result(mut self) -> Result<(), Violation> {
        let true_digest = self.chain.create_trace(&self.truth).compute_digest();
        for _ in 0..END_HEIGHT {
            let old_count = self.count_holders();
            self.run_block();
            self.check_encodings(old_count)?;
            let encodings = self.chain.list_rows::<Encodings>(&()).into_iter();
            let stored_ids = BTreeSet::from_iter(
                encodings.filter(|row| row.1.is_stored()).filter_map(|row| row.1.get_job()),
            );
            if self.chain.list_rows::<Jobs>(&()).into_iter().all(|(id, job)| {
                job.settlement.is_some_and(|settlement| {
                    stored_ids.contains(&id) || settlement.trace_digest != true_digest
                })
            }) {
                return Ok(());
            }
        }
        Err(Violation::UnstoredResult)
    }
}

#[test]
fn a_verifier_that_recovers_stores_every_result() {
    let first_seed = read_setting("GERDT_SEED", 0);
    for seed in first_seed..first_seed + read_setting("GERDT_SEED_COUNT", 100) {
        println!(
            "to replay: GERDT_SEED={seed} GERDT_SEED_COUNT=1 cargo test -p gerdt-ledger a_verifier_that_recovers"
        );
        assert_eq!(Simulation::new(seed).store_every_result(), Ok(()));
    }
}

#[test]
fn the_simulation_finds_each_planted_fault() {
    for (fault, expected) in [
        (PlantedFault::SkipsSettledJobs, Violation::UnstoredResult),
        (PlantedFault::SkipsWithdrawals, Violation::TooFewShards),
        (PlantedFault::ExtraFalseVerdict, Violation::StoredBadEncoding),
    ] {
        let create_simulation =
            |seed| Simulation { planted_fault: Some(fault), ..Simulation::new(seed) };
        let mut outcomes = (0..100).map(|seed| create_simulation(seed).store_every_result());
        assert!(outcomes.any(|outcome| outcome.err().as_ref() == Some(&expected)), "{expected:?}");
    }
}
