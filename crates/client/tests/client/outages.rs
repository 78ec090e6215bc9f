//! An outage, a slow signer or a wrong clock may cost a night time, but must not end it.

use crate::settle::{create_settle_request, create_submission};
use crate::{exchange::*, mock::*};
use gerdt_client::{
    Client, ClientError, ClientOptions, ExternalSigner, MaybeOutage, Signer, WriteError,
};
use gerdt_settlement::{
    SettleEvent, Submission, SubmissionEvent, create_waiting_client, export_with_signer,
    settle_batch,
};
use gerdt_types::*;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::{collections::HashSet, fs, path::Path, sync::Arc, time::Duration};
use tokio::time::{sleep, timeout};

const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Reads with a client that waits, and ends the faults of `network` once it reports an outage.
pub async fn read_through_outage(
    network: &Network,
    client: &Client,
) -> Result<Height, ClientError> {
    let chain = network.chain.clone();
    let client =
        create_waiting_client(client, None, move |_| chain.lock().faults.fill(Fault::None));
    run_with_timeout(client.fetch_height()).await
}

#[tokio::test]
async fn an_outage_after_the_payment_file_only_delays_the_evidence() {
    let exchange = Exchange::start(create_genesis()).await;
    let night = create_night("night", 1, &[10], None);
    exchange.settle_batch(&night).await.unwrap();
    let request = create_settle_request(&exchange, "night", None);
    let (output_path, has_ended) =
        (request.export.output_path.clone(), Arc::new(AtomicBool::default()));
    let has_outage_ended = has_ended.clone();
    exchange.network.set_all_faults(Fault::Forge(Arc::new(move |chain, query| {
        match output_path.exists() && !has_outage_ended.load(SeqCst) {
            true => Vec::new(),
            false => encode(&chain.create_reply(chain.get_height(), query)),
        }
    })));
    let (client, submission) = (exchange.network.create_client(), create_submission(&night));
    let night = settle_batch(&client, &submission, &request, |event| {
        has_ended.fetch_or(matches!(event, SettleEvent::Progress(Err(_))), SeqCst);
    });
    let result = run_with_timeout(night).await;
    assert!(result.unwrap().evidence_path.unwrap().exists() && has_ended.load(SeqCst));
}

#[tokio::test]
async fn a_foreign_reply_is_an_outage_once_the_urls_have_served_the_chain() {
    let network = Network::start().await;
    let client = network.create_client();
    client.submit_barrier(&create_signer(0)).await.unwrap();
    network.set_all_faults(Fault::Forge(Arc::new(|_, _| b"<html>".to_vec())));
    read_through_outage(&network, &client).await.unwrap();
    network.set_all_faults(Fault::RevokedKey);
    let error = read_through_outage(&network, &client).await.unwrap_err().to_string();
    assert!(error.contains("refuses this client's credential"), "{error}");
    network.set_faults(&client, Fault::Unavailable, Fault::RevokedKey);
    let client = create_waiting_client(&client, None, |_| {});
    let error = run_with_timeout(client.fetch_height()).await.unwrap_err().to_string();
    assert!(error.contains("refuse this client's credential"), "{error}");
}

#[tokio::test]
async fn dropping_a_waiting_client_ends_the_waits_of_its_clones() {
    let network = Network::start().await;
    network.set_all_faults(Fault::Unavailable);
    let client = network.create_client();
    let (sender, mut outages) = tokio::sync::mpsc::unbounded_channel();
    let waiting_client = create_waiting_client(&client, None, move |_| _ = sender.send(()));
    let clone = Client::clone(&waiting_client);
    let read = tokio::spawn(async move { clone.fetch_height().await });
    run_with_timeout(outages.recv()).await;
    assert!(client.fetch_height().await.unwrap_err().is_outage() && !read.is_finished());
    drop(waiting_client);
    assert!(run_with_timeout(read).await.unwrap().unwrap_err().is_outage());
}

/// The quorum is lost at the first transaction of each kind. In the second night, that transaction then expires.
#[tokio::test]
async fn a_lost_quorum_or_transaction_at_each_write_only_delays_the_night() {
    let payouts = Vec::from_iter(1..=MAX_CHUNK_PAYMENT_COUNT as u64 + 1);
    let night = create_night("night", 1, &payouts, create_event("flood"));
    for expires_writes in [false, true] {
        let exchange = Exchange::start(create_genesis()).await;
        let (chain, outage_count) = (&exchange.network.chain, AtomicUsize::new(0));
        chain.lock().is_stopped = true;
        let mut delayed_kinds = HashSet::new();
        let run_chain = async {
            loop {
                sleep(POLL_INTERVAL).await;
                let transaction = chain.lock().mempool.first().cloned();
                if let Some(transaction) = transaction
                    && delayed_kinds.insert(describe_kind(&transaction.body.action))
                {
                    let count = outage_count.load(SeqCst);
                    while outage_count.load(SeqCst) == count {
                        sleep(POLL_INTERVAL).await;
                    }
                    let chain = &mut *chain.lock();
                    if expires_writes {
                        let expiry_height = transaction.body.expiry.unwrap().height;
                        chain.excluded_transactions.push(transaction);
                        (chain.get_height()..expiry_height).for_each(|_| chain.produce_block());
                    }
                }
                chain.lock().produce_block();
                let batch = chain.lock().get_state().get_row::<tables::Batches>(&0).unwrap();
                if let Some(batch) = batch
                    && (batch.added_count, batch.settled_count) == (batch.spec.job_count, 0)
                {
                    exchange.settle_jobs(0, 0..batch.added_count, true);
                }
            }
        };
        let options =
            ClientOptions { timeout: Duration::from_secs(1), ..ClientOptions::from_genesis() };
        let (client, request) = (
            exchange.network.create_client_with(options),
            create_settle_request(&exchange, "night", None),
        );
        let submission = create_submission(&night);
        let settlement = settle_batch(&client, &submission, &request, |event| {
            outage_count.fetch_add(matches!(event, SettleEvent::Progress(Err(_))).into(), SeqCst);
        });
        let summary = tokio::select! {
            result = timeout(Duration::from_secs(600), settlement) => result.unwrap().unwrap(),
            () = run_chain => unreachable!(),
        };
        assert_eq!(summary.export.payment_count, payouts.len());
        let bundle = fs::read(summary.evidence_path.unwrap()).unwrap();
        let evidence = gerdt_evidence::verify_evidence(&bundle, client.get_genesis()).unwrap();
        assert_eq!(evidence.summary.runs.len(), 1);
        // The program, the batch, its event, its jobs and the run's two chunks.
        assert!(delayed_kinds.len() >= 6, "{delayed_kinds:?}");
    }
}

/// Returns the name of the variant of `action`, or of its change of the payment log.
fn describe_kind(action: &Action) -> String {
    let text = format!("{action:?}");
    let text = text.split_once("change: ").map_or(&*text, |parts| parts.1);
    text.chars().take_while(char::is_ascii_alphabetic).collect()
}

async fn skip_time_until(is_done: impl Fn() -> bool) {
    while !is_done() {
        sleep(Duration::from_secs(2)).await;
        tokio::time::pause();
        tokio::time::advance(Duration::from_secs(86_400)).await;
        tokio::time::resume();
    }
}

/// The chain's servers store no shards. The test skips the time that the upload may take.
#[tokio::test]
async fn a_stalled_upload_is_an_outage() {
    let exchange = Exchange::start(create_genesis()).await;
    let dataset = gerdt_vm::dataset::Dataset::from_files([("tile", vec![1])]).unwrap();
    let night = create_night("night", 1, &[10], None);
    let submission = Submission { dataset: Some(dataset.into()), ..create_submission(&night) };
    let (request, stall_count) =
        (create_settle_request(&exchange, "night", None), AtomicUsize::new(0));
    // The upload stalls again after the cutoff, which must not start it a second time.
    let cutoff = jiff::Timestamp::now() + Duration::from_secs(8);
    let (cut_request, mut plan_count) =
        (create_settle_request(&exchange, "night", Some(&cutoff.to_string())), 0);
    let settlement = settle_batch(&exchange.client, &submission, &cut_request, |event| {
        plan_count +=
            u32::from(matches!(event, SettleEvent::Submission(SubmissionEvent::Planned(_))));
    });
    tokio::select! {
        result = settlement => assert!(result.is_err()),
        () = skip_time_until(|| false) => unreachable!(),
    }
    assert!(plan_count <= 1, "{plan_count}");

    let settlement = settle_batch(&exchange.client, &submission, &request, |event| {
        if matches!(event, SettleEvent::Progress(Err(reason)) if reason.contains("stopped storing"))
        {
            stall_count.fetch_add(1, SeqCst);
        }
    });
    tokio::select! {
        result = settlement => panic!("{result:?}"),
        () = skip_time_until(|| stall_count.load(SeqCst) >= 2) => {}
    }
}

#[tokio::test]
async fn a_cutoff_passes_when_the_ledgers_clock_does() {
    let exchange = Exchange::start(create_genesis()).await;
    let night = create_night("night", 1, &[10, 20], None);
    exchange.submit_batch(&night).await.unwrap();
    exchange.settle_jobs(0, [0], true);
    let cutoff = jiff::Timestamp::now() + Duration::from_secs(3600);
    let request = create_settle_request(&exchange, "night", Some(&cutoff.to_string()));
    let (client, submission) = (exchange.network.create_client(), create_submission(&night));
    let night = settle_batch(&client, &submission, &request, |event| {
        if matches!(event, SettleEvent::Cutoff(_)) {
            exchange.network.chain.lock().clock_offset_ms = 3_600_000;
        }
    });
    assert_eq!(run_with_timeout(night).await.unwrap().export.unsettled_count, 1);
}

#[tokio::test]
async fn a_submitters_key_repeats_a_declaration_that_another_copy_has_saved() {
    let (exchange, owner) = (Exchange::start(create_genesis()).await, create_signer(0));
    let submitter = Signer { principal: Some(owner.get_account()), ..create_signer(20) };
    let mut policy = KeyPolicy::create_initial(owner.get_account());
    let previous_digest = policy.compute_digest();
    policy.keys.insert(submitter.get_public_key(), [KeyRole::Submitter].into());
    policy.daily_fee_limit = BALANCE;
    exchange
        .client
        .submit_action(&owner, Action::SetKeys { previous_digest, policy })
        .await
        .unwrap();
    let night = create_night("night", 1, &[10], create_event("flood"));
    crate::withdrawals::create_partial_batch(&exchange.client, &night, &[]).await;
    // Both commands read the log before a block has either declaration.
    exchange.network.chain.lock().is_stopped = true;
    let produce_blocks = async {
        loop {
            sleep(POLL_INTERVAL).await;
            let mut chain = exchange.network.chain.lock();
            let declarations =
                chain.mempool.iter().filter(|row| matches!(row.body.action, Action::Payment(_)));
            let copy_count =
                std::collections::HashSet::<_>::from_iter(declarations.map(encode)).len();
            if copy_count == 2 {
                break chain.is_stopped = false;
            }
            let (declarations, others) = std::mem::take(&mut chain.mempool)
                .into_iter()
                .partition(|row| matches!(row.body.action, Action::Payment(_)));
            chain.mempool = others;
            chain.produce_block();
            chain.mempool = declarations;
        }
    };
    let submit_night = async || {
        exchange.network.create_client().submit_batch(&submitter, &night, drop).await.map(drop)
    };
    let (first, second, ()) =
        run_with_timeout(async { tokio::join!(submit_night(), submit_night(), produce_blocks) })
            .await;
    assert!(first.is_ok() && second.is_ok(), "{first:?}, {second:?}");
}

/// Returns a signer that exchanges its digests and signatures through files in `directory`.
fn create_file_signer(directory: &Path) -> Signer {
    let script = "cat > new; mv new digest; until [ -f signature ]; do sleep 0.01; done; cat signature; rm signature";
    let external = ExternalSigner {
        public_key: create_signer(0).get_public_key(),
        command: ["sh", "-c", script].map(String::from).into(),
        directory: directory.into(),
    };
    Signer { external: Some(external), ..create_signer(0) }
}

async fn wait_for_digest(directory: &Path) -> Hash {
    loop {
        sleep(POLL_INTERVAL).await;
        let Ok(digest) = fs::read(directory.join("digest")) else { continue };
        fs::remove_file(directory.join("digest")).unwrap();
        return Hash(digest.try_into().unwrap());
    }
}

fn write_signature(directory: &Path, signer: &Signer, digest: &Hash) {
    fs::write(directory.join("signed"), signer.key.sign_digest(digest).0).unwrap();
    fs::rename(directory.join("signed"), directory.join("signature")).unwrap();
}

#[tokio::test]
async fn each_transaction_of_a_slow_signer_is_sent_before_it_expires() {
    let (network, directory) = (Network::start().await, tempfile::tempdir().unwrap());
    // Each signature takes 250 blocks, which is within the signer's timeout.
    let sign_digests = async {
        loop {
            let digest = wait_for_digest(directory.path()).await;
            (0..250).for_each(|_| network.chain.lock().produce_block());
            write_signature(directory.path(), &create_signer(0), &digest);
        }
    };
    let (client, signer) = (network.create_client(), create_file_signer(directory.path()));
    // No two of these jobs fit in one transaction.
    let mut night = create_night("night", 1, &[10; 4], None);
    for job in &mut night.jobs {
        job.input = Vec::from_iter((0..40_000).map(|_| rand::random()));
    }
    let submit_writes = async {
        let outcomes = client.submit_actions(&signer, vec![TRANSFER; 4]).await;
        (outcomes, client.submit_batch(&signer, &night, drop).await)
    };
    let (outcomes, batch) = tokio::select! {
        results = run_with_timeout(submit_writes) => results,
        () = sign_digests => unreachable!(),
    };
    assert!(outcomes.iter().all(Result::is_ok), "{outcomes:?}");
    assert_eq!(batch.unwrap().job_count, 4);
}

#[tokio::test]
#[should_panic(expected = "known issue failed-signer-restarts-run")]
async fn repeated_exports_record_a_run_with_a_signer_that_keeps_failing() {
    let exchange = Exchange::start(create_genesis()).await;
    let night = create_night("night", 1, &[10; 4 * MAX_CHUNK_PAYMENT_COUNT], None);
    exchange.settle_batch(&night).await.unwrap();
    let signer = create_file_signer(&exchange.get_path(""));
    let (owner, request) = (signer.get_account(), exchange.create_export("night", "run"));
    let mut is_recorded = false;
    // Each export gets three signatures, and the run has four chunks.
    for _ in 0..4 {
        let sign_digests = async {
            for index in 0.. {
                let digest = wait_for_digest(&exchange.get_path("")).await;
                // Any other key makes the signer fail.
                write_signature(
                    &exchange.get_path(""),
                    &create_signer(u8::from(index >= 3)),
                    &digest,
                );
            }
        };
        let load_signer = || Ok(signer.clone());
        let export = export_with_signer(&exchange.client, owner, &load_signer, &request);
        is_recorded |= tokio::select! {
            result = run_with_timeout(export) => result.is_ok(),
            () = sign_digests => unreachable!(),
        };
    }
    assert!(is_recorded, "known issue failed-signer-restarts-run");
}

#[tokio::test]
async fn an_export_that_has_lost_its_run_waits_for_the_other_exporters_signer() {
    let (exchange, owner) = (Exchange::start(create_genesis()).await, create_signer(0));
    let night = create_night("night", 1, &[10; MAX_CHUNK_PAYMENT_COUNT + 1], None);
    exchange.settle_batch(&night).await.unwrap();
    let (client, directory, account) =
        (&exchange.client, exchange.get_path(""), owner.get_account());
    let run_other_exporter = async {
        write_signature(&directory, &owner, &wait_for_digest(&directory).await);
        let chunk_digest = wait_for_digest(&directory).await;
        let log = client.get_row::<tables::PaymentLogs>(&account).await.unwrap().value.unwrap();
        let run = PaymentRun { name: "other".into(), ..log.pending_run.unwrap().run };
        let change = LogChange::StartRun { run, first_chunk: RunChunk::default() };
        assert_eq!(client.submit_change(&owner, 0, log.sequence, change).await, Ok(true));
        write_signature(&directory, &owner, &chunk_digest);
        // Its next signature takes 200 blocks.
        let end_height = client.get_height() + 200;
        while exchange.network.chain.lock().get_height() < end_height {
            assert!(!directory.join("digest").exists(), "the export discards the other run");
            sleep(POLL_INTERVAL).await;
        }
        exchange.decide_payments(0, select_jobs(&[0]), PaymentDecision::Hold).await.unwrap();
        loop {
            write_signature(&directory, &owner, &wait_for_digest(&directory).await);
        }
    };
    let (request, load_signer) =
        (exchange.create_export("night", "run"), || Ok(create_file_signer(&directory)));
    let summary = tokio::select! {
        result = run_with_timeout(export_with_signer(client, account, &load_signer, &request)) => result,
        () = run_other_exporter => unreachable!(),
    };
    assert_eq!(summary.unwrap().payment_count, MAX_CHUNK_PAYMENT_COUNT);
}

/// A token locks itself after a few wrong PINs.
#[tokio::test]
async fn a_signer_that_fails_runs_once() {
    let (network, directory) = (Network::start().await, tempfile::tempdir().unwrap());
    let external = ExternalSigner {
        public_key: create_signer(0).get_public_key(),
        command: ["sh", "-c", "echo >> runs; exit 1"].map(String::from).into(),
        directory: directory.path().into(),
    };
    let signer = Signer { external: Some(external), ..create_signer(0) };
    let outcomes = network.create_client().submit_actions(&signer, vec![TRANSFER; 200]).await;
    assert!(outcomes.iter().all(|outcome| matches!(outcome, Err(WriteError::Unsigned(_)))));
    assert_eq!(fs::read(directory.path().join("runs")).unwrap().len(), 1);
}

/// A lane's fee rises with each block that leaves some of its transactions waiting.
#[tokio::test]
async fn a_lone_submitter_sends_no_more_than_a_block_takes() {
    let exchange = Exchange::start(create_genesis()).await;
    let mut night = create_night("night", 1, &[10; 500], None);
    night
        .jobs
        .iter_mut()
        .for_each(|job| job.input = Vec::from_iter((0..4000).map(|_| rand::random())));
    exchange.network.chain.lock().is_stopped = true;
    let mut sent_bytes = 0;
    let wait_for_backlog = async {
        loop {
            sleep(POLL_INTERVAL).await;
            let mut chain = exchange.network.chain.lock();
            let jobs = chain
                .mempool
                .iter()
                .filter(|row| matches!(row.body.action, Action::AddJobs { .. }));
            let jobs = std::collections::HashSet::<_>::from_iter(jobs.map(encode));
            sent_bytes = jobs.iter().map(Vec::len).sum();
            // A block after the batch's creation would admit further jobs, also while the first are in flight.
            let is_created = chain.get_state().get_row::<tables::Batches>(&0).unwrap().is_some();
            match sent_bytes {
                0 if !is_created => chain.produce_block(),
                size_bytes if size_bytes > limits::MAX_BLOCK_BYTES => break,
                _ => {}
            }
        }
    };
    let has_backlog = tokio::select! {
        result = timeout(Duration::from_secs(60), wait_for_backlog) => result.is_ok(),
        _ = exchange.submit_batch(&night) => false,
    };
    assert!(!has_backlog && sent_bytes > limits::MAX_BLOCK_BYTES / 2, "{sent_bytes} bytes");
}

#[tokio::test]
async fn the_plan_states_the_fees_of_the_export() {
    let (exchange, owner) =
        (Exchange::start(create_genesis()).await, create_signer(0).get_account());
    for (name, job_count) in [("small", 1), ("large", 3000)] {
        let mut night = create_night(name, 1, &vec![10; job_count], create_event(name));
        for job in &mut night.jobs {
            job.name = format!("{name}-{}", job.name);
            job.input = job.name.clone().into();
        }
        let funds = exchange.client.plan_batch(owner, &night, None).await.unwrap().unwrap().funds;
        exchange.settle_batch(&night).await.unwrap();
        let balance = exchange.network.get_balance(owner);
        exchange.export_run(&exchange.create_export(name, "run")).await.unwrap();
        let paid = balance - exchange.network.get_balance(owner);
        assert!(
            (paid..=Amount(paid.0 * 5 / 4 + 5)).contains(&funds.export_fees),
            "{paid}, {funds:?}"
        );
        let max_submission_fees = funds.max_required - funds.total_limit;
        assert!(funds.max_fees > max_submission_fees + Amount(300 * paid.0), "{paid}, {funds:?}");
    }
}

/// On a slow link, the shards fill the router's queue, and one poll times out at every validator.
#[tokio::test]
#[should_panic(expected = "known issue upload-starves-own-polls")]
async fn an_upload_continues_after_a_poll_without_a_reply() {
    /// More than the requests of one poll.
    const MAX_LOST_COUNT: usize = 100;
    let (network, signer) = (Network::start().await, create_signer(0));
    // The plan reads the shard holders, which the first block records.
    network.chain.lock().produce_block();
    let client = network.create_client();
    let data = gerdt_vm::SharedData::new(vec![1; 1000]).unwrap();
    let plan = client.plan_file_upload(signer.get_account(), &data).await.unwrap().unwrap();
    let (sender, mut lost_replies) = tokio::sync::mpsc::unbounded_channel();
    let fault = Fault::Forge(Arc::new(move |_, _| {
        _ = sender.send(());
        Vec::new()
    }));
    let upload = client.upload_planned_data(&signer, &plan, |progress| {
        if progress.sent_bytes > 0 {
            network.set_all_faults(fault.clone());
        }
    });
    let wait_for_lost_replies = async {
        for _ in 0..MAX_LOST_COUNT {
            lost_replies.recv().await;
        }
    };
    let error = tokio::select! {
        outcome = run_with_timeout(upload) => Some(outcome.unwrap_err()),
        () = wait_for_lost_replies => None,
    };
    assert!(error.as_ref().is_none_or(MaybeOutage::is_outage), "{error:?}");
    assert!(error.is_none(), "known issue upload-starves-own-polls: {error:?}");
}
