//! Only an encoding that yields its result is stored, and earns a fee (R12).

use super::storage::{create_storing_claim, start_claimed_job};
use super::support::*;

fn create_verdict(valid_bits: u64, invalid_bits: u64) -> Action {
    Action::AttestEncodings { group_index: 0, valid_bits, invalid_bits }
}

impl TestChain {
    /// Has the first validators attest that every encoding with an open check is valid.
    pub fn pass_checks(&mut self) {
        for holder in self.get_row::<ShardHolders>(&()) {
            for (group_index, group) in self.list_rows::<EncodingChecks>(&()) {
                let (valid_bits, invalid_bits) = (group.pending_bits, 0);
                let action = Action::AttestEncodings { group_index, valid_bits, invalid_bits };
                self.apply_action(holder.operator_key, action);
            }
        }
    }

    fn list_stored_numbers(&self) -> Vec<u64> {
        let rows = self.list_rows::<Encodings>(&()).into_iter();
        rows.filter(|row| row.1.is_stored()).map(|row| row.0).collect()
    }
}

/// The executor commits to encoding 0 and the verifier to encoding 1. Holders acknowledge both,
/// because each shard matches its root. Validator 0 says the opposite of the truth.
#[test]
fn a_badly_encoded_result_earns_no_fee() {
    for valid_number in [0, 1] {
        let mut chain = start_claimed_job(2);
        let (valid_bits, invalid_bits) = (1 << valid_number, 2 >> valid_number);
        let verdict = create_verdict(valid_bits, invalid_bits);
        chain.acknowledge_shards(&[0, 1, 2], 0b11);
        chain.assert_refused(get_validator(1), verdict.clone(), Refusal::Duplicate);
        chain.wait_for_settlement();
        chain.apply_action(get_validator(0), create_verdict(invalid_bits, valid_bits));
        chain.apply_action(get_validator(1), verdict.clone());
        for key in [0, 1].map(get_validator) {
            chain.assert_refused(key, verdict.clone(), Refusal::Duplicate);
        }
        chain.assert_refused(EXECUTOR, verdict.clone(), Refusal::NotValidator(EXECUTOR));
        assert_eq!(
            (chain.list_stored_numbers(), chain.list_earnings()),
            (vec![], [Amount::ZERO; 2])
        );

        chain.apply_action(get_validator(2), verdict);
        let mut expected = [Amount::ZERO; 2];
        expected[valid_number as usize] = chain.get_terms().execution_fee;
        assert_eq!(
            (chain.list_stored_numbers(), chain.list_earnings()),
            (vec![valid_number], expected)
        );
        assert_eq!(chain.list_rows::<Encodings>(&()).len(), 1);
        assert_eq!(chain.list_rows::<EncodingChecks>(&()), []);
    }
}

#[test]
fn the_fee_of_a_bad_encoding_without_a_verifier_returns_to_the_owner() {
    let (mut chain, truth) = TestChain::with_default_job(&[]);
    chain.apply_action(EXECUTOR, create_storing_claim(&chain, &truth, 1));
    chain.wait_for_settlement();
    chain.acknowledge_shards(&[0, 1, 2], 1);
    let expected = chain.get_account(SUBMITTER).balance + chain.get_terms().execution_fee;
    for key in [2, 3].map(get_validator) {
        chain.apply_action(key, create_verdict(0, 1));
    }
    assert_eq!(chain.get_account(SUBMITTER).balance, expected);
    assert_eq!(chain.list_earnings(), [Amount::ZERO; 2]);
    assert_eq!(chain.list_rows::<Encodings>(&()), []);
}

#[test]
fn the_agreement_of_a_verifier_needs_no_check() {
    let (mut chain, truth) = TestChain::with_default_job(&[WATCHER]);
    chain.apply_action(EXECUTOR, create_storing_claim(&chain, &truth, 1));
    chain.acknowledge_shards(&[0, 1, 2], 1);
    assert!(chain.list_stored_numbers().is_empty());
    chain.apply_action(WATCHER, create_storing_claim(&chain, &truth, 1));
    assert_eq!(chain.list_stored_numbers(), [0]);
    chain.wait_for_settlement();
    assert_eq!(chain.list_rows::<EncodingChecks>(&()), []);
    assert_eq!(chain.list_earnings(), [chain.get_terms().execution_fee, Amount::ZERO]);
}

#[test]
fn the_verdict_of_a_removed_validator_does_not_count() {
    let mut chain = start_claimed_job(2);
    chain.acknowledge_shards(&[0, 1, 2], 1);
    chain.wait_for_settlement();
    chain.apply_action(get_validator(0), create_verdict(1, 0));
    std::sync::Arc::make_mut(&mut chain.genesis).validators.0 = create_validators(5).0.split_off(1);
    chain.advance_blocks(1);
    chain.apply_action(get_validator(1), create_verdict(1, 0));
    assert!(chain.list_stored_numbers().is_empty());
    chain.apply_action(get_validator(4), create_verdict(1, 0));
    assert_eq!(chain.list_stored_numbers(), [0]);
}
