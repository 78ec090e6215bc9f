//! The index of evenly spaced integers that pandas stores only in a Parquet file's metadata.

use crate::record::{Cell, CellKind};
use parquet::file::metadata::FileMetaData;
use serde::Deserialize;

const STALE: CellKind = CellKind::Unusable(
    "pandas has stored only this index's range, which no longer fits the rows; write the file with index=True",
);

#[derive(Deserialize)]
struct PandasMetadata {
    index_columns: (RangeIndex,),
}

#[derive(Deserialize)]
pub(crate) struct RangeIndex {
    pub name: String,
    start: i64,
    stop: i64,
    step: i64,
    #[serde(skip)]
    row_count: i64,
}

impl RangeIndex {
    /// Returns the file's index, if that is a range with a name.
    pub fn find_in_file(metadata: &FileMetaData) -> Option<Self> {
        let entry = metadata.key_value_metadata()?.iter().find(|entry| entry.key == "pandas")?;
        let PandasMetadata { index_columns: (index,) } =
            serde_json::from_str(entry.value.as_ref()?).ok()?;
        let fields = metadata.schema().get_fields();
        // `set_index(drop=False)` keeps the column.
        (fields.iter().all(|field| field.name() != index.name))
            .then(|| Self { row_count: metadata.num_rows(), ..index })
    }

    pub fn create_cell(&self, row_index: u64) -> Cell {
        let get_value = |index: i128| i128::from(self.start) + index * i128::from(self.step);
        let is_in_range = |index: i128| {
            (i128::from(self.stop) - get_value(index)).signum() * i128::from(self.step) > 0
        };
        // Another program may have removed rows, and kept the metadata.
        let row_count = i128::from(self.row_count);
        match is_in_range(row_count - 1) && !is_in_range(row_count) {
            true => Cell::new(get_value(row_index.into()), CellKind::Exact),
            false => Cell::new(&self.name, STALE),
        }
    }
}
