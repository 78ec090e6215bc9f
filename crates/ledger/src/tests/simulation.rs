//! Seeded random runs of whole batches against colluding executors, sybils and f validators.
//!
//! The adversary claims true and false traces, plays on the wrong history, hoards leases, orders
//! each block, holds honest transactions back, groups claims and repeats old ones. `GERDT_SEED` selects the first
//! seed and `GERDT_SEED_COUNT` their number.

use super::support::*;
use super::{Fault, PLANTED_FAULT};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::collections::{BTreeMap, BTreeSet};

const JOB_COUNT: usize = 8;
const SYBIL_COUNT: usize = 24;
/// The histories of a job that sybils know.
const HISTORY_COUNT: usize = 7;
const FAULTY_KEY: WorkerId = get_worker(0);
const HONEST_KEY: WorkerId = get_worker(1);

struct Simulation {
    chain: TestChain,
    random: ChaCha8Rng,
    /// By job: the true history, then the lies.
    histories: Vec<Vec<History>>,
    /// The index of the history that each sybil claimed.
    claimed_indexes: BTreeMap<(AccountId, JobId), usize>,
    /// Honest transactions by conflict key, with the height by which 2f+1 validators have them.
    mempool: BTreeMap<Hash, (Height, Transaction)>,
    old_transactions: Vec<Transaction>,
    /// Signed watermarks that no block has included yet.
    watermarks: Vec<Transaction>,
    is_verifier: bool,
    /// If present, the verifier has no balance and two keys, of which one miscomputes this job.
    faulty_job: Option<JobId>,
    /// Without the other key, the jobs that the faulty one has claimed rightly. No other job is protected.
    only_key_jobs: Option<BTreeSet<JobId>>,
    /// By job, the height at which a slow independent watcher has executed it. It extends the
    /// window until then, and sybils extend windows too (C10).
    execution_heights: Option<Vec<Height>>,
    /// Whether a group has differed from its members (C11).
    has_wrong_group: bool,
    /// Probabilities per block, in percent. With zero, that party is dead.
    claim_percent: u32,
    sybil_move_percent: u32,
    honest_move_percent: u32,
    segment_replay_percent: u32,
}

impl Simulation {
    fn new(seed: u64) -> Self {
        Self::with_options(seed, false)
    }

    fn with_options(seed: u64, has_faulty_key: bool) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut genesis =
            Genesis { validators: create_validators(7), ..create_genesis(SYBIL_COUNT) };
        genesis.parameters.dissection_arity = *[2, 3, 16].choose(&mut random).unwrap();
        genesis.parameters.min_stride_steps = *[1, 7, 16].choose(&mut random).unwrap();
        genesis.parameters.retention_blocks = random.random_range(1..30);
        if has_faulty_key {
            // Disputes outlast it. It covers two reactions of 10 blocks, because the faulty key can be barred
            // just before its claim arrives.
            genesis.parameters.verification_blocks = 25;
        }
        let (mut chain, elf) =
            (TestChain::new(genesis), create_result_program(random.random_range(1..70)));
        let specs: Vec<_> = (0..JOB_COUNT)
            .map(|index| create_job_spec(index, hash_program(&elf), 50 + 8 * index as u64))
            .collect();
        let is_verifier = random.random::<bool>() || has_faulty_key;
        chain.apply_action(SUBMITTER, create_upload(&elf));
        chain.submit_batch(&specs, if is_verifier { &[WATCHER] } else { &[] });
        let histories = specs.iter().map(|spec| {
            let mut histories = vec![History::execute_job(&elf, spec)];
            for salt in 0..HISTORY_COUNT as u64 - 1 {
                let (base, step_count) = (
                    histories.choose(&mut random).unwrap(),
                    random.random_range(0..=spec.step_limit),
                );
                histories.push(base.forge_run(
                    random.random_range(1..=base.get_step_count() + 1),
                    step_count,
                    salt,
                ));
            }
            histories
        });
        let histories = histories.collect();
        let [sybil_move_percent, honest_move_percent, segment_replay_percent] =
            [(); 3].map(|()| *[0, 20, 50, 100].choose(&mut random).unwrap());
        Self {
            claim_percent: *[5, 15, 80].choose(&mut random).unwrap(),
            chain,
            random,
            histories,
            claimed_indexes: BTreeMap::new(),
            mempool: BTreeMap::new(),
            old_transactions: Vec::new(),
            watermarks: Vec::new(),
            is_verifier,
            faulty_job: None,
            only_key_jobs: None,
            execution_heights: None,
            has_wrong_group: false,
            sybil_move_percent,
            honest_move_percent,
            segment_replay_percent,
        }
    }

    /// The programs run slower than any estimate, some for longer than all extensions last.
    fn with_slow_jobs(seed: u64) -> Self {
        let mut simulation = Self::new(seed);
        let heights = (0..JOB_COUNT).map(|_| simulation.random.random_range(0..600));
        simulation.execution_heights = Some(heights.collect());
        simulation
    }

    fn with_faulty_key(seed: u64) -> Self {
        let mut simulation = Self::with_options(seed, true);
        let Self { chain, random, histories, claimed_indexes, .. } = &mut simulation;
        let id = get_job_id(random.random_range(0..JOB_COUNT));
        let histories = &mut histories[id.index as usize];
        let step_count = histories[0].get_step_count();
        histories.push(histories[0].forge_run(random.random_range(1..=step_count), step_count, 99));
        claimed_indexes.insert((FAULTY_KEY, id), HISTORY_COUNT);
        chain.add_watcher(WATCHER, FAULTY_KEY);
        chain.add_watcher(WATCHER, HONEST_KEY);
        chain.empty_account(WATCHER);
        simulation.faulty_job = Some(id);
        simulation
    }

    /// The honest key stops before its first claim.
    fn with_only_faulty_key(seed: u64) -> Self {
        let mut simulation = Self::with_faulty_key(seed);
        let drain = create_registration(Role::Watcher, 0, 0);
        simulation.chain.submit_worker_action(WATCHER, HONEST_KEY, drain).unwrap();
        Self { only_key_jobs: Some(BTreeSet::new()), ..simulation }
    }

    fn record_only_key_jobs(&mut self) {
        let claims = self.chain.list_rows::<Claims>(&()).into_iter();
        let claims = claims.filter(|((id, _), claim)| {
            claim.worker == FAULTY_KEY && claim.trace_digest == self.get_true_digest(*id)
        });
        let ids = Vec::from_iter(claims.map(|((id, _), _)| id));
        self.only_key_jobs.iter_mut().for_each(|jobs| jobs.extend(&ids));
    }

    /// Returns the key with which the watcher claims the job `id`, and the history that it computes.
    fn get_watcher_run(&self, id: JobId) -> (WorkerId, &History) {
        let key = match self.faulty_job {
            None => WATCHER,
            Some(_) if self.only_key_jobs.is_some() => FAULTY_KEY,
            Some(_) if self.chain.is_barred(WATCHER, FAULTY_KEY) => HONEST_KEY,
            // The result of a settled job is leased again (R8).
            Some(_) if self.chain.get_row::<Jobs>(&id).has_ended() => HONEST_KEY,
            Some(faulty_id) if id == faulty_id || !id.index.is_multiple_of(4) => FAULTY_KEY,
            Some(_) => HONEST_KEY,
        };
        let index = self.claimed_indexes.get(&(key, id)).copied().unwrap_or(0);
        (key, &self.histories[id.index as usize][index])
    }

    fn create_transaction(&mut self, key: PublicKey, action: Action) -> Transaction {
        let account = if [FAULTY_KEY, HONEST_KEY].contains(&key) { WATCHER } else { key };
        self.chain.create_transaction(account, key, action)
    }

    fn get_true_digest(&self, id: JobId) -> Hash {
        self.chain.create_trace(&self.histories[id.index as usize][0]).compute_digest()
    }

    fn plan_honest_actions(&mut self) -> Vec<(AccountId, Action)> {
        let mut actions = Vec::new();
        if self.chain.find_row::<Workers>(&HONEST_KEY).is_some_and(|worker| worker.is_suspended) {
            actions.push((HONEST_KEY, create_registration(Role::Watcher, 1, 1)));
        }
        for (id, job) in self.chain.list_rows::<Jobs>(&()) {
            let (truth, true_digest) =
                (&self.histories[id.index as usize][0], self.get_true_digest(id));
            let claim = create_shard_claim(id, &self.chain.create_trace(truth), 7, 0);
            let mut claims = self.chain.list_rows::<Claims>(&id).into_iter();
            let is_executing = (self.execution_heights.as_ref())
                .is_some_and(|heights| self.chain.height < heights[id.index as usize]);
            if is_executing {
                let deadline_height = job.window_deadline_height.unwrap();
                if deadline_height < self.chain.height + 10 {
                    actions.push((WATCHER, Action::ExtendWindow { job: id, deadline_height }));
                }
            } else if self.is_verifier
                || claims.any(|(_, claim)| {
                    claim.eliminated_by.is_none() && claim.trace_digest != true_digest
                })
            {
                let (key, history) = self.get_watcher_run(id);
                actions
                    .push((key, create_shard_claim(id, &self.chain.create_trace(history), 7, 0)));
            }
            // Some honest party must notice the fault.
            if job.lease.is_some_and(|lease| lease.account == EXECUTOR)
                || self.faulty_job == Some(id)
            {
                actions.push((EXECUTOR, claim));
            }
            for ((_, target), replay) in self.chain.list_rows::<Replays>(&id) {
                let probability =
                    if target == ReplayTarget::Job { 30 } else { self.segment_replay_percent };
                for index in
                    replay.get_replay_committee(&self.chain.genesis.validators, self.chain.height)
                {
                    // Validators 0 and 1 attest a lie. The others take a fabricated state's
                    // successor from the first history that contains it.
                    let stride = self.chain.genesis.parameters.min_stride_steps;
                    let histories = &self.histories[id.index as usize][usize::from(index < 2)..];
                    let statement = histories
                        .iter()
                        .find_map(|history| history.replay_target(id, target, stride));
                    let statement =
                        statement.filter(|_| self.random.random_ratio(probability, 100));
                    actions.extend(
                        statement.map(|statement| {
                            (get_validator(index.into()), Action::Attest(statement))
                        }),
                    );
                }
            }
        }
        actions
    }

    fn plan_moves(&mut self) -> Vec<(AccountId, Action)> {
        let arity = self.chain.genesis.parameters.dissection_arity;
        let tasks = self.chain.list_rows::<GameTasks>(&()).into_iter();
        let moves = tasks.filter_map(|((account, id, _), task)| {
            let Task::Play(pairing) = task else { return None };
            let histories = &self.histories[id.index as usize];
            // A game ends only if both of its players move.
            let [own, opponent] = [account, pairing.opponent_worker].map(|player| {
                let (history, probability) = match self.claimed_indexes.get(&(player, id)) {
                    None => (&histories[0], self.honest_move_percent),
                    Some(_) if self.random.random() => {
                        (histories.choose(&mut self.random)?, self.sybil_move_percent)
                    }
                    Some(&index) => (&histories[index], self.sybil_move_percent),
                };
                self.random.random_ratio(probability, 100).then_some(history)
            });
            Some((account, own?.play_game(id, &task, opponent?, arity)?))
        });
        moves.collect()
    }

    fn plan_sybil_claims(&mut self) -> Vec<(AccountId, Action)> {
        let claims = self.chain.list_rows::<Jobs>(&()).into_iter().filter_map(|(id, job)| {
            let holder = job
                .lease
                .map(|lease| lease.account)
                .filter(|&account| account != EXECUTOR && job.claim_count == 0);
            let account = holder.unwrap_or(get_sybil(self.random.random_range(0..SYBIL_COUNT)));
            let histories = &self.histories[id.index as usize];
            let random_index = if self.random.random_ratio(1, 3) {
                0
            } else {
                self.random.random_range(0..HISTORY_COUNT)
            };
            let history =
                &histories[*self.claimed_indexes.entry((account, id)).or_insert(random_index)];
            self.random
                .random_ratio(self.claim_percent, 100)
                .then(|| (account, create_claim(id, &self.chain.create_trace(history))))
        });
        let mut actions: Vec<_> = claims.collect();
        if self.execution_heights.is_some() && self.random.random_ratio(1, 4) {
            let job = get_job_id(self.random.random_range(0..JOB_COUNT));
            let deadline_height = self.chain.get_row::<Jobs>(&job).window_deadline_height.unwrap();
            actions.push((get_sybil(0), Action::ExtendWindow { job, deadline_height }));
        }
        actions
    }

    /// Validators 0 and 1 vouch for everything. Each honest transaction has their receipts, and
    /// those of only three of the five others.
    fn sign_watermarks(&mut self) {
        let mut end_heights = [[self.chain.height; 4]; 7];
        for (key, (height, transaction)) in &self.mempool {
            if *height <= self.chain.height
                && let Ok(classification) = self.chain.check_transaction(transaction)
            {
                for offset in 0..3 {
                    let heights = &mut end_heights[2 + (usize::from(key.0[0]) + offset) % 5];
                    let end_height = &mut heights[classification.lane as usize];
                    *end_height = (*end_height).min(height - 1);
                }
            }
        }
        let signers = end_heights.into_iter().enumerate();
        self.watermarks
            .extend(signers.map(|(index, heights)| self.chain.create_watermark(index, heights)));
    }

    /// In every other block, each key's groupable claims become one group. It also gets the key's other
    /// claims, which stay in the block, and claims of the settled jobs.
    fn group_claims(&mut self, transactions: &mut Vec<Transaction>) {
        if self.chain.height.is_multiple_of(2) {
            return;
        }
        let mut claims = BTreeMap::<_, Vec<Action>>::new();
        transactions.retain(|transaction @ Transaction { body, .. }| {
            if matches!(body.action, Action::Claim { .. }) {
                claims.entry(body.signer).or_default().push(body.action.clone());
            }
            !self.chain.is_groupable(transaction)
        });
        for (key, mut claims) in claims {
            for (id, _) in
                self.chain.list_rows::<Jobs>(&()).into_iter().filter(|row| row.1.has_ended())
            {
                let trace = TraceReference::Digest(self.get_true_digest(id));
                claims.push(Action::Claim { job: id, trace, shards: None });
            }
            let group = self.create_transaction(key, create_group(&claims));
            self.has_wrong_group |= claims.len() > 1 && !self.chain.is_group_equivalent(&group);
            transactions.push(group);
        }
    }

    fn run_block(&mut self) {
        for (account, action) in self.plan_honest_actions() {
            let transaction = self.create_transaction(account, action);
            if let Ok(classification) = self.chain.check_transaction(&transaction) {
                // A watcher may take all of `base_window_blocks` = 10 to react (C6).
                let height = self.chain.height + self.random.random_range(0..=10);
                self.mempool.entry(classification.conflict_key).or_insert((height, transaction));
            }
        }
        self.sign_watermarks();
        let registrant = *[WATCHER, EXECUTOR, get_sybil(0), get_sybil(1), get_sybil(2)]
            .choose(&mut self.random)
            .unwrap();
        let role = if registrant == WATCHER { Role::Watcher } else { Role::Executor };
        // The faulty key comes and goes, but its bond must stay for its claims (W4).
        let registrant = if registrant == WATCHER && self.faulty_job.is_some() {
            FAULTY_KEY
        } else {
            registrant
        };
        let registration =
            (registrant, create_registration(role, self.random.random_range(0..3), 1));
        let actions =
            [self.plan_sybil_claims(), self.plan_moves(), vec![registration]].concat().into_iter();
        let mut transactions: Vec<_> =
            actions.map(|(key, action)| self.create_transaction(key, action)).collect();
        self.old_transactions.extend(transactions.clone());
        transactions.retain(|_| self.random.random_ratio(4, 5));
        transactions.extend(self.old_transactions.sample(&mut self.random, 3).cloned());

        // An honest proposer includes the honest transactions of each lane that has capacity.
        let proposer = self.random.random_range(0..7);
        let drained = [(); 4].map(|()| proposer < 2 || self.random.random_ratio(2, 3));
        let has_capacity = |transaction: &&Transaction| {
            proposer >= 2
                && self
                    .chain
                    .check_transaction(transaction)
                    .is_ok_and(|classification| drained[classification.lane as usize])
        };
        let received = self.mempool.values().filter(|(height, _)| *height <= self.chain.height);
        transactions
            .extend(received.map(|(_, transaction)| transaction).filter(has_capacity).cloned());
        transactions.extend(self.watermarks.extract_if(.., |_| self.random.random_ratio(2, 3)));
        self.group_claims(&mut transactions);
        transactions.shuffle(&mut self.random);
        self.chain.end_block_with(transactions);
        self.mempool.retain(|_, (_, transaction)| {
            !self.chain.check_transaction(transaction).is_err_and(|refusal| refusal.is_permanent())
        });
    }

    /// Runs until every job is settled and pruned. Returns the first violated property.
    fn find_violation(mut self) -> Option<&'static str> {
        // A claim that the faulty key signs while it has no bond posts its own.
        let mut own_bond = Amount::ZERO;
        for _ in 0..5000 {
            self.run_block();
            if self.has_wrong_group {
                return Some("C11");
            }
            for (_, claim) in
                self.faulty_job.iter().flat_map(|id| self.chain.list_rows::<Claims>(id))
            {
                if claim.worker == FAULTY_KEY {
                    own_bond = claim.bond;
                }
            }
            self.chain.assert_reconciles(SUBMITTER);
            let max_loss = match self.chain.is_barred(WATCHER, FAULTY_KEY) {
                true => self.chain.genesis.compute_protocol_parameters().verifier_bond + own_bond,
                false => Amount::ZERO,
            };
            if self.chain.get_account(EXECUTOR).slashed > Amount::ZERO
                || self.chain.get_account(WATCHER).slashed > max_loss
            {
                return Some("P3");
            }
            if self.chain.has_early_deadline() && !Fault::DeadlineIgnoresVerifiers.is_planted() {
                return Some("W3");
            }
            if self.only_key_jobs.is_some() {
                self.record_only_key_jobs();
            }
            for (id, job) in self.chain.list_rows::<Jobs>(&()) {
                match job.settlement {
                    // A key that is faulty once never spends its bond (W5).
                    None if job.has_ended() => return Some("W5"),
                    _ if self.only_key_jobs.as_ref().is_some_and(|ids| !ids.contains(&id)) => {}
                    Some(settlement) if settlement.trace_digest != self.get_true_digest(id) => {
                        return Some("P5");
                    }
                    // The ledger refuses the faulty key's lie if a certificate already refutes it.
                    Some(settlement)
                        if self.only_key_jobs.is_none()
                            && self.faulty_job.is_some_and(|faulty_id| {
                                id != faulty_id || self.chain.is_barred(WATCHER, FAULTY_KEY)
                            })
                            && !settlement.is_verified =>
                    {
                        return Some("P10");
                    }
                    None if self.is_overdue(id, &job) => return Some("P2"),
                    _ => {}
                }
            }
            // Without a watcher, the run for a missing result keeps its job's state (R8).
            let has_ended = self.only_key_jobs.is_some()
                && self.chain.get_row::<Batches>(&0).settled_count as usize == JOB_COUNT;
            if has_ended || self.chain.list_rows::<crate::schema::JobStates>(&()).is_empty() {
                return None;
            }
        }
        Some("termination")
    }

    /// Returns whether a challenged job with an honest claim still lacks its whole replay after
    /// W + 2(G + R) and its extensions.
    fn is_overdue(&self, id: JobId, job: &Job) -> bool {
        if job.first_challenge_height.is_none() {
            return false;
        }
        let terms = self.chain.genesis.compute_job_terms(&self.chain.get_row::<JobSpecs>(&id));
        let mut claims = self.chain.list_rows::<Claims>(&id).into_iter().map(|(_, claim)| claim);
        let claim = claims.find(|claim| {
            let is_final_key = self.faulty_job.is_none() || claim.worker == HONEST_KEY;
            (claim.account == WATCHER && is_final_key)
                || (claim.account == EXECUTOR && !self.is_verifier)
        });
        let state = self.chain.get_job_state(id);
        let extension_blocks =
            u64::from(job.extension_count) * 2 * state.admission.base_window_blocks;
        let bound =
            terms.window_blocks + 2 * (terms.game_blocks + terms.replay_blocks) + extension_blocks;
        claim.is_some_and(|claim| self.chain.height > claim.height + bound)
            && self.chain.find_row::<Replays>(&(id, ReplayTarget::Job)).is_none()
    }
}

#[test]
fn random_adversary_violates_no_property() {
    let first_seed = read_setting("GERDT_SEED", 0);
    for seed in first_seed..first_seed + read_setting("GERDT_SEED_COUNT", 100) {
        println!(
            "to replay: GERDT_SEED={seed} GERDT_SEED_COUNT=1 cargo test -p gerdt-ledger random_adversary_violates"
        );
        assert_eq!(Simulation::new(seed).find_violation(), None);
    }
}

#[test]
fn random_adversary_with_slow_jobs_violates_no_property() {
    let first_seed = read_setting("GERDT_SEED", 0);
    for seed in first_seed..first_seed + read_setting("GERDT_SEED_COUNT", 30) {
        assert_eq!(Simulation::with_slow_jobs(seed).find_violation(), None, "GERDT_SEED={seed}");
    }
}

#[test]
fn random_adversary_with_slow_jobs_finds_a_window_that_closes_after_its_last_extension() {
    PLANTED_FAULT.set(Some(Fault::LastExtensionCloses));
    assert!((0..1000).any(|seed| Simulation::with_slow_jobs(seed).find_violation() == Some("P5")));
}

#[test]
fn random_adversary_finds_each_planted_fault() {
    for (fault, expected) in [
        (Fault::TimeoutEliminates, "P3"),
        (Fault::WindowNeverReopens, "P5"),
        (Fault::StepEliminatesTrace, "P3"),
        (Fault::MinorityExpiresDeadlines, "P5"),
        (Fault::GroupsTakeChallenges, "C11"),
        (Fault::GroupEndsAtRefusal, "C11"),
    ] {
        PLANTED_FAULT.set(Some(fault));
        let seed = (0..1000).find(|&seed| Simulation::new(seed).find_violation() == Some(expected));
        println!(
            "{fault:?} violates {expected} with seed {}",
            seed.expect("no seed finds the fault")
        );
    }
}

#[test]
fn random_adversary_violates_no_property_beside_a_key_that_is_faulty_once() {
    let first_seed = read_setting("GERDT_SEED", 0);
    for seed in first_seed..first_seed + read_setting("GERDT_SEED_COUNT", 100) {
        assert_eq!(Simulation::with_faulty_key(seed).find_violation(), None, "GERDT_SEED={seed}");
    }
}

#[test]
fn random_adversary_finds_each_planted_fault_of_the_verifier_bond() {
    for (fault, expected) in [
        (Fault::VerifierBondsEachClaim, "P10"),
        (Fault::VerificationDeadlineStays, "W3"),
        (Fault::DeadlineIgnoresVerifiers, "P5"),
        (Fault::BarredClaimsStand, "invariant"),
        (Fault::BondReturnsEarly, "invariant"),
    ] {
        PLANTED_FAULT.set(Some(fault));
        let find_violation = |seed| {
            std::panic::catch_unwind(|| Simulation::with_faulty_key(seed).find_violation())
                .unwrap_or(Some("invariant"))
        };
        assert!((0..1000).any(|seed| find_violation(seed) == Some(expected)), "{fault:?}");
    }
}

#[test]
fn random_adversary_finalizes_no_lie_that_a_verifiers_only_key_has_challenged() {
    let first_seed = read_setting("GERDT_SEED", 0);
    for seed in first_seed..first_seed + read_setting("GERDT_SEED_COUNT", 100) {
        let violation = Simulation::with_only_faulty_key(seed).find_violation();
        assert_eq!(violation, None, "GERDT_SEED={seed}");
    }
}

#[test]
fn random_adversary_finds_a_lie_that_outlasts_its_void_challenge() {
    PLANTED_FAULT.set(Some(Fault::VoidChallengesAreIgnored));
    assert!(
        (0..1000).any(|seed| Simulation::with_only_faulty_key(seed).find_violation() == Some("P5"))
    );
}
