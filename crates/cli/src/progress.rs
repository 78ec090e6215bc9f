//! Progress on stderr: a bar in a terminal, occasional lines in a log.

use crate::output::print_message;
use indicatif::{ProgressBar, ProgressStyle};
use std::{
    sync::atomic::{AtomicU64, Ordering},
    time::Duration,
};

const TEMPLATE: &str = "{prefix} [{bar:30}] {human_pos}/{human_len} {elapsed} {wide_msg}";
const LOG_INTERVAL_S: u64 = 5;

/// Counts finished items. The bar is cleared when this is dropped.
pub struct Progress {
    bar: ProgressBar,
    logged_interval_count: AtomicU64,
}

impl Progress {
    pub fn new(label: &'static str, total_count: u64) -> Self {
        let style = ProgressStyle::with_template(TEMPLATE).expect("TEMPLATE is valid");
        let bar = ProgressBar::new(total_count).with_style(style.progress_chars("=> "));
        bar.set_prefix(label);
        bar.enable_steady_tick(Duration::from_millis(250));
        Self { bar, logged_interval_count: AtomicU64::new(0) }
    }

    pub fn set_total_count(&self, total_count: u64) {
        self.bar.set_length(total_count);
    }

    pub fn set_count(&self, count: u64) {
        self.bar.set_position(count);
        self.log_count();
    }

    pub fn increment_count(&self) {
        self.bar.inc(1);
        self.log_count();
    }

    /// Prints a line above the bar.
    pub fn print_message(&self, message: impl std::fmt::Display) {
        self.bar.suspend(|| print_message(message));
    }

    fn log_count(&self) {
        let Self { bar, logged_interval_count } = self;
        let interval_count = bar.elapsed().as_secs() / LOG_INTERVAL_S;
        if bar.is_hidden()
            && logged_interval_count.fetch_max(interval_count, Ordering::Relaxed) < interval_count
        {
            let total_count = bar.length().unwrap_or_default();
            print_message(format_args!("{}: {}/{total_count}", bar.prefix(), bar.position()));
        }
    }
}
