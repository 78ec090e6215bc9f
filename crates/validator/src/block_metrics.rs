//! What each block cost, as a log line and as histograms. `docs/guides/monitoring.md` describes both.

use gerdt_types::{Block, get_encoded_length};
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::{metrics::family::Family, registry::Registry};
use std::time::Duration;

/// The work that one final block caused. The times are wall-clock times.
pub(crate) struct BlockCost {
    pub changed_row_count: usize,
    /// Publishing the state that the block certifies, and waking its subscribers.
    pub publication_time: Duration,
    /// Applying the ledger's rules, possibly before the block was final.
    pub execution_time: Duration,
    /// Updating and hashing the state tree, likewise.
    pub tree_time: Duration,
    /// Writing and syncing the log.
    pub commit_time: Duration,
    pub mempool_time: Duration,
}

/// The distribution of [`BlockCost`] since the process started.
pub(crate) struct BlockMetrics {
    phase_seconds: Family<[(&'static str, &'static str); 1], Histogram>,
    changed_rows: Histogram,
}

impl BlockMetrics {
    pub fn new() -> Self {
        let create_histogram = || Histogram::new(exponential_buckets(0.001, 2.0, 14));
        Self {
            phase_seconds: Family::new_with_constructor(create_histogram),
            changed_rows: Histogram::new(exponential_buckets(4.0, 4.0, 9)),
        }
    }

    pub fn record_block(&self, block: &Block, cost: &BlockCost) {
        for (phase, time) in [
            ("publication", cost.publication_time),
            ("execution", cost.execution_time),
            ("tree", cost.tree_time),
            ("commit", cost.commit_time),
            ("mempool", cost.mempool_time),
        ] {
            self.phase_seconds.get_or_create(&[("phase", phase)]).observe(time.as_secs_f64());
        }
        self.changed_rows.observe(cost.changed_row_count as f64);
        let Block { header, transactions, .. } = block;
        tracing::debug!(
            height = header.height,
            view = header.view,
            state_height = header.state.height,
            transactions = transactions.len(),
            bytes = get_encoded_length(transactions),
            drained = %String::from_iter(header.drained.map(|bit| if bit { '1' } else { '0' })),
            changed_rows = cost.changed_row_count,
            execution_ms = cost.execution_time.as_millis(),
            tree_ms = cost.tree_time.as_millis(),
            commit_ms = cost.commit_time.as_millis(),
            mempool_ms = cost.mempool_time.as_millis(),
            publication_ms = cost.publication_time.as_millis(),
            "executed a block"
        );
    }

    pub fn record_checkpoint(&self, time: Duration) {
        self.phase_seconds.get_or_create(&[("phase", "checkpoint")]).observe(time.as_secs_f64());
        tracing::debug!(checkpoint_ms = time.as_millis(), "wrote a checkpoint");
    }

    pub fn register_histograms(&self, registry: &mut Registry) {
        let Self { phase_seconds, changed_rows } = self;
        registry.register("gerdt_block_seconds", "Time per final block", phase_seconds.clone());
        registry.register("gerdt_block_changed_rows", "Rows per final block", changed_rows.clone());
    }
}
