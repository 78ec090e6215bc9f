//! Random nights with retries, corrections, holds, aggregate limits, rejections, returns, repeated and pending debits, reversals, charges, second copies,
//! cancellations, crashes and concurrent commands. A model that knows only the submitted files and a bank's balances
//! says what each key must have been paid.

use crate::{bank_messages::create_statement, exchange::*, mock::*, model_bank::*};
use futures::future::join_all;
use gerdt_client::{BatchError, PaymentError, PaymentState};
use gerdt_payments::{BankStatus, derive_message_id};
use gerdt_settlement::ExportError;
use gerdt_types::{Amount, BatchNumber, MAX_CHUNK_PAYMENT_COUNT, PaymentDecision, PolicyLimit};
use rand::{
    RngExt, SeedableRng,
    rngs::StdRng,
    seq::{IndexedRandom, SliceRandom},
};
use std::collections::{BTreeMap, BTreeSet};
use tokio::time::{Duration, timeout};

const SEED_COUNT: u64 = 4;
const STEP_COUNT: usize = 24;
/// In every event, each job index below this has one policy.
const POLICY_COUNT: usize = 2;
const AGGREGATE_LIMIT: u64 = 45;

/// One version of an event's payouts, or a further attempt at it.
#[derive(Clone)]
struct ModelBatch {
    name: String,
    event: usize,
    /// Rises with each correction. It is also the jobs' input.
    version: u8,
    payouts: Vec<u64>,
    unsettled_indexes: Vec<u32>,
    holds: BTreeSet<u32>,
}

struct Nights {
    exchange: Exchange,
    rng: StdRng,
    batches: Vec<ModelBatch>,
    /// The batch of each run that an export has begun. Its index is its id.
    runs: Vec<usize>,
    /// By run, the file that the bank has executed.
    files: BTreeMap<usize, Vec<Transfer>>,
    cancelled_runs: BTreeSet<usize>,
    bank: ModelBank,
    version_count: u8,
}

impl Nights {
    async fn submit_batch(&mut self) {
        let name = format!("batch-{}", self.batches.len());
        let original =
            self.batches.choose(&mut self.rng).filter(|_| self.rng.random_bool(0.75)).cloned();
        let (event, version, payouts, declaration) = match original {
            Some(original) if self.rng.random() => {
                let job_count = self.rng.random_range(1..=original.payouts.len());
                (
                    original.event,
                    original.version,
                    original.payouts[..job_count].to_vec(),
                    create_retry(&original.name),
                )
            }
            original => {
                let job_count = match &original {
                    Some(original) => self.rng.random_range(1..=original.payouts.len()),
                    None => *[4, 4, MAX_CHUNK_PAYMENT_COUNT * 2].choose(&mut self.rng).unwrap(),
                };
                let payouts =
                    Vec::from_iter((0..job_count).map(|_| self.rng.random_range(0..4) * 10));
                self.version_count += 1;
                match original {
                    Some(original) => (
                        original.event,
                        self.version_count,
                        payouts,
                        create_correction(&original.name),
                    ),
                    None => (self.batches.len(), self.version_count, payouts, create_event(&name)),
                }
            }
        };
        let mut request = create_night(&name, version, &payouts, declaration);
        // A retry or correction may omit the policies.
        let has_policies = event == self.batches.len() || self.rng.random();
        for job in request.jobs.iter_mut().take(POLICY_COUNT).filter(|_| has_policies) {
            let (policy_id, period) = (job.name.clone(), "year".into());
            job.policy = Some(
                PolicyLimit { policy_id, period, aggregate_limit: Amount(AGGREGATE_LIMIT) }.into(),
            );
        }
        self.exchange.submit_batch(&request).await.unwrap();
        let unsettled_indexes = (0..payouts.len() as u32).collect();
        self.batches.push(ModelBatch {
            name,
            event,
            version,
            payouts,
            unsettled_indexes,
            holds: BTreeSet::new(),
        });
        self.settle_jobs(self.batches.len() - 1, 0.7);
    }

    fn settle_jobs(&mut self, batch: usize, probability: f64) {
        let indexes = self.batches[batch]
            .unsettled_indexes
            .extract_if(.., |_| self.rng.random_bool(probability));
        self.exchange.settle_jobs(batch as BatchNumber, Vec::from_iter(indexes), true);
    }

    fn choose_lifetime(&mut self) -> Option<Duration> {
        let lifetime = Duration::from_millis(self.rng.random_range(0..250));
        self.rng.random_bool(0.4).then_some(lifetime)
    }

    /// Runs exports, one hold and one import of `messages` at once. A command with a timeout crashes then.
    async fn run_concurrently(
        &mut self,
        exports: Vec<(usize, Option<Duration>)>,
        hold: Option<(usize, u32)>,
        (messages, import_lifetime): (&[String], Option<Duration>),
    ) {
        let (exchange, batches, runs) = (&self.exchange, &self.batches, &self.runs);
        let results = join_all(exports.iter().map(|&(run, lifetime)| async move {
            let run_id = run.to_string();
            let export = exchange.export_rows(&batches[runs[run]].name, &run_id);
            Some((run, timeout(lifetime.unwrap_or(Duration::MAX), export).await.ok()?))
        }));
        let hold_job = async {
            let (batch, index) = hold?;
            match exchange
                .decide_payments(batch as BatchNumber, select_jobs(&[index]), PaymentDecision::Hold)
                .await
            {
                Err(BatchError::Payment(PaymentError::Exported(_))) => None,
                result => result.map(|_| (batch, index)).map(Some).unwrap(),
            }
        };
        let confirmed_messages = &self.bank.confirmed_messages;
        let import_messages = async {
            for is_confirmed in [false, true] {
                let texts = messages.iter().map(String::as_str);
                let texts = Vec::from_iter(
                    texts.filter(|&text| !is_confirmed || confirmed_messages.contains(text)),
                );
                if !texts.is_empty() {
                    let import = exchange.reconcile_texts(&texts, is_confirmed);
                    let _ = timeout(import_lifetime.unwrap_or(Duration::MAX), import).await;
                }
            }
        };
        let (results, hold, ()) = tokio::join!(results, hold_job, import_messages);
        if let Some((batch, index)) = hold {
            self.batches[batch].holds.insert(index);
        }
        for (run, result) in results.into_iter().flatten() {
            match result {
                Ok(rows) => self.send_file(run, &rows),
                Err(ExportError::Cancelled(_)) => assert!(self.cancelled_runs.contains(&run)),
                Err(ExportError::Released(_)) => {
                    let is_refused =
                        |row: &Transfer| self.bank.refused_ids.contains(&row.payment_id);
                    assert!(self.files[&run].iter().all(is_refused), "run {run} is not written");
                }
                Err(error) => panic!("{error}"),
            }
        }
    }

    /// Gives the bank the file of `run`, unless it has that already.
    fn send_file(&mut self, run: usize, rows: &[Vec<String>]) {
        let (number, batch) = (self.runs[run], &self.batches[self.runs[run]]);
        let file = Vec::from_iter(rows.iter().map(|row| Transfer {
            key: (batch.event, row[0]["job-".len()..].parse().unwrap()),
            amount: row[2].parse::<Amount>().unwrap().0,
            payment_id: row[5].clone(),
        }));
        assert!(!self.cancelled_runs.contains(&run), "run {run} is written after its cancellation");
        if let Some(first_file) = self.files.get(&run) {
            return assert_eq!(*first_file, file, "run {run} has changed");
        }
        let is_held = |row: &Transfer| batch.holds.contains(&(row.key.1 as u32));
        assert!(!file.iter().any(is_held), "run {run} pays a held job");
        let chain_id = self.exchange.client.get_chain_id();
        let message_id = derive_message_id(chain_id, number as BatchNumber, &run.to_string(), 0);
        self.bank.execute_file(&mut self.rng, &message_id, &file, POLICY_COUNT);
        self.files.insert(run, file);
        for index in 0..POLICY_COUNT {
            let total = self.sum_policy(index);
            assert!(total <= AGGREGATE_LIMIT, "run {run} brings policy {index} to {total}");
        }
    }

    fn sum_policy(&self, index: usize) -> u64 {
        self.bank.balances.iter().filter(|(key, _)| key.1 == index).map(|row| row.1).sum()
    }

    async fn take_step(&mut self) {
        let batch = self.rng.random_range(0..self.batches.len());
        match self.rng.random_range(0..9) {
            0 | 1 => self.submit_batch().await,
            2 => self.settle_jobs(batch, 0.5),
            3 => self.release_jobs(batch).await,
            4 => self.cancel_unsent_run(batch).await,
            _ => {
                let mut exports = Vec::new();
                for _ in 0..self.rng.random_range(1..=3) {
                    if self.runs.is_empty() || self.rng.random_bool(0.7) {
                        self.runs.push(self.rng.random_range(batch..self.batches.len()));
                    }
                    let run =
                        self.rng.random_range(self.runs.len().saturating_sub(2)..self.runs.len());
                    exports.push((run, self.choose_lifetime()));
                }
                let index =
                    self.rng.random_range(0..self.batches[batch].payouts.len().min(4)) as u32;
                let hold = self.rng.random_bool(0.5).then_some((batch, index));
                let messages = Vec::from_iter(self.bank.messages.sample(&mut self.rng, 3).cloned());
                let lifetime = self.choose_lifetime();
                self.run_concurrently(exports, hold, (&messages, lifetime)).await;
            }
        }
    }

    /// Records a run whose file nobody sends, and cancels it.
    async fn cancel_unsent_run(&mut self, batch: usize) {
        let (run, batch_id) = (self.runs.len(), &self.batches[batch].name);
        self.exchange.export_rows(batch_id, &run.to_string()).await.unwrap();
        self.exchange.cancel_run(batch_id, &run.to_string()).await.unwrap();
        self.runs.push(batch);
        self.cancelled_runs.insert(run);
    }

    async fn release_jobs(&mut self, batch: usize) {
        let indexes = Vec::from_iter(std::mem::take(&mut self.batches[batch].holds));
        self.exchange
            .decide_payments(batch as BatchNumber, select_jobs(&indexes), PaymentDecision::Release)
            .await
            .unwrap();
    }

    /// Settles and releases everything, and repeats each run as the manual says. Then it imports every
    /// reply, declares each conflict, exports each batch to a bank that now pays everything, and imports the new replies.
    async fn finish_payments(&mut self) {
        for batch in 0..self.batches.len() {
            self.settle_jobs(batch, 1.0);
            self.release_jobs(batch).await;
        }
        for is_reliable in [false, true] {
            self.bank.is_reliable = is_reliable;
            let first_run = if is_reliable { self.runs.len() } else { 0 };
            self.runs.extend((0..self.batches.len()).filter(|_| is_reliable));
            for run in first_run..self.runs.len() {
                self.run_concurrently(vec![(run, None)], None, (&[], None)).await;
            }
            let mut messages = std::mem::take(&mut self.bank.messages);
            messages.shuffle(&mut self.rng);
            self.run_concurrently(Vec::new(), None, (&messages, None)).await;
            // A statement that names no payment lists every conflict too.
            let summary = self.exchange.import_replies(&[&create_statement(false, &[])]).await;
            if !summary.conflicts.is_empty() {
                let ids = summary.conflicts.iter().map(|row| &row.payment_id);
                self.exchange.import_replies(&[&self.bank.declare_conflicts(ids)]).await;
            }
        }
    }

    async fn check_keys(&self) {
        // By key: the newest version, its payout and what its batch lists, and the highest payout of any version.
        let (mut newest, mut max_payouts) = (BTreeMap::new(), BTreeMap::new());
        for (number, batch) in (0..).zip(&self.batches) {
            for (index, row) in self.exchange.fetch_payments(number).await.into_iter().enumerate() {
                use PaymentState::{
                    Duplicate, Exported, NoPayout, OverLimit, Overpaid, Superseded,
                };
                assert!(
                    [Exported, Duplicate, NoPayout, OverLimit, Overpaid, Superseded]
                        .contains(&row.state)
                        && !row.is_open
                        && !row.bank_status.is_some_and(BankStatus::is_open),
                    "{row:?}"
                );
                let (key, payout) = ((batch.event, index), batch.payouts[index]);
                let entry = newest.entry(key).or_default();
                *entry = std::cmp::max(
                    *entry,
                    (batch.version, payout, row.recoverable.0, row.over_limit.0),
                );
                let max_payout = max_payouts.entry(key).or_default();
                *max_payout = payout.max(*max_payout);
            }
        }
        for (key, (_, owed, recoverable, over_limit)) in newest {
            let paid = self.bank.balances.get(&key).copied().unwrap_or_default();
            assert_eq!(paid + over_limit, owed + recoverable, "key {key:?} is owed {owed}");
            assert!(
                paid <= max_payouts[&key] || self.bank.misreported_keys.contains(&key),
                "key {key:?} is paid {paid}, more than it was ever owed"
            );
            let is_exhausted = key.1 < POLICY_COUNT && self.sum_policy(key.1) == AGGREGATE_LIMIT;
            assert!(over_limit == 0 || is_exhausted, "key {key:?} is limited without cause");
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn every_key_ends_paid_what_it_is_owed_or_with_its_overpayment_listed() {
    let run_seed = |seed| async move {
        let (exchange, rng) =
            (Exchange::start(create_genesis()).await, StdRng::seed_from_u64(seed));
        let (batches, runs, files, cancelled_runs, bank) = Default::default();
        let mut nights =
            Nights { exchange, rng, batches, runs, files, cancelled_runs, bank, version_count: 0 };
        nights.submit_batch().await;
        for _ in 0..STEP_COUNT {
            nights.take_step().await;
        }
        nights.finish_payments().await;
        nights.check_keys().await;
    };
    let seeds = std::env::var("GERDT_SEED").map_or(0..SEED_COUNT, |seed| {
        let seed = seed.parse().unwrap();
        seed..seed + 1
    });
    let tasks = Vec::from_iter(seeds.map(|seed| (seed, tokio::spawn(run_seed(seed)))));
    for (seed, task) in tasks {
        assert!(
            task.await.is_ok(),
            "replay with: GERDT_SEED={seed} cargo test -p gerdt-client every_key_ends"
        );
    }
}
