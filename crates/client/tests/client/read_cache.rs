//! The reads that the cache saves, and the states that it must not reuse.

use crate::{balances::add_policy, exchange::*, mock::*, settle::*};
use gerdt_client::{BatchRequest, Client};
use gerdt_settlement::{SettleEvent, SettleOutcome, SettleRequest, SubmissionEvent, settle_batch};
use gerdt_types::{api::Query, tables::*, *};
use parking_lot::Mutex;
use std::sync::Arc;

type QueryLog = Arc<Mutex<Vec<Query>>>;

/// With this block interval, a cached state is recent for a minute.
fn create_slow_genesis() -> Genesis {
    let mut genesis = create_genesis();
    genesis.parameters.block_interval_ms = 6000;
    genesis
}

/// Records each query for rows other than receipts. A hedged copy counts once.
fn record_queries(network: &Network, max_rows: u32) -> QueryLog {
    let log = QueryLog::default();
    let queries = log.clone();
    network.set_all_faults(Fault::Forge(Arc::new(move |chain, query| {
        let is_read = query.ranges.first().is_some_and(|range| range.start[0] != Receipts::ID);
        if is_read && !queries.lock().contains(query) {
            queries.lock().push(query.clone());
        }
        encode(&chain.create_reply(chain.get_height(), &Query { max_rows, ..query.clone() }))
    })));
    log
}

async fn fetch_balance(client: &Client) -> Amount {
    client.get_row::<Accounts>(&RECIPIENT).await.unwrap().value.unwrap_or_default().balance
}

#[tokio::test]
async fn a_night_makes_few_reads_at_each_end() {
    let exchange = Exchange::start(create_slow_genesis()).await;
    exchange.settle_batch(&create_night("first", 1, &[5; 3], create_event("1"))).await.unwrap();
    exchange.export_amounts("first", "run").await;
    let (client, log) =
        (exchange.network.create_client(), record_queries(&exchange.network, u32::MAX));
    let submission = create_submission(&create_night("night", 2, &[5; 40], create_event("2")));
    let submission = gerdt_settlement::Submission { allows_late_close: false, ..submission };
    let request =
        SettleRequest { evidence_path: None, ..create_settle_request(&exchange, "night", None) };
    let mut submission_count = None;
    let night = settle_batch(&client, &submission, &request, |event| match event {
        SettleEvent::Submission(SubmissionEvent::Saved { job_count: 40 })
            if exchange
                .network
                .chain
                .lock()
                .get_state()
                .get_row::<Batches>(&1)
                .unwrap()
                .unwrap()
                .settled_count
                == 0 =>
        {
            exchange.settle_jobs(1, 0..40, true)
        }
        SettleEvent::Exporting => submission_count = Some(log.lock().drain(..).count()),
        _ => {}
    });
    assert_eq!(run_with_timeout(night).await.unwrap().outcome, SettleOutcome::Complete);
    // Release 0.6.0 makes over 50 and 40. A cross-check can raise the height, which costs a read.
    let counts = (submission_count.unwrap(), log.lock().len());
    assert!(counts.0 <= 10 && counts.1 <= 12, "{counts:?}");
}

#[tokio::test]
async fn cached_rows_are_never_older_than_a_state_that_the_client_has_seen() {
    let network = Network::start_with_genesis(create_slow_genesis()).await;
    let (client, signer) = (network.create_client(), create_signer(0));
    let cached = client.with_read_cache([Accounts::get_prefix_range(&())]);
    assert_eq!(fetch_balance(&cached).await, Amount::ZERO);
    cached.submit_action(&signer, TRANSFER).await.unwrap();
    assert_eq!(fetch_balance(&cached).await, Amount(500));
    client.submit_action(&signer, TRANSFER).await.unwrap();
    assert_eq!(fetch_balance(&cached).await, Amount(1000));
    network.create_client().submit_action(&signer, TRANSFER).await.unwrap();
    client.fetch_height().await.unwrap();
    assert_eq!(fetch_balance(&cached).await, Amount(1500));
}

#[tokio::test]
async fn a_cached_state_expires() {
    let network = Network::start().await;
    let cached = network.create_client().with_read_cache([Accounts::get_prefix_range(&())]);
    assert_eq!(fetch_balance(&cached).await, Amount::ZERO);
    network.create_client().submit_action(&create_signer(0), TRANSFER).await.unwrap();
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    assert_eq!(fetch_balance(&cached).await, Amount(500));
}

#[tokio::test]
async fn a_truncated_range_proves_no_absence() {
    let network = Network::start_with_genesis(create_slow_genesis()).await;
    network.chain.lock().is_stopped = true;
    record_queries(&network, 1);
    let cached = network.create_client().with_read_cache([Accounts::get_prefix_range(&())]);
    cached.fetch_height().await.unwrap();
    assert_eq!(cached.scan_rows::<Accounts>(&()).await.unwrap().value.len(), 8);
    for account in (0..8).map(|seed| create_signer(seed).get_account()) {
        assert_eq!(
            cached.get_row::<Accounts>(&account).await.unwrap().value.unwrap().balance,
            BALANCE
        );
    }
}

#[tokio::test]
async fn a_large_range_is_requested_once() {
    let exchange = Exchange::start(create_genesis()).await;
    exchange.submit_batch(&create_night("night", 1, &[5; 400], None)).await.unwrap();
    let (log, range) =
        (record_queries(&exchange.network, u32::MAX), JobSpecs::get_prefix_range(&()));
    let cached = exchange.client.with_read_cache([range.clone()]);
    cached.fetch_batch(0).await.unwrap();
    assert!(log.lock().drain(..).all(|query| query.ranges.contains(&range)));
    fetch_balance(&cached).await;
    let is_balance_query = |query: &&Query| query.ranges[0].start[0] == Accounts::ID;
    assert!(!log.lock().iter().find(is_balance_query).unwrap().ranges.contains(&range));
}

/// Returns a night whose job 0 pays nothing, and whose other jobs each pay 5 under `P-1`, from one of `payers`.
fn create_insured_night(index: u8, payers: &[u8], limit: u64) -> BatchRequest {
    let (name, payouts) = (format!("night-{index}"), vec![5; payers.len() + 1]);
    let night = create_night(&name, index, &payouts, create_event(&name));
    let mut night = add_policy(night, "2027", limit);
    (night.jobs[0].limit, night.jobs[0].policy) = (Amount::ZERO, None);
    for (job, payer) in night.jobs[1..].iter_mut().zip(payers) {
        (job.payer, job.beneficiary) = (Some(format!("payer-{payer}")), format!("farm-{payer}"));
    }
    night
}

#[tokio::test]
async fn an_export_with_policies_scans_the_jobs_of_no_earlier_batch() {
    const NIGHT_COUNT: u8 = 4;
    // The payers of successive nights, what is left of the limit, and the total of the last night.
    let cases: [(&[&[u8]], u64, u64); _] =
        [(&[&[0]], 50, 5), (&[&[0]], 3, 3), (&[&[0, 1]], 3, 3), (&[&[0], &[1]], 50, 5)];
    for (payers, remaining_limit, expected) in cases {
        let exchange = Exchange::start(create_slow_genesis()).await;
        let get_payers = |index| payers[usize::from(index) % payers.len()];
        for index in 0..NIGHT_COUNT {
            let night = create_insured_night(index, get_payers(index), 1000 + u64::from(index));
            exchange.settle_batch(&night).await.unwrap();
            assert!(exchange.is_export_complete(&night.name, "run").await);
        }
        let limit = u64::from(NIGHT_COUNT) * 5 * payers[0].len() as u64 + remaining_limit;
        let night = create_insured_night(NIGHT_COUNT, get_payers(NIGHT_COUNT), limit);
        let number = exchange.settle_batch(&night).await.unwrap();
        let log = record_queries(&exchange.network, u32::MAX);
        let summary = exchange.export_run(&exchange.create_export(&night.name, "run")).await;
        assert_eq!(summary.unwrap().total, Amount(expected).to_string());
        let ranges = Vec::from_iter(log.lock().iter().flat_map(|query| query.ranges.clone()));
        let scanned = Vec::from_iter((0..=number).filter(|&batch| {
            let key = JobSpecs::encode_key(&JobId { batch, index: 0 });
            ranges.iter().any(|range| range.contains(&key))
        }));
        assert_eq!(scanned, [number], "{payers:?}");
    }
}
