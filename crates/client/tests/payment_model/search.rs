//! Runs many scenarios at once, and shrinks the failing ones.

use crate::{
    generator::generate_scenario, ledger::Ledger, owner::run_scenario, scenario::Scenario,
    shrinker::list_simplifications,
};
use futures::{StreamExt, stream};

/// The tasks that share the blocks of one ledger.
const CONCURRENT_TASK_COUNT: usize = 48;
/// A larger state has longer proofs.
const TASKS_PER_LEDGER: usize = 250;

/// Returns the result of `run` for each of `items`, in order. It has its own threads, because the
/// product's parallel loops would wait for those of rayon.
pub fn map_on_ledgers<T: Sync, R: Send>(
    items: &[T],
    thread_count: usize,
    run: impl AsyncFn(&Ledger, &T) -> R + Sync,
) -> Vec<R> {
    let run_group = |group: &[T]| {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        runtime.block_on(async {
            let (ledger, run) = (&Ledger::start().await, &run);
            let tasks = stream::iter(group.iter().enumerate())
                .map(|(index, item)| async move { (index, run(ledger, item).await) });
            let mut results: Vec<_> = tasks.buffer_unordered(CONCURRENT_TASK_COUNT).collect().await;
            results.sort_by_key(|row| row.0);
            results.into_iter().map(|row| row.1)
        })
    };
    std::thread::scope(|scope| {
        let threads = items.chunks(items.len().div_ceil(thread_count).max(1)).map(|part| {
            scope.spawn(|| Vec::from_iter(part.chunks(TASKS_PER_LEDGER).flat_map(&run_group)))
        });
        Vec::from_iter(threads).into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    })
}

/// Returns the part of `scenario` and of its history up to the violation of `rule`, if it has one.
async fn find_failure(
    ledger: &Ledger,
    mut scenario: Scenario,
    rule: &str,
) -> Option<(Scenario, String)> {
    let report = run_scenario(ledger, &scenario).await;
    let step_index = report.violations.iter().find(|row| row.1.rule == rule)?.0;
    scenario.steps.truncate(step_index + 1);
    let length =
        report.history.iter().position(|line| line.starts_with(&format!("VIOLATED: {rule}:")))?;
    Some((scenario, report.history[..=length].join("\n")))
}

/// Returns the history of a minimal part of the scenario of `seed` that still violates `rule`.
pub async fn shrink_failure(ledger: &Ledger, seed: u64, rule: &str) -> String {
    let failure = find_failure(ledger, generate_scenario(seed), rule).await;
    let (mut scenario, mut history) = failure.expect("a seed must fail in every run");
    // It continues after the last success, and ends once every candidate has passed.
    let (mut index, mut passed_count) = (0, 0);
    while let mut candidates = list_simplifications(&scenario)
        && passed_count < candidates.len()
    {
        index %= candidates.len();
        match find_failure(ledger, candidates.swap_remove(index), rule).await {
            Some(failure) => ((scenario, history), passed_count) = (failure, 0),
            None => (index, passed_count) = (index + 1, passed_count + 1),
        }
    }
    let command = "cargo test -p gerdt-client --test payment_model -- --ignored";
    format!("seed {seed}:\n{history}\nreplay with: GERDT_SEEDS={seed} {command}\n")
}
