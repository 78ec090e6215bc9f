//! Downloads the pages of the archive.

use crate::{Client, ClientError, ReplyError};
use futures::{StreamExt, TryStreamExt, stream};
use gerdt_types::archive::{PageReference, group_downloads};

/// The requests in flight for the pages of one read.
const CONCURRENT_DOWNLOAD_COUNT: usize = 4;

impl Client {
    /// Returns the pages of `references` in order, from any validators that hold them.
    pub async fn download_archive_pages(
        &self,
        references: &[PageReference],
    ) -> Result<Vec<Vec<u8>>, ClientError> {
        let groups = group_downloads(references.to_vec()).into_iter();
        let downloads = Vec::from_iter(groups.map(|group| {
            self.retry_during_outage(move || self.download_page_group(group.clone()))
        }));
        stream::iter(downloads).buffered(CONCURRENT_DOWNLOAD_COUNT).try_concat().await
    }

    async fn download_page_group(
        &self,
        group: Vec<PageReference>,
    ) -> Result<Vec<Vec<u8>>, ClientError> {
        let (storage, mut pages) = (self.create_storage_client(), vec![None; group.len()]);
        // Only the last search waits for busy validators, because another may be idle.
        let last_resort = (self.create_holder_client(&storage))
            .unwrap_or_else(|| storage.clone().with_busy_timeout(self.shared.timeout));
        for storage in [storage, last_resort] {
            storage.download_archive_pages(&group, &mut pages, self.shared.archive_seed).await;
        }
        let require_page = |(page, reference): (Option<_>, PageReference)| {
            page.ok_or_else(|| ClientError::Unavailable {
                attempt_count: self.get_validators().0.len(),
                url: self.get_primary_url(),
                reason: ReplyError::MissingArchivePage(reference.hash),
            })
        };
        pages.into_iter().zip(group).map(require_page).collect()
    }
}
