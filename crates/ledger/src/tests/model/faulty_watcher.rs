//! A verifier without a balance, one of whose keys is faulty once (W1-W5, P10).
//!
//! The faulty key may claim any trace of the job, and may be convicted on another job at any time.

use super::{LedgerModel, ModelState, find_key_claim, has_evidence};

use crate::schema::{FundedReplays, ReplayCharges};
use crate::tests::support::*;
use crate::void_challenges::ReplayCharge;
use stateright::Property;

pub const FAULTY_KEY: WorkerId = get_worker(0);
pub const HONEST_KEY: WorkerId = get_worker(1);

/// Gives each key a claim on another job, whose deadlines are beyond the search. Those claims keep
/// the bonds of the keys, which deregister so that their leases add no states.
///
/// Returns the refutation of the faulty key's claim.
pub fn add_keys(chain: &mut TestChain, elf: &[u8]) -> Action {
    let create_spec =
        |index| JobSpec { expected_steps: 1, ..create_job_spec(index, hash_program(elf), 1 << 18) };
    let specs = [create_spec(0), create_spec(1)];
    let (executor, truth) = (get_worker(2), History::execute_job(elf, &specs[0]));
    let lie = truth.forge_run(3, 4, 0);
    // The lease of the model's job must still be on time afterwards, so the block does not end.
    chain.submit_rated_batch(SUBMITTER, &specs, &[WATCHER], Some(1));
    let ids = [0, 1].map(|index| JobId { batch: 1, index });
    chain
        .apply_action(SUBMITTER, Action::AuthorizeWorker { worker: executor, is_authorized: true });
    for (id, (key, history)) in ids.into_iter().zip([(FAULTY_KEY, &lie), (HONEST_KEY, &truth)]) {
        chain.open_claims(id);
        let stride = chain.get_job_state(id).terms.stride;
        chain
            .submit_worker_action(SUBMITTER, executor, create_claim(id, &truth.to_trace(stride)))
            .unwrap();
        chain.add_watcher(WATCHER, key);
        chain
            .submit_worker_action(WATCHER, key, create_claim(id, &history.to_trace(stride)))
            .unwrap();
        chain.submit_worker_action(WATCHER, key, create_registration(Role::Watcher, 0, 0)).unwrap();
    }
    chain.empty_account(WATCHER);
    let (_, task) = chain.list_rows::<GameTasks>(&executor).remove(0);
    truth.play_game(ids[0], &task, &lie, chain.genesis.parameters.dissection_arity).unwrap()
}

/// Returns whether the faulty key has confirmed a lie that nobody has refuted. No rule can help then.
pub fn has_undetected_lie(model: &LedgerModel, chain: &TestChain) -> bool {
    !chain.is_barred(WATCHER, FAULTY_KEY)
        && find_key_claim(chain, FAULTY_KEY)
            .is_some_and(|claim| claim.trace_digest != model.true_digest)
}

fn is_claim_free(model: &LedgerModel, state: &ModelState) -> bool {
    let mut chain = state.chain.clone();
    let claim = chain.create_transaction(WATCHER, HONEST_KEY, model.create_honest_claim(&chain));
    match chain.check_transaction(&claim) {
        Ok(valid) => (valid.lane, valid.reserved_funds) == (Lane::Claim, Amount::ZERO),
        Err(refusal) => !matches!(refusal, Refusal::InsufficientFunds { .. }),
    }
}

/// Returns false if a replay has outlasted the removal that ended its dispute. A later one is
/// needed, because a job that was once challenged must not wait for a full dispute lane (D6).
fn has_no_needless_replay(chain: &TestChain) -> bool {
    let (job, state) = (chain.get_job(), chain.get_job_state(JOB));
    let is_resolved =
        state.rival_count == 0 && state.review.is_none() && job.eliminated_claim_count == 0;
    let events = chain.list_rows::<DisputeEvents>(&JOB).into_iter().map(|(_, event)| event);
    let mut removals =
        events.filter(|event| matches!(event.kind, DisputeEventKind::Eliminated { .. }));
    let Some(removal) = removals.next().filter(|_| is_resolved) else { return true };
    chain
        .list_rows::<Replays>(&JOB)
        .iter()
        .all(|(_, replay)| replay.requested_height > removal.height)
}

pub fn list_properties() -> Vec<Property<LedgerModel>> {
    vec![
        Property::always("P10", is_claim_free),
        Property::<LedgerModel>::always("W3: finality", |_, ModelState { chain, .. }| {
            chain.get_job().settlement.is_none()
                || !chain.is_barred(WATCHER, FAULTY_KEY)
                || find_key_claim(chain, FAULTY_KEY)
                    .is_none_or(|claim| claim.eliminated_by.is_some())
        }),
        Property::always("W3: replays", |_, state: &ModelState| {
            has_no_needless_replay(&state.chain)
        }),
        Property::<LedgerModel>::sometimes("verified after a removal", |_, state| {
            has_evidence(state, |evidence| *evidence == Evidence::KeyBarred)
                && state.chain.get_job().settlement.is_some_and(|settlement| settlement.is_verified)
        }),
    ]
}

/// Returns `chain` as if replays of other jobs had contradicted the faulty key as often as its bond covers.
pub fn spend_bond(mut chain: TestChain) -> TestChain {
    let spent = chain.genesis.compute_protocol_parameters().verifier_bond;
    let charge = ReplayCharge { spent, ..Default::default() };
    chain.state.insert(ReplayCharges::encode_key(&(WATCHER, FAULTY_KEY)), encode(&charge));
    chain
}

pub fn is_bond_spent(chain: &TestChain) -> bool {
    let verifier_bond = chain.genesis.compute_protocol_parameters().verifier_bond;
    let charge = chain.find_row::<ReplayCharges>(&(WATCHER, FAULTY_KEY));
    charge.is_some_and(|charge| charge.spent >= verifier_bond)
}

/// The properties that hold although no other key ever claims.
pub fn list_void_challenge_properties() -> Vec<Property<LedgerModel>> {
    vec![
        Property::<LedgerModel>::always("W5: finality", |model, state| {
            !model.is_wrong_trace_final(state)
                || find_key_claim(&state.chain, FAULTY_KEY).is_none_or(|claim| {
                    claim.trace_digest != model.true_digest
                        // A key that signs a false assertion gives up its claim.
                        || matches!(claim.eliminated_by, Some(Evidence::Step { .. }))
                })
        }),
        Property::<LedgerModel>::always("W5: termination", |model, state| {
            let job = state.chain.get_job();
            job.void_claim_count == 0
                || job.defender.is_none()
                || model.settles_without_workers(state)
        }),
        Property::<LedgerModel>::always("W5: replays", |_, ModelState { chain, .. }| {
            !is_bond_spent(chain) || chain.find_row::<FundedReplays>(&JOB).is_none()
        }),
        Property::<LedgerModel>::always("W5: aborts", |_, ModelState { chain, .. }| {
            is_bond_spent(chain) || chain.get_job().status != JobStatus::Aborted
        }),
        Property::<LedgerModel>::sometimes("a funded replay", |_, state| {
            state.chain.find_row::<FundedReplays>(&JOB).is_some()
        }),
        Property::<LedgerModel>::sometimes("an abort", |_, state| {
            state.chain.get_job().status == JobStatus::Aborted
        }),
    ]
}
