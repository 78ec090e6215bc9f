//! Payments and submissions that span the activation of protocol version 5.

use crate::{batches::create_request, exports::*, mock::*};
use gerdt_client::{BatchError, ClientOptions, EventDeclaration, PaymentState, verify_evidence};
use gerdt_types::{tables::*, *};
use std::time::Duration;

fn activate_version_5(chain: &mut Chain) {
    let proposer = create_signer(100 + ((chain.get_height() + 1) % VALIDATOR_COUNT as u64) as u8);
    let (chain_id, action) =
        (chain.genesis.compute_chain_id(), Action::ActivateProtocol { version: 5 });
    chain.mempool.push(Transaction::sign(&chain_id, &proposer.key, None, None, action));
    chain.produce_block();
}

/// Returns a chain of version 4 on which the batch `night` is paid.
async fn start_exchange() -> Exchange {
    let exchange = Exchange::start(Genesis { protocol_version: 4, ..create_genesis() }).await;
    exchange.settle_batch(&create_night("night", 0, None)).await.unwrap();
    assert_eq!(exchange.export_counts("night", "run").await, (2, 0));
    exchange
}

async fn wait_for_version_5(exchange: &Exchange) {
    let mut rows = exchange.client.watch_rows::<Version5Heights>(&());
    while rows.wait_for_update().await.unwrap().value.is_empty() {}
}

#[tokio::test]
async fn a_duplicate_is_not_payable_while_earlier_runs_are_indexed() {
    let exchange = start_exchange().await;
    let batch = exchange.settle_batch(&create_night("copy", 0, None)).await.unwrap();
    {
        let mut chain = exchange.network.chain.lock();
        activate_version_5(&mut chain);
        chain.is_stopped = true;
    }
    wait_for_version_5(&exchange).await;
    let client = &exchange.client;
    let (payments, bundle, ()) = tokio::join!(
        client.fetch_payments(batch),
        client.export_evidence(create_signer(0).get_account(), "copy"),
        async {
            tokio::time::sleep(Duration::from_secs(1)).await;
            exchange.network.chain.lock().is_stopped = false;
        }
    );
    let evidence = verify_evidence(&bundle.unwrap(), client.get_genesis()).unwrap();
    let states = [payments.unwrap(), evidence.payments].map(|payments| payments[0].state);
    assert_eq!(states, [PaymentState::Duplicate; 2]);
}

#[tokio::test]
async fn a_newer_payer_does_not_hide_the_original_of_a_duplicate_of_version_4() {
    for has_run in [true, false] {
        let exchange = start_exchange().await;
        let mut other = create_night("other", 1, None);
        other.jobs[1].input = vec![9];
        exchange.settle_batch(&other).await.unwrap();
        assert_eq!(exchange.export_counts("other", "run").await, (2, 0));
        let mut request = create_night("retry", 0, None);
        request.jobs.iter_mut().for_each(|job| job.limit = Amount(41));
        let batch = exchange.settle_batch(&request).await.unwrap();
        if has_run {
            assert_eq!(exchange.export_counts("retry", "run").await, (0, 2));
        }
        activate_version_5(&mut exchange.network.chain.lock());
        wait_for_version_5(&exchange).await;
        let event = EventDeclaration::Event("flood".into());
        exchange.confirm_event(batch, &event, &["night", "other"]).await;
    }
}

#[tokio::test]
async fn a_declaration_does_not_release_a_duplicate_of_version_4_unconfirmed() {
    let exchange = start_exchange().await;
    let mut request = create_night("retry", 0, None);
    request.jobs.iter_mut().for_each(|job| job.limit = Amount(41));
    let batch = exchange.settle_batch(&request).await.unwrap();
    assert_eq!(exchange.export_counts("retry", "run").await, (0, 2));
    activate_version_5(&mut exchange.network.chain.lock());
    wait_for_version_5(&exchange).await;
    let event = EventDeclaration::Event("flood".into());
    assert_eq!(exchange.list_separated_ids(batch, &event).await, ["night"]);
    assert_eq!(exchange.client.get_row::<BatchEvents>(&batch).await.unwrap().value, None);
}

fn reduce_watch_cores(chain: &mut Chain) {
    adopt_change(chain, |change| change.parameters.watch_cores = 64);
}

fn adopt_change(chain: &mut Chain, edit_change: impl FnOnce(&mut RuleChange)) {
    let mut change = RuleChange::create_empty(0, chain.genesis.parameters);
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
    protocol_version: u32,
    change_rules: fn(&mut Chain),
    is_in_flight: bool,
    allows_late_close: bool,
) -> (bool, Result<(), BatchError>) {
    let mut genesis = Genesis { protocol_version, ..create_genesis() };
    if protocol_version > 3 {
        genesis.parameters.watch_cores = 1000;
        genesis
            .balances
            .extend((100..103).map(|seed| (create_signer(seed).get_account(), BALANCE)));
    }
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
async fn an_activation_after_the_plan_causes_no_unconfirmed_late_close() {
    let outcome = submit_across_change(3, activate_version_5, false, false).await;
    assert!(matches!(outcome, (false, Err(BatchError::ResumedLateClose { .. }))), "{outcome:?}");
}

#[tokio::test]
async fn a_running_submission_gets_no_unconfirmed_late_close() {
    for (version, change) in [(3, activate_version_5 as fn(&mut Chain)), (5, reduce_watch_cores)] {
        let outcome = submit_across_change(version, change, true, false).await;
        assert!(
            matches!(outcome, (false, Err(BatchError::ResumedLateClose { .. }))),
            "{outcome:?}"
        );
        assert_eq!(submit_across_change(version, change, true, true).await, (true, Ok(())));
    }
}

#[tokio::test]
#[should_panic(expected = "known issue running-submission-closes-late")]
async fn a_running_submission_of_version_4_gets_no_unconfirmed_late_close() {
    let (has_late_close, _) = submit_across_change(4, reduce_watch_cores, true, false).await;
    assert!(!has_late_close, "known issue running-submission-closes-late");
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

#[tokio::test]
async fn a_placeholder_closes_within_a_day() {
    let (network, _) = start_late_batch().await;
    let client = network.create_client();
    client.cancel_batch(&create_signer(0), 0).await.unwrap();
    let job = client.get_row::<Jobs>(&JobId { batch: 0, index: 1 }).await.unwrap().value.unwrap();
    let close_blocks = job.window_deadline_height.unwrap() - job.added_height;
    let close_ms = close_blocks * client.get_genesis().parameters.block_interval_ms;
    assert!(close_ms <= 86_400_000, "close_ms is {close_ms}");
}

/// Returns a chain that has stopped in the block of its activation. Of the batch `night`, job 0 is
/// exported and job 1 is payable.
async fn start_indexing_exchange() -> Exchange {
    let exchange = Exchange::start(Genesis { protocol_version: 4, ..create_genesis() }).await;
    exchange.settle_batch(&create_night("night", 0, None)).await.unwrap();
    let (client, owner) = (&exchange.client, create_signer(0));
    for decision in [PaymentDecision::Hold, PaymentDecision::ReleaseUnverified] {
        client.control_payments(&owner, 0, &[1], decision, Height::MAX).await.unwrap();
        assert_eq!(exchange.export_counts("night", "run").await, (1, 0));
    }
    {
        let mut chain = exchange.network.chain.lock();
        activate_version_5(&mut chain);
        chain.is_stopped = true;
    }
    wait_for_version_5(&exchange).await;
    exchange
}

#[tokio::test]
async fn payments_are_readable_without_a_quorum_while_earlier_runs_are_indexed() {
    let exchange = start_indexing_exchange().await;
    let summary = exchange.export_run(&exchange.create_export("night", "run")).await.unwrap();
    assert_eq!((summary.payment_count, summary.payable_count), (1, 0));
    assert_eq!(summary.unexported_count, 1);
    let options = ClientOptions { timeout: Duration::from_secs(5), ..Default::default() };
    let client = exchange.network.create_client_with(options);
    let (payments, bundle) = tokio::join!(
        client.fetch_payments(0),
        client.export_evidence(create_signer(0).get_account(), "night")
    );
    let payments = payments.unwrap();
    assert_eq!(verify_evidence(&bundle.unwrap(), client.get_genesis()).unwrap().payments, payments);
    assert_eq!(payments[0].state, PaymentState::Exported);
    assert_eq!((payments[1].state, &payments[1].paid_in_batch), (PaymentState::Unexported, &None));
}

#[tokio::test]
async fn a_refused_hold_names_its_exported_job_while_earlier_runs_are_indexed() {
    let exchange = start_indexing_exchange().await;
    let (client, owner) = (&exchange.client, create_signer(0));
    let result = client.control_payments(&owner, 0, &[0, 1], PaymentDecision::Hold, Height::MAX);
    let job_id = create_night("night", 0, None).jobs.remove(0).name;
    assert_eq!(result.await.err(), Some(BatchError::PaymentExported(job_id)));
}

#[tokio::test]
async fn the_missing_jobs_of_a_version_3_batch_accept_only_the_default_rate() {
    let genesis = Genesis { protocol_version: 3, ..create_genesis() };
    let default_rate = genesis.parameters.compute_default_rate();
    let exchange = Exchange::start(genesis).await;
    let (client, owner, mut request) = (&exchange.client, create_signer(0), create_request(2));
    let program = request.jobs[0].program;
    request.rates = [(program, 2 * default_rate)].into();
    client.submit_batch(&owner, &request, drop).await.unwrap();
    let spec = BatchSpec { name: "partial".into(), ..client.fetch_batch(0).await.unwrap().spec };
    client.submit_action(&owner, Action::CreateBatch(spec)).await.unwrap();
    let validate_rate = async |name: &str, rate| {
        let mut request = request.clone();
        (request.name, request.rates) = (name.into(), [(program, rate)].into());
        client.validate_saved_rates(owner.get_account(), &request).await
    };
    validate_rate("partial", 2 * default_rate).await.unwrap();
    activate_version_5(&mut exchange.network.chain.lock());
    wait_for_version_5(&exchange).await;
    let result = validate_rate("partial", 2 * default_rate).await;
    assert!(matches!(result, Err(BatchError::OptionConflict { .. })), "{result:?}");
    let message = result.unwrap_err().to_string();
    assert!(message.contains("saved jobs") && message.contains("escrow"), "{message}");
    validate_rate("partial", default_rate).await.unwrap();
    validate_rate(&request.name, 2 * default_rate).await.unwrap();
}

#[tokio::test]
#[should_panic(expected = "known issue unchanged-rate-refused-after-upgrade")]
async fn an_interrupted_submission_of_version_3_accepts_its_own_rate_after_the_activation() {
    let exchange = Exchange::start(Genesis { protocol_version: 3, ..create_genesis() }).await;
    let (client, owner, mut request) = (&exchange.client, create_signer(0), create_request(2));
    request.rates = [(request.jobs[0].program, 700_000_000)].into();
    let chain = &exchange.network.chain;
    chain.lock().is_stopped = true;
    let produce_batch_block = async {
        while chain.lock().get_state().get_row::<Batches>(&0).unwrap().is_none() {
            tokio::time::sleep(Duration::from_millis(10)).await;
            chain.lock().produce_block();
        }
    };
    tokio::select! {
        result = client.submit_batch(&owner, &request, drop) => panic!("{result:?}"),
        () = produce_batch_block => activate_version_5(&mut chain.lock()),
    }
    wait_for_version_5(&exchange).await;
    let result = client.validate_saved_rates(owner.get_account(), &request).await;
    assert_eq!(result, Ok(()), "known issue unchanged-rate-refused-after-upgrade");
}
