//! Windows against an owner who picks the rate, the expected steps and the program (C6, C10).

use super::support::*;
use gerdt_types::limits::MAX_EXTENSION_COUNT;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const BASE_WINDOW_BLOCKS: u64 = 10;

fn get_deadline(chain: &TestChain) -> Height {
    chain.get_job().window_deadline_height.unwrap()
}

fn create_extension(chain: &TestChain) -> Action {
    Action::ExtendWindow { job: JOB, deadline_height: get_deadline(chain) }
}

/// Starts a job whose executor lies.
fn start_lie(verifiers: &[AccountId]) -> (TestChain, History) {
    let genesis = create_genesis(4);
    let (mut chain, truth) = TestChain::with_job(genesis, &create_program(300), verifiers);
    chain.claim_history(EXECUTOR, &truth.forge_run(100, 300, 0));
    (chain, truth)
}

/// Ends `block_count` blocks, in which [`WATCHER`] extends the window at each deadline.
fn extend_for_blocks(chain: &mut TestChain, block_count: u64) {
    for _ in 0..block_count {
        if chain.height == get_deadline(chain) {
            _ = chain.submit_action(WATCHER, create_extension(chain));
        }
        chain.advance_blocks(1);
    }
}

#[test]
fn a_rate_above_the_cap_does_not_shorten_the_queue() {
    let mut genesis = create_genesis(0);
    genesis.parameters.watch_cores = 1;
    let (mut chain, elf) = (TestChain::new(genesis), create_program(10));
    chain.apply_action(SUBMITTER, create_upload(&elf));
    let jobs = (0..40).map(|index| create_job_spec(index, hash_program(&elf), 1000));
    chain.submit_rated_batch(SUBMITTER, &Vec::from_iter(jobs), &[], Some(1 << 46));
    let deadline_height = chain.get_row::<Jobs>(&get_job_id(39)).window_deadline_height;
    assert_eq!(deadline_height, Some(1 + BASE_WINDOW_BLOCKS + 40));
}

/// Returns whether a watcher that reaches the cap is late for a job of an owner that submits
/// batches with random rates and lengths.
fn is_watcher_late(seed: u64) -> bool {
    let (mut random, mut genesis) = (ChaCha8Rng::seed_from_u64(seed), create_genesis(0));
    genesis.parameters.watch_cores = random.random_range(1..5);
    // The steps that each core has to execute.
    let mut core_steps = vec![0; genesis.parameters.watch_cores as usize];
    let (mut chain, elf) = (TestChain::new(genesis), create_program(10));
    chain.apply_action(SUBMITTER, create_upload(&elf));
    for _ in 0..4 {
        let jobs = Vec::from_iter((0..5).map(|index| {
            create_job_spec(index, hash_program(&elf), random.random_range(1..100_000))
        }));
        chain.submit_rated_batch(SUBMITTER, &jobs, &[], Some(1 << random.random_range(8..=46)));
    }
    chain.list_rows::<Jobs>(&()).into_iter().any(|(id, job)| {
        let step_count = core_steps.iter_mut().min().unwrap();
        *step_count += chain.get_row::<JobSpecs>(&id).step_limit;
        let end_height = 1 + chain.genesis.parameters.compute_run_blocks(*step_count);
        job.window_deadline_height.unwrap() < end_height + BASE_WINDOW_BLOCKS
    })
}

#[test]
fn no_declared_rate_makes_a_watcher_at_the_cap_late() {
    assert_eq!((0..100).find(|&seed| is_watcher_late(seed)), None);
    super::PLANTED_FAULT.set(Some(super::Fault::QueueUsesDeclaredRate));
    assert!((0..100).any(is_watcher_late));
}

#[test]
fn a_watcher_that_needs_many_windows_still_eliminates_a_lie() {
    for verifiers in [&[][..], &[get_sybil(0)]] {
        let (mut chain, truth) = start_lie(verifiers);
        for &verifier in verifiers {
            chain.claim_history(verifier, &truth.forge_run(100, 300, 0));
        }
        extend_for_blocks(&mut chain, 10 * BASE_WINDOW_BLOCKS);
        chain.claim_history(WATCHER, &truth);
        chain.advance_blocks(chain.get_terms().game_blocks + 1);
        chain.serve_replays(&truth);
        chain.assert_settles_to(&truth);
    }
}

#[test]
fn the_last_extension_leaves_the_job_to_a_replay_for_one_bond_in_total() {
    let (mut chain, truth) = start_lie(&[]);
    // The bond at a limit of 0.
    let bond = chain.genesis.parameters.min_bond + Amount(2 * chain.get_terms().replay_share.0);
    let deadline_height = get_deadline(&chain);
    extend_for_blocks(&mut chain, 1000);
    let extension_count = u64::from(MAX_EXTENSION_COUNT);
    assert_eq!(get_deadline(&chain), deadline_height + extension_count * 2 * BASE_WINDOW_BLOCKS);
    // Each transaction also pays 0.01 for its size.
    assert_eq!(chain.get_account(WATCHER).fees_paid, bond + Amount(extension_count));
    chain.assert_refused(get_sybil(0), create_extension(&chain), Refusal::Duplicate);
    assert_eq!(chain.list_replay_targets(), [ReplayTarget::Job]);
    chain.serve_replays(&truth);
    chain.assert_settles_to(&truth);
    assert_eq!(chain.list_eliminations(), [Some(Evidence::JobReplay)]);
    chain.advance_blocks(chain.genesis.parameters.retention_blocks + 2);
    assert!(chain.find_job_state(JOB).is_none());
}

#[test]
fn an_extension_needs_a_claim_the_current_deadline_funds_and_an_open_window() {
    let (mut chain, truth) = TestChain::with_default_job(&[]);
    let refusal = create_range_refusal("the number of standing traces", 0, 1, u32::MAX.into());
    chain.assert_refused(WATCHER, create_extension(&chain), refusal);
    chain.claim_history(EXECUTOR, &truth);
    let (extension, height) = (create_extension(&chain), get_deadline(&chain));
    let refusal = create_range_refusal("deadline_height", height + 1, height, height);
    chain.assert_refused(
        WATCHER,
        Action::ExtendWindow { job: JOB, deadline_height: height + 1 },
        refusal,
    );
    let result = chain.submit_action(get_worker(0), extension.clone());
    assert!(matches!(result, Err(Refusal::InsufficientFunds { .. })));
    chain.apply_action(
        WATCHER,
        Action::AuthorizeWorker { worker: get_worker(0), is_authorized: true },
    );
    let result = chain.submit_worker_action(WATCHER, get_worker(0), extension.clone());
    assert_eq!(result.unwrap().lane, Lane::Challenge);
    chain.assert_refused(WATCHER, extension, Refusal::Duplicate);

    chain.claim_history(get_sybil(0), &truth.forge_run(1, 300, 0));
    chain.advance_to_height(get_deadline(&chain) + 3);
    chain.assert_refused(WATCHER, create_extension(&chain), Refusal::WindowClosed);
}

#[test]
fn a_verifier_cannot_close_a_window_ahead_of_a_challenge_or_extension_in_time() {
    let (mut chain, truth) = start_lie(&[get_sybil(0)]);
    let (lie, mut extended) = (truth.forge_run(100, 300, 0), chain.clone());
    // Receipts up to the deadline hold the `challenge` lane's inclusion height.
    chain.advance_congested_blocks(5 * BASE_WINDOW_BLOCKS, &[Lane::Challenge]);
    chain.claim_history(get_sybil(0), &lie);
    chain.advance_congested_blocks(5, &[Lane::Challenge]);
    chain.claim_history(WATCHER, &truth);

    // The deadline expires, and only the verifier keeps the window open.
    extended.advance_blocks(5 * BASE_WINDOW_BLOCKS);
    extended.apply_action(WATCHER, create_extension(&extended));
    extended.claim_history(get_sybil(0), &lie);
    extended.advance_blocks(2 * BASE_WINDOW_BLOCKS);
    extended.claim_history(WATCHER, &truth);
    assert_eq!([chain, extended].map(|chain| chain.get_job().status), [JobStatus::Disputed; 2]);
}

#[test]
fn the_owners_limit_does_not_raise_the_price_of_extensions() {
    let [small_fees, large_fees] = [1, 1_000_000].map(|units| {
        let elf = create_program(300);
        let spec = JobSpec {
            limit: Amount::from_units(units),
            ..create_job_spec(0, hash_program(&elf), 1000)
        };
        let (mut chain, truth) = TestChain::with_spec(create_genesis(4), &elf, spec, &[]);
        chain.claim_history(EXECUTOR, &truth);
        extend_for_blocks(&mut chain, 1000);
        assert_eq!(chain.list_replay_targets(), [ReplayTarget::Job]);
        chain.get_account(WATCHER).fees_paid
    });
    assert_eq!(large_fees, small_fees);
}

#[test]
fn only_a_large_input_adds_a_job_header() {
    for (input_bytes, has_header) in [(512, false), (513, true)] {
        let mut chain = TestChain::new(create_genesis(0));
        let elf = create_program(10);
        chain.apply_action(SUBMITTER, create_upload(&elf));
        let header = JobSpec { input: Vec::new(), ..create_job_spec(0, hash_program(&elf), 1000) };
        chain.submit_batch(&[JobSpec { input: vec![7; input_bytes], ..header.clone() }], &[]);
        assert_eq!(chain.find_row::<JobHeaders>(&JOB), has_header.then_some(header));
    }
}

#[test]
fn a_rule_change_keeps_the_extension_price_of_an_admitted_job() {
    let compute_fees = |min_bond_percent: u64| {
        let (mut chain, _) = start_lie(&[]);
        let mut parameters = chain.genesis.parameters;
        parameters.min_bond = Amount(parameters.min_bond.0 * min_bond_percent / 100);
        parameters.slot_deposit += Amount(1);
        for index in 0..3 {
            let change = RuleChange::create_empty(
                0,
                parameters,
                chain.genesis.compute_protocol_parameters(),
            );
            let (recipient, amount) = (get_validator(index), Amount::from_units(10));
            let name = format!("fees-{index}");
            chain.apply_action(SUBMITTER, Action::NamedTransfer { name, recipient, amount });
            chain.apply_action(recipient, Action::ApproveRules(change.into()));
        }
        chain.advance_blocks(1);
        assert_eq!(chain.get_row::<ActiveParameters>(&()), (1, parameters));
        for _ in 0..MAX_EXTENSION_COUNT {
            chain.apply_action(WATCHER, create_extension(&chain));
        }
        chain.get_account(WATCHER).fees_paid
    };
    assert_eq!([50, 200].map(compute_fees), [compute_fees(100); 2]);
}
