//! What an owner checks before a batch costs anything: its model, its data file and a few of its jobs.

mod model;
mod rates;
mod sample;

pub use model::{build_migrated_model, build_model};
pub use rates::{ProgramSpeed, choose_rates, measure_programs};
pub use sample::{SampleError, validate_sample};
