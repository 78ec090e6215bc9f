//! The handover of stored results and data files before a validator change (R11).

use super::{WATERMARK_BLOCKS, create_approval, create_set, get_operator};
use crate::tests::data::{create_data_acknowledgement, create_data_verdict, create_pack};
use crate::tests::support::*;
use gerdt_types::{data::FIRST_DATA_NUMBER, storage::EncodingNumber};

const EPOCH_BLOCKS: u64 = 20;
const SEVEN: &[u8] = &[0, 1, 2, 3, 4, 5, 6];
/// Of these, three reconstruct a result of [`SEVEN`], and one may fail.
const FOUR: &[u8] = &[0, 1, 2, 3];
/// A quorum of [`SEVEN`] with only two of [`FOUR`].
const WITHOUT_2_AND_3: &[u8] = &[0, 1, 4, 5, 6];

/// Returns a chain at the start of an epoch, on which encoding 0 is pending.
fn create_chain(seeds: &[u8], shard_count: u16) -> TestChain {
    let mut genesis = Genesis { validators: create_set(seeds), ..create_genesis(0) };
    genesis.parameters.epoch_length_blocks = EPOCH_BLOCKS;
    genesis.balances.extend((0..10).map(|seed| (get_operator(seed), INITIAL_BALANCE)));
    let (mut chain, truth) = TestChain::with_job(genesis, &create_program(300), &[]);
    let mut trace = chain.create_trace(&truth);
    trace.terminal_state.result_bytes = 100;
    chain.apply_action(EXECUTOR, create_shard_claim(JOB, &trace, shard_count, 1));
    chain.advance_to_next_epoch();
    chain
}

impl TestChain {
    pub fn apply_as_operators(&mut self, seeds: &[u8], action: Action) {
        for &seed in seeds {
            self.apply_action(get_operator(seed), action.clone());
        }
    }

    pub fn acknowledge_as_operators(&mut self, seeds: &[u8], number: EncodingNumber) {
        for key in seeds.iter().copied().map(get_operator) {
            let generation = self.find_row::<HolderGenerations>(&key).unwrap_or(0);
            let groups = vec![(0, 1 << number)];
            self.apply_action(key, Action::AcknowledgeShards { generation, groups });
        }
    }

    fn confirm_handover(&mut self, seeds: &[u8]) {
        let height = self.get_row::<Handovers>(&()).height;
        self.advance_blocks(1);
        self.apply_as_operators(seeds, Action::ConfirmHandover { height });
    }

    /// Ends the first block of the next epoch, without a switch. Returns whether one is due.
    fn advance_to_next_epoch(&mut self) -> bool {
        self.advance_to_height(self.height.next_multiple_of(EPOCH_BLOCKS) + 1);
        self.find_approved(Height::MAX).is_some()
    }

    fn advance_to_closing_period(&mut self) {
        self.advance_to_height(self.height.next_multiple_of(EPOCH_BLOCKS) - EPOCH_BLOCKS / 2);
    }
}

#[test]
fn a_change_waits_until_the_remaining_validators_hold_an_earlier_result() {
    let mut chain = create_chain(SEVEN, 7);
    chain.acknowledge_as_operators(WITHOUT_2_AND_3, 0);
    chain.apply_as_operators(WITHOUT_2_AND_3, create_approval(0, FOUR));
    assert!(!chain.advance_to_next_epoch());
    chain.confirm_handover(&[0, 1, 2]);
    let height = chain.get_row::<Handovers>(&()).height;
    for (seed, height) in [(0, height), (4, height), (3, height - 1)] {
        chain.assert_refused(
            get_operator(seed),
            Action::ConfirmHandover { height },
            Refusal::Duplicate,
        );
    }
    assert!(!chain.advance_to_next_epoch());
    chain.confirm_handover(&[3]);
    assert!(chain.advance_to_next_epoch());
    chain.end_epoch(FOUR);
    assert_eq!(
        (chain.find_row::<Handovers>(&()), chain.find_row::<HandoverValidators>(&())),
        (None, None)
    );
}

/// Each of these validators has one of seven shards, and after the change it would stand for two.
#[test]
fn an_acknowledgement_from_before_a_change_of_the_shard_assignment_cannot_be_repeated() {
    let mut chain = create_chain(SEVEN, 7);
    let old_action = Action::AcknowledgeShards { generation: 0, groups: vec![(0, 1)] };
    chain.apply_as_operators(&[0, 1, 2], old_action.clone());
    chain.apply_as_operators(&[0, 1, 2, 3, 4], create_approval(0, FOUR));
    chain.confirm_handover(FOUR);
    assert!(chain.advance_to_next_epoch());
    chain.end_epoch(FOUR);
    for seed in [0, 1, 2] {
        chain.assert_refused(get_operator(seed), old_action.clone(), Refusal::Duplicate);
    }
    assert!(!chain.is_dispersed(0));
    chain.acknowledge_as_operators(&[0, 1, 2], 0);
    assert!(chain.is_dispersed(0));
}

#[test]
fn a_change_waits_for_the_holders_of_the_archive_and_pauses_its_sealing() {
    let mut genesis = Genesis { validators: create_set(SEVEN), ..create_genesis(0) };
    genesis.parameters.epoch_length_blocks = EPOCH_BLOCKS;
    genesis.parameters.result_retention_blocks = 7;
    genesis.balances.extend((0..10).map(|seed| (get_operator(seed), INITIAL_BALANCE)));
    let (mut chain, _) = TestChain::with_job(genesis, &create_program(300), &[]);
    chain.submit_batch(&[chain.get_row::<JobSpecs>(&JOB)], &[]);
    let create_abort = |batch| Action::AbortJobs { batch, first_index: 0, job_count: 1 };
    chain.apply_action(SUBMITTER, create_abort(0));
    chain.advance_to_next_epoch();
    let archived_rows = chain.archived_rows.clone();
    assert!(!archived_rows.is_empty());

    chain.apply_as_operators(WITHOUT_2_AND_3, create_approval(0, FOUR));
    chain.apply_action(SUBMITTER, create_abort(1));
    chain.confirm_handover(&[0]);
    assert!(!chain.advance_to_next_epoch() && !chain.advance_to_next_epoch());
    chain.confirm_handover(&[1]);
    assert!(chain.advance_to_next_epoch());
    assert_eq!(chain.archived_rows, archived_rows);
    chain.end_epoch(FOUR);
    chain.advance_to_next_epoch();
    assert_eq!(chain.archived_rows.len(), 2 * archived_rows.len());
}

#[test]
fn a_result_that_too_few_remaining_validators_hold_voids_their_confirmations() {
    for (acknowledgers, expected) in [(WITHOUT_2_AND_3, false), (&SEVEN[..5], true)] {
        let mut chain = create_chain(SEVEN, 7);
        chain.apply_as_operators(WITHOUT_2_AND_3, create_approval(0, FOUR));
        chain.confirm_handover(FOUR);
        chain.acknowledge_as_operators(acknowledgers, 0);
        assert!(chain.is_dispersed(0));
        assert_eq!(chain.advance_to_next_epoch(), expected);
    }
}

#[test]
fn such_a_result_stays_pending_once_the_handover_is_complete() {
    let mut chain = create_chain(SEVEN, 7);
    chain.apply_as_operators(WITHOUT_2_AND_3, create_approval(0, FOUR));
    chain.confirm_handover(FOUR);
    assert!(chain.advance_to_next_epoch());
    chain.acknowledge_as_operators(&[0, 1, 2, 4, 5, 6], 0);
    assert!(!chain.is_dispersed(0));
    // Three acknowledgements of one shard each are no quorum of the successor.
    chain.end_epoch(FOUR);
    assert!(!chain.is_dispersed(0));
    chain.acknowledge_as_operators(&[0, 1, 2], 0);
    assert!(chain.is_dispersed(0));
}

/// The last header commits to an earlier state, so it cannot name the successor. Then validator 0 is down.
#[test]
fn a_confirmation_in_the_last_block_of_an_epoch_defers_no_result_in_the_next() {
    let mut chain = create_chain(FOUR, 4);
    chain.apply_as_operators(&[0, 1, 2], create_approval(0, &[0, 1, 2, 4]));
    chain.advance_to_height(2 * EPOCH_BLOCKS - 2);
    chain.confirm_handover(&[0, 1, 2]);
    assert_eq!(chain.find_approved(chain.height - 1), None);
    chain.advance_to_next_epoch();
    chain.acknowledge_as_operators(&[1, 2, 3], 0);
    assert!(chain.is_dispersed(0));
    chain.confirm_handover(&[0, 1, 2]);
    assert!(chain.advance_to_next_epoch());
}

/// The last header commits to a state before the completion, so it names no successor. Then validator 0 is down.
#[test]
#[should_panic(expected = "known issue lagging-header-defers-results")]
fn a_last_header_that_misses_a_complete_handover_defers_no_result() {
    let mut chain = create_chain(FOUR, 4);
    chain.apply_as_operators(&[0, 1, 2], create_approval(0, &[0, 1, 2, 4]));
    chain.confirm_handover(&[0, 1, 2]);
    assert!(chain.advance_to_next_epoch());
    chain.acknowledge_as_operators(&[1, 2, 3], 0);
    assert!(chain.is_dispersed(0), "known issue lagging-header-defers-results");
}

#[test]
fn no_handover_completes_in_the_last_32_blocks_of_a_long_epoch() {
    for (ready_height, expected) in [(567, 567), (568, 944), (599, 944)] {
        let mut genesis = Genesis { validators: create_set(FOUR), ..create_genesis(0) };
        genesis.parameters.epoch_length_blocks = 600;
        genesis.balances.extend(FOUR.iter().map(|&seed| (get_operator(seed), INITIAL_BALANCE)));
        let mut chain = TestChain::new(genesis);
        chain.advance_to_height(ready_height - WATERMARK_BLOCKS);
        chain.apply_as_operators(&[0, 1, 2], create_approval(0, &[0, 1, 2, 4]));
        chain.advance_to_height(expected + 1);
        assert_eq!(chain.get_row::<ValidatorChanges>(&0).height, expected);
    }
}

#[test]
fn a_change_waits_for_a_dataset_when_no_result_is_stored() {
    let mut genesis = Genesis { validators: create_set(SEVEN), ..create_genesis(0) };
    genesis.parameters.epoch_length_blocks = EPOCH_BLOCKS;
    genesis.balances.extend((0..10).map(|seed| (get_operator(seed), INITIAL_BALANCE)));
    let mut chain = TestChain::new(genesis);
    chain.advance_to_next_epoch();
    chain.apply_action(SUBMITTER, Action::RegisterData(vec![create_pack(0, 7)]));
    chain.apply_as_operators(WITHOUT_2_AND_3, create_data_acknowledgement(0, 1));
    chain.apply_as_operators(&[4, 5, 6], create_data_verdict(1, 0));
    chain.apply_as_operators(WITHOUT_2_AND_3, create_approval(0, FOUR));
    chain.confirm_handover(&[0, 1, 2]);
    assert!(!(0..3).any(|_| chain.advance_to_next_epoch()));
    chain.confirm_handover(&[3]);
    assert!(chain.advance_to_next_epoch());
}

#[test]
fn a_closing_period_keeps_results_and_packs_pending_only_while_it_lasts() {
    let mut chain = create_chain(&[0, 1, 2, 3, 4, 5, 6, 7, 8, 9], 10);
    let quorum = &[0, 4, 5, 6, 7, 8, 9];
    chain.apply_as_operators(quorum, create_approval(0, FOUR));
    chain.apply_action(SUBMITTER, Action::RegisterData(vec![create_pack(0, 10)]));
    chain.advance_to_closing_period();
    chain.acknowledge_as_operators(quorum, 0);
    chain.apply_as_operators(quorum, create_data_acknowledgement(0, 1));
    let list_states =
        |chain: &TestChain| [0, FIRST_DATA_NUMBER].map(|number| chain.is_dispersed(number));
    assert_eq!(list_states(&chain), [false; 2]);
    assert!(!chain.advance_to_next_epoch());
    assert_eq!(list_states(&chain), [true; 2]);
}

#[test]
fn a_validator_with_other_addresses_does_not_count_as_remaining() {
    let (mut chain, mut validators) = (create_chain(SEVEN, 7), create_set(FOUR));
    validators.0[3].peer_address = "127.0.0.1:2".into();
    chain.apply_as_operators(
        WITHOUT_2_AND_3,
        Action::ApproveValidators { set_index: 0, validators },
    );
    chain.confirm_handover(&[0, 1, 2]);
    let action = Action::ConfirmHandover { height: chain.get_row::<Handovers>(&()).height };
    chain.assert_refused(get_operator(3), action, Refusal::Duplicate);
    assert!(!chain.advance_to_next_epoch());
}

#[test]
fn a_validator_with_another_peer_address_loses_its_pending_acknowledgement() {
    let (mut chain, mut validators) = (create_chain(FOUR, 4), create_set(FOUR));
    chain.acknowledge_as_operators(&[0, 3], 0);
    validators.0[3].peer_address = "127.0.0.1:2".into();
    chain.switch_validators(validators);
    chain.acknowledge_as_operators(&[1], 0);
    assert!(!chain.is_dispersed(0));
    chain.acknowledge_as_operators(&[3], 0);
    assert!(chain.is_dispersed(0));
}

#[test]
fn a_change_that_awaits_its_handover_can_be_replaced_or_waived() {
    let mut chain = create_chain(FOUR, 4);
    chain.apply_as_operators(&[0, 1, 2], create_approval(0, &[0, 1, 3]));
    chain.apply_as_operators(&[0], create_approval(0, FOUR));
    assert_eq!(chain.find_row::<Handovers>(&()), None);

    let (approval, next) = (create_approval(0, &[0, 1, 2]), create_set(&[0, 1, 2]));
    let waiver = Action::WaiveHandover { digest: next.compute_digest() };
    chain.assert_refused(
        get_operator(1),
        waiver.clone(),
        Refusal::ApprovalsClosed { set_index: 0 },
    );
    chain.apply_as_operators(&[0, 1, 2], approval.clone());
    chain.apply_as_operators(&[0, 1], waiver.clone());
    // A new approval revokes the waiver.
    chain.apply_as_operators(&[0], approval);
    chain.apply_as_operators(&[2], waiver.clone());
    assert!(!chain.advance_to_next_epoch());
    chain.apply_as_operators(&[0], waiver);
    assert_eq!(chain.find_approved(Height::MAX), Some(next));
    chain.end_epoch(&[0, 1, 2]);
    assert_eq!(chain.list_rows::<HandoverWaivers>(&()), []);
}

/// After the set has grown from four to five, holders 0 and 4 have the same shard.
#[test]
fn a_handover_counts_the_shards_of_an_earlier_set() {
    let (mut chain, five) = (create_chain(FOUR, 4), &[0, 1, 2, 3, 4]);
    chain.acknowledge_as_operators(&[0, 1, 2], 0);
    chain.apply_as_operators(&[0, 1, 2], create_approval(0, five));
    assert_eq!(chain.find_approved(Height::MAX), Some(create_set(five)));
    chain.end_epoch(five);
    chain.apply_as_operators(FOUR, create_approval(1, &[0, 1, 2, 4]));
    for (seeds, expected) in [(&[0, 1, 4][..], false), (&[2], true)] {
        chain.confirm_handover(seeds);
        chain.advance_to_next_epoch();
        assert_eq!(chain.find_row::<ValidatorChanges>(&1).is_some(), expected);
    }
}

#[test]
fn a_quorum_stores_an_encoding_only_if_f_of_its_members_may_fail() {
    let mut chain = create_chain(SEVEN, 10);
    // Without holders 0 and 1, which have two shards each, three of the required four remain.
    chain.acknowledge_as_operators(WITHOUT_2_AND_3, 0);
    assert!(!chain.is_dispersed(0));
    chain.acknowledge_as_operators(&[2], 0);
    assert!(chain.is_dispersed(0));
}
