//! A verifier's bonds on jobs whose second verifier is offline, and its challenges of other jobs (S8).

use super::*;
use crate::schema::Liens;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const VERIFIER: AccountId = ACCOUNTS[0];

/// Submits jobs of another owner, whose second verifier, [`WATCHER`], has no worker.
fn submit_coverified_jobs(fleet: &mut Fleet, bonds: &[u64]) -> Vec<JobId> {
    let batch = fleet.submit_batch(EXECUTOR, bonds, &[VERIFIER, WATCHER], 1);
    let jobs = Vec::from_iter((0..bonds.len() as u32).map(|index| JobId { batch, index }));
    let end_height = fleet.chain.height + TIMEOUT_BLOCKS;
    while fleet.chain.get_row::<Jobs>(&jobs[0]).lease.is_none() && !is_claimable(fleet, jobs[0]) {
        assert!(fleet.chain.height < end_height, "batch {batch} is neither leased nor claimable");
        fleet.run_blocks(1);
    }
    jobs
}

/// [`EXECUTOR`] claims `payout` for such jobs, and [`VERIFIER`] confirms it.
fn confirm_coverified_jobs(fleet: &mut Fleet, bonds: &[u64], payout: u64) -> Vec<JobId> {
    let slot_count = bonds.len() as u32;
    fleet.chain.apply_action(EXECUTOR, create_registration(Role::Executor, slot_count, slot_count));
    let jobs = submit_coverified_jobs(fleet, bonds);
    for &job in &jobs {
        for account in [EXECUTOR, VERIFIER] {
            fleet.chain.apply_action(account, create_job_claim(job, payout));
        }
    }
    fleet.chain.apply_action(EXECUTOR, create_registration(Role::Executor, 0, 0));
    jobs
}

/// Runs a watcher of [`VERIFIER`], and returns the final payout of [`JOB`].
fn run_verifier(fleet: &mut Fleet) -> Option<u64> {
    fleet.start_worker(VERIFIER, Role::Watcher, 1, 3);
    fleet.run_blocks(TIMEOUT_BLOCKS);
    fleet.chain.get_job().settlement.map(|settlement| settlement.payout.0)
}

#[test]
fn confirmations_that_wait_for_another_verifier_prevent_no_challenge() {
    for bonds in [vec![LARGE_BOND; 8], vec![SMALL_BOND; 50], vec![5 * LARGE_BOND]] {
        let mut fleet = create_false_claim(&[5 * LARGE_BOND], &[VERIFIER]);
        confirm_coverified_jobs(&mut fleet, &bonds, RIGHT_PAYOUT);
        assert_eq!(run_verifier(&mut fleet), Some(RIGHT_PAYOUT),);
        fleet.start_worker(WATCHER, Role::Watcher, 8, 3);
        fleet.run_blocks(TIMEOUT_BLOCKS);
        assert_eq!(fleet.count_settled_jobs(), 1 + bonds.len());
        let Account { balance, bonded, fees_paid, earnings, .. } =
            fleet.chain.get_account(VERIFIER);
        assert_eq!(
            balance + bonded + fees_paid - earnings,
            Amount::from_units(5 * LARGE_BOND + 20)
        );
        assert_eq!(fleet.chain.list_rows::<Liens>(&()), []);
    }
}

#[track_caller]
fn assert_unfunded(fleet: &mut Fleet, action: Action) {
    let result = fleet.chain.submit_action(VERIFIER, action);
    assert!(matches!(result, Err(Refusal::InsufficientFunds { .. })), "{result:?}");
}

/// The challenge takes all or a part of the false confirmation's bond, and is right or false.
#[test]
fn a_false_confirmation_loses_a_whole_bond_after_a_challenge_has_reclaimed_it() {
    for (bond, error) in [(LARGE_BOND, 0), (LARGE_BOND, 2), (3000, 0), (3000, 2)] {
        let mut fleet = create_false_claim(&[bond], &[VERIFIER]);
        confirm_coverified_jobs(&mut fleet, &[bond], RIGHT_PAYOUT + 1);
        fleet.chain.apply_action(VERIFIER, create_job_claim(JOB, RIGHT_PAYOUT + error));
        fleet.run_blocks(TIMEOUT_BLOCKS);
        let amount = fleet.chain.get_account(VERIFIER).earnings + Amount::from_units(20);
        assert_unfunded(&mut fleet, Action::Transfer { recipient: SUBMITTER, amount });
        fleet.start_worker(EXECUTOR, Role::Executor, 1, 1);
        settle_right_payout(&mut fleet);
        let Account { balance, slashed, fees_paid, earnings, .. } =
            fleet.chain.get_account(VERIFIER);
        assert_eq!(slashed, Amount::from_units(bond + if error > 0 { LARGE_BOND } else { 0 }));
        let debt = fleet.chain.find_row::<Debts>(&VERIFIER).unwrap_or_default();
        assert_eq!(balance + slashed + fees_paid, Amount::from_units(bond + 20) + earnings + debt);
    }
}

/// The last extension requests a replay, like a challenge (C10).
#[test]
fn the_bond_of_a_challenged_confirmation_is_not_reclaimed() {
    for is_extended in [false, true] {
        let mut fleet = create_false_claim(&[LARGE_BOND], &[VERIFIER]);
        let job = confirm_coverified_jobs(&mut fleet, &[LARGE_BOND], RIGHT_PAYOUT + 1)[0];
        while let Job {
            first_challenge_height: None,
            window_deadline_height: Some(deadline_height),
            ..
        } = fleet.chain.get_row::<Jobs>(&job)
        {
            let action = match is_extended {
                true => Action::ExtendWindow { job, deadline_height },
                false => create_job_claim(job, RIGHT_PAYOUT),
            };
            fleet.chain.apply_action(WATCHER, action);
        }
        assert_unfunded(&mut fleet, create_job_claim(JOB, RIGHT_PAYOUT));
    }
}

#[test]
fn a_reclaimed_bond_funds_one_challenge_and_no_first_claim() {
    let mut fleet = create_false_claim(&[LARGE_BOND], &[VERIFIER]);
    confirm_coverified_jobs(&mut fleet, &[LARGE_BOND], RIGHT_PAYOUT);
    let job = submit_coverified_jobs(&mut fleet, &[LARGE_BOND])[0];
    assert_unfunded(&mut fleet, create_job_claim(job, RIGHT_PAYOUT));
    fleet.chain.apply_action(SUBMITTER, create_job_claim(job, RIGHT_PAYOUT + 1));
    fleet.chain.apply_action(VERIFIER, create_job_claim(JOB, RIGHT_PAYOUT));
    assert_unfunded(&mut fleet, create_job_claim(job, RIGHT_PAYOUT));
}

/// [`VERIFIER`] locks its funds in the first claim of a job without an executor, or in its challenge.
fn assert_claim_prevents_no_challenge(is_challenge: bool) {
    let mut fleet = create_false_claim(&[5 * LARGE_BOND], &[VERIFIER]);
    let job = submit_coverified_jobs(&mut fleet, &[5 * LARGE_BOND])[0];
    if is_challenge {
        fleet.chain.apply_action(SUBMITTER, create_job_claim(job, RIGHT_PAYOUT + 1));
    }
    fleet.chain.apply_action(VERIFIER, create_job_claim(job, RIGHT_PAYOUT));
    assert_eq!(
        run_verifier(&mut fleet),
        Some(RIGHT_PAYOUT),
        "known issue other-claims-lock-challenge-bond"
    );
}

#[test]
#[should_panic(expected = "known issue other-claims-lock-challenge-bond")]
fn a_first_claim_that_waits_for_another_verifier_prevents_no_challenge() {
    assert_claim_prevents_no_challenge(false);
}

#[test]
fn a_challenge_that_waits_for_another_verifier_prevents_no_other() {
    assert_claim_prevents_no_challenge(true);
}

#[test]
fn one_bond_stops_every_lie_of_a_batch_whose_second_verifier_is_offline() {
    let mut fleet = Fleet::new(&[LARGE_BOND]);
    fleet.chain.apply_action(EXECUTOR, create_registration(Role::Executor, 3, 3));
    let jobs = submit_coverified_jobs(&mut fleet, &[LARGE_BOND; 3]);
    for &job in &jobs {
        fleet.chain.apply_action(EXECUTOR, create_job_claim(job, RIGHT_PAYOUT + 1));
    }
    fleet.chain.apply_action(EXECUTOR, create_registration(Role::Executor, 0, 0));
    assert_eq!(run_verifier(&mut fleet), None);
    let counts = jobs.iter().map(|job| fleet.chain.get_row::<Jobs>(job).eliminated_claim_count);
    assert_eq!(Vec::from_iter(counts), [1; 3]);
    fleet.start_worker(WATCHER, Role::Watcher, 8, 3);
    fleet.run_blocks(TIMEOUT_BLOCKS);
    assert_eq!(fleet.count_settled_jobs(), 3);
    assert_eq!(fleet.chain.get_account(VERIFIER).slashed, Amount::ZERO);
    assert_eq!(fleet.chain.list_rows::<Liens>(&()), []);
}

/// The loser plays its game to the end, which returns its replay share if no verifier is missing.
#[test]
fn a_won_game_unlocks_the_bonds_of_all_verifiers_until_the_next_challenge() {
    let verifiers = Vec::from_iter((0..limits::MAX_VERIFIER_COUNT).map(get_sybil));
    let (mut chain, truth) =
        TestChain::with_job(create_genesis(verifiers.len()), &create_program(300), &verifiers);
    let JobTerms { bond, .. } = chain.get_job_state(JOB).terms;
    let list_posted_sums = |chain: &TestChain| {
        Vec::from_iter(chain.list_rows::<ConfirmationBonds>(&()).iter().map(|row| row.1.posted))
    };
    let defender = chain.claim_history(EXECUTOR, &truth);
    verifiers[1..].iter().for_each(|&verifier| _ = chain.claim_history(verifier, &truth));
    for (salt, account) in [(0, WATCHER), (1, SUBMITTER)] {
        let challenger = chain.claim_history(account, &truth.forge_run(100, 300, salt));
        assert_eq!(list_posted_sums(&chain), []);
        let (sender, refutation) =
            chain.plan_refutations(&[defender.clone(), challenger]).remove(0);
        chain.apply_action(sender, refutation);
        chain.advance_blocks(1);
        assert_eq!(list_posted_sums(&chain), vec![bond; verifiers.len() - 1]);
        assert_eq!(chain.get_account(account).slashed, bond);
    }
}

/// Verifiers with scarce funds and others make random claims and extensions. Every block is audited.
/// With `outstanding_steps`, an earlier job of the owner keeps the windows open.
fn run_random_disputes(verifiers: &[AccountId], outstanding_steps: Option<u64>) {
    let first_seed = read_setting("GERDT_SEED", 0);
    for seed in first_seed..first_seed + read_setting("GERDT_SEED_COUNT", 30) {
        println!("GERDT_SEED={seed}");
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let balances = Vec::from_iter((0..12).map(|index| match index {
            0..3 => random.random_range(0..2 * LARGE_BOND),
            _ => 20 * LARGE_BOND,
        }));
        let mut fleet = Fleet::new(&balances);
        let bonds = [(); 8].map(|()| [SMALL_BOND, 400, LARGE_BOND][random.random_range(0..3)]);
        if let Some(steps) = outstanding_steps {
            let job = fleet.create_job(0, SMALL_BOND);
            let job = JobSpec { expected_steps: steps, step_limit: steps, ..job };
            fleet.chain.submit_owned_batch(SUBMITTER, &[job], &[]);
        }
        let batch = fleet.submit_batch(SUBMITTER, &bonds, verifiers, 1);
        if outstanding_steps.is_some() {
            let record = fleet.chain.get_row::<Jobs>(&JobId { batch, index: 0 });
            assert!(record.window_deadline_height > Some(TIMEOUT_BLOCKS / 2));
        }
        for _ in 0..TIMEOUT_BLOCKS {
            fleet.run_blocks(1);
            let job = JobId { batch, index: random.random_range(0..8) };
            let record = fleet.chain.get_row::<Jobs>(&job);
            let index = match record.claim_count > 0 && random.random() {
                true => random.random_range(0..3),
                false => random.random_range(3..12),
            };
            // A certificate of one segment does not refute a lie in the other.
            let mut trace = create_synthetic_trace(100, 64, RIGHT_PAYOUT);
            match random.random_range(0..if index < 3 { 24 } else { 6 }) {
                0 => trace.checkpoints[0] = Hash([7; 32]),
                1 => trace.terminal_state.payout += 1,
                _ => {}
            }
            let action = match record.window_deadline_height {
                Some(deadline_height) if random.random_ratio(1, 12) => {
                    Action::ExtendWindow { job, deadline_height }
                }
                _ => create_claim(job, &trace),
            };
            _ = fleet.chain.submit_action(get_sybil(index), action);
        }
        for &verifier in verifiers {
            fleet.add_funds(verifier, 20 * LARGE_BOND);
            fleet.start_worker(verifier, Role::Watcher, 8, 3);
        }
        fleet.run_blocks(TIMEOUT_BLOCKS);
        assert_eq!(fleet.count_settled_jobs(), bonds.len());
        assert_eq!(fleet.chain.list_rows::<ConfirmationBonds>(&()), []);
        assert_eq!(fleet.chain.list_rows::<Liens>(&()), []);
    }
}

#[test]
fn random_disputes_keep_every_bond_posted_or_under_a_lien() {
    run_random_disputes(&[get_sybil(0), get_sybil(1), get_sybil(2), WATCHER], None);
}

#[test]
fn random_disputes_in_long_windows_keep_every_bond_posted_or_under_a_lien() {
    let Parameters { steps_per_block, watch_cores, .. } = create_genesis(0).parameters;
    let outstanding_steps = TIMEOUT_BLOCKS * steps_per_block * watch_cores;
    for verifiers in [&ACCOUNTS[..1], &ACCOUNTS] {
        run_random_disputes(verifiers, Some(outstanding_steps));
    }
}

/// [`VERIFIER`] posts a bond on a false confirmation. If `is_challenged`, it then challenges the
/// right claim of its second account on that account's own job.
fn assert_second_account_gains_no_bond(is_challenged: bool) {
    let (second_account, balances) = (ACCOUNTS[1], [LARGE_BOND, 200 * LARGE_BOND]);
    let mut fleet = create_false_claim(&balances, &[VERIFIER, WATCHER]);
    fleet.chain.apply_action(VERIFIER, create_job_claim(JOB, RIGHT_PAYOUT + 1));
    assert_eq!(fleet.chain.get_account(VERIFIER).bonded, Amount::from_units(LARGE_BOND));

    let initial_balance = fleet.chain.get_account(second_account).balance;
    fleet.chain.apply_action(second_account, create_registration(Role::Executor, 1, 1));
    let batch = fleet.submit_batch(second_account, &[LARGE_BOND], &[VERIFIER], 1);
    let job = JobId { batch, index: 0 };
    fleet.run_blocks(1);
    fleet.chain.apply_action(second_account, create_job_claim(job, RIGHT_PAYOUT));
    fleet.chain.apply_action(second_account, create_registration(Role::Executor, 0, 0));
    let payout = RIGHT_PAYOUT + u64::from(is_challenged);
    fleet.chain.apply_action(VERIFIER, create_job_claim(job, payout));
    fleet.run_blocks(TIMEOUT_BLOCKS);
    assert_eq!(fleet.chain.get_row::<Jobs>(&job).settlement.unwrap().payout, Amount(RIGHT_PAYOUT));

    settle_right_payout(&mut fleet);
    let balance = fleet.chain.get_account(second_account).balance;
    let debt = fleet.chain.find_row::<Debts>(&VERIFIER).unwrap_or_default();
    assert!(
        debt == Amount::ZERO || balance <= initial_balance,
        "known issue lost-challenge-withdraws-bond: the verifier's debt is {debt}, and its second \
         account's balance rose from {initial_balance} to {balance}"
    );
}

#[test]
fn a_second_confirmation_moves_no_bond_to_a_second_account() {
    assert_second_account_gains_no_bond(false);
}

#[test]
#[should_panic(expected = "known issue lost-challenge-withdraws-bond")]
fn a_lost_challenge_moves_no_reclaimed_bond_to_a_second_account() {
    assert_second_account_gains_no_bond(true);
}

/// A lien does not restrict the bond of a false first claim, which could pay a second account.
#[test]
fn a_won_challenge_returns_its_reclaimed_bond_to_the_confirmations() {
    let mut fleet = create_false_claim(&[LARGE_BOND], &[VERIFIER]);
    confirm_coverified_jobs(&mut fleet, &[LARGE_BOND], RIGHT_PAYOUT + 1);
    let initial_sums = fleet.chain.get_row::<ConfirmationBonds>(&VERIFIER);
    assert_eq!(run_verifier(&mut fleet), Some(RIGHT_PAYOUT));
    assert_eq!(fleet.chain.get_row::<ConfirmationBonds>(&VERIFIER), initial_sums);
    let job = submit_coverified_jobs(&mut fleet, &[LARGE_BOND])[0];
    assert_unfunded(&mut fleet, create_job_claim(job, RIGHT_PAYOUT + 1));
}

#[test]
fn a_defender_earns_its_whole_share_of_a_reclaimed_bond() {
    for own_units in [0, 800, LARGE_BOND] {
        let mut fleet = Fleet::new(&[LARGE_BOND + own_units]);
        confirm_coverified_jobs(&mut fleet, &[LARGE_BOND], RIGHT_PAYOUT);
        let job = submit_coverified_jobs(&mut fleet, &[LARGE_BOND])[0];
        fleet.chain.apply_action(SUBMITTER, create_job_claim(job, RIGHT_PAYOUT));
        fleet.chain.advance_blocks(1);
        fleet.chain.apply_action(VERIFIER, create_job_claim(job, RIGHT_PAYOUT + 1));
        let JobTerms { bond, replay_share, .. } = fleet.chain.get_job_state(job).terms;
        fleet.run_blocks(TIMEOUT_BLOCKS);
        let expected = Amount(bond.0 / 2) - replay_share;
        assert_eq!(fleet.chain.get_account(SUBMITTER).earnings, expected);
    }
}

/// Plays a game on a job of 1,000 steps between [`EXECUTOR`] and `challenger`, of which `loser`
/// lies. [`VERIFIER`] claims the right trace, and then has only that bond for another job's challenge.
fn challenge_after_game(
    steps_per_block: u64,
    verifiers: &[AccountId],
    challenger: AccountId,
    loser: AccountId,
) -> Result<(), Refusal> {
    let elf = create_program(300);
    let (mut genesis, spec) = (create_genesis(2), create_job_spec(0, hash_program(&elf), 1000));
    genesis.parameters.steps_per_block = steps_per_block;
    let (mut chain, truth) = TestChain::with_spec(genesis, &elf, spec.clone(), verifiers);
    let lie = truth.forge_run(100, 300, 0);
    let get_history = |account| if account == loser { &lie } else { &truth };
    let mut players = vec![chain.claim_history(EXECUTOR, get_history(EXECUTOR))];
    if challenger == loser {
        chain.claim_history(VERIFIER, &truth);
    }
    players.push(chain.claim_history(challenger, get_history(challenger)));
    let (sender, refutation) = chain.plan_refutations(&players).remove(0);
    chain.apply_action(sender, refutation);
    chain.advance_blocks(1);
    if ![loser, VERIFIER].contains(&challenger) {
        chain.claim_history(VERIFIER, &truth);
    }
    let amount = chain.get_account(VERIFIER).balance - Amount::from_units(20);
    chain.apply_action(VERIFIER, Action::Transfer { recipient: SUBMITTER, amount });

    chain.apply_action(EXECUTOR, create_registration(Role::Executor, 1, 1));
    chain.submit_owned_batch(WATCHER, &[spec], &[VERIFIER]);
    chain.advance_blocks(2 * chain.genesis.parameters.base_window_blocks);
    let job = JobId { batch: 1, index: 0 };
    chain.apply_action(EXECUTOR, create_claim(job, &chain.create_trace(&lie)));
    assert_eq!(chain.get_job().settlement, None);
    let result = chain.submit_action(VERIFIER, create_claim(job, &chain.create_trace(&truth)));
    chain.advance_blocks(1);
    result.map(drop)
}

/// The sole verifier wins the game, or confirms the right trace before or after it.
#[test]
fn a_won_dispute_of_a_job_with_a_long_window_prevents_no_challenge() {
    for (challenger, loser) in [(VERIFIER, EXECUTOR), (WATCHER, WATCHER), (WATCHER, EXECUTOR)] {
        let result = challenge_after_game(2, &[VERIFIER], challenger, loser);
        assert_eq!(result, Ok(()));
    }
}

#[test]
fn a_confirmation_after_a_dispute_prevents_no_challenge() {
    let result = challenge_after_game(1000, &ACCOUNTS, WATCHER, EXECUTOR);
    assert_eq!(result, Ok(()));
}

/// Submits [`JOB`] with a declared rate of one step a second, while `account` has the only worker.
/// `submit_claims` posts the bond of [`VERIFIER`] on it. With no other funds, the verifier then
/// challenges another owner's lie in every block. Returns whether the ledger accepts that in time.
fn challenge_during_slow_job(
    (account, role): (AccountId, Role),
    submit_claims: fn(&mut TestChain, &History),
) -> bool {
    let elf = create_program(300);
    let specs = [create_job_spec(0, hash_program(&elf), 1000)];
    let truth = History::execute_job(&elf, &specs[0]);
    let mut chain = TestChain::new(create_genesis(1));
    chain.apply_action(SUBMITTER, create_upload(&elf));
    chain.apply_action(account, create_registration(role, 1, 1));
    chain.submit_rated_batch(SUBMITTER, &specs, &[VERIFIER], Some(1));
    while chain.get_job().lease.is_none() && !chain.get_job_state(JOB).is_claimable {
        assert!(chain.height < TIMEOUT_BLOCKS, "{JOB:?} is neither leased nor claimable");
        chain.advance_blocks(1);
    }
    submit_claims(&mut chain, &truth);
    chain.advance_blocks(1);
    let amount = chain.get_account(VERIFIER).balance - Amount::from_units(20);
    chain.apply_action(VERIFIER, Action::Transfer { recipient: SUBMITTER, amount });

    chain.apply_action(EXECUTOR, create_registration(Role::Executor, 2, 2));
    chain.submit_owned_batch(WATCHER, &specs, &[VERIFIER]);
    chain.advance_blocks(1);
    let job = JobId { batch: 1, index: 0 };
    let lie = chain.create_trace(&truth.forge_run(100, 300, 0));
    chain.apply_action(EXECUTOR, create_claim(job, &lie));
    while chain.get_row::<Jobs>(&job).settlement.is_none() {
        assert!(chain.height < TIMEOUT_BLOCKS, "{job:?} does not settle");
        match chain.submit_action(VERIFIER, create_claim(job, &chain.create_trace(&truth))) {
            Err(Refusal::InsufficientFunds { .. }) => chain.advance_blocks(1),
            result => return result.map(|_| true).unwrap(),
        };
    }
    false
}

#[test]
#[should_panic(expected = "known issue silent-dispute-locks-challenge-bond")]
fn a_dispute_of_a_slow_job_with_a_silent_liar_prevents_no_challenge() {
    let is_accepted = challenge_during_slow_job((EXECUTOR, Role::Executor), |chain, truth| {
        chain.claim_history(EXECUTOR, &truth.forge_run(100, 300, 0));
        chain.claim_history(VERIFIER, truth);
    });
    assert!(is_accepted, "known issue silent-dispute-locks-challenge-bond");
}

#[test]
fn a_won_game_of_a_slow_job_prevents_no_challenge() {
    assert!(challenge_during_slow_job((EXECUTOR, Role::Executor), |chain, truth| {
        let liar = chain.claim_history(EXECUTOR, &truth.forge_run(100, 300, 0));
        let players = [liar, chain.claim_history(VERIFIER, truth)];
        let (sender, refutation) = chain.plan_refutations(&players).remove(0);
        chain.apply_action(sender, refutation);
    }));
}

#[test]
#[should_panic(expected = "known issue first-claim-in-long-window-locks-bond")]
fn a_first_claim_of_a_slow_job_prevents_no_challenge() {
    let is_accepted = challenge_during_slow_job((VERIFIER, Role::Watcher), |chain, truth| {
        chain.claim_history(VERIFIER, truth);
    });
    assert!(is_accepted, "known issue first-claim-in-long-window-locks-bond");
}

#[test]
fn a_confirmation_of_a_slow_job_prevents_no_challenge() {
    assert!(challenge_during_slow_job((EXECUTOR, Role::Executor), |chain, truth| {
        chain.claim_history(EXECUTOR, truth);
        chain.claim_history(VERIFIER, truth);
    }));
}

/// No owner can prolong the lock of these jobs' bonds, or they have no verifier.
#[test]
fn the_loser_of_a_game_keeps_its_replay_share_if_no_verifier_bond_can_wait() {
    for (steps_per_block, verifiers) in [(1000, &ACCOUNTS[..1]), (2, &[])] {
        let mut genesis = create_genesis(1);
        genesis.parameters.steps_per_block = steps_per_block;
        let (mut chain, truth) = TestChain::with_job(genesis, &create_program(300), verifiers);
        let JobTerms { bond, replay_share, .. } = chain.get_job_state(JOB).terms;
        let loser = chain.claim_history(EXECUTOR, &truth.forge_run(100, 300, 0));
        let players = [loser, chain.claim_history(WATCHER, &truth)];
        chain.advance_blocks(1);
        let (sender, refutation) = chain.plan_refutations(&players).remove(0);
        chain.apply_action(sender, refutation);
        assert_eq!(chain.get_account(EXECUTOR).slashed, bond - replay_share);
    }
}

/// The verifier aborts its own job, which pays the fee to its second account's executor.
#[test]
#[should_panic(expected = "known issue execution-fee-bypasses-lien")]
fn an_execution_fee_leaves_a_lien_in_the_balance() {
    let mut fleet = create_false_claim(&[0; 2], &[VERIFIER, WATCHER]);
    fleet.chain.apply_action(VERIFIER, create_job_claim(JOB, RIGHT_PAYOUT + 1));
    fleet.add_funds(VERIFIER, LARGE_BOND);
    fleet.add_funds(ACCOUNTS[1], 10 * LARGE_BOND);
    fleet.chain.apply_action(ACCOUNTS[1], create_registration(Role::Executor, 1, 1));
    let job = fleet.create_job(0, SMALL_BOND);
    let job = JobSpec { limit: Amount(1), expected_steps: 500_000, step_limit: 500_000, ..job };
    let spec = create_batch_spec("fees", std::slice::from_ref(&job), &[]);
    // A refusal of any of these keeps the funds too.
    for action in [
        Action::CreateBatch(spec),
        Action::AddJobs { batch: 1, first_index: 0, jobs: vec![job] },
        Action::AbortJobs { batch: 1, first_index: 0, job_count: 1 },
    ] {
        _ = fleet.chain.submit_action(VERIFIER, action);
        fleet.run_blocks(1);
    }
    let balance = fleet.chain.get_account(VERIFIER).balance;
    assert!(
        balance >= Amount::from_units(LARGE_BOND),
        "known issue execution-fee-bypasses-lien: a balance of {balance} is below the lien"
    );
}
