//! Jobs files and other tables that users save. See `docs/guides/batches.md`.

mod arguments;
mod arrow_schema;
mod delimited;
mod formulas;
mod header;
mod ibans;
mod ids;
mod jobs;
mod locale;
mod number;
mod number_format;
mod pandas_index;
mod parquet_file;
mod policies;
mod reader;
mod record;
mod rounded_ids;
mod row;
mod shape;
mod titles;
mod totals;
mod units;
mod values;
mod workbook;

pub use arguments::{Arguments, ArgumentsError};
pub use delimited::write_csv;
pub use header::{ColumnDeclarations, ColumnMapping, Schema};
pub use jobs::{
    JobList, JobsFileOptions, ProgramOptions, parse_name, read_jobs, read_jobs_with_options,
};
pub use number::{parse_amount, parse_point_amount};
pub use parquet_file::find_panic_cause;
pub use reader::{read_recorded_table, read_table};
pub use record::TableError;
pub use row::TableRow;
pub use totals::ControlTotals;
pub use values::validate_value;
