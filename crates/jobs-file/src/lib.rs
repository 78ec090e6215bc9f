//! Jobs files and other tables that users save. See `docs/guides/batches.md`.

mod damage;
mod jobs;
mod nan_signs;
mod number;
mod rates;
mod sample;
mod table;

pub use damage::validate_value;
pub use jobs::{JobList, ProgramOptions, parse_name, read_chain_jobs, read_jobs};
pub use rates::{ProgramSpeed, choose_rates, measure_programs};
pub use sample::{SampleError, SampleOptions, validate_sample};
pub use table::{Schema, TableError, TableRow, read_table, write_csv};
