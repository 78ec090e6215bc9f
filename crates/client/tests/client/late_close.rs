//! Submissions that span a change of the rules.

use crate::{batches::create_request, mock::*};
use gerdt_client::BatchError;
use gerdt_types::{tables::*, *};
use std::time::Duration;

fn reduce_watch_cores(chain: &mut Chain) {
    adopt_change(chain, |change| change.parameters.watch_cores = 64);
}

fn adopt_change(chain: &mut Chain, edit_change: impl FnOnce(&mut RuleChange)) {
    let mut change = RuleChange::create_empty(
        0,
        chain.genesis.parameters,
        create_genesis().compute_protocol_parameters(),
    );
    edit_change(&mut change);
    let action = Action::ApproveRules(change.into());
    let (chain_id, expiry) =
        (chain.genesis.compute_chain_id(), Expiry { height: chain.get_height() + 1, salt: 0 });
    for key in (100..103).map(|seed| create_signer(seed).key) {
        chain.mempool.push(Transaction::sign(&chain_id, &key, None, Some(expiry), action.clone()));
    }
    chain.produce_block();
}

/// Calls `change_rules` after the plan of a batch: before its submission, or with `is_in_flight`
/// while its first jobs are in the mempool. Returns whether a window closes after over a day, and
/// the submission's result.
async fn submit_across_change(
    change_rules: fn(&mut Chain),
    is_in_flight: bool,
    allows_late_close: bool,
) -> (bool, Result<(), BatchError>) {
    let mut genesis = create_genesis();
    genesis.parameters.watch_cores = 1000;
    genesis.balances.extend((100..103).map(|seed| (create_signer(seed).get_account(), BALANCE)));
    let day_blocks = 86_400_000 / genesis.parameters.block_interval_ms;
    let step_count = genesis.parameters.steps_per_block * day_blocks / 8;
    let network = Network::start_with_genesis(genesis).await;
    let (client, owner, mut request) =
        (network.create_client(), create_signer(0), create_request(1000));
    request
        .jobs
        .iter_mut()
        .for_each(|job| (job.expected_steps, job.step_limit) = (step_count, step_count));
    let plan = client.plan_batch(owner.get_account(), &request, None).await.unwrap();
    plan.unwrap().validate_close().unwrap();
    network.chain.lock().is_stopped = true;
    let apply_change = async {
        loop {
            {
                let mut chain = network.chain.lock();
                let has_jobs = chain
                    .mempool
                    .iter()
                    .any(|item| matches!(item.body.action, Action::AddJobs { .. }));
                if has_jobs || !is_in_flight {
                    let pending = std::mem::take(&mut chain.mempool);
                    change_rules(&mut chain);
                    (chain.mempool, chain.is_stopped) = (pending, false);
                    return;
                }
                chain.produce_block();
            }
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    let ((), result) = tokio::join!(
        apply_change,
        client.submit_checked_batch(&owner, &request, allows_late_close, drop)
    );
    let jobs = client.scan_rows::<Jobs>(&()).await.unwrap().value;
    let max_height = Some(client.get_height() + day_blocks);
    (jobs.iter().any(|(_, job)| job.window_deadline_height > max_height), result.map(drop))
}

#[tokio::test]
async fn a_rule_change_after_the_plan_causes_no_unconfirmed_late_close() {
    let outcome = submit_across_change(reduce_watch_cores, false, false).await;
    assert!(matches!(outcome, (false, Err(BatchError::ResumedLateClose { .. }))), "{outcome:?}");
}

#[tokio::test]
async fn a_running_submission_gets_no_unconfirmed_late_close() {
    let outcome = submit_across_change(reduce_watch_cores, true, false).await;
    assert!(matches!(outcome, (false, Err(BatchError::ResumedLateClose { .. }))), "{outcome:?}");
    assert_eq!(submit_across_change(reduce_watch_cores, true, true).await, (true, Ok(())));
}

/// Returns a chain whose batch 0 lacks job 1 of 3. Each job takes two days.
async fn start_late_batch() -> (Network, gerdt_client::BatchRequest) {
    let (mut genesis, mut request) = (create_genesis(), create_request(3));
    genesis.balances.extend((100..103).map(|seed| (create_signer(seed).get_account(), BALANCE)));
    (genesis.parameters.watch_cores, genesis.parameters.steps_per_block) = (2, 1_000_000);
    let step_count = genesis.parameters.compute_default_rate() * 2 * 86_400;
    for job in &mut request.jobs {
        (job.expected_steps, job.step_limit) = (step_count, step_count);
    }
    let network = Network::start_with_genesis(genesis).await;
    crate::withdrawals::create_partial_batch(&network.create_client(), &request, &[0, 2]).await;
    (network, request)
}

#[tokio::test]
async fn only_a_change_that_can_delay_a_window_refuses_a_late_job() {
    type EditChange = fn(&mut RuleChange, Hash);
    let cases: [(EditChange, bool); 9] = [
        (|change, _| change.default_owners.extend([(create_signer(1).get_account(), true)]), false),
        (|change, _| change.parameters.watch_cores += 1, false),
        (|change, _| change.program_caps.extend([(Hash([1; 32]), Some(1))]), false),
        (
            |change, program| {
                change
                    .program_caps
                    .extend([(program, Some(change.parameters.compute_default_rate() + 1))])
            },
            false,
        ),
        (
            |change, program| {
                change
                    .program_caps
                    .extend([(program, Some(change.parameters.compute_default_rate() - 1))])
            },
            true,
        ),
        (|change, _| change.parameters.watch_cores -= 1, true),
        (|change, _| change.parameters.steps_per_block += 1, false),
        (|change, _| change.parameters.steps_per_block -= 1, true),
        (|change, _| change.parameters.base_window_blocks += 1, true),
    ];
    for (index, (edit_change, is_refused)) in cases.into_iter().enumerate() {
        let (network, request) = start_late_batch().await;
        let (client, job) = (network.create_client(), request.jobs[1].clone());
        adopt_change(&mut network.chain.lock(), |change| edit_change(change, job.program));
        let action = Action::AddJobs { batch: 0, first_index: 1, jobs: vec![job] };
        let result = client.submit_action(&create_signer(0), action).await;
        let is_late = result.err().map(|error| error.to_string().contains("within a day"));
        assert_eq!(is_late, is_refused.then_some(true), "case {index}");
        assert!(
            network.chain.lock().get_state().get_row::<ActiveParameters>(&()).unwrap().is_some()
        );
    }
}
