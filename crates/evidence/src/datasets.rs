//! The datasets that a batch read. A bundle proves their lists of files and their providers' digests.

use crate::{BatchEvidence, EvidenceError};
use gerdt_client::{Client, TransferError};
use gerdt_dataset::DatasetContents;
use gerdt_types::Hash;
use serde::Serialize;
use std::collections::{BTreeMap, HashSet};
use std::fmt;

/// The files of a dataset, without its `SHA256SUMS` files.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct DatasetSummary {
    pub root: Hash,
    pub file_count: usize,
    pub size_bytes: u64,
    /// The files for which it has no provider's digest.
    pub unlisted_count: usize,
}

impl fmt::Display for DatasetSummary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { root, file_count, size_bytes, unlisted_count } = self;
        write!(formatter, "{root}: {file_count} file(s), {size_bytes} bytes, ")?;
        write!(formatter, "{unlisted_count} without a provider's digest")
    }
}

pub(crate) async fn fetch_excerpt(client: &Client, root: Hash) -> Result<Vec<u8>, TransferError> {
    let dataset = client.open_dataset(root, None).await?.into();
    gerdt_client::run_blocking(move || DatasetContents::create_excerpt(dataset)).await
}

impl BatchEvidence {
    /// Returns the distinct datasets of the jobs, in order of first use.
    pub(crate) fn list_dataset_roots(&self) -> Vec<Hash> {
        let (mut seen, roots) =
            (HashSet::new(), self.jobs.iter().filter_map(|job| job.spec.dataset));
        roots.filter(|root| seen.insert(*root)).collect()
    }

    /// Returns the providers' digests in hexadecimal, by dataset and path.
    pub fn list_digests(&self) -> BTreeMap<Hash, BTreeMap<&str, String>> {
        let datasets = self.datasets.iter().map(|(root, contents)| {
            let digests = contents.digests.iter();
            (*root, digests.map(|(path, digest)| (&**path, digest.to_string())).collect())
        });
        datasets.collect()
    }

    pub(crate) fn add_dataset(&mut self, root: Hash, excerpt: &[u8]) -> Result<(), EvidenceError> {
        let contents = DatasetContents::verify_excerpt(excerpt, &root).ok_or_else(|| {
            EvidenceError::Inconsistent(format!(
                "the excerpt of dataset {root} does not match its root"
            ))
        })?;
        let is_unlisted = |path| !contents.digests.contains_key(path);
        self.summary.datasets.push(DatasetSummary {
            root,
            file_count: contents.list_files().count(),
            size_bytes: contents.list_files().map(|file| file.properties.size_bytes).sum(),
            unlisted_count: contents.list_files().filter(|file| is_unlisted(&file.path)).count(),
        });
        self.datasets.insert(root, contents);
        Ok(())
    }
}
