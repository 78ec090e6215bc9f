//! Random nights with retries, corrections, holds, crashes and concurrent exports. A model that knows
//! only the submitted files and the written payment files says what each key must have been paid.

use crate::{exchange::*, mock::*};
use futures::future::join_all;
use gerdt_client::{BatchError, PaymentError, PaymentState};
use gerdt_types::{Amount, BatchNumber, MAX_CHUNK_PAYMENT_COUNT, PaymentDecision};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use std::collections::{BTreeMap, BTreeSet};
use tokio::time::{Duration, timeout};

const SEED_COUNT: u64 = 4;
const STEP_COUNT: usize = 20;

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
    /// By run, the job index, amount and payment id of each row of its file.
    files: BTreeMap<usize, Vec<(usize, u64, String)>>,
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
        self.exchange
            .submit_batch(&create_night(&name, version, &payouts, declaration))
            .await
            .unwrap();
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

    /// Runs exports and one hold at once. An export with a timeout crashes then.
    async fn run_concurrently(
        &mut self,
        exports: Vec<(usize, Option<Duration>)>,
        hold: Option<(usize, u32)>,
    ) {
        let (exchange, batches, runs) = (&self.exchange, &self.batches, &self.runs);
        let results = join_all(exports.iter().map(|&(run, lifetime)| async move {
            let run_id = run.to_string();
            let export = exchange.export_rows(&batches[runs[run]].name, &run_id);
            Some((run, timeout(lifetime.unwrap_or(Duration::MAX), export).await.ok()?.unwrap()))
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
        let (results, hold) = tokio::join!(results, hold_job);
        if let Some((batch, index)) = hold {
            self.batches[batch].holds.insert(index);
        }
        for (run, rows) in results.into_iter().flatten() {
            let parse_row = |row: &Vec<String>| {
                (
                    row[0]["job-".len()..].parse().unwrap(),
                    row[2].parse::<Amount>().unwrap().0,
                    row[5].clone(),
                )
            };
            let file = Vec::from_iter(rows.iter().map(parse_row));
            let holds = &self.batches[self.runs[run]].holds;
            assert!(
                file.iter().all(|row| !holds.contains(&(row.0 as u32))),
                "run {run} pays a held job"
            );
            assert_eq!(
                *self.files.entry(run).or_insert(file.clone()),
                file,
                "run {run} has changed"
            );
        }
    }

    async fn take_step(&mut self) {
        let batch = self.rng.random_range(0..self.batches.len());
        match self.rng.random_range(0..8) {
            0 | 1 => self.submit_batch().await,
            2 => self.settle_jobs(batch, 0.5),
            3 => self.release_jobs(batch).await,
            _ => {
                let mut exports = Vec::new();
                for _ in 0..self.rng.random_range(1..=3) {
                    if self.runs.is_empty() || self.rng.random_bool(0.7) {
                        self.runs.push(self.rng.random_range(batch..self.batches.len()));
                    }
                    let run =
                        self.rng.random_range(self.runs.len().saturating_sub(2)..self.runs.len());
                    let lifetime = Duration::from_millis(self.rng.random_range(0..250));
                    exports.push((run, self.rng.random_bool(0.4).then_some(lifetime)));
                }
                let index =
                    self.rng.random_range(0..self.batches[batch].payouts.len().min(4)) as u32;
                let hold = self.rng.random_bool(0.5).then_some((batch, index));
                self.run_concurrently(exports, hold).await;
            }
        }
    }

    async fn release_jobs(&mut self, batch: usize) {
        let indexes = Vec::from_iter(std::mem::take(&mut self.batches[batch].holds));
        self.exchange
            .decide_payments(batch as BatchNumber, select_jobs(&indexes), PaymentDecision::Release)
            .await
            .unwrap();
    }

    /// Settles and releases everything, exports each batch, and repeats each run as the manual says.
    async fn finish_payments(&mut self) {
        for batch in 0..self.batches.len() {
            self.settle_jobs(batch, 1.0);
            self.release_jobs(batch).await;
            self.runs.push(batch);
        }
        for run in 0..self.runs.len() {
            self.run_concurrently(vec![(run, None)], None).await;
        }
    }

    async fn check_keys(&self) {
        let (mut paid, mut payment_ids) = (BTreeMap::<_, u64>::new(), BTreeSet::new());
        for (&run, (index, amount, payment_id)) in
            self.files.iter().flat_map(|(run, rows)| rows.iter().map(move |row| (run, row)))
        {
            *paid.entry((self.batches[self.runs[run]].event, *index)).or_default() += amount;
            assert!(payment_ids.insert(payment_id), "payment id {payment_id} occurs twice");
        }
        // By key: the newest version, its payout and what its batch lists, and the highest payout of any version.
        let (mut newest, mut max_payouts) = (BTreeMap::new(), BTreeMap::new());
        for (number, batch) in (0..).zip(&self.batches) {
            for (index, row) in self.exchange.fetch_payments(number).await.into_iter().enumerate() {
                use PaymentState::{Duplicate, Exported, NoPayout, Overpaid, Superseded};
                assert!(
                    [Exported, Duplicate, NoPayout, Overpaid, Superseded].contains(&row.state),
                    "{row:?}"
                );
                let (key, payout) = ((batch.event, index), batch.payouts[index]);
                let entry = newest.entry(key).or_default();
                *entry = std::cmp::max(*entry, (batch.version, payout, row.recoverable.0));
                let max_payout = max_payouts.entry(key).or_default();
                *max_payout = payout.max(*max_payout);
            }
        }
        for (key, (_, owed, recoverable)) in newest {
            let paid = paid.get(&key).copied().unwrap_or_default();
            assert_eq!(paid, owed + recoverable, "key {key:?} is owed {owed}");
            assert!(
                paid <= max_payouts[&key],
                "key {key:?} is paid {paid}, more than it was ever owed"
            );
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn every_key_ends_paid_what_it_is_owed_or_with_its_overpayment_listed() {
    let run_seed = |seed| async move {
        let (exchange, rng) =
            (Exchange::start(create_genesis()).await, StdRng::seed_from_u64(seed));
        let (batches, runs, files) = Default::default();
        let mut nights = Nights { exchange, rng, batches, runs, files, version_count: 0 };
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
