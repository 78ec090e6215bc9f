//! The public JSON files that operators exchange.

use crate::commands::batch::add_path_context;
use anyhow::{Result, ensure};
use gerdt_client::files::get_parent_directory;
use gerdt_client::files::{MAX_JSON_BYTES, read_text};
use gerdt_store::DiskFile;
use serde::{Serialize, de::DeserializeOwned};
use std::{fs, io::Write, path::Path};

pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let text = read_text(path, MAX_JSON_BYTES)?;
    add_path_context(path, || Ok(serde_json::from_str(&text)?))
}

/// Creates `path`. It accepts an existing file only if that has the same content.
pub fn create_json(path: &Path, value: &impl Serialize) -> Result<()> {
    add_path_context(path, || {
        let text = serde_json::to_string_pretty(value)? + "\n";
        if path.is_file() {
            // The page cache may hold content whose sync failed in an earlier attempt.
            fs::File::open(path)?.sync_and_evict()?;
            let is_equal = read_text(path, MAX_JSON_BYTES)? == text;
            ensure!(is_equal, "the file exists with other content");
        } else {
            let mut file = fs::File::create_new(path)?;
            file.write_all(text.as_bytes())?;
            file.sync_all()?;
        }
        Ok(fs::File::open(get_parent_directory(path))?.sync_all()?)
    })
}
