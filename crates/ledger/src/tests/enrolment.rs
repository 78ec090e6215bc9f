//! A seeded thief holds every enrolment key and every key that those enrol, while the admin changes
//! the account. A checker that has only the accepted transactions decides what the thief may do.

use super::{Fault, PLANTED_FAULT, support::*};
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use std::collections::{BTreeMap, BTreeSet};

const FEE_LIMIT: Amount = Amount(5);
const ENROLLERS: [PublicKey; 2] = [get_worker(0), get_worker(1)];
const WORKERS: [PublicKey; 4] = [get_worker(2), get_worker(3), get_worker(4), get_worker(5)];

#[derive(Default)]
struct Checker {
    /// The signer that has authorized each worker of [`WATCHER`].
    authorizers: BTreeMap<WorkerId, PublicKey>,
    enroller: Option<PublicKey>,
    fees: BTreeMap<PublicKey, Amount>,
    has_submitter: bool,
    events: BTreeSet<&'static str>,
}

impl Checker {
    fn is_valid_authorizer(&self, key: Option<&PublicKey>) -> bool {
        key.is_some_and(|&key| key == WATCHER || Some(key) == self.enroller)
    }

    fn check_event(&mut self, event: &'static str, is_allowed: bool) {
        assert!(is_allowed, "unauthorized {event} with {:?}", self.authorizers);
        self.events.insert(event);
    }

    /// `signer` has signed the accepted `action`, which has cost the account `loss`.
    fn check_action(&mut self, signer: PublicKey, action: Action, loss: Amount) {
        let authorizer = self.authorizers.get(&signer).copied();
        match action {
            Action::EnrolWorker { worker } => {
                self.check_event(
                    "enrolment",
                    self.is_valid_authorizer(Some(&signer)) && !self.has_submitter,
                );
                self.check_event(
                    "replacement",
                    !self.is_valid_authorizer(self.authorizers.get(&worker)),
                );
                *self.fees.entry(signer).or_default() += loss;
                self.check_event("fee", self.fees[&signer] <= FEE_LIMIT);
                self.authorizers.insert(worker, signer);
            }
            Action::RegisterWorker(Registration { role: Role::Executor, .. }) => {
                self.check_event("executor", self.is_valid_authorizer(authorizer.as_ref()));
            }
            // The account is the job's verifier.
            Action::RegisterWorker(_) | Action::Claim { .. } => {
                self.check_event("watcher", authorizer == Some(WATCHER));
            }
            _ => self.check_event("administration", signer == WATCHER),
        }
        match action {
            Action::AuthorizeWorker { worker, is_authorized: true } => {
                _ = self.authorizers.insert(worker, signer)
            }
            Action::AuthorizeWorker { worker, .. } => _ = self.authorizers.remove(&worker),
            Action::AuthorizeSubmitter { is_authorized, .. } => self.has_submitter = is_authorized,
            _ => {}
        }
    }
}

fn run_thief() -> BTreeSet<&'static str> {
    let mut events = BTreeSet::new();
    for seed in 0..read_setting("GERDT_KEY_SEED_COUNT", 40) {
        let (mut chain, truth) = TestChain::with_default_job(&[WATCHER]);
        chain.open_claims(JOB);
        let claim = create_claim(JOB, &chain.create_trace(&truth));
        let mut checker = Checker { has_submitter: true, ..Checker::default() };
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        for _ in 0..300 {
            let (worker, enroller) =
                (*WORKERS.choose(&mut random).unwrap(), *ENROLLERS.choose(&mut random).unwrap());
            let any_key = *[WATCHER, worker, enroller].choose(&mut random).unwrap();
            let is_authorized = random.random_bool(0.3);
            let (signer, action) = match random.random_range(0..12) {
                0 => {
                    chain.set_enroller(WATCHER, enroller, FEE_LIMIT);
                    checker.enroller = Some(enroller);
                    continue;
                }
                1 => (any_key, Action::Transfer { recipient: worker, amount: Amount(1) }),
                2 | 3 => (any_key, Action::AuthorizeWorker { worker, is_authorized }),
                4 => (any_key, Action::AuthorizeSubmitter { submitter: SUBMITTER, is_authorized }),
                5 => (worker, Action::EnrolWorker { worker: enroller }),
                6 | 7 => (enroller, Action::EnrolWorker { worker }),
                8 | 9 => (worker, create_registration(Role::Executor, 0, 0)),
                10 => (worker, create_registration(Role::Watcher, 0, 0)),
                _ => (worker, claim.clone()),
            };
            let balance = chain.get_account(WATCHER).balance;
            if chain.submit_worker_action(WATCHER, signer, action.clone()).is_ok() {
                checker.check_action(signer, action, balance - chain.get_account(WATCHER).balance);
            }
        }
        chain.assert_invariants();
        events.extend(checker.events);
    }
    events
}

#[test]
fn a_stolen_enrolment_key_yields_only_executors_and_only_until_it_is_revoked() {
    let events = run_thief();
    assert_eq!(events.len(), 6, "{events:?}");
}

#[test]
fn the_thief_finds_each_planted_fault() {
    for (fault, expected) in [
        (Fault::EnrolledKeyVerifies, "unauthorized watcher"),
        (Fault::EnrolmentOutlastsRole, "unauthorized executor"),
        (Fault::EnrolmentReplacesAuthorization, "unauthorized replacement"),
    ] {
        PLANTED_FAULT.set(Some(fault));
        let message = std::panic::catch_unwind(run_thief).unwrap_err().downcast::<String>();
        assert!(message.as_ref().unwrap().starts_with(expected), "{fault:?}: {message:?}");
    }
}

#[test]
fn an_owner_of_batches_cannot_enrol() {
    let mut chain = TestChain::with_default_job(&[]).0;
    let enrolment = Action::EnrolWorker { worker: WORKERS[0] };
    chain.assert_refused(SUBMITTER, enrolment, KeyRefusal::NotBondAccount.into());
}

/// Revoking the enroller changes no worker's row, so only revoking the worker ends its leases at once.
#[test]
fn a_worker_of_a_revoked_enroller_gets_leases_until_one_is_late() {
    let (mut chain, worker) = (TestChain::with_default_job(&[]).0, WORKERS[0]);
    let registration = create_registration(Role::Executor, 1, 1);
    chain.set_enroller(EXECUTOR, ENROLLERS[0], FEE_LIMIT);
    chain.submit_worker_action(EXECUTOR, ENROLLERS[0], Action::EnrolWorker { worker }).unwrap();
    chain.submit_worker_action(EXECUTOR, worker, registration.clone()).unwrap();
    chain.set_enroller(EXECUTOR, ENROLLERS[1], FEE_LIMIT);
    chain.submit_batch(&[chain.get_row::<JobSpecs>(&JOB)], &[]);
    chain.advance_blocks(1);
    assert_eq!(chain.list_tasks(worker).len(), 1);

    chain.advance_blocks(200);
    assert!(chain.get_row::<Workers>(&worker).is_suspended && chain.list_tasks(worker).is_empty());
    let refusal = Refusal::UnauthorizedWorker { account: EXECUTOR, signer: worker };
    assert_eq!(chain.submit_worker_action(EXECUTOR, worker, registration).unwrap_err(), refusal);
}

#[test]
fn a_worker_without_authority_can_only_drain_and_costs_its_account_nothing() {
    let (mut chain, worker) = (TestChain::new(create_genesis(0)), WORKERS[0]);
    chain.set_enroller(WATCHER, ENROLLERS[0], FEE_LIMIT);
    chain.submit_worker_action(WATCHER, ENROLLERS[0], Action::EnrolWorker { worker }).unwrap();
    let register = |chain: &mut TestChain, account, signer, slot_count| {
        let registration = create_registration(Role::Executor, slot_count, 1);
        chain.submit_worker_action(account, signer, registration).map(drop)
    };
    register(&mut chain, WATCHER, worker, 1).unwrap();
    chain.set_enroller(WATCHER, ENROLLERS[1], FEE_LIMIT);
    let funds = chain.get_account(WATCHER);

    for (account, signer, slot_count, is_valid) in [
        (WATCHER, worker, 1, false),
        (WATCHER, WORKERS[1], 0, false),
        (EXECUTOR, worker, 0, false),
        (WATCHER, worker, 0, true),
        (WATCHER, worker, 0, false),
    ] {
        let refusal = Refusal::UnauthorizedWorker { account, signer };
        let expected = if is_valid { Ok(()) } else { Err(refusal) };
        assert_eq!(register(&mut chain, account, signer, slot_count), expected);
    }
    assert_eq!(chain.find_row::<Workers>(&worker), None);
    assert_eq!(chain.get_account(WATCHER), funds);
}
