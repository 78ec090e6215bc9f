//! Which watermarks count, and when (T4).

use super::support::{
    EXECUTOR, TestChain, create_genesis, create_program, create_range_refusal, create_validators,
    get_validator,
};
use crate::has_deadline_between;
use gerdt_types::tables::LaneHeights;
use gerdt_types::{Action, Genesis, Height, JobStatus, Refusal, Watermark, get_encoded_length};

/// Returns a chain with a claim, and its window's deadline.
fn start_window(validator_count: usize) -> (TestChain, Height) {
    let validators = create_validators(validator_count);
    let genesis = Genesis { validators, ..create_genesis(0) };
    let (mut chain, truth) = TestChain::with_job(genesis, &create_program(300), &[]);
    chain.claim_history(EXECUTOR, &truth);
    let deadline = chain.get_job().window_deadline_height.unwrap();
    (chain, deadline)
}

#[test]
fn a_deadline_expires_in_the_next_block_at_a_quorum_of_watermarks() {
    for (validator_count, quorum_count) in [(1, 1), (4, 3), (6, 5), (100, 67)] {
        let (mut chain, deadline) = start_window(validator_count);
        while chain.height <= deadline {
            chain.end_vouched_block(0..validator_count);
        }
        let mut short_chain = chain.clone();
        (0..3).for_each(|_| short_chain.end_vouched_block(1..quorum_count));
        assert_eq!(short_chain.get_job().status, JobStatus::Claimed);
        chain.end_vouched_block(0..quorum_count);
        assert_eq!(chain.get_job().settlement.unwrap().height, deadline + 1);
    }
}

#[test]
fn a_watermark_is_free_and_must_be_new_current_and_from_a_validator() {
    let (mut chain, _) = start_window(4);
    chain.advance_to_height(10);
    assert_eq!(get_encoded_length(&chain.create_watermark(0, [0; 4])), 143);
    let create_action = |set_index, final_height, end_height| {
        Action::Watermark(Watermark { set_index, final_height, end_heights: [0, end_height, 0, 0] })
    };
    chain.apply_action(get_validator(0), create_action(0, 8, 9));
    chain.assert_refused(EXECUTOR, create_action(0, 9, 10), Refusal::NotValidator(EXECUTOR));
    for (action, expected) in [
        (create_action(0, 9, 9), Refusal::Duplicate),
        (create_action(0, 9, 8), Refusal::Duplicate),
        (create_action(1, 9, 10), create_range_refusal("set_index", 1, 0, 0)),
        (create_action(0, 10, 10), create_range_refusal("final_height", 10, 0, 9)),
        (create_action(0, u64::MAX, 10), create_range_refusal("final_height", u64::MAX, 0, 9)),
        (create_action(0, 8, 10), create_range_refusal("the end height", 10, 0, 9)),
    ] {
        chain.assert_refused(get_validator(0), action, expected);
    }
    assert_eq!(chain.get_row::<LaneHeights>(&())[1], [9, 0, 0, 0]);
}

#[test]
fn a_watermark_is_due_only_if_it_passes_a_deadline() {
    let (mut chain, deadline) = start_window(4);
    chain.advance_blocks(1);
    for (old, new, expected) in [
        ([0; 4], [deadline; 4], false),
        ([0; 4], [0, deadline + 1, 0, 0], true),
        ([0; 4], [deadline + 1, 0, deadline + 1, deadline + 1], false),
        ([deadline + 1; 4], [deadline + 9; 4], false),
    ] {
        assert_eq!(has_deadline_between(&chain.state, &old, &new), Ok(expected));
    }
}
