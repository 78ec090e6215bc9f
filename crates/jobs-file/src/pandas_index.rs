//! The index of evenly spaced integers that pandas stores only in a Parquet file's metadata.

use crate::record::CellKind;
use parquet::file::metadata::FileMetaData;
use serde::Deserialize;

/// That of its heading and its cells. Another program may have sorted the rows and kept the
/// metadata, so the range does not give their values.
pub(crate) const RANGE_INDEX: CellKind = CellKind::Unusable(
    "pandas has stored this column only as the range of its index; write the file with index=True",
);

#[derive(Deserialize)]
struct PandasMetadata {
    index_columns: (RangeIndex,),
}

#[derive(Deserialize)]
struct RangeIndex {
    name: String,
}

/// Returns the name of the file's index, if that is a range and no column.
pub(crate) fn find_range_index(metadata: &FileMetaData) -> Option<String> {
    let entry = metadata.key_value_metadata()?.iter().find(|entry| entry.key == "pandas")?;
    let PandasMetadata { index_columns: (RangeIndex { name },) } =
        serde_json::from_str(entry.value.as_ref()?).ok()?;
    // `set_index(drop=False)` keeps the column.
    metadata.schema().get_fields().iter().all(|field| field.name() != name).then_some(name)
}
