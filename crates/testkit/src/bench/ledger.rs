//! The ledger's throughput and latency under signed transfers between skewed accounts.
//!
//! The load is open-loop: each request starts at its scheduled time, and its latency counts from
//! then. Clients prove every receipt, so the validators also serve several proofs per transfer.

use super::{
    BenchNetwork, BenchReport, Distribution, HeightClock, NetworkOptions, RoleUsage, Violations,
};
use crate::adversary::set_censors;
use anyhow::Result;
use gerdt_client::{Client, ClientOptions, Signer, WriteOutcome};
use gerdt_devnet::{DevnetOptions, NodeRole};
use gerdt_types::limits::MAX_TRANSACTION_LIFETIME_BLOCKS;
use gerdt_types::{
    AccountId, Action, Amount, Expiry, Parameters, PublicKey, SecretKey, Transaction, hash_value,
    tables::Accounts,
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use std::{collections::BTreeMap, time::Duration};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until, timeout};
use tracing::info;

const SENDER_COUNT: usize = 2000;
const RECIPIENT_COUNT: usize = 100_000;
const SENDER_BALANCE: Amount = Amount::from_units(1_000_000_000);
/// Each client has its own connections and picks its own validator.
const CLIENT_COUNT: usize = 32;

/// The options of `bench ledger`.
#[derive(Clone, Debug, clap::Args)]
pub struct LedgerOptions {
    #[command(flatten)]
    pub network: NetworkOptions,
    /// Transactions to offer per second
    #[arg(long, value_name = "N", default_value_t = 10_000, value_parser = clap::value_parser!(u32).range(1..=50_000))]
    pub rate: u32,
    /// How long to offer them
    #[arg(long, value_name = "SECONDS", default_value_t = 20, value_parser = clap::value_parser!(u32).range(1..=600))]
    pub duration: u32,
    /// Transactions per request
    #[arg(long, value_name = "N", default_value_t = 50, value_parser = clap::value_parser!(u32).range(1..))]
    pub request_size: u32,
    /// Validators, among --validators, that acknowledge and discard every transaction
    #[arg(long, value_name = "N", default_value_t = 0, conflicts_with = "network")]
    pub censors: usize,
}

/// What `bench ledger` measures. In its [`Violations`], `stuck_jobs` counts transfers without a
/// receipt, and `wrong_payouts` counts recipients whose balance is not the sum of their transfers.
#[derive(Debug, serde::Serialize)]
pub struct LedgerFigures {
    pub validator_count: usize,
    pub transaction_count: usize,
    /// Saved transactions over `elapsed_s`, which includes the last request's latency.
    pub transactions_per_s: f64,
    /// From submission until the transaction's block was seen to be final.
    pub inclusion_p99_s: Option<f64>,
    /// From submission until the client had proven the receipts of the whole request.
    pub finality_s: Option<Distribution>,
    pub block_interval_s: f64,
    pub max_block_gap_s: f64,
    pub usage: BTreeMap<NodeRole, RoleUsage>,
}

/// The result of one request. Times count from the start of the load.
struct RequestRecord {
    transactions: Vec<Transaction>,
    outcomes: Vec<WriteOutcome>,
    start_s: f64,
    end_s: f64,
}

/// Offers transfers at a fixed rate, and checks every receipt and every recipient's balance.
pub async fn run_ledger(options: LedgerOptions) -> Result<BenchReport<LedgerFigures>> {
    let shape = DevnetOptions {
        executor_count: 0,
        watcher_count: 0,
        parameters: Parameters::default(),
        ..DevnetOptions::default()
    };
    let network =
        BenchNetwork::start(&options.network, shape, |devnet| set_censors(devnet, options.censors))
            .await?;
    let senders = fund_senders(&network).await?;
    // With HTTP/1.1 each pending request takes a descriptor, and an open-loop load has no bound on them.
    let create_client = |sender: &Signer| {
        let credential_signer = Some(sender.clone());
        let options = ClientOptions {
            credential_signer,
            holds_connections: true,
            ..ClientOptions::from_genesis()
        };
        Client::new(network.client.get_genesis().clone(), options)
    };
    let clients: Vec<_> =
        senders[..CLIENT_COUNT].par_iter().map(create_client).collect::<Result<_, _>>()?;
    futures::future::try_join_all(clients.iter().map(Client::fetch_height)).await?;
    let transactions = sign_transfers(&network.client, &senders, &options);

    info!("offering {} transactions at {} per second", transactions.len(), options.rate);
    let clock = HeightClock::start(network.devnet.create_client()?);
    let records = offer_load(&clients, &transactions, &options).await;
    let elapsed_s = clock.get_elapsed_s();
    let (block_interval_s, max_block_gap_s) = (clock.get_block_interval_s(), clock.get_max_gap_s());
    let usage = network.read_resource_usage();

    let (mut inclusion_times, mut finality_times) = (Vec::new(), Vec::new());
    for record in &records {
        for height in record.outcomes.iter().flatten() {
            // The state below `height` is certified no sooner than the block at `height` is final.
            inclusion_times.push(clock.get_time_s(height - 1).min(record.end_s) - record.start_s);
            finality_times.push(record.end_s - record.start_s);
        }
    }
    let violations = Violations {
        stuck_jobs: transactions.len() - finality_times.len(),
        wrong_payouts: count_wrong_balances(&network.client, &records).await?,
        ..Violations::default()
    };
    let figures = LedgerFigures {
        validator_count: network.client.get_genesis().validators.0.len(),
        transaction_count: transactions.len(),
        transactions_per_s: finality_times.len() as f64 / elapsed_s,
        inclusion_p99_s: Distribution::from_samples(inclusion_times).map(|times| times.p99),
        finality_s: Distribution::from_samples(finality_times),
        block_interval_s,
        max_block_gap_s,
        usage,
    };
    Ok(BenchReport { violations, elapsed_s, figures })
}

/// The keys are new in each run, so that runs on one network share no account.
async fn fund_senders(network: &BenchNetwork) -> Result<Vec<Signer>> {
    let senders: Vec<Signer> = (0..SENDER_COUNT).map(|_| SecretKey::generate().into()).collect();
    let actions = (senders.iter())
        .map(|sender| Action::Transfer { recipient: sender.get_account(), amount: SENDER_BALANCE });
    for outcome in network.client.submit_actions(&network.submitter, actions.collect()).await {
        outcome?;
    }
    Ok(senders)
}

fn sign_transfers(
    client: &Client,
    senders: &[Signer],
    options: &LedgerOptions,
) -> Vec<Transaction> {
    let height = client.get_height() + MAX_TRANSACTION_LIFETIME_BLOCKS * 3 / 4;
    let (chain_id, run_id) = (client.get_chain_id(), senders[0].get_account());
    let sign_transfer = |salt: u32| {
        let mut rng =
            ChaCha8Rng::from_seed(hash_value("transfer", &(options.network.seed, salt)).0);
        // A log-uniform rank approximates Zipf's law.
        let mut draw_index = |count: usize| (count as f64).powf(rng.random()) as usize - 1;
        let sender = &senders[draw_index(SENDER_COUNT)];
        let recipient =
            PublicKey(hash_value("recipient", &(run_id, draw_index(RECIPIENT_COUNT))).0);
        let action = Action::Transfer { recipient, amount: Amount(rng.random_range(1..=10_000)) };
        // Expiry heights rise with time, as they do when clients sign just before they send.
        let expiry = Expiry { height: height + u64::from(salt / options.rate), salt };
        Transaction::sign(&chain_id, &sender.key, None, Some(expiry), action)
    };
    (0..options.rate * options.duration).into_par_iter().map(sign_transfer).collect()
}

async fn offer_load(
    clients: &[Client],
    transactions: &[Transaction],
    options: &LedgerOptions,
) -> Vec<RequestRecord> {
    let request_interval = Duration::from_secs(options.request_size.into()) / options.rate;
    let request_timeout = Duration::from_secs(options.network.timeout.into());
    let (start, mut requests) = (Instant::now(), JoinSet::new());
    let chunks = transactions.chunks(options.request_size as usize);
    for ((chunk, client), request_index) in chunks.zip(clients.iter().cycle()).zip(0..) {
        let (transactions, client, offset) =
            (chunk.to_vec(), client.clone(), request_interval * request_index);
        sleep_until(start + offset).await;
        requests.spawn(async move {
            let submission = timeout(request_timeout, client.submit_transactions(&transactions));
            let outcomes = submission.await.unwrap_or_default();
            let (start_s, end_s) = (offset.as_secs_f64(), start.elapsed().as_secs_f64());
            RequestRecord { transactions, outcomes, start_s, end_s }
        });
    }
    requests.join_all().await
}

/// A transfer without a receipt may have been applied or not, so it only raises the upper bound.
async fn count_wrong_balances(client: &Client, records: &[RequestRecord]) -> Result<usize> {
    let (mut bounds, mut last_height) = (BTreeMap::<AccountId, (Amount, Amount)>::new(), 0);
    for RequestRecord { transactions, outcomes, .. } in records {
        for (index, transaction) in transactions.iter().enumerate() {
            let Action::Transfer { recipient, amount } = transaction.body.action else { continue };
            let (min_balance, max_balance) = bounds.entry(recipient).or_default();
            *max_balance += amount;
            if let Some(Ok(height)) = outcomes.get(index) {
                *min_balance += amount;
                last_height = last_height.max(*height);
            }
        }
    }
    while client.fetch_height().await? < last_height {
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    let recipients: Vec<_> = bounds.keys().copied().collect();
    let accounts = client.get_rows::<Accounts>(&recipients).await?.value;
    let balances = accounts.into_iter().map(|account| account.unwrap_or_default().balance);
    let checks = balances.zip(bounds.into_values());
    Ok(checks.filter(|(balance, (min, max))| !(min..=max).contains(&balance)).count())
}
