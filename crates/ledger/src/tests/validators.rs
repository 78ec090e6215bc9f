//! Changes of the validator set (V1-V4).

mod fees;
mod handover;

use super::support::*;
use crate::{apply_block, find_approved_validators};
use gerdt_types::certificate::ConsensusKey;

/// The blocks that a handover waits for the watermarks of its two lanes (V1).
const WATERMARK_BLOCKS: u64 = gerdt_types::limits::RECEIPT_MARGIN_BLOCKS + 4;

fn get_operator(seed: u8) -> PublicKey {
    SecretKey::from_seed([seed; 32]).get_public_key()
}

fn create_set(seeds: &[u8]) -> ValidatorSet {
    ValidatorSet(Vec::from_iter(seeds.iter().map(|&seed| {
        let (operator_key, key) = (get_operator(seed), ConsensusKey::from_seed([seed; 32]));
        ValidatorInfo {
            name: seed.to_string(),
            operator_key,
            consensus_key: key.get_public_key(),
            proof_of_possession: key.create_proof_of_possession(&operator_key),
            peer_address: "127.0.0.1:1".into(),
            rpc_url: String::new(),
        }
    })))
}

fn create_chain(seeds: &[u8]) -> (TestChain, History) {
    let mut genesis = Genesis { validators: create_set(seeds), ..create_genesis(0) };
    genesis.parameters.epoch_length_blocks = 2;
    genesis.balances.extend((0..10).map(|seed| (get_operator(seed), INITIAL_BALANCE)));
    TestChain::with_job(genesis, &create_program(300), &[WATCHER])
}

fn create_approval(set_index: u32, seeds: &[u8]) -> Action {
    Action::ApproveValidators { set_index, validators: create_set(seeds) }
}

impl TestChain {
    fn find_approved(&self, height: Height) -> Option<ValidatorSet> {
        find_approved_validators(&self.state, height).unwrap()
    }

    /// Ends a block of the closing period, in which a handover of nothing completes (R11).
    fn complete_handover(&mut self) {
        self.advance_to_height(((self.height + WATERMARK_BLOCKS) | 1) + 1);
    }

    fn end_epoch(&mut self, seeds: &[u8]) {
        self.switch_validators(create_set(seeds));
    }

    fn switch_validators(&mut self, validators: ValidatorSet) {
        let mut block = self.create_block(0, [false; 4], Vec::new());
        block.header.next_validators = Some(validators);
        self.commit_block(apply_block(&self.genesis, &self.state, &block).unwrap());
    }
}

#[test]
fn change_needs_a_quorum_of_standing_approvals_and_cannot_be_replayed() {
    let (mut chain, _) = create_chain(&[0, 1, 2, 3]);
    let approval = create_approval(0, &[4, 1, 2, 3]);
    chain.assert_refused(get_operator(4), approval.clone(), Refusal::NotValidator(get_operator(4)));
    for (seed, seeds) in [
        (0, &[4, 1, 2, 3][..]),
        (1, &[4, 1, 2, 3]),
        (1, &[4, 1, 2, 3]),
        (2, &[1, 2, 3]),
        (0, &[0, 1, 2, 3]),
        (3, &[4, 1, 2, 3]),
    ] {
        chain.apply_action(get_operator(seed), create_approval(0, seeds));
        assert_eq!(chain.find_approved(Height::MAX), None);
    }
    chain.apply_action(get_operator(2), approval.clone());
    chain.complete_handover();
    let (height, closed) = (chain.height - 1, Refusal::ApprovalsClosed { set_index: 0 });
    chain.assert_refused(get_operator(0), create_approval(0, &[1, 2, 3]), closed.clone());

    chain.end_epoch(&[4, 1, 2, 3]);
    chain.assert_refused(get_operator(1), approval, closed);
    let second = create_approval(1, &[4, 1, 2]);
    chain.assert_refused(get_operator(0), second.clone(), Refusal::NotValidator(get_operator(0)));
    for seed in [4, 1, 2] {
        chain.apply_action(get_operator(seed), second.clone());
    }
    chain.complete_handover();
    assert_eq!(
        [height - 1, height, chain.height - 1].map(|height| chain.find_approved(height)),
        [None, Some(create_set(&[4, 1, 2, 3])), Some(create_set(&[4, 1, 2]))]
    );
}

#[test]
fn set_that_could_halt_the_chain_is_never_approved() {
    let (mut chain, _) = create_chain(&[0, 1, 2, 3]);
    for seeds in [&[][..], &[0, 1, 4, 5], &[0, 1, 2, 3, 4, 5], &[0, 0, 0, 0]] {
        let result = chain.submit_action(get_operator(0), create_approval(0, seeds));
        assert!(matches!(result, Err(Refusal::OutOfRange { .. })), "{seeds:?}: {result:?}");
    }
    let mut validators = create_set(&[0, 1, 2, 3, 4]);
    validators.0[4].operator_key = get_operator(5);
    let forged = Action::ApproveValidators { set_index: 0, validators };
    for (action, expected) in
        [(forged, None), (create_approval(0, &[0, 1, 2]), Some(create_set(&[0, 1, 2])))]
    {
        for seed in 0..3 {
            chain.apply_action(get_operator(seed), action.clone());
        }
        chain.complete_handover();
        assert_eq!(chain.find_approved(Height::MAX), expected);
    }
}

/// Validators 0 and 3 to 6 could hold a challenge. The other two and the Byzantine 0 are a quorum
/// of the successor, so their watermarks from before the switch must not count after it.
#[test]
fn watermarks_of_the_previous_set_expire_nothing_under_its_successor() {
    let (mut chain, truth) = create_chain(&[0, 1, 2, 3, 4, 5, 6]);
    chain.claim_history(EXECUTOR, &truth);
    chain.claim_history(WATCHER, &truth);
    chain.advance_congested_blocks(20, &Lane::ALL);
    let old_watermarks = chain.create_watermarks(0..3, ALL_DRAINED);
    chain.end_block_with(old_watermarks.clone());
    chain.end_epoch(&[0, 1, 2, 3]);
    chain.end_block_with(old_watermarks);
    assert_eq!(chain.get_job().status, JobStatus::Claimed);
    chain.end_vouched_block(0..3);
    assert_eq!(chain.get_job().status, JobStatus::Final);
}

/// Returns a chain of seven validators on which a lie stands, the right trace, and its challenge.
fn create_chain_with_lie() -> (TestChain, History, Transaction) {
    let (mut chain, truth) = create_chain(&[0, 1, 2, 3, 4, 5, 6]);
    let lie = truth.forge_run(100, 300, 0);
    chain.claim_history(EXECUTOR, &lie);
    chain.claim_history(WATCHER, &lie);
    let challenge = create_claim(JOB, &chain.create_trace(&truth));
    let challenge = chain.create_transaction(SUBMITTER, SUBMITTER, challenge);
    chain.check_transaction(&challenge).unwrap();
    (chain, truth, challenge)
}

/// Validators 0 and 3 to 6 give receipts for a challenge, whose sender then dies. Validator 0 is
/// Byzantine, and messages of the other holders are delayed while a change is approved.
#[test]
fn a_saved_challenge_outlasts_a_change_that_is_approved_after_its_receipts() {
    let next = create_set(&[0, 1, 2, 3]);
    let waiver = Action::WaiveHandover { digest: next.compute_digest() };
    let approvals = [create_approval(0, &[0, 1, 2, 3]), waiver];
    for approvals in [&approvals[..1], &approvals] {
        let (mut chain, _, challenge) = create_chain_with_lie();
        chain.apply_approvals(&[0, 1, 2, 3, 4], approvals);
        for _ in 0..2 {
            chain.advance_congested_blocks(20, &Lane::ALL);
            // An honest holder signs no watermark beyond its receipt (T3).
            chain.end_vouched_block(0..3);
        }
        assert_eq!(chain.get_job().status, JobStatus::Claimed);
        if let Some(validators) = chain.find_approved(chain.height - 1) {
            chain.switch_validators(validators);
        }
        chain.end_vouched_block(0..3);
        chain.submit_transaction(&challenge).unwrap();

        // Validators 5 and 6 stay down.
        (0..4).for_each(|_| chain.end_vouched_block(0..5));
        assert_eq!(chain.find_approved(Height::MAX).as_ref(), Some(&next));
    }
}

/// The holders vouch for the `dispute` lane, until a sybil's challenge moves theirs into it. Then they
/// vouch for the `challenge` lane.
#[test]
fn a_saved_challenge_that_changes_its_lane_still_delays_a_change() {
    let (mut chain, truth, challenge) = create_chain_with_lie();
    chain.apply_approvals(&[0, 1, 2, 3, 4], &[create_approval(0, &[0, 1, 2, 3])]);
    chain.advance_congested_blocks(20, &[Lane::Challenge]);
    let watermarks = chain.create_watermarks(0..7, Lane::ALL.map(|lane| lane != Lane::Challenge));
    chain.end_block_with(watermarks);
    chain.claim_history(get_operator(9), &truth.forge_run(200, 300, 0));
    assert_eq!(chain.check_transaction(&challenge).unwrap().lane, Lane::Dispute);
    chain.advance_congested_blocks(20, &[Lane::Dispute]);
    assert_eq!(chain.find_approved(Height::MAX), None);
    chain.submit_transaction(&challenge).unwrap();
    chain.advance_blocks(2);
    assert_eq!(chain.find_approved(Height::MAX), Some(create_set(&[0, 1, 2, 3])));
}

#[test]
fn attestations_count_only_for_current_members_and_survive_a_lower_threshold() {
    for (seeds, retained_count) in [(&[1, 2, 3, 4][..], 1), (&[0, 1, 2, 3], 0)] {
        let (mut chain, truth) = create_chain(&[0, 1, 2, 3, 4, 5, 6]);
        chain.claim_history(EXECUTOR, &truth.forge_run(100, 300, 0));
        chain.claim_history(WATCHER, &truth);
        chain.advance_blocks(chain.get_terms().game_blocks + 1);
        let target = chain.list_replay_targets()[0];
        let attestation = Action::Attest(chain.create_statement(&truth, target).unwrap());
        for seed in [0, 1] {
            chain.apply_action(get_operator(seed), attestation.clone());
        }
        chain.end_epoch(seeds);
        assert_eq!(chain.get_row::<Replays>(&(JOB, target)).attestations.len(), retained_count);
        for &seed in &seeds[retained_count..2] {
            chain.apply_action(get_operator(seed), attestation.clone());
        }
        assert_eq!(chain.list_replay_targets(), []);
    }
}

/// Returns approvals of a rule change and of an issuance.
fn create_other_approvals(chain: &TestChain) -> [Action; 2] {
    let parameters = Parameters { watch_cores: 7, ..chain.genesis.parameters };
    let issuance = Issuance { name: "a".into(), recipient: WATCHER, amount: Amount(5) };
    [
        Action::ApproveRules(
            RuleChange::create_empty(0, parameters, chain.genesis.compute_protocol_parameters())
                .into(),
        ),
        Action::ApproveIssuance(issuance),
    ]
}

impl TestChain {
    fn apply_approvals(&mut self, seeds: &[u8], approvals: &[Action]) {
        for approval in approvals {
            seeds
                .iter()
                .for_each(|&seed| _ = self.apply_action(get_operator(seed), approval.clone()));
        }
    }

    /// Returns the number of rule changes, and the money that has been issued.
    fn get_adoptions(&self) -> (u32, Option<Amount>) {
        (self.genesis.load_parameters(&self.state).unwrap().0, self.find_row::<IssuedTotals>(&()))
    }
}

#[test]
fn a_lower_quorum_adopts_standing_approvals_once() {
    let genesis = Genesis::clone(&create_chain(&[0, 1, 2, 3, 4]).0.genesis);
    let mut chain = TestChain::new(genesis);
    let approvals = create_other_approvals(&chain);
    chain.apply_approvals(&[0, 1, 2], &approvals);
    for seeds in [[0, 1, 2, 3], [0, 1, 2, 5]] {
        chain.end_epoch(&seeds);
        assert_eq!(chain.get_adoptions(), (1, Some(Amount(5))));
    }
}

#[test]
fn a_validator_that_returns_has_no_standing_approvals() {
    let (mut chain, _) = create_chain(&[0, 1, 2, 3]);
    let approvals = create_other_approvals(&chain);
    chain.apply_approvals(&[0], &approvals);
    chain.end_epoch(&[4, 1, 2, 3]);
    chain.end_epoch(&[0, 1, 2, 3]);
    chain.apply_approvals(&[1, 2], &approvals);
    assert_eq!(chain.get_adoptions(), (0, None));
}
