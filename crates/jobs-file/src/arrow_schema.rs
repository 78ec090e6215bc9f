//! The types that a Parquet file states only in its Arrow schema, which is a FlatBuffers message.
//! The field indices are those of Arrow's `Message.fbs` and `Schema.fbs`.

use base64::Engine;
use parquet::{file::metadata::FileMetaData, schema::types::TypePtr};

const MESSAGE_HEADER: usize = 2;
const SCHEMA_FIELDS: usize = 1;
const FIELD_TYPE_TAG: usize = 2;
const FIELD_CHILDREN: usize = 5;
const FIELD_METADATA: usize = 6;
const METADATA_KEY: usize = 0;
const DURATION_TAG: u8 = 18;
/// Entries of a message can share their bytes, so its size does not bound their number.
const MAX_METADATA_COUNT: usize = 256;

/// Returns for each leaf column whether it is a duration or has an extension type, such as pandas'
/// `Period`. A file without an Arrow schema has none.
pub(crate) fn list_encoded_flags(metadata: &FileMetaData) -> Vec<bool> {
    let mut entries = metadata.key_value_metadata().into_iter().flatten();
    let text = entries.find(|entry| entry.key == "ARROW:schema").and_then(|row| row.value.as_ref());
    let bytes = text.and_then(|text| base64::prelude::BASE64_STANDARD.decode(text).ok());
    // The message follows a marker and its length.
    let bytes = bytes.as_ref().and_then(|bytes| bytes.get(8..)).unwrap_or_default();
    let message = Pointer { bytes, position: 0 }.follow_offset();
    let fields = message.and_then(|row| row.get_object(MESSAGE_HEADER)?.get_object(SCHEMA_FIELDS));
    let mut flags = Vec::new();
    add_flags(metadata.schema().get_fields(), fields, &mut flags);
    flags
}

fn add_flags(columns: &[TypePtr], fields: Option<Pointer>, flags: &mut Vec<bool>) {
    for (index, column) in columns.iter().enumerate() {
        let field = fields.and_then(|fields| fields.get_element(index));
        if column.is_group() {
            add_flags(
                column.get_fields(),
                field.and_then(|row| row.get_object(FIELD_CHILDREN)),
                flags,
            );
        } else {
            flags.push(field.is_some_and(is_encoded));
        }
    }
}

fn is_encoded(field: Pointer) -> bool {
    let metadata = field.get_object(FIELD_METADATA);
    let mut entries = (0..MAX_METADATA_COUNT).map_while(|index| metadata?.get_element(index));
    field.get_field(FIELD_TYPE_TAG).and_then(|tag| tag.read_bytes(0)) == Some([DURATION_TAG])
        || entries.any(|entry| {
            let key = entry.get_object(METADATA_KEY).and_then(|key| key.read_bytes(4));
            key == Some(*b"ARROW:extension:name")
        })
}

/// A position in a message. Every read outside the message gives `None`.
#[derive(Clone, Copy)]
struct Pointer<'a> {
    bytes: &'a [u8],
    position: usize,
}

impl Pointer<'_> {
    fn read_bytes<const LENGTH: usize>(self, offset: usize) -> Option<[u8; LENGTH]> {
        self.bytes.get(self.position + offset..)?.first_chunk().copied()
    }

    fn add_offset(self, offset: isize) -> Option<Self> {
        Some(Self { position: self.position.checked_add_signed(offset)?, ..self })
    }

    fn follow_offset(self) -> Option<Self> {
        self.add_offset(u32::from_le_bytes(self.read_bytes(0)?) as isize)
    }

    /// Returns a field of this table, by the table's list of offsets.
    fn get_field(self, index: usize) -> Option<Self> {
        let vtable = self.add_offset(-(i32::from_le_bytes(self.read_bytes(0)?) as isize))?;
        let (length, slot) = (u16::from_le_bytes(vtable.read_bytes(0)?), 4 + 2 * index);
        let offset = u16::from_le_bytes(vtable.read_bytes(slot)?);
        self.add_offset(offset as isize).filter(|_| slot < length.into() && offset != 0)
    }

    /// Returns the table, vector or string to which a field of this table refers.
    fn get_object(self, index: usize) -> Option<Self> {
        self.get_field(index)?.follow_offset()
    }

    /// Returns a table of this vector.
    fn get_element(self, index: usize) -> Option<Self> {
        let length = u32::from_le_bytes(self.read_bytes(0)?) as usize;
        self.add_offset(4 + 4 * index as isize).filter(|_| index < length)?.follow_offset()
    }
}
