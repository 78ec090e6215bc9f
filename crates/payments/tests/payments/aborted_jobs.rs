//! A job that the ledger has aborted (W5) may still be owed, unlike one that its owner has withdrawn.

use gerdt_payments::*;
use gerdt_types::*;

fn create_batch(name: &str, is_aborted: bool, outcome: JobOutcome) -> BatchHistory {
    let spec = JobSpec {
        name: "site-1".into(),
        beneficiary: "acme".into(),
        limit: Amount(1000),
        payer: None,
        policy: None,
        priority: 0,
        program: Hash([1; 32]),
        expected_steps: 1,
        step_limit: 1,
        memory_bytes: 0,
        input: Vec::new(),
        data: None,
        arguments: Vec::new(),
        dataset: None,
    };
    let mut batch = BatchHistory::new(name.into(), is_aborted, 1, []);
    batch.jobs.push(JobFacts { outcome, ..JobFacts::new(0, &spec, None) });
    batch
}

#[test]
fn a_job_that_its_owner_has_not_aborted_is_unresolved_until_a_retry_has_its_result() {
    let zero =
        JobOutcome::Settled { payout: Some(Amount::ZERO), uncapped_payout: 0, is_verified: true };
    for (is_aborted, retry, expected) in [
        (true, None, None),
        (false, None, Some(OpenReason::Unresolved)),
        (false, Some(JobOutcome::Unsettled), Some(OpenReason::Unresolved)),
        (false, Some(zero), None),
    ] {
        let batches = [create_batch("night", is_aborted, JobOutcome::Aborted)].into_iter();
        let batches = batches.chain(retry.map(|outcome| create_batch("again", false, outcome)));
        let history = EventHistory {
            chain_id: Hash([1; 32]),
            sequence: 0,
            number: 0,
            batches: (0..).zip(batches).collect(),
            first_payers: Default::default(),
            content_payers: Default::default(),
            payer_names: Default::default(),
            unnamed_payers: Default::default(),
            policy_totals: Default::default(),
            newer_limits: Default::default(),
            limit_excesses: Default::default(),
            policy_payers: Default::default(),
        };
        let payment = history.list_payments().remove(0);
        assert_eq!(
            (payment.state, payment.open_reason, payment.is_open),
            (PaymentState::Aborted, expected, expected.is_some()),
            "is_aborted = {is_aborted}, retry = {retry:?}"
        );
    }
}
