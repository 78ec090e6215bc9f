//! Batches of two true events share one job id, and their owner declares them in any order.

use crate::{exchange::*, mock::*};
use gerdt_client::{BatchError, PaymentError, PaymentState};
use gerdt_settlement::ExportError;
use gerdt_types::BatchNumber;
use rand::{RngExt, SeedableRng, rngs::StdRng};

const BATCH_COUNT: usize = 4;

/// Each batch has the reading of its event. Every declaration is true, and exports come between them.
async fn check_declarations(seed: u64) {
    let (exchange, mut rng) =
        (Exchange::start(create_genesis()).await, StdRng::seed_from_u64(seed));
    let events: [u8; BATCH_COUNT] = std::array::from_fn(|_| rng.random_range(0..2));
    let mut history = vec![format!("events {events:?}")];
    for (batch, &event) in events.iter().enumerate() {
        exchange.settle_batch(&create_night(&batch.to_string(), event, &[10], None)).await.unwrap();
    }
    let (mut paid_counts, random_step_count) = ([0; 2], 8);
    // In the end it names every batch, and then exports each.
    let last_steps =
        [1, 0].into_iter().flat_map(|kind| (0..BATCH_COUNT).map(move |batch| (kind, batch)));
    let steps = Vec::from_iter(
        (0..random_step_count).map(|_| (rng.random_range(0..3), rng.random_range(0..BATCH_COUNT))),
    );
    for (step, (kind, batch)) in steps.into_iter().chain(last_steps).enumerate() {
        let (event, original) = (events[batch], rng.random_range(0..BATCH_COUNT));
        let declaration = match kind {
            0 => {
                history.push(format!("export {batch}"));
                match exchange.export_rows(&batch.to_string(), &step.to_string()).await {
                    Ok(rows) => paid_counts[usize::from(event)] += rows.len(),
                    Err(ExportError::Batch(BatchError::Payment(PaymentError::AmbiguousJobs {
                        ..
                    }))) => {}
                    Err(error) => panic!("{error}"),
                }
                assert!(paid_counts.iter().all(|&count| count <= 1), "paid twice: {history:?}");
                continue;
            }
            2 if events[original] == event => create_retry(&original.to_string()),
            _ => create_event(&format!("event-{event}")),
        };
        let result = exchange.declare_event(batch as BatchNumber, declaration.clone(), &[]).await;
        history.push(format!("declare {batch} {declaration:?}: {result:?}"));
    }
    for (batch, &event) in events.iter().enumerate() {
        let state = exchange.client.fetch_payments(batch as BatchNumber).await.unwrap()[0].state;
        // A refused declaration can leave a question, but never an unpaid event without one.
        assert!(
            paid_counts[usize::from(event)] == 1 || state == PaymentState::Ambiguous,
            "{history:?}"
        );
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn no_order_of_true_declarations_and_exports_pays_an_event_twice() {
    let tasks = Vec::from_iter((0..12).map(|seed| (seed, tokio::spawn(check_declarations(seed)))));
    for (seed, task) in tasks {
        assert!(task.await.is_ok(), "seed {seed}");
    }
}
