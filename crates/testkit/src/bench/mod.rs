//! Benchmarks on real processes. Each checks every answer, and its figures count only when its
//! [`Violations`] are all zero.

pub mod catastrophe;
pub mod chaos;
mod check;
mod clock;
pub mod disputes;
mod jobs;
pub mod ledger;
mod network;
pub mod night;
mod owner;
mod phases;
mod reference;
pub mod rejoin;
mod results;
mod statistics;
pub mod vm;
mod workers;

pub use check::Violations;
pub use clock::HeightClock;
pub use jobs::JobOptions;
pub use network::{BenchNetwork, NetworkOptions, RoleUsage};
pub use statistics::Distribution;

/// The result of a benchmark.
#[derive(Debug, serde::Serialize)]
pub struct BenchReport<Figures> {
    #[serde(flatten)]
    pub violations: Violations,
    /// From the first submission to the last final payout, or for a night to the last payment file.
    pub elapsed_s: f64,
    #[serde(flatten)]
    pub figures: Figures,
}
