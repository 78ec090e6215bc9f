//! The activation of version 7 on a chain of version 6 (U2, U4), and its grace period (U6).

use super::support::*;
use crate::apply_block;
use crate::schema::GraceCursor;
use gerdt_types::limits::MAX_EXTENSION_COUNT;

/// Returns a chain of version 6 on which [`EXECUTOR`] leases [`JOB`].
fn start_old_chain(verifiers: &[AccountId]) -> (TestChain, History) {
    let genesis = Genesis { protocol_version: 6, ..create_genesis(4) };
    TestChain::with_job(genesis, &create_program(300), verifiers)
}

fn get_grace_end_height(chain: &TestChain) -> Height {
    chain.get_row::<GraceEndHeights>(&())
}

#[test]
fn an_activation_applies_once_and_a_later_version_stops_the_validator() {
    let (mut chain, _) = start_old_chain(&[]);
    chain.activate_protocol(6);
    assert_eq!(chain.find_row::<ActiveProtocolVersion>(&()), None);
    assert_eq!(chain.find_row::<GraceEndHeights>(&()), None);

    let expected_end_height = chain.height + chain.genesis.compute_grace_blocks();
    for version in [7, 7, 6] {
        chain.activate_protocol(version);
        assert_eq!(chain.get_row::<ActiveProtocolVersion>(&()), 7);
        assert_eq!(get_grace_end_height(&chain), expected_end_height);
    }
    let transactions = vec![chain.create_activation(PROTOCOL_VERSION + 1)];
    let block = chain.create_block(0, ALL_DRAINED, transactions);
    let error = apply_block(&chain.genesis, &chain.state, &block).unwrap_err();
    assert_eq!(error, UnsupportedVersion(PROTOCOL_VERSION + 1).into());
}

#[test]
fn a_new_chain_has_no_grace_period() {
    let (mut chain, _) = TestChain::with_default_job(&[]);
    chain.activate_protocol(PROTOCOL_VERSION);
    assert_eq!(chain.find_row::<GraceEndHeights>(&()), None);
}

/// The activation finds the job unclaimed, open, about to close, or waiting for its verifier.
#[test]
fn a_lie_on_a_stored_job_can_be_challenged_after_the_grace_period() {
    for (claimed_blocks, verifiers) in
        [(None, &[][..]), (Some(0), &[]), (Some(11), &[]), (Some(199), &[get_sybil(0)])]
    {
        let (mut chain, truth) = start_old_chain(verifiers);
        let lie = truth.forge_run(100, 300, 0);
        let liar = claimed_blocks.map(|block_count| {
            let liar = chain.claim_history(EXECUTOR, &lie);
            chain.advance_blocks(block_count);
            liar
        });
        chain.activate_protocol(7);
        let liar = liar.unwrap_or_else(|| chain.claim_history(EXECUTOR, &lie));
        chain.advance_to_height(get_grace_end_height(&chain) + chain.get_terms().window_blocks);
        let watcher = chain.claim_history(WATCHER, &truth);
        chain.play_games(&[liar, watcher]);
        chain.assert_settles_to(&truth);
    }
}

/// Validators have saved that extension, so its sender may be dead.
#[test]
fn a_last_extension_that_the_activation_makes_obsolete_still_buys_its_replay() {
    let (mut chain, truth) = start_old_chain(&[]);
    chain.claim_history(EXECUTOR, &truth.forge_run(100, 300, 0));
    let create_extension = |chain: &TestChain| Action::ExtendWindow {
        job: JOB,
        deadline_height: chain.get_job().window_deadline_height.unwrap(),
    };
    for _ in 1..MAX_EXTENSION_COUNT {
        chain.apply_action(WATCHER, create_extension(&chain));
    }
    let last_extension = create_extension(&chain);
    chain.activate_protocol(7);
    chain.advance_blocks(1);
    chain.assert_refused(WATCHER, last_extension, Refusal::Duplicate);
    assert_eq!(chain.list_replay_targets(), [ReplayTarget::Job]);
    chain.serve_replays(&truth);
    chain.assert_settles_to(&truth);
}

/// A block's transactions precede its postponements.
#[test]
fn a_verifier_settles_no_job_in_the_first_block_of_the_grace_period() {
    let (mut chain, truth) = start_old_chain(&[WATCHER]);
    chain.claim_history(EXECUTOR, &truth);
    chain.advance_blocks(100);
    chain.activate_protocol(7);
    chain.claim_history(WATCHER, &truth);
    let settlement = chain.assert_settles_to(&truth);
    assert!(settlement.is_verified && settlement.height > get_grace_end_height(&chain));
}

#[test]
fn the_window_of_a_job_that_is_admitted_in_the_grace_period_starts_at_its_end() {
    let (mut chain, _) = start_old_chain(&[]);
    let spec = chain.get_row::<JobSpecs>(&JOB);
    let close_blocks = chain.get_job().window_deadline_height.unwrap() - 1;
    chain.activate_protocol(7);
    let end_height = get_grace_end_height(&chain);
    for (batch, height) in (1..).zip([chain.height, end_height - 1, end_height + 5]) {
        chain.advance_to_height(height);
        chain.submit_owned_batch(get_sybil(batch as usize), std::slice::from_ref(&spec), &[]);
        chain.advance_blocks(1);
        let job = chain.get_row::<Jobs>(&JobId { batch, index: 0 });
        assert_eq!(job.window_deadline_height, Some(height.max(end_height) + close_blocks));
    }
}

#[test]
fn every_job_of_a_large_batch_is_postponed_once_before_any_timer_fires() {
    let genesis = Genesis { protocol_version: 6, ..create_genesis(0) };
    let (mut chain, elf) = (TestChain::new(genesis), create_program(300));
    chain.is_audited = false;
    let specs = (0..9000).map(|index| create_job_spec(index, hash_program(&elf), 1000));
    let specs = Vec::from_iter(specs);
    chain.apply_action(SUBMITTER, create_upload(&elf));
    chain.submit_batch(&specs, &[]);
    let last_id = get_job_id(specs.len() - 1);
    chain.open_claims(last_id);
    let trace = History::execute_job(&elf, &specs[0]).to_trace(64);
    chain.apply_action(EXECUTOR, create_claim(last_id, &trace));
    let list_deadlines = |chain: &TestChain| {
        let jobs = chain.list_rows::<Jobs>(&()).into_iter();
        Vec::from_iter(jobs.map(|(_, job)| job.window_deadline_height.unwrap()))
    };
    let old_deadlines = list_deadlines(&chain);
    // The last job's window would expire in the block after the activation.
    chain.height = old_deadlines[specs.len() - 1] + 1;
    chain.activate_protocol(7);
    chain.advance_blocks(3);

    assert_eq!(chain.find_row::<GraceCursor>(&()), None);
    assert_eq!(chain.get_row::<Jobs>(&last_id).status, JobStatus::Claimed);
    let expected = get_grace_end_height(&chain) + chain.get_terms().window_blocks;
    assert_eq!(list_deadlines(&chain), vec![expected; specs.len()]);
    chain.assert_invariants();
}
