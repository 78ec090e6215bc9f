//! Readers give the same answers before, during and after sealing, and none without every page.

use crate::evidence::{Bundle, export_bundle, settle_batch};
use crate::{exchange::*, mock::*};
use gerdt_client::{Client, JobDetails};
use gerdt_evidence::verify_evidence;
use gerdt_settlement::{ExportRequest, export_with_signer};
use gerdt_types::archive::MAX_PAGE_ROW_COUNT;
use gerdt_types::{tables::*, *};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

const RETENTION_BLOCKS: u64 = 700;

pub fn create_short_genesis() -> Genesis {
    let mut genesis = create_genesis();
    (genesis.parameters.retention_blocks, genesis.parameters.result_retention_blocks) =
        (RETENTION_BLOCKS / 2, RETENTION_BLOCKS);
    genesis
}

/// Stops the chain, and extends it until the archive has rows of `T`. Returns that height.
pub fn seal_table<T: Table>(network: &Network) -> Height {
    let mut chain = network.chain.lock();
    chain.is_stopped = true;
    while chain.get_state().get_row::<ArchiveRoots>(&T::ID).unwrap().is_none() {
        assert!(chain.get_height() < 10 * RETENTION_BLOCKS, "table {} is not sealed", T::ID);
        chain.produce_block();
    }
    chain.get_height()
}

async fn read_answer(client: &Client, reader_index: usize) -> Result<String, String> {
    fn format_answer(
        answer: Result<impl std::fmt::Debug, impl ToString>,
    ) -> Result<String, String> {
        answer.map(|value| format!("{value:?}")).map_err(|error| error.to_string())
    }
    let (owner, id) = (create_signer(0).get_account(), JobId { batch: 0, index: 1 });
    match reader_index {
        0 => format_answer(client.fetch_report(0).await.map(|report| report.value)),
        1 => format_answer(client.fetch_payments(0).await),
        2 => format_answer(client.find_job(0, "job-1").await),
        3 => format_answer(
            client.fetch_job_details(id).await.map(|job| JobDetails { height: 0, ..job }),
        ),
        4 => format_answer(client.count_stored_results(0).await),
        5 => format_answer(export_bundle(client).await.map(|bundle| {
            let evidence = verify_evidence(&bundle, client.get_genesis()).unwrap();
            (evidence.report, evidence.payments)
        })),
        _ => format_answer(client.wait_for_outcome_counts(owner, "night").await),
    }
}

#[tokio::test]
async fn readers_agree_whichever_of_their_requests_the_sealing_precedes() {
    let network = Network::start_with_genesis(create_short_genesis()).await;
    let request = settle_batch(&network.create_client()).await;
    let (start_height, end_height) =
        (seal_table::<Jobs>(&network) - 1, seal_table::<JobNames>(&network));
    // The first `live_count` replies precede the sealing, and each later one is a block further.
    let create_client = |live_count: u64| {
        let reply_count = AtomicU64::new(0);
        network.set_all_faults(Fault::Forge(Arc::new(move |chain, query| {
            let index = reply_count.fetch_add(u64::from(!query.ranges.is_empty()), SeqCst);
            let height = end_height.min(start_height + (index + 1).saturating_sub(live_count));
            encode(&chain.create_reply(height, query))
        })));
        network.create_client()
    };
    for reader_index in 0..7 {
        let expected = read_answer(&create_client(u64::MAX), reader_index).await.unwrap();
        for live_count in 0..8 {
            let actual = read_answer(&create_client(live_count), reader_index).await;
            assert_eq!(
                actual.as_ref(),
                Ok(&expected),
                "reader {reader_index} after {live_count} replies"
            );
        }
    }

    network.set_all_faults(Fault::None);
    network.chain.lock().is_stopped = false;
    let (client, owner) = (network.create_client(), create_signer(0));
    let balance = network.get_balance(owner.get_account());
    assert_eq!(client.submit_batch(&owner, &request, drop).await.unwrap().number, 0);
    assert_eq!(network.get_balance(owner.get_account()), balance);
    assert!(client.find_job(0, "job-2").await.unwrap_err().to_string().contains("has no job"));

    let decision = PaymentDecision::ReleaseUnverified;
    client.decide_payments(&owner, 0, &select_jobs(&[0, 1]), decision).await.unwrap();
    let directory = tempfile::tempdir().unwrap();
    let export = ExportRequest::new("night", "late", directory.path().join("payments.csv"));
    export_with_signer(&client, owner.get_account(), &|| Ok(owner.clone()), &export).await.unwrap();
    assert_eq!(std::fs::read_to_string(&export.output_path).unwrap().matches(",0.42,").count(), 2);
}

#[tokio::test]
async fn a_missing_or_altered_page_is_an_error_for_readers_and_auditors() {
    let network = Network::start_with_genesis(create_short_genesis()).await;
    let client = network.create_client();
    settle_batch(&client).await;
    seal_table::<JobNames>(&network);
    let bundle: Bundle = decode(&export_bundle(&client).await.unwrap()).unwrap();
    assert_eq!(bundle.4.len(), 2);
    let alterations: [fn(&mut Vec<Vec<u8>>); 4] = [
        |pages| drop(pages.pop()),
        |pages| pages[0][9] ^= 1,
        |pages| pages.push(pages[0].clone()),
        |pages| pages.push(Vec::new()),
    ];
    for alter_pages in alterations {
        let mut altered = bundle.clone();
        alter_pages(&mut altered.4);
        let error = verify_evidence(&encode(&altered), client.get_genesis()).err().unwrap();
        assert!(error.to_string().contains("archive"), "{error}");
    }

    network.chain.lock().archive_pages.values_mut().for_each(|bytes| bytes[9] ^= 1);
    // The last reader waits through outages.
    for reader_index in 0..6 {
        let error = read_answer(&client, reader_index).await.unwrap_err();
        assert!(error.contains("of the archive was not served"), "{error}");
    }
}

#[tokio::test]
async fn an_archived_payment_is_not_paid_again() {
    let exchange = Exchange::start(create_short_genesis()).await;
    let payouts = vec![5; MAX_PAGE_ROW_COUNT];
    exchange
        .settle_batch(&create_night("first", 1, &payouts, create_event("flood")))
        .await
        .unwrap();
    for (name, reading, event) in [("copy", 1, "other"), ("next", 3, "next")] {
        let request = create_night(name, reading, &payouts[..300], create_event(event));
        exchange.settle_batch(&request).await.unwrap();
    }
    assert_eq!(exchange.export_amounts("first", "run").await, payouts);
    // Only a full page is sealed, and a row has many keys.
    let network = &exchange.network;
    let row_count = exchange.client.scan_rows::<PaidKeys>(&()).await.unwrap().value.len();
    let other_rows = (row_count..MAX_PAGE_ROW_COUNT).map(|sequence| {
        let key = (create_signer(1).get_account(), PaidKey::default(), sequence as u64);
        (PaidKeys::encode_key(&key), Some(encode(&(0u32, vec![KeyMember::default()]))))
    });
    network.chain.lock().commit_state(&other_rows.collect());
    seal_table::<PaidKeys>(network);
    network.chain.lock().produce_block();
    assert_eq!(network.chain.lock().get_state().scan_rows::<PaidKeys>(&(), 1), Ok(Vec::new()));
    network.chain.lock().is_stopped = false;

    let error = exchange.submit_batch(&create_night("undeclared", 2, &payouts[..3], None)).await;
    assert!(error.unwrap_err().to_string().contains("\"first\""));
    exchange.assert_stops("copy", "\"first\"").await;
    let pages = std::mem::take(&mut network.chain.lock().archive_pages);
    exchange.assert_stops("next", "of the archive was not served").await;
    network.chain.lock().archive_pages.extend(pages);
    assert_eq!(exchange.export_amounts("next", "run").await, [5; 300]);
}
