//! An outage, a slow signer or a wrong clock may cost a night time, but must not end it.

use crate::settle::{create_settle_request, create_submission};
use crate::{exchange::*, mock::*};
use gerdt_client::{ExternalSigner, Signer};
use gerdt_settlement::{SettleEvent, settle_batch, wait_for_validators};
use gerdt_types::*;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::{fs, sync::Arc, time::Duration};
use tokio::time::{sleep, timeout};

const POLL_INTERVAL: Duration = Duration::from_millis(10);

#[tokio::test]
#[should_panic(expected = "known issue settle-exits-in-outage")]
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
    assert!(request.export.output_path.exists(), "{result:?}");
    assert!(result.is_ok(), "known issue settle-exits-in-outage");
}

#[tokio::test]
#[should_panic(expected = "known issue proxy-404-ends-settle")]
async fn a_foreign_reply_is_an_outage_once_the_urls_have_served_the_chain() {
    let network = Network::start().await;
    let client = network.create_client();
    client.submit_barrier(&create_signer(0)).await.unwrap();
    network.set_all_faults(Fault::Forge(Arc::new(|_, _| b"<html>".to_vec())));
    let end_outage = |_: &_| network.set_all_faults(Fault::None);
    let result = run_with_timeout(wait_for_validators(&client, None, end_outage)).await;
    assert!(result.is_ok(), "known issue proxy-404-ends-settle");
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

#[tokio::test]
#[should_panic(expected = "known issue slow-signer-expires-transactions")]
async fn each_transaction_of_a_slow_signer_is_sent_before_it_expires() {
    let (network, directory) = (Network::start().await, tempfile::tempdir().unwrap());
    let script = "cat > new; mv new digest; until [ -f signature ]; do sleep 0.01; done; cat signature; rm signature";
    let external = ExternalSigner {
        public_key: create_signer(0).get_public_key(),
        command: ["sh", "-c", script].map(String::from).into(),
        directory: directory.path().into(),
    };
    // Each signature takes 250 blocks, which is within the signer's timeout.
    let sign_digests = async {
        let get_path = |name| directory.path().join(name);
        loop {
            sleep(POLL_INTERVAL).await;
            let Ok(digest) = fs::read(get_path("digest")) else { continue };
            fs::remove_file(get_path("digest")).unwrap();
            (0..250).for_each(|_| network.chain.lock().produce_block());
            let signature = create_signer(0).key.sign_digest(&Hash(digest.try_into().unwrap()));
            fs::write(get_path("signed"), signature.0).unwrap();
            fs::rename(get_path("signed"), get_path("signature")).unwrap();
        }
    };
    let (client, signer) =
        (network.create_client(), Signer { external: Some(external), ..create_signer(0) });
    let outcomes = tokio::select! {
        outcomes = run_with_timeout(client.submit_actions(&signer, vec![TRANSFER; 4])) => outcomes,
        () = sign_digests => unreachable!(),
    };
    let is_expired = |outcome: &_| matches!(outcome, Err(gerdt_client::WriteError::Expired(_)));
    assert!(!outcomes.iter().any(is_expired), "known issue slow-signer-expires-transactions");
    assert!(outcomes.iter().all(Result::is_ok), "{outcomes:?}");
}

/// A lane's fee rises with each block that leaves some of its transactions waiting.
#[tokio::test]
#[should_panic(expected = "known issue submission-pays-hundredfold-planned-fee")]
async fn a_lone_submitter_sends_no_more_than_a_block_takes() {
    let exchange = Exchange::start(create_genesis()).await;
    let mut night = create_night("night", 1, &[10; 500], None);
    night
        .jobs
        .iter_mut()
        .for_each(|job| job.input = Vec::from_iter((0..4000).map(|_| rand::random())));
    exchange.network.chain.lock().is_stopped = true;
    let wait_for_backlog = async {
        loop {
            sleep(POLL_INTERVAL).await;
            let mut chain = exchange.network.chain.lock();
            let jobs = chain
                .mempool
                .iter()
                .filter(|row| matches!(row.body.action, Action::AddJobs { .. }));
            let jobs = std::collections::HashSet::<_>::from_iter(jobs.map(encode));
            match jobs.iter().map(Vec::len).sum::<usize>() {
                0 => chain.produce_block(),
                size_bytes if size_bytes > limits::MAX_BLOCK_BYTES => break,
                _ => {}
            }
        }
    };
    let has_backlog = tokio::select! {
        result = timeout(Duration::from_secs(60), wait_for_backlog) => result.is_ok(),
        _ = exchange.submit_batch(&night) => false,
    };
    assert!(!has_backlog, "known issue submission-pays-hundredfold-planned-fee");
}
