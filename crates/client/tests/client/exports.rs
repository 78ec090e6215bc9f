//! Exports to files: a recorded run has one file, and a run that is not complete pays nothing.

use crate::{batches::*, exchange::*, mock::*, withdrawals::create_partial_batch};
use gerdt_client::{
    BatchError, ClientConfig, EventDeclaration, JobSelection, PaymentError, PaymentState::*,
    files::write_key,
};
use gerdt_payments::{PaymentFormat, RecordedRun};
use gerdt_settlement::{ExportError, ExportRequest, export_payments};
use gerdt_types::{PaymentDecision::*, tables::*, *};
use std::{
    fs,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering},
    },
    time::Duration,
};

const DAY_MS: u64 = 86_400_000;
/// A run of this many payments has three chunks.
const LARGE_JOB_COUNT: usize = 2 * MAX_CHUNK_PAYMENT_COUNT + 1;

async fn fetch_run(exchange: &Exchange) -> Option<RecordedRun> {
    exchange.client.fetch_payment_run(create_signer(0).get_account(), 0, "run").await.unwrap()
}

/// Produces blocks until the mempool has a transaction whose change is `is_selected`, and returns that.
async fn intercept_change(exchange: &Exchange, is_selected: fn(&LogChange) -> bool) -> Transaction {
    exchange.network.chain.lock().is_stopped = true;
    loop {
        tokio::time::sleep(Duration::from_millis(20)).await;
        let mut chain = exchange.network.chain.lock();
        let mut pending = chain.mempool.iter();
        let found = pending.find(|row| matches!(&row.body.action, Action::Payment(action) if is_selected(&action.change)));
        if let Some(transaction) = found.cloned() {
            chain.excluded_transactions.push(transaction.clone());
            chain.is_stopped = false;
            return transaction;
        }
        chain.produce_block();
    }
}

/// Ends an export of batch `night` when only the last chunk of its run is missing, and returns that chunk.
async fn interrupt_export(exchange: &Exchange) -> Transaction {
    let export = exchange.create_export("night", "run");
    tokio::select! {
        biased;
        chunk = intercept_change(exchange, |change| matches!(change, LogChange::AddChunk { chunk_index: 2, .. })) => chunk,
        result = exchange.export_run(&export) => panic!("{result:?}"),
    }
}

#[tokio::test]
async fn a_half_sent_run_pays_nothing_and_blocks_nothing() {
    let exchange = Exchange::start(create_genesis()).await;
    for name in ["night", "other"] {
        exchange.settle_batch(&create_night(name, 0, &[5; LARGE_JOB_COUNT], None)).await.unwrap();
    }
    let last_chunk = interrupt_export(&exchange).await;
    for batch in [0, 1] {
        assert_eq!(exchange.fetch_states(batch).await, [Payable; LARGE_JOB_COUNT]);
    }
    assert_eq!(exchange.export_amounts("other", "run").await, [5; LARGE_JOB_COUNT]);
    exchange.network.chain.lock().excluded_transactions.clear();
    exchange.client.submit_transactions(&[last_chunk]).await.remove(0).unwrap_err();
    assert_eq!(fetch_run(&exchange).await, None);
    assert_eq!(exchange.fetch_states(0).await, [Ambiguous; LARGE_JOB_COUNT]);
}

#[tokio::test]
async fn a_half_sent_run_keeps_the_index_of_earlier_payments() {
    let exchange = Exchange::start(create_genesis()).await;
    for (name, reading, event) in
        [("first", 0, None), ("night", 1, create_event("storm")), ("third", 2, None)]
    {
        exchange
            .settle_batch(&create_night(name, reading, &[5; LARGE_JOB_COUNT], event))
            .await
            .unwrap();
    }
    exchange.export_amounts("first", "run").await;
    interrupt_export(&exchange).await;
    assert_eq!(exchange.fetch_states(2).await, [Ambiguous; LARGE_JOB_COUNT]);
}

#[tokio::test]
async fn a_hold_or_an_abort_during_an_export_keeps_its_jobs_out_of_the_run() {
    for is_abort in [false, true] {
        let exchange = Exchange::start(create_genesis()).await;
        exchange.submit_batch(&create_night("night", 0, &[1, 2, 3], None)).await.unwrap();
        exchange.settle_jobs(0, [0, 1], true);
        let interfere = async {
            intercept_change(&exchange, |change| matches!(change, LogChange::StartRun { .. }))
                .await;
            match is_abort {
                true => drop(exchange.client.abort_batch(&create_signer(0), 0).await.unwrap()),
                false => _ = exchange.decide_payments(0, select_jobs(&[0]), Hold).await.unwrap(),
            }
            exchange.network.chain.lock().excluded_transactions.clear();
        };
        let ((), result) = tokio::join!(biased; interfere, exchange.export_rows("night", "run"));
        match is_abort {
            true => assert!(result.unwrap_err().to_string().contains("was aborted")),
            false => {
                assert_eq!(Vec::from_iter(result.unwrap().iter().map(|row| &row[0])), ["job-1"])
            }
        }
    }
}

#[tokio::test]
async fn concurrent_exports_of_large_runs_all_end_and_one_is_the_first() {
    let exchange = Exchange::start(create_genesis()).await;
    exchange.settle_batch(&create_night("night", 0, &[5; LARGE_JOB_COUNT], None)).await.unwrap();
    let requests =
        ["a", "b", "c"].map(|name| ExportRequest::new("night", "run", exchange.get_path(name)));
    let summaries =
        futures::future::try_join_all(requests.iter().map(|row| exchange.export_run(row)))
            .await
            .unwrap();
    assert_eq!(summaries.iter().filter(|summary| !summary.is_repeat).count(), 1);
    assert!(summaries.iter().all(|summary| summary.payment_count == LARGE_JOB_COUNT));
    let [first, second, third] = requests.map(|request| fs::read(request.output_path).unwrap());
    assert!(first == second && first == third);
}

#[tokio::test]
async fn an_aborted_batch_exports_nothing_without_a_later_release() {
    let exchange = Exchange::start(create_genesis()).await;
    exchange.submit_batch(&create_night("night", 0, &[1, 2, 3, 4], None)).await.unwrap();
    exchange.settle_jobs(0, 0..3, true);
    exchange.decide_payments(0, select_jobs(&[0]), Release).await.unwrap();
    exchange.decide_payments(0, select_jobs(&[2]), Hold).await.unwrap();
    exchange.client.abort_batch(&create_signer(0), 0).await.unwrap();
    assert_eq!(exchange.fetch_states(0).await, [Held, Held, Held, Aborted]);
    exchange.assert_stops("night", "was aborted").await;
    exchange.decide_payments(0, select_jobs(&[1]), Release).await.unwrap();
    assert_eq!(exchange.export_amounts("night", "first").await, [2]);
    let export = exchange.create_export("night", "first");
    let summary = exchange.export_run(&export).await.unwrap();
    assert_eq!((summary.is_complete, summary.held_count, summary.abort_held_count), (false, 2, 1));
    exchange.decide_payments(0, JobSelection::Finished, Release).await.unwrap();
    assert_eq!(exchange.export_amounts("night", "second").await, [1]);
    assert!(exchange.export_run(&export).await.unwrap().is_complete);
    assert_eq!(exchange.fetch_states(0).await, [Exported, Exported, Held, Aborted]);
}

#[tokio::test]
async fn only_an_explicit_release_pays_an_unverified_job_and_a_paid_job_takes_no_decision() {
    let exchange = Exchange::start(create_genesis()).await;
    exchange.submit_batch(&create_night("night", 0, &[1, 2, 0], None)).await.unwrap();
    exchange.settle_jobs(0, 0..3, false);
    let summary = exchange.decide_payments(0, select_jobs(&[0]), Release).await.unwrap();
    assert_eq!((summary.payment_count, summary.effects.unverified_count), (1, 1));
    exchange.decide_payments(0, select_jobs(&[1]), Hold).await.unwrap();
    assert_eq!(exchange.fetch_states(0).await, [Unverified, Held, Unverified]);
    exchange.decide_payments(0, JobSelection::State(Unverified), ReleaseUnverified).await.unwrap();
    assert_eq!(exchange.export_amounts("night", "run").await, [1]);
    let result = exchange.decide_payments(0, select_jobs(&[1, 0]), ReleaseUnverified).await;
    assert_eq!(result, Err(PaymentError::Exported("job-0".into()).into()));
    assert_eq!(exchange.fetch_states(0).await, [Exported, Held, NoPayout]);
}

#[tokio::test]
async fn a_recorded_run_accepts_its_bank_details_whatever_rules_are_new() {
    let exchange = Exchange::start(create_genesis()).await;
    exchange.settle_batch(&create_request(2)).await.unwrap();
    let export = exchange.create_bank_export();
    let repeat = ExportRequest { output_path: exchange.get_path("repeat"), ..export.clone() };
    let write_iban = |cell: &str| {
        let details = BANK_DETAILS.replace("NL91ABNA0417164300", cell);
        fs::write(exchange.get_path("bank.csv"), details).unwrap();
    };
    // Release 0.6.0 read this cell without its quotes, so it recorded the run of the plain cell.
    let refused_cell = "\"NL91\"ABNA0417164300";
    write_iban(refused_cell);
    let error = exchange.export_run(&export).await.unwrap_err().to_string();
    assert!(error.contains("closing quote"), "{error}");
    write_iban("NL91ABNA0417164300");
    exchange.export_run(&export).await.unwrap();

    write_iban("\"BE68\"539007547034");
    exchange.export_run(&repeat).await.unwrap_err();
    assert!(!repeat.output_path.exists());
    write_iban(refused_cell);
    exchange.export_run(&repeat).await.unwrap();
    assert_eq!(fs::read(repeat.output_path).unwrap(), fs::read(export.output_path).unwrap());
}

#[tokio::test]
async fn a_run_is_bound_to_the_bank_details_of_its_first_file() {
    for first_format in [None, Some(PaymentFormat::Csv), Some(PaymentFormat::Pain001)] {
        let exchange = Exchange::start(create_genesis()).await;
        exchange.settle_batch(&create_request(2)).await.unwrap();
        let export = exchange.create_bank_export();
        let create_export = |format, name: &str| ExportRequest {
            format,
            output_path: exchange.get_path(name),
            ..export.clone()
        };
        let plain = ExportRequest::new("night", "run", exchange.get_path("plain"));
        exchange
            .export_run(
                &first_format.map_or(plain.clone(), |format| create_export(format, "first")),
            )
            .await
            .unwrap();
        for is_file_written in [true, false] {
            assert_eq!(
                exchange.export_run(&export).await.unwrap().is_file_written,
                is_file_written
            );
        }
        let changed_creditor = BANK_DETAILS.replace("NL91ABNA0417164300", "BE68539007547034");
        let changed_debtor = BANK_DETAILS.replace("DE89370400440532013000", "BE68539007547034");
        for (details, format) in [
            (&changed_creditor, PaymentFormat::Csv),
            (&changed_creditor, PaymentFormat::Pain001),
            (&changed_debtor, PaymentFormat::Pain001),
        ] {
            fs::write(exchange.get_path("bank.csv"), details).unwrap();
            let error = exchange.export_run(&create_export(format, "changed")).await.unwrap_err();
            assert!(error.to_string().contains("first written with other bank details"), "{error}");
            assert!(!exchange.get_path("changed").exists());
        }
        // A row that the run does not use may change.
        fs::write(
            exchange.get_path("bank.csv"),
            format!("{BANK_DETAILS}other,Other,BE68539007547034\n"),
        )
        .unwrap();
        exchange.export_run(&create_export(PaymentFormat::Pain001, "copy")).await.unwrap();
        assert_eq!(
            fs::read(exchange.get_path("copy")).unwrap(),
            fs::read(&export.output_path).unwrap()
        );
        exchange.export_run(&plain).await.unwrap();
    }
}

#[tokio::test]
async fn a_partial_batch_takes_no_run_until_it_is_cancelled() {
    let (exchange, request) =
        (Exchange::start(create_genesis()).await, create_night("night", 0, &[1, 2, 3, 4], None));
    create_partial_batch(&exchange.client, &request, &[0, 2]).await;
    exchange.settle_jobs(0, [0, 2], true);
    exchange.assert_stops("night", "only 2 of 4 jobs").await;
    exchange.client.cancel_batch(&create_signer(0), 0).await.unwrap();
    assert_eq!(exchange.export_amounts("night", "run").await, [1, 3]);
    // The whole file has every id of its cancelled original, so none has changed.
    exchange
        .settle_batch(&create_night("retry", 0, &[1, 2, 3, 4], create_retry("night")))
        .await
        .unwrap();
    assert_eq!(exchange.export_amounts("retry", "run").await, [2, 4]);
}

#[tokio::test]
async fn a_run_covers_a_release_and_a_settlement_that_a_stale_state_lacks() {
    let exchange = Exchange::start(create_genesis()).await;
    exchange.submit_batch(&create_night("night", 0, &[1, 2], None)).await.unwrap();
    exchange.settle_jobs(0, [0], true);
    let stale_height = exchange.decide_payments(0, select_jobs(&[0]), Hold).await.unwrap().height;
    exchange.decide_payments(0, select_jobs(&[0]), Release).await.unwrap();
    exchange.settle_jobs(0, [1], true);
    exchange.network.set_all_faults(create_lag_until_receipt(stale_height));
    assert_eq!(exchange.export_amounts("night", "run").await, [1, 2]);
}

/// Every job has ended in the stale state, so the export first sends its run without a barrier.
#[tokio::test]
async fn a_first_run_from_a_stale_state_misses_no_decision_run_or_abort() {
    for (change, expected) in [
        ("hold", Some(vec![2])),
        ("release", Some(vec![1, 2])),
        ("other run", Some(vec![])),
        ("same run", Some(vec![1, 2])),
        ("abort", None),
    ] {
        let exchange = Exchange::start(create_genesis()).await;
        exchange.settle_batch(&create_night("night", 0, &[1, 2], None)).await.unwrap();
        let decision = if change == "release" { Hold } else { Release };
        let stale_height =
            exchange.decide_payments(0, select_jobs(&[0]), decision).await.unwrap().height;
        match change {
            "hold" => _ = exchange.decide_payments(0, select_jobs(&[0]), Hold).await.unwrap(),
            "release" => _ = exchange.decide_payments(0, select_jobs(&[0]), Release).await.unwrap(),
            "other run" => drop(exchange.export_amounts("night", "other").await),
            "same run" => drop(exchange.export_amounts("night", "run").await),
            _ => _ = exchange.client.abort_batch(&create_signer(0), 0).await.unwrap(),
        }
        exchange.network.set_all_faults(create_lag_until_receipt(stale_height));
        match expected {
            Some(amounts) => {
                assert_eq!(exchange.export_amounts("night", "run").await, amounts, "{change}")
            }
            None => {
                let error = exchange.export_rows("night", "run").await.unwrap_err();
                assert!(error.to_string().contains("aborted"), "{error}");
                assert!(!exchange.create_export("night", "run").output_path.exists());
            }
        }
    }
}

/// Returns the rows that an export of `batch_id` reads from validators.
async fn count_export_rows(exchange: &Exchange, batch_id: &str) -> usize {
    let row_count = Arc::new(AtomicUsize::new(0));
    let counter = row_count.clone();
    exchange.network.set_all_faults(Fault::Forge(Arc::new(move |chain, query| {
        let reply = chain.create_reply(chain.get_height(), query);
        let nodes = reply.proofs.iter().flat_map(|proof| &proof.nodes);
        counter.fetch_add(
            nodes.filter(|node| matches!(node, proof::ProofNode::Row { .. })).count(),
            Ordering::Relaxed,
        );
        encode(&reply)
    })));
    let request = ExportRequest { is_dry_run: true, ..exchange.create_export(batch_id, "run") };
    exchange.export_run(&request).await.unwrap();
    exchange.network.set_all_faults(Fault::None);
    row_count.load(Ordering::Relaxed)
}

#[tokio::test]
async fn an_export_reads_one_row_for_each_live_night_of_its_ids_and_data() {
    let (exchange, mut row_counts) = (Exchange::start(create_genesis()).await, Vec::new());
    for night in 0..24 {
        let name = format!("night-{night}");
        exchange
            .settle_batch(&create_night(&name, night, &[5; 50], create_event(&name)))
            .await
            .unwrap();
        if [2, 23].contains(&night) {
            row_counts.push(count_export_rows(&exchange, &name).await);
        }
        assert_eq!(exchange.export_amounts(&name, "run").await, [5; 50]);
    }
    // There are 21 more nights, each with 50 jobs.
    assert!(row_counts[1] <= row_counts[0] + 21, "{row_counts:?}");
    exchange.settle_batch(&create_night("copy", 7, &[5; 50], create_event("new"))).await.unwrap();
    exchange.assert_stops("copy", "50 job(s) are ambiguous; batch \"night-7\"").await;
}

#[tokio::test]
async fn a_lookup_finds_each_key_in_an_index_of_several_pages() {
    let (exchange, owner) =
        (Exchange::start(create_genesis()).await, create_signer(0).get_account());
    for (name, job_count) in [("night", 600), ("again", 700)] {
        exchange.settle_batch(&create_night(name, 0, &vec![5; job_count], None)).await.unwrap();
    }
    exchange.export_amounts("night", "run").await;
    // They sort before and between the keys of the jobs, and fill more than one reply.
    let history = exchange.client.fetch_payment_history(owner, 1).await.unwrap();
    let (group, _) = history.get_batch().jobs[0].id_key;
    let rows = (0..40_000u64).map(|index| {
        let member = (index * (u64::MAX / 40_000)).to_be_bytes();
        (PaidKeys::encode_key(&(owner, (group, member), 2)), Some(encode(&(0u32, vec![member]))))
    });
    exchange.network.chain.lock().commit_state(&rows.collect());
    let states = exchange.fetch_states(1).await;
    assert_eq!((&states[..600], &states[600..]), (&[Ambiguous; 600][..], &[Payable; 100][..]));
}

#[tokio::test]
async fn a_new_export_by_another_account_names_the_owner() {
    let (exchange, owner) =
        (Exchange::start(create_genesis()).await, create_signer(0).get_account());
    exchange.settle_batch(&create_request(2)).await.unwrap();
    // Only the first account has funds.
    for seed in [2, 50] {
        let path = exchange.get_path(&format!("{seed}.key"));
        write_key(&path, &create_signer(seed).key).unwrap();
        let config =
            ClientConfig { key_file: Some(path), batch_owner: Some(owner), ..Default::default() };
        let request = exchange.create_export("night", "run");
        let error =
            export_payments(&exchange.client, &config, &request).await.unwrap_err().to_string();
        assert!(
            error.contains(&format!("belongs to account {owner}")) && !error.contains("repeat"),
            "{error}"
        );
    }
}

#[tokio::test]
async fn an_export_finds_a_run_that_its_first_read_lacks() {
    let exchange = Exchange::start(create_genesis()).await;
    exchange.settle_batch(&create_request(2)).await.unwrap();
    let (old_height, export) = (exchange.client.get_height(), exchange.create_bank_export());
    exchange.export_run(&export).await.unwrap();
    fs::remove_file(&export.output_path).unwrap();
    exchange.network.chain.lock().states[old_height as usize].0.timestamp_ms += DAY_MS;
    let is_current = AtomicBool::new(false);
    let receipt_prefix = Receipts::get_prefix_range(&()).start;
    exchange.network.set_all_faults(Fault::Forge(Arc::new(move |chain, query| {
        if query.ranges.contains(&Batches::get_prefix_range(&0u32))
            || query.ranges.contains(&KeyRange::from_key(Batches::encode_key(&0)))
            || query.ranges.iter().any(|range| range.start.starts_with(&receipt_prefix))
        {
            is_current.store(true, Ordering::Relaxed);
        }
        let height =
            if is_current.load(Ordering::Relaxed) { chain.get_height() } else { old_height };
        encode(&chain.create_reply(height, query))
    })));
    let summary = exchange.export_run(&export).await.unwrap();
    assert_eq!((summary.payment_count, summary.is_repeat), (2, true));
}

#[tokio::test]
async fn pain001_of_a_recorded_run_is_a_preview_without_accounts() {
    let exchange = Exchange::start(Genesis { is_test_network: false, ..create_genesis() }).await;
    exchange.settle_batch(&create_request(2)).await.unwrap();
    exchange
        .export_run(&ExportRequest::new("night", "run", exchange.get_path("first.csv")))
        .await
        .unwrap();
    let export = exchange.create_bank_export();
    let without_accounts =
        ExportRequest { bank_details_path: None, debtor: None, ..export.clone() };
    for (request, is_preview) in [(without_accounts, true), (export, false)] {
        assert_eq!(exchange.export_run(&request).await.unwrap().is_preview, is_preview);
        let text = fs::read_to_string(&request.output_path).unwrap();
        assert_eq!(text.contains("DO NOT PAY"), is_preview);
    }
}

#[tokio::test]
async fn dates_follow_the_ledger_and_a_new_run_has_no_past_date() {
    let exchange = Exchange::start(create_genesis()).await;
    exchange.network.chain.lock().clock_offset_ms = 30 * DAY_MS;
    exchange.settle_batch(&create_request(2)).await.unwrap();
    let export = exchange.create_bank_export();
    let execution_date = Some("2020-01-01".parse().unwrap());
    let backdated = ExportRequest { execution_date, ..export.clone() };
    let error = exchange.export_run(&backdated).await.unwrap_err().to_string();
    assert!(error.starts_with("no run was recorded: the execution date"), "{error}");
    exchange.export_run(&export).await.unwrap();
    let run = fetch_run(&exchange).await.unwrap().header;
    let local_s = std::time::SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs();
    assert!(run.timestamp_s > local_s + 29 * DAY_MS / 1000, "{run:?}");
    fs::remove_file(&export.output_path).unwrap();
    exchange.export_run(&backdated).await.unwrap();
}

#[tokio::test]
async fn an_export_reports_a_height_that_has_its_run() {
    let exchange = Exchange::start(create_genesis()).await;
    exchange.settle_batch(&create_request(2)).await.unwrap();
    let (chain, export) = (&exchange.network.chain, exchange.create_export("night", "run"));
    chain.lock().is_stopped = true;
    let delay_run = async {
        loop {
            tokio::time::sleep(std::time::Duration::from_millis(20)).await;
            let mut chain = chain.lock();
            let transactions = Vec::from_iter(chain.mempool.extract_if(.., |transaction| {
                matches!(transaction.body.action, Action::Payment(_))
            }));
            chain.produce_block();
            if !transactions.is_empty() {
                (chain.mempool, chain.is_stopped) = (transactions, false);
                return chain.get_height();
            }
        }
    };
    let (summary, height_without_run) =
        run_with_timeout(async { tokio::join!(exchange.export_run(&export), delay_run) }).await;
    assert!(summary.unwrap().height > height_without_run);
}

#[tokio::test]
async fn an_invalid_event_or_run_id_is_refused_locally() {
    let exchange = Exchange::start(create_genesis()).await;
    exchange.settle_batch(&create_request(2)).await.unwrap();
    let event = EventDeclaration::Event("flood\n".into());
    let results = (
        exchange.export_run(&exchange.create_export("night", "a;-1")).await,
        exchange.client.declare_event(&create_signer(0), 0, &event, &[]).await,
    );
    assert!(
        matches!(results, (Err(ExportError::InvalidRunId(_)), Err(BatchError::InvalidBatch(_)))),
        "{results:?}"
    );
}

#[tokio::test]
async fn an_output_path_that_cannot_name_a_file_records_no_run() {
    let exchange = Exchange::start(create_genesis()).await;
    exchange.settle_batch(&create_request(2)).await.unwrap();
    for name in ["missing/", "missing/.", "bank.csv/", &"x".repeat(300)] {
        let output_path = exchange.get_path(name);
        let request = ExportRequest { output_path, ..exchange.create_export("night", "run") };
        exchange.export_run(&request).await.unwrap_err();
        assert_eq!(fetch_run(&exchange).await, None, "{name}");
    }
}
