//! Stopping and starting a verifier's watcher needs no balance, whenever the signal or kill comes (P10).
//!
//! Two verifiers each have one bond and nothing else. `GERDT_SEED` selects the first seed and
//! `GERDT_SEED_COUNT` their number.

use super::support::*;
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

const KEYS: [(AccountId, WorkerId); 2] = [(WATCHER, get_worker(0)), (get_sybil(0), get_worker(1))];
const STEP_COUNT: usize = 150;

struct Scenario {
    chain: TestChain,
    spec: JobSpec,
    truth: History,
}

fn register_watcher(
    chain: &mut TestChain,
    (account, worker): (AccountId, WorkerId),
    slot_count: u32,
) -> Result<(), Refusal> {
    let registration = create_registration(Role::Watcher, slot_count, 1);
    chain.submit_worker_action(account, worker, registration).map(drop)
}

impl Scenario {
    fn new(protocol_version: u32) -> Self {
        let mut chain = TestChain::new(Genesis { protocol_version, ..create_genesis(1) });
        let elf = create_program(300);
        chain.apply_action(SUBMITTER, create_upload(&elf));
        for (account, worker) in KEYS {
            let action = Action::AuthorizeSubmitter { submitter: SUBMITTER, is_authorized: true };
            chain.apply_action(account, action);
            chain.add_watcher(account, worker);
            chain.empty_account(account);
        }
        let spec = create_job_spec(0, hash_program(&elf), 1000);
        Self { chain, truth: History::execute_job(&elf, &spec), spec }
    }

    /// The admin gets exactly the two fees.
    fn revoke_and_authorize(&mut self, (account, worker): (AccountId, WorkerId)) {
        for is_authorized in [false, true] {
            let amount = self.chain.genesis.parameters.min_fee_per_kib;
            self.chain.apply_action(SUBMITTER, Action::Transfer { recipient: account, amount });
            self.chain.apply_action(account, Action::AuthorizeWorker { worker, is_authorized });
        }
    }

    fn raise_bond(&mut self) {
        let (chain, verifier_bond) = (&mut self.chain, Amount::from_units(12_000));
        let parameters = ProtocolParameters { verifier_bond };
        let change = RuleChange::create_empty(0, chain.genesis.parameters, parameters);
        for recipient in (0..3).map(get_validator) {
            chain.apply_action(SUBMITTER, Action::Transfer { recipient, amount: Amount(100) });
            chain.apply_action(recipient, Action::ApproveRules(change.clone().into()));
        }
    }

    /// Finishes or returns one lease of the watcher, as its daemon would.
    fn end_task(&mut self, (account, worker): (AccountId, WorkerId), random: &mut ChaCha8Rng) {
        let tasks = self.chain.list_rows::<Tasks>(&worker);
        let Some(&((_, job, _), Task::Execute { is_claimable, occupies_slot, .. })) =
            tasks.choose(random)
        else {
            return;
        };
        let action = match (is_claimable, occupies_slot) {
            _ if random.random_ratio(1, 8) => create_return(&[job]),
            (true, _) => create_claim(job, &self.truth.to_trace(64)),
            (false, true) => Action::ReleaseSlots { jobs: vec![job] },
            (false, false) => return,
        };
        let result = self.chain.submit_worker_action(account, worker, action);
        assert_eq!(
            result.map(|class| class.reserved_funds),
            Ok(Amount::ZERO),
            "a task costs funds"
        );
    }

    fn claim_as_executor(&mut self) {
        let mut jobs = self.chain.list_rows::<Jobs>(&()).into_iter();
        if let Some((id, _)) = jobs.find(|(_, job)| job.claim_count == 0) {
            self.chain.open_claims(id);
            self.chain.apply_action(EXECUTOR, create_claim(id, &self.truth.to_trace(64)));
        }
    }

    /// A free registration is due at the latest after the renewal interval.
    fn assert_restart_succeeds(&self, key: (AccountId, WorkerId)) {
        let mut chain = self.chain.clone();
        chain.height += chain.genesis.parameters.compute_renewal_blocks();
        assert_eq!(register_watcher(&mut chain, key, 2), Ok(()), "a restart costs funds");
    }
}

/// The validators raise `verifier_bond` before the step `raise_index`.
fn run_drains(protocol_version: u32, seed: u64, raise_index: Option<usize>) {
    let (mut scenario, mut random) =
        (Scenario::new(protocol_version), ChaCha8Rng::seed_from_u64(seed));
    for index in 0..STEP_COUNT {
        if raise_index == Some(index) {
            scenario.raise_bond();
        }
        let key = *KEYS.choose(&mut random).unwrap();
        match random.random_range(0..16) {
            0 => {
                let verifiers = KEYS.map(|(account, _)| account);
                let verifiers = &verifiers[..random.random_range(1..=KEYS.len())];
                scenario.chain.submit_batch(std::slice::from_ref(&scenario.spec), verifiers);
            }
            1 | 2
                if scenario
                    .chain
                    .find_row::<Workers>(&key.1)
                    .is_some_and(|row| row.slot_count > 0) =>
            {
                register_watcher(&mut scenario.chain, key, 0).unwrap()
            }
            // A refused daemon retries. Only the renewal interval may refuse it, as is asserted below.
            3..6 if scenario
                .chain
                .find_row::<Workers>(&key.1)
                .is_none_or(|row| row.slot_count == 0) =>
            {
                _ = register_watcher(&mut scenario.chain, key, 2)
            }
            6 if random.random_ratio(1, 3) => scenario.revoke_and_authorize(key),
            7..11 => scenario.end_task(key, &mut random),
            11 => scenario.claim_as_executor(),
            _ => scenario.chain.advance_blocks(random.random_range(1..6)),
        }
        scenario.assert_restart_succeeds(key);
    }

    while scenario.chain.list_rows::<Jobs>(&()).iter().any(|(_, job)| !job.has_ended()) {
        scenario.claim_as_executor();
        scenario.chain.advance_blocks(10);
    }
    for key in KEYS {
        scenario.revoke_and_authorize(key);
        assert_eq!(
            scenario.chain.get_account(key.0).bonded,
            Amount::ZERO,
            "a bond has not returned"
        );
    }
}

#[test]
fn no_drain_restart_or_revocation_makes_a_verifier_need_a_balance() {
    let first_seed = read_setting("GERDT_SEED", 0);
    for seed in first_seed..first_seed + read_setting("GERDT_SEED_COUNT", 100) {
        println!("GERDT_SEED={seed}");
        run_drains(PROTOCOL_VERSION, seed, None);
        run_drains(PROTOCOL_VERSION, seed, Some(seed as usize % STEP_COUNT));
    }
}

#[test]
#[should_panic(expected = "a restart costs funds")]
fn the_checks_find_a_restart_that_needs_a_raised_bond() {
    super::PLANTED_FAULT.set(Some(super::Fault::RestartNeedsRaisedBond));
    (0..100).for_each(|seed| run_drains(PROTOCOL_VERSION, seed, Some(0)));
}

#[test]
fn the_checks_find_both_faults_of_version_6() {
    let panics =
        (0..100).filter_map(|seed| std::panic::catch_unwind(|| run_drains(6, seed, None)).err());
    let messages = Vec::from_iter(panics.map(|panic| *panic.downcast::<String>().unwrap()));
    for expected in ["a task costs funds", "a restart costs funds"] {
        assert!(messages.iter().any(|message| message.contains(expected)), "{expected}");
    }
}
