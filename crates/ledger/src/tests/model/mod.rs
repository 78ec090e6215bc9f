//! Exhaustive search of the real ledger on one tiny job, for P1-P3, P5, P10, C11, W1-W5 and the money supply.
//!
//! The job runs 5 steps in 3 segments, with k = 2. One account is honest, but the adversary decides
//! whether and when each of its transactions lands, which covers crashes, eviction and held moves.
//! The adversary also owns the other accounts and one of four validators, decides when each watermark
//! lands, and can fill any lane. Honest validators follow T3 and attest only true statements.
//!
//! `GERDT_MODEL_SYBIL_COUNT` and `GERDT_MODEL_LIE_COUNT` (up to 5) enlarge the search.

mod exclusions;
mod faulty_watcher;
mod state;
mod transitions;

use super::Fault;
use super::support::*;
use faulty_watcher::{FAULTY_KEY, HONEST_KEY};
use state::ModelState;
use stateright::{Checker, Expectation, HasDiscoveries, Model, Property};
use std::fmt::Debug;
use transitions::ModelAction;

/// The role of the honest account.
#[derive(Clone, Copy, Debug, PartialEq)]
enum HonestRole {
    LeaseHolder,
    Verifier,
    /// Claims only when a wrong trace stands.
    Watcher,
    /// Never finishes its execution, and extends the window instead (C10).
    SlowWatcher,
    /// A verifier without a balance. One of its two keys is honest, and the other is faulty once.
    VerifierWithFaultyKey,
    /// The same, but it has only the faulty key, and may have had false claims on other jobs.
    VerifierWithOnlyFaultyKey,
    /// A verifier whose enrolment key the adversary has stolen.
    VerifierWithEnrolledKey,
    /// Like [`Self::Watcher`], but the adversary's second account is the job's verifier.
    WatcherBesideHostileVerifier,
}

const ENROLLED_KEY: WorkerId = get_worker(3);

struct LedgerModel {
    initial_chain: TestChain,
    role: HonestRole,
    fault: Option<Fault>,
    honest_account: AccountId,
    /// The key that signs the honest claim.
    honest_key: WorkerId,
    /// The refutation that convicts [`FAULTY_KEY`] on another job.
    conviction: Option<Action>,
    /// In the order in which they claim. They are interchangeable, so one order suffices.
    sybils: Vec<AccountId>,
    /// The true history, then the lies.
    histories: Vec<History>,
    true_digest: Hash,
    /// Whether the job may become one of the last of a large batch at any time (D8).
    has_batch_end: bool,
}

impl LedgerModel {
    fn new(role: HonestRole, fault: Option<Fault>, sybil_count: usize, lie_count: usize) -> Self {
        let mut genesis = create_genesis(sybil_count);
        genesis.parameters = Parameters {
            min_stride_steps: 2,
            dissection_arity: 2,
            base_lease_blocks: 0,
            // The honest claim takes one block to reach the validators.
            base_window_blocks: 1,
            base_game_blocks: 1,
            base_replay_blocks: 1,
            base_widening_blocks: 0,
            verification_blocks: 2,
            // The other jobs of a faulty key are slow, and their replay shares must fit its bond.
            steps_per_minor_unit: 1 << 20,
            ..genesis.parameters
        };
        let elf = create_program(5);
        let spec = JobSpec { expected_steps: 5, ..create_job_spec(0, hash_program(&elf), 8) };
        let fabricated = History::execute_job(&create_program(6), &spec);
        let has_faulty_key = matches!(
            role,
            HonestRole::VerifierWithFaultyKey | HonestRole::VerifierWithOnlyFaultyKey
        );
        let has_enrolled_key = role == HonestRole::VerifierWithEnrolledKey;
        let verifiers = if role == HonestRole::Verifier || has_faulty_key || has_enrolled_key {
            &[WATCHER][..]
        } else if role == HonestRole::WatcherBesideHostileVerifier {
            &[get_sybil(1)][..]
        } else {
            &[]
        };
        let (mut initial_chain, truth) = TestChain::with_spec(genesis, &elf, spec, verifiers);
        let conviction = has_faulty_key.then(|| faulty_watcher::add_keys(&mut initial_chain, &elf));
        if has_enrolled_key {
            let enroller = get_worker(4);
            initial_chain.set_enroller(WATCHER, enroller, Amount(100));
            initial_chain.apply_action(
                WATCHER,
                Action::AuthorizeSubmitter { submitter: SUBMITTER, is_authorized: false },
            );
            initial_chain
                .submit_worker_action(
                    WATCHER,
                    enroller,
                    Action::EnrolWorker { worker: ENROLLED_KEY },
                )
                .unwrap();
        }
        initial_chain.is_audited = false;
        initial_chain.state.retain(|key, _| ![Receipts::ID, ProgramChunks::ID].contains(&key[0]));

        let early_lie = truth.splice_run(1, &fabricated);
        let mut histories = vec![
            truth.clone(),
            // A shorter run, a jump to other real states, and a lie about those states.
            truth.forge_run(3, 4, 0),
            early_lie.clone(),
            early_lie.forge_run(4, 4, 0),
            // A run that continues after the true terminal state, and a wrong last step.
            truth.forge_run(7, 7, 0),
            truth.forge_run(5, 5, 0),
        ];
        histories.truncate(1 + lie_count);
        let (honest_account, first_sybil) = match role {
            HonestRole::LeaseHolder => (EXECUTOR, WATCHER),
            _ => (WATCHER, EXECUTOR),
        };
        let sybils = [first_sybil].into_iter().chain((1..sybil_count).map(get_sybil)).collect();
        let true_digest = initial_chain.create_trace(&truth).compute_digest();
        let honest_key = if has_faulty_key { HONEST_KEY } else { honest_account };
        Self {
            initial_chain,
            role,
            fault,
            honest_account,
            honest_key,
            conviction,
            sybils,
            histories,
            true_digest,
            has_batch_end: false,
        }
    }

    fn find_honest_claim(&self, chain: &TestChain) -> Option<Claim> {
        find_key_claim(chain, self.honest_key)
    }

    fn is_wrong_trace_final(&self, state: &ModelState) -> bool {
        state
            .chain
            .get_job()
            .settlement
            .is_some_and(|settlement| settlement.trace_digest != self.true_digest)
    }

    /// Returns whether the job ends when every worker dies and one validator censors.
    /// Nobody supplies a start state, so validators can replay only the whole job.
    fn settles_without_workers(&self, state: &ModelState) -> bool {
        let mut chain = state.chain.clone();
        let terms = chain.get_terms();
        // The last 4 blocks let an honest leader follow the verification deadline (T4).
        let block_count = chain.genesis.parameters.verification_blocks
            + terms.game_blocks
            + terms.replay_blocks
            + 4;
        (0..block_count).any(|_| {
            if chain.list_replay_targets().contains(&ReplayTarget::Job) {
                chain.certify_statement(
                    &chain.create_statement(&self.histories[0], ReplayTarget::Job).unwrap(),
                );
            } else if !chain.get_job().has_ended() {
                chain.end_block(chain.get_proposer(), [chain.get_proposer() != 0; 4], Vec::new());
            }
            let job = chain.get_job();
            job.settlement.is_some()
                || (job.has_ended() && self.role == HonestRole::VerifierWithOnlyFaultyKey)
        })
    }
}

fn find_key_claim(chain: &TestChain, key: WorkerId) -> Option<Claim> {
    chain
        .list_rows::<Claims>(&JOB)
        .into_iter()
        .map(|(_, claim)| claim)
        .find(|claim| claim.worker == key)
}

fn has_evidence(state: &ModelState, predicate: fn(&Evidence) -> bool) -> bool {
    state.chain.list_eliminations().iter().flatten().any(predicate)
}

impl Model for LedgerModel {
    type State = ModelState;
    type Action = ModelAction;

    fn init_states(&self) -> Vec<ModelState> {
        let mut chains = vec![self.initial_chain.clone()];
        if self.role == HonestRole::VerifierWithOnlyFaultyKey {
            chains.push(faulty_watcher::spend_bond(self.initial_chain.clone()));
        }
        chains.into_iter().map(ModelState::new).collect()
    }

    fn actions(&self, state: &ModelState, actions: &mut Vec<ModelAction>) {
        self.list_actions(&state.chain, actions);
    }

    fn next_state(&self, state: &ModelState, action: ModelAction) -> Option<ModelState> {
        super::PLANTED_FAULT.set(self.fault);
        self.apply_action(state.clone(), action)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::<Self>::always("P1", |model, state| {
                model.find_honest_claim(&state.chain).is_none()
                    || !model.is_wrong_trace_final(state)
            }),
            Property::<Self>::always("P2: termination", |model, state| {
                model.find_honest_claim(&state.chain).is_none()
                    || model.settles_without_workers(state)
            }),
            Property::<Self>::always("P2: bound", |_, state| {
                let terms = state.chain.get_terms();
                state.delay_blocks
                    <= terms.window_blocks + 2 * (terms.game_blocks + terms.replay_blocks)
            }),
            Property::<Self>::always("P3", |model, state| {
                let chain = &state.chain;
                let is_barred = chain.is_barred(WATCHER, FAULTY_KEY);
                let verifier_bond = chain.genesis.compute_protocol_parameters().verifier_bond;
                chain.get_account(model.honest_account).slashed
                    == if is_barred { verifier_bond } else { Amount::ZERO }
                    && !chain.is_barred(model.honest_account, model.honest_key)
            }),
            Property::<Self>::always("P5", |model, state| {
                matches!(
                    model.role,
                    HonestRole::LeaseHolder | HonestRole::VerifierWithOnlyFaultyKey
                ) || !model.is_wrong_trace_final(state)
                    || faulty_watcher::has_undetected_lie(model, &state.chain)
            }),
            Property::<Self>::always("money and indexes", |_, state| {
                std::panic::catch_unwind(|| state.chain.assert_invariants()).is_ok()
            }),
            Property::<Self>::always("W3: deadline", |_, state| !state.chain.has_early_deadline()),
            Property::<Self>::always("C11", |model, state| {
                model.are_groups_equivalent(&state.chain)
            }),
            Property::sometimes("D3", |_, state| {
                has_evidence(state, |evidence| matches!(evidence, Evidence::Step { .. }))
            }),
            Property::sometimes("D5", |_, state| {
                has_evidence(state, |evidence| matches!(evidence, Evidence::SegmentReplay { .. }))
            }),
            Property::sometimes("D6", |_, state| {
                has_evidence(state, |evidence| *evidence == Evidence::JobReplay)
            }),
            Property::<Self>::sometimes("expired lease", |_, state| {
                state
                    .chain
                    .find_job_state(JOB)
                    .is_some_and(|job| job.schedule.runs[0].expiry_count > 0)
            }),
        ];
        if self.role == HonestRole::VerifierWithFaultyKey {
            properties.extend(faulty_watcher::list_properties());
        } else if self.role == HonestRole::VerifierWithOnlyFaultyKey {
            properties.extend(faulty_watcher::list_void_challenge_properties());
        }
        properties
    }
}

fn assert_properties_hold(role: HonestRole) {
    let size =
        [read_setting("GERDT_MODEL_SYBIL_COUNT", 2), read_setting("GERDT_MODEL_LIE_COUNT", 1)];
    for [sybil_count, lie_count] in [[1, 5], size] {
        let model = LedgerModel::new(role, None, sybil_count as usize, lie_count as usize);
        assert_model_holds(model);
    }
}

/// A model whose search runs on several threads, and can print a counterexample.
pub trait SearchModel:
    Model<
        State: Clone + Debug + std::hash::Hash + PartialEq + Send + Sync,
        Action: Clone + Debug + PartialEq,
    > + Send
    + Sync
    + 'static
{
}

impl SearchModel for LedgerModel {}

/// Panics unless a state of `model` violates `property`.
pub fn find_counterexample(model: impl SearchModel, property: &'static str) {
    let builder = model.checker().finish_when(HasDiscoveries::AnyOf([property].into()));
    let counterexample = builder.spawn_bfs().join().assert_any_discovery(property);
    println!("{} actions violate {property}", counterexample.into_actions().len());
}

pub fn assert_model_holds(model: impl SearchModel) {
    let builder = model.checker().threads(read_setting("GERDT_MODEL_THREAD_COUNT", 2) as usize);
    // A breadth-first frontier of whole ledger states takes gigabytes.
    let checker = builder.finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
    println!("{} states, {} transitions", checker.unique_state_count(), checker.state_count());
    // A failure ends the search, so report it before the examples that are then missing.
    for property in checker.model().properties() {
        if property.expectation == Expectation::Always {
            checker.assert_no_discovery(property.name);
        }
    }
    checker.assert_properties();
}

fn assert_fault_violates(fault: Fault, property: &'static str) {
    let model = match fault {
        Fault::LastExtensionCloses => LedgerModel::new(HonestRole::SlowWatcher, Some(fault), 1, 1),
        Fault::RivalHasNoWindow => {
            LedgerModel::new(HonestRole::WatcherBesideHostileVerifier, Some(fault), 2, 1)
        }
        Fault::EarlyTimeoutEliminates => LedgerModel {
            has_batch_end: true,
            ..LedgerModel::new(HonestRole::Watcher, Some(fault), 1, 1)
        },
        Fault::EnrolledKeyVerifies => {
            LedgerModel::new(HonestRole::VerifierWithEnrolledKey, Some(fault), 1, 1)
        }
        Fault::VerifierBondsEachClaim
        | Fault::BarredClaimsStand
        | Fault::FinalityIgnoresVoidClaims
        | Fault::VerificationDeadlineStays
        | Fault::DeadlineIgnoresVerifiers => {
            LedgerModel::new(HonestRole::VerifierWithFaultyKey, Some(fault), 1, 1)
        }
        Fault::VoidChallengesAreIgnored
        | Fault::VoidChallengesReplayForFree
        | Fault::VoidChallengesNeverEnd => {
            LedgerModel::new(HonestRole::VerifierWithOnlyFaultyKey, Some(fault), 1, 1)
        }
        _ => LedgerModel::new(HonestRole::Watcher, Some(fault), 2, 1),
    };
    find_counterexample(model, property);
}

#[test]
fn properties_hold_for_an_honest_lease_holder() {
    assert_properties_hold(HonestRole::LeaseHolder);
}

#[test]
fn properties_hold_for_an_honest_verifier() {
    assert_properties_hold(HonestRole::Verifier);
}

#[test]
fn properties_hold_for_an_honest_watcher() {
    assert_properties_hold(HonestRole::Watcher);
}

#[test]
fn no_wrong_trace_is_final_beside_a_watcher_that_never_finishes() {
    assert_model_holds(LedgerModel::new(HonestRole::SlowWatcher, None, 2, 1));
}

#[test]
fn window_that_closes_after_its_last_extension_violates_p5() {
    assert_fault_violates(Fault::LastExtensionCloses, "P5");
}

#[test]
fn group_with_a_bonded_challenge_violates_c11() {
    assert_fault_violates(Fault::GroupsTakeChallenges, "C11");
}

#[test]
fn timeout_that_eliminates_violates_p1() {
    assert_fault_violates(Fault::TimeoutEliminates, "P1");
}

#[test]
fn window_that_never_reopens_violates_p5() {
    assert_fault_violates(Fault::WindowNeverReopens, "P5");
}

#[test]
fn properties_hold_for_a_watcher_beside_a_hostile_verifier() {
    let lie_count = read_setting("GERDT_MODEL_LIE_COUNT", 1) as usize;
    assert_model_holds(LedgerModel::new(
        HonestRole::WatcherBesideHostileVerifier,
        None,
        2,
        lie_count,
    ));
}

#[test]
fn verifiers_rival_without_a_window_violates_p5() {
    assert_fault_violates(Fault::RivalHasNoWindow, "P5");
}

#[test]
fn properties_hold_whenever_the_batch_reaches_its_last_jobs() {
    for role in [HonestRole::Verifier, HonestRole::Watcher] {
        assert_model_holds(LedgerModel {
            has_batch_end: true,
            ..LedgerModel::new(role, None, 1, 2)
        });
    }
}

#[test]
fn early_timeout_that_eliminates_violates_p1() {
    assert_fault_violates(Fault::EarlyTimeoutEliminates, "P1");
}

#[test]
fn expiry_at_f_plus_one_watermarks_violates_p5() {
    assert_fault_violates(Fault::MinorityExpiresDeadlines, "P5");
}

#[test]
fn step_that_eliminates_the_trace_violates_p3() {
    assert_fault_violates(Fault::StepEliminatesTrace, "P3");
}

#[test]
fn properties_hold_for_a_verifier_without_a_balance_whose_key_is_faulty_once() {
    let sybil_count = read_setting("GERDT_MODEL_SYBIL_COUNT", 2) as usize;
    let lie_count = read_setting("GERDT_MODEL_LIE_COUNT", 1) as usize;
    let model = LedgerModel::new(HonestRole::VerifierWithFaultyKey, None, sybil_count, lie_count);
    assert_model_holds(model);
}

#[test]
fn properties_hold_for_a_verifier_whose_only_key_is_convicted() {
    let sybil_count = read_setting("GERDT_MODEL_SYBIL_COUNT", 2) as usize;
    let lie_count = read_setting("GERDT_MODEL_LIE_COUNT", 1) as usize;
    let role = HonestRole::VerifierWithOnlyFaultyKey;
    assert_model_holds(LedgerModel::new(role, None, sybil_count, lie_count));
}

#[test]
fn each_planted_fault_of_a_void_challenge_violates_w5() {
    assert_fault_violates(Fault::VoidChallengesAreIgnored, "W5: finality");
    assert_fault_violates(Fault::VoidChallengesReplayForFree, "W5: replays");
    assert_fault_violates(Fault::VoidChallengesNeverEnd, "W5: termination");
}

#[test]
fn bond_for_each_claim_of_a_verifier_violates_p10() {
    assert_fault_violates(Fault::VerifierBondsEachClaim, "P10");
}

#[test]
fn claims_that_outlast_their_key_violate_w3() {
    assert_fault_violates(Fault::BarredClaimsStand, "W3: finality");
}

#[test]
fn finality_before_a_removal_violates_w3() {
    assert_fault_violates(Fault::FinalityIgnoresVoidClaims, "W3: finality");
}

#[test]
fn verification_deadline_that_never_restarts_violates_p5() {
    assert_fault_violates(Fault::DeadlineIgnoresVerifiers, "P5");
}

#[test]
fn verification_deadline_that_never_restarts_violates_w3_beside_the_other_rules() {
    assert_fault_violates(Fault::VerificationDeadlineStays, "W3: deadline");
}

#[test]
fn properties_hold_for_a_verifier_whose_enrolment_key_is_stolen() {
    assert_model_holds(LedgerModel::new(HonestRole::VerifierWithEnrolledKey, None, 2, 1));
}

#[test]
fn enrolled_key_that_claims_for_a_verifier_violates_p5() {
    assert_fault_violates(Fault::EnrolledKeyVerifies, "P5");
}
